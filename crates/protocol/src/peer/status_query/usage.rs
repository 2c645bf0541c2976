//! Who causes a broker's load, or a cluster's.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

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

hawser_format::schema! {
    struct Usage {
        0 topics: Vec<UsageRow>, 1 users: Vec<UsageRow>, 2 clients: Vec<UsageRow>,
        3 addresses: Vec<UsageRow>,
    }
    struct UsageRow { 0 name: Option<String>, 1 user: Option<String>, 2 load: Load }
    struct Load { 0 bytes_in: u64, 1 bytes_out: u64, 2 requests: u64 }
}
