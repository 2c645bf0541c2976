//! Requests to the controller, which are repeated until they are answered or time out.
//!
//! # Invariant
//!
//! An answer is passed on only when this broker's metadata has caught up with it. So a client that
//! this broker tells that its topic was created will find the topic in this broker's metadata.
//!
//! A change that a user's rights have allowed is [held](Held) behind a barrier. Otherwise a broker that
//! is cut off would take it from a user who has been shut out, and deliver it when the link heals.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use hawser_model::Instant;
use hawser_model::metadata::{AccessVersion, Position};
use hawser_protocol::peer::admin::{Reply, Request};
use hawser_protocol::peer::control::AsOf;

use crate::outbox::Outbox;
use crate::waiter::{Outcome, Waiter};

#[derive(Default)]
pub struct Asks {
    open: BTreeMap<u64, Ask>,
    last_serial: u64,
    /// The held changes whose barrier has been passed, each with its deadline.
    passed: Vec<(Held, Instant, Waiter)>,
}

struct Ask {
    request: Request,
    asked_at: Instant,
    deadline: Instant,
    answer: Option<(Position, Reply)>,
    waiter: Waiter,
    held: Option<Held>,
}

/// A change that is sent only once this broker has caught up with the controller.
pub struct Held {
    pub change: Request,
    /// The version of the users and ACLs that allowed it.
    pub allowed_by: AccessVersion,
    /// Until then it is sent even if they have changed, as if it had come a moment earlier.
    pub fresh_until: Instant,
}

impl Asks {
    /// Records a request that is about to be sent, and returns its serial number.
    pub fn add(
        &mut self,
        request: Request,
        now: Instant,
        timeout: Duration,
        waiter: Waiter,
    ) -> u64 {
        self.last_serial += 1;
        let deadline = now + timeout;
        let ask = Ask { request, asked_at: now, deadline, answer: None, waiter, held: None };
        self.open.insert(self.last_serial, ask);
        self.last_serial
    }

    /// Like [`Self::add`], but the serial number is that of a barrier, to be sent in its place.
    pub fn hold(&mut self, held: Held, now: Instant, timeout: Duration, waiter: Waiter) -> u64 {
        let serial = self.add(Request::Barrier, now, timeout, waiter);
        self.open.get_mut(&serial).expect("it was just added").held = Some(held);
        serial
    }

    /// The held changes that are to be sent now. One that may no longer be allowed ends as if it had
    /// timed out, so that its client asks again.
    pub fn take_allowed(
        &mut self,
        out: &mut Outbox,
        access: AccessVersion,
        now: Instant,
    ) -> Vec<(u64, Request)> {
        let mut allowed = Vec::new();
        for (held, deadline, waiter) in std::mem::take(&mut self.passed) {
            if now < deadline && (held.allowed_by == access || now < held.fresh_until) {
                let serial = self.add(held.change.clone(), now, deadline - now, waiter);
                allowed.push((serial, held.change));
            } else {
                out.wake(waiter, Outcome::Answered(None));
            }
        }
        allowed
    }

    pub fn as_of(&self, serial: u64) -> Option<AsOf> {
        if let Waiter::Change(it) = &self.open.get(&serial)?.waiter {
            Some(it.sent.as_of)
        } else {
            None
        }
    }

    fn end(&mut self, out: &mut Outbox, ask: Ask, applied: Position) {
        let answer = ask.answer.filter(|(position, _)| position.index <= applied.index);
        match ask.held.filter(|_| answer.is_some()) {
            Some(held) => self.passed.push((held, ask.deadline, ask.waiter)),
            None => out.wake(ask.waiter, Outcome::Answered(answer.map(|(_, reply)| reply))),
        }
    }

    /// `applied` is the position of this broker's metadata.
    pub fn take_answer(
        &mut self,
        out: &mut Outbox,
        serial: u64,
        answer: (Position, Reply),
        applied: Position,
    ) {
        if let Entry::Occupied(mut open) = self.open.entry(serial)
            && open.get_mut().answer.get_or_insert(answer).0.index <= applied.index
        {
            let ask = open.remove();
            self.end(out, ask, applied);
        }
    }

    /// Ends the waits whose answers the metadata has caught up with, and those that have timed out.
    pub fn release(&mut self, out: &mut Outbox, applied: Position, now: Instant) {
        let is_applied = |(position, _): &(Position, Reply)| position.index <= applied.index;
        let is_over = |_: &u64, ask: &mut Ask| {
            ask.answer.as_ref().is_some_and(is_applied) || ask.deadline <= now
        };
        for (_, ask) in Vec::from_iter(self.open.extract_if(.., is_over)) {
            self.end(out, ask, applied);
        }
    }

    /// The unanswered requests that were last sent at least `age` ago, to be sent again now.
    pub fn take_repeats(&mut self, age: Duration, now: Instant) -> Vec<(u64, Request)> {
        let open = self.open.iter_mut();
        let due = open.filter(|(_, ask)| ask.answer.is_none() && now - ask.asked_at >= age);
        let repeats = due.map(|(&serial, ask)| {
            ask.asked_at = now;
            (serial, ask.request.clone())
        });
        repeats.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{SECOND, waiter, woken};

    #[test]
    fn an_answer_waits_for_the_metadata_and_is_not_passed_on_without_it() {
        let (mut asks, mut out, start) = (Asks::default(), Outbox::default(), Instant::default());
        let at = |index| Position { term: 1, index };
        for (number, position) in [(1, at(6)), (2, at(7))] {
            let serial = asks.add(Request::Barrier, start, SECOND, waiter(number));
            asks.take_answer(&mut out, serial, (position, Reply::Done), at(5));
        }
        assert!(woken(&mut out).is_empty() && asks.take_repeats(Duration::ZERO, start).is_empty());

        asks.release(&mut out, at(6), start + SECOND);
        assert_eq!(woken(&mut out), ["1: Answered(Some(Done))", "2: Answered(None)"]);
    }
}
