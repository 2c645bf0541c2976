//! Migrates one of a broker's disks.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use hawser_model::metadata::Cluster;
use hawser_model::{Offset, ReplicaId};
use hawser_storage::fs::{Access, FileSystem, if_found};
use hawser_storage::import::{FileId, Import, ImportedLog, JournalId};
use hawser_storage::{Owner, peek_at_owner};

use crate::copy::Copier;
use crate::old::frames::{Files, data_files};
use crate::old::schema::{METADATA_COPY, Page};
use crate::plan::{self, Found, Log, Plan, RESERVES};
use crate::{Outcome, replay, values};

/// For the new journal, and for the blocks that new files leave partly unused.
const SLACK_BYTES: u64 = 2 << 20;

/// Finds what would stop the migration, and changes nothing. Breaks if there is nothing to migrate.
pub fn check(fs: &dyn FileSystem, owner: &Owner) -> Result<ControlFlow<Outcome, Plan>> {
    let plan = match plan::find(fs)? {
        Found::Nothing => return Ok(ControlFlow::Break(Outcome::Empty)),
        Found::Current => {
            peek_at_owner(fs, owner)?;
            return Ok(ControlFlow::Break(Outcome::AlreadyCurrent));
        }
        Found::Old(checkpoint) => replay::plan(fs, *checkpoint)?,
        Found::Plan(plan) => *plan,
    };
    let Owner { cluster, node } = &plan.label.owner;
    ensure!(plan.label.owner == *owner, "it belongs to node {node} of cluster {cluster:?}");
    if plan.serial == 0 {
        check_plan(fs, &plan)?;
    }
    Ok(ControlFlow::Continue(plan))
}

pub fn migrate(
    fs: &Arc<dyn FileSystem>,
    owner: &Owner,
    progress: &mut dyn FnMut(u64, u64),
) -> Result<Outcome> {
    let (shared, fs) = (fs.clone(), &**fs);
    let mut plan = match check(fs, owner)? {
        ControlFlow::Break(outcome) => return Ok(outcome),
        ControlFlow::Continue(plan) => plan,
    };
    if plan.serial == 0 {
        prepare(fs)?;
    }
    plan.save(fs)?;

    let mut import = Import::new(shared, plan.label.disk, owner.clone(), plan.new_secret);
    let (mut done, total) = (0, sizes(fs, plan.sources())?.iter().sum());
    let progress = &mut |bytes| {
        done += bytes;
        progress(u64::min(done, total), total);
    };
    progress(0);
    let mut copier = Copier { fs, import: &import, plan: &mut plan, progress };
    copier.copy_segments()?;
    copier.copy_journal()?;

    let (files, state_files) = (plan.files(fs), plan.state_files());
    let copy = plan.logs.remove(&METADATA_COPY).unwrap_or_default();
    let metadata = values::metadata(&saved(files, METADATA_COPY, &copy)?.unwrap_or_default());
    import.begin_files_at(FileId(plan.next_file));
    for (&replica_id, log) in &plan.logs {
        assert!(log.parts.is_empty(), "replica {replica_id} has not been copied");
        let (imported, name) = (convert(files, replica_id, log)?, name(log, metadata.as_ref()));
        plan.warnings.extend(gaps(log).into_iter().map(|gap| {
            let (first, last) = (gap.start, gap.end.get() - 1);
            format!("offsets {first} to {last} of {name} could not be read, and must come from other replicas")
        }));
        if imported.state.is_none() {
            plan.warnings.push(format!(
                "the producer state of {name} could not be read, and will be rebuilt"
            ));
        }
        import.add(replica_id, imported)?;
    }
    let kept = fs
        .list()?
        .into_iter()
        .filter(|it| it.strip_suffix(".aside").is_some_and(|it| plan.aside.contains(it)));
    plan.warnings.extend(kept.map(|name| format!("{name} keeps what could not be read")));
    import.finish(plan.state, metadata.as_ref(), JournalId(plan.new_journal))?;
    // After a crash here, the broker removes them.
    state_files.iter().try_for_each(|name| if_found(fs.remove(name)).map(drop))?;
    fs.sync_folder()?;
    Ok(Outcome::Converted { warnings: plan.warnings })
}

