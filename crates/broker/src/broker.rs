//! The step function, which hands each event and each finished wait to the part that it concerns.
//!
//! # Invariant
//!
//! A step has two halves. First it handles the events. Each event only edits state, and *touches*
//! (marks as dirty) the replicas that it affects. Then each touched replica is *settled*: the
//! broker works out what the edits imply for its disk, its followers and its clients. The results
//! leave as one write for each disk and one message for each peer. So the cost of a step is
//! proportional to what changed, and batches grow by themselves as the load does.

mod controller_side;
mod observation;

use std::mem::take;
use std::time::Duration;

use hawser_model::{Instant, NodeId, Now};
use hawser_protocol::kafka::Response;
use hawser_protocol::peer::{Message, transaction};

use crate::config::Config;
use crate::coordinators::Coordinators;
use crate::env::Shared;
use crate::event::Effect;
use crate::input::{DiskEvent, Event};
use crate::late::changes;
use crate::lease::Lease;
use crate::lifecycle::Phase;
use crate::links::{self, Links};
use crate::lone_writes::LoneWrites;
use crate::mirrors::Mirrors;
use crate::operator;
use crate::record_ages;
use crate::replica_manager::ReplicaManager;
use crate::replicas::PREFETCHED;
use crate::requests::{Context, Requests, written_by};
use crate::view::Standing;
use crate::waiter::{Outcome, ShareTask, Waiter};
use crate::workers::Workers;

const BETWEEN_SLICES: Duration = Duration::from_millis(1);

pub struct Broker {
    phase: Phase,
    shared: Shared,
    replicas: ReplicaManager,
    coordinators: Coordinators,
    requests: Requests,
    lease: Lease,
    /// What clients have sent, and their fetches that have timed out, while the lease is being renewed.
    held_events: Vec<Event>,
    held_fetches: Vec<Waiter>,
    holds_clients: bool,
    lone_writes: LoneWrites,
    links: Links,
    mirrors: Mirrors,
    /// Produce requests that are handled together, so as to prefetch for them. Empty between steps.
    run: Vec<Event>,
}

impl Broker {
    pub fn new(config: Config, now: Now) -> Self {
        Self {
            phase: Phase::Starting,
            replicas: ReplicaManager::default(),
            coordinators: Coordinators::new(config.producer_id_key),
            requests: Requests::new(config.boot),
            lease: Lease::up_to_date_at(now),
            held_events: Vec::new(),
            held_fetches: Vec::new(),
            holds_clients: false,
            lone_writes: LoneWrites::default(),
            links: Links::default(),
            mirrors: Mirrors::default(),
            run: Vec::new(),
            shared: Shared::new(config, now),
        }
    }

    /// Lends the steps more threads, which changes nothing but their speed.
    pub fn employ(&mut self, workers: impl Workers + 'static) {
        self.replicas.employ(Box::new(workers));
    }

    /// Handles all the events that have arrived, if any, and appends the resulting effects to
    /// `out`. Returns the latest time by which it must be called again.
    pub fn step(
        &mut self,
        now: Now,
        events: impl IntoIterator<Item = Event>,
        out: &mut Vec<Effect>,
    ) -> Instant {
        self.shared.view.clock.advance(now);
        self.review_rights();
        let mut run = take(&mut self.run);
        for event in events {
            // Any other event is handled before the next is taken, since the caller may be timing it.
            let ends_run = written_by(&event).is_empty() || run.len() + 1 == PREFETCHED;
            run.push(event);
            if ends_run {
                self.handle_run(&mut run);
            }
        }
        self.handle_run(&mut run);
        self.run = run;
        while let Some(waiter) = self.shared.out.pop_due(self.shared.view.now()) {
            self.resume(waiter, Outcome::Due);
            self.resume_waiters();
        }
        if self.shared.view.clock.take_tick() {
            self.tick();
        }
        self.review_rights();
        if std::mem::take(&mut self.replicas.has_more_to_attach) && self.phase.holds_replicas() {
            self.attach_disks();
        }
        self.replicas.take_up_slice(&mut self.shared.env());
        self.replicas.shorten_tails(&self.shared.view);
        self.settle();
        if self.advance_phase() || self.shared.out.has_woken() {
            self.settle();
        }
        self.links.relay(&mut self.shared.env());
        self.report_to_controller();
        self.shared.out.flush(out);
        let slice =
            self.replicas.has_slices_left().then(|| self.shared.view.now() + BETWEEN_SLICES);
        self.shared
            .view
            .clock
            .next_wake(self.shared.out.next_timer().into_iter().chain(slice).min())
    }

