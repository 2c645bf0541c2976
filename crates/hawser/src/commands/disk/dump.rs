//! `hawser disk dump`: what a stopped broker's disk holds, down to its records.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use hawser_model::{DiskId, NodeId, Offset, ReplicaId, TopicId};
use hawser_protocol::batch::{Batch, Kind};
use hawser_storage::{Inspection, OpenError, RecoveredReplica, Salvage};
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::json;

use crate::show::{self, Format};

const UNKNOWN_PARTITION: i32 = -1;

#[derive(clap::Args)]
#[command(
    after_help = "The disk is only read. Exit code: 0 intact, 2 some data is missing or corrupt, \
                  or the files were searched."
)]
pub struct Arguments {
    /// The disk's folder
    path: PathBuf,
    // Finds corruption that recovery does not read. That gain was not measured. It is off by
    // default because it reads the whole disk. Give it when a disk is suspect. See
    // journal/operating.md.
    /// Read every batch, in search of corruption
    #[arg(long, conflicts_with = "replica")]
    check: bool,
    // Finds batches that recovery no longer names. That gain was not measured. It is off by default
    // because some of them were never acknowledged. Give it when no replica has a record that is
    // needed. See journal/operating.md.
    /// Search the files for batches without recovering the disk, as is done if recovery fails. This
    /// also finds batches that were never committed, have been deleted, or were set aside
    #[arg(long)]
    salvage: bool,
    /// List the batches of the replica with this id
    #[arg(long)]
    replica: Option<u64>,
    /// Start at this offset
    #[arg(long, value_name = "OFFSET", requires = "replica", default_value_t = 0)]
    from: u64,
    /// Print the replica's records instead of its batches, in a format of `hawser consume`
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
    /// Corruption in the journal has lost the latest writes, and it is not known of which replicas.
    lossy: bool,
    replicas: Vec<ReplicaSummary>,
}

#[derive(Serialize)]
struct ReplicaSummary {
    replica_id: ReplicaId,
    topic_id: TopicId,
    partition: u32,
    log_start_offset: Offset,
    /// The high watermark as this disk last recorded it. The partition's may be higher.
    high_watermark: Offset,
    log_end_offset: Offset,
    bytes: u64,
    missing: Vec<Range<Offset>>,
    lost_tail: bool,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    if arguments.salvage {
        return salvage(arguments);
    }
    let disk = Inspection::of(&arguments.path);
    if let Err(OpenError::Failed(reason)) = &disk
        && Salvage::of(&arguments.path).is_ok_and(|it| !it.is_empty())
    {
        eprintln!(
            "The disk cannot be recovered ({reason}), so its files are searched for batches."
        );
        return salvage(arguments);
    }
    let disk =
        disk.with_context(|| format!("cannot read the disk {}", arguments.path.display()))?;
    let is_intact = match arguments.replica.map(ReplicaId::new) {
        None => summarise(&disk, arguments)?,
        Some(id) => {
            let replica = disk.recovered.replicas.iter().find(|it| it.replica_id == id);
            list(
                &disk,
                replica.context("the disk has no such replica; leave out --replica to see them")?,
                arguments,
            )?
        }
    };
    Ok(ExitCode::from(if is_intact { 0 } else { 2 }))
}

/// Nothing shows that the batches which it finds are all that there were, so its exit code is 2.
fn salvage(arguments: &Arguments) -> Result<ExitCode> {
    let disk = Salvage::of(&arguments.path)?;
    eprintln!("Some of these batches may never have been committed, or have been deleted since.");
    if let Some(replica_id) = arguments.replica.map(ReplicaId::new) {
        let (mut outcome, mut end) = (Ok(()), Offset::ZERO);
        disk.read(replica_id, |batch| {
            let base = batch.header.base;
            if batch.header.end().get() > arguments.from {
                if base < std::mem::replace(&mut end, batch.header.end()) {
                    eprintln!(
                        "Two batches claim offset {base}. One has a corrupt header, or was replaced \
                         or compacted."
                    );
                }
                print_batch(batch, UNKNOWN_PARTITION, arguments, &mut outcome);
            }
        })?;
        outcome?;
    } else if arguments.json {
        let row = |(replica_id, found)| json!({ "replica_id": replica_id, "found": found });
        println!(
            "{}",
            json!({ "replicas": Vec::from_iter(disk.replicas()?.into_iter().map(row)) })
        );
    } else {
        let replicas = disk.replicas()?.into_iter();
        let rows = replicas.map(|(id, it)| [id.to_string(), show::list(it.iter().map(offsets))]);
        println!("{}", show::table(["REPLICA", "OFFSETS FOUND"], rows).trim_end());
    }
    Ok(ExitCode::from(2))
}

