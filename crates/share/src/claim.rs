//! How many records one fetch gets of one partition.
//!
//! # Invariant
//!
//! The members that fetch from a partition divide its span. So however many records each asks for, all
//! of them have work while there is a backlog. A record's last attempt is the only record of its response.

use std::ops::Range;

use hawser_model::{Instant, Offset};

use crate::{Holder, Rules};

/// The most that a claim is rounded up to. Every sync carries the whole state, which may take a stretch for each.
const MOST_ROUNDED: u64 = 1 << 14;

/// Records that were acquired together, with the number of this delivery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acquired {
    pub offsets: Range<Offset>,
    pub count: u16,
}

#[derive(Debug)]
pub struct Claim {
    pub(crate) by: Holder,
    pub(crate) until: Instant,
    /// How many more records it wants.
    wanted: u64,
    /// The rest of a batch is taken whole, if it has at most this many records.
    rounds_up_to: u64,
    /// Its response has records of other partitions.
    follows_others: bool,
    goes_alone: bool,
    acquired: Vec<Acquired>,
}

impl Claim {
    /// `members` fetch from the partition. Unless it `is_exact`, the claim is rounded up to whole batches.
    pub fn new(
        (by, now): (Holder, Instant),
        rules: &Rules,
        members: usize,
        max_records: u64,
        is_exact: bool,
    ) -> Self {
        // The span counts from the slowest member's first record. A third of it stays free, so that
        // the others can go on meanwhile.
        let share = match members as u64 {
            ..=1 => u64::MAX,
            members => (rules.span * 2 / 3 / members).max(1),
        };
        let (wanted, rounds_up_to) = (max_records.min(share), if is_exact { 0 } else { share });
        let (until, (follows_others, goes_alone, acquired)) =
            (now + rules.lock, Default::default());
        Self { by, until, wanted, rounds_up_to, follows_others, goes_alone, acquired }
    }

    /// For a response that already has this many records of other partitions.
    pub fn after(self, records: u64) -> Self {
        Self { follows_others: records > 0, ..self }
    }

    /// Whether its response must take no records of further partitions.
    pub fn goes_alone(&self) -> bool {
        self.goes_alone
    }

    pub fn is_met(&self) -> bool {
        self.wanted == 0
    }

    pub fn into_acquired(self) -> Vec<Acquired> {
        self.acquired
    }

    /// Takes the first of these available records of one batch, which have had `count` deliveries. `room` is
    /// what is left of the span. Returns how many it takes.
    pub(crate) fn take(&mut self, rules: &Rules, run: Range<Offset>, count: u16, room: u64) -> u64 {
        let length = run.end - run.start;
        let suspect_from =
            rules.delivery_limit.div_ceil(2).max(2).min(rules.delivery_limit.saturating_sub(1));
        let taken = if self.is_met() || room == 0 {
            0
        } else if count >= suspect_from {
            // Records that fail again and again go alone, and in ever smaller parts. So a record that
            // kills its consumer does not use up its neighbours' attempts.
            let is_last = count + 1 >= rules.delivery_limit;
            let part = length.checked_shr((count - suspect_from + 1).into()).unwrap_or(0);
            let part = if is_last { 1 } else { part.max(1) }.min(std::mem::take(&mut self.wanted));
            self.goes_alone |= self.acquired.is_empty() && !self.follows_others;
            if self.acquired.is_empty() && !self.follows_others { part.min(room) } else { 0 }
        } else if length <= self.rounds_up_to {
            length.min(MOST_ROUNDED)
        } else {
            length.min(self.wanted).min(room)
        };
        self.wanted = if taken < length { 0 } else { self.wanted.saturating_sub(taken) };
        let (offsets, count) = (run.start..run.start + taken, count.saturating_add(1));
        match self.acquired.last_mut() {
            _ if taken == 0 => {}
            Some(last) if (last.offsets.end, last.count) == (offsets.start, count) => {
                last.offsets.end = offsets.end
            }
            _ => self.acquired.push(Acquired { offsets, count }),
        }
        taken
    }
}
