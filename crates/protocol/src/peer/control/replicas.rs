//! What a broker's heartbeat says about its replicas, and asks for them.

use hawser_model::metadata::TornTransaction;
use hawser_model::{
    BrokerEpoch, LeaderEpoch, LogPosition, NodeId, Nonce, Offset, PartitionEpoch, PartitionId,
    ReplicaId, TransactionSerial,
};
use std::ops::Range;

/// A leader's request to change the ISR, like Kafka's AlterPartition.
///
/// If `version` is the current partition epoch, the controller always raises the epoch, and grants
/// as much of the request as it may. So a leader knows that a proposal is settled exactly when the
/// partition epoch has changed.
///
/// In-sync replicas that are left out become eligible. If enough are then in sync and the leader
/// is among them, all other holders are released, unless it `keeps_holders`. A leader resigns by
/// leaving itself out, which releases nobody, and is not granted unless another in-sync replica can
/// take over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub partition: PartitionId,
    pub version: PartitionEpoch,
    /// The replicas to add to the ISR. Each is admitted only if it is healthy, and its broker epoch
    /// and disk session are still those that the leader saw.
    pub join: Vec<Joiner>,
    /// The replicas that are in sync now and are to stay so.
    pub keep: Vec<ReplicaId>,
    /// No commit is waiting for a holder outside the ISR, so none is to be released.
    pub keeps_holders: bool,
    /// Every in-sync follower has answered since the partition's move became ready to end.
    pub ends_move: bool,
}

/// A replica that the leader saw catch up, with its broker epoch and disk session at that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Joiner {
    pub replica_id: ReplicaId,
    pub broker_epoch: BrokerEpoch,
    pub disk_session: Nonce,
}

/// A replica's log position, read after it learnt that `epoch` has no leader. The controller
/// compares these to elect one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub partition: PartitionId,
    pub replica_id: ReplicaId,
    pub epoch: LeaderEpoch,
    pub position: LogPosition,
    pub committed: LogPosition,
    /// The replica has no gaps, and its producer state is complete.
    pub complete: bool,
    /// The oldest of the replica's gaps, ascending, up to [`MOST_REPORTED_GAPS`].
    pub gaps: Vec<Range<Offset>>,
    pub producer_state_condition: ProducerStateCondition,
    /// The replica has the batch that one of the partition's commit bounds names, and so has been
    /// given every committed record.
    pub reaches_commit_bound: bool,
    /// The replica's disk has all up to `position`.
    pub is_fsynced: bool,
    /// The epoch and the end of the log's last batch, if those are known.
    pub last_batch: Option<LogPosition>,
    /// The last batch that can have been committed, if the replica is a holder that has lost nothing.
    pub commit_bound: Option<LogPosition>,
    pub severed: Option<SeveredTail>,
    /// The last batch of each epoch, from that of the last committed batch on.
    pub epoch_ends: Vec<LogPosition>,
    /// While it has gaps: the replicas that have failed to supply any of what is left of them.
    pub asked_in_vain: Option<Vec<ReplicaId>>,
    pub torn: Torn,
}

/// The batches that a replica has beyond its log's end, the first of which is corrupt. They become a
/// part of the log again when other replicas have supplied the corrupt ones, or in an unclean election.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeveredTail {
    /// The log's position with them.
    pub position: LogPosition,
    /// The offsets of those that are corrupt, ascending.
    pub gaps: Vec<Range<Offset>>,
}

pub const MOST_REPORTED_GAPS: usize = 1000;

/// The transactions that giving up a replica's gaps would tear. It searches for them only while its
/// partition has no leader, or while it leads and no other replica can fill a gap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Torn {
    pub is_unknown: bool,
    /// All that have a batch in one of the reported gaps.
    pub transactions: Vec<TornTransaction>,
    /// The committed ones that can be proved neither torn nor whole.
    pub suspected: Vec<TornTransaction>,
    /// The serial numbers of the `transactions`, where they are known, by their first offsets.
    pub serials: Vec<(Offset, TransactionSerial)>,
    /// See [`hawser_model::metadata::WriteOff::markers_before`].
    pub markers_before: Vec<(Offset, TransactionSerial)>,
    /// While the replica has gaps: the furthest goal of compaction that it knows.
    pub compaction_goal: Offset,
    /// While the replica has gaps: the records before this range have replaced the earlier values of
    /// their keys here, those within it may have, and later ones have not.
    pub partly_compacted: Option<Range<Offset>>,
    /// See [`hawser_model::metadata::WriteOff::suspects`].
    pub suspects: Vec<(TornTransaction, hawser_model::Suspects)>,
}

