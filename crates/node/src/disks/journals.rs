//! The threads that write the journals of all of a broker's disks, as the [`Roster`] says.
//!
//! # Invariant
//!
//! There are as many threads as journals, so any number of disks can hang. A journal that is waiting
//! has a thread that is awake, or one whose alarm is set for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::thread::{self, Thread};

use hawser_broker::DiskSlot;
use hawser_model::Instant;
use parking_lot::{Mutex, MutexGuard};

use super::roster::{Roster, Visit};
use crate::clock;
use crate::pace::{Seat, Timetable};

pub trait Journal: Send + Sync {
    /// Does one piece of its work. `None` once the disk has failed.
    fn visit(&self) -> Option<Visit>;

    /// Follows the last visit, on a thread that no other journal needs.
    fn end(self: Arc<Self>);
}

pub struct Journals {
    timetable: Timetable,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    roster: Roster,
    journals: BTreeMap<DiskSlot, Arc<dyn Journal>>,
    seats: BTreeMap<DiskSlot, Seat>,
    awake: usize,
    /// The last is woken first, since its caches are the warmest.
    asleep: Vec<Sleeper>,
}

struct Sleeper {
    thread: Thread,
    alarm: Option<Instant>,
}

struct Call(Arc<Journals>, DiskSlot);

impl Wake for Call {
    fn wake(self: Arc<Self>) {
        let Self(journals, slot) = &*self;
        let mut guard = journals.state.lock();
        let state = &mut *guard;
        if state.roster.call(*slot, || journals.next_beat(&state.seats, *slot)) {
            journals.wake_enough(guard);
        }
    }
}

impl Journals {
    pub fn new(timetable: Timetable) -> Arc<Self> {
        Arc::new(Self { timetable, state: Mutex::default() })
    }

    /// Tells that this journal may have work.
    pub fn waker(self: &Arc<Self>, slot: DiskSlot) -> Waker {
        Arc::new(Call(Arc::clone(self), slot)).into()
    }

    pub fn seat(&self, seats: BTreeMap<DiskSlot, Seat>) {
        self.state.lock().seats = seats;
    }

    /// Finds another thread for the journals that wait behind one that has become slow.
    pub fn relieve(&self) {
        self.wake_enough(self.state.lock());
    }

    /// Adds a journal, and the calling thread. Returns when that or any other journal has ended.
    pub fn join(&self, slot: DiskSlot, journal: Arc<dyn Journal>) {
        let mut state = self.state.lock();
        state.roster.add(slot);
        state.journals.insert(slot, journal);
        state.awake += 1;
        loop {
            let now = clock::instant();
            let Some(slot) = state.roster.take(now) else {
                self.sleep(&mut state, now);
                continue;
            };
            let journal = Arc::clone(&state.journals[&slot]);
            let next_beat = self.next_beat(&state.seats, slot);
            self.wake_enough(state);
            let visit = journal.visit();
            state = self.state.lock();
            let Some(mut visit) = visit else {
                state.roster.remove(slot);
                state.journals.remove(&slot);
                state.awake -= 1;
                self.wake_enough(state);
                return journal.end();
            };
            if visit.has_fsynced {
                visit.not_before = visit.not_before.max(next_beat);
            }
            state.roster.give_back(slot, visit, clock::instant());
        }
    }

    fn next_beat(&self, seats: &BTreeMap<DiskSlot, Seat>, slot: DiskSlot) -> Instant {
        seats.get(&slot).map_or_else(Instant::default, |&seat| self.timetable.next_beat(seat))
    }

    fn sleep(&self, state: &mut MutexGuard<State>, now: Instant) {
        let thread = thread::current();
        let alarm = state.roster.alarm_beside(state.asleep.iter().filter_map(|it| it.alarm), now);
        let id = thread.id();
        state.awake -= 1;
        state.asleep.push(Sleeper { thread, alarm });
        MutexGuard::unlocked(state, || match alarm {
            Some(alarm) => thread::park_timeout(alarm - now),
            None => thread::park(),
        });
        // Whoever woke it has counted it already.
        if let Some(place) = state.asleep.iter().rposition(|it| it.thread.id() == id) {
            state.asleep.remove(place);
            state.awake += 1;
        }
    }

