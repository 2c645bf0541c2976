//! The id of a request to the controller or to a transaction coordinator.

use hawser_model::Nonce;

/// Matches an answer to its request: the process that asked, and a number that is unique within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AskId {
    pub boot: Nonce,
    pub serial: u64,
}

hawser_format::schema! {
    fixed AskId { boot: Nonce, serial: u64 }
}
