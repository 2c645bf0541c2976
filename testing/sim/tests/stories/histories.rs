//! The quorums of brokers that keep the metadata to one history, and what becomes of a second.

use hawser_model::Offset;
use hawser_protocol::peer::admin::{ConfigChange, Edit, Layout, NewTopic, Reply, Request};

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

/// Two of four brokers were down when the controllers were backed up, and are the first to be back.
fn restore_with_the_half_that_was_away() -> (Sim, PartitionId) {
    let mut sim = Sim::with_brokers(4);
    [C, D].into_iter().for_each(|node| sim.kill(node, Crash));
    let backups = back_up_controllers(&mut sim);
    let billing = sim.create_partition_with([A, B], &[("retention.ms", "-1")]);
    sim.write(&Parcel::plain(billing, "scan"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[C, D]);
    (sim, billing)
}

#[test]
fn restored_controllers_begin_no_second_history_with_half_of_the_brokers_however_long_they_wait() {
    let (mut sim, billing) = restore_with_the_half_that_was_away();
    sim.run_for(seconds(400));
    assert_awaited(&mut sim, &[A, B]);

    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

/// The controllers go on with [`C`] and [`D`], and refuse the others. Returns the topic that only those have.
pub fn with_two_histories() -> (Sim, PartitionId) {
    let (mut sim, billing) = restore_with_the_half_that_was_away();
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(5));
    let audit = NewTopic {
        name: "audit".into(),
        layout: Layout::Assigned(vec![vec![C, D]]),
        settings: Default::default(),
    };
    let asked = sim.ask(C, Request::CreateTopics { topics: vec![audit], validate_only: false });
    sim.run_until(|sim| sim.answer_to(asked).is_some());
    assert!(matches!(sim.answer_to(asked), Some(Some(Reply::Created(it))) if it[0].is_ok()));
    start_all(&mut sim);
    sim.run_for(seconds(90));
    (sim, billing)
}

#[test]
fn the_history_that_an_operator_went_on_without_is_refused_and_reported_until_it_is_chosen() {
    let (mut sim, billing) = with_two_histories();
    let refused = |sim: &Sim| {
        let wait = sim.status().unwrap().metadata_wait.unwrap();
        Vec::from_iter(wait.histories.iter().map(|it| it.0))
    };
    assert_eq!(refused(&sim), [A, B]);

    [C, D].into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);
    assert!(sim.recover_controllers(Some(A)));
    sim.run_for(seconds(5));
    assert_eq!(sim.consume(billing), ["scan"]);
    assert_eq!(refused(&sim), [C, D]);
}

#[test]
fn a_change_is_not_acknowledged_until_half_of_the_brokers_have_stored_it() {
    let (mut sim, scans, _) = three_replicas();
    let hung = Vec::from_iter([B, C].into_iter().flat_map(|node| sim.bays(node)));
    hung.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);

    let asked = sim.ask(A, Request::DeleteTopics(vec![scans.topic]));
    sim.run_for(seconds(3));
    assert_eq!(sim.answer_to(asked), None);

    sim.bays(B).for_each(|bay| sim.drive(bay).pace = Pace::Normal);
    sim.run_until(|sim| sim.answer_to(asked).is_some());
    assert_eq!(sim.answer_to(asked), Some(&Some(Reply::Each(vec![Ok(())]))));
}

#[test]
fn a_new_replica_joins_no_isr_until_half_of_the_brokers_have_stored_its_placement() {
    let mut sim = Sim::with_brokers(5);
    let partition = sim.create_partition([A]);
    [C, D, E].into_iter().for_each(|node| sim.pause(node));
    let to_b =
        Operation::Reassign { partition, brokers: vec![B], may_change_replication_factor: false };
    sim.ask(A, Request::Operate { operations: vec![to_b], dry_run: false });

    sim.run_for(seconds(30));
    assert_eq!(sim.state(partition, B), Some(Behind));
    assert!(status(&mut sim, A).metadata_wait.unwrap().text.contains("`hawser remove-broker`"));

    sim.resume(C);
    sim.run_until(|sim| brokers_of(sim, partition) == [B]);
}

