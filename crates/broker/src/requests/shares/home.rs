//! Where a queue lives: with one leader of one partition, for one leader epoch.

use hawser_model::{LeaderEpoch, PartitionId, ReplicaId};

use crate::replicas::Leading;
use crate::requests::context::Context;
use crate::view::Named;
use crate::waiter::{QueueId, QueueTask, ShareTask, Waiter};

#[derive(Clone, Copy)]
pub struct Home {
    pub id: QueueId,
    pub partition: PartitionId,
    pub replica_id: ReplicaId,
    pub epoch: LeaderEpoch,
}

impl Home {
    /// `None` once the leader epoch has ended.
    pub fn find<'a>(&self, cx: &'a Context) -> Option<(Named<'a>, Leading<'a>)> {
        let topic = cx.view.cluster.topic(self.partition.topic)?;
        let named = Named::of(topic, self.partition.index.cast_signed()).ok()?;
        let leading = cx.leading(named.partition).ok()?;
        ((leading.replica_id, leading.leader.epoch()) == (self.replica_id, self.epoch))
            .then_some((named, leading))
    }

    pub fn task(&self, task: QueueTask) -> Waiter {
        ShareTask::Queue(self.id, task).into()
    }
}
