//! Spreads out work that comes due for all replicas at once, and would stall the broker if done so.
//!
//! # Invariant
//!
//! Over any number of ticks, no more is spent than their rations and one piece of work. A piece
//! that is too large for one tick is done all the same, and paid for by the following ones.

#[derive(Default)]
pub struct TickBudget<const PER_TICK: usize> {
    spent: usize,
}

impl<const PER_TICK: usize> TickBudget<PER_TICK> {
    pub fn has_remaining(&self) -> bool {
        self.spent < PER_TICK
    }

    pub fn spend(&mut self, cost: usize) {
        self.spent += cost;
    }

    pub fn tick(&mut self) {
        self.spent = self.spent.saturating_sub(PER_TICK);
    }
}
