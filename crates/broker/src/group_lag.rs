//! Computes consumer group lag for the metrics and the console. Nothing here affects the broker's
//! behaviour.
//!
//! A group's coordinator knows its committed offsets, and the partitions' leaders know the high
//! watermarks. The I/O layer queries the leaders and brings the two together.

mod rows;

use std::collections::{BTreeMap, BTreeSet};

use hawser_coordinator::Groups;
use hawser_coordinator::groups::{Progress, ShareProgress};
use hawser_model::metadata::{Cluster, Topic};
use hawser_model::{Map, NodeId, Offset, PartitionId, TopicId};
use hawser_protocol::peer::status_query::{Extent, GroupLag, TopicLag};

use crate::replicas::Replicas;
use crate::view::View;

/// A copy of the progress of the groups that one broker coordinates, which is quick to make.
pub struct GroupSnapshot {
    groups: Vec<Progress>,
    cluster: Cluster,
    unloaded: Vec<u32>,
}

/// The groups' committed offsets, and the topics that they read.
pub struct GroupOffsets {
    groups: Vec<Reader>,
    topics: BTreeMap<TopicId, ReadTopic>,
    /// The partitions of `__consumer_offsets` that the broker does not lead, or has yet to load.
    pub unloaded: Vec<u32>,
}

struct Reader {
    progress: Progress,
    assigned: BTreeSet<PartitionId>,
}

impl Reader {
    fn share(&self, partition: PartitionId) -> Option<&ShareProgress> {
        let all = &self.progress.shares;
        all.binary_search_by_key(&partition, |it| it.partition).ok().map(|place| &all[place])
    }

    /// A share group has finished some records after its start, and passes over those that have expired.
    fn lag(&self, partition: PartitionId, committed: Offset, extent: &Extent) -> u64 {
        match self.share(partition).and_then(|it| it.snapshot.as_ref()) {
            Some(snapshot) => snapshot.lag(extent.start, extent.end),
            None => extent.end - committed.min(extent.end),
        }
    }

    /// Its offsets and its assignment in one topic.
    fn within(&self, topic: TopicId) -> (&[(PartitionId, i64)], BTreeSet<&PartitionId>) {
        let [first, last] = [0, u32::MAX].map(|index| PartitionId { topic, index });
        let all = &self.progress.offsets;
        let offsets =
            &all[all.partition_point(|it| it.0 < first)..all.partition_point(|it| it.0 <= last)];
        (offsets, self.assigned.range(first..=last).collect())
    }

    /// Those in which it has an offset or an assignment. Some may have been deleted.
    fn topics(&self) -> BTreeSet<TopicId> {
        let committed = self.progress.offsets.iter().map(|(id, _)| id);
        committed.chain(&self.assigned).map(|id| id.topic).collect()
    }
}

struct ReadTopic {
    name: String,
    /// The leader of each partition, by index.
    leaders: Vec<Option<NodeId>>,
}

/// What the leaders have said.
#[derive(Default)]
pub struct Ends {
    extents: Map<PartitionId, Extent>,
    /// How many of each topic's partitions hold no record. There the lag is 0 without a commit, too.
    empty: Map<TopicId, usize>,
    /// In milliseconds, for some of [`GroupOffsets::places_to_date`].
    pub ages: Map<(PartitionId, Offset), u64>,
}

impl FromIterator<Extent> for Ends {
    fn from_iter<I: IntoIterator<Item = Extent>>(extents: I) -> Self {
        let mut ends = Self::default();
        for extent in extents {
            let is_new = ends.extents.insert(extent.partition, extent).is_none();
            let empty = ends.empty.entry(extent.partition.topic).or_default();
            *empty += usize::from(is_new && extent.start == extent.end);
        }
        ends
    }
}

