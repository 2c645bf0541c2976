//! Works out, for each acknowledged record, the first moment at which it may be gone.
//!
//! # Invariant
//!
//! This goes by what clients sent and were told, and by the true time. It never looks at a log, its
//! start or a broker's clock. Where the history leaves doubt, it takes the earliest moment
//! possible.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::{Facts, Write};
use crate::check::policy::Policy;
use crate::history::{Event, Moment, Partition, Tag};

/// The most that a record takes in a log beside its key and value: its tag, its batch's header and
/// the broker's framing.
const RECORD_OVERHEAD_BYTES: u64 = 256;

pub struct Lifetime<'a> {
    pub offset: i64,
    pub record: &'a Tag,
    /// From then on retention or DeleteRecords may move the log start past it.
    pub deletable: Option<Moment>,
    /// From then on compaction may remove it, since it was aborted or its key has a later value.
    pub obsolete: Option<Moment>,
    /// From then on compaction may remove this tombstone, once no value is left under it.
    pub spent: Option<Moment>,
}

impl Lifetime<'_> {
    /// The first moment at which it may be gone for any reason.
    pub fn end(&self) -> Option<Moment> {
        [self.deletable, self.obsolete, self.spent].into_iter().flatten().min()
    }
}

/// What clients did to one partition.
#[derive(Default)]
struct Traffic<'f, 'a> {
    /// In order of offset.
    acked: Vec<(i64, &'a Tag, &'f Write<'a>)>,
    /// The size of the writes that were never answered, which may lie anywhere.
    unplaced_bytes: u64,
    /// When DeleteRecords was sent, and for what lies before which offset. In order of time.
    deletions: Vec<(Moment, i64)>,
}

/// Each partition's, in order of offset.
pub fn of<'a>(facts: &Facts<'a>) -> BTreeMap<&'a Partition, Vec<Lifetime<'a>>> {
    let mut partitions = BTreeMap::<_, Traffic>::new();
    for (&record, write) in facts.writes.iter().filter(|(_, write)| write.refusal.is_none()) {
        let traffic = partitions.entry(write.partition).or_default();
        match write.offset() {
            Some(offset) => traffic.acked.push((offset, record, write)),
            None => traffic.unplaced_bytes += size(write),
        }
    }
    for entry in facts.entries {
        if let Event::DeletionSent { partition, before } = &entry.event {
            partitions.entry(partition).or_default().deletions.push((entry.at, *before));
        }
    }
    partitions.retain(|_, traffic| !traffic.acked.is_empty());
    partitions.into_iter().map(|(at, traffic)| (at, traffic.lifetimes(facts, at))).collect()
}

impl<'a> Traffic<'_, 'a> {
    fn lifetimes(mut self, facts: &Facts<'a>, partition: &Partition) -> Vec<Lifetime<'a>> {
        self.acked.sort_by_key(|&(offset, ..)| offset);
        let (policies, bytes_through) = (facts.policies(partition), self.bytes_through());
        let earliest = |due: &dyn Fn(&Policy) -> Option<Moment>| {
            policies.iter().filter_map(|policy| policy.first_chance(due(policy)?)).min()
        };
        let mut overwritten = HashMap::new();
        let mut lifetimes = Vec::new();
        for (place, &(offset, record, write)) in self.acked.iter().enumerate().rev() {
            let aged = |age: Duration| facts.may_seem_to_pass(write.sent, age);
            let expired = earliest(&|it| it.retention.filter(|_| it.deletes).map(aged));
            let surplus = earliest(&|it| {
                self.outweighed(place, it.retention_bytes.filter(|_| it.deletes)?, &bytes_through)
            });
            let deleted = self.deletions.iter().find(|it| offset < it.1).map(|it| it.0);

            let mut needless = Some(write.sent);
            if facts.is_committed(write) {
                needless = overwritten.get(write.key).copied();
                overwritten.insert(write.key, write.sent.min(needless.unwrap_or(write.sent)));
            }
            let compactable = |it: &Policy| it.compacts.then(|| aged(it.compaction_lag));
            // A tombstone's retention counts from the first pass over it. The lag holds back only
            // that pass, which may be under other configs.
            let first_pass = earliest(&compactable).filter(|_| write.digest.is_none());
            let purgeable =
                |it: &Policy| {
                    Some(facts.may_seem_to_pass(
                        first_pass.filter(|_| it.compacts)?,
                        it.tombstone_retention,
                    ))
                };
            lifetimes.push(Lifetime {
                offset,
                record,
                deletable: [expired, surplus, deleted].into_iter().flatten().min(),
                obsolete: earliest(&|it| Some(compactable(it)?.max(needless?))),
                spent: earliest(&purgeable),
            });
        }
        lifetimes.reverse();
        lifetimes
    }

    /// For each acknowledged record, the size of it and of all before it.
    fn bytes_through(&self) -> Vec<u64> {
        let add = |total: &mut u64, &(.., write): &(_, _, &Write)| {
            *total += size(write);
            Some(*total)
        };
        self.acked.iter().scan(0, add).collect()
    }

    /// When the records after the one at `place` could first have filled `limit` bytes.
    fn outweighed(&self, place: usize, limit: u64, bytes_through: &[u64]) -> Option<Moment> {
        let needed = bytes_through[place] + limit.saturating_sub(self.unplaced_bytes);
        let (.., last) = self.acked.get(bytes_through.partition_point(|&it| it < needed))?;
        Some(last.sent)
    }
}

fn size(write: &Write) -> u64 {
    write.bytes + RECORD_OVERHEAD_BYTES
}
