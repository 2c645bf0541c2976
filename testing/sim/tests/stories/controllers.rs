//! Controllers that are down, gone for good, or back with less than they had.

use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::{
    CreateTopicsRequest, DeleteTopicsRequest, MetadataRequest, TopicName,
};
use hawser_sim::peer_address;

use crate::stage::*;

const CONTROLLERS: [NodeId; 3] = [NodeId::new(1001), NodeId::new(1002), NodeId::new(1003)];

#[test]
fn traffic_goes_on_while_every_controller_is_down() {
    let (mut sim, scans, mut truck) = three_replicas();
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(60));

    sim.write(&truck.pack("regardless"));
    assert_eq!(sim.consume(scans), ["regardless"]);
}

#[test]
fn with_one_controller_gone_for_good_another_can_still_restart() {
    let (mut sim, scans, mut truck) = three_replicas();
    let [gone, restarted, _] = CONTROLLERS;
    sim.kill(gone, PowerLoss);
    sim.run_for(seconds(5));
    sim.kill(restarted, Crash);
    sim.start(restarted);

    sim.kill(A, Crash);
    sim.run_until_led_by_another_than(scans, A);
    sim.write(&truck.pack("after a failover"));
}

#[test]
fn a_controller_with_an_older_or_empty_disk_does_not_help_to_forget() {
    for emptied in [false, true] {
        let mut sim = Sim::with_brokers(3);
        let [forgetful, absent, knowing] = CONTROLLERS;
        let image = sim.back_up(Bay::Store(forgetful));
        sim.kill(absent, Crash);
        sim.run_for(seconds(5));
        let scans = sim.create_partition([A, B, C]);

        // The two that are up make a majority, and neither has heard of the topic.
        sim.kill(knowing, Crash);
        sim.kill(forgetful, Crash);
        if emptied {
            sim.wipe(Bay::Store(forgetful));
        } else {
            sim.restore_image(Bay::Store(forgetful), &image);
        }
        sim.start(forgetful);
        sim.start(absent);
        sim.kill(A, Crash);
        sim.run_for(seconds(60));
        assert_eq!(sim.leader(scans), Some(A));

        sim.start(knowing);
        sim.run_until_led_by_another_than(scans, A);
    }
}

#[test]
fn an_emptied_controller_waits_for_the_missing_one_though_most_brokers_saw_nothing() {
    let mut sim = Sim::with_brokers(5);
    let [emptied, absent, knowing] = CONTROLLERS;
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);

    // On one side of a split, C is let go and a write is acknowledged without it.
    let side = move |node| [A, B, emptied, knowing].contains(&node);
    let split = sim.lose(move |packet| side(packet.from) != side(packet.to));
    sim.run_until(|sim| sim.state(scans, C) != Some(InSync));
    sim.write(&truck.pack("kept"));
    assert_eq!(sim.state(scans, C), Some(Behind));

    // That side goes down, and one of its controllers comes back on the other with a new disk.
    [A, B, emptied, knowing].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.wipe(Bay::Store(emptied));
    sim.clear(split);
    sim.start(emptied);
    sim.run_for(seconds(60));
    assert!(sim.is_running(absent) && sim.end_offset_at(C, scans).is_err());

    start_all(&mut sim);
    assert_eq!(sim.consume(scans), ["kept"]);
    sim.audit();
}

#[test]
fn a_broker_that_hears_no_controller_does_not_say_that_a_topic_is_unknown() {
    let mut sim = Sim::with_brokers(3);
    let request = DeleteTopicsRequest::default().with_topic_names(vec![TopicName("late".into())]);
    let refusal = |sim: &mut Sim| sim.request(A, &request, 5).unwrap().responses[0].error_code;
    assert_eq!(refusal(&mut sim), ErrorCode::UnknownTopicOrPartition.code());

    // For all that it knows now, the topic has been made since.
    cut_off(&mut sim, A);
    assert_eq!(refusal(&mut sim), ErrorCode::RequestTimedOut.code());
}

#[test]
fn brokers_follow_the_quorum_to_controllers_that_their_configuration_does_not_list() {
    let setup = Setup { controllers: 1, spare_controllers: 3, ..Setup::default() };
    let mut sim = Sim::with(setup.clone());
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);
    let founder = CONTROLLERS[0];

    let additions = setup.spares().map(|id| Operation::AddController(id, peer_address(id)));
    for change in additions.chain([Operation::RemoveController(founder)]) {
        sim.operate(change).unwrap();
        sim.write(&truck.pack("meanwhile"));
        sim.run_for(seconds(2));
    }
    assert!(sim.cluster().controllers().iter().map(|it| it.id).eq(setup.spares()));
    sim.kill(founder, PowerLoss);

    sim.kill(A, Crash);
    sim.run_until_led_by_another_than(scans, A);
    sim.write(&truck.pack("after a failover"));
}

#[test]
fn only_so_much_metadata_waits_for_the_controller_to_create_a_topic() {
    let mut setup = Setup::default();
    setup.broker.auto_create_topics = true;
    let mut sim = Sim::with(setup);
    let name = |name: &'static str| TopicName(name.into());
    let wide = CreatableTopic::default().with_name(name("wide")).with_replication_factor(3);
    let create = CreateTopicsRequest::default().with_topics(vec![wide.with_num_partitions(100)]);
    assert_eq!(sim.request(A, &create, 5).unwrap().topics[0].error_code, 0);
    CONTROLLERS.into_iter().for_each(|node| sim.pause(node));

    let topics =
        ["wide", "new"].map(|it| MetadataRequestTopic::default().with_name(Some(name(it))));
    let request = MetadataRequest::default().with_topics(Some(topics.into()));
    let asked = Vec::from_iter((0..250).map(|_| sim.begin(A, &request, 9)));
    sim.run_for(millis(200));

    assert_eq!(
        asked.iter().filter(|it| !it.is_answered()).count(),
        200,
        "20,000 partitions' worth"
    );
}

#[test]
fn a_client_cannot_create_an_internal_topic_that_fills_the_cluster() {
    let mut sim = Sim::with(Setup::default());
    for (partitions, code) in [(51, ErrorCode::PolicyViolation.code()), (2, 0)] {
        let topic = CreatableTopic::default()
            .with_name(TopicName("__transaction_state".into()))
            .with_num_partitions(partitions)
            .with_replication_factor(3);
        let request = CreateTopicsRequest::default().with_topics(vec![topic]);
        assert_eq!(sim.request(A, &request, 5).unwrap().topics[0].error_code, code);
    }
}

#[test]
fn the_disk_with_a_controllers_store_cannot_be_drained() {
    let mut sim = Sim::with(Setup { disks_per_broker: 2, combined: true, ..Setup::default() });
    let disks = sim.cluster().broker(A).unwrap().disks.clone();
    let with_store = disks.values().next().unwrap().path.clone();
    sim.tell_broker(A, hawser_broker::Event::ControllerDisk(with_store));
    sim.run_for(seconds(1));

    let drain = |&disk| sim.operate(Operation::Drain { broker: A, disk: Some(disk) }).is_ok();
    assert_eq!(Vec::from_iter(disks.keys().map(drain)), [false, true]);
}
