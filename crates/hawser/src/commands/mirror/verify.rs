//! The part of `hawser verify` that has each mirrored topic compared with its source. The leaders do that, since only
//! brokers can reach the source.
//!
//! # Invariant
//!
//! Each topic is judged by itself, and equals its source only if a leader has vouched for every one of its partitions.
//! If all of a mirror's topics are asked for, so is the rest of its [`Progress`]: groups, configs, rights and quotas.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_mirror::progress::{Progress, Report, partition_fault};
use hawser_mirror::survey::Survey;
use hawser_mirror::topics::fault;
use hawser_model::metadata::{MirrorState, Topic};
use hawser_model::text::escape_line;
use hawser_node::api;

use super::some_of;
use super::status::{self, ASK_AGAIN_AFTER, Look};
use crate::remote::http::OtherRelease;
use crate::remote::{Brokers, Target};

/// A comparison that has read nothing for this long is given up.
const LONGEST_STALL: Duration = Duration::from_secs(20);
/// Outlasts two of a mirror's looks at the groups and configs of a large source.
const CATCHING_UP: Duration = Duration::from_secs(12);

#[derive(Default)]
pub struct Findings {
    /// How many topics equal their source.
    pub equal: usize,
    /// By partition, topic or mirror.
    pub differences: BTreeMap<String, String>,
    /// By topic.
    pub failures: BTreeMap<String, String>,
}

/// Takes each topic's number of partitions.
pub fn compare_with_sources(target: &Target, sizes: &BTreeMap<&str, usize>) -> Result<Findings> {
    let (mut mirrors, mut findings) = (BTreeMap::<_, Undecided>::new(), Findings::default());
    for (topic, origin) in target.remote()?.origins(&Vec::from_iter(sizes.keys().copied()))? {
        if let Some(&partitions) =
            sizes.get(&*topic).filter(|_| !origin.is_promoted && !Topic::is_set_aside_name(&topic))
        {
            mirrors.entry(origin.mirror).or_default().insert(topic, partitions);
        }
    }
    for (mirror, mut topics) in mirrors {
        let asked = topics.len();
        match compare(target, &mirror, &mut topics, &mut findings) {
            Err(why) => {
                topics.keys().for_each(|topic| findings.fail(topic, format_args!("{why:#}")))
            }
            Ok(copies) if copies == asked => {
                let rest = compare_rest(target, &mirror, &findings);
                let rest = rest.unwrap_or_else(|why| vec![format!("{why:#}")]);
                let line =
                    (!rest.is_empty()).then(|| (format!("mirror {mirror}"), rest.join("; ")));
                findings.differences.extend(line);
            }
            Ok(_) => {}
        }
    }
    Ok(findings)
}

/// The topics that have no verdict yet, each with its number of partitions.
type Undecided = BTreeMap<String, usize>;

/// Returns how many topics the mirror has.
fn compare(
    target: &Target,
    mirror: &str,
    topics: &mut Undecided,
    findings: &mut Findings,
) -> Result<usize> {
    let (mut brokers, names) = (Brokers::of(target)?, Vec::from_iter(topics.keys()));
    for id in brokers.ids() {
        target.post::<()>(&brokers.http_port(id)?, api::MIRROR_COMPARISON, &names)?;
    }
    let copy = target.remote()?.survey(|name, _| topics.contains_key(name), |_| false)?;
    let source = match status::survey_source_within(target, mirror, LONGEST_STALL) {
        Err(why) if why.is::<OtherRelease>() => return Err(why),
        source => source.ok(),
    };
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
            return Ok(reports[0].topics.len());
        }
        let total = reports.iter().map(|it| it.lag.comparison_steps).sum();
        if std::mem::replace(&mut read, total) != total {
            read_at = Instant::now();
        }
        ensure!(read_at.elapsed() < LONGEST_STALL, "see `hawser mirror status {mirror}`");
        std::thread::sleep(ASK_AGAIN_AFTER);
    }
}

/// What would hold up a promotion, apart from records that are on their way and from what has been `found`.
fn compare_rest(target: &Target, mirror: &str, found: &Findings) -> Result<Vec<String>> {
    let is_new = |line: &String| {
        let subject = line.split_once(": ").unwrap_or_default().0;
        !found.differences.contains_key(subject) && !found.failures.contains_key(subject)
    };
    let (before, began) = (status::survey_source(target, mirror)?, Instant::now());
    loop {
        let progress =
            Look::since(target, mirror, &before, status::survey_source_in_full)?.progress;
        let hindrances = Vec::from_iter(progress.hindrances());
        let Progress { groups_behind, groups_split, faults, problems, .. } = progress;
        if groups_behind.is_empty() && problems.is_empty() || began.elapsed() > CATCHING_UP {
            let groups = [groups_behind, groups_split].concat();
            let groups = (!groups.is_empty()).then(|| {
                format!("these groups have other offsets at the source: {}", some_of(&groups))
            });
            let lines =
                faults.into_iter().chain(problems).filter(is_new).chain(groups).chain(hindrances);
            return Ok(lines.map(|it| escape_line(&it).to_string()).collect());
        }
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
        let mut faults = Vec::from_iter((0..partitions as u32).filter_map(|index| {
            let fault = partition_fault(
                copy,
                source.unwrap_or(&Survey::default()),
                (topic, origin),
                index,
            )?;
            Some((format!("{topic}-{index}"), fault))
        }));
        let there =
            source.and_then(|it| it.topics.get(topic)).filter(|it| it.id == origin.source_id);
        faults.extend(there.map(|it| it.ends.len()).filter(|&it| it > partitions).map(|count| {
            (
                topic.to_owned(),
                format!("the copy has {partitions} of its source's {count} partitions"),
            )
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
