//! The memory budget for large frames that are still arriving, or that wait to be admitted.
//!
//! # Invariant
//!
//! A frame is charged for the bytes that have come, not for the length that it claims. When the
//! budget is used up, one frame at a time may finish on an overdraft, so that partly read frames
//! cannot deadlock.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

pub struct Budget {
    pool_bytes: u32,
    arriving: Arc<Semaphore>,
    overdraft: Arc<Semaphore>,
    /// How many partly read frames are waiting for memory.
    waiting: watch::Sender<usize>,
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
    pub fn new(pool_bytes: u32) -> Self {
        Self {
            pool_bytes,
            arriving: Arc::new(Semaphore::new(pool_bytes as usize)),
            overdraft: Arc::new(Semaphore::new(1)),
            waiting: watch::Sender::new(0),
        }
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
