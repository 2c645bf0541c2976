//! `hawser verify`: reads every in-sync replica of each partition, and compares them.
//!
//! It compares what was committed when it came to each partition, so it can run under load.

mod compare;
mod latest;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponsePartition;
use indicatif::ProgressBar;
use serde::Serialize;

use self::compare::{Finding, compare};
use crate::remote::{self, Brokers, Target};
use crate::show;

/// Retention, a move or a repair may get in the way of one try.
const TRIES: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = "Exit code: 0 all replicas agree, 2 some differ or could not be read.")]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The topics to compare [default: all]
    topics: Vec<String>,
}

#[derive(Default, Serialize)]
pub struct Report {
    partitions: u64,
    replicas: u64,
    bytes: u64,
    /// What is wrong, by partition.
    problems: BTreeMap<String, String>,
    pub any_differ: bool,
}

pub fn run(Arguments { target, topics }: &Arguments) -> Result<ExitCode> {
    let report = compare_topics(target, topics)?;
    target.print(&report, Report::describe);
    Ok(ExitCode::from(if report.problems.is_empty() { 0 } else { 2 }))
}

/// Compares the replicas of the named topics, or of all topics if none is named.
pub fn compare_topics(target: &Target, topics: &[String]) -> Result<Report> {
    let all = target.metadata(topics)?;
    let bar = ProgressBar::new(all.topics.iter().map(|it| it.partitions.len() as u64).sum());
    let mut report = Report::default();
    for topic in &all.topics {
        let name = remote::name_of(topic);
        let (mut partitions, mut brokers) = (topic.partitions.clone(), Brokers::of(target)?);
        for index in 0..partitions.len() {
            let mut outcome = compare(&mut brokers, name, &partitions[index]);
            for _ in 1..TRIES {
                if outcome.is_err() {
                    std::thread::sleep(RETRY_AFTER);
                    (partitions, brokers) = (target.topic(name)?.partitions, Brokers::of(target)?);
                    outcome = compare(&mut brokers, name, &partitions[index]);
                }
            }
            report.add(format!("{name}-{index}"), &partitions[index], outcome);
            bar.inc(1);
        }
    }
    bar.finish_and_clear();
    Ok(report)
}

impl Report {
    fn add(&mut self, name: String, partition: &MetadataResponsePartition, found: Result<Finding>) {
        self.partitions += 1;
        match found {
            Ok(Finding::Agree { bytes }) => {
                self.replicas += partition.isr_nodes.len() as u64;
                self.bytes += bytes;
            }
            Ok(Finding::Differ(how)) => {
                self.any_differ = true;
                self.problems.insert(name, how);
            }
            Err(error) => _ = self.problems.insert(name, format!("not compared: {error:#}")),
        }
    }

    /// False if the replicas that were read agree, but some could not be read.
    pub fn is_conclusive(&self) -> bool {
        self.any_differ || self.problems.is_empty()
    }

    pub fn describe(&self) -> String {
        let Self { partitions, replicas, problems, .. } = self;
        if problems.is_empty() {
            let size = show::bytes(self.bytes);
            return format!(
                "All agree: {replicas} replicas of {partitions} partitions, {size} read."
            );
        }
        let rows = problems.iter().map(|(name, problem)| [name.clone(), problem.clone()]);
        show::table(["PARTITION", "PROBLEM"], rows)
    }
}
