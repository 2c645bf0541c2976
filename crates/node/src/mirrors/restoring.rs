//! Restores topics from the object store, as a mirror whose source is their objects.
//!
//! # Invariant
//!
//! The objects are only read. The copy uploads its own, so no two clusters or topics ever share one, and
//! a backup outlives whatever is restored from it. What is copied follows from the plan in the mirror alone, whichever
//! broker leads, and whatever the store has gained or lost since.

use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures::executor::block_on;
use futures::future::join_all;
use hawser_mirror::calls::{Answer, Call, CopiedLog, Led, Run};
use hawser_mirror::topics;
use hawser_mirror::transactions::{OpenTransactions, SourceLog};
use hawser_model::metadata::{ManifestName, TopicFolder, TornTransaction};
use hawser_model::{Map, Offset, ProducerId};
use hawser_protocol::batch::{Ages, Batch, Copied, Dating, Kind, Outcome};
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::{Aborted, Command, Failure, Reply, Withheld, topic_folder};

use super::worker::Worker;
use crate::api::Obstacle;
use crate::{clock, threads};

const PARTITIONS_AT_ONCE: usize = 8;
const READ_BYTES: u32 = 2 << 20;
const IDLE_PAUSE: Duration = Duration::from_millis(200);
/// A partition waits while so much of it awaits its upload, and all do while that is so of as many as are copied at once.
const MOST_BACKLOG_BYTES: u64 = 32 << 20;
/// A wait for uploads is reported once it has lasted this long.
const USUAL_WAIT: Duration = Duration::from_secs(10);
const AWAITS_UPLOADS: &str = "it waits for its uploads; see `hawser status`. If the store is read-only, keep all on the \
                              disks: restore again with `--set remote.log.copy.disable=true --set local.retention.ms=-2 \
                              --set local.retention.bytes=-2`";

/// A partition that this broker leads.
struct Part {
    led: Led,
    folder: TopicFolder,
    /// What the plan has for it. Only that of an earlier release may leave a partition out.
    stored: Option<Option<ManifestName>>,
    /// Where the copy is to end.
    end: Offset,
    /// The offsets of the copy, while they are known.
    copied: Option<Range<Offset>>,
    transactions: OpenTransactions,
    /// Those that have failed least go first, so that none holds up the others.
    failures: u64,
    /// The last [`CopiedLog::backlog_bytes`]. Only copying makes it grow.
    backlog_bytes: u64,
}

pub fn start(worker: &Arc<Worker>) {
    let own = Arc::clone(worker);
    let spawn = move || threads::spawn_when_possible("mirror-restore", move || restore(&own));
    worker.home.helpers.spawn_blocking(spawn);
}

fn restore(worker: &Worker) {
    let (mut parts, mut waiting_since) = (Vec::<Part>::new(), None);
    while let Some(cluster) = worker.cluster() {
        let mut known =
            Map::from_iter(parts.drain(..).map(|it| ((it.led.partition, it.led.epoch), it)));
        for (_, (source, _), led) in topics::led(&cluster, &worker.mirror.name, worker.home.id) {
            let stored = worker.mirror.source.histories.get(&led.partition.index).copied();
            let (folder, (copied, transactions, failures, backlog_bytes)) =
                (source.into(), Default::default());
            let end = stored.flatten().map_or(Offset::ZERO, |it| worker.mirror.source.end_of(it));
            let new =
                Part { led, folder, stored, end, copied, transactions, failures, backlog_bytes };
            parts.push(known.remove(&(led.partition, led.epoch)).unwrap_or(new));
        }
        parts.sort_by_key(|it| it.failures);
        let is_running = worker.is_running(&cluster) && parts.iter().any(|it| !it.is_done());
        let limit = if is_running { backlog_limit(worker, &mut parts) } else { 0 };
        let due = parts.iter_mut().filter(|it| !it.is_done() && it.backlog_bytes < limit);
        let (due, now) = (Vec::from_iter(due.take(PARTITIONS_AT_ONCE)), clock::instant());
        waiting_since = (is_running && due.is_empty()).then(|| waiting_since.unwrap_or(now));
        let is_stuck = waiting_since.is_some_and(|since| now - since > USUAL_WAIT);
        let why = is_stuck.then(|| anyhow!(AWAITS_UPLOADS));
        worker.note("keeping the restore from filling the disks", why.map_or(Ok(()), Err));
        if !copy_some(worker, due) {
            sleep(IDLE_PAUSE);
        }
    }
}

