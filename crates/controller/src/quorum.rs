//! Agreement among the controllers: Raft, for voters whose disks may have been emptied or restored.
//!
//! # Invariant
//!
//! No vote or acknowledgement leaves before what it promises is durable, and nothing reaches the
//! Raft library before the [`Guard`] allows it.

mod complaints;
mod election;
mod follower;
mod founding;
mod guard;
mod inbound;
mod leader;
mod leadership;
mod link;
mod message;
mod progress;
mod raft;
mod recovery;
mod second_round;
mod stall;
mod timer;
mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Position;
use hawser_model::{FeatureLevels, Instant, MetadataLogId, NodeId, Nonce};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{MetadataWait, Recovery};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use self::complaints::Complaint;
use self::complaints::Retreat;
use self::election::PreVotes;
use self::follower::Following;
pub use self::founding::is_founded;
use self::guard::{Guard, Report};
use self::leadership::Leadership;
use self::link::Link;
use self::message::Body;
use self::raft::Raft;
use self::recovery::LossSearch;
use self::second_round::Ballot;
use self::stall::StallWatch;
use self::timer::ElectionTimer;
use self::voters::ReportedMembers;
use crate::heard::{HeardController, HeardControllers};
use crate::image::{Decisions, MetadataImage, Snapshot};
use crate::membership::Membership;
use crate::store::Stored;
use crate::witnesses::{Roster, Testimony, Witnesses};
use crate::{Effect, Settings, waits};

const TICKS_PER_ELECTION_TIMEOUT: u32 = 4;
const RECONSIDER_AFTER: Duration = Duration::from_secs(3);
/// How long a peer may be silent before it is called missing.
const MISSING_AFTER: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct Quorum {
    raft: Raft,
    leadership: Option<Leadership>,
    following: Option<Following>,
    pre_votes: Option<PreVotes>,
    ballot: Ballot,
    image: MetadataImage,
    guard: Guard,
    loss_search: Option<LossSearch>,
    /// The history that we last gave up at an operator's word.
    dropped: Option<recovery::Dropped>,
    /// Why there has long been no leader.
    wait: Option<MetadataWait>,
    /// The roster of our log, when that ended here.
    roster: (Position, Roster),
    /// Why this build cannot join the quorum, once that is known.
    refusal: Option<String>,
    reported_members: Option<ReportedMembers>,
    /// Tells this run from others, on the links.
    boot: Nonce,
    /// With each controller that has spoken to us.
    links: BTreeMap<NodeId, Link>,
    /// Of our own store.
    stall: StallWatch,
    timer: ElectionTimer,
    tick: Duration,
    next_tick: Instant,
    next_warning: Instant,
    snapshot_bytes: u64,
    /// Whether a snapshot is being encoded, or waits in `encoded` for the next write.
    is_compacting: bool,
    pub encoded: Option<Snapshot>,
    pub is_store_full: bool,
    /// Those in our own file, which we tell the other controllers.
    topic_defaults: BTreeMap<String, String>,
    /// Of the latest message that we sent as a leader, in any term.
    serial: u64,
    next_slow_handover: Instant,
    last_retreat: Option<Retreat>,
    /// The brokers whose last report said that they hear us.
    callers: BTreeSet<NodeId>,
    /// A controller has started since we last had a leader. If its disk was restored, the next term
    /// may have been used before.
    has_seen_a_start: bool,
    /// An operator has said that the cluster is new.
    pub may_found: bool,
    stopping: bool,
    rng: StdRng,
}

impl Quorum {
    /// The `founders` are the voters until a log, ours or another's, says otherwise.
    pub fn new(
        id: NodeId,
        founders: &[NodeId],
        settings: &Settings,
        stored: Stored,
        seed: u64,
        now: Instant,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (boot, mut guard) = (Nonce::new(rng.random()), Guard::new(id));
        guard.witnesses.question = boot;
        Self {
            image: MetadataImage::restore(&stored.snapshot),
            raft: Raft::new(id, Membership::of(founders.iter().copied()), stored),
            leadership: None,
            following: None,
            pre_votes: None,
            ballot: Ballot::default(),
            guard,
            loss_search: None,
            dropped: None,
            wait: None,
            roster: Default::default(),
            refusal: None,
            reported_members: None,
            boot,
            links: BTreeMap::new(),
            stall: StallWatch::default(),
            timer: ElectionTimer::new(now, settings.election_timeout),
            tick: settings.election_timeout / TICKS_PER_ELECTION_TIMEOUT,
            next_tick: now,
            next_warning: now + WARNING_INTERVAL,
            snapshot_bytes: settings.snapshot_bytes,
            is_compacting: false,
            encoded: None,
            topic_defaults: settings.topic_defaults.clone(),
            serial: 0,
            next_slow_handover: now,
            last_retreat: None,
            callers: BTreeSet::new(),
            has_seen_a_start: true,
            is_store_full: false,
            may_found: false,
            stopping: false,
            rng,
        }
    }

