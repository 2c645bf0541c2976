//! The process's allocator, and when it gives memory back.
//!
//! The allocator keeps freed memory for a few seconds, and meanwhile cuts it into pages for any of a
//! node's dozens of threads. Their first pages stay nearly empty for good, yet are wholly resident if
//! they were cut from a used buffer. So a node that has just started gives large blocks back at once.
//!
//! Huge pages cost an idle node 35 MB, and shorten a large broker's steps (`journal/bursts.md`). So they begin
//! once a broker of eight cores hosts thousands of replicas, which is before it has taken memory for their
//! traffic. The kernel merges what it had by then. `MIMALLOC_ALLOW_THP=0` or `=1` overrides this.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use mimalloc::sys::mi_option_arena_purge_immediate_size as PURGED_AT_ONCE;
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// Much that one thread allocates another frees, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
const REVIEWS_PER_COLLECTION: u32 = 16;
/// Once a node has used this much CPU it keeps large blocks too, since faulting them in slows reads.
const START_TIME: Duration = Duration::from_secs(1);
const LARGE_BLOCK_KIB: std::ffi::c_long = 128;
const LEAST_CORES_FOR_HUGE_PAGES: usize = 8;
const LEAST_REPLICAS_FOR_HUGE_PAGES: usize = 2000;

/// False if whoever started the process has decided on them.
static ARE_HUGE_PAGES_PUT_OFF: AtomicBool = AtomicBool::new(false);

/// Comes first in `main`, since each page that is touched before it is a huge one.
pub fn put_off_huge_pages() {
    if std::env::var_os("MIMALLOC_ALLOW_THP").is_none() {
        // Otherwise only whole huge pages would be given back.
        mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 1);
        ARE_HUGE_PAGES_PUT_OFF.store(transparent_huge_pages_are_disabled() == Ok(false), Relaxed);
        _ = disable_transparent_huge_pages(true);
    }
}

/// Runs for as long as a node does.
pub fn give_back() {
    let has_cores =
        std::thread::available_parallelism().is_ok_and(|it| it.get() >= LEAST_CORES_FOR_HUGE_PAGES);
    let usual = mimalloc::option_get(PURGED_AT_ONCE);
    loop {
        for _ in 0..REVIEWS_PER_COLLECTION {
            let is_starting = hawser_node::processor_time() < START_TIME;
            mimalloc::option_set(PURGED_AT_ONCE, if is_starting { LARGE_BLOCK_KIB } else { usual });
            if has_cores
                && hawser_node::hosted_replicas() >= LEAST_REPLICAS_FOR_HUGE_PAGES
                && ARE_HUGE_PAGES_PUT_OFF.swap(false, Relaxed)
            {
                _ = disable_transparent_huge_pages(false);
            }
            std::thread::sleep(REVIEW_INTERVAL);
        }
        // The allocator returns freed memory to the system only while it is in use. So an idle node
        // would keep all that it needed to start, which is several times what it uses.
        mimalloc::collect(true);
    }
}