/// The log start offset and high watermark of a partition, if this broker leads it and knows them.
pub fn extent(view: &View, replicas: &Replicas, partition: PartitionId) -> Option<Extent> {
    let leading = replicas.leading(view.config.id, view.cluster.partition(partition)?).ok()?;
    let bounds = leading.log.bounds();
    let open = (bounds.last_stable < bounds.high_watermark)
        .then(|| leading.log.producer_state().transactions.open().min_by_key(|(_, first)| *first));
    let (start, end, open) = (bounds.start, bounds.high_watermark, open.flatten());
    let extent = Extent { partition, start, end, open };
    leading.leader.knows_high_watermark(leading.log).then_some(extent)
}

impl GroupSnapshot {
    pub(crate) fn of<'a>(
        shards: impl Iterator<Item = (u32, &'a Groups)>,
        only: Option<&str>,
        cluster: &Cluster,
    ) -> Self {
        let shards = BTreeMap::from_iter(shards);
        let count = cluster.topic_named(Topic::GROUPS).map_or(0, |it| it.partitions.len() as u32);
        let unloaded = (0..count).filter(|index| !shards.contains_key(index)).collect();
        let groups = shards.into_values().flat_map(|it| it.progress(only, cluster)).collect();
        Self { groups, cluster: cluster.clone(), unloaded }
    }

    pub fn resolve(self) -> GroupOffsets {
        let Self { groups, cluster, unloaded } = self;
        let read =
            |it: Progress| Reader { assigned: it.assigned.partitions(&cluster), progress: it };
        let groups = Vec::from_iter(groups.into_iter().map(read));
        let ids = BTreeSet::from_iter(groups.iter().flat_map(Reader::topics));
        let topics = ids.into_iter().filter_map(|id| cluster.topic(id)).map(|topic| {
            let leaders = topic.partitions.iter().map(|it| Some(it.leading_replica()?.node));
            (topic.id, ReadTopic { name: topic.name.clone(), leaders: leaders.collect() })
        });
        GroupOffsets { topics: topics.collect(), groups, unloaded }
    }
}

impl GroupOffsets {
    /// The partitions of the topics that the groups read, by the broker that leads them.
    pub fn leaders(&self) -> BTreeMap<NodeId, Vec<PartitionId>> {
        let mut led = BTreeMap::<_, Vec<_>>::new();
        for (&topic, ReadTopic { leaders, .. }) in &self.topics {
            for (index, leader) in (0..).zip(leaders).filter_map(|(at, it)| Some((at, (*it)?))) {
                led.entry(leader).or_default().push(PartitionId { topic, index });
            }
        }
        led
    }

    pub fn lags(&self, ends: &Ends) -> Vec<GroupLag> {
        let lag = |reader @ Reader { progress, .. }: &Reader| GroupLag {
            group: progress.group.to_string(),
            kind: progress.kind.to_owned(),
            state: progress.state.to_owned(),
            members: progress.members as u32,
            rebalances: (progress.rebalances.counts.iter().map(|(&why, &n)| (why.to_owned(), n)))
                .collect(),
            last_rebalance: progress.rebalances.last.as_deref().cloned(),
            topics: reader
                .topics()
                .iter()
                .filter_map(|&it| self.topic_lag(reader, it, ends))
                .collect(),
        };
        self.groups.iter().map(lag).collect()
    }

