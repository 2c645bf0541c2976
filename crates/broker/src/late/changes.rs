//! Takes a client's change to the controller, which names its conflict.
//!
//! # Invariant
//!
//! A change carries an index of the metadata log from before it was sent. The controller declines it if its
//! subject has been changed since. It is sent again, with a later index, only after a probe.

use std::time::Duration;

use hawser_model::Now;
use hawser_protocol::peer::admin::{Reply, Request};

use super::{CLOSURE_FOLLOWS_WITHIN, LEAST_TIMEOUT, Late, Moment};
use crate::env::Env;
use crate::event::{Caller, Proof};
use crate::view::View;
use crate::waiter::{Change, Outcome, Sent, Waiter};

/// An older proof was held up, as by a pause, and counts for nothing.
pub fn is_fresh(view: &View, proven_at: Now) -> bool {
    view.clock.most_time_since(proven_at) < LEAST_TIMEOUT
}

/// Like [`Env::ask`]. The wait ends without a reply if the caller has gone, and with [`Reply::Overtaken`] if the
/// change is refused.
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

pub fn resume(env: &mut Env, late: &mut Late, mut change: Box<Change>, outcome: Outcome) {
    let (view, now) = (env.view, env.view.now());
    let destroys = |it: &Change| it.request.may_destroy_records(&view.cluster);
    match outcome {
        Outcome::Probed(true) if now < change.deadline => {
            change.proven_at = change.proven_at.and(Some(view.clock.outside()));
            if let (Some(_), Caller::Kafka(id)) = (change.proven_at, change.caller)
                && destroys(&change)
                && change.sent.patience.take().is_some()
            {
                let index = change.sent.as_of.index;
                late.note(id.connection, |it| it.cleared = Moment { index, ..it.cleared });
            }
            env.ask(change.request.clone(), change.deadline - now, Waiter::Change(change));
        }
        Outcome::Probed(_) => env.out.wake(change.waiter, Outcome::Answered(None)),
        Outcome::Answered(Some(Reply::Overtaken(index))) => {
            let (undoes, sent) = (index == Reply::UNDOES, change.sent);
            // Only one byte can be sent ahead, so a second probe counts only while the first is fresh.
            let is_held_up = change.proven_at.is_some_and(|at| !is_fresh(view, at))
                || sent.at.is_none_or(|at| view.clock.most_time_since(at) >= change.timeout);
            if sent.is_whole && (is_held_up || undoes && sent.repeats_unseen) {
                return env.out.wake(change.waiter, outcome);
            } else if is_held_up {
                return env.out.wake(change.waiter, Outcome::Answered(None));
            }
            // A reply follows the metadata that it is based on.
            let seen = view.cluster.position.index;
            change.sent.as_of.index = if undoes { seen } else { index.max(seen) };
            // A closure is waited for only once, or a busy rival would overtake the change during each wait.
            let is_first = change.proven_at.replace(view.clock.outside()).is_none();
            let wait = sent.patience.filter(|_| destroys(&change));
            let wait = wait.or(is_first.then_some(CLOSURE_FOLLOWS_WITHIN));
            let proof = wait.map_or(Proof::Acknowledged, Proof::StaysOpen);
            env.out.probe(change.caller, proof, Waiter::Change(change));
        }
        answer => env.out.wake(change.waiter, answer),
    }
}
