//! Where the broker's parts put what they want done: effects for the I/O layer, messages to this
//! broker itself, timers, and waits that are over.
//!
//! # Invariant
//!
//! No part calls back into another, so none is ever re-entered. Waiters resume in the order in which
//! they were woken, but whatever one of them wakes resumes before the next one does.

use std::collections::{BTreeMap, VecDeque};

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::Message;
use slab::Slab;

use crate::chore::{Chore, ChoreResult};
use crate::event::{Caller, Effect, Proof};
use crate::waiter::{Outcome, Waiter};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timer {
    pub due: Instant,
    serial: u64,
}

#[derive(Default)]
pub struct Outbox {
    own: NodeId,
    effects: Vec<Effect>,
    /// Messages between two replicas on this broker, as in a move from one disk to another.
    loopback: VecDeque<Message>,
    timers: BTreeMap<Timer, Waiter>,
    last_timer: u64,
    probes: Slab<Waiter>,
    chores: Slab<Waiter>,
    just_woken: Vec<(Waiter, Outcome)>,
    /// A stack, with the next waiter to resume on top.
    to_resume: Vec<(Waiter, Outcome)>,
}

impl Outbox {
    pub fn new(own: NodeId) -> Self {
        Self { own, ..Self::default() }
    }

    pub fn push(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.own && !message.is_for_controller() {
            self.loopback.push_back(message);
        } else {
            self.push(Effect::Send { to, message });
        }
    }

    /// The effects of the step so far.
    pub fn effects(&self) -> &[Effect] {
        &self.effects
    }

    pub fn wake(&mut self, waiter: impl Into<Waiter>, outcome: Outcome) {
        self.just_woken.push((waiter.into(), outcome));
    }

    /// The wait ends with [`Outcome::Probed`].
    pub fn probe(&mut self, caller: Caller, proof: Proof, waiter: impl Into<Waiter>) {
        let id = self.probes.insert(waiter.into()) as u64;
        self.push(Effect::Probe { id, caller, proof });
    }

    pub fn end_probe(&mut self, id: u64, waits: bool) {
        let waiter = self.probes.remove(id as usize);
        self.wake(waiter, Outcome::Probed(waits));
    }

    /// The wait ends with [`Outcome::Chore`].
    pub fn begin_chore(&mut self, chore: Chore, waiter: impl Into<Waiter>) {
        let id = self.chores.insert(waiter.into()) as u64;
        self.push(Effect::Chore { id, chore });
    }

    pub fn end_chore(&mut self, id: u64, result: ChoreResult) {
        let waiter = self.chores.remove(id as usize);
        self.wake(waiter, Outcome::Chore(result));
    }

    pub fn set_timer(&mut self, due: Instant, waiter: impl Into<Waiter>) -> Timer {
        self.last_timer += 1;
        let timer = Timer { due, serial: self.last_timer };
        self.timers.insert(timer, waiter.into());
        timer
    }

    pub fn cancel(&mut self, timer: Option<Timer>) {
        timer.and_then(|timer| self.timers.remove(&timer));
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.timers.first_key_value().map(|(timer, _)| timer.due)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Waiter> {
        self.timers.first_entry().filter(|first| first.key().due <= now).map(|due| due.remove())
    }

    pub fn pop_woken(&mut self) -> Option<(Waiter, Outcome)> {
        while let Some(woken) = self.just_woken.pop() {
            self.to_resume.push(woken);
        }
        self.to_resume.pop()
    }

    pub fn has_woken(&self) -> bool {
        !self.just_woken.is_empty()
    }

    pub fn has_loopback(&self) -> bool {
        !self.loopback.is_empty()
    }

    pub fn pop_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    /// Ends a step, by moving its effects to `out`.
    pub fn flush(&mut self, out: &mut Vec<Effect>) {
        let is_idle = self.just_woken.is_empty() && self.to_resume.is_empty();
        assert!(is_idle && !self.has_loopback(), "a step has ended with work left to do");
        out.append(&mut self.effects);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{waiter, woken};

    #[test]
    fn what_a_waiter_wakes_resumes_before_the_next_waiter_does() {
        let mut out = Outbox::default();
        [1, 4].into_iter().for_each(|number| out.wake(waiter(number), Outcome::Due));
        assert!(matches!(out.pop_woken(), Some((Waiter::Operator(1), _))));
        [2, 3].into_iter().for_each(|number| out.wake(waiter(number), Outcome::Due));
        assert_eq!(woken(&mut out), ["2: Due", "3: Due", "4: Due"]);
    }
}
