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
            let new = Part { led, folder: source.into(), stored: None, copied: None };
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
    lost.into_iter().zip(found).for_each(|(part, log)| part.copied = log);

    let outcomes = block_on(join_all(parts.iter_mut().map(|it| it.read(worker))));
    let (mut runs, mut advancing, mut trouble) = (Vec::new(), Vec::new(), Ok(()));
    for (part, outcome) in parts.into_iter().zip(outcomes) {
        match outcome {
            Ok(run) => {
                advancing.push((part, !run.batches.is_empty()));
                runs.push(run);
            }
            // Retention may have moved on, if the objects' own cluster still runs.
            Err(why) => (part.stored, trouble) = (None, Err(why)),
        }
    }
    worker.note("restoring", trouble);
    let mut has_advanced = false;
    for ((part, has_batches), log) in advancing.into_iter().zip(ask(worker, Call::Append(runs))) {
        part.copied = log;
        has_advanced |= part.copied.is_some() && has_batches || part.is_done();
    }
    has_advanced
}

fn ask(worker: &Worker, call: Call) -> Vec<Option<Range<Offset>>> {
    let Ok((Answer::Logs(logs), _)) = worker.home.call(call).blocking_recv() else {
        return Vec::new();
    };
    let offsets = |log: CopiedLog| (!log.has_loss).then_some(log.start..log.end);
    logs.into_iter().map(|it| it.and_then(offsets)).collect()
}

/// If the operator has accepted a loss, the rest of a damaged object is read as having no batch.
async fn read_chunk(
    worker: &Worker,
    manifest: ManifestName,
    at: Offset,
) -> Result<(Chunk, Vec<Aborted>)> {
    let tiering = &worker.home.tiering;
    match tiering
        .ask(Command::Read { manifest, range: at..manifest.end, max_bytes: READ_BYTES })
        .await
    {
        Ok(Reply::Read { chunk, aborted }) => return Ok((chunk, aborted)),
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
    Ok((Chunk { range: at..object.end, batches: Vec::new() }, Vec::new()))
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
/// may any of its batches depend on a marker that may be lost.
async fn allow_for_losses(
    worker: &Worker,
    manifest: ManifestName,
    chunk: &mut Chunk,
    aborted: &[Aborted],
) -> Result<()> {
    let reply = worker.home.tiering.ask(Command::Withheld { manifest }).await?;
    let Reply::Withheld(Withheld { mut hidden, mut in_doubt, marked_from }, unended) = reply else {
        unreachable!("each command has its own reply")
    };
    // No hole has followed these, so their ends were not lost, but had yet to be uploaded.
    let partial =
        unended.into_iter().filter(|it| it.due.is_some() && it.offsets.start < marked_from);
    hidden.extend(partial.map(|it| TornTransaction { producer: it.producer, offsets: it.offsets }));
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
    Ok(())
}

impl Part {
    fn is_done(&self) -> bool {
        let Some((stored, copied)) = self.stored.zip(self.copied.as_ref()) else { return false };
        stored.is_none_or(|it| copied.start >= it.start && copied.end >= it.end)
    }

    async fn read(&mut self, worker: &Worker) -> Result<Run> {
        let Self { led, folder, .. } = *self;
        let Some(Range { end: from, .. }) = self.copied else {
            bail!("a partition is under min.insync.replicas, on a full disk, or has lost records");
        };
        if self.stored.is_none() {
            self.stored = Some(find(worker, folder, led.partition.index).await?);
        }
        let stored = self.stored.flatten();
        let start = stored.map_or(Offset::ZERO, |it| it.start);
        let (mut records, mut end, mut is_hole) = (Vec::new(), start.max(from), true);
        if let Some(manifest) = stored.filter(|it| end < it.end) {
            let (mut chunk, aborted) = read_chunk(worker, manifest, end).await?;
            is_hole = chunk.batches.is_empty();
            allow_for_losses(worker, manifest, &mut chunk, &aborted).await?;
            records.reserve(chunk.size());
            chunk.batches.iter().for_each(|it| it.write(&mut records));
            end = chunk.range.end;
        }
        let passes_deletion = start > from || is_hole;
        let copied = Copied::read(records.into(), (from, None), &folder.cluster.to_string())
            .and_then(|it| Ok([it.batches, Copied::up_to_start(it.end, end)?.batches].concat()));
        let batches =
            copied.map_err(|why| anyhow!("the batch at {from} cannot be copied: {why:?}"))?;
        Ok(Run {
            led,
            from,
            batches,
            source_start: start,
            passes_deletion,
            has_holes: false,
            // Otherwise an old backup would expire as soon as it had been restored.
            dating: Dating::Told(Ages::default()),
        })
    }
}
