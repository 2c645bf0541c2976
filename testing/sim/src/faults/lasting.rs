//! Faults that no storm mends.
//!
//! # Invariant
//!
//! They strike one broker, and at most one controller. So of any three replicas, two still reach each
//! other and a majority of the controllers.

use hawser_model::NodeId;
use hawser_storage::WorkQueue;
use hawser_storage::fs::Fault;
use tracing::info;

use crate::agenda::{millis, seconds};
use crate::world::{Bay, Death, Pace, Sim};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastingFault {
    Dead,
    Paused,
    Isolated,
    /// To some or all other nodes, one after another, in one direction or both.
    LinksCut,
    DiskFailed,
    DiskHung,
    DiskSlow,
    DiskFull,
}

impl LastingFault {
    pub fn draw(sim: &mut Sim, node: NodeId) -> Self {
        use LastingFault::*;
        let of_machine = sim.dice.one_of([Dead, Paused, Isolated, LinksCut, LinksCut, LinksCut]);
        let of_disk = sim.dice.one_of([DiskFailed, DiskHung, DiskSlow, DiskFull]);
        let is_broker = sim.setup.brokers().any(|it| it == node);
        if is_broker && sim.dice.chance(0.4) { of_disk } else { of_machine }
    }

    pub fn strike(self, sim: &mut Sim, node: NodeId) {
        let bay = Bay::Data(node, sim.dice.number(0..=sim.setup.disks_per_broker - 1));
        info!("from now on, node {node} or its disk {} is {self:?}", bay.path());
        let event = match self {
            Self::Dead => {
                let death = sim.dice.one_of([Death::Crash, Death::PowerLoss]);
                sim.kill(node, death);
                "siege: node dead"
            }
            Self::Paused => {
                sim.pause(node);
                "siege: node paused"
            }
            Self::Isolated => {
                sim.lose(move |it| it.from == node || it.to == node);
                "siege: node isolated"
            }
            Self::LinksCut => {
                cut_links(sim, node);
                "siege: links cut"
            }
            Self::DiskFailed => {
                sim.break_disk(bay, Fault::Eio);
                "siege: disk failed"
            }
            Self::DiskHung => {
                let one_queue = Pace::WorkQueueHung(sim.dice.one_of(WorkQueue::ALL));
                sim.drive(bay).pace = sim.dice.one_of([Pace::Hung, one_queue]);
                info!("it is {:?}", sim.drive(bay).pace);
                "siege: disk hung"
            }
            Self::DiskSlow => {
                sim.drive(bay).pace = Pace::Slow(sim.dice.time(seconds(2)..seconds(8)));
                "siege: disk slow"
            }
            Self::DiskFull => {
                sim.drive(bay).files.set_capacity(Some(0));
                "siege: disk full"
            }
        };
        sim.coverage().count(event);
    }
}

fn cut_links(sim: &mut Sim, node: NodeId) {
    let peers = if sim.dice.chance(0.7) {
        sim.setup.brokers().collect()
    } else {
        Vec::from_iter(sim.nodes())
    };
    let mut peers = sim.dice.shuffled(peers.into_iter().filter(|it| *it != node));
    peers.truncate(sim.dice.number(1..=peers.len() + 1));
    for peer in peers {
        let (there, back) = ((node, peer), (peer, node));
        let cut = sim.dice.one_of([[there, back], [there, back], [there; 2], [back; 2]]);
        info!("cut {cut:?}");
        sim.lose(move |it| cut.contains(&(it.from, it.to)));
        let pause = sim.dice.time(millis(1)..seconds(4));
        sim.run_for(pause);
    }
}
