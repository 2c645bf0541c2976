//! A user who tries to get what its rights do not give it, or no longer do.

use hawser_model::{MetadataLogId, NodeId, TopicId};
use hawser_protocol::kafka::messages::create_acls_request::AclCreation;
use hawser_protocol::kafka::messages::delete_acls_request::DeleteAclsFilter;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::peer::admin::{self, Layout, NewTopic};
use hawser_protocol::peer::control::LEASE;

use super::*;
use crate::cluster::CONTROLLER;

fn ann() -> User {
    User { name: "ann".into(), proof: Proof::Certificate, is_super: false }
}

const TOPIC: i8 = 2;
const LITERAL: i8 = 3;
const ALL: i8 = 2;
const ALLOW: i8 = 3;

fn as_admin<C: Call>(cluster: &mut Cluster, request: &C, version: i16) -> Response {
    cluster.connect(super_user());
    cluster.request(Request::decode(frame(request, version).into()).unwrap());
    cluster.await_answers();
    cluster.responses.pop().expect("it is answered")
}

/// Gives Ann every right to the honest topic.
fn grant(cluster: &mut Cluster) {
    let acl = AclCreation::default().with_principal(name("User:ann")).with_host(name("*"));
    let acl = acl.with_resource_type(TOPIC).with_resource_pattern_type(LITERAL);
    let acl = acl.with_resource_name(name(HONEST)).with_operation(ALL).with_permission_type(ALLOW);
    let answer = as_admin(cluster, &CreateAclsRequest::default().with_creations(vec![acl]), 3);
    assert!(matches!(answer, Response::CreateAcls(it) if it.results[0].error_code == 0));
}

fn revoke(cluster: &mut Cluster) {
    let acl = DeleteAclsFilter::default().with_principal_filter(None).with_host_filter(None);
    let acl = acl.with_resource_type_filter(TOPIC).with_pattern_type_filter(LITERAL);
    let acl = acl.with_resource_name_filter(None).with_operation(ALL).with_permission_type(ALLOW);
    let answer = as_admin(cluster, &DeleteAclsRequest::default().with_filters(vec![acl]), 3);
    let Response::DeleteAcls(DeleteAclsResponse { filter_results, .. }) = answer else { panic!() };
    assert_eq!(
        (filter_results[0].error_code, filter_results[0].matching_acls[0].error_code),
        (0, 0)
    );
}

fn create_on(cluster: &mut Cluster, name: &str, brokers: &[u32]) {
    let layout = Layout::Assigned(vec![brokers.iter().copied().map(NodeId::new).collect()]);
    let topics = vec![NewTopic { name: name.into(), layout, settings: Default::default() }];
    cluster.ask(admin::Request::CreateTopics { topics, validate_only: false });
}

fn is_written(cluster: &mut Cluster) -> bool {
    cluster.request(Request::decode(frame(&write(), 9).into()).unwrap());
    cluster.await_answers();
    matches!(cluster.responses.pop(), Some(Response::Produce(it)) if it.partitions[0].result.is_ok())
}

fn reads_records(cluster: &mut Cluster) -> bool {
    let partitions = vec![FetchPartition::default().with_partition_max_bytes(1 << 20)];
    let topic = FetchTopic::default().with_topic(name(HONEST)).with_partitions(partitions);
    let any_replica = BrokerId(-2);
    let fetch = FetchRequest::default().with_replica_id(any_replica).with_topics(vec![topic]);
    cluster.request(Request::decode(frame(&fetch, 11).into()).unwrap());
    matches!(cluster.responses.pop(), Some(Response::Fetch(it)) if it.record_bytes() > 0)
}

/// Ann loses her rights while the first broker is frozen. It hears no controller when it thaws.
fn revoked_in_a_freeze(replicas: &[u32], afterwards: fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::start(3);
    create_on(&mut cluster, HONEST, replicas);
    grant(&mut cluster);
    cluster.run_for(2 * LEASE);
    cluster.unheard.push(CONTROLLER);
    cluster.freeze_during(|cluster| {
        revoke(cluster);
        afterwards(cluster);
    });
    cluster
}

#[test]
fn a_thawed_follower_shows_a_revoked_user_nothing_that_was_written_since() {
    let mut cluster = revoked_in_a_freeze(&[2, 3, 1], |it| assert!(is_written(it)));
    cluster.connect(ann());

    assert!((0..25).all(|_| !reads_records(&mut cluster)));

    cluster.connect(super_user());
    assert!(reads_records(&mut cluster));
}

