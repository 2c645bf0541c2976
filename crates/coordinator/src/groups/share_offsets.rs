//! The group coordinator's entry points for the state of share groups' partitions.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Offset, PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::share::{Sync, Synced};

use super::share_states::ShareProgress;
use super::{Groups, check_group_id};
use crate::Context;

/// The work of describing one partition.
const ROW_WORK: usize = 256;

impl Groups {
    pub fn sync_shares(
        &mut self,
        context: &mut Context,
        id: &str,
        syncs: Vec<Sync>,
    ) -> Vec<Synced> {
        self.with_group(context, id, |it, scope| it.sync_shares(scope, syncs))
    }

    /// Each partition that the group has a state in, or has subscribed to. None if it is no share group.
    pub fn share_progress(
        &self,
        context: &mut Context,
        id: &str,
    ) -> Result<Vec<ShareProgress>, ErrorCode> {
        let Some(group) = self.groups.get(id).filter(|it| it.exists()) else {
            return Ok(Vec::new());
        };
        let Some(share) = group.membership().share() else { return Ok(Vec::new()) };
        let topics = share
            .subscribed()
            .iter()
            .filter_map(|(id, count)| Some((context.cluster.topic(*id)?, *count)));
        let rows: usize = topics.clone().map(|it| it.0.partitions.len()).sum();
        context.workload.admit_one_of_many(rows * ROW_WORK + group.share_states().bytes(""))?;
        let unread = topics.flat_map(|(topic, count)| {
            topic.partitions().map(move |it| ShareProgress::unread(it.0, count))
        });
        let all = unread.chain(group.share_states().progress(context.cluster));
        Ok(BTreeMap::from_iter(all.map(|it| (it.partition, it))).into_values().collect())
    }

    /// Creates the group if need be.
    pub fn reset_shares(
        &mut self,
        context: &mut Context,
        id: &str,
        starts: &BTreeMap<PartitionId, Offset>,
    ) -> Result<(), ErrorCode> {
        check_group_id(id)?;
        self.with_group(context, id, |it, scope| it.reset_shares(scope, starts))
    }

    /// Stores the starts that a mirror has copied, and deletes those that are `gone` at its source.
    pub fn copy_shares(
        &mut self,
        context: &mut Context,
        id: &str,
        starts: BTreeMap<PartitionId, Offset>,
        gone: &[PartitionId],
    ) -> Result<(), ErrorCode> {
        self.with_group(context, id, |it, scope| it.copy_shares(scope, starts, gone))
    }

    /// Returns those of the topics that the group knew.
    pub fn delete_shares(
        &mut self,
        context: &mut Context,
        id: &str,
        topics: BTreeSet<TopicId>,
    ) -> Result<BTreeSet<TopicId>, ErrorCode> {
        check_group_id(id)?;
        self.with_group(context, id, |it, scope| it.delete_shares(scope, topics))
    }
}
