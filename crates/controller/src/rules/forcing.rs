//! Elections that rest on an operator's word, and not on the word of every holder.
//!
//! # Invariant
//!
//! Each is recorded in the partition, so that a replica which it passes over keeps a copy of any
//! further records. Offsets are skipped only here, and only for a caller that has an operator's
//! acceptance of a loss. A skip passes every offset that is known to have been used.

use hawser_model::metadata::{ForcedElection, OffsetSkip, Partition, ReplicaState};
use hawser_model::{LogPosition, Offset, ReplicaId};

use super::salvage::are_vouchers_enough;
use super::{Environment, Health, set_leader};

/// Elects the winner of a [comparison](super::compare).
pub fn elect_winner(partition: &mut Partition, winner: ReplicaId, environment: &impl Environment) {
    let report = partition.replica(winner).and_then(|it| environment.report(it));
    let report = report.expect("the winner has reported");
    let is_any_absent = partition.holders().any(|it| environment.health(it) <= Health::Away);
    if !report.complete && partition.holders().all(|it| it.id != winner) {
        partition.evidence.stand_in = Some(winner);
    }
    let is_proven = report.reaches_commit_bound || are_vouchers_enough(partition, environment);
    set_leader(partition, Some(winner));
    let elected = partition.replicas.iter_mut().filter(|it| it.id == winner);
    elected.for_each(|it| it.state = ReplicaState::InSync);
    if is_any_absent && !is_proven {
        let last_batch = report.last_batch.unwrap_or(report.position);
        note_forced(partition, last_batch, report.committed.end);
    }
}

/// Records that the leader which was just elected, and whose log is as given, may lack records.
pub fn note_forced(partition: &mut Partition, last_batch: LogPosition, committed: Offset) {
    let (epoch, forced) = (partition.epoch, &mut partition.evidence.forced);
    let skipped_to = partition.skips.last().map(|skip| skip.to).unwrap_or_default();
    forced.pop_if(|it| it.epoch == epoch);
    let resumed_at = skipped_to.max(last_batch.end);
    forced.push(ForcedElection { epoch, last_batch, committed, resumed_at });
}

/// Has the leader that was just elected, whose log is at `from`, resume beyond every offset that
/// may have been used. That includes those after an earlier skip, which its disk may have lost.
/// Returns the offset at which it resumes, which is so many offsets `further` than usual.
pub fn skip_offsets(partition: &mut Partition, from: LogPosition, further: u64) -> Offset {
    let earlier = partition.skips.last().map(|skip| skip.to).unwrap_or_default();
    let known = earlier.max(partition.known_committed.end).max(partition.start.offset);
    let uploaded = partition.tiered.as_ref().map_or(Offset::ZERO, |it| it.uploaded.end);
    let to = OffsetSkip::target(known.max(uploaded).max(from.end)) + further;
    // The last that retention has passed stays, since a producer's marker may have been lost with it.
    let passed = partition.skips.len() - partition.retained_skips().count();
    partition.skips.drain(..passed.saturating_sub(1));
    partition.skips.push(OffsetSkip { epoch: partition.epoch, from, to });
    to
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skip_is_filled_exactly_by_a_few_batches_that_fit_kafkas_format() {
        for from in [0, 1, 999_999_999, 1_000_000_000].map(Offset::new) {
            let (epoch, to) = (Default::default(), OffsetSkip::target(from));
            let skip = OffsetSkip { epoch, from: LogPosition { epoch, end: from }, to };
            let (mut end, mut batches) = (from, 0);
            while let Some(span) = skip.next_span(end) {
                assert_eq!(u64::from(span) / OffsetSkip::BATCH_OFFSETS, 1);
                (end, batches) = (end + u64::from(span), batches + 1);
                assert!(!skip.lies_amid(end));
            }
            assert!(end == skip.to && batches <= 10, "{skip:?}");
        }
    }
}
