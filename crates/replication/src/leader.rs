//! A replica that leads its partition, for one epoch.
//!
//! # Invariant
//!
//! A leader only appends, and commits nothing new but by [`commit::limit`]. It needs no lease: one
//! that has been deposed without knowing it cannot commit, because its successor is among the
//! replicas that it waits for.

mod copying;
mod isr;
mod lag;
mod laps;
mod newcomer;
mod subscription;
mod wind_down;

use bytes::Bytes;
use hawser_model::metadata::{OffsetSkip, Partition, Replica, ReplicaState};
use hawser_model::{BrokerEpoch, Instant, LeaderEpoch, Offset, ProducerId, ReplicaId, Timestamp};
use hawser_protocol::batch::Submitted;
use hawser_protocol::peer::control::{Joiner, Proposal};
use hawser_protocol::peer::pull::{Follow, Progress, Step};

use crate::{Log, commit};
use lag::Lag;
use laps::Lap;
pub use laps::{Laps, LateLap, TrialLap};
use newcomer::Newcomer;
pub use subscription::Pending;
use subscription::Subscription;
pub use wind_down::TIMEOUTS_FOR_LAST_COMMIT;
use wind_down::WindDown;

#[derive(Debug)]
pub struct Leader {
    replica_id: ReplicaId,
    /// The partition as the controller last confirmed it.
    confirmed: Partition,
    /// What follows from its replicas' states. Every append and every commit asks for these.
    meets_min_isr: bool,
    ceiling: Option<Offset>,
    /// The log end offset at election, after any offsets that the election skipped. Earlier leaders
    /// may have committed anything up to here.
    epoch_start: Offset,
    peers: Vec<Peer>,
    proposal: Option<Proposal>,
    /// Whether a follower has reported a later leader epoch.
    deposed: bool,
    /// Whether an electable follower is long overdue while an ISR proposal is still unanswered.
    stuck: bool,
    own_lap: Option<Lap>,
    /// The log end offset when the replicas were last timed.
    timed_end: Offset,
    wind_down: WindDown,
}

/// Another replica of the partition, as its leader sees it.
#[derive(Debug)]
pub struct Peer {
    pub replica: Replica,
    subscription: Option<Subscription>,
    lag: Lag,
    lap: Option<Lap>,
    /// Whether the follower is joining the ISR. Commits wait for it, first so that it can catch up
    /// and then until the controller has decided on the proposal.
    joining: bool,
    /// If the follower was removed from the ISR for lagging, the earliest time at which it may
    /// rejoin.
    barred_until: Option<Instant>,
    /// Whether it was removed for lagging, and has neither rejoined nor stopped following since.
    was_late: bool,
    /// `None` unless a move is adding this replica, which is healthy and not yet in the ISR.
    newcomer: Option<Newcomer>,
}

impl Peer {
    pub fn is_electable(&self) -> bool {
        self.replica.state.is_holder() || self.joining
    }

    pub fn is_following(&self) -> bool {
        self.subscription.is_some()
    }

    pub fn progress(&self) -> Option<Progress> {
        self.subscription.as_ref()?.progress
    }

    /// What is waiting to be sent to the follower.
    pub fn pending(&self, log: &Log) -> Option<Pending> {
        self.subscription.as_ref()?.pending(log, self.is_electable())
    }

    /// The least size of the follower's next step, if it is electable and that step is an append.
    pub fn next_append_bytes(&self, log: &Log) -> Option<usize> {
        self.subscription.as_ref().filter(|_| self.is_electable())?.next_append_bytes(log)
    }

    /// The end of the follower's fsynced log. `None` until it has adopted the leader's epoch.
    fn durable(&self) -> Option<Offset> {
        self.progress().filter(|progress| progress.adopted).map(|progress| progress.durable)
    }

    /// If producers are being slowed for this follower, the offset up to which it has been sent
    /// records. One that lacks committed records must first catch up, or jump.
    fn holds_commits_at(&self, log: &Log) -> Option<Offset> {
        self.newcomer.as_ref().filter(|it| it.is_awaited())?;
        self.subscription.as_ref()?.sent().filter(|&sent| sent >= log.committed())
    }

    fn is_in_sync(&self) -> bool {
        self.replica.state == ReplicaState::InSync
    }
}

