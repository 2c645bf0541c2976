//! Builds the response to a fetch, from batches in memory and on disk.
//!
//! # Invariant
//!
//! The response keeps within the client's size limits, except that the first partition with records
//! returns at least one batch, so that a large batch cannot block a consumer for ever.

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::{Batch, up_to_bytes};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::fetch::{Bounds, Fetched, PartitionResult, Refusal, Response};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Priority, ReadError};

use super::look::{Look, Records, look};
use super::session::{Place, SessionKey, Wanted};
use super::{Open, Reader};
use crate::Broker;
use crate::gather::Part;

/// Where one partition's part of the response comes from.
enum Source {
    Known(Result<Fetched, Refusal>),
    Memory(Records, Vec<Batch>),
    Disk(Records, Share),
    /// A result that is sent only if this replica is confirmed as the leader.
    IfLeading(ReplicaId, Result<Fetched, Refusal>),
}

/// One partition's share of the response's size limit.
#[derive(Clone, Copy)]
struct Share {
    bytes: usize,
    is_first: bool,
}

impl Share {
    fn of(self, mut batches: Vec<Batch>) -> Vec<Batch> {
        if !self.is_first && batches.first().is_some_and(|first| first.size() > self.bytes) {
            batches.clear();
        }
        batches
    }
}

/// Answers the session's open request, if it has one. With `in_doubt`, a partition is reported to
/// have no new records only once its leader is confirmed.
pub fn answer(broker: &mut Broker, key: SessionKey, in_doubt: bool) {
    let Some(open) = broker.fetches.session(key).open.take() else { return };
    if let Some(timer) = open.timer {
        broker.timers.cancel(timer);
    }
    let session_id = broker.fetches.get(key).id;
    let sources = choose_sources(broker, key, &open, in_doubt);
    if session_id == 0 {
        broker.fetches.close(key);
    }
    let committed_only = open.reader.committed_only;
    let begin = |broker: &mut Broker, (wanted, source), part| {
        Reply { wanted, committed_only, part }.draw_from(broker, source);
    };
    broker.gather(sources, begin, move |broker, partitions| {
        broker.respond(open.id, Response { session_id, partitions, ..Response::default() });
    });
}

/// Divides the response's size limit among the partitions that have changed, and records in the
/// session which offsets the client will have been told.
fn choose_sources(
    broker: &mut Broker,
    key: SessionKey,
    open: &Open,
    in_doubt: bool,
) -> Vec<(Wanted, Source)> {
    let (mut remaining_bytes, mut last_served) = (open.max_bytes, None);
    let (mut sources, mut idle) = (Vec::new(), Vec::new());
    for (place, wanted, look) in look_over(broker, key, &open.reader, open.is_full || in_doubt) {
        let share =
            Share { bytes: remaining_bytes.min(wanted.max_bytes), is_first: last_served.is_none() };
        if let Look::Nothing { partition, bounds, .. } = look {
            idle.push((place, partition, Some(bounds)));
        }
        let source = source_for(broker, look, share, in_doubt);
        let has_new_bounds = broker.fetches.session(key).tell(place, source.bounds());
        if let bytes @ 1.. = source.bytes() {
            (remaining_bytes, last_served) = (remaining_bytes.saturating_sub(bytes), Some(place));
        }
        if open.is_full || has_new_bounds || !source.has_only_bounds() {
            sources.push((wanted, source));
        }
    }
    if broker.fetches.get(key).id != 0 {
        if let Some(place) = last_served {
            broker.fetches.session(key).rotate_past(place);
        }
        broker.fetches.watch(key, idle);
    }
    sources
}

/// Examines all of a session's partitions if `at_all` is set, and otherwise only those that are
/// due.
fn look_over(
    broker: &Broker,
    key: SessionKey,
    reader: &Reader,
    at_all: bool,
) -> Vec<(Place, Wanted, Look)> {
    let session = broker.fetches.get(key);
    let look_at =
        |(place, wanted): (_, &Wanted)| (place, wanted.clone(), look(broker, wanted, reader));
    if at_all { session.all().map(look_at).collect() } else { session.due().map(look_at).collect() }
}

