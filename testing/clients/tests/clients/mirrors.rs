//! Live applications move to Hawser through a mirror, from Apache Kafka and from another Hawser, while brokers
//! die on both sides.

mod compaction;
mod deposed;
mod flink;
mod seeded;
mod unseen;
mod way_back;

use std::process::Command;

use anyhow::{Result, ensure};
use hawser_clients::*;
use hawser_harness::{binary, run, wait_for};
use hawser_model::{ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::create_topics_request::{
    CreatableTopic, CreatableTopicConfig,
};
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::{
    CreateTopicsRequest, DeleteRecordsRequest, InitProducerIdRequest,
};

use crate::streams::{Instance, catch_up, counted};

const TRANSACTIONS: usize = 12;
const QUICK: [&str; 3] = [
    "log.cleaner.backoff.ms=200",
    "broker.session.timeout.ms=4000",
    "broker.heartbeat.interval.ms=500",
];
const KEYS: usize = 20;
const COMPACTED: [(&str, &str); 3] =
    [("cleanup.policy", "compact"), ("segment.ms", "100"), ("min.cleanable.dirty.ratio", "0")];

pub fn mirror(cluster: &Subject, words: &str) -> Result<String> {
    run(Command::new(binary()?)
        .arg("mirror")
        .args(words.split(' '))
        .args(["-b", &cluster.bootstrap()]))
}

/// All that a `read_committed` consumer can tell of a topic's records.
fn records(cluster: &Subject, topic: &str) -> Result<Vec<String>> {
    let text = read_committed(cluster, topic, "%p %o %T %k %s\n")?;
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    lines.sort();
    Ok(lines)
}

/// Two of every three commit.
fn transact(producer: &mut Program, transactions: std::ops::Range<usize>) -> Result<()> {
    transactions.into_iter().try_for_each(|it| {
        let end = if it % 3 == 1 { "abort" } else { "commit" };
        producer.write(&format!("begin\n{}\n{}\n{end}\n", scan(2 * it), scan(2 * it + 1)))
    })
}

/// Writes the same keys until compaction has left holes.
fn fill_compacted(cluster: &Subject) -> Result<()> {
    let configs = COMPACTED.map(|(key, value)| {
        CreatableTopicConfig::default().with_name(name(key)).with_value(Some(name(value)))
    });
    let topic = CreatableTopic::default().with_name(name("latest")).with_configs(configs.into());
    let topic = topic.with_num_partitions(1).with_replication_factor(3);
    let request = CreateTopicsRequest::default().with_timeout_ms(60_000).with_topics(vec![topic]);
    cluster.admin().connect(1)?.call(5, &request)?;
    cluster.admin().wait_until_in_sync("latest")?;
    let mut round = 0;
    retry(|| {
        round += 1;
        let lines =
            String::from_iter((0..KEYS).map(|key| format!("{}={round}\n", key * round % KEYS)));
        let mut kcat = hawser_stock::kcat()?;
        Program::run(
            kcat.args(["-P", "-b", &cluster.bootstrap(), "-t", "latest", "-K=", "-z", "gzip"]),
            &lines,
        )?;
        ensure!(
            round > 2 && records(cluster, "latest")?.len() < (round - 1) * KEYS,
            "it is not compacted"
        );
        Ok(())
    })
}

fn move_in_from(mut old: Subject) -> Result<()> {
    let mut new = Subject::hawser(4)?;
    for topic in ["scans", "totals", "bills"] {
        old.admin().create_topic(topic, 3)?;
    }
    old.admin().create_topic("tallies", 1)?;
    let checkpoints = flink::Checkpoints::new()?;
    let tallies = checkpoints.start(&old)?;
    let mut fleet = Fleet::start(Client::Java, &old, "scans")?;
    let totals = Instance::start(&old)?;
    let reader = Client::FranzGo.consumer(&old, "scans", "billing", "cooperative")?;
    let mut biller = Client::Java.producer(&old, "bills", &["lz4", "biller"])?;
    transact(&mut biller, 0..TRANSACTIONS / 2)?;
    fill_compacted(&old)?;
    catch_up(&old)?;

    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "status old --wait 3m")?;
    let victims = (old.admin().leader("scans", 0)?, new.admin().leader("scans", 1)?);
    old.kill(victims.0)?;
    new.replace_disk(victims.1)?;
    transact(&mut biller, TRANSACTIONS / 2..TRANSACTIONS)?;
    new.admin().wait_until_in_sync("scans")?;
    new.admin().move_leaders("scans")?;
    fleet.wait_for_progress()?;
    old.restart(victims.0)?;
    new.kill(new.admin().leader("totals", 0)?)?;
    wait_for("the group to read", PATIENCE, || (!reader.output().is_empty()).then_some(()))?;

    // The applications stop at different points of their input.
    let mut read = reader.finish()?;
    totals.close()?;
    fleet.wait_for_progress()?;
    let sent = fleet.finish(&old)?;
    biller.finish()?;
    flink::expect_tallies(&old, sent.count())?;
    checkpoints.wait_for_two_more().and_then(|()| tallies.finish())?;
    mirror(&new, "promote old --wait 3m")?;

    for topic in ["scans", "totals", "bills", "tallies"] {
        ensure!(records(&new, topic)? == records(&old, topic)?, "{topic} differs");
    }
    // Each cluster compacts at its own pace.
    retry(|| {
        let (here, there) = (records(&new, "latest")?, records(&old, "latest")?);
        let newest = |all: &[String]| {
            let mut by_offset = Vec::from_iter(
                all.iter().map(|it| Vec::from_iter(it.split(' ').map(str::to_owned))),
            );
            by_offset.sort_by_key(|it| it[1].parse::<u64>().ok());
            std::collections::BTreeMap::from_iter(
                by_offset.into_iter().map(|it| (it[3].clone(), it)),
            )
        };
        ensure!(
            newest(&here) == newest(&there) && newest(&here).len() == KEYS,
            "{here:?} {there:?}"
        );
        Ok(())
    })?;
    drop(old);

    let _totals = Instance::start(&new)?;
    let _tallies = checkpoints.start(&new)?;
    let reader = Client::FranzGo.consumer(&new, "scans", "billing", "cooperative")?;
    let mut biller = Client::Java.producer(&new, "bills", &["lz4", "biller"])?;
    transact(&mut biller, TRANSACTIONS..TRANSACTIONS + 3)?;
    let mut trucks = Client::Java.producer(&new, "scans", &["none"])?;
    let total = sent.count() + 100;
    trucks.write(&String::from_iter((sent.count()..total).map(|it| scan(it) + "\n")))?;
    trucks.finish().and(biller.finish())?;

    let left = total - Ledger::parse(&read)?.count();
    wait_for("the group to read on", PATIENCE, || {
        (reader.output().lines().count() >= left).then_some(())
    })?;
    let read_here = reader.finish()?;
    ensure!(read_here.lines().count() == left, "the group did not go on where it had stopped");
    read += &read_here;
    let log = Ledger::read(&new, "scans")?;
    log.check_holds_exactly(0..total).and(log.check_same_as(&Ledger::parse(&read)?))?;
    new.admin().wait_until_no_transaction_is_open("bills")?;
    let billed = (0..2 * (TRANSACTIONS + 3)).filter(|it| it / 2 % 3 != 1);
    Ledger::read(&new, "bills")?.check_holds_exactly(billed)?;
    catch_up(&new)?;
    assert_eq!(counted(&new)?, total);
    flink::expect_tallies(&new, total)?;
    new.finish()
}

