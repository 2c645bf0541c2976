//! Commits the pointers into the object store that leaders propose, and turns tiering on and off.
//!
//! # Invariant
//!
//! A pointer is replaced only by its partition's current leader, and only by one that was made from
//! it. So the committed manifests form one chain, whatever deposed leaders go on uploading. Neither
//! the uploaded end nor the local start ever falls. Turning tiering off deletes only records that are past
//! the local retention.

use hawser_model::metadata::{
    Cluster, LogStart, MirrorState, Partition, Record, Source, Tiered, Topic, TornTransaction,
};
use hawser_model::{LeaderEpoch, LogPosition, Offset, PartitionId, TopicId, TopicSettings};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{TierChange, TierProposal};
use hawser_protocol::peer::control::Candidate;

use super::outcome::{Outcome, reject};
use super::pending::PendingImage;

pub fn change(pending: &mut PendingImage, change: TierChange) {
    match change {
        TierChange::Advance(proposal) => advance(pending, *proposal),
        TierChange::Purged(folder) if pending.cluster().dropped_folders().contains(&folder) => {
            pending.record(Record::FolderPurged(folder))
        }
        TierChange::Purged(_) => {}
    }
}

fn advance(pending: &mut PendingImage, proposal: TierProposal) {
    let TierProposal { partition: id, epoch, base, tiered } = proposal;
    let (cluster, uploaded) = (pending.cluster(), tiered.uploaded);
    let Some(partition) = cluster.partition(id) else { return };
    let old = partition.tiered.as_deref();
    let local_start = old.map_or(Offset::ZERO, |it| it.local_start).max(tiered.local_start);
    let proposed = Some(tiered.expired_end).filter(|_| cluster.feature_level() >= Tiered::LEVEL);
    let expired_end = old.map(|it| it.expired_end).max(proposed).unwrap_or_default();
    let (start, new) = (uploaded.start, Tiered { uploaded, local_start, expired_end });
    let uploaded = &new.uploaded;
    if epoch == partition.epoch
        && cluster.folder_of(id.topic) == Some(uploaded.manifest.folder)
        && base == old.map(|it| it.uploaded.manifest)
        && old.is_none_or(|old| old.uploaded.end <= uploaded.end && *old != new)
    {
        pending.record(Record::Tiered(id, Box::new(new)));
        // A manifest may remember a deletion that restored controllers have forgotten.
        raise_log_start(pending, id, start);
    }
}

fn raise_log_start(pending: &mut PendingImage, id: PartitionId, offset: Offset) {
    let partition = pending.partition(id);
    if offset > partition.start.offset {
        pending.record(Record::LogStart(id, LogStart { epoch: partition.epoch, offset }));
    }
}

/// Checks new settings. `topic` is `None` if they are those of a new topic.
pub fn check(pending: &PendingImage, topic: Option<&Topic>, settings: &TopicSettings) -> Outcome {
    let invalid = |why: &str| reject(ErrorCode::InvalidConfig, why);
    settings.check_tiering().or_else(invalid)?;
    let mut brokers = pending.cluster().brokers();
    match (topic.is_some_and(Topic::is_tiered), settings.tiering.is_enabled) {
        (false, true) if topic.is_some_and(|it| it.ever_compacted) => {
            invalid("remote.storage.enable cannot be true for a topic that was ever compacted")
        }
        (false, true) if let Some(it) = brokers.find(|it| !it.has_object_store) => {
            invalid(&format!(
                "remote.storage.enable needs an object store, and broker {} has none: set \
                 tiering.url on every broker",
                it.id
            ))
        }
        (true, false) if !settings.tiering.deletes_on_disable => invalid(
            "turning remote.storage.enable off deletes the records that only the object store \
             has. Set remote.log.delete.on.disable=true to accept that, or \
             remote.log.copy.disable=true to stop uploads and keep those records",
        ),
        (true, false) if let Some(why) = topic.and_then(|it| owed_to_disks(pending, it)) => {
            invalid(&why)
        }
        _ => Ok(()),
    }
}

/// Describes the records that local retention keeps, but that some replica may have only in the object store.
fn owed_to_disks(pending: &PendingImage, topic: &Topic) -> Option<String> {
    let mut owed = topic.partitions().filter_map(|(id, partition)| {
        let offsets = partition.tiered.as_ref()?.owed(partition.start.offset);
        (!offsets.is_empty()).then_some((id.index, offsets))
    });
    let ((index, offsets), others) = (owed.next()?, owed.count());
    let remedy = match pending.cluster().feature_level() >= Tiered::LEVEL {
        true => "Wait until the local retention has passed them",
        false => "Run `hawser features upgrade`, so that the cluster tracks its local retention",
    };
    Some(format!(
        "turning remote.storage.enable off would delete offsets {} to {} of partition {index}, and records \
         of {others} more partitions, which are not known to be past the local retention: a replica that was \
         moved or rebuilt has them only in the object store. {remedy}, or give them up with DeleteRecords, \
         or set remote.log.copy.disable=true instead",
        offsets.start, offsets.end
    ))
}