    fn handle_run(&mut self, run: &mut Vec<Event>) {
        if run.len() > 1 {
            self.requests.prefetch_for(&self.shared.view, self.replicas.replicas(), run);
        }
        for event in run.drain(..) {
            self.handle(event);
            self.resume_waiters();
        }
    }

    fn review_rights(&mut self) {
        self.lease.review(&self.shared.view, &mut self.shared.out);
        self.requests.doubt_rights(self.lease.is_in_doubt());
        self.holds_clients = self.lease.is_being_renewed(self.shared.view.now());
        if !self.holds_clients {
            self.lone_writes.review(&mut self.shared.env(), &self.lease);
            while let Some(event) = self.lone_writes.release() {
                self.dispatch(event);
                self.resume_waiters();
            }
            take(&mut self.held_fetches).into_iter().for_each(|it| self.resume(it, Outcome::Due));
            for event in take(&mut self.held_events) {
                self.handle(event);
                self.resume_waiters();
            }
        }
    }

    fn handle(&mut self, event: Event) {
        use Event::{Connected, Disconnected, Request, Software};
        if self.holds_clients
            && matches!(
                event,
                Connected { .. } | Software { .. } | Request { .. } | Disconnected(_)
            )
        {
            return self.held_events.push(event);
        }
        if let Some(event) = self.lone_writes.admit(&self.shared.view, &self.requests, event) {
            self.dispatch(event);
        }
    }

    fn dispatch(&mut self, event: Event) {
        let env = &mut self.shared.env();
        match event {
            Event::Connected { connection, client, user, listener } => {
                self.coordinators.late_mut().connect(connection, &user.name, env.view);
                self.requests.connect(connection, (client, listener), user, env.view);
            }
            Event::Software { connection, greeting } => {
                self.requests.note_software(connection, &greeting);
                self.coordinators.late_mut().note_greeting(connection);
            }
            Event::Request { id, request }
                if env.controller.broker_epoch().is_none()
                    && !operator::asks_who_this_is(&request) =>
            {
                env.out.push(Effect::Respond { id, response: Response::HangUp })
            }
            Event::Request { id, request } => {
                self.with_requests(|it, cx| it.serve(cx, id, request))
            }
            Event::Silent(it) => self.coordinators.late_mut().note_silence(it, env.view.now()),
            Event::Disconnected(connection) => {
                self.requests.disconnect(env.out, connection);
                self.replicas.withdraw_reads(env, connection);
                self.coordinators.disconnect(connection);
            }
            Event::Ask { id, rights, .. }
                if self.lease.is_in_doubt() && !rights.are_unlimited() =>
            {
                env.out.push(Effect::Answer { id, reply: None })
            }
            // Its client has seen nothing yet. It is told how far the metadata has come, and asks again.
            Event::Ask { id, seen: Some(0), request, .. }
                if !request.is_harmless_to_repeat() && env.view.cluster.position.index > 0 =>
            {
                let reply = Some(hawser_protocol::peer::admin::Reply::Overtaken(
                    env.view.cluster.position.index,
                ));
                env.out.push(Effect::Answer { id, reply })
            }
            Event::Ask { id, rights, author, request, seen } => {
                let author = author.inspect(|it| it.asks(&env.view.cluster, &request));
                operator::ask(
                    env,
                    (id, author.is_some(), seen),
                    &rights,
                    request,
                    |view, producer| {
                        self.coordinators.doubts_of(view, self.replicas.replicas(), producer)
                    },
                )
            }
            Event::Probed { id, at } => {
                env.out.end_probe(id, at.is_some_and(|at| changes::is_fresh(env.view, at)))
            }
            Event::AskAge { id, place } => record_ages::ask(env, &mut self.replicas, id, place),
            Event::MirrorCall { id, call } => {
                self.mirrors.serve(env, (&mut self.replicas, &mut self.coordinators), id, call)
            }
            Event::Message { from, message } => self.receive(from, message),
            Event::PeerDown(node) => env.controller.lose(node),
            Event::ControllerDisk(path) => env.controller.controller_disk = Some(path),
            Event::Disk { slot, event } => {
                let has_opened = matches!(event, DiskEvent::Opened(_));
                self.replicas.take_disk_event(env, slot, event);
                if has_opened && self.phase.holds_replicas() {
                    self.attach_disks();
                }
            }
            Event::Tier { id, result } => self.replicas.take_tier_result(env, id, result),
            Event::ChoreDone { id, result } => env.out.end_chore(id, result),
            Event::Withheld { holder, records } => {
                self.with_requests(|it, cx| it.take_back_shares(cx, holder, records))
            }
            Event::Stop if self.phase.is_stopping() => {}
            Event::Stop => {
                tracing::info!("shutting down; handing over partition leaderships first");
                self.phase = Phase::handing_over(env.view.now());
                env.controller.request_heartbeat();
                self.requests.begin_stop(env.out);
            }
        }
    }

