//! Finds the partitions whose offsets and configs may be taken from the source.
//!
//! # Invariant
//!
//! A source that was out of sight may have been restored from a backup, and then its offsets and configs are older than
//! the copy's. So they count only for a partition whose leader has since found that the source still has its last batch.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_model::metadata::Cluster;
use hawser_model::{Map, NodeId, Offset, PartitionId};
use hawser_protocol::peer::status_query::{Answer, Question};

use super::worker::{Worker, now};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// Outlasts the timeout at a watched broker that hangs.
const PATIENCE: Duration = Duration::from_secs(15);

/// The high watermark here of each of those partitions, if what the source has said of it before this call counts.
/// A deposed leader may give a low one, which only holds an offset back until the next look.
pub fn ends(
    worker: &Worker,
    cluster: &Cluster,
    partitions: impl Iterator<Item = PartitionId>,
) -> Result<Map<PartitionId, Offset>> {
    let mut led = BTreeMap::<NodeId, BTreeSet<_>>::new();
    for id in partitions {
        if let Some(leader) = cluster.partition(id).and_then(|it| it.leading_replica()) {
            led.entry(leader.node).or_default().insert(id);
        }
    }
    if led.is_empty() {
        return Ok(Map::default());
    }
    let within_ms = in_sight_for(worker)?.as_millis() as u64;
    let questions = led.into_iter().map(|(leader, ids)| {
        let partitions = || Vec::from_iter(ids.iter().copied());
        let question = Question::FetchedExtents { partitions: partitions(), within_ms };
        let is_known = cluster.feature_level().admits(&question);
        (leader, if is_known { question } else { Question::Extents(partitions()) })
    });
    let status = &worker.home.status;
    let answers = status.thread.block_on(async { status.ask(questions).join_all().await });
    let extents = answers.into_iter().flat_map(|(_, answer)| match answer {
        Some(Answer::Extents(extents)) => extents,
        _ => Vec::new(),
    });
    Ok(extents.map(|it| (it.partition, it.end)).collect())
}

/// Waits for the watch's next look, since it may not have noticed a break yet.
fn in_sight_for(worker: &Worker) -> Result<Duration> {
    let asked_at = now();
    loop {
        let since = worker.trust.lock().in_sight_since(asked_at);
        if let Some(since) = since {
            return Ok(if since > asked_at { Duration::ZERO } else { now() - since });
        }
        if worker.cluster().is_none_or(|it| !worker.is_running(&it)) {
            return Ok(Duration::ZERO);
        }
        ensure!(now() - asked_at < PATIENCE, "the source is out of sight");
        sleep(ASK_AGAIN_AFTER);
    }
}