#[test]
fn live_applications_move_in_from_kafka_with_every_record_at_its_old_offset() -> Result<()> {
    move_in_from(Subject::kafka_with(3, &QUICK)?)
}

#[test]
fn live_applications_move_in_from_another_hawser_with_every_record_at_its_old_offset() -> Result<()>
{
    move_in_from(Subject::hawser(3)?)
}

/// Kafka acknowledges from the page cache, so a power cut can take the end of its log, whose offsets it then reuses.
#[test]
fn a_kafka_that_loses_expires_or_re_creates_a_topic_stops_only_that_one() -> Result<()> {
    const TOPICS: [&str; 4] = ["cut", "expired", "remade", "sound"];
    let (mut old, new) = (Subject::kafka_with(1, &QUICK)?, Subject::hawser(1)?);
    let write = |old: &Subject, topic: &str, scans: std::ops::Range<usize>| {
        let mut kcat = hawser_stock::kcat()?;
        let lines = String::from_iter(scans.map(|it| scan(it) + "\n"));
        Program::run(
            kcat.args(["-P", "-b", &old.bootstrap(), "-t", topic, "-Xbatch.num.messages=1"]),
            &lines,
        )
        .map(drop)
    };
    TOPICS.iter().try_for_each(|topic| {
        old.admin().create_topic(topic, 1).and_then(|()| write(&old, topic, 0..10))
    })?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "status old --wait 3m")?;
    mirror(&new, "pause old")?;

    old.kill(1)?;
    let Subject::Kafka(_, folder) = &old else { unreachable!() };
    let segments = ["disk-0", "disk-1"]
        .map(|it| folder.path().join(format!("node-1/{it}/cut-0/{:020}.log", 0)));
    let segment = std::fs::File::options()
        .write(true)
        .open(segments.iter().find(|it| it.exists()).unwrap())?;
    segment.set_len(segment.metadata()?.len() / 2)?;
    old.restart(1)?;
    old.admin().delete_topic("remade")?;
    old.admin().create_topic("remade", 1)?;
    TOPICS.iter().try_for_each(|topic| write(&old, topic, 10..30))?;
    let partitions = vec![DeleteRecordsPartition::default().with_offset(20)];
    let topics =
        vec![DeleteRecordsTopic::default().with_name(name("expired")).with_partitions(partitions)];
    old.admin()
        .connect(1)?
        .call(2, &DeleteRecordsRequest::default().with_timeout_ms(60_000).with_topics(topics))?;
    mirror(&new, "resume old")?;

    retry(|| {
        let said = format!("{:#}", mirror(&new, "promote old").unwrap_err());
        let expected = [
            "cut-0: stopped at offset 10: the source was truncated, so the copy has records from offset 5 on",
            "expired-0: stopped at offset 10: the source expired the records before offset 20",
            "remade: stopped, because the source has deleted and re-created this topic",
        ];
        ensure!(expected.iter().all(|it| said.contains(it)), "{said}");
        Ledger::read(&new, "sound")?.check_holds_exactly(0..30)
    })?;
    TOPICS[..3]
        .iter()
        .try_for_each(|topic| Ledger::read(&new, topic)?.check_holds_exactly(0..10))?;
    new.finish()
}