impl Leader {
    pub fn new(
        replica_id: ReplicaId,
        partition: &Partition,
        log: &mut Log,
        now: Timestamp,
    ) -> Self {
        log.use_rebuilt_producer_state();
        log.rejoin_severed(partition);
        log.adopt(partition.epoch);
        while let Some(span) = partition.skips.last().and_then(|skip| skip.next_span(log.end())) {
            log.append(Submitted::skip(span).place(log.end(), partition.epoch, now));
        }
        log.fold_uncommitted();
        let mut leader = Self {
            replica_id,
            confirmed: partition.clone(),
            meets_min_isr: false,
            ceiling: None,
            epoch_start: log.end(),
            peers: Vec::with_capacity(partition.replicas.len() - 1),
            proposal: None,
            deposed: false,
            stuck: false,
            own_lap: None,
            timed_end: log.end(),
            wind_down: WindDown::default(),
        };
        leader.confirm(partition);
        leader
    }

    /// Applies the partition's latest metadata, which must have this leader's epoch.
    pub fn confirm(&mut self, partition: &Partition) {
        assert_eq!(partition.epoch, self.epoch(), "a leader lasts for one epoch");
        if let Some(settled) = self.proposal.take_if(|open| open.version < partition.version) {
            for peer in &mut self.peers {
                peer.joining &=
                    settled.join.iter().all(|joiner| joiner.replica_id != peer.replica.id);
            }
        }
        self.peers.retain(|peer| partition.replica(peer.replica.id).is_some());
        let is_newly_suspect = |replica: &Replica| {
            replica.state.is_suspect() && self.confirmed.replica(replica.id) != Some(replica)
        };
        let may_shrink =
            partition.version != self.confirmed.version && partition.is_ready_to_shrink();
        if may_shrink || partition.replicas.iter().any(is_newly_suspect) {
            let subscriptions = self.peers.iter_mut().filter_map(|it| it.subscription.as_mut());
            subscriptions.for_each(Subscription::request_progress);
        }
        for &replica in partition.replicas.iter().filter(|replica| replica.id != self.replica_id) {
            match self.peers.iter_mut().find(|peer| peer.replica.id == replica.id) {
                Some(peer) => {
                    peer.was_late &= peer.is_in_sync() || replica.state != ReplicaState::InSync;
                    peer.replica = replica;
                }
                None => self.peers.push(Peer {
                    replica,
                    subscription: None,
                    lag: Lag::default(),
                    lap: None,
                    joining: false,
                    barred_until: None,
                    was_late: false,
                    newcomer: None,
                }),
            }
        }
        self.confirmed.clone_from(partition);
        self.meets_min_isr = partition.meets_min_isr();
        self.ceiling = commit::ceiling(partition, self.epoch_start);
    }

    /// Whether commits wait for a holder that is none in this later metadata.
    pub fn loses_a_holder_in(&self, partition: &Partition) -> bool {
        self.confirmed.holders().any(|old| partition.holders().all(|new| new.id != old.id))
    }

    pub fn epoch(&self) -> LeaderEpoch {
        self.confirmed.epoch
    }

    pub fn peers(&self) -> &[Peer] {
        &self.peers
    }

    /// The ISR change that the controller has not decided on yet.
    pub fn proposal(&self) -> Option<&Proposal> {
        self.proposal.as_ref()
    }

    pub fn meets_min_isr(&self) -> bool {
        self.meets_min_isr
    }

    pub(crate) fn prefetch_standing(&self) {
        crate::prefetch(&self.deposed);
        crate::prefetch(&self.epoch_start);
    }

    pub fn is_deposed(&self) -> bool {
        self.deposed
    }

    /// Whether there is reason to think that the cluster has elected another leader.
    pub fn is_cut_off(&self) -> bool {
        self.deposed || self.stuck
    }

    pub(crate) fn epoch_start(&self) -> Offset {
        self.epoch_start
    }

    /// Whether the high watermark has reached this epoch's start. Until then it may be lower than
    /// one that an earlier leader has shown to a client.
    pub fn knows_high_watermark(&self, log: &Log) -> bool {
        log.committed() >= self.epoch_start
    }

