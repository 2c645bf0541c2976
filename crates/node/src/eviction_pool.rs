//! The connections of one port that may be closed to make way for new ones.
//!
//! # Invariant
//!
//! A port that is at its limit lets a new connection in by closing the oldest connection of the IP
//! address that has the most. So a flood of silent or very slow connections displaces only its own,
//! and keeps nobody out. A client that shares the flood's address still gets [`LEAST_STAY`] to
//! authenticate.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// No connection is evicted sooner than this. It is enough for a handshake within a data centre,
/// and short enough to keep the listen backlog moving.
const LEAST_STAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct EvictionPool(Mutex<Groups>);

/// A connection's entry in the pool. Once this is dropped, the connection is safe from eviction.
pub struct PoolEntry {
    eviction_pool: Arc<EvictionPool>,
    group: Group,
    serial: u64,
}

/// Tells a connection that it must close.
pub struct Eviction(oneshot::Receiver<Closed>);

/// Dropped once the connection has closed.
type Closed = oneshot::Sender<()>;

/// The connections that are counted together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Group {
    address: IpAddr,
    has_logged_in: bool,
}

struct Entry {
    since: Instant,
    evict: oneshot::Sender<Closed>,
}

/// The greatest is the first to lose a connection: the largest group, and then the oldest.
type Rank = (usize, Reverse<u64>, Group);

#[derive(Default)]
struct Groups {
    entries: BTreeMap<Group, BTreeMap<u64, Entry>>,
    ranks: BTreeSet<Rank>,
    total: usize,
    last_serial: u64,
}

impl EvictionPool {
    pub fn enter(self: &Arc<Self>, address: IpAddr) -> (PoolEntry, Eviction) {
        let (evict, eviction) = oneshot::channel();
        let (group, mut groups) = (Group { address, has_logged_in: false }, self.0.lock());
        groups.last_serial += 1;
        let serial = groups.last_serial;
        groups.edit(group, |it| it.insert(serial, Entry { since: Instant::now(), evict }));
        (PoolEntry { eviction_pool: Arc::clone(self), group, serial }, Eviction(eviction))
    }

    /// Evicts connections until the pool holds fewer than `capacity`.
    pub async fn make_room(&self, capacity: usize) {
        while self.0.lock().total >= capacity && self.evict(None).await {}
    }

    /// Evicts one connection, from `address` if that is given. Returns once that connection has
    /// closed or has left the pool by itself. False if there was none to evict.
    pub async fn evict(&self, address: Option<IpAddr>) -> bool {
        let Some((group, serial, since)) = self.0.lock().next_to_go(address) else { return false };
        if since.elapsed() < LEAST_STAY {
            sleep_until(since + LEAST_STAY).await;
        }
        // Lets the event loop read what has arrived, however busy a flood keeps this task.
        tokio::task::yield_now().await;
        let Some(entry) = self.0.lock().edit(group, |it| it.remove(&serial)) else { return true };
        let (closed, has_closed) = oneshot::channel();
        drop(entry.evict.send(closed));
        let _ = has_closed.await;
        true
    }
}

impl Groups {
    fn next_to_go(&self, address: Option<IpAddr>) -> Option<(Group, u64, Instant)> {
        let group = match address {
            Some(address) => Group { address, has_logged_in: false },
            None => self.ranks.last()?.2,
        };
        let (&serial, entry) = self.entries.get(&group)?.first_key_value()?;
        Some((group, serial, entry.since))
    }

    fn edit<T>(&mut self, group: Group, edit: impl FnOnce(&mut BTreeMap<u64, Entry>) -> T) -> T {
        let rank = |it: &BTreeMap<u64, Entry>| Some((it.len(), Reverse(*it.keys().next()?), group));
        let mut entries = self.entries.remove(&group).unwrap_or_default();
        if let Some(rank) = rank(&entries) {
            self.total -= entries.len();
            self.ranks.remove(&rank);
        }
        let outcome = edit(&mut entries);
        if let Some(rank) = rank(&entries) {
            self.total += entries.len();
            self.ranks.insert(rank);
            self.entries.insert(group, entries);
        }
        outcome
    }
}

impl PoolEntry {
    /// The connection stays in the pool, but is no longer counted with the unauthenticated ones
    /// from its address.
    pub fn note_login(&mut self) {
        let mut groups = self.eviction_pool.0.lock();
        if let Some(entry) = groups.edit(self.group, |it| it.remove(&self.serial)) {
            self.group.has_logged_in = true;
            groups.edit(self.group, |it| it.insert(self.serial, entry));
        }
    }
}

impl Drop for PoolEntry {
    fn drop(&mut self) {
        self.eviction_pool.0.lock().edit(self.group, |it| it.remove(&self.serial));
    }
}

impl Eviction {
    /// Runs `work`, which must own the connection's socket. `None` if it was evicted.
    pub async fn or<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            Ok(_closed) = self.0 => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinHandle;

    use super::*;

    fn visit(eviction_pool: &Arc<EvictionPool>, host: u8, logs_in: bool) -> JoinHandle<Option<()>> {
        let (mut pool_entry, eviction) = eviction_pool.enter([10, 0, 0, host].into());
        if logs_in {
            pool_entry.note_login();
        }
        tokio::spawn(eviction.or(async move {
            let _pool_entry = pool_entry;
            std::future::pending().await
        }))
    }

    #[tokio::test]
    async fn a_flood_displaces_only_its_own_connections() {
        let eviction_pool = Arc::default();
        let others = [visit(&eviction_pool, 1, false), visit(&eviction_pool, 66, true)];
        let mut flood = Vec::new();
        for _ in 0..20 {
            eviction_pool.make_room(8).await;
            flood.push(visit(&eviction_pool, 66, false));
        }
        assert!(others.iter().all(|visit| !visit.is_finished()));
        assert_eq!(flood.iter().position(|visit| !visit.is_finished()), Some(14));
    }
}
