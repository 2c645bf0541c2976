//! Reads every replica off a stopped broker's disk, with no cluster there to cover for it.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use bytes::{BufMut, BytesMut};
use hawser_model::{DiskId, NodeId, Now, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_storage::fs::RealFileSystem;
use hawser_storage::{
    Command, Completion, Disk, Options, Owner, Priority, ReadId, RecoveredReplica, WorkQueue,
};
use hawser_tiering::{Command as Tier, MemoryStore, Reply, Tiering};

use crate::history::{Event, Log};
use crate::wire::records;

const READ_BYTES: u32 = 1 << 20;

/// Opening a disk may write to it, so give this a duplicate of one that is to be used again.
pub fn read(path: &Path, cluster: &str, broker: u32) -> Result<Vec<Event>> {
    let owner = Owner { cluster: cluster.to_owned(), node: NodeId::new(broker) };
    let files = Arc::new(RealFileSystem::new(path));
    let (disk, recovered) = Disk::open(files, &owner, DiskId::new(1), Options::default(), now())
        .with_context(|| format!("cannot open {}", path.display()))?;
    let event = |replica: &RecoveredReplica| Event::Replica {
        topic: replica.partition.topic.get(),
        index: replica.partition.index as i32,
        broker: broker as i32,
        disk: path.file_name().unwrap_or_default().to_string_lossy().into_owned(),
        committed: replica.committed.get() as i64,
        log: read_replica(&disk, replica),
    };
    Ok(recovered.replicas.iter().map(event).collect())
}

/// Like [`read`], but by another build's `torture dump`.
pub fn read_with(program: &Path, path: &Path, cluster: &str, broker: u32) -> Result<Vec<Event>> {
    let folder = tempfile::tempdir()?;
    let out = folder.path().join("replicas.jsonl");
    let mut dump = std::process::Command::new(program);
    dump.args(["dump", "--cluster", cluster, "--broker", &broker.to_string(), "--out"]);
    hawser_harness::run(dump.arg(&out).arg(path))?;
    Ok(crate::history::load(&[out])?.into_iter().map(|entry| entry.event).collect())
}

/// Puts before each replica's records those that only the objects in this folder have, so that the checks
/// judge both tiers as one log. Returns how many there were.
pub fn add_tiered(replicas: &mut [Event], store: &Path) -> Result<usize> {
    let (mut objects, mut paths) = (MemoryStore::default(), vec![store.to_owned()]);
    while let Some(path) = paths.pop() {
        let key = path.strip_prefix(store)?.to_string_lossy().into_owned();
        match std::fs::read_dir(&path) {
            Ok(entries) => paths.extend(entries.flatten().map(|it| it.path())),
            Err(_) => _ = objects.objects.insert(key, std::fs::read(path)?.into()),
        }
    }
    let (mut tiering, mut added) = (Tiering::new(Default::default(), Default::default()), 0);
    let mut ask = |command| tiering.complete(command, |it| objects.apply(it));
    let Reply::Topics(folders) = ask(Tier::Topics)? else { bail!("no list of topics") };
    for replica in replicas {
        let Event::Replica { topic, index, log, .. } = replica else { continue };
        let Some(folder) = folders.iter().map(|it| it.folder).find(|it| it.topic.get() == *topic)
        else {
            continue;
        };
        let found = ask(Tier::Histories { folder, partition: *index as u32 })?;
        let Reply::Histories { histories, .. } = found else { bail!("no list of histories") };
        let found = histories.into_iter().map(|it| it.uploaded);
        let Some(uploaded) = found.max_by_key(|it| (it.start, it.end)) else { continue };
        let mut range = uploaded.start..uploaded.end.min(Offset::new(log.start as u64));
        let mut older = Log { start: range.start.to_wire(), ..Log::default() };
        while !range.is_empty() {
            let read = Tier::Read {
                manifest: uploaded.manifest,
                range: range.clone(),
                max_bytes: READ_BYTES,
            };
            let Reply::Read { chunk, .. } = ask(read)? else { bail!("no batches") };
            chunk.batches.iter().try_for_each(|batch| decode(batch, &mut older))?;
            range.start = chunk.range.end;
        }
        // Retention may have passed all objects before their manifest has heard of it.
        if older.start < log.start && log.start <= uploaded.end.to_wire() {
            older.records.retain(|it| it.offset < log.start);
            added += older.records.len();
            log.start = older.start;
            log.records.splice(..0, older.records);
        }
    }
    Ok(added)
}

/// The first damage that [`read`] found, if any.
pub fn corruption(replicas: &[Event]) -> Option<String> {
    replicas.iter().find_map(|replica| match replica {
        Event::Replica { topic, index, log, .. } => {
            Some(format!("{topic}/{index}: {}", log.corruption.first()?))
        }
        _ => None,
    })
}

fn read_replica(disk: &Disk, replica: &RecoveredReplica) -> Log {
    let end = replica.uncommitted.last().map_or(replica.committed, |batch| batch.header.end());
    let mut log =
        Log { start: replica.start.get() as i64, end: end.get() as i64, ..Log::default() };
    log.corruption.extend(replica.missing.iter().map(|range| format!("{range:?} is missing")));
    log.corruption.extend(replica.state.is_none().then(|| "its saved state is corrupt".into()));
    log.corruption.extend(replica.lost_tail.then(|| "its tail is corrupt".into()));
    if let Err(error) = read_records(disk, replica, &mut log) {
        log.corruption.push(format!("{error:#}"));
    }
    log
}

fn read_records(disk: &Disk, replica: &RecoveredReplica, log: &mut Log) -> Result<()> {
    let mut position = replica.start;
    while position < replica.committed {
        let (batches, after) = read_chunk(disk, replica.replica_id, position..replica.committed)?;
        batches.iter().try_for_each(|batch| decode(batch, log))?;
        position = after;
    }
    replica.uncommitted.iter().try_for_each(|batch| decode(batch, log))
}

fn read_chunk(
    disk: &Disk,
    replica_id: ReplicaId,
    range: Range<Offset>,
) -> Result<(Vec<Batch>, Offset)> {
    let (id, from) = (ReadId(range.start.get()), range.start);
    disk.submit(Command::Read {
        id,
        replica_id,
        range,
        max_bytes: READ_BYTES,
        priority: Priority::Client,
    });
    let mut completions = Vec::new();
    while disk.work(WorkQueue::Reads, now(), &mut completions) {}
    for completion in completions {
        if let Completion::Read { result, .. } = completion {
            let chunk = result.map_err(|error| anyhow!("reading from {from} gives {error:?}"))?;
            return Ok((chunk.batches, chunk.range.end));
        }
    }
    bail!("reading from {from} gives nothing")
}

fn decode(batch: &Batch, log: &mut Log) -> Result<()> {
    let mut bytes = BytesMut::new();
    bytes.put_u64(batch.header.base.get());
    bytes.put_u32((size_of::<u32>() + batch.body.len()).try_into()?);
    bytes.put_u32(batch.header.epoch.get());
    bytes.put_slice(&batch.body);
    let (records, _) = records::take_batch(&mut bytes.freeze())?.context("a batch is cut short")?;
    log.records.extend(records.into_iter().filter(|stored| stored.offset >= log.start));
    Ok(())
}

/// Time stands still, so nothing falls due but the reads.
fn now() -> Now {
    Now::default()
}
