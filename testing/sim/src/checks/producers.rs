//! The order of each producer's batches in a partition.
//!
//! # Invariant
//!
//! A producer's batches commit once and in order, and none commits after a later epoch has, however
//! long the producer has been silent. The sequence moves out of turn only where a client that keeps
//! its epoch after a failed send has said that it will move it.

use hawser_model::{Offset, PartitionId, ProducerId, Sequence};
use hawser_protocol::batch::Stamp;

use super::history::Writer;
use super::{Checks, Entry};
use crate::agenda::Time;

impl Checks {
    /// A client is about to send this stamp out of turn, since a send has failed.
    pub fn expect_out_of_turn(&mut self, partition: PartitionId, stamp: Stamp) {
        let writers = &mut self.histories.entry(partition).or_default().writers;
        writers.entry(stamp.id).or_default().out_of_turn.push(stamp);
    }

    /// A client is about to retry a batch that an unclean election has given up.
    pub fn expect_again(&mut self, partition: PartitionId, stamp: Stamp) {
        let writers = &mut self.histories.entry(partition).or_default().writers;
        writers.entry(stamp.id).or_default().given_up.push(stamp);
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
        if let Some(place) = writer.given_up.iter().position(|it| *it == stamp) {
            writer.given_up.remove(place);
            return;
        }
        let is_due = stamp.sequence.is_none_or(|it| it == due);
        if !is_due {
            let place = writer.out_of_turn.iter().position(|it| *it == stamp);
            let place =
                place.unwrap_or_else(|| panic!("{entry:?} committed where sequence {due} was due"));
            writer.out_of_turn.remove(place);
        }
        assert!(earlier.is_none(), "{entry:?} of {id} had already committed at {earlier:?}");
        self.coverage.count_if(!is_due, "produce: went on out of turn after a failed send");
        self.coverage.count_if(has_expired, "expiry: a producer came back");
        writer.epoch = stamp.epoch;
        writer.due = stamp.sequence.map_or(due, |sequence| sequence.plus(entry.contents.span));
        writer.seen_at = Some(appended_at);
    }
}