#[test]
fn a_thawed_broker_takes_no_write_of_a_revoked_user_once_another_has_answered_it() {
    let mut cluster = revoked_in_a_freeze(&[1], |_| {});
    cluster.run_for(Duration::from_millis(500));
    cluster.connect(ann());
    assert!(!is_written(&mut cluster));
}

#[test]
fn a_thawed_broker_serves_users_again_once_it_has_caught_up() {
    let mut cluster = revoked_in_a_freeze(&[1], grant);
    cluster.run_for(Duration::from_millis(500));
    cluster.unheard.clear();
    cluster.run_for(Duration::from_secs(2));
    cluster.connect(ann());
    assert!(is_written(&mut cluster));
}

#[test]
fn nor_does_a_thawed_broker_that_has_heard_no_other_node_take_a_revoked_users_write() {
    let mut cluster = revoked_in_a_freeze(&[1], |it| it.unheard.extend([2, 3].map(NodeId::new)));
    cluster.connect(ann());
    assert!(!is_written(&mut cluster), "the revoked user has written");

    cluster.unheard.clear();
    cluster.run_for(LEASE);
    cluster.connect(super_user());
    assert!(!reads_records(&mut cluster), "her write was appended");
}

/// A request runs the cluster for two ticks, and this waits no longer.
fn assert_writes_are_prompt(cluster: &mut Cluster) {
    cluster.connect(ann());
    for _ in 0..10 {
        cluster.responses.clear();
        cluster.request(Request::decode(frame(&write(), 9).into()).unwrap());
        let [Response::Produce(answer)] = &cluster.responses[..] else { panic!("it waits") };
        assert!(answer.partitions[0].result.is_ok());
    }
}

#[test]
fn a_lone_holder_waits_for_no_timer_whether_or_not_a_controller_answers() {
    let mut cluster = Cluster::start(3);
    create_on(&mut cluster, HONEST, &[1]);
    grant(&mut cluster);
    assert!(is_written(&mut cluster));
    assert_writes_are_prompt(&mut cluster);

    cluster.stall_controller(LEASE * 10);
    cluster.run_for(LEASE * 2);
    assert_writes_are_prompt(&mut cluster);
}

#[test]
fn a_request_that_waits_for_its_own_topic_is_not_shown_anothers_whose_id_it_has_guessed() {
    let mut cluster = Cluster::start(1);
    grant(&mut cluster);
    let known = listed(answer_to(&mut cluster, &create(NAME), 12), 12).topics[0].topic_id;
    let (log, mut request) = (MetadataLogId::new(known.as_u64_pair().0), create(HONEST));
    let number = known.as_u64_pair().1 as u32;
    let guesses = (1..5).map(|ahead| TopicId::new(number + ahead).to_uuid(log));
    let guesses = guesses.map(|id| MetadataRequestTopic::default().with_topic_id(id));
    request.topics.as_mut().unwrap().extend(guesses);
    cluster.connect(ann());

    cluster.stall_controller(Duration::from_millis(700));
    create_on(&mut cluster, "secret", &[1]);
    cluster.request(Request::decode(frame(&request, 12).into()).unwrap());
    cluster.await_answers();

    let rows = listed(cluster.responses.pop().unwrap(), 12).topics;
    let names = rows.iter().filter(|it| it.error_code == 0).flat_map(|it| &it.name);
    assert_eq!((Vec::from_iter(names.map(|it| it.as_str())), rows.len()), (vec![HONEST], 5));
}

#[test]
fn librdkafka_is_told_of_no_dead_broker_when_it_asks_for_all_topics_that_it_may_see() {
    let mut cluster = Cluster::start(3);
    create_on(&mut cluster, HONEST, &[2]);
    grant(&mut cluster);
    cluster.freeze_during(|cluster| {
        cluster.run_for(LEASE);
        cluster.connect(ann());
        let hello = ApiVersionsRequest::default().with_client_software_name(name("librdkafka"));
        answer_to(cluster, &hello, 3);
        let requests = [create(HONEST), MetadataRequest::default().with_topics(None)];
        let brokers = requests.map(|it| listed(answer_to(cluster, &it, 12), 12).brokers.len());
        assert_eq!(brokers, [3, 2]);
    });
}
