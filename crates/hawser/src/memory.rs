//! The process's allocator, and when it takes huge pages and gives memory back.
//!
//! A busy node mostly waits for memory, and huge pages shorten those waits. An idle one would pay
//! tens of megabytes for them (`journal/shards.md`).

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Much that one thread allocates another frees, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A node is busy from when it uses the first share of a core, until it uses less than the second.
const BUSY_CORES: f64 = 0.6;
const IDLE_CORES: f64 = 0.2;

/// The allocator always asks for huge pages, and this tells the kernel whether to grant them.
pub fn allow_huge_pages(is_allowed: bool) {
    /// The allocator's modes: it gives back any free memory, or only whole huge pages.
    const MAY_SPLIT: std::ffi::c_long = 1;
    const KEEPS_WHOLE: std::ffi::c_long = 2;
    let mode = if is_allowed { KEEPS_WHOLE } else { MAY_SPLIT };
    mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, mode);
    // A refusal costs only speed or memory.
    _ = rustix::thread::disable_transparent_huge_pages(!is_allowed);
}

/// Runs for as long as a node does.
pub fn follow_the_load() {
    let (mut used, mut is_busy) = (Duration::ZERO, false);
    loop {
        std::thread::sleep(REVIEW_INTERVAL);
        let now = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or(used);
        let cores = (now - std::mem::replace(&mut used, now)).div_duration_f64(REVIEW_INTERVAL);
        is_busy = cores > if is_busy { IDLE_CORES } else { BUSY_CORES };
        allow_huge_pages(is_busy);
        // The allocator returns freed memory to the system only while it is busy. So an idle node would
        // keep all that it needed to start, which is several times what it uses.
        if !is_busy {
            mimalloc::collect(true);
        }
    }
}
