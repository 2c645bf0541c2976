//! Limits how many admin requests wait for the controller at once.
//!
//! The broker does the work for such a request when the controller answers, and many answers can
//! arrive in one step. Each request may also cause work on every partition, both in the broker and
//! in the controller.
//!
//! # Invariant
//!
//! The broker has at most [`AT_ONCE`] requests that change metadata, and as many that only read it.
//! Reads are counted separately, since a change can wait for as long as its client likes while no
//! controller is up.

use std::sync::Arc;

use hawser_protocol::kafka::messages::ApiKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub const AT_ONCE: usize = 4;

pub struct AdminTurns {
    reads: Arc<Semaphore>,
    changes: Arc<Semaphore>,
}

/// A permit, which must be kept until the request is answered.
pub type AdminTurn = OwnedSemaphorePermit;

impl Default for AdminTurns {
    fn default() -> Self {
        let turns = || Arc::new(Semaphore::new(AT_ONCE));
        Self { reads: turns(), changes: turns() }
    }
}

impl AdminTurns {
    /// Waits for a turn for a request of this type. `None` if the type needs no turn.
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
