//! Two disks are lost, and the last replica has a corrupt batch. An operator does what `hawser
//! status` says, and then every stock client reads the committed records that survive, and no
//! others.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, bail, ensure};
use hawser_clients::{Client, PATIENCE, Subject};
use hawser_harness::{Cluster, retry_for, wait_for};

const SURVIVOR: u32 = 3;
const OTHERS: [u32; 2] = [1, 2];
const SCRIPT: &str = "begin committed-1 commit begin aborted-1 abort begin committed-2 flush \
                      with-2 commit begin aborted-2 abort begin committed-3 commit";
const READERS: [Client; 7] = [
    Client::Java,
    Client::Kcat,
    Client::ConfluentKafka,
    Client::FranzGo,
    Client::Sarama,
    Client::KafkaPython,
    Client::KafkaJs,
];

/// Where the batches are when one of them is corrupted.
#[derive(Clone, Copy)]
enum Place {
    Segment,
    Journal,
}

#[test]
fn a_corrupt_batch_found_at_a_restart_costs_only_its_transaction() -> Result<()> {
    let surviving = ["committed-1", "committed-3"];
    corrupt_the_last_replica(b"committed-2", true, &surviving)
}

#[test]
fn a_corrupt_batch_found_by_the_leader_costs_only_itself() -> Result<()> {
    let surviving = ["committed-1", "committed-2", "with-2", "committed-3"];
    corrupt_the_last_replica(b"aborted-2", false, &surviving)
}

#[test]
fn corrupt_abort_markers_expose_nothing() -> Result<()> {
    // The record's key, which is version 0 and type 0, and the length of its value.
    let abort_marker = [8, 0, 0, 0, 0, 12];
    corrupt_the_last_replica(
        &abort_marker,
        true,
        &["committed-1", "committed-2", "with-2", "committed-3"],
    )
}

#[test]
fn a_transaction_whose_marker_the_last_replica_missed_neither_hangs_nor_is_exposed() -> Result<()> {
    let mut subject = start(2, Place::Journal)?;
    let mut producer = Client::Java.producer(&subject, "scans", &["none", "truck"])?;
    producer.write("begin\ncommitted-1\ncommit\nbegin\naborted-1\n")?;
    wait_for("its receipt", PATIENCE, || producer.output().contains("aborted-1").then_some(()))?;
    subject.kill(SURVIVOR)?;
    producer.write("abort\nbegin\nlost\ncommit\n")?;
    producer.finish()?;

    let nodes = cluster(&mut subject);
    nodes.kill_together(&OTHERS)?;
    // The coordinator's log is on the other disks, so it knows that the transaction is over.
    for broker in OTHERS {
        let first_disk = places_of(&nodes.node(broker).disks[0], "journal", b"committed-1")?;
        nodes.wipe_disk(broker, usize::from(first_disk.is_empty()))?;
    }
    [1, 2, 3].into_iter().try_for_each(|broker| nodes.restart(broker))?;
    retry_for(PATIENCE, || do_as_the_status_says(nodes))?;
    let mut producer = Client::Java.producer(&subject, "scans", &["none", "truck"])?;
    producer.write("begin\ncommitted-3\ncommit\n")?;
    producer.finish()?;

    read_with(&subject, &[Client::Java, Client::Kcat], "after", &["committed-1", "committed-3"])?;
    subject.finish()
}

fn start(disks: u16, place: Place) -> Result<Subject> {
    let shape = Cluster::builder().disks(disks).set("broker.coordinator.partitions", 1);
    let shape = match place {
        Place::Segment => {
            shape.set("storage.journal_file_age", "1s").set("storage.sort_delay", "0s")
        }
        Place::Journal => shape.set("storage.sort_delay", "1h"),
    };
    let cluster = shape.set("broker.tail_bytes", 1).start()?;
    hawser(&cluster, "topic create scans --partitions=1")?;
    Ok(Subject::Hawser(Box::new(cluster)))
}

fn corrupt_the_last_replica(text: &[u8], restarts: bool, surviving: &[&str]) -> Result<()> {
    let mut places = [Place::Segment, Place::Journal].into_iter();
    places.try_for_each(|place| corrupt_in(place, text, restarts, surviving))
}

