//! Stock clients and operators use tiered topics, whose store is a real S3 server that misbehaves.

use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_clients::*;
use hawser_harness::{Cluster, ObjectStore, StoreFault, binary, run, skip, wait_for};
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use hawser_protocol::kafka::messages::{BrokerId, DeleteRecordsRequest, ListOffsetsRequest};

const CREATE: &str = "topic create scans --partitions 2 --set remote.storage.enable=true \
                      --set local.retention.ms=300 --set segment.ms=300";
const EARLIEST: i64 = -2;
const EARLIEST_LOCAL: i64 = -4;

fn with_store(test: impl FnOnce(&ObjectStore, Subject) -> Result<()>) -> Result<()> {
    if !hawser_stock::can_install_minio() {
        return skip("the S3 server comes from conda-forge, and `micromamba` is not installed");
    }
    let store = ObjectStore::start()?;
    let cluster = start(&store)?;
    hawser(&cluster, CREATE)?;
    cluster.admin().wait_until_in_sync("scans")?;
    test(&store, cluster)
}

fn start(store: &ObjectStore) -> Result<Subject> {
    Ok(Subject::Hawser(
        store.serve(Cluster::builder()).set("storage.tick", "100ms").start()?.into(),
    ))
}

fn nodes(cluster: &Subject) -> &Cluster {
    let Subject::Hawser(cluster) = cluster else { unreachable!("these tests start Hawser") };
    cluster
}

fn hawser(cluster: &Subject, words: &str) -> Result<String> {
    run(Command::new(binary()?).args(words.split(' ')).args(["-b", &cluster.bootstrap()]))
}

fn metric(cluster: &Subject, name: &str) -> f64 {
    nodes(cluster).brokers().filter_map(|it| it.metrics().ok()?.sum(name)).sum()
}

fn offsets(cluster: &Subject, time: i64) -> Result<Vec<i64>> {
    let ask = |index| {
        let row = ListOffsetsPartition::default().with_partition_index(index).with_timestamp(time);
        let topic = ListOffsetsTopic::default().with_name(name("scans")).with_partitions(vec![row]);
        let request = ListOffsetsRequest::default().with_replica_id(BrokerId(-1));
        let mut leader =
            cluster.admin().connect(cluster.admin().leader("scans", index as usize)?)?;
        let row = leader
            .call(8, &request.with_topics(vec![topic]))?
            .topics
            .remove(0)
            .partitions
            .remove(0);
        ensure!(row.error_code == 0, "error {}", row.error_code);
        Ok(row.offset)
    };
    retry(|| (0..2).map(ask).collect())
}

fn wait_until_only_the_store_has_it(cluster: &Subject) -> Result<()> {
    cluster.admin().wait_until_no_transaction_is_open("scans")?;
    retry(|| {
        let (starts, ends) =
            (offsets(cluster, EARLIEST_LOCAL)?, cluster.admin().end_offsets("scans")?);
        ensure!(starts == ends, "the disks have {starts:?} to {ends:?}");
        Ok(())
    })
}

/// Writes the scans in transactions of ten, of which every third is aborted.
fn transact(cluster: &Subject, transactions: Range<usize>) -> Result<()> {
    let mut producer = Client::Java.producer(cluster, "scans", &["gzip", "biller"])?;
    for number in transactions {
        let scans = String::from_iter((0..10).map(|it| scan(10 * number + it) + "\n"));
        producer.write(&format!(
            "begin\n{scans}{}\n",
            if number % 3 == 1 { "abort" } else { "commit" }
        ))?;
    }
    producer.finish().map(drop)
}

fn committed(transactions: usize) -> impl Iterator<Item = usize> {
    (0..10 * transactions).filter(|it| it / 10 % 3 != 1)
}

/// All that a `read_committed` consumer can tell of the records.
fn records(cluster: &Subject, topic: &str) -> Result<Vec<String>> {
    let mut lines = Vec::from_iter(
        read_committed(cluster, topic, "%p %o %T %k %s\n")?.lines().map(String::from),
    );
    lines.sort();
    Ok(lines)
}

#[test]
fn every_client_reads_committed_history_that_only_the_store_has_after_a_blackout() -> Result<()> {
    with_store(|_, mut cluster| {
        transact(&cluster, 0..15)?;
        cluster.replace_disk(cluster.admin().leader("scans", 0)?)?;
        cluster.admin().wait_until_in_sync("scans")?;
        wait_until_only_the_store_has_it(&cluster)?;
        let middle = cluster.admin().end_offsets("scans")?;
        let time = std::time::UNIX_EPOCH.elapsed()?.as_millis() as i64;
        transact(&cluster, 15..30)?;
        wait_until_only_the_store_has_it(&cluster)?;
        cluster.blackout()?;

        assert_eq!((offsets(&cluster, EARLIEST)?, offsets(&cluster, time)?), (vec![0, 0], middle));
        use Client::*;
        for client in [Java, ConfluentKafka, FranzGo, Sarama, KafkaJs, KafkaPython] {
            let reader = client.consumer(&cluster, "scans", &format!("{client:?}"), "eager")?;
            let has_all = || reader.output().lines().count() >= committed(30).count();
            wait_for(&format!("{client:?} to read all"), PATIENCE, || has_all().then_some(()))?;
            Ledger::parse(&reader.finish()?)?.check_holds_exactly(committed(30))?;
        }
        assert!(hawser(&cluster, "verify scans")?.contains("objects"));
        cluster.finish()
    })
}

