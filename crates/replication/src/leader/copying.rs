//! A leader's part in a mirror: it appends another cluster's batches at their own offsets.
//!
//! # Invariant
//!
//! Once a topic is promoted, no copied transaction stays open. Its coordinator is in the other cluster, so
//! every leader aborts whichever it finds, and a crash at any moment leaves that to the next.

use hawser_model::{ClusterNow, ProducerId};
use hawser_protocol::batch::{Batch, Dating, Outcome, Submitted};

use super::Leader;
use crate::Log;
use crate::producer_state::Producer;

impl Leader {
    /// The batches must continue the log. Each is as old here as at its source, but no older than any before it.
    pub fn append_copied(
        &self,
        log: &mut Log,
        batches: Vec<Batch>,
        dating: &Dating,
        now: ClusterNow,
    ) {
        assert!(log.has_adopted(self.epoch()), "a leader adopts its epoch before it appends");
        let last = log.in_memory(log.committed()..log.end()).and_then(Iterator::last);
        let mut stamp = last.map_or(log.producer_state().log_time, |it| it.header.appended_at);
        for mut batch in batches {
            let own = dating.age_of(&batch, now).map(|age| now.stamp_aged(age));
            stamp = own.map_or(stamp, |own| own.max(stamp)).min(now.latest);
            (batch.header.epoch, batch.header.appended_at) = (self.epoch(), stamp);
            log.append(batch);
        }
        log.fold_uncommitted();
    }

    /// Ends the open transactions within the hole that `batches` begin with, if they do. The source has deleted
    /// their records, and may have deleted their markers. The hole may have only one offset, so one marker ends all.
    pub fn abort_in_hole(&self, log: &Log, batches: &mut Vec<Batch>, now: ClusterNow) {
        if batches.first().is_some_and(Batch::is_empty)
            && !log.producers_in_transaction().is_empty()
        {
            let (epoch, serial) = Default::default();
            let abort =
                Submitted::marker(ProducerId::ALL_COPIED, epoch, Outcome::Abort, serial, now.wall);
            let (marker, rest) = batches[0].clone().begin_hole_with(abort);
            batches.splice(..1, [marker].into_iter().chain(rest));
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
