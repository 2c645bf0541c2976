//! Reads the batch headers of a range, from which the producer state is rebuilt.
//!
//! # Invariant
//!
//! Unlike a read of batches, this continues past a gap, and includes the header of a corrupt batch
//! if that can still be decoded. The caller recognises missing batches as offsets that no header
//! covers.

use std::io;
use std::ops::{ControlFlow, Range};

use hawser_model::{Offset, ReplicaId};

use crate::fs::Access;
use crate::shared::Shared;
use crate::walk::Walk;
use crate::{Headers, ReadError};

const BYTES_PER_READ: u64 = 4 << 20;

/// Answers [`crate::Command::ReadHeaders`].
pub fn read_some(
    shared: &Shared,
    replica_id: ReplicaId,
    range: Range<Offset>,
) -> io::Result<Result<Headers, ReadError>> {
    let mut walk = Walk::new(shared, replica_id, range);
    (walk.max_bytes, walk.access) = (BYTES_PER_READ, Access::Direct);
    collect(shared, replica_id, walk)
}

pub fn collect(
    shared: &Shared,
    replica_id: ReplicaId,
    mut walk: Walk,
) -> io::Result<Result<Headers, ReadError>> {
    let (from, mut headers) = (walk.range.start, Vec::new());
    loop {
        let walked = walk.run(|batch| {
            headers.push(batch.header);
            ControlFlow::Continue(())
        })?;
        let catalog = shared.catalog.lock();
        let Some(log) = catalog.logs().get(&replica_id).filter(|_| walked != Err(ReadError::Gone))
        else {
            return Ok(Err(ReadError::Gone));
        };
        let next = log.next_held(walk.range.start).min(walk.range.end);
        if walked.is_err() && next > walk.range.start {
            walk.range.start = next;
            continue;
        }
        let end = walk.range.start.max(from);
        headers.extend(log.corrupt_headers(from..end));
        headers.sort_by_key(|header| header.base);
        headers.dedup_by_key(|header| header.base);
        return Ok(Ok(Headers { headers, end }));
    }
}
