//! A partition's replicas, and which of them can be trusted with its committed records.
//!
//! # Invariant
//!
//! Every replica that is not [`ReplicaState::Behind`] has durably stored every committed record. We
//! call those replicas the *holders*. A leader commits nothing that a holder lacks. A holder is
//! *released* (becomes `Behind`) only when its leader asks for that while the ISR meets the
//! minimum, or when its disk is proved to have lost data. So the controller may take any replica
//! out of the ISR at any time: that alone never makes the replica ineligible to lead.
//!
//! A [stand-in](Evidence::stand_in) has yet to fetch some committed records, so it releases no holder.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Evidence, OffsetSkip, Tiered};
use crate::{
    DiskId, LeaderEpoch, LeaderGaps, LogPosition, NodeId, Offset, PartitionEpoch, ProducerId,
    ReplicaId,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    /// The partition epoch.
    pub version: PartitionEpoch,
    /// The leader epoch.
    pub epoch: LeaderEpoch,
    /// The leader is always in the ISR. `None` if the partition is offline.
    pub leader: Option<ReplicaId>,
    /// The replicas, in order of preference as leader. During a move this lists both the old and
    /// the new replicas, and two of them may then be on one broker.
    pub replicas: Vec<Replica>,
    /// `min.insync.replicas`: no new record is accepted or committed while the ISR spans fewer
    /// brokers than this.
    pub min_isr: u8,
    /// The furthest position that any broker reported as committed, when its disk failed or in a
    /// comparison whose best holder fell short, or has uploaded. A holder whose log ends before this
    /// has lost records.
    pub known_committed: LogPosition,
    /// The log start offset. No replica deletes a record before it has been committed here.
    pub start: LogStart,
    /// The records that unclean elections have given up, if there has been such an election.
    pub written_off: Option<Box<WriteOff>>,
    pub moving: Option<Box<Move>>,
    pub evidence: Evidence,
    /// The offsets that were skipped after a loss, in ascending order. A leader whose log ends before
    /// the last of these fills it before it appends anything else.
    pub skips: Vec<OffsetSkip>,
    /// The stamps that former leaders may have made too early.
    pub leader_gaps: LeaderGaps,
    /// Set from the first upload to the object store on.
    pub tiered: Option<Box<Tiered>>,
}

/// Records before `offset` are deleted, if they were written in `epoch` or earlier. The epoch
/// protects the new records that take those offsets after an unclean election has shortened the
/// log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStart {
    /// The leader epoch in which it was proposed.
    pub epoch: LeaderEpoch,
    pub offset: Offset,
}

/// The data loss that an operator accepted by asking for an unclean election. Leaders give up no
/// other committed record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteOff {
    /// Ranges of offsets that no replica has, in ascending order. A leader that lacks such a range
    /// treats it as empty.
    pub gaps: Vec<Range<Offset>>,
    /// The latest election of a replica that may have lacked the log's last batches.
    pub truncation: Option<Truncation>,
    /// The transactions that have lost a batch in the gaps. Their other records stay in the
    /// log, but `read_committed` consumers are not shown them.
    pub hidden: Vec<TornTransaction>,
    /// The committed transactions that may have. Those consumers wait at each, until an operator has
    /// said whether it is to be hidden.
    pub in_doubt: Vec<TornTransaction>,
    /// Those whose marker may be lost, with the producer state. The rebuilt state has each as aborted at
    /// the end of its offsets, but readers and compaction wait for an operator's decision.
    pub unmarked: Vec<TornTransaction>,
    /// The unmarked transactions that an operator has committed.
    pub committed: Vec<TornTransaction>,
    /// The serial number of its producer's marker before an unmarked transaction, by that one's first offset.
    pub markers_before: Vec<(Offset, crate::TransactionSerial)>,
    /// The first offsets, ascending, of the `hidden` ones that no compaction had reached, or that an
    /// operator has aborted. Compaction takes these for aborted. In a compacted topic the others are shown,
    /// since they may have replaced their keys' earlier values.
    pub uncompacted: Vec<Offset>,
    /// The serial numbers of those `in_doubt` whose markers have survived, by their first offsets. One that an
    /// operator aborts is hidden in its other partitions too.
    pub serials: Vec<(Offset, crate::TransactionSerial)>,
    /// The transactions that were put in doubt because of a loss in another partition: those that may be one
    /// which an operator has aborted there, and in a compacted topic those that surely are torn. They stay
    /// listed here once they are decided.
    pub torn_elsewhere: Vec<TornTransaction>,
    /// For those `in_doubt` or `unmarked` whose markers may be lost, which transactions they can be.
    pub suspects: Vec<(TornTransaction, crate::Suspects)>,
}

