//! Tells an operator what is wrong, and what each thing is waiting for.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Broker, DiskState, Partition, Replica, ReplicaState};
use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_protocol::peer::admin::{
    BrokerStatus, DiskStatus, MoveStatus, UnderReplicatedPartition,
};
use hawser_protocol::peer::admin::{
    ClockStatus, FeatureStatus, Place, SetAsideRecords, SkippedOffsets, Status, Totals,
};
use hawser_protocol::peer::control::{BackfillLimit, ReplicaReport};

use super::disks::Disks;
use super::drain::removals;
use super::gaps::{gaps_that_no_replica_can_fill, lacks_source, name_absent_replicas};
use super::index::place;
use super::mover::{Obstacle, describe_move, staying_brokers, target_places};
use super::offline::{awaited_for_election, offline_causes};
use super::pending::PendingImage;
use super::placement::listed_disks;
use super::progress::{ReplicaProgress, broken_link};
use super::repair::{Repair, RepairAction, places_of};
use super::slow_disks::SlowDisks;
use super::spread::is_as_requested;
use super::unclean::{describe_gaps, unclean_election_command};
use crate::rules;

const LONGEST_LIST: usize = 1000;

/// The parts of the state machine that the status is read from.
pub struct StatusSources<'a> {
    pub pending: &'a PendingImage,
    pub progress: &'a ReplicaProgress,
    pub repair: &'a Repair,
    pub disks: &'a Disks,
    pub slow_disks: &'a SlowDisks,
}

