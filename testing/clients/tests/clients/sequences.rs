//! Stock producers whose sequence numbers start again, are taken by another, or outlive their topic
//! or their producer state.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_harness::{Cluster, retry_for};
use hawser_model::{Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::{DescribeProducersRequest, InitProducerIdRequest};

use crate::requests::FIRST_TIME;
use crate::scenarios::{TOPIC, lines};

fn wait_for_offsets(admin: &Admin, producer: &mut Program, count: i64) -> Result<()> {
    let mut is_done = || {
        producer.ensure_running()?;
        Ok(admin.end_offsets(TOPIC)?.iter().sum::<i64>() >= count)
    };
    let outcome = || is_done().map(|done| done.then_some(())).transpose();
    hawser_harness::wait_for("the records to be written", PATIENCE, outcome)?
}

/// franz-go with its defaults, under which it takes a new epoch when a batch is out of order.
fn produce_through_purges(cluster: &Subject, rounds: &[String]) -> Result<Ledger> {
    cluster.admin().create_topic(TOPIC, 1)?;
    let mut franz = Command::new(hawser_stock::go_programs()?.join("franz"));
    franz.args(["produce-by-default", &cluster.bootstrap(), TOPIC]);
    let acknowledged = Program::run(&mut franz, &rounds.join("purge\n"))?;
    let log = Ledger::read(cluster, TOPIC)?;
    let sent = rounds.concat().lines().count();
    ensure!(log.count() == sent, "the log has {} of {sent} acknowledged records", log.count());
    log.check_same_as(&Ledger::parse(&acknowledged)?).map(|()| log)
}

#[test]
fn franz_go_loses_nothing_when_a_purge_restarts_its_sequences() -> Result<()> {
    let cluster = Subject::start(3)?;
    let rounds = [0..500, 500..1000, 1000..1500].map(lines);
    produce_through_purges(&cluster, &rounds)?.check_holds_exactly(0..1500)?;
    cluster.finish()
}

/// Kafka 4.4 acknowledges all three records, and stores one.
#[test]
fn franz_go_may_send_the_same_payload_again_after_a_purge() -> Result<()> {
    let cluster = Subject::hawser(3)?;
    produce_through_purges(&cluster, &[lines(0..1), lines(0..1), lines(0..1)])?;
    cluster.finish()
}

#[test]
fn a_producer_id_does_not_give_away_the_next() -> Result<()> {
    let cluster = Subject::hawser(1)?;
    let mut broker = cluster.admin().connect(1)?;
    let request = InitProducerIdRequest::default().with_transactional_id(None);
    let mut ids = Vec::new();
    for _ in 0..100 {
        ids.push(*broker.call(4, &request)?.producer_id);
    }
    let mut steps: Vec<_> = ids.windows(2).map(|pair| pair[1] - pair[0]).collect();
    steps.sort_unstable();
    steps.dedup();
    ensure!(steps.len() > 90, "the ids follow a pattern: {ids:?}");
    cluster.finish()
}

/// Anyone who may read a topic sees its producers' ids.
#[test]
fn java_loses_nothing_when_another_has_written_under_its_id() -> Result<()> {
    let cluster = Subject::start(3)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 1)?;
    let mut java = Client::Java.producer(&cluster, TOPIC, &["none"])?;
    java.write(&lines(0..1))?;
    wait_for_offsets(&admin, &mut java, 1)?;
    let stolen = admin.batches(TOPIC)?[0].header.contents.producer.context("no producer")?;

    let mut thief = admin.connect(admin.leader(TOPIC, 0)?)?;
    for number in (1..2000).step_by(100) {
        let stamp = Stamp { sequence: Some(Sequence::new(number as u32)), ..stolen };
        let mut batch = Builder::new().producer(stamp);
        for value in (number..number + 100).map(scan) {
            batch.push(Timestamp::new(*FIRST_TIME), None, Some(value.as_bytes()));
        }
        thief.call(9, &produce_request(TOPIC, [(0, &batch.finish())]))?;
    }

    java.write(&lines(2001..3001))?;
    java.finish()?;
    Ledger::read(&cluster, TOPIC)?.check_holds_exactly(0..3001)?;
    cluster.finish()
}

pub fn writes_on_in_a_re_created_topic(client: Client) -> Result<()> {
    through_re_creations(client, &["none"], |scans| scans)
}

pub fn transactions_go_on_in_a_re_created_topic(client: Client) -> Result<()> {
    through_re_creations(client, &["none", "truck"], |scans| format!("begin\n{scans}commit\n"))
}

/// The topic has more partitions in each of its lives, and so other leaders.
fn through_re_creations(
    client: Client,
    options: &[&str],
    wrap: fn(String) -> String,
) -> Result<()> {
    let cluster = Subject::start(4)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 2)?;
    let mut producer = client.producer(&cluster, TOPIC, options)?;
    for (partitions, scans) in [(2, 0..100), (3, 100..200), (5, 200..300)] {
        if scans.start > 0 {
            admin.delete_topic(TOPIC)?;
            admin.create_topic(TOPIC, partitions)?;
            if client == Client::FranzGo {
                // It takes a topic with a new id for another, until it is told to forget the old.
                producer.write("purge\n")?;
            }
        }
        producer.write(&wrap(lines(scans.clone())))?;
        wait_for_offsets(&admin, &mut producer, 100)?;
        retry(|| Ledger::read(&cluster, TOPIC)?.check_holds_exactly(scans.clone()))?;
    }
    producer.finish()?;
    cluster.finish()
}

