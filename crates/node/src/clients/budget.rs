//! The memory budget for requests.
//!
//! # Invariant
//!
//! There are three pools. Produce requests have [one](gate), and all other requests another, so
//! that consumers and groups never queue behind producers that are being held back. Both pools
//! always drain, because the broker answers every request, and a request that waits for other
//! clients is not charged for long. The third pool is for large frames that are still arriving. A
//! frame is charged for the bytes that have come, not for the length that it claims. When that pool
//! is empty, one frame at a time may finish on an overdraft, so that partly read frames cannot
//! deadlock.

mod gate;
mod turns;

use std::sync::Arc;

use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Request, RequestBody};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use self::gate::{Gate, Pass};
pub use self::turns::Account;
use crate::config::ClientLimits;

/// The memory that even the smallest request takes once it is decoded and waiting.
const REQUEST_OVERHEAD_BYTES: u32 = 512;
/// A Fetch request larger than this stays charged while it waits for records, and so may wait only
/// for [`SHORT_POLL_MS`].
const LONG_POLL_BYTES: usize = 32 << 10;
const SHORT_POLL_MS: i32 = 500;

pub struct Budget {
    /// The size of each pool.
    pool_bytes: u32,
    writes: Arc<Gate>,
    others: Arc<Semaphore>,
    arriving: Arc<Semaphore>,
    overdraft: Arc<Semaphore>,
    /// How many partly read frames are waiting for memory from the `arriving` pool.
    waiting: watch::Sender<usize>,
}

/// The memory charged for a complete request. It returns to its pool when this is dropped.
pub enum Charge {
    Write { _pass: Pass },
    Other { _permit: OwnedSemaphorePermit },
    Nothing,
}

/// The memory granted to a frame that is still arriving. It returns to its pool when this is
/// dropped.
#[derive(Default)]
pub struct Advance {
    granted: Vec<OwnedSemaphorePermit>,
    overdraft: Option<OwnedSemaphorePermit>,
}

struct Waiting<'a>(&'a watch::Sender<usize>);

impl Budget {
    pub fn new(limits: &ClientLimits) -> Self {
        let pool_bytes = limits.request_memory_bytes;
        let pool = || Arc::new(Semaphore::new(pool_bytes as usize));
        let overdraft = Arc::new(Semaphore::new(1));
        Self {
            pool_bytes,
            writes: Gate::new(pool_bytes, limits.write_queue_time),
            others: pool(),
            arriving: pool(),
            overdraft,
            waiting: watch::Sender::new(0),
        }
    }

    pub fn try_charge(&self, key: Option<ApiKey>, bytes: u32) -> Option<Charge> {
        let cost = self.cost(bytes);
        Some(match key {
            Some(ApiKey::Produce) => Charge::Write { _pass: self.writes.try_enter(cost)? },
            _ => Charge::Other {
                _permit: Arc::clone(&self.others).try_acquire_many_owned(cost).ok()?,
            },
        })
    }

    pub async fn charge(&self, key: Option<ApiKey>, bytes: u32, account: &mut Account) -> Charge {
        let cost = self.cost(bytes);
        match key {
            Some(ApiKey::Produce) => {
                Charge::Write { _pass: self.writes.enter(cost, account).await }
            }
            _ => Charge::Other { _permit: acquire(&self.others, cost).await },
        }
    }

    /// A request larger than the pool takes all of it.
    fn cost(&self, bytes: u32) -> u32 {
        (bytes + REQUEST_OVERHEAD_BYTES).min(self.pool_bytes)
    }

    pub async fn extend(&self, advance: &mut Advance, bytes: u32) {
        let bytes = bytes.min(self.pool_bytes);
        if advance.overdraft.is_some() {
            return;
        }
        if let Ok(permit) = Arc::clone(&self.arriving).try_acquire_many_owned(bytes) {
            return advance.granted.push(permit);
        }
        let _waiting = Waiting::new(&self.waiting);
        tokio::select! {
            permit = acquire(&self.arriving, bytes) => advance.granted.push(permit),
            permit = acquire(&self.overdraft, 1) => advance.overdraft = Some(permit),
        }
    }

    /// Returns once some frame is waiting for the memory that others hold.
    pub async fn contended(&self) {
        self.waiting.subscribe().wait_for(|count| *count > 0).await.expect("we hold the sender");
    }
}

impl Charge {
    /// Releases the charge of a request that may wait for other clients: a group's members wait for
    /// one another, and a long poll waits for a producer. Memory that they held meanwhile could
    /// shut out the very requests that they wait for.
    pub fn while_with_broker(self, request: &mut Request, frame_bytes: usize) -> Self {
        match &mut request.body {
            RequestBody::Fetch(fetch) if frame_bytes > LONG_POLL_BYTES => {
                fetch.max_wait_ms = fetch.max_wait_ms.min(SHORT_POLL_MS);
                self
            }
            RequestBody::Fetch(_) | RequestBody::JoinGroup(_) | RequestBody::SyncGroup(_) => {
                Self::Nothing
            }
            _ => self,
        }
    }
}

async fn acquire(pool: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    Arc::clone(pool).acquire_many_owned(count).await.expect("pools are never closed")
}

impl<'a> Waiting<'a> {
    fn new(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}
