//! Each stock share consumer, with its defaults, works through the deaths of a leader and of the coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_protocol::kafka::messages::MetadataRequest;
use hawser_stock as stock;

use super::{GROUP_RESOURCE, TOPIC_RESOURCE, configure, wait_until_drained};

const GROUP: &str = "depot:night shift";
const DELIVERY_LIMIT: usize = 5;
const JOBS_A_ROUND: usize = 3000;

/// A worker rejects a bad job, releases a flaky one once and a poisonous one always, and accepts the others.
fn jobs(round: usize) -> Vec<String> {
    let kind = |number| match number % 100 {
        17 => "bad",
        41 => "poison",
        3 | 58 => "flaky",
        _ => "good",
    };
    (0..JOBS_A_ROUND).map(|number| format!("{}-{round}-{number}", kind(number))).collect()
}

/// The delivery counts with which each job has come, in all the workers.
fn deliveries(workers: &mut [Program]) -> Result<BTreeMap<String, Vec<usize>>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for worker in workers {
        worker.ensure_running()?;
        for line in worker.output().lines() {
            let [_, _, count, job] = line.split(' ').collect::<Vec<_>>()[..] else {
                anyhow::bail!("{line}")
            };
            all.entry(job.to_owned()).or_default().push(count.parse()?);
        }
    }
    all.values_mut().for_each(|it| it.sort());
    Ok(all)
}

fn leader_epochs(admin: &Admin) -> Result<BTreeMap<i32, i32>> {
    let topics = admin.connect(1)?.call(12, &MetadataRequest::default().with_topics(None))?.topics;
    let jobs = topics.into_iter().filter(|it| it.name == Some(name("jobs")));
    Ok(jobs.flat_map(|it| it.partitions).map(|it| (it.partition_index, it.leader_epoch)).collect())
}

fn works_through_failures(worker: impl Fn() -> Result<Command>) -> Result<()> {
    let mut cluster = Subject::start_with_share_groups(3)?;
    let admin = cluster.admin();
    admin.create_topic("dlq.jobs", 1)?;
    configure(
        &admin,
        (TOPIC_RESOURCE, "dlq.jobs"),
        &[("errors.deadletterqueue.group.enable", "true")],
    )?;
    let configs = [
        ("share.auto.offset.reset", "earliest"),
        ("errors.deadletterqueue.topic.name", "dlq.jobs"),
        ("errors.deadletterqueue.copy.record.enable", "true"),
    ];
    configure(&admin, (GROUP_RESOURCE, GROUP), &configs)?;
    admin.create_topic("jobs", 3)?;
    let start = || Program::start(worker()?.args([&cluster.bootstrap(), "jobs", GROUP]));
    let mut workers = [start()?, start()?];

    let (mut finished, first_epochs) = (BTreeMap::new(), leader_epochs(&admin)?);
    for round in 0..3 {
        let victim =
            [None, Some(admin.leader("jobs", 0)?), Some(admin.group_coordinator(GROUP)?)][round];
        let mut producer = Client::FranzGo.producer(&cluster, "jobs", &["lz4"])?;
        let jobs = jobs(round);
        let (early, late) = jobs.split_at(JOBS_A_ROUND / 2);
        producer.write(&(early.join("\n") + "\n"))?;
        retry(|| {
            deliveries(&mut workers)?.get(&early[0]).map(drop).context("the round has not begun")
        })?;
        victim.map(|it| cluster.kill(it)).transpose()?;
        producer.write(&(late.join("\n") + "\n"))?;
        producer.finish()?;
        wait_until_drained(&admin, GROUP)?;

        let seen = deliveries(&mut workers)?;
        let is_undisturbed = victim.is_none() && leader_epochs(&admin)? == first_epochs;
        for job in &jobs {
            let counts = seen.get(job).with_context(|| format!("{job} was never delivered"))?;
            let attempts = match job.split('-').next() {
                Some("poison") => DELIVERY_LIMIT,
                Some("flaky") => 2,
                _ => 1,
            };
            // A failover repeats counts, and a client may drop what it has fetched and not yet handed over.
            let is_sound = match is_undisturbed {
                true => counts.iter().copied().eq(1..=attempts),
                false => (attempts.min(2)..=DELIVERY_LIMIT).contains(&counts[counts.len() - 1]),
            };
            ensure!(is_sound, "{job} came with the counts {counts:?}");
        }
        for (job, counts) in &finished {
            ensure!(seen[job] == *counts, "{job} came again, after it had been finished");
        }
        victim.map(|it| cluster.restart(it)).transpose()?;
        ["jobs", "dlq.jobs", "__consumer_offsets"]
            .into_iter()
            .try_for_each(|it| admin.wait_until_in_sync(it))?;
        finished = deliveries(&mut workers)?;
    }

    let mut letters = BTreeSet::new();
    for batch in admin.batches("dlq.jobs")? {
        for record in batch.records()?.iter() {
            ensure!(
                record.headers().contains(&(b"__dlq.errors.group", Some(GROUP.as_bytes()))),
                "{record:?}"
            );
            letters.insert(String::from_utf8(record.value.context("it is no copy")?.to_vec())?);
        }
    }
    let failed =
        finished.into_keys().filter(|it| it.starts_with("bad") || it.starts_with("poison"));
    assert_eq!(letters, failed.collect());
    workers.into_iter().try_for_each(|it| it.finish().map(drop))?;
    cluster.finish()
}

fn in_java(kind: &str) -> Result<Command> {
    let mut java = stock::java_worker()?;
    java.args(["-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "Worker", kind]);
    Ok(java)
}

#[test]
fn java() -> Result<()> {
    works_through_failures(|| in_java("java"))
}

#[test]
fn spring() -> Result<()> {
    works_through_failures(|| in_java("spring"))
}

#[test]
fn franz_go() -> Result<()> {
    works_through_failures(|| Ok(Command::new(stock::go_worker()?)))
}

#[test]
fn confluent_kafka() -> Result<()> {
    works_through_failures(|| {
        let mut python = Command::new("python3");
        python
            .env("PYTHONPATH", stock::python_path()?)
            .arg(stock::sources("share").join("worker.py"));
        Ok(python)
    })
}
