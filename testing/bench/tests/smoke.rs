//! Keeps the benchmark working. It checks every event, and asserts nothing about speed.

use std::process::Command;

use anyhow::Result;
use hawser_harness::{Cluster, run};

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
