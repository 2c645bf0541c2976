//! The one true history of each partition, pieced together from every claim that something is
//! committed: an acknowledgement, a record served, a commit point given to a disk.
//!
//! # Invariant
//!
//! All those claims agree. When the first is made of a batch, every copy that may lead has had it
//! on disk, on enough brokers. No batch commits twice, and each producer's commit in order.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use hawser_model::{
    CopyId, LeaderEpoch, Map, NodeId, Offset, PartitionId, ProducerEpoch, ProducerId, Sequence,
};
use hawser_protocol::batch::{Batch, Contents, Kind};
use rustc_hash::FxBuildHasher;

use super::Checks;

/// Where a body's producer id begins. A broker may rewrite the times and the CRC before it.
const UNCHANGING_FROM: usize = 27;

/// Tells a batch from every other. Clients see to it that no two hold the same records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint(u64);

/// A batch at its place in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub base: Offset,
    pub epoch: LeaderEpoch,
    pub contents: Contents,
    pub fingerprint: Fingerprint,
}

/// The copies that have had a batch on disk.
type Keepers = Vec<(NodeId, CopyId)>;

#[derive(Default)]
pub struct History {
    /// By base. It has gaps for as long as later batches have been claimed and earlier ones not.
    committed: BTreeMap<Offset, Entry>,
    /// Every batch that any leader has appended.
    appended: BTreeMap<(Offset, LeaderEpoch), (Entry, Keepers)>,
    /// There is no gap before this.
    gapless_end: Offset,
    /// Each producer's epoch and next sequence as of `gapless_end`.
    producers: Map<ProducerId, (ProducerEpoch, Sequence)>,
    /// The greatest offset that a client has been told is committed.
    pub told_end: Offset,
    /// All before this may go: retention has let go of it on some copy, or a client asked for that.
    pub expired_end: Offset,
    /// A client has been told that all before this is gone.
    pub told_start: Offset,
    /// An unclean election may choose a copy with gaps up to here. Only a story sets this.
    pub(super) given_up: Option<Offset>,
}

#[derive(Default)]
pub struct Fate {
    /// The requests that carried it and have not been answered with "not written".
    pub chances: u32,
    pub appended: bool,
    committed_at: Option<Offset>,
}

impl Fingerprint {
    pub fn of(body: &[u8]) -> Self {
        Self(FxBuildHasher.hash_one(&body[UNCHANGING_FROM..]))
    }
}

impl Entry {
    pub fn of(batch: &Batch) -> Self {
        let (header, fingerprint) = (batch.header, Fingerprint::of(&batch.body));
        Self { base: header.base, epoch: header.epoch, contents: header.contents, fingerprint }
    }

    pub fn end(&self) -> Offset {
        self.base + u64::from(self.contents.span)
    }
}

impl History {
    /// The end of all that anyone has claimed to be committed.
    pub fn end(&self) -> Offset {
        self.committed.values().next_back().map_or(Offset::ZERO, Entry::end)
    }

    /// The committed batches that end after `offset`.
    pub fn from(&self, offset: Offset) -> impl Iterator<Item = &Entry> {
        let first = self.committed.range(..=offset).next_back().map_or(offset, |(base, _)| *base);
        self.committed.range(first..).map(|(_, entry)| entry).filter(move |it| it.end() > offset)
    }

    pub fn is_gapless(&self) -> bool {
        self.gapless_end == self.end()
    }

    pub(super) fn keepers(&mut self, entry: &Entry) -> &mut Keepers {
        let known = self.appended.get_mut(&(entry.base, entry.epoch));
        let known = known.filter(|(appended, _)| appended == entry);
        &mut known.unwrap_or_else(|| panic!("no leader ever appended {entry:?}")).1
    }

