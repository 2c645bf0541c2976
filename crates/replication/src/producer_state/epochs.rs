//! The leader epoch cache: which leader wrote which part of a log.
//!
//! # Invariant
//!
//! One epoch has one leader, and a leader only appends. So two logs that both have batches of an
//! epoch agree up to where that epoch ends in the shorter one. A replica is never truncated for any
//! other reason than this comparison.

use hawser_model::{LeaderEpoch, Offset};
use hawser_protocol::batch::BatchHeader;

/// The first offset of each epoch that has a batch, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Epochs(pub Vec<(LeaderEpoch, Offset)>);

impl Epochs {
    pub fn apply(&mut self, batch: &BatchHeader) {
        if self.last() != Some(batch.epoch) {
            assert!(self.last() < Some(batch.epoch), "epochs only rise along a log");
            self.0.push((batch.epoch, batch.base));
        }
    }

    pub fn last(&self) -> Option<LeaderEpoch> {
        self.0.last().map(|&(epoch, _)| epoch)
    }

    /// Whether the last epoch began after `offset`.
    pub fn began_after(&self, offset: Offset) -> bool {
        self.0.last().is_some_and(|&(_, start)| start > offset)
    }

    pub fn at(&self, offset: Offset) -> Option<LeaderEpoch> {
        let begun = self.0.partition_point(|&(_, start)| start <= offset);
        self.0[..begun].last().map(|&(epoch, _)| epoch)
    }

    /// The latest epoch that is not after `epoch`, if any, and where the next begins.
    pub fn end_of(&self, epoch: LeaderEpoch, log_end: Offset) -> (Option<LeaderEpoch>, Offset) {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|&(run, _)| run <= epoch));
        (earlier.last().map(|run| run.0), later.first().map_or(log_end, |run| run.1))
    }

    /// The offset before which two logs are known to agree.
    pub fn agreement(&self, end: Offset, other: &Self, other_end: Offset) -> Offset {
        let shared = other.0.iter().rev().find_map(|&(epoch, _)| {
            let (found, run_end) = self.end_of(epoch, end);
            (found == Some(epoch)).then(|| run_end.min(other.end_of(epoch, other_end).1))
        });
        shared.unwrap_or(Offset::ZERO)
    }

    /// Forgets the epochs that ended before `start`. The epoch of the last deleted record is kept,
    /// since it may be the only one shared with a leader that has yet to learn of `start`.
    pub fn trim(&mut self, start: Offset) {
        let begun = self.0.partition_point(|&(_, first)| first < start);
        self.0.drain(..begun.saturating_sub(1));
    }
}

hawser_format::schema! {
    newtype Epochs(Vec<(LeaderEpoch, Offset)>)
}
