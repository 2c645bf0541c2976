//! Finds the committed transactions of a topic that the store cannot prove whole, for a restore to leave in doubt.
//!
//! Nothing says which partitions a transaction wrote to. So each [hole](holes::Hole) in any tiered partition of
//! its cluster may have a part of it, unless the transaction had ended before the hole began, or that partition's own
//! markers rule it out.
//!
//! # Invariant
//!
//! A transaction that is not listed has all its batches, and its marker, in the objects of every tiered partition that
//! it wrote to. Whichever topic is restored, the same markers decide, so one that is listed is listed in all its parts.

mod holes;
mod scan;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use hawser_model::metadata::{Doubts, Loss, ManifestName, Source, TopicFolder};
use hawser_model::{Offset, ProducerId, Timestamp};

use self::holes::Part;
use self::scan::{Commit, Wanted};
use crate::command::{Failure, Horizon, Horizons};
use crate::horizons;
use crate::keys::{signs_folder, topic_folder};
use crate::objects::Objects;
use crate::objects::listing::{self, Forks};

const PARTITIONS_AT_ONCE: usize = 8;
/// The search begins so much before the first hole, which spares most restores a second one.
const HEAD_START: Duration = Duration::from_secs(10);
/// Horizons are renewed at least twice as often, for as long as their partitions exist.
const HORIZON_LASTS: Duration = Duration::from_secs(130);
/// Each costs some memory. Any further transaction is in doubt without a look.
const MOST_JUDGED: usize = 2_000_000;
/// Beyond this many in a partition, a producer's successive transactions are listed as one.
const MOST_LISTED_SINGLY: usize = 64;

/// The result has the producer ids of the copy. Horizons do not say which history they are of, so they are
/// not heeded if the topic `is_forked`.
pub async fn find(
    objects: &Objects,
    (folder, plan): (TopicFolder, &Source),
    is_forked: bool,
    given_up: &[(TopicFolder, Loss)],
) -> Result<BTreeMap<u32, Doubts>, Failure> {
    let (mut parts, own) = survey(objects, (folder, plan), is_forked, given_up).await?;
    let mut wanted = Wanted::by(parts.iter().flat_map(|it| &it.holes), HEAD_START);
    let mut commits = Vec::new();
    if parts.len() > 1 {
        commits = scan_all(objects, &mut parts[..own], &wanted).await?;
        // A transaction's first marker may be anywhere, at any time after its last batch.
        let first_hole = wanted.since + HEAD_START;
        let ended_later = commits.iter().flatten().filter(|it| it.at > first_hole);
        if wanted.reach_back(ended_later.map(|it| it.written_after).min()) {
            commits = scan_all(objects, &mut parts[..own], &wanted).await?;
        }
    }
    let mut of_others = Vec::new();
    if commits.iter().any(|it| !it.is_empty()) {
        wanted.only = Some(commits.iter().flatten().filter_map(Commit::name).collect());
        of_others = scan_all(objects, &mut parts[own..], &wanted).await?;
    }

    // Each batch of a transaction is older than all of its markers, so the first marker counts.
    let mut ended_at = BTreeMap::new();
    for it in commits.iter().chain(&of_others).flatten() {
        if let Some(name) = it.name() {
            let at = ended_at.entry(name).or_insert(it.at);
            *at = it.at.min(*at);
        }
    }
    let mut holes = Vec::from_iter(
        parts.iter().enumerate().flat_map(|(place, it)| it.holes.iter().map(move |it| (place, it))),
    );
    holes.sort_by_key(|(_, it)| it.since);
    let (mut found, source) = (BTreeMap::new(), topic_folder(folder));
    for (place, part) in parts[..own].iter().enumerate() {
        let is_in_doubt = |it: &Commit| {
            let known = it.name().and_then(|name| ended_at.get(&name));
            let at = known.copied().unwrap_or(it.at);
            let mut earlier = holes.iter().take_while(|(_, hole)| hole.since < at);
            earlier.any(|&(of, hole)| of != place && hole.may_have_part_of(it.producer, it.serial))
        };
        let ended = commits.get(place).into_iter().flatten().filter(|it| !it.is_torn);
        let ended = ended.map(|it| (it.producer, it.offsets.clone(), is_in_doubt(it)));
        let unended = part.unended.iter().map(|(producer, it)| (*producer, it.clone(), true));
        let mut transactions = list(ended.chain(unended).collect());
        transactions.iter_mut().for_each(|it| it.0 = it.0.copied_from(&source));
        let unended = part.unended.iter().map(|it| it.0.copied_from(&source)).collect();
        if !transactions.is_empty() || part.has_damage {
            found.insert(part.index, Doubts { transactions, unended, is_partial: part.has_damage });
        }
    }
    Ok(found)
}

