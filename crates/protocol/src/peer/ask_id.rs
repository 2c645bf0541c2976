//! The id of a request to the controller or to a transaction coordinator.

use hawser_model::Nonce;

/// Matches an answer to its request: the process that asked, and a number that is unique within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AskId {
    pub boot: Nonce,
    pub serial: u64,
}

/// What is known of when a client sent a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AsOf {
    /// The client had yet to give the change up when the metadata log had this index.
    pub index: u64,
    /// The broker's number for the client's connection, unless that is one of HTTP.
    pub connection: Option<u64>,
    /// A hash of its user and client id.
    pub client: Option<u64>,
    /// The client may have timed out, and repeats a refused change unseen. So whatever overtakes it counts as undone.
    pub is_doubted: bool,
}

hawser_format::schema! {
    struct AsOf {
        0 index: u64, 1 connection: Option<u64>,
        2 client: Option<u64> [since 6, ignorable],
        110 is_doubted: bool [since 7, ignorable],
    }
    fixed AskId { boot: Nonce, serial: u64 }
}
