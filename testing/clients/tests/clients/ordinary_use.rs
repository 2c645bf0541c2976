//! What test suites and operators do all day, with no fault: the guards against late requests must
//! not show. Each client has its defaults, and its program ends at the first error that it is shown.
//! All of this passes with `AGAINST=kafka`.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_clients::*;

use crate::scenarios::{TOPIC, lines};

const GROUP: &str = "billing";
/// After this a broker takes it that a connection's client may have timed out.
const IDLE_SPELL: Duration = Duration::from_secs(3);
const RECORDS_PER_TRANSACTION: usize = 5;

macro_rules! plays {
    ($($module:ident($client:ident): $($scenario:ident),*;)*) => {$(
        mod $module {
            plays!(@each $client: creates_and_deletes_one_topic_in_a_loop,
                takes_turns_with_another_at_one_topic, deletes_anothers_topic_after_an_idle_spell,
                rewinds_an_offset,
                takes_turns_with_another_at_one_offset, transacts_in_a_re_created_topic
                $(, $scenario)*);
        }
    )*};
    (@each $client:ident: $($scenario:ident),+) => {$(
        #[test]
        fn $scenario() -> anyhow::Result<()> {
            super::$scenario(hawser_clients::Client::$client)
        }
    )+};
}

plays! {
    java(Java): ;
    confluent_kafka(ConfluentKafka): aborts_without_a_flush_in_a_re_created_topic, rewinds_its_own_reader;
    franz_go(FranzGo): ;
    sarama(Sarama): purges_after_idle_spells, deletes_a_group_after_idle_spells;
    kafka_python(KafkaPython): ;
    kafkajs(KafkaJs): purges_after_idle_spells;
    aiokafka(Aiokafka): lowers_and_restores_a_retention;
}

fn administrators(cluster: &Subject, client: Client, count: usize) -> Result<Vec<Program>> {
    (0..count).map(|_| client.administrator(cluster)).collect()
}

/// An order that is silently dropped makes the next one fail. A listing makes some clients refresh
/// their metadata, and choose their controller anew.
fn re_create(client: Client, admins: usize, rounds: usize) -> Result<()> {
    let cluster = Subject::start(3)?;
    let mut admins = administrators(&cluster, client, admins)?;
    let [create, delete] = ["create", "delete"].map(|verb| format!("{verb} {TOPIC}"));
    admins[0].order(&create)?;
    for turn in (0..admins.len()).cycle().take(rounds) {
        for order in [&delete, &create, "list-groups"] {
            admins[turn].order(order)?;
        }
    }
    admins.into_iter().try_for_each(|it| it.finish().map(drop))?;
    cluster.finish()
}

fn creates_and_deletes_one_topic_in_a_loop(client: Client) -> Result<()> {
    re_create(client, 1, 30)
}

fn takes_turns_with_another_at_one_topic(client: Client) -> Result<()> {
    re_create(client, 2, 6)
}

/// Java, franz-go and sarama are refused that, and repeat it unseen.
fn deletes_anothers_topic_after_an_idle_spell(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    let mut admin = client.administrator(&cluster)?;
    admin.order("create first")?;
    sleep(IDLE_SPELL);
    cluster.admin().create_topic(TOPIC, 1)?;
    admin.order(&format!("delete {TOPIC}"))?;
    admin.order(&format!("create {TOPIC}"))?;
    admin.finish()?;
    cluster.finish()
}

/// sarama's are refused, and repeated unseen.
fn purges_after_idle_spells(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    cluster.admin().create_topic(TOPIC, 1)?;
    let mut admin = client.administrator(&cluster)?;
    for round in 0..3 {
        let mut producer = Client::Kcat.producer(&cluster, TOPIC, &["none"])?;
        producer.write(&lines(scans(round)))?;
        producer.finish()?;
        sleep(IDLE_SPELL);
        admin.order(&format!("purge {TOPIC}"))?;
        let left = read_committed(&cluster, TOPIC, "%s\n")?;
        ensure!(left.is_empty(), "a purge has left {left}");
    }
    admin.finish()?;
    cluster.finish()
}

fn deletes_a_group_after_idle_spells(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    cluster.admin().create_topic(TOPIC, 1)?;
    cluster.admin().committed_offsets(GROUP)?;
    let mut admin = client.administrator(&cluster)?;
    for _ in 0..3 {
        admin.order(&format!("set-offset {TOPIC} {GROUP} 7"))?;
        sleep(IDLE_SPELL);
        admin.order(&format!("delete-group {GROUP}"))?;
        ensure!(cluster.admin().committed_offsets(GROUP)?.is_empty(), "the group is still there");
    }
    admin.finish()?;
    cluster.finish()
}

/// Each change goes to any broker.
fn lowers_and_restores_a_retention(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    cluster.admin().create_topic(TOPIC, 1)?;
    let mut admin = client.administrator(&cluster)?;
    for millis in [1000, 604_800_000].repeat(20) {
        admin.order(&format!("retain {TOPIC} {millis}"))?;
    }
    admin.finish()?;
    cluster.finish()
}

/// Both have librdkafka's default client id, and the reader commits offsets without leader epochs.
fn rewinds_its_own_reader(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    cluster.admin().create_topic(TOPIC, 1)?;
    cluster.admin().committed_offsets(GROUP)?;
    let mut admin = client.administrator(&cluster)?;
    admin.order(&format!("set-offset {TOPIC} {GROUP} 50"))?;
    for round in 0..6 {
        admin.order(&format!("commit {TOPIC} {GROUP} 100"))?;
        admin.order(&format!("set-offset {TOPIC} {GROUP} {round}"))?;
        let stored = cluster.admin().committed_offsets(GROUP)?;
        ensure!(stored == [round], "setting {round} has left {stored:?}");
    }
    admin.finish()?;
    cluster.finish()
}

