//! Tiered storage in a folder, with nothing installed.

mod copies;
mod dropped;
mod encrypted;
mod lost_markers;
mod owners;
mod plans;
mod seeded;
mod torn;
mod upgraded;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::client::Connection;
use anyhow::{Context, Result, ensure};
use hawser_harness::{Cluster, PATIENCE, retry_for, run, wait_until};
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use hawser_protocol::kafka::messages::{DeleteRecordsRequest, ListOffsetsRequest, TopicName};

use crate::one_broker;
use crate::shell::{ask, command, feed, numbers, say};

const TIERED: &str = "--set remote.storage.enable=true --set segment.ms=100";
const OFF: &str = "--set remote.storage.enable=false --set remote.log.delete.on.disable=true";
const EARLIEST: i64 = -2;
const EARLIEST_LOCAL: i64 = -4;
pub const LATEST_UPLOADED: i64 = -5;

/// Asks each broker in turn, since only the leader succeeds.
fn at_leader<T>(cluster: &Cluster, ask: impl Fn(&mut Connection) -> Result<T>) -> Result<T> {
    let mut addresses = cluster.bootstrap().split(',').cycle();
    retry_for(PATIENCE, || ask(&mut Connection::to(addresses.next().expect("it has a broker"))?))
}

pub fn list_offset(cluster: &Cluster, topic: &str, which: i64) -> Result<i64> {
    let rows = vec![ListOffsetsPartition::default().with_timestamp(which)];
    let topic = ListOffsetsTopic::default()
        .with_name(TopicName(topic.to_owned().into()))
        .with_partitions(rows);
    let request =
        ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
    at_leader(cluster, |broker| {
        let row = broker.call(&request, 9)?.topics.remove(0).partitions.remove(0);
        ensure!(row.error_code == 0, "error {}", row.error_code);
        Ok(row.offset)
    })
}

fn delete_records(cluster: &Cluster, topic: &str, before: i64) -> Result<()> {
    let rows = vec![DeleteRecordsPartition::default().with_offset(before)];
    let topic = DeleteRecordsTopic::default()
        .with_name(TopicName(topic.to_owned().into()))
        .with_partitions(rows);
    let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(10_000);
    at_leader(cluster, |broker| {
        let error = broker.call(&request, 1)?.topics[0].partitions[0].error_code;
        ensure!(error == 0, "error {error}");
        Ok(())
    })
}

fn objects(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let paths = paths.filter(|it| !it.ends_with("brokers"));
    paths.flat_map(|it| if it.is_dir() { objects(&it) } else { vec![it] }).collect()
}

fn start(store: &Path) -> Result<Cluster> {
    one_broker().set("tiering.url", format!("file://{}", store.display())).start()
}

/// In the order of their offsets, without the spare heads.
fn main_keys(store: &Path) -> Vec<PathBuf> {
    let mut keys = Vec::from_iter(objects(store).into_iter().filter(|it| it.extension().is_none()));
    keys.sort();
    keys
}

fn wait_for_objects(cluster: &Cluster, topic: &str, count: u32) -> Result<()> {
    wait_until("an upload", || {
        ask(cluster, &format!("verify {topic}")).is_ok_and(|it| it["objects"] == count)
    })
}

/// Creates a topic with so many objects. Each has one record: its number, from 1.
fn upload_numbers(cluster: &Cluster, topic: &str, count: u32) -> Result<()> {
    say(cluster, &format!("topic create {topic} --partitions 1 {TIERED}"))?;
    (1..=count).try_for_each(|round| {
        feed(&mut command(cluster, &format!("produce {topic}")), numbers(round..round + 1))?;
        wait_for_objects(cluster, topic, round)
    })
}

fn with_two_objects(store: &Path) -> Result<Cluster> {
    let cluster = start(store)?;
    upload_numbers(&cluster, "scans", 2).map(|()| cluster)
}

