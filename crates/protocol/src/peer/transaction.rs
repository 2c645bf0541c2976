//! Messages between a transaction coordinator and the leaders of the transaction's partitions, and from a
//! former coordinator to its successor.
//!
//! Requests are repeated until they are answered, and each message is harmless however late it
//! arrives.

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_format::FeatureLevel;
use hawser_model::{
    LeaderEpoch, Offset, PartitionId, ProducerId, ProducerIdentity, Timestamp, TransactionSerial,
};
use serde::{Deserialize, Serialize};

use super::ask_id::AskId;
use super::share;
use crate::batch::Outcome;

#[derive(Clone, Debug)]
pub enum Message {
    /// From a leader that has received a transaction's first write to these partitions. The
    /// coordinator adds them to the transaction (v2), or verifies that the client has (v1).
    AddPartitions(AskId, AddPartitions),
    /// The answer: the open transaction that includes the partitions, or a Kafka error code that is
    /// not retriable.
    PartitionsAdded(AskId, Result<TransactionSerial, i16>),
    /// From the coordinator: asks a leader to write the transaction marker to these partitions.
    WriteMarker(Delivery),
    /// The answer: it names those of the partitions that have committed the marker.
    MarkerWritten(Delivery),
    /// From a leader after a loss, to the coordinator of this partition of `__transaction_state`, in
    /// this leader epoch or a later one: asks which of these transactions are its own.
    FindOwners(AskId, (u32, LeaderEpoch), Vec<OpenTransaction>),
    /// The answer, for those that are.
    OwnersFound(AskId, u32, Vec<(OpenTransaction, Claim)>),
    /// It is sent once, and not answered.
    Hint(Hint),
    /// Goes ahead of the answer about this open transaction, if its producer has aborted an earlier one.
    LastAbort(ProducerIdentity, TransactionSerial, Ended),
    /// These are for share groups, and go around a broken link as the others do.
    ShareRequest(share::Request),
    ShareAnswer(share::Answer),
}

/// The end of a transaction. Its requests were all sent before that, however late they arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ended {
    pub serial: TransactionSerial,
    /// An upper bound, in cluster time.
    pub at: Timestamp,
}

impl Ended {
    pub const SENT_FROM: FeatureLevel = FeatureLevel::new(5);
}

/// What a client has told a former coordinator, and will not tell the new one.
#[derive(Clone, Debug)]
pub enum Hint {
    /// The producer has begun a later transaction than this one. So its next abort is not meant for this one.
    WentOn {
        transactional_id: Arc<str>,
        producer: ProducerIdentity,
        after: TransactionSerial,
    },
    Left {
        group: Arc<str>,
        member: Arc<str>,
    },
}

impl Hint {
    pub const SENT_FROM: FeatureLevel = FeatureLevel::new(5);
}

/// A transaction that has written to a partition, and has no marker there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenTransaction {
    pub partition: PartitionId,
    pub producer: ProducerId,
    /// The serial number of the producer's last marker in the partition, or zero if none is known.
    pub last_marker: TransactionSerial,
    /// The partition has lost records since the transaction began. The coordinator then retires the
    /// producer id, and sends the partition no marker of it.
    pub spans_loss: bool,
    /// No marker can be missing between that one and the last of the open batches. So they are all of the
    /// next transaction that added the partition.
    pub is_next: bool,
    /// Its marker is lost, and the partition has gone on. Only its outcome is asked for.
    pub is_unmarked: bool,
}

/// What a coordinator says of an open transaction whose producer id it has issued.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim {
    /// The producer id is in use, and the coordinator will end the transaction.
    Live,
    /// The producer id is out of use, and its last marker is on its way. That may be the marker of an
    /// earlier transaction, so the leader must ask again.
    Marking,
    /// The coordinator will not end the transaction. `outcome` is its decision, if that is known.
    Retired {
        transactional_id: Arc<str>,
        outcome: Option<Outcome>,
        /// The latest committed transaction that it can be: zero if none, and `None` if that is unknown.
        last_commit: Option<TransactionSerial>,
    },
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
    /// The [`loss_end`](hawser_model::metadata::Partition::loss_end) of each partition that has one, as the
    /// coordinator's broker knew it. A loss may have taken this marker from the log, and a late copy
    /// would then end the next transaction. So neither a marker nor its receipt counts after one.
    pub loss_ends: BTreeMap<PartitionId, Offset>,
    /// How many AddOffsetsToTxn the transaction had for each partition of `__consumer_offsets`, where
    /// that is known.
    pub offset_adds: BTreeMap<PartitionId, u32>,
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

impl From<share::Request> for super::Message {
    fn from(request: share::Request) -> Self {
        Message::ShareRequest(request).into()
    }
}

impl From<share::Answer> for super::Message {
    fn from(answer: share::Answer) -> Self {
        Message::ShareAnswer(answer).into()
    }
}

hawser_format::schema! {
    enum Message {
        0 AddPartitions(id: AskId, partitions: AddPartitions),
        1 PartitionsAdded(id: AskId, value: Result<TransactionSerial, i16>),
        2 WriteMarker(delivery: Delivery),
        3 MarkerWritten(delivery: Delivery),
        11 FindOwners(id: AskId, coordinator: (u32, LeaderEpoch), open: Vec<OpenTransaction>),
        12 OwnersFound(id: AskId, index: u32, claims: Vec<(OpenTransaction, Claim)>),
        20 Hint(hint: Hint) [since 5],
        21 LastAbort(producer: ProducerIdentity, open: TransactionSerial, abort: Ended) [since 5],
        40 ShareRequest(request: share::Request) [since 6],
        41 ShareAnswer(answer: share::Answer) [since 6],
    }
    struct Ended { 0 serial: TransactionSerial, 1 at: Timestamp }
    enum Hint {
        0 WentOn { 0 transactional_id: Arc<str>, 1 producer: ProducerIdentity, 2 after: TransactionSerial },
        1 Left { 0 group: Arc<str>, 1 member: Arc<str> },
    }
    struct OpenTransaction {
        0 partition: PartitionId, 1 producer: ProducerId, 2 last_marker: TransactionSerial,
        3 spans_loss: bool,
        4 is_next: bool [since 5, ignorable],
        5 is_unmarked: bool [since 5, ignorable],
    }
    enum Claim {
        0 Live, 1 Marking,
        2 Retired {
            0 transactional_id: Arc<str>, 1 outcome: Option<Outcome>,
            2 last_commit: Option<TransactionSerial> [since 6, ignorable],
        },
    }
    struct AddPartitions {
        0 transactional_id: Arc<str>, 1 producer: ProducerIdentity, 2 protocol: Protocol,
        3 partitions: Vec<PartitionId>,
    }
    enum Protocol { 0 V1, 1 V2 }
    struct Delivery {
        0 transactional_id: Arc<str>, 1 marker: Marker, 2 partitions: Vec<PartitionId>,
        4 offset_adds: BTreeMap<PartitionId, u32> [optional],
        5 loss_ends: BTreeMap<PartitionId, Offset>,
    }
    struct Marker { 0 producer: ProducerIdentity, 1 serial: TransactionSerial, 2 outcome: Outcome }
}
