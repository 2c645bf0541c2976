//! Several listeners, each with its own addresses and logins.

use std::collections::BTreeMap;
use std::io::{Read, Write};

use anyhow::Result;
use hawser_harness::{Cluster, Ports, run, wait_until};
use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::*;

use crate::client::{Connection, TOPIC};
use crate::shell::{command, feed, numbers, say};
use crate::two_clusters::forward;
use crate::{complaint_of, one_broker};

/// Stops a node, and starts it with these settings on top of its file's.
pub fn restart_with(cluster: &mut Cluster, id: u32, settings: &[String]) -> Result<()> {
    cluster.terminate(id)?;
    cluster
        .spawn_with(id, |node| _ = node.args(settings.iter().map(|it| format!("--set={it}"))))?;
    cluster.wait_until_ready(id)
}

/// Each broker that some kind of answer names, with its port.
fn named_by(address: &str) -> Result<[Vec<(BrokerId, i32)>; 5]> {
    macro_rules! ports {
        ($brokers:expr, $id:ident) => {
            $brokers.iter().filter(|it| it.$id.0 >= 0).map(|it| (it.$id, it.port)).collect()
        };
    }
    let mut broker = Connection::to(address)?;
    let metadata = broker.call(&MetadataRequest::default().with_topics(None), 12)?;
    let described = broker.call(&DescribeClusterRequest::default(), 1)?;
    let groups = (0..20).map(|it| it.to_string().into()).collect();
    let found = broker.call(&FindCoordinatorRequest::default().with_coordinator_keys(groups), 4)?;
    let batch = Builder::new().record(Timestamp::new(1), None, Some(b"probe")).finish();
    let written = broker.call(&produce_request(TOPIC, (0..3).map(|it| (it, &batch))), 10)?;
    // Followers serve a Fetch too, so only an outdated epoch gets a hint. The restarts have made some.
    let topics = metadata.topics.iter().map(|topic| {
        let partitions = (0..3)
            .map(|it| FetchPartition::default().with_partition(it).with_current_leader_epoch(0));
        FetchTopic::default().with_topic_id(topic.topic_id).with_partitions(partitions.collect())
    });
    let fetched = broker.call(&FetchRequest::default().with_topics(topics.collect()), 16)?;
    for leader in metadata.topics.iter().flat_map(|it| &it.partitions).map(|it| it.leader_id) {
        assert!(leader.0 < 0 || metadata.brokers.iter().any(|it| it.node_id == leader));
    }
    Ok([
        ports!(metadata.brokers, node_id),
        ports!(described.brokers, broker_id),
        ports!(found.coordinators, node_id),
        ports!(written.node_endpoints, node_id),
        ports!(fetched.node_endpoints, node_id),
    ])
}

/// Waits until every kind of answer names a broker. None may ever name one elsewhere than listed here.
fn expect_addresses(addresses: &BTreeMap<u32, String>) -> Result<()> {
    wait_until("every kind of answer to name a broker", || {
        let Ok(answers) = named_by(&addresses[&1]) else { return false };
        for (id, port) in answers.iter().flatten() {
            assert_eq!(
                addresses.get(&(id.0 as u32)),
                Some(&format!("127.0.0.1:{port}")),
                "{answers:?}"
            );
        }
        // With one broker in reach, there is no other leader to point to.
        let kinds = if addresses.len() == 1 { 2 } else { answers.len() };
        answers[0].len() == addresses.len() && answers[..kinds].iter().all(|it| !it.is_empty())
    })
}

#[test]
fn clients_and_the_command_line_are_served_behind_port_mapping_and_inside_it() -> Result<()> {
    let (mut cluster, ports) =
        (Cluster::builder().brokers(3).controllers(1).start()?, Ports::reserve(3)?);
    let inside = cluster.brokers().map(|it| (it.id, it.kafka.clone().unwrap())).collect();
    let mut outside = BTreeMap::new();
    for (id, port) in (1..=3).zip(ports.range()) {
        let listen = format!("127.0.0.1:{port}");
        let mapped = outside.entry(id).or_insert(forward(&[&listen])?);
        let table = format!("listeners.edge={{ listen = '{listen}', advertise = '{mapped}' }}");
        restart_with(&mut cluster, id, &[table])?;
        if id == 1 {
            say(&cluster, "topic create early --partitions 3")?;
            expect_addresses(&outside)?;
            wait_until("a warning", || {
                cluster.node(1).log_text().contains("edge cannot reach broker")
            })?;
            say(&cluster, "topic delete early")?;
        }
        say(&cluster, "status --wait 2m")?;
    }
    let balancer = forward(&Vec::from_iter(outside.values().map(String::as_str)))?;
    let from_outside = |words| {
        let mut command = command(&cluster, words);
        command.env("HAWSER_BOOTSTRAP", &balancer);
        command
    };

    run(&mut from_outside("topic create scans --partitions 3"))?;
    run(&mut from_outside("status --wait 2m"))?;
    feed(hawser_stock::kcat()?.args(["-P", "-t", TOPIC, "-b", &outside[&3]]), numbers(0..100))?;

    assert_eq!(run(&mut from_outside("consume scans --until end"))?.lines().count(), 100);
    expect_addresses(&inside)?;
    expect_addresses(&outside)?;
    let (mut browser, mut answer) = (Connection::to(&outside[&1])?.0, String::new());
    browser.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    browser.read_to_string(&mut answer)?;
    assert_eq!(answer, "");
    cluster.finish()
}

#[test]
fn beside_a_listener_with_logins_an_open_one_gets_only_what_anonymous_is_granted() -> Result<()> {
    let (secret, ports) = (tempfile::NamedTempFile::new()?, Ports::reserve(1)?);
    std::fs::write(&secret, "sixteen or more bytes")?;
    let locked = format!("127.0.0.1:{}", ports.base());
    let cluster = one_broker()
        .set("listeners.locked", format!("{{ listen = '{locked}', sasl = 'SCRAM-SHA-512' }}"))
        .set("security.admin_password_file", secret.path().display())
        .set("security.node_secret_file", secret.path().display())
        .start()?;
    let at_locked = |words: &str| {
        let mut command = command(&cluster, words);
        command.env("HAWSER_BOOTSTRAP", &locked).env("HAWSER_PASSWORD_FILE", secret.path());
        command
    };

    assert!(complaint_of(&mut at_locked("topic list")).contains("--user"));
    assert!(complaint_of(&mut at_locked("topic list --user admin --sasl PLAIN")).contains("SCRAM"));
    run(&mut at_locked("topic create scans --user admin"))?;
    assert!(complaint_of(&mut command(&cluster, "topic create bills")).contains("ANONYMOUS"));
    assert!(complaint_of(&mut command(&cluster, "consume scans --until end")).contains("no right"));
    assert!(cluster.node(1).get("/metrics").is_err());

    run(&mut at_locked("acl add ANONYMOUS write --topic scans --user admin"))?;
    feed(&mut command(&cluster, "produce scans"), "parcel-17\n")?;
    assert!(run(&mut at_locked("consume scans --until end --user admin"))?.contains("parcel-17"));
    cluster.finish()
}
