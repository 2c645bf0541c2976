//! Writes that have been appended to a log and wait to be committed, as in Kafka's produce
//! purgatory.
//!
//! # Invariant
//!
//! A wait succeeds only when the high watermark has passed its batch, and the batch at that offset
//! still has the same leader epoch. That holds whoever leads by then, so a leader that has handed
//! over can still acknowledge its last writes. Every other outcome is reported as "in doubt", never
//! as "not written".
//!
//! A planned change of leader ends no wait. The successor's commit does.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{Instant, LeaderEpoch, Offset};
use hawser_replication::{LocalReplica, Log, Role, TIMEOUTS_FOR_LAST_COMMIT, prefetch};

use crate::metrics::Waited;
use crate::outbox::Outbox;
use crate::waiter::{InDoubt, Outcome, Waiter};

/// How long waits continue after a fault has cost their replica its leadership, or made it unable to commit.
const GRACE: Duration = Duration::from_millis(250);
const NOT_STORED: u32 = u32::MAX;

/// What the broker knows about a replica's chance to see its batches committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Prospect {
    AsItsRole,
    DiskHangs,
    /// Its leadership has ended as planned. With the stall timeout.
    HandOver(Duration),
}

struct Wait {
    /// An offset of the batch, which commits whole. `epoch` is the leader epoch that the batch was written in.
    last: Offset,
    epoch: Option<LeaderEpoch>,
    since: Instant,
    /// How many microseconds later this replica's own disk had the batch, or [`NOT_STORED`].
    stored_after: u32,
    deadline: Instant,
    waiter: Waiter,
}

#[derive(Default)]
pub struct CommitWaits {
    /// Sorted by offset.
    waits: VecDeque<Wait>,
    /// A lower bound on the deadlines of all the waits.
    first_deadline: Option<Instant>,
    /// Since when the replica has been unable to commit: under min ISR, cut off, on a hung disk, or not the leader.
    cannot_commit_since: Option<Instant>,
    /// The last offset and the leader epoch of the latest batch whose wait timed out.
    overdue: Option<(Offset, Option<LeaderEpoch>)>,
}

impl Wait {
    fn is_in(&self, log: &Log) -> bool {
        self.last < log.end() && log.epochs().at(self.last) == self.epoch
    }
}

