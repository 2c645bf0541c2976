//! What compaction may take from a history, and what it may not.
//!
//! # Invariant
//!
//! A record is absent only if its topic has been compacted, it is truly older than
//! `min.compaction.lag.ms`, and it was aborted, was replaced by a committed record, or is a
//! tombstone or a marker for which `delete.retention.ms` has passed after that lag. A partition's
//! last record stays. All that is present is as it was written. In the end each replica gives every
//! key its true last value, and holds no transaction without its marker.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::{Offset, PartitionId, Timestamp};
use hawser_protocol::batch::{Batch, Kind, Outcome};

use super::entry::{Written, records_of};
use super::{Checks, Entry};

fn is_marker(entry: &Entry) -> bool {
    matches!(entry.contents.kind, Kind::Marker { .. })
}

impl Checks {
    /// Whether it is, or ever was.
    pub fn is_compacted(&self, id: PartitionId) -> bool {
        self.policies(id.topic).any(|(policy, _)| policy.compacts)
    }

    /// The batch as it was written, having checked that it lacks only what it may.
    pub fn original(&self, id: PartitionId, batch: &Batch) -> Entry {
        let found = Entry::of(batch);
        let original = self.history(id).and_then(|it| it.appended.get(&(found.base, found.epoch)));
        let Some(original) = original.filter(|it| it.entry != found) else { return found };
        let (entry, records) = (&original.entry, original.records());
        assert!(
            entry.contents == found.contents && !is_marker(entry),
            "{entry:?} became {found:?}"
        );
        let kept = records_of(batch);
        assert!(
            kept.iter().eq(records.iter().filter(|it| kept.contains(it))),
            "{id} made up {kept:?}"
        );
        for record in records.iter().filter(|record| !kept.contains(record)) {
            assert!(self.may_go(id, entry, record), "{id} lost {record:?} to compaction");
        }
        *entry
    }

    /// Whether compaction may have taken all of the batch that is stamped this late or later.
    pub fn may_lack(&self, id: PartitionId, entry: &Entry, since: Timestamp) -> bool {
        self.is_compacted(id) && {
            let mut records = self.written(id, entry).iter().filter(|it| it.time >= since);
            // The log may start within the batch.
            let start = self.histories[&id].start;
            let is_deleted = |it: &Written| it.offset < start && start < entry.end();
            records.all(|record| is_deleted(record) || self.may_go(id, entry, record))
        }
    }

    pub fn may_lack_whole(&self, id: PartitionId, entry: &Entry) -> bool {
        self.may_lack(id, entry, Timestamp::new(i64::MIN))
    }

    /// Whether this is an empty batch in the place of one that compaction may have removed.
    pub(super) fn stands_for_removed_offsets(&self, id: PartitionId, batch: &Batch) -> bool {
        let offset = batch.header.base;
        let original = self.history(id).and_then(|history| history.from(offset).next());
        *batch == Batch::empty_at(offset, batch.header.epoch)
            && original.is_some_and(|it| {
                it.base <= offset && it.epoch == batch.header.epoch && self.may_lack_whole(id, it)
            })
    }

    /// Whether these offsets are the very next that a reader at this position should be given.
    pub fn comes_next(&self, id: PartitionId, position: Offset, offsets: &Range<Offset>) -> bool {
        let due = self.history(id).into_iter().flat_map(|history| history.from(position));
        let mut skipped = due.take_while(|entry| entry.base < offsets.start).peekable();
        let is_passed = |entry: &Entry| self.may_lack_whole(id, entry) || entry.is_skip();
        // No reader is given a skip that records follow, so it may not be known to be committed yet.
        let follows_a_skip = || {
            let appended = self.history(id).into_iter().flat_map(|it| it.appended.values());
            let skips = appended.map(|it| it.entry).filter(Entry::is_skip);
            let begins = skips.clone().any(|it| (it.base..it.end()).contains(&position));
            begins && position < offsets.start && skips.clone().any(|it| it.end() == offsets.start)
        };
        offsets.contains(&position)
            || (skipped.peek().is_some() || follows_a_skip()) && skipped.all(is_passed)
    }

