//! Why the controllers decide nothing or refuse a broker, and how an operator ends that.

use hawser_model::NodeId;
use hawser_model::metadata::{Position, Witness};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataWait {
    /// What is missing, and the command that ends the wait.
    pub text: String,
    /// What `hawser controller recover` consents to, if that alone would end the wait.
    pub recovery: Option<Recovery>,
    /// If there are two histories: the brokers that `--from` may name, each with its metadata.
    pub histories: Vec<(NodeId, Witness)>,
    /// A controller is active, and only refuses some brokers or their disks.
    pub is_refusal: bool,
    /// Nothing is known to be lost, so the word that no disk was restored is enough.
    pub is_precaution: bool,
    /// The brokers that run with other disks in the place of their own.
    #[serde(default)]
    pub emptied: Vec<NodeId>,
    /// The latest Raft term that the controller knows of.
    #[serde(default)]
    pub term: u64,
    /// As in the status, which a refused broker cannot get.
    #[serde(default)]
    pub undone_by_recovery: Vec<String>,
}

/// An operator's consent that the controllers go on, although decisions may be lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The brokers and controllers that need not report.
    pub without: Vec<NodeId>,
    /// The last of the structural changes that a disk has seen, and of which there is no copy.
    pub undone: Option<Position>,
    /// Of two histories, the one to go on with.
    pub from: Option<Witness>,
    /// That of the wait which the operator was shown. The choice of a history undoes no later recovery.
    #[serde(default)]
    pub term: u64,
}

impl MetadataWait {
    pub fn has_a_command(&self) -> bool {
        self.recovery.is_some() || !self.histories.is_empty()
    }

    /// Ends a line of [`Self::undone_by_recovery`] that names what only the chosen history has. That may
    /// have been created there, or deleted in the other.
    pub const KEPT: &str = "exists, and did not in the history that was given up";
}

impl Recovery {
    /// Whether this consents to all that `needed` gives up.
    pub fn covers(&self, needed: &Self) -> bool {
        needed.without.iter().all(|node| self.without.contains(node))
            && needed.undone.is_none_or(|it| self.undone == Some(it))
    }
}

hawser_format::schema! {
    struct MetadataWait {
        0 text: String, 1 recovery: Option<Recovery>, 2 histories: Vec<(NodeId, Witness)>,
        3 is_refusal: bool, 4 is_precaution: bool,
        5 emptied: Vec<NodeId> [since 5, ignorable],
        6 term: u64 [since 5, ignorable],
        7 undone_by_recovery: Vec<String> [since 5, ignorable],
    }
    struct Recovery {
        0 without: Vec<NodeId>, 1 undone: Option<Position>, 2 from: Option<Witness>,
        3 term: u64 [since 5, ignorable],
    }
}
