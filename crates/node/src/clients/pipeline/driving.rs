//! Runs the two parts of a connection's task, and polls each only when it may have work.
//!
//! Nearly every wake-up is for a request that has arrived. The *attendant* (the writer, and the
//! timers that watch the connection) has nothing to do then, and its memory is in no cache.
//!
//! # Invariant
//!
//! The reader is polled at every wake-up. The attendant is polled first, whenever the [`Bell`] has
//! rung or the task has moved to another thread. Its waker is what rings the bell.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;

use super::Pipeline;

#[derive(Default)]
pub struct Bell(Mutex<Listener>);

#[derive(Default)]
struct Listener {
    task: Option<Waker>,
    has_rung: bool,
}

impl Bell {
    /// Wakes the whole task.
    pub fn ring(&self) {
        let mut listener = self.0.lock();
        listener.has_rung = true;
        listener.task.iter().for_each(Waker::wake_by_ref);
    }

    pub fn wake_reader(&self) {
        self.0.lock().task.iter().for_each(Waker::wake_by_ref);
    }

    /// Returns whether it has rung since the last call, or last woke another task.
    pub fn listen(&self, task: &Waker) -> bool {
        let mut listener = self.0.lock();
        let is_new = !listener.task.as_ref().is_some_and(|it| it.will_wake(task));
        if is_new {
            listener.task = Some(task.clone());
        }
        std::mem::take(&mut listener.has_rung) || is_new
    }
}

impl Wake for Pipeline {
    fn wake(self: Arc<Self>) {
        self.bell.ring();
    }
}

impl Pipeline {
    /// Runs until either part ends. Only these two may await the pipeline meanwhile.
    pub fn drive<'a, T>(
        self: &'a Arc<Self>,
        mut attendant: Pin<Box<impl Future<Output = T> + 'a>>,
        mut reader: Pin<&'a mut impl Future<Output = T>>,
    ) -> impl Future<Output = T> + 'a {
        poll_fn(move |context| {
            if self.bell.listen(context.waker()) {
                let bell = Waker::from(Arc::clone(self));
                if let Poll::Ready(end) = attendant.as_mut().poll(&mut Context::from_waker(&bell)) {
                    return Poll::Ready(end);
                }
            }
            reader.as_mut().poll(context)
        })
    }
}
