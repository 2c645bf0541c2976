//! Fetches the corrupt batches that have severed the tails of replicas, while their partitions have no
//! leader to send those tails again.
//!
//! # Invariant
//!
//! A replica takes only a batch whose header it already has. So a reply may come from any replica, at
//! any time and any number of times, and nothing is remembered about the requests.

use std::time::Duration;

use hawser_model::ReplicaId;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{RangeReply, RangeRequest};

use crate::env::Env;
use crate::replicas::Replicas;

/// Several times within the wait of an election, since the first request may precede the others' start.
pub const ASK_EVERY: Duration = Duration::from_millis(250);

/// Asks every other running replica for each corrupt severed batch of this one.
pub fn ask(env: &mut Env, replicas: &Replicas, target: ReplicaId) {
    let cluster = &env.view.cluster;
    let Some(replica) = replicas.get(target).map(|hosted| &hosted.replica) else { return };
    let all = cluster.partition(replica.partition).map_or(&[][..], |it| &it.replicas);
    for header in replica.log.corrupt_severed() {
        for source in all.iter().filter(|it| it.id != target && cluster.is_up(it.node)) {
            let (range, epoch) = (header.base..header.end(), Some(header.epoch));
            // A chunk has at least one batch, however large.
            let request = RangeRequest { source: source.id, target, range, max_bytes: 1, epoch };
            env.out.send(source.node, Message::RangeRequest(request));
        }
    }
}

pub fn take_reply(replicas: &mut Replicas, RangeReply { request, chunk, .. }: &RangeReply) {
    let is_idle = replicas.get(request.target).is_some_and(|it| it.replica.is_idle());
    if let Some(batch) = chunk.as_ref().and_then(|it| it.batches.first()).filter(|_| is_idle)
        && let Some(hosted) = replicas.edit(request.target)
    {
        hosted.replica.log.mend_severed(batch);
    }
}
