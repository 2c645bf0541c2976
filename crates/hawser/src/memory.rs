//! The process's allocator, and when it gives memory back.
//!
//! The allocator keeps freed memory for a few seconds, and meanwhile cuts it into pages for any of a
//! node's dozens of threads. Their first pages stay nearly empty for good, yet are wholly resident if
//! they were cut from a used buffer. So a node that has just started gives large blocks back at once.
//!
//! Huge pages save a busy broker about 7% of its CPU, and cost up to 35 MB. So a process does without
//! them until it is a busy node on a large machine (`journal/hand-offs.md`).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use mimalloc::sys::mi_option_arena_purge_immediate_size as PURGED_AT_ONCE;
use nix::sys::prctl::{get_thp_disable, set_thp_disable};

/// Much that one thread allocates another frees, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
const REVIEWS_PER_COLLECTION: u32 = 16;
/// Once a node has used this much CPU it keeps large blocks too, since faulting them in slows reads.
const START_TIME: Duration = Duration::from_secs(1);
const LARGE_BLOCK_KIB: std::ffi::c_long = 128;

const LEAST_CORES_FOR_HUGE_PAGES: usize = 5;
const BUSY_CORES: f64 = 1.5;

/// False if the process was started with huge pages disabled, as by `MIMALLOC_ALLOW_THP=0`.
static MAY_HAVE_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

/// Comes first in `main`, since each page that is touched before it is a huge one.
pub fn put_off_huge_pages() {
    // Otherwise only whole huge pages would be given back.
    mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 1);
    MAY_HAVE_HUGE_PAGES.store(get_thp_disable() == Ok(false), Relaxed);
    _ = set_thp_disable(true);
}

/// Runs for as long as a node does.
pub fn give_back() {
    let usual = mimalloc::option_get(PURGED_AT_ONCE);
    let is_large =
        std::thread::available_parallelism().is_ok_and(|it| it.get() >= LEAST_CORES_FOR_HUGE_PAGES);
    let mut used = Duration::ZERO;
    loop {
        for _ in 0..REVIEWS_PER_COLLECTION {
            let before = std::mem::replace(&mut used, hawser_node::processor_time());
            let is_starting = before < START_TIME;
            let is_busy =
                !is_starting && used.saturating_sub(before) >= REVIEW_INTERVAL.mul_f64(BUSY_CORES);
            if is_large && is_busy && MAY_HAVE_HUGE_PAGES.swap(false, Relaxed) {
                _ = set_thp_disable(false);
            }
            mimalloc::option_set(PURGED_AT_ONCE, if is_starting { LARGE_BLOCK_KIB } else { usual });
            std::thread::sleep(REVIEW_INTERVAL);
        }
        // The allocator returns freed memory to the system only while it is in use. So an idle node
        // would keep all that it needed to start, which is several times what it uses.
        mimalloc::collect(true);
    }
}
