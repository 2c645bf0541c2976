//! Checks a recovered catalog against the files, as far as that takes little time.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::Batch;

use crate::catalog::{Catalog, Log};
use crate::files::Files;
use crate::folder::Folder;
use crate::frame::Scanner;
use crate::fs::{Access, if_found, unless_full};
use crate::maintenance::SegmentCheck;
use crate::name::{JournalId, Name};
use crate::record::{LogEntry, Record};
use crate::walk::{Flow, Purpose, Walk};

/// Only this many of the newest files, of the journal and of each replica, have their size checked.
const MEASURED_FILES: usize = 4;

/// Turns into gaps what is missing from files that are gone or too short, and what the journal names
/// as suspect and is still corrupt.
pub fn check_files(
    files: &Files,
    catalog: &mut Catalog,
    listed: &BTreeSet<Name>,
    abandoned: Option<JournalId>,
) -> io::Result<()> {
    let is_short = |name, age, bytes| {
        Ok::<_, io::Error>(
            !listed.contains(&name) || age < MEASURED_FILES && files.folder.size(name)? < bytes,
        )
    };
    let mut damaged = Vec::from_iter(abandoned);
    for (age, (&id, &bytes)) in catalog.contents.sealed.iter().rev().enumerate() {
        if is_short(Name::Journal(id), age, bytes)? {
            files.indexes.rebuild(&files.folder, id, files.folder.size(Name::Journal(id))?)?;
            damaged.push(id);
        }
    }
    let (mut corruption, mut suspects) = (Vec::new(), Vec::new());
    for (&replica_id, log) in catalog.logs() {
        for (age, &segment) in log.history.segments().values().map(Box::as_ref).rev().enumerate() {
            let mut check = SegmentCheck::new(replica_id, segment, 0);
            if !check.is_done() && is_short(segment.name(replica_id), age, segment.sorted.bytes)? {
                while !check.is_done() {
                    check.advance(files, files.options.piece_bytes(), &mut corruption)?;
                }
            }
            let is_hit = |id: &JournalId| {
                segment.unsorted.is_some_and(|it| it.overlaps(id.at(0), id.at(u64::MAX)))
            };
            suspects.extend(
                damaged.iter().any(is_hit).then_some((replica_id, segment.sorted.end..segment.end)),
            );
        }
    }
    corruption.into_iter().for_each(|corruption| catalog.lose(corruption));
    for (replica_id, range) in std::mem::take(&mut catalog.suspects) {
        if let Some(log) = catalog.logs().get(&replica_id) {
            let range = range.start..range.end.min(log.committed);
            walk_past_gaps(files, catalog, replica_id, range, Purpose::Reading, &mut drop)?;
        }
    }
    suspects.into_iter().try_for_each(|(replica_id, range)| {
        walk_past_gaps(files, catalog, replica_id, range, Purpose::FindingGaps, &mut drop)
    })
}

/// Reads the uncommitted batches that the checkpoint left in the journal, and ends each log before
/// the first that is corrupt. Intact batches after it stay in the catalog, as severed ones. Returns the
/// records that cut the other logs, which are journaled before any write.
pub fn load_tails(files: &Files, catalog: &mut Catalog) -> io::Result<Vec<Record>> {
    let mut records = Vec::new();
    for (&replica_id, log) in &mut catalog.contents.logs {
        for batch in log.uncommitted.iter_mut().filter(|batch| batch.body.0.is_none()) {
            let (name, position) = (Name::Journal(batch.position.file), batch.position.byte);
            let mut scanner =
                Scanner::open(&files.folder, name, Access::Buffered, position + batch.frame_bytes)?;
            scanner.read_ahead_bytes = batch.frame_bytes;
            batch.body.0 = scanner.body_at(position)?.map(|(body, _)| body);
        }
        let end = log.tail().last().map_or(log.committed, |batch| batch.header.end());
        if log.uncommitted.iter().any(|it| it.header.base == end) {
            unless_full(set_tail_aside(&files.folder, replica_id, log, end))?;
            if log.severed().any(|it| it.body.is_some()) {
                catalog.severed.insert(replica_id, end);
            } else {
                records.push(Record::of_replica(replica_id, LogEntry::LostTail(end)));
            }
        }
    }
    for record in &records {
        let replica_id = record.entry.replica_id().expect("it is a replica's");
        catalog.apply_to(replica_id, record.clone()).expect("any tail may be cut");
    }
    Ok(records)
}

/// Copies the frames of the intact batches that follow a corrupt uncommitted one, for a salvage.
fn set_tail_aside(
    folder: &Folder,
    replica_id: ReplicaId,
    log: &Log,
    end: Offset,
) -> io::Result<()> {
    let (mut frames, mut last) = (Vec::new(), None);
    for batch in log.uncommitted.iter().filter(|it| it.header.base > end && it.body.0.is_some()) {
        let (name, from) = (Name::Journal(batch.position.file), batch.position.byte);
        let mut scanner = Scanner::open(folder, name, Access::Buffered, from + batch.frame_bytes)?;
        frames.extend_from_slice(&scanner.bytes(from..scanner.end)?);
        last = Some(name);
    }
    let Some(name) = last else { return Ok(()) };
    // An earlier recovery may have found more of them intact.
    let name = format!("{name}.tail-of-{replica_id}-from-{end}.aside");
    let aside = match if_found(folder.fs.open(&name, Access::Buffered))? {
        Some(earlier) if earlier.size()? > frames.len() as u64 => return Ok(()),
        Some(earlier) => earlier,
        None => folder.fs.create(&name, Access::Buffered)?,
    };
    aside.write_at(0, &frames)?;
    aside.sync().and_then(|()| folder.fs.sync_folder())
}

/// Visits every intact batch in a range, and turns those that are corrupt into gaps.
pub fn walk_past_gaps(
    files: &Files,
    catalog: &mut Catalog,
    replica_id: ReplicaId,
    mut range: Range<Offset>,
    purpose: Purpose,
    visit: &mut dyn FnMut(Batch),
) -> io::Result<()> {
    let mut cursor = None;
    loop {
        let log = &catalog.logs()[&replica_id];
        range.start = log.next_held(range.start);
        let walk = Walk::plan(log, replica_id, range.clone(), 4 * files.options.piece_bytes());
        let Some(mut walk) = walk else { return Ok(()) };
        (walk.purpose, walk.cursor) = (purpose, cursor);
        walk.run(files, &mut |batch| {
            visit(batch);
            Flow::Continue(())
        })?;
        walk.report_corruption(catalog);
        (range.start, cursor) = (walk.range.start, walk.cursor);
    }
}
