//! Who may open a disk, and why an opening fails.

use std::io;

use hawser_model::NodeId;
use serde::{Deserialize, Serialize};

/// Whose a disk is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: String,
    pub node: NodeId,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It is another node's or cluster's, is in use, or is of a newer format. It was not touched,
    /// and the node must not start.
    #[error("{0}")]
    Refused(String),
    /// It cannot be read or written. The node carries on without it.
    #[error("{0}")]
    Failed(String),
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}
