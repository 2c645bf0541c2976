//! The broker's state, and the step function that advances it.
//!
//! # Invariant
//!
//! A step has two halves. First it handles the events. Each event only edits state, and *touches*
//! (marks as dirty) the replicas that it affects. Then each touched replica is *settled*: the
//! broker works out what the edits imply for its disk, its followers and its clients. The results
//! leave as one write for each disk and one message for each peer. So the cost of a step is
//! proportional to what changed, and batches grow by themselves as the load does.

use std::collections::VecDeque;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, NodeId, Now};
use hawser_protocol::kafka::Response;
use hawser_protocol::peer::Message;

use crate::backfills::Backfills;
use crate::clock::{Clock, Every};
use crate::confirmation::Confirmations;
use crate::connections::Connections;
use crate::controller_link::ControllerLink;
use crate::coordinators::Coordinators;
use crate::disks::Disks;
use crate::lifecycle::Phase;
use crate::log_start::StartProposals;
use crate::overload_detector::OverloadDetector;
use crate::producer_ids::ProducerIds;
use crate::replicas::Replicas;
use crate::requests::{Fetches, MetadataCache, ResumePoints};
use crate::stream::{Feeds, Pulls};
use crate::tail_budget::TailBudget;
use crate::timers::Timers;
use crate::{Config, Counters, Effect, Event, RequestId};

/// A callback that runs when a wait is over. Each is called exactly once.
pub(crate) type Then<T> = Box<dyn FnOnce(&mut Broker, T) + Send>;

pub struct Broker {
    pub(crate) config: Config,
    pub(crate) phase: Phase,
    pub(crate) clock: Clock,
    pub(crate) timers: Timers,
    pub(crate) cluster: Cluster,
    pub(crate) controller: ControllerLink,
    pub(crate) counters: Counters,

    pub(crate) disks: Disks,
    pub(crate) overload_detector: OverloadDetector,
    pub(crate) replicas: Replicas,
    pub(crate) tails: TailBudget,
    pub(crate) feeds: Feeds,
    pub(crate) pulls: Pulls,
    pub(crate) backfills: Backfills,
    pub(crate) confirmations: Confirmations,
    pub(crate) start_proposals: StartProposals,

    pub(crate) connections: Connections,
    pub(crate) fetches: Fetches,
    pub(crate) metadata_cache: MetadataCache,
    pub(crate) creation_warnings: Every,
    /// The number of partitions in the Metadata responses that wait for a topic to be created.
    pub(crate) awaited_partitions: usize,
    pub(crate) producer_ids: ProducerIds,
    pub(crate) resume_points: ResumePoints,
    pub(crate) coordinators: Coordinators,

    /// Messages between two replicas on this broker, as in a move from one disk to another.
    loopback: VecDeque<Message>,
    pub(crate) effects: Vec<Effect>,
}

impl Broker {
    pub fn new(config: Config, now: Now) -> Self {
        Self {
            phase: Phase::Starting,
            clock: Clock::new(now),
            timers: Timers::default(),
            cluster: Cluster::default(),
            controller: ControllerLink::default(),
            counters: Counters::default(),
            disks: Disks::default(),
            overload_detector: OverloadDetector::default(),
            replicas: Replicas::default(),
            tails: TailBudget::default(),
            feeds: Feeds::default(),
            pulls: Pulls::default(),
            backfills: Backfills::default(),
            confirmations: Confirmations::default(),
            start_proposals: StartProposals::default(),
            connections: Connections::default(),
            fetches: Fetches::new(config.boot),
            metadata_cache: MetadataCache::default(),
            creation_warnings: Every::default(),
            awaited_partitions: 0,
            resume_points: ResumePoints::default(),
            producer_ids: ProducerIds::new(config.producer_id_key),
            coordinators: Coordinators::default(),
            loopback: VecDeque::new(),
            effects: Vec::new(),
            config,
        }
    }

    /// Handles all the events that have arrived, if any, and appends the resulting effects to
    /// `out`. Returns the latest time by which it must be called again.
    pub fn step(
        &mut self,
        now: Now,
        events: impl IntoIterator<Item = Event>,
        out: &mut Vec<Effect>,
    ) -> Instant {
        self.clock.advance(now);
        events.into_iter().for_each(|event| self.handle(event));
        while let Some(due) = self.timers.pop_due(self.clock.now()) {
            due(self, ());
        }
        if self.clock.take_tick() {
            self.tick();
        }
        self.settle();
        self.advance_phase();
        self.settle();
        self.report_to_controller();
        out.append(&mut self.effects);
        self.clock.next_wake(self.timers.next_due())
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Connected { connection, client, user } => {
                self.connections.open(connection, client, user, self.clock.now());
            }
            Event::Request { id, request } => self.serve(id, request),
            Event::Disconnected(connection) => {
                self.connections.close(connection);
                self.close_fetch_sessions(connection);
            }
            Event::Ask { id, rights, request } => self.ask_for_operator(id, &rights, request),
            Event::Message { from, message } => self.receive(from, message),
            Event::PeerDown(node) => self.controller.lose(node),
            Event::Disk { slot, event } => self.hear_from_disk(slot, event),
            Event::Stop => self.begin_to_stop(),
        }
    }

    fn receive(&mut self, from: NodeId, message: Message) {
        match message {
            Message::ToBroker(message) => self.hear_from_controller(from, message),
            Message::Pull(pull) => self.take_pull(from, pull),
            Message::Feed(feed) => self.take_feed(from, feed),
            Message::BacklogReport(backlog_report) => {
                self.take_backlog_report(from, backlog_report)
            }
            Message::RangeRequest(request) => self.take_range_request(from, request),
            Message::RangeReply(reply) => self.take_range_reply(reply),
            Message::Transaction(message) => self.take_transaction_message(from, message),
            Message::ToController(_) | Message::Quorum(_) | Message::StatusQuery(_) => {
                tracing::warn!(%from, "ignoring a message that is meant for a controller");
            }
        }
    }

    fn tick(&mut self) {
        self.tick_replicas();
        self.tick_disks();
        self.report_backlog();
        self.tick_streams();
        self.tick_backfills();
        self.tick_asks();
        self.controller.tick(self.clock.now());
        self.coordinators.tick();
        self.confirmations.recheck();
    }

    /// Works out the consequences of the step's events, and repeats until there are no more.
    fn settle(&mut self) {
        loop {
            self.settle_replicas();
            self.settle_confirmations();
            self.settle_fetches();
            self.settle_backfills();
            self.settle_coordinators();
            if self.replicas.any_touched() || !self.are_confirmations_settled() {
                continue;
            }
            self.send_start_proposals();
            self.send_feeds();
            self.send_pulls();
            if self.loopback.is_empty() {
                break;
            }
            while let Some(message) = self.loopback.pop_front() {
                self.receive(self.config.id, message);
            }
        }
        self.enforce_tail_budget();
        self.submit_to_disks();
    }

    pub(crate) fn send(&mut self, to: NodeId, message: Message) {
        if to == self.config.id && !message.is_for_controller() {
            self.loopback.push_back(message);
        } else {
            self.effects.push(Effect::Send { to, message });
        }
    }

    pub(crate) fn respond(&mut self, id: RequestId, response: impl Into<Response>) {
        self.effects.push(Effect::Respond { id, response: response.into() });
    }
}