    pub fn image(&self) -> &MetadataImage {
        &self.image
    }

    /// See [`MetadataImage::keep_later_changes`].
    pub fn keep_later_changes(&mut self, is_needed: bool) {
        self.image.keep_later_changes(is_needed);
    }

    pub fn leader(&self) -> Option<NodeId> {
        let following = self.following.as_ref().filter(|it| it.reply.term == self.raft.term());
        self.is_leader().then(|| self.raft.id()).or(following.map(|it| it.leader))
    }

    pub fn is_leader(&self) -> bool {
        self.raft.is_leader()
    }

    pub fn last(&self) -> Position {
        self.raft.last()
    }

    pub fn has_caught_up(&self) -> bool {
        let is_new = self.last() == Position::default() && self.guard.proof(None).is_none();
        (self.may_lead() && self.leader().is_some()) || (is_new && self.awaits_only_brokers())
    }

    pub fn awaits_only_brokers(&self) -> bool {
        self.guard.has_heard_all(self.members())
    }

    pub fn witnesses(&self) -> &Witnesses {
        &self.guard.witnesses
    }

    /// `said` is `None` if the broker is still opening its disks.
    pub fn take_testimony(&mut self, now: Instant, broker: NodeId, said: Option<Testimony>) {
        self.guard.take_testimony(now, broker, said);
    }

    pub fn has_consent(&self, needed: &Recovery) -> bool {
        self.guard.consent.1.covers(needed)
    }

    pub fn wait(&self) -> Option<&MetadataWait> {
        self.wait.as_ref()
    }

    /// The members that the quorum cannot count on, because they are silent or write nothing.
    pub fn missing(&self, now: Instant) -> Vec<NodeId> {
        let own = self.is_stalled().then(|| self.raft.id());
        let others = self.peers().filter(|&id| self.is_silent(now, id) || self.has_stalled(id));
        others.chain(own).collect()
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.is_stalled()
    }

    /// A new leader has not watched its followers yet, and so needs their own word. That does not
    /// cover one that the leader's entries do not reach.
    fn has_stalled(&self, peer: NodeId) -> bool {
        let progress = self.leadership.as_ref().and_then(|it| it.followers.get(&peer));
        progress.is_some_and(|it| it.stall.is_stalled())
            || self.links.get(&peer).is_some_and(|it| it.is_stalled)
    }

    /// The silent members, and those that a salvage waits for since later metadata lists them.
    pub fn awaited(&self, now: Instant) -> BTreeSet<NodeId> {
        let listed = self.loss_search.iter().flat_map(|it| it.listed.iter().copied());
        let others = listed.filter(|&id| id != self.raft.id()).chain(self.peers());
        // Controllers that wait to be founded have nothing to tell each other.
        let was_heard = |id| self.links.get(&id).is_some_and(|it| it.last_heard.is_some());
        let is_idle = |id| self.awaits_founding() && was_heard(id);
        others.filter(|&id| self.is_silent(now, id) && !is_idle(id)).collect()
    }

    fn is_silent(&self, now: Instant, id: NodeId) -> bool {
        self.links.get(&id).and_then(|it| it.last_heard).is_none_or(|at| now - at > MISSING_AFTER)
    }

    /// This controller and those that are not missing.
    pub fn heard(&self, now: Instant) -> HeardControllers {
        let missing = self.missing(now);
        let others = self.peers().filter(|id| !missing.contains(id)).filter_map(|id| {
            let link = self.links.get(&id)?;
            let topic_defaults = link.their_topic_defaults.clone();
            Some(HeardController {
                id,
                levels: link.their_levels?,
                topic_defaults,
                is_full: link.is_full,
            })
        });
        let (id, levels) = (self.raft.id(), FeatureLevels::SUPPORTED);
        let topic_defaults = Some(self.topic_defaults.clone());
        others
            .chain([HeardController { id, levels, topic_defaults, is_full: self.is_store_full }])
            .collect()
    }

