//! A clean restart without one broker skips offsets in every log at once, and has lost nothing.

use super::*;
use crate::absent_holders::stop;
use crate::restored_controllers::start;
use crate::salvage::CONTROLLERS;

#[test]
fn a_transaction_stays_whole_through_the_skips_of_a_clean_restart() {
    for protocol in [Protocol::V1, Protocol::V2] {
        for (present, writes_on) in [([A, B], false), ([B, C], true)] {
            let mut sim = Sim::with(setup());
            let scans = sim.create_partition([A, B, C]);
            let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
            transact(&mut sim, &mut truck, "committed", Commit);
            transact(&mut sim, &mut truck, "aborted", Abort);
            begin_with(&mut sim, &mut truck, "open");
            CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
            [A, B, C].into_iter().for_each(|node| stop(&mut sim, node));

            start(&mut sim, &CONTROLLERS);
            start(&mut sim, &present);
            let has_skipped = |sim: &Sim, id| !sim.partition(id).skips.is_empty();
            sim.run_for(seconds(5));
            sim.run_until(|sim| has_skipped(sim, scans) && has_skipped(sim, truck.log));
            sim.run_for(seconds(1));
            if writes_on {
                truck.write(&mut sim, "still open").unwrap();
            }
            truck.end(&mut sim, Commit).unwrap();
            transact(&mut sim, &mut truck, "next", Abort);
            sim.run_for(seconds(1));

            let mut expected = vec![Commit, Abort, Commit];
            expected.extend(writes_on.then_some(Commit).into_iter().chain([Abort]));
            assert_eq!(outcomes(&mut sim, &truck), Vec::from_iter(expected.into_iter().map(Some)));
        }
    }
}
