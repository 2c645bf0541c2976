//! Builds the response to a fetch, from batches in memory and on disk.
//!
//! # Invariant
//!
//! The response keeps within the client's size limits, except that the first partition with records
//! returns at least one batch, so that a large batch cannot block a consumer for ever.
//!
//! What a response gathers while it waits for a disk is charged to its client. When that memory is used
//! up, a fetch reads a single partition, and so is answered as soon as it has any records.

use std::collections::BTreeMap;

use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::fetch::Response;
use hawser_storage::ReadError;

use super::empty::{self, Sifted};
use super::look::Records;
use super::memory::Grant;
use super::rows::{fetched, fetched_remotely};
use super::session::{Fetches, Open};
use super::sources::{self, READING_BYTES, Share, Wait};
use crate::disks::Query;
use crate::event::RequestId;
use crate::requests::context::{Context, Progress};
use crate::served::Locality;
use crate::waiter::{Outcome, SessionKey};

/// A response that waits for reads from disk, or for leaders to be confirmed.
#[derive(Debug)]
pub struct Answer {
    id: RequestId,
    response: Response,
    max_bytes: usize,
    locality: Locality,
    /// The size of the records that it has.
    bytes: usize,
    /// The partitions that are being read, by their place in the response.
    reads: BTreeMap<usize, (Records, Share)>,
    /// For the records that it has, and what those reads may return.
    grant: Grant,
    /// The first partition, if its batch found no memory to wait in. It is read again after all others.
    put_off: Option<(usize, Records, Share)>,
}

impl Answer {
    /// Answers a session's open request. `in_doubt` says that this broker cannot reach the
    /// controller, and may have been deposed. A partition is then reported to have no new records
    /// only once its leader is confirmed.
    pub fn begin(
        cx: &mut Context,
        fetches: &mut Fetches,
        key: SessionKey,
        open: Open,
        in_doubt: bool,
    ) -> Progress<Self> {
        cx.out().cancel(open.timer);
        let session_id = fetches.get(key).id;
        let chosen = sources::choose(cx, fetches, key, &open, in_doubt);
        if session_id == 0 {
            fetches.keep_for_next_request(key);
        }
        let mut answer = Self {
            id: open.id,
            response: Response { session_id, partitions: chosen.rows, ..Response::default() },
            max_bytes: open.max_bytes,
            locality: Locality::of(&open.reader.rack, cx.view.config.rack.as_deref()),
            bytes: chosen.memory_bytes,
            reads: BTreeMap::new(),
            grant: chosen.grant,
            put_off: None,
        };
        for (place, wait) in chosen.waits {
            match wait {
                Wait::Confirmation(replica_id) => cx.confirm_leader(place, replica_id),
                Wait::Disk(records, share, disk) => {
                    answer.read(cx, place, records, share, chosen.disks[&disk].granted_bytes)
                }
                Wait::Remote(records, share) => answer.read(cx, place, records, share, share.bytes),
            }
        }
        answer.complete(cx, fetches)
    }

    pub fn resume(
        mut self,
        cx: &mut Context,
        fetches: &mut Fetches,
        place: usize,
        outcome: Outcome,
    ) -> Progress<Self> {
        let result = &mut self.response.partitions[place].result;
        let (outcome, aborted) = match outcome {
            Outcome::ReadRemote(read) => (Outcome::Read(read.0), Some(read.1)),
            outcome => (outcome, None),
        };
        match (self.reads.remove(&place), outcome) {
            (Some((mut records, share)), Outcome::Read(chunk)) if !chunk.range.is_empty() => {
                let batches = match empty::sift_read(cx, &records, chunk.batches, chunk.range.end) {
                    Sifted::Batches(batches) => share.of(batches),
                    Sifted::ReadOn(from) => {
                        records.range.start = from;
                        self.read(cx, place, records, share, share.bytes);
                        return self.complete(cx, fetches);
                    }
                };
                // A disk's last batch may take it beyond what it was granted.
                let bytes = self.bytes + batches.iter().map(Batch::size).sum::<usize>();
                let needed = bytes.max(self.grant.bytes());
                if cx.waits() == 0 || fetches.reading.resize(&mut self.grant, needed, READING_BYTES)
                {
                    let fetched = match aborted {
                        Some(aborted) => fetched_remotely(cx, &records, batches, &aborted),
                        None => fetched(cx, &records, batches),
                    };
                    (*result, self.bytes) = (Ok(fetched), bytes);
                } else if share.is_first {
                    self.put_off = Some((place, records, share));
                } else {
                    *result = Ok(fetched(cx, &records, Vec::new()));
                }
            }
            // The disk has passed it over, or the object store is slow. Or the range was deleted, or the
            // replica is gone, and the next fetch will get the right error.
            (
                Some((records, _)),
                Outcome::Read(_) | Outcome::Due | Outcome::ReadFailed(ReadError::Gone),
            ) => {
                *result = Ok(fetched(cx, &records, Vec::new()));
            }
            (Some(_), Outcome::ReadFailed(ReadError::Missing))
            | (None, Outcome::Confirmed(true)) => {}
            _ => *result = Err(ErrorCode::NotLeaderOrFollower.into()),
        }
        self.complete(cx, fetches)
    }

    fn read(
        &mut self,
        cx: &mut Context,
        place: usize,
        records: Records,
        share: Share,
        disk_bytes: usize,
    ) {
        let (max_bytes, disk_bytes) = (share.bytes as u32, disk_bytes as u32);
        let query = Query::Fetch { max_bytes, request: self.id, disk_bytes };
        cx.read(place, records.replica_id, records.range.clone(), query);
        self.reads.insert(place, (records, share));
    }

    fn complete(mut self, cx: &mut Context, fetches: &mut Fetches) -> Progress<Self> {
        if let Some((place, records, share)) = self.put_off.take_if(|_| cx.waits() == 0) {
            self.read(cx, place, records, share, share.bytes);
        }
        if cx.waits() == 0 {
            fetches.reading.release(&mut self.grant);
            cx.replicas().served.note_response(self.locality, self.bytes.min(self.max_bytes));
        }
        cx.complete(self, |Self { mut response, bytes, max_bytes, .. }| {
            if bytes > max_bytes {
                response.cut_to(max_bytes);
            }
            response
        })
    }
}
