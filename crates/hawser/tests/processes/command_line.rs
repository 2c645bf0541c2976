//! The everyday commands: `topic`, `produce`, `consume`, `group`, `quota` and `disk dump`.

use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_harness::{Cluster, run, wait_until};
use serde_json::{Value, json};

use crate::shell::{ask, command, feed, numbers, say};
use crate::{client, complaint_of, contents, hawser, one_broker};

#[test]
fn what_is_produced_is_consumed_from_any_position_in_any_form() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans")?;
    feed(&mut command(&cluster, "produce scans -z zstd"), numbers(0..10))?;
    assert_eq!(say(&cluster, "consume scans --until end")?, numbers(0..10));
    assert_eq!(say(&cluster, "consume scans --from -3 --until -1")?, numbers(7..9));
    assert_eq!(say(&cluster, "consume scans --from 4 -n 2 --format %p:%o=%v")?, "0:4=4\n0:5=5\n");
    assert_eq!(say(&cluster, "consume scans --from 1d -n 1")?, "0\n");

    let mut produce = command(&cluster, "produce scans -s = -H depot=east");
    feed(&mut produce, b"truck=\xff\nvan\n")?;
    let binary = ask(&cluster, "consume scans --from 10 -n 1")?;
    assert_eq!((&binary["key"], &binary["value"]), (&json!("truck"), &json!({"base64": "/w=="})));
    assert_eq!(binary["headers"], json!([["depot", "east"]]));
    assert_eq!(ask(&cluster, "consume scans --from 11 -n 1")?["value"], Value::Null);
    assert_eq!(ask(&cluster, "topic describe scans")?[0]["end"], 12);

    let complaint = complaint_of(&mut command(&cluster, "consume scnas"));
    assert!(complaint.contains("there is no topic 'scnas'"), "{complaint}");
    say(&cluster, "topic settings scans --set max.message.bytes=100")?;
    let complaint = feed(&mut produce, [b'x'; 200]).unwrap_err().to_string();
    assert!(complaint.contains("MessageTooLarge"), "{complaint}");
    cluster.finish()
}

#[test]
fn an_open_transaction_changes_no_offset_that_was_asked_for() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..5))?;
    client::leave_a_transaction_open(cluster.bootstrap(), "5")?;
    feed(&mut command(&cluster, "produce scans"), numbers(6..10))?;

    for (position, offset) in [("7", 7), ("end", 10)] {
        let moved = ask(&cluster, &format!("group reset billing -t scans --to {position}"))?;
        assert_eq!(moved[0]["to"], offset);
    }
    assert_eq!(say(&cluster, "consume scans --from 7 --until 7")?, "");
    let output = command(&cluster, "consume scans --until end").output()?;
    assert_eq!(String::from_utf8(output.stdout)?, numbers(0..5));
    assert!(String::from_utf8(output.stderr)?.contains("open transaction at offset 5"));
    cluster.finish()
}

#[test]
fn a_file_from_windows_gives_the_same_records() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans")?;
    feed(&mut command(&cluster, "produce scans"), "\u{feff}a\r\nb\rc\r\n\r\n\u{feff}d")?;
    assert_eq!(say(&cluster, "consume scans --until end")?, "a\nb\rc\n\n\u{feff}d\n");
    cluster.finish()
}

#[test]
fn a_closed_output_ends_a_command_quietly_and_a_closed_socket_does_not() -> Result<()> {
    const LINES: u32 = 50_000;
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans")?;
    let mut producer = command(&cluster, "produce scans").stdin(Stdio::piped()).spawn()?;
    let mut input = producer.stdin.take().unwrap();
    // This is more than a pipe holds, so the producer is at work when it returns.
    input.write_all(numbers(0..LINES).as_bytes())?;
    // The kernel sends this when TLS writes to a connection that the broker has reset.
    run(Command::new("sh").args(["-c", &format!("kill -PIPE {}", producer.id())]))?;
    drop(input);
    assert!(producer.wait()?.success());

    let (reader, writer) = std::io::pipe()?;
    drop(reader);
    let ended = command(&cluster, "consume scans").stdout(writer).output()?;
    assert_eq!((ended.status.signal(), &ended.stderr[..]), (Some(13), &[][..]));
    cluster.finish()
}

