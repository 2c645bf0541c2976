//! The stories that every client plays.

use std::ops::Range;

use anyhow::{Result, ensure};
use hawser_clients::*;
use hawser_harness::wait_for;
use hawser_protocol::batch::Compression;

pub use crate::sequences::{
    transactions_go_on_after_it_has_expired, transactions_go_on_in_a_re_created_topic,
    writes_on_after_an_unclean_election, writes_on_after_it_has_expired,
    writes_on_in_a_re_created_topic,
};

pub const TOPIC: &str = "scans";
const GROUP: &str = "billing";
const PARTITIONS: i32 = 6;

pub fn lines(scans: Range<usize>) -> String {
    scans.map(|number| scan(number) + "\n").collect()
}

/// Each to a topic that is created by being written to.
pub fn every_codec(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    for (&codec, stored_as) in client.codecs().iter().zip(Compression::ALL) {
        let mut producer = client.producer(&cluster, codec, &[codec])?;
        producer.write(&lines(0..500))?;
        producer.finish()?;

        Ledger::read(&cluster, codec)?.check_holds_exactly(0..500)?;
        let batches = cluster.admin().batches(codec)?;
        let is_used = batches.iter().any(|batch| batch.compression() == Ok(stored_as));
        ensure!(is_used, "the client did not dare to use {codec}");
    }
    cluster.finish()
}

/// The client compresses nothing, and reads what the broker has compressed.
pub fn every_codec_of_a_topic(client: Client) -> Result<()> {
    let cluster = Subject::hawser(1)?;
    cluster.admin().create_topic(TOPIC, 1)?;
    let mut written = 0;
    for (&codec, stored_as) in client.codecs().iter().zip(Compression::ALL).skip(1) {
        let mut hawser = std::process::Command::new(hawser_harness::binary()?);
        hawser.args(["topic", "settings", TOPIC, "--bootstrap", &cluster.bootstrap(), "--set"]);
        hawser_harness::run(hawser.arg(format!("compression.type={codec}")))?;
        let mut producer = client.producer(&cluster, TOPIC, &["none"])?;
        producer.write(&lines(written..written + 200))?;
        producer.finish()?;
        written += 200;
        let last = cluster.admin().batches(TOPIC)?.pop();
        ensure!(last.is_some_and(|it| it.compression() == Ok(stored_as)), "not stored as {codec}");
    }

    let member = client.consumer(&cluster, TOPIC, GROUP, "eager")?;

    retry(|| Ledger::parse(&member.output())?.check_holds_exactly(0..written))?;
    member.finish()?;
    cluster.finish()
}

pub fn through_a_blackout(client: Client) -> Result<()> {
    let mut cluster = Subject::start(3)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, PARTITIONS)?;
    let mut fleet = Fleet::start(client, &cluster, TOPIC)?;

    let leader = admin.leader(TOPIC, 0)?;
    cluster.kill(leader)?;
    fleet.wait_for_progress()?;
    cluster.restart(leader)?;
    admin.wait_until_in_sync(TOPIC)?;

    cluster.blackout()?;
    fleet.wait_for_progress()?;

    fleet.finish(&cluster)?;
    cluster.finish()
}

/// An operator skips offsets after a restart without one broker. One group reads up to those
/// while no record follows them, and another reads the whole topic later.
pub fn over_skipped_offsets(client: Client) -> Result<()> {
    let mut cluster = Subject::hawser(3)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 1)?;
    let write = |cluster: &Subject, scans| {
        let mut producer = client.producer(cluster, TOPIC, &["none"])?;
        producer.write(&lines(scans))?;
        producer.finish()
    };
    let reads = |member: &Program, scans: Range<usize>| {
        retry(|| Ledger::parse(&member.output())?.check_holds_exactly(scans.clone()))
    };
    write(&cluster, 0..50)?;
    let member = client.consumer(&cluster, TOPIC, GROUP, "eager")?;
    reads(&member, 0..50)?;
    retry(|| {
        ensure!(admin.committed_offsets(GROUP)? == [50], "the group has not committed");
        Ok(())
    })?;
    member.finish()?;
    write(&cluster, 50..100)?;

    cluster.restart_without(3)?;
    retry(|| {
        ensure!(admin.end_offsets(TOPIC)?[0] > 100, "no offset was skipped");
        admin.committed_offsets(GROUP)
    })?;
    let member = client.consumer(&cluster, TOPIC, GROUP, "eager")?;
    reads(&member, 50..100)?;
    write(&cluster, 100..150)?;

    reads(&member, 50..150)?;
    member.finish()?;
    let newcomer = client.consumer(&cluster, TOPIC, "audit", "eager")?;
    reads(&newcomer, 0..150)?;
    Ledger::parse(&newcomer.finish()?)?.check_same_as(&Ledger::read(&cluster, TOPIC)?)?;
    cluster.finish()
}

pub fn eager_group(client: Client) -> Result<()> {
    group_through_deaths_and_a_move(client, "eager")
}

pub fn cooperative_group(client: Client) -> Result<()> {
    group_through_deaths_and_a_move(client, "cooperative")
}

pub fn broker_assigned_group(client: Client) -> Result<()> {
    group_through_deaths_and_a_move(client, "consumer")
}

