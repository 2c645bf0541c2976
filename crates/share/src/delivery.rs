//! Acquisitions, acknowledgements and locks.
//!
//! # Invariant
//!
//! An offset has at most one holder, and only its holder changes it. A finished offset stays finished. No
//! batch is begun more than [`Rules::span`] beyond the first record that is unfinished, or that awaits its
//! dead letter, which bounds the state.
//!
//! Tested against a model of single offsets, by `a_delivery_does_what_a_table_of_offsets_would`.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_model::{Instant, Offset};

use crate::runs::{Runs, State};
use crate::{
    Acknowledgements, Acquired, Cause, Claim, Holder, Kind, Letters, Refusal, Rules, Snapshot,
    Stretch,
};

#[derive(Clone, Debug)]
pub struct Delivery {
    runs: Runs,
    letters: VecDeque<Letters>,
    /// The least offset in `letters`.
    first_letter: Option<Offset>,
}

impl Delivery {
    pub fn restore(snapshot: &Snapshot) -> Self {
        let (mut runs, mut next) = (Runs::new(snapshot.start), snapshot.start);
        for &Stretch { length, count } in &snapshot.stretches {
            let state = count.map_or(State::Finished, |count| State::Available { count });
            runs.update(next..next + length, |_, _| state);
            next = next + length;
        }
        let first_letter = snapshot.letters.iter().map(|it| it.first).min();
        Self { runs, letters: snapshot.letters.clone().into(), first_letter }
    }

    pub fn snapshot(&self) -> Snapshot {
        let mut stretches = Vec::<Stretch>::new();
        for (range, state) in self.runs.all() {
            let count = match state {
                State::Available { count } => Some(count),
                State::Acquired { count, .. } => Some(count - 1),
                State::Finished => None,
            };
            match stretches.last_mut() {
                Some(last) if last.count == count => last.length += range.end - range.start,
                _ => stretches.push(Stretch { length: range.end - range.start, count }),
            }
        }
        stretches.pop_if(|it| it.count == Some(0));
        Snapshot { stretches, letters: self.letters.clone().into(), ..Snapshot::at(self.start()) }
    }

    pub fn start(&self) -> Offset {
        self.runs.start()
    }

    /// Nothing has been delivered from this offset on.
    pub fn end(&self) -> Offset {
        self.runs.end()
    }

    /// How many offsets are held.
    pub fn in_flight(&self) -> u64 {
        let held = self.runs.all().filter(|it| matches!(it.1, State::Acquired { .. }));
        held.map(|(range, _)| range.end - range.start).sum()
    }

    fn span_end(&self, rules: &Rules) -> Offset {
        self.first_letter.map_or(self.start(), |it| it.min(self.start())) + rules.span
    }

    /// The first offset from `from` on that may be acquired, if the log has it.
    pub fn next_available(&self, rules: &Rules, from: Offset) -> Option<Offset> {
        let mut runs = self.runs.within(from..self.span_end(rules));
        runs.find(|it| matches!(it.1, State::Available { .. })).map(|it| it.0.start)
    }

    /// Gives the claim what it wants of one batch. Returns whether that is anything.
    pub fn acquire(&mut self, rules: &Rules, claim: &mut Claim, batch: Range<Offset>) -> bool {
        let (span_end, mut taken) = (self.span_end(rules), Vec::new());
        for (run, state) in self.runs.within(batch) {
            if let State::Available { count } = state {
                let room = span_end.get().saturating_sub(run.start.get());
                match claim.take(rules, run.clone(), count, room) {
                    0 => break,
                    length => taken.push((run.start..run.start + length, count.saturating_add(1))),
                }
            }
        }
        for (offsets, count) in taken.iter().cloned() {
            self.runs.update(offsets, |_, _| State::Acquired {
                count,
                by: claim.by,
                until: claim.until,
            });
        }
        !taken.is_empty()
    }

    /// Takes back records that their holder was never sent, and charges no attempt for them.
    pub fn undo(&mut self, holder: Holder, acquired: &[Acquired]) {
        for it in acquired {
            self.runs.update(it.offsets.clone(), |_, state| match state {
                State::Acquired { count, by, .. } if (by, count) == (holder, it.count) => {
                    State::Available { count: count - 1 }
                }
                state => state,
            });
        }
    }

    /// Takes back all that a member holds, and charges no attempt, since the member is not to blame. Returns whether
    /// that is anything.
    pub fn revoke(&mut self, holder: Holder) -> bool {
        self.runs.update(self.start()..self.end(), |_, state| match state {
            State::Acquired { count, by, .. } if by == holder => {
                State::Available { count: count - 1 }
            }
            state => state,
        })
    }

