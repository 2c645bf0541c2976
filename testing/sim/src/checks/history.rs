//! The one true history of each partition, pieced together from every claim that something is
//! committed: an acknowledgement, a record served, a commit point given to a disk.
//!
//! # Invariant
//!
//! All those claims agree. [`super::commits`] checks each as it is first made.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use hawser_model::{
    LeaderEpoch, Map, NodeId, Offset, PartitionId, ProducerEpoch, ProducerId, ReplicaId, Sequence,
    Timestamp,
};
use hawser_protocol::batch::{Batch, BatchHeader, Stamp};

use super::Checks;
use super::entry::{Entry, Written, records_of};
use crate::agenda::Time;

/// The replicas that have had a batch on disk.
type Keepers = Vec<(NodeId, ReplicaId)>;

/// A batch as its leader appended it, before any compaction.
pub struct Appended {
    pub entry: Entry,
    pub(super) batch: Batch,
    /// Decoded when compaction first makes that necessary.
    records: OnceCell<Vec<Written>>,
    /// By the true time.
    at: Time,
    keepers: Keepers,
}

#[derive(Default)]
pub struct History {
    /// By base. It has gaps for as long as later batches have been claimed and earlier ones not.
    pub(super) committed: BTreeMap<Offset, Entry>,
    /// Every batch that any leader has appended.
    pub(super) appended: BTreeMap<(Offset, LeaderEpoch), Appended>,
    /// There is no gap before this.
    gapless_end: Offset,
    /// As of `gapless_end`.
    pub(super) writers: Map<ProducerId, Writer>,
    /// The greatest offset that a client has been told is committed.
    pub told_end: Offset,
    /// A client or an operator has asked that all before this be given up.
    pub(super) deleted_end: Offset,
    /// The latest start that a disk was given or a client told. [`super::retention`] has allowed
    /// it.
    pub(crate) start: Offset,
    /// The disks may do without the records before this, since the object store has them.
    pub(super) spared_end: Offset,
    /// Committed batches that an unclean election took from the log, and that the object store keeps.
    pub(super) outliving: Vec<Entry>,
    /// A client has been told that all before this is gone.
    pub told_start: Offset,
    /// An unclean election may choose a replica with gaps up to here. Only a story sets this.
    pub(super) given_up: Option<Offset>,
}

#[derive(Default)]
pub struct Fate {
    /// The requests that carried it and have not been answered with "not written".
    pub chances: u32,
    /// Its greatest timestamp in each attempt, since a client may stamp a retry anew.
    pub timestamps: Vec<Timestamp>,
    /// Each place at which a leader has appended it.
    pub places: Vec<(PartitionId, Offset)>,
    pub committed_at: Option<(PartitionId, Offset)>,
}

/// A producer in one partition, as far as the history has no gap.
#[derive(Clone, Default)]
pub struct Writer {
    pub epoch: ProducerEpoch,
    pub due: Sequence,
    /// When its last batch was appended.
    pub seen_at: Option<Time>,
    /// The stamps that its client has sent out of turn on purpose. Each excuses one batch.
    pub out_of_turn: Vec<Stamp>,
    /// The stamps of its batches that were given up, and so may commit once more.
    pub given_up: Vec<Stamp>,
}

impl Appended {
    pub fn is_kept_by(&self, replica_id: ReplicaId) -> bool {
        self.keepers.iter().any(|it| it.1 == replica_id)
    }

    pub fn size(&self) -> usize {
        self.batch.size()
    }

    pub fn records(&self) -> &[Written] {
        self.records.get_or_init(|| records_of(&self.batch))
    }
}

impl History {
    /// The end of all that anyone has claimed to be committed.
    pub fn end(&self) -> Offset {
        self.committed.values().next_back().map_or(Offset::ZERO, Entry::end)
    }

    /// The committed batches that end after `offset`.
    pub fn from(&self, offset: Offset) -> impl Iterator<Item = &Entry> + Clone {
        let first = self.committed.range(..=offset).next_back().map_or(offset, |(base, _)| *base);
        self.committed.range(first..).map(|(_, entry)| entry).filter(move |it| it.end() > offset)
    }

    pub fn is_gapless(&self) -> bool {
        self.gapless_end == self.end()
    }

    pub(super) fn written(&self, entry: &Entry) -> &Appended {
        let known = self.appended.get(&(entry.base, entry.epoch)).filter(|it| it.entry == *entry);
        known.unwrap_or_else(|| panic!("no leader ever appended {entry:?}"))
    }

    /// `None` unless it has been claimed to be committed.
    pub(super) fn record_at(&self, offset: Offset) -> Option<&Written> {
        self.written(self.from(offset).next()?).records().iter().find(|it| it.offset == offset)
    }

    pub(super) fn appended_at(&self, entry: &Entry) -> Time {
        self.written(entry).at
    }

    pub(super) fn keepers(&mut self, entry: &Entry) -> &mut Keepers {
        let known = self.appended.get_mut(&(entry.base, entry.epoch));
        let known = known.filter(|it| it.entry == *entry);
        &mut known.unwrap_or_else(|| panic!("no leader ever appended {entry:?}")).keepers
    }

    /// Moves `gapless_end` past one more batch, if there is one.
    pub(super) fn close_gap(&mut self) -> Option<Entry> {
        let entry = *self.committed.get(&self.gapless_end)?;
        self.gapless_end = entry.end();
        Some(entry)
    }
}

