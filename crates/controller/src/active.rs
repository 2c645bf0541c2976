//! What only the active controller does: it talks with brokers, and proposes the decisions of the
//! controller state machine to the quorum.
//!
//! # Invariant
//!
//! The state machine runs ahead of the committed log, but nothing that it knows leaves this module
//! until it is committed. The one exception is the overview, which is only for display. When the
//! Raft term ends, all of this state is discarded.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::dynamic::Dynamic;
use hawser_model::metadata::{ClusterSecret, Controller, Record};
use hawser_model::{Instant, MetadataLogId, NodeId, Nonce, Now, TopicId};
use hawser_protocol::peer::admin::{ActiveController, Reply, Request, Status};
use hawser_protocol::peer::control::{AskId, FromBroker, FromController, Heartbeat};
use hawser_protocol::peer::control::{ClockReading, Registration, TimeReply, WitnessReport};
use hawser_protocol::peer::status_query::{
    Busiest, Overview, PartitionView, TopicSearch, TopicSummary,
};

use crate::addresses::Addresses;
use crate::counting::{Counting, Storing, can_count, can_store, last_structural, must_count};
use crate::creation_queue::{Ask, CreationQueue};
use crate::heard::full_controllers;
use crate::image::MetadataImage;
use crate::leases::Leases;
use crate::log_start_batch::LogStartBatch;
use crate::overtaking::Overtaking;
use crate::pacing::Pacing;
use crate::publisher::Publisher;
use crate::quorum::{Complaint, Quorum};
use crate::refusals::Refusals;
use crate::state_machine::{Admission, Clocks, PendingImage, StateMachine, overview};
use crate::{Effect, waits};

/// For this long after a takeover, the controller ignores standbys' reports that brokers cannot
/// reach it, because brokers go on calling the standbys for a moment.
const TAKEOVER_GRACE: Duration = Duration::from_secs(2);
/// An answer that has not come to count in this time is dropped. A broker that still waits asks again.
const UNCOUNTED_KEPT_FOR: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct Active {
    id: NodeId,
    pub term: u64,
    since: Instant,
    state_machine: StateMachine,
    publisher: Publisher,
    pacing: Pacing,
    overtaking: Overtaking,
    creation_queue: CreationQueue,
    log_starts: LogStartBatch,
    /// Registrations that were accepted but are not committed yet, so their brokers have not been
    /// told.
    uncommitted_registrations: BTreeMap<NodeId, Nonce>,
    /// The answers of this step, whose decisions have not been proposed yet.
    decided: Vec<Answer>,
    held: VecDeque<Held>,
    leases: Leases,
    counting: Counting,
    /// Committed answers, each with the index that must be stored first, and since when it waits.
    uncounted: BTreeMap<AskId, (u64, Instant, Answer)>,
    pub refusals: Refusals,
    pub addresses: Addresses,
    /// The nodes that this one reaches only through a third.
    pub tunnels: Vec<NodeId>,
    next_warning: Instant,
}

struct Answer {
    to: NodeId,
    id: AskId,
    reply: Reply,
    may_revoke: bool,
    storing: Storing,
}

/// Answers that wait for their decisions to commit, and for a majority to confirm that this
/// controller is still the leader.
struct Held {
    index: u64,
    confirmation: u64,
    answers: Vec<Answer>,
}

