//! One disk session: its stage, its writes and reads in flight, its health and its free space.

use std::time::Duration;

use hawser_model::metadata::DiskState;
use hawser_model::{DiskId, Instant, Nonce, ReplicaId};
use hawser_protocol::peer::control::{DiskReport, FinalCommit};
use hawser_replication::{LocalReplica, Log};
use hawser_storage::{Completion, MetadataOutcome, ReadError, Ticket};

use super::credit::Credit;
use super::health::Health;
use super::reads::Reads;
use super::writes::Writes;
use crate::env::Env;
use crate::metadata_copy::MetadataCopy;
use crate::metrics::DiskMetrics;
use crate::outbox::Outbox;
use crate::recovered_disk::RecoveredDisk;
use crate::view::View;
use crate::waiter::Outcome;

/// For this long after a shortage of file descriptors or memory, a stall is attributed to the
/// shortage. This covers the time that the disk takes to recover.
const SHORTAGE_AFTERMATH: Duration = Duration::from_secs(10);
/// Reads come in bursts and queue behind one another, so they are given twice the stall timeout.
const TIMEOUTS_PER_READ: u32 = 2;
/// A read takes a few dozen I/O operations, where a write takes two. So a disk that is still
/// completing writes is given this many timeouts, after which the read must be hung and not merely
/// slow.
const TIMEOUTS_PER_READ_WHILE_WRITING: u32 = 10;
/// Only partitions that have no choice wait for a disk that is marked as slow, and they take no write once it
/// is stalled. So it is given as long as a follower that min ISR needs.
const TIMEOUTS_IF_MARKED: u32 = 4;
/// No client waits for maintenance, and one job of it can take seconds.
const TIMEOUTS_PER_MAINTENANCE: u32 = 25;
/// A disk with fewer bytes of records than this to fsync is never swamped, however long it takes.
const HARMLESS_UNSYNCED_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Disk {
    path: String,
    disk_session: Nonce,
    is_configured: bool,
    /// `None` until the disk is open.
    id: Option<DiskId>,
    stage: Stage,
    writes: Writes,
    reads: Reads,
    health: Health,
    /// Saves of the metadata have their own thread. With one debt, either could hide that the other hangs.
    save_health: Health,
    /// The time since the disk last ended a tick of its maintenance.
    quiet_for: Duration,
    /// The time between those ticks.
    tick_period: Duration,
    are_writes_hung: bool,
    /// Whether the controller had marked it as slow at the last tick.
    is_marked: bool,
    /// When the disk last had to wait for a file descriptor or for memory, if that was recent.
    last_shortage: Option<Instant>,
    /// The committed position of each replica that was dropped from this disk, which is reported to
    /// the controller if the disk fails.
    final_commits: Vec<FinalCommit>,
    /// As the disk itself has reported.
    is_full: bool,
    pub(super) credit: Credit,
    is_swamped: bool,
    position: u64,
    total_bytes: u64,
    free_bytes: u64,
    journal_bytes: u64,
    scrub: hawser_storage::ScrubProgress,
}

#[derive(Default)]
pub enum Stage {
    #[default]
    Opening,
    /// The disk is open, and waits for the controller to attach it.
    Attaching(Box<RecoveredDisk>),
    Working,
    Failed {
        was_attached: bool,
    },
}

impl Disk {
    pub fn new(path: String, disk_session: Nonce, is_configured: bool) -> Self {
        Self { path, disk_session, is_configured, ..Self::default() }
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    pub fn is_configured(&self) -> bool {
        self.is_configured
    }

    pub fn session(&self) -> Nonce {
        self.disk_session
    }

    pub fn stage(&self) -> &Stage {
        &self.stage
    }

    pub fn found(&self) -> Option<&RecoveredDisk> {
        if let Stage::Attaching(found) = &self.stage { Some(found) } else { None }
    }

    /// The log of a replica that was recovered from this disk, while the disk is not attached yet.
    pub fn recovered_log(&mut self, replica_id: ReplicaId) -> Option<&mut Log> {
        let Stage::Attaching(found) = &mut self.stage else { return None };
        Some(&mut found.replicas.iter_mut().find(|it| it.replica.id == replica_id)?.replica.log)
    }

    /// The disk's id, if it is attached and has not failed.
    pub fn working(&self) -> Option<DiskId> {
        self.id.filter(|_| matches!(self.stage, Stage::Working))
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.stage, Stage::Failed { .. })
    }

