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
//! The I/O layer's budget for request memory bounds how much can wait. A request that times out
//! releases its share of that budget while its batch stays in memory, so the replica then refuses
//! new batches until that one is committed or truncated.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{Instant, LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::{LocalReplica, Log, Role};

use crate::Broker;
use crate::broker::Then;

/// How long waits continue after their replica has lost its leadership, or become unable to commit.
const GRACE: Duration = Duration::from_millis(250);

/// The write may or may not commit. The variants map to the two error codes that every client
/// understands that way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InDoubt {
    UnderMinIsr,
    Unknown,
}

impl InDoubt {
    pub fn code(self) -> ErrorCode {
        match self {
            Self::UnderMinIsr => ErrorCode::NotEnoughReplicasAfterAppend,
            Self::Unknown => ErrorCode::RequestTimedOut,
        }
    }
}

type Outcome = Result<(), InDoubt>;

struct Wait {
    /// The last offset of the batch. `epoch` is the leader epoch that the batch was written in.
    last: Offset,
    epoch: Option<LeaderEpoch>,
    since: Instant,
    deadline: Instant,
    then: Then<Outcome>,
}

#[derive(Default)]
pub struct CommitWaits {
    /// Sorted by offset.
    waits: VecDeque<Wait>,
    /// A lower bound on the deadlines of all the waits.
    first_deadline: Option<Instant>,
    /// Since when the replica has been unable to commit: under min ISR, cut off, or not the leader.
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
    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    pub fn has_overdue_batch(&self, log: &Log) -> bool {
        self.overdue.is_some_and(|(last, epoch)| {
            (log.committed()..log.end()).contains(&last) && log.epochs().at(last) == epoch
        })
    }

    pub fn abandon(self, broker: &mut Broker) {
        self.waits.into_iter().for_each(|wait| (wait.then)(broker, Err(InDoubt::Unknown)));
    }

    fn push(&mut self, wait: Wait) {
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

    fn take_finished(&mut self, replica: &LocalReplica, now: Instant) -> Vec<(Wait, Outcome)> {
        let log = &replica.log;
        let mut finished = Vec::new();
        while let Some(wait) = self.waits.pop_front_if(|wait| wait.last < log.committed()) {
            let outcome = if wait.is_in(log) { Ok(()) } else { Err(InDoubt::Unknown) };
            finished.push((wait, outcome));
        }

        let doubt = match &replica.role {
            Role::Leader(leader) if !leader.meets_min_isr() => Some(InDoubt::UnderMinIsr),
            Role::Leader(leader) if !leader.is_cut_off() => None,
            _ => Some(InDoubt::Unknown),
        };
        self.cannot_commit_since = doubt.map(|_| self.cannot_commit_since.unwrap_or(now));
        let grace = if matches!(replica.role, Role::Idle) { Duration::ZERO } else { GRACE };
        let give_up = self.cannot_commit_since.is_some_and(|since| now - since >= grace);
        if doubt.is_some() || self.first_deadline.is_some_and(|first| first <= now) {
            let is_lost = |wait: &Wait| give_up || wait.deadline <= now || !wait.is_in(log);
            let (lost, kept): (VecDeque<_>, _) = self.waits.drain(..).partition(is_lost);
            let timed_out = lost.iter().rfind(|wait| wait.deadline <= now);
            self.overdue = timed_out.map(|wait| (wait.last, wait.epoch)).or(self.overdue);
            let outcome = Err(doubt.unwrap_or(InDoubt::Unknown));
            finished.extend(lost.into_iter().map(|wait| (wait, outcome)));
            self.first_deadline = kept.iter().map(|wait| wait.deadline).min();
            self.waits = kept;
        }
        finished
    }
}

impl Broker {
    /// Whether a leader can take another batch: its disk must not be full, and no batch whose
    /// request has timed out may still be waiting to commit.
    pub(crate) fn takes_records(&self, replica_id: ReplicaId) -> Result<(), ErrorCode> {
        let hosted = self.replicas.get(replica_id).expect("it was just seen to lead");
        if self.disks.is_full(hosted.slot) {
            Err(ErrorCode::KafkaStorageError)
        } else if hosted.waits.has_overdue_batch(&hosted.replica.log) {
            // Clients take this error to mean "not written", and retry after a pause.
            Err(ErrorCode::NotEnoughReplicas)
        } else {
            Ok(())
        }
    }

    /// Calls `then` when the batch that ends at offset `last` is committed, or is in doubt. The
    /// replica's log must contain that batch.
    pub(crate) fn when_committed(
        &mut self,
        replica_id: ReplicaId,
        last: Offset,
        timeout: Duration,
        then: impl FnOnce(&mut Self, Outcome) + Send + 'static,
    ) {
        let now = self.clock.now();
        let hosted =
            self.replicas.edit(replica_id).expect("the batch was just found in this replica");
        if last < hosted.replica.log.committed() {
            return then(self, Ok(()));
        }
        let epoch = hosted.replica.log.epochs().at(last);
        let then = Box::new(then);
        hosted.waits.push(Wait { last, epoch, since: now, deadline: now + timeout, then });
    }

    pub(crate) fn settle_commit_waits(&mut self, replica_id: ReplicaId) {
        let now = self.clock.now();
        let Some(hosted) = self.replicas.get_mut(replica_id) else { return };
        for (wait, outcome) in hosted.waits.take_finished(&hosted.replica, now) {
            self.backfills.pacer.observe(now - wait.since);
            self.counters.commit_waits.observe(now - wait.since);
            (wait.then)(self, outcome);
        }
    }
}
