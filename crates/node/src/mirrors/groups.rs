//! Copies the offsets of the groups that this broker coordinates, and deletes those that the source has deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use hawser_broker::partition_for;
use hawser_mirror::calls::{Answer, Call, GroupChange, Holding};
use hawser_mirror::groups;
use hawser_mirror::progress::Moved;
use hawser_mirror::topics::{Selector, copy_of};
use hawser_model::PartitionId;
use hawser_model::metadata::{Cluster, Topic};

use super::topics::repeat;
use super::worker::Worker;
use super::{confirmed, group_configs};
use crate::client::{Remote, check};

/// Keeps one call short, since the broker serves it in one step.
const OFFSETS_AT_ONCE: usize = 2000;

pub fn copy(worker: &Arc<Worker>, mut source: Remote, selector: Selector) {
    let (mirror, mut missed) = (&worker.mirror.name, BTreeSet::new());
    repeat(worker, "copying groups' offsets", |cluster| {
        let shards = cluster.topic_named(Topic::GROUPS).map(|it| &it.partitions);
        // Without that topic, any broker that finds a group has it created.
        let is_own = |group: &str| {
            shards.is_none_or(|it| {
                let leader = it[partition_for(group, it.len() as u32) as usize].leading_replica();
                leader.is_some_and(|it| it.node == worker.home.id)
            })
        };
        let (mut held, listed) = holdings(worker, cluster);
        held.retain(|group, _| selector.takes_group(group));
        *worker.moved.lock() = moved(cluster, &held);
        held.retain(|_, Holding { copied, own, .. }| {
            // A member may be reading from a copied offset.
            copied.extend(own.iter().filter(|(_, left_at)| left_at.is_some()));
            !copied.is_empty()
        });
        source.doubt_listing();
        source.untold_starts.clear();
        source.reads_share_groups = worker.home.serves_share_groups(cluster);
        let (mut found, failure) =
            source.group_offsets(|it| is_own(it) && selector.takes_group(it))?;
        let unlisted = Vec::from_iter(held.keys().filter(|it| !found.contains_key(*it)).cloned());
        let (named, other_failure) = source.named_group_offsets(&unlisted, |it| {
            held.get(it).is_some_and(|it| it.is_share_group)
        })?;
        found.extend(named);
        let followed = held.iter().filter(|(group, it)| {
            let has_starts = || found.get(*group).is_some_and(|it| !it.is_empty());
            it.is_share_group && it.own.is_empty() && !it.has_other_topics && has_starts()
        });
        let followed = Vec::from_iter(followed.map(|it| it.0.clone()));

        let name_of = |id: &PartitionId| cluster.topic(id.topic).map(|it| it.name.as_str());
        let mut names =
            BTreeSet::from_iter(found.values().flat_map(|it| it.keys().map(String::as_str)));
        held.values()
            .flat_map(|it| &it.copied)
            .filter_map(|(id, _)| name_of(id))
            .for_each(|it| _ = names.insert(it));
        let catalog = source.catalog(Some(&Vec::from_iter(names)))?;
        let is_copied = |name: &str| {
            catalog.get(name).is_some_and(|it| copy_of(cluster, mirror, name, it).is_some())
        };
        // Offsets also go with their topic, whose copy is to keep them. A second broker will have heard of that.
        let missed_before = std::mem::take(&mut missed);
        let mut changes = Vec::from_iter(found.into_iter().map(|(group, all)| {
            let has_moved = held.get(&group).is_some_and(|it| !it.own.is_empty());
            let copied = held.get(&group).into_iter().flat_map(|it| &it.copied);
            let mut gone = Vec::from_iter(copied.map(|(id, _)| *id));
            let was_shared = held.get(&group).is_some_and(|it| it.is_share_group);
            let untold = source.untold_starts.get(&group);
            gone.retain(|id| {
                name_of(id).is_some_and(|name| {
                    is_copied(name) && groups::is_gone((name, id.index), was_shared, &all, untold)
                })
            });
            missed.extend(gone.iter().map(|id| (group.clone(), *id)));
            gone.retain(|id| missed_before.contains(&(group.clone(), *id)));
            let offsets = groups::in_copies(cluster, mirror, &catalog, all);
            GroupChange { group, offsets, gone, has_moved }
        }));
        let partitions =
            changes.iter().flat_map(|it| it.offsets.iter().map(|it| &it.partition).chain(&it.gone));
        let ends = confirmed::ends(worker, cluster, partitions.copied())?;
        let mut history = None;
        changes.retain_mut(|it| {
            groups::clamp(&mut it.offsets, &ends);
            it.gone.retain(|it| ends.contains_key(it));
            let mut may_go_back = || {
                history
                    .get_or_insert_with(|| confirmed::check_all(worker, &mut source, cluster))
                    .is_ok()
            };
            let copied =
                BTreeMap::from_iter(held.remove(&it.group).into_iter().flat_map(|it| it.copied));
            it.offsets
                .retain(|it| copied.get(&it.partition) <= Some(&Some(it.offset)) || may_go_back());
            it.gone.retain(|_| may_go_back());
            !it.offsets.is_empty() || !it.gone.is_empty()
        });
        store(worker, cluster, changes)
            .and(group_configs::follow(worker, &mut source, cluster, &followed))
            .and(listed)
            .and(history.unwrap_or(Ok(())).context("no offset is set back or deleted"))
            .and(failure.or(other_failure).map_or(Ok(()), Err))
    });
}