#[test]
fn a_store_that_misbehaves_costs_only_time_and_shows_in_the_metrics() -> Result<()> {
    use StoreFault::*;
    with_store(|store, cluster| {
        let troubles = || {
            ["failures", "corruptions"]
                .map(|it| metric(&cluster, &format!("hawser_object_store_{it}_total")))
        };
        let write = |scans: Range<usize>| {
            let mut producer = Client::FranzGo.producer(&cluster, "scans", &["zstd"])?;
            producer.write(&String::from_iter(scans.map(|it| scan(it) + "\n")))?;
            producer.finish()
        };
        let slow = Slow(Duration::from_millis(1200));
        for (round, fault) in
            [Down, slow, Throttling, ExpiredKeys, Truncating, Corrupt, Late].into_iter().enumerate()
        {
            let [first, middle, end] = [0, 50, 100].map(|it| 100 * round + it);
            write(first..middle)?;
            wait_until_only_the_store_has_it(&cluster)?;
            let (before, local_starts) = (troubles(), offsets(&cluster, EARLIEST_LOCAL)?);

            store.set_fault(Some(fault));
            write(middle..end)?;
            std::thread::scope(|scope| {
                let reader = scope.spawn(|| Ledger::read(&cluster, "scans"));
                let is_noticed = || match fault {
                    Slow(_) => reader.is_finished(),
                    _ => {
                        troubles() != before
                            && metric(&cluster, "hawser_tier_upload_overdue_seconds") >= 2.0
                    }
                };
                let noticed = wait_for(&format!("signs of {fault:?}"), PATIENCE, || {
                    is_noticed().then_some(())
                });
                let kept = offsets(&cluster, EARLIEST_LOCAL);
                store.set_fault(None);
                noticed?;
                ensure!(
                    fault == slow || kept? == local_starts,
                    "{fault:?}: records left the disks"
                );
                reader.join().expect("it does not panic")?.check_holds_exactly(0..end)
            })?;
        }
        wait_until_only_the_store_has_it(&cluster)?;
        hawser(&cluster, "verify scans")?;
        let logs = String::from_iter(nodes(&cluster).nodes().iter().map(|it| it.log_text()));
        assert!(logs.contains("object store"));
        assert!(!logs.contains(ObjectStore::KEY_ID) && !logs.contains(ObjectStore::SECRET));
        cluster.finish()
    })
}

#[test]
fn a_check_tries_the_store_and_shows_no_credential() -> Result<()> {
    with_store(|store, cluster| {
        let check = |more: &[&str], secret| {
            let words = &nodes(&cluster).node(1).command;
            let mut node = Command::new(&words[0]);
            node.args(&words[1..]).arg("--check").args(more).envs(store.environment());
            let output = node.env("AWS_SECRET_ACCESS_KEY", secret).output().expect("it runs");
            (output.status.success(), String::from_utf8_lossy(&output.stderr).into_owned())
        };
        assert_eq!(check(&[], ObjectStore::SECRET), (true, String::new()));
        for (fault, more, secret, reason) in [
            (None, &["--set=tiering.url=s3://absent"][..], ObjectStore::SECRET, "NoSuchBucket"),
            (None, &[], "another-secret", "SignatureDoesNotMatch"),
            (Some(StoreFault::ExpiredKeys), &[], ObjectStore::SECRET, "ExpiredToken"),
            (Some(StoreFault::Corrupt), &[], ObjectStore::SECRET, "wrong answer"),
            (Some(StoreFault::Down), &[], ObjectStore::SECRET, "cannot write"),
        ] {
            store.set_fault(fault);
            let (has_passed, said) = check(more, secret);
            assert!(!has_passed && said.contains(reason), "{said}");
            assert!(!said.contains(ObjectStore::KEY_ID) && !said.contains(secret), "{said}");
        }
        cluster.finish()
    })
}

#[test]
fn a_new_cluster_restores_a_topic_at_its_offsets_and_never_harms_the_backup() -> Result<()> {
    with_store(|store, old| {
        transact(&old, 0..12)?;
        let row = DeleteRecordsPartition::default().with_offset(2);
        let topic =
            DeleteRecordsTopic::default().with_name(name("scans")).with_partitions(vec![row]);
        let delete =
            DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(60_000);
        old.admin().connect(old.admin().leader("scans", 0)?)?.call(1, &delete)?;
        transact(&old, 12..24)?;
        wait_until_only_the_store_has_it(&old)?;
        let (expected, ends) = (records(&old, "scans")?, old.admin().end_offsets("scans")?);
        old.finish()?;

        let new = start(store)?;
        let listing = hawser(&new, "restore")?;
        let row = listing.lines().find(|it| it.starts_with("scans"));
        let folder = row.and_then(|it| it.split_whitespace().last()).expect("it is listed");
        assert!(hawser(&new, "restore bills").is_err());
        hawser(&new, "restore scans")?;
        assert_eq!(
            (offsets(&new, EARLIEST)?, new.admin().end_offsets("scans")?),
            (vec![2, 0], ends)
        );
        assert_eq!(records(&new, "scans")?, expected);
        transact(&new, 24..25)?;
        wait_until_only_the_store_has_it(&new)?;
        assert_eq!(records(&new, "scans")?.len(), expected.len() + 10);
        assert!(hawser(&new, "restore scans --as again").is_err(), "two topics have that name");
        hawser(&new, &format!("restore {folder} --as again"))?;
        assert_eq!(records(&new, "again")?, expected);

        hawser(&new, "topic delete scans")?;
        hawser(&new, &format!("restore {folder} --as twin"))?;
        assert_eq!(records(&new, "twin")?, expected);
        new.finish()
    })
}
