//! Counts the bytes of backfill that are in flight: asked for, and not yet stored.
//!
//! # Invariant
//!
//! No chunk is requested for a disk, or from a broker, whose window is full. That is all the flow
//! control there is between a source's disk and a target's: whichever is slower sets the rate.

use std::collections::BTreeMap;

use hawser_model::metadata::Replica;
use hawser_model::{DiskId, NodeId};

use super::transit::Transit;
use crate::event::DiskSlot;
use crate::view::View;

/// A third is being stored, a third waits for that, and a third is being read and sent.
const CHUNKS_PER_DISK: u64 = 12;
/// Bounds what waits in a source's link to this broker, however many disks ask.
const CHUNKS_PER_BROKER: u64 = 16;
/// The windows of one replica that are fetched at once, while it has its disk to itself.
const MOST_LANES: usize = 4;

pub struct Window {
    chunk_bytes: i64,
    targets: BTreeMap<DiskSlot, Target>,
    /// The bytes that have been asked of each broker, and of each of its disks.
    brokers: BTreeMap<NodeId, i64>,
    sources: BTreeMap<(NodeId, DiskId), i64>,
}

#[derive(Clone, Copy, Default)]
struct Target {
    asked_bytes: i64,
    arrived_bytes: i64,
    jobs: i64,
}

/// The most that one disk has in flight, and the most that one reads for others at a time.
pub fn disk_bytes(view: &View) -> u64 {
    CHUNKS_PER_DISK * u64::from(view.config.settings.backfill_chunk_bytes)
}

impl Window {
    pub fn new(view: &View) -> Self {
        let chunk_bytes = view.config.settings.backfill_chunk_bytes.into();
        let (targets, brokers, sources) = Default::default();
        Self { chunk_bytes, targets, brokers, sources }
    }

    /// Adds one job's chunks, or with a `sign` of -1 takes them away: the sizes of those that have
    /// arrived, and the sources and sizes of those that have been asked for.
    pub fn count<'a>(
        &mut self,
        slot: DiskSlot,
        arrived: impl Iterator<Item = usize>,
        asked: impl Iterator<Item = (&'a Replica, usize)>,
        sign: i64,
    ) {
        let (mut arrived, mut asked) = (arrived.peekable(), asked.peekable());
        let target = self.targets.entry(slot).or_default();
        target.jobs += sign * i64::from(arrived.peek().is_some() || asked.peek().is_some());
        // A chunk that is nearly empty costs the disk an fsync all the same.
        let weight = |bytes: usize| sign * (bytes as i64).max(self.chunk_bytes / 16).max(1);
        target.arrived_bytes += arrived.map(weight).sum::<i64>();
        for (source, bytes) in asked {
            target.asked_bytes += weight(bytes);
            *self.brokers.entry(source.node).or_default() += weight(bytes);
            *self.sources.entry((source.node, source.disk)).or_default() += weight(bytes);
        }
    }

    fn target(&self, slot: DiskSlot) -> Target {
        self.targets.get(&slot).copied().unwrap_or_default()
    }

    pub fn has_room_on(&self, slot: DiskSlot) -> bool {
        let Target { asked_bytes, arrived_bytes, .. } = self.target(slot);
        asked_bytes + arrived_bytes < CHUNKS_PER_DISK as i64 * self.chunk_bytes
    }

    pub fn may_ask(&self, broker: NodeId, transit: &Transit) -> bool {
        let most_bytes = transit.scale(broker, CHUNKS_PER_BROKER * self.chunk_bytes as u64);
        self.brokers.get(&broker).is_none_or(|&it| it < most_bytes as i64)
    }

    /// Whether most of what the replica's disk reads at a time has been asked of it by this broker alone.
    pub fn is_overloaded(&self, source: &Replica) -> bool {
        let most_bytes = CHUNKS_PER_DISK as i64 * self.chunk_bytes * 2 / 3;
        self.sources.get(&(source.node, source.disk)).is_some_and(|&it| it >= most_bytes)
    }

    /// How many lanes a job may use beside the others of its disk. A source reads one window of each
    /// of several replicas more cheaply than several windows of one.
    pub fn lanes_on(&self, slot: DiskSlot) -> usize {
        (MOST_LANES / (1 + self.target(slot).jobs as usize)).max(1)
    }

    /// Whether the disk's window is mostly taken by chunks that have arrived.
    pub fn waits_for_disk(&self, slot: DiskSlot) -> bool {
        let target = self.target(slot);
        target.arrived_bytes > target.asked_bytes
    }
}
