//! Limits on the number of topics and replicas, and on the bytes of configs, ACLs and quotas.
//!
//! # Invariant
//!
//! No client makes the metadata, or a broker's share of the replicas, outgrow these settings. What
//! exists already is never touched, and repairs and moves are not held back.

use hawser_model::metadata::Record;
use hawser_protocol::kafka::ErrorCode;

use super::{Outcome, StateMachine, reject};

impl StateMachine {
    pub(super) fn check_limit_on_topic(&self) -> Outcome {
        let (have, most) = (self.pending.cluster().topics().len(), self.settings.max_topics);
        if have < most {
            return Ok(());
        }
        let why =
            format!("the cluster has {have} topics; delete some, or raise controller.max_topics");
        reject(ErrorCode::PolicyViolation, why)
    }

    /// Records all of these or none. Records that add no bytes are accepted even at the limit.
    pub(super) fn record_configs(&mut self, records: Vec<Record>) -> Outcome {
        let cluster = self.pending.cluster();
        self.check_limit_on_configs(records.iter().map(|it| cluster.config_growth(it)).sum())?;
        records.into_iter().for_each(|record| self.pending.record(record));
        Ok(())
    }

    pub(super) fn check_limit_on_configs(&self, new_bytes: usize) -> Outcome {
        let (have, most) = (self.pending.cluster().config_bytes(), self.settings.max_config_bytes);
        if new_bytes == 0 || have + new_bytes <= most {
            return Ok(());
        }
        let why = format!(
            "the cluster has {have} bytes of topic configs, ACLs, users and quotas, and {new_bytes} \
             more do not fit; delete some, or raise controller.max_config_bytes"
        );
        reject(ErrorCode::PolicyViolation, why)
    }

    pub(super) fn check_limit_on_replicas(&self, new: usize) -> Outcome {
        let (have, brokers) = (self.pending.index.replicas, self.pending.cluster().brokers().len());
        let by_brokers = self.settings.max_replicas_per_broker.saturating_mul(brokers);
        let limits = [
            (self.settings.max_replicas, "or raise controller.max_replicas"),
            (by_brokers, "add brokers, or raise controller.max_replicas_per_broker"),
        ];
        let Some((most, mend)) = limits.iter().find(|(most, _)| have.saturating_add(new) > *most)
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
