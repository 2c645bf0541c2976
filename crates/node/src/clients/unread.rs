//! The memory budget for large responses that clients have not read yet.
//!
//! # Invariant
//!
//! A Fetch response gets at most a small share of the free budget, so the more that some clients
//! leave unread, the less each further one can take, and nobody ever waits. It always gets at least
//! one batch. While over half of the budget is taken, a client that stops reading a large response
//! loses its connection. A client that is merely slow loses it only when nothing is left to share.
//!
//! Other responses cannot be shortened. They may overdraw the budget, but a large one that finds
//! [`OVERDRAFT_FACTOR`] times the budget taken is dropped, and its connection closed.

mod held;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use hawser_protocol::kafka::{Request, RequestBody, Response};
use tokio::time::sleep;

pub use self::held::Held;
use super::pipeline::Pipeline;

/// Responses up to this size are neither counted nor shortened, since the kernel buffers more than
/// this anyway.
const LARGE_BYTES: usize = 64 << 10;
const SHARES: usize = 16;
const OVERDRAFT_FACTOR: usize = 2;
/// How long a client may make no progress on a large response. The kernel takes a slow reader's
/// bytes in lumps, which may be seconds apart.
const READ_STALL_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub struct Unread {
    limit_bytes: usize,
    held_bytes: Arc<AtomicUsize>,
}

/// The response is large, cannot be shortened, and must be dropped.
#[derive(Debug)]
pub struct OverBudget;

impl Unread {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, held_bytes: Arc::default() }
    }

    /// Lowers a Fetch's `max_bytes`, so that the broker does not read more than the response could
    /// keep.
    pub fn restrain(&self, request: &mut Request) {
        if let RequestBody::Fetch(fetch) = &mut request.body {
            fetch.max_bytes = fetch.max_bytes.min(self.share().try_into().unwrap_or(i32::MAX));
        }
    }

    /// Charges a response to the budget. A Fetch response is first shortened to its share, which
    /// may have shrunk since the request came. `None` if the response is too small to count.
    pub fn hold(&self, response: &mut Response) -> Result<Option<Held>, OverBudget> {
        let bytes = match response {
            Response::Fetch(fetch) => fetch.cut_to(self.share()),
            Response::Encoded(body) => body.len(),
            Response::Produce(produce) => size_of_val(&produce.partitions[..]),
            _ => 0,
        };
        if bytes <= LARGE_BYTES {
            return Ok(None);
        }
        let before = self.held_bytes.fetch_add(bytes, Ordering::Relaxed);
        let held = Held { bytes, total: Arc::clone(&self.held_bytes) };
        let is_cut = matches!(response, Response::Fetch(_));
        if is_cut || before < OVERDRAFT_FACTOR * self.limit_bytes {
            Ok(Some(held))
        } else {
            Err(OverBudget)
        }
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
        self.limit_bytes.saturating_sub(self.held_bytes.load(Ordering::Relaxed))
    }
}
