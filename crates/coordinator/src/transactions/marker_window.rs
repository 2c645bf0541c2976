//! Decides which transactions send their markers next.
//!
//! # Invariant
//!
//! A coordinator has fewer than twice [`WINDOW`] markers in flight, however many transactions end
//! together. A marker stops counting when it is acknowledged or given up for lost, so a partition that
//! takes no marker slows the others down, but cannot stop them.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use hawser_model::{Instant, PartitionId};

use crate::Name;

const WINDOW: usize = 2048;

/// In the queue, a transaction counts as having come this much later for each of its partitions. So
/// narrow ones pass wide ones, but not for ever.
const DELAY_PER_PARTITION: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub struct MarkerWindow {
    in_flight: usize,
    queue: BTreeSet<(Instant, Name)>,
}

/// One transaction's place in the queue, or its part of the window.
#[derive(Debug, Default)]
pub struct Flight {
    queued_as: Option<Instant>,
    in_flight: usize,
    last_sent: Option<PartitionId>,
}

impl Flight {
    pub fn is_queued(&self) -> bool {
        self.queued_as.is_some()
    }

    pub fn is_in_flight(&self) -> bool {
        self.in_flight > 0
    }
}

impl MarkerWindow {
    /// Gives up on the transaction's markers in flight, and queues it to send `count` markers.
    pub fn enqueue(&mut self, id: &Name, flight: &mut Flight, count: usize, now: Instant) {
        self.land(flight, usize::MAX);
        let place = now + DELAY_PER_PARTITION * count.min(WINDOW) as u32;
        self.queue.insert((*flight.queued_as.get_or_insert(place), id.clone()));
    }

    /// The transaction whose turn it is, if the window has room. It must then call [`Self::take_off`].
    pub fn pop(&mut self) -> Option<Name> {
        (self.in_flight < WINDOW).then(|| self.queue.pop_first())?.map(|(_, id)| id)
    }

    /// Chooses the partitions to mark now. A transaction that is wider than the window goes on where it
    /// stopped, so that every partition gets its turn.
    pub fn take_off(
        &mut self,
        flight: &mut Flight,
        unmarked: &BTreeSet<PartitionId>,
    ) -> Vec<PartitionId> {
        let later = unmarked.range((flight.last_sent.map_or(Unbounded, Excluded), Unbounded));
        let mut chosen =
            Vec::from_iter(later.chain(unmarked).take(unmarked.len().min(WINDOW)).copied());
        *flight =
            Flight { queued_as: None, in_flight: chosen.len(), last_sent: chosen.last().copied() };
        self.in_flight += chosen.len();
        chosen.sort_unstable();
        chosen
    }

    pub fn land(&mut self, flight: &mut Flight, count: usize) {
        let count = count.min(flight.in_flight);
        (flight.in_flight, self.in_flight) = (flight.in_flight - count, self.in_flight - count);
    }

    /// The transaction has no more markers to send.
    pub fn withdraw(&mut self, id: &Name, flight: &mut Flight) {
        self.land(flight, usize::MAX);
        if let Some(place) = std::mem::take(flight).queued_as {
            self.queue.remove(&(place, id.clone()));
        }
    }
}
