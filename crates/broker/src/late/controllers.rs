//! Chooses the broker that a client is told is the controller. Any broker forwards its changes.
//!
//! # Invariant
//!
//! A client is told only of a broker that it has reached: the one that it asks, or the one that has *claimed* it by
//! taking its changes. So those stay on one connection, where they keep their order and cannot look late.
//!
//! Claims are neither stored nor acknowledged. One that is lost can cost its client a refusal.

use std::time::Duration;

use hawser_model::{FeatureLevel, Instant, NodeId};
use hawser_protocol::peer::Message;

use super::{LEAST_TIMEOUT, Late};
use crate::env::Env;
use crate::event::ConnectionId;
use crate::view::{Standing, View};

/// A connection that is opened this long after the last change is free of the claim. Nothing on it can conflict with
/// that change, and it may be a new process's, which cannot reach the claimant.
const CLAIM_COVERS: Duration = Duration::from_secs(30);
const CLAIMS_FROM: FeatureLevel = FeatureLevel::new(6);

impl Late {
    pub fn controller_for(&self, view: &View, id: ConnectionId) -> NodeId {
        let claimant = self.of(id).and_then(|own| {
            let &(broker, at) = self.claims.peek(own.program?)?;
            broker.filter(|&it| own.opened.at < at + CLAIM_COVERS && view.cluster.is_up(it))
        });
        claimant.filter(|_| view.standing == Standing::InTouch).unwrap_or(view.config.id)
    }

    /// Claims the client of a change that has just come, or gives up one whose machine has fallen silent.
    pub fn claim(&mut self, Env { view, out, .. }: &mut Env, id: ConnectionId, is_held: bool) {
        let (own, Some(client)) = (view.config.id, self.program_of(id)) else {
            return;
        };
        if view.cluster.feature_level() >= CLAIMS_FROM
            && self.controller_for(view, id) == own
            && self.note_claim(own, (client, is_held), view.now())
        {
            let others = view.cluster.brokers().filter(|it| it.is_up() && it.id != own);
            others.for_each(|it| out.send(it.id, Message::ClientClaim { client, is_held }));
        }
    }

    /// Of two claims that cross, the lower broker's stands. Returns whether this one does.
    pub fn note_claim(&mut self, by: NodeId, (client, is_held): (u64, bool), now: Instant) -> bool {
        let stands = match self.claims.peek(client) {
            Some(&(Some(other), at)) if is_held => by <= other || now >= at + LEAST_TIMEOUT,
            known => is_held || known.is_some_and(|it| it.0 == Some(by)),
        };
        if stands {
            self.claims.insert(client, (is_held.then_some(by), now));
        }
        stands
    }
}
