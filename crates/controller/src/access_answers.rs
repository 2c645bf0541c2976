//! Holds back the answer to a change of users or ACLs until enough brokers have the change.
//!
//! Brokers that hear no controller go on by their old users and ACLs if they are a majority, since
//! the controllers may all be down.
//!
//! # Invariant
//!
//! Such a change is acknowledged only once every majority of the brokers includes one that has it,
//! or whose process has ended. A broker cannot start again without a controller.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::AskId;

use crate::Effect;

/// A broker that still waits by then has repeated its request.
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct AccessAnswers {
    /// Each with the index that the brokers must have applied, and since when it has waited.
    waiting: BTreeMap<AskId, (u64, Instant, Effect)>,
    ended: BTreeSet<NodeId>,
}

impl AccessAnswers {
    pub fn hold(&mut self, now: Instant, id: AskId, index: u64, answer: Effect) {
        self.waiting.entry(id).or_insert((index, now, answer));
    }

    pub fn hear_from(&mut self, broker: NodeId) {
        self.ended.remove(&broker);
    }

    pub fn peer_down(&mut self, broker: NodeId) {
        self.ended.insert(broker);
    }

    pub fn release(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        has_applied: impl Fn(NodeId, u64) -> bool,
        out: &mut Vec<Effect>,
    ) {
        let is_known = |index| {
            let running = cluster.brokers().filter(|it| !self.ended.contains(&it.id));
            2 * running.filter(|it| !has_applied(it.id, index)).count() <= cluster.brokers().len()
        };
        let due = self.waiting.extract_if(.., |_, (index, ..)| is_known(*index));
        out.extend(due.map(|(_, (.., answer))| answer));
        self.waiting.retain(|_, (_, since, _)| now - *since < KEPT_FOR);
    }
}
