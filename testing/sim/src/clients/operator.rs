//! Moves replicas all day, with no regard for what else is going on.

use std::time::Duration;

use hawser_model::{DiskId, NodeId, PartitionId, TopicId};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Operation, Place, Request};

use super::{Client, Port};
use crate::world::{Reply, Sim};

/// What it sets `min.insync.replicas` to.
pub(super) const MINIMUMS: [&str; 3] = ["2", "2", "3"];

pub struct Operator {
    /// The mean time between its commands.
    pause: Duration,
    /// Whether it changes how many replicas a partition has. It never goes below two.
    resizes: bool,
    /// What lifts each drain that it has ordered.
    undrains: Vec<Operation>,
}

impl Operator {
    pub fn new(pause: Duration, resizes: bool) -> Self {
        Self { pause, resizes, undrains: Vec::new() }
    }

    fn choose(&mut self, sim: &mut Sim) -> Option<Operation> {
        let cluster = sim.cluster().clone();
        let (id, partition) = sim.dice.pick(cluster.partitions())?;
        let replica = *sim.dice.pick(&partition.replicas)?;
        let broker = replica.node;
        let disk = *sim.dice.pick(cluster.broker(broker)?.disks.keys())?;
        let replicas =
            partition.moving.as_ref().map_or(partition.replicas.len(), |it| it.target.len());
        Some(match sim.dice.number(0..=15) {
            0..=5 => self.reassignment(sim, id, replicas),
            6..=8 => Operation::MoveToDisk { partition: id, to: Place { broker, disk } },
            9..=11 => {
                let moving = cluster.partitions().filter(|(_, it)| it.moving.is_some());
                Operation::Cancel(sim.dice.pick(moving)?.0)
            }
            12 => Operation::ElectPreferred(id),
            13 => Operation::Rebalance,
            _ => self.drain(sim, broker, disk),
        })
    }

    /// Each drain is lifted a little later, finished or not.
    fn drain(&mut self, sim: &mut Sim, broker: NodeId, disk: DiskId) -> Operation {
        let disk = sim.dice.chance(0.5).then_some(disk);
        let lasts = sim.dice.time(Duration::from_millis(200)..Duration::from_secs(6));
        self.undrains.push(Operation::Undrain { broker, disk });
        sim.after(lasts, move |sim| operate(sim, Operation::Undrain { broker, disk }));
        Operation::Drain { broker, disk }
    }

    fn reassignment(&self, sim: &mut Sim, partition: PartitionId, replicas: usize) -> Operation {
        let mut brokers = sim.dice.shuffled(sim.setup.brokers());
        let resizes = self.resizes && replicas > 1 && sim.dice.chance(0.3);
        brokers.truncate(if resizes { sim.dice.number(2..=4) } else { replicas });
        Operation::Reassign { partition, brokers, may_change_replication_factor: resizes }
    }
}

fn change_a_minimum(sim: &mut Sim) {
    let topics = sim.cluster().topics().filter(|topic| !topic.is_internal());
    let topics: Vec<TopicId> = topics.map(|topic| topic.id).collect();
    let Some(topic) = sim.dice.pick(topics) else { return };
    let minimum = Edit::Set(sim.dice.one_of(MINIMUMS).to_owned());
    let edits = vec![("min.insync.replicas".to_owned(), minimum)];
    let topics = vec![ConfigChange { topic, replace_all: false, edits }];
    ask(sim, Request::AlterTopics { topics, validate_only: false });
}

pub(super) fn operate(sim: &mut Sim, operation: Operation) {
    ask(sim, Request::Operate { operations: vec![operation], dry_run: false });
}

fn ask(sim: &mut Sim, request: Request) {
    let ready: Vec<NodeId> = sim.setup.brokers().filter(|node| sim.is_ready(*node)).collect();
    if let Some(node) = sim.dice.pick(ready) {
        sim.ask(node, request);
    }
}

impl Client for Operator {
    fn tick(&mut self, port: &mut Port) -> Duration {
        if port.is_finishing() {
            // The storm may have swallowed one, and left a lost replica with nowhere to be rebuilt.
            self.undrains.iter().for_each(|undrain| operate(port.sim, undrain.clone()));
        } else if port.sim.dice.chance(0.05) {
            change_a_minimum(port.sim);
        } else if let Some(operation) = self.choose(port.sim) {
            operate(port.sim, operation);
        }
        port.sim.dice.time(self.pause / 16..self.pause * 4)
    }

    fn receive(&mut self, _port: &mut Port, _reply: Reply) {}
}
