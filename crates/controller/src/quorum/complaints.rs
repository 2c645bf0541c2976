//! A standby offers to take over when brokers call it because the active controller does not answer.
//!
//! # Invariant
//!
//! The lead does not go round and round. A controller that has given way makes no offer for a while,
//! and no controller makes one for a single broker that does not hear it.

use std::time::Duration;

use hawser_model::metadata::BrokerState;
use hawser_model::{Instant, NodeId};

use super::Quorum;
use super::message::Body;
use crate::Effect;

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
}

impl Quorum {
    pub(super) fn note_retreat(&mut self, now: Instant) {
        let silence = match &self.last_retreat {
            // Complaints keep coming until the hand-over is done.
            Some(last) if now - last.at < FIRST_SILENCE => last.silence,
            Some(last) if now - last.at < RELAPSE_WITHIN => HUMBLED_FOR.min(2 * last.silence),
            _ => FIRST_SILENCE,
        };
        self.last_retreat = Some(Retreat { at: now, silence });
    }

    pub(super) fn complain(&mut self, now: Instant, leader: NodeId, out: &mut Vec<Effect>) {
        // Fenced brokers count too: the leader may have fenced them for not reaching it.
        let cluster = &self.image.cluster;
        let callers = self.witnesses().all().filter(|(broker, said)| {
            cluster.broker(*broker).is_some()
                && said.seen.iter().all(|&it| self.image.accounts_for(it))
        });
        if self.last_retreat.as_ref().is_none_or(|last| now - last.at >= HUMBLED_FOR)
            && 2 * callers.count() > cluster.brokers().filter(|it| it.is_up()).count()
        {
            out.push(self.seal(leader, Body::Complaint));
        }
    }

    /// Offers to take over for a broker that calls us and hears our answers, if it is fenced.
    pub fn plead(&mut self, now: Instant, broker: NodeId, hears_us: bool, out: &mut Vec<Effect>) {
        if !hears_us {
            self.callers.remove(&broker);
        }
        // Once is no sign: its links may have healed between the leader's answer and ours.
        if !hears_us || self.callers.insert(broker) {
            return;
        }
        let cluster = &self.image.cluster;
        if let Some(leader) = self.leader().filter(|_| !self.is_leader())
            && self.may_campaign()
            && cluster.broker(broker).is_some_and(|it| it.state == BrokerState::Fenced)
            && self.last_retreat.as_ref().is_none_or(|last| now - last.at >= last.silence)
        {
            out.push(self.seal(leader, Body::Plea(broker)));
        }
    }
}