#[test]
fn a_mirror_logs_in_to_kafka_and_needs_only_the_rights_that_the_runbook_lists() -> Result<()> {
    const MODULE: &str = "org.apache.kafka.common.security.plain.PlainLoginModule required";
    let admin = format!("{MODULE} username=\"admin\" password=\"hush\"");
    let jaas = format!(
        "listener.name.plaintext.plain.sasl.jaas.config={admin} user_admin=\"hush\" user_reader=\"psst\";"
    );
    let settings = [
        "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:SASL_PLAINTEXT",
        "inter.broker.listener.name=PLAINTEXT",
        "sasl.enabled.mechanisms=PLAIN",
        "sasl.mechanism.inter.broker.protocol=PLAIN",
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
        "super.users=User:admin;User:ANONYMOUS",
        &jaas,
    ];
    let (old, secret) = (Subject::kafka_with(1, &settings)?, tempfile::NamedTempFile::new()?);
    std::fs::write(&secret, "sixteen or more bytes")?;
    let shape = hawser_harness::Cluster::builder().brokers(1).controllers(1);
    let shape = shape.set("security.node_secret_file", secret.path().display());
    let new = Subject::Hawser(Box::new(shape.start()?));
    let (from, config) = (old.bootstrap(), tempfile::NamedTempFile::new()?);
    std::fs::write(
        &config,
        format!(
            "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.jaas.config={admin};"
        ),
    )?;
    let as_admin = |class: &str, words: &str| {
        let mut java = tool(&format!("org.apache.kafka.tools.{class}"))?;
        run(java
            .args(words.split(' '))
            .args(["--bootstrap-server", &from, "--command-config"])
            .arg(config.path()))
    };
    let mut kcat = hawser_stock::kcat()?;
    kcat.args([
        "-P",
        "-b",
        &from,
        "-t",
        "scans",
        "-Xsecurity.protocol=sasl_plaintext",
        "-Xsasl.mechanism=PLAIN",
    ]);
    Program::run(kcat.args(["-Xsasl.username=admin", "-Xsasl.password=hush"]), &(scan(0) + "\n"))?;
    as_admin(
        "consumer.group.ConsumerGroupCommand",
        "--reset-offsets --group billing --topic scans --to-latest --execute",
    )?;
    for rights in ["Read --operation DescribeConfigs --topic *", "Describe --group * --cluster"] {
        as_admin(
            "AclCommand",
            &format!("--add --allow-principal User:reader --operation {rights}"),
        )?;
    }

    let mut create = Command::new(binary()?);
    create.args([
        "mirror",
        "create",
        "old",
        "-b",
        &new.bootstrap(),
        "--from",
        &from,
        "--from-user",
        "reader",
    ]);
    create.env("HAWSER_FROM_PASSWORD", "psst");
    assert!(format!("{:#}", run(&mut create).unwrap_err()).contains("give --from-sasl PLAIN"));
    run(create.args(["--from-sasl", "PLAIN"]))?;
    mirror(&new, "promote old --wait 3m")?;

    Ledger::read(&new, "scans")?.check_holds_exactly(0..1)?;
    assert_eq!(new.admin().committed_offsets("billing")?, [1]);
    new.finish()
}

