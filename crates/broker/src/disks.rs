//! The state of each of the broker's disks (Kafka's log directories), from opening to failure.
//!
//! A *disk session* lasts from one opening of a disk until that disk fails or is closed.
//!
//! # Invariant
//!
//! Nothing is written to a disk, and none of its replicas is used, until the metadata shows its
//! current session as attached. By then the controller has decided how far the disk's contents can
//! be trusted. A failed disk takes its own replicas offline, and nothing else.
//!
//! Most steps only stage batches and take fsyncs, and cost nothing for the disks that they leave alone.
//! Whatever else may change a disk drops the [`Routine`], and the end of that step looks at all of them.

mod copies;
mod credit;
mod disk;
mod final_commits;
mod health;
mod reads;
mod writes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::metadata::{self, Cluster, DiskState, Position, Witness};
use hawser_model::{DiskId, Instant, Offset, Timestamp};
use hawser_protocol::peer::control::{DiskReport, Heartbeat, WitnessReport};
use hawser_protocol::peer::pull::BacklogReport;
use hawser_storage::{Command, FetchPart, Priority, ReadError, Ticket, TimeQuery, WorkQueue};

use crate::clock::Every;
use crate::env::Env;
use crate::event::{ConnectionId, DiskSlot, Effect, RequestId};
use crate::metadata_copy::FoundCopy;
use crate::outbox::Outbox;
use crate::replicas::Hosted;
use crate::view::View;
use crate::waiter::{Outcome, Waiter};
use copies::Copies;
pub use disk::Disk;
use disk::Stage;
use final_commits::FinalCommits;
pub use writes::Staged;

const TELL_TIME_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Disks {
    disks: BTreeMap<DiskSlot, Disk>,
    /// Commands that are submitted after this step's writes.
    commands: Vec<(DiskSlot, Command)>,
    /// The commands that go ahead of this step's writes.
    first_commands: Vec<(DiskSlot, Command)>,
    time_telling: Every,
    /// The cluster time up to which ages were counted in the last step.
    earliest: Timestamp,
    final_commits: FinalCommits,
    copies: Copies,
    routine: Option<Routine>,
    /// The disks that have been given changes since the last submission, perhaps repeatedly.
    staged_on: Vec<DiskSlot>,
}

/// What holds of the disks for as long as they are only written to.
struct Routine {
    /// The ticket that each working disk's next write will have, by ascending slot.
    tickets: Vec<(DiskSlot, Ticket)>,
    /// The disks that [block others](Disks::blocks_others).
    hung: Vec<DiskSlot>,
    /// The position up to which writes may go to their disks. `None` until a step has ended with every
    /// disk well, and with no command waiting.
    stored: Option<Position>,
}

/// What to read from a range of committed offsets.
#[derive(Clone, Copy)]
pub enum Query {
    /// Batches, starting with the one that contains the range's first offset.
    Batches {
        max_bytes: u32,
        priority: Priority,
    },
    /// The same for a consumer, whose requests take turns with those of other connections. All the
    /// reads of a request on this disk share `disk_bytes`, and some may be passed over.
    Fetch {
        max_bytes: u32,
        request: RequestId,
        disk_bytes: u32,
    },
    /// The same for a share group, which waits for no request. From the object store it gets the aborted
    /// transactions too, as a consumer does.
    Deliveries {
        max_bytes: u32,
    },
    Headers(Priority),
    Time(TimeQuery),
}

impl Disks {
    pub fn all(&self) -> impl Iterator<Item = &Disk> {
        self.disks.values()
    }

    /// `None` if the disk has failed. Its threads may still send events after that.
    pub fn live(&mut self, slot: DiskSlot) -> Option<&mut Disk> {
        self.stir().get_mut(&slot).filter(|disk| !disk.has_failed())
    }

    /// The disks, for any change.
    fn stir(&mut self) -> &mut BTreeMap<DiskSlot, Disk> {
        self.routine = None;
        &mut self.disks
    }

