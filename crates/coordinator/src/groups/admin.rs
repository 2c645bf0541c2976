//! Listing, describing and deleting groups.

use hawser_model::PartitionId;
use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::list_groups_response::ListedGroup;
use hawser_protocol::kafka::messages::{
    consumer_group_describe_response as consumer, describe_groups_response as classic,
};

use super::Groups;
use super::group::{Group, Membership};
use crate::wire::text;
use crate::{Context, Name};

/// A group's state and committed offsets, from which its lag is computed.
pub struct Progress {
    pub group: Name,
    pub state: &'static str,
    pub members: usize,
    pub offsets: Vec<(PartitionId, i64)>,
}

impl Groups {
    pub fn list(&self) -> impl Iterator<Item = ListedGroup> {
        self.groups.iter().filter(|(_, group)| !group.is_blank()).map(|(id, group)| {
            let (kind, protocol_type, state) = match &group.membership {
                Membership::Classic(group) => ("classic", group.protocol_type(), group.state()),
                Membership::Consumer(group) => ("consumer", "consumer", group.state()),
            };
            ListedGroup::default()
                .with_group_id(text(id).into())
                .with_group_type(kind.into())
                .with_protocol_type(text(protocol_type))
                .with_group_state(state.into())
        })
    }

    /// This visits every committed offset, so call it only on demand.
    pub fn progress(&self) -> impl Iterator<Item = Progress> {
        self.groups.iter().filter(|(_, group)| !group.is_blank()).map(|(id, group)| {
            let (state, members) = match &group.membership {
                Membership::Classic(group) => (group.state(), group.member_count()),
                Membership::Consumer(group) => (group.state(), group.member_count()),
            };
            let offsets = group.offsets.committed().map(|(id, it)| (id, it.offset)).collect();
            Progress { group: id.clone(), state, members, offsets }
        })
    }

    /// `None` unless it is a classic group.
    pub fn describe_classic(&self, id: &str) -> Option<classic::DescribedGroup> {
        let Membership::Classic(group) = &self.existing(id)?.membership else { return None };
        Some(group.describe())
    }

    /// `None` unless the group uses the consumer protocol (KIP-848).
    pub fn describe_consumer(
        &self,
        id: &str,
        cluster: &Cluster,
    ) -> Option<consumer::DescribedGroup> {
        let Membership::Consumer(group) = &self.existing(id)?.membership else { return None };
        Some(group.describe(cluster))
    }

    pub fn delete(&mut self, context: &mut Context, id: &str) -> Result<(), ErrorCode> {
        self.with_group(context, id, |group, scope| {
            if group.is_blank() {
                return Err(ErrorCode::GroupIdNotFound);
            }
            if group.has_members() {
                return Err(ErrorCode::NonEmptyGroup);
            }
            scope.begin_deletion();
            group.delete(scope);
            Ok(())
        })
    }

    fn existing(&self, id: &str) -> Option<&Group> {
        self.groups.get(id).filter(|group| !group.is_blank())
    }
}