/// The folder of a topic of this cluster, or of another.
fn folder_of(cluster: &Cluster, topic: &str, is_own: bool) -> Result<String> {
    let all = ask(cluster, "restore")?;
    let found = all
        .as_array()
        .into_iter()
        .flatten()
        .find(|it| it["name"] == topic && it["is_own"] == is_own);
    Ok(found.and_then(|it| it["folder"].as_str()).context("it is not listed")?.to_owned())
}

/// Stops the cluster once its brokers have signed, and copies its disks.
fn back_up(cluster: &Cluster, to: &Path) -> Result<()> {
    let has_signed =
        |disk: &PathBuf| fs::read(disk.join("object-store")).is_ok_and(|it| !it.is_empty());
    wait_until("the receipts", || cluster.brokers().flat_map(|it| &it.disks).all(has_signed))?;
    cluster.down()?;
    copy(cluster.dir(), to).map(drop)
}

/// The operator's word that no other cluster runs on these disks' originals.
fn declare_alone(cluster: &Cluster) -> Result<()> {
    let mut receipts = objects(cluster.dir()).into_iter().filter(|it| it.ends_with("object-store"));
    Ok(receipts.try_for_each(fs::remove_file)?)
}

#[test]
fn verify_names_a_damaged_or_missing_object_and_a_deleted_topic_leaves_none() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let store = scratch.path().join("history");
    let cluster = with_two_objects(&store)?;
    let oldest = objects(&store).into_iter().min().expect("there are two");
    let intact = fs::read(&oldest)?;
    let (cut, flipped) = (&intact[..intact.len() - 1], !intact[intact.len() - 1]);
    for (bytes, finding) in [
        (Some([cut, &[flipped]].concat()), "checksum"),
        (Some(cut.to_vec()), "cut short"),
        (None, "missing"),
    ] {
        bytes.map_or_else(|| fs::remove_file(&oldest), |it| fs::write(&oldest, it))?;
        let output = command(&cluster, "verify").output()?;
        let (said, key) = (String::from_utf8(output.stdout)?, oldest.strip_prefix(&store)?);
        assert_eq!(output.status.code(), Some(2));
        assert!(said.contains(finding) && said.contains(&*key.to_string_lossy()), "{said}");
    }

    say(&cluster, "topic delete scans")?;
    wait_until("the objects to go", || objects(&store).is_empty())?;
    cluster.finish()
}

#[test]
fn a_restore_waits_at_a_lost_object_through_a_crash_until_the_loss_is_accepted() -> Result<()> {
    let (store, said) = (tempfile::tempdir()?, tempfile::NamedTempFile::new()?);
    with_two_objects(store.path())?.finish()?;
    fs::remove_file(objects(store.path()).into_iter().min().expect("there are two"))?;

    let mut cluster = start(store.path())?;
    let mut restore = command(&cluster, "restore scans").stderr(said.reopen()?).spawn()?;
    let advice = wait_until("advice", || {
        fs::read_to_string(&said).is_ok_and(|it| it.contains("--accept-loss"))
    });
    restore.kill().and_then(|()| restore.wait())?;
    advice?;
    assert!(feed(&mut command(&cluster, "produce scans"), "early\n").is_err());
    cluster.kill(1)?;
    cluster.restart(1)?;

    assert!(say(&cluster, "restore scans --as other --set local.retention.ms=soon").is_err());
    let output = command(&cluster, "restore scans --accept-loss").output()?;
    let said = String::from_utf8(output.stderr)?;
    assert!(output.status.success() && said.contains("offsets 0 to 1 of partition 0"), "{said}");
    assert_eq!(say(&cluster, "consume scans --until end --format %o=%v")?.trim(), "1=2");
    assert!(!say(&cluster, "topic list")?.contains("other"));
    cluster.finish()
}

#[test]
fn a_restore_does_not_leave_out_a_damaged_newest_object_unasked() -> Result<()> {
    let store = tempfile::tempdir()?;
    with_two_objects(store.path())?.finish()?;
    let whole =
        objects(store.path()).into_iter().filter(|it| it.extension() != Some("head".as_ref()));
    fs::write(whole.max().expect("there are two"), "damaged")?;
    let cluster = start(store.path())?;

    let complaint = crate::complaint_of(&mut command(&cluster, "restore scans"));

    assert!(complaint.contains("offsets 1 to 2 of partition 0"), "{complaint}");
    say(&cluster, "restore scans --accept-loss")?;
    assert_eq!(say(&cluster, "consume scans --until end --format %o=%v")?.trim(), "0=1");
    cluster.finish()
}

