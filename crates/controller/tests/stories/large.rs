//! No request makes the metadata, or one step's work, grow without bound.

use std::num::NonZeroU64;

use hawser_model::metadata::{
    AccessChange, Acl, Entity, EntityName, Matching, Operation as Right, Pattern, Permission,
    Quota, QuotaKind, ResourceKind, Rule,
};
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode::{self, InvalidConfig, PolicyViolation};
use hawser_protocol::peer::admin::{
    ConfigChange, Edit, Layout, NewTopic, Operation, Place, Reply, Request,
};

use rustix::time::{ClockId, clock_gettime};

use crate::world::*;

const LIST: &str = "leader.replication.throttled.replicas";

/// The outcome of each item of the request.
fn refusals(world: &mut World, request: Request) -> Vec<Option<ErrorCode>> {
    let results: Vec<_> = match world.ask(request) {
        Reply::Each(each) => each,
        Reply::Created(created) => created.into_iter().map(|it| it.map(drop)).collect(),
        Reply::Plans(plans) => plans.into_iter().map(|it| it.map(drop)).collect(),
        other => panic!("{other:?}"),
    };
    results.into_iter().map(|it| ErrorCode::try_from_code(it.err()?.code)).collect()
}

fn topic(name: usize, value_bytes: usize) -> NewTopic {
    let settings = [(LIST.to_owned(), "x".repeat(value_bytes))].into();
    let layout = Layout::Counts { partitions: Some(1), replicas: Some(1) };
    NewTopic { name: name.to_string(), layout, settings }
}

fn create(topics: Vec<NewTopic>) -> Request {
    Request::CreateTopics { topics, validate_only: false }
}

fn alter(topic: TopicId, edit: Edit) -> Request {
    let topics = vec![ConfigChange { topic, replace_all: false, edits: vec![(LIST.into(), edit)] }];
    Request::AlterTopics { topics, validate_only: false }
}

#[test]
fn a_configs_value_fits_one_of_kafkas_strings_even_if_it_is_appended_to() {
    let mut world = World::with_brokers(3);
    let scans = world.create_topic("scans", 1)[0].topic;
    assert_eq!(refusals(&mut world, create(vec![topic(0, 32_768)])), [Some(InvalidConfig)]);

    let append = |letter: &str| alter(scans, Edit::Append(letter.repeat(20_000)));
    assert_eq!(refusals(&mut world, append("a")), [None]);
    assert_eq!(refusals(&mut world, append("b")), [Some(InvalidConfig)]);
}

#[test]
fn configs_acls_and_quotas_together_keep_the_metadata_image_small_and_can_always_be_removed() {
    let mut world = World::with_brokers(3);
    let (long, full) = ("x".repeat(32_000), [Some(PolicyViolation)]);
    let acl = Acl {
        pattern: Pattern {
            kind: ResourceKind::Group,
            matching: Matching::Literal,
            name: long.clone(),
        },
        user: "ann".into(),
        rule: Rule {
            permission: Permission::Allow,
            operation: Right::Read,
            host: None,
            prefix: None,
        },
    };
    let access = |change| Request::ChangeAccess(vec![vec![change]]);
    let entity = Entity { user: Some(EntityName::Named(long.clone())), client_id: None };
    let quota = Quota { entity, measure: QuotaKind::Requests, per_second: NonZeroU64::new(1) };
    let scans = world.create_topic("scans", 1)[0].topic;
    assert_eq!(refusals(&mut world, access(AccessChange::AddAcl(acl.clone()))), [None]);

    refusals(&mut world, create((0..2500).map(|name| topic(name, 32_000)).collect()));
    let image_bytes = hawser_format::encode(world.cluster(), world.cluster().feature_level()).len();
    assert!(image_bytes < 65 << 20, "the image has {image_bytes} bytes");
    assert_eq!(refusals(&mut world, alter(scans, Edit::Set(long))), full);
    assert_eq!(refusals(&mut world, Request::SetQuotas(vec![vec![quota.clone()]])), full);
    let other = Acl { user: "bob".into(), ..acl.clone() };
    assert_eq!(refusals(&mut world, access(AccessChange::AddAcl(other))), full);

    assert_eq!(refusals(&mut world, access(AccessChange::RemoveAcl(acl))), [None]);
    assert_eq!(refusals(&mut world, Request::SetQuotas(vec![vec![quota]])), [None]);
}

#[test]
fn one_request_has_only_so_many_of_its_topics_or_operations_looked_at() {
    let mut world = World::with_brokers(3);
    let topics = (0..10_001).map(|name| topic(name, 0)).collect();
    let results = refusals(&mut world, Request::CreateTopics { topics, validate_only: true });
    assert_eq!(results[9_999..], [None, Some(PolicyViolation)]);

    let operations = vec![Operation::Rebalance; 101];
    let results = refusals(&mut world, Request::Operate { operations, dry_run: true });
    assert_eq!(results[99..], [None, Some(PolicyViolation)]);
}

#[test]
fn moving_replicas_between_disks_takes_work_in_proportion_to_their_number() {
    let processor_seconds = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let [few, many] = [500, 8000].map(|partitions| {
        let mut world = World::with_brokers(1);
        let layout = Layout::Counts { partitions: Some(partitions), replicas: Some(1) };
        let topic = world.try_create("scans", layout).unwrap().id.unwrap();
        let to = Place { broker: A, disk: world.broker(A).disks[0].id };
        let to_disk = |index| Operation::MoveToDisk { partition: PartitionId { topic, index }, to };
        let operations = (0..partitions).map(to_disk).collect();
        let began = processor_seconds();
        let refusals = refusals(&mut world, Request::Operate { operations, dry_run: true });
        assert!(refusals.iter().all(Option::is_none));
        processor_seconds() - began
    });
    // Sixteen times as many would take 256 times as long if each move looked at all the others.
    assert!(many < 80.0 * few, "{few} s for 500, and {many} s for 8,000");
}