impl WriteOff {
    /// The feature level that has `serials`, `torn_elsewhere` and `suspects`.
    pub const TEARS_LEVEL: crate::FeatureLevel = crate::FeatureLevel::new(6);

    pub fn suspects_for(&self, doubted: &TornTransaction) -> Option<crate::Suspects> {
        self.suspects.iter().find(|it| it.0.meets(doubted)).map(|it| it.1)
    }

    /// Where the first transaction begins that waits for an operator and ends after `from`, or else
    /// [`Offset::MAX`]. No `read_committed` reader, compaction or upload goes beyond it.
    pub fn undecided_from(&self, from: Offset) -> Offset {
        let all = self.in_doubt.iter().chain(&self.unmarked).map(|it| &it.offsets);
        all.filter(|it| it.end > from).map(|it| it.start).fold(Offset::MAX, Offset::min)
    }

    /// The hidden transactions, if the topic was never compacted, and else those that stay hidden.
    pub fn hidden_if(&self, is_compacted: bool) -> impl Iterator<Item = &TornTransaction> {
        self.hidden.iter().filter(move |it| {
            !is_compacted || self.uncompacted.binary_search(&it.offsets.start).is_ok()
        })
    }
}

/// A transaction that has, or may have, a batch in a gap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TornTransaction {
    pub producer: ProducerId,
    /// These cover its batches that have survived.
    pub offsets: Range<Offset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Truncation {
    /// The offset at which the elected replica resumes.
    pub at: Offset,
    /// The leaderless epoch that the election ended. It distinguishes one truncation from another.
    pub epoch: LeaderEpoch,
}

/// One replica of a partition: its broker and disk, and whether it has every committed record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica {
    pub id: ReplicaId,
    pub node: NodeId,
    pub disk: DiskId,
    pub state: ReplicaState,
}

/// Whether a replica is a holder (it has every committed record), and whether it may lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaState {
    /// A holder that is keeping up with the leader: a member of the ISR.
    InSync,
    /// A holder that is outside the ISR, but may be elected leader. In Kafka's terms, it is an
    /// eligible leader replica (ELR).
    Eligible,
    /// A holder whose disk was reopened without a clean shutdown, and so may have been restored
    /// from an older image. It may lead only after its log position has been compared with those of
    /// the other holders.
    Doubtful,
    /// Not a holder: it may lack committed records. It does not count toward commit, and leads
    /// only if a comparison proves that it lacks none.
    Behind,
}

/// A partition reassignment that is in progress.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    /// The replicas to go back to if the move is cancelled.
    pub original: Vec<ReplicaId>,
    /// The replicas that the partition will have when the move is done.
    pub target: Vec<ReplicaId>,
    pub reason: MoveReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveReason {
    Requested,
    Repair,
    Drain,
    Balance,
    /// Too many of the partition's replicas share a rack.
    Spread,
}

impl ReplicaState {
    pub fn is_holder(self) -> bool {
        self != Self::Behind
    }

    /// Whether this is a holder outside the ISR: eligible or doubtful.
    pub fn is_suspect(self) -> bool {
        matches!(self, Self::Eligible | Self::Doubtful)
    }
}

impl TornTransaction {
    pub fn meets(&self, other: &Self) -> bool {
        self.producer == other.producer && self.overlaps(&other.offsets)
    }

    pub fn overlaps(&self, offsets: &Range<Offset>) -> bool {
        self.offsets.start < offsets.end && offsets.start < self.offsets.end
    }
}

