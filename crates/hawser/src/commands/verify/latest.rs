//! What each replica of a compacted partition would tell a consumer that reads it all.
//!
//! Compaction removes only records that were aborted or replaced, and tombstones that hide nothing
//! any more. So the replicas must agree on every key's latest value, and on each record without a key.
//! A marker goes only after all the records of its transaction.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{Batch, Kind, Outcome};

/// Stands for a key, or for the offset of a record without one.
type Digest = [u64; 2];

/// One record on one replica.
struct Sighting {
    key: Digest,
    replica: usize,
    version: Version,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Version {
    offset: Offset,
    is_tombstone: bool,
}

#[derive(Default)]
pub struct LatestRecords {
    replicas: usize,
    digesters: [RandomState; 2],
    /// Each key's latest record on each replica.
    keys: HashMap<Digest, Box<[Option<Version>]>>,
    /// The records of the transactions whose outcome has not been read yet.
    undecided: HashMap<ProducerId, Vec<Sighting>>,
    /// The last record of a transaction on a replica that has not shown its marker, by the offset of
    /// that marker and the replica.
    unmarked: BTreeMap<(Offset, usize), Offset>,
    /// Once set, a key is dropped when a further record of it is read.
    only_suspects: bool,
}

impl LatestRecords {
    pub fn new(replicas: usize) -> Self {
        Self { replicas, ..Self::default() }
    }

    /// Batches must come in the order of their offsets, whichever replica has them.
    pub fn read(&mut self, replica: usize, batch: &Batch) -> Result<()> {
        let contents = batch.header.contents;
        let producer = contents.producer.map(|stamp| stamp.id);
        if let Kind::Marker { outcome, .. } = contents.kind {
            let marker = batch.header.base;
            for sighting in producer.and_then(|id| self.undecided.remove(&id)).unwrap_or_default() {
                self.unmarked.insert((marker, sighting.replica), sighting.version.offset);
                if outcome == Outcome::Commit {
                    self.note(sighting);
                }
            }
            self.unmarked.remove(&(marker, replica));
            return Ok(());
        }
        for record in batch.records()?.iter() {
            let name = record.key.ok_or(record.offset.get());
            let key = self.digesters.each_ref().map(|digester| digester.hash_one(name));
            let is_tombstone = record.key.is_some() && record.value.is_none();
            let version = Version { offset: record.offset, is_tombstone };
            let sighting = Sighting { key, replica, version };
            match producer.filter(|_| contents.kind == Kind::Transactional) {
                Some(id) => self.undecided.entry(id).or_default().push(sighting),
                None => self.note(sighting),
            }
        }
        Ok(())
    }

    /// Each marker that a replica lacks, that replica, and a record of the marker's transaction that it
    /// had. Only the removal of that record since it was read excuses this.
    pub fn unmarked(&self) -> impl Iterator<Item = (Offset, usize, Offset)> {
        self.unmarked.iter().map(|(&(marker, replica), &record)| (marker, replica, record))
    }

    /// Keeps only the keys on which the replicas differ. What is read from here on can only excuse
    /// them: a replica may have compacted a record that was replaced while it was being read.
    pub fn keep_suspects(&mut self) {
        let value = |it: &Option<Version>| it.filter(|it| !it.is_tombstone);
        self.keys.retain(|_, latest| latest.iter().any(|it| value(it) != value(&latest[0])));
        self.only_suspects = true;
    }

    /// Drops suspects, in the order of [`Self::first_missing`], until it comes to one of which some
    /// replica still has the value that was read there. What replaced the others was compacted
    /// before it could be read, and a replica that does that removes its value too.
    pub fn drop_compacted(
        &mut self,
        mut still_has: impl FnMut(usize, Offset) -> Result<bool>,
    ) -> Result<()> {
        let mut suspects = Vec::from_iter(self.keys.iter().map(|(&key, it)| (key, it.clone())));
        suspects.sort_by_key(|(_, latest)| latest.iter().copied().max());
        for (key, latest) in suspects {
            for (replica, version) in latest.iter().enumerate() {
                if let Some(Version { offset, is_tombstone: false }) = *version
                    && still_has(replica, offset)?
                {
                    return Ok(());
                }
            }
            self.keys.remove(&key);
        }
        Ok(())
    }

    /// The first offset that is a suspect key's latest, and the replicas that lack it.
    pub fn first_missing(&self) -> Option<(Offset, Vec<usize>)> {
        let missing = self.keys.values().filter_map(|latest| {
            let newest = *latest.iter().flatten().max()?;
            let lacks = |&replica: &usize| latest[replica] != Some(newest);
            Some((newest.offset, (0..self.replicas).filter(lacks).collect()))
        });
        missing.min()
    }

