//! A response's share of the budget for unread responses.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::clients::shares::Share;

/// No Fetch response is shortened to less, and a connection can always have this much waiting.
pub const LARGE_BYTES: usize = 64 << 10;

/// The bytes that all clients hold.
#[derive(Default)]
pub(super) struct Totals {
    pub all: AtomicUsize,
    /// Leaves out the responses that came while their client was over its part of the budget.
    pub within_parts: AtomicUsize,
}

/// The share is given back when this is dropped.
pub struct Held {
    bytes: usize,
    is_excess: bool,
    totals: Arc<Totals>,
    client: Arc<Share>,
}

impl Held {
    pub(super) fn new(
        bytes: usize,
        is_excess: bool,
        totals: &Arc<Totals>,
        client: &Arc<Share>,
    ) -> Self {
        let held =
            Self { bytes, is_excess, totals: Arc::clone(totals), client: Arc::clone(client) };
        held.counts().for_each(|count| _ = count.fetch_add(bytes, Ordering::Relaxed));
        held
    }

    fn counts(&self) -> impl Iterator<Item = &AtomicUsize> {
        let within_parts = (!self.is_excess).then_some(&self.totals.within_parts);
        [&self.totals.all, &self.client.unread_bytes].into_iter().chain(within_parts)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.counts().for_each(|count| _ = count.fetch_sub(self.bytes, Ordering::Relaxed));
    }
}