    pub fn is_full(&self) -> bool {
        self.is_full || self.credit.is_used_up()
    }

    /// Whether the disk has the space for so many more bytes of batches, which then count as taken.
    pub fn draw_credit(&self, bytes: usize) -> bool {
        self.credit.draw(bytes, self.writes.unsynced_bytes())
    }

    /// The same for a leader, which can refuse one batch and take the next.
    pub fn draw_credit_as_leader(&self, bytes: usize) -> bool {
        !self.credit.turns_away(bytes) && self.draw_credit(bytes)
    }

    /// Returns true if the disk has used up its credit, or has some again.
    pub fn review_credit(&mut self, now: Instant) -> bool {
        self.credit.review(self.writes.unsynced_bytes(), now)
    }

    /// Whether so many records have waited so long for the disk that its followers outside the ISR
    /// must ask for no more. Commits do not wait for those, so nothing else would slow them down.
    pub fn is_swamped(&self) -> bool {
        self.is_swamped
    }

    /// Returns true if the disk has become swamped, or has stopped being so.
    pub fn review_backlog(&mut self, view: &View) -> bool {
        let divisor = if self.is_swamped { 2 } else { 1 };
        let is_swamped = self.writes.unsynced_bytes() > HARMLESS_UNSYNCED_BYTES / divisor as usize
            && self.writes.backlog(view.now()) > view.config.settings.stall_timeout / divisor;
        std::mem::replace(&mut self.is_swamped, is_swamped) != is_swamped
    }

    /// Whether the disk works and is not stalled. A full disk counts, since it still serves reads.
    pub fn is_serving(&self) -> bool {
        self.working().is_some() && !self.health.is_stalled()
    }

    /// Whether the disk is stalled for lack of file descriptors or memory.
    fn is_starved(&self) -> bool {
        self.health.is_stalled() && self.last_shortage.is_some()
    }

    pub fn is_fsynced(&self) -> bool {
        self.writes.are_fsynced()
    }

    pub fn report(&self) -> Option<DiskReport> {
        let state = match self.stage {
            Stage::Opening | Stage::Attaching(_) => return None,
            Stage::Failed { .. } => DiskState::Failed,
            Stage::Working if self.is_starved() => DiskState::Starved,
            Stage::Working if self.health.is_stalled() => DiskState::Stalled,
            Stage::Working if self.is_full || self.credit.is_used_up() => DiskState::Full,
            Stage::Working => DiskState::Online,
        };
        let &Self { disk_session, position, total_bytes, free_bytes, .. } = self;
        Some(DiskReport { disk: self.id?, disk_session, state, position, total_bytes, free_bytes })
    }

    /// `None` if the disk is stalled, full or marked as slow, since its backlog then says nothing about the load.
    pub fn commit_and_step_time(&self, now: Instant) -> Option<[Duration; 2]> {
        let [save_time, _] = self.save_health.times(self.copy().backlog(now), now);
        let times = self.health.times(self.writes.backlog(now), now).map(|it| it.max(save_time));
        (self.is_serving() && !self.is_full && !self.is_marked).then_some(times)
    }

    pub fn metrics(&self, now: Instant) -> DiskMetrics {
        DiskMetrics {
            path: self.path.clone(),
            report: self.report(),
            backlog: self.writes.backlog(now).max(self.copy().backlog(now)),
            journal_bytes: self.journal_bytes,
            scrub: self.scrub,
            fsync_waits: self.writes.fsync_waits().clone(),
        }
    }

    pub fn take_opened(&mut self, found: Box<RecoveredDisk>) {
        let RecoveredDisk { closed_by, lossy, ref corrupt, ref replicas, .. } = *found;
        let (path, replicas, corrupt) = (&self.path, replicas.len(), corrupt.len());
        if lossy || corrupt > 0 {
            tracing::warn!(path, replicas, corrupt, "opened a disk that has lost writes");
        } else if closed_by.is_none() && replicas > 0 {
            tracing::info!(path, replicas, "opened a disk that was not closed cleanly");
        } else {
            tracing::info!(path, replicas, "opened a disk");
        }
        (self.id, self.position) = (Some(found.disk), found.position);
        self.credit.granted_bytes = found.credit_bytes;
        self.copy_mut().has_file = found.metadata.is_some();
        self.stage = Stage::Attaching(found);
    }

