//! The controller state machine: it turns what brokers and operators say into metadata records. It
//! knows nothing of Raft or the network.
//!
//! # Invariant
//!
//! All state that must outlive a controller is in the records and the [notes](crate::notes).
//! Brokers repeat the rest to each new controller: their heartbeats, the sizes of replicas, and the
//! candidates for elections.
//!
//! # Parts
//!
//! Every decision is an edit of the [`PendingImage`]. A part that remembers more than that is a
//! field of [`StateMachine`], and one that does not is a module of functions. No part knows the
//! state machine, so each can be tested with a pending image alone.

mod access;
mod anchors;
mod balance;
mod brokers;
mod busiest;
mod configs;
mod confirmed_times;
mod controllers;
mod disks;
mod drain;
mod features;
mod gaps;
mod held_names;
mod in_doubt;
mod index;
mod leadership;
mod limits;
mod linking;
mod liveness;
mod log_start;
mod mirrors;
mod mover;
mod offline;
mod old_disks;
mod operations;
mod outcome;
pub mod overview;
mod passed_over;
mod pending;
mod placement;
mod producer_ranges;
mod progress;
mod racks;
mod relief;
mod repair;
mod replicas;
mod replication_factor;
mod reporter;
mod resume;
mod slow_disks;
mod spread;
mod status;
#[cfg(test)]
mod tests;
mod tiers;
mod time;
mod topics;
mod traffic;
mod unclean;

use std::time::Duration;

use hawser_model::metadata::ClusterSecret;
use hawser_model::metadata::{Controller, Record};
use hawser_model::{FeatureLevel, Instant, MetadataLogId, NodeId, Now};
use hawser_protocol::peer::admin::{Reply, Request, Status};
use hawser_protocol::peer::control::{AskId, ClockReading, Heartbeat, Registration, TimeReply};
use hawser_protocol::peer::status_query::Busiest;

use self::access::change_access;
use self::balance::Balancer;
pub use self::brokers::Admission;
use self::brokers::Sessions;
use self::disks::Disks;
use self::held_names::HeldNames;
use self::leadership::Shares;
use self::log_start::LogStarts;
use self::operations::Operator;
pub use self::pending::PendingImage;
use self::progress::ReplicaProgress;
use self::repair::Repair;
use self::reporter::EventText;
use self::slow_disks::SlowDisks;
use self::status::StatusSources;
pub use self::time::Clocks;
use crate::heard::{HeardControllers, full_controllers};
use crate::image::{Decisions, MetadataImage};
use crate::notes::Note;
use crate::served;

const LIVENESS_INTERVAL: Duration = Duration::from_millis(50);
const POSITION_INTERVAL: Duration = Duration::from_secs(2);
const REPAIR_INTERVAL: Duration = Duration::from_millis(200);
const LEADERSHIP_INTERVAL: Duration = Duration::from_millis(100);
const BALANCE_INTERVAL: Duration = Duration::from_millis(500);
/// Within this time of a takeover, every running broker has reported the sizes of its replicas and
/// disks.
const REPORTS_WAIT: Duration = Duration::from_millis(1500);

pub struct StateMachine {
    pending: PendingImage,
    sessions: Sessions,
    disks: Disks,
    slow_disks: SlowDisks,
    shares: Shares,
    held_names: HeldNames,
    log_starts: LogStarts,
    progress: ReplicaProgress,
    repair: Repair,
    balancer: Balancer,
    clocks: Clocks,
    liveness_check: PeriodicTask,
    position_noting: PeriodicTask,
    repair_pass: PeriodicTask,
    leadership_pass: PeriodicTask,
    balance_pass: PeriodicTask,
    offered_secret: Option<ClusterSecret>,
}

/// A task that runs at a fixed interval.
struct PeriodicTask {
    interval: Duration,
    due: Instant,
}

