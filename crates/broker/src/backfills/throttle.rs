//! Applies an operator's replication throttles to the backfill of the moves that an operator
//! requested.
//!
//! # Invariant
//!
//! Repairs, and replicas that are catching up after being offline, are never throttled.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use hawser_model::metadata::{Cluster, Flow, MoveReason};
use hawser_model::{Instant, NodeId, PartitionId, ReplicaId};

use crate::clock::TICK;

/// Under a throttle, chunks are small enough for this many to pass in a second.
const CHUNKS_PER_SECOND: u64 = 4;

pub struct Cap {
    /// The broker that the throttle was set on, and that enforces it.
    on: NodeId,
    flow: Flow,
    bytes_per_second: NonZeroU64,
}

/// For each throttled flow of this broker, the time until which its next chunk must wait.
#[derive(Default)]
pub struct Meters(BTreeMap<Flow, Instant>);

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

pub fn chunk_bytes(caps: &[Cap], unthrottled: u32) -> u32 {
    let sizes = caps.iter().map(|cap| cap.bytes_per_second.get().div_ceil(CHUNKS_PER_SECOND));
    sizes.fold(u64::from(unthrottled), u64::min) as u32
}

impl Meters {
    pub fn blocked_until(&self, caps: &[Cap], own: NodeId) -> Option<Instant> {
        caps.iter()
            .filter(|cap| cap.on == own)
            .filter_map(|cap| self.0.get(&cap.flow))
            .max()
            .copied()
    }

    pub fn spend(&mut self, caps: &[Cap], own: NodeId, bytes: u32, now: Instant) {
        for cap in caps.iter().filter(|cap| cap.on == own) {
            let cost =
                Duration::from_secs_f64(f64::from(bytes) / cap.bytes_per_second.get() as f64);
            let paid = self.0.entry(cap.flow).or_insert(now);
            // The wait for the next tick does not lower the flow's rate, but an idle flow saves up
            // no credit.
            *paid = if now - *paid > 2 * TICK { now } else { *paid } + cost;
        }
    }
}
