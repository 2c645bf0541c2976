//! Messages between a transaction coordinator and the leaders of the transaction's partitions.
//!
//! Requests are repeated until they are answered, and each message is harmless however late it
//! arrives.

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_model::{LeaderEpoch, PartitionId, ProducerId, ProducerIdentity, TransactionSerial};
use serde::{Deserialize, Serialize};

use super::ask_id::AskId;
use crate::batch::Outcome;

#[derive(Clone, Debug)]
pub enum Message {
    /// From a leader that has received a transaction's first write to these partitions. The
    /// coordinator adds them to the transaction (v2), or verifies that the client has (v1).
    AddPartitions(AskId, AddPartitions),
    /// The answer: the open transaction that includes the partitions, or a Kafka error code that is
    /// not retriable.
    PartitionsAdded(AskId, Result<TransactionSerial, i16>),
    /// The same answer, if the transaction must follow earlier markers in those partitions.
    PartitionsAddedAfter(AskId, TransactionSerial, Vec<EarlierMarker>),
    /// From the coordinator: asks a leader to write the transaction marker to these partitions.
    WriteMarker(Delivery),
    /// The answer: it names those of the partitions that have committed the marker.
    MarkerWritten(Delivery),
    /// From a leader with transactions that may never end, to the coordinator of this partition of
    /// `__transaction_state`: asks which of these producers have a transaction that it has yet to end.
    /// Each comes with the partitions in which its transaction was open at a skip.
    FindUnfinished(AskId, u32, BTreeMap<ProducerId, Vec<PartitionId>>),
    /// The answer: those that have, and the last markers of all that it was asked about.
    Unfinished(AskId, u32, Vec<ProducerId>, Vec<EarlierMarker>),
    /// From a coordinator whose log has skipped offsets: asks a leader which transactions are open in
    /// these partitions.
    ListOpen(Surveyor, Vec<PartitionId>),
    /// The answer, for those of the partitions that it can answer for.
    OpenListed(Surveyor, BTreeMap<PartitionId, Vec<OpenTransaction>>),
    /// From the same coordinator: asks a leader for the traces of some producers.
    FindTraces(Surveyor, TraceQuestion),
    /// The answer. Each partition comes with the number of producers that it has now answered for.
    TracesFound(Surveyor, BTreeMap<PartitionId, (u32, Vec<Trace>)>),
}

/// A stretch of a coordinator's list of the producers whose traces it seeks.
#[derive(Clone, Debug)]
pub struct TraceQuestion {
    /// The place of the first of `sought` in that list.
    pub first: u32,
    pub sought: Vec<Sought>,
    /// Each with the place from which it is to answer.
    pub partitions: BTreeMap<PartitionId, u32>,
}

/// A producer's epoch and its open or latest transaction, as its coordinator knows them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sought {
    pub producer: ProducerIdentity,
    pub serial: TransactionSerial,
}

/// A sought producer's state in a partition that has a later epoch, or ends with that transaction's commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trace {
    pub producer: ProducerIdentity,
    /// The serial number in the producer's last batch, if that is a commit marker.
    pub commit: Option<TransactionSerial>,
    /// Whether the partition has records of this epoch.
    pub has_records: bool,
}

/// The coordinator that asks: its partition of `__transaction_state`, and its leader epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Surveyor {
    pub index: u32,
    pub epoch: LeaderEpoch,
}

/// A transaction that has written to a partition, and has no marker there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenTransaction {
    pub producer: ProducerIdentity,
    /// The serial number of the producer's last marker in the partition, or zero.
    pub last_marker: TransactionSerial,
}

#[derive(Clone, Debug)]
pub struct AddPartitions {
    pub transactional_id: Arc<str>,
    pub producer: ProducerIdentity,
    pub protocol: Protocol,
    pub partitions: Vec<PartitionId>,
}

/// The two versions of Kafka's transaction protocol (KIP-890).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Protocol {
    /// The client adds its partitions to the transaction, and keeps its producer epoch from one
    /// transaction to the next.
    V1,
    /// Leaders add their partitions to the transaction, and each transaction has its own producer
    /// epoch.
    V2,
}

