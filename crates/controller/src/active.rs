//! What only the active controller does: talk with brokers, and propose what the decider decides.
//!
//! # Invariant
//!
//! The decider runs ahead of the committed log, but nothing that it knows leaves here until it is
//! committed, except in the overview, which is only to be looked at. When the term ends, all of
//! this is thrown away.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::Controller;
use hawser_model::{Instant, MetadataLogId, NodeId, Nonce, Now, TopicId};
use hawser_protocol::peer::admin::{Reply, Request, Status};
use hawser_protocol::peer::control::{AskId, FromBroker, FromController, Heartbeat};
use hawser_protocol::peer::control::{Registration, TimeReply, WitnessReport};
use hawser_protocol::peer::status_query::{Overview, PartitionView};

use crate::decider::{Admission, Decider, Draft, News};
use crate::feed::Feed;
use crate::intake::{Ask, Intake};
use crate::ledger::Ledger;
use crate::log_start_batch::LogStartBatch;
use crate::quorum::Quorum;
use crate::{Effect, Settings};

/// Brokers go on calling the standbys for a moment after a takeover.
const DEAF_TO_COMPLAINTS: Duration = Duration::from_secs(2);

pub struct Active {
    id: NodeId,
    pub term: u64,
    since: Instant,
    decider: Decider,
    feed: Feed,
    intake: Intake,
    log_starts: LogStartBatch,
    /// Registrations that were accepted, and whose brokers have not been told yet.
    welcomes: BTreeMap<NodeId, Nonce>,
    /// The answers of this step, whose decisions have not been proposed yet.
    decided: Vec<Answer>,
    held: VecDeque<Held>,
}

struct Answer {
    to: NodeId,
    id: AskId,
    reply: Reply,
}

/// Answers that wait for their decisions to commit, and for proof that we still lead.
struct Held {
    index: u64,
    confirmation: u64,
    answers: Vec<Answer>,
}

impl Active {
    /// `metadata_log_id` is used if the log is new.
    pub fn take_over(
        id: NodeId,
        draft: Draft,
        ledger: &Ledger,
        settings: &Settings,
        metadata_log_id: MetadataLogId,
        out: &mut Vec<Effect>,
    ) -> Self {
        for broker in ledger.cluster.brokers() {
            out.push(Effect::Locate { node: broker.id, address: broker.peer.clone() });
            out.push(alive(broker.id, ledger, None));
        }
        let (term, since) = (ledger.applied.term, draft.now);
        let mut decider = Decider::new(id, draft, ledger, settings.clone(), metadata_log_id);
        if ledger.resumed().is_some_and(|resumed| resumed.index + 1 == ledger.applied.index) {
            decider.mention(News::metadata_salvaged());
        }
        decider.mention(News::controller_took_over(id, term));
        Self {
            id,
            term,
            since,
            decider,
            feed: Feed::default(),
            intake: Intake::default(),
            log_starts: LogStartBatch::default(),
            welcomes: BTreeMap::new(),
            decided: Vec::new(),
            held: VecDeque::new(),
        }
    }

    /// Lists the controllers that have founded the cluster, if none are listed yet.
    pub fn record_founders(&mut self, founders: &[Controller]) {
        if self.decider.controllers().is_empty() {
            self.decider.record_controllers(founders.to_vec());
        }
    }

    /// Begins a step. `awake` leaves out the time for which the controller was paused.
    pub fn read_clocks(&mut self, now: Now, awake: Instant) {
        self.decider.read_clocks(now, awake);
    }

    pub fn receive(
        &mut self,
        now: Instant,
        from: NodeId,
        message: FromBroker,
        quorum: &Quorum,
        out: &mut Vec<Effect>,
    ) {
        match message {
            FromBroker::Register(it) => self.register(now, from, &it, quorum.ledger(), out),
            FromBroker::Heartbeat(it) => self.heartbeat(now, from, &it, quorum.ledger(), out),
            FromBroker::Ask { id, request } if Intake::concerns(&request) => {
                self.intake.push(Ask { from, id, request });
                self.let_in(now, quorum);
            }
            FromBroker::Ask { id, request: request @ Request::AdvanceLogStarts(_) } => {
                self.log_starts.push(Ask { from, id, request });
            }
            FromBroker::Ask { id, request } => self.answer(now, Ask { from, id, request }, quorum),
            FromBroker::Metadata(_) => {}
        }
    }

    fn let_in(&mut self, now: Instant, quorum: &Quorum) {
        while let Some(ask) = self.intake.next(now, |index| self.feed.have_most_applied(index)) {
            let before = self.decider.pending_records();
            self.answer(now, ask, quorum);
            self.intake.note(now, self.decider.pending_records() - before, quorum.last().index + 1);
        }
    }

    fn answer(&mut self, now: Instant, Ask { from, id, request }: Ask, quorum: &Quorum) {
        self.decider.missing_controllers = quorum.missing(now);
        let mut reply = self.decider.ask(now, id, request);
        if let Reply::Status(status) = &mut reply {
            self.add_controllers(now, status, quorum);
        }
        self.decided.push(Answer { to: from, id, reply });
    }

