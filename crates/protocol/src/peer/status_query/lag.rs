//! How far a group is behind, and why.

use std::collections::BTreeMap;

use hawser_model::{Offset, PartitionId, ProducerId, Timestamp};
use serde::{Deserialize, Serialize};

/// A partition's log start offset and high watermark.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub partition: PartitionId,
    pub start: Offset,
    pub end: Offset,
    /// The producer and the first offset of the earliest open transaction.
    pub open: Option<(ProducerId, Offset)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupLag {
    pub group: String,
    /// `classic`, `consumer` or `share`. Empty from an earlier release.
    pub kind: String,
    pub state: String,
    pub members: u32,
    pub topics: Vec<TopicLag>,
    /// How many there have been since the coordinator loaded the group, by their reason.
    pub rebalances: BTreeMap<String, u64>,
    pub last_rebalance: Option<Rebalance>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebalance {
    pub at: Timestamp,
    /// One word, as in [`GroupLag::rebalances`].
    pub reason: String,
    /// A sentence, which names the member and quotes its client.
    pub words: String,
}

/// A group's consumer lag, summed over one topic in which it has an offset or an assignment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicLag {
    pub topic: String,
    pub partitions: u32,
    /// How many partitions have records but no committed offset, or a leader that did not report an
    /// end offset. They add nothing to the lag.
    pub unmeasured: u32,
    pub records: u64,
    /// The lag in records of the partition that is furthest behind.
    pub worst_records: u64,
    /// The part of the lag that lies before the log start offsets, and so will never be read.
    pub expired: u64,
    /// The greatest [`PartitionLag::lag_ms`]. `None` if there is a lag, and none of those is known.
    pub lag_ms: Option<u64>,
    /// The age of the oldest transaction that is open ahead of the group, if any is known.
    pub open_transaction_ms: Option<u64>,
    /// Only a share group has this.
    pub deliveries: Option<Deliveries>,
}

/// What a share group is doing in one topic. Both counts are a part of its lag.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deliveries {
    /// How many records its members hold.
    pub in_flight: u64,
    /// How many dead letters have yet to be written.
    pub waiting_letters: u64,
    /// Why some of those cannot be.
    pub obstacle: Option<String>,
}

/// One group's lag, with a row for each partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupDetails {
    #[serde(flatten)]
    pub lag: GroupLag,
    /// The furthest behind come first.
    pub partitions: Vec<PartitionLag>,
    /// How many more there are.
    pub left_out: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionLag {
    pub topic: String,
    pub partition: u32,
    /// Of a share group, the first unfinished offset.
    pub committed: Option<Offset>,
    pub end: Option<Offset>,
    pub lag: Option<u64>,
    /// How long ago the first unread record was appended, whatever its own timestamp says.
    pub lag_ms: Option<u64>,
    pub open_transaction: Option<Obstruction>,
    /// How many records the members of a share group hold.
    pub in_flight: Option<u64>,
}

/// An open transaction that a `read_committed` consumer of the group cannot pass.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Obstruction {
    /// As text, since JavaScript would round the number.
    #[serde(with = "as_text")]
    pub producer_id: ProducerId,
    pub first_offset: Offset,
    pub open_ms: Option<u64>,
}

/// A transaction that has not ended in all its partitions, as its coordinator knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnfinishedTransaction {
    pub transactional_id: String,
    #[serde(with = "as_text")]
    pub producer_id: ProducerId,
    pub state: String,
    pub open_ms: u64,
    /// The coordinator aborts it at this age.
    pub timeout_ms: u64,
    /// The first few, each as `TOPIC-PARTITION`.
    pub partitions: Vec<String>,
    pub partition_count: usize,
}

/// The oldest of them, and how many more there are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnfinishedTransactions {
    pub oldest: Vec<UnfinishedTransaction>,
    pub left_out: usize,
}

impl UnfinishedTransactions {
    pub const MOST: usize = 100;

    pub fn merge(mut self, other: Self) -> Self {
        self.oldest.extend(other.oldest);
        self.oldest.sort_by_key(|it| std::cmp::Reverse(it.open_ms));
        self.left_out += other.left_out + self.oldest.len().saturating_sub(Self::MOST);
        self.oldest.truncate(Self::MOST);
        self
    }
}

mod as_text {
    use hawser_model::ProducerId;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(id: &ProducerId, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(id)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<ProducerId, D::Error> {
        String::deserialize(from)?.parse().map(ProducerId::new).map_err(de::Error::custom)
    }
}

hawser_format::schema! {
    struct Extent {
        0 partition: PartitionId, 1 start: Offset, 2 end: Offset,
        3 open: Option<(ProducerId, Offset)> [since 6, ignorable],
    }
    struct GroupLag {
        0 group: String, 1 state: String, 2 members: u32, 3 topics: Vec<TopicLag>,
        4 kind: String [since 6, ignorable],
        5 rebalances: BTreeMap<String, u64> [since 6, ignorable],
        6 last_rebalance: Option<Rebalance> [since 6, ignorable],
    }
    struct Deliveries { 0 in_flight: u64, 1 waiting_letters: u64, 2 obstacle: Option<String> }
    struct Rebalance { 0 at: Timestamp, 1 reason: String, 2 words: String }
    struct TopicLag {
        0 topic: String, 1 partitions: u32, 2 unmeasured: u32, 3 records: u64, 4 worst_records: u64,
        5 expired: u64 [since 5, ignorable],
        6 lag_ms: Option<u64> [since 6, ignorable],
        7 open_transaction_ms: Option<u64> [since 6, ignorable],
        8 deliveries: Option<Deliveries> [since 6, ignorable],
    }
}