    /// Like [`Self::live`], for a completion that says only what is durable or how much credit there is.
    pub fn live_for_routine(&mut self, slot: DiskSlot) -> Option<&mut Disk> {
        self.routine.take_if(|it| it.stored.is_none());
        self.disks.get_mut(&slot).filter(|disk| !disk.has_failed())
    }

    /// Empties `more`, whose changes must have been taken for the disk's next ticket.
    pub fn stage_all(&mut self, slot: DiskSlot, more: &mut Staged) {
        self.disks
            .get_mut(&slot)
            .expect("a disk is announced before it is used")
            .writes()
            .stage_all(more);
        self.staged_on.push(slot);
    }

    pub fn get(&self, slot: DiskSlot) -> &Disk {
        &self.disks[&slot]
    }

    pub fn get_mut(&mut self, slot: DiskSlot) -> &mut Disk {
        self.stir().get_mut(&slot).expect("a disk is announced before it is used")
    }

    pub fn working(&self) -> impl Iterator<Item = (DiskSlot, DiskId)> {
        self.disks.iter().filter_map(|(&slot, disk)| Some((slot, disk.working()?)))
    }

    /// Whether the writes that wait for a hung disk crowd the other disks' out of the admission window.
    /// Short of that they go on waiting, since an error makes some clients fail, or write twice.
    pub fn blocks_others(&self, disk: &Disk) -> bool {
        /// Half of the narrowest window, by default.
        const CROWDING_BYTES: usize = 1 << 20;
        disk.hung_bytes() > CROWDING_BYTES && self.disks.values().any(Disk::is_serving)
    }

    /// The ticket that each working disk's next write will have, by ascending slot, and the disks that
    /// [block others](Self::blocks_others).
    pub fn outlook(&mut self) -> (&[(DiskSlot, Ticket)], &[DiskSlot]) {
        let routine = self.routine();
        (&routine.tickets, &routine.hung)
    }

    fn routine(&mut self) -> &mut Routine {
        let routine = self.routine.take().unwrap_or_else(|| {
            let working = self.disks.iter().filter(|(_, disk)| disk.working().is_some());
            let hung = self.disks.iter().filter(|(_, disk)| self.blocks_others(disk));
            Routine {
                tickets: working.map(|(&slot, disk)| (slot, disk.next_ticket())).collect(),
                hung: hung.map(|(&slot, _)| slot).collect(),
                stored: None,
            }
        });
        self.routine.insert(routine)
    }

    pub fn slot_of(&self, id: DiskId) -> Option<DiskSlot> {
        self.working().find(|&(_, working)| working == id).map(|(slot, _)| slot)
    }

    /// Whether every disk is either working or has failed.
    pub fn are_settled(&self) -> bool {
        self.all().all(|disk| matches!(disk.stage(), Stage::Working | Stage::Failed { .. }))
    }

    /// Whether every write is durable, and the controller has the final commits of each disk that
    /// failed instead. Those would be lost with the process.
    pub fn are_closed(&self) -> bool {
        self.all().all(Disk::is_fsynced) && self.final_commits.are_delivered()
    }

    /// What the disks of a broker that has not registered have seen.
    pub fn witness_report(&self) -> WitnessReport {
        let seen = self.all().filter_map(|disk| disk.found()?.witness).max_by_key(|it| it.position);
        let is_opening = |disk: &Disk| matches!(disk.stage(), Stage::Opening);
        match self.all().any(is_opening) {
            true => WitnessReport::Opening(seen),
            false => WitnessReport::Seen(seen),
        }
    }

    /// The latest copy of the metadata that `cluster` does not include, among the disks that are not
    /// attached yet.
    pub fn metadata_beyond(&self, cluster: &Cluster) -> Option<&FoundCopy> {
        let copies = self.all().filter_map(|disk| disk.found()?.metadata.as_ref());
        let beyond = copies.filter(|it| !cluster.descends_from(it.witness().position));
        beyond.max_by_key(|it| it.witness().position)
    }

