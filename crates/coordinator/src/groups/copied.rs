//! Offsets that a mirror copies from a group of the same name in another cluster.
//!
//! # Invariant
//!
//! A copied offset replaces only another copied one, and never while a member here reads its topic. So a
//! group that has moved to this cluster is not taken back to where it left the other.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::PartitionId;
use hawser_protocol::kafka::ErrorCode;

use super::Groups;
use super::group::Group;
use super::key::TopicPartition;
use super::offsets::{Commit, Committed, Committer};
use crate::Context;

/// An offset that has not changed is written again this often, so that it does not expire here sooner
/// than at its source.
const RENEWAL: Duration = Duration::from_secs(3600);

impl Groups {
    /// Returns the partitions in which the group goes its own way here.
    pub fn copy_offsets(
        &mut self,
        context: &mut Context,
        group: &str,
        offsets: Vec<(PartitionId, Committed)>,
    ) -> Result<Vec<PartitionId>, ErrorCode> {
        let read = match self.groups.get(group).is_some_and(|it| it.membership().count() > 0) {
            true => self.with_group(context, group, |group, scope| group.topics_read(scope))?,
            false => BTreeSet::new(),
        };
        let known = self.groups.get(group);
        let (mut own, mut changed) = (Vec::new(), Vec::new());
        for (partition, new) in offsets {
            let key = TopicPartition::of(partition, context.cluster);
            let here = known.and_then(Group::offsets).zip(key);
            let old = here.as_ref().and_then(|(offsets, key)| offsets.get(key));
            let old = old.filter(|it| it.topic == partition.topic);
            let is_pending =
                here.as_ref().is_some_and(|(it, key)| it.pending(key).next().is_some());
            if read.contains(&partition.topic) || is_pending || old.is_some_and(|it| !it.is_copied)
            {
                own.push(partition);
            } else if old.map(|it| &it.committed).is_none_or(|old| {
                (old.offset, &old.metadata) != (new.offset, &new.metadata)
                    || new.at - old.at > RENEWAL
            }) {
                changed.push((partition, new));
            }
        }
        if !changed.is_empty() {
            let (by, offsets) = (Committer::Mirror, changed);
            self.commit(
                context,
                Commit { group, member: "", instance: None, generation: -1, by, offsets },
            )?;
        }
        Ok(own)
    }
}
