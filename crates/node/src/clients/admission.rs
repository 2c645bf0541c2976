//! How many connections clients may have, in all and from one address.
//!
//! # Invariant
//!
//! Clients never take the open files that disks and other nodes need.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::config::ClientLimits;
use crate::log_throttle::LogThrottle;
use crate::metrics::Metrics;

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
        if taken.total >= self.max_total {
            return Some("clients.max_connections, or the limit on open files");
        }
        let is_full = taken.by_address.get(&client) >= Some(&self.max_per_address);
        is_full.then_some("clients.max_connections_per_address")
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
