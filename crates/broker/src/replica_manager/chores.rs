//! The part of settling that few replicas need, and that uses what all of them share: the disks, the
//! timers, the backfills and the budget for saving. So it runs on the broker's own thread.
//!
//! # Invariant
//!
//! [`has_chores`] holds for every replica for which [`ReplicaManager::do_chores`] would do anything.

use hawser_model::{ClusterNow, ReplicaId};
use hawser_replication::Follower;
use hawser_storage::Priority;

use super::{ReplicaManager, paging, scanning};
use crate::disks::Query;
use crate::env::Env;
use crate::replicas::Hosted;
use crate::waiter::ReplicaTask;

pub fn has_chores(hosted: &Hosted, now: ClusterNow) -> bool {
    let (replica, log) = (&hosted.replica, &hosted.replica.log);
    hosted.compacting.is_active()
        || replica.is_idle()
        || replica.follower().is_some_and(Follower::is_in_conflict)
        || !log.is_complete()
        || log.has_too_many_producers()
        || log.is_sweep_due(now)
        || log.is_save_due()
        || log.seeks_torn_elsewhere()
        || paging::due_page(hosted).is_some()
}

impl ReplicaManager {
    /// The replica must be settled again afterwards, to pass on what this has changed.
    pub(super) fn do_chores(&mut self, env: &mut Env, replica_id: ReplicaId) {
        let hosted = self.replicas.edit(replica_id).expect("it has just been settled");
        let now = env.view.cluster_now_in(hosted.replica.partition);
        let is_disk_full = self.disks.get(hosted.slot).is_full();
        if let Some(order) =
            hosted.compacting.settle(&mut hosted.replica, is_disk_full, env.out, now)
        {
            self.disks.command(hosted.slot, order);
        }
        let leads = hosted.replica.leader().is_some();
        let is_stuck = leads && self.backfills.lacks_source(replica_id);
        if is_stuck {
            self.tier.spare_gaps(env.view, hosted);
        }
        if is_stuck || !leads && self.reports.is_offline(replica_id) {
            scanning::scan_if_due(env, &mut self.disks, hosted);
        }

        let (log, saving) = (&mut hosted.replica.log, &mut self.agenda.saving);
        if log.has_too_many_producers() {
            saving.spend(log.archive_idle_producers());
        } else if saving.has_remaining() {
            saving.spend(log.expire_producers(now));
        }
        if log.is_save_due() && saving.has_remaining() {
            saving.spend(log.save());
        }
        if !log.gaps().is_empty() && self.backfills.want(replica_id, hosted.slot)
            || hosted.replica.follower().is_some_and(Follower::is_in_conflict)
        {
            self.reports.changed(replica_id);
        }
        paging::read_if_due(env, &mut self.disks, hosted);
        if let Some(range) = hosted.replica.log.search_for_torn_elsewhere()
            && !std::mem::replace(&mut hosted.is_scanning, true)
        {
            let task = ReplicaTask::Scan { replica_id, from: range.start, is_for_scan: false };
            self.read(env, replica_id, range, Query::Headers(Priority::Bulk), task.into());
        }
    }
}