fn check_plan(fs: &dyn FileSystem, plan: &Plan) -> Result<()> {
    for (&replica_id, log) in plan.logs.iter().filter(|(id, _)| **id != METADATA_COPY) {
        convert(plan.files(fs), replica_id, log)?;
    }
    let largest = sizes(fs, plan.sources())?.into_iter().max().unwrap_or(0);
    let states = plan.state_files().into_iter().filter(|name| name.ends_with(".state"));
    let states: u64 = sizes(fs, states)?.iter().sum();
    let needed = largest + 2 * states + 5 * plan.encode().len() as u64 + SLACK_BYTES;
    let reserved: u64 = sizes(fs, RESERVES.map(String::from))?.iter().sum();
    let lacking = needed.saturating_sub(fs.space()?.free_bytes.saturating_add(reserved));
    ensure!(lacking == 0, "it needs {} MiB more free space", lacking.div_ceil(1 << 20));

    Ok(())
}

fn prepare(fs: &dyn FileSystem) -> Result<()> {
    // A killed process may have left bytes that can be read, but that a power loss would take back.
    for name in
        data_files(fs)?.iter().filter(|it| it.ends_with(".journal") || it.ends_with(".outline"))
    {
        fs.open(name, Access::Buffered)?.sync()?;
    }
    RESERVES.iter().try_for_each(|name| if_found(fs.remove(name)).map(drop))?;
    Ok(fs.sync_folder()?)
}

/// The sizes of those of the files that exist.
fn sizes(fs: &dyn FileSystem, names: impl IntoIterator<Item = String>) -> Result<Vec<u64>> {
    let files =
        names.into_iter().filter_map(|it| if_found(fs.open(&it, Access::Buffered)).transpose());
    files.map(|file| Ok(file?.size()?)).collect()
}

/// The last full state and the deltas since. `None` if any is corrupt.
fn saved(files: Files, replica_id: ReplicaId, log: &Log) -> Result<Option<Vec<Bytes>>> {
    let filed = match &log.saved.file {
        _ if log.saved.corrupt || log.pages.contains(&Page::Lost) => None,
        Some(file) => files.pieces(replica_id, file)?,
        None => Some(Vec::new()),
    };
    Ok(filed.map(|filed| [filed, log.saved.inline.clone()].concat()))
}

fn convert(files: Files, replica_id: ReplicaId, log: &Log) -> Result<ImportedLog> {
    // Storage answers with an empty page for one that is corrupt.
    let read = |page: &Page| match page {
        Page::Inline(body) => Ok(body.clone()),
        Page::Filed(file) => {
            Ok(files.pieces(replica_id, file)?.unwrap_or_default().concat().into())
        }
        Page::Lost => Ok(Bytes::new()),
    };
    let old_pages = log.pages.iter().map(read).collect::<Result<Vec<_>>>()?;
    let pages = old_pages.iter().map(values::page).collect::<Result<Vec<_>>>()?;
    let state = saved(files, replica_id, log)?;
    Ok(ImportedLog {
        partition: log.partition,
        offsets: log.start..log.committed,
        adopted: log.adopted,
        marks: log.marks,
        segments: log.segments.values().copied().collect(),
        corrupt: log.corrupt.values().copied().collect(),
        uncommitted: log.uncommitted.clone(),
        saved_at: log.saved.at,
        state: state.map(|it| values::producer_state(&it, &old_pages, &pages)).transpose()?,
        pages,
    })
}

/// The offsets from the log start on that could not be read, ascending and joined.
fn gaps(log: &Log) -> Vec<Range<Offset>> {
    let gaps = log.unreadable.iter().map(|it| it.start.max(log.start)..it.end);
    let mut gaps = Vec::from_iter(gaps.filter(|it| !it.is_empty()));
    gaps.sort_by_key(|it| it.start);
    gaps.chunk_by(|a, b| a.end == b.start).map(|run| run[0].start..run[run.len() - 1].end).collect()
}

/// A disk of level 2 does not know the names of its topics.
fn name(log: &Log, metadata: Option<&Cluster>) -> String {
    let (id, index) = (log.partition.topic, log.partition.index);
    match metadata.and_then(|it| it.topic(id)) {
        Some(topic) => format!("{}-{index}", topic.name),
        None => format!("partition {index} of the topic with id {id}"),
    }
}