impl Checks {
    /// For a story in which an operator gives up some of the records before `offset`.
    pub fn expect_loss_before(&mut self, partition: PartitionId, offset: Offset) {
        let history = self.histories.entry(partition).or_default();
        (history.start, history.deleted_end, history.given_up) = (offset, offset, Some(offset));
    }

    /// For a story in which an operator elects a replica whose log ends at `offset`. A producer
    /// that wrote from there on must go on after its last batch.
    pub fn expect_loss_from(&mut self, partition: PartitionId, offset: Offset) {
        let history = self.histories.entry(partition).or_default();
        history.committed.split_off(&offset);
        history.given_up.get_or_insert_default();
        let History { gapless_end, told_end, start, told_start, deleted_end, .. } = history;
        for bound in [gapless_end, told_end, start, told_start, deleted_end] {
            *bound = offset.min(*bound);
        }
    }

    /// Whether a story has had this replica's partition lose committed records. For a replica that
    /// has just been dropped, any partition will do.
    pub(super) fn has_lost_records(&self, replica_id: ReplicaId) -> bool {
        let own = self.cluster().partitions().find(|(_, it)| it.replica(replica_id).is_some());
        let mut losers = self.histories.iter().filter(|(_, history)| history.given_up.is_some());
        losers.any(|(&id, _)| own.is_none_or(|(own, _)| own == id))
    }

    /// For a story in which each producer goes on in `new` with the sequence that was due in `old`.
    pub(crate) fn expect_sequences_to_carry_over(&mut self, old: PartitionId, new: PartitionId) {
        let producers = self.histories.entry(old).or_default().writers.clone();
        self.histories.entry(new).or_default().writers = producers;
    }

    /// Whether this is an empty batch that moves a reader past what a story has given up.
    pub(super) fn stands_for_given_up_offsets(&self, id: PartitionId, batch: &Batch) -> bool {
        self.history(id).and_then(|history| history.given_up) >= Some(batch.header.end())
            && batch.records().is_ok_and(|records| records.iter().next().is_none())
    }

    /// The batch of skipped offsets for which a reader is given this empty one, at its last offset.
    pub fn skip_ending_with(&self, id: PartitionId, batch: &Batch) -> Option<Entry> {
        let BatchHeader { base, epoch, .. } = batch.header;
        if batch.header.contents.span > 1 || batch.body != Batch::empty_at(base, epoch).body {
            return None;
        }
        let earlier = self.history(id)?.appended.range(..(base, epoch)).rev();
        let mut skips = earlier.map(|(_, it)| it.entry).filter(Entry::is_skip);
        skips.find(|it| (it.end(), it.epoch) == (base + 1, epoch))
    }

    pub(crate) fn leaders_reached(
        &mut self,
        ends: impl Iterator<Item = (PartitionId, LeaderEpoch, Offset)>,
    ) {
        for (partition, epoch, end) in ends {
            let earlier = self.led_ends.entry((partition, epoch)).or_default();
            if earlier.last().is_none_or(|it| it.0 < end) {
                earlier.push((end, self.time.now()));
            }
        }
    }

    /// Some replica has been told to store this.
    pub(super) fn appended(&mut self, partition: PartitionId, batch: &Batch) {
        let entry = Entry::of(batch);
        let ends = self.led_ends.get(&(partition, entry.epoch)).map_or(&[][..], Vec::as_slice);
        let reached = ends.get(ends.partition_point(|it| it.0 <= entry.base));
        let at = reached.map_or(self.time.now(), |it| it.1);
        let is_given_up = self.note_if_given_up(partition, batch);
        let appended = &mut self.histories.entry(partition).or_default().appended;
        let Appended { entry: first, .. } =
            appended.entry((entry.base, entry.epoch)).or_insert_with(|| Appended {
                entry,
                batch: batch.clone(),
                records: OnceCell::new(),
                at,
                keepers: vec![],
            });
        assert!(
            *first == entry,
            "{partition} has two leaders in one epoch: {first:?} and {entry:?}"
        );
        if let Some(fate) = self.fates.get_mut(&entry.fingerprint) {
            assert!(fate.chances > 0, "{entry:?} was appended after being refused as not written");
            fate.places.push((partition, entry.base));
            fate.places.dedup();
            let is_restamped = !fate.timestamps.contains(&entry.contents.max_timestamp);
            let may_be = self.policies(partition.topic).any(|(policy, _)| policy.stamps_records);
            assert!(!is_restamped || may_be, "{entry:?} lost the timestamps that it was sent with");
        } else {
            let is_a_clients = entry.contents.producer.is_some_and(|it| it.sequence.is_some());
            assert!(!is_a_clients || is_given_up, "no client sent {entry:?}");
        }
    }

    /// Whether this is an earlier batch without its records, which an operator has written off. It then
    /// takes that batch's place.
    fn note_if_given_up(&mut self, id: PartitionId, batch: &Batch) -> bool {
        let (entry, header) = (Entry::of(batch), batch.header);
        let is_emptied =
            self.cluster().partition(id).is_some_and(|it| it.has_written_off(entry.base))
                && *batch == Batch::emptied_with(header);
        let History { appended, committed, .. } = self.histories.entry(id).or_default();
        let earlier = appended.get_mut(&(entry.base, entry.epoch));
        let Some(earlier) = earlier.filter(|it| is_emptied && it.batch.header == header) else {
            return false;
        };
        committed
            .get_mut(&entry.base)
            .filter(|it| **it == earlier.entry)
            .into_iter()
            .for_each(|it| *it = entry);
        (earlier.entry, earlier.batch, earlier.records) = (entry, batch.clone(), OnceCell::new());
        true
    }
}
