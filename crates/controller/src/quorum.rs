//! Agreement among the controllers: the `raft` library, wrapped so that it is deterministic and
//! survives voters whose disks were emptied or put back.
//!
//! # Invariant
//!
//! No vote or acknowledgement leaves before what it promises is durable, and nothing reaches the
//! library before the [`Guard`] allows it.

mod guard;
mod handover;
mod inbound;
mod inquest;
mod link;
mod log;
mod ready;
mod recovery;
mod timer;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::{BrokerState, Position, Witness};
use hawser_model::{Instant, NodeId, Nonce};
use hawser_protocol::peer::Message;
use raft::{RawNode, StateRole};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::guard::{Guard, Report};
use self::inquest::Inquest;
use self::link::{Body, Link};
use self::log::Log;
use self::ready::Unfinished;
use self::timer::ElectionTimer;
use crate::ledger::{Decisions, Ledger};
use crate::store::Stored;
use crate::{Effect, Settings};

const TICKS_PER_ELECTION_TIMEOUT: u32 = 4;
/// A leader that has heard from no majority for this many ticks steps down.
const CHECK_QUORUM_TICKS: usize = 8;
const MAX_APPEND_BYTES: u64 = 1 << 20;
const RECONSIDER_AFTER: Duration = Duration::from_secs(3);
/// How long a peer may be silent before it is called missing.
const MISSING_AFTER: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct Quorum {
    id: NodeId,
    node: RawNode<Log>,
    ledger: Ledger,
    guard: Guard,
    inquest: Option<Inquest>,
    accept_loss: Option<u64>,
    links: BTreeMap<NodeId, Link>,
    timer: ElectionTimer,
    tick: Duration,
    next_tick: Instant,
    next_warning: Instant,
    /// One for each write that the store has not finished, oldest first.
    unfinished: VecDeque<Unfinished>,
    snapshot_bytes: u64,
    bytes_since_snapshot: u64,
    confirmations_asked: u64,
    confirmed: u64,
    /// Since when a follower has had more on disk than this leader.
    outrun_since: Option<Instant>,
    next_slow_handover: Instant,
    /// Until when we do not ask to take over, having been no good to the brokers ourselves.
    humbled_until: Instant,
    stopping: bool,
    rng: StdRng,
}

