//! Chooses the replica that an unclean election makes the leader.

use std::ops::Range;

use hawser_model::metadata::{OffsetSkip, Replica};
use hawser_model::{NodeId, Offset, intersection};
use hawser_protocol::peer::control::Candidate;

use super::{count_records, skips_in_log_of};
use crate::rules::{Environment, Health};

/// The complete replica that has come furthest, unless another has more records in spite of its
/// gaps. What a replica of an earlier epoch has beyond its high watermark may have been replaced
/// since, and does not count.
pub fn choose_survivor(
    candidates: &[(Candidate, Replica)],
    skips: &[OffsetSkip],
) -> Option<(Candidate, Replica)> {
    let latest = candidates.iter().map(|(it, _)| it.position.epoch).max()?;
    let held = |it: &Candidate| {
        let end = if it.position.epoch == latest { it.position.end } else { it.committed.end };
        let skips = &skips_in_log_of(it, skips);
        count_records(&[Offset::ZERO..end], skips).saturating_sub(count_records(&it.gaps, skips))
    };
    let (complete, others): (Vec<&_>, Vec<&_>) = candidates.iter().partition(|(it, _)| it.complete);
    // A log that corruption has cut short keeps its epoch, and may end before another's commits.
    let committed = complete.iter().map(|(it, _)| it.committed.end).max();
    let furthest = complete
        .into_iter()
        .max_by_key(|(it, _)| (Some(it.position.end) >= committed, it.position));
    others.into_iter().chain(furthest).max_by_key(|(it, _)| held(it)).cloned()
}

/// The broker of a replica that may yet get records from another's, and that other broker, if electing
/// the survivor now could give up more than is needed. The wait ends once the records have come, or have
/// been asked for in vain.
pub fn awaited_backfill(
    environment: &impl Environment,
    candidates: &[(Candidate, Replica)],
    survivor: &Candidate,
) -> Option<(NodeId, NodeId)> {
    let may_lead = |(it, replica): &&(Candidate, Replica)| {
        (it.replica_id == survivor.replica_id || has_any(it, &[survivor.position.end..Offset::MAX]))
            && environment.health(replica) == Health::Healthy
    };
    candidates.iter().filter(may_lead).find_map(|(target, to)| {
        let asked = target.asked_in_vain.as_ref()?;
        let may_supply = |(source, from): &&(Candidate, Replica)| {
            has_any(source, &target.gaps)
                && !asked.contains(&from.id)
                && matches!(environment.health(from), Health::Healthy | Health::Full)
        };
        candidates.iter().find(may_supply).map(|(_, from)| (to.node, from.node))
    })
}

/// Whether the replica has a committed record at any of these offsets.
fn has_any(replica: &Candidate, offsets: &[Range<Offset>]) -> bool {
    let committed = intersection(offsets, &[Offset::ZERO..replica.committed.end]);
    intersection(&committed, &replica.gaps) != committed
}
