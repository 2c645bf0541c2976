//! Controllers that have lost decisions for good, and carry on from what is left.

use hawser_model::metadata::BrokerState;
use hawser_protocol::peer::admin::{Recovery, Request};

use crate::restored_controllers::*;
use crate::stage::*;

pub const CONTROLLERS: [NodeId; 3] = [NodeId::new(1001), NodeId::new(1002), NodeId::new(1003)];

/// Stops one controller, once even a slow one is up to date. Returns the two that then decide
/// alone.
pub fn leave_one_behind(sim: &mut Sim) -> [NodeId; 2] {
    let [first, second, behind] = CONTROLLERS;
    sim.run_for(seconds(3));
    sim.kill(behind, PowerLoss);
    sim.run_for(seconds(2));
    [first, second]
}

/// Asserts that no controller goes on by itself, and that the status names these nodes and the command.
pub fn assert_awaited(sim: &mut Sim, nodes: &[NodeId]) {
    assert!(!sim.run_at_most(seconds(40), Sim::has_an_active_controller), "they did not wait");
    let wait = sim.metadata_wait().expect("the status names no command");
    assert!(wait.text.contains("`hawser controller recover`"));
    assert_eq!(wait.recovery.unwrap().without, nodes);
}

pub fn lose(sim: &mut Sim, controllers: &[NodeId]) {
    controllers.iter().for_each(|&node| sim.kill(node, PowerLoss));
    controllers.iter().for_each(|&node| sim.wipe(Bay::Store(node)));
    sim.checks.expect_lost_decisions();
}

pub fn black_out_brokers(sim: &mut Sim) {
    [A, B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
}

/// From now on the brokers' disks open without their copies of the metadata.
pub fn drop_metadata_copies(sim: &mut Sim) {
    let bays: Vec<_> = sim.nodes().flat_map(|node| sim.bays(node)).collect();
    bays.into_iter().for_each(|bay| sim.drive(bay).lacks_metadata = true);
}

pub fn carries_on(sim: &mut Sim) -> bool {
    let term = sim.cluster().position.term;
    sim.run_at_most(seconds(60), |sim| sim.cluster().position.term > term)
}

#[test]
fn what_two_emptied_controllers_decided_alone_is_taken_back_from_the_brokers() {
    let mut sim = Sim::with_brokers(3);
    let pair = leave_one_behind(&mut sim);
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);
    sim.write(&truck.pack("before"));

    lose(&mut sim, &pair);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));

    sim.run_until_settled();
    sim.write(&truck.pack("after"));
    assert_eq!(sim.consume(scans), ["before", "after"]);
    sim.audit();
}

#[test]
fn a_salvage_is_checked_although_no_broker_heard_the_last_decision() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("before"));
    let pair = leave_one_behind(&mut sim);
    // The checks see the failover, which the controllers send in vain.
    let unheard = sim.lose(|packet| matches!(packet.message, Some(Message::ToBroker(_))));
    lose_follower(&mut sim, scans, C);

    lose(&mut sim, &pair);
    sim.clear(unheard);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));

    sim.run_until_settled();
    sim.write(&truck.pack("after"));
    assert_eq!(sim.consume(scans), ["before", "after"]);
    sim.audit();
}

#[test]
fn records_expire_late_and_not_early_when_the_cluster_time_is_lost() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "30000")]);
    // An outage leaves the cluster time a day behind the date, at which it will begin again.
    sim.kill(A, Blackout);
    sim.nodes().for_each(|node| sim.skew_clock(node, 86_400_000));
    start_all(&mut sim);
    sim.run_for(seconds(5));
    sim.run_until_settled();
    sim.write(&Parcel::plain(scans, "parcel-17"));

    lose(&mut sim, &CONTROLLERS);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_for(seconds(2));
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_for(seconds(15));
    assert_eq!(sim.consume(scans), ["parcel-17"]);
    sim.run_for(seconds(25));
    assert_eq!(sim.start_offset(scans), 1);
}

#[test]
fn every_controller_may_lose_its_disk_while_the_brokers_run_and_again_afterwards() {
    let (mut sim, scans, mut truck) = three_replicas();
    for value in ["first", "second"] {
        lose(&mut sim, &CONTROLLERS);
        sim.write(&truck.pack(value));
        start_all(&mut sim);
        assert!(carries_on(&mut sim));
        sim.run_until_settled();
    }

    black_out_brokers(&mut sim);
    start_all(&mut sim);
    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["first", "second"]);
    sim.audit();
}

