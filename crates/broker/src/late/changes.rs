//! Takes a client's change to the controller, which names its conflict.
//!
//! # Invariant
//!
//! A change carries an index of the metadata log from before it was sent. The controller declines it if its
//! subject has been changed since. It is sent again, with a later index, only after a probe.

use std::time::Duration;

use hawser_model::Now;
use hawser_protocol::peer::admin::{Reply, Request};

use super::LEAST_TIMEOUT;
use super::table::{Action, Conflict, Proven, look_up};
use crate::env::Env;
use crate::event::{Caller, Proof};
use crate::view::View;
use crate::waiter::{Change, Outcome, Sent, Waiter};

/// An older proof was held up, as by a pause, and counts for nothing.
pub fn is_fresh(view: &View, proven_at: Now) -> bool {
    view.clock.most_time_since(proven_at) < LEAST_TIMEOUT
}

/// Like [`Env::ask`]. The wait ends without a reply if the caller has gone, and with [`Reply::Overtaken`] if a
/// Kafka client's change is refused.
pub fn ask(
    env: &mut Env,
    (caller, sent): (Caller, Sent),
    request: Request,
    timeout: Duration,
    waiter: Waiter,
) {
    if request.is_harmless_to_repeat() {
        return env.ask(request, timeout, waiter);
    }
    let deadline = env.view.now() + timeout;
    let change = Change { request, caller, sent, timeout, proven_at: None, deadline, waiter };
    env.out.probe(caller, Proof::NotClosed, Waiter::Change(change.into()));
}

pub fn resume(env: &mut Env, mut change: Box<Change>, outcome: Outcome) {
    let (now, clock) = (env.view.now(), &env.view.clock);
    match outcome {
        Outcome::Probed(true) if now < change.deadline => {
            change.proven_at = change.proven_at.and(Some(clock.outside()));
            env.ask(change.request.clone(), change.deadline - now, Waiter::Change(change));
        }
        Outcome::Probed(_) => env.out.wake(change.waiter, Outcome::Answered(None)),
        Outcome::Answered(Some(Reply::Overtaken(index))) => {
            let conflict =
                if index == Reply::UNDOES { Conflict::Undoes } else { Conflict::Overtaken(now) };
            // Only one byte can be sent ahead, so a second probe counts only while the first is fresh.
            let is_held_up = change.proven_at.is_some_and(|at| !is_fresh(env.view, at))
                || change.sent.at.is_none_or(|at| clock.most_time_since(at) >= change.timeout);
            let proven = if is_held_up { Proven::HeldUp } else { Proven::Opened };
            match (look_up(conflict, proven), change.caller) {
                (Action::Refuse, Caller::Kafka(_)) => env.out.wake(change.waiter, outcome),
                (Action::Refuse, _) => env.out.wake(change.waiter, Outcome::Answered(None)),
                (_, caller) => {
                    (change.sent.as_of.index, change.proven_at) = (index, Some(clock.outside()));
                    env.out.probe(caller, Proof::Acknowledged, Waiter::Change(change));
                }
            }
        }
        answer => env.out.wake(change.waiter, answer),
    }
}
