//! Works out what the store has lost of a history, and what a sweep has deleted.
//!
//! # Invariant
//!
//! No offset of an intact object is reported as lost or as swept. If the store fails, so does the command.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_model::metadata::{Loss, ManifestName};
use hawser_model::{Offset, ProducerId, Sequence};
use hawser_protocol::batch::{Batch, Kind};

use crate::command::{Failure, Reply};
use crate::condition::{Condition, examine, unless_lost};
use crate::keys::partition_folder;
use crate::objects::listing::{Forks, all_names};
use crate::objects::{Found, Objects};

pub async fn verify_at(
    objects: &Objects,
    manifest: ManifestName,
    at: Offset,
) -> Result<Reply, Failure> {
    let name = match objects.look_for(manifest, at, |_| true).await? {
        Found::LostHead { name, .. } => name,
        _ => objects.at(manifest, at).await?.name(manifest),
    };
    let mut condition = examine(&objects.port, name).await?;
    // No offset leads to a manifest that has no records of its own.
    if matches!(condition, Condition::Intact) && name.end == manifest.end && name != manifest {
        condition = examine(&objects.port, manifest).await?;
    }
    let damage = match condition {
        Condition::Intact => None,
        Condition::Impaired(why) | Condition::Lost(why) => Some(why),
    };
    Ok(Reply::Verified { end: name.end, damage })
}

/// The offset up to which a later manifest than this one has had the objects from `start` on deleted. Controllers
/// that lose decisions forget such a manifest, and its log start offset.
pub async fn swept_end(
    objects: &Objects,
    manifest: ManifestName,
    start: Offset,
) -> Result<Offset, Failure> {
    match objects.look_for(manifest, start, |_| true).await? {
        Found::Object(it) if !objects.has_lost_head(it.name(manifest)).await? => return Ok(start),
        Found::Nothing => return Ok(start),
        _ => {}
    }
    let names = all_names(objects, partition_folder(manifest.folder, manifest.partition)).await?;
    let (forks, mut decided) = (Forks::of(objects, manifest.folder.cluster).await?, start);
    for &name in names.iter().rev() {
        // A copy of the cluster sweeps nothing.
        if name.start > decided
            && !unless_lost(objects.head(name).await)?.is_some_and(|it| forks.is_copy(it.attempt.0))
        {
            decided = name.start;
        }
    }
    let kept = first_kept(objects, names, start).await?;
    Ok(decided.min(kept).min(manifest.end).max(start))
}

/// The first offset from `from` on that any of these objects may have.
async fn first_kept(
    objects: &Objects,
    names: impl IntoIterator<Item = ManifestName>,
    from: Offset,
) -> Result<Offset, Failure> {
    for name in names.into_iter().filter(|it| it.end > from) {
        match unless_lost(objects.head(name).await)? {
            Some(head) if head.own.range.is_empty() => {}
            head => return Ok(head.map_or(from, |it| it.own.range.start.max(from))),
        }
    }
    Ok(Offset::MAX)
}

/// What a restore must give up to get past the offset `at`. `None` if that can be read.
pub async fn at(
    objects: &Objects,
    manifest: ManifestName,
    at: Offset,
) -> Result<Option<Loss>, Failure> {
    let Some((mut last, mut end, why)) = lost_object(objects, manifest, at).await? else {
        return Ok(None);
    };
    while let Some(next) = lost_object(objects, manifest, end).await? {
        (last, end, _) = next;
    }
    let is_expired = swept_end(objects, manifest, at).await? >= end;
    let transactions = match is_expired && at == manifest.start {
        // The topic's own readers start there too.
        true => Vec::new(),
        false => torn(objects, manifest, last, end).await?,
    };
    let why = if is_expired { "their own cluster has deleted them meanwhile".into() } else { why };
    Ok(Some(Loss {
        partition: manifest.partition,
        offsets: at..end,
        transactions,
        why,
        is_expired,
    }))
}