    /// The last index in a leader's log, and on the disk of each follower that is not silent.
    pub fn stored(&self, now: Instant) -> impl Iterator<Item = (NodeId, u64)> {
        let followers = self.leadership.iter().flat_map(|it| &it.followers);
        let heard = followers.filter(move |(id, _)| !self.is_silent(now, **id));
        heard.map(|(&id, it)| (id, it.matched)).chain([(self.raft.id(), self.last().index)])
    }

    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    pub fn persisted(&mut self, out: &mut Vec<Effect>) {
        self.stall.note_progress();
        self.raft.persisted(out);
    }

    pub fn peer_down(&mut self, now: Instant, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.sever(&mut self.rng);
        }
        if let Some(progress) = self.progress(peer) {
            progress.answered_at = None;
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
        self.watch_store(now);
        self.forget_old_reports(now);
        if now >= self.next_tick {
            self.guard.forget_old(now);
        }
        self.timer.turn = self.raft.members().voters.range(..self.raft.id()).count() as u32;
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
            self.ask_for_pre_votes(now, out);
        }
        self.flush(now, out);
        if self.is_leader() { self.next_tick } else { self.next_tick.min(self.timer.deadline) }
    }

    /// Sends, applies and writes whatever the events so far have led to.
    fn flush(&mut self, now: Instant, out: &mut Vec<Effect>) {
        self.commit();
        self.follow_role(now);
        self.replicate(out);
        self.acknowledge(out);
        let committed = self.raft.committed();
        let unapplied = self.raft.entries_after(self.image.applied.index).iter();
        for entry in unapplied.take_while(|entry| entry.position.index <= committed) {
            self.image.apply(entry.position, &entry.data);
        }
        self.may_found &= !self.image.cluster.is_founded();
        self.compact(out);
        self.raft.flush(now, out);
    }

    fn compact(&mut self, out: &mut Vec<Effect>) {
        let has_old_secrets = self.image.mirror_removed_at > self.raft.snapshot().position.index;
        if let Some(Snapshot(snapshot)) =
            self.encoded.take_if(|_| has_old_secrets || self.raft.has_staged())
        {
            self.is_compacting = false;
            self.raft.compact(snapshot);
        } else if !self.is_compacting
            && (has_old_secrets
                || self.raft.is_snapshot_due(self.snapshot_bytes, self.image.applied.index))
        {
            self.is_compacting = true;
            out.push(Effect::Encode(self.image.freeze().into()));
        }
    }

    fn watch_store(&mut self, now: Instant) {
        match (self.stall.observe(now, self.raft.is_writing()), self.is_stalled()) {
            (true, true) => tracing::error!(
                "the controller's disk is stalled; stop no other controller until it writes again"
            ),
            (true, false) => tracing::info!("the controller's disk writes again"),
            (false, _) => {}
        }
    }

    fn note_leader(&mut self) {
        (self.loss_search, self.wait, self.has_seen_a_start) = (None, None, false);
        self.guard.note_leader();
    }

    fn refresh_roster(&mut self) {
        if self.roster.0 != self.last() {
            let (cluster, last) = (&self.image.cluster, self.last());
            self.roster = (last, Roster::of(cluster));
            let unapplied = self.raft.entries_after(self.image.applied.index).iter();
            let records =
                unapplied.flat_map(|it| Decisions::decode(&it.data)).flat_map(|it| it.records);
            records.for_each(|record| self.roster.1.follow(&record, cluster.topics().len() > 0));
        }
    }

    fn survey(&mut self, now: Instant) {
        self.refresh_roster();
        let own = Report { members: self.members().clone(), ..self.report() };
        let Some(term) = self.guard.conclude(now, &own, &mut self.rng) else { return };
        self.raft.step_down(term);
        self.timer.hurry(now, &mut self.rng);
    }

    /// Puts `stored` in place of all that we have, and behaves as if restarted with it.
    fn start_from(&mut self, stored: Stored) {
        (self.boot, self.links) = (Nonce::new(self.rng.random()), BTreeMap::new());
        (self.loss_search, self.wait) = (None, None);
        self.guard.restart();
        (self.leadership, self.following, self.pre_votes) = (None, None, None);
        self.image = MetadataImage::restore(&stored.snapshot);
        self.raft.replace(stored);
    }

    fn may_lead(&self) -> bool {
        self.guard.may_lead(self.log_id(), self.last())
    }

    /// Ours or, while we have none, the one that an operator has chosen.
    fn log_id(&self) -> Option<MetadataLogId> {
        self.image.cluster.metadata_log_id().or(self
            .guard
            .consent
            .1
            .from
            .map(|it| it.metadata_log_id))
    }

    fn tick_as_standby(&mut self, now: Instant, out: &mut Vec<Effect>) {
        self.look_for_a_founding();
        if self.timer.offline_for(now) > RECONSIDER_AFTER {
            self.guard.reconsider(self.last());
            if self.guard.is_surveying() {
                self.guard.heed_brokers();
            }
            self.search_for_loss(now, out);
            self.explain_wait(now);
        }
        if self.guard.is_surveying() {
            // Whoever else has spoken to us may know of a quorum that we have forgotten.
            let asked: BTreeSet<_> = self.peers().chain(self.links.keys().copied()).collect();
            out.extend(asked.into_iter().map(|peer| self.seal(peer, Body::Query)));
        } else if let Some(leader) = self.leader().filter(|_| self.may_campaign()) {
            self.complain(now, leader, out);
        }
    }

    fn explain_wait(&mut self, now: Instant) {
        let found = self.loss_search.as_ref().and_then(|it| it.wait.as_ref());
        let wait = found.or(self.guard.wait.as_ref()).cloned();
        let absent = Vec::from_iter(self.awaited(now));
        let wait = wait.unwrap_or_else(|| match self.awaits_founding() {
            true => waits::for_founding(&absent),
            false => waits::for_controllers(&absent),
        });
        if now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            match self.members().contains(self.raft.id()) {
                true => tracing::warn!("{}", wait.text),
                false => tracing::warn!(
                    "this controller is not in the quorum; add it with `hawser controller add`, or stop it"
                ),
            }
        }
        self.wait = Some(MetadataWait { term: self.latest_term(), ..wait });
    }

    /// See [`MetadataWait::term`].
    pub fn latest_term(&self) -> u64 {
        let seen = self.witnesses().all().flat_map(|(_, said)| said.seen.iter().copied());
        let terms = seen.chain(self.guard.proof(None)).map(|it| it.position.term);
        terms.fold(self.raft.term(), u64::max)
    }

    fn report(&self) -> Report {
        let own = self.image.cluster.witness();
        let (log, witnesses) = (self.log_id(), &self.guard.witnesses);
        let proofs = own.into_iter().chain(self.guard.proof(log));
        let mut seen = witnesses.all().flat_map(|(_, said)| &said.seen);
        Report {
            term: self.raft.term(),
            last: self.last(),
            committed: proofs.max_by_key(|proof| proof.position),
            seen_by_brokers: Some(self.guard.seen_by_brokers()),
            roster: self.roster.1.clone(),
            has_heard_brokers: witnesses.awaited(&self.roster.1, log).is_none()
                && seen.all(|it| it.position <= self.last()),
            is_surveying: self.guard.is_surveying(),
            is_leader: self.is_leader(),
            is_salvaged: self.is_salvaged(),
            members: self.raft.members().clone(),
            controllers: self.image.cluster.controllers().to_vec(),
        }
    }

    /// For a survey, which takes the furthest log as the floor for its votes. Only what is durable
    /// can have counted toward a commit, and a hung disk must not set a floor that no other reaches.
    /// While a snapshot replaces the log, what was durable before is no longer known.
    fn durable_report(&self) -> Report {
        Report { last: self.raft.durable().max(self.raft.snapshot().position), ..self.report() }
    }

    /// Whether our log is a salvage that no leader has carried on from yet.
    fn is_salvaged(&self) -> bool {
        self.image.resumed() == Some(self.last())
    }

    fn seal(&self, to: NodeId, body: Body) -> Effect {
        let unused = Link::new(self.boot);
        let (link, cluster) = (self.links.get(&to).unwrap_or(&unused), &self.image.cluster);
        // An emptied controller does not know the cluster's level, and nothing of a finding is stored.
        let theirs = link.their_levels.filter(|_| matches!(body, Body::Finding(..)));
        let common = theirs.and_then(|it| it.newest_in_common(FeatureLevels::SUPPORTED));
        let bytes = link.seal(
            cluster.metadata_log_id(),
            body,
            &self.topic_defaults,
            (self.is_stalled(), self.is_store_full),
            common.unwrap_or(cluster.feature_level()),
        );
        Effect::Send { to, message: Message::Quorum(bytes) }
    }
}

#[cfg(test)]
mod log_tests;
#[cfg(test)]
mod tests;
