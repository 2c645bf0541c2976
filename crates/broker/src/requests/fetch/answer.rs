//! Builds the answer to a fetch, from memory and from the disks.
//!
//! # Invariant
//!
//! The answer keeps within the client's limits, except that the first partition with records
//! gives at least one batch, so that a large batch cannot hold a consumer up for ever.

use hawser_model::CopyId;
use hawser_protocol::batch::{Batch, up_to_bytes};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::fetch::{Bounds, Fetched, PartitionResult, Refusal, Response};
use hawser_storage::{Priority, ReadError};

use super::look::{Look, Records, look};
use super::session::{SessionKey, Wanted};
use crate::Broker;
use crate::gather::Part;

/// Where one partition's answer comes from.
enum Source {
    Known(Result<Fetched, Refusal>),
    Memory(Records, Vec<Batch>),
    Disk(Records, Share),
    /// To be said only if this copy is confirmed as leader.
    IfLeading(CopyId, Result<Fetched, Refusal>),
}

/// One partition's share of the answer's bytes.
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

/// Answers the session's open request, if it has one. With `in_doubt`, a partition is said to
/// have nothing new only once its leader is confirmed.
pub fn answer(broker: &mut Broker, key: SessionKey, in_doubt: bool) {
    let Some(open) = broker.fetches.session(key).open.take() else { return };
    open.timer.into_iter().for_each(|timer| broker.timers.cancel(timer));
    let session = broker.fetches.get(key);
    let session_id = session.id;
    let look_at =
        |(place, wanted): (_, &Wanted)| (place, wanted.clone(), look(broker, wanted, &open.reader));
    let looks: Vec<_> = match open.is_full || in_doubt {
        true => session.all().map(look_at).collect(),
        false => session.due().map(look_at).collect(),
    };

    let (mut room, mut last_served) = (open.max_bytes, None);
    let (mut sources, mut idle) = (Vec::new(), Vec::new());
    for (place, wanted, look) in looks {
        let share = Share { bytes: room.min(wanted.max_bytes), is_first: last_served.is_none() };
        if let Look::Nothing { partition, bounds, .. } = look {
            idle.push((place, partition, Some(bounds)));
        }
        let source = source_for(broker, look, share, in_doubt);
        let is_news = broker.fetches.session(key).tell(place, source.bounds());
        let bytes = source.bytes();
        if bytes > 0 {
            (room, last_served) = (room.saturating_sub(bytes), Some(place));
        }
        if open.is_full
            || is_news
            || !matches!(source, Source::Known(Ok(Fetched { read_from: None, .. })))
        {
            sources.push((wanted, source));
        }
    }

    if session_id == 0 {
        broker.fetches.close(key);
    } else {
        last_served.into_iter().for_each(|place| broker.fetches.session(key).rotate_past(place));
        broker.fetches.watch(key, idle);
    }
    let committed_only = open.reader.committed_only;
    broker.gather(
        sources,
        |broker, (wanted, source), part| {
            Reply { wanted, committed_only, part }.draw_from(broker, source);
        },
        move |broker, partitions| {
            broker.respond(open.id, Response { session_id, partitions, ..Response::default() });
        },
    );
}

fn source_for(broker: &Broker, look: Look, share: Share, in_doubt: bool) -> Source {
    let nothing = |bounds| Ok(Fetched { bounds, ..Fetched::default() });
    match look {
        Look::Now(result) => Source::Known(result),
        Look::NotYet(_) => Source::Known(Err(ErrorCode::NotLeaderOrFollower.into())),
        Look::PastTheEnd(copy) => Source::IfLeading(copy, Err(ErrorCode::OffsetOutOfRange.into())),
        Look::Nothing { bounds, leader: Some(copy), .. } if in_doubt => {
            Source::IfLeading(copy, nothing(bounds))
        }
        Look::Nothing { bounds, .. } => Source::Known(nothing(bounds)),
        Look::Records(records) if share.bytes == 0 && !share.is_first => {
            Source::Known(nothing(records.bounds))
        }
        Look::Records(records) => {
            let log = &broker.copies.get(records.copy).expect("it was just seen").replica.log;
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

    /// What it takes of the answer's room.
    fn bytes(&self) -> usize {
        match self {
            Self::Known(_) | Self::IfLeading(..) => 0,
            Self::Memory(_, batches) => batches.iter().map(Batch::size).sum(),
            Self::Disk(_, share) => share.bytes.max(1),
        }
    }
}

/// The answer that one partition of a fetch is owed.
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
            Source::IfLeading(copy, result) => broker.when_confirmed(copy, |broker, confirmed| {
                let deposed = Err(ErrorCode::NotLeaderOrFollower.into());
                self.send(broker, if confirmed { result } else { deposed });
            }),
            Source::Disk(records, share) => {
                let Records { copy, range, .. } = records.clone();
                let then = move |broker: &mut Broker, read: Result<_, _>| match read {
                    Ok(batches) => self.send_batches(broker, &records, share.of(batches)),
                    // The next fetch will find out what became of it.
                    Err(ReadError::Gone) => self.send_batches(broker, &records, Vec::new()),
                    Err(ReadError::Missing) => {
                        self.send(broker, Err(ErrorCode::KafkaStorageError.into()));
                    }
                };
                broker.read_from_disk(
                    copy,
                    range,
                    share.bytes as u32,
                    Priority::Client,
                    |b, read| {
                        then(b, read.map(|chunk| chunk.batches));
                    },
                );
            }
        }
    }

    fn send_batches(self, broker: &mut Broker, records: &Records, mut batches: Vec<Batch>) {
        let mut aborted = None;
        if self.committed_only {
            let from = records.range.start;
            // A trim during the read may have taken the list of what was aborted with it.
            let log = broker.copies.get(records.copy).map(|held| &held.replica.log);
            match log.filter(|log| log.start() <= from) {
                Some(log) => aborted = Some(log.aborted_among(from, &batches)),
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
