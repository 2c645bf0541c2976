//! Shares the broker's [admission queue](hawser_broker::admission) among the connections' tasks.
//!
//! # Invariant
//!
//! A ticket returns to the queue, and a place in it is given up, as soon as it is dropped. So a
//! connection may end at any moment. A write that takes the [`Bypass`] locks only its own connection's account.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hawser_broker::admission::{Account, Admission, Bypass, Demand, Place, Ticket};
use hawser_model::Instant;
use hawser_protocol::kafka::{Request, RequestBody};
use hawser_storage::fs::take_quickest_fsync;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::clock;
use crate::config::ClientLimits;
use crate::metrics::Metrics;

type Waiter = (Seat, oneshot::Sender<Pass>);
type Queue = Admission<Waiter>;

pub struct Gate {
    queue: Mutex<Queue>,
    bypass: Arc<Bypass>,
    writes_wait: AtomicBool,
    metrics: Arc<Metrics>,
}

/// One connection's way in. Nobody locks the queue while holding its account.
#[derive(Clone)]
pub struct Seat(Arc<(Arc<Gate>, Mutex<Account>)>);

/// Holds a ticket until it is dropped.
pub struct Pass {
    seat: Seat,
    ticket: Option<Ticket>,
    /// For how long it was waited for, in microseconds.
    waited: u32,
}

struct Waiting<'a>(&'a Gate, Place);

impl Gate {
    pub fn new(limits: &ClientLimits, metrics: Arc<Metrics>) -> Arc<Self> {
        let queue = Admission::new(limits.request_memory_bytes.into(), limits.write_queue_time);
        let bypass = Arc::clone(queue.bypass());
        Arc::new(Self { queue: Mutex::new(queue), bypass, writes_wait: false.into(), metrics })
    }

    pub fn seat(self: &Arc<Self>, account: Account) -> Seat {
        Seat(Arc::new((Arc::clone(self), Mutex::new(account))))
    }

    /// See [`Admission::end_step`].
    pub fn end_step(&self, took: Duration) -> Option<Instant> {
        self.change(|queue, now| {
            self.metrics.client_write_window_bytes.set(queue.window_bytes(now) as i64);
            take_quickest_fsync().into_iter().for_each(|it| queue.note_fsync(it));
            queue.end_step(took, clock::now())
        })
    }

    /// See [`Admission::note_round_trip`].
    pub fn note_round_trip(&self, time: Duration) {
        self.queue.lock().note_round_trip(time);
    }

    pub fn writes_wait(&self) -> bool {
        self.writes_wait.load(Relaxed)
    }

    /// See [`Admission::writes_held_for`].
    pub fn writes_held_for(&self) -> Duration {
        self.queue.lock().writes_held_for(clock::instant())
    }

    /// Changes the queue, and then admits the waiting requests that may now go.
    fn change<T>(&self, change: impl FnOnce(&mut Queue, Instant) -> T) -> T {
        let (now, mut queue) = (clock::instant(), self.queue.lock());
        let outcome = change(&mut queue, now);
        let admitted = Vec::from_iter(std::iter::from_fn(|| queue.admit_next(now)));
        self.writes_wait.store(queue.writes_wait(), Relaxed);
        // The lock is released first: the pass of a connection that has just closed is dropped
        // below, and dropping a pass takes the lock.
        drop(queue);
        for ((seat, sender), ticket) in admitted {
            drop(sender.send(Pass { seat, ticket: Some(ticket), waited: 0 }));
        }
        outcome
    }
}

impl Seat {
    pub fn try_enter(&self, demand: Demand) -> Option<Pass> {
        let ((gate, account), now) = (&*self.0, clock::instant());
        let passed = gate.bypass.try_admit(demand, &mut account.lock(), now);
        let ticket =
            passed.or_else(|| gate.queue.lock().try_admit(demand, &mut account.lock(), now))?;
        Some(Pass { seat: self.clone(), ticket: Some(ticket), waited: 0 })
    }

    /// Whether other writes are held back, and this connection's next would pass them.
    pub fn overtakes(&self) -> bool {
        let (gate, account) = &*self.0;
        gate.writes_wait() && gate.bypass.is_prompt(&account.lock(), clock::instant())
    }

    pub async fn enter(&self, demand: Demand) -> Pass {
        self.wait(|queue, account, waiter, now| queue.wait(demand, account, waiter, now)).await
    }

    async fn wait(
        &self,
        join: impl FnOnce(&mut Queue, &mut Account, Waiter, Instant) -> Place,
    ) -> Pass {
        let ((gate, account), (sender, pass)) = (&*self.0, oneshot::channel());
        let place =
            gate.change(|queue, now| join(queue, &mut account.lock(), (self.clone(), sender), now));
        let _waiting = Waiting(gate, place);
        gate.metrics.client_requests_delayed.inc_by(pass.is_empty().into());
        let began = pass.is_empty().then(clock::instant);
        let mut pass = pass.await.expect("every request gets its turn");
        pass.waited = began.map_or(0, |at| (clock::instant() - at).as_micros() as u32);
        pass
    }

    fn gate(&self) -> &Gate {
        &self.0.0
    }
}

impl Pass {
    /// See [`Admission::arrived`].
    pub async fn arrived(mut self, batches: usize) -> Self {
        let mut claim = self.ticket.take().expect("a pass has a ticket");
        claim.count_batches(batches);
        let join = |queue: &mut Queue, account: &mut Account, waiter, now| {
            queue.arrived(claim, account, waiter, now)
        };
        let mut pass = self.seat.wait(join).await;
        pass.waited = pass.waited.saturating_add(self.waited);
        pass
    }

    pub fn waited(&self) -> Duration {
        Duration::from_micros(self.waited.into())
    }

    /// See [`Admission::found_idle`].
    pub fn found_idle(&self) {
        let claim = self.ticket.as_ref().expect("a pass has a ticket");
        self.seat.gate().change(|queue, now| queue.found_idle(claim, now));
    }

    /// See [`Admission::deliver`] and [`Admission::charge`]. A Fetch becomes a session, and those have a
    /// budget of their own.
    pub fn deliver(mut self, request: &mut Request, field_bytes: usize) -> Option<Self> {
        if !matches!(request.body, RequestBody::Produce(_)) {
            let ticket = self.ticket.take().expect("a pass has a ticket");
            self.ticket = Some(self.seat.gate().change(|queue, _| {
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
        let (Some(ticket), (gate, account)) = (self.ticket.take(), &*self.seat.0) else { return };
        ticket.answered(&mut account.lock(), clock::instant());
        if let Some(ticket) = gate.bypass.finish(ticket) {
            gate.change(|queue, now| queue.finish(ticket, now));
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.change(|queue, _| queue.give_up(self.1));
    }
}
