//! The state of each of the broker's disks (Kafka's log directories), from opening to failure.
//!
//! A *disk session* lasts from one opening of a disk until that disk fails or is closed.
//!
//! # Invariant
//!
//! Nothing is written to a disk, and none of its replicas is used, until the metadata shows its
//! current session as attached. By then the controller has decided how far the disk's contents can
//! be trusted. A failed disk takes its own replicas offline, and nothing else.

mod completions;
mod final_commits;
mod health;
mod reads;
mod recovered;
mod writes;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{self, Cluster, DiskState, Witness};
use hawser_model::{ClusterNow, DiskId, Instant, Nonce, ReplicaId};
use hawser_protocol::peer::control::{DiskReport, FinalCommit, OpenedDisk};
use hawser_storage::{Change, Command};

use crate::clock::Every;
use crate::{Broker, DiskEvent, DiskSlot};
use final_commits::FinalCommits;
use health::Health;
use reads::Reads;
pub use recovered::RecoveredDisk;
use writes::Writes;

/// For this long after a shortage of file descriptors or memory, a stall is attributed to the
/// shortage. This covers the time that the disk takes to recover.
const SHORTAGE_AFTERMATH: Duration = Duration::from_secs(10);
const TELL_TIME_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Disks {
    disks: BTreeMap<DiskSlot, Disk>,
    /// Commands that are submitted after this step's writes.
    commands: Vec<(DiskSlot, Command)>,
    reads: Reads,
    time_telling: Every,
    pub final_commits: FinalCommits,
}

struct Disk {
    path: String,
    disk_session: Nonce,
    /// `None` until the disk is open.
    id: Option<DiskId>,
    stage: Stage,
    writes: Writes,
    health: Health,
    /// When the disk last had to wait for a file descriptor or for memory, if that was recent.
    last_shortage: Option<Instant>,
    /// The committed position of each replica that was dropped from this disk, which is reported to
    /// the controller if the disk fails.
    final_commits: Vec<FinalCommit>,
    is_full: bool,
    position: u64,
    total_bytes: u64,
    free_bytes: u64,
    scrub: hawser_storage::ScrubProgress,
}

enum Stage {
    Opening,
    /// The disk is open, and waits for the controller to attach it.
    Attaching(Box<RecoveredDisk>),
    Working,
    Failed {
        was_attached: bool,
    },
}

impl Disk {
    fn found(&self) -> Option<&RecoveredDisk> {
        match &self.stage {
            Stage::Attaching(found) => Some(found),
            _ => None,
        }
    }

    fn is_working(&self) -> bool {
        matches!(self.stage, Stage::Working)
    }

    /// Whether the disk is watched for stalls. A full disk is not, since it waits for free space.
    fn is_monitored(&self) -> bool {
        self.is_working() && !self.is_full
    }

    /// Whether the disk is stalled for lack of file descriptors or memory.
    fn is_starved(&self) -> bool {
        self.health.is_stalled() && self.last_shortage.is_some()
    }

    fn forget_old_shortage(&mut self, now: Instant) {
        self.last_shortage.take_if(|at| now - *at > SHORTAGE_AFTERMATH);
    }

    fn report(&self) -> Option<DiskReport> {
        let state = match self.stage {
            Stage::Opening | Stage::Attaching(_) => return None,
            Stage::Failed { .. } => DiskState::Failed,
            Stage::Working if self.is_full => DiskState::Full,
            Stage::Working if self.is_starved() => DiskState::Starved,
            Stage::Working if self.health.is_stalled() => DiskState::Stalled,
            Stage::Working => DiskState::Online,
        };
        let &Self { disk_session, position, total_bytes, free_bytes, .. } = self;
        Some(DiskReport { disk: self.id?, disk_session, state, position, total_bytes, free_bytes })
    }
}

impl Disks {
    pub fn working(&self, id: DiskId) -> Option<DiskSlot> {
        let found = self.disks.iter().find(|(_, disk)| disk.id == Some(id) && disk.is_working());
        found.map(|(&slot, _)| slot)
    }

    pub fn session_of(&self, slot: DiskSlot) -> Nonce {
        self.disks[&slot].disk_session
    }

    pub fn is_full(&self, slot: DiskSlot) -> bool {
        self.disks[&slot].is_full
    }

