//! Decides which journal a thread takes next, and how many threads the journals need. It starts no
//! thread and reads no clock.
//!
//! A thread's wake-up costs as much as a small group commit on a quick disk, and empties the caches of
//! a core. So one thread takes as many journals in a row as it can finish within a *shift*. A journal that
//! usually takes a shift or longer has a thread to itself.
//!
//! # Invariant
//!
//! No journal is taken twice at once, or before its time. No journal counts on a thread that has been
//! with another for a whole shift, so a disk that hangs holds up others only until the next count.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_broker::DiskSlot;
use hawser_model::Instant;

#[derive(Default)]
pub struct Roster(BTreeMap<DiskSlot, Journal>);

#[derive(Default)]
struct Journal {
    /// Whether it may have work that no thread has begun.
    is_called: bool,
    not_before: Instant,
    taken_at: Option<Instant>,
    /// How long its last two group commits took.
    took: [Option<Duration>; 2],
}

/// What a thread has found in a journal.
#[derive(Clone, Copy, Default)]
pub struct Visit {
    pub has_worked: bool,
    pub has_fsynced: bool,
    pub not_before: Instant,
}

impl Journal {
    fn is_waiting(&self) -> bool {
        self.is_called && self.taken_at.is_none()
    }

    /// How much of a thread's shift it takes. One slow commit may only have lost its core.
    fn share(&self, shift: Duration, now: Instant) -> f64 {
        let usual = self.took[0].min(self.took[1]).unwrap_or(shift);
        let is_overdue = self.taken_at.is_some_and(|it| now - it >= shift);
        if is_overdue || usual >= shift { 1.0 } else { usual.div_duration_f64(shift).max(0.001) }
    }
}

impl Roster {
    pub fn add(&mut self, slot: DiskSlot) {
        self.0.insert(slot, Journal { is_called: true, ..Journal::default() });
    }

    pub fn remove(&mut self, slot: DiskSlot) {
        self.0.remove(&slot);
    }

    /// Returns false if that changes nothing. A journal that was idle waits for `next_beat`.
    pub fn call(&mut self, slot: DiskSlot, next_beat: impl FnOnce() -> Instant) -> bool {
        let Some(journal) = self.0.get_mut(&slot).filter(|it| !it.is_called) else { return false };
        journal.is_called = true;
        if journal.taken_at.is_none() {
            journal.not_before = journal.not_before.max(next_beat());
        }
        true
    }

    /// The journal that has been due for longest.
    pub fn take(&mut self, now: Instant) -> Option<DiskSlot> {
        let due = self.0.iter_mut().filter(|(_, it)| it.is_waiting() && it.not_before <= now);
        let (&slot, journal) = due.min_by_key(|(_, it)| it.not_before)?;
        (journal.is_called, journal.taken_at) = (false, Some(now));
        Some(slot)
    }

    pub fn give_back(&mut self, slot: DiskSlot, visit: Visit, now: Instant) {
        let journal = self.0.get_mut(&slot).expect("only its thread removes a journal");
        let taken_at = journal.taken_at.take().expect("it has been taken");
        if visit.has_fsynced {
            journal.took = [Some(now - taken_at), journal.took[0]];
        }
        journal.is_called |= visit.has_worked;
        journal.not_before = visit.not_before.max(taken_at);
    }

    /// When the next journal that waits for its time becomes due.
    pub fn next_due(&self, now: Instant) -> Option<Instant> {
        let waiting = self.0.values().filter(|it| it.is_waiting());
        waiting.map(|it| it.not_before).filter(|&it| it > now).min()
    }

    /// How many threads must be awake, those in a journal included. One is to be free for the journals
    /// that become due before the `alarm` of a sleeping one.
    pub fn threads_needed(&self, shift: Duration, alarm: Option<Instant>, now: Instant) -> usize {
        let is_on = |it: &&Journal| it.taken_at.is_some() || it.is_called && it.not_before <= now;
        let shares: f64 = self.0.values().filter(is_on).map(|it| it.share(shift, now)).sum();
        let lacks_alarm = self.next_due(now).is_some_and(|due| alarm.is_none_or(|it| it > due));
        if lacks_alarm { shares.floor() as usize + 1 } else { shares.ceil() as usize }
    }
}
