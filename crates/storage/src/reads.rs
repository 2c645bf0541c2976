//! The lane that answers reads and searches by time.

use std::io;
use std::ops::{ControlFlow, Range};

use hawser_model::{CopyId, Offset, Timestamp};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;

use crate::fs::Access;
use crate::segment::BEFORE_ALL_TIME;
use crate::shared::{Question, Read, Shared};
use crate::walk::Walk;
use crate::{Completion, Priority, ReadError, TimeMatch, TimeQuery};

/// So that backfill keeps a floor, however busy clients are.
const CLIENT_READS_PER_BULK_READ: u32 = 16;

type Answer<T> = io::Result<Result<T, ReadError>>;

#[derive(Default)]
pub struct Reader {
    client_reads_in_a_row: u32,
}

impl Reader {
    pub fn work(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> io::Result<bool> {
        let Some(Read { id, copy, range, question }) = self.next(shared) else { return Ok(false) };
        out.push(match question {
            Question::Batches { max_bytes, priority } => {
                Completion::Read { id, result: read(shared, copy, range, max_bytes, priority)? }
            }
            Question::Time(TimeQuery::AtOrAfter(time)) => {
                Completion::FoundTime { id, result: first_at_or_after(shared, copy, range, time)? }
            }
            Question::Time(TimeQuery::Greatest) => {
                Completion::FoundTime { id, result: greatest(shared, copy, range)? }
            }
        });
        Ok(true)
    }

    fn next(&mut self, shared: &Shared) -> Option<Read> {
        let mut inbox = shared.inbox.lock();
        let is_bulks_turn = self.client_reads_in_a_row >= CLIENT_READS_PER_BULK_READ;
        if inbox.client_reads.is_empty() || is_bulks_turn && !inbox.bulk_reads.is_empty() {
            self.client_reads_in_a_row = 0;
            return inbox.bulk_reads.pop_front();
        }
        self.client_reads_in_a_row = self.client_reads_in_a_row.saturating_add(1);
        inbox.client_reads.pop_front()
    }
}

fn read(
    shared: &Shared,
    copy: CopyId,
    range: Range<Offset>,
    max_bytes: u32,
    priority: Priority,
) -> Answer<Chunk> {
    let mut walk = Walk::new(shared, copy, range.start..range.end.max(range.start + 1));
    walk.max_bytes = max_bytes.into();
    walk.access = if priority == Priority::Bulk { Access::Direct } else { Access::Buffered };
    let (batches, walked) = walk.collect()?;
    let start = batches.first().map_or(range.start, |first| first.header.base.min(range.start));
    Ok(match walked {
        Err(error) if walk.range.start == range.start => Err(error),
        _ => Ok(Chunk { range: start..walk.range.start, batches }),
    })
}

/// The search begins at the log's start, if that has moved up since the question was put.
fn untrimmed(shared: &Shared, copy: CopyId, range: Range<Offset>) -> Range<Offset> {
    let start = shared.catalog.lock().logs().get(&copy).map(|log| log.start);
    range.start.max(start.unwrap_or_default())..range.end
}

fn first_at_or_after(
    shared: &Shared,
    copy: CopyId,
    range: Range<Offset>,
    time: Timestamp,
) -> Answer<Option<TimeMatch>> {
    let range = untrimmed(shared, copy, range);
    let mut walk = Walk::new(shared, copy, range.clone());
    walk.earliest = time;
    let mut found = None;
    let walked = walk.run(|batch| {
        found = find(&batch, &range, time);
        if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(walked.map(|()| found))
}

/// Goes from the newest part to the oldest, so that where time only rises one part is read.
fn greatest(shared: &Shared, copy: CopyId, range: Range<Offset>) -> Answer<Option<TimeMatch>> {
    let range = untrimmed(shared, copy, range);
    let parts = shared.catalog.lock().logs().get(&copy).map(|log| log.time_bounds(range));
    let Some(parts) = parts else { return Ok(Err(ReadError::Gone)) };
    let mut best: Option<TimeMatch> = None;
    for (part, bound) in parts.into_iter().rev() {
        let least = best.map_or(BEFORE_ALL_TIME, |best| best.timestamp);
        if bound >= least {
            match greatest_in_part(shared, copy, part, least, bound)? {
                Ok(found) => best = found.or(best),
                error => return Ok(error),
            }
        }
    }
    Ok(Ok(best))
}

/// No record of the part is later than `bound`, and usually one is that late.
fn greatest_in_part(
    shared: &Shared,
    copy: CopyId,
    part: Range<Offset>,
    mut least: Timestamp,
    bound: Timestamp,
) -> Answer<Option<TimeMatch>> {
    let at_bound = first_at_or_after(shared, copy, part.clone(), bound)?;
    if at_bound != Ok(None) {
        return Ok(at_bound);
    }
    let mut walk = Walk::new(shared, copy, part.clone());
    walk.earliest = least;
    let mut best = None;
    let walked = walk.run(|batch| {
        // The first try usually settles the batch, where one record at a time would take many.
        let mut time = batch.header.contents.max_timestamp.max(least);
        while let Some(found) = find(&batch, &part, time).or_else(|| find(&batch, &part, least)) {
            best = Some(found);
            least = Timestamp::new(found.timestamp.get() + 1);
            time = least;
        }
        ControlFlow::Continue(())
    })?;
    Ok(walked.map(|()| best))
}

fn find(batch: &Batch, range: &Range<Offset>, time: Timestamp) -> Option<TimeMatch> {
    let (offset, timestamp) = batch.find_time(range.start, time)?;
    (offset < range.end).then_some(TimeMatch { offset, timestamp, epoch: batch.header.epoch })
}
