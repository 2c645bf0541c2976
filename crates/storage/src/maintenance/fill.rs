//! Fills: stores backfilled chunks straight into segments.
//!
//! # Invariant
//!
//! The segment and its name are fsynced before the journal records it, and the catalog learns of it
//! only from the journal. One fill is in progress at a time, so each sees the previous one's
//! result. Each ends on a block boundary, so that it can use direct I/O.

use std::io;
use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;

use super::Maintenance;
use crate::Completion;
use crate::fs::{Access, is_full};
use crate::record::{Entry, Record, ReplicaInstance};
use crate::segment::{Origin, Segment};
use crate::shared::{Purpose, Queued, Shared};

/// A missing range, and the segment that it continues unless it begins one.
struct Part {
    instance: ReplicaInstance,
    range: Range<Offset>,
    segment: Option<Segment>,
}

pub fn store_next(
    shared: &Shared,
    maintenance: &mut Maintenance,
    out: &mut Vec<Completion>,
) -> io::Result<bool> {
    let position = shared.catalog.lock().position;
    let mut inbox = shared.inbox.lock();
    let is_free = inbox.growing.is_empty();
    let is_ready =
        |it: &mut Queued<_>| maintenance.free_space.is_full || is_free && it.position <= position;
    let Some(mut fill) = inbox.fills.pop_front_if(is_ready) else { return Ok(false) };
    drop(inbox);
    if fill.what.batches.is_empty() {
        fill.what.batches = corrupt_markers(shared, &fill);
    }
    let Queued { replica_id, what: ref chunk, .. } = fill;
    let refusal = Completion::Filled { replica_id, range: chunk.range.clone(), stored: false };
    if maintenance.free_space.is_full {
        out.push(refusal);
        return Ok(true);
    }
    let parts = plan(shared, maintenance, &fill);
    let mut begun = Vec::new();
    let written = parts.iter().map(|part| write(shared, maintenance, part, chunk, &mut begun));
    match written.collect::<io::Result<Vec<Segment>>>() {
        Ok(segments) => {
            shared.inbox.lock().growing = segments.iter().map(|segment| segment.id).collect();
            let stored = parts.into_iter().zip(segments);
            let entries =
                stored.map(|(part, segment)| Entry::Stored(part.instance, segment, part.range));
            shared.write_internal(
                entries.map(Record::bare).collect(),
                Purpose::Fill(replica_id, fill.what.range),
            );
            Ok(true)
        }
        Err(error) => {
            shared.catalog.lock().garbage.extend(begun.iter().flat_map(|it| it.names(replica_id)));
            out.extend(is_full(&error).then_some(refusal));
            Err(error)
        }
    }
}

/// A range whose loss an operator has accepted comes with no batches. Its transaction markers are
/// recreated from their headers, since readers and coordinators rely on them.
fn corrupt_markers(shared: &Shared, fill: &Queued<Chunk>) -> Vec<Batch> {
    let catalog = shared.catalog.lock();
    let log = catalog.logs().get(&fill.replica_id).into_iter();
    let headers = log.flat_map(|log| log.corrupt_headers(fill.what.range.clone()));
    headers.filter_map(Batch::marker_with).collect()
}

fn plan(shared: &Shared, maintenance: &Maintenance, fill: &Queued<Chunk>) -> Vec<Part> {
    let Queued { replica_id, what: ref chunk, position } = *fill;
    let limits = shared.policy(replica_id).limits(&shared.options);
    let catalog = shared.catalog.lock();
    let Some(log) = catalog.logs().get(&replica_id).filter(|log| log.instance.since <= position)
    else {
        return Vec::new();
    };
    let part = |range: Range<Offset>| {
        let first = batches_within(chunk, &range).first();
        // A segment from before the disk was opened may have index entries for a fill that was
        // lost.
        let segment = log.history.ending_at(range.start).copied().filter(|segment| {
            segment.origin == Origin::Fill
                && segment.id > maintenance.first_file
                && first.is_none_or(|first| limits.count_admitted(Some(segment), [first]) > 0)
        });
        Part { instance: log.instance, range, segment }
    };
    log.missing(chunk.range.clone()).into_iter().map(part).collect()
}

fn batches_within<'a>(chunk: &'a Chunk, range: &Range<Offset>) -> &'a [Batch] {
    let first = chunk.batches.partition_point(|batch| batch.header.end() <= range.start);
    let after = chunk.batches.partition_point(|batch| batch.header.base < range.end);
    &chunk.batches[first..after]
}

fn write(
    shared: &Shared,
    maintenance: &mut Maintenance,
    part: &Part,
    chunk: &Chunk,
    begun: &mut Vec<Segment>,
) -> io::Result<Segment> {
    let (folder, replica_id) = (&shared.folder, part.instance.replica_id);
    let existing =
        part.segment.map(|segment| folder.open(segment.name(replica_id), Access::Direct));
    let (segment, file) = match part.segment.zip(existing.transpose()?.flatten()) {
        Some(continued) => continued,
        None => {
            let segment =
                Segment::empty(folder.new_journaled_file_id(), Origin::Fill, part.range.start);
            begun.push(segment);
            (segment, folder.create(segment.name(replica_id), Access::Direct)?)
        }
    };
    let batches = batches_within(chunk, &part.range);
    let grown = maintenance.encoder.append(folder, replica_id, segment, &*file, batches)?;
    file.sync()?;
    file.release(segment.bytes..grown.bytes);
    if segment.start == part.range.start {
        folder.fs.sync_folder()?;
    }
    Ok(Segment { end: part.range.end, ..grown })
}