fn summarise(disk: &Inspection, arguments: &Arguments) -> Result<bool> {
    let Inspection { owner, recovered, .. } = disk;
    let (bar, mut replicas) = (ProgressBar::new(recovered.replicas.len() as u64), Vec::new());
    for replica in bar.wrap_iter(recovered.replicas.iter()) {
        let &RecoveredReplica { replica_id, partition, start, committed, bytes, lost_tail, .. } =
            replica;
        let missing = if arguments.check {
            disk.read(replica, start, |_| {})?
        } else {
            replica.missing.clone()
        };
        let end = replica.uncommitted.last().map_or(committed, |batch| batch.header.end());
        let (topic_id, partition) = (partition.topic, partition.index);
        replicas.push(ReplicaSummary {
            replica_id,
            topic_id,
            partition,
            log_start_offset: start,
            high_watermark: committed,
            log_end_offset: end,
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
        lossy: recovered.lossy || recovered.damaged_end,
        replicas,
    };
    let text = if arguments.json { serde_json::to_string(&summary)? } else { describe(&summary) };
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
        let tail = it.lost_tail.then(|| format!("{} on", it.log_end_offset));
        let missing = show::list(it.missing.iter().map(offsets).chain(tail));
        let [start, committed, end] =
            [it.log_start_offset, it.high_watermark, it.log_end_offset].map(|it| it.to_string());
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
    let headings = [
        "REPLICA",
        "TOPIC ID",
        "PARTITION",
        "LOG START",
        "HIGH WATERMARK",
        "LOG END",
        "SIZE",
        "MISSING",
    ];
    let table = show::table(headings, rows);
    format!("Disk {disk} of broker {broker} in cluster {cluster}. {state}.\n\n{table}")
}

fn list(disk: &Inspection, replica: &RecoveredReplica, arguments: &Arguments) -> Result<bool> {
    let mut outcome = Ok(());
    let missing = disk.read(replica, Offset::new(arguments.from), |batch| {
        print_batch(batch, replica.partition.index as i32, arguments, &mut outcome);
    })?;
    outcome?;
    missing.iter().for_each(|gap| eprintln!("missing or corrupt: {}", offsets(gap)));
    Ok(missing.is_empty())
}

/// Does nothing once `outcome` is an error.
fn print_batch(batch: &Batch, partition: i32, arguments: &Arguments, outcome: &mut Result<()>) {
    if outcome.is_ok() {
        let text = lines(batch, partition, arguments);
        *outcome = text.and_then(|text| Ok(crate::output::write_data(&text)?));
    }
}

fn lines(batch: &Batch, partition: i32, arguments: &Arguments) -> Result<Vec<u8>> {
    let Some(format) = &arguments.records else {
        let line = if arguments.json {
            serde_json::to_string(&batch.header)?
        } else {
            describe_batch(batch)
        };
        return Ok((line + "\n").into_bytes());
    };
    let mut text = Vec::new();
    if !matches!(batch.header.contents.kind, Kind::Marker { .. }) {
        for record in batch.records()?.iter().filter(|record| record.offset.get() >= arguments.from)
        {
            format.write(arguments.json, partition, &record, &mut text);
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

/// Formats a range as its first and its last offset, both inclusive.
fn offsets(range: &Range<Offset>) -> String {
    format!("{}-{}", range.start, range.end.get() - 1)
}
