//! Who causes a broker's load, or a cluster's.

use std::ops::AddAssign;

use hawser_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::peer::admin::BrokerLoad;

/// The same traffic, grouped in four ways. Each list has only its busiest rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub topics: Vec<UsageRow>,
    pub users: Vec<UsageRow>,
    /// By user and client id, as quotas are.
    pub clients: Vec<UsageRow>,
    pub addresses: Vec<UsageRow>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageRow {
    /// `None` for traffic that was too diverse to be told apart.
    pub name: Option<String>,
    /// Only a client has one.
    pub user: Option<String>,
    #[serde(flatten)]
    pub load: Load,
}

/// What was sent and served in [`Load::SECONDS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub requests: u64,
}

impl Load {
    pub const SECONDS: u64 = 5;
}

impl AddAssign for Load {
    fn add_assign(&mut self, more: Self) {
        self.bytes_in += more.bytes_in;
        self.bytes_out += more.bytes_out;
        self.requests += more.requests;
    }
}

/// Where the load lies, as the active controller has been told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busiest {
    pub brokers: Vec<BrokerLoad>,
    /// Only the busiest, and those with the most bytes first.
    pub partitions: Vec<PartitionLoad>,
}

/// The traffic of a second, on average over about the last minute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionLoad {
    pub topic: String,
    pub partition: u32,
    pub leader: Option<NodeId>,
    pub batches: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// It alone has more than a broker's share, which no move can change.
    pub is_too_hot: bool,
}

hawser_format::schema! {
    struct Busiest { 0 brokers: Vec<BrokerLoad>, 1 partitions: Vec<PartitionLoad> }
    struct PartitionLoad {
        0 topic: String, 1 partition: u32, 2 leader: Option<NodeId>, 3 batches: u64, 4 bytes_in: u64,
        5 bytes_out: u64, 6 is_too_hot: bool,
    }
    struct Usage {
        0 topics: Vec<UsageRow>, 1 users: Vec<UsageRow>, 2 clients: Vec<UsageRow>,
        3 addresses: Vec<UsageRow>,
    }
    struct UsageRow { 0 name: Option<String>, 1 user: Option<String>, 2 load: Load }
    struct Load { 0 bytes_in: u64, 1 bytes_out: u64, 2 requests: u64 }
}
