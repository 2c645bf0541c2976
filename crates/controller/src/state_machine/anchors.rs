//! Which leaders stay where they are, when the only reason to move them would be balance or load.
//!
//! # Invariant
//!
//! Neither the [balancer](super::balance) nor the relief of [an overloaded broker](super::leadership::Shares)
//! takes a leader from its anchor. Followers may always move.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{Cluster, Topic};
use hawser_model::{Instant, PartitionId, TopicId};

/// Stock clients ask for the leaders at least this often. An idle partition is not reported, so this memory must last as long.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

/// In the order of strictness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anchor {
    None,
    /// One of its topic's producers may hang, or lose, double or reorder records, if another broker leads.
    Broker,
    /// It is a coordinator. Its successor must load its state even on another disk, and some clients hang at that.
    Disk,
}

#[derive(Default)]
pub struct Anchors {
    /// When a fragile writer was last reported in each topic. Its client keeps the leaders of all the topic's
    /// partitions in mind, also of those that it seldom writes to.
    fragile: BTreeMap<TopicId, Instant>,
}

impl Anchors {
    pub fn note_fragile_writer(&mut self, id: PartitionId, now: Instant) {
        self.fragile.insert(id.topic, now);
    }

    pub fn forget_silent_writers(&mut self, now: Instant) {
        self.fragile.retain(|_, reported_at| now - *reported_at < REMEMBERED_FOR);
    }

    pub fn has_writers(&self) -> bool {
        !self.fragile.is_empty()
    }

    pub fn of(&self, cluster: &Cluster, id: PartitionId) -> Anchor {
        if cluster.topic(id.topic).is_some_and(Topic::is_internal) {
            Anchor::Disk
        } else if self.fragile.contains_key(&id.topic) {
            Anchor::Broker
        } else {
            Anchor::None
        }
    }
}
