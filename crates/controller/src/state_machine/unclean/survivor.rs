//! Chooses the replica that an unclean election makes the leader.

use hawser_model::metadata::{OffsetSkip, Replica};
use hawser_model::{LogPosition, Offset};
use hawser_protocol::peer::control::Candidate;

use super::{count_records, skips_in_log_of};

/// The complete replica that has come furthest, unless another has more records in spite of its
/// gaps. What a replica of an earlier epoch has beyond its high watermark may have been replaced
/// since, and does not count.
pub fn choose_survivor(
    candidates: &[(Candidate, Replica)],
    skips: &[OffsetSkip],
) -> Option<(Candidate, Replica)> {
    let mut rivalled: Vec<OffsetSkip> = Vec::new();
    for skip in skips {
        let continues_one = rivalled.last().is_some_and(|earlier| skip.from.end <= earlier.to);
        if continues_one || has_passed_over_records(skip, candidates) {
            rivalled.push(*skip);
        }
    }
    let mut weighed =
        Vec::from_iter(candidates.iter().map(|it| (before_bare_skips(&it.0, &rivalled), it)));
    // A skip that has lost its weight to one replica must not lose what it committed to a third.
    for skip in &rivalled {
        let is_bare = weighed
            .iter()
            .any(|(it, (reported, _))| it.position == skip.from && reported.position != skip.from);
        for (it, (reported, _)) in weighed.iter_mut().filter(|_| is_bare) {
            if would_replace_commits(skip, reported) {
                it.position = LogPosition { epoch: skip.from.epoch, end: it.committed.end };
            }
        }
    }
    let latest = weighed.iter().map(|(it, _)| it.position.epoch).max()?;
    let held = |it: &Candidate| {
        let end = if it.position.epoch == latest { it.position.end } else { it.committed.end };
        let skips = &skips_in_log_of(it, skips);
        count_records(&[Offset::ZERO..end], skips).saturating_sub(count_records(&it.gaps, skips))
    };
    let (complete, others): (Vec<&_>, Vec<&_>) = weighed.iter().partition(|(it, _)| it.complete);
    // A log that corruption has cut short keeps its epoch, and may end before another's commits.
    let committed = complete.iter().map(|(it, _)| it.committed.end).max();
    let furthest = complete.into_iter().max_by_key(|(it, (reported, _))| {
        (Some(it.position.end) >= committed, it.position, reported.position)
    });
    others.into_iter().chain(furthest).max_by_key(|(it, _)| held(it)).map(|it| it.1.clone())
}

/// A skip commits the batches before it. So a replica of another epoch counts only if it has committed
/// as far, since its own uncommitted batches would otherwise replace those.
fn has_passed_over_records(skip: &OffsetSkip, candidates: &[(Candidate, Replica)]) -> bool {
    let mut others = candidates.iter().map(|it| &it.0).filter(|it| !skip.is_in_log_at(it.position));
    others.any(|it| {
        it.position.end > skip.from.end
            && (it.position.epoch == skip.from.epoch || it.committed.end >= skip.from.end)
    })
}

/// Whether the replica has a later leader's uncommitted batches in the place of those before the skip.
fn would_replace_commits(skip: &OffsetSkip, candidate: &Candidate) -> bool {
    !skip.is_in_log_at(candidate.position)
        && candidate.position.epoch > skip.from.epoch
        && candidate.committed.end < skip.from.end
}

/// The replica as it was before the skips at its end that no record follows, and no operator has accepted.
/// It has no more than it had then, so those must not outweigh the records that they passed over.
fn before_bare_skips(candidate: &Candidate, skips: &[OffsetSkip]) -> Candidate {
    let mut it = candidate.clone();
    for skip in skips.iter().rev().filter(|skip| !skip.is_written_off) {
        let ends_in_skip = skip.from.end < it.position.end && it.position.end <= skip.to;
        if ends_in_skip && skip.is_in_log_at(it.position) {
            it.position = skip.from;
            it.committed.end = it.committed.end.min(skip.from.end);
        }
    }
    it
}
