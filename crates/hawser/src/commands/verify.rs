//! `hawser verify`: reads every in-sync replica of each partition, and compares them. It also checks the
//! objects of tiered topics.
//!
//! It compares what was committed when it came to each partition, so it can run under load.

mod compare;
mod latest;
mod objects;
mod subject;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use hawser_model::Offset;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponsePartition;
use indicatif::ProgressBar;
use serde::Serialize;

use self::compare::{Finding, compare};
use self::objects::Objects;
use self::subject::Subject;
use super::mirror::verify::compare_with_sources;
use crate::remote::{self, Brokers, Target};
use crate::show;

/// How many partitions are compared at once. A busy broker makes each request wait, however small it is.
const WORKERS: usize = 16;
/// Retention, a move or a repair may get in the way of one try.
const TRIES: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(
    after_help = "Exit code: 0 all replicas agree and all objects are intact, 2 some are not or could not be read."
)]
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
    objects: u64,
    bytes: u64,
    topics_like_their_source: usize,
    /// What is wrong, by partition.
    problems: BTreeMap<String, String>,
    pub any_differ: bool,
}

pub fn run(Arguments { target, topics }: &Arguments) -> Result<ExitCode> {
    let mut report = compare_topics(target, topics)?;
    let all = target.metadata(topics)?;
    let sizes = all.topics.iter().map(|it| (remote::name_of(it), it.partitions.len()));
    let copies = compare_with_sources(target, &sizes.collect())?;
    report.any_differ |= !copies.differences.is_empty();
    report.problems.extend(copies.differences.into_iter().chain(copies.failures));
    report.topics_like_their_source = copies.equal;
    target.print(&report, Report::describe);
    Ok(ExitCode::from(if report.problems.is_empty() { 0 } else { 2 }))
}

/// Compares the replicas of the named topics, or of all topics if none is named.
pub fn compare_topics(target: &Target, topics: &[String]) -> Result<Report> {
    let all = target.metadata(topics)?;
    let subjects = Vec::from_iter(all.topics.iter().map(Subject::of));
    let jobs = subjects.iter().zip(&all.topics);
    let jobs = jobs.flat_map(|(subject, it)| it.partitions.iter().map(move |it| (subject, it)));
    let (jobs, report) = (Vec::from_iter(jobs), Mutex::new(Report::default()));
    let (bar, next) = (ProgressBar::new(jobs.len() as u64), AtomicUsize::new(0));
    let work = || {
        let mut brokers = Brokers::of(target)?;
        while let Some(&(topic, partition)) = jobs.get(next.fetch_add(1, Ordering::Relaxed)) {
            check(target, &mut brokers, topic, partition.clone(), &report)?;
            bar.inc(1);
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter(jobs.iter().take(WORKERS).map(|_| scope.spawn(work)));
        workers.into_iter().try_for_each(|it| it.join().expect("no worker panics"))
    })?;
    bar.finish_and_clear();
    Ok(report.into_inner().expect("no worker panics"))
}

fn check<'a>(
    target: &'a Target,
    brokers: &mut Brokers<'a>,
    topic: &Subject,
    mut partition: MetadataResponsePartition,
    report: &Mutex<Report>,
) -> Result<()> {
    let index = partition.partition_index;
    brokers.close_others_if_many(&partition.isr_nodes);
    let objects = match topic.settings(target) {
        Ok(settings) if settings.is_tiered => objects::check(target, brokers, topic.id, &partition),
        settings => settings.map(|_| Objects::default()),
    };
    let from = objects.as_ref().map_or(Offset::ZERO, |it| it.local_start);
    let mut outcome = compare(target, brokers, topic, &partition, from);
    for _ in 1..TRIES {
        if outcome.is_ok() {
            break;
        }
        thread::sleep(RETRY_AFTER);
        *brokers = Brokers::of(target)?;
        let now = target.topic(topic.name)?;
        let is_same = remote::id_of(&now) == topic.id;
        let found = now.partitions.into_iter().find(|it| is_same && it.partition_index == index);
        let Some(found) = found else {
            outcome = Err(anyhow!("its topic has been deleted and created again"));
            break;
        };
        partition = found;
        outcome = compare(target, brokers, topic, &partition, from);
    }
    let (name, mut report) =
        (format!("{}-{index}", topic.name), report.lock().expect("no worker panics"));
    report.add(name.clone(), &partition, outcome);
    report.add_objects(name, objects);
    Ok(())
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

    fn add_objects(&mut self, name: String, found: Result<Objects>) {
        let problems = match found {
            Ok(Objects { count, bytes, damage, .. }) => {
                self.objects += count;
                self.bytes += bytes;
                self.any_differ |= !damage.is_empty();
                damage
            }
            Err(error) => vec![format!("objects not checked: {error:#}")],
        };
        if !problems.is_empty() {
            let all = Vec::from_iter(problems.into_iter().chain(self.problems.remove(&name)));
            self.problems.insert(name, all.join("; "));
        }
    }

    /// False if the replicas that were read agree, but some could not be read.
    pub fn is_conclusive(&self) -> bool {
        self.any_differ || self.problems.is_empty()
    }

    pub fn describe(&self) -> String {
        let Self { partitions, replicas, problems, .. } = self;
        if *partitions == 0 && problems.is_empty() {
            return "Nothing was compared: there is no topic that this user may see.".to_owned();
        }
        if problems.is_empty() {
            let size = show::bytes(self.bytes);
            let objects = match self.objects {
                0 => String::new(),
                count => format!(" and {}", show::count(count, "object")),
            };
            let copies = match self.topics_like_their_source {
                0 => String::new(),
                count => {
                    format!(" So does the source of {}.", show::count(count, "mirrored topic"))
                }
            };
            return format!(
                "All agree: {replicas} replicas of {partitions} partitions{objects}, {size} read.{copies}"
            );
        }
        let rows = problems.iter().map(|(name, problem)| [name.clone(), problem.clone()]);
        show::table(["PARTITION", "PROBLEM"], rows)
    }
}