#[test]
fn a_late_broker_that_has_seen_only_lost_failovers_is_taken_back_once_all_have_reported() {
    let mut sim = Sim::with_brokers(5);
    let scans = sim.create_partition([A, B, C]);
    let backups = back_up_controllers(&mut sim);
    [C, D, E].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.write(&Parcel::plain(scans, "without C"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &[&CONTROLLERS[..], &[C, D, E]].concat());
    sim.run_until(|sim| sim.is_ready(C));

    sim.start(A);
    sim.run_for(seconds(30));
    assert_eq!(sim.status().unwrap().metadata_wait.unwrap().recovery.unwrap().without, [B]);
    sim.start(B);

    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["without C"]);
    sim.audit();
}

#[test]
fn restored_controllers_resume_beyond_a_lost_skip_although_its_only_holder_was_emptied() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, C], &[("min.insync.replicas", "1")]);
    let backups = back_up_controllers(&mut sim);
    sim.kill(A, Blackout);
    start(&mut sim, &[&CONTROLLERS[..], &[A, B]].concat());
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    resume_as_restored(&mut sim);
    let (first, epoch) = (sim.write(&Parcel::plain(scans, "first")), sim.partition(scans).epoch);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    sim.bays(A).for_each(|bay| sim.wipe(bay));

    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    resume_as_restored(&mut sim);

    assert!(sim.write(&Parcel::plain(scans, "second")) > first + (1 << 32));
    assert!(sim.partition(scans).epoch > epoch);
}

/// No node that is heard differs from what it would be without the first skip.
/// Returns where that one ended, and the offset of the first record after the second.
fn two_skips_of_which_one_is_forgotten() -> (u64, u64) {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, C], &[("min.insync.replicas", "1")]);
    let backups = back_up_controllers(&mut sim);
    sim.kill(A, Blackout);
    start(&mut sim, &[&CONTROLLERS[..], &[A]].concat());
    assert!(sim.recover_controllers(None));
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    resume_as_restored(&mut sim);
    let first = sim.partition(scans).skips[0].to;
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    sim.bays(A).for_each(|bay| sim.wipe(bay));

    start_all(&mut sim);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    resume_as_restored(&mut sim);

    (first.get(), sim.write(&Parcel::plain(scans, "second")))
}

#[test]
fn and_far_short_of_one_that_no_remaining_disk_has_stored() {
    let (first, second) = two_skips_of_which_one_is_forgotten();
    assert!(second + 10_000_000_000 < first);
}

/// See `journal/bugs/two-branches-skip-to-one-offset.md`.
#[test]
#[should_panic = "the log may yet reach the forgotten offsets"]
fn a_skip_passes_one_that_no_remaining_disk_has_stored() {
    let (first, second) = two_skips_of_which_one_is_forgotten();
    assert!(second > first, "the log may yet reach the forgotten offsets");
}

#[test]
fn holders_that_kept_running_need_no_operator_if_a_third_is_emptied_with_the_controllers() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("before"));
    lose(&mut sim, &CONTROLLERS);
    sim.kill(A, PowerLoss);
    sim.bays(A).for_each(|bay| sim.wipe(bay));

    start_all(&mut sim);
    assert!(carries_on(&mut sim));

    assert_eq!(sim.write(&truck.pack("after")), 1);
    assert_eq!(sim.consume(scans), ["before", "after"]);
}

#[test]
fn a_second_cluster_that_restarts_does_not_wait_for_a_running_broker_of_the_first() {
    let mut sim = Sim::with_brokers(2);
    sim.checks.founds_by_mistake = true;
    let billing = sim.create_partition([A]);
    sim.write(&Parcel::plain(billing, "scan"));
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    lose(&mut sim, &CONTROLLERS);
    sim.bays(A).for_each(|bay| sim.break_disk(bay, Fault::Eio));
    sim.bays(B).for_each(|bay| sim.wipe(bay));
    start_all(&mut sim);
    sim.run_until(|sim| sim.is_ready(A) && sim.is_ready(B));

    sim.kill(A, Blackout);
    sim.bays(A).for_each(|bay| sim.heal_disk(bay));
    start_all(&mut sim);
    sim.run_for(seconds(20));

    let advice = sim.metadata_wait().unwrap().text;
    assert!(advice.contains("disks of broker 1 have another history"), "{advice}");
}

