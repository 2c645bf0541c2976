//! The state of every offset from a group's start on, as runs of equal states.
//!
//! # Invariant
//!
//! Neighbours differ, the first run is not finished, and the last is [`State::FRESH`] and has no end. So
//! memory goes by the number of runs, however many offsets each has.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::{Instant, Offset};

/// A member of the group, as its leader numbers them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder(pub u64);

/// `count` is the number of deliveries so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Available {
        count: u16,
    },
    Acquired {
        count: u16,
        by: Holder,
        until: Instant,
    },
    /// Kafka's acknowledged and archived, which nothing tells apart.
    Finished,
}

impl State {
    pub const FRESH: Self = Self::Available { count: 0 };
}

/// Each key is the first offset of a run, which ends at the next key.
#[derive(Clone, Debug)]
pub struct Runs(BTreeMap<Offset, State>);

impl Runs {
    pub fn new(start: Offset) -> Self {
        Self([(start, State::FRESH)].into())
    }

    pub fn start(&self) -> Offset {
        *self.0.first_key_value().expect("the last run never goes").0
    }

    /// Nothing has happened from this offset on.
    pub fn end(&self) -> Offset {
        *self.0.last_key_value().expect("the last run never goes").0
    }

    /// The parts of the runs that lie in `range`.
    pub fn within(&self, range: Range<Offset>) -> impl Iterator<Item = (Range<Offset>, State)> {
        let first = self.0.range(..=range.start).next_back().map_or(range.start, |it| *it.0);
        let mut runs = self.0.range(first..).peekable();
        std::iter::from_fn(move || {
            let (&start, &state) = runs.next()?;
            let end = runs.peek().map_or(range.end, |it| range.end.min(*it.0));
            Some((start.max(range.start)..end, state)).filter(|it| it.0.start < it.0.end)
        })
    }

    /// All but the last.
    pub fn all(&self) -> impl Iterator<Item = (Range<Offset>, State)> {
        self.within(self.start()..self.end())
    }

    /// Gives each part of `range` the state that `change` returns for it. Returns whether any changed.
    pub fn update(
        &mut self,
        range: Range<Offset>,
        mut change: impl FnMut(Range<Offset>, State) -> State,
    ) -> bool {
        let changed = self.within(range).filter_map(|(part, before)| {
            let after = change(part.clone(), before);
            (after != before).then_some((part, before, after))
        });
        let changed = Vec::from_iter(changed);
        for (part, before, after) in &changed {
            self.0.entry(part.end).or_insert(*before);
            self.0.insert(part.start, *after);
        }
        for edge in changed.iter().flat_map(|(part, ..)| [part.start, part.end]) {
            if self.0.range(..edge).next_back().is_some_and(|it| Some(it.1) == self.0.get(&edge)) {
                self.0.remove(&edge);
            }
        }
        self.0.first_entry().filter(|it| *it.get() == State::Finished).map(|it| it.remove());
        !changed.is_empty()
    }
}
