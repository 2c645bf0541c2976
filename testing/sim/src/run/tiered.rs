//! Makes a run's topics tiered, and its object store unreliable.

use std::time::Duration;

use hawser_protocol::peer::admin::{ConfigChange, Edit, Request};

use crate::agenda::{millis, seconds};
use crate::dice::Dice;
use crate::plan::Plan;
use crate::world::{Client, Port};

pub fn make_tiered(plan: &mut Plan, dice: &mut Dice) {
    plan.setup.broker.has_object_store = true;
    plan.setup.broker.small_object_bytes = dice.size(200..=20_000);
    plan.setup.tiering.block_bytes = dice.size(100..=20_000) as usize;
    plan.setup.tiering.fanout = dice.number(2..=4);
    plan.setup.tiering.cache_bytes = dice.size(1_000..=1 << 20) as usize;
    for topic in &mut plan.workload.topics {
        topic.settings.retain(|(name, _)| *name != "cleanup.policy");
        let limits =
            [("local.retention.ms", "retention.ms"), ("local.retention.bytes", "retention.bytes")];
        for (local, total) in limits {
            let total =
                topic.settings.iter().find(|it| it.0 == total).and_then(|it| it.1.parse().ok());
            let limit = dice.size(1..=5_000).min(total.unwrap_or(u64::MAX));
            topic.settings.extend(dice.chance(0.7).then(|| (local, limit.to_string())));
        }
        let switches = ["remote.storage.enable", "remote.log.delete.on.disable"];
        topic.settings.extend(switches.map(|name| (name, true.to_string())));
    }
}

/// Changes how the object store behaves, and now and then turns a topic's tiering off or on.
pub struct Meddler {
    pub switches: bool,
}

impl Client for Meddler {
    fn tick(&mut self, port: &mut Port) -> Duration {
        if port.is_finishing() {
            port.sim.object_store = Default::default();
            return seconds(3600);
        }
        let (node, sim) = (port.any_broker(), &mut *port.sim);
        sim.object_store.set_down(sim.dice.chance(0.1));
        sim.object_store.mishaps = sim.dice.one_of([0.0, 0.0, 0.02, 0.2]);
        sim.object_store.latency = millis(1)..sim.dice.time(millis(2)..millis(400));
        let partitions = sim.lasting_partitions();
        if let Some(id) = sim.dice.pick(partitions).filter(|_| self.switches && sim.is_ready(node))
        {
            let value = Edit::Set(sim.dice.chance(0.8).to_string());
            let edits = vec![("remote.storage.enable".to_owned(), value)];
            let topics = vec![ConfigChange { topic: id.topic, replace_all: false, edits }];
            sim.ask(node, Request::AlterTopics { topics, validate_only: false });
        }
        sim.dice.time(millis(300)..seconds(3))
    }

    fn receive(&mut self, _: &mut Port, _: crate::world::Reply) {}
}