impl StateMachine {
    /// `metadata_log_id` is used if the log is new.
    pub fn new(
        id: NodeId,
        mut pending: PendingImage,
        clocks: Clocks,
        image: &MetadataImage,
        metadata_log_id: MetadataLogId,
    ) -> Self {
        pending.take_over(image);
        *pending.confirmed_times_mut() = clocks.inherited_confirmations();
        let now = pending.now();
        if image.cluster.metadata_log_id().is_none() {
            pending.record(Record::Genesis(metadata_log_id));
            pending.record(Record::FeatureLevel(FeatureLevel::NEWEST));
        }
        if image.cluster.earlier_ranges().is_none() {
            pending.record(Record::NewFingerprints);
        }
        let log_starts = LogStarts::inheriting(
            &mut pending,
            image.cluster.position.index,
            image.follows_restart,
        );
        if image.follows_restart {
            disks::note_restart(&mut pending);
        }
        configs::record_founding_defaults(&mut pending);
        pending.refresh_racks(placement::usable_brokers(&pending));
        if image.resumed().is_some_and(|resumed| resumed.index + 1 == image.applied.index) {
            pending.log_event(EventText::metadata_salvaged());
        }
        pending.log_event(EventText::controller_took_over(id, image.applied.term));
        Self {
            sessions: Sessions::new(&pending),
            disks: Disks::default(),
            slow_disks: SlowDisks::default(),
            shares: Shares::default(),
            held_names: HeldNames::inheriting(&image.cluster),
            log_starts,
            progress: ReplicaProgress::default(),
            repair: Repair::default(),
            balancer: Balancer::new(now),
            clocks,
            liveness_check: PeriodicTask { interval: LIVENESS_INTERVAL, due: now },
            position_noting: PeriodicTask { interval: POSITION_INTERVAL, due: now },
            repair_pass: PeriodicTask { interval: REPAIR_INTERVAL, due: now + REPORTS_WAIT },
            leadership_pass: PeriodicTask { interval: LEADERSHIP_INTERVAL, due: now },
            balance_pass: PeriodicTask { interval: BALANCE_INTERVAL, due: now + REPORTS_WAIT },
            offered_secret: None,
            pending,
        }
    }

    /// Gives a random secret, to be recorded as soon as the cluster may have one and has none.
    pub fn offer_secret(&mut self, secret: ClusterSecret) {
        self.offered_secret = Some(secret).filter(|_| self.pending.cluster().secret().is_none());
    }

    /// Begins a step. Unlike every other time here, `now` includes the controller's pauses.
    pub fn read_clocks(&mut self, now: Now) {
        self.clocks.read_clocks(&mut self.pending, now);
    }

    pub fn tell_time(
        &mut self,
        committed: &MetadataImage,
        broker: NodeId,
        reading: ClockReading,
    ) -> Option<TimeReply> {
        self.clocks.tell_time(&self.pending, committed.notes.steady_time(), broker, reading)
    }

    pub fn note_time(&mut self, committed: &MetadataImage) {
        self.clocks.note_time(&mut self.pending, committed.notes.steady_time());
    }

    pub fn register(&mut self, now: Instant, id: NodeId, registration: &Registration) -> Admission {
        self.pending.advance(now);
        self.sessions.register(&mut self.pending, id, registration)
    }

    pub fn heartbeat(&mut self, now: Instant, id: NodeId, heartbeat: &Heartbeat) {
        let pending = &mut self.pending;
        pending.advance(now);
        if !self.sessions.hear(pending, id, heartbeat) {
            return;
        }
        self.progress.transactions.take(id, heartbeat);
        in_doubt::add_torn_elsewhere(pending, &heartbeat.transactions);
        self.progress.uploads.insert(id, heartbeat.upload_lag.clone());
        self.progress.tunnels.insert(id, heartbeat.tunnels.clone());
        self.progress.dead_letter_obstacles.insert(id, heartbeat.dead_letter_obstacle.clone());
        self.progress.take_reports(pending, id, &heartbeat.replicas);
        self.balancer.meters.take_reports(pending.cluster(), &heartbeat.replicas);
        self.slow_disks.hear(id, &heartbeat.debts);
        self.shares.hear(id, heartbeat.writes_held_for, now);
        if !self.sessions.was_sent_since_takeover(heartbeat) {
            return;
        }
        // This broker has seen our term, and so takes no time from an earlier controller.
        if let Some(time) = heartbeat.clock.confirmed {
            pending.confirm_time(id, time);
        }
        pending.set_lacks_token_keys(id, heartbeat.lacks_token_keys);
        self.disks.follow(pending, id, heartbeat);
        self.sessions.follow_state(pending, id, heartbeat.stopping);
        // For a range that a salvage or a migration brought.
        producer_ranges::renew_if_due(pending, id);
        pending.set_unreachable(id, &heartbeat.unreachable);
        heartbeat.proposals.iter().for_each(|it| replicas::consider_proposal(pending, id, it));
        old_disks::discredit_old_disks(pending, id, &heartbeat.candidates);
        heartbeat.candidates.iter().for_each(|it| replicas::consider_candidate(pending, id, it));
        passed_over::hear(pending, &self.progress, heartbeat);
    }