fn corrupt_in(place: Place, text: &[u8], restarts: bool, surviving: &[&str]) -> Result<()> {
    let mut subject = start(1, place)?;
    let mut producer = Client::ConfluentKafka.producer(&subject, "scans", &["none", "truck"])?;
    producer.write(&(SCRIPT.replace(' ', "\n") + "\n"))?;
    producer.finish()?;

    let nodes = cluster(&mut subject);
    retry_for(PATIENCE, || ensure_in(nodes, place, b"committed-3"))?;
    nodes.kill_together(&OTHERS)?;
    OTHERS.iter().try_for_each(|&broker| nodes.wipe(broker))?;
    if restarts {
        nodes.terminate(SURVIVOR)?;
    }
    corrupt_each(nodes, text)?;
    for broker in [SURVIVOR].into_iter().filter(|_| restarts).chain(OTHERS) {
        nodes.restart(broker)?;
    }
    retry_for(PATIENCE, || do_as_the_status_says(nodes))?;
    read_with(&subject, &READERS, "before", surviving)?;

    for broker in [1, 2, 3] {
        let nodes = cluster(&mut subject);
        nodes.terminate(broker)?;
        nodes.restart(broker)?;
        hawser(nodes, "status --wait=1m")?;
    }
    read_with(&subject, &[Client::Kcat], "after", surviving)?;
    retry_for(PATIENCE, || hawser(cluster(&mut subject), "verify"))?;
    subject.finish()
}

fn cluster(subject: &mut Subject) -> &mut Cluster {
    let Subject::Hawser(cluster) = subject else { unreachable!("Kafka has no such command") };
    cluster
}

fn hawser(cluster: &Cluster, line: &str) -> Result<String> {
    let line = format!("{line} --bootstrap={}", cluster.bootstrap());
    cluster.hawser(&line.split(' ').collect::<Vec<_>>())
}

fn ensure_in(cluster: &Cluster, place: Place, text: &[u8]) -> Result<()> {
    let kind = match place {
        Place::Segment => "segment",
        Place::Journal => "journal",
    };
    let found = places_of(&cluster.node(SURVIVOR).disks[0], kind, text)?;
    ensure!(!found.is_empty(), "it is in no {kind} yet");
    Ok(())
}

/// The batch may be in the journal as well, from which a restart would restore it.
fn corrupt_each(cluster: &Cluster, text: &[u8]) -> Result<()> {
    for kind in ["segment", "journal"] {
        for (file, position) in places_of(&cluster.node(SURVIVOR).disks[0], kind, text)? {
            // One flipped bit would be corrected.
            file.write_all_at(&[text[0] ^ 0b11], position)?;
            file.sync_all()?;
        }
    }
    Ok(())
}

fn places_of(disk: &Path, kind: &str, text: &[u8]) -> Result<Vec<(File, u64)>> {
    let mut places = Vec::new();
    for entry in fs::read_dir(disk)? {
        let path = entry?.path();
        let bytes = if path.extension() == Some(kind.as_ref()) { fs::read(&path)? } else { vec![] };
        for (position, _) in (0..).zip(bytes.windows(text.len())).filter(|(_, it)| *it == text) {
            places.push((File::options().write(true).open(&path)?, position));
        }
    }
    Ok(places)
}

/// Succeeds once the cluster is healthy.
fn do_as_the_status_says(cluster: &Cluster) -> Result<()> {
    let mut status = Command::new(hawser_harness::binary()?);
    let status = status.args(["status", "--bootstrap", cluster.bootstrap()]).output()?;
    let text = String::from_utf8(status.stdout)?;
    // This operator commits no transaction that is in doubt, so no committed one may be.
    let mut commands = text.split('`').filter_map(|it| it.strip_prefix("hawser "));
    if let Some(command) = commands.find(|it| !it.starts_with("transaction commit")) {
        let said = hawser(cluster, command).or_else(|refusal| {
            // An unclean election first shows its loss.
            ensure!(refusal.to_string().contains("add --accept-loss to go ahead"), refusal);
            hawser(cluster, &format!("{command} --accept-loss"))
        });
        println!("{text}{}", said?);
    }
    if !status.status.success() {
        bail!("{text}");
    }
    Ok(())
}

fn read_with(subject: &Subject, clients: &[Client], when: &str, due: &[&str]) -> Result<()> {
    for client in clients {
        let reader = client.consumer(subject, "scans", &format!("{client:?}-{when}"), "eager")?;
        let has_ended = || reader.output().contains("committed-3").then_some(());
        wait_for(&format!("{client:?} to read to the end"), PATIENCE, has_ended)?;
        let output = reader.finish()?;
        let read: Vec<_> = output.lines().filter_map(|line| line.split(' ').nth(2)).collect();
        assert_eq!(read, due, "as read by {client:?}");
    }
    Ok(())
}
