//! Lets the disks that are folders of one device take turns at their group commits.

use std::time::{Duration, Instant};

use hawser_storage::knob;
use parking_lot::{Mutex, MutexGuard};

pub struct Turns {
    turn: Mutex<()>,
    taken_at: Mutex<Instant>,
}

impl Turns {
    pub fn new() -> Self {
        Self { turn: Mutex::new(()), taken_at: Mutex::new(Instant::now()) }
    }

    pub fn wait(&self) -> Option<MutexGuard<'_, ()>> {
        let longest = Duration::from_micros(knob!("LAPSE", 4000));
        let lapses_at = *self.taken_at.lock() + longest;
        let turn = self.turn.try_lock_until(lapses_at)?;
        *self.taken_at.lock() = Instant::now();
        Some(turn)
    }
}
