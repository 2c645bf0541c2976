//! Lends [tiered storage](crate::tier) the replica manager's other parts.

use hawser_model::{LeaderEpoch, Offset, PartitionId, ReplicaId, Retention};
use hawser_protocol::peer::admin::{DeletionReason, UploadLag};
use hawser_tiering::{Failure, Reply};

use super::ReplicaManager;
use crate::env::Env;
use crate::tier::{Parts, Tier};
use crate::view::View;
use crate::waiter::{Outcome, TierTask, Waiter};

impl ReplicaManager {
    fn with_tier(&mut self, act: impl FnOnce(&mut Tier, Parts)) {
        let Self { tier, replicas, disks, start_proposals: starts, .. } = self;
        act(tier, Parts { replicas, disks, starts });
    }

    pub fn settle_tier(&mut self, env: &mut Env) {
        self.with_tier(|tier, parts| tier.settle(env, parts));
    }

    pub(super) fn resume_tier(&mut self, env: &mut Env, task: TierTask, outcome: Outcome) {
        self.with_tier(|tier, parts| tier.resume(env, parts, task, outcome));
    }

    pub fn take_tier_result(&mut self, env: &mut Env, id: u64, result: Result<Reply, Failure>) {
        self.tier.take_result(env, id, result);
    }

    /// See [`Tier::find_epoch`].
    pub fn find_remote_epoch(
        &mut self,
        env: &mut Env,
        id: PartitionId,
        epoch: LeaderEpoch,
        waiter: Waiter,
    ) {
        self.tier.find_epoch(env, id, epoch, waiter);
    }

    /// See [`Tier::lag`].
    pub fn upload_lag(&self, view: &View) -> Option<UploadLag> {
        self.tier.lag(view)
    }

    /// See [`hawser_mirror::calls::CopiedLog::backlog_bytes`].
    pub fn restore_backlog_bytes(&self, view: &View, replica_id: ReplicaId) -> u64 {
        let hosted = self.replicas.get(replica_id);
        hosted.and_then(|it| self.tier.restore_backlog_bytes(view, it)).unwrap_or(0)
    }

    /// Handles a disk's report that the records before an offset have expired under `retention`. It
    /// is about the log start offset only if those are the whole log's limits, and the disk has the
    /// whole log, or exceeds `retention.bytes` by itself. Otherwise it is about the disk's own copy.
    pub(super) fn expire(
        &mut self,
        env: &mut Env,
        replica_id: ReplicaId,
        mut before: Offset,
        surplus_end: Offset,
        retention: Retention,
    ) {
        let view = env.view;
        if let Some(hosted) = self.replicas.get(replica_id)
            && let log = &hosted.replica.log
            && let Some(topic) =
                log.tier().and_then(|_| view.cluster.topic(hosted.replica.partition.topic))
            && (retention != topic.retention() || log.earliest() < log.start())
        {
            if retention == topic.local_retention()
                && let Some(hosted) = self.replicas.edit(replica_id)
            {
                self.tier.expire_locally(view, hosted, before);
            }
            if retention != topic.retention() || surplus_end == Offset::ZERO {
                return;
            }
            before = surplus_end;
        }
        let reason = DeletionReason::Retention(retention);
        self.propose_log_start(env, replica_id, before, reason, Waiter::Nobody);
    }
}
