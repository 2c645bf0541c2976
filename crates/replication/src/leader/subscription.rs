//! Tracks what a leader has sent to one follower, and chooses what to send next.
//!
//! # Invariant
//!
//! The steps, applied in order, keep the follower's log a prefix of the leader's. They come from
//! memory alone: a follower that needs older records jumps to the high watermark and backfills the
//! gap. So it never chases a log that grows faster than it can be copied, and following never reads
//! the leader's disk.
//!
//! A follower whose disk is full is sent only records from earlier epochs that the leader cannot
//! commit without it. It is still sent the log start offset, so that it can free space.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_model::Offset;
use hawser_model::metadata::OffsetSkip;
use hawser_protocol::batch::{Batch, Batches, fitting};
use hawser_protocol::peer::control::Joiner;
use hawser_protocol::peer::pull::{CompactionTargets, Follow, Progress, Step};

use crate::Log;
use crate::producer_state::{Epochs, Transfer};

/// The most that a learner (a follower that commits do not wait for) is sent beyond what it has
/// fsynced. Other followers need no such limit, since their backlog is at most the leader's
/// uncommitted batches.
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
    /// The high watermark and log start offset that the follower was last sent.
    last_sent: (Offset, Offset),
    last_sent_targets: CompactionTargets,
    /// The end offset and size in bytes of each step that a learner has not fsynced yet.
    unsynced: VecDeque<(Offset, usize)>,
    unsynced_bytes: usize,
    /// The transfer of producer state for a jump whose last piece has not been sent yet.
    transfer: Option<Box<Transfer>>,
    /// How many pages the archive had at the follower's last jump. It has been sent them all.
    pages_sent: u32,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Accepting { needs_snapshot: bool },
    NeedsSnapshot,
    Streaming,
    Refusing,
    Refused,
}

/// The state of a request for the follower's progress. An idle follower sends nothing, so the
/// leader must ask in order to tell it from a dead one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProgressRequest {
    Due,
    Sent,
    Answered,
}

/// What is waiting to be sent to a follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pending {
    /// Records or a control step, to be sent at once.
    Records,
    /// A jump, which takes a while if there are many producers. No commit is waiting for it.
    Jump,
    /// Only a new high watermark, log start offset or compaction target, which can wait a moment.
    Bounds,
}

impl Subscription {
    pub fn new(
        log: &Log,
        skips: &[OffsetSkip],
        epoch_start: Offset,
        identity: Joiner,
        follow: &Follow,
    ) -> Self {
        let keep = common_end(log, skips, follow);
        let stage = match keep {
            None => Stage::Refusing,
            Some(keep) => {
                // Its deleted records may be others than the leader's, and end amid one of our batches.
                let may_differ = agreement(log, follow) < keep;
                let needs_snapshot = follow.needs_snapshot || follow.has_missing_page || may_differ;
                Stage::Accepting { needs_snapshot: needs_snapshot && follow.has_free_space }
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
            pages_sent: 0,
        }
    }

    pub fn begin_with_jump(&mut self, log: &Log) {
        if let Stage::Accepting { needs_snapshot } = &mut self.stage {
            *needs_snapshot |= self.has_free_space && self.next < log.committed();
        }
    }

    pub fn is_accepted(&self) -> bool {
        !matches!(self.stage, Stage::Refusing | Stage::Refused)
    }

    pub fn request_progress(&mut self) {
        self.progress_request = ProgressRequest::Due;
    }

    /// Whether the follower has reported its progress since it was last asked to.
    pub fn has_answered(&self) -> bool {
        self.progress_request == ProgressRequest::Answered
    }

    /// The end of what the follower has or has been sent, unless it needs a snapshot or was refused.
    pub fn sent(&self) -> Option<Offset> {
        matches!(self.stage, Stage::Streaming | Stage::Accepting { needs_snapshot: false })
            .then_some(self.next)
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
        let jump = Some(if electable { Pending::Records } else { Pending::Jump })
            .filter(|_| self.awaited_page(log).is_none());
        match self.stage {
            Stage::Accepting { .. } | Stage::Refusing => Some(Pending::Records),
            Stage::NeedsSnapshot => jump.filter(|_| log.committed() >= self.next),
            Stage::Refused => None,
            Stage::Streaming if self.progress_request == ProgressRequest::Due => {
                Some(Pending::Records)
            }
            Stage::Streaming if self.next < self.goal(log, electable) => {
                let pending =
                    if log.is_in_memory(self.next) { Some(Pending::Records) } else { jump };
                pending.filter(|_| electable || self.unsynced_bytes < LEARNER_WINDOW_BYTES)
            }
            // The former leader's producers are waiting to hear of this commit.
            Stage::Streaming
                if self.last_sent.0 < self.epoch_start
                    && self.epoch_start <= log.committed().min(self.next) =>
            {
                Some(Pending::Records)
            }
            Stage::Streaming => {
                let has_moved = self.last_sent.0 < log.committed().min(self.next)
                    || self.last_sent.1 < log.start();
                (has_moved || self.last_sent_targets != log.compaction.targets)
                    .then_some(Pending::Bounds)
            }
        }
    }

    /// The page of the archive that the follower's jump waits for.
    pub fn awaited_page(&self, log: &Log) -> Option<u32> {
        self.transfer.as_ref()?.awaited_page(log.producer_state())
    }

    pub fn page_to_read(&self, log: &Log) -> Option<u32> {
        self.transfer.as_ref()?.page_to_read(log.producer_state())
    }

    pub fn take_page(&mut self, log: &Log, number: u32, body: &Bytes) {
        if let Some(transfer) = &mut self.transfer {
            transfer.take_page(log.producer_state(), number, body);
        }
    }

    /// The offset up to which the follower should be sent records.
    fn goal(&self, log: &Log, electable: bool) -> Offset {
        match self.has_free_space {
            true => log.end(),
            false if electable && self.next >= log.committed() => self.next.max(self.epoch_start),
            false => self.next,
        }
    }

    /// For an electable follower: the size of the first batch, if the next step is an append.
    pub fn next_append_bytes(&self, log: &Log) -> Option<usize> {
        let is_append = self.is_streaming()
            && self.progress_request != ProgressRequest::Due
            && self.last_sent_targets == log.compaction.targets;
        let mut unsent = log.in_memory(self.next..self.goal(log, true)).filter(|_| is_append)?;
        Some(unsent.next().map_or(0, Batch::size))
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
            (Stage::Streaming, _) if unsent.is_empty() => self.append(log, Batches::new()),
            (Stage::Streaming, true) => {
                let batches = fitting(log.in_memory(unsent)?, max_bytes).cloned().collect();
                self.append(log, batches)
            }
            (Stage::Streaming, false) | (Stage::NeedsSnapshot, _) => self.jump(log)?,
        };
        // Progress reports do not cover pieces of producer state, so a piece would never leave the
        // window.
        if !electable && size > 0 && !matches!(step, Step::Piece(_) | Step::Page { .. }) {
            self.unsynced.push_back((self.next, size));
            self.unsynced_bytes += size;
        }
        Some((step, size))
    }

