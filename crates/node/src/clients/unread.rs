//! The memory budget for responses that clients have not read yet.
//!
//! # Invariant
//!
//! Every byte that waits on a connection is charged, beyond its first [`FREE_BYTES`]. A large body that
//! many connections share is charged once. A Fetch response
//! gets at most a small share of the free budget, so the more that some clients leave unread, the less
//! each further one can take, and nobody ever waits. While over half of the budget is taken, a client
//! that stops reading loses its connection. A client that is merely slow loses it only when nothing is
//! left to share.
//!
//! Other responses cannot be shortened, and nor can a Fetch's first batch. They may overdraw the
//! budget, until it is taken twice over, or one and a half times by their own client. From then on a
//! connection that would hold over [`LARGE_BYTES`] gets no records, or is closed. The smaller responses of
//! a client that is over its part do not count toward that limit for the others.

mod held;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hawser_protocol::kafka::{Request, Response};
use parking_lot::Mutex;
use tokio::time::sleep;

pub use self::held::{Held, LARGE_BYTES};
use self::held::{SharedBodies, Totals};
use super::pipeline::Pipeline;
use super::shares::Share;

/// A connection is never closed for holding less, so a heartbeat's answer may wait behind a long poll.
const FREE_BYTES: usize = 4 << 10;
const SHARES: usize = 16;
/// How long a client may make no progress on a large response. The kernel takes a slow reader's
/// bytes in lumps, which may be seconds apart.
const READ_STALL_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub struct Unread {
    limit_bytes: usize,
    totals: Arc<Totals>,
    shared: Mutex<SharedBodies>,
}

/// The response is large, cannot be shortened, and must be dropped.
#[derive(Debug)]
pub struct OverBudget;

impl Unread {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, totals: Arc::default(), shared: Mutex::default() }
    }

    /// Lowers a Fetch's `max_bytes`, so that the broker does not read more than the response could
    /// keep.
    pub fn restrain(&self, request: &mut Request) {
        if let Some(max_bytes) = request.body.max_bytes_mut() {
            *max_bytes = (*max_bytes).min(self.share().try_into().unwrap_or(i32::MAX));
        }
    }

    /// Charges a response to the budget, and returns its size too. A Fetch response is first shortened
    /// to its share, which may have shrunk since the request came. `waiting_bytes` are those of the
    /// connection's other responses.
    pub fn hold(
        &self,
        response: &mut Response,
        waiting_bytes: usize,
        client: &Arc<Share>,
    ) -> Result<(usize, Option<Held>), OverBudget> {
        let is_excess = client.unread_bytes.load(Ordering::Relaxed) >= self.limit_bytes * 3 / 2;
        let is_overdrawn =
            is_excess || self.totals.within_parts.load(Ordering::Relaxed) >= 2 * self.limit_bytes;
        let is_refused = |bytes| is_overdrawn && waiting_bytes + bytes > LARGE_BYTES;
        let bytes = match response {
            Response::Fetch(fetch) => {
                let (rows, records) = (fetch.row_bytes(), fetch.cut_to(self.share()));
                if is_refused(rows + records) {
                    let partitions = fetch.partitions.iter_mut().flat_map(|it| &mut it.result);
                    partitions.for_each(|fetched| fetched.batches = Vec::new());
                }
                rows + fetch.record_bytes()
            }
            Response::Encoded(body) if body.len() > LARGE_BYTES => {
                let charge = || Held::new(body.len(), is_excess, &self.totals, client);
                let held = self.shared.lock().hold(body, || (!is_overdrawn).then(charge));
                return Ok((body.len(), Some(held.ok_or(OverBudget)?)));
            }
            Response::Encoded(body) => body.len(),
            Response::ShareFetch(fetch) => {
                let rows = size_of_val(&fetch.partitions[..]);
                if is_refused(rows + fetch.record_bytes()) {
                    fetch.withhold_records();
                }
                rows + fetch.record_bytes()
            }
            Response::Produce(produce) => produce.memory_bytes(),
            _ => 0,
        };
        if bytes == 0 || waiting_bytes + bytes <= FREE_BYTES {
            Ok((bytes, None))
        } else if is_refused(bytes) {
            Err(OverBudget)
        } else {
            Ok((bytes, Some(Held::new(bytes, is_excess, &self.totals, client))))
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.totals.all.load(Ordering::Relaxed)
    }

    /// Returns once this connection has been too slow to read a large response while others need
    /// the memory.
    pub async fn hoarded_by(&self, pipeline: &Pipeline) {
        loop {
            let serial = pipeline.first_large_answer().await;
            let (mut time_left, mut pieces) = (READ_STALL_TIMEOUT, pipeline.pieces_written());
            while pipeline.holds(serial) {
                let before = std::mem::replace(&mut pieces, pipeline.pieces_written());
                if pieces > before && self.share() > LARGE_BYTES {
                    time_left = READ_STALL_TIMEOUT;
                }
                if time_left.is_zero() && self.free_bytes() < self.limit_bytes / 2 {
                    return;
                }
                Box::pin(sleep(CHECK_INTERVAL)).await;
                time_left = time_left.saturating_sub(CHECK_INTERVAL);
            }
        }
    }

    fn share(&self) -> usize {
        (self.free_bytes() / SHARES).max(LARGE_BYTES)
    }

    fn free_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.held_bytes())
    }
}
