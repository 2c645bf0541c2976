//! Applies an operator's replication throttles to the backfill of the moves that an operator
//! requested.
//!
//! # Invariant
//!
//! A copy that a partition is short of is never throttled, whoever asked for it. Nor are the
//! records that are written during a move, or it might never end. All earlier ones are: a new replica
//! under a throttle is sent none of them from the leader's memory.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use hawser_model::metadata::{Cluster, Flow, MoveReason};
use hawser_model::{Instant, NodeId, PartitionId, ReplicaId};
use hawser_protocol::peer::backfill::{Chunk, RangeRequest};

use crate::clock::TICK;

/// Under a throttle, chunks are small enough for this many to pass in a second.
const CHUNKS_PER_SECOND: u64 = 4;

pub struct Cap {
    /// The broker that the throttle was set on, and that enforces it.
    on: NodeId,
    flow: Flow,
    bytes_per_second: NonZeroU64,
}

/// What each throttled flow of this broker has yet to pay for.
#[derive(Default)]
pub struct Meters(BTreeMap<Flow, Debt>);

/// It is kept in bytes, so that a change of the throttle applies to it too.
#[derive(Clone, Copy)]
struct Debt {
    bytes: u64,
    since: Instant,
}

/// The throttles that apply to a backfill from the broker `source` to a replica on `target`.
pub fn caps(
    cluster: &Cluster,
    partition: PartitionId,
    source: NodeId,
    (target, replica_id): (NodeId, ReplicaId),
) -> Vec<Cap> {
    let Some(partition) = cluster.partition(partition) else { return Vec::new() };
    let moving = partition.moving.as_ref();
    if !moving
        .is_some_and(|it| it.reason == MoveReason::Requested && !it.original.contains(&replica_id))
    {
        return Vec::new();
    }
    if partition.is_under_replicated() && partition.in_sync().all(|it| it.node != target) {
        return Vec::new();
    }
    let mut flows = Vec::new();
    if partition.replicas.iter().any(|replica| replica.node == target && replica.id != replica_id) {
        flows.push((target, Flow::BetweenDisks));
    }
    if source != target {
        flows.extend([(source, Flow::Out), (target, Flow::In)]);
    }
    let cap = |(on, flow)| {
        Some(Cap { on, flow, bytes_per_second: cluster.throttles().in_force(on, flow)? })
    };
    flows.into_iter().filter_map(cap).collect()
}

/// Whether any throttle applies to a copy from the partition's leader to this replica.
pub fn applies(cluster: &Cluster, id: PartitionId, replica_id: ReplicaId) -> bool {
    let ends =
        cluster.partition(id).and_then(|it| it.leading_replica().zip(it.replica(replica_id)));
    ends.is_some_and(|(from, to)| !caps(cluster, id, from.node, (to.node, to.id)).is_empty())
}

pub fn chunk_bytes(caps: &[Cap], unthrottled: u32) -> u32 {
    let sizes = caps.iter().map(|cap| cap.bytes_per_second.get().div_ceil(CHUNKS_PER_SECOND));
    sizes.fold(u64::from(unthrottled), u64::min) as u32
}

impl Cap {
    fn paid_at(&self, debt: Debt) -> Instant {
        debt.since + Duration::from_secs_f64(debt.bytes as f64 / self.bytes_per_second.get() as f64)
    }
}

impl Meters {
    pub fn is_blocked(&self, caps: &[Cap], own: NodeId, now: Instant) -> bool {
        let mut own = caps.iter().filter(|cap| cap.on == own);
        own.any(|cap| self.0.get(&cap.flow).is_some_and(|&debt| cap.paid_at(debt) > now))
    }

    pub fn spend(&mut self, caps: &[Cap], own: NodeId, bytes: u64, now: Instant) {
        for cap in caps.iter().filter(|cap| cap.on == own) {
            let debt = self.0.entry(cap.flow).or_insert(Debt { bytes: 0, since: now });
            let paid_at = cap.paid_at(*debt);
            // The wait for the next tick does not lower the flow's rate, but an idle flow saves up
            // no credit.
            if paid_at <= now {
                *debt =
                    Debt { bytes: 0, since: if now - paid_at > 2 * TICK { now } else { paid_at } };
            }
            debt.bytes += bytes;
        }
    }
}

/// What a chunk has beyond the size that was asked for and charged, since it has at least one batch.
pub fn excess_bytes(request: &RangeRequest, chunk: Option<&Chunk>) -> u64 {
    (chunk.map_or(0, Chunk::size) as u64).saturating_sub(request.max_bytes.into())
}
