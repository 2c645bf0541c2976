//! Each kind of change that has been acknowledged is found again by controllers that have lost it.

use hawser_model::Offset;
use hawser_model::metadata::Intent;

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

#[test]
fn emptied_controllers_keep_to_a_drain_and_to_what_an_operator_has_placed() {
    let mut sim = Sim::with_brokers(5);
    let placed = Vec::from_iter((0..10).map(|_| sim.create_partition([A, B, C])));
    sim.operate(Operation::Drain { broker: E, disk: None }).unwrap();

    lose(&mut sim, &CONTROLLERS);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    sim.operate(Operation::Rebalance).unwrap();
    sim.run_for(seconds(30));

    assert!(placed.iter().all(|&it| brokers_of(&sim, it) == [A, B, C]));
    let is_draining = |sim: &Sim| sim.status().unwrap().brokers.iter().any(|it| it.draining);
    assert!(is_draining(&sim));
    sim.operate(Operation::Undrain { broker: E, disk: None }).unwrap();
    assert!(sim.cluster().intents().iter().all(|it| matches!(it.0, Intent::Pin(_))));
}

#[test]
fn an_election_that_was_forced_on_one_broker_is_not_forgotten_in_silence() {
    let mut sim = Sim::with_brokers(5);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    sim.write(&Parcel::plain(scans, "scan"));
    let backups = back_up_controllers(&mut sim);
    [A, B, C, D, E].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.start(A);
    resume_without(&mut sim, [B]);
    sim.run_for(seconds(1));
    assert_eq!(sim.partition(scans).evidence.forced[0].resumed_at, Offset::new(1));

    sim.kill(A, PowerLoss);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &[&CONTROLLERS[..], &[C, D, E]].concat());
    sim.run_until(|sim| sim.is_ready(C));
    start_all(&mut sim);
    sim.run_for(seconds(20));
    assert!(sim.refusal().unwrap().text.contains("`hawser controller recover --from 1`"));

    assert!(sim.recover_controllers(Some(A)));
    sim.run_for(seconds(10));
    assert_eq!((sim.refusal(), sim.partition(scans).evidence.forced.len()), (None, 1));
}