    /// Starts to use the disk, and returns what was found on it. `None` unless it waits for this.
    pub fn attach(&mut self) -> Option<Box<RecoveredDisk>> {
        match std::mem::replace(&mut self.stage, Stage::Working) {
            Stage::Attaching(found) => return Some(found),
            other => self.stage = other,
        }
        None
    }

    /// Takes the disk offline, once its replicas have been dropped. Returns their final commits.
    pub fn fail(&mut self, out: &mut Outbox) -> Vec<FinalCommit> {
        self.stage = Stage::Failed { was_attached: self.working().is_some() };
        self.writes = Writes::default();
        self.reads.abandon(out);
        std::mem::take(&mut self.final_commits)
    }

    pub fn note_final_commit(&mut self, replica: &LocalReplica) {
        let (committed, bound) = (replica.log.committed_position(), replica.commit_bound());
        self.final_commits.push(FinalCommit { replica_id: replica.id, committed, bound });
    }

    pub fn note_shortage(&mut self, now: Instant) {
        self.last_shortage = Some(now);
    }

    pub fn writes(&mut self) -> &mut Writes {
        assert!(self.working().is_some(), "{} is written to, but is not attached", self.path);
        &mut self.writes
    }

    pub fn next_ticket(&self) -> Ticket {
        self.writes.next_ticket()
    }

    /// Whether the disk needs nothing at the end of a step but its write.
    pub fn is_routine(&self) -> bool {
        let is_well = self.is_serving() && !self.is_full() && !self.are_writes_hung;
        (is_well || self.working().is_none()) && !self.writes.are_held()
    }

    pub fn copy(&self) -> &MetadataCopy {
        &self.writes.metadata_copy
    }

    pub fn copy_mut(&mut self) -> &mut MetadataCopy {
        &mut self.writes.metadata_copy
    }

    pub fn reads(&mut self) -> &mut Reads {
        &mut self.reads
    }

    /// The bytes that wait for the disk, if it is stalled and completes no step of a write at all.
    pub fn hung_bytes(&self) -> usize {
        if self.are_writes_hung { self.writes.unsynced_bytes() } else { 0 }
    }

    pub fn are_reads_hung(&self, view: &View) -> bool {
        let timeout = view.config.settings.stall_timeout;
        let long = TIMEOUTS_PER_READ_WHILE_WRITING * timeout;
        let is_writing = [&self.health, &self.save_health]
            .iter()
            .any(|it| it.has_written_within(long, view.now()));
        self.reads.silence() > if is_writing { long } else { TIMEOUTS_PER_READ * timeout }
    }

    /// Tells `fsynced` of each replica in the writes up to `ticket`.
    pub fn take_durable(&mut self, ticket: Ticket, now: Instant, fsynced: impl FnMut(ReplicaId)) {
        let waited = self.writes.backlog(now);
        let bytes = self.writes.take_durable(ticket, now, fsynced);
        self.health.finished(bytes, waited, now);
    }