    /// Checks each producer's epochs and sequences, as far as the history has no gap.
    fn follow_producers(&mut self) {
        while let Some(entry) = self.committed.get(&self.gapless_end) {
            self.gapless_end = entry.end();
            let Some(stamp) = entry.contents.producer else { continue };
            let (epoch, due) = self.producers.entry(stamp.id).or_default();
            assert!(stamp.epoch >= *epoch, "{entry:?} committed after epoch {epoch} had fenced it");
            if stamp.epoch > *epoch {
                (*epoch, *due) = (stamp.epoch, Sequence::ZERO);
            }
            if let Some(sequence) = stamp.sequence {
                assert!(sequence == *due, "{entry:?} committed where sequence {due} was due");
                *due = sequence.plus(entry.contents.span);
            }
        }
    }
}

impl Checks {
    /// For a story in which an operator gives up some of the records before `offset`.
    pub fn expect_loss_before(&mut self, partition: PartitionId, offset: Offset) {
        let history = self.histories.entry(partition).or_default();
        (history.expired_end, history.given_up) = (offset, Some(offset));
    }

    /// For a story in which each producer goes on in `new` with the sequence that was due in `old`.
    pub(crate) fn expect_sequences_to_carry_over(&mut self, old: PartitionId, new: PartitionId) {
        let producers = self.histories.entry(old).or_default().producers.clone();
        self.histories.entry(new).or_default().producers = producers;
    }

    /// Whether this is an empty batch that moves a reader past what a story has given up.
    pub(super) fn stands_for_given_up_offsets(&self, id: PartitionId, batch: &Batch) -> bool {
        self.history(id).and_then(|history| history.given_up) >= Some(batch.header.end())
            && batch.records().is_ok_and(|records| records.iter().next().is_none())
    }

    /// Some copy has been told to store this.
    pub(super) fn appended(&mut self, partition: PartitionId, entry: Entry) {
        let history = self.histories.entry(partition).or_default();
        let (first, _) =
            history.appended.entry((entry.base, entry.epoch)).or_insert((entry, vec![]));
        assert!(
            *first == entry,
            "{partition} has two leaders in one epoch: {first:?} and {entry:?}"
        );
        if let Some(fate) = self.fates.get_mut(&entry.fingerprint) {
            assert!(fate.chances > 0, "{entry:?} was appended after being refused as not written");
            fate.appended = true;
        } else {
            let is_a_clients = entry.contents.producer.is_some_and(|it| it.sequence.is_some());
            assert!(!is_a_clients, "no client sent {entry:?}");
        }
    }

    /// Someone has claimed that this is committed.
    pub(super) fn committed(&mut self, partition: PartitionId, entry: Entry) {
        let history = self.histories.entry(partition).or_default();
        if let Some(known) = history.from(entry.base).next().filter(|it| it.base < entry.end()) {
            return assert!(*known == entry, "{partition} committed both {known:?} and {entry:?}");
        }
        history.committed.insert(entry.base, entry);
        history.follow_producers();
        self.check_durable(partition, &entry);
        if let Some(fate) = self.fates.get_mut(&entry.fingerprint)
            && let Some(earlier) = fate.committed_at.replace(entry.base)
        {
            panic!("{entry:?} of {partition} had already committed at {earlier}");
        }
        self.coverage.count("log: batch committed");
        let is_marker = matches!(entry.contents.kind, Kind::Marker { .. });
        self.coverage.count_if(is_marker, "log: marker committed");
    }

    fn check_durable(&mut self, id: PartitionId, entry: &Entry) {
        let Some(partition) = self.metadata.cluster.partition(id) else { return };
        let keepers = self.histories.entry(id).or_default().keepers(entry);
        let mut brokers: Vec<NodeId> = keepers.iter().map(|(node, _)| *node).collect();
        brokers.sort_unstable();
        brokers.dedup();
        assert!(
            brokers.len() >= self.metadata.least_required(id),
            "{entry:?} of {id} committed while only {brokers:?} had it on disk"
        );
        for holder in partition.members.iter().filter(|member| member.standing.is_holder()) {
            let has_it = keepers.contains(&(holder.node, holder.copy))
                || self.reaches.get(&holder.copy).is_some_and(|it| it.committed >= entry.end());
            assert!(has_it, "{entry:?} of {id} committed before {holder:?} had it on disk");
        }
    }
}
