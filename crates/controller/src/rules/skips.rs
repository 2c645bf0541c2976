//! Where a log resumes after a skip, and in which leader epoch.
//!
//! # Invariant
//!
//! A skip passes every offset that this metadata knows to have been used. Restored controllers do not know
//! of the skips that were made after their backup, and nothing tells them how far those went. So
//! they add a random number of offsets and of epochs, which makes a collision unlikely, but not impossible.

use hawser_model::metadata::{OffsetSkip, Partition};
use hawser_model::{LeaderEpoch, LogPosition, Offset};

use super::{Environment, may_be_outrun};

/// A skip adds fewer leader epochs than this. A salvage leaps over 64 times as many, so it still
/// passes the epochs of the skips that it has lost.
const EPOCHS: u64 = 1 << 14;

/// What a skip adds so that it does not end where a skip on a lost branch of the metadata did.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scatter {
    offsets: u64,
    epochs: u32,
}

impl Scatter {
    /// Nothing, unless there may be a lost branch. That has had another term, whatever else is the same.
    pub fn draw(partition: &Partition, environment: &impl Environment) -> Self {
        match may_be_outrun(partition, environment) {
            true => Self::of_term(environment.term()),
            false => Self::default(),
        }
    }

    /// Fibonacci hashing, since terms are neither uniform nor spread over a billion values.
    fn of_term(term: u64) -> Self {
        let hash = term.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let offsets = ((hash >> 32) * OffsetSkip::BATCH_OFFSETS) >> 32;
        Self { offsets, epochs: ((hash >> 18) % EPOCHS) as u32 }
    }
}

/// Has the leader that was just elected, whose log is at `from`, resume beyond every offset that
/// may have been used. That includes those after an earlier skip, which its disk may have lost.
/// Returns the offset at which it resumes.
pub fn skip_offsets(
    partition: &mut Partition,
    from: LogPosition,
    scatter: Scatter,
    is_written_off: bool,
) -> Offset {
    skip_to(OffsetSkip::target, partition, from, scatter, is_written_off)
}

pub(super) fn skip_to(
    target: fn(Offset) -> Offset,
    partition: &mut Partition,
    from: LogPosition,
    scatter: Scatter,
    is_written_off: bool,
) -> Offset {
    let earlier = partition.skips.last().map(|skip| skip.to).unwrap_or_default();
    let known = earlier.max(partition.known_committed.end).max(partition.start.offset);
    // What earlier skips have added is carried over, or the next on each branch could end at one offset.
    let added = (earlier.get() + scatter.offsets) % OffsetSkip::BATCH_OFFSETS;
    let to = Offset::new(target(known.max(from.end)).get() + added);
    partition.epoch = LeaderEpoch::new(partition.epoch.get() + scatter.epochs);
    // The leader has records among the offsets of a skip that it ends amid. The new skip covers the rest.
    let kept = partition.retained_skips().filter(|it| it.is_written_off || !it.lies_amid(from.end));
    partition.skips = kept.copied().collect();
    partition.skips.push(OffsetSkip { epoch: partition.epoch, from, to, is_written_off });
    to
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where an empty log resumes after one skip in each of these terms.
    fn resumed(terms: &[u64]) -> OffsetSkip {
        let mut partition = Partition {
            version: Default::default(),
            epoch: LeaderEpoch::default(),
            leader: None,
            replicas: Vec::new(),
            min_isr: 1,
            known_committed: LogPosition::default(),
            start: Default::default(),
            written_off: None,
            moving: None,
            evidence: Default::default(),
            skips: Vec::new(),
            leader_gaps: Default::default(),
        };
        for &term in terms {
            skip_offsets(&mut partition, LogPosition::default(), Scatter::of_term(term), false);
        }
        *partition.skips.last().unwrap()
    }

    /// How many of the terms that restored controllers may draw give a skip that `collides` with a lost one.
    fn count_collisions(collides: fn(OffsetSkip, OffsetSkip) -> bool) -> usize {
        let lost = resumed(&[777_777]);
        (8..1 << 20).filter(|&term| collides(lost, resumed(&[term]))).count()
    }

    #[test]
    fn two_branches_seldom_resume_near_one_offset_or_in_one_epoch() {
        assert!(count_collisions(|a, b| a.to.get().abs_diff(b.to.get()) < 50_000) <= 120);
        assert!(count_collisions(|a, b| a.epoch == b.epoch) <= 80);
    }

    // A known bug: journal/bugs/two-branches-skip-to-one-offset.md
    #[test]
    #[should_panic(expected = "an offset or an epoch can be used again")]
    fn restored_controllers_always_resume_beyond_a_lost_skip() {
        let short = count_collisions(|lost, new| new.to <= lost.to || new.epoch <= lost.epoch);
        assert!(short == 0, "an offset or an epoch can be used again");
    }

    /// Term 0 adds nothing, as a skip does where there can be no lost branch.
    #[test]
    fn two_branches_stay_apart_through_their_later_skips() {
        assert_ne!(resumed(&[100, 0]).to, resumed(&[200, 0]).to);
    }

    #[test]
    fn ten_thousand_skips_leave_offsets_and_epochs_far_below_their_limits() {
        let last = resumed(&Vec::from_iter((1..=10_000).map(|it| it * 500_009)));
        assert!(last.to.get() < 1 << 47 && last.epoch.get() < 1 << 27, "{last:?}");
    }

    #[test]
    fn a_skip_is_filled_exactly_by_a_few_batches_that_fit_kafkas_format() {
        for (term, from) in (0..200).flat_map(|it| [0, 1, 999_999_999].map(|from| (it, from))) {
            let skip = resumed(&[term]);
            let (mut end, mut batches) = (Offset::new(from), 0);
            while let Some(span) = skip.next_span(end) {
                assert_eq!(u64::from(span) / OffsetSkip::BATCH_OFFSETS, 1);
                (end, batches) = (end + u64::from(span), batches + 1);
                assert!(!skip.lies_amid(end));
            }
            assert!(end == skip.to && batches <= 10, "{skip:?}");
            assert_eq!(skip.lies_amid(OffsetSkip::target(Offset::ZERO)), term > 0);
        }
    }
}
