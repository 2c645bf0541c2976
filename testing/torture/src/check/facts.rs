//! A history, indexed for the checks.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Cleanup, Entry, Event, Log, Moment, PASSING, Partition, Stored, Tag};

#[derive(Default)]
pub struct Facts<'a> {
    pub entries: &'a [Entry],
    pub writes: BTreeMap<&'a Tag, Write<'a>>,
    pub served: BTreeMap<&'a Partition, Served<'a>>,
    /// Those of the topics that the recorder made.
    pub copies: Vec<Copy<'a>>,
    /// Those of other topics, such as the coordinators' own, by partition.
    pub other_copies: BTreeMap<Partition, Vec<Copy<'a>>>,
    pub deleted_topics: BTreeSet<&'a str>,
    /// The transactions of which something is visible where nothing is compacted.
    committed: BTreeSet<&'a Tag>,
    cleanups: BTreeMap<&'a str, Cleanup>,
    topics: BTreeMap<u32, &'a str>,
}

pub struct Write<'a> {
    pub sent: Moment,
    pub partition: &'a Partition,
    pub key: &'a Option<String>,
    pub digest: Option<u32>,
    pub transaction: Option<&'a Tag>,
    pub acks: Vec<(Moment, i64)>,
    pub is_acked_as_duplicate: bool,
    pub refusal: Option<&'a str>,
}

pub struct Served<'a> {
    pub brokers: &'a [i32],
    pub log: &'a Log,
}

pub struct Copy<'a> {
    pub partition: Partition,
    pub broker: i32,
    pub disk: &'a str,
    pub committed: i64,
    pub log: &'a Log,
}

impl<'a> Facts<'a> {
    pub fn gather(entries: &'a [Entry]) -> Self {
        let mut facts = Self { entries, ..Self::default() };
        entries.iter().for_each(|entry| facts.note_premise(entry));
        entries.iter().for_each(|entry| facts.note_result(entry));
        facts.committed = facts.committed_transactions();
        facts
    }

    fn committed_transactions(&self) -> BTreeSet<&'a Tag> {
        let whole = self.served.iter().filter(|(at, _)| self.cleanup(at) != Cleanup::Compact);
        let visible = whole.flat_map(|(_, served)| served.log.visible()).filter_map(Stored::tag);
        visible.filter_map(|record| self.writes.get(record)?.transaction).collect()
    }

    /// No final reading was made. Passing topics do not count, since they are read all along.
    pub fn was_cut_short(&self) -> bool {
        self.served.keys().all(|partition| partition.topic.starts_with(PASSING))
    }

    /// True also if it needed no commit.
    pub fn is_committed(&self, write: &Write) -> bool {
        write.transaction.is_none_or(|transaction| self.committed.contains(transaction))
    }

    fn note_premise(&mut self, entry: &'a Entry) {
        match &entry.event {
            Event::Topic { name, number, cleanup } => {
                self.cleanups.insert(name, *cleanup);
                self.topics.insert(*number, name);
            }
            Event::Deleted { topic } => {
                self.deleted_topics.insert(topic);
            }
            Event::Sent { record, partition, key, digest, transaction } => {
                let write = Write {
                    sent: entry.at,
                    partition,
                    key,
                    digest: *digest,
                    transaction: transaction.as_ref(),
                    acks: Vec::new(),
                    is_acked_as_duplicate: false,
                    refusal: None,
                };
                assert!(self.writes.insert(record, write).is_none(), "{record} was made twice");
            }
            _ => {}
        }
    }

    fn note_result(&mut self, entry: &'a Entry) {
        match &entry.event {
            Event::Acked { record, offset } => self.write(record).acks.push((entry.at, *offset)),
            Event::AckedAsDuplicate { record } => self.write(record).is_acked_as_duplicate = true,
            Event::Refused { record, error } => self.write(record).refusal = Some(error),
            Event::Served { partition, brokers, log } => {
                self.served.insert(partition, Served { brokers, log });
            }
            Event::Copy { topic, index, broker, disk, committed, log } => {
                let name = self.topics.get(topic);
                let partition = Partition::new(name.unwrap_or(&&*format!("topic-{topic}")), *index);
                let copies = match name {
                    Some(_) => &mut self.copies,
                    None => self.other_copies.entry(partition.clone()).or_default(),
                };
                copies.push(Copy { partition, broker: *broker, disk, committed: *committed, log });
            }
            _ => {}
        }
    }

    fn write(&mut self, record: &Tag) -> &mut Write<'a> {
        self.writes.get_mut(record).expect("a client notes a write before its outcome")
    }

    pub fn cleanup(&self, partition: &Partition) -> Cleanup {
        self.cleanups[partition.topic.as_str()]
    }

    /// Every log that was read at the end, served or on a disk, with a name for it.
    pub fn logs(&self) -> impl Iterator<Item = (String, &Partition, &'a Log)> {
        let served = self.served.iter().map(|(at, served)| (at.to_string(), *at, served.log));
        served.chain(self.copies.iter().map(|copy| (copy.name(), &copy.partition, copy.log)))
    }

    /// Goes through the history, and dates whatever `judge` has to say.
    pub fn evidence(
        &self,
        mut judge: impl FnMut(Moment, &'a Event) -> Option<String>,
    ) -> Vec<String> {
        let dated = |entry: &'a Entry| {
            judge(entry.at, &entry.event).map(|text| format!("{}: {text}", self.clock(entry.at)))
        };
        self.entries.iter().filter_map(dated).collect()
    }

    /// A moment as the fault timeline shows it.
    pub fn clock(&self, at: Moment) -> String {
        format!("{:.3} s", at.since(self.entries[0].at).as_secs_f64())
    }
}

impl Write<'_> {
    pub fn offset(&self) -> Option<i64> {
        self.acks.first().map(|&(_, offset)| offset)
    }
}

impl Copy<'_> {
    pub fn name(&self) -> String {
        format!("{} on broker {} ({})", self.partition, self.broker, self.disk)
    }
}
