//! Wall clocks that are wrong: ahead or behind, by anything from a second to ten years.
//!
//! # Invariant
//!
//! There is no budget: any number of clocks may be wrong, alike or each in its own way, for good.

use std::time::Duration;

use hawser_model::NodeId;

use crate::world::Sim;

const ERROR_MILLIS: std::ops::RangeInclusive<u64> = 1000..=10 * 365 * 24 * 3_600_000;

/// One node's clock, for a while or for good.
pub fn jump(sim: &mut Sim, node: NodeId, lasts: Duration) {
    let error = draw_error(sim);
    let has_company = sim.checks.time.nodes_with_wrong_clocks().any(|other| other != node);
    let is_broker = sim.setup.brokers().any(|broker| broker == node);
    sim.coverage().count(if error > 0 { "fault: clock ahead" } else { "fault: clock behind" });
    sim.coverage().count_if(!is_broker, "fault: clock of a controller");
    sim.coverage().count_if(has_company, "fault: clocks of several nodes");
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
    if sim.dice.chance(0.7) {
        sim.after(lasts, move |sim| sim.nodes().for_each(|node| sim.shift_clock(node, -error)));
    }
}

fn draw_error(sim: &mut Sim) -> i64 {
    sim.dice.size(ERROR_MILLIS) as i64 * sim.dice.one_of([-1, 1])
}
