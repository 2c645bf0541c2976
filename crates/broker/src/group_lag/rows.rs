//! A group's lag in each partition: in records, in time, and behind which open transaction.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hawser_coordinator::groups::ShareProgress;
use hawser_model::{NodeId, Offset, PartitionId, TopicId};
use hawser_protocol::peer::status_query::{
    Deliveries, Extent, GroupDetails, Obstruction, PartitionLag,
};

use super::{Ends, GroupOffsets, Reader};

/// They fit one answer between nodes, even with the longest names.
const MOST_ROWS: usize = 8000;

pub struct Row {
    id: PartitionId,
    committed: Option<Offset>,
    extent: Option<Extent>,
    /// Without a commit it is known only if the partition is empty.
    pub lag: Option<u64>,
}

/// The partitions of a topic in which the group has an offset or an assignment.
pub fn of(reader: &Reader, topic: TopicId, ends: &Ends) -> impl Iterator<Item = Row> {
    let (offsets, assigned) = reader.within(topic);
    let mut all = BTreeMap::from_iter(assigned.into_iter().map(|id| (*id, None)));
    all.extend(offsets.iter().map(|(id, offset)| (*id, Offset::from_wire(*offset))));
    all.into_iter().map(|(id, committed)| {
        let extent = ends.extents.get(&id).copied();
        let lag = extent.and_then(|it| {
            Some(reader.lag(id, committed.or((it.start == it.end).then_some(it.end))?, &it))
        });
        Row { id, committed, extent, lag }
    })
}

pub fn add(sum: &mut Deliveries, ShareProgress { snapshot, activity, .. }: &ShareProgress) {
    sum.in_flight += activity.in_flight;
    sum.waiting_letters += snapshot.as_ref().map_or(0, |it| it.waiting_letters());
    sum.obstacle = sum.obstacle.take().or(activity.obstacle.as_deref().map(str::to_owned));
}

impl Row {
    pub fn lag_ms(&self, ends: &Ends) -> Option<u64> {
        match self.lag? {
            0 => Some(0),
            _ => ends.ages.get(&(self.id, self.committed?)).copied(),
        }
    }

    /// A group that has read past a transaction's start does not wait for it.
    pub fn obstruction(&self, ends: &Ends) -> Option<Obstruction> {
        let (producer_id, first_offset) = self.extent?.open?;
        let open_ms = ends.ages.get(&(self.id, first_offset)).copied();
        (self.committed <= Some(first_offset)).then_some(Obstruction {
            producer_id,
            first_offset,
            open_ms,
        })
    }
}

impl GroupOffsets {
    /// The offsets whose ages the lags need, each with its leader. In case not all can be looked up,
    /// the partition that is furthest behind in each group and topic comes before any that is second.
    pub fn places_to_date(&self, ends: &Ends) -> Vec<(NodeId, (PartitionId, Offset))> {
        let mut ranks = BTreeMap::new();
        for reader in &self.groups {
            for topic in reader.topics() {
                let mut rows = Vec::from_iter(of(reader, topic, ends));
                rows.sort_by_key(|row| Reverse(row.lag));
                for (rank, row) in rows.iter().enumerate() {
                    let unread = row.committed.filter(|_| row.lag > Some(0));
                    let open = row.obstruction(ends).map(|it| it.first_offset);
                    for offset in unread.into_iter().chain(open) {
                        let known = ranks.entry((row.id, offset)).or_insert(rank);
                        *known = rank.min(*known);
                    }
                }
            }
        }
        let mut places = Vec::from_iter(ranks);
        places.sort_by_key(|(_, rank)| *rank);
        let leader =
            |id: PartitionId| *self.topics.get(&id.topic)?.leaders.get(id.index as usize)?;
        places.into_iter().filter_map(|(place, _)| Some((leader(place.0)?, place))).collect()
    }

    /// Of the first group, if there is any.
    pub fn details(&self, ends: &Ends) -> Option<GroupDetails> {
        let (reader, lag) = self.groups.first().zip(self.lags(ends).into_iter().next())?;
        let topics = reader.topics().into_iter().filter_map(|id| self.topics.get_key_value(&id));
        let rows = topics.flat_map(|(&id, topic)| {
            of(reader, id, ends).map(|row| PartitionLag {
                topic: topic.name.clone(),
                partition: row.id.index,
                committed: row.committed,
                end: row.extent.map(|it| it.end),
                lag: row.lag,
                lag_ms: row.lag_ms(ends),
                open_transaction: row.obstruction(ends),
                in_flight: reader.share(row.id).map(|it| it.activity.in_flight),
            })
        });
        let mut partitions = Vec::from_iter(rows);
        partitions.sort_by_key(|it| Reverse((it.lag_ms.unwrap_or(0), it.lag.unwrap_or(u64::MAX))));
        let left_out = partitions.len().saturating_sub(MOST_ROWS);
        partitions.truncate(MOST_ROWS);
        Some(GroupDetails { lag, partitions, left_out })
    }
}
