//! Holds a FindCoordinator request until the broker that it would name has shown that it is running.
//!
//! A client asks the moment that its coordinator dies, some milliseconds before the controller has
//! elected another. If it is sent back to the dead broker, librdkafka does not ask again for a
//! second, and meanwhile its delay between attempts to connect grows to several seconds.
//!
//! # Invariant
//!
//! One ping to each broker is outstanding at most, and no request waits for longer than
//! [`PONG_TIMEOUT`]. A ping decides only when a request is answered, never what the answer is.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::NodeId;
use hawser_protocol::peer::Message;

use crate::outbox::{Outbox, Timer};
use crate::view::View;
use crate::waiter::{CoordinatorTask, Outcome, RequestItem};

/// Long enough for the failover of a dead broker. A broker that this one cannot reach may well be
/// reachable for the client, so it is named after that.
const PONG_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Pings(BTreeMap<NodeId, (Timer, Vec<RequestItem>)>);

impl Pings {
    pub fn await_pong(&mut self, view: &View, out: &mut Outbox, node: NodeId, waiter: RequestItem) {
        let (_, waiters) = self.0.entry(node).or_insert_with(|| {
            out.send(node, Message::Ping);
            (out.set_timer(view.now() + PONG_TIMEOUT, CoordinatorTask::EndPing(node)), Vec::new())
        });
        waiters.push(waiter);
    }

    /// The broker has answered, or the metadata says that it is down, or the time is up.
    pub fn end(&mut self, out: &mut Outbox, node: NodeId) {
        if let Some((timer, waiters)) = self.0.remove(&node) {
            out.cancel(Some(timer));
            waiters.into_iter().for_each(|waiter| out.wake(waiter, Outcome::Due));
        }
    }
}
