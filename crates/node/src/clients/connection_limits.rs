//! Limits the number of client connections, in total and per IP address.
//!
//! # Invariant
//!
//! Clients never take the file descriptors that disks and other nodes need, and no single address
//! takes the last free connections. At a limit, a new connection replaces one that has not yet
//! logged in (or, without authentication, sent a whole request).

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use crate::config::ClientLimits;
use crate::eviction_pool::EvictionPool;
use crate::log::AddressThrottle;
use crate::metrics::Metrics;

/// One connection in this many is reserved for addresses that have fewer than [`FEW`].
const RESERVE_ONE_IN: u64 = 100;
const FEW: u32 = 16;

pub struct ConnectionLimits {
    limits: Arc<RwLock<ClientLimits>>,
    taken: Mutex<Taken>,
    refusals: AddressThrottle,
    metrics: Arc<Metrics>,
}

#[derive(Default)]
struct Taken {
    total: u64,
    by_address: HashMap<IpAddr, u32>,
}

enum Limit {
    Total,
    PerAddress,
}

/// Counts one connection against the limits, until it is dropped.
pub struct ConnectionPermit {
    pub client: IpAddr,
    limits: Arc<ConnectionLimits>,
}

impl ConnectionLimits {
    pub fn new(limits: &Arc<RwLock<ClientLimits>>, metrics: Arc<Metrics>) -> Arc<Self> {
        Arc::new(Self {
            limits: Arc::clone(limits),
            taken: Mutex::default(),
            refusals: AddressThrottle::default(),
            metrics,
        })
    }

    /// Admits a connection. At a limit, it first evicts one from `eviction_pool`, and returns
    /// `None` if there is none to evict.
    pub async fn admit(
        self: &Arc<Self>,
        client: IpAddr,
        spare_files: u64,
        eviction_pool: &EvictionPool,
    ) -> Option<ConnectionPermit> {
        loop {
            let (rival, setting) = match self.try_admit(client, spare_files) {
                Ok(permit) => return Some(permit),
                Err(Limit::Total) => (None, "clients.max_connections, or the limit on open files"),
                Err(Limit::PerAddress) => (Some(client), "clients.max_connections_per_address"),
            };
            if !eviction_pool.evict(rival).await {
                self.metrics.client_connections_refused.inc();
                if self.refusals.allows(client, setting) {
                    let open = self.taken.lock().total;
                    tracing::warn!(%client, open, "refusing connections; raise {setting}");
                }
                return None;
            }
        }
    }

    fn try_admit(
        self: &Arc<Self>,
        client: IpAddr,
        spare_files: u64,
    ) -> Result<ConnectionPermit, Limit> {
        let ClientLimits { max_connections, max_connections_per_address, .. } = *self.limits.read();
        let (mut taken, max_total) = (self.taken.lock(), spare_files.min(max_connections.into()));
        let own = taken.by_address.get(&client).copied().unwrap_or(0);
        let reserve = if own < FEW { 0 } else { max_total / RESERVE_ONE_IN };
        if max_connections_per_address.is_some_and(|most| own >= most) {
            return Err(Limit::PerAddress);
        }
        if taken.total >= max_total - reserve {
            return Err(Limit::Total);
        }
        taken.total += 1;
        taken.by_address.insert(client, own + 1);
        self.metrics.client_connections.inc();
        Ok(ConnectionPermit { client, limits: Arc::clone(self) })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut taken = self.limits.taken.lock();
        taken.total -= 1;
        match taken.by_address.get_mut(&self.client) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(taken.by_address.remove(&self.client)),
        }
        self.limits.metrics.client_connections.dec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_one_address_may_connect_a_whole_fleet_but_cannot_lock_others_out() {
        let limits = ConnectionLimits::new(&Arc::default(), Arc::default());
        let admit = |address: [u8; 4]| limits.try_admit(address.into(), u64::MAX).ok();
        let seats = Vec::from_iter(std::iter::from_fn(|| admit([127, 0, 0, 1])));
        assert_eq!(seats.len(), 99_000);
        assert!(admit([127, 0, 0, 2]).is_some());
    }
}
