//! The pending image as the environment of one partition's rules.

use super::{Election, PendingImage};
use crate::rules::{Environment, Health, Report};
use crate::state_machine::index::place;
use hawser_model::metadata::{DiskState, Replica};
use hawser_model::{LogPosition, NodeId, Offset};
use hawser_protocol::peer::control::Candidate;

/// What the [rules](crate::rules) see of the pending image for one partition.
pub struct View<'a> {
    pub(super) pending: &'a PendingImage,
    pub(super) election: Option<&'a Election>,
}

impl<'a> View<'a> {
    /// The replica's candidate report, if it has made one in its current disk session since the
    /// partition lost its leader.
    pub fn candidate(&self, replica: &Replica) -> Option<&'a Candidate> {
        let (disk_session, candidate) = self.election?.reports.get(&replica.id)?;
        (self.pending.disk_session(replica) == Some(*disk_session)).then_some(candidate)
    }
}

impl Environment for View<'_> {
    fn health(&self, replica: &Replica) -> Health {
        // A disk that has failed, cannot be opened or is not mounted may come back with every record.
        let state = self.pending.cluster.disk_state(replica);
        if matches!(state, Some(DiskState::Failed | DiskState::Replaced)) {
            return Health::Away;
        }
        self.pending.health(place(replica))
    }

    fn report(&self, replica: &Replica) -> Option<Report> {
        let &Candidate {
            position,
            committed,
            complete,
            is_fsynced,
            last_batch,
            commit_bound,
            reaches_commit_bound,
            ref severed,
            ..
        } = self.candidate(replica)?;
        Some(Report {
            position,
            committed,
            complete,
            is_fsynced,
            last_batch,
            commit_bound,
            reaches_commit_bound,
            severed: severed.as_ref().map(|it| it.position),
        })
    }

    /// Logs of one epoch are parts of one leader's, so a complete one that is long enough has the same
    /// batches, unless they have been deleted or compacted.
    fn will_be_mended(&self, replica: &Replica) -> bool {
        let Some(own) = self.candidate(replica) else { return false };
        let Some(tail) = &own.severed else { return false };
        let partition = self.pending.partition(own.partition);
        let topic = self.pending.cluster.topic(own.partition.topic);
        let may_be_compacted = topic.is_some_and(|it| it.ever_compacted);
        let is_reached = |it: &&Replica| {
            self.health(it) == Health::Healthy && self.are_linked(it.node, replica.node)
        };
        let sources = partition.replicas.iter().filter(is_reached);
        let sources = sources.filter_map(|it| self.candidate(it));
        tail.gaps.iter().all(|gap| {
            sources.clone().any(|it| {
                it.complete
                    && it.position.epoch == tail.position.epoch
                    && it.position.end >= gap.end
                    && partition.start.offset <= gap.start
                    && !(may_be_compacted && it.committed.end > gap.start)
            })
        })
    }

    fn has_gone_past(&self, replica: &Replica, batch: LogPosition) -> bool {
        let mut ends = self.candidate(replica).into_iter().flat_map(|it| &it.epoch_ends);
        ends.any(|it| batch.end == Offset::ZERO || (it.epoch == batch.epoch && it.end >= batch.end))
    }

    fn leader_count(&self, replica: &Replica) -> u32 {
        let leaders = self.pending.index.broker(replica.node).leaders;
        if self.pending.is_limited(replica.node) { u32::MAX } else { leaders }
    }

    fn lacks_token_keys(&self, replica: &Replica) -> bool {
        self.pending.lacks_token_keys(replica.node)
    }

    fn is_slow(&self, replica: &Replica) -> bool {
        self.pending.is_slow(place(replica))
    }

    fn may_fail_again(&self, replica: &Replica) -> bool {
        !self.pending.is_trusted(place(replica))
    }

    fn are_linked(&self, one: NodeId, other: NodeId) -> bool {
        self.pending.are_linked(one, other)
    }
}
