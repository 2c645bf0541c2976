//! Controllers that lose their decisions again after a salvage.

use hawser_protocol::peer::control::FromController::{Question, RequestMetadata};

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

/// Only C, which is now down, has seen a salvage. The controllers are lost again, and wait for it.
fn lose_the_controllers_after_a_salvage() -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas();
    sim.kill(C, PowerLoss);
    sim.write(&Parcel::plain(scans, "before"));
    sim.run_for(seconds(5));

    lose(&mut sim, &CONTROLLERS);
    let unheard = sim.lose(|packet| match &packet.message {
        Some(Message::ToBroker(it)) => {
            packet.to != C && !matches!(it, RequestMetadata | Question(_))
        }
        _ => false,
    });
    start_all(&mut sim);
    sim.run_until(|sim| sim.is_ready(C));
    sim.run_for(seconds(1));

    sim.kill(C, PowerLoss);
    lose(&mut sim, &CONTROLLERS);
    sim.clear(unheard);
    start(&mut sim, &CONTROLLERS);
    assert_awaited(&mut sim, &[C]);
    (sim, scans)
}

#[test]
fn a_broker_that_alone_has_seen_a_salvage_is_taken_back_after_the_next_one() {
    let (mut sim, scans) = lose_the_controllers_after_a_salvage();

    sim.start(C);
    sim.run_for(seconds(60));

    sim.run_until_settled();
    sim.write(&Parcel::plain(scans, "after"));
    assert_eq!(sim.consume(scans), ["before", "after"]);
    sim.audit();
}

#[test]
fn a_broker_that_alone_has_seen_a_salvage_is_taken_back_although_its_disks_open_late() {
    let (mut sim, scans) = lose_the_controllers_after_a_salvage();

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
fn emptied_controllers_take_no_writes_with_one_half_of_the_holders_and_then_the_other() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C, D]);
    sim.write(&Parcel::plain(scans, "before"));
    sim.run_for(seconds(5));

    for (present, absent) in [([C, D], [A, B]), ([A, B], [C, D])] {
        lose(&mut sim, &CONTROLLERS);
        absent.into_iter().for_each(|node| sim.kill(node, PowerLoss));
        start(&mut sim, &present);
        start(&mut sim, &CONTROLLERS);
        sim.run_for(seconds(90));
        assert_awaited(&mut sim, &absent);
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

/// See `journal/bugs/empty-broker-founds-a-second-cluster.md`.
#[test]
fn emptied_controllers_and_an_emptied_broker_wait_for_the_others_and_found_nothing() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A, B]);
    sim.write(&Parcel::plain(scans, "before"));
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    sim.bays(C).for_each(|bay| sim.wipe(bay));
    start(&mut sim, &CONTROLLERS);
    sim.start(C);
    sim.run_for(seconds(60));

    assert!(!sim.has_an_active_controller() && !sim.is_ready(C));

    start_all(&mut sim);
    sim.run_for(seconds(10));
    sim.recover_controllers(None);
    sim.run_for(seconds(5));
    assert_eq!(sim.write(&Parcel::plain(scans, "after")), 1);
    assert_eq!(sim.consume(scans), ["before", "after"]);
}

#[test]
fn one_command_gives_up_a_cluster_that_emptied_controllers_founded_with_an_emptied_broker() {
    let mut sim = Sim::with_brokers(3);
    sim.checks.founds_by_mistake = true;
    let scans = sim.create_partition([A, B]);
    sim.write(&Parcel::plain(scans, "before"));
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    sim.bays(C).for_each(|bay| sim.wipe(bay));
    start(&mut sim, &CONTROLLERS);
    sim.start(C);
    sim.run_until(|sim| sim.is_ready(C));
    start_all(&mut sim);
    sim.run_for(seconds(10));

    let text = status(&mut sim, C).metadata_wait.unwrap().text;
    assert!(text.contains("brokers 1, 2") && text.ends_with("`hawser controller recover`"));
    assert!(sim.recover_controllers(None));

    sim.run_for(seconds(5));
    sim.write(&Parcel::plain(scans, "after"));
    assert_eq!(sim.consume(scans), ["before", "after"]);
}

/// See `journal/bugs/salvage-races-an-election.md`.
#[test]
fn a_salvage_that_an_election_has_overtaken_is_given_up() {
    (0..6).for_each(overtake_a_salvage);
}

/// Whether the salvage or the election gets the later term is drawn, and each restart draws afresh.
fn overtake_a_salvage(restarts: usize) {
    let mut sim = Sim::with(Setup { controllers: 5, ..Setup::default() });
    for _ in 0..restarts {
        sim.kill(A, Blackout);
        start_all(&mut sim);
        sim.run_for(seconds(5));
    }
    sim.create_partition([A, B, C]);
    sim.run_for(seconds(3));
    lose(&mut sim, &CONTROLLERS);
    let is_among_emptied = |it: &Packet| [it.from, it.to].iter().all(|it| CONTROLLERS.contains(it));
    let apart = sim.lose(is_among_emptied);
    sim.lose(move |it| is_among_emptied(it) && [it.from, it.to].contains(&CONTROLLERS[2]));
    start_all(&mut sim);
    let last = sim.cluster().position.index;
    sim.run_until(|sim| sim.controller_beyond(last + 1000).is_some());
    let salvager = sim.controller_beyond(last + 1000).unwrap();
    sim.lose(move |it| [it.from, it.to].contains(&salvager));
    sim.clear(apart);
    assert!(carries_on(&mut sim));
    let billing = create_billing(&mut sim);

    sim.clear_all();

    sim.run_for(seconds(20));
    assert_whole(&mut sim, billing);
}

/// See `journal/bugs/raised-min-isr-hides-a-forgotten-isr.md`.
#[test]
fn a_min_isr_that_is_raised_after_a_salvage_does_not_let_a_released_replica_lead() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.run_for(seconds(1));
    sim.kill(A, PowerLoss);
    sim.write(&truck.pack("without A"));
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    let bays = Vec::from_iter([B, C].into_iter().flat_map(|node| sim.bays(node)));
    bays.into_iter().for_each(|bay| sim.wipe(bay));
    start_all(&mut sim);
    assert!(sim.recover_controllers(None));
    sim.run_until(|sim| [A, B, C].iter().all(|&node| sim.is_ready(node)));

    configure(&mut sim, A, scans, "min.insync.replicas", "3");
    let asked = hawser_protocol::peer::admin::Resume { empty_disks: true, ..Default::default() };
    _ = sim.operate(Operation::Resume(asked));
    sim.run_for(seconds(10));
    assert_eq!(sim.partition(scans).leader, None);

    sim.checks.expect_loss_from(scans, hawser_model::Offset::ZERO);
    resume_as_restored(&mut sim);
    assert_eq!(sim.partition(scans).min_isr, 3);
    assert!(sim.write(&Parcel::plain(scans, "after")) > 1 << 32);
}