impl CommitWaits {
    pub fn shrink(&mut self) {
        self.waits.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    pub fn prefetch(&self) {
        self.waits.front().into_iter().for_each(prefetch);
    }

    /// Whether a batch whose wait has timed out is still uncommitted.
    pub fn has_overdue_batch(&self, log: &Log) -> bool {
        self.overdue.is_some_and(|(last, epoch)| {
            (log.committed()..log.end()).contains(&last) && log.epochs().at(last) == epoch
        })
    }

    pub fn abandon(&mut self, out: &mut Outbox) {
        for wait in self.waits.drain(..) {
            out.wake(wait.waiter, Outcome::Committed(Err(InDoubt::Unknown)));
        }
    }

    /// Waits for the batch of `log` that has offset `last`, which is not committed yet.
    pub fn add(
        &mut self,
        log: &Log,
        last: Offset,
        now: Instant,
        timeout: Duration,
        waiter: Waiter,
    ) {
        assert!(
            (log.committed()..log.end()).contains(&last),
            "no uncommitted batch has offset {last}"
        );
        let epoch = log.epochs().at(last);
        let wait = Wait {
            last,
            epoch,
            since: now,
            stored_after: NOT_STORED,
            deadline: now + timeout,
            waiter,
        };
        if self.is_empty() {
            (self.first_deadline, self.cannot_commit_since) = (None, None);
        }
        self.first_deadline = self.first_deadline.into_iter().chain([wait.deadline]).min();
        match self.waits.back() {
            Some(latest) if wait.last < latest.last => {
                self.waits.insert(self.waits.partition_point(|it| it.last <= wait.last), wait);
            }
            _ => self.waits.push_back(wait),
        }
    }

    /// Ends the waits that are decided, and tells `end` how each has ended and how long it took.
    pub fn settle(
        &mut self,
        replica: &LocalReplica,
        prospect: Prospect,
        now: Instant,
        mut end: impl FnMut(Waiter, Result<(), InDoubt>, Waited),
    ) {
        let log = &replica.log;
        let age = |wait: &Wait| (now - wait.since).as_micros().min(NOT_STORED.into()) as u32;
        let stored = self.waits.partition_point(|wait| wait.last < log.on_disk().end);
        let newest_first = self.waits.range_mut(..stored).rev();
        for wait in newest_first.take_while(|wait| wait.stored_after == NOT_STORED) {
            wait.stored_after = age(wait);
        }
        let mut finish = |wait: Wait, result| {
            let in_all = age(&wait);
            end(wait.waiter, result, Waited { in_all, for_own_disk: wait.stored_after.min(in_all) })
        };
        while let Some(wait) = self.waits.pop_front_if(|wait| wait.last < log.committed()) {
            let result = if wait.is_in(log) { Ok(()) } else { Err(InDoubt::Unknown) };
            finish(wait, result);
        }

        let doubt = match &replica.role {
            Role::Leader(leader) if !leader.meets_min_isr() => Some(InDoubt::UnderMinIsr),
            Role::Leader(leader) if !leader.is_cut_off() && prospect != Prospect::DiskHangs => None,
            _ => Some(InDoubt::Unknown),
        };
        self.cannot_commit_since = doubt.map(|_| self.cannot_commit_since.unwrap_or(now));
        let grace = match (&replica.role, prospect) {
            (Role::Idle, _) => Duration::ZERO,
            (_, Prospect::HandOver(timeout)) => GRACE.max(timeout * TIMEOUTS_FOR_LAST_COMMIT),
            _ => GRACE,
        };
        let give_up = self.cannot_commit_since.is_some_and(|since| now - since >= grace);
        if doubt.is_some() || self.first_deadline.is_some_and(|first| first <= now) {
            let is_lost = |wait: &Wait| give_up || wait.deadline <= now || !wait.is_in(log);
            let (lost, kept): (VecDeque<_>, _) = self.waits.drain(..).partition(is_lost);
            let timed_out = lost.iter().rfind(|wait| wait.deadline <= now);
            self.overdue = timed_out.map(|wait| (wait.last, wait.epoch)).or(self.overdue);
            lost.into_iter().for_each(|wait| finish(wait, Err(doubt.unwrap_or(InDoubt::Unknown))));
            self.first_deadline = kept.iter().map(|wait| wait.deadline).min();
            self.waits = kept;
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Timestamp;
    use hawser_model::metadata::Partition;

    use super::*;
    use crate::fixtures::{SECOND, batch, leader_of, partition, waiter, woken};

    /// Appends a batch that waits for a second and never commits. Settles at each of `times`, and
    /// returns what ended then, and whether a batch is overdue in the end.
    fn wait_in(partition: Partition, times: [Duration; 2]) -> ([Vec<String>; 2], bool) {
        let (mut replica, mut waits, mut out) =
            (leader_of(&partition), CommitWaits::default(), Outbox::default());
        let (leader, log) = replica.as_leader().unwrap();
        let last = leader.append(log, batch(), Timestamp::new(0));
        waits.add(log, last, Instant::default(), SECOND, waiter(1));
        let ended = times.map(|time| {
            let end = |waiter, result, _| out.wake(waiter, Outcome::Committed(result));
            waits.settle(&replica, Prospect::AsItsRole, Instant::default() + time, end);
            woken(&mut out)
        });
        (ended, waits.has_overdue_batch(&replica.log))
    }

    #[test]
    fn a_write_that_times_out_is_in_doubt_and_overdue() {
        let ([early, late], is_overdue) = wait_in(partition(), [SECOND / 2, SECOND]);
        assert!(early.is_empty() && is_overdue);
        assert_eq!(late, ["1: Committed(Err(Unknown))"]);
    }

    #[test]
    fn under_min_isr_a_write_is_in_doubt_after_a_moment_of_grace() {
        let ([early, late], _) =
            wait_in(Partition { min_isr: 2, ..partition() }, [Duration::ZERO, GRACE]);
        assert!(early.is_empty());
        assert_eq!(late, ["1: Committed(Err(UnderMinIsr))"]);
    }
}
