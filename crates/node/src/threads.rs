//! Named threads, with or without an event loop.

use anyhow::{Context, Result};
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
    let mut builder = Builder::new_current_thread();
    builder.enable_all().event_interval(TASKS_PER_ROUND).thread_name("helper");
    builder.build().context("cannot make an event loop")
}

/// A thread that runs whatever is spawned on the handle, until the process ends.
pub fn spawn_event_loop(name: &str) -> Result<Handle> {
    let runtime = event_loop()?;
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name(name.to_owned());
    thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
