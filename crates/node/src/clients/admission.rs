//! How many connections clients may have, in all and from one address.
//!
//! # Invariant
//!
//! Clients never take the open files that disks and other nodes need, and no one address takes
//! the last connections.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::config::ClientLimits;
use crate::log::LogThrottle;
use crate::metrics::Metrics;

/// One connection in this many is kept for addresses that have few.
const RESERVE_ONE_IN: u64 = 100;
const FEW: u32 = 16;

pub struct Admission {
    max_total: u64,
    max_per_address: u32,
    taken: Mutex<Taken>,
    refusals: LogThrottle,
    metrics: Arc<Metrics>,
}

#[derive(Default)]
struct Taken {
    total: u64,
    by_address: HashMap<IpAddr, u32>,
}

/// One connection's place, until it is dropped.
pub struct Seat {
    pub client: IpAddr,
    admission: Arc<Admission>,
}

impl Admission {
    pub fn new(limits: &ClientLimits, spare_files: u64, metrics: Arc<Metrics>) -> Arc<Self> {
        let max_total = spare_files.min(limits.max_connections.into());
        let max_per_address = limits.max_connections_per_address.unwrap_or(u32::MAX);
        Arc::new(Self {
            max_total,
            max_per_address,
            taken: Mutex::default(),
            refusals: LogThrottle::default(),
            metrics,
        })
    }

    pub fn admit(self: &Arc<Self>, client: IpAddr) -> Option<Seat> {
        let mut taken = self.taken.lock();
        if let Some(limit) = self.limit_reached(&taken, client) {
            self.metrics.client_connections_refused.inc();
            if self.refusals.allows() {
                tracing::warn!(%client, open = taken.total, "refusing connections; raise {limit}");
            }
            return None;
        }
        taken.total += 1;
        *taken.by_address.entry(client).or_default() += 1;
        self.metrics.client_connections.inc();
        Some(Seat { client, admission: Arc::clone(self) })
    }

    fn limit_reached(&self, taken: &Taken, client: IpAddr) -> Option<&'static str> {
        let own = taken.by_address.get(&client).copied().unwrap_or(0);
        let reserve = if own < FEW { 0 } else { self.max_total / RESERVE_ONE_IN };
        if taken.total >= self.max_total - reserve {
            return Some("clients.max_connections, or the limit on open files");
        }
        (own >= self.max_per_address).then_some("clients.max_connections_per_address")
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut taken = self.admission.taken.lock();
        taken.total -= 1;
        match taken.by_address.get_mut(&self.client) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(taken.by_address.remove(&self.client)),
        }
        self.admission.metrics.client_connections.dec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_one_address_has_room_for_a_whole_fleet_but_cannot_lock_others_out() {
        let admission = Admission::new(&ClientLimits::default(), u64::MAX, Arc::default());
        let seats = Vec::from_iter(std::iter::from_fn(|| admission.admit([127, 0, 0, 1].into())));
        assert_eq!(seats.len(), 99_000);
        assert!(admission.admit([127, 0, 0, 2].into()).is_some());
    }
}
