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

    /// One that spans a loss is left to an operator, as any other is.
    pub fn abort_copied_transactions(&self, log: &mut Log, now: ClusterNow) {
        for it in log.producers_in_transaction() {
            if !it.id.may_be_issued_here() && !self.spans_loss(log, it.id) {
                let serial = it.last_marker().unwrap_or_default();
                let marker = Submitted::marker(it.id, it.epoch, Outcome::Abort, serial, now.wall);
                self.append(log, marker, now.latest);
            }
        }
    }
}
