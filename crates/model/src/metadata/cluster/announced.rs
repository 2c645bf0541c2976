//! The log starts that are announced, and not in force yet. See [`Intent::Start`].
//!
//! # Invariant
//!
//! An announcement ends with the leader epoch and the settings that justified it. So whoever finds one
//! may put it in force.

use super::Cluster;
use crate::metadata::{Intent, Record};
use crate::{PartitionId, TopicSettings};

impl Cluster {
    /// The records that must go with `record`, to end the announcements that it outdates.
    pub fn withdrawals_for(&self, record: &Record) -> Vec<Record> {
        let withdraw = |(id, start)| Record::Intent(Intent::Start(id, start), None);
        let of = |id| self.intents().starts_of(id).map(move |start| (id, start));
        match *record {
            Record::Topic { id: topic, .. }
            | Record::RemoveTopic(topic)
            | Record::Origin(topic, _)
                if !self.keeps_the_rules_of_deletion(record) =>
            {
                let later = self.intents().starts_from(PartitionId { topic, index: 0 });
                later.take_while(|it| it.0.topic == topic).map(withdraw).collect()
            }
            Record::Partition(id, ref new) => of(id)
                .filter(|it| it.1.epoch != new.epoch || it.1 <= new.start)
                .map(withdraw)
                .collect(),
            Record::LogStart(id, start) => {
                of(id).filter(|it| it.1 <= start).map(withdraw).collect()
            }
            _ => Vec::new(),
        }
    }

    fn keeps_the_rules_of_deletion(&self, record: &Record) -> bool {
        let rules = |it: &TopicSettings| (it.effective_retention(), it.cleanup);
        match record {
            Record::Topic { id, settings, .. } => {
                self.topic(*id).is_some_and(|it| rules(&it.settings) == rules(settings))
            }
            Record::Origin(id, origin) => {
                self.topic(*id).is_some_and(|it| it.mirrored().is_none() == origin.is_promoted)
            }
            _ => false,
        }
    }

    /// For a recovery, which cannot tell whether they had taken effect.
    pub fn carry_out_announced_starts(&mut self) {
        for (id, start) in Vec::from_iter(self.intents().starts_from(PartitionId::default())) {
            self.apply(&Record::Intent(Intent::Start(id, start), None));
            self.apply(&Record::LogStart(id, start));
        }
    }
}