#[test]
fn lines_land_once_and_in_order_although_the_leader_dies() -> Result<()> {
    const HALF: u32 = 100_000;
    let cluster = Cluster::builder().controllers(1).start()?;
    say(&cluster, "topic create scans")?;
    let mut consume = command(&cluster, &format!("consume scans -n {}", 2 * HALF));
    let consumer = std::thread::spawn(move || run(&mut consume));
    let mut producer = command(&cluster, "produce scans").stdin(Stdio::piped()).spawn()?;
    let mut input = producer.stdin.take().unwrap();

    // This is far more than a pipe holds, so the producer is at work when it returns.
    input.write_all(numbers(0..HALF).as_bytes())?;
    cluster.kill(client::leader(cluster.bootstrap())?)?;
    input.write_all(numbers(HALF..2 * HALF).as_bytes())?;
    drop(input);

    assert!(producer.wait()?.success());
    assert!(consumer.join().unwrap()? == numbers(0..2 * HALF));
    // An answer may be slow in coming, but the first must be right.
    let mut end = None;
    wait_until("the end to be known", || {
        end = ask(&cluster, "topic describe scans").ok().and_then(|it| it[0]["end"].as_u64());
        end.is_some()
    })?;
    assert_eq!(end, Some(2 * u64::from(HALF)));
    wait_until("the status to be degraded", || {
        command(&cluster, "status").output().is_ok_and(|it| it.status.code() == Some(2))
    })?;
    cluster.finish()
}

#[test]
fn keys_and_headers_mean_the_same_to_librdkafka() -> Result<()> {
    let cluster = one_broker().start()?;
    let lines: String = (0..50).map(|truck| format!("truck-{truck}=scan\n")).collect();
    say(&cluster, "topic create ours -p 7")?;
    say(&cluster, "topic create theirs -p 5")?;
    say(&cluster, "topic grow theirs -p 7")?;
    let kcat = |words: &str| -> Result<Command> {
        let mut kcat = hawser_stock::kcat()?;
        kcat.args(["-b", cluster.bootstrap()]).args(words.split(' '));
        Ok(kcat)
    };
    feed(&mut command(&cluster, "produce ours -s = -H depot=east"), &lines)?;
    feed(&mut kcat("-P -t theirs -K = -H depot=east -X partitioner=murmur2")?, &lines)?;

    let sorted =
        |text: String| text.lines().map(String::from).collect::<std::collections::BTreeSet<_>>();
    let ours = sorted(run(&mut kcat("-C -t ours -e -f %p,%k,%s,%h\\n")?)?);
    assert_eq!(ours.len(), 50);
    assert_eq!(ours, sorted(say(&cluster, "consume theirs --until end --format %p,%k,%v,%h")?));
    cluster.finish()
}

#[test]
fn a_group_shows_its_lag_and_is_rewound_only_while_it_is_empty() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    assert_eq!(say(&cluster, "consume scans -g billing -n 4")?, numbers(0..4));
    let listed = json!([{"group": "billing", "state": "Empty", "members": 0, "lag": 6}]);
    assert_eq!(ask(&cluster, "group list")?, listed);

    say(&cluster, "group reset billing --to start --plan")?;
    assert_eq!(say(&cluster, "consume scans -g billing -n 1")?, "4\n");
    say(&cluster, "group reset billing --to -2")?;
    assert_eq!(say(&cluster, "consume scans -g billing --until end")?, numbers(8..10));

    let mut kcat = hawser_stock::kcat()?;
    let mut member =
        kcat.args(["-b", cluster.bootstrap(), "-q", "-G", "billing", "scans"]).spawn()?;
    let joined = wait_until("a member to be given the partition", || {
        let described = ask(&cluster, "group describe billing").unwrap_or_default();
        described["members"][0]["partitions"] == json!({"scans": [0]})
    });
    let refusal = say(&cluster, "group reset billing --to start");
    member.kill()?;
    member.wait()?;
    joined?;
    assert!(refusal.unwrap_err().to_string().contains("stop them first"));

    say(&cluster, "group reset audit --to end --topic scans")?;
    say(&cluster, "group delete audit")?;
    assert!(complaint_of(&mut command(&cluster, "group describe audit")).contains("no group"));
    cluster.finish()
}

#[test]
fn a_quota_outlasts_a_restart_and_holds_from_the_first_request() -> Result<()> {
    let mut cluster = one_broker().start()?;
    say(&cluster, "topic create scans")?;
    say(&cluster, "quota set --for-user * producer_byte_rate=500000")?;
    assert!(complaint_of(&mut command(&cluster, "quota set --for-user * cpu=1")).contains("cpu"));
    cluster.down()?;
    cluster.up()?;

    let began = Instant::now();
    feed(&mut command(&cluster, "produce scans"), ("x".repeat(999) + "\n").repeat(1500))?;
    assert!(began.elapsed() > Duration::from_secs(1));
    assert_eq!(ask(&cluster, "quota unset --for-user *")?, json!([]));
    cluster.finish()
}