    /// Checks all that a replica holds, given from its start on.
    pub(crate) fn check_compacted_replica(&self, id: PartitionId, start: Offset, held: &[Batch]) {
        let history = self.history(id).into_iter().flat_map(|history| history.from(start));
        let all = history.map(|it| (*it, self.written(id, it).to_vec()));
        let held: Vec<_> = held.iter().map(|it| (self.original(id, it), records_of(it))).collect();
        assert_eq!(
            self.last_values(id, start, &held),
            self.last_values(id, start, &all.collect::<Vec<_>>())
        );
        for (entry, records) in &held {
            let has_value = records.iter().any(|record| record.value.is_some());
            if let Some(marker) = self.marker_of(id, entry).filter(|_| has_value) {
                assert!(
                    held.iter().any(|(it, _)| it == marker),
                    "{entry:?} has outlived {marker:?}"
                );
            }
        }
    }

    fn last_values(
        &self,
        id: PartitionId,
        start: Offset,
        log: &[(Entry, Vec<Written>)],
    ) -> BTreeMap<Option<Vec<u8>>, Offset> {
        let mut values = BTreeMap::new();
        for (_, records) in log.iter().filter(|(entry, _)| self.counts(id, entry)) {
            for record in records.iter().filter(|record| record.offset >= start) {
                match record.value {
                    Some(_) => values.insert(record.key.clone(), record.offset),
                    None => values.remove(&record.key),
                };
            }
        }
        values
    }

    fn written(&self, id: PartitionId, entry: &Entry) -> &[Written] {
        self.histories[&id].written(entry).records()
    }

    fn may_go(&self, id: PartitionId, entry: &Entry, record: &Written) -> bool {
        let history = &self.histories[&id];
        let appended_at = history.appended_at(entry);
        let policies = || self.policies(id.topic).filter(|(policy, _)| policy.compacts);
        let lags = policies().map(|(policy, until)| (policy.min_compaction_lag, until));
        let passed = lags.filter(|&(lag, until)| self.time.had_passed(lag, appended_at, until));
        let Some((lag, _)) = passed.min() else { return false };
        let replaces = |later: &Entry| {
            let mut records = self.written(id, later).iter();
            records.any(|it| it.offset > record.offset && it.key == record.key)
                && self.counts(id, later)
        };
        let is_dead = || {
            self.outcome(id, entry) == Some(Outcome::Abort)
                || record.key.is_some() && history.from(record.offset).any(replaces)
        };
        let is_spent = || {
            let first_pass = appended_at + lag;
            (is_marker(entry) || record.value.is_none())
                && policies().any(|(it, until)| {
                    self.time.had_passed(it.tombstone_retention, first_pass, until)
                })
        };
        let is_last = record.offset + 1 >= history.end();
        !is_last && (is_spent() || !is_marker(entry) && is_dead())
    }

    /// Whether a batch's records bear on their keys' values.
    fn counts(&self, id: PartitionId, entry: &Entry) -> bool {
        entry.contents.kind == Kind::Plain || self.outcome(id, entry) == Some(Outcome::Commit)
    }

    fn outcome(&self, id: PartitionId, entry: &Entry) -> Option<Outcome> {
        match self.marker_of(id, entry)?.contents.kind {
            Kind::Marker { outcome, .. } => Some(outcome),
            Kind::Plain | Kind::Transactional => None,
        }
    }

    fn marker_of(&self, id: PartitionId, entry: &Entry) -> Option<&Entry> {
        let producer = |entry: &Entry| entry.contents.producer.map(|stamp| stamp.id);
        let history = self.history(id).filter(|_| entry.contents.kind == Kind::Transactional)?;
        history.from(entry.end()).find(|it| is_marker(it) && producer(it) == producer(entry))
    }
}
