//! Times share groups on Hawser and on Kafka, in turns, with Java's share consumer and every default.
//! It prints records a second, and the CPU time of all nodes for each record.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use hawser_clients::{PATIENCE, Program, Subject, tool};
use hawser_harness::wait_for;
use procfs::process::Process;

const TOPIC: &str = "jobs";
const PARTITIONS: i32 = 6;

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "hawser,kafka")]
    systems: Vec<System>,
    #[arg(long, value_delimiter = ',', default_value = "crowd,idle,death")]
    rows: Vec<Row>,
    #[arg(long, default_value_t = 1)]
    turns: u32,
    /// The size of the backlog
    #[arg(long, default_value_t = 1_000_000)]
    records: u64,
    #[arg(long, default_value_t = 1000)]
    record_bytes: u32,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum System {
    Hawser,
    Kafka,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Row {
    /// 300 consumers that take 5 ms for a record
    Crowd,
    /// 8 consumers with no work to do, six times, since the JVMs have to warm up
    Idle,
    /// 12 consumers that take 0.1 ms, while the leader of a partition is killed. It must be the last
    Death,
}

fn main() -> Result<()> {
    let Arguments { systems, rows, turns, records, record_bytes } = Arguments::parse();
    for system in (0..turns).flat_map(|_| &systems) {
        let mut cluster = match system {
            System::Hawser => Subject::hawser(3)?,
            System::Kafka => Subject::kafka_with_share_groups(3)?,
        };
        cluster.admin().create_topic(TOPIC, PARTITIONS)?;
        let options = format!(
            "--topic {TOPIC} --num-records {records} --record-size {record_bytes} --throughput -1 --bootstrap-server {}",
            cluster.bootstrap()
        );
        Program::run(
            tool("org.apache.kafka.tools.ProducerPerformance")?.args(options.split(' ')),
            "",
        )?;
        for &row in &rows {
            println!("{system:?} {row:?}: {}", run(&mut cluster, row, records)?);
        }
        cluster.finish()?;
    }
    Ok(())
}

fn run(cluster: &mut Subject, row: Row, records: u64) -> Result<String> {
    let (members, micros, seconds, groups) = match row {
        Row::Crowd => (300, 5000, 15, 1),
        Row::Idle => (8, 0, 30, 6),
        Row::Death => (12, 100, 30, 1),
    };
    // The last tenth is left, since the members run out of records one by one.
    let numbers = [members, micros, records * 9 / 10, seconds].map(|it| it.to_string());
    let mut java = hawser_stock::java_worker()?;
    java.args(["-Xmx4g", "Crowd", &cluster.bootstrap(), TOPIC]).args(numbers);
    let crowd = Program::start(java.args((0..groups).map(|it| format!("{row:?}-{it}"))))?;
    let line = |number| {
        wait_for("the consumers", PATIENCE, || {
            crowd.output().lines().nth(number).map(str::to_owned)
        })
    };
    let mut results = Vec::new();
    for group in 0..groups {
        line(2 * group)?;
        let before = cpu_micros(cluster);
        if row == Row::Death {
            sleep(Duration::from_secs(2));
            cluster.kill(cluster.admin().leader(TOPIC, 0)?)?;
        }
        let numbers =
            line(2 * group + 1)?.split(' ').map(str::parse).collect::<Result<Vec<f64>, _>>()?;
        let [handled, seconds, busy, gap] =
            numbers.try_into().ok().context("four numbers were due")?;
        let (rate, cpu) = (handled / seconds, (cpu_micros(cluster) - before) / handled);
        results.push(match row {
            Row::Crowd => format!("{rate:.0}/s at {cpu:.1} us, {busy} busy"),
            Row::Idle => format!("{rate:.0}/s at {cpu:.1} us"),
            Row::Death => format!("no record of the partition for {gap:.0} ms"),
        });
    }
    crowd.finish().map(|_| results.join(", "))
}

/// Of all the nodes that are running.
fn cpu_micros(cluster: &Subject) -> f64 {
    let stats = cluster
        .pids()
        .into_iter()
        .filter_map(|it| Process::new(it.cast_signed()).ok()?.stat().ok());
    stats.map(|it| it.utime + it.stime).sum::<u64>() as f64 * 1e6
        / procfs::ticks_per_second() as f64
}
