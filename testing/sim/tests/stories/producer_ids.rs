//! Producer ids after the controllers have forgotten a broker's start.

use hawser_sim::clients::requests::new_producer;

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

/// Two processes that each draw this many ids from one range have about five in common.
const DRAWS: usize = 150_000;

/// The simulator's checks panic if an id comes twice.
fn draw_ids(sim: &mut Sim) {
    for _ in 0..DRAWS {
        assert_eq!(sim.request(C, &new_producer(), 5).unwrap().error_code, 0);
    }
}

/// C issues ids in a broker epoch that the controllers forget, and give to its next process.
fn salvage_after_a_forgotten_restart() -> Sim {
    let (mut sim, ..) = three_replicas();
    let backups = back_up_controllers(&mut sim);
    restart_c(&mut sim);
    draw_ids(&mut sim);

    let (apart, bays) = register_c_with_restored_controllers(&mut sim, &backups);
    apart.into_iter().for_each(|it| sim.clear(it));
    mount(&mut sim, bays);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    sim
}

fn restart_c(sim: &mut Sim) {
    sim.kill(C, Crash);
    sim.start(C);
    sim.run_until_settled();
}

// A known bug: journal/bugs/two-processes-share-a-range-of-producer-ids.md
#[test]
#[should_panic(expected = "was issued twice")]
fn no_producer_id_comes_twice_after_restored_controllers_have_forgotten_a_restart() {
    draw_ids(&mut salvage_after_a_forgotten_restart());
}

#[test]
fn a_broker_that_restarts_after_the_salvage_has_a_range_of_its_own() {
    let mut sim = salvage_after_a_forgotten_restart();
    restart_c(&mut sim);
    draw_ids(&mut sim);
}
