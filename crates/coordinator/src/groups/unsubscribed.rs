//! For how long a group has had no subscriber to each of the topics in which it has offsets.
//!
//! # Invariant
//!
//! No member has subscribed to a topic since the time that is noted for it. Nothing here is written
//! to the log: a new coordinator counts from the group's last change of members, which is.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Timestamp, TopicId};

#[derive(Debug, Default)]
pub struct Unsubscribed(BTreeMap<TopicId, Timestamp>);

impl Unsubscribed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn since(&self, topic: TopicId) -> Option<Timestamp> {
        self.0.get(&topic).copied()
    }

    /// Exactly these topics have offsets and no subscriber. Any that is not noted yet lost its last
    /// subscriber at `latest` or earlier. None counts from after `now`, since the cluster time may
    /// have gone back.
    pub fn review(
        &mut self,
        topics: impl Iterator<Item = TopicId>,
        latest: Timestamp,
        now: Timestamp,
    ) {
        self.0 =
            topics.map(|topic| (topic, self.since(topic).unwrap_or(latest).min(now))).collect();
    }

    pub fn forget(&mut self, subscribed: &BTreeSet<TopicId>) {
        self.0.retain(|topic, _| !subscribed.contains(topic));
    }
}
