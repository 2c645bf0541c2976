//! The answer to a Fetch, with its batches still shared with the log.

use std::time::Duration;

use bytes::BytesMut;
use hawser_model::{NodeId, Offset, ProducerId};

use super::codec::Encode;
use super::outgoing::LeftOut;
use super::wire::Writer;
use super::{ErrorCode, LeaderHint, TopicRef, Unencodable};
use crate::batch::{Ages, AppendTimes, Batch, PREFIX_BYTES};

#[derive(Clone, Debug, Default)]
pub struct Response {
    /// Refuses the whole request, as for an unknown session.
    pub error: Option<ErrorCode>,
    /// 0 means that there is no session.
    pub session_id: i32,
    /// In any order: encoding groups them by topic.
    pub partitions: Vec<PartitionResult>,
    /// How long the client is to wait, for being over a quota.
    pub throttle: Duration,
}

#[derive(Clone, Debug)]
pub struct PartitionResult {
    pub topic: TopicRef,
    pub index: i32,
    pub result: Result<Fetched, Refusal>,
}

#[derive(Clone, Debug, Default)]
pub struct Fetched {
    pub bounds: Bounds,
    pub batches: Vec<Batch>,
    /// Each aborted transaction that overlaps `batches`, with its first offset, ascending.
    /// `None` unless the client reads committed records only.
    pub aborted: Option<Vec<(ProducerId, Offset)>>,
    /// A replica nearer to the client (KIP-392).
    pub read_from: Option<NodeId>,
    /// Both are empty unless the client is a mirror.
    pub ages: Ages,
    pub append_times: AppendTimes,
    /// See [`hawser_model::metadata::Partition::marked_from`]. Zero unless the client is a mirror.
    pub marked_from: Offset,
    /// For a mirror: compaction has purged no transaction marker from this offset on.
    pub unpurged_from: Option<Offset>,
}

impl Fetched {
    /// Tagged fields of Hawser's own, like [`Ages::TAG`].
    pub const UNPURGED_FROM_TAG: u8 = 124;
    pub const MARKED_FROM_TAG: u8 = 126;
}

/// The offsets that bound what a consumer may read, taken at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    pub start: Offset,
    pub last_stable: Offset,
    pub high_watermark: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub code: ErrorCode,
    pub leader: Option<Box<LeaderHint>>,
}

impl From<ErrorCode> for Refusal {
    fn from(code: ErrorCode) -> Self {
        Self { code, leader: None }
    }
}

/// The first version with each feature.
mod since {
    pub const LOG_START: i16 = 5;
    pub const SESSION: i16 = 7;
    pub const READ_FROM: i16 = 11;
    pub const FLEXIBLE: i16 = 12;
    pub const LEADER_HINT: i16 = 16;
}

const LEADER_TAG: u8 = 1;
/// About what a partition's answer takes beside its batches.
const PARTITION_BYTES: usize = 64;
/// A smaller body is copied, which costs little, and lets go of the larger buffer that it may lie in.
pub(super) const LEAST_SHARED_BYTES: usize = 4 << 10;

impl Response {
    pub fn record_bytes(&self) -> usize {
        self.partitions.iter().map(PartitionResult::size).sum()
    }

    /// About how much memory it takes beside its batches.
    pub fn row_bytes(&self) -> usize {
        let runs = self.partitions.chunk_by(|a, b| a.topic == b.topic);
        let aborted = self.partitions.iter().flat_map(|it| &it.result).flat_map(|it| &it.aborted);
        size_of_val(&self.partitions[..])
            + runs.map(|run| run[0].topic.name_bytes()).sum::<usize>()
            + aborted.map(|it| size_of_val(&it[..])).sum::<usize>()
    }

    /// Drops the batches that do not fit, other than the very first. Returns the size of the rest.
    pub fn cut_to(&mut self, max_bytes: usize) -> usize {
        let mut total = 0;
        for fetched in self.partitions.iter_mut().flat_map(|partition| &mut partition.result) {
            let fitting = fetched.batches.iter().take_while(|batch| {
                let fits = total == 0 || total + batch.size() <= max_bytes;
                total += if fits { batch.size() } else { 0 };
                fits
            });
            fetched.batches.truncate(fitting.count());
        }
        total
    }
}

impl Encode for Response {
    fn write_body(&self, version: i16, out: &mut BytesMut) -> Result<(), Unencodable> {
        self.write(version, out, None);
        Ok(())
    }
}

