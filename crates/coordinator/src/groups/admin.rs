//! Listing, describing and deleting groups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use hawser_model::metadata::Cluster;
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::consumer::{Assignment, decode};
use hawser_protocol::kafka::messages::list_groups_response::ListedGroup;
use hawser_protocol::kafka::messages::{
    consumer_group_describe_response as consumer, describe_groups_response as classic,
    share_group_describe_response as share,
};

use super::Groups;
use super::group::Group;
use super::membership::Membership;
use super::offsets::Offsets;
use super::rebalances::Rebalances;
use super::share::Share;
use super::share_states::ShareProgress;
use crate::wire::text;
use crate::{Context, Cursor, Name, Workload};

/// A group's state and committed offsets, from which its lag is computed.
pub struct Progress {
    pub group: Name,
    pub kind: &'static str,
    pub state: &'static str,
    pub members: usize,
    pub offsets: Vec<(PartitionId, i64)>,
    pub assigned: Assigned,
    pub rebalances: Rebalances,
    /// Of a share group, in order. Its `offsets` are where these start.
    pub shares: Vec<ShareProgress>,
}

/// What a group's members have been given to read.
pub enum Assigned {
    Partitions(Vec<PartitionId>),
    /// As the classic group's leader encoded it, so that another thread can decode it.
    Encoded(Vec<Bytes>),
}

impl Assigned {
    pub fn partitions(&self, cluster: &Cluster) -> BTreeSet<PartitionId> {
        let assignments = match self {
            Self::Partitions(all) => return all.iter().copied().collect(),
            Self::Encoded(assignments) => assignments.iter().filter_map(decode::<Assignment>),
        };
        let mut all = BTreeSet::new();
        for given in assignments.flat_map(|it| it.assigned_partitions) {
            let Some(topic) = cluster.topic_named(&given.topic) else { continue };
            let indexes = given.partitions.into_iter().filter_map(|it| u32::try_from(it).ok());
            let ids = indexes.map(|index| PartitionId { topic: topic.id, index });
            all.extend(ids.filter(|&id| cluster.partition(id).is_some()));
        }
        all
    }
}

impl Groups {
    /// Lists the next groups.
    pub fn list(
        &self,
        cursor: &mut Cursor,
        workload: &mut Workload,
    ) -> impl Iterator<Item = ListedGroup> + use<'_> {
        cursor.advance(&self.groups, workload).into_iter().filter(|(_, group)| group.exists()).map(
            |(id, group)| {
                ListedGroup::default()
                    .with_group_id(text(id).into())
                    .with_group_type(group.membership().kind().into())
                    .with_protocol_type(text(group.membership().protocol_type()))
                    .with_group_state(group.membership().state().into())
            },
        )
    }

    /// This visits every committed offset, of all groups or `only` of one, so call it only on demand.
    pub fn progress<'a>(
        &'a self,
        only: Option<&str>,
        cluster: &'a Cluster,
    ) -> impl Iterator<Item = Progress> + use<'a> {
        let bound = only.map_or(Bound::Unbounded, Bound::Included);
        self.groups.range::<str, _>((bound, bound)).filter(|(_, group)| group.exists()).map(
            |(id, group)| {
                let (state, members) = (group.membership().state(), group.membership().count());
                let mut offsets = group.offsets().map(Offsets::committed).unwrap_or_default();
                let shares = Vec::from_iter(group.share_states().progress(cluster));
                offsets.extend(
                    shares.iter().filter_map(|it| Some((it.partition, it.start()?.to_wire()))),
                );
                let assigned = match group.membership() {
                    Membership::Classic(it) => Assigned::Encoded(it.assignments()),
                    Membership::Consumer(it) => Assigned::Partitions(it.assigned()),
                    Membership::Share(it) => Assigned::Partitions(it.assigned()),
                };
                let (kind, rebalances) = (group.membership().kind(), group.rebalances().clone());
                Progress {
                    group: id.clone(),
                    kind,
                    state,
                    members,
                    offsets,
                    assigned,
                    rebalances,
                    shares,
                }
            },
        )
    }

    /// Refuses to describe a group if the workload does not admit that now. Clients ask again.
    pub fn admit_description(&self, workload: &mut Workload, id: &str) -> Result<(), ErrorCode> {
        workload.admit_read(self.groups.get(id).map_or(0, Group::work))
    }

    /// `None` unless it is a classic group.
    pub fn describe_classic(&self, id: &str) -> Option<classic::DescribedGroup> {
        let Membership::Classic(group) = self.existing(id)? else { return None };
        Some(group.describe())
    }

    /// `None` unless the group uses the consumer protocol (KIP-848).
    pub fn describe_consumer(
        &self,
        id: &str,
        cluster: &Cluster,
    ) -> Option<consumer::DescribedGroup> {
        let Membership::Consumer(group) = self.existing(id)? else { return None };
        Some(group.describe(cluster))
    }

    /// `None` unless it is a share group.
    pub fn describe_share(&self, id: &str, cluster: &Cluster) -> Option<share::DescribedGroup> {
        Some(self.existing(id)?.share()?.describe(cluster))
    }

    /// Each topic that a share group has subscribed to, with the number of partitions that it had
    /// then. `None` unless it is a share group.
    pub fn share_topics(&self, id: &str) -> Option<&BTreeMap<TopicId, u32>> {
        self.existing(id)?.share().map(Share::subscribed)
    }

    pub fn delete(&mut self, context: &mut Context, id: &str) -> Result<(), ErrorCode> {
        self.with_group(context, id, Group::delete)
    }

    fn existing(&self, id: &str) -> Option<&Membership> {
        self.groups.get(id).filter(|group| group.exists()).map(Group::membership)
    }
}
