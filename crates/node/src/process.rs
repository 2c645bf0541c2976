//! What concerns the whole process: its limits, its signals, and how it dies.

use std::backtrace::Backtrace;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use hawser_storage::OpenError;
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::signal::unix::{self, SignalKind};

use crate::config::Config;

use crate::config::ProcessSettings;
use crate::lifecycle::{Lifecycle, State};
use crate::{log, open_files};

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Starts the log, makes panics abort, and raises the limit on open files. Returns that limit.
pub fn prepare(settings: &ProcessSettings) -> u64 {
    log::start(settings.log_level, settings.log_json);
    abort_on_panic();
    raise_open_file_limit()
}

/// With logins, makes new files readable by their owner alone: data that ACLs guard must not be open to
/// every user of the machine.
pub fn keep_files_private(config: &Config) {
    if config.authenticates_clients() {
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
    }
}

/// A panic is a bug of ours, and the other threads must not carry on with what it left behind.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let thread = std::thread::current();
        let (name, trace) = (thread.name().unwrap_or("?"), Backtrace::force_capture());
        tracing::error!("thread {name} {}", panic.to_string().replace('\n', " "));
        trace.to_string().lines().for_each(|frame| tracing::error!("{frame}"));
        if !IS_CONTAINED.get() {
            log::finish();
            std::process::abort();
        }
    }));
}

/// Runs work that touches the state of one disk and nothing else. If it panics, the process goes on,
/// and the caller must take that disk offline: what a disk holds would set off the same bug at every
/// start, and must not keep the node's other disks from serving. One request to the object store is such work too.
pub fn contain_panic<T>(work: impl FnOnce() -> T) -> Result<T, OpenError> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.map_err(|_| OpenError::Failed("it set off a bug, which the node's log shows".into()))
}

fn raise_open_file_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    open_files::limit()
}

/// The CPU time that all threads together have used.
pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Tells systemd once the node has started, so that `systemctl restart` returns only when it is
/// safe to go on to the next node.
pub async fn tell_systemd_when_ready(lifecycle: Lifecycle) {
    lifecycle.until(State::has_started).await;
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that this node is ready");
    }
}

/// Kills this process as abruptly as a power cut would.
pub fn die() {
    kill_process(getpid(), Signal::KILL).expect("a process may kill itself");
}

/// SIGTERM and Ctrl-C. SIGHUP is ignored, since hooks send it to have certificates read again.
pub struct StopSignals {
    terminate: unix::Signal,
    interrupt: unix::Signal,
}

impl StopSignals {
    pub fn new() -> std::io::Result<Self> {
        // The handler outlasts the stream.
        drop(unix::signal(SignalKind::hangup())?);
        let terminate = unix::signal(SignalKind::terminate())?;
        Ok(Self { terminate, interrupt: unix::signal(SignalKind::interrupt())? })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}
