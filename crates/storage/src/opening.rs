//! Who may open a disk, and why opening it can fail.

use std::io;

use hawser_format::Unreadable;
use hawser_model::NodeId;

/// The cluster and node that a disk belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster: String,
    pub node: NodeId,
}

hawser_format::schema! {
    struct Owner { 0 cluster: String, 1 node: NodeId }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk is another node's or cluster's, is in use, or has another format version. It was
    /// not changed, and the node must not start.
    #[error("{0}")]
    Refused(String),
    /// The disk cannot be read or written. The node carries on without it.
    #[error("{0}")]
    Failed(String),
    /// The disk has too little free space to be opened. A later attempt may succeed.
    #[error("{0}")]
    Full(String),
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        match crate::fs::is_full(&error) {
            true => Self::Full(error.to_string()),
            false => Self::Failed(error.to_string()),
        }
    }
}

impl From<Unreadable> for OpenError {
    fn from(error: Unreadable) -> Self {
        Self::Refused(format!("{error}; run the release that wrote it"))
    }
}
