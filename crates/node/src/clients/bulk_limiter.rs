//! Limits how many bytes of large or pipelined requests reach one step of the broker.
//!
//! # Invariant
//!
//! A write takes several steps to commit, so a step must stay short whatever clients ask. Produce
//! requests, and small requests from connections that await no other response, are not limited
//! here. The rest take turns by connection, and at most [`BYTES_PER_STEP`] of them reach one step.
//! After a request that uses that whole allowance by itself, none is let in for longer than its
//! step took.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use hawser_protocol::kafka::messages::ApiKey;
use tokio::sync::Semaphore;

use super::frames::Frame;
use super::pipeline::Pipeline;

/// Requests of this total size cost a few milliseconds of work, at worst.
const BYTES_PER_STEP: usize = 256 << 10;
/// A request up to this size is small. Every limited request counts as at least this many bytes.
const SMALL_BYTES: usize = 2 << 10;
const REST_PER_WORK: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Write,
    /// A small request that is the only one in flight on its connection. It waits neither for a
    /// turn nor for memory.
    Ordinary,
    /// A request that is large, or that has others in flight on its connection.
    Bulky,
}

pub struct BulkLimiter {
    room: Arc<Semaphore>,
    used_bytes: AtomicUsize,
    was_filled: AtomicBool,
}

impl Default for BulkLimiter {
    fn default() -> Self {
        let (used_bytes, was_filled) = Default::default();
        Self { room: Arc::new(Semaphore::new(BYTES_PER_STEP)), used_bytes, was_filled }
    }
}

impl Kind {
    pub fn of(frame: &Frame, pipeline: &Pipeline) -> Self {
        match frame.key() {
            Some(ApiKey::Produce) => Self::Write,
            _ if frame.bytes.len() <= SMALL_BYTES && pipeline.is_empty() => Self::Ordinary,
            _ => Self::Bulky,
        }
    }
}

impl BulkLimiter {
    /// Waits for the request's turn. The request must then be sent to the broker at once.
    pub async fn enter(&self, frame_bytes: usize) {
        let cost = frame_bytes.clamp(SMALL_BYTES, BYTES_PER_STEP);
        self.room.acquire_many(cost as u32).await.expect("it is never closed").forget();
        self.was_filled.fetch_or(cost == BYTES_PER_STEP, Ordering::Relaxed);
        self.used_bytes.fetch_add(cost, Ordering::Release);
    }

    /// Gives back the bytes that the last step used. Call it after each of the broker's steps.
    pub fn reopen(&self, step_took: Duration) {
        let bytes = self.used_bytes.swap(0, Ordering::Acquire);
        if bytes == 0 {
            return;
        }
        if self.was_filled.swap(false, Ordering::Relaxed) {
            let room = Arc::clone(&self.room);
            tokio::spawn(async move {
                tokio::time::sleep(step_took * REST_PER_WORK).await;
                room.add_permits(bytes);
            });
        } else {
            self.room.add_permits(bytes);
        }
    }
}
