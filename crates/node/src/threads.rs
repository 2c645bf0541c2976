//! Named threads, with or without an event loop.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_model::Instant;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::clock;
use crate::pace::Rest;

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

/// Like [`spawn_event_loop`], but it takes a rest whenever it has run out of work.
pub fn spawn_resting_event_loop(name: &str, rest: Rest) -> Result<Handle> {
    thread_local!(static WOKEN: Cell<Instant> = Cell::default());
    let mut builder = Builder::new_current_thread();
    builder.on_thread_unpark(|| WOKEN.set(clock::now().instant));
    builder.on_thread_park(move || _ = rest.after_round(WOKEN.get()));
    run_apart(name, build(&mut builder)?)
}

/// For work that clients can cause at will: it gets half of the processors, and `most` at most.
pub fn pool_size(most: usize) -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2).min(most)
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