    /// Whether any disk works and is not stalled. A full disk counts, since it still serves reads.
    pub fn any_serving(&self) -> bool {
        self.disks.values().any(|disk| disk.is_working() && !disk.health.is_stalled())
    }

    pub fn any_opening(&self) -> bool {
        self.disks.values().any(|disk| matches!(disk.stage, Stage::Opening))
    }

    /// Whether every disk is either working or has failed.
    pub fn are_settled(&self) -> bool {
        self.disks.values().all(|disk| matches!(disk.stage, Stage::Working | Stage::Failed { .. }))
    }

    pub fn witnesses(&self) -> impl Iterator<Item = Witness> {
        self.disks.values().filter_map(|disk| disk.found()?.witness)
    }

    pub fn arrivals(&self, cluster: &Cluster) -> Vec<OpenedDisk> {
        let arrival = |disk: &Disk| {
            let found = disk.found().filter(|found| !found.is_ahead_of(cluster))?;
            Some(found.arrival(disk.path.clone(), disk.disk_session))
        };
        self.disks.values().filter_map(arrival).collect()
    }

    /// The state of each disk, for a heartbeat. A failed session that a new one has replaced is
    /// still reported for as long as the metadata shows it in use, since the first report may have
    /// been lost.
    pub fn reports(&self, own: Option<&metadata::Broker>) -> Vec<DiskReport> {
        let given_up = own.into_iter().flat_map(|own| &own.disks).filter(|(_, known)| {
            known.state.is_in_use()
                && self.disks.values().all(|disk| disk.disk_session != known.disk_session)
        });
        let failed = given_up.map(|(&disk, known)| DiskReport {
            disk,
            disk_session: known.disk_session,
            state: DiskState::Failed,
            position: 0,
            total_bytes: 0,
            free_bytes: 0,
        });
        self.disks.values().filter_map(Disk::report).chain(failed).collect()
    }

    /// Each disk's path, and its report. The report is `None` until the disk is attached or has
    /// failed, and for a disk that could not be opened.
    pub fn by_path(&self) -> impl Iterator<Item = (&str, Option<DiskReport>)> {
        self.disks.values().map(|disk| (disk.path.as_str(), disk.report()))
    }

    pub fn unreadable(&self) -> Vec<String> {
        let never_worked = |it: &&Disk| matches!(it.stage, Stage::Failed { was_attached: false });
        self.disks.values().filter(never_worked).map(|disk| disk.path.clone()).collect()
    }

    pub fn command(&mut self, slot: DiskSlot, command: Command) {
        self.commands.push((slot, command));
    }

    /// Periodically sends the disks the cluster time, by which they measure the age of segments.
    fn tell_time(&mut self, now: ClusterNow) {
        if self.time_telling.is_due(TELL_TIME_EVERY, now.instant) {
            let open = self.disks.iter().filter(|(_, disk)| disk.is_working());
            self.commands.extend(open.map(|(&slot, _)| (slot, Command::SetTime(now.earliest))));
        }
    }

    fn disk_mut(&mut self, slot: DiskSlot) -> &mut Disk {
        self.disks.get_mut(&slot).expect("a disk is announced before it is heard from")
    }

    fn begin_opening(&mut self, slot: DiskSlot, path: String, disk_session: Nonce) {
        let is_superseded =
            |old: &Disk| old.path == path && matches!(old.stage, Stage::Failed { .. });
        self.disks.retain(|_, old| !is_superseded(old));
        let disk = Disk {
            path,
            disk_session,
            id: None,
            stage: Stage::Opening,
            writes: Writes::default(),
            health: Health::default(),
            last_shortage: None,
            final_commits: Vec::new(),
            is_full: false,
            position: 0,
            total_bytes: 0,
            free_bytes: 0,
            scrub: Default::default(),
        };
        self.disks.insert(slot, disk);
    }
}

impl Broker {
    pub(crate) fn hear_from_disk(&mut self, slot: DiskSlot, event: DiskEvent) {
        match event {
            DiskEvent::Opening { path, disk_session } => {
                self.disks.begin_opening(slot, path, disk_session)
            }
            DiskEvent::Opened(found) => self.take_opened(slot, found),
            DiskEvent::Unreadable { reason } => self.take_disk_offline(slot, &reason),
            DiskEvent::Shortage => {
                // A failed disk's threads may still send events after the broker has forgotten the
                // disk.
                if let Some(disk) = self.disks.disks.get_mut(&slot) {
                    disk.last_shortage = Some(self.clock.now());
                }
            }
            DiskEvent::Completed(completion) => self.take_completion(slot, completion),
        }
    }

