//! Requests that are well formed and too large.

use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::create_topics_request::{
    CreatableTopic, CreatableTopicConfig,
};
use hawser_protocol::kafka::messages::elect_leaders_request::TopicPartitions;
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::sync_group_request::SyncGroupRequestAssignment;
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{ErrorCode, Request, StrBytes};
use hawser_protocol::peer::admin::Rejection;

use crate::samples::frame;

fn text(bytes: usize) -> StrBytes {
    "x".repeat(bytes).into()
}

/// The request is taken with `most`, and with one more it is refused with advice.
#[track_caller]
fn takes_at_most<C: Call>(most: usize, version: i16, request: impl Fn(usize) -> C) {
    assert!(Request::decode(frame(&request(most), version)).is_ok());
    let refusal = Request::decode(frame(&request(most + 1), version)).map(drop).unwrap_err();
    assert!(refusal.to_string().contains("send at most"), "{refusal}");
}

#[test]
fn no_string_is_longer_than_kafka_allows_though_flexible_versions_could_say_more() {
    const MOST: usize = 32_767;
    takes_at_most(MOST, 9, |n| OffsetCommitRequest::default().with_group_id(text(n).into()));
    takes_at_most(MOST, 1, |n| ConsumerGroupHeartbeatRequest::default().with_member_id(text(n)));
    takes_at_most(MOST, 9, |n| JoinGroupRequest::default().with_group_instance_id(Some(text(n))));
    takes_at_most(MOST, 5, |n| SyncGroupRequest::default().with_protocol_name(Some(text(n))));
    takes_at_most(MOST, 5, |n| {
        InitProducerIdRequest::default().with_transactional_id(Some(text(n).into()))
    });
    takes_at_most(MOST, 7, |n| {
        let config = CreatableTopicConfig::default().with_value(Some(text(n)));
        let topic = CreatableTopic::default().with_configs(vec![config]);
        CreateTopicsRequest::default().with_topics(vec![topic])
    });
}

#[test]
fn a_members_assignment_is_not_a_string_and_may_be_long() {
    let part = SyncGroupRequestAssignment::default().with_assignment(vec![0; 1 << 20].into());
    let request = SyncGroupRequest::default().with_assignments(vec![part]);
    assert!(Request::decode(frame(&request, 5)).is_ok());
}

#[test]
fn a_list_that_multiplies_other_work_is_short() {
    takes_at_most(32, 9, |n| {
        JoinGroupRequest::default().with_protocols(vec![JoinGroupRequestProtocol::default(); n])
    });
    takes_at_most(32, 5, |n| ListGroupsRequest::default().with_states_filter(vec![text(1); n]));
    takes_at_most(8192, 2, |n| {
        let topic = TopicPartitions::default().with_topic(text(16 << 10).into());
        let topics = vec![topic.with_partitions(vec![0; n])];
        ElectLeadersRequest::default().with_topic_partitions(Some(topics))
    });
}

#[test]
fn a_refusal_that_quotes_a_long_value_keeps_its_advice_and_fits_a_string() {
    let why = format!("'{}' is no broker id", "é".repeat(20_000));
    let Rejection { message, .. } = Rejection::new(ErrorCode::InvalidRequest, why);
    assert!(message.len() < 2000 && message.ends_with("is no broker id"));
}

#[test]
fn a_request_has_only_as_many_items_as_one_step_can_serve() {
    const MOST: usize = 131_072;
    takes_at_most(MOST, 1, |n| {
        DeleteTopicsRequest::default().with_topic_names(vec![text(1).into(); n])
    });
    takes_at_most(MOST, 2, |n| {
        DeleteGroupsRequest::default().with_groups_names(vec![text(0).into(); n])
    });
    takes_at_most(MOST, 2, |n| {
        let topics = vec![TopicPartitions::default().with_partitions(vec![0; n])];
        ElectLeadersRequest::default().with_topic_partitions(Some(topics))
    });
}
