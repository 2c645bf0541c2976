//! Holds back a write that no other broker would see before it commits, until the writer's rights are known to be current.
//!
//! A broker whose clocks have all stood still, as in a paused virtual machine, keeps the rest of its [lease](crate::lease).
//! Any other write waits for another holder, which knows of a revocation. A partition's only holder has nobody to
//! wait for, so it asks the controller, or most brokers if no controller answers. Writes that wait together share one *round*.
//!
//! # Invariant
//!
//! Such a write is handled only after a round that began after it came, or once the lease is in doubt, which refuses
//! it. A connection's events stay in their order.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_access::{Proof, User};
use hawser_model::{Instant, Map};
use hawser_protocol::peer::admin::Request;
use hawser_protocol::peer::control::LEASE;

use crate::env::Env;
use crate::event::ConnectionId;
use crate::input::Event;
use crate::lease::Lease;
use crate::requests::{Requests, written_by};
use crate::view::View;
use crate::waiter::Waiter;

/// A round that has had no answer for this long no longer keeps the next from beginning.
const NEXT_ROUND_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LoneWrites {
    held: VecDeque<Event>,
    /// How many of those each connection has.
    counts: Map<ConnectionId, usize>,
    /// The serial number of the first that is held.
    first: u64,
    /// Those before this serial number may be handled.
    confirmed: u64,
    /// When the last round began, and the serial number before which it confirms.
    round: Option<(Instant, u64)>,
}

impl LoneWrites {
    /// Returns the event if it need not wait.
    pub fn admit(&mut self, view: &View, requests: &Requests, event: Event) -> Option<Event> {
        let Some(connection) = connection_of(&event) else { return Some(event) };
        let is_lone = || {
            let mut partitions = written_by(&event).iter();
            partitions.any(|it| {
                view.find(&it.topic, it.index).is_ok_and(|it| {
                    it.partition.min_isr <= 1
                        && it.partition.holders().all(|it| it.node == view.config.id)
                })
            })
        };
        let must_wait = self.counts.contains_key(&connection)
            || requests.user_of(connection).is_some_and(|it| may_be_revoked_unseen(view, it))
                && is_lone();
        if !must_wait {
            return Some(event);
        }
        *self.counts.entry(connection).or_default() += 1;
        self.held.push_back(event);
        None
    }

    /// The controller has answered a round, and the metadata has reached its answer.
    pub fn confirm(&mut self, before: u64) {
        self.confirmed = self.confirmed.max(before);
    }

    /// Call it in every step, before [`Self::release`].
    pub fn review(&mut self, env: &mut Env, lease: &Lease) {
        let end = self.first + self.held.len() as u64;
        if self.confirmed == end {
            return;
        }
        let now = env.view.clock.reading(env.view.config.boot).taken_at;
        match self.round {
            _ if lease.is_in_doubt() => self.confirm(end),
            Some((began, before)) if lease.agreed_since(env.view) >= Some(began) => {
                self.confirm(before)
            }
            _ => {}
        }
        let is_under_way =
            |(began, before)| before > self.confirmed && now - began < NEXT_ROUND_AFTER;
        if self.confirmed < end && !self.round.is_some_and(is_under_way) {
            self.round = Some((now, end));
            lease.ask_for_reports(env.view, env.out);
            if !env.controller.is_unreachable(env.view.now()) {
                env.ask(Request::Barrier, LEASE, Waiter::LoneWrites { before: end });
            }
        }
    }

    pub fn release(&mut self) -> Option<Event> {
        let event = self.held.pop_front_if(|_| self.first < self.confirmed)?;
        self.first += 1;
        let connection = connection_of(&event).expect("only a connection's events are held");
        let count = self.counts.get_mut(&connection).expect("each held event is counted");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&connection);
        }
        Some(event)
    }
}

fn connection_of(event: &Event) -> Option<ConnectionId> {
    match event {
        Event::Request { id, .. } => Some(id.connection),
        Event::Disconnected(connection) => Some(*connection),
        _ => None,
    }
}

/// No change is acknowledged without a cluster's only broker. A stranger in an open cluster has no rights of his own.
fn may_be_revoked_unseen(view: &View, user: &User) -> bool {
    !user.needs_no_metadata()
        && view.cluster.brokers().len() > 1
        && (user.proof != Proof::Nothing || !User::is_open(view.cluster.access()))
}
