//! Counts the bytes of records that consumers are sent: by replica for the balancer, and by the
//! consumer's rack for the metrics.

use std::cell::{Cell, RefCell};

use hawser_model::{Map, ReplicaId};
use hawser_protocol::batch::Batch;

/// Request handlers see the replicas only through a shared reference.
#[derive(Default)]
pub struct Served {
    /// Only the replicas that have been read since they were last reported.
    by_replica: RefCell<Map<ReplicaId, u64>>,
    by_locality: [Cell<u64>; 3],
}

/// Where a consumer is, going by its `client.rack`.
#[derive(Clone, Copy, Debug)]
pub enum Locality {
    OwnRack,
    OtherRack,
    /// The consumer or this broker has no rack.
    Unknown,
}

impl Locality {
    pub fn of(consumers_rack: &str, own_rack: Option<&str>) -> Self {
        match own_rack.filter(|_| !consumers_rack.is_empty()) {
            Some(rack) if rack == consumers_rack => Self::OwnRack,
            Some(_) => Self::OtherRack,
            None => Self::Unknown,
        }
    }
}

impl Served {
    pub fn note_batches(&self, replica_id: ReplicaId, batches: &[Batch]) {
        let bytes: usize = batches.iter().map(Batch::size).sum();
        *self.by_replica.borrow_mut().entry(replica_id).or_default() += bytes as u64;
    }

    pub fn note_response(&self, to: Locality, bytes: usize) {
        self.by_locality[to as usize].update(|total| total + bytes as u64);
    }

    pub fn take_by_replica(&self) -> Map<ReplicaId, u64> {
        self.by_replica.take()
    }

    /// Since the broker started, in the order of [`Locality`]'s variants.
    pub fn by_locality(&self) -> [u64; 3] {
        self.by_locality.each_ref().map(Cell::get)
    }
}
