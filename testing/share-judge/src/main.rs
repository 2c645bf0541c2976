//! Runs the driver against a cluster, or against a Kafka of its own, and prints the verdict.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use hawser_harness::{Kafka, KafkaShape};
use hawser_share_judge::driver::{self, KAFKA_SETTINGS, Plan};
use hawser_share_judge::{Tally, check};

const SHOWN_OF_EACH_RULE: usize = 2;

#[derive(Parser)]
struct Arguments {
    /// Every broker's address [default: start Apache Kafka]
    #[arg(long)]
    bootstrap: Option<String>,
    /// How many brokers that Kafka has
    #[arg(long, default_value_t = 1, conflicts_with = "bootstrap")]
    brokers: u16,
    /// Kill and restart one of them in each half of a run
    #[arg(long, conflicts_with = "bootstrap")]
    kill: bool,
    /// The first seed
    #[arg(long, default_value_t = 1)]
    from: u64,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// For how long the clients work in each run, besides the faults
    #[arg(long, default_value_t = 12)]
    seconds: u64,
    /// Let members keep their ids on new connections
    #[arg(long)]
    keep_ids: bool,
    /// Delete the start of a partition while its records are held
    #[arg(long)]
    delete: bool,
}

fn main() -> Result<ExitCode> {
    let Arguments { bootstrap, brokers, kill, from, seeds, seconds, keep_ids, delete } =
        Arguments::parse();
    let (folder, replicas) = (tempfile::tempdir()?, brokers.min(3));
    let mut settings = Vec::from(KAFKA_SETTINGS.map(str::to_owned));
    settings.push(format!("share.coordinator.state.topic.replication.factor={replicas}"));
    settings.push(format!("share.coordinator.state.topic.min.isr={}", replicas.min(2)));
    settings.extend(
        ["share.coordinator.state.topic", "offsets.topic", "transaction.state.log"]
            .map(|it| format!("{it}.num.partitions=3")),
    );
    let shape = KafkaShape { brokers, disks: 1, controllers: 1, settings };
    let mut kafka = bootstrap
        .is_none()
        .then(|| Kafka::start_with_heap(shape, "-Xmx600m", folder.path()))
        .transpose()?;
    let bootstrap =
        bootstrap.or(kafka.as_ref().map(Kafka::bootstrap)).expect("one of the two is there");
    let (pause, mut kills, mut verdict) =
        (Duration::from_secs(seconds) / 4, 0.., ExitCode::SUCCESS);
    for seed in from..from + seeds {
        let plan = Plan {
            bootstrap: bootstrap.clone(),
            seed,
            members: 6,
            members_keep_their_ids: keep_ids,
            deletes_records: delete,
        };
        let history = driver::run(plan, |run| {
            sleep(pause);
            if let Some((kafka, number)) = kafka.as_mut().filter(|_| kill).zip(kills.next()) {
                let victim = 1 + number % u32::from(brokers);
                run.disrupt(|| {
                    kafka.spawn_with(victim, |_| {})?;
                    kafka.wait_until_ready(victim).and_then(|()| run.wait_until_whole())
                })?;
            }
            sleep(pause);
            Ok(())
        })?;
        let mut by_rule = BTreeMap::<_, Vec<_>>::new();
        check(&history).into_iter().for_each(|it| by_rule.entry(it.rule).or_default().push(it));
        println!("seed {seed}: {:?}", Tally::of(&history));
        for (rule, violations) in by_rule {
            println!("seed {seed} broke {rule:?} {} times", violations.len());
            violations.iter().take(SHOWN_OF_EACH_RULE).for_each(|it| println!("  {it}"));
            verdict = ExitCode::FAILURE;
        }
    }
    if kafka.is_some() && verdict != ExitCode::SUCCESS {
        println!("Kafka's logs are in {}", folder.keep().display());
    }
    Ok(verdict)
}
