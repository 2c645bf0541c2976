//! Counts the work that the real code does. A seed decides the counts, as it does all else.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use hawser_broker::{Job, Workers};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Count {
    /// Between nodes, controllers included.
    Messages,
    GroupCommits,
    /// A broker gives a replica a post, or settles one that was edited.
    Visits,
    /// In a broker's steps.
    BrokerAllocations,
    /// In storage, and in the file system in memory under it.
    DiskAllocations,
    /// To decode requests, to encode answers, and to do both to messages.
    WireAllocations,
}

/// Runs some work, and returns how often, or how much, it allocated.
type AllocationCounter = fn(&mut dyn FnMut()) -> u64;

/// Its clones share its counts.
#[derive(Clone, Default)]
pub struct Meter(Arc<State>);

#[derive(Default)]
struct State {
    counts: [AtomicU64; Count::ALL.len()],
    largest_step: AtomicU64,
    allocation_counter: OnceLock<AllocationCounter>,
}

impl Count {
    pub const ALL: [Self; 6] = [
        Self::Messages,
        Self::GroupCommits,
        Self::Visits,
        Self::BrokerAllocations,
        Self::DiskAllocations,
        Self::WireAllocations,
    ];
}

impl Meter {
    /// Allocations are not counted without this, since it takes a slower global allocator.
    pub fn count_allocations_with(&self, counter: AllocationCounter) {
        self.0.allocation_counter.get_or_init(|| counter);
    }

    /// Returns a count, and starts it again from zero.
    pub fn take(&self, count: Count) -> u64 {
        self.0.counts[count as usize].swap(0, Relaxed)
    }

    /// The most that one step of a broker has allocated since the last call.
    pub fn take_largest_step(&self) -> u64 {
        self.0.largest_step.swap(0, Relaxed)
    }

    pub(super) fn add(&self, count: Count, more: u64) {
        self.0.counts[count as usize].fetch_add(more, Relaxed);
    }

    pub(super) fn allocations<T>(&self, count: Count, work: impl FnOnce() -> T) -> T {
        let Some(counter) = self.0.allocation_counter.get() else { return work() };
        let (mut work, mut result) = (Some(work), None);
        let allocated = counter(&mut || result = work.take().map(|work| work()));
        self.add(count, allocated);
        if count == Count::BrokerAllocations {
            self.0.largest_step.fetch_max(allocated, Relaxed);
        }
        result.expect("a counter runs the work once")
    }
}

impl Workers for Meter {
    fn run(&mut self, jobs: &mut [Job], visits: usize) {
        self.add(Count::Visits, visits as u64);
        jobs.iter_mut().for_each(|job| job());
    }
}