/// Those of as many groups as could be asked, and why some could not.
fn holdings(worker: &Worker, cluster: &Cluster) -> (BTreeMap<String, Holding>, Result<()>) {
    let shards = cluster.topic_named(Topic::GROUPS).into_iter().flat_map(Topic::partitions);
    let (mut held, mut outcome) = (BTreeMap::new(), Ok(()));
    for (id, _) in
        shards.filter(|(_, it)| it.leading_replica().is_some_and(|it| it.node == worker.home.id))
    {
        let call = Call::ListOffsets { mirror: worker.mirror.name.clone(), shard: id.index };
        if let Ok((Answer::Holdings(found), _)) = worker.home.call(call).blocking_recv() {
            outcome = outcome.and(found.map(|it| held.extend(it)).or_else(check));
        }
    }
    (held, outcome)
}

fn moved(cluster: &Cluster, held: &BTreeMap<String, Holding>) -> Moved {
    let mut moved = Moved::new();
    for (group, Holding { own, .. }) in held {
        for (topic, (id, left_at)) in
            own.iter().filter_map(|it| Some((cluster.topic(it.0.topic)?, it)))
        {
            moved
                .entry(group.clone())
                .or_default()
                .entry(topic.name.clone())
                .or_default()
                .insert(id.index, *left_at);
        }
    }
    moved
}

fn store(worker: &Worker, cluster: &Cluster, changes: Vec<GroupChange>) -> Result<()> {
    let (mut rest, mut outcome) = (changes.into_iter().peekable(), Ok(()));
    while rest.peek().is_some() {
        let mut count = 0;
        let call = Vec::from_iter(std::iter::from_fn(|| {
            rest.next_if(|_| count < OFFSETS_AT_ONCE)
                .inspect(|it| count += it.offsets.len() + it.gone.len())
        }));
        let names = Vec::from_iter(call.iter().map(|it| it.group.clone()));
        let Ok((Answer::Groups(answers), _)) =
            worker.home.call(Call::CopyOffsets(call)).blocking_recv()
        else {
            bail!("this broker has stopped")
        };
        for (group, answer) in names.into_iter().zip(answers) {
            outcome = outcome.and(check(answer).with_context(|| format!("group {group}")));
        }
    }
    // The first call has only had that topic created.
    if cluster.topic_named(Topic::GROUPS).is_none() { Ok(()) } else { outcome }
}
