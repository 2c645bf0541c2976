//! The answer to a ShareFetch, with its batches still shared with the log.

use std::time::Duration;

use bytes::BytesMut;
pub use hawser_share::Acquired;
use hawser_share::Holder;

use super::codec::Encode;
use super::fetch::write_batches;
use super::outgoing::LeftOut;
use super::wire::Writer;
use super::{ErrorCode, LeaderHint, TopicRef, Unencodable};
use crate::batch::Batch;

/// An error, with its reason if the code does not say it all.
pub type Failure = (ErrorCode, Option<&'static str>);

#[derive(Clone, Debug, Default)]
pub struct Response {
    /// Refuses the whole request, as for an unknown session.
    pub error: Option<Failure>,
    /// For how long the acquired and renewed records are locked.
    pub lock: Duration,
    /// Those of one topic are next to each other.
    pub partitions: Vec<PartitionResult>,
    /// How long the client is to wait, for being over a quota.
    pub throttle: Duration,
    /// Whose locks these are. It is not sent.
    pub holder: Holder,
    /// What [`Self::withhold_records`] has taken out. The broker must be told of it.
    pub withheld: Vec<Withheld>,
}

/// Records of one partition that were acquired, and that their holder is not sent.
#[derive(Clone, Debug)]
pub struct Withheld {
    pub topic: TopicRef,
    pub index: i32,
    pub acquired: Vec<Acquired>,
}

#[derive(Clone, Debug)]
pub struct PartitionResult {
    pub topic: TopicRef,
    pub index: i32,
    pub error: Option<ErrorCode>,
    pub acknowledge_error: Option<Failure>,
    pub leader: Option<Box<LeaderHint>>,
    pub batches: Vec<Batch>,
    pub acquired: Vec<Acquired>,
}

impl Response {
    pub fn record_bytes(&self) -> usize {
        self.partitions.iter().map(PartitionResult::size).sum()
    }

    /// The outcomes of its acknowledgements stay.
    pub fn withhold_records(&mut self) {
        for row in self.partitions.iter_mut().filter(|it| !it.acquired.is_empty()) {
            let acquired = std::mem::take(&mut row.acquired);
            self.withheld.push(Withheld { topic: row.topic.clone(), index: row.index, acquired });
            row.batches = Vec::new();
        }
    }

    /// Where each of the hinted leaders listens.
    pub fn leaders(&self) -> Vec<&LeaderHint> {
        let mut hints =
            Vec::from_iter(self.partitions.iter().filter_map(|it| it.leader.as_deref()));
        hints.sort_by_key(|hint| hint.node);
        hints.dedup_by_key(|hint| hint.node);
        hints
    }

    /// With `left_out`, the bodies of large batches go there instead.
    pub(super) fn write(&self, out: &mut BytesMut, mut left_out: Option<&mut LeftOut>) {
        let mut writer = Writer { out, flexible: true };
        writer.milliseconds(self.throttle);
        write_failure(&mut writer, self.error);
        writer.milliseconds(self.lock);
        writer.topics(
            &self.partitions,
            |it| &it.topic,
            |it, writer| it.write(writer, left_out.as_deref_mut()),
        );
        writer.array(self.leaders(), Writer::endpoint);
        writer.no_tags();
    }
}

impl Encode for Response {
    fn write_body(&self, _version: i16, out: &mut BytesMut) -> Result<(), Unencodable> {
        self.write(out, None);
        Ok(())
    }
}

impl PartitionResult {
    pub fn new(topic: TopicRef, index: i32) -> Self {
        let (error, acknowledge_error, leader, batches, acquired) = Default::default();
        Self { topic, index, error, acknowledge_error, leader, batches, acquired }
    }

    pub fn size(&self) -> usize {
        self.batches.iter().map(Batch::size).sum()
    }

    /// The leader's id and epoch. Without a hint they are -1, since franz-go follows zeros to broker 0.
    pub fn leader_on_wire(&self) -> (i32, i32) {
        self.leader.as_ref().map_or((-1, -1), |it| (it.node.to_wire(), it.epoch.to_wire()))
    }

    fn write(&self, writer: &mut Writer, left_out: Option<&mut LeftOut>) {
        writer.i32(self.index);
        write_failure(writer, self.error.map(|code| (code, None)));
        write_failure(writer, self.acknowledge_error);
        let (leader, epoch) = self.leader_on_wire();
        writer.i32(leader);
        writer.i32(epoch);
        writer.no_tags();
        write_batches(writer, &self.batches, left_out);
        writer.array(&self.acquired, |writer, Acquired { offsets, count }| {
            writer.i64(offsets.start.to_wire());
            writer.i64(offsets.end.to_wire() - 1);
            writer.i16(count.cast_signed());
            writer.no_tags();
        });
        writer.no_tags();
    }
}

fn write_failure(writer: &mut Writer, failure: Option<Failure>) {
    writer.i16(failure.map_or(0, |it| it.0.code()));
    writer.string(failure.and_then(|it| it.1));
}