    fn append(&mut self, log: &Log, batches: Batches) -> (Step, usize) {
        self.next = batches.last().map_or(self.next, |last| last.header.end());
        self.last_sent = (log.committed().min(self.next), log.start());
        let size = batches.iter().map(Batch::size).sum();
        (Step::Append { batches, committed: self.last_sent.0, start: log.start() }, size)
    }

    /// The next piece of the producer state. The last piece is sent as the jump itself. `None` if a
    /// page must be read first.
    fn jump(&mut self, log: &mut Log) -> Option<(Step, usize)> {
        let mut transfer = match self.transfer.take() {
            Some(transfer) if transfer.must_restart() => {
                self.transfer = Some(log.begin_transfer(None).after(*transfer).into());
                return Some((Step::DiscardPieces, 0));
            }
            Some(transfer) => transfer,
            None => log.begin_transfer(self.has_producer_state_until(log)).into(),
        };
        let page = transfer.next_page();
        if page.is_some() || transfer.awaited_page(log.producer_state()).is_some() {
            self.transfer = Some(transfer);
            let size = page.as_ref()?.1.len();
            return page.map(|(number, body)| (Step::Page { number, body }, size));
        }
        let (producer_state, is_last) = transfer.next_piece(log.producer_state());
        let size = producer_state.size();
        if !is_last {
            self.transfer = Some(transfer);
            return Some((Step::Piece(producer_state), size));
        }
        self.stage = Stage::Streaming;
        self.pages_sent = log.producer_state().archive.pages();
        self.next = log.committed();
        self.last_sent = (log.committed(), log.start());
        Some((Step::Jump { at: log.committed(), start: log.start(), producer_state }, size))
    }

    /// The offset from which changes to the producer state suffice. `None` if the follower has lost
    /// its producer state, its log ends too early to be compared with the leader's, or it may lack
    /// one of the leader's pages. The entry of a producer that has come back is complete only with
    /// its page, and would replace that of a follower which never archived it.
    fn has_producer_state_until(&self, log: &Log) -> Option<Offset> {
        let since = self.last_sent.0;
        let has_pages = self.pages_sent == log.producer_state().archive.pages();
        (self.is_streaming() && has_pages && since > log.start()).then_some(since)
    }
}

/// The offset to which a follower must truncate. `None` if that would drop committed records.
fn common_end(log: &Log, skips: &[OffsetSkip], follow: &Follow) -> Option<Offset> {
    if follow.needs_snapshot {
        // It has no epochs to compare. But a commit amid skipped offsets is of other records.
        let is_skipped = |skip: &OffsetSkip| skip.lies_amid(follow.committed);
        let agrees = follow.committed <= log.start() || !skips.iter().any(is_skipped);
        return (agrees && follow.committed <= log.end()).then_some(follow.committed);
    }
    let agreed = agreement(log, follow);
    // Records before the leader's log start offset cannot be compared, and no longer matter.
    (agreed >= follow.committed || follow.committed <= log.start())
        .then_some(agreed.max(follow.committed))
}

/// The offset before which the follower's log is known to be the leader's.
fn agreement(log: &Log, follow: &Follow) -> Offset {
    log.epochs().agreement(log.end(), &Epochs(follow.epochs.clone()), follow.end)
}
