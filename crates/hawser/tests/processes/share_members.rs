//! The members and configs of share groups, at the wire.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_harness::{Cluster, PATIENCE, retry_for};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{ErrorCode, StrBytes, is_of_share_groups};

use crate::client::Connection;
use crate::one_broker;
use crate::shell::{ask, command, feed, say};

const GROUP_RESOURCE: i8 = 32;
/// Kafka's own keys of state are split at colons.
pub const GROUP: StrBytes = StrBytes::from_static_str("jobs:odd");

pub fn joining(member: &'static str) -> ShareGroupHeartbeatRequest {
    ShareGroupHeartbeatRequest::default()
        .with_group_id(GROUP.into())
        .with_member_id(member.into())
        .with_subscribed_topic_names(Some(vec![TopicName("scans".into())]))
}

/// Sends the heartbeat until the coordinator takes it.
pub fn beat(cluster: &Cluster, request: &ShareGroupHeartbeatRequest) -> Result<i32> {
    let find = FindCoordinatorRequest::default().with_key(request.group_id.0.clone());
    retry_for(PATIENCE, || {
        let found = Connection::to(cluster.bootstrap())?.call(&find, 3)?;
        ensure!(found.error_code == 0, "{found:?}");
        let answer = Connection::to(&format!("{}:{}", found.host, found.port))?.call(request, 1)?;
        ensure!(answer.error_code == 0, "{answer:?}");
        Ok(answer.member_epoch)
    })
}

pub fn set(
    broker: &mut Connection,
    name: &'static str,
    value: &'static str,
) -> Result<Option<String>> {
    let config = AlterableConfig::default().with_name(name.into()).with_value(Some(value.into()));
    let resource = AlterConfigsResource::default().with_resource_type(GROUP_RESOURCE);
    let resources = vec![resource.with_resource_name(GROUP).with_configs(vec![config])];
    let request = IncrementalAlterConfigsRequest::default().with_resources(resources);
    let answer = broker.call(&request, 1)?.responses.remove(0);
    Ok(answer.error_message.filter(|_| answer.error_code != 0).map(|it| it.to_string()))
}

fn advertised(broker: &mut Connection) -> Result<usize> {
    let keys = broker.call(&ApiVersionsRequest::default(), 2)?.api_keys;
    Ok(keys.iter().filter(|it| ApiKey::try_from(it.api_key).is_ok_and(is_of_share_groups)).count())
}

#[test]
fn nothing_of_share_groups_is_advertised_or_taken_while_they_are_off() -> Result<()> {
    let cluster = one_broker().set("broker.share_groups", false).start()?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    assert_eq!(advertised(&mut broker)?, 0);
    let refusal = set(&mut broker, "share.auto.offset.reset", "earliest")?;
    assert!(refusal.unwrap().contains("broker.share_groups"));
    assert!(broker.call(&joining("a"), 1).is_err());
    cluster.finish()
}

#[test]
fn a_share_groups_configs_are_checked_and_can_be_set_before_it_exists() -> Result<()> {
    let shape = one_broker();
    let cluster = shape.set("broker.coordinator.share.lock_duration.min", "1s").start()?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    assert_eq!(advertised(&mut broker)?, 7);
    for (name, value, advice) in [
        ("share.record.lock.duration.ms", "999", "from 1000 to 60000"),
        ("share.delivery.count.limit", "11", "from 2 to 10"),
        ("share.auto.offset.reset", "by_duration:1h", "by_duration:P"),
        ("share.isolation.level", "serializable", "read_committed"),
        ("errors.deadletterqueue.topic.name", "__consumer_offsets", "internal"),
    ] {
        let refusal = set(&mut broker, name, value)?.unwrap_or_default();
        assert!(refusal.contains(advice), "{name}: {refusal}");
    }
    assert_eq!(set(&mut broker, "share.record.lock.duration.ms", "1000")?, None);
    assert_eq!(set(&mut broker, "share.auto.offset.reset", "by_duration:P1D")?, None);

    let resource = DescribeConfigsResource::default().with_resource_type(GROUP_RESOURCE);
    let resources = vec![resource.with_resource_name(GROUP).with_configuration_keys(None)];
    let described = broker.call(&DescribeConfigsRequest::default().with_resources(resources), 4)?;
    let configs = &described.results[0].configs;
    let value = |name| configs.iter().find(|it| it.name.ends_with(name))?.value.as_deref();
    assert_eq!(
        ["lock.duration.ms", "offset.reset", "count.limit"].map(value),
        ["1000", "by_duration:P1D", "5"].map(Some)
    );
    cluster.finish()
}

#[test]
fn a_share_group_is_described_listed_and_deleted_once_it_is_empty() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans --partitions 2")?;
    assert_eq!(beat(&cluster, &joining("a"))?, 1);
    let mut broker = Connection::to(cluster.bootstrap())?;

    let describe = ShareGroupDescribeRequest::default().with_group_ids(vec![GROUP.into()]);
    let member = broker.call(&describe, 1)?.groups.remove(0).members.remove(0);
    assert_eq!(member.assignment.topic_partitions[0].partitions, [0, 1]);
    let list = ListGroupsRequest::default().with_types_filter(vec!["Share".into()]);
    let listed = broker.call(&list, 5)?.groups.remove(0);
    assert_eq!([listed.group_id.0, listed.group_state], [GROUP, "Stable".into()]);

    let delete = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
    assert_eq!(broker.call(&delete, 2)?.results[0].error_code, ErrorCode::NonEmptyGroup.code());
    assert_eq!(beat(&cluster, &joining("a").with_member_epoch(-1))?, -1);
    assert_eq!(broker.call(&delete, 2)?.results[0].error_code, 0);
    assert_eq!(broker.call(&describe, 1)?.groups[0].error_code, ErrorCode::GroupIdNotFound.code());
    cluster.finish()
}

