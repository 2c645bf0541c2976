//! Decodes frames into requests, and validates every record batch in them.
//!
//! # Invariant
//!
//! A thread that serves connections spends only a small, bounded time on any one request. Costlier
//! requests go to a small thread pool, where each connection has at most one waiting.

use bytes::Bytes;
use hawser_protocol::kafka::{Malformed, Request, RequestBody};
use tokio::runtime::Handle;

use crate::metrics::Metrics;
use crate::threads;

/// Frames larger than this are decoded in the thread pool.
const CHEAP_FRAME_BYTES: usize = 256 << 10;
/// So are frames that decompress to more than this.
const CHEAP_PLAIN_BYTES: usize = 128 << 10;
const MAX_THREADS: usize = 4;

pub struct Decoder(Handle);

impl Decoder {
    pub fn new() -> anyhow::Result<Self> {
        threads::spawn_pool("decode", threads::pool_size(MAX_THREADS)).map(Self)
    }

    pub async fn decode(&self, frame: Bytes, metrics: &Metrics) -> Result<Request, Malformed> {
        let size = frame.len();
        if size <= CHEAP_FRAME_BYTES
            && let Some(request) = Request::decode_within(frame.clone(), CHEAP_PLAIN_BYTES)?
        {
            return Ok(unshare(request, size));
        }
        metrics.client_requests_offloaded.inc();
        let decode = move || Request::decode(frame).map(|request| unshare(request, size));
        self.0.spawn_blocking(decode).await.expect("a panic aborts the process")
    }
}

/// Copies out each batch that would otherwise keep alive a frame much larger than itself.
fn unshare(mut request: Request, frame_bytes: usize) -> Request {
    if let RequestBody::Produce(produce) = &mut request.body {
        let batches = produce.partitions.iter_mut().flat_map(|partition| &mut partition.batch);
        for batch in batches.filter(|batch| batch.body.len() * 2 < frame_bytes) {
            batch.body = Bytes::copy_from_slice(&batch.body);
        }
    }
    request
}
