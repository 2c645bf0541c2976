//! Each kind of change that has been acknowledged is found again by controllers that have lost it,
//! and no broker describes what it has replaced.

use std::collections::BTreeSet;

use hawser_model::Offset;
use hawser_model::metadata::{DiskState, Intent};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::{DescribeClientQuotasRequest, DescribeConfigsRequest};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Request};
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
fn a_recovery_that_gives_up_a_history_lists_what_it_has_undone() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A, B, C]);
    sim.kill(C, Crash);
    let backups = back_up_controllers(&mut sim);
    configure(&mut sim, A, scans, "retention.ms", "-1");
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &[&CONTROLLERS[..], &[C]].concat());
    assert!(sim.recover_controllers(None));
    sim.run_until(|sim| sim.is_ready(C));
    sim.run_for(seconds(10));
    sim.operate(Operation::RemoveBroker(B)).unwrap();
    start_all(&mut sim);
    sim.run_until(|sim| sim.refusal().is_some_and(|it| it.histories.iter().any(|it| it.0 == A)));

    assert!(sim.recover_controllers(Some(A)));

    let undone = sim.status().unwrap().undone_by_recovery;
    let topic = format!("topic {:?} has other settings", sim.target(scans).topic.as_str());
    assert!(
        undone.len() == 2 && undone[0] == "the brokers differ" && undone[1].starts_with(&topic),
        "{undone:?}"
    );
}

#[test]
fn nor_is_a_gap_that_was_given_up_on_one_broker() {
    let mut sim = Sim::with(crate::groups::setup());
    let scans = sim.create_partition([A]);
    ["lost", "kept"].into_iter().for_each(|it| _ = sim.write(&Parcel::plain(scans, it)));
    let lost = sim.consume_batches(scans).remove(0);
    [B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(5));
    let backups = back_up_controllers(&mut sim);
    crate::write_offs::give_up(&mut sim, scans, &lost, &[0]);

    sim.kill(A, PowerLoss);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &[&CONTROLLERS[..], &[B, C]].concat());
    sim.run_until(|sim| sim.is_ready(C));
    start_all(&mut sim);
    sim.run_for(seconds(20));

    assert!(sim.refusal().expect("nothing is said").text.contains("recover --from 1`"));
    assert!(sim.recover_controllers(Some(A)));
    sim.run_until(|sim| sim.partition(scans).has_written_off(Offset::ZERO));
}

/// The simulator found this as seed 1000007000000667.
#[test]
fn a_recovery_that_a_restart_has_interrupted_is_not_taken_for_a_change_that_would_be_undone() {
    let (mut sim, scans, _) = three_replicas();
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    let running = [&CONTROLLERS[..], &[A, B]].concat();
    start(&mut sim, &running);
    assert_awaited(&mut sim, &[C]);
    sim.ask(A, Request::Recover(sim.metadata_wait().unwrap().recovery.unwrap().into()));
    // One controller recovers and is elected, but its snapshot reaches no other.
    let cut = withhold_snapshots(&mut sim, scans);
    sim.run_until(|sim| sim.controller_beyond(1 << 20).is_some());
    sim.run_for(seconds(1));
    sim.kill(A, Blackout);
    sim.clear(cut);

    start(&mut sim, &running);

    let names_a_loss = |sim: &Sim| sim.metadata_wait().is_some_and(|it| it.text.contains("undone"));
    assert!(!sim.run_at_most(seconds(20), names_a_loss));
}

/// The simulator found this as seed 1000009000001377.
#[test]
fn nor_is_a_recovery_that_was_lost_before_its_election() {
    let (mut sim, scans, _) = three_replicas();
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    start(&mut sim, &[&CONTROLLERS[..], &[A, B]].concat());
    assert_awaited(&mut sim, &[C]);
    sim.ask(A, Request::Recover(sim.metadata_wait().unwrap().recovery.unwrap().into()));
    sim.run_until(|sim| sim.controller_beyond(1 << 20).is_some());
    let salvager = sim.controller_beyond(1 << 20).unwrap();
    // The others hear of it, but get no snapshot.
    let cut = withhold_snapshots(&mut sim, scans);
    sim.run_for(seconds(4));
    lose(&mut sim, &[salvager]);
    sim.clear(cut);

    sim.start(salvager);

    assert_awaited(&mut sim, &[C]);
    assert_eq!(sim.metadata_wait().unwrap().recovery.unwrap().undone, None);
}

fn withhold_snapshots(sim: &mut Sim, with: PartitionId) -> ObstacleId {
    let name = sim.target(with).topic;
    sim.lose(move |it| {
        matches!(&it.message, Some(Message::Quorum(bytes)) if bytes.windows(name.len()).any(|it| it == name.as_bytes()))
    })
}

fn fill(sim: &mut Sim, brokers: [NodeId; 3]) -> Vec<Bay> {
    let bays = Vec::from_iter(brokers.into_iter().flat_map(|node| sim.bays(node)));
    bays.iter().for_each(|&bay| sim.break_disk(bay, Fault::Full));
    sim.run_until(|sim| {
        let mut disks =
            brokers.iter().flat_map(|&it| sim.cluster().broker(it).unwrap().disks.values());
        disks.all(|it| it.state == DiskState::Full)
    });
    bays
}

