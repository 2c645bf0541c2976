//! Controllers whose metadata goes back while the brokers are down, or before they can object. The
//! brokers' disks are all that remembers.

use std::cmp::Ordering;

use hawser_model::TopicId;
use hawser_protocol::peer::admin::{Reply, Request};
use hawser_protocol::peer::control::FromController;
use hawser_sim::world::Backup;

use crate::salvage::*;
use crate::stage::*;

pub fn back_up_controllers(sim: &mut Sim) -> [Backup; 3] {
    sim.run_for(seconds(3));
    CONTROLLERS.map(|node| sim.back_up(Bay::Store(node)))
}

pub fn restore_controllers(sim: &mut Sim, backups: &[Backup; 3]) {
    for (node, backup) in CONTROLLERS.into_iter().zip(backups) {
        sim.kill(node, PowerLoss);
        sim.restore_image(Bay::Store(node), backup);
    }
    sim.checks.expect_lost_decisions();
}

pub fn start(sim: &mut Sim, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.start(node));
}

pub fn create_billing(sim: &mut Sim) -> PartitionId {
    let billing = sim.create_partition_with([A, B, C], &[("retention.ms", "-1")]);
    sim.write(&Parcel::plain(billing, "scan"));
    billing
}

pub fn assert_served_again(sim: &mut Sim, billing: PartitionId) {
    assert!(carries_on(sim));
    assert_whole(sim, billing);
}

pub fn assert_whole(sim: &mut Sim, billing: PartitionId) {
    sim.run_until_settled();
    sim.write(&Parcel::plain(billing, "next"));
    assert_eq!(sim.consume(billing), ["scan", "next"]);
    assert_eq!(sim.cluster().topic(billing.topic).unwrap().settings.retention.age, None);
    sim.audit();
}

/// Starts the brokers with disks that cannot be opened. Returns those.
pub fn start_without_disks(sim: &mut Sim) -> Vec<Bay> {
    let bays: Vec<_> = [A, B, C].into_iter().flat_map(|node| sim.bays(node)).collect();
    bays.iter().for_each(|&bay| sim.break_disk(bay, Fault::Eio));
    start_all(sim);
    sim.run_for(seconds(40));
    bays
}

pub fn mount(sim: &mut Sim, bays: Vec<Bay>) {
    for bay in bays {
        sim.heal_disk(bay);
        sim.reopen(bay);
    }
}

#[test]
fn a_disk_that_opens_after_its_broker_has_registered_brings_back_the_topic_that_was_forgotten() {
    let mut sim = Sim::with_brokers(3);
    let backups = back_up_controllers(&mut sim);
    let billing = create_billing(&mut sim);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);

    let bays = start_without_disks(&mut sim);
    mount(&mut sim, bays);

    assert_served_again(&mut sim, billing);
}

#[test]
fn a_salvage_does_not_take_brokers_without_their_disks_for_witnesses() {
    let mut sim = Sim::with_brokers(3);
    let [backup, ..] = back_up_controllers(&mut sim);
    let billing = create_billing(&mut sim);
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    sim.restore_image(Bay::Store(CONTROLLERS[0]), &backup);

    let bays = start_without_disks(&mut sim);
    assert!(sim.cluster().partition(billing).is_some(), "the backup was salvaged unasked");
    mount(&mut sim, bays);

    assert_served_again(&mut sim, billing);
}

#[test]
fn the_brokers_disks_alone_bring_back_a_cluster_whose_controllers_are_empty_and_start_first() {
    let mut sim = Sim::with_brokers(3);
    let billing = create_billing(&mut sim);
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);

    start(&mut sim, &CONTROLLERS);
    sim.run_for(seconds(20));
    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

#[test]
fn a_change_that_concerns_no_replica_is_kept_on_idle_disks_too() {
    let (mut sim, scans, _) = three_replicas();
    sim.run_for(seconds(3));
    configure(&mut sim, A, scans, "max.message.bytes", "5000");
    sim.run_for(millis(200));
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);

    start_all(&mut sim);

    assert!(carries_on(&mut sim));
    assert_eq!(sim.cluster().topic(scans.topic).unwrap().settings.max_batch_bytes, 5000);
}

