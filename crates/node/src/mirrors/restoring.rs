//! Restores topics from the object store, as a mirror whose source is their objects.
//!
//! # Invariant
//!
//! The objects are only read. The copy uploads its own, so no two clusters or topics ever share one, and
//! a backup outlives whatever is restored from it.

use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures::executor::block_on;
use futures::future::join_all;
use hawser_mirror::calls::{Answer, Call, CopiedLog, Led, Run};
use hawser_mirror::topics;
use hawser_mirror::transactions::{OpenTransactions, SourceLog};
use hawser_model::metadata::{ManifestName, TopicFolder, TornTransaction};
use hawser_model::{Map, Offset};
use hawser_protocol::batch::{Ages, Batch, Copied, Dating, Kind};
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::{Aborted, Command, Failure, Reply, Withheld};

use super::worker::Worker;
use crate::threads;

const PARTITIONS_AT_ONCE: usize = 8;
const READ_BYTES: u32 = 2 << 20;
const IDLE_PAUSE: Duration = Duration::from_millis(200);

/// A partition that this broker leads.
struct Part {
    led: Led,
    folder: TopicFolder,
    /// What the store has, once that is known.
    stored: Option<Option<ManifestName>>,
    /// The offsets of the copy, while they are known.
    copied: Option<Range<Offset>>,
    transactions: OpenTransactions,
}

pub fn start(worker: &Arc<Worker>) {
    let own = Arc::clone(worker);
    let spawn = move || threads::spawn_when_possible("mirror-restore", move || restore(&own));
    worker.home.helpers.spawn_blocking(spawn);
}

