//! The contents of the object store, and what the disks may give up because of them.
//!
//! # Invariant
//!
//! When a pointer is published, the store has exactly the committed history up to its end. A disk gives
//! up a retained record only below a published local start. A published object is deleted only once
//! it is before the log start offset, or its folder has been dropped.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Cluster, Tiered, TopicFolder, Uploaded};
use hawser_model::{Nonce, Offset, PartitionId};
use hawser_protocol::peer::admin::{self, TierChange};
use hawser_tiering::{
    Command, Failure, Limits, MemoryStore, Reply, Request, Response, StoreError, Tiering,
    object_key,
};

use super::Checks;

#[derive(Default)]
pub struct Tiers {
    /// A story may tamper with it.
    pub bucket: MemoryStore,
    /// The objects that a published pointer has named, by key.
    published: BTreeMap<String, (PartitionId, Uploaded)>,
    dropped: BTreeSet<TopicFolder>,
    /// The greatest uploaded end that a leader has proposed.
    proposed: BTreeMap<PartitionId, Offset>,
}

impl Checks {
    /// For a story in which an operator elects a replica that has the history only before `offset`,
    /// although all of it is uploaded.
    pub fn expect_uploads_to_outlive_the_log(&mut self, id: PartitionId, offset: Offset) {
        let history = self.histories.entry(id).or_default();
        history.outliving = history.from(offset).copied().collect();
        self.expect_loss_from(id, offset);
    }

    /// For a story whose store comes from another run, in which a client has deleted the records before `offset`.
    pub fn expect_deletion_before(&mut self, id: PartitionId, offset: Offset) {
        self.histories.entry(id).or_default().deleted_end = offset;
    }

    pub(super) fn uploads_proposed(&mut self, request: &admin::Request) {
        let admin::Request::Tier(changes) = request else { return };
        for change in changes {
            if let TierChange::Advance(proposal) = change {
                let end = self.tiers.proposed.entry(proposal.partition).or_default();
                *end = proposal.tiered.uploaded.end.max(*end);
            }
        }
    }

    /// A snapshot in which tiering has been turned off does not show which local starts came before.
    pub(super) fn tiers_in_snapshot(&mut self, snapshot: &Cluster) {
        for (&id, &end) in &self.tiers.proposed {
            if was_turned_off(id, &self.metadata.cluster, snapshot) {
                let history = self.histories.entry(id).or_default();
                history.deleted_end = history.deleted_end.max(end);
            }
        }
    }

    /// `next` follows `before` in some branch of the metadata.
    pub(super) fn tiers_published(&mut self, before: &Cluster, next: &Cluster) {
        self.tiers.dropped.extend(next.dropped_folders());
        for (id, partition) in next.partitions() {
            if was_turned_off(id, before, next) {
                self.coverage.count("tier: turned off");
                let local_start = self.local_start(id);
                let history = self.histories.entry(id).or_default();
                history.deleted_end = history.deleted_end.max(local_start);
            }
            let Some(&Tiered { ref uploaded, local_start, .. }) = partition.tiered.as_deref()
            else {
                continue;
            };
            if self
                .tiers
                .published
                .insert(object_key(uploaded.manifest), (id, uploaded.clone()))
                .is_none()
            {
                self.coverage.count("tier: a manifest was committed");
                let known = before.partition(id).and_then(|it| it.tiered.as_ref());
                let from = known.map_or(Offset::ZERO, |it| it.uploaded.end);
                self.check_uploaded(id, uploaded, from.max(partition.start.offset));
            }
            let skips = partition.skips.iter().map(|it| it.to).filter(|&to| to <= local_start);
            let spared = &mut self.histories.entry(id).or_default().spared_end;
            *spared = skips.fold(local_start.min(uploaded.end).max(*spared), Offset::max);
        }
    }

    fn check_uploaded(&mut self, id: PartitionId, uploaded: &Uploaded, from: Offset) {
        let mut reader = Tiering::new(Limits::default(), Nonce::default());
        let outlived = self.history(id).filter(|it| !it.outliving.is_empty());
        let mut range = outlived.map_or(from, |it| it.spared_end).max(uploaded.start)..uploaded.end;
        while !range.is_empty() {
            let (manifest, max_bytes) = (uploaded.manifest, 1 << 20);
            let read = Command::Read { manifest, range: range.clone(), max_bytes };
            match reader.complete(read, |request| self.tiers.bucket.apply(request)) {
                Ok(Reply::Read { chunk, .. }) => {
                    self.check_chunk(id, &chunk);
                    range.start = chunk.range.end;
                }
                other => panic!("{range:?} of {id} is listed as uploaded, but reads as {other:?}"),
            }
        }
    }

    pub(crate) fn apply_to_bucket(&mut self, request: &Request) -> Result<Response, StoreError> {
        if let Request::Delete { keys } = request {
            for (id, object) in keys
                .iter()
                .filter_map(|key| self.tiers.published.get(key.trim_end_matches(".head")))
            {
                self.coverage.count("tier: an object was deleted");
                let is_dropped = self.tiers.dropped.contains(&object.manifest.folder);
                assert!(
                    is_dropped || object.end <= self.log_start(*id),
                    "{object:?} is still needed"
                );
            }
        }
        self.tiers.bucket.apply(request)
    }

    pub(crate) fn tier_answered(&mut self, result: &Result<Reply, Failure>) {
        self.coverage.count(match result {
            Ok(Reply::Read { aborted, .. }) if !aborted.is_empty() => "tier: read an abort",
            Ok(Reply::Read { .. }) => "tier: read",
            Ok(Reply::FoundTime(_)) => "tier: searched by time",
            Ok(Reply::FoundEpoch { .. }) => "tier: searched by epoch",
            Ok(Reply::Histories { .. }) => "tier: looked for a later manifest",
            Ok(_) => return,
            Err(Failure::Corrupt(_)) => "tier: found corruption",
            Err(_) => "tier: a command failed",
        });
    }

    /// The store has each partition's uploaded history, and no published object that it should not.
    pub(crate) fn bucket_agrees(&mut self) -> Result<(), String> {
        let pointers = self
            .cluster()
            .partitions()
            .filter_map(|(id, it)| Some((id, it.tiered.as_ref()?.uploaded.clone())));
        for (id, uploaded) in Vec::from_iter(pointers) {
            self.check_uploaded(id, &uploaded, self.log_start(id));
        }
        let (cluster, keys) = (self.cluster(), self.tiers.bucket.objects.keys());
        let overdue = keys.filter_map(|key| self.tiers.published.get(key)).find(|(id, object)| {
            let is_current = cluster.folder_of(id.topic) == Some(object.manifest.folder);
            let partition = cluster.partition(*id).filter(|it| is_current && it.tiered.is_some());
            cluster.dropped_folders().contains(&object.manifest.folder)
                || object.bytes > 0 && partition.is_some_and(|it| object.end <= it.start.offset)
        });
        overdue.map_or(Ok(()), |it| Err(format!("the object store still has {it:?}")))
    }
}

fn was_turned_off(id: PartitionId, before: &Cluster, next: &Cluster) -> bool {
    let is_new = |it: &TopicFolder| it.topic == id.topic && !before.dropped_folders().contains(it);
    let has_changed =
        before.folder_of(id.topic).is_some_and(|it| next.folder_of(id.topic) != Some(it));
    next.topic(id.topic).is_some() && (has_changed || next.dropped_folders().iter().any(is_new))
}
