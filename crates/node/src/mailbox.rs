//! An unbounded queue to one task, which receives its items in batches.
//!
//! # Invariant
//!
//! Sending never waits, and costs one wake-up however much is sent before the task looks. The
//! senders keep a mailbox small: requests are bounded by the clients' memory budget, replication by
//! the leader's flow control, and a disk's completions by the commands that it was given.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;

/// Capacity beyond this many items is freed after a burst.
const RETAINED_ITEMS: usize = 4096;

pub struct Mailbox<T>(Arc<Mutex<Contents<T>>>);

struct Contents<T> {
    items: Vec<T>,
    receiver: Option<Waker>,
}

impl<T> Mailbox<T> {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Contents { items: Vec::new(), receiver: None })))
    }

    pub fn send(&self, item: T) {
        self.send_all([item]);
    }

    pub fn send_all(&self, items: impl IntoIterator<Item = T>) {
        let mut contents = self.0.lock();
        contents.items.extend(items);
        let receiver = if contents.items.is_empty() { None } else { contents.receiver.take() };
        drop(contents);
        if let Some(receiver) = receiver {
            receiver.wake();
        }
    }

    /// Waits until there is something, and moves all there is to `batch`, which must be empty.
    /// Nothing is lost if it is cancelled.
    pub async fn receive(&self, batch: &mut Vec<T>) {
        poll_fn(|context| {
            let mut contents = self.0.lock();
            if contents.items.is_empty() {
                contents.receiver = Some(context.waker().clone());
                return Poll::Pending;
            }
            contents.swap(batch);
            Poll::Ready(())
        })
        .await;
    }

    /// Like [`Self::receive`], but it may find nothing.
    pub fn receive_now(&self, batch: &mut Vec<T>) {
        self.0.lock().swap(batch);
    }

    /// Moves only the items that are `wanted` to `batch`.
    pub fn receive_only(&self, wanted: impl Fn(&T) -> bool, batch: &mut Vec<T>) {
        batch.extend(self.0.lock().items.extract_if(.., |it| wanted(it)));
    }
}

impl<T> Contents<T> {
    fn swap(&mut self, batch: &mut Vec<T>) {
        assert!(batch.is_empty(), "the last batch was not used up");
        batch.shrink_to(RETAINED_ITEMS);
        std::mem::swap(&mut self.items, batch);
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}
