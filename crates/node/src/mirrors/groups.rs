//! Copies the offsets of the groups that this broker coordinates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use hawser_broker::partition_for;
use hawser_mirror::calls::{Answer, Call, CopiedOffset};
use hawser_mirror::groups;
use hawser_mirror::topics::Selector;
use hawser_model::metadata::{Cluster, Topic};
use hawser_model::{Map, NodeId, Offset, PartitionId};
use hawser_protocol::peer::status_query::{self, Question};

use super::topics::repeat;
use super::worker::Worker;
use crate::client::{Remote, check};

/// Keeps one call short, since the broker serves it in one step.
const OFFSETS_AT_ONCE: usize = 2000;

type Offsets = Vec<(String, Vec<CopiedOffset>)>;

pub fn copy(worker: &Arc<Worker>, mut source: Remote, selector: Selector) {
    repeat(worker, "copying groups' offsets", |cluster| {
        let shards = cluster.topic_named(Topic::GROUPS).map(|it| &it.partitions);
        // Without that topic, any broker that finds a group has it created.
        let is_own = |group: &str| {
            shards.is_none_or(|it| {
                let leader = it[partition_for(group, it.len() as u32) as usize].leading_replica();
                leader.is_some_and(|it| it.node == worker.home.id)
            })
        };
        source.doubt_listing();
        let (found, failure) = source.group_offsets(|it| is_own(it) && selector.takes_group(it))?;
        let names =
            BTreeSet::from_iter(found.values().flat_map(|it| it.keys().map(String::as_str)));
        let catalog = source.catalog(Some(&Vec::from_iter(names)))?;
        let in_copies =
            |(group, all)| (group, groups::in_copies(cluster, &worker.mirror.name, &catalog, all));
        let mut offsets = Offsets::from_iter(found.into_iter().map(in_copies));
        let ends = high_watermarks(worker, cluster, &offsets);
        offsets.retain_mut(|(_, offsets)| {
            groups::clamp(offsets, &ends);
            !offsets.is_empty()
        });
        store(worker, cluster, offsets).and(failure.map_or(Ok(()), Err))
    });
}

/// A deposed leader may give a low one, which only holds an offset back until the next look.
fn high_watermarks(
    worker: &Worker,
    cluster: &Cluster,
    offsets: &Offsets,
) -> Map<PartitionId, Offset> {
    let mut led = BTreeMap::<NodeId, BTreeSet<_>>::new();
    for id in offsets.iter().flat_map(|(_, it)| it).map(|it| it.partition) {
        if let Some(leader) = cluster.partition(id).and_then(|it| it.leading_replica()) {
            led.entry(leader.node).or_default().insert(id);
        }
    }
    let questions =
        led.into_iter().map(|(leader, ids)| (leader, Question::Extents(Vec::from_iter(ids))));
    let status = &worker.home.status;
    let answers = status.thread.block_on(async { status.ask(questions).join_all().await });
    let extents = answers.into_iter().flat_map(|(_, answer)| match answer {
        Some(status_query::Answer::Extents(extents)) => extents,
        _ => Vec::new(),
    });
    extents.map(|it| (it.partition, it.end)).collect()
}

fn store(worker: &Worker, cluster: &Cluster, offsets: Offsets) -> Result<()> {
    let (mut moved, mut outcome) = (BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new(), Ok(()));
    let mut rest = offsets.into_iter().peekable();
    while rest.peek().is_some() {
        let mut count = 0;
        let call = Offsets::from_iter(std::iter::from_fn(|| {
            rest.next_if(|_| count < OFFSETS_AT_ONCE).inspect(|(_, it)| count += it.len())
        }));
        let names = Vec::from_iter(call.iter().map(|(group, _)| group.clone()));
        let Ok((Answer::Groups(answers), _)) =
            worker.home.call(Call::CopyOffsets(call)).blocking_recv()
        else {
            bail!("this broker has stopped")
        };
        for (group, answer) in names.into_iter().zip(answers) {
            let stored = check(*answer.as_ref().err().unwrap_or(&0));
            outcome = outcome.and(stored.with_context(|| format!("group {group}")));
            for id in answer.unwrap_or_default() {
                let topic =
                    cluster.topic(id.topic).context("the topic has been deleted")?.name.clone();
                moved.entry(group.clone()).or_default().entry(topic).or_default().insert(id.index);
            }
        }
    }
    *worker.moved.lock() = moved;
    // The first call has only had that topic created.
    if cluster.topic_named(Topic::GROUPS).is_none() { Ok(()) } else { outcome }
}
