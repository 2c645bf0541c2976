//! Creates and deletes local replicas, and sets their roles, to match the metadata.
//!
//! # Invariant
//!
//! A replica is deleted only if the metadata placed it, and has dropped it since. One that the
//! metadata has never known is *set aside*: its files are left as they are, and it is taken back if
//! the metadata comes to list it.
//!
//! A replica that has a role has the one in the metadata, unless it waits in a [hand-over](super::hand_overs).
//! Those that are new, or whose disk has just been attached, get theirs a slice in each step, and do
//! nothing until then.

use std::collections::VecDeque;
use std::collections::btree_map::Entry;
use std::time::Duration;

use hawser_model::metadata::{Partition, Topic};
use hawser_model::{NodeId, Offset, PartitionId, ReplicaId};
use hawser_replication::{LocalReplica, Log};
use hawser_storage::{Command, Neighbourhood};

use super::ReplicaManager;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::Hosted;
use crate::view::View;
use crate::waiter::ReplicaTask;

/// How soon a replica that was elected during a scan looks again whether it may lead.
const LEAD_AFTER: Duration = Duration::from_millis(100);

impl ReplicaManager {
    /// Acts on new metadata, which may have changed these replicas.
    pub fn take_metadata(&mut self, env: &mut Env, mut affected: Vec<(PartitionId, ReplicaId)>) {
        affected.sort_unstable();
        affected.dedup();
        self.reconcile_each(env, affected);
        self.reports.note_metadata(env);
        self.feeds.retry_parked_follows(&env.view.cluster, &mut self.replicas);
        self.confirmations.recheck();
        self.release_held(env);
    }

    /// Gives their roles to the replicas that need no longer wait for a broker of which `has_news` holds.
    pub(super) fn go_on_with_hand_overs(
        &mut self,
        env: &mut Env,
        has_news: impl Fn(NodeId) -> bool,
    ) {
        let ended = self.ended_waits(env.view, has_news);
        if !ended.is_empty() {
            self.take_metadata(env, ended);
        }
    }

    /// Settles the leaders that have followers on `node`. That broker's state has changed, which
    /// decides whether its replicas may join the ISR.
    pub fn reconsider_followers_on(&mut self, view: &View, node: NodeId) {
        let mut leaders = self.feeds.leaders_followed_by(node);
        let slice = leaders.by_ref().take(view.config.settings.slice_replicas);
        slice.for_each(|leader| self.replicas.touch(leader));
        leaders.for_each(|leader| self.replicas.touch_later(leader));
    }

    /// Reconciles the next slice of the replicas that wait for it.
    pub fn take_up_slice(&mut self, env: &mut Env) {
        if self.unreconciled.is_empty() {
            return;
        }
        let count = self.unreconciled.len().min(env.view.config.settings.slice_replicas);
        let slice = self.unreconciled.drain(..count).collect();
        self.take_metadata(env, slice);
        if self.unreconciled.is_empty() {
            self.unreconciled = VecDeque::new();
            env.controller.request_heartbeat();
        }
    }

    pub fn has_slices_left(&self) -> bool {
        !self.unreconciled.is_empty() || self.has_more_to_attach
    }

    /// Whether the controller has yet to take a replica of this stopping broker out of its ISR.
    pub fn has_more_to_hand_over(&self, view: &View) -> bool {
        self.replicas.all().any(|replica| {
            let isr =
                view.cluster.partition(replica.partition).into_iter().flat_map(|it| it.in_sync());
            isr.clone().any(|it| it.id == replica.id) && isr.count() > 1
        })
    }

    /// For a change in what a disk can take. The metadata is as it was, so any replica can wait.
    pub(super) fn reconcile_disk(&mut self, env: &mut Env, slot: DiskSlot) {
        let mut now = self.replicas.on_disk(slot);
        let later = now.split_off(now.len().min(env.view.config.settings.slice_replicas));
        self.unreconciled.retain(|it| self.replicas.get(it.1).is_none_or(|it| it.slot != slot));
        self.unreconciled.extend(later);
        self.reconcile_each(env, now);
    }

    pub(super) fn reconcile_each(
        &mut self,
        env: &mut Env,
        replicas: Vec<(PartitionId, ReplicaId)>,
    ) {
        for (done, (id, replica_id)) in replicas.into_iter().enumerate() {
            self.replicas.catch_up(replica_id);
            let has_room = done < env.view.config.settings.slice_replicas;
            match has_room || !self.can_wait(env.view, id, replica_id) {
                true => self.reconcile(env, id, replica_id),
                false => self.unreconciled.push_back((id, replica_id)),
            }
        }
    }

