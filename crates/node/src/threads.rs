//! Named threads, with or without an event loop.

use std::cell::Cell;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_model::Instant;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::pace::{Timetable, sleep_until};
use crate::rest;
use crate::shortage;

/// The stack size for threads of which a node may have dozens.
const SMALL_STACK_BYTES: usize = 512 << 10;
/// How many tasks run between two polls of the sockets. It is large, so that all the connections
/// that were ready are served before the next poll.
const TASKS_PER_ROUND: u32 = 1024;
const NICENESS: i32 = 10;
const HASTE_LASTS: Duration = Duration::from_secs(3);

pub fn spawn_small(name: String, work: impl FnOnce() + Send + 'static) -> Result<()> {
    let thread = std::thread::Builder::new().name(name).stack_size(SMALL_STACK_BYTES);
    thread.spawn(work).map(drop).context("cannot start a thread; raise the limit on processes")
}

/// Like [`spawn_small`], but it blocks for as long as the system has no thread to give.
pub fn spawn_when_possible(name: &str, work: impl FnOnce() + Send + 'static) {
    // A failed attempt to spawn drops its closure, so the work itself is kept outside the closure.
    let kept = Arc::new(Mutex::new(Some(work)));
    loop {
        let kept = Arc::clone(&kept);
        let run = move || {
            let work = kept.lock().take();
            work.expect("only one attempt succeeds")();
        };
        match spawn_small(name.to_owned(), run) {
            Ok(()) => return,
            Err(error) => shortage::wait("start a thread", error.root_cause()),
        }
    }
}

/// Up to `most` threads for [`Handle::spawn_blocking`], which last as long as the process.
///
/// Tokio panics if it cannot start a thread for a pool that has none, so the first starts now.
pub fn spawn_pool(name: &str, most: usize) -> Result<Handle> {
    let mut pool = Builder::new_current_thread();
    pool.thread_name(name).max_blocking_threads(most).thread_keep_alive(Duration::MAX);
    let handle = Box::leak(Box::new(pool.build()?)).handle().clone();
    handle.spawn_blocking(|| ());
    Ok(handle)
}

/// An event loop for the calling thread.
pub fn event_loop() -> Result<Runtime> {
    build(Builder::new_current_thread().on_thread_park(rest::begin).on_thread_unpark(rest::end))
}

/// Up to `most` threads that share their tasks.
pub fn shared_event_loop(name: &str, most: usize) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(pool_size(most)).enable_all();
    builder.build().context("cannot make an event loop")
}

/// A thread that runs whatever is spawned on the handle, until the process ends.
pub fn spawn_event_loop(name: &str) -> Result<Handle> {
    run_apart(name, event_loop()?)
}

/// Like [`spawn_event_loop`], but while cores are scarce the loop gets a tenth of what any other thread does.
pub fn spawn_yielding_event_loop(name: &str) -> Result<Handle> {
    let thread = spawn_event_loop(name)?;
    thread.spawn(async { rustix::process::nice(NICENESS) });
    Ok(thread)
}

/// Like [`spawn_yielding_event_loop`], but for a while after each signal of `haste`, it gets as much as they do.
pub fn spawn_background_event_loop(name: &str, haste: Arc<Notify>) -> Result<Handle> {
    // A thread may raise its niceness but not lower it, so two threads take turns to run the loop.
    let for_haste = Arc::new((event_loop()?, haste, Barrier::new(2)));
    let (handle, for_leisure) = (for_haste.0.handle().clone(), Arc::clone(&for_haste));
    std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        let (runtime, haste, turn) = &*for_leisure;
        _ = rustix::process::nice(NICENESS);
        loop {
            runtime.block_on(haste.notified());
            turn.wait();
            turn.wait();
        }
    })?;
    std::thread::Builder::new().name(format!("{name}-haste")).spawn(move || {
        let (runtime, haste, turn) = &*for_haste;
        loop {
            turn.wait();
            runtime
                .block_on(async { while timeout(HASTE_LASTS, haste.notified()).await.is_ok() {} });
            turn.wait();
        }
    })?;
    Ok(handle)
}

/// Like [`spawn_event_loop`], but whenever the thread runs out of work it sleeps as the timetable says, so
/// that work arrives in batches.
pub fn spawn_resting_event_loop(name: &str, timetable: Timetable) -> Result<Handle> {
    thread_local!(static NEXT_RELAY: Cell<Instant> = Cell::default());
    let mut builder = Builder::new_current_thread();
    builder.on_thread_unpark(move || {
        rest::end();
        NEXT_RELAY.set(timetable.next_relay());
    });
    builder.on_thread_park(|| {
        sleep_until(NEXT_RELAY.get());
        rest::begin();
    });
    run_apart(name, build(&mut builder)?)
}

/// The size of a pool for work that clients can cause at will: half of the cores, but no more than
/// `most`.
pub fn pool_size(most: usize) -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2).min(most)
}

/// The CPU time that the calling thread has used.
pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn build(builder: &mut Builder) -> Result<Runtime> {
    builder.enable_all().event_interval(TASKS_PER_ROUND);
    builder.build().context("cannot make an event loop")
}

fn run_apart(name: &str, runtime: Runtime) -> Result<Handle> {
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name(name.to_owned());
    thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_loop_rests_while_it_waits_for_work_and_not_while_a_task_holds_it() {
        const PAUSE: Duration = Duration::from_millis(20);
        let resting = spawn_resting_event_loop("test", Timetable::default());
        for thread in [spawn_event_loop("test").unwrap(), resting.unwrap()] {
            let story = thread.spawn(async {
                let start = rest::total();
                std::thread::sleep(PAUSE);
                assert_eq!(rest::total(), start);
                while rest::total() - start < PAUSE {
                    tokio::time::sleep(PAUSE).await;
                }
            });
            let here = event_loop().unwrap();
            here.block_on(async { timeout(1000 * PAUSE, story).await }).unwrap().unwrap();
        }
    }

    #[test]
    fn only_a_background_thread_gives_way_to_others() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        let asked = spawn_background_event_loop("test", Arc::default())
            .unwrap()
            .spawn(async move { niceness() });

        assert_eq!(event_loop().unwrap().block_on(asked).unwrap(), 19.min(before + 10));
        assert_eq!(niceness(), before);
    }

    #[test]
    fn a_background_loop_does_not_give_way_while_it_is_in_haste() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (haste, here) = (Arc::new(Notify::new()), event_loop().unwrap());
        let background = spawn_background_event_loop("test", Arc::clone(&haste)).unwrap();
        let comes_to = |wanted: i32| {
            (0..3000).any(|_| {
                std::thread::sleep(Duration::from_millis(10));
                here.block_on(background.spawn(async move { niceness() })).unwrap() == wanted
            })
        };

        haste.notify_one();

        assert!(comes_to(niceness()), "it still gives way");
        assert!(comes_to(19.min(niceness() + 10)), "the haste does not end");
    }
}