    /// Answers OffsetForLeaderEpoch: the latest epoch that is not after `epoch`, and its end
    /// offset.
    pub fn end_of_epoch(&self, log: &Log, epoch: LeaderEpoch) -> Option<(LeaderEpoch, Offset)> {
        if epoch >= self.epoch() {
            return (epoch == self.epoch()).then(|| (epoch, log.end()));
        }
        let (found, end) = log.epochs().end_of(epoch, log.end());
        Some((found.unwrap_or(epoch), end))
    }

    /// Appends a batch that has passed [`Log::judge`], and returns its base offset.
    pub fn append(&self, log: &mut Log, batch: Submitted, now: Timestamp) -> Offset {
        assert!(log.has_adopted(self.epoch()), "a leader adopts its epoch before it appends");
        let base = log.end();
        log.append(batch.place(base, self.epoch(), now));
        log.fold_uncommitted();
        base
    }

    /// See [`Partition::loss_end`].
    pub fn loss_end(&self) -> Option<Offset> {
        self.confirmed.loss_end()
    }

    /// Whether the producer has a transaction open since before a loss. The lost records may have had
    /// its marker, so the producer's next marker may be that of another transaction. It is in doubt:
    /// nothing more of that producer id may be appended, except for an operator's decision.
    pub fn spans_loss(&self, log: &Log, producer: ProducerId) -> bool {
        self.loss_end().is_some_and(|end| log.open_since(producer).is_some_and(|first| first < end))
    }

    pub fn advance_commit(&self, log: &mut Log) {
        if let Some(limit) = self.commit_limit(log).filter(|_| !log.is_recording_metadata()) {
            let held = self.peers.iter().filter_map(|peer| peer.holds_commits_at(log));
            log.commit_as_leader(held.map(|at| at.max(self.epoch_start)).fold(limit, Offset::min));
        }
        log.trim(self.log_start(log));
        // The object store may have records at offsets that this log has skipped.
        if let Some(tiered) = &self.confirmed.tiered
            && let Some(skip) = self
                .confirmed
                .skips
                .iter()
                .rfind(|it| it.to <= tiered.local_start && it.to <= log.committed())
        {
            log.trim(skip.to);
        }
    }

    /// The earliest offset. It is beyond the log's own start if an election has skipped from before the
    /// log start offset, until that skip is committed. Only skipped offsets lie between the two.
    pub fn log_start(&self, log: &Log) -> Offset {
        let Partition { start, skips, .. } = &self.confirmed;
        let is_skipped = |skip: &OffsetSkip| {
            skip.epoch > start.epoch && skip.from.end <= log.start() && start.offset <= skip.to
        };
        if skips.iter().any(is_skipped) { start.offset.max(log.start()) } else { log.start() }
    }

    /// Whether every electable replica has adopted this leader's epoch and the high watermark is
    /// known. Until then one of them may hold an earlier leader's last writes, and commit them if
    /// it is elected.
    pub fn has_taken_over(&self, log: &Log) -> bool {
        self.commit_limit(log).is_some() && self.knows_high_watermark(log)
    }

    fn commit_limit(&self, log: &Log) -> Option<Offset> {
        self.commit_limit_among(log, Peer::is_electable)
    }

    fn commit_limit_among(&self, log: &Log, is_awaited: fn(&Peer) -> bool) -> Option<Offset> {
        let awaited = self.peers.iter().filter(|peer| is_awaited(peer)).map(Peer::durable);
        let durable = awaited.chain([self.own_durable(log)]);
        commit::limit(self.ceiling, durable)
    }

    /// Updates the compaction targets that followers are sent: how far every replica has been
    /// compacted, and how far all must be, which is at least as far as any has been.
    pub fn update_compaction_targets(&self, log: &mut Log) {
        let marks = log.marks();
        let cleans =
            self.peers.iter().map(|peer| peer.progress().map_or(Offset::ZERO, |it| it.clean));
        let targets = &mut log.compaction.targets;
        targets.horizon = cleans.clone().fold(marks.clean, Offset::min);
        targets.goal = cleans.fold(targets.goal.max(marks.goal), Offset::max);
    }

    fn own_durable(&self, log: &Log) -> Option<Offset> {
        let on_disk = log.on_disk();
        (on_disk.adopted == Some(self.epoch())).then_some(on_disk.end)
    }
}

