//! Keeps one user's producers out of every other user's reach.
//!
//! # Invariant
//!
//! Anyone who may read a topic sees its producers' ids, so an id proves nothing. A partition knows
//! an idempotent producer by a keyed hash of its id and its user. A user who writes under another's
//! id is therefore a producer of its own, and can neither fence the other nor use its sequences.
//! Only the batch's header has the hash. Consumers see the id that the client sent.
//!
//! A transactional producer's id belongs to its transactional id, which the coordinator checks.

use hawser_access::{Proof, User};
use hawser_model::ProducerId;
use hawser_protocol::batch::{Kind, Submitted};
use hawser_protocol::kafka::TopicRef;
use hawser_replication::Log;

use crate::requests::context::Context;

/// Keys the batch's fingerprints with the cluster's secret, and binds its producer id to `user`.
pub fn seal(cx: &Context, batch: &mut Submitted, user: &User, topic: &TopicRef, index: i32) {
    let Some((stamp, secret)) = batch.contents.producer.as_mut().zip(cx.view.cluster.secret())
    else {
        return;
    };
    batch.fingerprints.key_with(secret);
    if batch.contents.kind == Kind::Plain && user.proof != Proof::Nothing {
        let leading = cx.view.find(topic, index).and_then(|named| cx.leading(named.partition));
        let bound = stamp.id.bound_to(&user.name, secret);
        if !leading.is_ok_and(|it| !it.log.may_know(bound) && began_unbound(it.log, stamp.id)) {
            stamp.id = bound;
        }
    }
}

/// Whether an idempotent producer wrote here before the cluster had a secret, or logins. It keeps
/// its plain id, so that its sequence goes on and its retries are recognised.
fn began_unbound(log: &Log, id: ProducerId) -> bool {
    !id.is_bound()
        && log.may_know(id)
        && log.last_state(id).is_none_or(|producer| producer.last_marker().is_none())
        && !log.in_transaction(id)
}