#[test]
fn nothing_is_uploaded_to_a_folder_that_is_not_shared_or_not_mounted() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let [shared, private, away] = ["shared", "private", "away"].map(|it| scratch.path().join(it));
    let url = |folder: &Path| format!("file://{}", folder.display());
    let mut cluster = Cluster::builder().controllers(1).set("tiering.url", url(&shared)).start()?;
    let refusals = |cluster: &Cluster| -> usize {
        cluster.brokers().map(|it| it.log_text().matches("no sign of these brokers").count()).sum()
    };
    wait_until("each broker's sign", || main_keys(&shared.join("brokers")).len() == 3)?;
    fs::rename(&shared, &away).and_then(|()| fs::create_dir(&shared))?;
    fs::create_dir(&private)?;
    cluster.terminate(1)?;
    cluster.spawn_with(1, |it| _ = it.arg(format!("--set=tiering.url={}", url(&private))))?;
    cluster.wait_until_ready(1)?;

    say(
        &cluster,
        "topic create scans -p 6 --set remote.storage.enable=true --set local.retention.ms=1",
    )?;
    for partition in 0..6 {
        feed(&mut command(&cluster, &format!("produce scans --partition {partition}")), "1\n")?;
    }
    wait_until("every broker to refuse", || refusals(&cluster) >= 3)?;
    assert!(objects(&shared).is_empty() && objects(&private).is_empty());

    // Like a mount, this covers any sign that was under way when the store went.
    fs::remove_dir_all(&shared).and_then(|()| fs::rename(&away, &shared))?;
    cluster.terminate(1)?;
    cluster.restart(1)?;
    wait_until("the uploads", || ask(&cluster, "verify scans").is_ok_and(|it| it["objects"] == 6))?;
    cluster.finish()
}

#[test]
fn nothing_is_uploaded_by_a_cluster_that_has_started_on_a_bare_mount_point() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let [store, away] = ["store", "away"].map(|it| scratch.path().join(it));
    waits_for_its_mount(with_two_objects(&store)?, &store, &away)
}

fn waits_for_its_mount(mut cluster: Cluster, store: &Path, away: &Path) -> Result<()> {
    cluster.down()?;
    fs::rename(store, away)?;
    cluster.up()?;

    say(&cluster, "topic create bills -p 1 --set remote.storage.enable=true --set segment.ms=100")?;
    feed(&mut command(&cluster, "produce bills"), "1\n")?;
    let overdue = || cluster.node(1).metrics().ok()?.sum("hawser_tier_upload_overdue_seconds");
    wait_until("the upload to be overdue", || overdue() >= Some(3.0))?;
    assert!(objects(store).is_empty());

    fs::remove_dir_all(store).and_then(|()| fs::rename(away, store))?;
    wait_until("the upload", || ask(&cluster, "verify bills").is_ok_and(|it| it["objects"] == 1))?;
    cluster.finish()
}

#[test]
fn nor_is_a_clusters_very_first_object() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let [store, away] = ["store", "away"].map(|it| scratch.path().join(it));
    let cluster = start(&store)?;
    let has_receipt =
        |it: &PathBuf| it.ends_with("object-store") && fs::read(it).is_ok_and(|it| !it.is_empty());
    wait_until("the broker's sign", || objects(cluster.dir()).iter().any(has_receipt))?;
    waits_for_its_mount(cluster, &store, &away)
}

