//! Computes consumer group lag for the metrics and the console. Nothing here affects the broker's
//! behaviour.
//!
//! A group's coordinator knows its committed offsets, and the partitions' leaders know the high
//! watermarks. The I/O layer queries the leaders and brings the two together.

use std::collections::{BTreeMap, BTreeSet};

use hawser_coordinator::Groups;
use hawser_coordinator::groups::Progress;
use hawser_model::metadata::{Cluster, Topic};
use hawser_model::{Map, NodeId, Offset, PartitionId, TopicId};
use hawser_protocol::peer::status_query::{Extent, GroupLag, TopicLag};

use crate::replicas::Replicas;
use crate::view::View;

/// A snapshot of the committed offsets of the groups that one broker coordinates.
pub struct GroupOffsets {
    groups: Vec<Progress>,
    topics: BTreeMap<TopicId, ReadTopic>,
    /// The partitions of `__consumer_offsets` that it does not lead, or has yet to load.
    pub unloaded: Vec<u32>,
}

struct ReadTopic {
    name: String,
    /// The leader of each partition, by index.
    leaders: Vec<Option<NodeId>>,
}

/// The log start offset and high watermark of a partition, if this broker leads it and knows them.
pub fn extent(view: &View, replicas: &Replicas, partition: PartitionId) -> Option<Extent> {
    let leading = replicas.leading(view.config.id, view.cluster.partition(partition)?).ok()?;
    let bounds = leading.log.bounds();
    let extent = Extent { partition, start: bounds.start, end: bounds.high_watermark };
    leading.leader.knows_high_watermark(leading.log).then_some(extent)
}

impl GroupOffsets {
    pub(crate) fn of<'a>(
        shards: impl Iterator<Item = (u32, &'a Groups)>,
        cluster: &Cluster,
    ) -> Self {
        let shards = BTreeMap::from_iter(shards);
        let count = cluster.topic_named(Topic::GROUPS).map_or(0, |it| it.partitions.len() as u32);
        let unloaded = (0..count).filter(|index| !shards.contains_key(index)).collect();
        let groups: Vec<_> = shards.into_values().flat_map(Groups::progress).collect();
        let ids: BTreeSet<_> = groups.iter().flat_map(by_topic).map(|it| it[0].0.topic).collect();
        let topics = ids.into_iter().filter_map(|id| cluster.topic(id)).map(|topic| {
            let leaders = topic.partitions.iter().map(|it| Some(it.leading_replica()?.node));
            (topic.id, ReadTopic { name: topic.name.clone(), leaders: leaders.collect() })
        });
        Self { topics: topics.collect(), groups, unloaded }
    }

    /// The partitions that the groups read, by the broker that leads them.
    pub fn leaders(&self) -> BTreeMap<NodeId, BTreeSet<PartitionId>> {
        let mut led = BTreeMap::<_, BTreeSet<_>>::new();
        for &(id, _) in self.groups.iter().flat_map(|group| &group.offsets) {
            let topic = self.topics.get(&id.topic);
            if let Some(leader) = topic.and_then(|it| *it.leaders.get(id.index as usize)?) {
                led.entry(leader).or_default().insert(id);
            }
        }
        led
    }

    pub fn lags(&self, extents: impl IntoIterator<Item = Extent>) -> Vec<GroupLag> {
        let extents = extents.into_iter().map(|extent| (extent.partition, extent)).collect();
        let lag = |progress: &Progress| GroupLag {
            group: progress.group.to_string(),
            state: progress.state.to_owned(),
            members: progress.members as u32,
            topics: by_topic(progress)
                .filter_map(|offsets| self.topic_lag(offsets, &extents))
                .collect(),
        };
        self.groups.iter().map(lag).collect()
    }

    /// `None` if the topic has been deleted.
    fn topic_lag(
        &self,
        offsets: &[(PartitionId, i64)],
        extents: &Map<PartitionId, Extent>,
    ) -> Option<TopicLag> {
        let measured = offsets.iter().filter_map(|(partition, offset)| {
            let Extent { start, end, .. } = *extents.get(partition)?;
            let committed = Offset::from_wire(*offset).unwrap_or(start).min(end);
            Some((end - committed, start - committed.min(start)))
        });
        let behind = measured.clone().map(|(lag, _)| lag);
        Some(TopicLag {
            topic: self.topics.get(&offsets[0].0.topic)?.name.clone(),
            partitions: offsets.len() as u32,
            unmeasured: (offsets.len() - behind.clone().count()) as u32,
            records: behind.clone().sum(),
            worst_records: behind.max().unwrap_or(0),
            expired: measured.map(|(_, expired)| expired).sum(),
        })
    }
}

fn by_topic(progress: &Progress) -> impl Iterator<Item = &[(PartitionId, i64)]> {
    progress.offsets.chunk_by(|a, b| a.0.topic == b.0.topic)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_counts_records_that_expired_unread_and_reports_unmeasured_partitions() {
        let topic = TopicId::new(1);
        let partition = |index| PartitionId { topic, index };
        // The four offsets are: lagging, below the log start, past the end, and without a leader.
        let offsets = (0..).map(partition).zip([130, 5, 900, 0]).collect();
        let group = Progress { group: "billing".into(), state: "Stable", members: 1, offsets };
        let topics = [(topic, ReadTopic { name: "scans".to_owned(), leaders: Vec::new() })].into();
        let group_offsets = GroupOffsets { groups: vec![group], topics, unloaded: Vec::new() };
        let (start, end) = (Offset::new(100), Offset::new(150));
        let extents = (0..3).map(|index| Extent { partition: partition(index), start, end });

        let TopicLag { records, worst_records, unmeasured, expired, .. } =
            group_offsets.lags(extents)[0].topics[0];
        assert_eq!((records, worst_records, unmeasured, expired), (20 + 145, 145, 1, 95));
    }
}