#[test]
fn restored_controllers_that_elect_a_leader_before_a_running_broker_speaks_still_salvage() {
    let mut sim = Sim::with_brokers(3);
    let backups = back_up_controllers(&mut sim);
    let billing = create_billing(&mut sim);
    restore_controllers(&mut sim, &backups);

    let apart = sim.lose(|packet| (packet.from.get() < 1000) != (packet.to.get() < 1000));
    start_all(&mut sim);
    sim.run_for(seconds(5));
    sim.clear(apart);

    assert_served_again(&mut sim, billing);
}

#[test]
fn a_broker_that_restored_controllers_gave_a_lower_epoch_follows_its_leader_again() {
    assert_eq!(follow_again_after_lost_restarts(2), Ordering::Less);
}

#[test]
fn so_does_one_that_they_gave_the_very_epoch_that_it_had() {
    assert_eq!(follow_again_after_lost_restarts(1), Ordering::Equal);
}

/// Returns how the follower's new broker epoch compares with the one that was lost.
fn follow_again_after_lost_restarts(restarts: u32) -> Ordering {
    let (mut sim, scans, mut truck) = three_replicas();
    let backups = back_up_controllers(&mut sim);
    for _ in 0..restarts {
        sim.kill(C, Crash);
        sim.start(C);
        sim.run_until_settled();
    }
    // Each lost pull ends a session, so the leader's has a higher number than a new process's.
    let mut late_pulls = Vec::new();
    for round in 0..3 {
        let loss = sim.hold(|packet| packet.from == C && is_pull(packet));
        let sent = sim.send(A, &truck.pack(&format!("before-{round}")));
        sim.run_for(millis(100));
        late_pulls.extend(sim.take_held(loss));
        sim.receipt(&sent).unwrap();
    }
    let epoch_of_c = |sim: &Sim| sim.cluster().broker(C).unwrap().broker_epoch;
    let lost_epoch = epoch_of_c(&sim);

    let (apart, bays) = register_c_with_restored_controllers(&mut sim, &backups);
    apart.into_iter().for_each(|it| sim.clear(it));
    mount(&mut sim, bays);
    assert!(carries_on(&mut sim));

    sim.run_until_settled();
    sim.write(&truck.pack("after"));
    assert_eq!(sim.state(scans, C), Some(InSync));

    for is_answer_lost in [false, true] {
        sim.run_for(seconds(1));
        let loss = sim.lose(move |packet| is_answer_lost && is_feed(packet));
        for Packet { from, to, message } in &late_pulls {
            sim.deliver(Packet { from: *from, to: *to, message: message.clone() });
        }
        sim.run_for(millis(50));
        sim.clear(loss);
        sim.run_for(millis(950));
        sim.write(&truck.pack(&format!("after the late pulls: {is_answer_lost}")));
        assert_eq!(sim.state(scans, C), Some(InSync), "a late pull has ended its session for good");
    }
    epoch_of_c(&sim).cmp(&lost_epoch)
}

/// C's disks would tell the controllers that they have gone back, and so would A and B. An operator
/// has them go on without all three.
pub fn register_c_with_restored_controllers(
    sim: &mut Sim,
    backups: &[Backup; 3],
) -> ([ObstacleId; 2], Vec<Bay>) {
    let apart = [A, B].map(|node| cut_off(sim, node));
    sim.kill(C, Crash);
    restore_controllers(sim, backups);
    let bays: Vec<_> = sim.bays(C).collect();
    bays.iter().for_each(|&bay| sim.break_disk(bay, Fault::Eio));
    start_all(sim);
    assert!(sim.recover_controllers(None));
    sim.run_until(|sim| sim.is_ready(C));
    (apart, bays)
}

/// [`D`] was down when the controllers were backed up, and still is when `billing` is created.
pub fn with_an_old_witness() -> (Sim, PartitionId, [Backup; 3]) {
    let mut sim = Sim::with_brokers(4);
    sim.create_partition([A, B, C]);
    sim.kill(D, Crash);
    let backups = back_up_controllers(&mut sim);
    let billing = create_billing(&mut sim);
    black_out_brokers(&mut sim);
    (sim, billing, backups)
}

