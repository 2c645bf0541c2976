//! The process's allocator, and when it gives memory back.
//!
//! The allocator keeps freed memory for a few seconds, and meanwhile cuts it into pages for any of a
//! node's dozens of threads. Their first pages stay nearly empty for good, yet are wholly resident if
//! they were cut from a used buffer. So a node that has just started gives large blocks back at once.
//!
//! Huge pages are off, since they cost an idle node 35 MB. `MIMALLOC_ALLOW_THP=1` turns them on, which
//! shortens the waits of a broker of eight busy cores by about a tenth (`journal/bursts.md`).

use std::time::Duration;

use mimalloc::sys::mi_option_arena_purge_immediate_size as PURGED_AT_ONCE;

/// Much that one thread allocates another frees, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
const REVIEWS_PER_COLLECTION: u32 = 16;
/// Once a node has used this much CPU it keeps large blocks too, since faulting them in slows reads.
const START_TIME: Duration = Duration::from_secs(1);
const LARGE_BLOCK_KIB: std::ffi::c_long = 128;

/// Runs for as long as a node does.
pub fn give_back() {
    let usual = mimalloc::option_get(PURGED_AT_ONCE);
    loop {
        for _ in 0..REVIEWS_PER_COLLECTION {
            let is_starting = hawser_node::processor_time() < START_TIME;
            mimalloc::option_set(PURGED_AT_ONCE, if is_starting { LARGE_BLOCK_KIB } else { usual });
            std::thread::sleep(REVIEW_INTERVAL);
        }
        // The allocator returns freed memory to the system only while it is in use. So an idle node
        // would keep all that it needed to start, which is several times what it uses.
        mimalloc::collect(true);
    }
}