#[test]
fn the_secret_outlives_every_controller_so_retries_are_still_recognised() {
    for brokers_run in [true, false] {
        let (mut sim, scans, mut truck) = three_replicas();
        let sent = ["first", "second"].map(|value| truck.pack(value));
        sent.iter().for_each(|scan| _ = sim.write(scan));
        sim.run_for(seconds(3));
        let digest = |sim: &Sim| sim.cluster().secret().unwrap().hash("story", &[]);
        let before = digest(&sim);

        if !brokers_run {
            black_out_brokers(&mut sim);
        }
        lose(&mut sim, &CONTROLLERS);
        start_all(&mut sim);
        assert!(carries_on(&mut sim));
        sim.run_until_settled();

        assert_eq!(digest(&sim), before);
        assert_eq!(sent.map(|scan| sim.write(&scan)), [0, 1]);
        assert_eq!(sim.consume(scans), ["first", "second"]);
    }
}

#[test]
fn a_replica_that_a_lost_decision_let_go_does_not_lead() {
    let (mut sim, scans, mut truck) = three_replicas();
    let pair = leave_one_behind(&mut sim);
    sim.stop(A);
    sim.run_until(|sim| !sim.is_running(A));
    sim.write(&truck.pack("without A"));
    assert_eq!(sim.state(scans, A), Some(Behind));
    let last_epoch = sim.partition(scans).epoch;

    // All that is left says that A leads, and its disk was closed cleanly.
    [B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    lose(&mut sim, &pair);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));

    sim.run_until_settled();
    assert!(sim.partition(scans).epoch > last_epoch);
    assert_eq!(sim.consume(scans), ["without A"]);
    sim.audit();
}

#[test]
fn a_repair_that_lost_decisions_had_only_begun_loses_nothing() {
    let mut setup = Setup::default();
    setup.controller.self_heal = true;
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..setup });
    sim.write(&truck.pack("before"));
    let pair = leave_one_behind(&mut sim);
    let no_catching_up = sim.lose(|packet| is_pull(packet) && ![A, B].contains(&packet.from));
    sim.destroy_disk(sim.disk_holding(scans, C));
    sim.write(&truck.pack("meanwhile"));
    sim.run_until(|sim| sim.partition(scans).moving.is_some());
    sim.write(&truck.pack("after"));

    [A, B, C, D].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    lose(&mut sim, &pair);
    sim.clear(no_catching_up);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    // The salvaged metadata may count the destroyed disk's replica as a holder.
    resume_without(&mut sim, [C]);
    assert_eq!(sim.consume(scans), ["before", "meanwhile", "after"]);
}

#[test]
fn no_broker_epoch_that_a_lost_decision_gave_out_is_given_again() {
    let mut sim = Sim::with_brokers(3);
    let pair = leave_one_behind(&mut sim);
    sim.kill(A, Crash);
    sim.start(A);
    sim.run_for(seconds(2));
    let unused = sim.cluster().next_broker_epoch();

    black_out_brokers(&mut sim);
    lose(&mut sim, &pair);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));

    sim.run_until_settled();
    assert!(sim.cluster().brokers().all(|broker| broker.broker_epoch >= unused));
}

#[test]
fn a_broker_that_may_know_more_is_waited_for() {
    let (mut sim, ..) = three_replicas();
    lose(&mut sim, &CONTROLLERS);
    sim.kill(C, PowerLoss);
    CONTROLLERS.into_iter().for_each(|node| sim.start(node));
    assert!(!carries_on(&mut sim));

    sim.start(C);
    assert!(carries_on(&mut sim));
    sim.audit();
}

#[test]
fn emptied_controllers_go_on_without_a_dead_broker_when_an_operator_says_so() {
    let (mut sim, ..) = three_replicas();
    sim.kill(C, PowerLoss);
    sim.run_until(|sim| sim.cluster().broker(C).unwrap().state == BrokerState::Fenced);
    sim.run_for(seconds(1));

    lose(&mut sim, &CONTROLLERS);
    CONTROLLERS.into_iter().for_each(|node| sim.start(node));
    assert_awaited(&mut sim, &[C]);
    assert!(sim.recover_controllers(None));

    sim.start(C);
    sim.audit();
}

#[test]
fn a_controller_that_is_gone_for_good_is_given_an_empty_disk_to_free_an_emptied_one() {
    let (mut sim, scans, mut truck) = three_replicas();
    let [emptied, gone, _] = CONTROLLERS;
    lose(&mut sim, &[emptied, gone]);
    sim.start(emptied);
    assert!(!carries_on(&mut sim));

    sim.start(gone);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    sim.write(&truck.pack("after"));
    assert_eq!(sim.consume(scans), ["after"]);
}

