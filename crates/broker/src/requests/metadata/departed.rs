//! The brokers that are down, and that librdkafka's producers and consumers are still told of.
//!
//! When a broker leaves a Metadata response, librdkafka 2.10 and later destroy their handle of it.
//! That can deadlock the client if a request is queued there, and hangs a transaction whose group
//! coordinator it was (librdkafka's issues 5476 and 5511). So the broker stays listed, under its own
//! address, in the responses to requests that name topics. That ends if a live broker takes the
//! address over, since earlier versions take two brokers with one address for the same.
//!
//! An admin client asks for no topics or for all, and then sends some requests to every broker. It
//! is told of the others only for as long as Kafka takes to miss one, so that a short pause destroys no handle.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::Broker;
use hawser_model::{Instant, NodeId};

use super::describe::{Audience, Listed};
use crate::config::ListenerId;
use crate::view::View;

/// Longer than librdkafka keeps a leader or a coordinator without asking again, by default.
const LISTED_FOR: Duration = Duration::from_secs(15 * 60);

/// Kafka's default session timeout for brokers.
const LISTED_TO_ADMINS_FOR: Duration = Duration::from_secs(9);

/// Each broker that is down or has since been removed, and when it was first seen to be down.
#[derive(Default)]
pub struct Departed(BTreeMap<NodeId, (Broker, Instant)>);

impl Departed {
    pub fn review(&mut self, view: &View) {
        let (up, down): (Vec<_>, Vec<_>) = view.cluster.brokers().partition(|it| it.is_up());
        for dead in down {
            let since = self.0.get(&dead.id).map_or(view.now(), |&(_, since)| since);
            self.0.insert(dead.id, (dead.clone(), since));
        }
        self.0.retain(|&id, (dead, since)| {
            let is_replaced = up.iter().any(|live| live.id == id || share_an_address(live, dead));
            !is_replaced && (view.cluster.broker(id).is_some() || view.now() - *since < LISTED_FOR)
        });
    }

    /// Whether one went a moment ago that the client of a connection this old may know.
    pub fn has_just_left(&self, view: &View, opened_at: Instant) -> bool {
        self.0
            .values()
            .any(|&(_, since)| opened_at < since && view.now() - since < LISTED_TO_ADMINS_FOR)
    }

    /// `is_told` says that the request is librdkafka's, and names topics or comes just after a departure.
    pub fn audience(&self, view: &View, listener: ListenerId, is_told: bool) -> Audience {
        let recent =
            self.0.values().filter(|(_, since)| is_told && view.now() - *since < LISTED_FOR);
        let departed = recent.filter_map(|(dead, _)| Listed::of(view, dead, listener)).collect();
        Audience { listener, departed }
    }
}

fn share_an_address(one: &Broker, other: &Broker) -> bool {
    one.kafka == other.kafka
        || one.listeners.iter().any(|(name, it)| other.listeners.get(name) == Some(it))
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Address, BrokerState, Record};

    use super::*;
    use crate::fixtures::{OWN, shared};

    #[test]
    fn a_dead_broker_is_not_listed_once_a_live_one_has_its_address() {
        let mut view = shared().view;
        let live = view.cluster.broker(OWN).unwrap().clone();
        let elsewhere = Address { port: live.kafka.port + 1, ..live.kafka.clone() };
        for (id, kafka) in [(7, live.kafka.clone()), (8, elsewhere)] {
            let (id, state) = (NodeId::new(id), BrokerState::Fenced);
            view.cluster.apply(&Record::Broker(Broker { id, kafka, state, ..live.clone() }.into()));
        }
        let mut departed = Departed::default();

        departed.review(&view);

        let listed = departed.audience(&view, ListenerId(0), true).departed;
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.id)), [NodeId::new(8)]);
    }
}