    /// Whether the replica has no role, and nothing that the controller or its peers must be told.
    fn can_wait(&self, view: &View, id: PartitionId, replica_id: ReplicaId) -> bool {
        let is_plain =
            |it: &Partition| it.replica(replica_id).is_some() && it.written_off.is_none();
        self.replicas.get(replica_id).is_none_or(|Hosted { replica, .. }| {
            replica.is_idle()
                && replica.partition == id
                && replica.log.is_complete()
                && !self.reports.is_offline(replica_id)
                && view.cluster.partition(id).is_some_and(is_plain)
        })
    }

    /// Creates, deletes or reassigns a replica, as the metadata now says.
    fn reconcile(&mut self, env: &mut Env, id: PartitionId, replica_id: ReplicaId) {
        self.changed_partitions.push(id);
        let cluster = &env.view.cluster;
        let replica = cluster.partition(id).and_then(|it| it.replica(replica_id));
        let hosted_partition = self.replicas.get(replica_id).map(|it| it.replica.partition);
        let Some((topic, replica)) = cluster.topic(id.topic).zip(replica) else {
            return match hosted_partition == Some(id) {
                true if cluster.has_issued(replica_id) => self.delete(env, replica_id),
                true => self.set_aside(env, replica_id),
                false => {}
            };
        };
        // Two branches of the metadata may have given this id to replicas of different partitions.
        if hosted_partition.is_some_and(|hosted| hosted != id) {
            self.set_aside(env, replica_id);
        }
        if let Entry::Occupied(kept) = self.set_aside.entry(replica_id) {
            if kept.get().replica.partition != id {
                return;
            }
            let Hosted { replica, slot, bytes, .. } = *kept.remove();
            self.replicas.add(Hosted::new(replica, slot, self.disks.get(slot).session(), bytes));
        }
        if let Some(slot) = self.disks.slot_of(replica.disk) {
            self.assign(env, topic, id, replica_id, slot);
        }
    }

    fn delete(&mut self, env: &mut Env, replica_id: ReplicaId) {
        let Some(dropped) = self.drop_and_write_out(env, replica_id) else { return };
        self.pass_tenure_on(env.view, &dropped);
        self.passed_over.delete(env, &mut self.disks, dropped);
    }

    /// Stops hosting a replica, and keeps its records.
    fn set_aside(&mut self, env: &mut Env, replica_id: ReplicaId) {
        let Some(kept) = self.drop_and_write_out(env, replica_id) else { return };
        tracing::error!(
            path = self.disks.get(kept.slot).path(), %replica_id,
            partition = %kept.replica.partition, end = %kept.replica.log.end(),
            "a replica is not in the metadata, and is not known to have been deleted. It is set \
             aside: `hawser disk dump` reads its records; see docs/runbooks/disaster.md"
        );
        self.set_aside.insert(replica_id, kept);
    }

    /// The replica may have been created in this same step, and the disk must see that first.
    fn drop_and_write_out(&mut self, env: &mut Env, replica_id: ReplicaId) -> Option<Box<Hosted>> {
        let mut dropped = self.drop_replica(env, replica_id)?;
        self.disks.get_mut(dropped.slot).writes().stage_changes_of(&mut dropped.replica);
        Some(dropped)
    }

