//! Wall clocks that are wrong: ahead or behind, by anything from a second to ten years.
//!
//! # Invariant
//!
//! Most of the brokers and the active controller have right clocks, whichever controller that is,
//! except for the short while in which all clocks jump together.

use std::time::Duration;

use hawser_model::NodeId;

use crate::agenda::seconds;
use crate::world::Sim;

const ERROR_MILLIS: std::ops::RangeInclusive<u64> = 1000..=10 * 365 * 24 * 3_600_000;
const LONGEST_COMMON_JUMP: Duration = seconds(3);

/// One node's clock, for a while or for good.
pub fn jump(sim: &mut Sim, node: NodeId, lasts: Duration) {
    let mut wrong: Vec<NodeId> = sim.checks.time.nodes_with_wrong_clocks().collect();
    let is_another = !wrong.contains(&node);
    wrong.push(node);
    if !is_another || !leave_a_majority(sim, &wrong) {
        return sim.coverage().count("fault: withheld, as beyond the budget");
    }
    let error = draw_error(sim);
    let is_broker = sim.setup.brokers().any(|broker| broker == node);
    sim.coverage().count(if error > 0 { "fault: clock ahead" } else { "fault: clock behind" });
    sim.coverage().count_if(!is_broker, "fault: clock of a controller");
    sim.coverage().count_if(wrong.len() > 1, "fault: clocks of several nodes");
    sim.shift_clock(node, error);
    if sim.dice.chance(0.3) {
        sim.coverage().count("fault: clock wrong for good");
    } else {
        sim.after(lasts, move |sim| sim.shift_clock(node, -error));
    }
}

/// As when the time server that all nodes follow is wrong.
pub fn jump_together(sim: &mut Sim, lasts: Duration) {
    sim.coverage().count("fault: all clocks at once");
    let error = draw_error(sim);
    sim.nodes().for_each(|node| sim.shift_clock(node, error));
    sim.after(lasts.min(LONGEST_COMMON_JUMP), move |sim| {
        sim.nodes().for_each(|node| sim.shift_clock(node, -error));
    });
}

fn draw_error(sim: &mut Sim) -> i64 {
    sim.dice.size(ERROR_MILLIS) as i64 * sim.dice.one_of([-1, 1])
}

fn leave_a_majority(sim: &Sim, wrong: &[NodeId]) -> bool {
    let brokers = sim.setup.brokers().filter(|broker| wrong.contains(broker)).count();
    let controllers = usize::from(wrong.len() > brokers);
    2 * (brokers + controllers) < sim.setup.brokers().count() + usize::from(!sim.setup.combined)
}
