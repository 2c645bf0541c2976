//! Notices clients that pay dearly for history that is unsorted, and has their replicas sorted from then on.
//!
//! A group's members share each read of the journal, so the device is asked for little more than they get.
//! One who reads a few quiet partitions takes a read for each small batch.
//!
//! # Invariant
//!
//! Reads that the page cache serves ask for no sorting, and nor do a few reads now and then.

use std::collections::BTreeSet;
use std::mem::take;

use hawser_model::{Instant, ReplicaId};

use crate::catalog::Catalog;

/// Reads are judged together once they have taken so many pieces of the device. That is several times what
/// a group reads ahead.
const JUDGED_PIECES: u64 = 64;
/// Reads are dear if the device is asked for more than this many bytes for each that is served.
const DEAR_BYTES_PER_BYTE: u64 = 4;
/// Reads that pause for so many ticks are forgotten.
const PAUSE_TICKS: u32 = 10;
/// A demand outlasts the last read from the device by so many ticks, so that an hourly job keeps it up.
const LASTING_TICKS: u32 = 7200;

#[derive(Default)]
pub struct Demand {
    device_bytes: u64,
    served_bytes: u64,
    replicas: BTreeSet<ReplicaId>,
    last_at: Instant,
}

impl Demand {
    /// Records a round of a client's reads, which took `device_bytes` from the device.
    pub fn note(
        &mut self,
        served: impl Iterator<Item = (ReplicaId, u64)>,
        (is_sweep, device_bytes): (bool, u64),
        catalog: &mut Catalog,
        now: Instant,
    ) {
        let tick = catalog.options.tick;
        if now - self.last_at > PAUSE_TICKS * tick {
            *self = Self::default();
        }
        for (replica_id, bytes) in served.filter(|it| it.1 > 0) {
            if device_bytes > 0 && catalog.demands.contains_key(&replica_id) {
                catalog.demand_sorting(replica_id, now + LASTING_TICKS * tick);
            }
            if is_sweep {
                self.served_bytes += bytes;
                self.replicas.insert(replica_id);
            }
        }
        if is_sweep && device_bytes > 0 {
            (self.device_bytes, self.last_at) = (self.device_bytes + device_bytes, now);
        }
        if self.device_bytes >= JUDGED_PIECES * catalog.options.piece_bytes() {
            let Self { device_bytes, served_bytes, replicas, .. } = take(self);
            let dear =
                replicas.into_iter().filter(|_| device_bytes > DEAR_BYTES_PER_BYTE * served_bytes);
            dear.for_each(|it| catalog.demand_sorting(it, now + LASTING_TICKS * tick));
        }
    }
}