pub fn order(sim: &mut Sim, operations: Vec<Operation>) -> u64 {
    sim.ask(A, Request::Operate { operations, dry_run: false })
}

/// That which the file of the metadata keeps for a full disk.
pub fn use_up_the_spare_space(sim: &mut Sim) {
    let topic = sim.cluster().topics().last().unwrap().id;
    for days in 1..600 {
        let edits = vec![("retention.ms".to_owned(), Edit::Set(format!("{days}00000000")))];
        let topics = vec![ConfigChange { topic, replace_all: false, edits }];
        sim.ask(A, Request::AlterTopics { topics, validate_only: false });
        sim.run_for(millis(10));
    }
}

#[test]
fn a_move_off_full_disks_is_acknowledged_and_a_recovery_finds_it() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    let bays = fill(&mut sim, [A, B, C]);
    let untold = sim.lose(|it| it.to == D && matches!(it.message, Some(Message::ToBroker(_))));

    let (brokers, may_change_replication_factor) = (vec![A, B, D], false);
    sim.operate(Operation::Reassign { partition: scans, brokers, may_change_replication_factor })
        .unwrap();

    sim.kill(A, Blackout);
    sim.clear(untold);
    lose(&mut sim, &CONTROLLERS);
    bays.iter().for_each(|&bay| sim.heal_disk(bay));
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    assert_eq!(brokers_of(&sim, scans), [A, B, D]);
}

#[test]
fn a_move_that_no_disk_can_store_is_carried_out_but_not_acknowledged() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    fill(&mut sim, [A, B, C]);
    use_up_the_spare_space(&mut sim);

    let (brokers, may_change_replication_factor) = (vec![A, B, D], false);
    let reassign = Operation::Reassign { partition: scans, brokers, may_change_replication_factor };
    let asked = order(&mut sim, vec![reassign]);

    sim.run_until(|sim| brokers_of(sim, scans) == [A, B, D]);
    assert!(sim.answer_to(asked).is_none_or(Option::is_none));
}

#[test]
fn a_move_that_adds_no_replica_is_not_acknowledged_until_it_is_stored() {
    let (mut sim, scans, _) = three_replicas();
    sim.run_for(seconds(2));
    let bays = Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node)));
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);

    let (brokers, may_change_replication_factor) = (vec![A, C, B], false);
    let reassign = Operation::Reassign { partition: scans, brokers, may_change_replication_factor };
    let asked = order(&mut sim, vec![reassign]);

    sim.run_for(seconds(1));
    assert_eq!(sim.answer_to(asked), None);
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Normal);
    sim.run_until(|sim| sim.answer_to(asked).is_some_and(Option::is_some));
}

#[test]
fn nor_is_a_command_that_needs_no_half_of_the_brokers_while_they_can_store_it() {
    let mut sim = Sim::with_brokers(4);
    sim.create_partition([A, B, C]);
    sim.kill(D, Crash);
    sim.run_for(seconds(10));
    let bays = Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node)));
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);

    let asked = order(&mut sim, vec![Operation::RemoveBroker(D)]);

    sim.run_for(millis(500));
    assert!(sim.cluster().broker(D).is_none() && sim.answer_to(asked).is_none());
}

#[test]
fn a_deletion_of_records_that_no_disk_can_store_is_neither_shown_nor_acknowledged_until_they_have()
{
    let (mut sim, scans, _) = three_replicas();
    sim.write(&Parcel::plain(scans, "deleted"));
    let bays = fill(&mut sim, [A, B, C]);
    use_up_the_spare_space(&mut sim);
    sim.run_for(seconds(15));
    let request = requests::delete_records(&sim.target(scans), Offset::new(1));

    let pending = sim.begin(sim.leader(scans).unwrap(), &request.with_timeout_ms(30_000), 2);

    sim.run_for(seconds(10));
    assert_eq!((sim.partition(scans).start.offset, pending.is_answered()), (Offset::ZERO, false));
    bays.iter().for_each(|&bay| sim.heal_disk(bay));
    // The lead may go to the first replica that has space again, and the client then repeats its request.
    sim.run_until_settled();
    let request = requests::delete_records(&sim.target(scans), Offset::new(1));
    let answer = sim.request(sim.leader(scans).unwrap(), &request, 2).unwrap();
    assert_eq!(answer.topics[0].partitions[0].low_watermark, 1);
}

#[test]
fn a_setting_that_full_disks_cannot_store_is_not_acknowledged_until_they_have() {
    let (mut sim, scans, _) = three_replicas();
    let bays = fill(&mut sim, [A, B, C]);
    use_up_the_spare_space(&mut sim);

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
    assert!(sim.cluster().intents().starts_of(scans).count() == 1 && !pending.is_answered());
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
fn a_broker_that_has_missed_only_a_log_start_describes_settings_without_controllers() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A]);
    sim.write(&Parcel::plain(scans, "deleted"));
    sim.lose(|it| it.to == C && matches!(it.message, Some(Message::ToBroker(_))));
    sim.begin(A, &requests::delete_records(&sim.target(scans), Offset::new(1)), 2);
    sim.run_until(|sim| sim.partition(scans).start.offset == Offset::new(1));

    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));

    sim.run_for(seconds(5));
    assert_eq!(describe(&mut sim, C, scans), [0; 2]);
}

