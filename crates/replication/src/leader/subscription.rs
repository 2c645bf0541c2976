//! What a leader has sent to one follower, and what comes next.
//!
//! # Invariant
//!
//! The steps, taken in order, keep the follower's log a prefix of the leader's. They come from
//! memory alone: a follower that needs something older jumps ahead and backfills, so it can never
//! chase a log that grows faster than it replicas, and never makes the leader's disk seek.
//!
//! A follower without room gets no records but those that the leader inherited and cannot commit
//! without it. It still hears where the log starts, so that it can make room.

use std::collections::VecDeque;

use hawser_model::Offset;
use hawser_protocol::batch::{Batch, up_to_bytes};
use hawser_protocol::peer::control::Joiner;
use hawser_protocol::peer::pull::{CompactionTargets, Follow, Progress, Step};

use crate::Log;
use crate::producer_state::{Epochs, Transfer};

/// How far a follower that commit does not wait for may be fed beyond what its disk has taken.
/// The others need no such limit: the leader's own backlog is theirs.
const LEARNER_WINDOW_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub struct Subscription {
    pub identity: Joiner,
    pub progress: Option<Progress>,
    pub has_free_space: bool,
    stage: Stage,
    progress_request: ProgressRequest,
    epoch_start: Offset,
    next: Offset,
    /// The commit point and log start that the follower has been told.
    last_sent: (Offset, Offset),
    last_sent_targets: CompactionTargets,
    /// The ends and sizes of what a learner has been sent and has not synced.
    unsynced: VecDeque<(Offset, usize)>,
    unsynced_bytes: usize,
    /// Of a jump whose last piece is still to be sent.
    transfer: Option<Transfer>,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Accepting { needs_snapshot: bool },
    NeedsSnapshot,
    Streaming,
    Refusing,
    Refused,
}

/// An idle follower says nothing, so one that has died silently looks the same until it is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProgressRequest {
    Due,
    Sent,
    Answered,
}

/// What a follower has coming.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pending {
    /// To be sent at once.
    Records,
    /// It must jump, which with many producers takes a while. Commit is not waiting for it.
    Jump,
    /// Only the commit point, the log start or compaction has moved, which can wait a moment.
    Bounds,
}

impl Subscription {
    pub fn new(log: &Log, epoch_start: Offset, identity: Joiner, follow: &Follow) -> Self {
        let keep = common_end(log, follow);
        let stage = match keep {
            None => Stage::Refusing,
            Some(_) => {
                Stage::Accepting { needs_snapshot: follow.needs_snapshot && follow.has_free_space }
            }
        };
        Self {
            identity,
            progress: None,
            has_free_space: follow.has_free_space,
            stage,
            progress_request: ProgressRequest::Answered,
            epoch_start,
            next: keep.unwrap_or_default(),
            last_sent: (follow.committed, Offset::ZERO),
            last_sent_targets: CompactionTargets::default(),
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            transfer: None,
        }
    }

    pub fn is_accepted(&self) -> bool {
        !matches!(self.stage, Stage::Refusing | Stage::Refused)
    }

    pub fn request_progress(&mut self) {
        self.progress_request = ProgressRequest::Due;
    }

    /// Whether it has been heard from since the roll was last called.
    pub fn has_answered(&self) -> bool {
        self.progress_request == ProgressRequest::Answered
    }

    pub fn is_streaming(&self) -> bool {
        matches!(self.stage, Stage::Streaming)
    }

    pub fn record(&mut self, progress: Progress) {
        self.progress_request = ProgressRequest::Answered;
        assert!(progress.durable <= self.next, "a follower has only what it was sent");
        self.progress = Some(progress);
        while let Some((_, size)) = self.unsynced.pop_front_if(|(end, _)| *end <= progress.durable)
        {
            self.unsynced_bytes -= size;
        }
    }

    pub fn pending(&self, log: &Log, electable: bool) -> Option<Pending> {
        let jump = if electable { Pending::Records } else { Pending::Jump };
        match self.stage {
            Stage::Accepting { .. } | Stage::Refusing => Some(Pending::Records),
            Stage::NeedsSnapshot => (log.committed() >= self.next).then_some(jump),
            Stage::Refused => None,
            Stage::Streaming if self.progress_request == ProgressRequest::Due => {
                Some(Pending::Records)
            }
            Stage::Streaming if self.next < self.goal(log, electable) => {
                let pending = if log.is_in_memory(self.next) { Pending::Records } else { jump };
                (electable || self.unsynced_bytes < LEARNER_WINDOW_BYTES).then_some(pending)
            }
            Stage::Streaming => {
                let has_moved = self.last_sent.0 < log.committed().min(self.next)
                    || self.last_sent.1 < log.start();
                (has_moved || self.last_sent_targets != log.compaction.targets)
                    .then_some(Pending::Bounds)
            }
        }
    }

