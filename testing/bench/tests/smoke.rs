//! Keeps the benchmark working. It checks every event, and asserts nothing about speed.

use std::path::PathBuf;
use std::process::Command;
use std::{fs, thread};

use anyhow::Result;
use hawser_harness::{Cluster, Ports, run};
use serde_json::Value;

#[test]
fn a_gentle_load_is_measured_checked_and_plotted() -> Result<()> {
    let (cluster, out) = (Cluster::builder().start()?, tempfile::tempdir()?);
    let mut bench = Command::new(env!("CARGO_BIN_EXE_hawser-bench"));
    bench.current_dir(out.path());
    bench.args(["speed", "firehose", "--rate=500", "--seconds=1", "--warm-up=0"]);
    let printed = run(bench.args(["--bootstrap", cluster.bootstrap(), "--out"]).arg(out.path()))?;

    assert!(printed.lines().last().is_some_and(|line| line.starts_with("outside: ")), "{printed}");
    for file in ["firehose.md", "firehose.json", "firehose-by-rate.svg", "firehose-by-second.svg"] {
        assert!(out.path().join(file).exists(), "{file}");
    }
    cluster.finish()
}

#[test]
fn two_generators_share_a_topic_and_their_groups_commit_all_of_it() -> Result<()> {
    let (cluster, ports) = (Cluster::builder().start()?, Ports::reserve(1)?);
    let (bootstrap, meet) = (cluster.bootstrap(), &format!("--meet=127.0.0.1:{}", ports.base()));
    let generate = |place: &str| -> Result<Value> {
        let out = tempfile::tempdir()?;
        let mut bench = Command::new(env!("CARGO_BIN_EXE_hawser-bench"));
        bench.current_dir(out.path()).args(["--out", "."]);
        bench.args(["speed", "standard", "--rate=500", "--seconds=2", "--warm-up=0"]);
        run(bench.args(["--bootstrap", bootstrap, "--generators=2", meet, "--place", place]))?;
        let report: Value = serde_json::from_slice(&fs::read(out.path().join("standard.json"))?)?;
        Ok(report["series"][0]["measurements"][0].clone())
    };
    let (first, second) = thread::scope(|scope| {
        let second = scope.spawn(|| generate("1"));
        (generate("0"), second.join().unwrap())
    });

    let (first, second) = (first?, second?);
    assert_eq!(first, second);
    let offered = first["offered_per_second"].as_f64().unwrap();
    assert!((400.0..600.0).contains(&offered), "together they offered {offered} a second");
    let groups = cluster.hawser(&["group", "list", "--json", "--bootstrap", bootstrap])?;
    let groups: Vec<Value> = serde_json::from_str(&groups)?;
    let is_done = |group: &&Value| group["members"] == 2 && group["lag"] == 0;
    assert_eq!(groups.iter().filter(is_done).count(), 2, "{groups:?}");
    cluster.finish()
}

#[test]
fn stubs_store_three_copies_and_hand_every_acknowledged_event_to_the_readers() -> Result<()> {
    let (ports, out) = (Ports::reserve(3)?, tempfile::tempdir()?);
    let brokers = [0, 1, 2].map(|nth| format!("127.0.0.1:{}", ports.base() + nth)).join(",");
    let bench = || {
        let mut bench = Command::new(env!("CARGO_BIN_EXE_hawser-bench"));
        bench.current_dir(out.path()).args(["--out", "."]);
        bench
    };
    let folders = |id: u32| [0, 1].map(|disk| out.path().join(format!("{id}-{disk}")));
    let stub = |id: u32| {
        let options = ["stub", "--partitions=100", "--id", &id.to_string(), "--brokers", &brokers];
        bench().args(options).args(folders(id)).spawn()
    };
    let stubs = [stub(1)?, stub(2)?, stub(3)?];

    let speed = ["speed", "standard", "--rate=500", "--seconds=1", "--warm-up=0"];
    let printed = run(bench().args(speed).args(["--bootstrap", &brokers]));

    for mut stub in stubs {
        stub.kill().and_then(|()| stub.wait())?;
    }
    assert!(printed?.lines().last().is_some_and(|line| line.starts_with("outside: ")));
    let stored = |folder: PathBuf| {
        let ring = fs::read(folder.join("stub.ring")).unwrap();
        ring.into_iter().map(u64::from).sum::<u64>()
    };
    let sums = [1, 2, 3].map(|id| folders(id).map(stored));
    assert!(sums.as_flattened().iter().all(|&it| it > 0), "a folder is unused: {sums:?}");
    assert!(sums.iter().all(|it| it[0] + it[1] == sums[0][0] + sums[0][1]), "{sums:?}");
    Ok(())
}

