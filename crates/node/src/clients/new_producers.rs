//! Limits how fast one IP address may introduce new producers, since the state of each is kept for
//! a day.
//!
//! # Invariant
//!
//! A producer counts when it first writes, since a client can make up an id without asking for one.
//! A producer that was seen recently does not count again, so a fleet may reconnect as often as it
//! likes, and goes on writing while a neighbour at its address is refused.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use hawser_model::ProducerId;
use hawser_protocol::kafka::{Request, RequestBody};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::token_buckets::TokenBuckets;

/// An address that has been quiet may introduce this much time's worth of producers at once.
const BURST: Duration = Duration::from_secs(600);
/// At least this many recently seen producers are remembered, and at most twice as many.
const GENERATION: usize = 600_000;

pub struct NewProducerLimiter {
    /// Zero for no limit.
    per_second: AtomicU32,
    hasher: RandomState,
    state: Mutex<State>,
}

struct State {
    token_buckets: TokenBuckets<IpAddr>,
    seen: HashSet<u64>,
    seen_before: HashSet<u64>,
}

impl NewProducerLimiter {
    pub fn new(per_second: Option<u32>) -> Self {
        let (hasher, seen, seen_before) = Default::default();
        let state =
            Mutex::new(State { token_buckets: TokenBuckets::new(BURST), seen, seen_before });
        Self { per_second: per_second.unwrap_or(0).into(), hasher, state }
    }

    pub fn set_rate(&self, per_second: Option<u32>) {
        self.per_second.store(per_second.unwrap_or(0), Ordering::Relaxed);
    }

    /// Whether the request may go on to the broker. `usual` is the producer that this connection
    /// last wrote for, which is admitted without a lookup.
    pub fn admit(&self, client: IpAddr, request: &Request, usual: &mut Option<ProducerId>) -> bool {
        match &request.body {
            RequestBody::Produce(produce) => {
                let batches = produce.partitions.iter().flat_map(|partition| &partition.batch);
                let mut ids = batches.filter_map(|batch| Some(batch.contents.producer?.id));
                ids.all(|id| {
                    usual.replace(id) == Some(id) || self.greet(client, id, Instant::now())
                })
            }
            RequestBody::InitProducerId(init) => (init.transactional_id.as_ref())
                .is_none_or(|id| self.greet(client, id, Instant::now())),
            _ => true,
        }
    }

    fn greet(&self, client: IpAddr, name: impl Hash, now: Instant) -> bool {
        let per_second = self.per_second.load(Ordering::Relaxed);
        let Some(per_second) = NonZeroU64::new(per_second.into()) else { return true };
        let (name, mut state) = (self.hasher.hash_one(name), self.state.lock());
        if !state.seen.contains(&name) && !state.seen_before.contains(&name) {
            if !state.token_buckets.debt(&client, now).is_zero() {
                return false;
            }
            state.token_buckets.spend(client, 1, per_second, now);
        }
        if state.seen.insert(name) && state.seen.len() == GENERATION {
            state.seen_before = std::mem::take(&mut state.seen);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::ClientLimits;

    #[test]
    fn by_default_a_whole_fleet_may_come_at_once_and_come_back_beside_a_flood() {
        const FLEET: u64 = 500_000;
        let new_producers =
            NewProducerLimiter::new(ClientLimits::default().new_producers_per_second);
        let (depot, elsewhere) = (IpAddr::from([127, 0, 0, 1]), IpAddr::from([127, 0, 0, 2]));
        let now = Instant::now();
        assert!((0..FLEET).all(|id| new_producers.greet(depot, id, now)));

        let refused = (FLEET..1_000_000).find(|id| !new_producers.greet(depot, id, now)).unwrap();
        assert!((0..FLEET).all(|id| new_producers.greet(depot, id, now)));
        assert!(new_producers.greet(elsewhere, u64::MAX, now));
        assert!(!new_producers.greet(depot, refused, now));
        assert!(new_producers.greet(depot, refused, now + Duration::from_millis(10)));
    }
}
