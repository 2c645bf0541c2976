//! Holds back what a coordinator shard wants to send, until that is safe.
//!
//! # Invariant
//!
//! No reply or marker leaves this broker until everything that its shard had written by then is
//! committed, and the shard is known to have still led its partition when it produced that output.
//! A write that commits proves both. If either fails, the client is told to find its coordinator
//! again.

use std::time::Duration;

use hawser_coordinator::Reply;
use hawser_model::{Offset, ReplicaId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Delivery;
use slab::Slab;

use crate::env::Env;
use crate::outbox::Outbox;
use crate::replica_manager::ReplicaManager;
use crate::waiter::{CoordinatorTask, Outcome, RequestItem, Waiter};

/// How long a response waits for a commit. Stock clients wait far longer for the response.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Outputs(Slab<Held>);

pub struct Held {
    pub replica_id: ReplicaId,
    /// The end of the shard's log when it produced this output.
    pub end: Offset,
    pub replies: Vec<(Waiter, Reply)>,
    pub deliveries: Vec<Delivery>,
    /// The request that has been given a result, and waits to send it.
    pub caller: Option<RequestItem>,
}

impl Outputs {
    /// Waits until the shard's whole log is committed. If the shard has not just written, its
    /// leadership is confirmed first.
    pub fn hold(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        held: Held,
        has_written: bool,
    ) {
        let (replica_id, key) = (held.replica_id, self.0.insert(held));
        if has_written {
            self.resume(env, replicas, key, Outcome::Confirmed(true));
        } else {
            replicas.confirm_leader(env, replica_id, CoordinatorTask::Release { key }.into());
        }
    }

    pub fn resume(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        key: usize,
        outcome: Outcome,
    ) {
        let Held { replica_id, end, .. } = self.0[key];
        let safety = match outcome {
            Outcome::Confirmed(false) => Err(ErrorCode::NotCoordinator),
            Outcome::Confirmed(true) if end == Offset::ZERO => Ok(()),
            Outcome::Confirmed(true) => {
                let waiter = CoordinatorTask::Release { key }.into();
                return replicas.await_commit(env, replica_id, last(end), COMMIT_TIMEOUT, waiter);
            }
            Outcome::Committed(result) => result.or(Err(ErrorCode::CoordinatorNotAvailable)),
            other => unreachable!("a coordinator's output does not wait for {other:?}"),
        };
        self.0.remove(key).release(env.out, safety);
    }
}

impl Held {
    fn release(self, out: &mut Outbox, safety: Result<(), ErrorCode>) {
        for (waiter, reply) in self.replies {
            out.wake(
                waiter,
                Outcome::Replied(safety.map_or_else(Reply::Refused, |()| reply).into()),
            );
        }
        for delivery in self.deliveries.into_iter().filter(|_| safety.is_ok()) {
            out.wake(CoordinatorTask::Deliver(delivery.into()), Outcome::Due);
        }
        if let Some(caller) = self.caller {
            out.wake(caller, Outcome::Released(safety));
        }
    }
}

/// The last offset of a non-empty log whose end offset is `end`.
pub fn last(end: Offset) -> Offset {
    Offset::new(end.get() - 1)
}