/// Its name, where its loss ends, and what is wrong with it.
async fn lost_object(
    objects: &Objects,
    manifest: ManifestName,
    at: Offset,
) -> Result<Option<(ManifestName, Offset, String)>, Failure> {
    if at >= manifest.end {
        return Ok(None);
    }
    match objects.look_for(manifest, at, |_| true).await? {
        Found::Nothing => Ok(None),
        Found::Object(entry) => {
            let name = entry.name(manifest);
            let Condition::Lost(why) = examine(&objects.port, name).await? else { return Ok(None) };
            Ok(Some((name, name.end, why)))
        }
        Found::LostHead { name, why, .. } => {
            let names = all_names(objects, partition_folder(name.folder, name.partition)).await?;
            let others = names.into_iter().filter(|&it| it != name);
            match first_kept(objects, others, at).await?.min(name.end) {
                end if end > at => Ok(Some((name, end, why))),
                _ => Err(Failure::Corrupt(format!(
                    "{why}, and nothing else tells which objects came before it"
                ))),
            }
        }
    }
}

/// The committed transactions that begin before `end`, where the object `last` is lost, and go on after it.
async fn torn(
    objects: &Objects,
    manifest: ManifestName,
    last: ManifestName,
    end: Offset,
) -> Result<Vec<(ProducerId, Range<Offset>)>, Failure> {
    let mut search = TornSearch { end, ..TornSearch::default() };
    let lost_head = unless_lost(objects.head(last).await)?.filter(|_| last.end == end);
    let (mut is_known, mut next, mut ended_by) = (lost_head.is_some(), end, end);
    for it in lost_head.iter().flat_map(|it| &it.unended) {
        search.open.insert(it.producer, it.offsets.start);
        ended_by = ended_by.max(it.ended_by.end);
    }
    // A further loss is searched from its own end.
    'objects: while (!is_known || !search.open.is_empty() && next < ended_by)
        && let Found::Object(entry) = objects.look_for(manifest, next, |_| true).await?
        && let Some(head) = unless_lost(objects.head(entry.name(manifest)).await)?
    {
        for block in &head.blocks {
            let batches = unless_lost(objects.block(entry.name(manifest), block).await)?;
            let Some(batches) = batches else { break 'objects };
            batches.iter().for_each(|it| search.take(it, is_known));
            next = block.end;
        }
        if !std::mem::replace(&mut is_known, true) {
            let earlier = head.unended.iter().filter(|it| it.offsets.start < end);
            ended_by = earlier.clone().map(|it| it.ended_by.end).fold(end, Offset::max);
            search.open = earlier.map(|it| (it.producer, it.offsets.start)).collect();
        }
    }
    let unended = search.open.into_iter();
    let unended = unended.map(|(producer, first)| (producer, first..next));
    Ok(search.torn.into_iter().chain(unended).collect())
}

#[derive(Default)]
struct TornSearch {
    /// Where the loss ends.
    end: Offset,
    /// The first offset of each torn transaction whose marker is still to come.
    open: BTreeMap<ProducerId, Offset>,
    seen: BTreeSet<ProducerId>,
    torn: Vec<(ProducerId, Range<Offset>)>,
}

impl TornSearch {
    /// Unless it `is_known` which were open, only a producer's very first batch surely begins a transaction.
    fn take(&mut self, Batch { header, .. }: &Batch, is_known: bool) {
        let Some(by) = header.contents.producer else { return };
        let is_suspect = self.seen.insert(by.id) && !is_known;
        match header.contents.kind {
            Kind::Transactional if is_suspect && by.sequence != Some(Sequence::ZERO) => {
                self.open.insert(by.id, self.end);
            }
            Kind::Marker { .. } => {
                let offsets = self.open.remove(&by.id).map(|first| first..header.base);
                self.torn.extend(offsets.map(|offsets| (by.id, offsets)));
            }
            _ => {}
        }
    }
}
