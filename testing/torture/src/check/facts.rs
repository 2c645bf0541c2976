//! A history, indexed for the checks.

mod lifetimes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use self::lifetimes::Lifetime;
use super::policy::Policy;
use crate::history::{Entry, Event, Log, Moment, PASSING, Partition, Stored, Tag};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Timestamps are rounded, and nodes take a moment to compare their clocks.
const CLOCK_PRECISION: Duration = Duration::from_millis(50);
/// Disks that are read on other machines cannot be dated. They count as read this long after the
/// last log was served.
const LATEST_DUMP: Duration = Duration::from_secs(60 * 60);

#[derive(Default)]
pub struct Facts<'a> {
    pub entries: &'a [Entry],
    pub writes: BTreeMap<&'a Tag, Write<'a>>,
    pub served: BTreeMap<&'a Partition, Served<'a>>,
    /// Those of the topics that the recorder made.
    pub replicas: Vec<FinalReplica<'a>>,
    /// Those of other topics, such as the coordinators' own, by partition.
    pub other_replicas: BTreeMap<Partition, Vec<FinalReplica<'a>>>,
    pub deleted_topics: BTreeSet<&'a str>,
    pub lifetimes: BTreeMap<&'a Partition, Vec<Lifetime<'a>>>,
    pub offset_retention: Duration,
    /// The transactions of which something is visible where nothing is compacted.
    committed: BTreeSet<&'a Tag>,
    policies: BTreeMap<&'a str, Vec<Policy>>,
    topics: BTreeMap<u32, &'a str>,
}

pub struct Write<'a> {
    pub sent: Moment,
    pub partition: &'a Partition,
    pub key: &'a Option<String>,
    pub digest: Option<u32>,
    pub bytes: u64,
    pub transaction: Option<&'a Tag>,
    pub acks: Vec<(Moment, i64)>,
    pub is_acked_as_duplicate: bool,
    pub refusal: Option<&'a str>,
}

pub struct Served<'a> {
    pub read: Moment,
    pub brokers: &'a [i32],
    pub log: &'a Log,
}

pub struct FinalReplica<'a> {
    pub read: Moment,
    pub partition: Partition,
    pub broker: i32,
    pub disk: &'a str,
    pub committed: i64,
    pub log: &'a Log,
}

/// A log as it was served at the end, or as it lay on a disk.
pub struct FinalLog<'a> {
    pub name: String,
    pub partition: &'a Partition,
    pub read: Moment,
    pub log: &'a Log,
}

impl<'a> Facts<'a> {
    pub fn gather(entries: &'a [Entry]) -> Self {
        let mut facts = Self { entries, offset_retention: 7 * DAY, ..Self::default() };
        entries.iter().for_each(|entry| facts.note_premise(entry));
        entries.iter().for_each(|entry| facts.note_result(entry));
        facts.committed = facts.committed_transactions();
        facts.lifetimes = lifetimes::of(&facts);
        facts
    }

    fn committed_transactions(&self) -> BTreeSet<&'a Tag> {
        let whole = self.served.iter().filter(|(at, _)| !self.may_compact(at));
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
            Event::Topic { name, number, configs } => {
                self.policies.insert(name, vec![Policy::new(configs, entry.at)]);
                self.topics.insert(*number, name);
            }
            Event::ConfigsSent { topic, configs } => {
                self.policies.entry(topic).or_default().push(Policy::new(configs, entry.at));
            }
            Event::ConfigsReplaced { topic, serial } => {
                self.policies.entry(topic).or_default()[*serial].replaced = Some(entry.at);
            }
            Event::Expiries { offset, .. } => self.offset_retention = *offset,
            Event::Deleted { topic } => {
                self.deleted_topics.insert(topic);
            }
            Event::Sent { record, partition, key, digest, transaction, bytes } => {
                let write = Write {
                    sent: entry.at,
                    partition,
                    key,
                    digest: *digest,
                    bytes: *bytes,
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
                self.served.insert(partition, Served { read: entry.at, brokers, log });
            }
            Event::Replica { topic, index, broker, disk, committed, log } => {
                let served = self.served.values().map(|served| served.read).max();
                let read = served.map_or(entry.at, |served| entry.at.min(served + LATEST_DUMP));
                let name = self.topics.get(topic);
                let partition = Partition::new(name.unwrap_or(&&*format!("topic-{topic}")), *index);
                let replicas = match name {
                    Some(_) => &mut self.replicas,
                    None => self.other_replicas.entry(partition.clone()).or_default(),
                };
                replicas.push(FinalReplica {
                    read,
                    partition,
                    broker: *broker,
                    disk,
                    committed: *committed,
                    log,
                });
            }
            _ => {}
        }
    }

    fn write(&mut self, record: &Tag) -> &mut Write<'a> {
        self.writes.get_mut(record).expect("a client notes a write before its outcome")
    }

    /// Every set of configs that a client gave its topic, or tried to.
    pub fn policies(&self, partition: &Partition) -> &[Policy] {
        &self.policies[partition.topic.as_str()]
    }

    pub fn may_compact(&self, partition: &Partition) -> bool {
        self.policies(partition).iter().any(|policy| policy.compacts)
    }

    /// The first moment at which the cluster may hold that `time` has passed since `from`.
    pub fn may_seem_to_pass(&self, from: Moment, time: Duration) -> Moment {
        from + time.saturating_sub(CLOCK_PRECISION)
    }

    pub fn logs(&self) -> impl Iterator<Item = FinalLog<'_>> {
        let served = self.served.iter().map(|(&partition, &Served { read, log, .. })| FinalLog {
            name: partition.to_string(),
            partition,
            read,
            log,
        });
        served.chain(self.replicas.iter().map(
            |replica @ &FinalReplica { ref partition, read, log, .. }| FinalLog {
                name: replica.name(),
                partition,
                read,
                log,
            },
        ))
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

impl FinalReplica<'_> {
    pub fn name(&self) -> String {
        format!("{} on broker {} ({})", self.partition, self.broker, self.disk)
    }
}