/// The backlog below which a partition may go on. It asks anew for those that would hold any up.
fn backlog_limit(worker: &Worker, parts: &mut [Part]) -> u64 {
    let limit = |parts: &[Part]| {
        let bytes = parts.iter().map(|it| it.backlog_bytes).sum::<u64>();
        if bytes < MOST_BACKLOG_BYTES * PARTITIONS_AT_ONCE as u64 { MOST_BACKLOG_BYTES } else { 0 }
    };
    let least = limit(parts).max(1);
    let behind = Vec::from_iter(parts.iter_mut().filter(|it| it.backlog_bytes >= least));
    if !behind.is_empty() {
        let found = ask(worker, Call::Peek(behind.iter().map(|it| it.led).collect()));
        for (part, log) in behind.into_iter().zip(found) {
            part.backlog_bytes = log.map_or(0, |it| it.backlog_bytes);
        }
    }
    limit(parts)
}

/// Returns whether any batch was copied.
fn copy_some(worker: &Worker, mut parts: Vec<&mut Part>) -> bool {
    if parts.is_empty() {
        return false;
    }
    let lost = Vec::from_iter(parts.iter_mut().filter(|it| it.copied.is_none()));
    let found = ask(worker, Call::Locate(lost.iter().map(|it| it.led).collect()));
    for (part, log) in lost.into_iter().zip(found).filter_map(|(part, log)| Some((part, log?))) {
        (part.copied, part.transactions) =
            (Some(log.start..log.end), OpenTransactions::new(log.open));
    }

    let outcomes = block_on(join_all(parts.iter_mut().map(|it| it.read(worker))));
    let (mut runs, mut advancing) = (Vec::new(), Vec::new());
    for (part, outcome) in parts.into_iter().zip(outcomes) {
        let activity = format!("restoring partition {}", part.led.partition.index);
        if outcome.is_err() {
            (part.copied, part.failures) = (None, part.failures + 1);
        }
        let advance = |(run, has_read)| {
            advancing.push((part, has_read));
            runs.push(run);
        };
        worker.note(&activity, outcome.map(advance));
    }
    let mut has_advanced = false;
    for ((part, has_read), log) in advancing.into_iter().zip(ask(worker, Call::Append(runs))) {
        part.backlog_bytes = log.as_ref().map_or(part.backlog_bytes, |it| it.backlog_bytes);
        part.copied = log.map(|it| it.start..it.end);
        has_advanced |= part.copied.is_some() && has_read || part.is_done();
    }
    has_advanced
}

fn ask(worker: &Worker, call: Call) -> Vec<Option<CopiedLog>> {
    let Ok((Answer::Logs(logs), _)) = worker.home.call(call).blocking_recv() else {
        return Vec::new();
    };
    logs.into_iter().map(|log| log.filter(|it| !it.has_loss)).collect()
}

/// Offsets that the plan gives up are read as having no batch, and no list of aborts.
async fn read_chunk(
    worker: &Worker,
    manifest: ManifestName,
    at: Offset,
) -> Result<(Chunk, Option<Vec<Aborted>>), Failure> {
    let lost = worker.mirror.source.losses_of(manifest.partition).map(|it| &it.offsets);
    let next = lost.filter(|it| !it.is_empty() && it.end > at).min_by_key(|it| it.start);
    if let Some(lost) = next.filter(|it| it.start <= at) {
        return Ok((Chunk { range: at..lost.end.min(manifest.end), batches: Vec::new() }, None));
    }
    let range = at..next.map_or(manifest.end, |it| it.start.min(manifest.end));
    let read = Command::Read { manifest, range, max_bytes: READ_BYTES };
    let Reply::Read { chunk, aborted } = worker.home.tiering.ask(read).await? else {
        unreachable!("each command has its own reply")
    };
    Ok((chunk, Some(aborted)))
}

/// A copy has no list of the transactions that a loss has torn, so it must not have their records. Nor
/// may it have aborted ones whose marker may be lost. Returns the offset from which none is.
async fn allow_for_losses(
    worker: &Worker,
    manifest: ManifestName,
    chunk: &mut Chunk,
    aborted: &[Aborted],
) -> Result<Offset> {
    let reply = worker.home.tiering.ask(Command::Withheld { manifest }).await?;
    let Reply::Withheld(Withheld { hidden, in_doubt, marked_from }) = reply else {
        unreachable!("each command has its own reply")
    };
    let given_up = worker.mirror.source.losses_of(manifest.partition);
    let given_up = given_up.flat_map(|it| it.transactions.clone());
    let given_up = given_up.map(|(producer, offsets)| TornTransaction { producer, offsets });
    let all = given_up.chain(hidden).chain(in_doubt);
    let torn = Vec::from_iter(all.filter(|it| it.overlaps(&chunk.range)));
    chunk.batches.retain(|Batch { header, .. }| {
        let by = header.contents.producer.filter(|_| header.contents.kind == Kind::Transactional);
        !by.is_some_and(|by| {
            torn.iter().any(|it| it.producer == by.id && it.offsets.contains(&header.base))
        })
    });
    Aborted::settle(aborted, &mut chunk.batches, marked_from);
    Ok(marked_from)
}

