//! Offsets that a mirror copies from a group of the same name in another cluster.
//!
//! # Invariant
//!
//! A mirror replaces and deletes only offsets that it has copied. So a group that has committed in this cluster is not
//! taken back to where it left the other. Nor does it lose the offsets of its quiet partitions when the other forgets it.

use std::time::Duration;

use hawser_model::{Offset, PartitionId};
use hawser_protocol::kafka::ErrorCode;

use super::Groups;
use super::offsets::{Commit, Committed, Committer};
use crate::Context;

/// An offset that has not changed is written again this often, so that it does not expire here sooner
/// than at its source.
const RENEWAL: Duration = Duration::from_secs(3600);

/// A group, the partitions whose offsets are a mirror's, and those in which it goes its own way, each with the last
/// offset that was copied.
type Holding = (String, Vec<(PartitionId, Option<Offset>)>, Vec<(PartitionId, Option<Offset>)>);

impl Groups {
    pub fn copy_offsets(
        &mut self,
        context: &mut Context,
        group: &str,
        mut offsets: Vec<(PartitionId, Committed)>,
        mut gone: Vec<PartitionId>,
        has_moved: bool,
    ) -> Result<(), ErrorCode> {
        let is_own = |partition| {
            self.position(group, partition, context.cluster).pending
                || self.stored(context, group, partition).is_some_and(|it| !it.is_copied)
        };
        gone.retain(|&it| !is_own(it));
        offsets.retain(|(partition, new)| {
            let old = self.stored(context, group, *partition).map(|it| &it.committed);
            !is_own(*partition)
                && old.is_none_or(|old| {
                    (old.offset, &old.metadata) != (new.offset, &new.metadata)
                        || new.at - old.at > RENEWAL
                })
        });
        let mut kept = Vec::new();
        if has_moved {
            let stored = |it| Some((it, self.stored(context, group, it)?.committed.clone()));
            kept.extend(gone.drain(..).filter_map(stored));
        }
        for (by, offsets) in [(Committer::Mirror, offsets), (Committer::Handover, kept)] {
            if !offsets.is_empty() {
                self.commit(
                    context,
                    Commit { group, member: "", instance: None, generation: -1, by, offsets },
                )?;
            }
        }
        // That spares the topics that a member here reads.
        if gone.is_empty() { Ok(()) } else { self.delete_offsets(context, group, &gone).map(drop) }
    }

    /// Of each group with an offset in one of these partitions.
    pub fn holdings(
        &mut self,
        context: &mut Context,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Vec<Holding> {
        let all = Vec::from_iter(self.groups.iter().filter_map(|(name, group)| {
            let partitions = Vec::from_iter(self.partitions_read(name).filter(|it| is_wanted(*it)));
            (!partitions.is_empty())
                .then(|| (name.to_string(), group.membership().count() > 0, partitions))
        }));
        let holding = |(group, has_members, partitions): (String, bool, Vec<PartitionId>)| {
            let read = has_members
                .then(|| self.with_group(context, &group, |it, scope| it.topics_read(scope)));
            let (mut copied, mut own) = (Vec::new(), Vec::new());
            for (id, stored) in partitions
                .into_iter()
                .filter_map(|it| Some((it, self.stored(context, &group, it)?)))
            {
                let is_read = matches!(&read, Some(Ok(topics)) if topics.contains(&id.topic));
                if is_read
                    || !stored.is_copied
                    || self.position(&group, id, context.cluster).pending
                {
                    own.push((id, stored.last_copied()));
                } else {
                    copied.push((id, stored.last_copied()));
                }
            }
            (group, copied, own)
        };
        let mut all = Vec::from_iter(all.into_iter().map(holding));
        for (name, group) in &self.groups {
            let (mut copied, mut own) = (Vec::new(), Vec::new());
            for (id, last, is_mirrors) in
                group.share_copies(context.cluster).filter(|it| is_wanted(it.0))
            {
                if is_mirrors { &mut copied } else { &mut own }.push((id, last));
            }
            all.extend((copied.len() + own.len() > 0).then(|| (name.to_string(), copied, own)));
        }
        all
    }
}