async fn scan_all(
    objects: &Objects,
    parts: &mut [Part],
    wanted: &Wanted,
) -> Result<Vec<Vec<Commit>>, Failure> {
    let room = Cell::new(MOST_JUDGED);
    let scans = parts.iter_mut().map(|it| scan::commits(objects, it, wanted, &room));
    stream::iter(scans).buffered(PARTITIONS_AT_ONCE).try_collect().await
}

/// The folder's partitions, then those of the cluster's other topics, and how many are the folder's.
async fn survey(
    objects: &Objects,
    (folder, plan): (TopicFolder, &Source),
    is_forked: bool,
    given_up: &[(TopicFolder, Loss)],
) -> Result<(Vec<Part>, usize), Failure> {
    let (forks, is_planned) =
        (Forks::of(objects, folder.cluster).await?, !plan.histories.is_empty());
    let mut all: Vec<(TopicFolder, u32, Option<ManifestName>)> =
        plan.histories.iter().map(|(&index, &manifest)| (folder, index, manifest)).collect();
    all.extend(listing::partitions_of(objects, &forks, is_planned.then_some(folder)).await?);
    let (_, Horizons { partitions, torn }) =
        horizons::read(objects, folder.cluster, &signs_folder(folder.cluster)).await?;
    let unstored = unstored(&partitions, &all).into_iter();
    all.extend(
        unstored
            .filter(|it| it.0 != folder && !forks.has_original_dropped(it.0))
            .map(|it| (it.0, it.1, None)),
    );
    all.sort_by_key(|it| it.0 != folder);
    let own = all.partition_point(|it| it.0 == folder);

    let (mut horizons, mut losses) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for it in partitions.into_iter().filter(|_| !is_forked) {
        horizons.entry((it.folder, it.partition)).or_default().push(it);
    }
    let of_others = given_up.iter().filter(|it| it.0 != folder).map(|(of, it)| (*of, it));
    for (of, it) in plan.losses.iter().map(|it| (folder, it)).chain(of_others) {
        losses.entry((of, it.partition)).or_default().extend(Some(it).filter(|it| !it.is_expired));
    }
    let parts = all.into_iter().map(|(of, index, manifest)| {
        let end = manifest.map_or(Offset::ZERO, |it| it.end);
        let valid =
            horizons.get(&(of, index)).into_iter().flatten().filter(|it| it.uploaded_end <= end);
        let vouched_at = valid.map(|it| it.at).max().unwrap_or(Timestamp::MIN);
        Part::of(
            objects,
            index,
            manifest,
            vouched_at,
            losses.remove(&(of, index)).unwrap_or_default(),
        )
    });
    let mut parts: Vec<_> = stream::iter(parts).buffered(PARTITIONS_AT_ONCE).try_collect().await?;
    if is_planned {
        parts.extend((!torn.is_empty()).then(|| Part::having_lost(torn)));
    } else {
        parts.iter_mut().for_each(Part::keep_only_losses);
    }
    Ok((parts, own))
}

/// The partitions that only their horizons tell of, since they had yet to upload anything. One that was never
/// seen without transactions counts as not tiered yet, or it would put all that the cluster ever wrote in doubt.
fn unstored(
    horizons: &[Horizon],
    stored: &[(TopicFolder, u32, Option<ManifestName>)],
) -> BTreeSet<(TopicFolder, u32)> {
    let stored = BTreeSet::from_iter(stored.iter().map(|it| (it.0, it.1)));
    let newest = horizons.iter().map(|it| it.at).max().unwrap_or_default();
    let recent = horizons.iter().filter(|it| it.at + HORIZON_LASTS >= newest);
    let empty = recent.filter(|it| [Offset::ZERO, Offset::MAX].contains(&it.uploaded_end));
    let existing = BTreeSet::from_iter(empty.map(|it| (it.folder, it.partition)));
    let vouched = horizons.iter().filter(|it| it.uploaded_end == Offset::ZERO);
    let vouched = vouched.map(|it| (it.folder, it.partition));
    vouched.filter(|it| existing.contains(it) && !stored.contains(it)).collect()
}

/// Takes a partition's transactions in their producers' order, each with whether it is in doubt. No entry covers one that is not.
fn list(all: Vec<(ProducerId, Range<Offset>, bool)>) -> Vec<(ProducerId, Range<Offset>)> {
    let joins = all.iter().filter(|it| it.2).count() > MOST_LISTED_SINGLY;
    let (mut listed, mut last) = (Vec::<(_, Range<_>)>::new(), BTreeMap::<_, usize>::new());
    for (producer, offsets, is_in_doubt) in all {
        match last.get(&producer) {
            _ if !is_in_doubt => _ = last.remove(&producer),
            Some(&place) if joins => listed[place].1.end = offsets.end,
            _ => {
                last.insert(producer, listed.len());
                listed.push((producer, offsets));
            }
        }
    }
    listed
}
