//! Work that grows with the metadata must be done in slices, since writes wait for each step.

use std::time::Duration;

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::create_acls_request::AclCreation;
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};

use super::*;

const TOPIC: i8 = 2;
const LITERAL: i8 = 3;
const ANY: i8 = 1;

fn numbered<T: From<StrBytes>>(number: usize) -> T {
    StrBytes::from(format!("topic-{number}")).into()
}

fn decoded<C: Call>(request: &C, version: i16) -> Request {
    Request::decode(frame(request, version).into()).unwrap()
}

fn call<C: Call>(cluster: &mut Cluster, request: &C, version: i16) {
    cluster.request(decoded(request, version));
    cluster.await_answers();
}

fn create_topics(cluster: &mut Cluster, count: usize) {
    create_numbered(cluster, 0..count);
}

fn create_numbered(cluster: &mut Cluster, numbers: std::ops::Range<usize>) {
    let topic = CreatableTopic::default().with_num_partitions(1).with_replication_factor(1);
    let topics = numbers.map(|number| topic.clone().with_name(numbered(number)));
    call(cluster, &CreateTopicsRequest::default().with_topics(topics.collect()), 7);
}

/// Compares the longest steps of `work` for 2,000 things and for 8,000.
fn is_sliced(prepare: fn(&mut Cluster, usize), work: fn(&mut Cluster, usize)) {
    let [few, many] = [2000, 8000].map(|count| {
        let mut cluster = Cluster::with_room(1, 10_000);
        prepare(&mut cluster, count);
        cluster.finish();
        cluster.largest_step = Some((0, 0));
        work(&mut cluster, count);
        cluster.largest_step.unwrap().0
    });
    assert!(many < 2 * few, "one step did it all: {few} allocations, and then {many}");
}

#[test]
fn many_new_partitions_are_taken_up_in_slices() {
    is_sliced(|_, _| {}, create_topics);
}

#[test]
fn so_are_those_of_a_few_large_topics() {
    is_sliced(
        |_, _| {},
        |cluster, count| {
            let topic =
                CreatableTopic::default().with_num_partitions(500).with_replication_factor(1);
            let topics = (0..count / 500).map(|number| topic.clone().with_name(numbered(number)));
            call(cluster, &CreateTopicsRequest::default().with_topics(topics.collect()), 7);
            let Some(Response::CreateTopics(it)) = cluster.responses.pop() else { panic!() };
            assert_eq!(it.topics.iter().filter(|it| it.error_code == 0).count(), count / 500);
        },
    );
}

#[test]
fn a_topic_whose_creation_would_take_one_long_step_is_refused_at_once() {
    let mut cluster = Cluster::with_room(1, 100_000);
    let topic = CreatableTopic::default().with_name(numbered(0)).with_replication_factor(1);
    let topics = vec![topic.with_num_partitions(30_001)];
    cluster.largest_step = Some((0, 0));

    call(&mut cluster, &CreateTopicsRequest::default().with_topics(topics), 7);

    let Some(Response::CreateTopics(it)) = cluster.responses.pop() else { panic!() };
    assert_eq!(it.topics[0].error_code, ErrorCode::PolicyViolation.code());
    assert!(it.topics[0].error_message.as_ref().unwrap().contains("further requests"));
    assert!(cluster.largest_step.unwrap().0 < 2000);
}

#[test]
fn the_metadata_of_many_named_topics_is_listed_in_slices() {
    is_sliced(create_topics, |cluster, count| {
        let named =
            (0..count).map(|it| MetadataRequestTopic::default().with_name(Some(numbered(it))));
        call(cluster, &MetadataRequest::default().with_topics(Some(named.collect())), 12);
    });
}

