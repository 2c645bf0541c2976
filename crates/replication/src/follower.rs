//! A replica that follows its partition's leader.
//!
//! # Invariant
//!
//! Once the leader has accepted the follower, its log is a prefix of the leader's, apart from gaps.
//! Until then it reports no progress and does not advance its high watermark, because its log may
//! end in records that the leader never had.

use hawser_model::{LeaderEpoch, NodeId, Nonce, Offset, PartitionId};
use hawser_protocol::peer::pull::{Follow, Progress, Step};

use crate::Log;
use crate::producer_state::Incoming;

#[derive(Debug)]
pub struct Follower {
    pub epoch: LeaderEpoch,
    pub leader: NodeId,
    pub has_free_space: bool,
    state: State,
    reported: Option<Progress>,
    /// The pieces of producer state received so far for an unfinished jump.
    incoming: Option<Box<Incoming>>,
}

#[derive(Debug)]
enum State {
    Asking,
    Accepted {
        epoch_start: Offset,
    },
    /// The follower cannot apply what the leader sent, as when that would truncate committed
    /// records. It keeps its log and waits for an operator.
    InConflict,
}

impl Follower {
    pub fn new(epoch: LeaderEpoch, leader: NodeId, has_free_space: bool) -> Self {
        Self { epoch, leader, has_free_space, state: State::Asking, reported: None, incoming: None }
    }

    pub fn is_accepted(&self) -> bool {
        matches!(self.state, State::Accepted { .. })
    }

    pub fn is_in_conflict(&self) -> bool {
        matches!(self.state, State::InConflict)
    }

    /// Builds a new request to follow the leader. From now on, only steps that answer this request
    /// may be given to [`Self::take`].
    pub fn ask(&mut self, log: &Log, partition: PartitionId, disk_session: Nonce) -> Follow {
        self.state = State::Asking;
        self.reported = None;
        self.incoming = None;
        let runs = &log.epochs().0;
        let committed_runs = runs.partition_point(|&(_, first)| first < log.committed());
        Follow {
            partition,
            epoch: self.epoch,
            disk_session,
            committed: log.committed(),
            end: log.end(),
            epochs: runs[committed_runs.saturating_sub(1)..].to_vec(),
            needs_snapshot: log.producer_state_is_lost(),
            has_missing_page: log.has_missing_page(),
            has_free_space: self.has_free_space,
        }
    }

    pub fn take(&mut self, log: &mut Log, step: Step) {
        match (step, &self.state) {
            (Step::Accept { keep, epoch_start }, State::Asking) if keep >= log.committed() => {
                log.drop_severed();
                log.truncate(keep);
                log.discard_pieces();
                self.state = State::Accepted { epoch_start };
            }
            (Step::Piece(piece), State::Accepted { .. }) => {
                if log.take_piece(piece, self.incoming.get_or_insert_default()).is_none() {
                    self.state = State::InConflict;
                }
            }
            (Step::Page { number, body }, State::Accepted { .. }) => {
                log.take_leaders_page(number, body, self.incoming.get_or_insert_default());
            }
            (Step::DiscardPieces, State::Accepted { .. }) => {
                let pages = self.incoming.take().unwrap_or_default().pages;
                self.incoming = Some(Box::new(Incoming { pages, ..Incoming::default() }));
                log.discard_pieces();
            }
            (Step::Jump { at, start, producer_state }, State::Accepted { .. }) => {
                if !log.jump(at, start, producer_state, *self.incoming.take().unwrap_or_default()) {
                    self.state = State::InConflict;
                }
            }
            (Step::Append { batches, committed, start }, State::Accepted { .. }) => {
                log.append_all(batches);
                log.commit(committed);
                log.trim(start);
            }
            (Step::Compact(targets), State::Accepted { .. }) => log.compaction.targets = targets,
            (Step::RequestProgress, State::Accepted { .. }) => self.reported = None,
            _ => self.state = State::InConflict,
        }
        if let State::Accepted { epoch_start } = self.state
            && log.end() >= epoch_start
        {
            log.adopt(self.epoch);
        }
    }

    /// The follower's progress, if it has changed since it was last reported to the leader.
    pub fn unreported_progress(&mut self, log: &Log) -> Option<Progress> {
        let State::Accepted { epoch_start } = self.state else { return None };
        let on_disk = log.on_disk();
        let progress = Progress {
            durable: on_disk.end,
            adopted: on_disk.adopted == Some(self.epoch) && on_disk.end >= epoch_start,
            complete: log.is_complete() && !log.has_missing_page(),
            clean: log.marks().clean,
        };
        (self.reported.replace(progress) != Some(progress)).then_some(progress)
    }
}
