//! Faults of processes and machines.

use std::time::Duration;

use hawser_model::NodeId;

use super::Fault;
use crate::agenda::{millis, seconds};
use crate::world::{Bay, Death, Sim};

/// At once or in the middle of disk work, and sometimes again while it recovers.
pub fn kill(sim: &mut Sim, bay: Bay, fault: Fault, lasts: Duration) {
    let (death, event) = match fault {
        Fault::Blackout => (Death::Blackout, "fault: blackout"),
        Fault::PowerLoss => (Death::PowerLoss, "fault: power loss"),
        _ => (Death::Crash, "fault: crash"),
    };
    sim.coverage().count(event);
    die(sim, bay, death, 8);
    let everyone = sim.setup.nodes();
    for node in everyone.filter(|node| death == Death::Blackout || *node == bay.node()) {
        let down = sim.dice.time(lasts / 4..lasts);
        sim.after(down, move |sim| {
            sim.start(node);
            if sim.dice.chance(0.15) {
                let death = sim.dice.one_of([Death::Crash, Death::PowerLoss]);
                let bay = sim.dice.pick(sim.bays(node)).expect("every node has a disk");
                let operations = sim.dice.size(1..=100);
                sim.doom(bay, operations, death);
            }
        });
        // In case it died later than that.
        sim.after(down + millis(1100), move |sim| sim.start(node));
    }
}

fn die(sim: &mut Sim, bay: Bay, death: Death, within_operations: u64) {
    if sim.dice.chance(0.5) {
        sim.kill(bay.node(), death);
    } else {
        let operations = sim.dice.number(0..=within_operations);
        sim.doom(bay, operations, death);
    }
}

pub fn pause(sim: &mut Sim, node: NodeId, lasts: Duration) {
    sim.coverage().count("fault: pause");
    if sim.dice.chance(0.3) {
        sim.coverage().count("fault: machine suspended");
        sim.suspend(node);
    }
    sim.pause(node);
    sim.after(lasts, move |sim| sim.resume(node));
}

/// Pauses that are each too short to be taken for a failure.
pub fn stutter(sim: &mut Sim, node: NodeId, lasts: Duration) {
    sim.coverage().count("fault: stutter");
    let (pause, run) = (millis(sim.dice.size(30..=300)), millis(sim.dice.size(10..=300)));
    for start in (0..).map(|round| (pause + run) * round).take_while(|&it| it < lasts) {
        sim.after(start, move |sim| sim.pause(node));
        sim.after(start + pause, move |sim| sim.resume(node));
    }
}

/// Stops each node in turn, and starts it again once it has been down for `lasts`.
pub fn restart(sim: &mut Sim, mut nodes: Vec<NodeId>, lasts: Duration) {
    let Some(node) = nodes.pop() else { return };
    sim.coverage().count("fault: stop");
    sim.stop(node);
    sim.once_down(node, move |sim| {
        sim.after(lasts, move |sim| sim.start(node));
        let gap = sim.dice.time(millis(100)..seconds(1));
        sim.after(lasts + gap, move |sim| restart(sim, nodes, lasts));
    });
}