fn restore(worker: &Worker) {
    let mut parts = Vec::<Part>::new();
    while let Some(cluster) = worker.cluster() {
        let mut known =
            Map::from_iter(parts.drain(..).map(|it| ((it.led.partition, it.led.epoch), it)));
        for (_, (source, _), led) in topics::led(&cluster, &worker.mirror.name, worker.home.id) {
            let (stored, copied, transactions) = Default::default();
            let new = Part { led, folder: source.into(), stored, copied, transactions };
            parts.push(known.remove(&(led.partition, led.epoch)).unwrap_or(new));
        }
        let due = parts.iter_mut().filter(|it| !it.is_done() && worker.is_running(&cluster));
        if !copy_some(worker, due.take(PARTITIONS_AT_ONCE).collect()) {
            sleep(IDLE_PAUSE);
        }
    }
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
    let (mut runs, mut advancing, mut trouble) = (Vec::new(), Vec::new(), Ok(()));
    for (part, outcome) in parts.into_iter().zip(outcomes) {
        match outcome {
            Ok((run, has_read)) => {
                advancing.push((part, has_read));
                runs.push(run);
            }
            // Retention may have moved on, if the objects' own cluster still runs.
            Err(why) => (part.stored, part.copied, trouble) = (None, None, Err(why)),
        }
    }
    worker.note("restoring", trouble);
    let mut has_advanced = false;
    for ((part, has_read), log) in advancing.into_iter().zip(ask(worker, Call::Append(runs))) {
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

/// If the operator has accepted a loss, the rest of a damaged object is read as having no batch, and no list of aborts.
async fn read_chunk(
    worker: &Worker,
    manifest: ManifestName,
    at: Offset,
) -> Result<(Chunk, Option<Vec<Aborted>>)> {
    let tiering = &worker.home.tiering;
    match tiering
        .ask(Command::Read { manifest, range: at..manifest.end, max_bytes: READ_BYTES })
        .await
    {
        Ok(Reply::Read { chunk, aborted }) => return Ok((chunk, Some(aborted))),
        Err(Failure::Corrupt(_)) => {}
        outcome => bail!(outcome.expect_err("each command has its own reply")),
    }
    let verdict = tiering.ask(Command::Verify { manifest, at }).await?;
    let Reply::Verified { object, damage: Some(damage) } = verdict else {
        bail!("the object store gave a wrong answer");
    };
    let may_lose = worker.mirror.source.skips_damage;
    ensure!(may_lose, "{damage}; to go on without it, restore again with --accept-loss");
    let loss =
        format!("giving up offsets {at} to {} of partition {}", object.end, manifest.partition);
    worker.note(&loss, Err(anyhow!(damage)));
    Ok((Chunk { range: at..object.end, batches: Vec::new() }, None))
}

async fn find(worker: &Worker, folder: TopicFolder, index: u32) -> Result<Option<ManifestName>> {
    if let Some(&chosen) = worker.mirror.source.histories.get(&index) {
        return Ok(chosen);
    }
    let (histories, _) = worker.home.tiering.histories(folder, index).await?;
    ensure!(histories.len() < 2, "partition {index} now has several histories; restore it anew");
    Ok(histories.first().map(|it| it.uploaded.manifest))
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
    let Reply::Withheld(Withheld { mut hidden, mut in_doubt, marked_from }, unended) = reply else {
        unreachable!("each command has its own reply")
    };
    // The ends of these had yet to be uploaded, unless a hole has followed in which they were lost.
    for it in unended.into_iter().filter(|it| it.offsets.start < marked_from) {
        let torn = TornTransaction { producer: it.producer, offsets: it.offsets };
        if it.due.is_some() {
            hidden.push(torn);
        } else if it.ended_by.end > manifest.end {
            in_doubt.push(torn);
        }
    }
    hidden.retain(|it| it.overlaps(&chunk.range));
    in_doubt.retain(|it| it.overlaps(&chunk.range));
    for TornTransaction { producer, offsets } in &in_doubt {
        let (first, index) = (offsets.start, manifest.partition);
        let name = format!(
            "the transaction of producer id {producer} from offset {first} of partition {index}"
        );
        ensure!(
            worker.mirror.source.skips_damage,
            "{name} may have lost records; to go on without it, restore again with --accept-loss"
        );
        worker.note(&format!("giving up {name}"), Err(anyhow!("it may have lost records")));
    }
    chunk.batches.retain(|Batch { header, .. }| {
        let by = header.contents.producer.filter(|_| header.contents.kind == Kind::Transactional);
        let mut torn = hidden.iter().chain(&in_doubt);
        !by.is_some_and(|by| {
            torn.any(|it| it.producer == by.id && it.offsets.contains(&header.base))
        })
    });
    Aborted::settle(aborted, &mut chunk.batches, marked_from);
    Ok(marked_from)
}

impl Part {
    fn is_done(&self) -> bool {
        let Some((stored, copied)) = self.stored.zip(self.copied.as_ref()) else { return false };
        stored.is_none_or(|it| copied.start >= it.start && copied.end >= it.end)
    }

    /// Also returns whether it has come any further.
    async fn read(&mut self, worker: &Worker) -> Result<(Run, bool)> {
        let Self { led, folder, .. } = *self;
        let Some(Range { end: from, .. }) = self.copied else {
            bail!("a partition is under min.insync.replicas, on a full disk, or has lost records");
        };
        if self.stored.is_none() {
            self.stored = Some(find(worker, folder, led.partition.index).await?);
        }
        let stored = self.stored.flatten();
        let start = stored.map_or(Offset::ZERO, |it| it.start);
        if start > from {
            self.transactions = OpenTransactions::default();
        }
        let search_from = self.transactions.search_from();
        let at = search_from.unwrap_or(from);
        let (mut records, mut end, mut is_damaged) = (Vec::new(), start.max(at), false);
        let mut source = SourceLog { end, marked_from: Offset::ZERO };
        if let Some(manifest) = stored.filter(|it| end < it.end) {
            let (mut chunk, aborted) = read_chunk(worker, manifest, end).await?;
            is_damaged = aborted.is_none();
            let aborted = aborted.unwrap_or_default();
            let marked_from = allow_for_losses(worker, manifest, &mut chunk, &aborted).await?;
            records.reserve(chunk.size());
            chunk.batches.iter().for_each(|it| it.write(&mut records));
            (end, source) = (chunk.range.end, SourceLog { end: manifest.end, marked_from });
        }
        let copied = Copied::read(records.into(), (at, None), &folder.cluster.to_string())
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
        let run = Run {
            led,
            from,
            batches,
            source_start: start,
            passes_deletion,
            has_holes: false,
            // Otherwise an old backup would expire as soon as it had been restored.
            dating: Dating::Told(Ages::default()),
        };
        Ok((run, end > at))
    }
}
