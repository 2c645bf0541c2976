//! Settings that change while the cluster runs, and the paging of its partitions.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use hawser_protocol::kafka::messages::describe_topic_partitions_request::Cursor;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::*;

use crate::client::Connection;
use crate::shell::{ask, command, say};
use crate::{complaint_of, one_broker};

fn value(cluster: &Cluster, listing: &str, key: &str) -> Result<String> {
    let listed = ask(cluster, listing)?;
    let row = listed.as_array().unwrap().iter().find(|it| it["key"] == key);
    Ok(row.and_then(|it| it["value"].as_str()).unwrap_or_default().to_owned())
}

#[test]
fn a_setting_takes_the_place_of_the_file_through_restarts_until_it_is_unset() -> Result<()> {
    let shape = one_broker().set("topic.retention.ms", -1).set("controller.default_partitions", 2);
    let mut cluster = shape.start()?;
    let retention = |cluster: &_| value(cluster, "topic settings scans", "retention.ms");
    let auto_create = |cluster: &Cluster| -> Result<_> {
        let topic = MetadataRequestTopic::default().with_name(Some(TopicName("new".into())));
        let request = MetadataRequest::default().with_topics(Some(vec![topic]));
        Ok(Connection::to(cluster.bootstrap())?.call(&request, 12)?.topics.remove(0))
    };
    say(&cluster, "topic create scans --partitions 1")?;
    let plan = say(&cluster, "config set topic.retention.ms=60000 --plan")?;
    assert!(plan.contains("from -1 to 60000 on 1 of the topics"), "{plan}");
    assert_eq!(retention(&cluster)?, "-1");
    let complaint = complaint_of(&mut command(&cluster, "config set storage.tick=2s"));
    assert!(complaint.contains("cannot be changed at run time"), "{complaint}");

    say(&cluster, "config set log.retention.ms=60000 broker.auto_create_topics=false")?;
    say(&cluster, "config set num.partitions=5 controller.repair_grace=1h")?;
    cluster.down()?;
    cluster.up()?;
    assert_eq!(retention(&cluster)?, "60000");
    assert_eq!(auto_create(&cluster)?.error_code, 3);
    wait_until("the controller's settings", || {
        value(&cluster, "config list", "controller.repair_grace").is_ok_and(|it| it == "1h")
    })?;

    say(&cluster, "config unset topic.retention.ms auto.create.topics.enable num.partitions")?;
    assert_eq!(retention(&cluster)?, "-1");
    wait_until("the topic", || auto_create(&cluster).is_ok_and(|it| it.partitions.len() == 2))?;
    cluster.finish()
}

#[test]
fn a_new_default_retention_spares_a_mirrors_copies() -> Result<()> {
    let (source, copy) = (one_broker().start()?, one_broker().start()?);
    say(&source, "topic create scans")?;
    say(&copy, "topic create own")?;
    say(&copy, &format!("mirror create depot --from {}", source.bootstrap()))?;
    wait_until("the copy", || say(&copy, "topic settings scans").is_ok())?;

    assert!(say(&copy, "config set topic.retention.ms=5")?.contains("on 1 of the topics"));
    assert_eq!(value(&copy, "topic settings own", "retention.ms")?, "5");
    assert_eq!(value(&copy, "topic settings scans", "retention.ms")?, "604800000");
    copy.finish().and(source.finish())
}

#[test]
fn the_log_level_and_the_limit_on_connections_change_without_a_restart() -> Result<()> {
    let cluster = one_broker().set("process.log_level", "error").start()?;
    say(&cluster, "topic create quiet")?;
    say(&cluster, "config set process.log_level=trace")?;
    say(&cluster, "topic create loud")?;
    let controller = cluster.controllers().next().unwrap();
    wait_until("both nodes to log more", || {
        cluster.node(1).log_text().contains("TRACE") && controller.log_text().contains("loud")
    })?;
    assert!(!controller.log_text().contains("quiet"));

    let connect = || -> Result<Connection> {
        let mut connection = Connection::to(cluster.bootstrap())?;
        connection.call(&DescribeClusterRequest::default(), 0).map(|_| connection)
    };
    let admitted = || Vec::from_iter((0..8).flat_map(|_| connect())).len();
    assert_eq!(admitted(), 8);
    say(&cluster, "config set clients.max_connections_per_address=5")?;
    wait_until("the limit to hold", || admitted() == 5)?;
    wait_until("room", || say(&cluster, "config unset max.connections.per.ip").is_ok())?;
    assert_eq!(admitted(), 8);
    cluster.finish()
}

#[test]
fn a_limit_that_shuts_the_operator_out_can_be_lifted_over_http() -> Result<()> {
    let cluster = crate::one_broker().start()?;
    let mut occupant = Connection::to(cluster.bootstrap())?;
    occupant.call(&DescribeClusterRequest::default(), 0)?;
    say(&cluster, "config set clients.max_connections=1")?;
    wait_until("the limit to hold", || say(&cluster, "config list").is_err())?;

    say(
        &cluster,
        &format!("config unset clients.max_connections --http {}", cluster.node(1).http),
    )?;

    wait_until("room", || say(&cluster, "config list").is_ok())?;
    cluster.finish()
}

#[test]
fn pages_of_any_size_have_each_partition_once_and_in_order() -> Result<()> {
    let cluster = one_broker().start()?;
    for words in ["c --partitions 1", "a --partitions 3", "b --partitions 2"] {
        say(&cluster, &format!("topic create {words}"))?;
    }
    let mut broker = Connection::to(cluster.bootstrap())?;
    for limit in [i32::MIN, 1, 2, 3, 4, 6, i32::MAX] {
        let mut request =
            DescribeTopicPartitionsRequest::default().with_response_partition_limit(limit);
        let mut seen = Vec::new();
        loop {
            let (page, before) = (broker.call(&request, 0)?, seen.len());
            for topic in page.topics {
                let name = topic.name.unwrap().to_string();
                seen.extend(
                    topic.partitions.iter().map(|it| format!("{name}{}", it.partition_index)),
                );
            }
            assert!((1..=limit.max(1) as usize).contains(&(seen.len() - before)));
            let Some(next) = page.next_cursor else { break };
            let cursor = Cursor::default().with_topic_name(next.topic_name);
            request.cursor = Some(cursor.with_partition_index(next.partition_index));
        }
        assert_eq!(seen, ["a0", "a1", "a2", "b0", "b1", "c0"]);
    }
    cluster.finish()
}