    /// Finishes the available offsets in a range that has nothing to deliver: its records are deleted,
    /// compacted away or aborted, or are markers. Returns whether there were any.
    pub fn discard(&mut self, range: Range<Offset>) -> bool {
        self.runs.update(range, |_, state| match state {
            State::Available { .. } => State::Finished,
            state => state,
        })
    }

    /// Applies all of them, or none. Offsets before the start are passed over. So is what the holder repeats of
    /// the `unconfirmed` ones, which were applied though it was not told so.
    pub fn acknowledge(
        &mut self,
        rules: &Rules,
        (holder, now): (Holder, Instant),
        acknowledgements: &Acknowledgements,
        unconfirmed: &[&Acknowledgements],
    ) -> Result<(), Refusal> {
        for (range, kind) in acknowledgements.iter() {
            if self.start() < self.end() && range.end > self.end() {
                return Err(Refusal::Malformed("the range reaches past the acquired records"));
            }
            let is_held = |state| matches!(state, State::Acquired { by, .. } if by == holder);
            let said_until =
                |at: &Offset| unconfirmed.iter().find_map(|it| it.said_until(*at, kind));
            let is_repeated = |part: Range<Offset>| {
                std::iter::successors(Some(part.start), said_until).any(|it| it >= part.end)
            };
            if !self.runs.within(range).all(|(part, state)| is_held(state) || is_repeated(part)) {
                return Err(Refusal::NotHeld);
            }
        }
        for (range, kind) in acknowledgements.iter() {
            self.settle(rules, now, range, kind, |by, _| by == holder);
        }
        Ok(())
    }

    /// Releases all that a member holds. Returns whether that is anything.
    pub fn release(&mut self, rules: &Rules, (holder, now): (Holder, Instant)) -> bool {
        self.settle(rules, now, self.start()..self.end(), Kind::Release, |by, _| by == holder)
    }

    /// Releases the records whose locks have ended. Returns whether there were any.
    pub fn expire(&mut self, rules: &Rules, now: Instant) -> bool {
        self.settle(rules, now, self.start()..self.end(), Kind::Release, |_, until| until <= now)
    }

    pub fn next_expiry(&self) -> Option<Instant> {
        let until = |(_, state)| match state {
            State::Acquired { until, .. } => Some(until),
            _ => None,
        };
        self.runs.all().filter_map(until).min()
    }

    /// Does `kind` to the held records in `range` whose holder and deadline are meant.
    fn settle(
        &mut self,
        rules: &Rules,
        now: Instant,
        range: Range<Offset>,
        kind: Kind,
        is_meant: impl Fn(Holder, Instant) -> bool,
    ) -> bool {
        self.runs.update(range, |part, state| {
            let State::Acquired { count, by, until } = state else { return state };
            let cause = match kind {
                _ if !is_meant(by, until) => return state,
                Kind::Renew => return State::Acquired { count, by, until: now + rules.lock },
                Kind::Release if count < rules.delivery_limit => return State::Available { count },
                Kind::Gap | Kind::Accept => return State::Finished,
                Kind::Release => Cause::OutOfAttempts,
                Kind::Reject => Cause::Rejected,
            };
            if rules.has_dead_letters {
                let (first, length) = (part.start, part.end - part.start);
                self.letters.push_back(Letters { first, length, count, cause });
                self.first_letter = Some(self.first_letter.map_or(first, |it| it.min(first)));
            }
            State::Finished
        })
    }

    /// The dead letters that have yet to be written, oldest first, each with its record's delivery count.
    pub fn letters(&self) -> impl Iterator<Item = (Offset, u16, Cause)> {
        let each = |&Letters { first, length, count, cause }| {
            (0..length).map(move |it| (first + it, count, cause))
        };
        self.letters.iter().flat_map(each)
    }

    pub fn waiting_letters(&self) -> u64 {
        self.letters.iter().map(|it| it.length).sum()
    }

    /// Forgets the oldest dead letters, since they have been written.
    pub fn forget_letters(&mut self, mut number: u64) {
        while let Some(oldest) = self.letters.front_mut().filter(|_| number > 0) {
            let gone = number.min(oldest.length);
            (oldest.first, oldest.length) = (oldest.first + gone, oldest.length - gone);
            number -= gone;
            self.letters.pop_front_if(|it| it.length == 0);
        }
        self.first_letter = self.letters.iter().map(|it| it.first).min();
    }
}
