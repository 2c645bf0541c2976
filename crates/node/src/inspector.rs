//! Lets other threads look at a state machine between two of its steps.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, oneshot};

use crate::mailbox::Mailbox;

/// A state machine that has not stepped in this time is stuck, or gone.
const INSPECT_TIMEOUT: Duration = Duration::from_secs(2);

type Look<M> = Box<dyn FnOnce(&M) + Send>;

pub struct Inspector<M>(Mailbox<Look<M>>, Arc<Notify>);

impl<M> Inspector<M> {
    pub fn new() -> Self {
        Self(Mailbox::new(), Arc::default())
    }

    /// Runs `look` on the state machine's own thread after its next step, which is never far off.
    /// `None` if it does not step in time.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&M) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, seen) = oneshot::channel();
        self.0.send(Box::new(move |machine| {
            if !sender.is_closed() {
                drop(sender.send(look(machine)));
            }
        }));
        self.1.notify_one();
        tokio::time::timeout(INSPECT_TIMEOUT, seen).await.ok()?.ok()
    }

    /// Returns once an inspection may be waiting for a step.
    pub async fn knock(&self) {
        self.1.notified().await;
    }

    /// Runs the pending inspections. The state machine's event loop calls this after each step.
    pub fn admit(&self, machine: &M) {
        let mut looks = Vec::new();
        self.0.receive_now(&mut looks);
        looks.into_iter().for_each(|look| look(machine));
    }
}

impl<M> Clone for Inspector<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}