    fn assign(
        &mut self,
        env: &mut Env,
        topic: &Topic,
        id: PartitionId,
        replica_id: ReplicaId,
        slot: DiskSlot,
    ) {
        let (view, partition) = (env.view, &topic.partitions[id.index as usize]);
        self.has_assigned_internal_topic |= topic.is_internal();
        self.internal_topics.extend(topic.is_internal().then_some(topic.id));
        if partition.leader == Some(replica_id) && self.is_rebuilding(replica_id) {
            self.hand_overs.forget(replica_id);
            env.out.set_timer(view.now() + LEAD_AFTER, ReplicaTask::Lead(id, replica_id));
            return;
        }
        if self.awaits_other_leader(view, (id, partition), replica_id) {
            return;
        }
        self.reports.set_offline(env, replica_id, partition.leader.is_none());

        let hosted = self.replicas.edit_or_add(replica_id, || {
            let log = Log::create(replica_id, id, view.config.settings.log_limits());
            Hosted::new(
                LocalReplica::new(replica_id, id, log),
                slot,
                self.disks.get(slot).session(),
                0,
            )
        });
        if hosted.leader_gaps != partition.leader_gaps {
            let gaps = partition.leader_gaps.clone();
            hosted.leader_gaps = gaps.clone();
            self.disks.command(hosted.slot, Command::SetLeaderGaps { replica_id, gaps });
        }
        let neighbourhood = Neighbourhood {
            leader: partition.replicas.first().filter(|it| it.id != replica_id).map(|it| it.node),
            topic: id.topic,
            copyset: partition.replicas.iter().fold(0, |set, it| set | 1 << (it.node.get() % 32)),
        };
        if hosted.neighbourhood.replace(neighbourhood) != Some(neighbourhood) {
            self.disks
                .command(hosted.slot, Command::SetNeighbourhood { replica_id, neighbourhood });
        }
        hosted.replica.log.set_timestamp_kind(topic.settings.timestamps);
        let retention = topic.local_retention();
        let compaction = topic.compaction();
        if (hosted.retention, hosted.compacting.settings) != (Some(retention), compaction) {
            (hosted.retention, hosted.compacting.settings) = (Some(retention), compaction);
            hosted.replica.log.expire_locally(Offset::ZERO);
            self.disks.command(hosted.slot, Command::Retain { replica_id, retention, compaction });
        }
        let is_cached = partition.leader.is_none_or(|it| it == replica_id) || compaction.is_some();
        if std::mem::replace(&mut hosted.is_cached, is_cached) != is_cached {
            self.disks.command(hosted.slot, Command::SetCached { replica_id, is_cached });
        }

        if hosted.replica.leader().is_none_or(|leader| leader.epoch() != partition.epoch) {
            hosted.leading_since = view.now();
        }
        let searched = hosted.replica.leader().map(|it| (it.epoch(), it.loss_end()));
        if partition.leader == Some(replica_id)
            && searched != Some((partition.epoch, partition.loss_end()))
        {
            self.unsearched_leaders.push(replica_id);
        }

        // The replication stream must learn of a new role at once, or it could give the replica
        // messages that were meant for the old role.
        let followed = hosted.replica.following();
        let now = view.clock.cluster_now();
        let disk = self.disks.get(hosted.slot);
        let is_in_sync = partition.in_sync().any(|replica| replica.id == replica_id);
        let takes_records = !disk.is_full() && (is_in_sync || !disk.is_swamped());
        let was_tiered = hosted.replica.log.tier().is_some();
        hosted.replica.log.set_tier(topic.is_tiered().then_some(partition));
        if view.cluster.restores_past_disks(topic) {
            hosted.replica.log.drop_all_spared();
        }
        hosted.replica.assign(partition, takes_records, now.latest);
        if topic.is_tiered() || was_tiered {
            self.tier.follow(env, replica_id, Some(hosted));
        }
        if topic.origin.as_ref().is_some_and(|it| it.is_promoted)
            && let Some((leader, log)) = hosted.replica.as_leader()
        {
            leader.abort_copied_transactions(log, now);
        }
        if hosted.replica.following() != followed {
            if let Some((leader, ..)) = followed {
                self.pulls.unfollow(leader, replica_id, partition.epoch);
            }
            self.pulls.follow(env, &mut self.replicas, replica_id);
        }
    }

    /// Whether the replica's producer state is lost, and the scan has yet to see some of its batches.
    fn is_rebuilding(&self, replica_id: ReplicaId) -> bool {
        self.replicas.log(replica_id).is_some_and(|log| {
            log.producer_state_is_lost()
                && (!log.unscanned().is_empty() || self.backfills.has_chunk_under_way(replica_id))
        })
    }

    /// Stops hosting a replica, without deleting its files.
    pub(super) fn drop_replica(
        &mut self,
        env: &mut Env,
        replica_id: ReplicaId,
    ) -> Option<Box<Hosted>> {
        let mut hosted = self.replicas.remove(replica_id)?;
        self.reports.set_offline(env, replica_id, false);
        self.changed_partitions.push(hosted.replica.partition);
        self.backfills.forget(replica_id);
        self.hand_overs.forget(replica_id);
        self.tier.follow(env, replica_id, None);
        if let Some((leader, followed, _)) = hosted.replica.following() {
            let latest = env.view.cluster.partition(hosted.replica.partition).map(|now| now.epoch);
            self.pulls.unfollow(leader, replica_id, latest.unwrap_or(followed));
        }
        hosted.waits.abandon(env.out);
        Some(hosted)
    }
}
