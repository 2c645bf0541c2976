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

use hawser_model::ReplicaId;
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::fetch::{Bounds, Fetched, PartitionResult, Refusal, Response};
use hawser_storage::ReadError;

use super::empty::{self, Sifted};
use super::look::{Look, Records, look};
use super::memory::Grant;
use super::session::{Fetches, Open, Place, Reader, Session, Wanted};
use crate::disks::Query;
use crate::event::ConnectionId;
use crate::requests::context::{Context, Progress};
use crate::waiter::{Outcome, SessionKey};

/// The memory for all responses that wait for disks.
const READING_BYTES: usize = 256 << 20;
/// A fetch may always read this much of one partition. A disk does only a few such reads at a time.
const UNCHARGED_READ_BYTES: usize = 1 << 20;

/// A response that waits for reads from disk, or for leaders to be confirmed.
#[derive(Debug)]
pub struct Answer {
    response: Response,
    /// The partitions that are being read, by their place in the response.
    reads: BTreeMap<usize, (Records, Share)>,
    /// For the records that it has, and the shares of those reads.
    grant: Grant,
    /// The first partition, if its batch found no memory to wait in. It is read again after all others.
    put_off: Option<(usize, Records, Share)>,
    connection: ConnectionId,
}

/// Where one partition's part of the response comes from.
enum Source {
    Known(Result<Fetched, Refusal>),
    Memory(Records, Vec<Batch>),
    Disk(Records, Share),
    /// A result that is sent only if this replica is confirmed as the leader.
    IfLeading(ReplicaId, Result<Fetched, Refusal>),
}

/// One partition's share of the response's size limit.
#[derive(Clone, Copy, Debug)]
struct Share {
    bytes: usize,
    is_first: bool,
}

impl Share {
    fn read(self, cx: &mut Context, connection: ConnectionId, place: usize, records: &Records) {
        let query = Query::Fetch { max_bytes: self.bytes as u32, connection };
        cx.read(place, records.replica_id, records.range.clone(), query);
    }

    fn of(self, mut batches: Vec<Batch>) -> Vec<Batch> {
        if !self.is_first && batches.first().is_some_and(|first| first.size() > self.bytes) {
            batches.clear();
        }
        batches
    }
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
        let mut grant = fetches.get(key).new_grant();
        let sources = choose_sources(cx, fetches, key, &open, &mut grant, in_doubt);
        if session_id == 0 {
            fetches.close(key);
        }
        let (connection, mut reads) = (open.id.connection, BTreeMap::new());
        let partitions = sources.into_iter().enumerate().map(|(place, (wanted, source))| {
            let result = match source {
                Source::Known(result) => result,
                Source::Memory(records, batches) => {
                    let end = batches.last().map(|last| last.header.end());
                    assert!(
                        end <= Some(records.bounds.high_watermark),
                        "only committed records are served"
                    );
                    Ok(fetched(cx, &records, batches))
                }
                Source::IfLeading(replica_id, result) => {
                    cx.confirm_leader(place, replica_id);
                    result
                }
                Source::Disk(records, share) => {
                    share.read(cx, connection, place, &records);
                    reads.insert(place, (records, share));
                    // This stands unless the read succeeds.
                    Err(ErrorCode::KafkaStorageError.into())
                }
            };
            PartitionResult { topic: wanted.topic, index: wanted.index, result }
        });
        let response =
            Response { session_id, partitions: partitions.collect(), ..Response::default() };
        Self { response, reads, grant, put_off: None, connection }.complete(cx, fetches)
    }

    pub fn resume(
        mut self,
        cx: &mut Context,
        fetches: &mut Fetches,
        place: usize,
        outcome: Outcome,
    ) -> Progress<Self> {
        let result = &mut self.response.partitions[place].result;
        match (self.reads.remove(&place), outcome) {
            (Some((mut records, share)), Outcome::Read(chunk)) => {
                let batches = match empty::sift_read(cx, &records, chunk.batches, chunk.range.end) {
                    Sifted::Batches(batches) => share.of(batches),
                    Sifted::ReadOn(from) => {
                        records.range.start = from;
                        share.read(cx, self.connection, place, &records);
                        self.reads.insert(place, (records, share));
                        return self.complete(cx, fetches);
                    }
                };
                // A first batch may be larger than its share.
                let excess =
                    batches.iter().map(Batch::size).sum::<usize>().saturating_sub(share.bytes);
                let bytes = self.grant.bytes() + excess;
                if cx.waits() > 0 && !fetches.reading.resize(&mut self.grant, bytes, READING_BYTES)
                {
                    self.put_off = Some((place, records, share));
                } else {
                    *result = Ok(fetched(cx, &records, batches));
                }
            }
            // The range was deleted, or the replica is gone. The next fetch will get the right
            // error.
            (Some((records, _)), Outcome::ReadFailed(ReadError::Gone)) => {
                *result = Ok(fetched(cx, &records, Vec::new()));
            }
            (Some(_), Outcome::ReadFailed(ReadError::Missing))
            | (None, Outcome::Confirmed(true)) => {}
            _ => *result = Err(ErrorCode::NotLeaderOrFollower.into()),
        }
        self.complete(cx, fetches)
    }

    fn complete(mut self, cx: &mut Context, fetches: &mut Fetches) -> Progress<Self> {
        if let Some((place, records, share)) = self.put_off.take_if(|_| cx.waits() == 0) {
            share.read(cx, self.connection, place, &records);
            self.reads.insert(place, (records, share));
        }
        if cx.waits() == 0 {
            fetches.reading.release(&mut self.grant);
        }
        cx.complete(self, |it| it.response)
    }
}

