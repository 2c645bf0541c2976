//! The one loss that is allowed: an operator's unclean election must say truly what it costs.
//!
//! No history can be judged here, so these stories have a cluster and a check of their own.

use std::fs;
use std::ops::Range;
use std::process::Command;

use anyhow::{Context, Result};
use hawser_harness::{Cluster, PATIENCE, retry_for, run};

const SURVIVOR: u32 = 3;
const OTHERS: [u32; 2] = [1, 2];
const SHARED: Range<u64> = 0..1_000;
const MISSED: Range<u64> = 1_000..50_000;
const LAST: Range<u64> = 50_000..50_010;

/// One partition, whose every value says at which offset it was written.
struct Scene(Cluster);

#[test]
fn the_loss_of_the_newest_records_is_named() -> Result<()> {
    let scene = Scene::with_one_replica_behind()?;
    scene.lose_the_others_and_count_the_cost(MISSED.end)
}

#[test]
fn so_is_a_gap_that_the_survivor_had_yet_to_fill() -> Result<()> {
    let mut scene = Scene::with_one_replica_behind()?;
    for broker in OTHERS {
        let http = &scene.0.node(broker).http;
        scene.0.hawser(&["fault", "--http", http, "--disk=0", "slow", "--delay-ms=100"])?;
    }
    scene.0.restart(SURVIVOR)?;
    LAST.into_iter().try_for_each(|offset| scene.write(offset..offset + 1))?;
    scene.0.terminate(SURVIVOR)?;
    // However far it has come, it is now behind.
    scene.write(LAST.end..LAST.end + 1)?;
    scene.lose_the_others_and_count_the_cost(LAST.end)
}

impl Scene {
    fn with_one_replica_behind() -> Result<Self> {
        let shape = Cluster::builder().disks(1).set("testing.fault_injection", true);
        let shape =
            shape.set("broker.tail_bytes", 262_144).set("broker.backfill_chunk_bytes", 4096);
        let scene = Self(shape.start()?);
        scene.hawser("topic create scans --partitions=1")?;
        scene.write(SHARED)?;
        retry_for(PATIENCE, || scene.hawser("verify"))?;
        scene.0.kill(SURVIVOR)?;
        scene.write(MISSED)?;
        Ok(scene)
    }

    fn lose_the_others_and_count_the_cost(mut self, acknowledged: u64) -> Result<()> {
        self.0.kill_together(&OTHERS)?;
        OTHERS.iter().try_for_each(|&broker| self.0.wipe(broker))?;
        [SURVIVOR].iter().chain(&OTHERS).try_for_each(|&broker| self.0.restart(broker))?;
        let elect = |step| self.hawser(&format!("elect-unclean scans 0 {step}"));
        let told = retry_for(PATIENCE, || elect("--plan").and_then(|_| elect("--accept-loss")))?;
        println!("{told}");
        // The survivor's disk may not have noted that its last records are committed. They are named
        // as being in doubt, but here they are the acknowledged ones, and must all be kept.
        let doubted = number_after("from offset ", &told).context("it names no end")?;
        let end = number_after("up to offset ", &told).unwrap_or(doubted);
        let resumed = number_after("resumes at offset ", &told).context("it names no skip")?;
        // A backfill that was cut short leaves a gap for each range that it was fetching.
        let gap = |text: &str| Some(number_after("", text)?..number_after(" and ", text)?);
        let gaps: Option<Vec<_>> = told.split("between offsets ").skip(1).map(gap).collect();
        let gaps = gaps.context("a gap has no bounds")?;
        let lost_in_gaps = number_after(", and ", &told).unwrap_or_default();

        self.hawser("status --wait=2m")?;
        self.write(resumed..resumed + 1)?;
        let kept = self.read()?;
        let lost: Vec<u64> = (0..end).filter(|it| kept.binary_search(it).is_err()).collect();
        assert!(doubted <= end && end <= acknowledged, "{told}");
        assert_eq!(kept[kept.partition_point(|&it| it < end)..], [resumed], "{told}");
        // Saying that they are lost does not excuse losing records that the survivor had.
        assert!(kept.iter().copied().take(SHARED.count()).eq(SHARED), "{told}");
        assert!(lost.iter().all(|offset| gaps.iter().any(|gap| gap.contains(offset))), "{told}");
        assert_eq!(lost.len() as u64, lost_in_gaps, "{told}");
        retry_for(PATIENCE, || self.hawser("verify"))?;
        self.0.finish()
    }

    fn hawser(&self, line: &str) -> Result<String> {
        let line = format!("{line} --bootstrap={}", self.0.bootstrap());
        self.0.hawser(&line.split(' ').collect::<Vec<_>>())
    }

    fn write(&self, offsets: Range<u64>) -> Result<()> {
        let path = self.0.dir().join("lines");
        fs::write(&path, offsets.map(|offset| format!("{offset:0200}\n")).collect::<String>())?;
        let produce = format!("produce scans --bootstrap={}", self.0.bootstrap());
        let mut hawser = Command::new(hawser_harness::binary()?);
        run(hawser.args(produce.split(' ')).stdin(fs::File::open(path)?)).map(drop)
    }

    /// The offsets that a stock client is given.
    fn read(&self) -> Result<Vec<u64>> {
        let offset_of = |line: &str| {
            let (offset, value) = line.split_once(':').context("a line has no offset")?;
            assert_eq!(offset.parse::<u64>()?, value.parse::<u64>()?);
            Ok(offset.parse()?)
        };
        let mut kcat = hawser_stock::kcat()?;
        kcat.args("-C -tscans -m60 -e -q -obeginning -f%o:%s\\n -b".split(' '));
        run(kcat.arg(self.0.bootstrap()))?.lines().map(offset_of).collect()
    }
}

fn number_after(words: &str, text: &str) -> Option<u64> {
    text.split_once(words)?.1.split([' ', ',']).next()?.parse().ok()
}
