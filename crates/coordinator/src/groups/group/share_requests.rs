//! What partitions' leaders and operators do to a share group's [states](crate::groups::share_states).
//!
//! # Invariant
//!
//! Only a group without members is reset, or loses states. A state is created only in a topic that the group has
//! subscribed to, or by a reset. So a late sync brings no deleted state back.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::Cluster;
use hawser_model::{Offset, PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::share::{Sync, Synced, Verdict};

use super::{BUSY, Group};
use crate::groups::scope::Scope;
use crate::groups::share_states::ShareStates;
use crate::memory_budget::Charge;

impl Group {
    pub fn share_states(&self) -> &ShareStates {
        &self.share_states
    }

    /// A sync that the coordinator has no time or memory for gets no result, and is sent again. So does a request for
    /// the state from a leader with outdated configs, until it has caught up.
    pub fn sync_shares(&mut self, scope: &mut Scope, syncs: Vec<Sync>) -> Vec<Synced> {
        let sync = |sync: Sync| {
            let (partition, version) = (sync.partition, sync.version);
            let subscribed = self
                .membership
                .share()
                .and_then(|it| it.subscribed().get(&partition.topic).copied());
            if self.awaits_promotion(scope.cluster, partition) {
                return Some(Synced { partition, version, verdict: Verdict::Absent });
            } else if self.share_states.is_outdated(scope, &sync, subscribed) {
                return sync.update.map(|_| Synced {
                    partition,
                    version,
                    verdict: Verdict::Fenced,
                });
            }
            let snapshot = sync.update.as_ref().map(|it| &it.snapshot);
            self.admit_work(scope, scope.group.len() + snapshot.map_or(0, |it| it.bytes())).ok()?;
            let charge = self.share_states.charge_for(scope.group, partition, snapshot);
            let verdict =
                match charge.is_new && subscribed.is_none() || self.fits_budget(scope, charge) {
                    true => self.share_states.sync(scope, sync, subscribed)?,
                    false if charge.is_new && snapshot.is_some() => Verdict::Fenced,
                    false => Verdict::Absent,
                };
            Some(Synced { partition, version, verdict })
        };
        syncs.into_iter().filter_map(sync).collect()
    }

    pub fn reset_shares(
        &mut self,
        scope: &mut Scope,
        starts: &BTreeMap<PartitionId, Offset>,
    ) -> Result<(), ErrorCode> {
        self.make_room_for(scope, starts)?;
        let topics = Vec::from_iter(BTreeSet::from_iter(starts.keys().map(|it| it.topic)));
        self.make_share(scope)?.change_topics(scope, &topics, &[])?;
        starts.iter().for_each(|(id, start)| self.share_states.reset(scope, *id, *start, false));
        self.owner.adopt(scope);
        Ok(())
    }

    /// Each partition that has a start, with the last that a mirror has copied, and whether it is still the mirror's.
    pub fn share_copies(
        &self,
        cluster: &Cluster,
    ) -> impl Iterator<Item = (PartitionId, Option<Offset>, bool)> {
        let is_unread =
            move |id| self.membership.count() == 0 || self.awaits_promotion(cluster, id);
        let copies = self.share_states.copies();
        copies.map(move |(id, copied, is_unchanged)| (id, copied, is_unchanged && is_unread(id)))
    }

    /// Whether the partition is a copy by which a reversal has replaced one of the group's topics. Its jobs are
    /// being done at the source, so a member that has stayed or come back here gets none, unless the group is reset.
    fn awaits_promotion(&self, cluster: &Cluster, partition: PartitionId) -> bool {
        let copy = cluster.topic(partition.topic).filter(|it| it.mirrored().is_some());
        let replaced = copy.and_then(|it| cluster.last_set_aside(&it.name));
        replaced.zip(self.membership.share()).is_some_and(|(topic, group)| {
            group.subscribed().contains_key(&topic.id) && !self.share_states.has_own(partition)
        })
    }

    /// A mirror replaces and deletes only the starts that are still its own.
    pub fn copy_shares(
        &mut self,
        scope: &mut Scope,
        mut starts: BTreeMap<PartitionId, Offset>,
        gone: &[PartitionId],
    ) -> Result<(), ErrorCode> {
        let known = BTreeMap::from_iter(
            self.share_copies(scope.cluster)
                .map(|(id, copied, is_mirrors)| (id, copied.filter(|_| is_mirrors))),
        );
        starts.retain(|id, start| known.get(id).is_none_or(|it| it.is_some_and(|it| it != *start)));
        self.make_room_for(scope, &starts)?;
        let gone = BTreeSet::from_iter(
            gone.iter().filter(|it| known.get(it).is_some_and(Option::is_some)),
        );
        self.share_states.erase(scope, |it| gone.contains(&it)).then_some(()).ok_or(BUSY)?;
        if !starts.is_empty() {
            let group = self.make_share(scope)?;
            let topics =
                starts.keys().map(|it| it.topic).filter(|it| !group.subscribed().contains_key(it));
            if let topics @ [_, ..] = &Vec::from_iter(topics)[..] {
                group.change_topics(scope, topics, &[])?;
            }
        }
        starts.into_iter().for_each(|(id, start)| self.share_states.reset(scope, id, start, true));
        Ok(())
    }

    fn make_room_for(
        &self,
        scope: &mut Scope,
        starts: &BTreeMap<PartitionId, Offset>,
    ) -> Result<(), ErrorCode> {
        let bytes: usize = starts
            .keys()
            .map(|it| self.share_states.charge_for(scope.group, *it, None).bytes)
            .sum();
        let written = bytes.max(starts.len() * scope.group.len());
        self.admit_work(scope, written)?;
        let fits = self.fits_budget(scope, Charge { bytes: written, is_new: bytes > 0 });
        fits.then_some(()).ok_or(ErrorCode::InvalidCommitOffsetSize)
    }

    /// Returns those of the topics that the group knew. If they have more states than one step may erase, it erases
    /// some and has the client ask again.
    pub fn delete_shares(
        &mut self,
        scope: &mut Scope,
        mut topics: BTreeSet<TopicId>,
    ) -> Result<BTreeSet<TopicId>, ErrorCode> {
        self.admit_work(scope, self.share_states.bytes(scope.group))?;
        let group = self.membership.share_mut().ok_or(ErrorCode::GroupIdNotFound)?;
        topics.retain(|it| group.subscribed().contains_key(it));
        (group.member_count() == 0).then_some(()).ok_or(ErrorCode::NonEmptyGroup)?;
        self.share_states
            .erase(scope, |it| topics.contains(&it.topic))
            .then_some(())
            .ok_or(BUSY)?;
        group.change_topics(scope, &[], &Vec::from_iter(topics.iter().copied()))?;
        Ok(topics)
    }
}