fn source_for(broker: &Broker, look: Look, share: Share, in_doubt: bool) -> Source {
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
            let log =
                &broker.replicas.get(records.replica_id).expect("it was just seen").replica.log;
            match log.in_memory(records.range.clone()) {
                Some(found) => Source::Memory(records, share.of(up_to_bytes(found, share.bytes))),
                None => Source::Disk(records, share),
            }
        }
    }
}

impl Source {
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

/// Fills in one partition's part of a Fetch response.
struct Reply {
    wanted: Wanted,
    committed_only: bool,
    part: Part<PartitionResult>,
}

impl Reply {
    fn draw_from(self, broker: &mut Broker, source: Source) {
        match source {
            Source::Known(result) => self.send(broker, result),
            Source::Memory(records, batches) => self.send_batches(broker, &records, batches),
            Source::IfLeading(replica_id, result) => {
                broker.when_confirmed(replica_id, |broker, confirmed| {
                    let deposed = Err(ErrorCode::NotLeaderOrFollower.into());
                    self.send(broker, if confirmed { result } else { deposed });
                })
            }
            Source::Disk(records, share) => self.read_from_disk(broker, records, share),
        }
    }

    fn read_from_disk(self, broker: &mut Broker, records: Records, share: Share) {
        let (replica_id, range) = (records.replica_id, records.range.clone());
        let then = move |broker: &mut Broker, read: Result<Chunk, _>| match read {
            Ok(mut chunk) => {
                if chunk.batches.is_empty() {
                    chunk.batches.extend(empty_batch_for_write_off(
                        broker,
                        &records,
                        chunk.range.end,
                    ));
                }
                self.send_batches(broker, &records, share.of(chunk.batches));
            }
            // The range was deleted, or the replica is gone. The next fetch will get the right
            // error.
            Err(ReadError::Gone) => self.send_batches(broker, &records, Vec::new()),
            Err(ReadError::Missing) => self.send(broker, Err(ErrorCode::KafkaStorageError.into())),
        };
        broker.read_from_disk(replica_id, range, share.bytes as u32, Priority::Client, then);
    }

    fn send_batches(self, broker: &mut Broker, records: &Records, mut batches: Vec<Batch>) {
        let mut aborted = None;
        if self.committed_only {
            let from = records.range.start;
            // If the log start offset advanced during the read, the aborted transactions for these
            // batches may have been deleted too, so the batches cannot be sent.
            let log = broker.replicas.get(records.replica_id).map(|hosted| &hosted.replica.log);
            match log.filter(|log| log.start() <= from) {
                Some(log) => aborted = Some(log.aborted_among(&mut batches)),
                None => batches.clear(),
            }
        }
        self.send(
            broker,
            Ok(Fetched { bounds: records.bounds, batches, aborted, read_from: None }),
        );
    }

    fn send(self, broker: &mut Broker, result: Result<Fetched, Refusal>) {
        let Wanted { topic, index, .. } = self.wanted;
        self.part.fill(broker, PartitionResult { topic, index, result });
    }
}

/// A consumer moves past an offset only when it receives a batch that reaches that offset. So if a
/// read finds only offsets whose records an unclean election lost, an empty batch stands in for
/// them.
fn empty_batch_for_write_off(broker: &Broker, records: &Records, end: Offset) -> Option<Batch> {
    let last = Offset::new(end.get().checked_sub(1)?);
    broker.cluster.partition(records.partition).filter(|it| it.has_written_off(last))?;
    let epoch = broker.replicas.get(records.replica_id)?.replica.log.epochs().at(last);
    Some(Batch::empty_at(last, epoch.unwrap_or_default()))
}
