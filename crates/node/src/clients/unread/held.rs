//! A response's share of the budget for unread responses.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The share is given back when this is dropped.
pub struct Held {
    pub(super) bytes: usize,
    pub(super) total: Arc<AtomicUsize>,
}

impl Drop for Held {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