#[test]
fn each_topic_of_a_request_in_parts_gets_the_answer_that_it_would_get_at_once() {
    let mut cluster = Cluster::with_room(1, 20_000);
    let topic = CreatableTopic::default().with_num_partitions(1).with_replication_factor(1);
    let numbers = (0..9999).chain([0, 10_000]);
    let topics = numbers.map(|number| topic.clone().with_name(numbered(number)));
    call(&mut cluster, &CreateTopicsRequest::default().with_topics(topics.collect()), 7);

    let Some(Response::CreateTopics(it)) = cluster.responses.pop() else { panic!() };
    let refused = it.topics.iter().enumerate().filter(|(_, row)| row.error_code != 0);
    let [twice, beyond] = [ErrorCode::InvalidRequest.code(), ErrorCode::PolicyViolation.code()];
    let refused = Vec::from_iter(refused.map(|(place, row)| (place, row.error_code)));
    assert_eq!(refused, [(0, twice), (9999, twice), (10_000, beyond)]);
}

#[test]
fn no_part_is_sent_after_one_that_has_timed_out() {
    let mut cluster = Cluster::with_room(1, 10_000);
    cluster.stall_controller(Duration::from_secs(7));
    let topic = CreatableTopic::default().with_num_partitions(1).with_replication_factor(1);
    let topics = (0..2500).map(|number| topic.clone().with_name(numbered(number)));
    let request = CreateTopicsRequest::default().with_timeout_ms(5000);
    call(&mut cluster, &request.with_topics(topics.collect()), 7);

    let Some(Response::CreateTopics(it)) = cluster.responses.pop() else { panic!() };
    let timed_out = ErrorCode::RequestTimedOut.code();
    assert_eq!(it.topics.iter().filter(|it| it.error_code == timed_out).count(), 2500);
    create_numbered(&mut cluster, 1000..2500);
    let Some(Response::CreateTopics(it)) = cluster.responses.pop() else { panic!() };
    assert_eq!(it.topics.iter().filter(|it| it.error_code == 0).count(), 1500);
}

#[test]
fn many_configs_are_changed_in_slices() {
    is_sliced(create_topics, |cluster, count| {
        // The month that `finish` skips is a pause, just after which a change may be an abandoned one.
        cluster.run_for(Duration::from_secs(3));
        let config = AlterableConfig::default().with_name(name("retention.ms"));
        let resource = AlterConfigsResource::default()
            .with_resource_type(TOPIC)
            .with_configs(vec![config.with_value(Some(name("60000")))]);
        let resources = (0..count).map(|it| resource.clone().with_resource_name(numbered(it)));
        let request = IncrementalAlterConfigsRequest::default();
        call(cluster, &request.with_resources(resources.collect()), 1);
        let Some(Response::IncrementalAlterConfigs(it)) = cluster.responses.pop() else { panic!() };
        assert_eq!(it.responses.iter().filter(|it| it.error_code == 0).count(), count);
    });
}

#[test]
fn the_metadata_of_all_topics_is_listed_in_slices() {
    is_sliced(create_topics, |cluster, _| call(cluster, &all_topics(), 12));
}

fn all_topics() -> MetadataRequest {
    MetadataRequest::default().with_topics(None)
}

fn by_name(names: impl Iterator<Item = TopicName>) -> MetadataRequest {
    let named = names.map(|it| MetadataRequestTopic::default().with_name(Some(it)));
    MetadataRequest::default().with_topics(Some(named.collect()))
}

#[test]
fn many_named_topics_in_slices_have_a_row_each_also_those_that_are_unknown() {
    let mut cluster = Cluster::with_room(1, 10_000);
    create_topics(&mut cluster, 2500);
    call(&mut cluster, &by_name((0..3000).map(numbered)).with_allow_auto_topic_creation(false), 12);

    let rows = listed(cluster.responses.pop().unwrap(), 12).topics;
    let count = |code| rows.iter().filter(|it| it.error_code == code).count();
    assert_eq!([0, ErrorCode::UnknownTopicOrPartition.code()].map(count), [2500, 500]);
}

