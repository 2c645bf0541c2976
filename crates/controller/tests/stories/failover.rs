//! Failover when brokers and disks fail, slow down and return.

use hawser_controller::{Event, Settings};
use hawser_model::Nonce;
use hawser_model::metadata::ReplicaState::{Behind, Doubtful, Eligible, InSync};
use hawser_model::metadata::{Address, BrokerState, DiskState, Record};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::Resume;
use hawser_protocol::peer::admin::{Operation, Place, Request};
use hawser_protocol::peer::control::{FromBroker, Registration, WitnessReport};

use crate::world::*;

#[test]
fn a_dead_broker_is_one_change_that_spreads_its_leaders_evenly() {
    let mut world = World::with_brokers(6);
    world.create_topic("scans", 120);
    let before = world.cluster().position.index;

    world.kill(A);
    world.run_for(millis(50));

    let (_, change) = world.history.range(before + 1..).next().unwrap();
    let partitions = change.records.iter().filter(|it| matches!(it, Record::Partition(..)));
    assert_eq!(partitions.count(), 60);
    let leaders: Vec<_> = world.brokers.keys().map(|&id| world.leaders_on(id)).collect();
    assert!(leaders[0] == 0 && leaders[1..].iter().all(|n| (23..=25).contains(n)), "{leaders:?}");
}

#[test]
fn a_silent_broker_is_fenced_within_a_second_and_a_half_and_comes_back() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);

    world.paused.insert(A);
    let took = world.wait_for(millis(1500), |world| world.leader(scans) != Some(A));
    assert!(took.unwrap() >= millis(1000));

    world.paused.clear();
    world.run_for(seconds(2));
    assert_eq!(world.replica_states(scans), [InSync; 3]);
}

#[test]
fn a_cut_in_either_direction_moves_the_leaders_once() {
    for inbound in [false, true] {
        let mut world = World::with_brokers(3);
        let scans = world.create_partition(&[A, B, C]);
        let controller = world.active().unwrap();

        world.cuts.insert(if inbound { (controller, A) } else { (A, controller) });
        world.wait_for(seconds(2), |world| world.leader(scans) != Some(A)).unwrap();
        world.run_for(seconds(1));

        let settled = world.cluster().position;
        world.run_for(seconds(60));
        assert_eq!(world.cluster().position, settled);
    }
}

#[test]
fn a_broker_that_is_often_late_is_given_longer() {
    let mut world = World::with_brokers(3);
    for pause in [700, 1300] {
        world.paused.insert(A);
        world.run_for(millis(pause));
        assert_eq!(world.cluster().broker(A).unwrap().state, BrokerState::Live);
        world.paused.clear();
        world.run_for(seconds(1));
    }
}

#[test]
fn a_controller_that_was_paused_blames_nobody() {
    let mut world = World::with_brokers(3);
    let before = world.cluster().position;

    world.paused.insert(world.active().unwrap());
    world.run_for(seconds(10));
    world.paused.clear();
    world.run_for(seconds(3));

    assert_eq!(world.cluster().position, before);
}

#[test]
fn a_failed_disk_sheds_its_leaders_and_its_broker_keeps_the_rest() {
    let mut world = World::with_brokers(3);
    let (first, second) = (world.create_partition(&[A, B, C]), world.create_partition(&[A, B, C]));

    world.disk(A, first).state = DiskState::Failed;
    world.run_for(millis(250));

    assert_ne!(world.leader(first), Some(A));
    assert_eq!(world.leader(second), Some(A));
}

#[test]
fn a_full_disk_leads_only_while_no_other_can() {
    let mut world = World::with_brokers(3);
    let (shared, alone) = (world.create_partition(&[A, B, C]), world.create_partition(&[A]));

    world.broker(A).disks.iter_mut().for_each(|disk| disk.state = DiskState::Full);
    world.run_for(millis(250));

    assert_ne!(world.leader(shared), Some(A));
    assert_eq!(world.leader(alone), Some(A));
}

#[test]
fn a_replica_that_stopped_cleanly_leads_without_waiting_for_the_others() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    [A, B, C].into_iter().for_each(|id| world.stop_cleanly(id));
    world.run_for(seconds(1));

    world.start(C);
    world.run_for(seconds(1));

    assert_eq!(world.leader(scans), Some(C));
}

#[test]
fn after_a_power_cut_the_longest_log_leads_once_all_have_been_compared() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    [A, B, C].into_iter().for_each(|id| world.kill(id));
    world.broker(C).log_end = 7;

    [A, B].into_iter().for_each(|id| world.start(id));
    world.run_for(seconds(20));
    assert_eq!(world.replica_states(scans), [Doubtful, Doubtful, Eligible]);

    world.start(C);
    world.run_for(seconds(1));
    assert_eq!(world.leader(scans), Some(C));
}

