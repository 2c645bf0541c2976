//! Finds the histories that a partition's folder holds. There are several if every node of its cluster went
//! back to an older image, and went on from there.
//!
//! # Invariant
//!
//! An intact manifest is passed over only if another was made from it, or is shown to have its records and
//! to know of its deletions. Nothing in the store says which of the rest is right, so they are not ranked.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use hawser_model::Offset;
use hawser_model::metadata::{ManifestName, TopicFolder};
use hawser_protocol::batch::Batch;

use crate::command::{Failure, History, Reply};
use crate::keys::partition_folder;
use crate::listing::all_names;
use crate::objects::Objects;
use crate::verify::verify;
use crate::write::uploaded;

const HEADS_AT_ONCE: usize = 64;

pub async fn find(
    objects: &Objects,
    folder: TopicFolder,
    partition: u32,
) -> Result<Reply, Failure> {
    let names = all_names(objects, partition_folder(folder, partition)).await?;
    let named_end = names.last().map_or(Offset::ZERO, |it| it.end);
    let load = async |name| (name, objects.head(name).await);
    let (mut heads, mut links) =
        (stream::iter(names).map(load).buffered(HEADS_AT_ONCE), Vec::new());
    while let Some((name, head)) = heads.next().await {
        let head = unless_damaged(head)?;
        links.extend(head.map(|it| ((name.end, name.start, it.depth, it.attempt), name, it.base)));
    }
    links.sort_unstable();

    let (mut histories, mut continued) = (Vec::<History>::new(), BTreeSet::new());
    for (_, manifest, base) in links.into_iter().rev() {
        let mut is_known = continued.remove(&manifest);
        for history in &histories {
            is_known = is_known
                || unless_damaged(contains(objects, history.uploaded.manifest, manifest).await)?
                    == Some(true);
        }
        if !is_known {
            // A write that failed its check leaves a damaged object.
            let Some(head) = unless_damaged(verify(objects, manifest).await)? else { continue };
            let (topic, greatest_time) = (head.topic.clone(), head.greatest_time());
            let uploaded = uploaded(manifest, &head);
            histories.push(History { uploaded, topic, greatest_time });
        }
        continued.extend(base);
    }
    Ok(Reply::Histories { histories, named_end })
}

fn unless_damaged<T>(outcome: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match outcome {
        Err(Failure::Corrupt(_) | Failure::NoManifest) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Whether `part`, which ends no later, adds nothing to `whole`. Failed attempts and deposed leaders leave
/// such manifests. Two logs that share a batch share all before it.
async fn contains(
    objects: &Objects,
    whole: ManifestName,
    part: ManifestName,
) -> Result<bool, Failure> {
    let (outer, inner) = (objects.head(whole).await?, objects.head(part).await?);
    let may_know_of_loss = inner.depth >= outer.depth
        && inner.attempt.0 != outer.attempt.0
        && inner.withheld != outer.withheld;
    if part.start > whole.start || may_know_of_loss {
        return Ok(false);
    }
    if part.end <= whole.start {
        return Ok(part.start == part.end);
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