#[test]
fn the_account_has_a_column_for_hawser_and_one_for_the_stub() -> Result<()> {
    let out = tempfile::tempdir()?;
    let mut bench = Command::new(env!("CARGO_BIN_EXE_hawser-bench"));
    bench.current_dir(out.path()).env("HAWSER_BIN", hawser_harness::binary()?);
    bench.args(["account", "3x2", "--most-rate=300", "--seconds=2", "--warm-up=0"]);
    let printed = run(bench.args(["--data", ".", "--out", "."]))?;

    let row = |name| printed.lines().find(|line| line.contains(name)).unwrap_or_default();
    assert_eq!(row("; peers").matches("; 2 |").count(), 2, "{printed}");
    assert!(row("commit, mean").contains('.') && !printed.contains("NaN"), "{printed}");
    assert!(!row("`producers` threads").is_empty(), "{printed}");
    assert!(!row("3x2 stub: rate=").is_empty(), "{printed}");
    Ok(())
}

#[test]
fn the_breadth_comparison_checks_and_times_its_loads() -> Result<()> {
    let (cluster, out) = (Cluster::builder().start()?, tempfile::tempdir()?);
    let mut bench = Command::new(env!("CARGO_BIN_EXE_hawser-bench"));
    bench.current_dir(out.path()).args(["breadth", "fan-out,compaction", "--out", "."]);
    run(bench.args(["--turns=1", "--scale=0.003", "--bootstrap", cluster.bootstrap()]))?;

    let rows: Vec<Value> = serde_json::from_slice(&fs::read(out.path().join("breadth.json"))?)?;
    assert_eq!(rows.iter().filter(|row| row["rate"].as_f64() > Some(0.0)).count(), 3, "{rows:?}");
    cluster.finish()
}

#[test]
fn a_scorecard_shows_a_failed_run_and_is_drawn_again_from_its_lines() -> Result<()> {
    let (binary, out) = (hawser_harness::binary()?, tempfile::tempdir()?);
    let bench = |words: &str| {
        let mut bench = Command::new(env!("CARGO_BIN_EXE_hawser-bench"));
        bench.current_dir(out.path()).args(words.split(' ')).args(["--out", "."]);
        bench
    };
    let mut card = bench("card keys-lz4 --turns=1 --seconds=3 --scale=0.02 --data=.");
    let card = card.arg(format!("--systems=new={},old=/bin/false", binary.display())).output()?;

    let lines = fs::read_to_string(out.path().join("card.txt"))?;
    let (new, old) = lines.split_once('\n').expect("there are two runs");
    assert!(new.starts_with("run: keys-lz4 new rate=") && new.ends_with(" reduced"), "{new}");
    assert!(old.starts_with("run: keys-lz4 old failed: ") && !card.status.success(), "{old}");
    let printed = String::from_utf8(card.stdout)?;
    assert!(printed.contains("\nkeys-lz4 p99 ") && !printed.contains(" met"), "{printed}");
    let again = bench("card-sum card.txt --systems=new,old").output()?;
    assert_eq!(String::from_utf8(again.stdout)?, printed);
    Ok(())
}