/// Divides the response's size limit among the partitions that have changed, and records in the
/// session which offsets the client will have been told.
fn choose_sources(
    cx: &Context,
    fetches: &mut Fetches,
    key: SessionKey,
    open: &Open,
    grant: &mut Grant,
    in_doubt: bool,
) -> Vec<(Wanted, Source)> {
    let (mut remaining_bytes, mut first_served) = (open.max_bytes, None);
    let (mut sources, mut idle) = (Vec::new(), Vec::new());
    for (place, wanted, look) in
        look_over(cx, fetches.get(key), &open.reader, open.is_full || in_doubt)
    {
        let share = Share {
            bytes: remaining_bytes.min(wanted.max_bytes),
            is_first: first_served.is_none(),
        };
        if let Look::Nothing { partition, bounds, .. } = look {
            idle.push((place, partition, Some(bounds)));
        }
        let mut source = source_for(cx, look, share, in_doubt);
        let bytes = open.max_bytes - remaining_bytes + source.bytes();
        if (matches!(source, Source::Disk(..)) || grant.bytes() > 0)
            && !fetches.reading.resize(grant, bytes, READING_BYTES)
        {
            (source, remaining_bytes) = (source.uncharged(), 0);
        }
        let has_new_bounds = fetches.session(key).tell(place, source.bounds());
        if let bytes @ 1.. = source.bytes() {
            remaining_bytes = remaining_bytes.saturating_sub(bytes);
            first_served.get_or_insert(place);
        }
        if open.is_full || has_new_bounds || !source.has_only_bounds() {
            sources.push((wanted, source));
        }
    }
    if fetches.get(key).id != 0 {
        if let Some(place) = first_served {
            fetches.session(key).send_to_back(place);
        }
        fetches.watch(key, idle);
    }
    sources
}

/// Examines all of a session's partitions if `at_all` is set, and otherwise only those that are
/// due.
fn look_over(
    cx: &Context,
    session: &Session,
    reader: &Reader,
    at_all: bool,
) -> Vec<(Place, Wanted, Look)> {
    let look_at = |(place, wanted): (_, &Wanted)| (place, wanted.clone(), look(cx, wanted, reader));
    if at_all { session.all().map(look_at).collect() } else { session.due().map(look_at).collect() }
}

fn source_for(cx: &Context, look: Look, share: Share, in_doubt: bool) -> Source {
    let nothing = |bounds| Ok(Fetched { bounds, ..Fetched::default() });
    match look {
        Look::Now(result) => Source::Known(result),
        Look::NotYet(_) => Source::Known(Err(ErrorCode::NotLeaderOrFollower.into())),
        Look::PastTheEnd(replica_id) => {
            Source::IfLeading(replica_id, Err(ErrorCode::OffsetOutOfRange.into()))
        }
        Look::Nothing { bounds, leader: Some(replica_id), .. } if in_doubt => {
            Source::IfLeading(replica_id, nothing(bounds))
        }
        Look::Nothing { bounds, .. } => Source::Known(nothing(bounds)),
        Look::Records(records) if share.bytes == 0 && !share.is_first => {
            Source::Known(nothing(records.bounds))
        }
        Look::Records(records) => {
            let log = cx.replicas().log(records.replica_id);
            match log.and_then(|log| log.in_memory(records.range.clone())) {
                Some(found) => {
                    let batches = empty::sift_tail(cx, &records, found, share.bytes);
                    Source::Memory(records, share.of(batches))
                }
                None => Source::Disk(records, share),
            }
        }
    }
}

impl Source {
    /// What is left of it when there is no memory to wait with.
    fn uncharged(self) -> Self {
        match self {
            Self::Disk(records, Share { bytes, is_first: true }) => Self::Disk(
                records,
                Share { bytes: bytes.min(UNCHARGED_READ_BYTES), is_first: true },
            ),
            Self::Disk(records, _) | Self::Memory(records, _) => {
                Self::Known(Ok(Fetched { bounds: records.bounds, ..Fetched::default() }))
            }
            other => other,
        }
    }

    fn bounds(&self) -> Option<Bounds> {
        match self {
            Self::Known(result) | Self::IfLeading(_, result) => Some(result.as_ref().ok()?.bounds),
            Self::Memory(records, _) | Self::Disk(records, _) => Some(records.bounds),
        }
    }

    fn has_only_bounds(&self) -> bool {
        matches!(self, Self::Known(Ok(Fetched { read_from: None, .. })))
    }

    /// How many bytes this counts against the response's size limit.
    fn bytes(&self) -> usize {
        match self {
            Self::Known(_) | Self::IfLeading(..) => 0,
            Self::Memory(_, batches) => batches.iter().map(Batch::size).sum(),
            Self::Disk(_, share) => share.bytes.max(1),
        }
    }
}

fn fetched(cx: &Context, records: &Records, mut batches: Vec<Batch>) -> Fetched {
    let mut aborted = None;
    if records.committed_only {
        // If the log start offset advanced during the read, or compaction purged, the aborted
        // transactions for these batches may have been forgotten, so the batches cannot be sent.
        let log = cx.replicas().log(records.replica_id).filter(|log| {
            log.start() <= records.range.start
                && log.aborted_listed_from() <= records.aborted_listed_from.max(records.range.start)
        });
        match log {
            Some(log) => aborted = Some(log.aborted_among(&mut batches)),
            None => batches.clear(),
        }
    }
    Fetched { bounds: records.bounds, batches, aborted, read_from: None }
}
