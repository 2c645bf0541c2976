//! Finds the histories that a partition's folder holds. There are several if every node of its cluster went
//! back to an older image, and went on from there.
//!
//! # Invariant
//!
//! An intact manifest is passed over only if another was made from it, or is shown to have its records and
//! to know of its deletions. Nothing in the store says which of the rest is right, so they are not ranked.
//! What a copy of the cluster has written takes the place of nothing that the original wrote.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use hawser_model::Offset;
use hawser_model::metadata::{ManifestName, TopicFolder};
use hawser_protocol::batch::Batch;

use super::Objects;
use super::listing::{Forks, all_names};
use crate::command::{Failure, History};
use crate::condition::{Condition, examine, unless_lost, was_finished};
use crate::keys::partition_folder;
use crate::object::Head;

const HEADS_AT_ONCE: usize = 64;
/// The search for the manifest before a lost one goes back this far.
const MOST_COMPARED: usize = 256;

#[derive(Default)]
struct Survey {
    /// The last manifest of each history, furthest first.
    tips: Vec<ManifestName>,
    /// The damaged manifests that may know more than those.
    unreadable: Vec<ManifestName>,
    /// With whether a copy of the cluster wrote them.
    configs: BTreeSet<(BTreeMap<String, String>, bool)>,
}

/// With the manifests that cannot be read, and that may know more.
pub async fn find(
    objects: &Objects,
    folder: TopicFolder,
    partition: u32,
) -> Result<(Vec<History>, Vec<ManifestName>), Failure> {
    let names = all_names(objects, partition_folder(folder, partition)).await?;
    let forks = Forks::of(objects, folder.cluster).await?;
    let (Survey { tips, unreadable, configs }, mut histories) =
        (survey(objects, &names, &names, &forks).await?, Vec::new());
    for manifest in tips {
        let head = objects.head(manifest).await?;
        let is_of_copy = forks.is_copy(head.attempt.0);
        histories.push(History {
            uploaded: head.uploaded(manifest),
            topic: head.topic.clone(),
            other_configs: configs
                .iter()
                .filter(|(it, by_copy)| *it != head.topic.configs && (is_of_copy || !by_copy))
                .map(|(it, _)| it.clone())
                .collect(),
            greatest_time: head.greatest_time(),
            is_of_copy,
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
    let all = all_names(objects, partition_folder(lost.folder, lost.partition)).await?;
    let earlier = all.iter().rev().filter(|&&it| it.end <= lost.end && it != lost);
    let earlier = earlier.take(MOST_COMPARED).copied().collect();
    let forks = Forks::of(objects, lost.folder.cluster).await?;
    let only = match survey(objects, &earlier, &all, &forks).await?.tips[..] {
        [only] if only.start <= lost.start => only,
        _ => return Ok(None),
    };
    // One process has one history. So after a fork, its writer must be this process, or one that went on from the lost.
    let writer = objects.head(only).await?.attempt.0;
    if forks.is_empty() || writer == objects.attempt.get().0 {
        return Ok(Some(only));
    }
    for &name in all.iter().filter(|it| it.end >= lost.end).take(MOST_COMPARED) {
        let is_sequel = |head: &Head| {
            head.attempt.0 == writer
                && (head.base == Some(lost) || head.earlier.iter().any(|it| it.name(name) == lost))
        };
        if unless_lost(objects.head(name).await)?.is_some_and(|it| is_sequel(&it)) {
            return Ok(Some(only));
        }
    }
    Ok(None)
}

/// `all` are the names in their folder.
async fn survey(
    objects: &Objects,
    names: &BTreeSet<ManifestName>,
    all: &BTreeSet<ManifestName>,
    forks: &Forks,
) -> Result<Survey, Failure> {
    let Survey { mut tips, mut unreadable, mut configs } = Survey::default();
    let load = async |&name| (name, objects.head(name).await);
    let (mut heads, mut links) =
        (stream::iter(names).map(load).buffered(HEADS_AT_ONCE), Vec::new());
    let mut of_copies = BTreeSet::new();
    while let Some((name, head)) = heads.next().await {
        match unless_lost(head)? {
            Some(it) => {
                links.push(((name.end, name.start, it.depth, it.attempt), name, it.base));
                let is_of_copy = forks.is_copy(it.attempt.0);
                configs.insert((it.topic.configs.clone(), is_of_copy));
                of_copies.extend(is_of_copy.then_some(name));
            }
            None => unreadable.push(name),
        }
    }
    links.sort_unstable();

    // Each manifest from which another was made, and whether the original cluster has gone on from there.
    let (mut continued, mut damaged) = (BTreeMap::<_, bool>::new(), Vec::new());
    for (_, manifest, base) in links.into_iter().rev() {
        let (is_original, mut passed) =
            (!of_copies.contains(&manifest), continued.get(&manifest).copied());
        for &tip in &tips {
            let by_original = Some(!of_copies.contains(&tip));
            if passed < by_original
                && unless_lost(contains(objects, tip, manifest, all).await)? == Some(true)
            {
                passed = by_original;
            }
        }
        if passed < Some(is_original) {
            if let Condition::Lost(_) = examine(&objects.port, manifest).await? {
                damaged.push((manifest, base));
                continue;
            }
            tips.push(manifest);
        }
        if let Some(base) = base {
            *continued.entry(base).or_default() |= is_original || passed == Some(true);
        }
    }
    // A damaged object begins no second history, but its head still ends the one that it was made from.
    for (manifest, base) in damaged.into_iter().rev() {
        let base = base.filter(|it| of_copies.contains(it) || !of_copies.contains(&manifest));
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
    // Its writer is unknown, so a copy's history settles nothing about it while the original has one.
    let mut judges = Vec::from_iter(tips.iter().filter(|it| !of_copies.contains(it)));
    let has_original = !judges.is_empty();
    judges.extend(tips.iter().filter(|_| !has_original));
    unreadable.retain(|it| {
        continued.get(it) < Some(&has_original) && !judges.iter().any(|tip| is_passed(it, tip))
    });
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