/// Corrupts the record that has this value.
pub fn spoil(disk: &std::path::Path, value: &[u8]) -> Result<()> {
    for (path, bytes) in contents(disk) {
        let at = bytes.windows(value.len()).position(|window| window == value);
        if let Some(at) = at {
            let file = std::fs::File::options().write(true).open(path)?;
            std::os::unix::fs::FileExt::write_all_at(&file, b"R", at as u64)?;
        }
    }
    Ok(())
}

#[test]
fn a_dump_reads_a_crashed_disk_without_changing_it_and_skips_a_corrupt_batch() -> Result<()> {
    let cluster = one_broker().disks(1).start()?;
    let disk = &cluster.node(1).disks[0];
    let dump = |options: &[&str]| hawser().args(["disk", "dump"]).arg(disk).args(options).output();
    say(&cluster, "topic create scans")?;
    for line in ["first\n", "second\n", "last\n"] {
        feed(&mut command(&cluster, "produce scans"), line)?;
    }
    assert!(String::from_utf8(dump(&[])?.stderr)?.contains("in use"));
    cluster.kill(1)?;

    let before = contents(disk);
    let summary: Value = serde_json::from_slice(&dump(&["--check", "--json"])?.stdout)?;
    assert_eq!(
        (&summary["closed_cleanly"], &summary["replicas"][0]["log_end_offset"]),
        (&json!(false), &json!(3))
    );
    let records = ["--replica", &summary["replicas"][0]["replica_id"].to_string(), "--records=%v"];
    assert_eq!(dump(&records)?.stdout, b"first\nsecond\nlast\n");
    assert!(contents(disk) == before);

    spoil(disk, b"second")?;
    assert_eq!(dump(&["--check"])?.status.code(), Some(2));
    assert_eq!(dump(&records)?.stdout, b"first\nlast\n");

    for name in ["a.checkpoint", "b.checkpoint"] {
        std::fs::write(disk.join(name), "")?;
    }
    assert_eq!(dump(&records)?.stdout, b"first\nlast\n");
    cluster.finish()
}

#[test]
fn verify_accepts_a_replica_that_had_yet_to_compact_when_compaction_was_turned_off() -> Result<()> {
    let mut cluster = Cluster::builder().controllers(1).start()?;
    let compact = "--set cleanup.policy=compact --set min.cleanable.dirty.ratio=0";
    say(&cluster, &format!("topic create places {compact}"))?;
    feed(&mut command(&cluster, "produce places --key truck"), numbers(0..10))?;
    cluster.kill(3)?;

    say(&cluster, "topic settings places --set segment.ms=100")?;
    let contents = || say(&cluster, "consume places --until end --format %v");
    wait_until("compaction", || contents().is_ok_and(|found| found == "9\n"))?;
    say(&cluster, "topic settings places --set cleanup.policy=delete")?;
    cluster.restart(3)?;
    say(&cluster, "status --wait 2m")?;

    say(&cluster, "verify")?;
    cluster.finish()
}

#[test]
fn small_lines_are_produced_to_a_topic_that_takes_only_small_batches() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans --set max.message.bytes=1000")?;

    feed(&mut command(&cluster, "produce scans"), numbers(0..5000))?;

    assert!(say(&cluster, "consume scans --until end")? == numbers(0..5000));
    cluster.finish()
}

#[test]
fn a_list_of_groups_that_may_be_incomplete_says_so() -> Result<()> {
    let builder = Cluster::builder().controllers(1).brokers(2);
    let cluster = builder.set("controller.default_replication_factor", 1).start()?;
    say(&cluster, "topic create scans")?;
    say(&cluster, "group reset billing --to end --topic scans")?;
    say(&cluster, "group list")?;

    cluster.kill(2)?;

    let complaint = complaint_of(&mut command(&cluster, "group list"));
    assert!(complaint.contains("groups may be missing from this list"), "{complaint}");
    cluster.finish()
}

#[test]
fn running_commands_take_up_the_partitions_that_a_topic_gains() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    let printed = cluster.dir().join("printed");
    let mut consume = command(&cluster, "consume scans --format %p");
    let mut consumer = consume.stdout(std::fs::File::create(&printed)?).spawn()?;
    let mut producer = command(&cluster, "produce scans").stdin(Stdio::piped()).spawn()?;
    let mut input = producer.stdin.take().unwrap();
    let mut write_until_printed = |partition| {
        wait_until("a record of the newest partition", || {
            writeln!(input, "scan").is_ok()
                && std::fs::read_to_string(&printed).is_ok_and(|it| it.contains(partition))
        })
    };

    let outcome = write_until_printed('0')
        .and_then(|()| say(&cluster, "topic grow scans --partitions 2"))
        .and_then(|_| write_until_printed('1'));

    for child in [&mut producer, &mut consumer] {
        child.kill()?;
        child.wait()?;
    }
    outcome?;
    cluster.finish()
}
