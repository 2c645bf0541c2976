//! The part of `hawser verify` that has each mirrored topic compared with its source. The leaders do that, since only
//! brokers can reach the source.
//!
//! # Invariant
//!
//! Each topic is judged by itself, and equals its source only if a leader has vouched for every one of its partitions.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_mirror::progress::{Report, partition_fault};
use hawser_mirror::survey::Survey;
use hawser_mirror::topics::fault;
use hawser_model::metadata::MirrorState;
use hawser_node::api;

use super::status::{self, ASK_AGAIN_AFTER};
use crate::remote::{Brokers, Target};

/// A comparison that has read nothing for this long is given up.
const LONGEST_STALL: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Findings {
    /// How many topics equal their source.
    pub equal: usize,
    /// By partition.
    pub differences: BTreeMap<String, String>,
    /// By topic.
    pub failures: BTreeMap<String, String>,
}

/// Takes each topic's number of partitions.
pub fn compare_with_sources(target: &Target, sizes: &BTreeMap<&str, usize>) -> Result<Findings> {
    let (mut mirrors, mut findings) = (BTreeMap::<_, Undecided>::new(), Findings::default());
    for (topic, origin) in target.remote()?.origins(&Vec::from_iter(sizes.keys().copied()))? {
        if let Some(&partitions) = sizes.get(&*topic).filter(|_| !origin.is_promoted) {
            mirrors.entry(origin.mirror).or_default().insert(topic, partitions);
        }
    }
    for (mirror, mut topics) in mirrors {
        if let Err(why) = compare(target, &mirror, &mut topics, &mut findings) {
            topics.keys().for_each(|topic| findings.fail(topic, format_args!("{why:#}")));
        }
    }
    Ok(findings)
}

/// The topics that have no verdict yet, each with its number of partitions.
type Undecided = BTreeMap<String, usize>;

fn compare(
    target: &Target,
    mirror: &str,
    topics: &mut Undecided,
    findings: &mut Findings,
) -> Result<()> {
    let (mut brokers, names) = (Brokers::of(target)?, Vec::from_iter(topics.keys()));
    for id in brokers.ids() {
        target.post::<()>(&brokers.http_port(id)?, api::MIRROR_COMPARISON, &names)?;
    }
    let copy = target.remote()?.survey(|name, _| topics.contains_key(name), |_| false)?;
    let source = status::survey_source_within(target, mirror, LONGEST_STALL).ok();
    let (mut read, mut read_at) = (0, Instant::now());
    loop {
        let reports = status::reports(target, mirror)?;
        ensure!(
            status::state_of(&reports) == Some(MirrorState::Running),
            "the mirror '{mirror}' is not running"
        );
        topics.retain(|topic, partitions| {
            !findings.judge(topic, *partitions, &reports, (&copy, source.as_ref()))
        });
        if topics.is_empty() {
            return Ok(());
        }
        let total = reports.iter().map(|it| it.lag.comparison_steps).sum();
        if std::mem::replace(&mut read, total) != total {
            read_at = Instant::now();
        }
        ensure!(read_at.elapsed() < LONGEST_STALL, "see `hawser mirror status {mirror}`");
        std::thread::sleep(ASK_AGAIN_AFTER);
    }
}

impl Findings {
    /// Returns false if the topic has no verdict yet.
    fn judge(
        &mut self,
        topic: &str,
        partitions: usize,
        reports: &[Report],
        (copy, source): (&Survey, Option<&Survey>),
    ) -> bool {
        let Some(origin) = reports[0].topics.get(topic) else {
            self.fail(topic, "its mirror does not show it to this user");
            return true;
        };
        let faults = Vec::from_iter((0..partitions as u32).filter_map(|index| {
            let fault = partition_fault(
                copy,
                source.unwrap_or(&Survey::default()),
                (topic, origin),
                index,
            )?;
            Some((format!("{topic}-{index}"), fault))
        }));
        let is_sound = faults.is_empty();
        self.differences.extend(faults);
        let equal: usize = reports.iter().filter_map(|it| it.equal.get(topic)).sum();
        match source.and_then(|it| fault(Some(origin), it.topics.get(topic).map(|it| it.id))) {
            Some(why) => self.fail(topic, why),
            None if equal + origin.halts.len() < partitions => return false,
            None if is_sound && source.is_none() => {
                self.fail(topic, "the source did not say where its logs start")
            }
            None => self.equal += usize::from(is_sound),
        }
        true
    }

    fn fail(&mut self, topic: &str, why: impl Display) {
        self.failures.insert(topic.to_owned(), format!("not compared with its source: {why}"));
    }
}
