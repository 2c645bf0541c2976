//! The replica manager, as in Kafka: keeps this broker's replicas on their disks and in step with
//! their peers. Requests and coordinators reach the logs only through it.
//!
//! It owns the parts below, each with its own state, and carries results from one to the next.
//!
//! # Invariant
//!
//! The broker hosts exactly the replicas that its metadata places on its working disks, each in the
//! role that the metadata gives it, but for those that [wait for their first](assigning). By the end of a step, every touched replica has been settled.

mod agenda;
mod assigning;
mod chores;
mod disk_events;
mod hand_overs;
mod mending;
mod paging;
mod passed_over;
mod producer_memory;
mod reports;
mod scanning;
mod settling;
mod tiering;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use hawser_mirror::calls::Run;
use hawser_model::metadata::Origin;
use hawser_model::{
    ClusterNow, Compaction, Instant, NodeId, Offset, PartitionId, ProducerId, ReplicaId, Timestamp,
};
use hawser_protocol::batch::{Packer, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{DeletionReason, Place, Request};
use hawser_protocol::peer::backfill::{RangeReply, RangeRequest};
use hawser_protocol::peer::pull::{BacklogReport, Feed, Pull};

use crate::backfills::Backfills;
use crate::clock::Every;
use crate::confirmation::Confirmations;
use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::event::ConnectionId;
use crate::fragile_writers::Writer;
use crate::log_start::{StartProposals, proposing_epoch};
use crate::metrics::CommitTimes;
use crate::overload_detector::OverloadDetector;
use crate::replicas::{Hosted, Leading, Replicas, SHARDS};
use crate::stream::{Feeds, Pulls};
use crate::tail_budget::TailBudget;
use crate::tier::Tier;
use crate::view::View;
use crate::waiter::{InDoubt, Outcome, ReplicaTask, Waiter};
use crate::workers::Workers;
use agenda::Agenda;
use hand_overs::HandOvers;
pub use hand_overs::{Turn, WAIT_AFTER_FAULT};
use passed_over::PassedOver;
use reports::Reports;
use settling::Settled;

/// How long a compacted replica waits to hear from the controller that its settings are current.
const WAIT_FOR_SETTINGS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ReplicaManager {
    replicas: Replicas,
    /// The replicas that the metadata neither lists nor is known to have dropped.
    set_aside: BTreeMap<ReplicaId, Box<Hosted>>,
    /// The replicas that wait for a later step to be reconciled with the metadata.
    unreconciled: VecDeque<(PartitionId, ReplicaId)>,
    pub has_more_to_attach: bool,
    hand_overs: HandOvers,
    passed_over: PassedOver,
    disks: Disks,
    feeds: Feeds,
    pulls: Pulls,
    backfills: Backfills,
    mending: Every,
    confirmations: Confirmations,
    start_proposals: StartProposals,
    tier: Tier,
    tails: TailBudget,
    packer: Packer,
    overload_detector: OverloadDetector,
    agenda: Agenda,
    /// Empty except while the replicas are settled.
    settled: [Settled; SHARDS],
    reports: Reports,
    commit_latency: CommitTimes,
    /// The partitions whose bounds or leader have changed, for the fetches that wait on them.
    changed_partitions: Vec<PartitionId>,
    has_assigned_internal_topic: bool,
    internal_topics: BTreeSet<hawser_model::TopicId>,
    /// The leaders that are new, or have a new loss, and may have transactions in doubt.
    unsearched_leaders: Vec<ReplicaId>,
}

/// What requests and coordinators use.
impl ReplicaManager {
    pub fn replicas(&self) -> &Replicas {
        &self.replicas
    }

    pub fn disks(&self) -> &Disks {
        &self.disks
    }

    pub fn count_set_aside(&self) -> usize {
        self.set_aside.len()
    }

    /// Whether a leader can take a batch of this size: its disk must not hang, and must have the space.
    pub fn takes_records(&self, leading: Leading, bytes: usize) -> Result<(), ErrorCode> {
        let disk = self.disks.get(leading.hosted.slot);
        if disk.is_full() || self.disks.blocks_others(disk) || !disk.draw_credit_as_leader(bytes) {
            Err(ErrorCode::KafkaStorageError)
        } else {
            Ok(())
        }
    }

    /// Notes who has had the batch at `base` appended.
    pub fn note_writer(
        &mut self,
        view: &View,
        replica_id: ReplicaId,
        writer: Writer,
        base: Offset,
    ) {
        if let Some(Hosted { fragile_writers, replica, .. }) = self.replicas.edit(replica_id) {
            fragile_writers.note(writer, (replica.log.committed(), base), view.now());
        }
    }

    pub fn has_room_for_producer(&self, view: &View, leading: Leading) -> bool {
        producer_memory::has_room(view, &self.replicas, leading.log)
    }

    /// Appends a batch in memory, and returns its first offset. The replica must be a leader.
    pub fn append(
        &mut self,
        replica_id: ReplicaId,
        mut batch: Submitted,
        now: Timestamp,
    ) -> Offset {
        self.packer.pack(&mut batch.body);
        let (leader, log) = self.replicas.edit_leader(replica_id).expect("only a leader appends");
        leader.append(log, batch, now)
    }

    /// The same for another cluster's batches, which must continue the log.
    pub fn append_copied(&mut self, replica_id: ReplicaId, mut run: Run, now: ClusterNow) {
        let (leader, log) = self.replicas.edit_leader(replica_id).expect("only a leader appends");
        if run.passes_deletion {
            leader.abort_in_hole(log, &mut run.batches, now);
        }
        leader.append_copied(log, run.batches, &run.dating, now)
    }

    /// Waits until the batch that ends at offset `last` is committed, or is in doubt.
    pub fn await_commit(
        &mut self,
        env: &mut Env,
        replica_id: ReplicaId,
        last: Offset,
        timeout: Duration,
        waiter: Waiter,
    ) {
        match self.replicas.edit(replica_id) {
            None => env.out.wake(waiter, Outcome::Committed(Err(InDoubt::Unknown))),
            Some(it) if last < it.replica.log.committed() => {
                env.out.wake(waiter, Outcome::Committed(Ok(())))
            }
            Some(it) => it.waits.add(&it.replica.log, last, env.view.now(), timeout, waiter),
        }
    }

    /// Begins to look a producer up in a page of the replica's archive.
    /// Has the archive read if it may have the producer's last marker. Returns whether it may.
    pub fn want_last_marker(
        &mut self,
        view: &View,
        partition: PartitionId,
        id: ProducerId,
    ) -> bool {
        let leading =
            view.cluster.partition(partition).map(|it| self.replicas.leading(view.config.id, it));
        let Some(Ok(Leading { replica_id, log, .. })) = leading else { return false };
        let page = log.page_with_last_marker(id);
        page.inspect(|&page| self.want_archived(replica_id, page, id)).is_some()
    }

    pub fn want_archived(&mut self, replica_id: ReplicaId, page: u32, id: ProducerId) {
        if let Some(hosted) = self.replicas.edit(replica_id) {
            hosted.replica.log.want_archived(page, id);
        }
    }

    /// See [`Confirmations::request`].
    pub fn confirm_leader(&mut self, env: &mut Env, replica_id: ReplicaId, waiter: Waiter) {
        self.confirmations.request(env, &self.replicas, &mut self.feeds, replica_id, waiter);
    }

    pub fn has_cut_off_leader(&self) -> bool {
        self.replicas.all().filter_map(|it| it.leader()).any(|it| it.is_cut_off())
    }

    pub fn withdraw_reads(&mut self, env: &mut Env, connection: ConnectionId) {
        self.disks.withdraw_reads(env.out, connection);
    }

    /// Reads from the disk, or from the object store if the range starts there. See [`Disks::read`].
    pub fn read(
        &mut self,
        env: &mut Env,
        replica_id: ReplicaId,
        range: Range<Offset>,
        query: Query,
        waiter: Waiter,
    ) {
        match self.replicas.get(replica_id) {
            Some(hosted) if hosted.replica.log.is_remote(range.start) => {
                self.tier.read(env, hosted, range, query, waiter)
            }
            hosted => self.disks.read(env, hosted, range, query, waiter),
        }
    }

    /// See [`StartProposals::propose`].
    pub fn propose_log_start(
        &mut self,
        env: &mut Env,
        replica_id: ReplicaId,
        offset: Offset,
        reason: DeletionReason,
        waiter: Waiter,
    ) {
        let hosted = self.replicas.get(replica_id);
        let epoch = hosted.and_then(|it| {
            let is_disk_full = self.disks.get(it.slot).is_full();
            proposing_epoch(&env.view.cluster, &it.replica, is_disk_full, reason)
        });
        self.start_proposals.propose(env.out, hosted.zip(epoch), offset, reason, waiter);
    }

    pub fn take_changed_partitions(&mut self) -> impl Iterator<Item = PartitionId> {
        self.changed_partitions.drain(..)
    }

    pub fn take_unsearched_leaders(&mut self) -> Vec<ReplicaId> {
        std::mem::take(&mut self.unsearched_leaders)
    }

    /// Whether the leadership of an internal topic's partition may have changed since the last call.
    pub fn take_internal_topic_change(&mut self) -> bool {
        std::mem::take(&mut self.has_assigned_internal_topic)
    }

    pub fn commit_latency(&self) -> &CommitTimes {
        &self.commit_latency
    }
}

/// What the broker's step drives.
impl ReplicaManager {
    pub fn employ(&mut self, workers: Box<dyn Workers>) {
        self.replicas.employ(workers);
    }

    pub fn take_pull(&mut self, env: &mut Env, from: NodeId, pull: Pull) {
        if self.feeds.take_pull(env, &mut self.replicas, from, pull) {
            self.confirmations.recheck();
            self.go_on_with_hand_overs(env, |it| it == from);
        }
    }

    pub fn take_feed(&mut self, env: &Env, from: NodeId, feed: Feed) {
        let before_cut = |disks: &mut Disks, hosted: &Hosted, keep| {
            self.passed_over.before_cut(env.view, disks, hosted, keep)
        };
        self.pulls.take_feed(env, &mut self.replicas, &mut self.disks, from, feed, before_cut);
    }

    pub fn take_backlog_report(&mut self, view: &View, from: NodeId, report: BacklogReport) {
        self.overload_detector.take_report(from, report, view.now());
    }

    pub fn take_range_request(&mut self, view: &View, from: NodeId, request: RangeRequest) {
        self.backfills.take_request(from, request, view.now());
    }

    pub fn take_range_delay(&mut self, view: &View, request: &RangeRequest) {
        self.backfills.take_delay(request, view.now());
    }

    pub fn take_range_reply(&mut self, view: &View, from: NodeId, reply: RangeReply) {
        mending::take_reply(&mut self.replicas, &reply);
        self.backfills.take_reply(&mut self.replicas, &mut self.disks, (from, reply), view);
    }

    pub fn resume(&mut self, env: &mut Env, task: ReplicaTask, outcome: Outcome) {
        use ReplicaTask::*;
        match (task, outcome) {
            (Compact(replica_id), _) => self.replicas.touch(replica_id),
            (ConfirmSettings(replica_id), Outcome::Answered(reply)) => {
                if let Some(hosted) = self.replicas.edit(replica_id) {
                    hosted.compacting.finish_confirming(reply.is_some());
                }
            }
            (task @ ConfirmSettings(_), _) => env.ask(Request::Barrier, WAIT_FOR_SETTINGS, task),
            (RaiseCompactionGoal { replica_id, epoch, before, settings }, outcome) => {
                let before = self.compactable_end(env.view, replica_id, before);
                let Some(hosted) = self.replicas.edit(replica_id) else { return };
                hosted.compacting.confirms_goal_until = Instant::default();
                let topic = env.view.cluster.topic(hosted.replica.partition.topic);
                if matches!(outcome, Outcome::Answered(Some(_)))
                    && hosted.replica.leader().is_some_and(|it| it.epoch() == epoch)
                    && topic.and_then(|it| it.settings.effective_compaction()) == Some(*settings)
                {
                    hosted.replica.log.raise_compaction_goal(before);
                }
            }
            (Scan { replica_id, from, is_for_scan }, outcome) => {
                scanning::resume(env, &mut self.replicas, replica_id, from, is_for_scan, outcome);
            }
            (Lead(id, replica_id), _) => self.take_metadata(env, vec![(id, replica_id)]),
            (ReadPage { replica_id, epoch, number }, outcome) => {
                paging::resume(env, &mut self.replicas, replica_id, (epoch, number), outcome);
            }
            (SetAside(replica_id), outcome) => {
                self.passed_over.resume(env, &mut self.disks, replica_id, outcome)
            }
            (ServeChunk { key }, outcome) => {
                let chunk = if let Outcome::Read(chunk) = outcome { Some(chunk) } else { None };
                self.backfills.finish_read(env, &self.replicas, key, chunk);
            }
            (ConfirmLeaders { through }, outcome) => {
                let has_answered = matches!(outcome, Outcome::Answered(Some(_)));
                self.confirmations.take_answer(through, has_answered);
            }
            (AdvanceLogStarts, _) => self.start_proposals.finish(env.out),
            (Tier(task), outcome) => self.resume_tier(env, task, outcome),
        }
    }

    /// Lets a mirror's copy be compacted up to that offset.
    pub fn allow_compaction(&mut self, replica_id: ReplicaId, limit: Offset) {
        if let Some(hosted) = self.replicas.edit(replica_id) {
            hosted.compacting.source_compacted = limit;
        }
    }

    /// Handles a disk's report that the log is worth compacting up to `before`, under `settings`.
    /// A leader acts on it once the controller has confirmed those settings, which is then after the
    /// records were written. Its followers cannot confirm them, since they may be cut off with it.
    /// A report that cannot be acted on now is dropped, and the disk repeats it.
    fn suggest_compaction(
        &mut self,
        env: &mut Env,
        replica_id: ReplicaId,
        before: Offset,
        settings: Compaction,
    ) {
        let limit = self.replicas.get(replica_id).and_then(|it| compaction_limit(env.view, it));
        let before = limit.map_or(before, |it| it.min(before));
        let (before, now) = (self.compactable_end(env.view, replica_id, before), env.view.now());
        let leading = self.replicas.as_leading(replica_id).filter(|it| {
            it.hosted.compacting.confirms_goal_until <= now
                && it.log.next_compaction_goal(before).is_some()
        });
        if let Some(epoch) = leading.map(|it| it.leader.epoch())
            && let Some(hosted) = self.replicas.edit(replica_id)
        {
            hosted.compacting.confirms_goal_until = now + WAIT_FOR_SETTINGS;
            let settings = settings.into();
            let task = ReplicaTask::RaiseCompactionGoal { replica_id, epoch, before, settings };
            env.ask(Request::Barrier, WAIT_FOR_SETTINGS, task);
        }
    }

    fn compactable_end(&self, view: &View, replica_id: ReplicaId, before: Offset) -> Offset {
        let Some(Leading { log, .. }) = self.replicas.as_leading(replica_id) else { return before };
        self.replicas.decided_end(&view.cluster, replica_id, log.marks().clean..before)
    }

    pub fn report_torn_elsewhere(
        &mut self,
        view: &View,
        report: &mut hawser_protocol::peer::admin::DoubtReport,
    ) {
        self.replicas.report_torn_elsewhere(&view.cluster, report);
    }

    pub fn tick_disks(&mut self, env: &mut Env) {
        let (view, timeout) = (env.view, env.view.config.settings.stall_timeout);
        self.agenda.tick(&mut self.replicas, view);
        self.replicas.seek_unjudged(&view.cluster);
        let peers = || peers(view, &self.feeds, &self.pulls);
        // A broker cannot tell whether its own link is slow or everybody's. Only where its peers can
        // have it marked as slow may it wait for their verdict.
        if view.cluster.marks_slow_disks() {
            for (peer, exchange) in self.feeds.exchanges().chain(self.pulls.exchanges()) {
                let time = exchange.round_trip(view.now()).unwrap_or_default();
                self.overload_detector.take_round_trip(peer, time);
            }
        }
        let is_slow = |it: Place| view.cluster.is_slow(it.broker, it.disk);
        let elapsed = self.overload_detector.advance(peers, is_slow, timeout, view.now());
        self.disks.tick(env, elapsed);
        for (slot, _) in self.disks.working().collect::<Vec<_>>() {
            let disk = self.disks.get_mut(slot);
            if disk.review_backlog(view) | disk.review_credit(view.now()) {
                self.reconcile_disk(env, slot);
            }
        }
    }

    pub fn tick_peers(&mut self, env: &mut Env) {
        let (view, now) = (env.view, env.view.now());
        let report = self.disks.backlog_report(now);
        if self.overload_detector.is_report_due(report, now) {
            for peer in peers(view, &self.feeds, &self.pulls) {
                env.out.send(peer, Message::BacklogReport(report));
            }
        }
        self.feeds.tick(&view.cluster, now);
        self.pulls.tick(&view.cluster, now);
        self.backfills.tick(env);
        self.tier.tick(env, &self.replicas, &self.disks);
        if self.mending.is_due(mending::ASK_EVERY, now) {
            self.reports.offline().for_each(|it| mending::ask(env, &self.replicas, it));
        }
        self.confirmations.recheck();
        self.go_on_with_hand_overs(env, |_| true);
        self.release_held(env);
    }

    /// The other running brokers with which this one shares a partition.
    pub fn peers(&self, view: &View) -> BTreeSet<NodeId> {
        peers(view, &self.feeds, &self.pulls)
    }

    /// See [`OverloadDetector::time`].
    pub fn overload_time(&self) -> Instant {
        self.overload_detector.time()
    }

    /// Returns false if no confirmation had to be looked at.
    pub fn settle_confirmations(&mut self, env: &mut Env) -> bool {
        self.confirmations.settle(env, &self.replicas, &self.feeds)
    }

    pub fn fall_back_on_controller(&mut self, env: &mut Env) {
        self.confirmations.fall_back_on_controller(env);
    }

    pub fn settle_backfills(&mut self, env: &mut Env) {
        self.backfills.settle(env, &mut self.replicas, &mut self.disks);
    }

    pub fn is_settled(&self) -> bool {
        !self.replicas.any_touched()
            && !self.confirmations.needs_recheck()
            && self.tier.is_settled()
    }

    /// Sends what the step has queued: one request to the controller, and one message to each peer.
    pub fn send(&mut self, env: &mut Env) {
        self.start_proposals.send(env);
        self.feeds.send(env, &mut self.replicas);
        self.pulls.send(env);
    }

    /// See [`Disks::follow_metadata`].
    pub fn copy_metadata(&mut self, delta: Option<&Bytes>) {
        self.disks.follow_metadata(delta);
    }

    /// See [`Disks::save_metadata`].
    pub fn save_metadata(&mut self, view: &View, holds_writes: bool) {
        self.disks.save_metadata(&view.cluster, holds_writes);
    }

    /// Has the replicas free what earlier steps have committed beyond the budget, once they are settled.
    pub fn shorten_tails(&mut self, view: &View) {
        self.tails.enforce(&mut self.replicas, view.config.settings.tail_bytes, view.now());
    }

    /// Sends what the step has staged as one write to each disk.
    pub fn submit(&mut self, env: &mut Env) {
        assert!(self.is_settled(), "the disks' writes would lack an unsettled replica's changes");
        self.disks.submit(env);
    }
}

/// For a mirror's copy. A forced promotion may hide the transactions beyond its cut, so they must replace no key yet.
fn compaction_limit(view: &View, hosted: &Hosted) -> Option<Offset> {
    let (id, limit) = (hosted.replica.partition, hosted.compacting.source_compacted);
    let cut = view.cluster.topic(id.topic)?.mirrored()?.cuts.get(id.index as usize);
    let heeds_cut = view.cluster.feature_level() >= Origin::DOUBTS_FROM
        && hosted.replica.log.may_have_had_producers();
    Some(if heeds_cut { limit.min(cut.map_or(Offset::ZERO, |it| it.from)) } else { limit })
}

fn peers(view: &View, feeds: &Feeds, pulls: &Pulls) -> BTreeSet<NodeId> {
    let linked = feeds.followers().chain(pulls.leaders());
    linked.filter(|&node| node != view.config.id && view.cluster.is_up(node)).collect()
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::Position;
    use hawser_storage::{Command, Completion};

    use super::*;
    use crate::env::Shared;
    use crate::event::Effect;
    use crate::fixtures::{
        REPLICA, SECOND, SLOT, batch, fsync, manager, shared, submit, waiter, woken,
    };
    use crate::input::DiskEvent;

    fn with_two_writes() -> (Shared, ReplicaManager, Vec<Effect>) {
        let mut shared = shared();
        let mut manager = manager(&mut shared);
        for number in [1, 2] {
            let last = manager.append(REPLICA, batch(), Timestamp::new(0));
            manager.await_commit(&mut shared.env(), REPLICA, last, SECOND, waiter(number));
        }
        let effects = submit(&mut shared, &mut manager);
        (shared, manager, effects)
    }

    #[test]
    fn the_batches_of_a_step_go_to_the_disk_in_one_write_and_commit_when_it_is_fsynced() {
        let (mut shared, mut manager, effects) = with_two_writes();
        let is_write =
            |it: &&Effect| matches!(it, Effect::Disk { command: Command::Write { .. }, .. });
        assert_eq!(effects.iter().filter(is_write).count(), 1);

        fsync(&mut shared, &mut manager, &effects);
        assert_eq!(woken(&mut shared.out), ["1: Committed(Ok(()))", "2: Committed(Ok(()))"]);
    }

    #[test]
    fn a_small_batch_in_the_log_does_not_keep_its_request_alive() {
        let mut manager = manager(&mut shared());
        let body = batch().body;
        let request = bytes::Bytes::from([&body[..], &[0; 100_000]].concat());
        let sent = Submitted { body: request.slice(..body.len()), ..batch() };
        let offset = manager.append(REPLICA, sent, Timestamp::new(0));

        let (_, log) = manager.replicas.edit_leader(REPLICA).unwrap();
        assert_eq!(log.in_memory(offset..log.end()).unwrap().next().unwrap().body, body);
        assert!(request.is_unique());
    }

    #[test]
    fn after_steps_that_only_wrote_a_write_still_waits_for_the_copy_of_new_metadata() {
        let (mut shared, mut manager, _) = with_two_writes();
        let mut write = |shared: &mut Shared, is_metadata_new: bool| {
            if is_metadata_new {
                shared.view.cluster.reach(Position { term: 1, index: 2 });
                manager.save_metadata(&shared.view, true);
            }
            manager.append(REPLICA, batch(), Timestamp::new(0));
            Vec::from_iter(submit(shared, &mut manager).into_iter().filter_map(|it| match it {
                Effect::Disk { command: Command::Write { ticket, .. }, .. } => Some(ticket.0),
                _ => None,
            }))
        };

        let tickets = [false, false, true, false].map(|it| write(&mut shared, it));
        assert_eq!(tickets, [vec![2], vec![3], vec![], vec![]]);
    }

    #[test]
    fn a_failed_disk_leaves_its_writes_in_doubt_whatever_it_reports_later() {
        let (mut shared, mut manager, effects) = with_two_writes();
        let failure = Completion::Failed { reason: "I/O error".to_owned() };
        manager.take_disk_event(&mut shared.env(), SLOT, DiskEvent::Completed(failure));
        fsync(&mut shared, &mut manager, &effects);
        assert_eq!(
            woken(&mut shared.out),
            ["1: Committed(Err(Unknown))", "2: Committed(Err(Unknown))"]
        );
    }
}