    fn receive(&mut self, from: NodeId, message: Message) {
        self.lease.hear(&self.shared.view, &mut self.shared.out, from, &message);
        self.requests.doubt_rights(self.lease.is_in_doubt());
        let (env, replicas) = (&mut self.shared.env(), &mut self.replicas);
        match message {
            Message::ToBroker(message) => self.hear_from_controller(from, message),
            Message::Pull(pull) => replicas.take_pull(env, from, pull),
            Message::Feed(feed) => replicas.take_feed(env, from, feed),
            Message::BacklogReport(report) => replicas.take_backlog_report(env.view, from, report),
            Message::RangeRequest(request) => replicas.take_range_request(env.view, from, request),
            Message::RangeDelayed(request) => replicas.take_range_delay(env.view, &request),
            Message::RangeReply(reply) => replicas.take_range_reply(env.view, from, reply),
            Message::Transaction(transaction::Message::ShareAnswer(answer)) => {
                self.with_requests(|it, cx| it.take_share_answer(cx, answer))
            }
            Message::Transaction(message) => {
                self.coordinators.receive(env, replicas, from, message)
            }
            Message::Detour { from, to, message } if to == env.view.config.id => {
                self.receive(from, Message::Transaction(*message))
            }
            Message::Detour { to, .. } => env.out.send(to, message),
            Message::AccessVersion(_) | Message::AccessReport(_) => {}
            Message::CloseAhead(_) | Message::ClientClaim { .. } => {}
            Message::Ping => links::answer_ping(env, from),
            Message::Fenced(position) => self.links.learn_of_fencing(position),
            Message::Pong => {
                self.links.take_pong(env, from);
                self.coordinators.end_ping(env.out, from)
            }
            Message::ToController(_) | Message::Quorum(_) | Message::StatusQuery(_) => {
                tracing::warn!(%from, "ignoring a message that is meant for a controller");
            }
        }
    }

    /// Resumes every waiter whose wait is over, and wakes the fetches whose partitions have changed.
    fn resume_waiters(&mut self) {
        while let Some((waiter, outcome)) = self.shared.out.pop_woken() {
            self.resume(waiter, outcome);
        }
        self.requests.wake_fetches(self.replicas.take_changed_partitions());
    }

    fn resume(&mut self, waiter: Waiter, outcome: Outcome) {
        tracing::trace!(?waiter, "a wait is over");
        let (env, replicas) = (&mut self.shared.env(), &mut self.replicas);
        match (waiter, outcome) {
            (Waiter::Request(item), outcome) => {
                self.with_requests(|it, cx| it.resume(cx, item, outcome))
            }
            (waiter @ (Waiter::Fetch(_) | Waiter::Shares(ShareTask::TimeOut(_))), _)
                if self.holds_clients =>
            {
                self.held_fetches.push(waiter)
            }
            (Waiter::Fetch(key), _) => self.with_requests(|it, cx| it.time_out_fetch(cx, key)),
            (Waiter::Shares(task), outcome) => {
                self.with_requests(|it, cx| it.resume_shares(cx, task, outcome))
            }
            (Waiter::Replicas(task), outcome) => replicas.resume(env, task, outcome),
            (Waiter::Coordinators(task), outcome) => {
                self.coordinators.resume(env, replicas, task, outcome)
            }
            (Waiter::Operator(id), outcome) => {
                env.out.push(Effect::Answer { id, reply: outcome.answer() })
            }
            (Waiter::Change(change), outcome) => {
                changes::resume(env, self.coordinators.late_mut(), change, outcome)
            }
            (Waiter::Parked(connection), outcome) => {
                self.with_requests(|it, cx| it.unpark(cx, connection, outcome))
            }
            (Waiter::LoneWrites { before }, outcome) => {
                outcome.answer().inspect(|_| self.lone_writes.confirm(before));
            }
            (Waiter::Mirror { id, place }, outcome) => self.mirrors.resume(env, id, place, outcome),
            (Waiter::Age { id, is_last }, outcome) => {
                record_ages::answer(env, id, is_last, outcome)
            }
            (Waiter::Nobody, _) => {}
        }
    }

