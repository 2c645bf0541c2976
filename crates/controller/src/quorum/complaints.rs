//! A standby offers to take over when brokers call it because the active controller does not answer.
//!
//! # Invariant
//!
//! The lead does not go round and round. A controller that has given way makes no offer for a while,
//! and none for a broker that stayed fenced under its own lead.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::metadata::BrokerState;
use hawser_model::{FeatureLevel, Instant, NodeId};

use super::Quorum;
use super::message::Body;
use crate::Effect;

const PLEAS_SINCE: FeatureLevel = FeatureLevel::new(3);
/// Starved brokers look cut off to every controller, and each takeover starves them further. So a
/// controller that has given way does not complain for most brokers for this long.
const HUMBLED_FOR: Duration = Duration::from_secs(60);
/// For a fenced broker it pleads sooner, since writes may have stopped. This time doubles, up to
/// [`HUMBLED_FOR`], whenever it gives way again within [`RELAPSE_WITHIN`].
const FIRST_SILENCE: Duration = Duration::from_secs(4);
const RELAPSE_WITHIN: Duration = Duration::from_secs(300);

/// Who a standby says is calling it instead of us.
#[derive(Clone, Copy, Debug)]
pub enum Complaint {
    MostBrokers,
    FencedBroker(NodeId),
}

/// The last time that this controller gave way to a complaint.
pub struct Retreat {
    at: Instant,
    silence: Duration,
    /// The brokers that were fenced then, and have been ever since.
    unhelped: BTreeSet<NodeId>,
}

impl Quorum {
    pub(super) fn note_retreat(&mut self, now: Instant) {
        let silence = match &self.last_retreat {
            // Complaints keep coming until the hand-over is done.
            Some(last) if now - last.at < FIRST_SILENCE => last.silence,
            Some(last) if now - last.at < RELAPSE_WITHIN => HUMBLED_FOR.min(2 * last.silence),
            _ => FIRST_SILENCE,
        };
        self.last_retreat = Some(Retreat { at: now, silence, unhelped: self.fenced_brokers() });
    }

    pub(super) fn complain(&mut self, now: Instant, leader: NodeId, out: &mut Vec<Effect>) {
        let mut fenced = self.fenced_brokers();
        if let Some(last) = &mut self.last_retreat {
            last.unhelped.retain(|it| fenced.contains(it));
            fenced.retain(|it| now - last.at >= last.silence && !last.unhelped.contains(it));
        }
        // Fenced brokers count too: the leader may have fenced them for not reaching it.
        let brokers: Vec<_> = self.image.cluster.brokers().map(|broker| broker.id).collect();
        if self.last_retreat.as_ref().is_none_or(|last| now - last.at >= HUMBLED_FOR)
            && 2 * self.guard.count_heard(now, &brokers) > self.running_brokers().len()
        {
            out.push(self.seal(leader, Body::Complaint));
        }
        if self.image.cluster.feature_level() >= PLEAS_SINCE {
            let callers = fenced.into_iter().filter(|&it| self.guard.has_heard(now, it));
            out.extend(callers.map(|broker| self.seal(leader, Body::Plea(broker))));
        }
    }

    fn fenced_brokers(&self) -> BTreeSet<NodeId> {
        let brokers = self.image.cluster.brokers();
        brokers.filter(|it| it.state == BrokerState::Fenced).map(|it| it.id).collect()
    }
}
