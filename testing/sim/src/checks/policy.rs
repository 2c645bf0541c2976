//! What each topic has asked to be kept, over time.
//!
//! # Invariant
//!
//! A policy is read from a topic's settings under Kafka's names and with the documented defaults,
//! not from what a node made of them. It holds from when it is published until every broker has
//! reported a later one, since a broker cannot follow a change that it has not heard of.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::TopicId;
use hawser_model::metadata::Topic;

use super::Checks;
use crate::agenda::{Time, seconds};

const DAY: Duration = seconds(24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    pub min_isr: usize,
    pub deletes: bool,
    pub compacts: bool,
    pub retention: Option<Duration>,
    pub retention_bytes: Option<u64>,
    pub min_compaction_lag: Duration,
    pub tombstone_retention: Duration,
    pub stamps_records: bool,
}

/// Oldest first. Those of deleted topics stay, for the brokers that have yet to hear of that.
#[derive(Default)]
pub struct Policies(BTreeMap<TopicId, Vec<Version>>);

struct Version {
    policy: Policy,
    /// The index in the metadata log from which the next one holds.
    replaced_at: Option<u64>,
    /// When the last broker reported that.
    ended_at: Option<Time>,
}

impl Policy {
    fn of(topic: &Topic) -> Self {
        let given = |name: &str| topic.settings.overrides.get(name).map(|value| value.trim());
        let number = |name| given(name).map(|text| text.parse::<i64>().expect("a number"));
        // A limit of -1 is none.
        let limit = |name| number(name).map(|limit| u64::try_from(limit).ok());
        let interval = |name| limit(name).map(|millis| millis.map(Duration::from_millis));
        let cleanup = given("cleanup.policy").unwrap_or("delete");
        Self {
            min_isr: number("min.insync.replicas").unwrap_or(2) as usize,
            deletes: cleanup.contains("delete"),
            compacts: cleanup.contains("compact"),
            retention: interval("retention.ms").unwrap_or(Some(7 * DAY)),
            retention_bytes: limit("retention.bytes").flatten(),
            min_compaction_lag: interval("min.compaction.lag.ms").flatten().unwrap_or_default(),
            tombstone_retention: interval("delete.retention.ms").flatten().unwrap_or(DAY),
            stamps_records: given("message.timestamp.type") == Some("LogAppendTime"),
        }
    }
}

impl Checks {
    /// Every policy that a topic has had, each with the latest moment at which it held.
    pub(super) fn policies(&self, topic: TopicId) -> impl Iterator<Item = (Policy, Time)> {
        let versions = self.policies.0.get(&topic).into_iter().flatten();
        versions.map(|version| (version.policy, version.ended_at.unwrap_or(self.time.now())))
    }

    pub(super) fn note_policies(&mut self) {
        let cluster = &self.metadata.cluster;
        for topic in cluster.topics() {
            let (policy, versions) =
                (Policy::of(topic), self.policies.0.entry(topic.id).or_default());
            match versions.last_mut() {
                Some(last) if last.policy == policy => continue,
                Some(last) => {
                    last.replaced_at = Some(cluster.position.index);
                    let keeps_the_same =
                        Policy { min_isr: last.policy.min_isr, ..policy } == last.policy;
                    self.coverage.count_if(!keeps_the_same, "retention: a topic's policy changed");
                }
                None => {}
            }
            versions.push(Version { policy, replaced_at: None, ended_at: None });
        }
    }

    /// Every broker has applied the metadata up to this index.
    pub(super) fn end_policies_replaced_by(&mut self, index: u64) {
        for version in self.policies.0.values_mut().flatten() {
            if version.replaced_at.is_some_and(|at| at <= index) {
                version.ended_at.get_or_insert(self.time.now());
            }
        }
    }
}
