//! Each kind of change that has been acknowledged is found again by controllers that have lost it,
//! and no broker describes what it has replaced.

use hawser_model::Offset;
use hawser_model::metadata::{DiskState, Intent};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::{DescribeClientQuotasRequest, DescribeConfigsRequest};
use hawser_sim::clients::requests;

use crate::histories::keep_for_good;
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

#[test]
fn a_setting_that_full_disks_cannot_store_is_not_acknowledged_until_they_have() {
    let (mut sim, scans, _) = three_replicas();
    let bays = Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node)));
    bays.iter().for_each(|&bay| sim.break_disk(bay, Fault::Full));
    sim.run_until(|sim| {
        sim.cluster()
            .brokers()
            .flat_map(|it| it.disks.values())
            .all(|it| it.state == DiskState::Full)
    });

    let asked = sim.ask(A, keep_for_good(scans));

    sim.run_for(seconds(3));
    assert_eq!(sim.answer_to(asked), None);
    assert!(status(&mut sim, A).metadata_wait.unwrap().text.contains("no space"));
    bays.iter().for_each(|&bay| sim.heal_disk(bay));
    sim.run_until(|sim| sim.answer_to(asked).is_some());
    assert_ne!(sim.answer_to(asked), Some(&None));
}

#[test]
fn a_deletion_of_records_is_not_acknowledged_until_half_of_the_brokers_have_stored_it() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A]);
    sim.write(&Parcel::plain(scans, "deleted"));
    let untold = sim.hold(|it| it.to != A && matches!(it.message, Some(Message::ToBroker(_))));
    let request = requests::delete_records(&sim.target(scans), Offset::new(1));

    let pending = sim.begin(A, &request.with_timeout_ms(10_000), 2);

    sim.run_for(millis(300));
    assert!(sim.partition(scans).start.offset == Offset::new(1) && !pending.is_answered());
    sim.clear(untold);
    sim.run_until(|_| pending.is_answered());
    sim.kill(A, Blackout);
    lose(&mut sim, &CONTROLLERS);
    sim.bays(A).for_each(|bay| sim.wipe(bay));
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    assert_eq!(sim.partition(scans).start.offset, Offset::new(1));
}

/// The error codes with which a broker describes a topic's configs, and the quotas.
fn describe(sim: &mut Sim, broker: NodeId, id: PartitionId) -> [i16; 2] {
    let topic = DescribeConfigsResource::default().with_resource_type(2);
    let topic = topic.with_resource_name(sim.target(id).topic.0);
    let configs = DescribeConfigsRequest::default().with_resources(vec![topic]);
    let quotas = sim.request(broker, &DescribeClientQuotasRequest::default(), 1).unwrap();
    [sim.request(broker, &configs, 4).unwrap().results[0].error_code, quotas.error_code]
}

#[test]
fn a_cut_off_broker_describes_no_settings_but_one_among_most_others_needs_no_controller() {
    let (mut sim, scans, _) = three_replicas();
    cut_off(&mut sim, C);
    configure(&mut sim, A, scans, "retention.ms", "-1");

    assert_eq!(describe(&mut sim, C, scans), [ErrorCode::RequestTimedOut.code(); 2]);

    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    assert_eq!(describe(&mut sim, A, scans), [0; 2]);
}

#[test]
fn without_controllers_a_deletion_of_records_does_not_hold_up_its_connection() {
    let (mut sim, scans, _) = three_replicas();
    sim.write(&Parcel::plain(scans, "scan"));
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    for before in [1, 0] {
        let request = requests::delete_records(&sim.target(scans), Offset::new(before));
        let pending = sim.begin(A, &request.with_timeout_ms(60_000), 2);
        assert!(sim.run_at_most(seconds(3), |_| pending.is_answered()));
    }
}

/// See `journal/bugs/unclean-election-is-not-tied-to-its-plan.md`.
#[test]
#[should_panic = "a loss was accepted that had not been shown"]
fn an_unclean_election_gives_up_no_more_than_its_plan_showed() {
    let mut sim = Sim::with_brokers(5);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    sim.write(&Parcel::plain(scans, "scan"));
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.start(A);
    sim.run_for(seconds(5));
    let operations = vec![Operation::ElectUnclean(scans)];
    let plan =
        sim.ask(C, hawser_protocol::peer::admin::Request::Operate { operations, dry_run: true });
    sim.run_until(|sim| sim.answer_to(plan).is_some());
    assert!(format!("{:?}", sim.answer_to(plan)).contains("goes to broker 1"));
    sim.kill(A, Crash);
    sim.run_for(seconds(3));

    sim.checks.expect_loss_from(scans, Offset::ZERO);
    let outcome = sim.operate(Operation::ElectUnclean(scans));

    assert!(outcome.is_err(), "a loss was accepted that had not been shown");
}

/// See `journal/bugs/log-start-is-shown-before-it-is-stored.md`.
#[test]
#[should_panic = "the earliest offset went back"]
fn a_log_start_is_not_shown_before_it_is_stored() {
    let (mut sim, scans, _) = three_replicas();
    sim.write(&Parcel::plain(scans, "scan"));
    sim.run_for(seconds(2));
    let bays = Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node)));
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);
    sim.begin(A, &requests::delete_records(&sim.target(scans), Offset::new(1)), 2);
    sim.run_for(millis(200));
    let shown = sim.start_offset(scans);

    sim.kill(A, Blackout);
    lose(&mut sim, &CONTROLLERS);
    sim.checks.allow_lost_decisions(true);
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Normal);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));

    assert!(sim.partition(scans).start.offset.get() >= shown, "the earliest offset went back");
}
