//! The order of the replicas within a group commit, which decides how quickly unsorted history is read.
//!
//! A group of consumers reads only leaders, which are a third of a disk's replicas. With those side by
//! side, a sweep reads a third of the journal and not all of it. Every other group commit is in reverse,
//! so that the leaders of two lie together and take one read.

use std::cmp::Reverse;
use std::sync::Arc;

use hawser_model::{Map, ReplicaId};

use crate::command::Neighbourhood;

#[derive(Clone, Default)]
pub struct Order {
    neighbourhoods: Arc<Map<ReplicaId, Neighbourhood>>,
    is_reversed: bool,
}

impl Order {
    pub fn set(&mut self, replica_id: ReplicaId, neighbourhood: Neighbourhood) {
        Arc::make_mut(&mut self.neighbourhoods).insert(replica_id, neighbourhood);
    }

    pub fn forget(&mut self, replica_id: ReplicaId) {
        Arc::make_mut(&mut self.neighbourhoods).remove(&replica_id);
    }

    /// The order for the next group commit.
    pub fn alternate(&mut self) -> Self {
        self.is_reversed = !self.is_reversed;
        self.clone()
    }

    pub fn key(&self, replica_id: ReplicaId) -> impl Ord + use<> {
        let neighbourhood = self.neighbourhoods.get(&replica_id).copied();
        (if self.is_reversed { Err(Reverse(neighbourhood)) } else { Ok(neighbourhood) }, replica_id)
    }
}