    fn note(&mut self, Sighting { key, replica, version }: Sighting) {
        if !self.only_suspects {
            let latest = self.keys.entry(key).or_insert_with(|| vec![None; self.replicas].into());
            latest[replica] = latest[replica].max(Some(version));
        } else if self.keys.get(&key).is_some_and(|it| it.iter().all(|it| *it < Some(version))) {
            self.keys.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{LeaderEpoch, ProducerEpoch, Timestamp};
    use hawser_protocol::batch::{Builder, Stamp, Submitted};

    use super::*;

    const TIME: Timestamp = Timestamp::new(0);
    const BOTH: &[usize] = &[0, 1];

    fn record(value: Option<&str>) -> Submitted {
        Builder::new().record(TIME, Some(b"key"), value.map(str::as_bytes)).finish()
    }

    fn read(latest: &mut LatestRecords, first: u64, log: Vec<(Submitted, &[usize])>) {
        for (offset, (batch, replicas)) in (first..).zip(log) {
            let batch = batch.place(Offset::new(offset), LeaderEpoch::new(1), TIME);
            replicas.iter().for_each(|&replica| latest.read(replica, &batch).unwrap());
        }
    }

    fn suspects(log: Vec<(Submitted, &[usize])>) -> LatestRecords {
        let mut latest = LatestRecords::new(2);
        read(&mut latest, 0, log);
        latest.keep_suspects();
        latest
    }

    fn missing(log: Vec<(Submitted, &[usize])>) -> Option<(u64, Vec<usize>)> {
        suspects(log).first_missing().map(|(offset, replicas)| (offset.get(), replicas))
    }

    #[test]
    fn a_replica_may_lack_a_replaced_record_but_not_the_latest() {
        let (old, new) = (|| record(Some("old")), || record(Some("new")));
        assert_eq!(missing(vec![(old(), &[0]), (new(), BOTH)]), None);
        assert_eq!(missing(vec![(old(), BOTH), (new(), &[0])]), Some((1, vec![1])));
    }

    #[test]
    fn a_replica_may_lack_a_tombstone_only_if_it_lacks_the_value_too() {
        let value = || record(Some("value"));
        assert_eq!(missing(vec![(value(), &[0]), (record(None), &[0])]), None);
        assert_eq!(missing(vec![(value(), BOTH), (record(None), &[0])]), Some((1, vec![1])));
    }

    #[test]
    fn a_replica_may_lack_an_aborted_record_but_not_a_committed_one() {
        let (id, epoch) = (ProducerId::new(7), ProducerEpoch::new(0));
        for (outcome, expected) in [(Outcome::Abort, None), (Outcome::Commit, Some((0, vec![1])))] {
            let builder = Builder::new().transactional(Stamp { id, epoch, sequence: None });
            let written = builder.record(TIME, Some(b"key"), Some(b"value")).finish();
            let marker = Submitted::marker(id, epoch, outcome, Default::default(), TIME);
            assert_eq!(missing(vec![(written, &[0]), (marker, BOTH)]), expected);
        }
    }

    #[test]
    fn a_replica_that_has_a_record_of_a_transaction_and_lacks_the_marker_is_suspect() {
        let (id, epoch) = (ProducerId::new(7), ProducerEpoch::new(0));
        let unmarked = |outcome, with_record, with_marker| {
            let builder = Builder::new().transactional(Stamp { id, epoch, sequence: None });
            let written = builder.record(TIME, Some(b"key"), Some(b"value")).finish();
            let marker = Submitted::marker(id, epoch, outcome, Default::default(), TIME);
            Vec::from_iter(suspects(vec![(written, with_record), (marker, with_marker)]).unmarked())
        };
        for outcome in [Outcome::Abort, Outcome::Commit] {
            assert_eq!(unmarked(outcome, BOTH, BOTH), []);
            assert_eq!(unmarked(outcome, &[0], &[0]), []);
            assert_eq!(unmarked(outcome, BOTH, &[0]), [(Offset::new(1), 1, Offset::ZERO)]);
        }
    }

    #[test]
    fn a_value_that_its_holder_has_since_compacted_is_not_missed() {
        let value = || record(Some("value"));
        for log in [vec![(value(), &[1][..])], vec![(value(), &[1]), (record(None), &[0])]] {
            let mut latest = suspects(log);
            latest.drop_compacted(|replica, at| Ok((replica, at) == (1, Offset::ZERO))).unwrap();
            assert!(latest.first_missing().is_some());
            latest.drop_compacted(|_, _| Ok(false)).unwrap();
            assert!(latest.first_missing().is_none());
        }
    }

    #[test]
    fn a_deleted_value_is_reported_though_the_newer_one_has_since_been_compacted() {
        // Replica 1 has lost the new value and its tombstone. Replica 0 then removes all three.
        let mut latest = suspects(vec![(record(Some("old")), BOTH), (record(Some("new")), &[0])]);
        latest.drop_compacted(|replica, at| Ok((replica, at) == (1, Offset::ZERO))).unwrap();
        assert!(latest.first_missing().is_some(), "the deleted value goes unreported");
    }

    #[test]
    fn a_record_that_was_replaced_during_the_comparison_is_not_missed() {
        let mut latest = suspects(vec![(record(Some("old")), &[0])]);
        assert!(latest.first_missing().is_some());
        read(&mut latest, 1, vec![(record(Some("new")), BOTH)]);
        assert!(latest.first_missing().is_none());
    }
}
