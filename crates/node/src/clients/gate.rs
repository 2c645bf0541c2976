//! Shares the broker's [admission queue](hawser_broker::admission) among the connections' tasks.
//!
//! # Invariant
//!
//! A ticket returns to the queue, and a place in it is given up, as soon as it is dropped. So a
//! connection may end at any moment.

use std::sync::Arc;
use std::time::Duration;

use hawser_broker::admission::{Account, Admission, Demand, Place, Ticket};
use hawser_model::Instant;
use hawser_protocol::kafka::{Request, RequestBody};
use hawser_storage::fs::take_quickest_fsync;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::clock;
use crate::config::ClientLimits;
use crate::metrics::Metrics;

type Queue = Admission<oneshot::Sender<Pass>>;

pub struct Gate {
    queue: Mutex<Queue>,
    metrics: Arc<Metrics>,
}

/// Holds a ticket until it is dropped.
pub struct Pass {
    gate: Arc<Gate>,
    ticket: Option<Ticket>,
}

struct Waiting<'a>(&'a Arc<Gate>, Place);

impl Gate {
    pub fn new(limits: &ClientLimits, metrics: Arc<Metrics>) -> Arc<Self> {
        let queue = Admission::new(limits.request_memory_bytes.into(), limits.write_queue_time);
        Arc::new(Self { queue: Mutex::new(queue), metrics })
    }

    pub fn try_enter(self: &Arc<Self>, demand: Demand, account: &mut Account) -> Option<Pass> {
        let now = clock::instant();
        let ticket = self.queue.lock().try_admit(demand, account, now)?;
        Some(self.pass(ticket))
    }

    pub async fn enter(self: &Arc<Self>, demand: Demand, account: &mut Account) -> Pass {
        self.wait(|queue, sender, _| queue.wait(demand, account, sender)).await
    }

    async fn wait(
        self: &Arc<Self>,
        join: impl FnOnce(&mut Queue, oneshot::Sender<Pass>, Instant) -> Place,
    ) -> Pass {
        let (sender, pass) = oneshot::channel();
        let _waiting = Waiting(self, self.change(|queue, now| join(queue, sender, now)));
        self.metrics.client_requests_delayed.inc_by(pass.is_empty().into());
        pass.await.expect("every request gets its turn")
    }

    /// See [`Admission::end_step`].
    pub fn end_step(self: &Arc<Self>, took: Duration) -> Option<Instant> {
        self.change(|queue, now| {
            self.metrics.client_write_window_bytes.set(queue.window_bytes() as i64);
            take_quickest_fsync().into_iter().for_each(|it| queue.note_fsync(it));
            queue.end_step(took, now)
        })
    }

    /// See [`Admission::note_round_trip`].
    pub fn note_round_trip(&self, time: Duration) {
        self.queue.lock().note_round_trip(time);
    }

    pub fn writes_wait(&self) -> bool {
        self.queue.lock().writes_wait()
    }

    /// Changes the queue, and then admits the waiting requests that may now go.
    fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut Queue, Instant) -> T) -> T {
        let (now, mut queue) = (clock::instant(), self.queue.lock());
        let outcome = change(&mut queue, now);
        let admitted = Vec::from_iter(std::iter::from_fn(|| queue.admit_next(now)));
        // The lock is released first: the pass of a connection that has just closed is dropped
        // below, and dropping a pass takes the lock.
        drop(queue);
        admitted.into_iter().for_each(|(sender, ticket)| drop(sender.send(self.pass(ticket))));
        outcome
    }

    fn pass(self: &Arc<Self>, ticket: Ticket) -> Pass {
        Pass { gate: Arc::clone(self), ticket: Some(ticket) }
    }
}

impl Pass {
    /// See [`Admission::arrived`].
    pub async fn arrived(mut self, batches: usize, account: &mut Account) -> Self {
        let mut claim = self.ticket.take().expect("a pass has a ticket");
        claim.count_batches(batches);
        self.gate.wait(|queue, sender, now| queue.arrived(claim, account, sender, now)).await
    }

    /// See [`Admission::found_idle`].
    pub fn found_idle(&self) {
        let claim = self.ticket.as_ref().expect("a pass has a ticket");
        self.gate.change(|queue, now| queue.found_idle(claim, now));
    }

    /// See [`Admission::deliver`] and [`Admission::charge`]. A Fetch becomes a session, and those have a
    /// budget of their own.
    pub fn deliver(mut self, request: &mut Request, field_bytes: usize) -> Option<Self> {
        if !matches!(request.body, RequestBody::Produce(_)) {
            let ticket = self.ticket.take().expect("a pass has a ticket");
            self.ticket = Some(self.gate.change(|queue, _| {
                let mut ticket = queue.deliver(ticket, request)?;
                if !matches!(request.body, RequestBody::Fetch(_)) {
                    queue.charge(&mut ticket, field_bytes);
                }
                Some(ticket)
            })?);
        }
        Some(self)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket.take() {
            self.gate.change(|queue, now| queue.finish(ticket, now));
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.change(|queue, _| queue.give_up(self.1));
    }
}