    /// The latest metadata that has been fsynced in each of the broker's copies that works.
    pub fn stored_metadata(&self) -> Option<Witness> {
        self.copies.stored()
    }

    /// Notes a change of the metadata, for the copies. `None` if it was replaced as a whole.
    pub fn follow_metadata(&mut self, delta: Option<&Bytes>) {
        self.stir().values_mut().for_each(|disk| disk.copy_mut().follow(delta));
    }

    /// Has the copies saved at once. If `holds_writes`, all later writes wait for that.
    pub fn save_metadata(&mut self, cluster: &Cluster, holds_writes: bool) {
        self.stir();
        self.copies.save(cluster, holds_writes);
    }

    /// The worst backlog and group commit time among the disks.
    pub fn backlog_report(&self, now: Instant) -> BacklogReport {
        let times = self.all().filter_map(|disk| disk.commit_and_step_time(now));
        let slowest = |[a, b]: [Duration; 2], [c, d]: [Duration; 2]| [a.max(c), b.max(d)];
        let [group_commit_time, step_time] = times.fold(Default::default(), slowest);
        BacklogReport { group_commit_time, step_time: Some(step_time) }
    }

    pub fn add_to_heartbeat(&mut self, view: &View, heartbeat: &mut Heartbeat) {
        for disk in self.all() {
            let found = disk.found().filter(|found| !found.is_foreign_to(&view.cluster));
            let arrival = found.map(|found| found.arrival(disk.path().to_owned(), disk.session()));
            heartbeat.opened_disks.extend(arrival);
            let is_known =
                |own: &metadata::Broker| own.disks.values().any(|it| it.path == disk.path());
            if matches!(disk.stage(), Stage::Failed { was_attached: false })
                && (disk.is_configured()
                    || view.cluster.broker(view.config.id).is_some_and(is_known))
            {
                heartbeat.unreadable.push(disk.path().to_owned());
            }
            if matches!(disk.stage(), Stage::Opening) && disk.is_configured() {
                heartbeat.opening.push(disk.path().to_owned());
            }
        }
        heartbeat.disks = self.reports(view.registered());
        heartbeat.final_commits = self.final_commits.still_due(view.cluster.broker(view.config.id));
    }

