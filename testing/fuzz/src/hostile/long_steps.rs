//! Work that grows with the metadata must be done in slices, since writes wait for each step.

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

fn call<C: Call>(cluster: &mut Cluster, request: &C, version: i16) {
    cluster.request(Request::decode(frame(request, version).into()).unwrap());
    cluster.await_answers();
}

fn create_topics(cluster: &mut Cluster, count: usize) {
    let topic = CreatableTopic::default().with_num_partitions(1).with_replication_factor(1);
    let topics = (0..count).map(|number| topic.clone().with_name(numbered(number)));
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

// A known bug: journal/bugs/large-changes-and-listings-take-one-step.md
#[test]
#[should_panic(expected = "one step did it all")]
fn many_new_partitions_are_taken_up_in_slices() {
    is_sliced(|_, _| {}, create_topics);
}

// A known bug: journal/bugs/large-changes-and-listings-take-one-step.md
#[test]
#[should_panic(expected = "one step did it all")]
fn many_configs_are_changed_in_slices() {
    is_sliced(create_topics, |cluster, count| {
        let config = AlterableConfig::default().with_name(name("retention.ms"));
        let resource = AlterConfigsResource::default()
            .with_resource_type(TOPIC)
            .with_configs(vec![config.with_value(Some(name("60000")))]);
        let resources = (0..count).map(|it| resource.clone().with_resource_name(numbered(it)));
        let request = IncrementalAlterConfigsRequest::default();
        call(cluster, &request.with_resources(resources.collect()), 1);
    });
}

// A known bug: journal/bugs/large-changes-and-listings-take-one-step.md
#[test]
#[should_panic(expected = "one step did it all")]
fn the_metadata_of_all_topics_is_listed_in_slices() {
    is_sliced(create_topics, |cluster, _| {
        call(cluster, &MetadataRequest::default().with_topics(None), 12);
    });
}

#[test]
fn a_client_must_ask_again_for_the_last_of_very_many_groups_to_delete() {
    let mut cluster = Cluster::start(1);
    call(&mut cluster, &FindCoordinatorRequest::default().with_key(name(NAME)), 1);
    let groups = (0..20_000).map(numbered).collect();
    call(&mut cluster, &DeleteGroupsRequest::default().with_groups_names(groups), 2);

    let Some(Response::DeleteGroups(it)) = cluster.responses.pop() else { panic!() };
    let count =
        |code: ErrorCode| it.results.iter().filter(|it| it.error_code == code.code()).count();
    let codes = [ErrorCode::GroupIdNotFound, ErrorCode::CoordinatorLoadInProgress];
    assert_eq!(codes.map(count), [16_384, 3616]);
}

#[test]
fn all_acls_are_listed_in_slices() {
    let create_acls = |cluster: &mut Cluster, count| {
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
