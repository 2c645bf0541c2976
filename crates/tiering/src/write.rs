//! Uploads an object, with the manifest in its head, and a spare copy of that head.
//!
//! # Invariant
//!
//! A write succeeds only once the store has returned every byte as it was sent. It changes no
//! existing object, so a failed or late write harms nothing.

use bytes::Bytes;
use futures::future::try_join_all;
use hawser_model::metadata::{ManifestName, Uploaded};
use hawser_model::{LeaderEpoch, Offset, Timestamp};
use hawser_protocol::batch::Kind;

use crate::cache::Key;
use crate::command::{Failure, NewObject, Note, UNKNOWN_TIME, Write};
use crate::condition::{fetch_head, fetch_key};
use crate::keys::{object_key, spare_key};
use crate::manifest::{Entry, Summary, carry};
use crate::object::{Block, Head, Start, TransactionTimes};
use crate::objects::{Objects, blame_root, head_memory_bytes};
use crate::store::Request;

/// An object is read back in several requests at once, since a cloud gives each under 100 MB/s.
const PARTS_PER_CHECK: usize = 8;

pub async fn write(objects: &Objects, write: Write) -> Result<Uploaded, Failure> {
    let Write { folder, partition, base, lost_base, start, object, topic, withheld, notes } = write;
    let start = base.map_or(start, |base| base.start.max(start));
    let from = base.map_or(start, |base| base.end.max(start));
    let (mut earlier, mut epochs, mut bytes, mut kept_start) = (Vec::new(), Vec::new(), 0, None);
    let (mut depth, mut unended) = (0, Vec::new());
    let mut times =
        TransactionTimes { whole_until: Timestamp::MIN, last_marked_at: Timestamp::MIN };
    let made_from = match (base, &lost_base) {
        (Some(base), Some(_)) if start < base.end && objects.has_lost_head(base).await? => {
            objects.stand_in(base).await?.or(Some(base))
        }
        _ => base,
    };
    if let Some(name) = made_from
        && let Some(head) = base_head(objects, name, base, start).await?
    {
        assert_eq!((name.folder, name.partition), (folder, partition));
        earlier.extend(head.entries(name).filter(|it| it.summary.range.end > start));
        carry(&mut earlier, objects.limits.fanout);
        epochs.extend(head.epochs.last());
        (bytes, depth) = (head.own.bytes.end, head.depth.saturating_add(1));
        unended.clone_from(&head.unended);
        times.whole_until = head.transactions.map_or(Timestamp::MIN, |it| it.whole_until);
        times.last_marked_at = head.last_marked_at();
        let at_end = Start { offset: start, epoch: head.own.last_epoch, expired_bytes: bytes };
        objects.cache.get(Key::Head(name), head_memory_bytes(name), async { Ok(head) }).await?;
        kept_start = objects.start_at(name, start).await?;

        if let Some(lost) = lost_base.filter(|it| it.end > name.end) {
            let expired = objects.start_at(name, lost.start).await?.unwrap_or(at_end).expired_bytes;
            let end_bytes = bytes.max(expired.saturating_add(lost.bytes));
            let next = object.iter().flat_map(|it| &it.chunks).flat_map(|it| &it.batches).next();
            let summary = Summary {
                range: name.end..lost.end,
                bytes: std::mem::replace(&mut bytes, end_bytes)..end_bytes,
                last_appended_at: next.map_or(UNKNOWN_TIME, |it| it.header.appended_at),
                greatest_time: UNKNOWN_TIME,
                last_epoch: lost.last_epoch,
            };
            earlier.push(Entry::of_lost(lost.manifest, summary));
            if lost.last_epoch > at_end.epoch {
                epochs = vec![(lost.last_epoch, Offset::new(lost.end.get() - 1))];
            }
            (unended, kept_start) = (lost.unended, kept_start.or(Some(at_end)));
        }
    }

    if let Some(object) = &object {
        unended = crate::unended::after(unended, object);
        let headers = object.chunks.iter().flat_map(|it| &it.batches).map(|it| &it.header);
        let markers = headers.filter(|it| matches!(it.contents.kind, Kind::Marker { .. }));
        times.last_marked_at =
            markers.map(|it| it.appended_at).fold(times.last_marked_at, Timestamp::max);
    }
    unended.retain(|it| it.offsets.end > start);
    objects.attempt.update(|(boot, count)| (boot, count + 1));
    let mut head = Head {
        folder,
        partition,
        topic,
        attempt: objects.attempt.get(),
        start: Start { offset: start, epoch: LeaderEpoch::default(), expired_bytes: bytes },
        earlier,
        own: Summary {
            range: from..from,
            bytes: bytes..bytes,
            last_appended_at: Timestamp::MIN,
            greatest_time: Timestamp::MIN,
            last_epoch: LeaderEpoch::default(),
        },
        blocks: Vec::new(),
        aborted: Vec::new(),
        epochs,
        base,
        depth,
        unended,
        withheld,
        transactions: None,
    };
    let blocks = object.map(|it| fill(&mut head, it, objects.limits.block_bytes));
    head.own.last_epoch = head.epoch_at(Offset::MAX);
    head.transactions = whole_until(&head, times.whole_until, &notes)
        .map(|whole_until| TransactionTimes { whole_until, ..times });
    head.start = kept_start.unwrap_or(Start { epoch: head.epoch_at(start), ..head.start });

    let (name, encoded) = head.encode();
    put(objects, object_key(name), [vec![encoded.clone()], blocks.unwrap_or_default()].concat())
        .await?;
    // Only now, so that a spare without its object shows a loss, and not a crash.
    put(objects, spare_key(name), vec![encoded]).await?;
    // A share may have been unmounted meanwhile.
    if let Some(name) = made_from {
        base_head(objects, name, base, start).await?;
    }
    let head =
        objects.cache.get(Key::Head(name), head_memory_bytes(name), async { Ok(head) }).await?;
    Ok(head.uploaded(name))
}

