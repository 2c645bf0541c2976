//! Finds the committed transactions of a topic that the store cannot prove whole, for a restore to leave in doubt.
//!
//! Nothing says which partitions a transaction wrote to. So each [hole](holes::Hole) in any tiered partition of
//! its cluster may have a part of it, unless the transaction had ended before the hole began, or that partition's own
//! markers rule it out.
//!
//! # Invariant
//!
//! A transaction that is not listed has all its batches, and its marker, in the objects of every tiered partition that
//! it wrote to, unless that partition's topic has no object at all.

mod holes;
mod scan;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use hawser_model::metadata::{Doubts, ManifestName, Source, TopicFolder};
use hawser_model::{Offset, ProducerId, Timestamp};

use self::holes::Part;
use self::scan::{Commit, Wanted};
use crate::command::{Failure, Horizons};
use crate::horizons;
use crate::keys::{signs_folder, topic_folder};
use crate::objects::{Objects, listing};

const PARTITIONS_AT_ONCE: usize = 8;
/// A transaction's markers are sought this far apart. One that is missed can only add to the doubt.
const MARKERS_APART: Duration = Duration::from_secs(10);
/// Of another topic's partition, only the end is read: the objects of this much time.
const OTHERS_READ_FOR: Duration = Duration::from_secs(60);
/// Each costs some memory. Any further transaction is in doubt without a look.
const MOST_JUDGED: usize = 2_000_000;
/// Beyond this many in a partition, a producer's successive transactions are listed as one.
const MOST_LISTED_SINGLY: usize = 64;

/// The result has the producer ids of the copy. Horizons do not say which history they are of, so they are
/// not heeded if the topic `is_forked`.
pub async fn find(
    objects: &Objects,
    folder: TopicFolder,
    plan: &Source,
    is_forked: bool,
) -> Result<BTreeMap<u32, Doubts>, Failure> {
    let mut parts = survey(objects, folder, plan, is_forked).await?;
    let (own, is_alone) = (plan.histories.len(), parts.len() == 1);
    let wanted = Wanted::by(parts.iter().flat_map(|it| &it.holes), MARKERS_APART);
    let (room, mut commits) = (Cell::new(MOST_JUDGED), Vec::new());
    if !is_alone {
        let scans = parts[..own]
            .iter_mut()
            .map(|it| scan::commits(objects, it, &wanted, wanted.since, &room));
        commits = stream::iter(scans).buffered(PARTITIONS_AT_ONCE).try_collect().await?;
    }
    let mut of_others: Vec<Vec<Commit>> = Vec::new();
    if commits.iter().any(|it: &Vec<_>| !it.is_empty()) {
        let scans = parts[own..].iter_mut().map(|it| {
            let since = wanted.since.max(it.last_appended_at - OTHERS_READ_FOR);
            scan::commits(objects, it, &wanted, since, &room)
        });
        of_others = stream::iter(scans).buffered(PARTITIONS_AT_ONCE).try_collect().await?;
    }

    // Each batch of a transaction is older than all of its markers, so the first marker counts.
    let mut ended_at = BTreeMap::new();
    for it in commits.iter().chain(&of_others).flatten() {
        if let Some(serial) = it.serial {
            let at = ended_at.entry((it.producer, serial.get())).or_insert(it.at);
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
            let known = it.serial.and_then(|serial| ended_at.get(&(it.producer, serial.get())));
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

/// The plan's partitions, and then those of the cluster's other topics.
async fn survey(
    objects: &Objects,
    folder: TopicFolder,
    plan: &Source,
    is_forked: bool,
) -> Result<Vec<Part>, Failure> {
    let mut all: Vec<(TopicFolder, u32, Option<ManifestName>)> =
        plan.histories.iter().map(|(&index, &manifest)| (folder, index, manifest)).collect();
    all.extend(listing::partitions_beside(objects, folder).await?);
    let mut horizons = BTreeMap::<_, Vec<_>>::new();
    let (_, Horizons { partitions, torn }) =
        horizons::read(objects, folder.cluster, &signs_folder(folder.cluster)).await?;
    for it in partitions {
        horizons.entry((it.folder, it.partition)).or_default().push(it);
    }
    let parts = all.into_iter().map(|(of, index, manifest)| {
        let end = manifest.map_or(Offset::ZERO, |it| it.end);
        let valid = horizons
            .get(&(of, index))
            .into_iter()
            .flatten()
            .filter(|it| !is_forked && it.uploaded_end <= end);
        let vouched_at = valid.map(|it| it.at).max().unwrap_or(Timestamp::MIN);
        let losses = plan.losses_of(index).filter(|it| of == folder && !it.is_expired).collect();
        Part::of(objects, index, manifest, vouched_at, losses)
    });
    let mut parts: Vec<_> = stream::iter(parts).buffered(PARTITIONS_AT_ONCE).try_collect().await?;
    parts.extend((!torn.is_empty()).then(|| Part::having_lost(torn)));
    Ok(parts)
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
