//! Controllers that lose their decisions again after a salvage.

use hawser_protocol::peer::control::FromController::RequestMetadata;

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

#[test]
fn a_log_that_ends_soon_after_a_salvage_can_be_salvaged_again() {
    let (mut sim, scans, mut truck) = three_replicas();
    for (value, lost) in [("first", &CONTROLLERS[..]), ("second", &CONTROLLERS[1..])] {
        lose(&mut sim, lost);
        start_all(&mut sim);
        assert!(carries_on(&mut sim));
        sim.run_for(seconds(30));
        sim.run_until_settled();
        sim.write(&truck.pack(value));
    }

    assert!(sim.cluster().position.index < 3 << 20, "there was a third salvage");
    assert_eq!(sim.consume(scans), ["first", "second"]);
    sim.audit();
}

/// Only C, which is now down, has seen the first of two salvages.
fn salvage_twice() -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas();
    sim.kill(C, PowerLoss);
    sim.write(&Parcel::plain(scans, "before"));
    sim.run_for(seconds(5));

    lose(&mut sim, &CONTROLLERS);
    let unheard = sim.lose(|packet| match &packet.message {
        Some(Message::ToBroker(it)) => packet.to != C && !matches!(it, RequestMetadata),
        _ => false,
    });
    start_all(&mut sim);
    sim.run_until(|sim| sim.is_ready(C));
    sim.run_for(seconds(1));

    sim.kill(C, PowerLoss);
    lose(&mut sim, &CONTROLLERS);
    sim.clear(unheard);
    start(&mut sim, &CONTROLLERS);
    sim.run_for(seconds(20));
    // The checks go by the first salvage, and so do not know who leads.
    let writes = [A, B].map(|node| sim.send(node, &Parcel::plain(scans, "without C")));
    assert_eq!(writes.iter().filter(|it| sim.receipt(it).is_ok()).count(), 1);
    (sim, scans)
}

#[test]
fn a_broker_that_alone_has_seen_a_salvage_is_taken_back_after_the_next_one() {
    let (mut sim, scans) = salvage_twice();

    sim.start(C);
    sim.run_for(seconds(60));

    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["before", "without C"]);
    sim.audit();
}

// A known bug: journal/bugs/diverged-metadata.md
#[test]
#[should_panic(expected = "its disks are refused")]
fn even_if_a_topic_has_been_created_since() {
    let (mut sim, scans) = salvage_twice();
    sim.create_partition([A, B]);

    // It would exit if its disks opened before it has registered.
    let bays: Vec<_> = sim.bays(C).collect();
    bays.iter().for_each(|&bay| sim.break_disk(bay, Fault::Eio));
    sim.start(C);
    sim.run_for(seconds(5));
    mount(&mut sim, bays);
    sim.run_for(seconds(60));

    assert_eq!(sim.state(scans, C), Some(InSync), "its disks are refused");
}

/// Two salvages from the same state give out the same epochs, so they must not both take writes.
#[test]
fn salvages_that_each_have_half_of_the_holders_take_no_writes_until_they_are_joined() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C, D]);
    sim.write(&Parcel::plain(scans, "before"));
    sim.run_for(seconds(5));
    let kept = sim.cluster().witness().unwrap();
    sim.controller_settings().accept_loss = Some(loss_since(&sim, kept));
    sim.controller_settings().comparison_wait = Some(seconds(1));

    for (present, absent) in [([C, D], [A, B]), ([A, B], [C, D])] {
        lose(&mut sim, &CONTROLLERS);
        absent.into_iter().for_each(|node| sim.kill(node, PowerLoss));
        start(&mut sim, &present);
        start(&mut sim, &CONTROLLERS);
        sim.run_for(seconds(90));
        assert!(sim.has_an_active_controller());
        let writes = present.map(|node| sim.send(node, &Parcel::plain(scans, "astray")));
        assert!(writes.iter().all(|it| sim.receipt(it).is_err()));
    }

    start(&mut sim, &[C, D]);
    sim.run_for(seconds(30));
    sim.run_until_settled();
    sim.write(&Parcel::plain(scans, "after"));
    assert_eq!(sim.consume(scans), ["before", "after"]);
    sim.audit();
}