#[test]
fn all_topics_in_slices_are_what_they_would_be_at_once_in_every_version() {
    let mut cluster = Cluster::with_room(1, 10_000);
    create_topics(&mut cluster, 2500);
    cluster.responses.clear();
    let halves =
        [by_name((0..1250).map(numbered)), by_name((1250..2500).map(numbered).chain([name(NAME)]))];

    let versions = (0..=13).chain(0..=13);
    let all = |version| all_topics().with_topics((version == 0).then(Vec::new));
    cluster.request_together(versions.map(|it| decoded(&all(it), it)));
    cluster.await_answers();

    let mut in_slices = std::mem::take(&mut cluster.responses).into_iter();
    for version in 0..=13 {
        let [mut at_once, rest] =
            halves.each_ref().map(|it| listed(answer_to(&mut cluster, it, version), version));
        at_once.topics.extend(rest.topics);
        at_once.topics.sort_by(|a, b| a.name.cmp(&b.name));
        for response in in_slices.by_ref().take(2) {
            let mut response = listed(response, version);
            response.topics.sort_by(|a, b| a.name.cmp(&b.name));
            assert!(response == at_once, "version {version} differs");
        }
    }
    assert_eq!(cluster.responses.len() + in_slices.len(), 0);
}

#[test]
fn a_listing_of_all_topics_that_spans_a_change_is_given_to_no_later_request() {
    for is_asked_meanwhile in [true, false] {
        let mut cluster = Cluster::with_room(1, 20_000);
        (0..2).for_each(|half| create_numbered(&mut cluster, half * 9000..(half + 1) * 9000));
        cluster.request(decoded(&all_topics(), 12));
        let deletion = DeleteTopicsRequest::default();
        answer_to(&mut cluster, &deletion.with_topic_names([0, 17_999].map(numbered).into()), 5);
        cluster.responses.clear();
        if !is_asked_meanwhile {
            cluster.await_answers();
        }
        call(&mut cluster, &all_topics(), 12);

        let counts = cluster.responses.drain(..).map(|it| listed(it, 12).topics.len());
        assert_eq!(Vec::from_iter(counts), [18_000, 17_999]);
    }
}

#[test]
fn any_number_of_groups_is_deleted_by_one_request_in_slices() {
    let mut cluster = Cluster::start(1);
    call(&mut cluster, &FindCoordinatorRequest::default().with_key(name(NAME)), 1);
    call(&mut cluster, &heartbeat(0), 1);
    let groups = (0..20_000).map(numbered).chain([name(HONEST)]).collect();
    cluster.responses.clear();
    cluster.request(decoded(&DeleteGroupsRequest::default().with_groups_names(groups), 2));
    assert!(cluster.responses.is_empty(), "one step did it all");
    cluster.await_answers();

    let Some(Response::DeleteGroups(it)) = cluster.responses.pop() else { panic!() };
    let count =
        |code: ErrorCode| it.results.iter().filter(|it| it.error_code == code.code()).count();
    assert_eq!([ErrorCode::GroupIdNotFound, ErrorCode::NonEmptyGroup].map(count), [20_000, 1]);
}

#[test]
fn all_acls_are_listed_in_slices() {
    let create_acls = |cluster: &mut Cluster, count| {
        cluster.connect(super_user());
        let (read, allow) = (3, 3);
        let acl = AclCreation::default()
            .with_resource_type(TOPIC)
            .with_resource_pattern_type(LITERAL)
            .with_principal(name("User:ann"))
            .with_host(name("*"))
            .with_operation(read)
            .with_permission_type(allow);
        let acls = (0..count).map(|number| acl.clone().with_resource_name(numbered(number)));
        call(cluster, &CreateAclsRequest::default().with_creations(acls.collect()), 3);
    };
    is_sliced(create_acls, |cluster, count| {
        let all = DescribeAclsRequest::default()
            .with_resource_type_filter(ANY)
            .with_resource_name_filter(None)
            .with_pattern_type_filter(ANY)
            .with_principal_filter(None)
            .with_host_filter(None)
            .with_operation(ANY)
            .with_permission_type(ANY);
        call(cluster, &all, 3);
        let Some(Response::DescribeAcls(it)) = cluster.responses.pop() else { panic!() };
        assert_eq!(it.resources.iter().filter(|it| it.acls.len() == 1).count(), count);
    });
}