    pub fn peer_down(&mut self, now: Instant, id: NodeId) {
        self.pending.advance(now);
        self.sessions.peer_down(&mut self.pending, id);
    }

    /// Runs the periodic tasks that are due, and returns all that was decided since the last call.
    /// The failover of idle partitions goes on only if `takes_idle`.
    pub fn finish_step(&mut self, Now { instant: now, wall }: Now, takes_idle: bool) -> Decisions {
        let pending = &mut self.pending;
        pending.advance(now);
        if let Some(secret) = self.offered_secret.take() {
            pending.record(Record::Secret(secret));
        }
        if self.liveness_check.is_due(now) {
            self.sessions.fence_timed_out_brokers(pending);
        }
        pending.work_off_backlog(takes_idle);
        if self.position_noting.is_due(now) {
            self.disks.note_positions(pending);
            self.progress.forget_dropped_replicas(pending);
        }
        if self.repair_pass.is_due(now) {
            pending.refresh_racks(placement::usable_brokers(pending));
            let meters = &self.balancer.meters;
            self.slow_disks.run(pending, &mut self.shares, meters, &self.repair.laggards);
            self.shares.run(pending, meters);
            self.repair.run(pending, &self.progress);
        }
        if self.leadership_pass.is_due(now) {
            leadership::elect_preferred_leaders(pending);
        }
        self.balancer.meters.advance(now);
        if self.balance_pass.is_due(now) {
            self.balancer.run(pending, &self.progress);
        }
        if !pending.has_backlog() {
            self.balancer.plan_a_slice(pending);
        }
        pending.take_decisions(wall)
    }

    /// Whether the next step has work to do, even if nothing happens before it.
    pub fn has_slice_due(&self, takes_idle: bool) -> bool {
        self.pending.has_slice_due(takes_idle)
            || self.balancer.is_planning() && !self.pending.has_backlog()
    }

    pub fn busiest(&self, topic: Option<&str>) -> Busiest {
        busiest::busiest(&self.pending, &self.balancer.meters, topic)
    }

    pub fn held_names(&mut self) -> &mut HeldNames {
        &mut self.held_names
    }

    /// Whether the request would be refused now, and not once a deletion is in force.
    pub fn is_early(&self, request: &Request) -> bool {
        let cluster = self.pending.cluster();
        let is_held = |name| {
            cluster.topic_named(name).is_none() && self.held_names.check(cluster, name).is_err()
        };
        matches!(request, Request::CreateTopics { topics, .. }
            if topics.iter().any(|it| is_held(&it.name)))
    }

    /// Serves an admin request that is not a repeat, and notes that it has.
    pub fn ask(
        &mut self,
        now: Instant,
        id: AskId,
        request: Request,
        heard: &HeardControllers,
    ) -> Reply {
        self.pending.advance(now);
        self.pending.full_controllers = full_controllers(heard);
        let must_remember = !request.is_harmless_to_repeat();
        let reply = self.serve(request, heard);
        if must_remember {
            let kept = served::to_keep(&reply, self.pending.cluster().feature_level());
            self.pending.note(Note::Answered(id, kept));
        }
        reply
    }