    /// Records what a completion says about the disk itself, and answers the read that it ends.
    /// Returns the completion if it may concern the replicas.
    pub fn take_completion(&mut self, env: &mut Env, completion: Completion) -> Option<Completion> {
        let mut finish_read = |id, result: Result<Outcome, ReadError>| {
            self.reads.finish(env.out, id, result);
            None
        };
        match completion {
            Completion::Read { id, result } => return finish_read(id, result.map(Outcome::Read)),
            Completion::FoundTime { id, result } => {
                return finish_read(id, result.map(Outcome::FoundTime));
            }
            Completion::ReadHeaders { id, result } => {
                return finish_read(id, result.map(Outcome::ReadHeaders));
            }
            Completion::ReadPage { id, result } => {
                return finish_read(id, result.map(Outcome::ReadPage));
            }
            Completion::Searching => self.reads.note_progress(),
            Completion::Durable { position, .. } => self.position = position,
            Completion::Ticked(period) => {
                (self.tick_period, self.quiet_for) = (period, Duration::ZERO)
            }
            Completion::Prepared | Completion::CatchingUp => {
                let now = env.view.now();
                self.health.prepared(self.writes.backlog(now), now);
            }
            Completion::Usage { total_bytes, free_bytes, journal_bytes, .. } => {
                self.journal_bytes = journal_bytes;
                (self.total_bytes, self.free_bytes) = (total_bytes, free_bytes);
            }
            Completion::Metadata(outcome) => {
                let now = env.view.now();
                match outcome {
                    MetadataOutcome::Saved(_) => {
                        self.save_health.finished(0, self.copy().backlog(now), now)
                    }
                    MetadataOutcome::NoSpace => {}
                    MetadataOutcome::Gone | MetadataOutcome::Corrupt => tracing::warn!(
                        path = self.path,
                        "found corruption in the copy of the metadata; rewriting it"
                    ),
                }
                self.copy_mut().take_outcome(outcome, now);
            }
            Completion::Scrubbing(progress) => self.scrub = progress,
            Completion::Credit(bytes) => self.credit.granted_bytes = bytes,
            Completion::Full(is_full) => {
                let status = if is_full { "a disk is full" } else { "a disk has free space again" };
                tracing::warn!(path = self.path, "{status}");
                self.is_full = is_full;
                self.writes.restart_clock(env.view.now());
                env.controller.request_heartbeat();
            }
            _ => {}
        }
        Some(completion)
    }

    /// Watches for a stall, `elapsed` later on the overload detector's clock. A full disk's writes are not
    /// watched, since they may wait for free space.
    pub fn tick(&mut self, env: &mut Env, elapsed: Duration) {
        self.reads.tick(elapsed);
        let Some(id) = self.working() else { return };
        self.is_marked = env.view.cluster.is_slow(env.view.config.id, id);
        self.quiet_for += elapsed;
        // The clock is slowed, since a longer timeout would make a disk that hangs seem to recover at its mark.
        let elapsed = if self.is_marked { elapsed / TIMEOUTS_IF_MARKED } else { elapsed };
        let (now, timeout) = (env.view.now(), env.view.config.settings.stall_timeout);
        self.last_shortage.take_if(|at| now - *at > SHORTAGE_AFTERMATH);
        let (backlog, reads_hang) = (self.writes.backlog(now), self.are_reads_hung(env.view));
        let writes_hang = !self.is_full && self.health.spend(elapsed, backlog, timeout);
        let saves_hang =
            !self.is_full && self.save_health.spend(elapsed, self.copy().backlog(now), timeout);
        let maintenance_hangs =
            self.quiet_for.saturating_sub(self.tick_period) > TIMEOUTS_PER_MAINTENANCE * timeout;
        self.are_writes_hung = writes_hang
            && backlog > 2 * timeout
            && !self.health.has_written_within(2 * timeout, now);
        if self.health.update(writes_hang || saves_hang || reads_hang || maintenance_hangs, now) {
            let status = match self.health.is_stalled() {
                true if self.is_starved() => "is waiting for file descriptors or memory",
                true => "has stalled",
                false => "is no longer stalled",
            };
            let silence = self.health.silence(backlog, now);
            tracing::warn!(
                path = self.path,
                ?silence,
                ?backlog,
                reads_hang,
                saves_hang,
                maintenance_hangs,
                "a disk {status}"
            );
            env.controller.request_heartbeat();
        }
        if reads_hang {
            self.reads.abandon(env.out);
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{Now, Timestamp};
    use hawser_storage::Change;

    use super::*;
    use crate::clock::TICK;
    use crate::fixtures::shared;

    #[test]
    fn a_group_commits_time_includes_the_maintenance_that_it_waits_for() {
        let (mut disk, mut shared) = (Disk::new(String::new(), Nonce::default(), true), shared());
        let start = shared.view.now();
        disk.writes.stage(Change::Delete { replica_id: ReplicaId::new(1) });
        let witness = shared.view.cluster.witness().unwrap();
        disk.writes.hold_staged(witness);
        disk.writes.release(witness.position, start);

        for instant in (1..=10).map(|ticks| start + TICK * ticks) {
            shared.view.clock.advance(Now { instant, wall: Timestamp::new(0) });
            disk.take_completion(&mut shared.env(), Completion::CatchingUp);
        }

        assert_eq!(disk.health.times(TICK * 10, shared.view.now()), [TICK * 10, TICK]);
    }
}