impl Part {
    fn is_done(&self) -> bool {
        let Some((stored, copied)) = self.stored.zip(self.copied.as_ref()) else { return false };
        stored.is_none_or(|it| copied.start >= it.start && copied.end >= self.end)
    }

    /// Also returns whether it has come any further.
    async fn read(&mut self, worker: &Worker) -> Result<(Run, bool)> {
        let Self { led, folder, .. } = *self;
        let Some(Range { end: from, .. }) = self.copied else {
            bail!("a partition is under min.insync.replicas, on a full disk, or has lost records");
        };
        let stored = self
            .stored
            .context("an earlier release began this; delete the topic, and restore it anew")?;
        let start = stored.map_or(Offset::ZERO, |it| it.start);
        if start > from {
            self.transactions = OpenTransactions::default();
        }
        let search_from = self.transactions.search_from();
        let at = search_from.unwrap_or(from);
        let (mut records, mut end, mut is_damaged) = (Vec::new(), start.max(at), false);
        let mut source = SourceLog { end, marked_from: Offset::ZERO, unpurged_from: None };
        if let Some(manifest) = stored.filter(|it| end < it.end) {
            let obstacle = Obstacle { partition: manifest.partition, offset: end };
            let (mut chunk, aborted) = match read_chunk(worker, manifest, end).await {
                Err(why @ Failure::Unavailable(_)) => bail!(why),
                outcome => outcome.context(obstacle)?,
            };
            is_damaged = aborted.is_none();
            let marked_from = match aborted {
                // The manifest itself may be among what is lost.
                None if chunk.range.end == manifest.end || search_from.is_none() => Offset::ZERO,
                all => {
                    allow_for_losses(worker, manifest, &mut chunk, &all.unwrap_or_default()).await?
                }
            };
            records.reserve(chunk.size());
            chunk.batches.iter().for_each(|it| it.write(&mut records));
            (end, source) =
                (chunk.range.end, SourceLog { end: manifest.end, marked_from, ..source });
        }
        let is_at_end =
            |it: &ManifestName| search_from.is_none() && (it.end..self.end).contains(&from);
        if let Some(manifest) = stored.filter(is_at_end) {
            let due = &worker.mirror.source.unended_in(manifest.partition)
                [(from - manifest.end) as usize..];
            let batches =
                (0..).zip(due).map(|(place, &it)| commit_marker(from + place, it)).collect();
            return Ok((Run { batches, ..empty_run(led, from, start) }, true));
        }
        // Not by the cluster: the source may itself have been restored there, and have these producers under such ids.
        let copied = Copied::read(records.into(), (at, None), &topic_folder(folder))
            .and_then(|it| Ok([it.batches, Copied::up_to_start(it.end, end)?.batches].concat()));
        let mut batches =
            copied.map_err(|why| anyhow!("the batch at {at} cannot be copied: {why:?}"))?;
        let passes_deletion = search_from.is_none() && (start > from || is_damaged);
        if search_from.is_some() {
            self.transactions.search(&std::mem::take(&mut batches), end, source);
        } else if passes_deletion {
            self.transactions = OpenTransactions::default();
        }
        let Ok(batches) = self.transactions.admit(batches, source) else {
            bail!("the transactions that are open at offset {at} cannot be ended; restore it anew");
        };
        Ok((Run { batches, passes_deletion, ..empty_run(led, from, start) }, end > at))
    }
}

fn empty_run(led: Led, from: Offset, source_start: Offset) -> Run {
    Run {
        led,
        from,
        batches: Vec::new(),
        source_start,
        passes_deletion: false,
        has_holes: false,
        // Otherwise an old backup would expire as soon as it had been restored.
        dating: Dating::Told(Ages::default()),
    }
}

/// Stands for one that was not uploaded. Without it, the promotion would abort the transaction.
fn commit_marker(at: Offset, producer: ProducerId) -> Batch {
    let mut hole = Copied::up_to_start(at, at + 1).expect("one offset is a small hole").batches;
    hole.remove(0).substitute(producer, Outcome::Commit).0
}
