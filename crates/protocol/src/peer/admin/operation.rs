//! What an operator can do to replicas, disks, brokers and controllers.

use std::collections::BTreeSet;
use std::fmt;

use hawser_model::metadata::{Address, MoveReason, Uploaded};
use hawser_model::{DiskId, NodeId, Offset, PartitionId, ProducerId, Suspects, TopicId};
use serde::{Deserialize, Serialize};

use crate::batch::Outcome;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Moves a partition to these brokers, in order of preference, replacing any move under way.
    Reassign {
        partition: PartitionId,
        brokers: Vec<NodeId>,
        may_change_replication_factor: bool,
    },
    /// Cancels a move. The partition goes back to its original replicas as soon as that costs no
    /// in-sync replica.
    Cancel(PartitionId),
    /// Moves a broker's replica to another of its disks.
    MoveToDisk {
        partition: PartitionId,
        to: Place,
    },
    ElectPreferred(PartitionId),
    /// Gives an offline partition to the best replica that can be reached, or starts it empty if
    /// there is none. Whatever that replica lacks is lost, and the plan says so.
    ElectUnclean(PartitionId),
    /// The same, where the object store has a `later` manifest than the metadata. Its records are kept if they can be.
    ElectUncleanWith {
        partition: PartitionId,
        later: Box<Uploaded>,
    },
    /// Kafka's unclean leader election. It is like `ElectUnclean`, but never starts a partition
    /// empty.
    ElectSurvivor(PartitionId),
    /// Shows or hides a committed transaction that may have lost records. An open transaction in doubt
    /// is decided at its partition's leader instead, with WriteTxnMarkers.
    DecideTransaction {
        partition: PartitionId,
        producer: ProducerId,
        first_offset: Offset,
        outcome: Outcome,
        /// See [`super::TransactionInDoubt::among`].
        among: Option<Suspects>,
    },
    /// Goes ahead of the abort of an open transaction in doubt, which is one of these, so that its other
    /// partitions do not go on showing it.
    DoubtTransactions {
        partition: PartitionId,
        producer: ProducerId,
        among: Suspects,
    },
    /// Moves everything off a broker, or one of its disks, and places nothing more there.
    Drain {
        broker: NodeId,
        disk: Option<DiskId>,
    },
    /// The same for several brokers, none of which is given another's replicas.
    DrainBrokers(BTreeSet<NodeId>),
    Undrain {
        broker: NodeId,
        disk: Option<DiskId>,
    },
    /// Forgets a broker that has stopped. Any replicas that it still holds count as lost.
    RemoveBroker(NodeId),
    /// Says that a disk which has failed, or cannot be opened, is gone for good.
    RemoveDisk(Place),
    /// Lists a controller, which becomes a voter once it has caught up.
    AddController(NodeId, Address),
    /// Takes a controller out of the quorum, and then off the list.
    RemoveController(NodeId),
    /// Evens out brokers, disks and leaders now, even if the balancer is off.
    Rebalance,
    /// Adds the last outage, as the wall clocks measure it, to the age of what was written before it.
    TrustClocks,
    /// Raises the cluster's feature level, if every node supports the new one. It cannot be undone.
    RaiseFeatureLevel(u16),
    /// Ends the wait of offline partitions for absent holders.
    Resume(Resume),
    /// Adds or drops replicas of each of the topic's partitions, on brokers that the controller chooses.
    SetReplicationFactor {
        topic: TopicId,
        factor: u16,
    },
}

/// Which absent holders the offline partitions are to go on without.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    /// Those on these brokers, if the broker is down or has not opened their disk.
    pub without: BTreeSet<NodeId>,
    /// Those on disks in whose place an empty one has come.
    pub empty_disks: bool,
    /// The remaining disks may be older than they look. This accepts the loss, and skips offsets.
    /// By itself it concerns every offline partition.
    pub restored: bool,
    /// A remaining replica was in sync to the end, although the controllers have lost the proof.
    #[serde(default)]
    pub in_sync: bool,
}