#[test]
fn restored_controllers_do_not_go_on_with_one_old_broker() {
    let (mut sim, billing, backups) = with_an_old_witness();
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    sim.start(D);
    assert_awaited(&mut sim, &[A, B, C]);
    sim.ask(D, Request::DeleteTopics(vec![TopicId::new(1)]));
    sim.run_for(seconds(2));

    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

#[test]
fn nor_does_an_operator_begin_a_second_history_while_they_have_only_that_broker() {
    let (mut sim, billing, backups) = with_an_old_witness();
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    sim.start(D);
    sim.run_for(seconds(40));
    sim.ask(
        D,
        Request::Operate {
            operations: vec![Operation::RemoveController(CONTROLLERS[2])],
            dry_run: false,
        },
    );
    sim.run_for(seconds(60));

    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

#[test]
fn one_command_recovers_from_the_newest_copy_at_hand_also_after_a_restart() {
    let (mut sim, billing, backups) = with_an_old_witness();
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    sim.start(D);
    sim.run_for(seconds(40));
    sim.start(A);
    assert_awaited(&mut sim, &[B, C]);

    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    start(&mut sim, &CONTROLLERS);
    assert!(sim.recover_controllers(None));

    start_all(&mut sim);
    sim.run_until_settled();
    assert_eq!(sim.consume(billing), ["scan"]);
}

#[test]
fn a_restored_controller_and_one_that_was_away_do_not_go_on_with_a_broker_that_was_away_too() {
    let [intact, restored, away] = CONTROLLERS;
    let mut sim = Sim::with_brokers(4);
    [away, D].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(3));
    let backup = sim.back_up(Bay::Store(restored));
    let billing = create_billing(&mut sim);
    sim.kill(intact, Blackout);
    sim.restore_image(Bay::Store(restored), &backup);

    start(&mut sim, &[restored, away, D]);
    sim.run_for(seconds(90));
    assert!(!sim.is_ready(D));
    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

#[test]
fn a_topic_that_was_deleted_while_a_broker_was_away_goes_from_it_even_after_a_salvage() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("deleted"));
    let replica = sim.replica_on(scans, C).unwrap();
    lose_follower(&mut sim, scans, C);
    let namesake = sim.recreate_partition(scans, [A, B]);
    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);

    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();

    assert_eq!(sim.checks.durable_end(replica.disk, replica.id), None);
    assert!(sim.consume(namesake).is_empty());
}

#[test]
fn a_broker_passes_on_no_answer_of_another_clusters_controller() {
    let mut sim = Sim::with_brokers(3);
    let is_answer = |packet: &Packet| {
        matches!(packet.message, Some(Message::ToBroker(FromController::Answer { .. })))
    };
    let answers = sim.hold(is_answer);
    let id = sim.ask(A, Request::Barrier);
    sim.run_until(|sim| !sim.held(answers).is_empty());
    let mut packet = sim.take_held(answers).remove(0);
    if let Some(Message::ToBroker(FromController::Answer { metadata_log_id, .. })) =
        &mut packet.message
    {
        *metadata_log_id = Some(Default::default());
    }

    sim.deliver(packet);
    sim.run_for(millis(500));

    assert_ne!(sim.answer_to(id), Some(&Some(Reply::Done)));
}

#[test]
fn restored_controllers_change_nothing_for_clients_before_some_disk_has_opened() {
    let mut sim = Sim::with_brokers(3);
    let old = sim.create_partition([A, B, C]);
    let backups = back_up_controllers(&mut sim);
    let billing = create_billing(&mut sim);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    let bays = start_without_disks(&mut sim);

    sim.ask(A, Request::DeleteTopics(vec![old.topic]));
    sim.run_for(seconds(2));
    mount(&mut sim, bays);

    assert_served_again(&mut sim, billing);
}