impl StatusSources<'_> {
    /// The cluster's status. The caller fills in the fields about controllers, which only the
    /// quorum knows.
    pub fn status(&self, clocks: ClockStatus, features: FeatureStatus) -> Status {
        let (pending, index) = (self.pending, self.pending.index());
        let mut under_replicated: Vec<_> = index.under_replicated.iter().copied().collect();
        under_replicated.extend(self.in_sync_but_incomplete());
        let (mut by_danger, mut under_min_isr) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut spare_brokers = BTreeSet::from_iter(pending.cluster().brokers().map(|it| it.id));
        for &id in &under_replicated {
            let partition = pending.partition(id);
            // The others here have a gap, which any of their replicas may be needed to fill.
            if partition.needs_whole_isr() || !index.under_replicated.contains(&id) {
                partition.in_sync().for_each(|it| _ = spare_brokers.remove(&it.node));
            }
            let in_sync = rules::brokers_in_sync(partition.replicas.iter());
            under_min_isr +=
                u32::from(partition.leader.is_some() && in_sync < partition.min_isr.into());
            by_danger.entry(in_sync).or_default().push(id);
        }
        let linking = super::linking::brokers(pending);
        spare_brokers.retain(|it| !linking.contains(it));
        let poorly_spread = &pending.racks().poorly_spread;
        let as_requested = poorly_spread.iter().filter(|&&id| is_as_requested(pending, id)).count();
        let totals = Totals {
            topics: pending.cluster().topics().count() as u32,
            partitions: index.partitions,
            offline: pending.elections().len() as u32,
            under_min_isr,
            under_replicated: under_replicated.len() as u32,
            unprotected: index.unprotected,
            poorly_spread: (poorly_spread.len() - as_requested) as u32,
            poorly_spread_on_request: as_requested as u32,
            moving: index.moving.len() as u32,
        };
        Status {
            active_controller: NodeId::default(),
            controllers: pending.cluster().controllers().to_vec(),
            missing_controllers: Vec::new(),
            full_controllers: Vec::new(),
            blocked_links: (self.progress.tunnels.iter())
                .filter(|(id, _)| pending.cluster().is_up(**id))
                .flat_map(|(&id, others)| others.iter().map(move |&other| (id, other)))
                .collect(),
            brokers_without_keys: (pending.cluster().brokers())
                .filter(|it| it.is_up() && pending.lacks_token_keys(it.id))
                .map(|it| it.id)
                .collect(),
            dead_letter_obstacles: (self.progress.dead_letter_obstacles.iter())
                .filter_map(|(&id, why)| why.clone().filter(|_| pending.cluster().is_up(id)))
                .collect(),
            limited_brokers: (pending.cluster().brokers().map(|it| it.id))
                .filter(|&it| pending.is_limited(it))
                .collect(),
            undone_by_recovery: pending.notes().undone.clone(),
            troubled_mirrors: (pending.cluster().mirrors())
                .map(|it| {
                    (it.name.clone(), hawser_model::mirroring::complaints(it, pending.cluster()))
                })
                .filter(|(_, complaints)| !complaints.is_empty())
                .collect(),
            metadata_wait: None,
            other_topic_defaults: Vec::new(),
            uploads: (self.progress.uploads.iter())
                .filter(|(id, _)| pending.cluster().is_up(**id))
                .filter_map(|(&id, lag)| Some((id, lag.clone()?)))
                .collect(),
            totals,
            brokers: pending.cluster().brokers().map(|broker| self.broker_status(broker)).collect(),
            under_replicated: (by_danger.values().flatten())
                .take(LONGEST_LIST)
                .map(|&id| self.describe_under_replicated(id))
                .collect(),
            spare_brokers: spare_brokers.into_iter().collect(),
            moves: index.moving.iter().take(LONGEST_LIST).map(|&id| self.move_status(id)).collect(),
            removals: removals(pending, self.progress, self.repair),
            move_obstacles: self.move_obstacles(),
            is_provisional: !self.progress.knows_all_gaps(pending),
            rebalancing: pending.notes().is_rebalancing(),
            clocks,
            transactions: self.progress.transactions.status(pending),
            features,
            skipped_offsets: self.skipped_offsets(),
            offline_causes: offline_causes(pending, self.progress),
            set_aside: self.set_aside(),
        }
    }

    fn broker_status(&self, broker: &Broker) -> BrokerStatus {
        let disk_status = |place: Place| {
            let (disk, tally) = (&broker.disks[&place.disk], self.pending.index().disk(place));
            let space = self.pending.space(place);
            DiskStatus {
                id: place.disk,
                path: disk.path.clone(),
                state: disk.state,
                draining: self.pending.notes().is_draining(place),
                replicas: tally.partitions.len() as u32,
                log_bytes: tally.bytes,
                total_bytes: space.map_or(0, |space| space.total_bytes),
                free_bytes: space.map_or(0, |space| space.free_bytes),
                slow: self.slow_disks.slowness(self.pending, place),
            }
        };
        let mut disks: Vec<_> = places_of(broker).map(disk_status).collect();
        disks.retain(|disk| !is_retired(disk));
        disks.extend((0..).map(DiskId::new).zip(self.disks.never_opened(broker)).map(never_opened));
        disks.sort_by(|a, b| a.path.cmp(&b.path));
        BrokerStatus {
            id: broker.id,
            state: broker.state,
            address: broker.kafka.to_string(),
            rack: broker.rack.clone(),
            draining: self.pending.notes().is_broker_draining(broker.id),
            replicas: disks.iter().map(|disk| disk.replicas).sum(),
            leaders: self.pending.index().broker(broker.id).leaders,
            disks,
        }
    }

    fn describe_under_replicated(&self, id: PartitionId) -> UnderReplicatedPartition {
        let partition = self.pending.partition(id);
        let target = rules::target(partition);
        let missing = target.iter().filter(|replica| replica.state != ReplicaState::InSync);
        UnderReplicatedPartition {
            topic: self.pending.topic_name(id).to_owned(),
            partition: id.index,
            leader: partition.leading_replica().map(|leader| leader.node),
            in_sync: rules::brokers_in_sync(partition.replicas.iter()) as u32,
            replicas: partition.replication_factor() as u32,
            writable: partition.meets_min_isr(),
            waiting_for: match partition.leader {
                Some(_) => {
                    let outlooks = missing.map(|replica| self.awaited_for_replica(id, replica));
                    self.advice_on_gaps(id).into_iter().chain(outlooks).collect()
                }
                None => awaited_for_election(self.pending, self.progress, id),
            },
        }
    }

    /// The partitions that lack no replica, but whose leader has a gap that it cannot fill.
    fn in_sync_but_incomplete(&self) -> impl Iterator<Item = PartitionId> {
        let leads = |report: &&ReplicaReport| {
            let partition = self.pending.cluster().partition(report.partition);
            partition.is_some_and(|it| it.leader == Some(report.replica_id))
        };
        self.progress.reports().filter(leads).map(|report| report.partition).filter(|id| {
            !self.pending.index().under_replicated.contains(id)
                && self.advice_on_gaps(*id).is_some()
        })
    }

    fn advice_on_gaps(&self, id: PartitionId) -> Option<String> {
        let leader = self.pending.partition(id).leading_replica()?;
        let report = self.progress.report(leader.id).filter(|it| lacks_source(it))?;
        let gaps = gaps_that_no_replica_can_fill(self.pending, self.progress, id);
        if gaps.is_empty() {
            return Some(format!("broker {} to repair records that it cannot read", leader.node));
        }
        let mut awaited = name_absent_replicas(self.pending, id);
        awaited.push("a lost disk or file to be brought back".to_owned());
        let stale = match report.stale_sources.is_empty() {
            true => "",
            false => " (one from before a purge of tombstones could bring deleted keys back)",
        };
        Some(format!(
            "{}, since no running replica can supply all records{stale}; only if those are gone \
             for good, for {}, with which {}",
            awaited.join(", or "),
            unclean_election_command(self.pending, id),
            describe_gaps(&gaps, &self.pending.partition(id).skips)
        ))
    }

    fn skipped_offsets(&self) -> Vec<SkippedOffsets> {
        let skips = self.pending.index().with_losses.iter().flat_map(|&id| {
            self.pending.partition(id).retained_skips().map(move |skip| SkippedOffsets {
                topic: self.pending.topic_name(id).to_owned(),
                partition: id.index,
                from: skip.from.end.get(),
                to: skip.to.get(),
            })
        });
        skips.take(LONGEST_LIST).collect()
    }

    fn set_aside(&self) -> Vec<SetAsideRecords> {
        let records = self.pending.index().with_losses.iter().flat_map(|&id| {
            let Partition { evidence, start, .. } = self.pending.partition(id);
            evidence.set_aside.iter().filter(|it| evidence.keeps(it, start.offset)).map(move |it| {
                let broker = self.pending.cluster().broker(it.broker);
                let disk = broker.and_then(|broker| broker.disks.get(&it.disk));
                let folder = disk.map_or(String::new(), |disk| format!("{}/", disk.path));
                SetAsideRecords {
                    topic: self.pending.topic_name(id).to_owned(),
                    partition: id.index,
                    from: it.offsets.start.get(),
                    to: it.offsets.end.get(),
                    broker: it.broker,
                    files: format!("{folder}replica-{}.*.log.aside", it.replica_id),
                }
            })
        });
        records.take(LONGEST_LIST).collect()
    }

    /// What will bring a replica, or its replacement, into sync.
    fn awaited_for_replica(&self, id: PartitionId, replica: &Replica) -> String {
        let Some(fault) = self.progress.fault(self.pending, replica) else {
            return self.awaited_on_healthy_disk(id, replica);
        };
        let nowhere = format!("its replica {}", Obstacle::Nowhere.describe());
        match self.repair.action(self.pending, place(replica)) {
            RepairAction::Stay
                if self
                    .progress
                    .report(replica.id)
                    .is_some_and(|it| it.in_conflict && !it.is_passed_over) =>
            {
                format!(
                    "{fault}; {}, and then the same with --accept-loss, rebuilds it",
                    unclean_election_command(self.pending, id)
                )
            }
            RepairAction::Stay => fault,
            RepairAction::Grace(_) if !self.has_disk_to_rebuild_on(id, replica) => {
                format!("{fault}; unless it comes back, {nowhere}")
            }
            RepairAction::Leave(_) => match self.repair.obstacle(id) {
                Some(obstacle) => format!("{fault}, and its replica {}", obstacle.describe()),
                None => format!("{fault}; its replica {}", Obstacle::Busy.describe()),
            },
            RepairAction::Grace(left) => {
                format!("{fault}; its replica is rebuilt in {} s", left.as_secs())
            }
            RepairAction::SelfHealingIsOff => format!("{fault}; self-healing is off, so drain it"),
        }
    }

    fn awaited_on_healthy_disk(&self, id: PartitionId, replica: &Replica) -> String {
        let awaited = broken_link(self.pending, self.pending.partition(id), replica)
            .unwrap_or_else(|| format!("the replica on broker {} to catch up", replica.node));
        let laggards = &self.repair.laggards;
        if laggards.is_overdue(id, place(replica)) {
            let obstacle = self.repair.obstacle(id).unwrap_or(Obstacle::Busy);
            return format!("{awaited}; it is to be replaced, and {}", obstacle.describe());
        }
        let Some(time) = laggards.stuck_for(self.pending, replica.id) else { return awaited };
        let outlook = match self.pending.settings().self_heal {
            false => "self-healing is off, so move it",
            true if laggards.is_shared => "so many brokers lag that none is replaced",
            true => "is replaced after controller.repair_grace",
        };
        format!("{awaited}; it has gained nothing for {} s, and {outlook}", time.as_secs())
    }

    /// One line for each broker and obstacle.
    fn move_obstacles(&self) -> Vec<String> {
        let mut counts = BTreeMap::new();
        let is_known = |it: &(PartitionId, _)| self.pending.cluster().partition(it.0).is_some();
        for (id, cause) in self.repair.obstacles().filter(is_known) {
            counts.entry(cause).or_insert((id, 0)).1 += 1;
        }
        let describe = |((broker, obstacle), (first, count)): ((_, Obstacle), (_, usize))| {
            let (name, why) = (self.pending.name(first), obstacle.describe());
            let others =
                if count > 1 { format!(", like {} more there,", count - 1) } else { String::new() };
            format!("The replica of {name} on broker {broker}{others} {why}")
        };
        counts.into_iter().take(LONGEST_LIST).map(describe).collect()
    }

    /// Whether a healthy disk could take the replica's place.
    fn has_disk_to_rebuild_on(&self, id: PartitionId, replica: &Replica) -> bool {
        let staying = staying_brokers(&target_places(self.pending.partition(id)), place(replica));
        let others = self.pending.cluster().brokers().filter(|it| !staying.contains(&it.id));
        let mut disks = others.flat_map(|broker| listed_disks(self.pending, broker));
        disks.any(|disk| self.pending.is_fit(disk))
    }

    fn move_status(&self, id: PartitionId) -> MoveStatus {
        let plan = describe_move(self.pending, id).expect("it is moving");
        let partition = self.pending.partition(id);
        let (mut done_bytes, mut remaining_bytes, mut bytes_per_second) = (0, 0, 0);
        let mut limited_by = None;
        for replica in partition.replicas.iter().filter(|it| plan.joining.contains(&place(it))) {
            match self.progress.report(replica.id).and_then(|report| report.backfill) {
                _ if replica.state == ReplicaState::InSync => done_bytes += plan.bytes,
                Some(backfill) => {
                    done_bytes += backfill.done_bytes;
                    remaining_bytes += backfill.remaining_bytes;
                    bytes_per_second += backfill.bytes_per_second;
                    limited_by =
                        limited_by.or(backfill.limit.map(|it| describe_limit(it, replica.node)));
                }
                None => remaining_bytes += plan.bytes,
            }
        }
        let stalled = self.progress.stall_reason(self.pending, partition).or_else(|| {
            let is_stuck = |it: &&Replica| {
                it.state != ReplicaState::InSync
                    && self.repair.laggards.stuck_for(self.pending, it.id).is_some()
            };
            let is_awaited = |it: &&Replica| remaining_bytes == 0 || partition.is_newcomer(it.id);
            let stuck = partition.replicas.iter().filter(is_stuck).find(is_awaited)?;
            Some(format!("it waits for {}", self.awaited_on_healthy_disk(id, stuck)))
        });
        let eta_seconds = (stalled.is_none() && bytes_per_second > 0)
            .then(|| remaining_bytes.div_ceil(bytes_per_second));
        MoveStatus {
            plan,
            done_bytes,
            remaining_bytes,
            bytes_per_second,
            eta_seconds,
            stalled,
            limited_by,
        }
    }
}

fn describe_limit(limit: BackfillLimit, target: NodeId) -> String {
    match limit {
        BackfillLimit::Source(broker) => format!("reading from broker {broker}"),
        BackfillLimit::Disk => format!("broker {target}'s disk"),
        BackfillLimit::OtherReplicas => "other replicas for the same disk".to_owned(),
        BackfillLimit::Network => format!("broker {target}'s network"),
        BackfillLimit::Throttle => "a throttle".to_owned(),
    }
}

fn never_opened((id, (path, state)): (DiskId, &(String, DiskState))) -> DiskStatus {
    DiskStatus {
        id,
        path: path.clone(),
        state: *state,
        draining: false,
        replicas: 0,
        log_bytes: 0,
        total_bytes: 0,
        free_bytes: 0,
        slow: None,
    }
}

/// Whether a disk is gone and nobody misses it: another took its place, or it was drained.
fn is_retired(disk: &DiskStatus) -> bool {
    let is_gone = matches!(disk.state, DiskState::Absent | DiskState::Failed);
    disk.replicas == 0 && (disk.state == DiskState::Replaced || (is_gone && disk.draining))
}