#[test]
fn one_that_has_missed_a_setting_does_not() {
    let (mut sim, scans, _) = three_replicas();
    sim.lose(|it| it.to == C && matches!(it.message, Some(Message::ToBroker(_))));
    configure(&mut sim, A, scans, "retention.ms", "-1");

    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));

    sim.run_for(seconds(5));
    assert_eq!(describe(&mut sim, C, scans), [ErrorCode::RequestTimedOut.code(); 2]);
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

#[test]
fn an_unclean_election_gives_up_no_more_than_its_plan_showed() {
    let mut sim = Sim::with_brokers(5);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    sim.write(&Parcel::plain(scans, "scan"));
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.start(A);
    sim.run_for(seconds(5));
    let unplanned = sim.operate(Operation::ElectUnclean(scans));
    assert!(format!("{unplanned:?}").contains("no plan has shown"), "{unplanned:?}");
    assert!(sim.plan_unclean_election(C, scans).contains("goes to broker 1"));
    sim.kill(A, Crash);
    sim.kill(sim.active_controller().unwrap(), Crash);
    sim.run_for(seconds(10));

    sim.checks.expect_loss_from(scans, Offset::ZERO);
    let outcome = sim.operate(Operation::ElectUnclean(scans));

    assert!(format!("{outcome:?}").contains("more than its last plan showed"), "{outcome:?}");
    assert!(sim.plan_unclean_election(C, scans).contains("ALL of its records"));
    sim.operate(Operation::ElectUnclean(scans)).unwrap();
}

/// The disks hang from before the deletion, or from some moment during it.
#[test]
fn a_log_start_is_not_shown_before_it_is_stored() {
    let mut shown_starts = BTreeSet::new();
    for hang_after in (0..12).map(|it| millis(100 * it)) {
        let (mut sim, scans, _) = three_replicas();
        sim.write(&Parcel::plain(scans, "scan"));
        sim.run_for(seconds(2));
        sim.begin(A, &requests::delete_records(&sim.target(scans), Offset::new(1)), 2);
        sim.run_at_most(hang_after, |sim| sim.partition(scans).start.offset > Offset::ZERO);
        let bays = Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node)));
        bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);
        sim.run_for(millis(200));
        let shown = sim.start_offset(scans);
        shown_starts.insert(shown);

        sim.kill(A, Blackout);
        lose(&mut sim, &CONTROLLERS);
        sim.checks.allow_lost_decisions(true);
        bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Normal);
        start_all(&mut sim);
        assert!(carries_on(&mut sim));

        assert!(sim.partition(scans).start.offset.get() >= shown, "the earliest offset went back");
    }
    assert_eq!(shown_starts, [0, 1].into());
}

/// One broker of three runs, and its partition's only record is to be deleted.
fn announced_to_a_minority() -> (Sim, PartitionId) {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A]);
    sim.write(&Parcel::plain(scans, "scan"));
    [B, C].into_iter().for_each(|node| sim.pause(node));
    sim.begin(
        A,
        &requests::delete_records(&sim.target(scans), Offset::new(1)).with_timeout_ms(0),
        2,
    );
    sim.run_until(|sim| sim.cluster().intents().starts_of(scans).count() == 1);
    (sim, scans)
}

#[test]
fn a_log_start_waits_for_half_of_the_brokers_through_a_failover_and_on_a_full_disk() {
    let (mut sim, scans) = announced_to_a_minority();
    sim.kill(sim.active_controller().unwrap(), Crash);
    sim.run_for(seconds(10));
    assert_eq!(sim.partition(scans).start.offset, Offset::ZERO);

    sim.bays(A).for_each(|bay| sim.break_disk(bay, Fault::Full));

    sim.run_for(seconds(10));
    assert_eq!(sim.partition(scans).start.offset, Offset::ZERO);
    [B, C].into_iter().for_each(|node| sim.resume(node));
    sim.run_until(|sim| sim.partition(scans).start.offset == Offset::new(1));
    assert_eq!(sim.cluster().intents().starts_of(scans).count(), 0);
}

#[test]
fn a_log_start_that_was_announced_before_a_change_of_retention_deletes_nothing() {
    let (mut sim, scans) = announced_to_a_minority();
    // The leader is not to propose it again.
    sim.lose(|it| format!("{it:?}").contains("AdvanceLogStarts"));
    let asked = sim.ask(A, keep_for_good(scans));
    sim.run_for(millis(100));

    [B, C].into_iter().for_each(|node| sim.resume(node));

    sim.run_for(seconds(5));
    assert!(sim.answer_to(asked).is_some_and(Option::is_some));
    assert_eq!(sim.consume(scans), ["scan"]);
}