impl Active {
    /// `metadata_log_id` is used if the log is new.
    pub fn take_over(
        id: NodeId,
        pending: PendingImage,
        clocks: Clocks,
        image: &MetadataImage,
        metadata_log_id: MetadataLogId,
        out: &mut Vec<Effect>,
    ) -> Self {
        for broker in image.cluster.brokers() {
            out.push(Effect::Locate { node: broker.id, address: broker.peer.clone() });
            out.push(alive(broker.id, image, None, None));
        }
        let (term, since) = (image.applied.term, pending.now());
        let state_machine = StateMachine::new(id, pending, clocks, image, metadata_log_id);
        Self {
            id,
            term,
            since,
            state_machine,
            publisher: Publisher::default(),
            pacing: Pacing::default(),
            overtaking: Overtaking::after(image.applied.index),
            creation_queue: CreationQueue::default(),
            log_starts: LogStartBatch::default(),
            uncommitted_registrations: BTreeMap::new(),
            decided: Vec::new(),
            held: VecDeque::new(),
            leases: Leases::new(since, &image.cluster),
            counting: Counting::new(image.cluster.position.index),
            uncounted: BTreeMap::new(),
            refusals: Refusals::default(),
            addresses: Addresses::default(),
            tunnels: Vec::new(),
            // In an ordinary founding the other voters store the log a moment later.
            next_warning: since + WARNING_INTERVAL,
        }
    }

    /// See [`StateMachine::offer_secret`].
    pub fn offer_secret(&mut self, secret: ClusterSecret) {
        self.state_machine.offer_secret(secret);
    }

    /// Lists the controllers that have founded the cluster, if none are listed yet.
    pub fn record_founders(&mut self, founders: &[Controller]) {
        if self.state_machine.controllers().is_empty() {
            self.state_machine.record_controllers(founders.to_vec());
        }
    }

    /// Begins a step. Unlike every other time here, `now` includes the controller's pauses.
    pub fn read_clocks(&mut self, now: Now) {
        self.state_machine.read_clocks(now);
    }

    pub fn receive(
        &mut self,
        now: Instant,
        from: NodeId,
        message: FromBroker,
        quorum: &Quorum,
        out: &mut Vec<Effect>,
    ) {
        self.leases.hear_from(now, from, &message);
        match message {
            // A new cluster serves no client until it can spare a controller.
            FromBroker::Register(_)
                if quorum.image().cluster.brokers().len() == 0
                    && quorum.empty_voters().next().is_some() =>
            {
                self.warn_of_empty_voters(now, quorum);
            }
            // Its disks may have another history, which its memory would then contradict.
            FromBroker::Register(it)
                if it.witness_report == WitnessReport::Opening(None) && it.disks.is_empty() => {}
            FromBroker::Register(it) => self.register(now, from, &it, quorum.image(), out),
            FromBroker::Heartbeat(mut it) => {
                self.addresses.hear(from, &it.unreached_controllers);
                self.counting.hear(now, from, &mut it, &quorum.image().cluster);
                self.heartbeat(now, from, &it, quorum.image(), out);
            }
            // The broker repeats it until it times out.
            FromBroker::Ask { request, .. }
                if must_count(&request) && !can_count(&quorum.image().cluster) => {}
            FromBroker::Ask { id, request, .. } if self.is_repeat(id, &request) => {
                let reply = self.state_machine.pending().notes().reply(id);
                let may_revoke = request.may_revoke();
                self.decided.extend(reply.map(|reply| Answer {
                    to: from,
                    id,
                    reply,
                    may_revoke,
                    storing: Storing::before(&request),
                }));
            }
            FromBroker::Ask { id, request, as_of, .. } if CreationQueue::concerns(&request) => {
                self.creation_queue.push(now, Ask { from, id, request, as_of });
                self.admit_creations(now, quorum);
            }
            FromBroker::Ask {
                id,
                request: request @ (Request::AdvanceLogStarts(_) | Request::Tier(_)),
                as_of,
                ..
            } => {
                self.log_starts.push(Ask { from, id, request, as_of });
            }
            FromBroker::Ask { id, request, as_of, .. } => {
                self.answer(now, Ask { from, id, request, as_of }, quorum)
            }
            FromBroker::Relay { to, message, .. } => {
                let metadata_log_id = quorum.image().cluster.metadata_log_id();
                let relayed = FromController::Relayed { from, message, metadata_log_id };
                out.push(Effect::tell(to, relayed));
            }
            FromBroker::Metadata(_) | FromBroker::Recover(_) => {}
        }
    }