/// See [`TransactionTimes::whole_until`]. `None` without notes.
fn whole_until(head: &Head, of_base: Timestamp, notes: &[Note]) -> Option<Timestamp> {
    let now = notes.iter().map(|it| it.at).max()?;
    // A transaction whose marker is still to come must have had a batch left to commit.
    let last_batches =
        head.unended.iter().map(|it| Offset::new(it.offsets.end.get().saturating_sub(1)));
    let end = last_batches.fold(head.own.range.end, Offset::min);
    let noted = notes.iter().filter(|it| it.end <= end).map(|it| it.at);
    // A time from the future is of controllers that have gone back to a backup.
    Some(noted.chain((of_base <= now).then_some(of_base)).fold(Timestamp::MIN, Timestamp::max))
}

/// Asks the store and not the cache, so that nothing is uploaded to a store that lacks the history, such
/// as the empty mount point of a shared folder. `None` if the base is lost, but has expired too.
async fn base_head(
    objects: &Objects,
    name: ManifestName,
    base: Option<ManifestName>,
    start: Offset,
) -> Result<Option<Head>, Failure> {
    match fetch_head(objects.port.clone(), name).await {
        Err(Failure::Corrupt(_)) if base.is_some_and(|it| start >= it.end) => Ok(None),
        outcome => outcome.map(Some).map_err(|it| blame_root(it, name)),
    }
}

/// Encodes the object's blocks, and describes them in a head that has none yet.
fn fill(head: &mut Head, object: NewObject, block_bytes: usize) -> Vec<Bytes> {
    let NewObject { range, chunks, aborted, .. } = object;
    let batches = Vec::from_iter(chunks.iter().flat_map(|it| &it.batches));
    assert!(range.start == head.own.range.start && !range.is_empty(), "objects must adjoin");
    assert!(batches.is_sorted_by(|a, b| a.header.end() <= b.header.base), "batches must ascend");
    (head.own.range.end, head.aborted) = (range.end, aborted);
    for batch in &batches {
        let (header, own) = (batch.header, &mut head.own);
        assert!(range.start < header.end() && header.end() <= range.end, "a batch lies outside");
        own.bytes.end = own.bytes.end.saturating_add(batch.size() as u64);
        // Not the greatest stamp, which stays in the future if the cluster time has been set back.
        own.last_appended_at = header.appended_at;
        own.greatest_time = own.greatest_time.max(header.contents.max_timestamp);
        if head.epochs.last().is_none_or(|&(last, _)| last < header.epoch) {
            head.epochs.push((header.epoch, header.base));
        }
    }

    let (mut rest, mut position, mut parts) = (&batches[..], 0, Vec::new());
    while !rest.is_empty() || parts.is_empty() {
        let mut size = 0;
        let over = rest.iter().position(|it| {
            size += it.size();
            size > block_bytes
        });
        let batches;
        (batches, rest) = rest.split_at(over.map_or(rest.len(), |it| it.max(1)));
        let end = rest.first().map_or(range.end, |next| next.header.base);
        let (block, encoded) = Block::encode(batches, end, position);
        position += block.bytes;
        head.blocks.push(block);
        parts.push(encoded);
    }
    parts
}

async fn put(objects: &Objects, key: String, parts: Vec<Bytes>) -> Result<(), Failure> {
    objects.port.call(Request::Put { key: key.clone(), parts: parts.clone() }).await?;
    let mut end = 0;
    let checks = parts.chunks(PARTS_PER_CHECK).map(|parts| {
        let (start, key) = (end, &key);
        end += parts.iter().map(|it| it.len() as u64).sum::<u64>();
        async move {
            let mut stored = fetch_key(&objects.port, key.clone(), start..end).await?;
            let is_same = parts.iter().all(|part| stored.split_to(part.len()) == part);
            is_same
                .then_some(())
                .ok_or_else(|| Failure::about(key, "was read back with other contents"))
        }
    });
    try_join_all(checks).await.map(drop)
}
