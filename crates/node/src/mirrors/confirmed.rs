//! Finds out whether offsets, configs and rights may be taken from the source.
//!
//! # Invariant
//!
//! A source that was out of sight may have been restored from a backup, and then all those are older than the copy's.
//! So an offset counts only for a partition whose leader has since found that the source still has its last batch. A
//! quiet partition passes that test after any restore, so [what could do harm](hawser_mirror::caution) waits for all.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hawser_mirror::topics;
use hawser_model::metadata::{Cluster, HaltCause};
use hawser_model::{Map, NodeId, Offset, PartitionId};
use hawser_protocol::peer::status_query::{Answer, Question};

use super::worker::{Worker, now};
use crate::client::Remote;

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
    let mut partitions = partitions.peekable();
    let within = partitions.peek().map(|_| in_sight_for(worker)).transpose()?;
    Ok(ask_leaders(worker, cluster, partitions, within))
}

/// Fails unless the source has kept the last batch of every copy, so that all that it has said before this call counts.
pub fn check_all(worker: &Worker, source: &mut Remote, cluster: &Cluster) -> Result<()> {
    let (mirror, mut open) = (&worker.mirror.name, BTreeMap::new());
    for (topic, origin) in topics::copies(cluster, mirror) {
        for (id, _) in topic.partitions() {
            match origin.halts.get(&id.index).map(|it| it.cause) {
                Some(HaltCause::Truncated(_)) => {
                    bail!("the source has lost records of {}-{}", topic.name, id.index)
                }
                Some(_) => {}
                None => _ = open.insert(id, &*topic.name),
            }
        }
    }
    let fetched = ends(worker, cluster, open.keys().copied())?;
    open.retain(|id, _| !fetched.contains_key(id));
    // An empty copy can contradict nothing, and nor can that of a topic which the source has deleted.
    let unfetched = ask_leaders(worker, cluster, open.keys().copied(), None);
    open.retain(|id, _| unfetched.get(id) != Some(&Offset::ZERO));
    if !open.is_empty() {
        let catalog = source.catalog(None)?;
        open.retain(|_, name| {
            catalog
                .get(*name)
                .is_some_and(|it| topics::copy_of(cluster, mirror, name, it).is_some())
        });
    }
    open.first_key_value().map_or(Ok(()), |(id, topic)| {
        bail!("the source has yet to show that it has kept the records of {topic}-{}", id.index)
    })
}

/// The high watermarks here. With a time, only of the partitions that have been fetched `within` it.
pub fn ask_leaders(
    worker: &Worker,
    cluster: &Cluster,
    partitions: impl Iterator<Item = PartitionId>,
    within: Option<Duration>,
) -> Map<PartitionId, Offset> {
    let mut led = BTreeMap::<NodeId, BTreeSet<_>>::new();
    for id in partitions {
        if let Some(leader) = cluster.partition(id).and_then(|it| it.leading_replica()) {
            led.entry(leader.node).or_default().insert(id);
        }
    }
    let questions = led.into_iter().map(|(leader, ids)| {
        let partitions = || Vec::from_iter(ids.iter().copied());
        let question = within.map(|it| Question::FetchedExtents {
            partitions: partitions(),
            within_ms: it.as_millis() as u64,
        });
        let question = question.filter(|it| cluster.feature_level().admits(it));
        (leader, question.unwrap_or_else(|| Question::Extents(partitions())))
    });
    let status = &worker.home.status;
    let answers = status.thread.block_on(async { status.ask(questions).join_all().await });
    let extents = answers.into_iter().flat_map(|(_, answer)| match answer {
        Some(Answer::Extents(extents)) => extents,
        _ => Vec::new(),
    });
    extents.map(|it| (it.partition, it.end)).collect()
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