#[test]
fn two_doubtful_replicas_wait_for_the_third_until_its_broker_is_removed() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    [A, B, C].into_iter().for_each(|id| world.kill(id));
    world.broker(B).log_end = 7;

    [A, B].into_iter().for_each(|id| world.start(id));
    world.run_for(seconds(1000));
    assert_eq!(world.leader(scans), None);
    let advice = world.status().offline_causes.remove(0).text;
    assert!(advice.contains("`hawser remove-broker 3`") && !advice.contains("unclean"), "{advice}");

    world.operate(Operation::RemoveBroker(C)).unwrap();
    assert_eq!(world.leader(scans), Some(B));
    assert_eq!(world.status().skipped_offsets, []);
}

#[test]
fn a_disk_that_failed_as_its_broker_died_is_waited_for() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    world.kill(A);
    [B, C].into_iter().for_each(|id| world.disk(id, scans).state = DiskState::Failed);
    world.run_for(seconds(1));
    [B, C].into_iter().for_each(|id| world.kill(id));

    world.start(A);
    world.run_for(seconds(100));

    assert_eq!(world.leader(scans), None);
}

#[test]
fn a_failed_disk_whose_broker_vouches_for_nothing_is_waited_for_until_it_is_removed() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    world.kill(A);
    [B, C].into_iter().for_each(|id| world.disk(id, scans).state = DiskState::Failed);

    world.start(A);
    for broker in [B, C] {
        world.run_for(seconds(100));
        assert_eq!(world.leader(scans), None);
        let advice = world.status().offline_causes.remove(0).text;
        assert!(advice.contains(&format!("`hawser remove-disk {broker} disk-")), "{advice}");
        let removal = Operation::RemoveDisk(Place { broker, disk: world.disk(broker, scans).id });
        let before = (world.cluster().broker(broker).cloned(), world.partition(scans).clone());
        world.ask(Request::Operate { operations: vec![removal.clone()], dry_run: true });
        world.run_for(seconds(5));
        let after = (world.cluster().broker(broker).cloned(), world.partition(scans).clone());
        assert_eq!(before, after, "a plan changes nothing");
        world.operate(removal).unwrap();
    }

    assert_eq!(world.leader(scans), Some(A));
    assert_eq!(world.partition(scans).skips, []);
}

#[test]
fn when_two_replicas_are_wiped_the_third_wins_only_if_it_was_a_holder() {
    for was_released in [false, true] {
        let mut world = World::with_brokers(3);
        let scans = world.create_partition(&[A, B, C]);
        world.kill(C);
        world.run_for(if was_released { seconds(1) } else { millis(0) });
        [A, B].into_iter().for_each(|id| world.kill(id));
        [A, B].into_iter().for_each(|id| world.wipe(id));

        [A, B, C].into_iter().for_each(|id| world.start(id));
        world.run_for(seconds(2));
        assert_eq!(world.leader(scans), None);
        let outcome =
            world.operate(Operation::Resume(Resume { empty_disks: true, ..Resume::default() }));

        assert_eq!(outcome.is_err(), was_released);
        assert_eq!(world.leader(scans), (!was_released).then_some(C));
    }
}

#[test]
fn a_disk_behind_its_noted_position_is_not_trusted_even_if_it_was_closed_cleanly() {
    let mut world = World::with_brokers(1);
    let scans = world.create_partition(&[A]);
    world.disk(A, scans).position = 100;
    world.run_for(seconds(3));
    world.stop_cleanly(A);

    world.disk(A, scans).position = 99;
    world.start(A);
    world.run_for(seconds(2));

    assert_eq!((world.leader(scans), world.replica_states(scans)), (None, vec![Behind]));
}

/// Replaces the active controller. The first message that its successor gets from [`A`] is
/// `delayed`.
fn deliver_to_the_next_controller(world: &mut World, delayed: FromBroker) {
    let term = world.cluster().position.term;
    world.paused.insert(A);
    world.kill(world.active().unwrap());
    world.wait_for(seconds(5), |world| world.cluster().position.term > term).unwrap();
    let message = Message::ToController(delayed);
    world.tell(world.active().unwrap(), Event::Message { from: A, message });
    world.run_for(millis(100));
}

#[test]
fn a_new_controller_does_not_take_a_late_heartbeat_for_a_disk_that_was_restored() {
    let mut world = World::new(0, 3, 1, Settings::default());
    let scans = world.create_partition(&[A]);
    world.disk(A, scans).disk_session = Nonce::new(1);
    let (_, first_disk_session) = world.next_message(A);
    let disk = world.disk(A, scans);
    (disk.disk_session, disk.position) = (Nonce::new(2), 100);
    world.run_for(seconds(1));

    deliver_to_the_next_controller(&mut world, first_disk_session);
    world.paused.clear();
    world.run_for(seconds(2));

    assert_eq!(world.leader(scans), Some(A));
}

