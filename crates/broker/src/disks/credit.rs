//! A disk's *credit*: how many bytes of batches it has the space for. The disk grants that in bulk,
//! so taking a batch costs only an addition.
//!
//! # Invariant
//!
//! Leaders and followers take a batch only if the credit covers it, along with all that is not
//! durable yet. Once it does not, the disk counts as full, until it has caught up. A batch that is
//! too large for the whole credit has that effect on a leader's disk only now and then, since smaller ones fit.

use std::cell::Cell;
use std::time::Duration;

use hawser_model::Instant;

/// The batch that did not fit will be offered again, and each offer may move the disk's leaders.
const LEAST_REST: Duration = Duration::from_secs(2);
/// For this long after a rest, such a batch is refused by itself. The rest has let its leader move to a disk
/// with more space, if there is one.
const LEAST_WORK: Duration = Duration::from_secs(60);

/// Requests are decided on a shared borrow of the disks, hence the cells.
#[derive(Default)]
pub struct Credit {
    pub granted_bytes: u64,
    /// The batches of this step, which are not among the disk's writes yet.
    drawn_bytes: Cell<usize>,
    is_used_up: Cell<bool>,
    /// Set by the first review after it was used up.
    rests_until: Option<Instant>,
    works_until: Option<Instant>,
}

impl Credit {
    pub fn is_used_up(&self) -> bool {
        self.is_used_up.get()
    }

    /// Returns false if the credit does not cover so many more bytes.
    pub fn draw(&self, bytes: usize, unsynced_bytes: usize) -> bool {
        self.drawn_bytes.update(|drawn| drawn + bytes);
        let is_overdrawn = (self.drawn_bytes.get() + unsynced_bytes) as u64 > self.granted_bytes;
        self.is_used_up.update(|was| was || is_overdrawn);
        !self.is_used_up()
    }

    /// Whether a leader refuses a batch of this size without drawing on the credit.
    pub fn turns_away(&self, bytes: usize) -> bool {
        self.works_until.is_some() && bytes as u64 > self.granted_bytes
    }

    pub fn end_step(&mut self) {
        self.drawn_bytes.take();
    }

    /// Returns true if the credit has been used up since the last review, or may be drawn on again.
    pub fn review(&mut self, unsynced_bytes: usize, now: Instant) -> bool {
        self.works_until.take_if(|until| now >= *until);
        match self.rests_until {
            None if self.is_used_up() => self.rests_until = Some(now + LEAST_REST),
            Some(until) if now >= until && unsynced_bytes as u64 <= self.granted_bytes / 2 => {
                (self.rests_until, self.is_used_up) = Default::default();
                self.works_until = Some(now + LEAST_WORK);
            }
            _ => return false,
        }
        true
    }
}