#[test]
fn a_member_that_overspends_its_quota_is_told_to_wait_and_is_held_to_that() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    feed(&mut command(&cluster, "produce scans"), ("x".repeat(999) + "\n").repeat(400))?;
    say(&cluster, "quota set --for-user * consumer_byte_rate=100000")?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    let scans = broker.call(&MetadataRequest::default().with_topics(None), 12)?.topics[0].topic_id;
    set(&mut broker, "share.auto.offset.reset", "earliest")?;
    beat(&cluster, &joining("ann"))?;

    let topic = share_fetch_request::FetchTopic::default().with_topic_id(scans);
    let fetch = ShareFetchRequest::default().with_group_id(Some(GROUP.into()));
    let fetch = fetch.with_member_id(Some("ann".into())).with_max_records(500).with_min_bytes(1);
    let fetch = fetch.with_topics(vec![topic.with_partitions(vec![Default::default()])]);
    let (mut fetch, began) = (fetch.with_max_wait_ms(30_000), Instant::now());
    let (mut bytes, mut throttle_ms) = (0, 0);
    while bytes < 400_000 {
        let answer = broker.call(&fetch, 2)?;
        let rows = answer.responses.iter().flat_map(|it| &it.partitions);
        bytes += rows.map(|it| it.records.as_ref().unwrap().len()).sum::<usize>();
        throttle_ms += answer.throttle_time_ms;
        fetch.share_session_epoch += 1;
    }
    let took = began.elapsed();
    assert!(throttle_ms > 0 && took > Duration::from_secs(1), "{throttle_ms} ms in {took:?}");
    cluster.finish()
}

#[test]
fn a_reset_makes_a_share_group_if_it_has_the_configs_of_one_or_is_told_to() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    set(&mut Connection::to(cluster.bootstrap())?, "share.delivery.count.limit", "3")?;
    say(&cluster, "group reset jobs:odd --topic scans --to 0")?;
    beat(&cluster, &joining("ann"))?;
    say(&cluster, "group reset printers --share --topic scans --to 0")?;
    beat(&cluster, &joining("ann").with_group_id(GroupId("printers".into())))?;
    say(&cluster, "group reset billing --topic scans --to 0")?;
    assert!(say(&cluster, "group reset billing --share --to 0").is_err());
    cluster.finish()
}

#[test]
fn dead_letters_are_held_to_the_quota_of_the_member_that_rejects() -> Result<()> {
    const REJECT: i8 = 3;
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    say(
        &cluster,
        "topic create dlq.scans --partitions 1 --set errors.deadletterqueue.group.enable=true",
    )?;
    feed(&mut command(&cluster, "produce scans"), ("x".repeat(999) + "\n").repeat(1000))?;
    say(&cluster, "quota set --for-user * producer_byte_rate=100")?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    let topics = broker.call(&MetadataRequest::default().with_topics(None), 12)?.topics;
    let scans =
        topics.iter().find(|it| it.name == Some(TopicName("scans".into()))).unwrap().topic_id;
    set(&mut broker, "share.auto.offset.reset", "earliest")?;
    set(&mut broker, "errors.deadletterqueue.topic.name", "dlq.scans")?;
    set(&mut broker, "errors.deadletterqueue.copy.record.enable", "true")?;
    beat(&cluster, &joining("ann"))?;

    let topic = share_fetch_request::FetchTopic::default().with_topic_id(scans);
    let mut fetch =
        ShareFetchRequest::default().with_group_id(Some(GROUP.into())).with_max_wait_ms(30_000);
    (fetch.member_id, fetch.max_records) = (Some("ann".into()), 1000);
    fetch.topics.push(topic.with_partitions(vec![Default::default()]));
    let mut last = -1;
    while last < 999 {
        let answer = broker.call(&fetch, 2)?;
        last = answer.responses[0].partitions[0].acquired_records.last().unwrap().last_offset;
        fetch.share_session_epoch += 1;
    }
    let all = share_fetch_request::AcknowledgementBatch::default().with_last_offset(last);
    fetch.topics[0].partitions[0]
        .acknowledgement_batches
        .push(all.with_acknowledge_types(vec![REJECT]));
    broker.call(&fetch, 2)?;

    let await_lag = |wanted: std::ops::Range<u64>| {
        retry_for(PATIENCE, || {
            let lag = ask(&cluster, "group list")?[0]["lag"].as_u64();
            ensure!(lag.is_some_and(|it| wanted.contains(&it)), "{lag:?}");
            Ok(())
        })
    };
    await_lag(1..1000)?;
    std::thread::sleep(Duration::from_secs(1));
    await_lag(500..1000)?;
    say(&cluster, "quota set --for-user * producer_byte_rate=100000000")?;
    await_lag(0..1)?;
    cluster.finish()
}
