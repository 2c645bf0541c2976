//! The controllers, as the metadata lists them.

use serde::{Deserialize, Serialize};

use super::Address;
use crate::NodeId;

/// A controller is listed before it takes any part in the quorum, and until it takes none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Controller {
    pub id: NodeId,
    pub peer: Address,
    pub state: ControllerState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControllerState {
    /// It is sent the metadata log, and becomes a voter once it has caught up.
    Joining,
    Voter,
    /// It is being taken out of the quorum, which may need its vote until that is done.
    Leaving,
}

impl Controller {
    pub fn voter(id: NodeId, peer: Address) -> Self {
        Self { id, peer, state: ControllerState::Voter }
    }
}