/// The command line that asks for it.
impl fmt::Display for Resume {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("hawser resume")?;
        if !self.without.is_empty() {
            let brokers = Vec::from_iter(self.without.iter().map(NodeId::to_string));
            write!(f, " --without {}", brokers.join(","))?;
        }
        f.write_str(if self.empty_disks { " --empty-disks" } else { "" })?;
        f.write_str(if self.in_sync { " --in-sync" } else { "" })?;
        f.write_str(if self.restored { " --restored" } else { "" })
    }
}

/// One disk of one broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub broker: NodeId,
    pub disk: DiskId,
}

/// What an operation does, or would do. Draining and rebalancing start a few moves at a time, and
/// choose each from the cluster's state at that moment, so their plans are only forecasts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub moves: Vec<PlannedMove>,
    /// Anything else that happens, is lost or cannot be done, in words for the operator.
    pub remarks: Vec<String>,
    /// How many partitions a rebalance gives a preferred leader on another broker.
    #[serde(default)]
    pub leader_changes: u32,
    /// Each broker's, before and after a rebalance.
    #[serde(default)]
    pub loads: Vec<(BrokerLoad, BrokerLoad)>,
}

/// Traffic is that of a second, on average over about the last minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokerLoad {
    pub broker: NodeId,
    pub leaders: u32,
    pub replicas: u32,
    pub log_bytes: u64,
    /// These two are what it takes as a leader.
    pub batches: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// The bytes that all its replicas take, and those on the disk that takes the most.
    pub written: u64,
    pub busiest_disk: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMove {
    pub topic: String,
    pub partition: u32,
    pub reason: MoveReason,
    pub leaving: Vec<Place>,
    pub joining: Vec<Place>,
    /// The size of one replica.
    pub bytes: u64,
}

hawser_format::schema! {
    enum Operation {
        0 Reassign {
            0 partition: PartitionId, 1 brokers: Vec<NodeId>, 2 may_change_replication_factor: bool,
        },
        1 Cancel(id: PartitionId),
        2 MoveToDisk { 0 partition: PartitionId, 1 to: Place },
        3 ElectPreferred(id: PartitionId),
        4 ElectUnclean(id: PartitionId),
        5 ElectSurvivor(id: PartitionId),
        6 Drain { 0 broker: NodeId, 1 disk: Option<DiskId> },
        7 Undrain { 0 broker: NodeId, 1 disk: Option<DiskId> },
        8 RemoveBroker(id: NodeId),
        9 AddController(id: NodeId, address: Address),
        10 RemoveController(id: NodeId),
        11 Rebalance,
        12 TrustClocks,
        13 RaiseFeatureLevel(level: u16),
        14 RemoveDisk(place: Place),
        16 Resume(resume: Resume),
        50 DecideTransaction {
            0 partition: PartitionId, 1 producer: ProducerId, 2 first_offset: Offset, 3 outcome: Outcome,
            4 among: Option<Suspects> [since 6, ignorable],
        },
        54 ElectUncleanWith { 0 partition: PartitionId, 1 later: Box<Uploaded> } [since 5],
        71 SetReplicationFactor { 0 topic: TopicId, 1 factor: u16 } [since 6],
        72 DrainBrokers(brokers: BTreeSet<NodeId>) [since 6],
        80 DoubtTransactions { 0 partition: PartitionId, 1 producer: ProducerId, 2 among: Suspects } [since 6],
    }
    struct Resume { 0 without: BTreeSet<NodeId>, 1 empty_disks: bool, 2 restored: bool, 3 in_sync: bool [optional] }
    fixed Place { broker: NodeId, disk: DiskId }
    struct Plan {
        0 moves: Vec<PlannedMove>, 1 remarks: Vec<String>,
        2 leader_changes: u32 [since 6, ignorable],
        3 loads: Vec<(BrokerLoad, BrokerLoad)> [since 6, ignorable],
    }
    struct BrokerLoad {
        0 broker: NodeId, 1 leaders: u32, 2 replicas: u32, 3 log_bytes: u64, 4 batches: u64,
        5 bytes_in: u64, 6 bytes_out: u64, 7 written: u64, 8 busiest_disk: u64,
    }
    struct PlannedMove {
        0 topic: String, 1 partition: u32, 2 reason: MoveReason, 3 leaving: Vec<Place>,
        4 joining: Vec<Place>, 5 bytes: u64,
    }
}