/// The topic's only replica is lost, and an operator starts it again empty.
pub fn writes_on_after_an_unclean_election(client: Client) -> Result<()> {
    let nodes = Cluster::builder().disks(1).set("topic.min.insync.replicas", 1).start()?;
    let bootstrap = format!("--bootstrap={}", nodes.bootstrap());
    nodes.hawser(&[
        "topic",
        "create",
        TOPIC,
        "--partitions=1",
        "--replication-factor=1",
        &bootstrap,
    ])?;
    let mut cluster = Subject::Hawser(Box::new(nodes));
    let admin = cluster.admin();
    let mut producer = client.producer(&cluster, TOPIC, &["none"])?;
    producer.write(&lines(0..100))?;
    retry(|| Ledger::read(&cluster, TOPIC)?.check_holds_exactly(0..100))?;

    cluster.replace_disk(admin.leader(TOPIC, 0)?)?;
    let Subject::Hawser(nodes) = &cluster else { unreachable!("it was started so") };
    let elect = |step| nodes.hawser(&["elect-unclean", TOPIC, "0", step, &bootstrap]);
    retry_for(PATIENCE, || elect("--plan").and_then(|_| elect("--accept-loss")))?;

    producer.write(&lines(100..200))?;
    producer.finish()?;
    Ledger::read(&cluster, TOPIC)?.check_holds_exactly(100..200)?;
    cluster.finish()
}

pub fn writes_on_after_it_has_expired(client: Client) -> Result<()> {
    through_expiries(client, &["none"], |scans| scans)
}

pub fn transactions_go_on_after_it_has_expired(client: Client) -> Result<()> {
    through_expiries(client, &["none", "truck"], |scans| format!("begin\n{scans}commit\n"))
}

fn through_expiries(client: Client, options: &[&str], wrap: fn(String) -> String) -> Result<()> {
    let nodes = Cluster::builder().set("broker.producer_expiry", "2s").start()?;
    let cluster = Subject::Hawser(Box::new(nodes));
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 1)?;
    let mut producer = client.producer(&cluster, TOPIC, options)?;
    let mut next = 0;
    for _ in 0..2 {
        producer.write(&wrap(lines(next..next + 100)))?;
        next += 100;
        retry(|| Ledger::read(&cluster, TOPIC)?.check_holds_exactly(0..next))?;
        next = write_until_all_producers_have_expired(&admin, next)?;
    }
    producer.write(&wrap(lines(next..next + 100)))?;
    producer.finish()?;
    admin.wait_until_no_transaction_is_open(TOPIC)?;
    Ledger::read(&cluster, TOPIC)?.check_holds_exactly(0..next + 100)?;
    cluster.finish()
}

/// A partition forgets producers only while it is written to. Returns the next scan's number.
fn write_until_all_producers_have_expired(admin: &Admin, mut next: usize) -> Result<usize> {
    let mut leader = admin.connect(admin.leader(TOPIC, 0)?)?;
    let topic = TopicRequest::default().with_name(name(TOPIC)).with_partition_indexes(vec![0]);
    let describe = DescribeProducersRequest::default().with_topics(vec![topic]);
    retry(|| {
        let (time, value) = (Timestamp::new(*FIRST_TIME), scan(next));
        let batch = Builder::new().record(time, None, Some(value.as_bytes())).finish();
        leader.call(9, &produce_request(TOPIC, [(0, &batch)]))?;
        next += 1;
        let described = leader.call(0, &describe)?.topics.remove(0).partitions.remove(0);
        ensure!(
            described.error_code == 0 && described.active_producers.is_empty(),
            "{described:?}"
        );
        Ok(next)
    })
}

/// KafkaJS gives the sequence of a send that has failed to its next one, although that send may have
/// been stored. It is stored here, when the paused broker reads what has waited for it.
#[test]
fn kafkajs_goes_on_after_it_has_given_up_on_a_record() -> Result<()> {
    let cluster = Subject::hawser(1)?;
    let Subject::Hawser(nodes) = &cluster else { unreachable!("it was started as one") };
    cluster.admin().create_topic(TOPIC, 1)?;
    let mut command = Client::KafkaJs.command()?;
    let mut producer =
        Program::start(command.args(["produce-impatiently", &cluster.bootstrap(), TOPIC]))?;
    let (mut sent, mut stored) = (0, Vec::new());
    let mut send = || {
        producer.write(&lines(sent..sent + 1))?;
        let outcome = || Some(producer.output().lines().nth(sent)?.starts_with("stored"));
        let is_stored = hawser_harness::wait_for("KafkaJS to end its send", PATIENCE, outcome)?;
        stored.extend(is_stored.then(|| scan(sent)));
        sent += 1;
        ensure!(is_stored, "the send has failed");
        Ok(())
    };
    retry(&mut send)?;

    nodes.controllers().chain(nodes.brokers()).try_for_each(|node| nodes.pause(node.id))?;
    ensure!(send().is_err(), "a paused broker has answered");
    nodes.nodes().iter().try_for_each(|node| nodes.resume(node.id))?;

    retry(&mut send)?;
    let log = read_committed(&cluster, TOPIC, "%s\n")?;
    for value in stored {
        ensure!(log.lines().filter(|it| *it == value).count() == 1, "{value} is not once in {log}");
    }
    cluster.finish()
}