    fn serve(&mut self, request: Request, heard: &HeardControllers) -> Reply {
        let Self {
            pending, sessions, progress, disks, held_names, clocks, balancer, repair, ..
        } = self;
        match request {
            Request::Barrier
            | Request::DescribeController
            | Request::Recover(_)
            | Request::TransactionsInDoubt(_) => Reply::Done,
            Request::CreateTopics { topics, validate_only } => {
                Reply::Created(topics::create_topics(pending, held_names, &topics, validate_only))
            }
            Request::DeleteTopics(ids) => {
                let delete = |id| topics::delete_topic(pending, held_names, id);
                Reply::Each(ids.into_iter().map(delete).collect())
            }
            Request::CreatePartitions { topics, validate_only } => {
                Reply::Each(topics::grow_topics(pending, &topics, validate_only))
            }
            Request::AlterTopics { topics, validate_only } => {
                Reply::Each(topics::alter_topics(pending, &topics, validate_only))
            }
            Request::AlterSettings { changes, validate_only } => {
                Reply::Plans(configs::alter_all(pending, &changes, validate_only))
            }
            Request::AdvanceLogStarts(proposals) => {
                proposals.into_iter().for_each(|it| self.log_starts.propose(pending, it));
                Reply::Done
            }
            Request::Tier(changes) => {
                changes.into_iter().for_each(|it| tiers::change(pending, it));
                Reply::Done
            }
            Request::Operate { operations, dry_run } => {
                let mut operator = Operator {
                    sessions,
                    progress,
                    repair,
                    disks,
                    clocks,
                    balancer,
                    heard,
                    dry_run,
                };
                Reply::Plans(operator.operate(pending, &operations))
            }
            Request::ChangeAccess(lists) => {
                Reply::Each(lists.into_iter().map(|it| change_access(pending, it)).collect())
            }
            Request::Mirror(name, change) => {
                Reply::Each(mirrors::change(pending, held_names, &name, change))
            }
            Request::Status => Reply::Status(Box::new(self.status(heard))),
            Request::SetQuotas(lists) => Reply::Each(
                lists.into_iter().map(|it| limits::record_quotas(pending, it)).collect(),
            ),
        }
    }

    /// How many records have been decided in this step.
    pub fn pending_records(&self) -> usize {
        self.pending.unproposed().len()
    }

    pub fn has_lost_most_brokers(&self, now: Instant) -> bool {
        self.sessions.has_lost_most_brokers(now, self.pending.cluster())
    }

    /// Whether a broker is out of touch, and one of its partitions takes no writes.
    pub fn is_missed(&self, now: Instant, broker: NodeId) -> bool {
        self.sessions.is_out_of_touch(now, broker)
            && self.pending.index().broker(broker).under_min_isr > 0
    }

    /// The controllers, as they will be once all that was decided is committed.
    pub fn controllers(&self) -> &[Controller] {
        self.pending.cluster().controllers()
    }

    pub fn record_controllers(&mut self, controllers: Vec<Controller>) {
        controllers::record_controllers(&mut self.pending, controllers);
    }

    /// The registrations of these newcomers have counted.
    pub fn count_newcomers(&mut self, newcomers: &[NodeId]) {
        if !newcomers.is_empty() && newcomers == self.pending.cluster().newcomers() {
            self.pending.record(Record::NewcomersCounted);
        }
    }

    /// See [`LogStarts::carry_out`].
    pub fn carry_out_log_starts(&mut self, next_index: u64, stored: impl FnOnce() -> u64) {
        self.log_starts.carry_out(&mut self.pending, next_index, stored);
    }

    pub fn finish_controller_change(&mut self) {
        controllers::finish_controller_change(&mut self.pending);
    }

    pub fn status(&self, heard: &HeardControllers) -> Status {
        let Self { pending, progress, repair, disks, slow_disks, .. } = self;
        let features = features::feature_status(pending.cluster(), heard);
        let status = StatusSources { pending, progress, repair, disks, slow_disks }
            .status(self.clocks.status(), features);
        Status { other_topic_defaults: configs::differing(pending.cluster(), heard), ..status }
    }

    /// The metadata as it will be once all that was decided is committed. Nothing in it may be told
    /// to a broker until then.
    pub fn pending(&self) -> &PendingImage {
        &self.pending
    }
}

impl PeriodicTask {
    fn is_due(&mut self, now: Instant) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.due = now + self.interval;
        }
        is_due
    }
}
