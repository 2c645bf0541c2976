//! What one client believes about who leads what. It is often out of date, as a real one's is.

use std::collections::BTreeMap;

use hawser_model::NodeId;
use hawser_protocol::kafka::messages::{MetadataRequest, MetadataResponse, TopicName};

use super::{Port, Target};
use crate::agenda::{Time, millis, seconds};
use crate::checks::DEAD_LETTER_TOPIC;
use crate::world::{CallId, Reply};

/// Only the resequencer writes to this topic.
pub const RECREATED_TOPIC: &str = "re-created";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub leader: NodeId,
    pub epoch: i32,
}

pub struct Routes {
    routes: BTreeMap<Target, Route>,
    /// Newer clients ignore metadata with an older leader epoch. Older ones believe anything.
    heeds_epochs: bool,
    asking: Option<CallId>,
    next_refresh: Time,
}

impl Routes {
    pub fn new(heeds_epochs: bool) -> Self {
        Self { routes: BTreeMap::new(), heeds_epochs, asking: None, next_refresh: Time::ZERO }
    }

    pub fn get(&self, target: &Target) -> Option<Route> {
        self.routes.get(target).copied()
    }

    pub fn targets(&self) -> impl Iterator<Item = &Target> {
        self.routes.keys()
    }

    /// Asks any broker for metadata, if that is due.
    pub fn tick(&mut self, port: &mut Port) {
        if self.asking.is_none() && self.next_refresh <= port.sim.now() {
            let request = MetadataRequest::default().with_topics(None);
            let (node, version) = (port.any_broker(), port.sim.dice.number(10..=13));
            self.asking = Some(port.call_within(node, &request, version, seconds(1)));
            let pause = if self.routes.is_empty() { millis(100) } else { seconds(3) };
            self.next_refresh = port.sim.now() + pause;
        }
    }

    /// A request has failed, perhaps for going to the wrong broker.
    pub fn doubt(&mut self, port: &Port) {
        self.next_refresh = self.next_refresh.min(port.sim.now() + millis(100));
    }

    /// False if the reply is not to a request for metadata.
    pub fn receive(&mut self, port: &Port, reply: &Reply) -> bool {
        if self.asking.take_if(|call| *call == reply.call).is_none() {
            return false;
        }
        match reply.to::<MetadataRequest>() {
            Some(response) => self.learn_all(response),
            None => self.doubt(port),
        }
        self.routes.retain(|target, _| port.sim.id_of(target).is_some());
        true
    }

    fn learn_all(&mut self, response: MetadataResponse) {
        let is_reserved =
            |name: &TopicName| [RECREATED_TOPIC, DEAD_LETTER_TOPIC].contains(&name.as_str());
        for topic in response.topics {
            if topic.is_internal || topic.name.as_ref().is_some_and(is_reserved) {
                continue;
            }
            for partition in topic.partitions {
                let target = Target {
                    topic: topic.name.clone().expect("a listed topic has a name"),
                    topic_id: topic.topic_id,
                    index: partition.partition_index,
                };
                self.learn(&target, *partition.leader_id, partition.leader_epoch);
            }
        }
    }

    /// From metadata, or from the hint in a refusal. A negative leader is none.
    pub fn learn(&mut self, target: &Target, leader: i32, epoch: i32) {
        let is_stale = self.heeds_epochs && self.get(target).is_some_and(|old| old.epoch > epoch);
        if let Some(leader) = NodeId::from_wire(leader).filter(|_| !is_stale) {
            self.routes.insert(target.clone(), Route { leader, epoch });
        }
    }
}
