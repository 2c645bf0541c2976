//! A topic is deleted and created again, while some of its brokers hear of neither.

use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::{
    DeleteTopicsRequest, FetchRequest, MetadataRequest, TopicName,
};
use hawser_protocol::peer::admin::Request;
use hawser_sim::clients::TopicPlan;

use crate::salvage::CONTROLLERS;
use crate::stage::*;

const NAME: &str = "topic-1";

fn delete(sim: &mut Sim, via: NodeId) {
    let request = DeleteTopicsRequest::default().with_topic_names(vec![TopicName(NAME.into())]);
    let response = sim.request(via, &request.with_timeout_ms(10_000), 5).unwrap();
    assert_eq!(response.responses[0].error_code, 0);
}

/// Returns the refusal, if there is one.
fn create(sim: &mut Sim, on: NodeId) -> Option<ErrorCode> {
    let plan = TopicPlan { name: NAME.to_owned(), brokers: vec![on], ..TopicPlan::default() };
    ErrorCode::try_from_code(sim.request(on, &plan.request(), 7).unwrap().topics[0].error_code)
}

/// [`A`] and [`B`] have the deleted topic's replicas, and reach only each other and clients.
fn deleted_behind_a_cut() -> Sim {
    let mut setup = Setup { brokers: 5, ..Setup::default() };
    setup.broker.auto_create_topics = true;
    let mut sim = Sim::with(setup);
    let old = sim.create_partition([A, B]);
    sim.write(&Parcel::plain(old, "old"));
    sim.lose(|packet| [A, B].contains(&packet.from) != [A, B].contains(&packet.to));
    delete(&mut sim, C);
    sim
}

#[test]
fn a_name_is_not_used_again_while_cut_off_brokers_could_commit_to_its_deleted_topic() {
    let mut sim = deleted_behind_a_cut();
    assert_eq!(create(&mut sim, C), Some(ErrorCode::ReplicaNotAvailable));

    // Nor by the next controller, nor for a client that only asks about it.
    let former = sim.active_controller().unwrap();
    sim.kill(former, Crash);
    sim.run_until(|sim| sim.active_controller().is_some());
    assert_eq!(create(&mut sim, C), Some(ErrorCode::ReplicaNotAvailable));
    let topic = MetadataRequestTopic::default().with_name(Some(TopicName(NAME.into())));
    let request = MetadataRequest::default().with_topics(Some(vec![topic]));
    let response = sim.request(C, &request.with_allow_auto_topic_creation(true), 9).unwrap();
    assert_eq!(response.topics[0].error_code, ErrorCode::LeaderNotAvailable.code());
    sim.create_partition([C, D, E]);

    sim.clear_all();
    sim.run_until_settled();
    assert_eq!(create(&mut sim, C), None);
    sim.start(former);
    sim.audit();
}

// A known bug: journal/bugs/name-is-freed-beside-cut-off-holders.md
#[test]
#[should_panic(expected = "the name was used again")]
fn nor_by_controllers_that_were_emptied_since() {
    let mut sim = deleted_behind_a_cut();
    sim.run_for(seconds(30));
    for node in CONTROLLERS {
        sim.kill(node, Crash);
        sim.wipe(Bay::Store(node));
    }
    sim.checks.expect_lost_decisions();
    start_all(&mut sim);
    sim.run_for(seconds(30));

    assert!(create(&mut sim, C).is_some(), "the name was used again");
}

#[test]
fn removing_one_cut_off_holder_frees_the_name_of_a_deleted_topic() {
    let mut sim = deleted_behind_a_cut();
    assert_eq!(create(&mut sim, C), Some(ErrorCode::ReplicaNotAvailable));

    let removal = vec![Operation::RemoveBroker(B)];
    let id = sim.ask(C, Request::Operate { operations: removal, dry_run: false });
    sim.run_until(|sim| sim.answer_to(id).is_some());
    assert_eq!(create(&mut sim, C), None);
}

#[test]
fn a_name_is_free_at_once_beside_one_silent_holder_or_a_dead_last_one() {
    for (has_one_replica, is_dead) in [(false, false), (false, true), (true, true)] {
        let mut sim = Sim::with_brokers(3);
        match has_one_replica {
            true => sim.create_partition([A]),
            false => sim.create_partition([A, B, C]),
        };
        match is_dead {
            true => sim.kill(A, Crash),
            false => drop(cut_off(&mut sim, A)),
        }
        let began = sim.now();
        delete(&mut sim, B);
        assert_eq!(create(&mut sim, B), None);
        assert!(sim.now() - began < millis(100), "{:?}", sim.now() - began);
    }
}

#[test]
#[should_panic(expected = "a record of the deleted topic was read")]
fn a_cut_off_leader_serves_no_record_of_a_topic_that_was_created_again() {
    let mut sim = Sim::with_brokers(3);
    let old = sim.create_partition([A, B, C]);
    sim.write(&Parcel::plain(old, "old"));
    cut_off(&mut sim, A);
    delete(&mut sim, B);
    assert_eq!(create(&mut sim, B), None);
    sim.run_for(seconds(30));

    let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let topic = FetchTopic::default().with_topic(TopicName(NAME.into()));
    let request = FetchRequest::default().with_topics(vec![topic.with_partitions(vec![partition])]);
    let records = sim
        .request(A, &request, 11)
        .ok()
        .and_then(|mut response| response.responses.pop()?.partitions.pop()?.records);
    assert!(records.is_none_or(|it| it.is_empty()), "a record of the deleted topic was read");
}
