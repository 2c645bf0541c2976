//! A topic is deleted and created again, while some of its brokers hear of neither.

use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::{
    DeleteTopicsRequest, FetchRequest, MetadataRequest, ProduceRequest, TopicName,
};
use hawser_sim::clients::{TopicPlan, requests};

use crate::salvage::CONTROLLERS;
use crate::stage::*;

const NAME: &str = "topic-1";

/// It takes effect even if too few brokers hear of it for it to be acknowledged.
fn delete(sim: &mut Sim, via: NodeId) {
    let request = DeleteTopicsRequest::default().with_topic_names(vec![TopicName(NAME.into())]);
    let code = sim.request(via, &request, 5).unwrap().responses[0].error_code;
    assert!([0, ErrorCode::RequestTimedOut.code()].contains(&code));
}

/// Returns the refusal, if there is one.
fn create(sim: &mut Sim, on: NodeId) -> Option<ErrorCode> {
    let plan = TopicPlan { name: NAME.to_owned(), brokers: vec![on], ..TopicPlan::default() };
    let response = sim.request(on, &plan.request().with_timeout_ms(20_000), 7).unwrap();
    ErrorCode::try_from_code(response.topics[0].error_code)
}

fn shows_records(sim: &mut Sim, broker: NodeId) -> bool {
    let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let topic = FetchTopic::default().with_topic(TopicName(NAME.into()));
    let request = FetchRequest::default().with_topics(vec![topic.with_partitions(vec![partition])]);
    let response = sim.request(broker, &request, 11).ok();
    let records = response.and_then(|mut it| it.responses.pop()?.partitions.pop()?.records);
    records.is_some_and(|it| !it.is_empty())
}

/// `holders` have the deleted topic's replicas, and reach only each other and clients. Returns a
/// write for that topic too.
fn deleted_behind_a_cut<const N: usize>(holders: [NodeId; N]) -> (Sim, ProduceRequest) {
    let mut setup = Setup { brokers: 5, ..Setup::default() };
    setup.broker.auto_create_topics = true;
    let mut sim = Sim::with(setup);
    let old = sim.create_partition(holders);
    sim.write(&Parcel::plain(old, "old"));
    sim.run_for(seconds(20));
    let write =
        requests::produce(&[(&sim.target(old), &Parcel::plain(old, "new").batch)], seconds(5));
    sim.lose(move |packet| holders.contains(&packet.from) != holders.contains(&packet.to));
    delete(&mut sim, E);
    assert!(shows_records(&mut sim, A), "the holders have heard of the deletion");
    (sim, write)
}

#[track_caller]
fn assert_deleted_topic_is_not_served(sim: &mut Sim, write: &ProduceRequest) {
    assert!(!shows_records(sim, A), "a record of the deleted topic was read");
    assert!(sim.request(A, write, 7).is_err(), "a write to the deleted topic was answered");
}

#[test]
fn a_cut_off_leader_serves_no_record_of_a_topic_that_was_created_again() {
    for (mut sim, write) in [deleted_behind_a_cut([A]), deleted_behind_a_cut([A, B])] {
        assert_eq!(create(&mut sim, C), None);

        assert_deleted_topic_is_not_served(&mut sim, &write);
        sim.run_for(seconds(30));
        assert_deleted_topic_is_not_served(&mut sim, &write);
        sim.clear_all();
        sim.run_until_settled();
        sim.audit();
    }
}

#[test]
fn nor_does_one_that_is_cut_off_from_its_followers_too() {
    let (mut sim, old, _) = three_replicas();
    sim.write(&Parcel::plain(old, "old"));
    cut_off(&mut sim, A);
    let request = DeleteTopicsRequest::default().with_topic_names(vec![TopicName(NAME.into())]);
    let response = sim.request(B, &request.with_timeout_ms(10_000), 5).unwrap();
    assert_eq!(response.responses[0].error_code, 0);

    assert_eq!(create(&mut sim, B), None);

    assert!(!shows_records(&mut sim, A), "a record of the deleted topic was read");
}

#[test]
fn the_next_controller_frees_no_name_that_cut_off_brokers_still_serve() {
    let (mut sim, write) = deleted_behind_a_cut([A, B]);
    sim.kill(sim.active_controller().unwrap(), Crash);
    sim.run_until(|sim| sim.active_controller().is_some());

    let topic = MetadataRequestTopic::default().with_name(Some(TopicName(NAME.into())));
    let request = MetadataRequest::default().with_topics(Some(vec![topic]));
    let response = sim.request(C, &request.with_allow_auto_topic_creation(true), 9).unwrap();
    assert_eq!(response.topics[0].error_code, ErrorCode::LeaderNotAvailable.code());
    // Nobody waits for that creation any more, so the next controller drops it.
    assert_eq!(create(&mut sim, C), None);

    assert_deleted_topic_is_not_served(&mut sim, &write);
}

#[test]
fn emptied_controllers_free_no_name_that_cut_off_brokers_still_serve() {
    let (mut sim, write) = deleted_behind_a_cut([A, B]);
    sim.run_for(seconds(3));
    for node in CONTROLLERS {
        sim.kill(node, Crash);
        sim.wipe(Bay::Store(node));
    }
    sim.checks.expect_lost_decisions();
    CONTROLLERS.into_iter().for_each(|node| sim.start(node));
    assert!(sim.recover_controllers(None));

    assert_eq!(create(&mut sim, C), None);

    assert_deleted_topic_is_not_served(&mut sim, &write);
}

#[test]
fn a_name_stays_taken_for_as_long_as_most_brokers_are_cut_off() {
    let (mut sim, _) = deleted_behind_a_cut([A, B, C]);
    sim.run_for(seconds(60));
    assert!(shows_records(&mut sim, A));

    assert_eq!(create(&mut sim, E), Some(ErrorCode::RequestTimedOut));

    sim.clear_all();
    sim.run_until_settled();
    assert_eq!(create(&mut sim, E), None);
    sim.audit();
}

#[test]
fn a_name_is_free_at_once_if_every_broker_is_up_or_has_long_been_down() {
    for is_dead in [false, true] {
        let mut sim = Sim::with_brokers(3);
        sim.create_partition([A]);
        if is_dead {
            sim.kill(A, Crash);
            sim.run_for(seconds(15));
        }
        let began = sim.now();
        delete(&mut sim, B);
        assert_eq!(create(&mut sim, B), None);
        assert!(sim.now() - began < millis(100), "{:?}", sim.now() - began);
    }
}

#[test]
fn a_held_name_holds_up_the_creation_of_no_other_topic() {
    let (mut sim, _) = deleted_behind_a_cut([A, B]);
    let topic = MetadataRequestTopic::default().with_name(Some(TopicName(NAME.into())));
    sim.request(C, &MetadataRequest::default().with_topics(Some(vec![topic])), 9).unwrap();
    let began = sim.now();

    sim.create_partition([C, D, E]);

    assert!(sim.now() - began < seconds(1), "{:?}", sim.now() - began);
}

#[test]
fn a_leap_of_the_wall_clock_closes_connections_only_at_a_broker_that_cannot_renew_its_lease() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A, B, C]);
    sim.write(&Parcel::plain(scans, "parcel"));

    sim.shift_clock(A, 46_000);
    assert!(shows_records(&mut sim, A), "a healthy broker closed the connection");

    cut_off(&mut sim, A);
    sim.shift_clock(A, 46_000);
    assert!(!shows_records(&mut sim, A), "a broker served without its lease");
}
