//! Counts how long the calling thread has had nothing to do.
//!
//! The rest of the time it was busy, even if its core was taken by another thread or by a virtual
//! machine's host. The CPU time of such a thread looks moderate while its queues grow.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    static SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
    static TOTAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

#[allow(unsafe_code)]
fn slice() {
    thread_local!(static DONE: Cell<bool> = const { Cell::new(false) });
    if *crate::io_threads::X & 8 != 0 && !DONE.replace(true) {
        let thread = std::thread::current();
        let name = thread.name().unwrap_or_default();
        let us: u64 = if name.starts_with("journal") { 100 } else if name == "broker" { 400 } else { return };
        let attr: [u64; 6] = [48, 0, 0, us * 1000, 0, 0];
        unsafe { nix::libc::syscall(nix::libc::SYS_sched_setattr, 0, attr.as_ptr(), 0) };
    }
}

pub fn begin() {
    slice();
    SINCE.set(Some(Instant::now()));
}

pub fn end() {
    TOTAL.set(TOTAL.get() + SINCE.take().map_or(Duration::ZERO, |since| since.elapsed()));
}

pub fn total() -> Duration {
    TOTAL.get()
}
