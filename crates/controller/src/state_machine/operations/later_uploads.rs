//! An unclean election that keeps what the object store has beyond the metadata's pointer. Controllers that were
//! restored from a backup have forgotten such uploads.
//!
//! # Invariant
//!
//! The pointer advances only together with the election, and only over offsets that no running replica has, and that
//! no earlier election has skipped. So no record is replaced by another history's, and none that was given up returns.

use hawser_model::metadata::{Tiered, Uploaded};
use hawser_model::{Offset, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{TierChange, TierProposal};
use hawser_protocol::peer::control::Candidate;

use crate::state_machine::outcome::{Outcome, reject};
use crate::state_machine::pending::PendingImage;
use crate::state_machine::progress::ReplicaProgress;
use crate::state_machine::tiers;
use crate::state_machine::unclean::{elect_unclean, running_candidates};

/// What an election does with the later uploads.
enum Fate {
    /// The metadata or a running replica has them, or the election has to wait.
    Needless,
    /// A running replica has other records beyond this offset.
    GivenUp(Offset),
    Kept,
}

fn fate_of(pending: &PendingImage, id: PartitionId, later: &Uploaded) -> Fate {
    let Some(partition) = pending.cluster().partition(id) else { return Fate::Needless };
    let known = partition.tiered.as_ref().map(|it| &it.uploaded);
    let known_end = known.map_or(Offset::ZERO, |it| it.end).max(partition.start.offset);
    let skipped_to = partition.skips.last().map_or(Offset::ZERO, |it| it.to);
    let is_news = partition.leader.is_none()
        && later.end > known_end.max(skipped_to)
        && later.manifest.partition == id.index;
    let Some(Ok(running)) = is_news.then(|| running_candidates(pending, id)) else {
        return Fate::Needless;
    };
    let has_all = |it: &Candidate| {
        it.position.end >= later.end
            && it.gaps.iter().all(|gap| gap.end <= known_end || gap.start >= later.end)
    };
    if running.iter().any(|(it, _)| has_all(it)) {
        Fate::Needless
    } else if running.iter().any(|(it, _)| it.position.end > known_end.max(later.start)) {
        Fate::GivenUp(known_end)
    } else {
        Fate::Kept
    }
}

/// The end of the later uploads, if an election now would take them up.
pub fn kept_end(pending: &PendingImage, id: PartitionId, later: &Uploaded) -> Offset {
    if matches!(fate_of(pending, id, later), Fate::Kept) { later.end } else { Offset::ZERO }
}

/// Returns what is lost, in words for the operator.
pub fn elect(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
    later: &Uploaded,
) -> Outcome<String> {
    match fate_of(pending, id, later) {
        Fate::Needless => return elect_unclean(pending, progress, id),
        Fate::GivenUp(known_end) => {
            return Ok(format!(
                "{}. The controllers have forgotten uploads up to offset {}. To keep those instead, stop \
                 the brokers whose replicas go beyond offset {known_end}",
                elect_unclean(pending, progress, id)?,
                later.end
            ));
        }
        Fate::Kept => {}
    }
    let partition = pending.partition(id);
    let known = partition.tiered.as_ref().map(|it| &it.uploaded);
    let (uploaded, (local_start, expired_end)) = (later.clone(), Default::default());
    let proposal = TierProposal {
        partition: id,
        epoch: partition.epoch,
        base: known.map(|it| it.manifest),
        tiered: Tiered { uploaded, local_start, expired_end },
    };
    let elect = |pending: &mut PendingImage| {
        tiers::change(pending, TierChange::Advance(proposal.clone().into()));
        elect_unclean(pending, progress, id)
    };
    // A rejection must change nothing.
    let mut trial = pending.clone();
    elect(&mut trial)?;
    if trial.partition(id).epoch <= later.last_epoch {
        let why = "the later uploads follow a loss that the controllers have forgotten; copy them with `hawser \
                   restore TOPIC --as NAME`, and then give them up here with --skip-store";
        return reject(ErrorCode::PolicyViolation, why);
    }
    elect(pending)
}
