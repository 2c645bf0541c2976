//! Opens a broker's disks and runs their work queues: the [journals] on threads that they share, and
//! each other queue on a thread of its own.
//!
//! # Invariant
//!
//! Only the threads of work queues ever wait for a disk. A disk's `Opening` event reaches the broker before
//! its `Opened` or `Unreadable` event, and those come before any of its completions. No two sessions
//! that have not failed are of disks with the same id. A disk that is too full to be opened is
//! `Unreadable` once, so that the broker does not wait for it, and `Opening` again once it is open.

pub mod folders;
pub mod fstab;
mod journals;
pub mod mounts;
pub mod pressure;
mod roster;

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_broker::{DiskEvent, DiskSlot, Event, RecoveredDisk, Settings};
use hawser_model::{DiskId, Nonce, Now};
use hawser_storage::fs::RetryingFileSystem;
use hawser_storage::pacer::{Cores, Device};
use hawser_storage::{
    Command, Completion, Disk, OpenError, Options, Owner, WorkQueue, check_owner,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::folders::Folders;
use self::journals::{Journal, Journals};
use self::roster::Visit;
use crate::api::{DiskHealth, DiskPhase};
use crate::config::Config;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::pace::{Seat, Timetable};
use crate::{clock, process, shortage, threads};

/// A look at a path that has taken this long, and is overtaken by a later one, hangs in another folder.
const LOOK_HANGS_AFTER: Duration = Duration::from_secs(2);
static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
const REPLACED: &str = "another disk has taken its path";

pub struct Disks {
    owner: Owner,
    configured: Vec<PathBuf>,
    options: Options,
    settings: Settings,
    pub journals: Arc<Journals>,
    folders: Arc<Folders>,
    events: Mailbox<Event>,
    metrics: Arc<Metrics>,
    /// By the number of their file system. Disks that are folders of one share its schedule.
    devices: Mutex<BTreeMap<u64, Device>>,
    pub cores: Cores,
    /// Every disk session so far, indexed by [`DiskSlot`].
    sessions: Mutex<Vec<DiskSession>>,
}

/// One use of a disk, from when it is opened until it fails or the process ends.
struct DiskSession {
    path: PathBuf,
    phase: DiskPhase,
    /// It was too full to be opened. It counts as failed, but its thread keeps trying.
    awaits_space: bool,
    /// `None` until its label has been read.
    id: Option<DiskId>,
    /// The disk's I/O threads own it, so that a failed disk releases its folder once they have
    /// ended.
    disk: Weak<Disk>,
    /// Of the folder that its path led to when it was opened.
    identity: Option<(u64, u64)>,
    /// `None` once the first attempt to open it has returned.
    opening: Option<Opening>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Opening {
    LookingSince(Instant),
    /// With the identity of the folder, if there was one.
    Looked(Option<(u64, u64)>),
    /// Its path has come to lead elsewhere. It begins no recovery, and its outcome is dropped.
    Abandoned,
}

impl DiskSession {
    fn is_over(&self) -> bool {
        matches!(self.phase, DiskPhase::Failed(_)) && !self.awaits_space
    }
}

/// A disk whose threads have not been started yet.
struct OpenedDisk {
    disk: Arc<Disk>,
    found: RecoveredDisk,
    folder: Arc<RetryingFileSystem>,
}

/// Tells whether a disk could be opened.
pub type Outcome = oneshot::Receiver<Result<(), OpenError>>;

impl Disks {
    pub fn new(
        owner: Owner,
        config: &Config,
        timetable: Timetable,
        folders: Arc<Folders>,
        events: Mailbox<Event>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let (options, settings) = (config.storage.clone(), config.broker.clone());
        Arc::new(Self {
            owner,
            configured: config.disks.clone(),
            options,
            settings,
            journals: Journals::new(timetable),
            folders,
            events,
            metrics,
            devices: Mutex::default(),
            cores: Cores::default(),
            sessions: Mutex::default(),
        })
    }

    /// Begins to open a disk.
    pub fn open(self: &Arc<Self>, path: &Path) -> Result<Outcome> {
        let mut sessions = self.sessions.lock();
        let latest = sessions.iter().rfind(|session| session.path == path);
        let awaits_space = latest.is_some_and(|session| session.awaits_space);
        ensure!(!awaits_space, "{} is full, and opens by itself once it has space", path.display());
        let is_free = latest.is_none_or(DiskSession::is_over);
        ensure!(is_free, "{} is open already, and has not failed", path.display());
        let is_reopening = latest.is_some();
        let slot = DiskSlot(sessions.len().try_into()?);
        sessions.push(DiskSession {
            path: path.into(),
            phase: DiskPhase::Recovering,
            awaits_space: false,
            id: None,
            disk: Weak::new(),
            identity: None,
            opening: Some(Opening::LookingSince(Instant::now())),
        });
        drop(sessions);

        self.announce(slot, path);
        let (disks, path, (sender, outcome)) =
            (Arc::clone(self), path.to_owned(), oneshot::channel());
        let started = threads::spawn_small(format!("open-{}", slot.0), move || {
            let looked = Opening::Looked(identity_at(&path));
            if let Some(opening @ Opening::LookingSince(_)) =
                &mut disks.sessions.lock()[slot.0 as usize].opening
            {
                *opening = looked;
            }
            let released = if is_reopening { disks.folders.await_release(&path) } else { Ok(()) };
            let opened = released.and_then(|()| disks.try_to_open(slot, &path));
            if disks.sessions.lock()[slot.0 as usize].opening.take() == Some(Opening::Abandoned) {
                return drop(sender.send(Err(OpenError::Failed(REPLACED.into()))));
            }
            let opened = opened.map(|opened| disks.start(slot, &path, opened));
            let is_full = matches!(opened, Err(OpenError::Full(_)));
            disks.sessions.lock()[slot.0 as usize].awaits_space = is_full;
            if let Err(error) = &opened {
                disks.give_up(slot, error.to_string());
            }
            // The caller may have stopped waiting for the outcome.
            let _ = sender.send(opened);
            if is_full {
                disks.open_once_it_has_space(slot, &path);
            }
        });
        started.inspect_err(|error| self.give_up(slot, error.to_string())).map(|()| outcome)
    }

    /// Gives up the disk that was opened at this path, if that now leads to another folder. Its own
    /// threads would notice that, unless they hang.
    pub async fn drop_if_replaced(self: &Arc<Self>, path: &Path) -> Result<()> {
        let ((sender, found), own_path) = (oneshot::channel(), path.to_owned());
        threads::spawn_small("look".into(), move || _ = sender.send(identity_at(&own_path)))?;
        let identity = found.await?;
        identity.into_iter().for_each(|it| self.abandon_opening_elsewhere(path, it));
        let mut sessions = self.sessions.lock();
        let was_open = |it: &DiskSession| it.path == path && it.identity.is_some();
        let Some(index) = sessions.iter().rposition(was_open) else { return Ok(()) };
        let is_replaced =
            sessions[index].identity.zip(identity).is_some_and(|(old, new)| old != new);
        let Some(disk) = sessions[index].disk.upgrade().filter(|_| is_replaced) else {
            return Ok(());
        };
        sessions[index].identity = None;
        drop(sessions);
        if disk.fail() {
            let (slot, reason) = (DiskSlot(index.try_into()?), REPLACED);
            self.report(slot, DiskEvent::Completed(Completion::Failed { reason: reason.into() }));
            self.note_failure(slot, reason);
        }
        self.folders.renew(path);
        Ok(())
    }

    /// Gives up the opening that is under way at this path, if it is of another folder than this one.
    fn abandon_opening_elsewhere(&self, path: &Path, identity: (u64, u64)) {
        let is_elsewhere = |it: &DiskSession| match it.opening {
            Some(Opening::LookingSince(since)) => since.elapsed() >= LOOK_HANGS_AFTER,
            Some(Opening::Looked(old)) => old.is_some_and(|old| old != identity),
            Some(Opening::Abandoned) | None => false,
        };
        let mut sessions = self.sessions.lock();
        let found = (0..).zip(&mut *sessions).find(|(_, it)| it.path == path && is_elsewhere(it));
        let Some((slot, session)) = found else { return };
        session.opening = Some(Opening::Abandoned);
        drop(sessions);
        self.folders.renew(path);
        self.give_up(DiskSlot(slot), REPLACED.into());
    }

    /// Queues a command for a disk. A command for a failed disk is dropped.
    pub fn submit(&self, slot: DiskSlot, command: Command) {
        let disk = self.sessions.lock()[slot.0 as usize].disk.upgrade();
        if let Some(disk) = disk {
            disk.submit(command);
        }
    }

    /// The state of each path's latest disk session.
    pub fn health(&self) -> Vec<DiskHealth> {
        let mut disks: Vec<DiskHealth> = Vec::new();
        for DiskSession { path, phase, .. } in self.sessions.lock().iter() {
            match disks.iter_mut().find(|disk| disk.path == *path) {
                Some(disk) => disk.state = phase.clone(),
                None => disks.push(DiskHealth { path: path.clone(), state: phase.clone() }),
            }
        }
        disks
    }

    fn announce(&self, slot: DiskSlot, path: &Path) {
        let disk_session = Nonce::new(rand::random());
        let is_configured = self.configured.iter().any(|it| it == path);
        let path = path.display().to_string();
        self.report(slot, DiskEvent::Opening { path, disk_session, is_configured });
    }

    fn open_once_it_has_space(self: &Arc<Self>, slot: DiskSlot, path: &Path) {
        tracing::warn!(?path, "a disk is too full to be opened; it waits for free space");
        let outcome = loop {
            std::thread::sleep(shortage::REOPENING_INTERVAL);
            match self.try_to_open(slot, path) {
                Err(OpenError::Full(_)) => {}
                outcome => break outcome,
            }
        };
        self.announce(slot, path);
        match outcome {
            Ok(opened) => self.start(slot, path, opened),
            Err(error) => {
                self.give_up(slot, error.to_string());
                self.sessions.lock()[slot.0 as usize].awaits_space = false;
            }
        }
    }

    fn try_to_open(&self, slot: DiskSlot, path: &Path) -> Result<OpenedDisk, OpenError> {
        loop {
            let events = self.events.clone();
            let report = move || events.send(Event::Disk { slot, event: DiskEvent::Shortage });
            let folder = self.folders.for_use(path, "use a disk", report.clone())?;
            match process::contain_panic(|| self.recover(slot, &folder))? {
                Err(error) if folder.was_interrupted() => shortage::wait_to_reopen(&error),
                recovered => {
                    let (disk, found) = recovered?;
                    let disk = disk.on_device(self.device_under(path));
                    let disk = Arc::new(disk.waking(WorkQueue::Journal, self.journals.waker(slot)));
                    return Ok(OpenedDisk { disk, found, folder });
                }
            }
            report();
        }
    }

    /// A disk in memory has no path that can be looked up, and is a device by itself.
    fn device_under(&self, path: &Path) -> Device {
        let new = || Device::beside(self.cores.clone());
        let shared = |number| self.devices.lock().entry(number).or_insert_with(new).clone();
        path.metadata().map_or_else(|_| new(), |it| shared(it.dev()))
    }

    fn start(self: &Arc<Self>, slot: DiskSlot, path: &Path, opened: OpenedDisk) {
        let OpenedDisk { disk, found, folder } = opened;
        let identity = identity_at(path);
        let mut sessions = self.sessions.lock();
        let session = &mut sessions[slot.0 as usize];
        session.identity = identity;
        (session.phase, session.disk) = (DiskPhase::Open, Arc::downgrade(&disk));
        session.awaits_space = false;
        drop(sessions);
        self.seat_journals();
        self.report(slot, DiskEvent::Opened(Box::new(found)));
        for kind in WorkQueue::ALL {
            let (disks, disk, folder) = (Arc::clone(self), Arc::clone(&disk), Arc::clone(&folder));
            let (path, failure) = (path.to_owned(), OnceLock::new());
            let queue = Arc::new(Queue { disks, slot, path, disk, folder, kind, failure });
            let name = format!("{kind:?}-{}", slot.0).to_lowercase();
            threads::spawn_when_possible(&name, move || queue.run());
        }
    }

    fn recover(
        &self,
        slot: DiskSlot,
        folder: &Arc<RetryingFileSystem>,
    ) -> Result<(Disk, RecoveredDisk), OpenError> {
        let id = check_owner(folder.clone(), &self.owner)?;
        let id = id.unwrap_or_else(|| DiskId::new(rand::random()));
        self.reserve_id(slot, id)?;
        let (disk, recovered) =
            Disk::open(folder.clone(), &self.owner, id, self.options.clone(), clock::now())?;
        if recovered.disk != id {
            return Err(OpenError::Failed(
                "another disk took its place while it was opened".into(),
            ));
        }
        Ok((disk, RecoveredDisk::new(recovered, &self.settings)?))
    }

    fn reserve_id(&self, slot: DiskSlot, id: DiskId) -> Result<(), OpenError> {
        let mut sessions = self.sessions.lock();
        if sessions[slot.0 as usize].opening == Some(Opening::Abandoned) {
            return Err(OpenError::Failed(REPLACED.into()));
        }
        sessions[slot.0 as usize].id = None;
        let mut live = sessions.iter().filter(|it| !it.is_over());
        if let Some(twin) = live.find(|it| it.id == Some(id)) {
            return Err(OpenError::Refused(folders::is_a_copy_of(&twin.path)));
        }
        // Reached by another mount, it could still take a write that has hung.
        let is_held = |it: &DiskSession| it.disk.strong_count() > 0 || it.opening.is_some();
        if sessions.iter().any(|it| it.id == Some(id) && is_held(it)) {
            return Err(OpenError::Refused(folders::STILL_HELD.into()));
        }
        sessions[slot.0 as usize].id = Some(id);
        Ok(())
    }

    /// Places each open disk among those of its file system. One in memory has none, and sits alone.
    fn seat_journals(&self) {
        let sessions = self.sessions.lock();
        let device =
            |it: &DiskSession| it.identity.filter(|_| it.phase == DiskPhase::Open).map(|it| it.0);
        let disks_per_core = sessions.iter().filter_map(device).count() as f64 / *CORES as f64;
        let open = (0..).zip(&*sessions).filter(|(_, it)| it.phase == DiskPhase::Open);
        let seats = open.map(|(slot, own)| {
            let shares = |it: &&DiskSession| device(it).is_some() && device(it) == device(own);
            let count = |sessions: &[DiskSession]| sessions.iter().filter(shares).count() as u32;
            let (number, disks) = (count(&sessions[..slot as usize]), count(&sessions).max(1));
            (DiskSlot(slot), Seat { number, disks, disks_per_core })
        });
        self.journals.seat(seats.collect());
    }

    fn give_up(&self, slot: DiskSlot, reason: String) {
        self.note_failure(slot, &reason);
        self.report(slot, DiskEvent::Unreadable { reason });
    }

    fn note_failure(&self, slot: DiskSlot, reason: &str) {
        self.sessions.lock()[slot.0 as usize].phase = DiskPhase::Failed(reason.to_owned());
        self.seat_journals();
        self.metrics.disk_failures.inc();
    }

    fn report(&self, slot: DiskSlot, event: DiskEvent) {
        self.events.send(Event::Disk { slot, event });
    }
}

/// One work queue of an open disk.
struct Queue {
    disks: Arc<Disks>,
    slot: DiskSlot,
    path: PathBuf,
    disk: Arc<Disk>,
    folder: Arc<RetryingFileSystem>,
    kind: WorkQueue,
    /// Why the disk has failed, if it was this queue that reported it.
    failure: OnceLock<String>,
}

impl Queue {
    fn run(self: Arc<Self>) {
        if self.kind == WorkQueue::Journal {
            return Arc::clone(&self.disks.journals).join(self.slot, self);
        }
        while self.work().has_worked || self.disk.wait(self.kind, clock::now()) {}
        self.end();
    }

    fn work(&self) -> Visit {
        let (slot, mut completions) = (self.slot, Vec::new());
        let has_worked = work(&self.disk, self.kind, clock::now(), &mut completions);
        let has_fsynced = completions.iter().any(|it| matches!(it, Completion::Durable { .. }));
        for completion in &completions {
            if let Completion::Failed { reason } = completion {
                self.disks.note_failure(slot, reason);
                self.failure.get_or_init(|| reason.clone());
            }
        }
        let event = |completion| Event::Disk { slot, event: DiskEvent::Completed(completion) };
        self.disks.events.send_all(completions.into_iter().map(event));
        Visit { has_worked, has_fsynced, ..Visit::default() }
    }
}

impl Journal for Queue {
    fn visit(&self) -> Option<Visit> {
        let visit = self.work();
        let not_before = self.disk.next_turn(self.kind).unwrap_or_default();
        (!self.disk.is_stopped()).then_some(Visit { not_before, ..visit })
    }

    fn end(self: Arc<Self>) {
        let failure = self.failure.get().filter(|_| self.folder.was_interrupted()).cloned();
        let (disks, path) = (Arc::clone(&self.disks), self.path.clone());
        // The disk must let go of its folder first.
        drop(self);
        if let Some(reason) = failure {
            shortage::wait_to_reopen(&reason);
            // This is refused if an operator was quicker.
            drop(disks.open(&path));
        }
    }
}

/// The numbers of a folder's device and its inode.
fn identity_at(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

/// Like [`Disk::work`], but a panic fails the disk.
fn work(disk: &Disk, work_queue: WorkQueue, now: Now, out: &mut Vec<Completion>) -> bool {
    process::contain_panic(|| disk.work(work_queue, now, out)).unwrap_or_else(|error| {
        out.clear();
        out.extend(disk.fail().then(|| Completion::Failed { reason: error.to_string() }));
        false
    })
}

#[cfg(test)]
mod tests {
    use hawser_model::NodeId;
    use hawser_storage::fs::{Fault, FaultyFileSystem, MemoryFileSystem};

    use super::*;

    #[test]
    fn a_panic_in_a_disks_work_takes_only_that_disk_offline() {
        let faults = FaultyFileSystem::new(Arc::new(MemoryFileSystem::new()));
        let files = RetryingFileSystem::new(Arc::new(faults.clone()), |_| panic!("a bug"));
        let (owner, now) = (Owner { cluster: "c".into(), node: NodeId::new(1) }, Now::default());
        let (disk, _) =
            Disk::open(Arc::new(files), &owner, DiskId::new(1), Options::tiny(), now).unwrap();
        faults.inject(Fault::Shortage).unwrap();

        let mut heard = Vec::new();
        while work(&disk, WorkQueue::Maintenance, now, &mut heard) {}

        assert!(matches!(heard[..], [Completion::Failed { .. }]), "{heard:?}");
        assert!(!disk.wait(WorkQueue::Reads, now));
    }
}