    /// How much of the log the follower is to be sent.
    fn goal(&self, log: &Log, electable: bool) -> Offset {
        match self.has_free_space {
            true => log.end(),
            false if electable && self.next >= log.committed() => self.next.max(self.epoch_start),
            false => self.next,
        }
    }

    pub fn step(
        &mut self,
        log: &mut Log,
        electable: bool,
        max_bytes: usize,
    ) -> Option<(Step, usize)> {
        self.pending(log, electable)?;
        let unsent = self.next..self.goal(log, electable);
        let (step, size) = match (self.stage, log.is_in_memory(unsent.start)) {
            (Stage::Accepting { needs_snapshot }, _) => {
                self.stage = if needs_snapshot { Stage::NeedsSnapshot } else { Stage::Streaming };
                (Step::Accept { keep: self.next, epoch_start: self.epoch_start }, 0)
            }
            (Stage::Refusing | Stage::Refused, _) => {
                self.stage = Stage::Refused;
                (Step::Conflict, 0)
            }
            (Stage::Streaming, _) if self.progress_request == ProgressRequest::Due => {
                self.progress_request = ProgressRequest::Sent;
                (Step::RequestProgress, 0)
            }
            (Stage::Streaming, _) if self.last_sent_targets != log.compaction.targets => {
                self.last_sent_targets = log.compaction.targets;
                (Step::Compact(self.last_sent_targets), 0)
            }
            (Stage::Streaming, _) if unsent.is_empty() => self.append(log, Vec::new()),
            (Stage::Streaming, true) => {
                let batches = up_to_bytes(log.in_memory(unsent)?, max_bytes);
                self.append(log, batches)
            }
            (Stage::Streaming, false) | (Stage::NeedsSnapshot, _) => self.jump(log),
        };
        // A piece is not written until its jump, so no progress would ever release it.
        if !electable && size > 0 && !matches!(step, Step::Piece(_)) {
            self.unsynced.push_back((self.next, size));
            self.unsynced_bytes += size;
        }
        Some((step, size))
    }

    fn append(&mut self, log: &Log, batches: Vec<Batch>) -> (Step, usize) {
        self.next = batches.last().map_or(self.next, |last| last.header.end());
        self.last_sent = (log.committed().min(self.next), log.start());
        let size = batches.iter().map(Batch::size).sum();
        (Step::Append { batches, committed: self.last_sent.0, start: log.start() }, size)
    }

    /// The next piece of the producer state. The last is the jump itself.
    fn jump(&mut self, log: &mut Log) -> (Step, usize) {
        let mut transfer = match self.transfer.take() {
            Some(transfer) if transfer.must_restart() => {
                self.transfer = Some(log.begin_transfer(None));
                return (Step::DiscardPieces, 0);
            }
            Some(transfer) => transfer,
            None => log.begin_transfer(self.has_producer_state_until(log)),
        };
        let (producer_state, is_last) = transfer.next_piece(log.producer_state());
        let size = producer_state.size();
        if !is_last {
            self.transfer = Some(transfer);
            return (Step::Piece(producer_state), size);
        }
        self.stage = Stage::Streaming;
        self.next = log.committed();
        self.last_sent = (log.committed(), log.start());
        (Step::Jump { at: log.committed(), start: log.start(), producer_state }, size)
    }

    /// Changes will do if the follower has a producer state, and its log could be compared with
    /// ours.
    fn has_producer_state_until(&self, log: &Log) -> Option<Offset> {
        let since = self.last_sent.0;
        (self.is_streaming() && since > log.start()).then_some(since)
    }
}

/// How much of its log a follower may keep. `None` if that would cost it committed records.
fn common_end(log: &Log, follow: &Follow) -> Option<Offset> {
    if follow.needs_snapshot {
        return (follow.committed <= log.end()).then_some(follow.committed);
    }
    let agreed = log.epochs().agreement(log.end(), &Epochs(follow.epochs.clone()), follow.end);
    // What lies before our start can no longer be compared, and no longer matters.
    (agreed >= follow.committed || follow.committed <= log.start())
        .then_some(agreed.max(follow.committed))
}
