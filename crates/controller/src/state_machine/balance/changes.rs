//! Carries out a plan, within the limits on moves.
//!
//! # Invariant
//!
//! A change is made only to a partition that is still as the plan found it, and only if each new disk
//! is still fit and has the space. Any other change is dropped.

use std::cmp::Reverse;

use hawser_model::PartitionId;
use hawser_model::metadata::MoveReason;
use hawser_protocol::peer::admin::Place;

use super::bins::{Level, Resource};
use super::layout::{Layout, Partition};
use super::survey::is_movable;
use crate::state_machine::anchors::Anchor;
use crate::state_machine::index::place;
use crate::state_machine::mover::{Mover, Obstacle};

/// Where one partition's replicas are, and where they are to be, in order of preference.
pub struct Change {
    pub id: PartitionId,
    pub from: Vec<Place>,
    pub to: Vec<Place>,
    /// The partition's part of all the leaders' bytes or batches, whichever is more.
    pub weight: f64,
    /// As the plan found it.
    pub anchor: Anchor,
}

/// Those that copy nothing come first, and then the busiest.
pub fn changes_in(layout: &Layout) -> Vec<Change> {
    let is_moved =
        |it: &Partition| layout.replicas[it.replicas.clone()].iter().any(|it| it.disk != it.origin);
    let is_changed =
        |it: &&Partition| it.is_movable && (it.leader != it.replicas.start || is_moved(it));
    let mut changed = Vec::from_iter(layout.partitions.iter().filter(is_changed));
    changed.sort_by_cached_key(|it| {
        (is_moved(it), Reverse(it.traffic.bytes_in + it.traffic.bytes_out))
    });
    let part = |it: &Partition, resource| {
        layout.bins(Level::Leaders).part(it.load(Level::Leaders), resource)
    };
    let change = |it: &Partition| Change {
        id: it.id,
        anchor: it.anchor,
        weight: part(it, Resource::Bytes).max(part(it, Resource::Batches)),
        from: layout.places_before(it).collect(),
        to: layout.places_after(it).collect(),
    };
    changed.into_iter().map(change).collect()
}

impl Change {
    pub fn joining(&self) -> impl Iterator<Item = Place> {
        self.to.iter().copied().filter(|it| !self.from.contains(it))
    }

    pub fn leaving(&self) -> impl Iterator<Item = Place> {
        self.from.iter().copied().filter(|it| !self.to.contains(it))
    }

    pub fn start(&self, mover: &mut Mover) -> Result<(), Obstacle> {
        let (id, pending) = (self.id, &*mover.pending);
        let partition = pending.cluster().partition(id).ok_or(Obstacle::Nowhere)?;
        if self.joining().any(|it| mover.is_busy(it)) {
            return Err(Obstacle::Busy);
        }
        let is_as_planned = is_movable(pending, id, partition)
            && partition.replicas.iter().map(place).eq(self.from.iter().copied());
        let has_started = is_as_planned && mover.start(id, &self.to, MoveReason::Balance).is_ok();
        has_started.then_some(()).ok_or(Obstacle::Nowhere)
    }
}