impl Response {
    /// With `left_out`, the bodies of large batches go there instead.
    pub(super) fn write(
        &self,
        version: i16,
        out: &mut BytesMut,
        mut left_out: Option<&mut LeftOut>,
    ) {
        let batches = self.partitions.iter().flat_map(PartitionResult::batches);
        let copied = |it: &Batch| match left_out {
            Some(_) if it.body.len() >= LEAST_SHARED_BYTES => PREFIX_BYTES,
            _ => it.size(),
        };
        out.reserve(self.partitions.len() * PARTITION_BYTES + batches.map(copied).sum::<usize>());
        let mut writer = Writer { out, flexible: version >= since::FLEXIBLE };
        writer.milliseconds(self.throttle);
        if version >= since::SESSION {
            writer.i16(self.error.map_or(0, |error| error.code()));
            writer.i32(self.session_id);
        }

        let mut sorted: Vec<_> = self.partitions.iter().collect();
        sorted.sort_by_key(|result| &result.topic);
        writer.topics(
            &sorted,
            |it| &it.topic,
            |it, writer| it.write(version, writer, left_out.as_deref_mut()),
        );
        writer.endpoints_tag(self.partitions.iter().filter_map(|result| result.hint(version)));
    }
}

/// Never null, even beside an error: librdkafka cannot read that.
#[inline]
pub(super) fn write_batches(
    writer: &mut Writer,
    batches: &[Batch],
    mut left_out: Option<&mut LeftOut>,
) {
    writer.length(Some(batches.iter().map(Batch::size).sum()));
    for batch in batches {
        match left_out.as_mut().filter(|_| batch.body.len() >= LEAST_SHARED_BYTES) {
            Some(left_out) => {
                writer.out.extend_from_slice(&batch.prefix());
                left_out.push((writer.out.len(), batch.body.clone()));
            }
            None => batch.write(writer.out),
        }
    }
}

impl PartitionResult {
    fn write(&self, version: i16, writer: &mut Writer, left_out: Option<&mut LeftOut>) {
        let fetched = self.result.as_ref().ok();
        let bounds = fetched.map(|fetched| fetched.bounds);
        writer.i32(self.index);
        writer.i16(self.result.as_ref().err().map_or(0, |refusal| refusal.code.code()));
        writer.i64(bounds.map_or(-1, |bounds| bounds.high_watermark.to_wire()));
        writer.i64(bounds.map_or(-1, |bounds| bounds.last_stable.to_wire()));
        if version >= since::LOG_START {
            writer.i64(bounds.map_or(-1, |bounds| bounds.start.to_wire()));
        }

        let aborted = fetched.and_then(|fetched| fetched.aborted.as_ref());
        writer.length(aborted.map(Vec::len));
        for (producer, first) in aborted.into_iter().flatten() {
            writer.i64(producer.to_wire());
            writer.i64(first.to_wire());
            writer.no_tags();
        }
        if version >= since::READ_FROM {
            writer.i32(fetched.and_then(|fetched| fetched.read_from).map_or(-1, NodeId::to_wire));
        }

        write_batches(writer, self.batches(), left_out);
        match fetched.filter(|_| writer.flexible) {
            Some(it) if it.marked_from > Offset::ZERO || !it.append_times.is_empty() => {
                writer.out.extend_from_slice(&[4]);
                writer.tag(Fetched::UNPURGED_FROM_TAG, |field| {
                    field.i64(it.unpurged_from.map_or(-1, Offset::to_wire))
                });
                writer.tag(AppendTimes::TAG, |field| it.append_times.write(field.out));
                writer.tag(Fetched::MARKED_FROM_TAG, |field| field.i64(it.marked_from.to_wire()));
                writer.tag(Ages::TAG, |field| it.ages.write(field.out));
            }
            _ => writer.leader_tag(LEADER_TAG, self.hint(version)),
        }
    }

    fn batches(&self) -> &[Batch] {
        self.result.as_ref().map_or(&[], |fetched| &fetched.batches)
    }

    pub fn size(&self) -> usize {
        self.batches().iter().map(Batch::size).sum()
    }

    fn hint(&self, version: i16) -> Option<&LeaderHint> {
        self.result.as_ref().err()?.leader.as_deref().filter(|_| version >= since::LEADER_HINT)
    }
}