/// Before tiering is turned off: each log then starts where every replica has it.
pub fn delete_remote_records(pending: &mut PendingImage, topic: TopicId) {
    let partitions = pending.cluster().topic(topic).into_iter().flat_map(Topic::partitions);
    let starts = partitions.filter_map(|(id, partition)| {
        let &Tiered { ref uploaded, local_start: offset, .. } = partition.tiered.as_deref()?;
        // A start in the epoch of a skip would count that skip as committed, which it may not be yet.
        let skip = partition.skips.iter().find(|it| it.to == offset && offset > uploaded.end);
        let epoch = skip.map_or(partition.epoch, |it| LeaderEpoch::new(it.epoch.get() - 1));
        let start = LogStart { epoch: epoch.max(partition.start.epoch), offset };
        (offset > partition.start.offset).then_some(Record::LogStart(id, start))
    });
    Vec::from_iter(starts).into_iter().for_each(|it| pending.record(it));
}

/// Checks the source of a new mirror, if that is a restore. A topic is restored by one plan, which may only gain
/// losses. Returns whether this is the plan of the running mirror of that name.
pub fn check_restore(cluster: &Cluster, mirror: &str, plan: &Source) -> Outcome<bool> {
    if !plan.losses.is_empty() && cluster.feature_level() < Tiered::LEVEL {
        let why =
            "a restore records its losses from feature level 5 on; see `hawser features upgrade`";
        return reject(ErrorCode::InvalidRequest, why);
    }
    if !plan.doubts.is_empty() && !cluster.feature_level().admits(plan) {
        let why = "a restore keeps transactions in doubt from feature level 6 on; see `hawser features upgrade`";
        return reject(ErrorCode::InvalidRequest, why);
    }
    if let Some(old) = cluster.mirror(mirror) {
        return Ok(old.state != MirrorState::Promoted && plan.continues(&old.source));
    }
    let is_begun = |it: &&Topic| it.mirrored().is_some_and(|it| it.mirror == mirror);
    match cluster.topics().find(is_begun).filter(|_| plan.is_restore()) {
        Some(Topic { name, .. }) => reject(
            ErrorCode::InvalidRequest,
            format!(
                "the plan of '{name}' went with its mirror; delete the topic, and restore it anew"
            ),
        ),
        None => Ok(false),
    }
}

/// Before a mirror is promoted: what a restore could not prove whole is left to an operator.
pub fn keep_in_doubt(pending: &mut PendingImage, mirror: &str) {
    let cluster = pending.cluster();
    let is_copy = |it: &&Topic| it.mirrored().is_some_and(|it| it.mirror == mirror);
    let doubts = cluster.mirror(mirror).map(|it| it.source.doubts.clone()).unwrap_or_default();
    let Some(topic) = cluster.topics().find(is_copy).map(|it| it.id) else { return };
    for (index, doubts) in doubts.into_iter().filter(|it| !it.1.transactions.is_empty()) {
        let id = PartitionId { topic, index };
        let listed = doubts.transactions.into_iter();
        let listed = listed.map(|(producer, offsets)| TornTransaction { producer, offsets });
        if pending.cluster().partition(id).is_some() {
            pending
                .revise(id, |it, _| it.written_off.get_or_insert_default().in_doubt.extend(listed));
        }
    }
}

/// For an election that resumes the log at `resumed_at`. If the new leader is not known to have all
/// that is uploaded, the object store has the longer history, and stands for all before that offset.
/// Returns the uploaded end in that case.
pub fn keep_uploaded(
    partition: &mut Partition,
    leader: Option<&Candidate>,
    resumed_at: Offset,
) -> Option<Offset> {
    let Tiered { uploaded, local_start, expired_end } = partition.tiered.as_deref_mut()?;
    let has_all = leader.is_some_and(|leader| {
        reaches(leader, LogPosition { epoch: uploaded.last_epoch, end: uploaded.end })
            && *local_start <= uploaded.end.max(leader.committed.end)
    });
    (!has_all).then(|| {
        *local_start = resumed_at;
        if *expired_end >= uploaded.end.max(Offset::new(1)) {
            *expired_end = resumed_at;
        }
        uploaded.end
    })
}

/// The committed transactions that begin in the store, and whose ends the new leader may lack. Each covers
/// all that the leader may have of it.
pub fn cut_short(partition: &Partition, leader: Option<&Candidate>) -> Vec<TornTransaction> {
    let unended = partition.tiered.iter().flat_map(|it| &it.uploaded.unended);
    let cut = unended.filter(|it| leader.is_none_or(|leader| !reaches(leader, it.ended_by)));
    let end = leader.map_or(Offset::ZERO, |it| it.position.end);
    cut.map(|it| TornTransaction {
        producer: it.producer,
        offsets: it.offsets.start..it.offsets.end.max(end),
    })
    .collect()
}

fn reaches(log: &Candidate, committed: LogPosition) -> bool {
    log.committed.end >= committed.end
        || log.epoch_ends.iter().any(|it| it.epoch == committed.epoch && it.end >= committed.end)
}
