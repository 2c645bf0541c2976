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

#[test]
fn no_producer_id_comes_twice_after_restored_controllers_have_forgotten_a_restart() {
    draw_ids(&mut salvage_after_a_forgotten_restart());
}

/// No disk is left that could tell the controllers of the forgotten process, so no salvage follows.
#[test]
fn nor_if_the_brokers_have_gone_back_with_them() {
    let (mut sim, ..) = three_replicas();
    let backups = back_up_controllers(&mut sim);
    let bays = Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node)));
    let images = Vec::from_iter(bays.iter().map(|&bay| sim.back_up(bay)));
    restart_c(&mut sim);
    draw_ids(&mut sim);

    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    bays.into_iter().zip(&images).for_each(|(bay, image)| sim.restore_image(bay, image));
    start(&mut sim, &CONTROLLERS);
    sim.start(C);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(10));

    draw_ids(&mut sim);
}

#[test]
fn a_broker_that_restarts_after_the_salvage_has_a_range_of_its_own() {
    let mut sim = salvage_after_a_forgotten_restart();
    restart_c(&mut sim);
    draw_ids(&mut sim);
}
