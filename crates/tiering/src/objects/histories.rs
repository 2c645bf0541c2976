//! Finds the histories that a partition's folder holds. There are several if every node of its cluster went
//! back to an older image, and went on from there.
//!
//! # Invariant
//!
//! An intact manifest is passed over only if another was made from it, or is shown to have its records and
//! to know of its deletions. Nothing in the store says which of the rest is right, so they are not ranked.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use hawser_model::Offset;
use hawser_model::metadata::{ManifestName, TopicFolder};
use hawser_protocol::batch::Batch;

use super::Objects;
use super::listing::{all_names, is_forked};
use crate::command::{Failure, History};
use crate::condition::{Condition, examine, unless_lost, was_finished};
use crate::keys::partition_folder;

const HEADS_AT_ONCE: usize = 64;
/// The search for the manifest before a lost one goes back this far.
const MOST_COMPARED: usize = 256;

#[derive(Default)]
struct Survey {
    /// The last manifest of each history, furthest first.
    tips: Vec<ManifestName>,
    /// The damaged manifests that may know more than those.
    unreadable: Vec<ManifestName>,
    configs: BTreeSet<BTreeMap<String, String>>,
}

/// With the manifests that cannot be read, and that may know more.
pub async fn find(
    objects: &Objects,
    folder: TopicFolder,
    partition: u32,
) -> Result<(Vec<History>, Vec<ManifestName>), Failure> {
    let names = all_names(objects, partition_folder(folder, partition)).await?;
    let (Survey { tips, unreadable, configs }, mut histories) =
        (survey(objects, &names, &names).await?, Vec::new());
    for manifest in tips {
        let head = objects.head(manifest).await?;
        histories.push(History {
            uploaded: head.uploaded(manifest),
            topic: head.topic.clone(),
            other_configs: configs
                .iter()
                .filter(|&it| *it != head.topic.configs)
                .cloned()
                .collect(),
            greatest_time: head.greatest_time(),
        });
    }
    Ok((histories, unreadable))
}

/// The newest manifest from which a lost one was made. `None` if that is not certain, since the folder may hold
/// another history too.
pub async fn before(
    objects: &Objects,
    lost: ManifestName,
) -> Result<Option<ManifestName>, Failure> {
    if is_forked(objects, lost.folder.cluster).await? {
        return Ok(None);
    }
    let all = all_names(objects, partition_folder(lost.folder, lost.partition)).await?;
    let earlier = all.iter().rev().filter(|&&it| it.end <= lost.end && it != lost);
    let earlier = earlier.take(MOST_COMPARED).copied().collect();
    Ok(match survey(objects, &earlier, &all).await?.tips[..] {
        [only] if only.start <= lost.start => Some(only),
        _ => None,
    })
}

/// `all` are the names in their folder.
async fn survey(
    objects: &Objects,
    names: &BTreeSet<ManifestName>,
    all: &BTreeSet<ManifestName>,
) -> Result<Survey, Failure> {
    let Survey { mut tips, mut unreadable, mut configs } = Survey::default();
    let load = async |&name| (name, objects.head(name).await);
    let (mut heads, mut links) =
        (stream::iter(names).map(load).buffered(HEADS_AT_ONCE), Vec::new());
    while let Some((name, head)) = heads.next().await {
        match unless_lost(head)? {
            Some(it) => {
                links.push(((name.end, name.start, it.depth, it.attempt), name, it.base));
                configs.insert(it.topic.configs.clone());
            }
            None => unreadable.push(name),
        }
    }
    links.sort_unstable();

    let (mut continued, mut damaged) = (BTreeSet::new(), Vec::new());
    for (_, manifest, base) in links.into_iter().rev() {
        let mut is_known = continued.contains(&manifest);
        for &tip in &tips {
            is_known =
                is_known || unless_lost(contains(objects, tip, manifest, all).await)? == Some(true);
        }
        if !is_known {
            if let Condition::Lost(_) = examine(&objects.port, manifest).await? {
                damaged.push((manifest, base));
                continue;
            }
            tips.push(manifest);
        }
        continued.extend(base);
    }
    // A damaged object begins no second history, but its head still ends the one that it was made from.
    for (manifest, base) in damaged.into_iter().rev() {
        let place = tips.iter().position(|&it| Some(it) == base);
        if (place.is_some() || tips.is_empty()) && was_finished(&objects.port, manifest).await? {
            tips.splice(place.map_or(0..0, |it| it..it + 1), [manifest]);
        } else {
            unreadable.push(manifest);
        }
    }
    let is_passed = |it: &ManifestName, tip: &ManifestName| {
        it.start <= tip.start && (it.end, it.start) < (tip.end, tip.start)
    };
    unreadable.retain(|it| !continued.contains(it) && !tips.iter().any(|tip| is_passed(it, tip)));
    Ok(Survey { tips, unreadable, configs })
}

/// Whether `part`, which ends no later, adds nothing to `whole`. Failed attempts and deposed leaders leave
/// such manifests. Two logs that share a batch share all before it.
async fn contains(
    objects: &Objects,
    whole: ManifestName,
    part: ManifestName,
    all: &BTreeSet<ManifestName>,
) -> Result<bool, Failure> {
    let (outer, inner) = (objects.head(whole).await?, objects.head(part).await?);
    let may_know_of_loss = inner.depth >= outer.depth
        && inner.attempt.0 != outer.attempt.0
        && inner.withheld != outer.withheld;
    if part.start > whole.start || may_know_of_loss {
        return Ok(false);
    }
    if part.end <= whole.start {
        // A write may land after its sweep. One process has one history, and a base that is gone shows a sweep
        // since the write began.
        let is_late = inner.attempt.0 == outer.attempt.0 && inner.attempt < outer.attempt
            || inner.base.is_some_and(|it| it.end > part.start && !all.contains(&it));
        return Ok(is_late || part.start == part.end);
    }
    let last = Offset::new(part.end.get() - 1);
    let own = objects.at(part, last).await?.name(part);
    let other = objects.at(whole, last).await?.name(whole);
    if own == other {
        return Ok(true);
    }
    let batch = batch_up_to(objects, own, last).await?;
    Ok(batch.is_some() && batch == batch_up_to(objects, other, last).await?)
}

async fn batch_up_to(
    objects: &Objects,
    name: ManifestName,
    last: Offset,
) -> Result<Option<Batch>, Failure> {
    let head = objects.head(name).await?;
    let Some(block) = head.blocks.iter().find(|it| it.end > last) else { return Ok(None) };
    Ok(objects.block(name, block).await?.iter().rfind(|it| it.header.base <= last).cloned())
}
