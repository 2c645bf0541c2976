//! The process's allocator, and when it gives memory back.
//!
//! The allocator keeps freed memory for a few seconds, and meanwhile cuts it into pages for any of a
//! node's dozens of threads. Most of those pages stay nearly empty, yet resident for good. So a quiet
//! node gives large blocks back at once. A busy one would pay too much for faulting them in again.

use std::time::Duration;

use mimalloc::sys::mi_option_arena_purge_immediate_size as PURGED_AT_ONCE;

/// Much that one thread allocates another frees, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const REVIEWS_PER_COLLECTION: u32 = 8;
/// A node that uses less is quiet.
const BUSY_CORES: f64 = 0.25;
const LARGE_BLOCK_KIB: std::ffi::c_long = 128;

/// Runs for as long as a node does.
pub fn give_back() {
    let usual = mimalloc::option_get(PURGED_AT_ONCE);
    let (mut used, mut is_busy) = (Duration::ZERO, false);
    loop {
        for _ in 0..REVIEWS_PER_COLLECTION {
            mimalloc::option_set(PURGED_AT_ONCE, if is_busy { usual } else { LARGE_BLOCK_KIB });
            std::thread::sleep(REVIEW_INTERVAL);
            let before = std::mem::replace(&mut used, hawser_node::processor_time());
            is_busy = (used - before).div_duration_f64(REVIEW_INTERVAL) > BUSY_CORES;
        }
        // The allocator returns freed memory to the system only while it is in use. So an idle node
        // would keep all that it needed to start, which is several times what it uses.
        mimalloc::collect(true);
    }
}
