//! Keeps the pointers into the object store, and the list of the folders there that are to be deleted.
//!
//! # Invariant
//!
//! A folder is *dropped* only by the record that deletes its topic or turns its tiering off. It is
//! never written to again, and stays listed until a broker has emptied it.

use std::sync::Arc;

use super::{Cluster, Topic};
use crate::metadata::{Tiered, TopicFolder};
use crate::{LogPosition, PartitionId, Retention, TopicId};

impl Cluster {
    /// `None` unless the topic is tiered.
    pub fn folder_of(&self, id: TopicId) -> Option<TopicFolder> {
        let generation = self.topic(id).filter(|it| it.is_tiered())?.tier_generation;
        Some(TopicFolder { cluster: self.metadata_log_id?, topic: id, generation })
    }

    /// Whether the topic is being restored, and the disks are not meant to keep all of it. Its ages count from the
    /// restore, so its local retention cannot tell old history from new. Each record then leaves the disks once it
    /// is uploaded, and is [owed](Tiered::owed) to them.
    pub fn restores_past_disks(&self, topic: &Topic) -> bool {
        let mirror = topic.mirrored().and_then(|it| self.mirror(&it.mirror));
        mirror.is_some_and(|it| it.source.is_restore())
            && topic.local_retention() != topic.retention()
            && !topic.settings.tiering.is_copy_disabled
    }

    /// The offsets of the transactions that a partition will have in doubt once its restore has ended.
    pub fn restoring_in_doubt(
        &self,
        topic: &Topic,
        index: u32,
    ) -> impl Iterator<Item = &std::ops::Range<crate::Offset>> {
        let doubts =
            topic.mirrored().and_then(|it| self.mirror(&it.mirror)?.source.doubts.get(&index));
        doubts.into_iter().flat_map(|it| &it.transactions).map(|it| &it.1)
    }

    /// The oldest first.
    pub fn dropped_folders(&self) -> &[TopicFolder] {
        &self.dropped_folders
    }

    /// The generation of a topic that is about to be tiered, or not. The brokers' `boot`s are random, and new after
    /// any return to a backup.
    pub(super) fn next_tier_generation(&self, id: TopicId, is_tiered: bool) -> u32 {
        let old = self.topic(id).map_or(0, |it| it.tier_generation);
        let draws =
            is_tiered && self.folder_of(id).is_none() && self.feature_level >= Tiered::LEVEL;
        let boots = self.brokers().filter(|_| draws).map(|it| it.boot.get() as u32);
        boots.fold(old, u32::wrapping_add)
    }

    pub(super) fn drop_folder_of(&mut self, id: TopicId) {
        if let Some(folder) = self.folder_of(id) {
            self.dropped_folders.push(folder);
            let topic = Arc::make_mut(self.topics.get_mut(&id).expect("it has a folder"));
            topic.tier_generation = topic.tier_generation.wrapping_add(1);
            topic.partitions.iter_mut().for_each(|it| it.tiered = None);
        }
    }

    /// What is uploaded was committed, so a replica that lacks it leads only after an unclean election.
    pub(super) fn put_tiered(&mut self, id: PartitionId, tiered: &Tiered) {
        let topic = self.topics.get_mut(&id.topic).expect("only a known log is uploaded");
        let partition = &mut Arc::make_mut(topic).partitions[id.index as usize];
        let last = LogPosition { epoch: tiered.uploaded.last_epoch, end: tiered.uploaded.end };
        let earlier = partition.tiered.replace(Box::new(tiered.clone()));
        if earlier.is_none_or(|it| it.uploaded.end < last.end) {
            partition.known_committed = partition.known_committed.max(last);
        }
    }
}

impl Topic {
    pub fn is_tiered(&self) -> bool {
        self.settings.tiering.is_enabled
    }

    /// The limits by which its disks report records as expired.
    pub fn local_retention(&self) -> Retention {
        self.settings.tiering.local_retention(self.retention())
    }
}