    fn take_opened(&mut self, slot: DiskSlot, found: Box<RecoveredDisk>) {
        let disk = self.disks.disk_mut(slot);
        let RecoveredDisk { closed_by, lossy, ref corrupt, ref replicas, .. } = *found;
        let (path, replicas, corrupt) = (&disk.path, replicas.len(), corrupt.len());
        if lossy || corrupt > 0 {
            tracing::warn!(path, replicas, corrupt, "opened a disk that has lost writes");
        } else if closed_by.is_none() && replicas > 0 {
            tracing::info!(path, replicas, "opened a disk that was not closed cleanly");
        } else {
            tracing::info!(path, replicas, "opened a disk");
        }
        (disk.id, disk.position) = (Some(found.disk), found.position);
        disk.stage = Stage::Attaching(found);
        self.controller.request_heartbeat();
        self.attach_disks();
    }

    /// Starts to use the disks that the metadata now shows as attached.
    pub(crate) fn attach_disks(&mut self) {
        let Some(own) = self.registered().filter(|_| self.phase.holds_replicas()) else { return };
        let mut attached = Vec::new();
        for (&slot, disk) in &self.disks.disks {
            let Some(found) = disk.found() else { continue };
            if found.is_ahead_of(&self.cluster) {
                return self.exit(Err(format!(
                    "{} has seen later metadata than the controllers have: their disks were lost \
                     or restored from older images; recover them before starting this broker",
                    disk.path
                )));
            }
            if own.disks.get(&found.disk).is_some_and(|it| it.disk_session == disk.disk_session) {
                attached.push(slot);
            }
        }
        if attached.is_empty() {
            return;
        }
        for &slot in &attached {
            let stage = std::mem::replace(&mut self.disks.disk_mut(slot).stage, Stage::Working);
            let Stage::Attaching(found) = stage else { unreachable!("it was just seen") };
            for (replica, bytes) in found.replicas {
                self.controller.replica_stats.changed(replica.id);
                self.replicas.add(replica, slot, bytes);
            }
        }
        attached.into_iter().for_each(|slot| self.reconcile_disk(slot));
        self.reconcile_all();
    }

    fn reconcile_disk(&mut self, slot: DiskSlot) {
        for (partition, replica_id) in self.replicas.on_disk(slot) {
            self.reconcile(partition, replica_id);
        }
    }

    fn take_disk_offline(&mut self, slot: DiskSlot, reason: &str) {
        let disk = self.disks.disk_mut(slot);
        tracing::error!(
            path = disk.path,
            reason,
            "a disk has failed and is now offline; the other disks keep serving"
        );
        disk.stage = Stage::Failed { was_attached: disk.is_working() };
        disk.writes = Writes::default();
        self.controller.request_heartbeat();
        for (_, replica_id) in self.replicas.on_disk(slot) {
            self.drop_with_final_commit(slot, replica_id);
        }
        let commits = std::mem::take(&mut self.disks.disk_mut(slot).final_commits);
        self.disks.final_commits.keep(self.disks.session_of(slot), commits);
        self.abandon_reads(slot);
    }

    fn drop_with_final_commit(&mut self, slot: DiskSlot, replica_id: ReplicaId) {
        let committed = self.replicas.get(replica_id).map(|it| it.replica.log.committed_position());
        let commit = committed.map(|committed| FinalCommit { replica_id, committed });
        self.disks.disk_mut(slot).final_commits.extend(commit);
        self.drop_replica(replica_id);
    }

    /// Drops every replica, and marks each working disk as cleanly closed.
    pub(crate) fn close_disks(&mut self) {
        let Some(broker_epoch) = self.controller.broker_epoch() else { return };
        let working = self.disks.disks.iter().filter(|(_, disk)| disk.is_working());
        for slot in working.map(|(&slot, _)| slot).collect::<Vec<_>>() {
            for (_, replica_id) in self.replicas.on_disk(slot) {
                if let Some(hosted) = self.replicas.get_mut(replica_id) {
                    hosted.replica.log.note_commit();
                    self.disks.stage_changes_of(slot, replica_id, &mut hosted.replica.log);
                }
                self.drop_with_final_commit(slot, replica_id);
            }
            self.disks.stage(slot, Change::Close { broker_epoch });
        }
    }
}