    fn add_controllers(&self, now: Instant, status: &mut Status, quorum: &Quorum) {
        status.active_controller = self.id;
        status.missing_controllers = quorum.missing(now);
    }

    pub fn overview(&self, now: Instant, quorum: &Quorum) -> Overview {
        let (mut status, ledger) = (self.decider.status(), quorum.ledger());
        self.add_controllers(now, &mut status, quorum);
        let running = ledger.cluster.brokers().filter(|it| it.is_up());
        Overview {
            status,
            peers: running.map(|broker| (broker.id, broker.peer.clone())).collect(),
            topics: self.decider.topic_summaries(),
            timeline: ledger.timeline.entries(),
            leader_changes: self.decider.leader_changes(),
        }
    }

    pub fn partitions(&self, topic: TopicId, first: u32) -> Vec<PartitionView> {
        self.decider.partition_views(topic, first)
    }

    fn register(
        &mut self,
        now: Instant,
        from: NodeId,
        registration: &Registration,
        ledger: &Ledger,
        out: &mut Vec<Effect>,
    ) {
        let boot = registration.boot;
        if is_foreign(registration.witness_report, ledger) {
            let reason = "this broker's disks have seen metadata that the controllers lack; \
                          restore the controllers' disks, or empty this broker's"
                .to_owned();
            return out.push(Effect::tell(from, FromController::Refused { boot, reason }));
        }
        out.push(alive(from, ledger, Some(self.decider.tell_time(from, registration.clock))));
        match self.decider.register(now, from, registration) {
            Admission::Accepted => {
                self.feed.forget(from);
                self.welcomes.insert(from, boot);
                out.push(Effect::Locate { node: from, address: registration.peer.clone() });
            }
            Admission::Repeated if self.welcomes.contains_key(&from) => {}
            Admission::Repeated => self.feed.heard(now, from, None, ledger, out),
            Admission::Challenged(latest) => {
                out.push(Effect::tell(from, FromController::Challenge { boot, latest }));
            }
            Admission::Postponed => {}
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
        ledger: &Ledger,
        out: &mut Vec<Effect>,
    ) {
        if is_foreign(heartbeat.witness_report, ledger) {
            return;
        }
        out.push(alive(from, ledger, Some(self.decider.tell_time(from, heartbeat.clock))));
        self.decider.heartbeat(now, from, heartbeat);
        if !self.welcomes.contains_key(&from) {
            self.feed.heard(now, from, Some(heartbeat.applied.index), ledger, out);
        }
    }

    pub fn peer_down(&mut self, now: Instant, node: NodeId) {
        self.feed.forget(node);
        self.decider.peer_down(now, node);
    }

    /// Whether it is likelier that this controller is cut off than that the brokers are.
    pub fn is_isolated(&self, now: Instant) -> bool {
        now - self.since > DEAF_TO_COMPLAINTS && self.decider.has_lost_most_brokers(now)
    }

    /// Proposes all that was decided in this step as one entry.
    pub fn propose(&mut self, now: Now, quorum: &mut Quorum) {
        self.let_in(now.instant, quorum);
        for ask in self.log_starts.take_if_due(now.instant) {
            self.answer(now.instant, ask, quorum);
        }
        let is_list_committed = self.decider.controllers() == quorum.ledger().cluster.controllers();
        if is_list_committed && quorum.change_voters(now.instant) {
            self.decider.finish_controller_change();
        }
        let decisions = self.decider.finish_step(now);
        if !decisions.is_empty() {
            quorum.propose(&decisions);
        }
        if !self.decided.is_empty() {
            let (index, confirmation) = (quorum.last().index, quorum.confirm());
            let answers = std::mem::take(&mut self.decided);
            self.held.push_back(Held { index, confirmation, answers });
        }
    }

    /// Tells brokers what has been committed.
    pub fn publish(&mut self, now: Instant, quorum: &Quorum, out: &mut Vec<Effect>) {
        let ledger = quorum.ledger();
        self.feed.publish(now, ledger, out);
        let is_committed =
            |&id: &_, boot: &mut _| ledger.cluster.broker(id).is_some_and(|it| it.boot == *boot);
        for (broker, _) in self.welcomes.extract_if(.., is_committed) {
            self.feed.heard(now, broker, None, ledger, out);
        }
        let is_due = |held: &mut Held| {
            held.index <= ledger.applied.index && quorum.is_confirmed(held.confirmation)
        };
        while let Some(held) = self.held.pop_front_if(is_due) {
            let position = ledger.cluster.position;
            out.extend(held.answers.into_iter().map(|Answer { to, id, reply }| {
                Effect::tell(to, FromController::Answer { id, position, reply })
            }));
        }
    }
}

fn alive(broker: NodeId, ledger: &Ledger, time: Option<TimeReply>) -> Effect {
    Effect::tell(broker, FromController::Alive { committed: ledger.cluster.position, time })
}

/// Whether a broker has acted on a history other than ours. Its epochs and ids mean other things.
fn is_foreign(witness_report: WitnessReport, ledger: &Ledger) -> bool {
    matches!(witness_report, WitnessReport::Seen(Some(witness)) if !ledger.accounts_for(witness))
}