    fn with_requests<T>(&mut self, act: impl FnOnce(&mut Requests, &mut Context) -> T) -> T {
        let mut cx = Context::new(self.shared.env(), &mut self.replicas, &mut self.coordinators);
        act(&mut self.requests, &mut cx)
    }

    fn tick(&mut self) {
        self.replicas.tick_disks(&mut self.shared.env());
        self.resume_waiters();
        let env = &mut self.shared.env();
        self.replicas.tick_peers(env);
        self.mirrors.tick(env);
        self.links.tick(env, |view| self.replicas.peers(view), self.replicas.overload_time());
        self.shared.view.standing = match env.controller.is_unreachable(env.view.now()) {
            true if self.links.show_exclusion(env.view) => Standing::LeftBehind,
            true if self.replicas.has_cut_off_leader() => Standing::Doubtful,
            true if self.links.may_hide_a_leader(env.view) => Standing::Doubtful,
            _ => Standing::InTouch,
        };
        self.shared.view.unreachable = self.links.unreachable();
        self.shared.view.agreed_since = self.lease.agreed_since(&self.shared.view);
        self.shared.controller.release_answers(&self.shared.view, &mut self.shared.out);
        self.resume_waiters();
        self.shared.controller.tick(&self.shared.view, &mut self.shared.out);
        self.coordinators.tick(&mut self.shared.env(), &mut self.replicas);
    }

    /// Works out the consequences of the step's events, and repeats until there are no more.
    fn settle(&mut self) {
        loop {
            self.replicas.settle_replicas(&mut self.shared.env());
            self.resume_waiters();
            if self.replicas.settle_confirmations(&mut self.shared.env()) {
                self.resume_waiters();
                self.replicas.fall_back_on_controller(&mut self.shared.env());
            }
            while !self.holds_clients && self.with_requests(Requests::retry_woken_fetch) {
                self.resume_waiters();
            }
            self.replicas.settle_backfills(&mut self.shared.env());
            self.replicas.settle_tier(&mut self.shared.env());
            self.coordinators.review_shards(&mut self.shared.env(), &mut self.replicas);
            self.resume_waiters();
            self.coordinators.send_partition_adds(&mut self.shared.env());
            if !self.replicas.is_settled() {
                continue;
            }
            self.replicas.send(&mut self.shared.env());
            if !self.shared.out.has_loopback() {
                break;
            }
            while let Some(message) = self.shared.out.pop_loopback() {
                self.receive(self.shared.view.config.id, message);
                self.resume_waiters();
            }
        }
        self.replicas.submit(&mut self.shared.env());
    }

    /// Returns false if the phase stays as it is.
    fn advance_phase(&mut self) -> bool {
        let state = self.shared.view.registered().map(|own| own.state);
        let (view, replicas) = (&self.shared.view, &self.replicas);
        let has_more = || replicas.has_more_to_hand_over(view);
        let has_writes = || replicas.has_unanswered_writes();
        let next = self.phase.next(view.now(), state, replicas.disks(), has_more, has_writes);
        let Some(next) = next else { return false };
        match next {
            Phase::Serving => self.shared.out.push(Effect::Ready),
            Phase::Lingering { .. } => self.shared.view.is_leaving = true,
            Phase::Closing { .. } => self.replicas.close_disks(&mut self.shared.env()),
            Phase::Stopped => self.exit(Ok(())),
            _ => {}
        }
        self.phase = next;
        self.resume_waiters();
        true
    }

    fn exit(&mut self, result: Result<(), String>) {
        if std::mem::replace(&mut self.phase, Phase::Stopped) != Phase::Stopped {
            self.shared.out.push(Effect::Exit(result));
        }
    }
}
