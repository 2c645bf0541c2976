//! Lets only a few requests wait for the controller at once.
//!
//! Such a request does its work when the controller answers, and many answers can come in one step.
//! Each may also stand for work on every partition, here and in the controller.
//!
//! # Invariant
//!
//! At most [`AT_ONCE`] changes and as many reads are with the broker. Reads are counted apart,
//! since a change can wait for as long as its client likes while no controller is up.

use std::sync::Arc;

use hawser_protocol::kafka::messages::ApiKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub const AT_ONCE: usize = 4;

pub struct AdminTurns {
    reads: Arc<Semaphore>,
    changes: Arc<Semaphore>,
}

/// To be kept until the request is answered.
pub type AdminTurn = OwnedSemaphorePermit;

impl Default for AdminTurns {
    fn default() -> Self {
        let turns = || Arc::new(Semaphore::new(AT_ONCE));
        Self { reads: turns(), changes: turns() }
    }
}

impl AdminTurns {
    /// `None` if a request of this kind needs no turn.
    pub fn next_for(&self, key: ApiKey) -> Option<impl Future<Output = AdminTurn> + use<>> {
        use ApiKey::*;
        let turns = Arc::clone(match key {
            DescribeConfigs
            | DescribeAcls
            | DescribeClientQuotas
            | DescribeUserScramCredentials
            | ListPartitionReassignments => &self.reads,
            CreateTopics
            | DeleteTopics
            | CreatePartitions
            | AlterConfigs
            | IncrementalAlterConfigs
            | AlterReplicaLogDirs
            | AlterPartitionReassignments
            | ElectLeaders
            | CreateAcls
            | DeleteAcls
            | AlterClientQuotas
            | AlterUserScramCredentials => &self.changes,
            _ => return None,
        });
        Some(async { turns.acquire_owned().await.expect("it is never closed") })
    }
}