#[test]
fn one_command_lets_controllers_go_on_without_one_that_is_gone() {
    for emptied in [&CONTROLLERS[..1], &CONTROLLERS[..2]] {
        let (mut sim, scans, mut truck) = three_replicas();
        sim.write(&truck.pack("before"));
        sim.kill(CONTROLLERS[2], PowerLoss);
        lose(&mut sim, emptied);
        sim.run_for(seconds(2));
        start(&mut sim, emptied);
        assert_awaited(&mut sim, &CONTROLLERS[2..]);

        assert!(sim.recover_controllers(None));

        sim.run_for(seconds(1));
        sim.run_until_settled();
        sim.write(&truck.pack("after"));
        sim.start(CONTROLLERS[2]);
        sim.run_until(|sim| sim.has_recovered(CONTROLLERS[2]));
        assert_eq!(sim.consume(scans), ["before", "after"]);
    }
}

#[test]
fn a_topic_that_nobody_remembers_is_given_up_only_if_an_operator_names_that_very_loss() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    let pair = leave_one_behind(&mut sim);
    let kept = sim.cluster().witness().unwrap();
    let forgotten = sim.create_partition([A, B, C]);
    sim.write(&Parcel::plain(forgotten, "set aside"));
    let replica = sim.replica_on(forgotten, A).unwrap();
    drop_metadata_copies(&mut sim);
    black_out_brokers(&mut sim);
    lose(&mut sim, &pair);

    start_all(&mut sim);
    assert_awaited(&mut sim, &[]);
    for undone in [None, Some(kept.last_structural)] {
        sim.ask(
            A,
            Request::Recover(
                Recovery { without: vec![A, B, C], undone, from: None, term: 0 }.into(),
            ),
        );
        assert!(!carries_on(&mut sim));
    }
    assert!(sim.recover_controllers(None));

    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["kept"]);
    assert!(sim.cluster().partition(forgotten).is_none());
    assert!(sim.create_partition([A, B, C]).topic > forgotten.topic);
    sim.audit();

    // Its records outlive a restart too, after which only the metadata tells what became of it.
    sim.kill(A, Crash);
    sim.start(A);
    sim.run_for(seconds(3));
    sim.run_until_settled();
    assert_eq!(sim.checks.durable_end(replica.disk, replica.id).map(|end| end.get()), Some(1));
}

#[test]
fn a_backup_of_one_controllers_disk_is_good_for_its_very_last_decision() {
    let mut sim = Sim::with_brokers(3);
    let [copied, _] = leave_one_behind(&mut sim);
    let scans = sim.create_partition([A, B, C]);
    let backup = sim.back_up(Bay::Store(copied));
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    let mut truck = sim.sender(scans);
    sim.write(&truck.pack("kept"));
    sim.create_partition([A, B, C]);

    drop_metadata_copies(&mut sim);
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    sim.restore_image(Bay::Store(copied), &backup);
    start_all(&mut sim);
    assert!(sim.recover_controllers(None));
    assert_eq!(sim.consume(scans), ["kept"]);
}

#[test]
fn a_salvage_does_not_make_the_cluster_believe_a_leap_of_every_clock() {
    const TEN_DAYS_MILLIS: i64 = 10 * 24 * 3_600_000;
    let mut sim = Sim::with_brokers(3);
    let pair = leave_one_behind(&mut sim);
    let scans = sim.create_partition([A, B, C]);
    sim.write(&Parcel::plain(scans, "kept"));

    lose(&mut sim, &pair);
    sim.nodes().for_each(|node| sim.skew_clock(node, TEN_DAYS_MILLIS));
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    sim.run_for(seconds(5));

    assert_eq!(sim.consume(scans), ["kept"]);
}

/// The founder's configuration still lists only itself.
pub fn grown_from_one_controller() -> (Sim, PartitionId, Vec<NodeId>) {
    let setup = Setup { controllers: 1, spare_controllers: 2, ..Setup::default() };
    let mut sim = Sim::with(setup.clone());
    let scans = sim.create_partition([A, B, C]);
    for id in setup.spares() {
        sim.operate(Operation::AddController(id, hawser_sim::peer_address(id))).unwrap();
        sim.run_for(seconds(2));
    }
    let voters = setup.controllers().chain(setup.spares()).collect();
    (sim, scans, voters)
}

#[test]
fn a_new_cluster_waits_until_a_founder_whose_disk_died_at_its_first_write_is_replaced() {
    let mut sim = Sim::new(Setup::default(), hawser_sim::Dice::new(Sim::story_seed()));
    let store = Bay::Store(CONTROLLERS[2]);
    sim.run_for(millis(200));
    sim.break_disk(store, Fault::Eio);
    sim.run_for(seconds(30));
    assert!(sim.has_an_active_controller() && !sim.is_ready(A));

    sim.replace_dead_disk(store);
    start_all(&mut sim);
    assert!(sim.run_at_most(seconds(30), |sim| sim.is_ready(A)));
}

