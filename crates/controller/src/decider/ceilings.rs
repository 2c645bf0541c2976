//! How many topics and copies the cluster takes.
//!
//! # Invariant
//!
//! No client makes the metadata, or a broker's share of the copies, outgrow these settings. What
//! exists already is never touched, and repairs and moves are not held back.

use hawser_protocol::kafka::ErrorCode;

use super::{Decider, Outcome, reject};

impl Decider {
    pub(super) fn check_room_for_topic(&self) -> Outcome {
        let (have, most) = (self.draft.cluster().topics().len(), self.settings.max_topics);
        if have < most {
            return Ok(());
        }
        let why =
            format!("the cluster has {have} topics; delete some, or raise controller.max_topics");
        reject(ErrorCode::PolicyViolation, why)
    }

    pub(super) fn check_room_for_copies(&self, new: usize) -> Outcome {
        let (have, brokers) = (self.draft.index.copies, self.draft.cluster().brokers().len());
        let by_brokers = self.settings.max_copies_per_broker.saturating_mul(brokers);
        let ceilings = [
            (self.settings.max_copies, "or raise controller.max_copies"),
            (by_brokers, "add brokers, or raise controller.max_copies_per_broker"),
        ];
        let Some((most, mend)) = ceilings.iter().find(|(most, _)| have.saturating_add(new) > *most)
        else {
            return Ok(());
        };
        let why = format!(
            "the cluster has {have} copies of partitions and takes {most}, so {new} more do not \
             fit; delete topics, {mend}"
        );
        reject(ErrorCode::PolicyViolation, why)
    }
}