/// Moves a record of each of these ages in days, in a topic that keeps them for a week, and waits for the first to expire.
fn move_and_expire_the_first(ages: [i64; 4], key_bytes: usize) -> Result<()> {
    const DAY_MS: i64 = 86_400_000;
    // Kafka does not come to delete what is overdue.
    let old = Subject::kafka_with(1, &["log.initial.task.delay.ms=3600000"])?;
    let shape = hawser_harness::Cluster::builder().brokers(1).controllers(1);
    let new = Subject::Hawser(shape.set("topic.segment.bytes", 1 << 20).start()?.into());
    old.admin().create_topic("scans", 1)?;
    let now = std::time::UNIX_EPOCH.elapsed()?.as_millis() as i64;
    for (number, days) in ages.into_iter().enumerate() {
        let (time, value) = (Timestamp::new(now - days * DAY_MS), scan(number));
        let key = Some(vec![b'k'; key_bytes]).filter(|it| !it.is_empty());
        let batch = Builder::new().record(time, key.as_deref(), Some(value.as_bytes())).finish();
        old.admin().connect(1)?.call(9, &produce_request("scans", [(0, &batch)]))?;
    }
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "status old --wait 3m")?;
    Ledger::read(&new, "scans")?.check_holds_exactly(0..4)?;

    mirror(&new, "promote old --wait 3m")?;
    retry(|| Ledger::read(&new, "scans")?.check_holds_exactly(1..4))?;
    new.finish()
}

#[test]
fn records_from_kafka_expire_when_they_would_have_there() -> Result<()> {
    move_and_expire_the_first([20, 2, 20, 0], 0)
}

/// The second is past the retention, and shares Kafka's segment with the later ones.
#[test]
fn a_backfill_that_kafkas_segment_keeps_outlasts_the_promotion() -> Result<()> {
    move_and_expire_the_first([20, 8, 3, 2], 900_000)
}

#[test]
fn a_write_after_the_promotion_does_not_pass_for_a_retry_of_a_copied_one() -> Result<()> {
    let (old, new) = (Subject::kafka(1)?, Subject::hawser(1)?);
    old.admin().create_topic("scans", 1)?;
    // Kafka takes any producer id, so both clusters see the very same batch.
    let init = InitProducerIdRequest::default().with_transactional_id(None);
    let id = ProducerId::from_wire(*new.admin().connect(1)?.call(4, &init)?.producer_id).unwrap();
    let stamp = Stamp { id, epoch: Default::default(), sequence: Some(Sequence::ZERO) };
    let now = Timestamp::new(std::time::UNIX_EPOCH.elapsed()?.as_millis() as i64);
    let batch = Builder::new().producer(stamp).record(now, None, Some(b"the same")).finish();
    let write = |cluster: &Subject| {
        let answer =
            cluster.admin().connect(1)?.call(9, &produce_request("scans", [(0, &batch)]))?;
        anyhow::Ok(answer.responses[0].partition_responses[0].base_offset)
    };
    assert_eq!(write(&old)?, 0);
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "promote old --wait 3m")?;

    assert_eq!([write(&new)?, write(&new)?], [1, 1]);
    new.finish()
}
