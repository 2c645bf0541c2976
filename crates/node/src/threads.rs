//! Named threads, with or without an event loop.

use std::cell::Cell;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

/// For threads of which a node may have dozens.
const SMALL_STACK_BYTES: usize = 512 << 10;
/// How many tasks run between two looks at the sockets. A whole round of connections should.
const TASKS_PER_ROUND: u32 = 1024;

pub fn spawn_small(name: String, work: impl FnOnce() + Send + 'static) -> Result<()> {
    let thread = std::thread::Builder::new().name(name).stack_size(SMALL_STACK_BYTES);
    thread.spawn(work).map(drop).context("cannot start a thread; raise the limit on processes")
}

/// An event loop for the calling thread.
pub fn event_loop() -> Result<Runtime> {
    build(&mut Builder::new_current_thread())
}

/// A thread that runs whatever is spawned on the handle, until the process ends.
pub fn spawn_event_loop(name: &str) -> Result<Handle> {
    run_apart(name, event_loop()?)
}

/// Like [`spawn_event_loop`], but it looks at its sockets at most once in `interval` unless it has
/// work left. It sleeps outside the event loop, so what arrives meanwhile has nobody to wake.
pub fn spawn_resting_event_loop(name: &str, interval: Duration) -> Result<Handle> {
    thread_local!(static WOKEN: Cell<Instant> = Cell::new(Instant::now()));
    let mut builder = Builder::new_current_thread();
    builder.on_thread_unpark(|| WOKEN.set(Instant::now()));
    builder.on_thread_park(move || sleep(interval.saturating_sub(WOKEN.get().elapsed())));
    run_apart(name, build(&mut builder)?)
}

/// How long the calling thread has had a processor.
pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn build(builder: &mut Builder) -> Result<Runtime> {
    builder.enable_all().event_interval(TASKS_PER_ROUND).thread_name("helper");
    builder.build().context("cannot make an event loop")
}

fn run_apart(name: &str, runtime: Runtime) -> Result<Handle> {
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name(name.to_owned());
    thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
