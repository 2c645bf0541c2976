//! `hawser disk dump`: what a stopped broker's disk holds, down to its records.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use hawser_model::{DiskId, NodeId, Offset, ReplicaId, TopicId};
use hawser_protocol::batch::{Batch, Kind};
use hawser_storage::{Inspection, RecoveredReplica};
use indicatif::ProgressBar;
use serde::Serialize;

use crate::show::{self, Format};

#[derive(clap::Args)]
#[command(after_help = "It changes nothing. Exit code: 0 all that was read is whole, 2 it is not.")]
pub struct Arguments {
    /// The disk's folder
    path: PathBuf,
    /// Read every batch, in search of corruption
    #[arg(long, conflicts_with = "replica")]
    check: bool,
    /// List this replica's batches
    #[arg(long)]
    replica: Option<u64>,
    #[arg(long, value_name = "OFFSET", requires = "replica", default_value_t = 0)]
    from: u64,
    /// Its records instead, as in `hawser consume --uncommitted`
    #[arg(long, value_name = "FORMAT", requires = "replica")]
    #[arg(num_args = 0..=1, default_missing_value = "%o%t%k%t%v")]
    records: Option<Format>,
    /// Print JSON, one value to a line
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Summary<'a> {
    cluster: &'a str,
    broker: NodeId,
    disk: DiskId,
    closed_cleanly: bool,
    /// Damage to the journal has cost writes, and it is not known whose.
    lossy: bool,
    replicas: Vec<Held>,
}

#[derive(Serialize)]
struct Held {
    replica_id: ReplicaId,
    topic_id: TopicId,
    partition: u32,
    start: Offset,
    /// As far as this disk was told. More may have been.
    committed: Offset,
    end: Offset,
    bytes: u64,
    missing: Vec<Range<Offset>>,
    lost_tail: bool,
}

pub fn run(asked: &Arguments) -> Result<ExitCode> {
    let disk = Inspection::of(&asked.path);
    let disk = disk.with_context(|| format!("cannot read the disk {}", asked.path.display()))?;
    let is_whole = match asked.replica.map(ReplicaId::new) {
        None => summarise(&disk, asked)?,
        Some(id) => {
            let replica_id = disk.recovered.replicas.iter().find(|held| held.replica_id == id);
            list(
                &disk,
                replica_id.context("it has no such replica; leave out --replica to see them")?,
                asked,
            )?
        }
    };
    Ok(ExitCode::from(if is_whole { 0 } else { 2 }))
}

fn summarise(disk: &Inspection, asked: &Arguments) -> Result<bool> {
    let Inspection { owner, recovered, .. } = disk;
    let (bar, mut replicas) = (ProgressBar::new(recovered.replicas.len() as u64), Vec::new());
    for held in bar.wrap_iter(recovered.replicas.iter()) {
        let &RecoveredReplica { replica_id, partition, start, committed, bytes, lost_tail, .. } =
            held;
        let missing =
            if asked.check { disk.read(held, start, |_| {})? } else { held.missing.clone() };
        let end = held.uncommitted.last().map_or(committed, |batch| batch.header.end());
        let (topic_id, partition) = (partition.topic, partition.index);
        replicas.push(Held {
            replica_id,
            topic_id,
            partition,
            start,
            committed,
            end,
            bytes,
            missing,
            lost_tail,
        });
    }
    bar.finish_and_clear();
    let summary = Summary {
        cluster: &owner.cluster,
        broker: owner.node,
        disk: recovered.disk,
        closed_cleanly: recovered.closed_by.is_some(),
        lossy: recovered.lossy,
        replicas,
    };
    let text = if asked.json { serde_json::to_string(&summary)? } else { describe(&summary) };
    println!("{}", text.trim_end());
    Ok(!summary.lossy && summary.replicas.iter().all(|it| it.missing.is_empty() && !it.lost_tail))
}

fn describe(
    Summary { cluster, broker, disk, closed_cleanly, lossy, replicas }: &Summary,
) -> String {
    let state = match (lossy, closed_cleanly) {
        (true, _) => "Its journal is CORRUPT, and its last writes are lost",
        (false, true) => "It was closed cleanly",
        (false, false) => "It was not closed cleanly",
    };
    let rows = replicas.iter().map(|it| {
        let tail = it.lost_tail.then(|| format!("{} on", it.end));
        let missing = show::list(it.missing.iter().map(offsets).chain(tail));
        let [start, committed, end] = [it.start, it.committed, it.end].map(|it| it.to_string());
        let (topic, partition) = (it.topic_id.to_string(), it.partition.to_string());
        [
            it.replica_id.to_string(),
            topic,
            partition,
            start,
            committed,
            end,
            show::bytes(it.bytes),
            missing,
        ]
    });
    let headings =
        ["REPLICA", "TOPIC ID", "PARTITION", "START", "COMMITTED", "END", "SIZE", "MISSING"];
    let table = show::table(headings, rows);
    format!("Disk {disk} of broker {broker} in cluster {cluster}. {state}.\n\n{table}")
}

fn list(disk: &Inspection, replica_id: &RecoveredReplica, asked: &Arguments) -> Result<bool> {
    let mut outcome = Ok(());
    let missing = disk.read(replica_id, Offset::new(asked.from), |batch| {
        if outcome.is_ok() {
            outcome = lines(batch, replica_id, asked)
                .and_then(|text| Ok(crate::output::write_data(&text)?));
        }
    })?;
    outcome?;
    missing.iter().for_each(|gap| eprintln!("missing or corrupt: {}", offsets(gap)));
    Ok(missing.is_empty())
}

fn lines(batch: &Batch, replica_id: &RecoveredReplica, asked: &Arguments) -> Result<Vec<u8>> {
    let Some(format) = &asked.records else {
        let line =
            if asked.json { serde_json::to_string(&batch.header)? } else { describe_batch(batch) };
        return Ok((line + "\n").into_bytes());
    };
    let (partition, mut text) = (replica_id.partition.index as i32, Vec::new());
    if !matches!(batch.header.contents.kind, Kind::Marker { .. }) {
        for record in batch.records()?.iter().filter(|record| record.offset.get() >= asked.from) {
            format.write(asked.json, partition, &record, &mut text);
        }
    }
    Ok(text)
}

fn describe_batch(batch: &Batch) -> String {
    let (header, size) = (batch.header, show::bytes(batch.size() as u64));
    let (range, date) = (offsets(&(header.base..header.end())), show::date(header.appended_at));
    let mut line = format!("{range}  {date}  leader epoch {}, {size}", header.epoch);
    if let Some(stamp) = header.contents.producer {
        let sequence = show::list(stamp.sequence);
        line += &format!(", producer {} epoch {} sequence {sequence}", stamp.id, stamp.epoch);
    }
    match header.contents.kind {
        Kind::Plain => line,
        Kind::Transactional => line + ", in a transaction",
        Kind::Marker { outcome, .. } => line + &format!(", {outcome:?}").to_lowercase(),
    }
}

/// The first and the last.
fn offsets(range: &Range<Offset>) -> String {
    format!("{}-{}", range.start, range.end.get() - 1)
}