/// Handles followers' requests and progress reports, and chooses what to send them.
impl Leader {
    /// Starts replicating to a follower. Returns false if the leader's metadata does not list
    /// `replica_id` yet.
    pub fn subscribe(
        &mut self,
        log: &mut Log,
        replica_id: ReplicaId,
        by: BrokerEpoch,
        follow: &Follow,
    ) -> bool {
        assert_eq!(follow.epoch, self.epoch());
        let identity = Joiner { replica_id, broker_epoch: by, disk_session: follow.disk_session };
        let subscription =
            Subscription::new(log, &self.confirmed.skips, self.epoch_start, identity, follow);
        let Some(peer) = self.peer_mut(replica_id) else { return false };
        if subscription.is_accepted() {
            // An earlier leader may have committed more than this replica knows. The follower may
            // need those records, or the producer state as of them, before it can help to commit
            // any others.
            log.commit(log.boundary_before(follow.committed));
        }
        peer.subscription = Some(subscription);
        true
    }

    /// Has a follower that has just subscribed jump over the committed records that it lacks, even if
    /// they are in memory. Its backfill then fetches them.
    pub fn leave_history_to_backfill(&mut self, log: &Log, replica_id: ReplicaId) {
        let learner = self.peer_mut(replica_id).filter(|it| !it.is_electable());
        if let Some(subscription) = learner.and_then(|it| it.subscription.as_mut()) {
            subscription.begin_with_jump(log);
        }
    }

    pub fn unsubscribe(&mut self, replica_id: ReplicaId) {
        if let Some(peer) = self.peer_mut(replica_id) {
            (peer.subscription, peer.was_late) = (None, false);
        }
    }

    pub fn hear_of(&mut self, epoch: LeaderEpoch) {
        self.deposed |= epoch > self.epoch();
    }

    pub fn record_progress(&mut self, replica_id: ReplicaId, progress: Progress) {
        if let Some(subscription) =
            self.peer_mut(replica_id).and_then(|peer| peer.subscription.as_mut())
        {
            subscription.record(progress);
        }
    }

    /// The followers that have something waiting to be sent to them.
    pub fn pending<'a>(&'a self, log: &'a Log) -> impl Iterator<Item = (&'a Peer, Pending)> {
        self.peers.iter().filter_map(|peer| Some((peer, peer.pending(log)?)))
    }

    pub fn pending_for<'a>(
        &'a self,
        log: &'a Log,
        replica_id: ReplicaId,
    ) -> Option<(&'a Peer, Pending)> {
        self.pending(log).find(|(peer, _)| peer.replica.id == replica_id)
    }

    /// The next step to send to a follower, with about `max_bytes` of batches at most, and its size
    /// in bytes.
    pub fn feed(
        &mut self,
        log: &mut Log,
        replica_id: ReplicaId,
        max_bytes: usize,
    ) -> Option<(Step, usize)> {
        let peer = self.peer_mut(replica_id)?;
        let electable = peer.is_electable();
        let fed = peer.subscription.as_mut()?.step(log, electable, max_bytes)?;
        if let (Some(newcomer), (Step::Jump { .. }, _)) = (&mut peer.newcomer, &fed) {
            newcomer.note_jump();
        }
        Some(fed)
    }

    /// A page of the archive that a follower's jump waits for.
    pub fn awaited_page(&self, log: &Log) -> Option<u32> {
        self.peers.iter().find_map(|peer| peer.subscription.as_ref()?.awaited_page(log))
    }

    /// Such a page, or else one that a jump will soon need.
    pub fn page_to_read(&self, log: &Log) -> Option<u32> {
        let mut subscriptions = self.peers.iter().filter_map(|peer| peer.subscription.as_ref());
        self.awaited_page(log).or_else(|| subscriptions.find_map(|it| it.page_to_read(log)))
    }

    pub fn take_page(&mut self, log: &Log, number: u32, body: &Bytes) {
        let subscriptions = self.peers.iter_mut().filter_map(|peer| peer.subscription.as_mut());
        subscriptions.for_each(|it| it.take_page(log, number, body));
    }

    fn peer_mut(&mut self, replica_id: ReplicaId) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.replica.id == replica_id)
    }
}