#[test]
fn a_salvage_releases_no_holder_that_every_commit_needed() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B, C], &[("min.insync.replicas", "3")]);
    sim.write(&Parcel::plain(scans, "scan"));
    let failed = [B, C].map(|node| sim.disk_holding(scans, node));
    lose(&mut sim, &CONTROLLERS);
    for bay in failed {
        sim.kill(bay.node(), PowerLoss);
        sim.break_disk(bay, Fault::Eio);
    }
    start_all(&mut sim);
    assert!(carries_on(&mut sim));

    black_out_brokers(&mut sim);
    sim.bays(A).for_each(|bay| sim.wipe(bay));
    failed.into_iter().for_each(|bay| sim.heal_disk(bay));
    start_all(&mut sim);
    resume_without_empty_disks(&mut sim);

    assert_eq!(sim.consume(scans), ["scan"]);
    sim.audit();
}

/// The simulator found this as seed 1000000990008289, and took the two clusters' logs for a fork of one.
#[test]
fn a_cluster_that_a_removed_founder_begins_with_an_emptied_broker_leaves_the_first_alone() {
    let (mut sim, scans, voters) = grown_from_one_controller();
    sim.checks.founds_by_mistake = true;
    let founder = voters[0];
    sim.write(&Parcel::plain(scans, "before"));
    sim.operate(Operation::RemoveController(founder)).unwrap();
    sim.run_for(seconds(2));
    lose(&mut sim, &[founder]);
    sim.kill(C, PowerLoss);
    sim.bays(C).for_each(|bay| sim.wipe(bay));
    sim.run_for(seconds(2));
    sim.checks.expect_lost_decisions();
    start_all(&mut sim);
    sim.run_until(|sim| sim.is_ready(C));
    assert_eq!(sim.brokers_of_a_second_cluster(), [C]);

    configure(&mut sim, A, scans, "retention.ms", "-1");
    sim.kill(C, Crash);
    sim.start(C);
    sim.run_until(|sim| sim.is_ready(C));
    assert_eq!(sim.write(&Parcel::plain(scans, "beside")), 1);

    sim.kill(founder, Crash);
    sim.list_in_every_file(voters[1..].into());
    sim.take_out_of_a_second_cluster(C);
    sim.start(C);
    sim.run_until(|sim| sim.state(scans, C) == Some(InSync));
    assert_eq!(sim.consume(scans), ["before", "beside"]);
}

/// The simulator found this as seed 1000000990005679.
#[test]
fn a_broker_of_a_second_cluster_starts_anew_to_offer_a_disk_of_the_first() {
    let mut sim = Sim::with_brokers(2);
    sim.checks.founds_by_mistake = true;
    let billing = sim.create_partition([A]);
    sim.write(&Parcel::plain(billing, "scan"));
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    lose(&mut sim, &CONTROLLERS);
    sim.bays(A).for_each(|bay| sim.break_disk(bay, Fault::Eio));
    sim.bays(B).for_each(|bay| sim.wipe(bay));
    start_all(&mut sim);
    sim.run_until(|sim| sim.is_ready(A) && sim.is_ready(B));

    let bays = Vec::from_iter(sim.bays(A));
    mount(&mut sim, bays);
    sim.run_until(|sim| !sim.is_running(A));
    sim.start(A);
    sim.run_for(seconds(10));
    assert!(sim.recover_controllers(None));

    sim.run_until(|sim| sim.is_ready(A));
    assert_eq!(sim.consume(billing), ["scan"]);
}