#[derive(Clone, Debug)]
pub struct Delivery {
    pub transactional_id: Arc<str>,
    pub marker: Marker,
    pub partitions: Vec<PartitionId>,
    /// The markers that this one must follow, oldest first.
    pub earlier: Vec<EarlierMarker>,
    /// How many AddOffsetsToTxn the transaction had for each partition of `__consumer_offsets`, where
    /// that is known.
    pub offset_adds: BTreeMap<PartitionId, u32>,
}

/// A marker that a partition should have already. One that has lost it appends it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EarlierMarker {
    pub partition: PartitionId,
    pub marker: Marker,
    /// No transaction after this one, and up to that of `marker`, was aborted in the partition.
    pub last_abort: TransactionSerial,
}

/// A transaction marker, which commits or aborts one transaction in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub producer: ProducerIdentity,
    pub serial: TransactionSerial,
    pub outcome: Outcome,
}

impl Protocol {
    /// The protocol of a request at `version`, for an API that implies transactions v2 from version
    /// `since` on.
    pub fn at(version: i16, since: i16) -> Self {
        if version >= since { Self::V2 } else { Self::V1 }
    }
}

impl From<Message> for super::Message {
    fn from(message: Message) -> Self {
        Self::Transaction(message)
    }
}

hawser_format::schema! {
    enum Message {
        0 AddPartitions(id: AskId, partitions: AddPartitions),
        1 PartitionsAdded(id: AskId, value: Result<TransactionSerial, i16>),
        2 WriteMarker(delivery: Delivery),
        3 MarkerWritten(delivery: Delivery),
        4 FindUnfinished(
            id: AskId, index: u32, producers: BTreeMap<ProducerId, Vec<PartitionId>>
        ) [since 3],
        5 Unfinished(
            id: AskId, index: u32, producers: Vec<ProducerId>, markers: Vec<EarlierMarker>
        ) [since 3],
        6 PartitionsAddedAfter(
            id: AskId, serial: TransactionSerial, earlier: Vec<EarlierMarker>
        ) [since 3],
        7 ListOpen(surveyor: Surveyor, partitions: Vec<PartitionId>) [since 3],
        8 OpenListed(
            surveyor: Surveyor, open: BTreeMap<PartitionId, Vec<OpenTransaction>>
        ) [since 3],
        9 FindTraces(surveyor: Surveyor, question: TraceQuestion) [since 3],
        10 TracesFound(
            surveyor: Surveyor, traces: BTreeMap<PartitionId, (u32, Vec<Trace>)>
        ) [since 3],
    }
    struct TraceQuestion {
        0 first: u32, 1 sought: Vec<Sought>, 2 partitions: BTreeMap<PartitionId, u32>,
    }
    struct Sought { 0 producer: ProducerIdentity, 1 serial: TransactionSerial }
    struct Trace {
        0 producer: ProducerIdentity, 1 commit: Option<TransactionSerial>, 2 has_records: bool,
    }
    struct Surveyor { 0 index: u32, 1 epoch: LeaderEpoch }
    struct OpenTransaction { 0 producer: ProducerIdentity, 1 last_marker: TransactionSerial }
    struct AddPartitions {
        0 transactional_id: Arc<str>, 1 producer: ProducerIdentity, 2 protocol: Protocol,
        3 partitions: Vec<PartitionId>,
    }
    enum Protocol { 0 V1, 1 V2 }
    struct Delivery {
        0 transactional_id: Arc<str>, 1 marker: Marker, 2 partitions: Vec<PartitionId>,
        3 earlier: Vec<EarlierMarker> [since 3],
        4 offset_adds: BTreeMap<PartitionId, u32> [since 3, ignorable],
    }
    struct EarlierMarker {
        0 partition: PartitionId, 1 marker: Marker, 2 last_abort: TransactionSerial,
    }
    struct Marker { 0 producer: ProducerIdentity, 1 serial: TransactionSerial, 2 outcome: Outcome }
}
