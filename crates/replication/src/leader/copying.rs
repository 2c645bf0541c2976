//! A leader's part in a mirror: it appends another cluster's batches at their own offsets.
//!
//! # Invariant
//!
//! Once a topic is promoted, no copied transaction stays open. Its coordinator is in the other cluster, so
//! every leader aborts whichever it finds, and a crash at any moment leaves that to the next.

use hawser_model::ClusterNow;
use hawser_protocol::batch::{Batch, Outcome, Submitted};

use super::Leader;
use crate::Log;
use crate::producer_state::Producer;

impl Leader {
    /// The batches must continue the log.
    pub fn append_copied(&self, log: &mut Log, batches: Vec<Batch>, now: ClusterNow) {
        assert!(log.has_adopted(self.epoch()), "a leader adopts its epoch before it appends");
        for mut batch in batches {
            (batch.header.epoch, batch.header.appended_at) = (self.epoch(), now.latest);
            log.append(batch);
        }
        log.fold_uncommitted();
    }

    /// Ends the open transactions within the hole that `batches` begin with, if they do. The source has deleted
    /// their records, and may have deleted their markers, each of which took one of the hole's offsets.
    pub fn abort_in_hole(&self, log: &mut Log, batches: &mut Vec<Batch>, now: ClusterNow) {
        for producer in log.producers_in_transaction() {
            if batches.first().is_some_and(Batch::is_empty) {
                let (marker, rest) = batches.remove(0).begin_hole_with(abort_of(&producer, now));
                self.append_copied(log, vec![marker], now);
                batches.splice(..0, rest);
            }
        }
    }

    /// One that spans a loss is left to an operator, as any other is.
    pub fn abort_copied_transactions(&self, log: &mut Log, now: ClusterNow) {
        for it in log.producers_in_transaction() {
            if !it.id.may_be_issued_here() && !self.spans_loss(log, it.id) {
                self.append(log, abort_of(&it, now), now.latest);
            }
        }
    }
}

fn abort_of(producer: &Producer, now: ClusterNow) -> Submitted {
    let serial = producer.last_marker().unwrap_or_default();
    Submitted::marker(producer.id, producer.epoch, Outcome::Abort, serial, now.wall)
}