#[test]
fn a_controller_that_was_never_added_does_not_hold_up_a_salvage_by_having_the_highest_id() {
    let mut sim = Sim::with(Setup { controllers: 4, ..Setup::default() });
    let billing = create_billing(&mut sim);
    let highest = NodeId::new(1004);
    sim.operate(Operation::RemoveController(highest)).unwrap();
    sim.run_for(seconds(3));

    lose(&mut sim, &[&CONTROLLERS[..], &[highest]].concat());
    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

#[test]
fn restored_controllers_do_not_let_replicas_that_were_released_use_offsets_again() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C, D]);
    for node in [C, D] {
        sim.stop(node);
        sim.run_until(|sim| !sim.is_running(node));
    }
    let backups = back_up_controllers(&mut sim);
    let first = sim.write(&Parcel::plain(scans, "first"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[C, D]);
    sim.run_for(seconds(10));

    for node in [C, D] {
        let second = sim.write_at(node, &Parcel::plain(scans, "second"));
        assert_ne!(second, Ok(first), "two records were acknowledged at one offset");
    }
    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn a_partition_that_waits_for_brokers_after_a_restart_of_the_quorum_says_how_to_go_on() {
    let mut sim = Sim::with_brokers(5);
    let (split, whole) = (sim.create_partition([A, B, C, D]), sim.create_partition([A, B, E]));
    for node in [A, B, C, D, E] {
        sim.stop(node);
        sim.run_until(|sim| !sim.is_running(node));
    }
    sim.kill(A, Blackout);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[A, B, E]);
    sim.write(&Parcel::plain(whole, "absent brokers hold up only their own"));
    // The next active controller waits too.
    let active = status(&mut sim, A).active_controller;
    sim.kill(active, Crash);
    sim.run_for(seconds(5));
    assert!([A, B].iter().all(|&it| sim.write_at(it, &Parcel::plain(split, "early")).is_err()));

    for node in [D, C] {
        let advice = status(&mut sim, A).offline_causes.into_iter().map(|it| it.text);
        assert!(String::from_iter(advice).contains(&format!("`hawser remove-broker {node}`")));
        sim.operate(Operation::RemoveBroker(node)).unwrap();
        sim.run_for(seconds(1));
    }

    sim.write(&Parcel::plain(split, "next"));
}

#[test]
fn one_resume_frees_every_partition_of_a_dead_broker_after_a_restart_of_the_quorum() {
    for (dead, is_blackout) in [(A, false), (A, true), (C, false), (C, true)] {
        let mut sim = Sim::with(Setup::default());
        let lax = [("min.insync.replicas", "1")];
        let partitions = [
            sim.create_partition([A, B, C]),
            sim.create_partition_with([A, B, C], &lax),
            sim.create_partition([B]),
        ];
        sim.kill(dead, if is_blackout { Blackout } else { Crash });
        CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
        sim.nodes().filter(|&node| node != dead).for_each(|node| sim.start(node));

        resume_without(&mut sim, [dead]);
        sim.run_for(seconds(5));

        for id in partitions {
            let parcel = Parcel::plain(id, &format!("scan for {id}"));
            sim.write_at(sim.leader(id).unwrap(), &parcel).unwrap();
        }
    }
}

#[test]
fn one_of_two_replicas_goes_on_alone_after_a_restart_of_the_quorum() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    CONTROLLERS.into_iter().chain([A]).for_each(|node| sim.kill(node, Crash));
    start(&mut sim, &CONTROLLERS);

    sim.run_for(seconds(10));

    assert_eq!(sim.write_at(B, &Parcel::plain(scans, "scan")), Ok(0));
}

#[test]
fn a_failover_of_the_controller_makes_no_partition_wait_for_dead_brokers() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C, D]);
    let active = status(&mut sim, A).active_controller;
    [active, A, B].into_iter().for_each(|node| sim.kill(node, Crash));

    sim.run_for(seconds(10));

    assert!(sim.write_at(sim.leader(scans).unwrap(), &Parcel::plain(scans, "scan")).is_ok());
}

#[test]
fn a_deleted_topic_stays_deleted_though_restored_controllers_and_an_old_broker_still_have_it() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("deleted"));
    let replica = sim.replica_on(scans, C).unwrap();
    sim.stop(C);
    let backups = back_up_controllers(&mut sim);
    let namesake = sim.recreate_partition(scans, [A, B]);
    sim.write(&Parcel::plain(namesake, "kept"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    sim.start(C);
    sim.run_for(seconds(400));

    start_all(&mut sim);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();

    assert_eq!(sim.checks.durable_end(replica.disk, replica.id), None);
    assert_eq!(sim.consume(namesake), ["kept"]);
    sim.audit();
}

#[test]
fn what_two_brokers_commit_under_restored_controllers_outlives_the_third_ones_later_metadata() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("before"));
    let backups = back_up_controllers(&mut sim);
    [A, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.run_for(seconds(10));
    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[A, C]);
    sim.run_for(seconds(10));
    resume_without(&mut sim, [B]);
    sim.run_for(seconds(2));
    let parcel = Parcel::plain(scans, "without B");
    assert!([A, C].into_iter().any(|node| sim.write_at(node, &parcel).is_ok()));

    sim.start(B);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();

    assert_eq!(sim.consume(scans), ["before", "without B"]);
    sim.audit();
}