#[test]
fn an_emptied_founder_salvages_nothing_alone_while_the_voters_that_it_forgot_are_away() {
    let (mut sim, scans, voters) = grown_from_one_controller();
    voters.iter().for_each(|&id| sim.kill(id, Crash));
    sim.wipe(Bay::Store(voters[0]));
    sim.run_for(seconds(2));
    sim.start(voters[0]);

    assert!(!carries_on(&mut sim));

    start_all(&mut sim);
    sim.kill(A, Crash);
    sim.run_until_led_by_another_than(scans, A);
    assert!(sim.cluster().position.index < 1000, "a salvage has replaced the others' log");
}

#[test]
fn a_salvage_keeps_the_voters_of_the_metadata_and_not_those_of_the_configuration() {
    let (mut sim, scans, voters) = grown_from_one_controller();
    lose(&mut sim, &voters);
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();

    // The two that were added go on without the founder.
    let leader = sim.leader(scans).unwrap();
    [voters[0], leader].into_iter().for_each(|id| sim.kill(id, Crash));
    sim.run_until_led_by_another_than(scans, leader);
}

fn with_a_spare_controller() -> (Sim, NodeId) {
    let setup = Setup { spare_controllers: 1, ..Setup::default() };
    let spare = setup.spares().next().unwrap();
    (Sim::with(setup), spare)
}

#[test]
fn restored_controllers_do_not_wait_for_one_that_was_removed_since_their_backup() {
    for is_stopped in [true, false] {
        let (mut sim, spare) = with_a_spare_controller();
        sim.operate(Operation::AddController(spare, hawser_sim::peer_address(spare))).unwrap();
        let backups = back_up_controllers(&mut sim);
        sim.operate(Operation::RemoveController(spare)).unwrap();
        sim.run_for(seconds(3));
        if is_stopped {
            sim.kill(spare, Crash);
        }
        let billing = create_billing(&mut sim);

        restore_controllers(&mut sim, &backups);
        start(&mut sim, &CONTROLLERS);

        assert_served_again(&mut sim, billing);
    }
}

#[test]
fn nor_do_they_finish_a_change_of_voters_before_the_brokers_disks_have_opened() {
    let (mut sim, spare) = with_a_spare_controller();
    sim.kill(spare, Crash);
    sim.operate(Operation::AddController(spare, hawser_sim::peer_address(spare))).unwrap();
    let backups = back_up_controllers(&mut sim);
    sim.operate(Operation::RemoveController(spare)).unwrap();
    let billing = create_billing(&mut sim);

    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    let bays = start_without_disks(&mut sim);
    start_all(&mut sim);
    sim.run_for(seconds(10));
    mount(&mut sim, bays);

    assert_served_again(&mut sim, billing);
}

#[test]
fn a_salvage_names_a_missing_controller_that_only_the_brokers_know_of() {
    let (mut sim, spare) = with_a_spare_controller();
    sim.kill(spare, Crash);
    sim.operate(Operation::AddController(spare, hawser_sim::peer_address(spare))).unwrap();
    let billing = create_billing(&mut sim);

    lose(&mut sim, &CONTROLLERS);
    start(&mut sim, &CONTROLLERS);
    assert!(!carries_on(&mut sim));
    assert_eq!(sim.awaited_controllers(), [spare].into());

    sim.start(spare);
    assert_served_again(&mut sim, billing);
}

/// The controllers are lost. The brokers' disks have yet to open, and alone have a topic and a voter.
fn with_the_latest_on_closed_disks() -> (Sim, PartitionId, Vec<Bay>) {
    let (mut sim, spare) = with_a_spare_controller();
    let backups = back_up_controllers(&mut sim);
    sim.operate(Operation::AddController(spare, hawser_sim::peer_address(spare))).unwrap();
    let billing = create_billing(&mut sim);
    sim.run_for(seconds(3));
    black_out_brokers(&mut sim);
    lose(&mut sim, &[spare]);
    restore_controllers(&mut sim, &backups);
    let bays = start_without_disks(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    (sim, billing, bays)
}

#[test]
fn a_salvage_hears_a_voter_that_only_the_brokers_disks_know_of() {
    let (mut sim, billing, bays) = with_the_latest_on_closed_disks();
    let (late, early) = bays.into_iter().partition(|bay| bay.node() == A);

    mount(&mut sim, early);
    [B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);
    assert_awaited(&mut sim, &[A]);

    mount(&mut sim, late);
    assert_served_again(&mut sim, billing);
}

#[test]
fn emptied_controllers_wait_for_the_disks_of_brokers_that_run_without_them() {
    let (mut sim, billing, bays) = with_the_latest_on_closed_disks();

    start_all(&mut sim);
    sim.run_for(seconds(20));
    mount(&mut sim, bays);

    assert_served_again(&mut sim, billing);
}
