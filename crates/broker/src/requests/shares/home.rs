//! Where a queue lives: with the broker that leads one partition, for as long as it does so without a break.

use hawser_model::metadata::Partition;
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

    /// Whether the queue must end. It need not while its leader moves to another disk.
    pub fn is_lost(&self, cx: &Context) -> bool {
        let partition = cx.view.cluster.partition(self.partition);
        let is_moving = |it: &Partition| it.epoch == self.epoch && cx.is_about_to_lead(it);
        self.after_move(cx).find(cx).is_none() && !partition.is_some_and(is_moving)
    }

    /// The same, unless its leader has gone on from another disk.
    pub fn after_move(self, cx: &Context) -> Self {
        let partition =
            cx.view.cluster.partition(self.partition).filter(|it| it.epoch > self.epoch);
        match partition.and_then(|it| cx.leading(it).ok()) {
            Some(it) if it.tenure().first_epoch <= self.epoch => {
                Self { replica_id: it.replica_id, epoch: it.leader.epoch(), ..self }
            }
            _ => self,
        }
    }

    pub fn task(&self, task: QueueTask) -> Waiter {
        ShareTask::Queue(self.id, task).into()
    }
}
