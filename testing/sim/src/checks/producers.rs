//! The order of each producer's batches in a partition, and when a producer may be forgotten there.
//!
//! # Invariant
//!
//! A producer's batches commit once and in order, and none commits after a later epoch has. A
//! producer that has truly been silent in the partition for `producer_expiry` may have an earlier
//! batch stored twice. Even then it skips no sequence, and an older epoch stays fenced: no run has
//! so many producers that a partition may forget those.

use hawser_model::{Offset, PartitionId, ProducerId, Sequence};
use hawser_protocol::batch::Stamp;

use super::history::Writer;
use super::{Checks, Entry};
use crate::agenda::Time;

impl Checks {
    /// Whether a partition may have forgotten what came before a batch with this stamp.
    pub fn may_have_forgotten(&self, partition: PartitionId, stamp: Stamp) -> bool {
        self.writer(partition, stamp.id).is_some_and(|writer| {
            writer.returned.is_some_and(|(_, epoch)| epoch >= stamp.epoch)
                || self.has_expired(writer, self.time.now())
        })
    }

    /// A producer is about to go on from this stamp in a re-created topic.
    pub(crate) fn expect_to_resume(&mut self, partition: PartitionId, stamp: Stamp) {
        let (epoch, due) = (stamp.epoch, stamp.sequence.unwrap_or_default());
        let writers = &mut self.histories.entry(partition).or_default().writers;
        writers.entry(stamp.id).or_insert(Writer { epoch, due, ..Writer::default() });
        self.resumed.insert(stamp.id);
        self.coverage.count_if(due != Sequence::ZERO, "client: kept its sequence in a new topic");
    }

    pub(super) fn has_resumed(&self, entry: &Entry) -> bool {
        entry.contents.producer.is_some_and(|stamp| self.resumed.contains(&stamp.id))
    }

    fn writer(&self, partition: PartitionId, id: ProducerId) -> Option<&Writer> {
        self.history(partition)?.writers.get(&id)
    }

    fn has_expired(&self, writer: &Writer, at: Time) -> bool {
        let expiry = self.setup.broker.producer_expiry;
        writer.seen_at.is_some_and(|since| self.time.had_passed(expiry, since, at))
    }

    /// Takes in the next batch of a history. `earlier` is where the same records are already.
    pub(super) fn follow_producer(
        &mut self,
        id: PartitionId,
        entry: &Entry,
        earlier: Option<Offset>,
    ) {
        let Some(stamp) = entry.contents.producer else {
            return assert!(earlier.is_none(), "{entry:?} of {id} had committed at {earlier:?}");
        };
        let appended_at = self.histories[&id].appended_at(entry);
        let has_expired =
            self.writer(id, stamp.id).is_some_and(|it| self.has_expired(it, appended_at));
        let writer = self.histories.entry(id).or_default().writers.entry(stamp.id).or_default();
        let Writer { epoch, due, .. } = *writer;
        let due = if stamp.epoch == epoch { due } else { Sequence::ZERO };
        assert!(stamp.epoch >= epoch, "{entry:?} committed after epoch {epoch} had fenced it");
        let is_due = stamp.sequence.is_none_or(|it| it == due || has_expired && due.is_after(it));
        assert!(is_due, "{entry:?} committed where sequence {due} was due");
        if has_expired {
            writer.returned = Some((entry.base, stamp.epoch));
        }
        if let Some(earlier) = earlier {
            let is_excused = writer.returned.is_some_and(|(returned, _)| returned > earlier);
            assert!(is_excused, "{entry:?} of {id} had already committed at {earlier}");
            self.coverage.count("expiry: a producer was forgotten");
        }
        writer.epoch = stamp.epoch;
        writer.due = stamp.sequence.map_or(due, |sequence| sequence.plus(entry.contents.span));
        writer.seen_at = Some(appended_at);
    }
}
