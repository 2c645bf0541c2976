//! A response's share of the budget for unread responses.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use hawser_model::Map;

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

/// The share is given back when the last connection that holds it drops this.
pub struct Held(Arc<Charge>);

/// The charges for large bodies, by the address of their memory.
#[derive(Default)]
pub(super) struct SharedBodies {
    charges: Map<usize, Weak<Charge>>,
    count_after_sweep: usize,
}

struct Charge {
    /// Keeps the address of a large body from being reused.
    body: OnceLock<Bytes>,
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
        let held = Charge {
            body: OnceLock::new(),
            bytes,
            is_excess,
            totals: Arc::clone(totals),
            client: Arc::clone(client),
        };
        held.counts().for_each(|count| _ = count.fetch_add(bytes, Ordering::Relaxed));
        Self(Arc::new(held))
    }
}

impl SharedBodies {
    /// Joins the connections that hold this body, or else has it charged.
    pub fn hold(&mut self, body: &Bytes, charge: impl FnOnce() -> Option<Held>) -> Option<Held> {
        let address = body.as_ptr().addr();
        let known = self.charges.get(&address).and_then(Weak::upgrade);
        if let Some(known) = known.filter(|it| it.bytes == body.len()) {
            return Some(Held(known));
        }
        if self.charges.len() > 2 * self.count_after_sweep {
            self.charges.retain(|_, it| it.strong_count() > 0);
            self.count_after_sweep = self.charges.len();
        }
        let held = charge()?;
        held.0.body.get_or_init(|| body.clone());
        self.charges.insert(address, Arc::downgrade(&held.0));
        Some(held)
    }
}

impl Charge {
    fn counts(&self) -> impl Iterator<Item = &AtomicUsize> {
        let within_parts = (!self.is_excess).then_some(&self.totals.within_parts);
        [&self.totals.all, &self.client.unread_bytes].into_iter().chain(within_parts)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.counts().for_each(|count| _ = count.fetch_sub(self.bytes, Ordering::Relaxed));
    }
}