#[test]
fn a_restored_topic_has_the_last_configs_but_expires_nothing_by_them() -> Result<()> {
    let store = tempfile::tempdir()?;
    let old = with_two_objects(store.path())?;
    say(&old, "topic settings scans --set max.message.bytes=7777 --set retention.ms=3600000")?;
    wait_until("the new configs", || whole_objects(store.path()) == 3)?;
    old.finish()?;

    let new = start(store.path())?;
    say(&new, "restore scans")?;
    let folder = folder_of(&new, "scans", false)?;
    say(&new, &format!("restore {folder} --as brief --set retention.ms=7200000"))?;
    let has = |topic: &str, config: [&str; 2]| {
        let settings = say(&new, &format!("topic settings {topic}")).expect("it exists");
        assert!(settings.lines().any(|it| it.split_whitespace().take(2).eq(config)), "{settings}");
    };
    has("scans", ["max.message.bytes", "7777"]);
    has("scans", ["retention.ms", "-1"]);
    has("scans", ["local.retention.ms", "3600000"]);
    has("brief", ["retention.ms", "7200000"]);
    new.finish()
}

/// A folder has a file under another name while it is being written.
fn whole_objects(store: &Path) -> usize {
    objects(store).iter().filter(|it| !it.to_string_lossy().contains('#')).count() / 2
}

#[test]
fn a_restore_takes_the_configs_and_partitions_of_the_chosen_history() -> Result<()> {
    let (store, image) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut old = with_two_objects(store.path())?;
    old.down()?;
    copy(old.dir(), image.path())?;
    old.up()?;
    feed(&mut command(&old, "produce scans"), "longer\nbut\nabandoned\n")?;
    wait_until("the upload", || whole_objects(store.path()) >= 3)?;
    old.down()?;
    let before = whole_objects(store.path());
    old.wipe(1)?;
    copy(image.path(), old.dir())?;
    old.up()?;
    feed(&mut command(&old, "produce scans"), "kept\n")?;
    wait_until("the upload", || whole_objects(store.path()) > before)?;
    say(&old, "topic grow scans --partitions 3")?;
    say(&old, "topic settings scans --set max.message.bytes=2345")?;
    wait_until("both copies of a head with that config", || {
        let whole =
            objects(store.path()).into_iter().filter(|it| !it.to_string_lossy().contains('#'));
        let has_it = |it: &Vec<u8>| String::from_utf8_lossy(it).contains("max.message.bytes");
        whole.flat_map(fs::read).filter(has_it).count() >= 2
    })?;
    old.down()?;

    let new = start(store.path())?;
    say(&new, "restore scans --history newest")?;

    assert_eq!(say(&new, "consume scans --until end")?, "1\n2\nkept\n");
    assert!(say(&new, "topic settings scans")?.contains("2345"));
    feed(&mut command(&new, "produce scans --partition 2"), "3\n")?;
    new.finish()
}

fn copy(from: &Path, to: &Path) -> Result<String> {
    run(Command::new("cp").arg("-aT").args([from, to]))
}

#[test]
fn a_restore_leaves_the_choice_between_two_histories_to_the_operator() -> Result<()> {
    let (store, image) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut old = with_two_objects(store.path())?;
    old.down()?;
    copy(old.dir(), image.path())?;
    for (count, value) in [(3, "abandoned\n"), (4, "kept\n")] {
        old.wipe(1)?;
        copy(image.path(), old.dir())?;
        old.up()?;
        feed(&mut command(&old, "produce scans"), value)?;
        wait_until("the upload", || whole_objects(store.path()) == count)?;
        old.down()?;
    }

    let new = start(store.path())?;
    let complaint = crate::complaint_of(&mut command(&new, "restore scans"));
    let rows = complaint.lines().skip_while(|it| !it.starts_with("ID")).skip(1);
    assert!(say(&new, "restore scans --history 0123").is_err());
    let mut restored = Vec::new();
    for id in rows.filter_map(|it| it.split_whitespace().next()).chain(["newest"]) {
        say(&new, &format!("restore scans --as {id} --history {id}"))?;
        restored.push(say(&new, &format!("consume {id} --until end"))?);
    }
    restored[..3].sort();
    assert_eq!(
        restored,
        ["1\n2\n", "1\n2\nabandoned\n", "1\n2\nkept\n", "1\n2\nkept\n"],
        "{complaint}"
    );
    new.finish()
}