/// The controllers are restored to before a change that only A has stored, and go on without A.
fn lose_a_change_that_never_counted(sim: &mut Sim, change: Request) {
    let backups = back_up_controllers(sim);
    [B, C].into_iter().for_each(|node| sim.pause(node));
    let asked = sim.ask(A, change);
    sim.run_for(millis(500));
    assert_eq!(sim.answer_to(asked), None);
    black_out_brokers(sim);
    restore_controllers(sim, &backups);
    start(sim, &[&CONTROLLERS[..], &[B, C]].concat());
    sim.run_until(|sim| sim.is_ready(B) && sim.is_ready(C));
}

pub fn keep_for_good(partition: PartitionId) -> Request {
    let edits = vec![("retention.ms".to_owned(), Edit::Set("-1".to_owned()))];
    let topics = vec![ConfigChange { topic: partition.topic, replace_all: false, edits }];
    Request::AlterTopics { topics, validate_only: false }
}

/// See `journal/bugs/reckless-seeds-fail.md` for why it is not simply taken back.
#[test]
fn a_late_broker_that_alone_stored_a_change_which_never_counted_is_refused_until_it_is_emptied() {
    let (mut sim, scans, _) = three_replicas();
    sim.write(&Parcel::plain(scans, "scan"));
    lose_a_change_that_never_counted(&mut sim, keep_for_good(scans));
    let seen = |sim: &Sim| {
        Vec::from_iter(sim.bays(A).map(|bay| sim.checks.witnessed_by(sim.disk_in(bay).unwrap())))
    };
    let before = seen(&sim);

    for _ in 0..12 {
        sim.start(A);
        sim.run_for(seconds(10));
    }
    let advice = status(&mut sim, B).metadata_wait.unwrap().text;
    assert!(advice.starts_with("disks of broker 1 have another history"), "{advice}");
    assert!(advice.contains("Empty those disks"), "{advice}");
    assert_eq!(seen(&sim), before);

    sim.kill(A, Crash);
    sim.bays(A).for_each(|bay| sim.wipe(bay));
    sim.start(A);
    resume_without_empty_disks(&mut sim);

    sim.run_until(|sim| sim.is_ready(A) && sim.state(scans, A) == Some(InSync));
    assert_eq!(sim.refusal(), None);
    assert_eq!(sim.write(&Parcel::plain(scans, "next")), 1);
    assert_eq!(sim.consume(scans), ["scan", "next"]);
}

/// The simulator found this as seed 1000006200002178.
#[test]
fn a_refused_broker_whose_disk_hangs_while_opening_does_not_unseat_the_active_controller() {
    let (mut sim, scans, _) = three_replicas();
    lose_a_change_that_never_counted(&mut sim, keep_for_good(scans));
    let term = sim.cluster().position.term;

    sim.drive(Bay::Data(A, 0)).pace = Pace::Hung;
    sim.start(A);
    sim.run_for(seconds(30));

    assert_eq!(sim.cluster().position.term, term);
    assert!(sim.refusal().unwrap().text.contains("If one hangs"));
}

/// The simulator found this fault of its own as seed 1000005700000627.
#[test]
fn a_cluster_that_no_broker_had_stored_is_forgotten_once_another_is_founded() {
    (0..20).for_each(found_twice);
}

/// It matters whether a broker joins the second cluster before its controller's next step.
fn found_twice(seed: u64) {
    let mut sim = Sim::just_started(Setup { controllers: 1, ..Setup::default() }, seed);
    sim.checks.founds_by_mistake = true;
    let bays = Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node)));
    sim.run_until(|sim| sim.has_an_active_controller());
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);
    sim.run_until(|sim| sim.cluster().metadata_log_id().is_some());
    let first = sim.cluster().metadata_log_id();
    sim.kill(A, Blackout);
    lose(&mut sim, &CONTROLLERS[..1]);
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Normal);

    start_all(&mut sim);
    sim.run_until(|sim| sim.is_ready(A));

    assert_ne!(sim.cluster().metadata_log_id(), first);
    assert_eq!(sim.brokers_of_a_second_cluster(), []);
}
