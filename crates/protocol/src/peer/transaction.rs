//! What passes between a transaction's coordinator and the leaders of its partitions.

use hawser_model::{ProducerIdentity, TransactionSerial};
use serde::{Deserialize, Serialize};

use crate::batch::Outcome;

/// Ends one transaction in one partition. Delivering it again, however late, changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub producer: ProducerIdentity,
    pub serial: TransactionSerial,
    pub outcome: Outcome,
}
