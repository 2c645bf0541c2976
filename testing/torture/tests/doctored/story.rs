//! A small, sound history, and the ways to go on with it.

use std::time::Duration;

use hawser_torture::check::{Promise, check};
use hawser_torture::history::{
    Configs, Content, Entry, Event, Log, Moment, Outcome, Partition, Stored, Tag,
};

const TOPICS: [(&str, &[(&str, &str)]); 4] = [
    ("scans", &[]),
    ("ledger", &[]),
    ("recent", &[("retention.ms", "1000000")]),
    ("latest", &[("cleanup.policy", "compact"), ("delete.retention.ms", "1000000")]),
];
/// For how long `recent` keeps records, and `latest` keeps tombstones.
pub const AGE_SECONDS: u64 = 1_000;
pub const RECORD_BYTES: u64 = 1_000;
pub const SCANS: usize = 0;
pub const LEDGER: usize = 1;
pub const RECENT: usize = 2;
pub const LATEST: usize = 3;
pub const DIGEST: Option<u32> = Some(7);

/// A history in the making. Each topic has one partition, and each event takes a second.
#[derive(Default)]
pub struct Story {
    pub events: Vec<Event>,
    pub logs: [Log; 4],
}

pub fn tag(text: &str) -> Tag {
    text.to_owned().try_into().unwrap()
}

pub fn partition(topic: usize) -> Partition {
    Partition::new(TOPICS[topic].0, 0)
}

fn owned(configs: &[(&str, &str)]) -> Configs {
    configs.iter().map(|&(name, value)| (name.into(), value.into())).collect()
}

fn second(count: u64) -> Moment {
    Moment(0) + Duration::from_secs(count)
}

impl Story {
    pub fn sound() -> Self {
        let mut story = Self::default();
        for (number, (name, configs)) in (0..).zip(TOPICS) {
            story.say(Event::Topic { name: name.into(), number, configs: owned(configs) });
        }
        for (reader, topic) in [("biller", "scans"), ("banker", "ledger")] {
            story.say(Event::Reader {
                reader: reader.into(),
                team: reader.into(),
                topic: topic.into(),
            });
        }
        story.say(Event::Leader { partition: partition(SCANS), epoch: 1, broker: 1 });
        for record in ["truck#0", "truck#1", "truck#2"] {
            let offset = story.write(SCANS, record, None, DIGEST, None);
            story.read("biller", SCANS, offset, record);
        }
        story.transact("clerk#1", ["clerk.0#0", "clerk.0#1"], Outcome::Committed, Content::Commit);
        story.read("banker", LEDGER, 0, "clerk.0#0");
        story.read("banker", LEDGER, 1, "clerk.0#1");
        story.transact("clerk#2", ["clerk.0#2", "clerk.0#3"], Outcome::Aborted, Content::Abort);
        story.write(RECENT, "van#0", None, DIGEST, None);
        story.write(RECENT, "van#1", None, DIGEST, None);
        story.write(LATEST, "bike#0", Some("a"), DIGEST, None);
        story.write(LATEST, "bike#1", Some("a"), None, None);
        story.write(LATEST, "bike#2", Some("b"), DIGEST, None);
        for offset in [1, 2] {
            story.say(Event::OffsetSent { group: "billing".into(), offset });
            story.say(Event::OffsetAcked { group: "billing".into(), offset });
        }
        story
    }

    pub fn say(&mut self, event: Event) {
        self.events.push(event);
    }

    /// The moment of the next event.
    pub fn now(&self) -> Moment {
        second(self.events.len() as u64)
    }

    pub fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.say(Event::Note { text: "a second passes".into() }));
    }

    pub fn configure(&mut self, topic: usize, configs: &[(&str, &str)]) {
        self.say(Event::ConfigsSent { topic: TOPICS[topic].0.into(), configs: owned(configs) });
    }

    pub fn send(
        &mut self,
        topic: usize,
        record: &str,
        key: Option<&str>,
        digest: Option<u32>,
        transaction: Option<&str>,
    ) -> Content {
        let (record, key, transaction) = (tag(record), key.map(String::from), transaction.map(tag));
        let transactional = transaction.is_some();
        let content =
            Content::Data { record: record.clone(), key: key.clone(), digest, transactional };
        let (partition, bytes) = (partition(topic), RECORD_BYTES);
        self.say(Event::Sent { record, partition, key, digest, transaction, bytes });
        content
    }

    pub fn store(&mut self, topic: usize, content: Content) -> i64 {
        let log = &mut self.logs[topic];
        log.records.push(Stored {
            offset: log.end,
            leader_epoch: 1,
            producer: 1,
            producer_epoch: 0,
            content,
        });
        log.end += 1;
        log.end - 1
    }

    pub fn write(
        &mut self,
        topic: usize,
        record: &str,
        key: Option<&str>,
        digest: Option<u32>,
        transaction: Option<&str>,
    ) -> i64 {
        let content = self.send(topic, record, key, digest, transaction);
        let offset = self.store(topic, content);
        self.say(Event::Acked { record: tag(record), offset });
        offset
    }

    pub fn scan(&mut self, record: &str) -> i64 {
        self.write(SCANS, record, None, DIGEST, None)
    }

    pub fn transact(
        &mut self,
        transaction: &str,
        records: [&str; 2],
        outcome: Outcome,
        marker: Content,
    ) {
        for record in records {
            self.write(LEDGER, record, None, DIGEST, Some(transaction));
        }
        self.store(LEDGER, marker);
        self.say(Event::TransactionEnded { transaction: tag(transaction), outcome });
    }

    pub fn read(&mut self, reader: &str, topic: usize, offset: i64, record: &str) {
        let (reader, partition) = (reader.into(), partition(topic));
        self.say(Event::Read { reader, partition, offset, record: tag(record), digest: DIGEST });
    }

    pub fn start_offset(&mut self, topic: usize, offset: i64) {
        let (asked, partition) = (self.now(), partition(topic));
        self.say(Event::StartOffset { asked, broker: 1, partition, offset });
    }

    pub fn end_offset(&mut self, asked: Moment, offset: i64) {
        self.say(Event::EndOffset { asked, broker: 1, partition: partition(SCANS), offset });
    }

    pub fn group_offset(&mut self, offset: Option<i64>) {
        self.say(Event::OffsetFetched {
            asked: self.now(),
            broker: 1,
            group: "billing".into(),
            offset,
        });
    }

    /// Ends with each log served, and lying alike on three brokers.
    pub fn ending(&self) -> Vec<Event> {
        let mut events = Vec::new();
        for (topic, log) in self.logs.iter().enumerate() {
            events.push(Event::Served {
                partition: partition(topic),
                brokers: vec![1, 2, 3],
                log: log.clone(),
            });
            events.extend((1..=3).map(|broker| Event::Replica {
                topic: topic as u32,
                index: 0,
                broker,
                disk: "disk-0".into(),
                committed: log.end,
                log: log.clone(),
            }));
        }
        events
    }

    pub fn broken(self, ending: Vec<Event>) -> Vec<Promise> {
        let events = self.events.into_iter().chain(ending);
        let entries: Vec<_> =
            (0..).zip(events).map(|(at, event)| Entry { at: second(at), event }).collect();
        check(&entries).broken.into_iter().map(|(promise, _)| promise).collect()
    }
}