impl Quorum {
    pub fn new(
        id: NodeId,
        voters: &[NodeId],
        settings: &Settings,
        stored: Stored,
        seed: u64,
        now: Instant,
    ) -> Self {
        assert!(voters.contains(&id), "a controller is one of the voters");
        let mut rng = StdRng::seed_from_u64(seed);
        let links = fresh_links(voters.iter().copied().filter(|&voter| voter != id), &mut rng);
        let turn = voters.iter().filter(|&&voter| voter < id).count() as u32;
        Self {
            id,
            ledger: Ledger::restore(&stored.snapshot),
            node: start_raft(id, &links, stored),
            guard: Guard::new(links.len() + 1),
            inquest: None,
            accept_loss: settings.accept_loss,
            links,
            timer: ElectionTimer::new(now, settings.election_timeout, turn),
            tick: settings.election_timeout / TICKS_PER_ELECTION_TIMEOUT,
            next_tick: now,
            next_warning: now + WARNING_INTERVAL,
            unfinished: VecDeque::new(),
            snapshot_bytes: settings.snapshot_bytes,
            bytes_since_snapshot: 0,
            confirmations_asked: 0,
            confirmed: 0,
            outrun_since: None,
            next_slow_handover: now,
            humbled_until: now,
            stopping: false,
            rng,
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.node.raft.leader_id.checked_sub(1).map(|id| NodeId::new(id as u32))
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// The term in which we may propose, if we lead and are not handing over.
    pub fn leading_term(&self) -> Option<u64> {
        let raft = &self.node.raft;
        (self.is_leader() && raft.lead_transferee.is_none()).then_some(raft.term)
    }

    pub fn last(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    pub fn has_caught_up(&self) -> bool {
        self.may_lead() && self.leader().is_some()
    }

    pub fn missing(&self, now: Instant) -> Vec<NodeId> {
        let is_missing = |link: &Link| link.last_heard.is_none_or(|at| now - at > MISSING_AFTER);
        self.links.iter().filter(|(_, link)| is_missing(link)).map(|(&id, _)| id).collect()
    }

    pub fn propose(&mut self, decisions: &Decisions) {
        self.node.propose(Vec::new(), decisions.encode()).expect("a leader may propose");
    }

    /// Asks a majority whether we still lead. They have said so once [`Self::confirmed`] reaches
    /// the number returned.
    pub fn confirm(&mut self) -> u64 {
        self.confirmations_asked += 1;
        self.node.read_index(self.confirmations_asked.to_le_bytes().to_vec());
        self.confirmations_asked
    }

    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    pub fn testify(&mut self, now: Instant, broker: NodeId, seen: Option<Witness>) {
        self.guard.testify(now, broker, seen);
    }

    pub fn peer_down(&mut self, now: Instant, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.sever(&mut self.rng);
        }
        if self.leader() == Some(peer) {
            self.timer.hurry(now, &mut self.rng);
        }
    }

    pub fn stop(&mut self, now: Instant) {
        self.stopping = true;
        self.next_tick = now;
    }

    /// Does whatever is due. Returns when to call again.
    pub fn advance(&mut self, now: Instant, out: &mut Vec<Effect>) -> Instant {
        self.flush(now, out);
        if self.guard.is_surveying() {
            self.survey(now);
        }
        if self.is_leader() && !self.may_lead() {
            self.step_down();
        }
        if now >= self.next_tick {
            self.next_tick = now + self.tick;
            match self.is_leader() {
                true => self.tick_as_leader(now),
                false => self.tick_as_standby(now, out),
            }
        }
        if !self.is_leader() && now >= self.timer.deadline {
            self.campaign(now);
        }
        self.flush(now, out);
        if self.is_leader() { self.next_tick } else { self.next_tick.min(self.timer.deadline) }
    }

    fn survey(&mut self, now: Instant) {
        let Some(term) = self.guard.conclude(now, &self.report(), &mut self.rng) else { return };
        let raft = &mut self.node.raft;
        raft.become_follower(term, raft::INVALID_ID);
        if raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
        self.timer.hurry(now, &mut self.rng);
    }

    fn may_lead(&self) -> bool {
        self.guard.may_lead(self.ledger.cluster.metadata_log_id(), self.last())
    }

    fn may_campaign(&self) -> bool {
        let log = &self.node.raft.raft_log;
        let is_installing_snapshot = log.applied + 1 < log.first_index();
        self.may_lead() && !self.stopping && !is_installing_snapshot
    }

    fn campaign(&mut self, now: Instant) {
        let is_disk_stuck = self.oldest_write_age(now) > self.tick;
        if self.may_campaign() && !is_disk_stuck {
            self.node.campaign().expect("a voter may campaign");
        }
        self.timer.await_election(now, self.node.raft.term, &mut self.rng);
    }

    fn tick_as_leader(&mut self, now: Instant) {
        self.timer.heard_leader(now, self.node.raft.term, &mut self.rng);
        self.inquest = None;
        if !self.hears_a_majority(now) {
            return self.step_down();
        }
        self.node.tick();
        self.hand_over_if_unfit(now);
    }

    fn tick_as_standby(&mut self, now: Instant, out: &mut Vec<Effect>) {
        if self.timer.offline_for(now) > RECONSIDER_AFTER {
            self.guard.reconsider(self.last());
            self.hold_inquest(now, out);
            self.warn_of_waiting(now);
        } else {
            self.inquest = None;
        }
        if self.guard.is_surveying() {
            out.extend(self.links.keys().map(|&peer| self.seal(peer, Body::Query)));
        } else if let Some(leader) = self.leader().filter(|_| self.may_campaign()) {
            let brokers = self.running_brokers();
            if now >= self.humbled_until
                && 2 * self.guard.count_heard(now, &brokers) > brokers.len()
            {
                out.push(self.seal(leader, Body::Complaint));
            }
        }
    }

    fn warn_of_waiting(&mut self, now: Instant) {
        if now < self.next_warning {
            return;
        }
        self.next_warning = now + WARNING_INTERVAL;
        let last = self.last();
        let missing: Vec<_> = self.missing(now).into_iter().map(NodeId::get).collect();
        match self.guard.proof(self.ledger.cluster.metadata_log_id()) {
            Some(proof) if proof.position > last => tracing::error!(
                ?last, seen = ?proof.position, ?missing,
                "this controller's metadata is older than what others have seen; \
                 start a controller that has the latest. If none has, start them all, with empty \
                 disks for those that have lost theirs"
            ),
            _ => tracing::warn!(?missing, "no active controller; waiting for voters or witnesses"),
        }
    }

    fn report(&self) -> Report {
        let own = self.ledger.cluster.witness();
        let proofs = own.into_iter().chain(self.guard.proof(self.ledger.cluster.metadata_log_id()));
        Report {
            term: self.node.raft.term,
            last: self.last(),
            committed: proofs.max_by_key(|proof| proof.position),
            witnesses: self.running_brokers(),
            is_salvaged: self.is_salvaged(),
        }
    }

    /// Whether our log is a salvage that no leader has carried on from yet.
    fn is_salvaged(&self) -> bool {
        self.ledger.resumed() == Some(self.last())
    }

    fn running_brokers(&self) -> Vec<NodeId> {
        let brokers = self.ledger.cluster.brokers();
        brokers.filter(|broker| broker.state != BrokerState::Fenced).map(|b| b.id).collect()
    }

    fn seal(&self, to: NodeId, body: Body) -> Effect {
        let bytes = self.links[&to].seal(self.ledger.cluster.metadata_log_id(), body);
        Effect::Send { to, message: Message::Quorum(bytes) }
    }
}

/// The library keeps 0 for "nobody".
fn raft_id(node: NodeId) -> u64 {
    u64::from(node.get()) + 1
}

fn fresh_links(peers: impl Iterator<Item = NodeId>, rng: &mut StdRng) -> BTreeMap<NodeId, Link> {
    let boot = Nonce::new(rng.random());
    peers.map(|peer| (peer, Link::new(boot))).collect()
}

fn start_raft(id: NodeId, links: &BTreeMap<NodeId, Link>, stored: Stored) -> RawNode<Log> {
    let config = raft::Config {
        id: raft_id(id),
        applied: stored.snapshot.position.index,
        heartbeat_tick: 1,
        election_tick: CHECK_QUORUM_TICKS,
        max_size_per_msg: MAX_APPEND_BYTES,
        check_quorum: true,
        pre_vote: true,
        ..raft::Config::default()
    };
    let voters = links.keys().copied().chain([id]).map(raft_id).collect();
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, Log::new(voters, stored), &silent).expect("the configuration is valid")
}
