//! Commits the log start offsets that brokers propose.
//!
//! # Invariant
//!
//! Records are deleted only on a proposal from the partition's current leader epoch, and for a reason
//! that holds under the topic's current configuration. A leader that was paused or cut off while
//! `retention.ms` was raised therefore deletes nothing by the old value.

use hawser_model::metadata::Record;
use hawser_protocol::peer::admin::{DeletionReason, StartProposal};

use super::pending::PendingImage;

pub fn advance_log_start(pending: &mut PendingImage, proposal: StartProposal) {
    let StartProposal { partition: id, start, reason } = proposal;
    let cluster = pending.cluster();
    let Some((topic, partition)) = cluster.topic(id.topic).zip(cluster.partition(id)) else {
        return;
    };
    let is_justified = match reason {
        DeletionReason::Retention(limits) => limits == topic.retention(),
        DeletionReason::DeleteRecords => {
            topic.settings.cleanup.delete && topic.mirrored().is_none()
        }
        DeletionReason::Source => topic.mirrored().is_some(),
        DeletionReason::Forgotten => topic.is_tiered(),
    };
    if is_justified && start.epoch == partition.epoch && start > partition.start {
        pending.record(Record::LogStart(id, start));
    }
}