#[test]
fn a_new_controller_does_not_elect_a_replica_for_what_it_held_before_its_disk_was_restored() {
    let mut world = World::new(0, 3, 2, Settings::default());
    let scans = world.create_partition(&[A, B]);
    (world.broker(A).log_end, world.broker(B).log_end) = (9, 7);
    [A, B].into_iter().for_each(|id| world.kill(id));
    world.start(A);
    world.run_for(seconds(1));
    let (_, candidacy) = world.next_message(A);
    (world.disk(A, scans).disk_session, world.broker(A).log_end) = (Nonce::new(1), 5);
    world.run_for(seconds(1));

    deliver_to_the_next_controller(&mut world, candidacy);
    world.start(B);
    world.run_for(millis(500));
    world.paused.clear();
    world.run_for(seconds(2));

    assert_eq!(world.leader(scans), Some(B));
}

#[test]
fn a_restarted_leader_never_resumes_its_epoch() {
    let mut world = World::with_brokers(1);
    let scans = world.create_partition(&[A]);
    let epoch = world.partition(scans).epoch;

    world.unplug(A);
    world.start(A);
    world.run_for(seconds(1));

    assert_eq!(world.leader(scans), Some(A));
    assert!(world.partition(scans).epoch > epoch);
}

#[test]
fn brokers_converge_on_a_lossy_network() {
    let mut world = World::with_brokers(3);
    world.loss = 0.2;
    (0..20).for_each(|n| drop(world.create_topic(&format!("scans-{n}"), 2)));

    world.loss = 0.0;
    world.run_for(seconds(30));

    for broker in world.brokers.values() {
        assert_eq!(&broker.run.as_ref().unwrap().cluster, world.cluster());
    }
}

#[test]
fn a_broker_may_come_back_at_another_address() {
    let mut world = World::with_brokers(1);
    let scans = world.create_partition(&[A]);

    world.unplug(A);
    world.broker(A).host = "elsewhere".to_owned();
    world.start(A);
    world.run_for(seconds(3));

    assert_eq!(world.cluster().broker(A).unwrap().kafka.host, "elsewhere");
    assert_eq!(world.leader(scans), Some(A));
}

#[test]
fn a_second_process_cannot_take_the_id_of_a_running_broker() {
    let mut world = World::with_brokers(1);
    let running = world.cluster().broker(A).unwrap().clone();
    let peer = Address { host: "impostor".to_owned(), port: 1 };
    let (boot, replaces) = (Nonce::new(1), Some(running.boot));
    let (kafka, witness_report) = (peer.clone(), WitnessReport::Seen(None));
    let registration = Box::new(Registration {
        boot,
        replaces,
        rack: None,
        kafka,
        listeners: Default::default(),
        peer,
        witness_report,
        clock: Default::default(),
        feature_levels: hawser_model::FeatureLevels::SUPPORTED,
        has_object_store: false,
        unanswered_for: Default::default(),
        standbys: Vec::new(),
        metadata_copy: None,
        unreadable_disks: 0,
        echoes: None,
        disks: Vec::new(),
    });

    for _ in 0..3 {
        let message = Message::ToController(FromBroker::Register(registration.clone()));
        world.tell(world.active().unwrap(), Event::Message { from: A, message });
        world.run_for(millis(1500));
    }

    assert_eq!(world.cluster().broker(A), Some(&running));
    assert!(world.broker(A).run.as_ref().unwrap().refusal.as_ref().unwrap().contains("another id"));
}

#[test]
fn a_degraded_leader_that_hands_over_releases_nobody() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    [B, C].into_iter().for_each(|id| world.kill(id));
    world.disk(A, scans).state = DiskState::Full;

    world.start(B);
    world.run_for(seconds(2));

    assert_eq!(world.replica_states(scans), [Eligible, InSync, Eligible]);
}

#[test]
fn the_end_of_a_second_process_does_not_free_a_silent_brokers_id() {
    for (fails_over, is_its_own_end) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut world = World::new(0, 3, 3, Settings::default());
        world.run_for(seconds(5));
        let registered = world.cluster().broker(A).unwrap().clone();
        world.unplug(A);
        world.run_for(seconds(3));

        let second = Address { host: "second".to_owned(), port: 1 };
        let address = if is_its_own_end { registered.peer } else { second };
        for voter in world.controller_ids() {
            world.tell(voter, Event::BrokerDown { node: A, address: address.clone() });
        }
        if fails_over {
            world.kill(world.active().unwrap());
        }
        world.run_for(seconds(2));
        let disk = world.new_disk();
        let third = world.broker(A);
        (third.host, third.disks) = ("third".to_owned(), vec![disk]);
        world.start(A);
        world.run_for(seconds(10));

        let is_replaced = world.cluster().broker(A).unwrap().boot != registered.boot;
        assert_eq!(is_replaced, is_its_own_end, "after a failover: {fails_over}");
    }
}
