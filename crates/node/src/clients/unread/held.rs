//! A response's share of the budget for unread responses.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::clients::shares::Share;

/// No Fetch response is shortened to less, and a connection can always have this much waiting.
pub const LARGE_BYTES: usize = 64 << 10;

/// The share is given back when this is dropped.
pub struct Held {
    bytes: usize,
    total: Arc<AtomicUsize>,
    client: Arc<Share>,
}

impl Held {
    pub(super) fn new(bytes: usize, total: &Arc<AtomicUsize>, client: &Arc<Share>) -> Self {
        total.fetch_add(bytes, Ordering::Relaxed);
        client.unread_bytes.fetch_add(bytes, Ordering::Relaxed);
        Self { bytes, total: Arc::clone(total), client: Arc::clone(client) }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
        self.client.unread_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
