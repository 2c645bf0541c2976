//! The work queue that answers reads and searches by time.
//!
//! # Invariant
//!
//! A client's read waits for at most one piece of a search, however many searches there are.

use std::io;
use std::mem::take;
use std::ops::Range;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::peer::backfill::Chunk;

use crate::fs::Access;
use crate::headers;
use crate::search::Searches;
use crate::shared::{Read, Shared, Wanted};
use crate::walk::Walk;
use crate::{Completion, Priority, ReadError};

/// Guarantees backfill a minimum share of the reads, however busy clients are.
const CLIENT_READS_PER_BULK_READ: u32 = 16;

#[derive(Default)]
pub struct Reader {
    client_reads_in_a_row: u32,
    searches: Searches,
    /// How many of the reads that waited at the end of the last piece of a search are left.
    reads_before_search: usize,
}

impl Reader {
    pub fn work(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> io::Result<bool> {
        let new_searches = take(&mut shared.inbox.lock().searches);
        new_searches.into_iter().for_each(|search| self.searches.add(search, out));
        if self.reads_before_search == 0 && !self.searches.is_empty() {
            self.searches.work(shared, out)?;
            let inbox = shared.inbox.lock();
            self.reads_before_search = inbox.client_reads.len() + inbox.bulk_reads.len();
            return Ok(true);
        }
        self.reads_before_search = self.reads_before_search.saturating_sub(1);
        let Some(Read { id, replica_id, range, wanted }) = self.next(shared) else {
            return Ok(!self.searches.is_empty());
        };
        out.push(match wanted {
            Wanted::Batches { max_bytes, priority } => Completion::Read {
                id,
                result: read(shared, replica_id, range, max_bytes, priority)?,
            },
            Wanted::Headers => Completion::ReadHeaders {
                id,
                result: headers::read_some(shared, replica_id, range)?,
            },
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
    replica_id: ReplicaId,
    range: Range<Offset>,
    max_bytes: u32,
    priority: Priority,
) -> io::Result<Result<Chunk, ReadError>> {
    let mut walk = Walk::new(shared, replica_id, range.start..range.end.max(range.start + 1));
    walk.max_bytes = max_bytes.into();
    walk.access = if priority == Priority::Bulk { Access::Direct } else { Access::Buffered };
    let (batches, walked) = walk.collect()?;
    let start = batches.first().map_or(range.start, |first| first.header.base.min(range.start));
    Ok(match walked {
        Err(error) if walk.range.start == range.start => Err(error),
        _ => Ok(Chunk { range: start..walk.range.start, batches }),
    })
}
