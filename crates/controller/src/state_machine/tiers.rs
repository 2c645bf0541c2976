//! Commits the pointers into the object store that leaders propose, and turns tiering on and off.
//!
//! # Invariant
//!
//! A pointer is replaced only by its partition's current leader, and only by one that was made from
//! it. So the committed manifests form one chain, whatever deposed leaders go on uploading. Neither
//! the uploaded end nor the local start ever falls.

use hawser_model::metadata::{LogStart, Partition, Record, Tiered, Topic, TornTransaction};
use hawser_model::{LogPosition, Offset, PartitionId, TopicId, TopicSettings};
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
    let (start, new) = (uploaded.start, Tiered { uploaded, local_start });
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
        _ => Ok(()),
    }
}

/// Before tiering is turned off: each log then starts where every replica has it.
pub fn delete_remote_records(pending: &mut PendingImage, topic: TopicId) {
    let partitions = pending.cluster().topic(topic).into_iter().flat_map(Topic::partitions);
    let starts = partitions.filter_map(|(id, it)| Some((id, it.tiered.as_ref()?.spared_end())));
    for (id, start) in Vec::from_iter(starts) {
        raise_log_start(pending, id, start);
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
    let Tiered { uploaded, local_start } = partition.tiered.as_deref_mut()?;
    let has_all = leader.is_some_and(|leader| {
        reaches(leader, LogPosition { epoch: uploaded.last_epoch, end: uploaded.end })
            && *local_start <= uploaded.end.max(leader.committed.end)
    });
    (!has_all).then(|| {
        *local_start = resumed_at;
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