    /// The state of each disk, for a heartbeat. A failed session that a new one has replaced is
    /// still reported for as long as the metadata shows it in use, since the first report may have
    /// been lost.
    fn reports(&self, own: Option<&metadata::Broker>) -> Vec<DiskReport> {
        let given_up = own.into_iter().flat_map(|own| &own.disks).filter(|(_, known)| {
            known.state.is_in_use()
                && self.disks.values().all(|disk| disk.session() != known.disk_session)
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

    pub fn begin_opening(&mut self, slot: DiskSlot, disk: Disk) {
        self.stir().retain(|_, old| old.path() != disk.path() || !old.has_failed());
        self.disks.insert(slot, disk);
    }

    /// The open disks that the metadata now shows as attached. An error means that the broker must
    /// exit.
    pub fn attachable(&self, view: &View) -> Result<Vec<DiskSlot>, String> {
        let (Some(own), mut attachable) = (view.registered(), Vec::new()) else {
            return Ok(Vec::new());
        };
        for (&slot, disk) in &self.disks {
            let Some(found) = disk.found() else { continue };
            let is_attached =
                own.disks.get(&found.disk).is_some_and(|it| it.disk_session == disk.session());
            if found.is_foreign_to(&view.cluster) || is_attached && found.is_ahead_of(&view.cluster)
            {
                return Err(format!(
                    "{} has seen metadata that the controllers lack: their disks were lost or \
                     restored from older images. Start this broker again, and follow `hawser status`",
                    disk.path()
                ));
            }
            attachable.extend(is_attached.then_some(slot));
        }
        Ok(attachable)
    }

    pub fn fail(&mut self, out: &mut Outbox, slot: DiskSlot) {
        let commits = self.get_mut(slot).fail(out);
        self.final_commits.keep(self.get(slot).session(), commits);
    }

    pub fn command(&mut self, slot: DiskSlot, command: Command) {
        self.commands.push((slot, command));
    }

    /// Gives a command ahead of all that this step writes.
    pub fn command_first(&mut self, slot: DiskSlot, command: Command) {
        self.first_commands.push((slot, command));
    }

    /// Reads from a replica's log. The wait ends with the outcome that goes with the query, or with
    /// `Outcome::ReadFailed`.
    pub fn read(
        &mut self,
        env: &mut Env,
        hosted: Option<&Hosted>,
        range: Range<Offset>,
        query: Query,
        waiter: Waiter,
    ) {
        let (hosted, range) = match self.readable(env.view, hosted, range) {
            Ok(readable) => readable,
            Err(error) => return env.out.wake(waiter, Outcome::ReadFailed(error)),
        };
        let (reads, replica_id) = (self.get_mut(hosted.slot).reads(), hosted.replica.id);
        let command = match query {
            Query::Fetch { max_bytes, request, disk_bytes } => {
                let part = |id| FetchPart { id, replica_id, range, max_bytes };
                return reads.hold(request, disk_bytes, waiter, part);
            }
            Query::Batches { max_bytes, priority } => {
                Command::Read { id: reads.begin(waiter), replica_id, range, max_bytes, priority }
            }
            Query::Deliveries { max_bytes } => {
                let priority = Priority::Client;
                Command::Read { id: reads.begin(waiter), replica_id, range, max_bytes, priority }
            }
            Query::Headers(priority) => {
                Command::ReadHeaders { id: reads.begin(waiter), replica_id, range, priority }
            }
            Query::Time(query) => {
                Command::FindTime { id: reads.begin(waiter), replica_id, range, query }
            }
        };
        self.command(hosted.slot, command);
    }

    pub fn withdraw_reads(&mut self, out: &mut Outbox, connection: ConnectionId) {
        self.stir().values_mut().for_each(|disk| disk.reads().withdraw(out, connection));
    }

    /// The wait ends with `Outcome::ReadPage` or `Outcome::ReadFailed`.
    pub fn read_page(&mut self, env: &mut Env, hosted: &Hosted, number: u32, waiter: Waiter) {
        if self.get(hosted.slot).are_reads_hung(env.view) {
            return env.out.wake(waiter, Outcome::ReadFailed(ReadError::Missing));
        }
        let (id, replica_id) = (self.get_mut(hosted.slot).reads().begin(waiter), hosted.replica.id);
        self.command(hosted.slot, Command::ReadPage { id, replica_id, number });
    }

    /// The part of the range that the replica's disk can be asked for.
    pub fn readable<'a>(
        &self,
        view: &View,
        hosted: Option<&'a Hosted>,
        range: Range<Offset>,
    ) -> Result<(&'a Hosted, Range<Offset>), ReadError> {
        let hosted = hosted.filter(|it| range.start >= it.replica.log.start());
        let hosted = hosted.ok_or(ReadError::Gone)?;
        let range = range.start..range.end.min(hosted.replica.log.stored_end());
        if range.is_empty() || self.get(hosted.slot).are_reads_hung(view) {
            return Err(ReadError::Missing);
        }
        Ok((hosted, range))
    }

    /// Watches for stalls, and sends the disks the cluster time, by which they measure the age of
    /// segments.
    pub fn tick(&mut self, env: &mut Env, elapsed: Duration) {
        let now = env.view.clock.cluster_now();
        self.stir();
        let tells_time = self.time_telling.is_due(TELL_TIME_EVERY, now.instant);
        for (&slot, disk) in &mut self.disks {
            if tells_time && disk.working().is_some() {
                self.commands.push((slot, Command::SetTime(now)));
            }
            disk.tick(env, elapsed);
        }
    }

    /// Gives each disk one write with all that the step has staged, and then its other commands. Those
    /// stay behind a write that waits for the copy of the metadata, except for reads.
    pub fn submit(&mut self, env: &mut Env) {
        self.tell_of_a_time_set_back(env.view);
        let has_commands = !self.commands.is_empty() || !self.first_commands.is_empty();
        match self.routine.as_ref().and_then(|it| it.stored) {
            Some(stored) if !has_commands => self.submit_writes(env, stored),
            _ => self.submit_all(env),
        }
        self.staged_on.clear();
        self.disks.values_mut().for_each(|disk| disk.credit.end_step());
    }

    fn submit_writes(&mut self, env: &mut Env, stored: Position) {
        let tickets =
            &mut self.routine.as_mut().expect("only a routine step has just writes").tickets;
        for &slot in &self.staged_on {
            let disk = self.disks.get_mut(&slot).expect("a disk is announced before it is used");
            release_write(env, slot, disk, &self.copies, stored);
            assert!(!disk.writes().are_held(), "the metadata has changed in a routine step");
            let place = tickets.partition_point(|it| it.0 < slot);
            tickets[place] = (slot, disk.next_ticket());
        }
    }

    fn submit_all(&mut self, env: &mut Env) {
        let level = env.view.cluster.feature_level();
        for (&slot, disk) in self.disks.iter_mut().filter(|(_, disk)| disk.working().is_some()) {
            if disk.writes().is_new_level(level) {
                env.out.push(Effect::Disk { slot, command: Command::SetLevel(level) });
            }
        }
        let stored = self.copies.review(env, &mut self.disks);
        for (slot, command) in std::mem::take(&mut self.first_commands) {
            self.give(env.out, slot, command);
        }
        for (&slot, disk) in self.disks.iter_mut().filter(|(_, disk)| disk.working().is_some()) {
            release_write(env, slot, disk, &self.copies, stored);
            while let Some(read) = disk.reads().release() {
                self.commands.push((slot, read));
            }
        }
        for (slot, command) in std::mem::take(&mut self.commands) {
            self.give(env.out, slot, command);
        }
        let is_stored = self.copies.witness().is_some_and(|it| it.position <= stored);
        let is_routine = is_stored && self.all().all(Disk::is_routine);
        self.routine = None;
        if is_routine {
            self.routine().stored = Some(stored);
        }
    }

    /// By the time that a disk was last told, batches with the new stamps would look old at once.
    fn tell_of_a_time_set_back(&mut self, view: &View) {
        let now = view.clock.cluster_now();
        if now.earliest < std::mem::replace(&mut self.earliest, now.earliest) {
            self.commands.retain(|(_, command)| !matches!(command, Command::SetTime(_)));
            let working = self.disks.iter().filter(|(_, disk)| disk.working().is_some());
            self.first_commands.extend(working.map(|(&slot, _)| (slot, Command::SetTime(now))));
        }
    }

    fn give(&mut self, out: &mut Outbox, slot: DiskSlot, command: Command) {
        let is_ordered = command.work_queue() != Some(WorkQueue::Reads);
        match self.disks.get_mut(&slot).filter(|it| it.working().is_some()).map(Disk::writes) {
            Some(writes) if is_ordered && writes.are_held() => writes.hold(command),
            _ => out.push(Effect::Disk { slot, command }),
        }
    }
}

/// Ends a step on one disk, which is given what no longer waits for the copy of the metadata.
fn release_write(
    env: &mut Env,
    slot: DiskSlot,
    disk: &mut Disk,
    copies: &Copies,
    stored: Position,
) {
    disk.writes().hold_staged(copies.witness().expect("the metadata has attached the disk"));
    while let Some(command) = disk.writes().release(stored, env.view.now()) {
        env.out.push(Effect::Disk { slot, command });
    }
}
