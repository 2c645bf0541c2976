//! Chooses the replica that an unclean election makes the leader.

use hawser_model::Offset;
use hawser_model::metadata::{OffsetSkip, Replica};
use hawser_protocol::peer::control::Candidate;

use super::{count_records, skips_in_log_of};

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