fn set_offsets(client: Client, admins: usize) -> Result<()> {
    let cluster = Subject::start(3)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 1)?;
    let mut producer = Client::Kcat.producer(&cluster, TOPIC, &["none"])?;
    producer.write(&lines(0..100))?;
    producer.finish()?;
    admin.committed_offsets(GROUP)?;

    // KafkaJS joins the group and leaves it for each.
    let count = if client == Client::KafkaJs { 3 } else { 8 };
    let mut admins = administrators(&cluster, client, admins)?;
    let offsets = [90, 10, 80, 20, 70, 30, 5, 0].into_iter().take(count);
    for (offset, turn) in offsets.zip((0..admins.len()).cycle()) {
        admins[turn].order(&format!("set-offset {TOPIC} {GROUP} {offset}"))?;
        let stored = admin.committed_offsets(GROUP)?;
        ensure!(stored == [offset], "setting {offset} has left {stored:?}");
    }
    admins.into_iter().try_for_each(|it| it.finish().map(drop))?;
    cluster.finish()
}

fn rewinds_an_offset(client: Client) -> Result<()> {
    set_offsets(client, 1)
}

fn takes_turns_with_another_at_one_offset(client: Client) -> Result<()> {
    set_offsets(client, 2)
}

fn scans(transaction: usize) -> Range<usize> {
    transaction * RECORDS_PER_TRANSACTION..(transaction + 1) * RECORDS_PER_TRANSACTION
}

/// Spaces the records unevenly, so that a batch is often sent while an earlier one is under way.
fn trickle(producer: &mut Program, transaction: usize, prefix: &str) -> Result<()> {
    scans(transaction).try_for_each(|number| {
        sleep(Duration::from_millis(number as u64 * 7 % 11));
        producer.write(&format!("{prefix}{}\n", scan(number)))
    })
}

/// Returns once readers see the transaction.
fn commit(cluster: &Subject, producer: &mut Program, transaction: usize) -> Result<()> {
    producer.write("begin\n")?;
    trickle(producer, transaction, "")?;
    producer.write("commit\n")?;
    let last = scan(scans(transaction).end - 1);
    let outcome = || match producer.ensure_running() {
        Ok(()) => read_committed(cluster, TOPIC, "%s\n").ok()?.contains(&last).then_some(Ok(())),
        gone => Some(gone),
    };
    hawser_harness::wait_for("a commit", PATIENCE, outcome)?
}

/// A transactional producer that has written to a topic, which has then been created again.
fn outlive_topic(cluster: &Subject, client: Client) -> Result<Program> {
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 1)?;
    // KafkaJS gives up on a coordinator that is loading.
    admin.transaction_coordinator("truck")?;
    let mut producer = client.producer(cluster, TOPIC, &["none", "truck"])?;
    commit(cluster, &mut producer, 0)?;
    admin.delete_topic(TOPIC)?;
    admin.create_topic(TOPIC, 1)?;
    if client == Client::FranzGo {
        // It takes a topic with a new id for another, until it is told to forget the old.
        producer.write("purge\n")?;
    }
    Ok(producer)
}

/// First the producer is older than the topic, and then only its transactional id is. Each may be
/// refused in its first transaction. Later refusals would be hidden by retries, so they are counted.
fn transacts_in_a_re_created_topic(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    let mut older = Some(outlive_topic(&cluster, client)?);
    for first in [10, 20] {
        let start = || client.producer(&cluster, TOPIC, &["none", "truck"]);
        let mut producer = older.take().map_or_else(start, Ok)?;
        commit(&cluster, &mut producer, first)?;
        let before = cluster.refused_batches()?;
        (first + 1..first + 6).try_for_each(|it| commit(&cluster, &mut producer, it))?;
        let refused = cluster.refused_batches()? - before;
        ensure!(refused == 0.0, "{refused} batches of five later transactions were refused");

        producer.write(&format!("begin\n{}abort\n", lines(scans(first + 6))))?;
        commit(&cluster, &mut producer, first + 7)?;
        producer.finish()?;
    }
    let committed = (10..16).chain([17]).chain(20..26).chain([27]);
    Ledger::read(&cluster, TOPIC)?.check_holds_exactly(committed.flat_map(scans))?;
    cluster.finish()
}

/// librdkafka hangs if it aborts while a refused batch waits for its retry.
fn aborts_without_a_flush_in_a_re_created_topic(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    let mut producer = outlive_topic(&cluster, client)?;
    commit(&cluster, &mut producer, 1)?;
    let before = cluster.refused_batches()?;
    for round in 1..=12 {
        let end = cluster.admin().end_offsets(TOPIC)?;
        producer.write("begin\n")?;
        trickle(&mut producer, 2 * round, "unreported ")?;
        // Kafka fails an abort that comes before the partition has joined the transaction.
        hawser_harness::wait_until("a record", || {
            cluster.admin().end_offsets(TOPIC).is_ok_and(|it| it > end)
        })?;
        trickle(&mut producer, 2 * round, "unreported ")?;
        producer.write("abort-at-once\n")?;
        commit(&cluster, &mut producer, 2 * round + 1)?;
    }
    producer.finish()?;
    let refused = cluster.refused_batches()? - before;
    ensure!(refused == 0.0, "{refused} batches were refused");
    Ledger::read(&cluster, TOPIC)?.check_holds_exactly((1..26).step_by(2).flat_map(scans))?;
    cluster.finish()
}
