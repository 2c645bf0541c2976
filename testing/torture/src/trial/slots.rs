//! Keeps a process from running more trials at once than the machine has cores for.

use std::sync::{Condvar, Mutex};

const CORES_PER_TRIAL: usize = 3;

static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

pub struct Slot(());

impl Slot {
    pub fn count() -> usize {
        std::thread::available_parallelism()
            .map_or(1, |cores| cores.get().div_ceil(CORES_PER_TRIAL))
    }

    pub fn take() -> Self {
        *FREED.wait_while(TAKEN.lock().unwrap(), |taken| *taken >= Self::count()).unwrap() += 1;
        Self(())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= 1;
        FREED.notify_one();
    }
}
