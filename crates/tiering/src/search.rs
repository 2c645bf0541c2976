//! Searches a partition's objects by time and by leader epoch, and lists the oldest.
//!
//! # Invariant
//!
//! A greatest time in a manifest or an index is only an upper bound, since its record may lie outside
//! the range that is searched. So a search goes on past an object or a block without a match.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use hawser_model::metadata::ManifestName;
use hawser_model::{LeaderEpoch, Offset, Timestamp};
use hawser_storage::{TimeMatch, TimeQuery};

use crate::command::{Failure, ObjectSummary, Reply};
use crate::objects::{Found, Objects, blame_root};

/// What a search has yet to look into, within an object.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// The entries of its manifest that are lower than this.
    Manifest(u8),
    Index,
    Block(usize),
    Record(Timestamp, LeaderEpoch),
}

/// Always opens the part that may hold the best record, so the first record that it comes to is the best.
pub async fn find_time(
    objects: &Objects,
    manifest: ManifestName,
    range: Range<Offset>,
    query: TimeQuery,
) -> Result<Option<TimeMatch>, Failure> {
    objects.root(manifest).await?;
    let merit = |time: Timestamp| match query {
        TimeQuery::AtOrAfter(least) => (time >= least).then_some(least),
        TimeQuery::Greatest => Some(time),
    };
    let start = Reverse(range.start.max(manifest.start));
    let whole = (Timestamp::MIN, start, range.end, manifest, Part::Manifest(u8::MAX));
    let mut parts = BinaryHeap::from([whole]);
    while let Some((_, Reverse(start), end, name, part)) = parts.pop() {
        let mut add = |time, range: Range<Offset>, name, part| {
            let (start, end) = (range.start.max(start), range.end.min(end));
            let merit = merit(time).filter(|_| start < end);
            parts.extend(merit.map(|merit| (merit, Reverse(start), end, name, part)));
        };
        let head = objects.head(name).await?;
        match part {
            Part::Manifest(height) => {
                for it in head.entries(name).filter(|it| it.height < height) {
                    let part = if it.height == 0 { Part::Index } else { Part::Manifest(it.height) };
                    add(it.summary.greatest_time, it.summary.range.clone(), it.name(name), part);
                }
            }
            Part::Index => {
                let mut from = head.own.range.start;
                for (number, block) in head.blocks.iter().enumerate() {
                    add(block.greatest_time, from..block.end, name, Part::Block(number));
                    from = block.end;
                }
            }
            Part::Block(number) => {
                let mut best: Option<TimeMatch> = None;
                let beats = |best: Option<TimeMatch>, time| {
                    merit(time) > best.and_then(|it| merit(it.timestamp))
                };
                for batch in objects.block(name, &head.blocks[number]).await?.iter() {
                    if !beats(best, batch.header.contents.max_timestamp) {
                        continue;
                    }
                    batch.for_each_time(|offset, timestamp| {
                        if (start..end).contains(&offset) && beats(best, timestamp) {
                            best = Some(TimeMatch { offset, timestamp, epoch: batch.header.epoch });
                        }
                    });
                }
                if let Some(TimeMatch { offset, timestamp, epoch }) = best {
                    add(timestamp, offset..offset + 1, name, Part::Record(timestamp, epoch));
                }
            }
            Part::Record(timestamp, epoch) => {
                return Ok(Some(TimeMatch { offset: start, timestamp, epoch }));
            }
        }
    }
    Ok(None)
}

pub async fn find_epoch(
    objects: &Objects,
    manifest: ManifestName,
    epoch: LeaderEpoch,
) -> Result<Reply, Failure> {
    let found = objects.find(manifest, manifest.start, |it| it.last_epoch > epoch).await?;
    let head = objects.head(found.map_or(manifest, |it| it.name(manifest))).await?;
    // As in a replica's log, the oldest epoch that is known is that of the last deleted record.
    let begun = head.epochs.partition_point(|&(_, first)| first < manifest.start);
    let known = &head.epochs[begun.saturating_sub(1)..];
    let (earlier, later) = known.split_at(known.partition_point(|&(it, _)| it <= epoch));
    let end = later.first().map_or(manifest.end, |&(_, first)| first);
    Ok(Reply::FoundEpoch { epoch: earlier.last().map(|&(epoch, _)| epoch), end })
}

pub async fn oldest(
    objects: &Objects,
    manifest: ManifestName,
    from: Offset,
    most: usize,
) -> Result<Vec<ObjectSummary>, Failure> {
    let (mut listed, mut from) = (Vec::new(), manifest.start.max(from));
    while listed.len() < most && from < manifest.end {
        let mut summary = match objects.look_for(manifest, from, |_| true).await? {
            Found::Object(entry) => entry.summary,
            // What is left of the run is no larger than all of it, and no younger.
            Found::LostHead { run: Some(run), .. } => run,
            Found::LostHead { why, .. } if listed.is_empty() => {
                return Err(blame_root(Failure::Corrupt(why), manifest));
            }
            _ => break,
        };
        from = summary.range.end;
        if listed.is_empty() && summary.range.start <= manifest.start {
            // A manifest that was written while objects were missing may count deleted ones in its size.
            let counted_from = objects.root(manifest).await?.start.expired_bytes;
            summary.bytes.start = summary.bytes.start.min(counted_from);
        }
        listed.push(summary.into());
    }
    Ok(listed)
}