    /// `None` if the topic has been deleted. A group with an assignment in the topic is taken to read
    /// just that, and any other to read all of it.
    fn topic_lag(&self, reader: &Reader, topic: TopicId, ends: &Ends) -> Option<TopicLag> {
        let ReadTopic { name, leaders } = self.topics.get(&topic)?;
        let (offsets, mut named) = reader.within(topic);
        let (partitions, mut measured) = if named.is_empty() {
            (leaders.len(), ends.empty.get(&topic).copied().unwrap_or(0))
        } else {
            named.extend(offsets.iter().map(|(id, _)| id));
            let extents = named.iter().filter_map(|id| ends.extents.get(id));
            (named.len(), extents.filter(|it| it.start == it.end).count())
        };
        let mut lag = TopicLag { topic: name.clone(), ..TopicLag::default() };
        for (partition, offset) in offsets {
            let Some(extent @ &Extent { start, end, .. }) = ends.extents.get(partition) else {
                continue;
            };
            let committed = Offset::from_wire(*offset).unwrap_or(start).min(end);
            measured += usize::from(start < end);
            let records = reader.lag(*partition, committed, extent);
            lag.records += records;
            lag.worst_records = lag.worst_records.max(records);
            match reader.share(*partition) {
                Some(share) => rows::add(lag.deliveries.get_or_insert_default(), share),
                None => lag.expired += start - committed.min(start),
            }
        }
        for row in rows::of(reader, topic, ends) {
            lag.lag_ms = lag.lag_ms.max(row.lag_ms(ends).filter(|_| row.lag > Some(0)));
            let open_ms = row.obstruction(ends).and_then(|it| it.open_ms);
            lag.open_transaction_ms = lag.open_transaction_ms.max(open_ms);
        }
        lag.lag_ms = lag.lag_ms.or((lag.records == 0 && measured > 0).then_some(0));
        lag.partitions = partitions as u32;
        lag.unmeasured = partitions.saturating_sub(measured) as u32;
        Some(lag)
    }
}

#[cfg(test)]
mod tests {
    use hawser_coordinator::groups::Assigned;

    use super::*;

    /// Each partition's committed offset, and its extent as its leader reports it.
    fn lag_of(assigned: &[u32], partitions: &[(Option<i64>, Option<[u64; 2]>)]) -> TopicLag {
        let topic = TopicId::new(1);
        let rows = || (0..).map(|index| PartitionId { topic, index }).zip(partitions);
        let offsets = rows().filter_map(|(id, it)| Some((id, it.0?))).collect();
        let ids = BTreeSet::from_iter(assigned.iter().map(|&index| PartitionId { topic, index }));
        let assigned = Assigned::Partitions(Vec::new());
        let (group, kind, rebalances) = ("billing".into(), "classic", Default::default());
        let progress = Progress {
            group,
            kind,
            state: "Stable",
            members: 1,
            offsets,
            assigned,
            rebalances,
            shares: Vec::new(),
        };
        let read = ReadTopic { name: "scans".to_owned(), leaders: vec![None; partitions.len()] };
        let (groups, topics) = (vec![Reader { progress, assigned: ids }], [(topic, read)].into());
        let extents = rows().filter_map(|(partition, it)| {
            let [start, end] = it.1?.map(Offset::new);
            Some(Extent { partition, start, end, open: None })
        });
        GroupOffsets { groups, topics, unloaded: Vec::new() }.lags(&extents.collect())[0].topics[0]
            .clone()
    }

    #[test]
    fn lag_counts_records_that_expired_unread_and_reports_unmeasured_partitions() {
        let held = Some([100, 150]);
        // The four offsets are: lagging, below the log start, past the end, and without a leader.
        let TopicLag { records, worst_records, unmeasured, expired, .. } =
            lag_of(&[], &[(Some(130), held), (Some(5), held), (Some(900), held), (Some(0), None)]);
        assert_eq!((records, worst_records, unmeasured, expired), (20 + 145, 145, 1, 95));
    }

    #[test]
    fn a_partition_without_a_commit_is_unmeasured_unless_it_is_empty() {
        let (held, empty) = (Some([0, 50]), Some([7, 7]));
        let TopicLag { partitions, records, unmeasured, .. } = lag_of(
            &[],
            &[(None, held), (None, empty), (Some(4), empty), (Some(40), held), (None, None)],
        );
        assert_eq!((partitions, records, unmeasured), (5, 3 + 10, 2));
    }

    #[test]
    fn a_group_that_is_assigned_a_part_of_a_topic_is_measured_in_that_part() {
        let (held, empty) = (Some([0, 50]), Some([7, 7]));
        let topic = [(Some(40), held), (None, held), (None, empty), (None, held), (Some(49), held)];
        let TopicLag { partitions, records, unmeasured, .. } = lag_of(&[0, 1, 2], &topic);
        assert_eq!((partitions, records, unmeasured), (4, 10 + 1, 1));
    }
}
