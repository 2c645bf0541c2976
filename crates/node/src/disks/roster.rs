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

/// Journals that become due within this time are of one beat.
const ONE_BEAT: Duration = Duration::from_micros(100);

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
    fn next_due(&self, now: Instant) -> Option<Instant> {
        let waiting = self.0.values().filter(|it| it.is_waiting());
        waiting.map(|it| it.not_before).filter(|&it| it > now).min()
    }

    /// The alarm for a thread that goes to sleep beside others with these. Where disks take turns, it is for a
    /// later beat than theirs, or the thread that wakes for one would have to wake another just to set the next.
    pub fn alarm_beside(
        &self,
        alarms: impl Iterator<Item = Instant> + Clone,
        now: Instant,
    ) -> Option<Instant> {
        let first = self.next_due(now).filter(|&due| alarms.clone().all(|it| due < it));
        first.or_else(|| self.next_due(alarms.max()?.max(now) + ONE_BEAT))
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SHIFT: Duration = Duration::from_millis(1);

    fn at(us: u64) -> Instant {
        Instant::default() + Duration::from_micros(us)
    }

    /// Journals whose commits have taken so many microseconds, and which are all due at a second.
    fn roster_of(took_us: &[u64]) -> Roster {
        let (mut roster, mut now) = (Roster::default(), 0);
        for (slot, took) in (0..).map(DiskSlot).zip(took_us) {
            roster.add(slot);
            for not_before in [at(0), at(1_000_000)] {
                assert_eq!(roster.take(at(now)), Some(slot));
                now += took;
                let visit = Visit { has_worked: true, has_fsynced: true, not_before };
                roster.give_back(slot, visit, at(now));
            }
        }
        roster
    }

    #[test]
    fn quick_journals_share_a_thread_and_slow_ones_have_their_own() {
        let needed =
            |took_us: &[u64], shift| roster_of(took_us).threads_needed(shift, None, at(1_000_000));
        assert_eq!(needed(&[50; 12], SHIFT), 1);
        assert_eq!(needed(&[300; 12], SHIFT), 4);
        assert_eq!(needed(&[2000; 12], SHIFT), 12);
        assert_eq!(needed(&[50, 50, 100_000, 50], SHIFT), 2);
        assert_eq!(needed(&[50; 12], Duration::ZERO), 12);
    }

    #[test]
    fn journals_behind_one_that_hangs_get_another_thread_after_a_shift() {
        let mut roster = roster_of(&[50; 12]);
        roster.take(at(1_000_000)).unwrap();
        let needed = [1_000_999, 1_001_000].map(|it| roster.threads_needed(SHIFT, None, at(it)));
        assert_eq!(needed, [1, 2]);
    }

    #[test]
    fn a_journal_that_waits_for_its_time_needs_a_thread_only_to_set_an_alarm() {
        let roster = roster_of(&[50]);
        let alarms = [None, Some(at(1_000_001)), Some(at(1_000_000))];
        assert_eq!(alarms.map(|it| roster.threads_needed(SHIFT, it, at(500))), [1, 1, 0]);
    }

    #[test]
    fn each_beat_gets_one_alarm_and_the_first_comes_first() {
        let mut roster = roster_of(&[2000; 3]);
        for (slot, due) in (0..).map(DiskSlot).zip([1_001_000, 1_001_001, 1_002_000]) {
            roster.0.get_mut(&slot).unwrap().not_before = at(due);
        }
        let beside = |set: &[u64]| roster.alarm_beside(set.iter().map(|&it| at(it)), at(1_000_000));
        assert_eq!([beside(&[]), beside(&[1_002_000])], [Some(at(1_001_000)); 2]);
        assert_eq!(beside(&[1_001_000]), Some(at(1_002_000)));
        assert_eq!(beside(&[1_001_000, 1_002_000]), None);
    }

    #[test]
    fn no_call_is_lost_and_none_counts_on_a_thread_that_is_overdue() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut roster, mut now) = (roster_of(&[50; 6]), 1_000_000);
            let mut called = BTreeMap::from_iter((0..6).map(|it| (DiskSlot(it), at(now))));
            let (mut taken, mut rests) = (BTreeMap::new(), called.clone());
            for _ in 0..300 {
                now += random.random_range(0..300);
                let (slot, later) =
                    (DiskSlot(random.random_range(0..6)), at(now + random.random_range(0..900)));
                match random.random_range(0..3) {
                    0 => {
                        roster.call(slot, || later);
                        called.entry(slot).or_insert(later.max(rests[&slot]));
                    }
                    1 => {
                        let Some(slot) = roster.take(at(now)) else { continue };
                        assert!(called.remove(&slot).is_some() && rests[&slot] <= at(now));
                        assert!(taken.insert(slot, at(now)).is_none(), "seed {seed}");
                    }
                    _ if taken.remove(&slot).is_some() => {
                        let visit =
                            Visit { has_fsynced: true, not_before: later, has_worked: false };
                        roster.give_back(slot, visit, at(now));
                        rests.insert(slot, later);
                        called.entry(slot).and_modify(|it| *it = later);
                    }
                    _ => {}
                }
                let overdue = taken.values().filter(|&&it| at(now) - it >= SHIFT).count();
                let waits = called.keys().any(|it| !taken.contains_key(it));
                let needed = roster.threads_needed(SHIFT, None, at(now));
                assert!(needed >= overdue + usize::from(waits) && needed <= 6, "seed {seed}");
            }
            let left =
                BTreeMap::from_iter(std::iter::from_fn(|| roster.take(at(now + 900))).zip(0..));
            assert!(
                left.keys().eq(called.keys().filter(|it| !taken.contains_key(it))),
                "seed {seed}"
            );
        }
    }
}