fn group_through_deaths_and_a_move(client: Client, protocol: &str) -> Result<()> {
    let mut cluster = Subject::start(4)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, PARTITIONS)?;
    let mut fleet = Fleet::start(client, &cluster, TOPIC)?;

    // The second member can read only what the first gives up.
    let mut members = Vec::new();
    for _ in 0..2 {
        let member = client.consumer(&cluster, TOPIC, GROUP, protocol)?;
        wait_for("a member to read", PATIENCE, || member.output().lines().next().map(drop))?;
        members.push(member);
    }

    for victim in [admin.leader(TOPIC, 0)?, admin.group_coordinator(GROUP)?] {
        cluster.kill(victim)?;
        fleet.wait_for_progress()?;
        cluster.restart(victim)?;
        admin.wait_until_in_sync(TOPIC)?;
        admin.wait_until_in_sync("__consumer_offsets")?;
    }
    admin.move_leaders(TOPIC)?;
    fleet.wait_for_progress()?;

    let log = fleet.finish(&cluster)?;
    let read = || Ledger::parse(&members.iter().map(Program::output).collect::<String>());
    retry(|| log.check_same_as(&read()?))?;
    let ends = admin.end_offsets(TOPIC)?;
    retry(|| {
        let committed = admin.committed_offsets(GROUP)?;
        ensure!(committed == ends, "the group has committed {committed:?} of {ends:?}");
        Ok(())
    })?;
    members.into_iter().try_for_each(|member| member.finish().map(drop))?;
    cluster.finish()
}

pub fn transactions_outlive_their_coordinator(client: Client) -> Result<()> {
    transactions_through_a_death(client, |coordinator| coordinator)
}

pub fn transactions_outlive_another_broker(client: Client) -> Result<()> {
    transactions_through_a_death(client, |coordinator| coordinator % 3 + 1)
}

/// A broker, picked by the coordinator's id, dies in the middle of the last transaction.
fn transactions_through_a_death(client: Client, victim: fn(u32) -> u32) -> Result<()> {
    let mut cluster = Subject::start(3)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, PARTITIONS)?;
    let coordinator = admin.transaction_coordinator("truck")?;

    let mut producer = client.producer(&cluster, TOPIC, &["none", "truck"])?;
    producer.write(&format!("begin\n{}commit\n", lines(0..50)))?;
    producer.write(&format!("begin\n{}abort\n", lines(50..100)))?;
    producer.write(&format!("begin\n{}", lines(100..150)))?;
    retry(|| {
        let written: i64 = admin.end_offsets(TOPIC)?.iter().sum();
        ensure!(written >= 150, "only {written} records were written");
        Ok(())
    })?;
    Ledger::read(&cluster, TOPIC)?.check_holds_exactly(0..50)?;

    cluster.kill(victim(coordinator))?;
    producer.write(&format!("{}commit\n", lines(150..200)))?;
    producer.finish()?;

    let consumer = client.consumer(&cluster, TOPIC, GROUP, "eager")?;
    retry(|| Ledger::parse(&consumer.output())?.check_holds_exactly((0..50).chain(100..200)))?;
    Ledger::parse(&consumer.finish()?)?.check_same_as(&Ledger::read(&cluster, TOPIC)?)?;
    cluster.finish()
}

/// The producer keeps its connections through aborts, and to brokers that become its coordinator or
/// its leaders again. So the brokers make it prove that its requests are not late ones.
pub fn transactions_go_on_through_aborts_and_moves(client: Client) -> Result<()> {
    let cluster = Subject::start(4)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, PARTITIONS)?;
    admin.transaction_coordinator("truck")?;
    let mut producer = client.producer(&cluster, TOPIC, &["none", "truck"])?;

    let mut committed = Vec::new();
    for round in 0..5 {
        let [a, b, c, d] = [0, 30, 60, 90].map(|it| 100 * round + it);
        producer.write(&format!("begin\n{}abort\n", lines(a..b)))?;
        producer.write(&format!("begin\n{}commit\n", lines(b..c)))?;
        producer.write(&format!("begin\n{}", lines(c..d)))?;
        committed.extend(b..c);
        retry(|| Ledger::read(&cluster, TOPIC)?.check_holds_exactly(committed.clone()))?;
        admin.move_leaders("__transaction_state")?;
        admin.move_leaders(TOPIC)?;
        producer.write("commit\n")?;
        committed.extend(c..d);
    }
    producer.finish()?;
    retry(|| Ledger::read(&cluster, TOPIC)?.check_holds_exactly(committed.clone()))?;
    cluster.finish()
}

#[test]
fn kafkajs_commits_offsets_in_the_transaction_after_an_abort() -> Result<()> {
    let cluster = Subject::start(3)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 1)?;
    admin.transaction_coordinator("truck")?;
    // KafkaJS gives up on a coordinator that is loading.
    admin.committed_offsets("truck")?;

    let mut producer = Client::KafkaJs.producer(&cluster, TOPIC, &["none", "truck"])?;
    producer.write(&format!("begin\n{}offset 73\nabort\n", lines(0..1)))?;
    producer.write(&format!("begin\n{}offset 101\ncommit\n", lines(1..2)))?;
    producer.finish()?;

    retry(|| {
        let offsets = admin.committed_offsets("truck")?;
        ensure!(offsets == [101], "the group has committed {offsets:?}");
        Ok(())
    })?;
    cluster.finish()
}