/// Whether a replica knows its producers and the outcomes of their transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum ProducerStateCondition {
    #[default]
    Intact,
    /// The saved state was corrupt, and the replica is reading its log to rebuild it.
    Rebuilding,
    /// The outcome of these transactions is unknown, because their markers may have been in a gap.
    Rebuilt { unmarked: Vec<TornTransaction> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaReport {
    pub partition: PartitionId,
    pub replica_id: ReplicaId,
    pub bytes: u64,
    pub bytes_per_second: u64,
    /// Since the replica's last report.
    pub traffic: Traffic,
    /// It has lately been written by a client that may lose, double or reorder records if another broker comes to lead.
    pub has_fragile_writer: bool,
    pub backfill: Option<BackfillReport>,
    pub stale_sources: Vec<StaleSource>,
    /// The oldest of the replica's gaps, ascending, up to [`MOST_REPORTED_GAPS`]. A follower passes over
    /// those that were given up already, to make room for later ones.
    pub gaps: Vec<Range<Offset>>,
    /// The replica has committed records that its leader lacks, and has stopped following.
    pub in_conflict: bool,
    /// It has followed no leader since an operator forced an election.
    pub is_passed_over: bool,
    pub torn: Torn,
}

/// What clients have asked of a partition. Only its leader counts the writes, so the reports of all
/// its replicas add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub batches: u64,
    pub bytes_in: u64,
    /// What consumers have read from the leader.
    pub bytes_out: u64,
    pub followers_bytes_out: u64,
}

impl Traffic {
    /// From this feature level on, every broker reports it.
    pub const LEVEL: hawser_model::FeatureLevel = hawser_model::FeatureLevel::new(6);
}

/// A replica whose records before this offset cannot fill another's gaps. That one has purged
/// tombstones there, so they could bring deleted keys back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StaleSource {
    pub replica_id: ReplicaId,
    pub before: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackfillReport {
    pub done_bytes: u64,
    /// An estimate, from the size of the records seen so far.
    pub remaining_bytes: u64,
    pub bytes_per_second: u64,
    /// No other replica could serve any of what is left of the gaps.
    pub lacks_source: bool,
    /// What it has waited for most since the last report.
    pub limit: Option<BackfillLimit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BackfillLimit {
    /// A broker has yet to read a chunk, or to send it.
    Source(NodeId),
    /// Chunks have arrived, and wait to be stored.
    Disk,
    /// Other replicas have all the chunks that the disk may have in flight.
    OtherReplicas,
    /// Backfill has been slowed down to spare live traffic.
    Network,
    Throttle,
}

hawser_format::schema! {
    struct Proposal {
        0 partition: PartitionId, 1 version: PartitionEpoch, 2 join: Vec<Joiner>,
        3 keep: Vec<ReplicaId>, 4 keeps_holders: bool [optional],
        5 ends_move: bool [optional],
    }
    struct Joiner { 0 replica_id: ReplicaId, 1 broker_epoch: BrokerEpoch, 2 disk_session: Nonce }
    struct Candidate {
        0 partition: PartitionId, 1 replica_id: ReplicaId, 2 epoch: LeaderEpoch,
        3 position: LogPosition, 4 committed: LogPosition, 5 complete: bool,
        6 gaps: Vec<Range<Offset>>, 7 producer_state_condition: ProducerStateCondition,
        8 reaches_commit_bound: bool [optional], 9 is_fsynced: bool [optional],
        20 last_batch: Option<LogPosition> [optional],
        21 commit_bound: Option<LogPosition> [optional],
        22 severed: Option<SeveredTail> [optional],
        23 epoch_ends: Vec<LogPosition> [optional],
        38 torn: Torn [optional],
        170 asked_in_vain: Option<Vec<ReplicaId>> [since 7, ignorable],
    }
    struct Torn {
        0 is_unknown: bool, 1 transactions: Vec<TornTransaction>, 2 suspected: Vec<TornTransaction>,
        3 serials: Vec<(Offset, TransactionSerial)> [since 5, ignorable],
        4 markers_before: Vec<(Offset, TransactionSerial)> [since 5, ignorable],
        5 compaction_goal: Offset [since 5, ignorable],
        6 suspects: Vec<(TornTransaction, hawser_model::Suspects)> [since 6, ignorable],
        170 partly_compacted: Option<Range<Offset>> [since 7, ignorable],
    }
    struct SeveredTail { 0 position: LogPosition, 1 gaps: Vec<Range<Offset>> }
    enum ProducerStateCondition { 0 Intact, 1 Rebuilding, 2 Rebuilt { 1 unmarked: Vec<TornTransaction> } }
    struct ReplicaReport {
        0 partition: PartitionId, 1 replica_id: ReplicaId, 2 bytes: u64, 3 bytes_per_second: u64,
        4 backfill: Option<BackfillReport>, 5 gaps: Vec<Range<Offset>>, 6 in_conflict: bool,
        38 torn: Torn [optional], 44 is_passed_over: bool [optional],
        70 stale_sources: Vec<StaleSource> [optional],
        71 traffic: Traffic [since 6, ignorable],
        100 has_fragile_writer: bool [since 7, ignorable],
    }
    fixed Traffic { batches: u64, bytes_in: u64, bytes_out: u64, followers_bytes_out: u64 }
    struct StaleSource { 0 replica_id: ReplicaId, 1 before: Offset }
    struct BackfillReport {
        0 done_bytes: u64, 1 remaining_bytes: u64, 2 bytes_per_second: u64, 3 lacks_source: bool,
        4 limit: Option<BackfillLimit> [optional],
    }
    enum BackfillLimit { 0 Source(broker: NodeId), 1 Disk, 2 OtherReplicas, 3 Network, 4 Throttle }
}
