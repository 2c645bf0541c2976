//! Scatter and gather: joins the parts of a request, each of which may wait for something
//! different.
//!
//! # Invariant
//!
//! The request is finished exactly once, by whichever part is filled last, and the results keep the
//! order of the items.

use std::sync::{Arc, Mutex};

use crate::Broker;
use crate::broker::Then;

/// The slot for one item's result. It must be filled, or the request panics when it finishes.
#[must_use]
pub struct Part<T> {
    // Only the broker's thread ever takes the lock. It is here so that the broker is `Send`.
    whole: Arc<Mutex<Whole<T>>>,
    place: usize,
}

struct Whole<T> {
    results: Vec<Option<T>>,
    finish: Then<Vec<T>>,
}

impl<T> Part<T> {
    pub fn fill(self, broker: &mut Broker, result: T) {
        self.whole.lock().expect("a panic aborts").results[self.place] = Some(result);
        finish_if_last(broker, self.whole);
    }
}

fn finish_if_last<T>(broker: &mut Broker, whole: Arc<Mutex<Whole<T>>>) {
    if let Some(whole) = Arc::into_inner(whole) {
        let Whole { results, finish } = whole.into_inner().expect("a panic aborts");
        let results = results.into_iter().map(|part| part.expect("every part is filled"));
        finish(broker, results.collect());
    }
}

impl Broker {
    /// Calls `begin` on each item in turn, and calls `finish` once every item has its result.
    pub(crate) fn gather<Item, T>(
        &mut self,
        items: Vec<Item>,
        mut begin: impl FnMut(&mut Self, Item, Part<T>),
        finish: impl FnOnce(&mut Self, Vec<T>) + Send + 'static,
    ) {
        let results = items.iter().map(|_| None).collect();
        let whole = Arc::new(Mutex::new(Whole { results, finish: Box::new(finish) }));
        for (place, item) in items.into_iter().enumerate() {
            begin(self, item, Part { whole: Arc::clone(&whole), place });
        }
        finish_if_last(self, whole);
    }
}
