//! Tracks how much of a log has been fsynced.
//!
//! # Invariant
//!
//! [`Durability::on_disk`] describes the log as it is now, never a part that has been truncated: an
//! fsync that began before a truncation counts only for the records that survived it.

use std::collections::VecDeque;

use hawser_model::{LeaderEpoch, Offset};
use hawser_storage::Ticket;

use crate::prefetch::prefetch_end;

/// A log's end offset and adopted leader epoch at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub end: Offset,
    pub adopted: Option<LeaderEpoch>,
}

#[derive(Debug)]
pub struct Durability {
    on_disk: Extent,
    writing: VecDeque<(Ticket, Extent)>,
    barrier: Barrier,
}

/// A write that commits wait for, although it adds no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Barrier {
    None,
    Queued,
    Writing(Ticket),
}

impl Durability {
    pub fn shrink(&mut self) {
        self.writing.shrink_to_fit();
    }

    pub fn new(on_disk: Extent) -> Self {
        Self { on_disk, writing: VecDeque::new(), barrier: Barrier::None }
    }

    pub fn on_disk(&self) -> Extent {
        self.on_disk
    }

    pub fn prefetch(&self) {
        prefetch_end(self.writing.as_slices().0);
    }

    /// Makes the log's next write a barrier.
    pub fn queue_barrier(&mut self) {
        self.barrier = Barrier::Queued;
    }

    pub fn awaits_barrier(&self) -> bool {
        self.barrier != Barrier::None
    }

    pub fn writing(&mut self, ticket: Ticket, extent: Extent) {
        let latest = self.writing.back().map(|&(ticket, _)| ticket);
        assert!(latest <= Some(ticket), "a log's writes are submitted in order");
        assert!(self.on_disk.end <= extent.end, "a truncated record no longer counts as fsynced");
        self.writing.push_back((ticket, extent));
        if self.barrier == Barrier::Queued {
            self.barrier = Barrier::Writing(ticket);
        }
    }

    pub fn fsynced(&mut self, through: Ticket) {
        while let Some((_, extent)) = self.writing.pop_front_if(|(ticket, _)| *ticket <= through) {
            self.on_disk = extent;
        }
        if matches!(self.barrier, Barrier::Writing(ticket) if ticket <= through) {
            self.barrier = Barrier::None;
        }
    }

    pub fn truncate(&mut self, end: Offset) {
        let writing = self.writing.iter_mut().map(|(_, extent)| extent);
        for extent in writing.chain([&mut self.on_disk]) {
            extent.end = extent.end.min(end);
        }
    }
}
