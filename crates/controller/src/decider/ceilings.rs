//! How many topics and replicas the cluster takes, and how many bytes of configs, ACLs and quotas.
//!
//! # Invariant
//!
//! No client makes the metadata, or a broker's share of the replicas, outgrow these settings. What
//! exists already is never touched, and repairs and moves are not held back.

use hawser_model::metadata::Record;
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

    /// Makes all of the records or none. Those that add nothing are made even in a full cluster.
    pub(super) fn record_configs(&mut self, records: Vec<Record>) -> Outcome {
        let cluster = self.draft.cluster();
        self.check_room_for_configs(records.iter().map(|it| cluster.config_growth(it)).sum())?;
        records.into_iter().for_each(|record| self.draft.record(record));
        Ok(())
    }

    pub(super) fn check_room_for_configs(&self, new_bytes: usize) -> Outcome {
        let (have, most) = (self.draft.cluster().config_bytes(), self.settings.max_config_bytes);
        if new_bytes == 0 || have + new_bytes <= most {
            return Ok(());
        }
        let why = format!(
            "the cluster has {have} bytes of topic configs, ACLs, users and quotas, and {new_bytes} \
             more do not fit; delete some, or raise controller.max_config_bytes"
        );
        reject(ErrorCode::PolicyViolation, why)
    }

    pub(super) fn check_room_for_replicas(&self, new: usize) -> Outcome {
        let (have, brokers) = (self.draft.index.replicas, self.draft.cluster().brokers().len());
        let by_brokers = self.settings.max_replicas_per_broker.saturating_mul(brokers);
        let ceilings = [
            (self.settings.max_replicas, "or raise controller.max_replicas"),
            (by_brokers, "add brokers, or raise controller.max_replicas_per_broker"),
        ];
        let Some((most, mend)) = ceilings.iter().find(|(most, _)| have.saturating_add(new) > *most)
        else {
            return Ok(());
        };
        let why = format!(
            "the cluster has {have} replicas of partitions and takes {most}, so {new} more do not \
             fit; delete topics, {mend}"
        );
        reject(ErrorCode::PolicyViolation, why)
    }
}
