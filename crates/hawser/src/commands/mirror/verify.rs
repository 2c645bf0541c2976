//! The part of `hawser verify` that has each mirrored topic compared with its source. The leaders do that, since only
//! brokers can reach the source.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_mirror::progress::Report;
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

pub fn compare_with_sources(target: &Target, topics: &[&str]) -> Result<Findings> {
    let (mut mirrors, mut findings) = (BTreeMap::<_, BTreeSet<_>>::new(), Findings::default());
    for (topic, origin) in target.remote()?.origins(topics)? {
        if !origin.is_promoted {
            mirrors.entry(origin.mirror).or_default().insert(topic);
        }
    }
    for (mirror, topics) in mirrors {
        let outcome = compare(target, &mirror, &topics);
        for topic in topics {
            match outcome.as_ref().map(|report| report.topics.get(&topic)) {
                Ok(Some(origin)) if origin.halts.is_empty() => findings.equal += 1,
                Ok(origin) => {
                    let halts = origin.into_iter().flat_map(|it| &it.halts);
                    let named =
                        halts.map(|(index, it)| (format!("{topic}-{index}"), it.to_string()));
                    findings.differences.extend(named)
                }
                Err(why) => {
                    _ = findings
                        .failures
                        .insert(topic, format!("not compared with its source: {why:#}"))
                }
            }
        }
    }
    Ok(findings)
}

fn compare(target: &Target, mirror: &str, topics: &BTreeSet<String>) -> Result<Report> {
    let mut brokers = Brokers::of(target)?;
    for id in brokers.ids() {
        target.post::<()>(&brokers.http_port(id)?, api::MIRROR_COMPARISON, topics)?;
    }
    let (mut read, mut read_at) = (0, Instant::now());
    loop {
        let mut reports = status::reports(target, mirror)?;
        ensure!(
            status::state_of(&reports) == Some(MirrorState::Running),
            "the mirror '{mirror}' is not running"
        );
        if reports.iter().all(|it| it.lag.uncompared == 0) {
            return Ok(reports.swap_remove(0));
        }
        let total = reports.iter().map(|it| it.lag.comparison_steps).sum();
        if std::mem::replace(&mut read, total) != total {
            read_at = Instant::now();
        }
        ensure!(read_at.elapsed() < LONGEST_STALL, "see `hawser mirror status {mirror}`");
        std::thread::sleep(ASK_AGAIN_AFTER);
    }
}