    fn wake_enough(&self, mut state: MutexGuard<State>) {
        let (shift, now, mut woken) = (self.timetable.shift(), clock::instant(), Vec::new());
        while state.awake < state.roster.threads_needed(shift, state.alarm(), now)
            && let Some(sleeper) = state.asleep.pop()
        {
            state.awake += 1;
            woken.push(sleeper.thread);
        }
        drop(state);
        woken.iter().for_each(Thread::unpark);
    }
}

impl State {
    fn alarm(&self) -> Option<Instant> {
        self.asleep.iter().filter_map(|it| it.alarm).min()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[derive(Default)]
    struct Counter {
        submitted: AtomicU32,
        durable: AtomicU32,
        /// It hangs while this is locked.
        device: Mutex<()>,
        has_failed: AtomicBool,
        has_ended: AtomicBool,
    }

    impl Journal for Counter {
        fn visit(&self) -> Option<Visit> {
            let (submitted, _device) = (self.submitted.load(SeqCst), self.device.lock());
            let has_worked = self.durable.swap(submitted, SeqCst) < submitted;
            let not_before =
                clock::instant() + Duration::from_micros(u64::from(submitted % 3) * 99);
            let visit = Visit { has_worked, has_fsynced: has_worked, not_before };
            (!self.has_failed.load(SeqCst)).then_some(visit)
        }

        fn end(self: Arc<Self>) {
            assert!(!self.has_ended.swap(true, SeqCst));
        }
    }

    fn comes_to(mut is_so: impl FnMut() -> bool) -> bool {
        (0..600_000).any(|_| is_so() || (thread::sleep(Duration::from_micros(100)), false).1)
    }

    #[test]
    fn every_write_to_a_sound_disk_ends_while_others_hang_and_fail() {
        for (seed, round_ms) in (0..).zip([0, 4, 16]) {
            let (mut random, timetable) = (StdRng::seed_from_u64(seed), Timetable::of(round_ms));
            let journals = Journals::new(timetable);
            let seat = Seat { number: 0, disks: 1, disks_per_core: 1.0 };
            journals.seat(BTreeMap::from_iter((0..8).map(|it| (DiskSlot(it), seat))));
            let disks = Vec::from_iter((0..8).map(|_| Arc::new(Counter::default())));
            let threads = Vec::from_iter((0..).zip(disks.clone()).map(|(slot, disk)| {
                let journals = Arc::clone(&journals);
                thread::spawn(move || journals.join(DiskSlot(slot), disk))
            }));
            let wake = |slot: usize| journals.waker(DiskSlot(slot as u32)).wake();
            let (mut hung, mut first_sound) = (Vec::new(), 0);
            for turn in 1..=70 {
                if turn % 10 == 0 {
                    match random.random() {
                        true => hung.push(disks[first_sound].device.lock()),
                        false => disks[first_sound].has_failed.store(true, SeqCst),
                    }
                    first_sound += 1;
                }
                for slot in (0..8).filter(|_| random.random_ratio(3, 4)) {
                    disks[slot].submitted.fetch_add(1, SeqCst);
                    wake(slot);
                }
                let is_done =
                    |it: &Arc<Counter>| it.durable.load(SeqCst) == it.submitted.load(SeqCst);
                // While no disk hangs, nothing but the calls may be needed.
                let are_done = comes_to(|| {
                    hung.first().inspect(|_| journals.relieve());
                    disks[first_sound..].iter().all(is_done)
                });
                assert!(are_done, "seed {seed}, turn {turn}");
            }

            drop(hung);
            disks.iter().for_each(|it| it.has_failed.store(true, SeqCst));
            (0..8).for_each(wake);

            assert!(comes_to(|| threads.iter().all(|it| it.is_finished())), "seed {seed}");
            assert!(disks.iter().all(|it| it.has_ended.load(SeqCst) && Arc::strong_count(it) == 1));
        }
    }
}
