//! Takes a client's change to the controller, unless the client has abandoned it.
//!
//! # Invariant
//!
//! A change carries an index of the metadata log from before its client was last known to wait. The
//! controller refuses it if its subject has been changed since. It is then sent again with a later
//! index only if the client proves that it still waits, which makes the two changes concurrent.
//!
//! Some clients keep their connection after a timeout. So a change that may have been held up
//! for that long is not sent again at all.

use std::time::Duration;

use hawser_model::Now;
use hawser_protocol::peer::admin::{Reply, Request};

use crate::env::Env;
use crate::event::{Caller, Proof};
use crate::view::View;
use crate::waiter::{Change, Outcome, Sent, Waiter};

/// A proof that is older than this was held up, as by a pause, and counts for nothing.
const PROOF_LASTS: Duration = Duration::from_secs(2);

pub fn is_fresh(view: &View, proven_at: Now) -> bool {
    view.clock.most_time_since(proven_at) < PROOF_LASTS
}

/// Like [`Env::ask`]. The wait ends without a reply if the caller has gone.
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
    let (now, outside) = (env.view.now(), env.view.clock.outside());
    match outcome {
        Outcome::Probed(true) if now < change.deadline => {
            change.proven_at = change.proven_at.and(Some(outside));
            env.ask(change.request.clone(), change.deadline - now, Waiter::Change(change));
        }
        // Only one byte can be sent ahead. If the change is overtaken again, the first proof still
        // counts as long as nothing has stalled.
        Outcome::Answered(Some(Reply::Overtaken(index)))
            if change.proven_at.is_none_or(|at| is_fresh(env.view, at))
                && change
                    .sent
                    .at
                    .is_some_and(|at| env.view.clock.most_time_since(at) < change.timeout) =>
        {
            (change.sent.as_of.index, change.proven_at) = (index, Some(outside));
            env.out.probe(change.caller, Proof::Acknowledged, Waiter::Change(change));
        }
        Outcome::Probed(_) | Outcome::Answered(Some(Reply::Overtaken(_))) => {
            env.out.wake(change.waiter, Outcome::Answered(None))
        }
        answer => env.out.wake(change.waiter, answer),
    }
}
