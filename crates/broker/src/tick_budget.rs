//! A budget that spreads work over several ticks, for work that comes due on all replicas at once
//! and would stall the broker if it were done in one step.
//!
//! # Invariant
//!
//! Over any number of ticks, no more is spent than their budgets plus one piece of work. A piece
//! that exceeds one tick's budget is done anyway, and the excess is taken from the following ticks.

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