impl Partition {
    pub fn replica(&self, replica_id: ReplicaId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.id == replica_id)
    }

    pub fn leading_replica(&self) -> Option<&Replica> {
        self.replica(self.leader?)
    }

    /// The offsets just before which unclean elections have left records missing.
    pub fn losses(&self) -> impl Iterator<Item = Offset> {
        let gaps = self.written_off.iter().flat_map(|it| &it.gaps);
        let skips = self.skips.iter().map(|skip| skip.to);
        gaps.map(|gap| gap.end).chain(skips).chain(self.truncation().map(|it| it.at))
    }

    /// The greatest of [`Self::losses`]. A transaction that is open since before it is in doubt.
    pub fn loss_end(&self) -> Option<Offset> {
        let gap = self.written_off.as_ref().and_then(|it| it.gaps.last());
        gap.map(|gap| gap.end).max(self.last_lost_tail().map(|it| it.at))
    }

    /// The latest election that may have lost the log's last batches. Every skip may have.
    pub fn last_lost_tail(&self) -> Option<Truncation> {
        let skip = self.skips.last().map(|skip| Truncation { at: skip.to, epoch: skip.epoch });
        skip.into_iter().chain(self.truncation()).max_by_key(|it| it.at)
    }

    /// Every ended transaction with a batch from here on has its marker in the log. An earlier one's may be
    /// lost in a gap, or with a tail that the object store outlived, so a copy must be told its outcome.
    ///
    /// Without a store, a lost tail takes the outcome with it, and the transaction gets a new marker.
    pub fn marked_from(&self) -> Offset {
        let gap_end = || Some(self.written_off.as_ref()?.gaps.last()?.end);
        if self.tiered.is_some() { self.loss_end() } else { gap_end() }.unwrap_or_default()
    }

    /// The ended transactions that wait for an operator, and that retention has not deleted.
    pub fn transactions_in_doubt(&self) -> impl Iterator<Item = &TornTransaction> {
        let all = self.written_off.iter().flat_map(|it| it.in_doubt.iter().chain(&it.unmarked));
        all.filter(|it| it.offsets.end > self.start.offset)
    }

    /// See [`WriteOff::undecided_from`].
    #[inline]
    pub fn undecided_from(&self, from: Offset) -> Offset {
        let written_off = self.written_off.as_ref();
        written_off.map_or(Offset::MAX, |it| it.undecided_from(from.max(self.start.offset)))
    }

    /// Whether an unclean election has given up the record at this offset.
    pub fn has_written_off(&self, offset: Offset) -> bool {
        let gaps = self.written_off.as_ref().map_or(&[][..], |it| &it.gaps);
        gaps.get(gaps.partition_point(|gap| gap.end <= offset)).is_some_and(|it| it.start <= offset)
    }

    /// Whether an unclean election has hidden a transaction of this producer within these offsets.
    pub fn hides(&self, producer: ProducerId, offsets: Range<Offset>, is_compacted: bool) -> bool {
        let mut hidden = self.written_off.iter().flat_map(|it| it.hidden_if(is_compacted));
        hidden.any(|it| it.producer == producer && it.overlaps(&offsets))
    }

    pub fn truncation(&self) -> Option<Truncation> {
        self.written_off.as_ref()?.truncation
    }

    /// The skips that the log start offset has not passed.
    pub fn retained_skips(&self) -> impl Iterator<Item = &OffsetSkip> {
        self.skips.iter().filter(|skip| skip.to > self.start.offset)
    }

    pub fn holders(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.replicas.iter().filter(|replica| replica.state.is_holder())
    }

    pub fn in_sync(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.replicas.iter().filter(|replica| replica.state == ReplicaState::InSync)
    }

    pub fn meets_min_isr(&self) -> bool {
        self.are_enough(self.in_sync())
    }

    pub fn has_enough_holders(&self) -> bool {
        self.are_enough(self.holders())
    }

    /// Whether a replica belongs outside the ISR for being slow. It does if the in-sync replicas that
    /// are not slow meet min ISR and are on at least two brokers. So no move gives up a copy for it.
    pub fn does_without(&self, replica: &Replica, is_slow: impl Fn(&Replica) -> bool) -> bool {
        is_slow(replica)
            && count_brokers(self.in_sync().filter(|it| !is_slow(it))) >= self.min_isr.max(2).into()
    }

    /// Whether a move is adding this replica.
    pub fn is_newcomer(&self, id: ReplicaId) -> bool {
        self.moving.as_ref().is_some_and(|it| it.target.contains(&id) && !it.original.contains(&id))
    }

    pub fn is_under_replicated(&self) -> bool {
        count_brokers(self.in_sync()) < self.replication_factor()
    }

    /// Whether this state has no holder that was not one in `earlier`, and still lists every
    /// replica that was a holder in `earlier`.
    pub fn trusts_no_more_than(&self, earlier: &Self) -> bool {
        let is_holder = |replica: &&Replica| replica.state.is_holder();
        let was_holder =
            |replica: &Replica| earlier.replica(replica.id).filter(is_holder).is_some();
        self.replicas.iter().filter(is_holder).all(was_holder)
            && earlier.replicas.iter().filter(is_holder).all(|it| self.replica(it.id).is_some())
    }

    /// How many brokers should be in the ISR. During a move this is the smaller of the old and new
    /// replica counts, so that a partition that is gaining replicas does not look under-replicated.
    pub fn replication_factor(&self) -> usize {
        let moving = self.moving.as_ref();
        moving.map_or(self.replicas.len(), |it| it.original.len().min(it.target.len()))
    }

    /// The most that min ISR can be. A move changes it only when it ends, since it may be cancelled.
    pub fn most_min_isr(&self) -> usize {
        self.moving.as_ref().map_or(self.replicas.len(), |it| it.original.len())
    }

    /// Whether a move has replicas to drop, and the replicas' states allow it: the new ones are in
    /// the ISR, and those that stay make as large an ISR and as many holders as there are now, or
    /// as were asked for. The states may be out of date, so only the leader can end such a move.
    pub fn is_ready_to_shrink(&self) -> bool {
        let Some(moving) = &self.moving else { return false };
        let stays = |replica: &&Replica| moving.target.contains(&replica.id);
        let has_arrived =
            |it: &Replica| it.state == ReplicaState::InSync || moving.original.contains(&it.id);
        let staying = self.replicas.iter().filter(stays);
        let wanted = staying.clone().count();
        wanted < self.replicas.len()
            && staying.clone().all(has_arrived)
            && self.are_enough_after_move(self.holders().filter(stays))
            && count_brokers(self.in_sync().filter(stays))
                >= count_brokers(self.in_sync()).min(wanted)
            && count_brokers(self.holders().filter(stays))
                >= count_brokers(self.holders()).min(wanted)
    }

    /// The holders outside the ISR that a move keeps, if its in-sync replicas are too few without
    /// them. Nothing says that these still run, so each must prove it before the move ends.
    pub fn unproven_holders(&self) -> impl Iterator<Item = &Replica> {
        let stays = |it: &&Replica| {
            self.moving.as_ref().is_some_and(|moving| moving.target.contains(&it.id))
        };
        let are_needed = !self.are_enough_after_move(self.in_sync().filter(stays));
        self.replicas.iter().filter(stays).filter(move |it| are_needed && it.state.is_suspect())
    }

    /// Whether it has a leader, but too few replicas in sync, and this broker's is not among them.
    pub fn waits_for(&self, broker: NodeId) -> bool {
        let is_there = |replica: &Replica| replica.node == broker;
        self.leader.is_some()
            && self.replicas.iter().any(is_there)
            && !self.in_sync().any(is_there)
            && count_brokers(self.in_sync()) < self.replication_factor()
    }

    /// Whether to stop a broker of the ISR now would leave it under min ISR, or with one copy in
    /// sync, although waiting for its other replicas would not.
    pub fn needs_whole_isr(&self) -> bool {
        let in_sync = count_brokers(self.in_sync());
        in_sync < self.replication_factor() && in_sync <= self.min_isr.max(2).into()
    }

    fn are_enough_after_move<'a>(
        &self,
        staying: impl Iterator<Item = &'a Replica> + Clone,
    ) -> bool {
        count_brokers(staying) >= usize::from(self.min_isr).min(self.replication_factor())
    }

    fn are_enough<'a>(&self, replicas: impl Iterator<Item = &'a Replica> + Clone) -> bool {
        count_brokers(replicas) >= usize::from(self.min_isr)
    }
}

/// Counts the distinct brokers that these replicas are on.
pub fn count_brokers<'a>(replicas: impl Iterator<Item = &'a Replica> + Clone) -> usize {
    let is_first_on_its_broker = |&(place, replica): &(usize, &Replica)| {
        replicas.clone().take(place).all(|earlier| earlier.node != replica.node)
    };
    replicas.clone().enumerate().filter(is_first_on_its_broker).count()
}