    fn warn_of_empty_voters(&mut self, now: Instant, quorum: &Quorum) {
        if now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            tracing::warn!(
                controllers = ?Vec::from_iter(quorum.empty_voters().map(NodeId::get)),
                "a new cluster registers no broker until these controllers have stored the metadata \
                 log; start them, and check their disks and links"
            );
        }
    }

    fn is_repeat(&self, id: AskId, request: &Request) -> bool {
        !request.is_harmless_to_repeat() && self.state_machine.pending().notes().has_served(id)
    }

    fn admit_creations(&mut self, now: Instant, quorum: &Quorum) {
        while let Some(ask) = self.creation_queue.next(
            now,
            |index| self.publisher.have_most_applied(index),
            |request| self.state_machine.is_early(request),
        ) {
            let before = self.state_machine.pending_records();
            self.answer(now, ask, quorum);
            self.creation_queue.note(
                now,
                self.state_machine.pending_records() - before,
                quorum.last().index + 1,
            );
        }
    }

    fn answer(&mut self, now: Instant, Ask { from, id, request, as_of }: Ask, quorum: &Quorum) {
        let (cluster, index) = (self.state_machine.pending().cluster(), quorum.last().index + 1);
        let refusal = self.overtaking.refuse_or_note(cluster, (id, &request, as_of), index);
        // A refusal has changed nothing. On full disks it would wait for good, and the change behind it too.
        let may_revoke = refusal.is_none() && request.may_revoke();
        let storing = if refusal.is_some() { Storing::Nothing } else { Storing::before(&request) };
        let mut reply = match request {
            _ if let Some(refusal) = refusal => refusal,
            Request::DescribeController => Reply::Controller(self.describe(now, quorum).into()),
            request => self.state_machine.ask(now, id, request, &quorum.heard(now)),
        };
        if let Reply::Status(status) = &mut reply {
            self.add_controllers(now, status, quorum);
        }
        self.decided.push(Answer { to: from, id, reply, may_revoke, storing });
    }

    fn describe(&self, now: Instant, quorum: &Quorum) -> ActiveController {
        ActiveController {
            id: self.id,
            committed: quorum.image().applied,
            stored: quorum.stored(now).collect(),
            applied: self.publisher.applied(quorum.image()).collect(),
            settings: self.state_machine.pending().settings().values(),
        }
    }

    fn add_controllers(&self, now: Instant, status: &mut Status, quorum: &Quorum) {
        status.active_controller = self.id;
        status.missing_controllers = quorum.missing(now);
        status.full_controllers = full_controllers(&quorum.heard(now));
        status.blocked_links.extend(self.tunnels.iter().map(|&other| (self.id, other)));
        status.blocked_links.sort();
        status.blocked_links.dedup();
        let too_few = || (!can_count(&quorum.image().cluster)).then(waits::for_half_of_the_brokers);
        let too_full = || self.counting.lacks_space(&quorum.image().cluster).then(waits::for_space);
        status.is_provisional |= !self.addresses.has_heard_all(&quorum.image().cluster);
        let moved = || self.addresses.wait(&quorum.image().cluster);
        status.metadata_wait =
            self.refusals.wait(now, quorum).or_else(too_few).or_else(too_full).or_else(moved);
        status.transactions.position = quorum.image().cluster.position;
    }

    pub fn overview(&self, now: Instant, quorum: &Quorum) -> Overview {
        let (mut status, image) = (self.state_machine.status(&quorum.heard(now)), quorum.image());
        self.add_controllers(now, &mut status, quorum);
        let running = image.cluster.brokers().filter(|it| it.is_up());
        Overview {
            status,
            peers: running.map(|broker| (broker.id, broker.peer.clone())).collect(),
            topics: overview::topic_summaries(self.state_machine.pending(), None).0,
            event_log: image.event_log.entries(),
            leader_changes: self.state_machine.pending().leader_changes(),
        }
    }

    pub fn busiest(&self, topic: Option<&str>) -> Busiest {
        self.state_machine.busiest(topic)
    }

    pub fn topics(&self, search: &TopicSearch) -> (Vec<TopicSummary>, usize) {
        overview::topic_summaries(self.state_machine.pending(), Some(search))
    }

    pub fn partitions(&self, topic: TopicId, first: u32) -> Vec<PartitionView> {
        overview::partition_views(self.state_machine.pending(), topic, first)
    }

    fn register(
        &mut self,
        now: Instant,
        from: NodeId,
        registration: &Registration,
        image: &MetadataImage,
        out: &mut Vec<Effect>,
    ) {
        let boot = registration.boot;
        let time = self.tell_time(image, from, registration.clock);
        out.push(alive(from, image, Some(boot), time));
        match self.state_machine.register(now, from, registration) {
            Admission::Accepted => {
                self.publisher.forget(from);
                self.uncommitted_registrations.insert(from, boot);
                out.push(Effect::Locate { node: from, address: registration.peer.clone() });
            }
            Admission::Repeated if self.uncommitted_registrations.contains_key(&from) => {}
            Admission::Repeated => self.publisher.heard(now, from, None, image, out),
            Admission::Challenged(latest) => {
                out.push(Effect::tell(from, FromController::Challenge { boot, latest }));
            }
            // The newcomer's link has drawn the id's address to itself, which would shut out the
            // registered process if that is heard again.
            Admission::Postponed => {
                let known = image.cluster.broker(from).map(|it| it.peer.clone());
                out.extend(known.map(|address| Effect::Locate { node: from, address }));
            }
            Admission::Refused(reason) => {
                out.push(Effect::tell(from, FromController::Refused { boot, reason }));
            }
        }
    }

    fn heartbeat(
        &mut self,
        now: Instant,
        from: NodeId,
        heartbeat: &Heartbeat,
        image: &MetadataImage,
        out: &mut Vec<Effect>,
    ) {
        let time = self.tell_time(image, from, heartbeat.clock);
        out.push(alive(from, image, Some(heartbeat.clock.boot), time));
        self.state_machine.heartbeat(now, from, heartbeat);
        if !self.uncommitted_registrations.contains_key(&from) {
            self.publisher.heard(now, from, Some(heartbeat.applied.index), image, out);
        }
    }

    fn tell_time(
        &mut self,
        image: &MetadataImage,
        broker: NodeId,
        asked: ClockReading,
    ) -> Option<TimeReply> {
        let mut reply = self.state_machine.tell_time(image, broker, asked)?;
        reply.uptime.is_provisional = !self.counting.term_counts();
        Some(reply)
    }

    pub fn peer_down(&mut self, now: Instant, node: NodeId) {
        self.publisher.forget(node);
        self.state_machine.peer_down(now, node);
    }

    /// Whether the standby that complains is likely to serve the brokers better.
    pub fn must_give_way(&self, now: Instant, complaint: Complaint) -> bool {
        now - self.since > TAKEOVER_GRACE
            && match complaint {
                Complaint::MostBrokers => self.state_machine.has_lost_most_brokers(now),
                Complaint::FencedBroker(id) => self.state_machine.is_missed(now, id),
            }
    }

    /// Proposes all that was decided in this step as one entry. Returns whether there is more to decide
    /// without waiting for anything.
    pub fn propose(&mut self, now: Now, quorum: &mut Quorum) -> bool {
        self.admit_creations(now.instant, quorum);
        for ask in self.log_starts.take_if_due(now.instant) {
            self.answer(now.instant, ask, quorum);
        }
        let is_list_committed =
            self.state_machine.controllers() == quorum.image().cluster.controllers();
        if is_list_committed && quorum.change_voters(now.instant) {
            self.state_machine.finish_controller_change();
        }
        let committed = &quorum.image().cluster;
        if !committed.newcomers().is_empty()
            && self.counting.stored_by_half(committed) >= last_structural(committed)
        {
            self.state_machine.count_newcomers(committed.newcomers());
        }
        let stored = || self.counting.stored_by_half(committed);
        self.state_machine.carry_out_log_starts(quorum.last().index + 1, stored);
        self.state_machine.note_time(quorum.image());
        let is_applied = |index| self.publisher.have_all_applied(committed, index);
        let is_for_leaders = self.state_machine.pending().is_replacing_leaders();
        let takes_idle = self.pacing.has_room(now.instant, is_for_leaders, is_applied);
        let decisions = self.state_machine.finish_step(now, takes_idle);
        for record in &decisions.records {
            if let Record::Access(change) = record {
                hawser_access::audit::log_decision(change);
            }
        }
        if !decisions.is_empty() {
            quorum.propose(&decisions, self.state_machine.pending().cluster().feature_level());
            let slice = self.state_machine.pending().settings().slice_partitions;
            self.pacing.note_proposed(
                now.instant,
                quorum.last().index,
                decisions.records.len(),
                slice,
            );
            if self.state_machine.held_names().proposed(quorum.last().index) {
                self.leases.await_index(quorum.last().index);
            }
        }
        if !self.decided.is_empty() {
            let (index, confirmation) = (quorum.last().index, quorum.confirm());
            let answers = std::mem::take(&mut self.decided);
            self.held.push_back(Held { index, confirmation, answers });
        }
        self.state_machine.has_slice_due(takes_idle)
    }

    /// Tells brokers what has been committed. Returns when the others must be told, if some have not been.
    pub fn publish(
        &mut self,
        now: Instant,
        quorum: &Quorum,
        out: &mut Vec<Effect>,
    ) -> Option<Instant> {
        let image = quorum.image();
        self.publisher.publish(now, image, out);
        let is_committed =
            |&id: &_, boot: &mut _| image.cluster.broker(id).is_some_and(|it| it.boot == *boot);
        for (broker, _) in self.uncommitted_registrations.extract_if(.., is_committed) {
            self.publisher.heard(now, broker, None, image, out);
        }
        let is_due = |held: &mut Held| {
            held.index <= image.applied.index && quorum.is_confirmed(held.confirmation)
        };
        while let Some(held) = self.held.pop_front_if(is_due) {
            for answer in held.answers {
                let index = answer.storing.index_in(&image.cluster);
                self.uncounted.entry(answer.id).or_insert((index, now, answer));
            }
        }
        self.counting.advance(&image.cluster);
        self.leases.follow_removal(&image.cluster, image.broker_removed_at);
        self.leases.follow(&image.cluster);
        let (position, metadata_log_id) = (image.cluster.position, image.cluster.metadata_log_id());
        self.uncounted.retain(|_, (_, since, _)| now - *since < UNCOUNTED_KEPT_FOR);
        let stored = LazyCell::new(|| self.counting.stored_by_half(&image.cluster));
        let counts =
            |_: &AskId, (index, _, answer): &mut (u64, Instant, Answer)| match answer.storing {
                Storing::Nothing => true,
                Storing::WhatCanBe => *index <= *stored || !can_store(&image.cluster),
                Storing::Everything => *index <= *stored,
            };
        for (id, (_, _, answer)) in self.uncounted.extract_if(.., counts) {
            let Answer { to, reply, may_revoke, .. } = answer;
            self.publisher.push_to(now, to, image, out);
            let answer = FromController::Answer { id, position, reply, metadata_log_id };
            match may_revoke {
                true => self.leases.hold(now, id, Effect::tell(to, answer)),
                false => out.push(Effect::tell(to, answer)),
            }
        }
        let has_applied = |broker, index| self.publisher.has_applied(broker, index);
        self.leases.release(now, &image.cluster, has_applied, out);
        self.state_machine.held_names().free_up_to(self.leases.in_force());
        self.publisher.next_due()
    }
}

fn alive(
    broker: NodeId,
    image: &MetadataImage,
    asker: Option<Nonce>,
    time: Option<TimeReply>,
) -> Effect {
    let (committed, metadata_log_id) = (image.cluster.position, image.cluster.metadata_log_id());
    Effect::tell(broker, FromController::Alive { committed, time, metadata_log_id, asker })
}
