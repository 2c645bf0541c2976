//! One controller: events and the time go in, effects come out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::ClusterSecret;
use hawser_model::metadata::{self, Cluster};
use hawser_model::{Instant, MetadataLogId, NodeId, Now, TopicId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::MetadataWait;
use hawser_protocol::peer::control::{FromBroker, FromController, WitnessReport};
use hawser_protocol::peer::status_query::{
    Busiest, Overview, PartitionView, TopicSearch, TopicSummary,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::active::Active;
use crate::clock::AwakeClock;
use crate::quorum::Quorum;
use crate::state_machine::{Clocks, PendingImage};
use crate::witnesses::{Testimony, of_sender};
use crate::{Effect, Event, Settings, Stored, refusals};

/// A standby that takes over within this time of seeing a broker's process end still fences that
/// broker at once.
const ENDS_REMEMBERED: Duration = Duration::from_secs(2);
const BETWEEN_SLICES: Duration = Duration::from_millis(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct Controller {
    id: NodeId,
    /// The controllers that the configuration lists. They are a new cluster's first voters.
    contacts: Vec<metadata::Controller>,
    /// The controllers that the metadata lists, as the I/O layer was last told.
    announced: Vec<metadata::Controller>,
    settings: Settings,
    clock: AwakeClock,
    quorum: Quorum,
    active: Option<Active>,
    has_been_active: bool,
    /// A pending image that a standby keeps up to date. With 200,000 partitions, building one would
    /// take longer than the other controllers wait for a new leader's first heartbeat.
    spare_pending_image: Option<PendingImage>,
    /// The nodes whose processes a standby has seen end and not start again, and when. The active
    /// controller may have died with them, before it could fence them.
    ended: BTreeMap<NodeId, Instant>,
    next_warning: Instant,
    rng: StdRng,
}

impl Controller {
    /// `seed` is the only source of randomness, and must differ from one start to the next.
    /// The settings must have passed [`Settings::check`].
    pub fn new(
        id: NodeId,
        contacts: Vec<metadata::Controller>,
        settings: Settings,
        stored: Stored,
        seed: u64,
        now: Now,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let founders: Vec<_> = contacts.iter().map(|contact| contact.id).collect();
        let quorum = Quorum::new(id, &founders, &settings, stored, rng.random(), now.instant);
        Self {
            id,
            contacts,
            announced: Vec::new(),
            settings,
            clock: AwakeClock::new(now.instant),
            quorum,
            active: None,
            has_been_active: false,
            spare_pending_image: None,
            ended: BTreeMap::new(),
            next_warning: Instant::default(),
            rng,
        }
    }

    /// Lets this controller found a cluster, which no controller does unasked: disks that were emptied, or
    /// are not mounted, look just like a new cluster's. It changes nothing where a cluster is known.
    pub fn found(&mut self) {
        self.quorum.may_found = true;
    }

    /// Whether this is the active controller. After [`Event::Stop`], the process may exit once this
    /// is false.
    pub fn is_active(&self) -> bool {
        self.quorum.is_leader()
    }

    /// Whether this controller has recovered all that it may have had before this start, so that
    /// another one can safely be stopped.
    pub fn has_caught_up(&self) -> bool {
        self.quorum.has_caught_up()
    }

    /// Whether this controller's store has finished none of its writes for a long time.
    pub fn is_stalled(&self) -> bool {
        self.quorum.is_stalled()
    }

    /// The controllers that its log names as missing, while none is active.
    pub fn awaited(&self) -> BTreeSet<NodeId> {
        self.quorum.awaited(self.clock.last_read())
    }

    /// Whether this controller and all the others have started, and can go on only with brokers.
    pub fn awaits_only_brokers(&self) -> bool {
        self.quorum.awaits_only_brokers()
    }

    /// Why no controller is active, or why this one refuses a broker.
    pub fn wait(&self) -> Option<MetadataWait> {
        match &self.active {
            Some(active) => active.refusals.wait(self.clock.last_read(), &self.quorum),
            None => self.quorum.wait().cloned(),
        }
    }

    /// Why this build cannot take part in the cluster, if it cannot. The process should then exit.
    pub fn refusal(&self) -> Option<&str> {
        self.quorum.refusal()
    }

    /// The metadata, as far as this controller knows it to be committed.
    pub fn cluster(&self) -> &Cluster {
        &self.quorum.image().cluster
    }

    /// The cluster's overview as of the last step. `None` unless this controller is the active one.
    pub fn overview(&self) -> Option<Overview> {
        Some(self.active.as_ref()?.overview(self.clock.last_read(), &self.quorum))
    }

    /// The topics that match, and how many more do. `None` unless this controller is the active one.
    pub fn topics(&self, search: &TopicSearch) -> Option<(Vec<TopicSummary>, usize)> {
        Some(self.active.as_ref()?.topics(search))
    }

    /// The traffic of all topics, or of one. `None` unless this controller is the active one.
    pub fn busiest(&self, topic: Option<&str>) -> Option<Busiest> {
        Some(self.active.as_ref()?.busiest(topic))
    }

    /// A page of a topic's partitions. `None` unless this controller is the active one.
    pub fn partitions(&self, topic: TopicId, first: u32) -> Option<Vec<PartitionView>> {
        Some(self.active.as_ref()?.partitions(topic, first))
    }

    /// Names the nodes that the I/O layer reaches only through a third, for the status.
    pub fn note_tunnels(&mut self, others: Vec<NodeId>) {
        if let Some(active) = &mut self.active {
            active.tunnels = others;
        }
    }

    /// Handles all the events that have arrived, which may be none. Returns the latest time at
    /// which to call again.
    pub fn step(
        &mut self,
        now: Now,
        events: impl IntoIterator<Item = Event>,
        out: &mut Vec<Effect>,
    ) -> Instant {
        let (outside, wall) = (now, now.wall);
        let now = self.clock.read(outside.instant);
        if let Some(active) = &mut self.active {
            active.read_clocks(outside);
        }
        for event in events {
            self.handle(now, event, out);
        }
        self.review_refusals(now, out);
        self.advance_quorum(now, out);
        self.follow_quorum(now, outside, out);
        let propose = |it: &mut Active| it.propose(Now { instant: now, wall }, &mut self.quorum);
        let has_more = self.active.as_mut().is_some_and(propose);
        let wake = self.advance_quorum(now, out);
        let wake = if has_more { wake.min(now + BETWEEN_SLICES) } else { wake };
        self.follow_quorum(now, outside, out);
        let broadcast = self.active.as_mut().and_then(|it| it.publish(now, &self.quorum, out));
        self.clock.set_alarm(broadcast.map_or(wake, |it| it.min(wake)))
    }

    /// Tells the I/O layer of new controllers, ahead of any message to them.
    fn advance_quorum(&mut self, now: Instant, out: &mut Vec<Effect>) -> Instant {
        let wake = self.quorum.advance(now, out);
        let listed = self.quorum.image().cluster.controllers();
        if listed != self.announced && !listed.is_empty() {
            let unlisted =
                self.announced.iter().filter(|it| listed.iter().all(|new| new.id != it.id));
            // While a broker's id was listed, the list's address stood in for the broker's own.
            let brokers = unlisted.filter_map(|it| self.quorum.image().cluster.broker(it.id));
            out.extend(brokers.map(|it| Effect::Locate { node: it.id, address: it.peer.clone() }));
            self.announced = listed.to_vec();
            out.insert(0, Effect::Controllers(listed.to_vec()));
        }
        wake
    }

    fn handle(&mut self, now: Instant, event: Event, out: &mut Vec<Effect>) {
        match event {
            Event::Message { from, message: Message::ToController(message) } => {
                self.hear_broker(now, from, message, out);
            }
            Event::Message { from, message: Message::Quorum(bytes) } => {
                let complaint = self.quorum.receive(now, from, &bytes, out);
                if let (Some(complaint), Some(active)) = (complaint, &self.active)
                    && active.must_give_way(now, complaint)
                {
                    tracing::warn!(successor = %from, ?complaint, "brokers cannot reach us; handing over");
                    self.quorum.yield_to(now, from);
                }
                self.resign_if_deposed();
            }
            Event::Message { from, .. } => tracing::debug!(%from, "not meant for a controller"),
            Event::PeerDown(node) => {
                self.quorum.peer_down(now, node);
                match &mut self.active {
                    Some(active) => active.peer_down(now, node),
                    None => drop(self.ended.insert(node, now)),
                }
            }
            Event::BrokerDown { node, address } => {
                if self.cluster().broker(node).is_none_or(|it| it.peer == address) {
                    self.handle(now, Event::PeerDown(node), out);
                }
            }
            Event::Persisted => self.quorum.persisted(out),
            Event::Encoded(snapshot) => self.quorum.encoded = Some(snapshot),
            Event::StoreFull(is_full) => self.quorum.is_store_full = is_full,
            Event::Found => self.found(),
            Event::Stop => self.quorum.stop(now),
        }
    }

    fn hear_broker(
        &mut self,
        now: Instant,
        from: NodeId,
        mut said: FromBroker,
        out: &mut Vec<Effect>,
    ) {
        let (testimony, image) = (Testimony::of(&said), self.quorum.image());
        let seen = testimony.iter().flat_map(|it| &it.seen).copied();
        let is_ours = seen.chain(of_sender(&said)).all(|it| image.accounts_for(it));
        let is_report = matches!(said, FromBroker::Register(_) | FromBroker::Heartbeat(_));
        match said {
            FromBroker::Metadata(cluster) => return self.quorum.take_broker_metadata(cluster),
            FromBroker::Recover(consent) => {
                self.quorum.take_consent(now, *consent);
                return self.resign_if_deposed();
            }
            FromBroker::Register(_) => drop(self.ended.remove(&from)),
            _ => {}
        }
        let looks_new = matches!(&said, FromBroker::Register(it)
            if it.witness_report == WitnessReport::Opening(None) && !it.disks.is_empty());
        let question = self.quorum.witnesses().question;
        if testimony.as_ref().is_some_and(|it| !it.answers(question)) {
            out.push(Effect::tell(from, FromController::Question(question)));
        }
        if is_report && !looks_new {
            self.quorum.take_testimony(now, from, testimony);
        }
        let logs = self.cluster().metadata_log_id().zip(of_sender(&said));
        if let Some(active) = &mut self.active {
            if active.refusals.admit(from, &mut said, &mut self.quorum) {
                return active.receive(now, from, said, &self.quorum, out);
            }
        } else if logs.is_none_or(|(ours, theirs)| ours == theirs.metadata_log_id) {
            if is_report {
                self.quorum.plead(now, from, is_ours && said.hears(self.id), out);
            }
            let needs_referral = match &said {
                FromBroker::Heartbeat(heartbeat) => heartbeat.applied < self.cluster().position,
                _ => is_report,
            };
            out.push(Effect::tell(from, FromController::Standby));
            if needs_referral {
                out.push(Effect::tell(from, FromController::Referral(self.announced.clone())));
            }
        }
        if let Some(wait) = self.wait().filter(|_| is_report) {
            out.push(Effect::tell(from, refusals::explain(wait, &said, self.quorum.image())));
        }
    }

    /// Reports the brokers that are refused, or makes way for the salvage that takes them back.
    fn review_refusals(&mut self, now: Instant, out: &mut Vec<Effect>) {
        let Some(wait) = self.active.as_ref().and_then(|_| self.wait()) else { return };
        if wait.recovery.is_some_and(|it| it.from.is_none() && self.quorum.has_consent(&it)) {
            tracing::error!(
                "a broker has seen failovers that the controllers have lost; stepping down"
            );
            self.quorum.halt(out);
            self.resign_if_deposed();
        } else if now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            tracing::error!("{}", wait.text);
        }
    }

    fn resign_if_deposed(&mut self) {
        let term = self.quorum.leading_term();
        if self.active.take_if(|active| Some(active.term) != term).is_some() {
            tracing::info!("this controller is no longer the active one");
        }
    }

    /// Makes this controller active once it is the Raft leader and has applied its whole log. On a
    /// standby, keeps the pending image up to date.
    fn follow_quorum(&mut self, now: Instant, outside: Now, out: &mut Vec<Effect>) {
        self.resign_if_deposed();
        let image = self.quorum.image();
        // A leader that has just been deposed is needed for the election first.
        let is_busy = self.quorum.leader().is_none() && self.has_been_active;
        if self.active.is_some() || (is_busy && self.spare_pending_image.is_none()) {
            return;
        }
        let pending =
            (self.spare_pending_image.take().and_then(|pending| pending.follow(now, image)))
                .unwrap_or_else(|| PendingImage::new(now, image, &self.settings));
        if self.quorum.leading_term().is_some() && image.applied == self.quorum.last() {
            let metadata_log_id = MetadataLogId::new(self.rng.random());
            let mut clocks = Clocks::new(self.id, image.notes.steady_time(), outside);
            if image.cluster.metadata_log_id().is_none() {
                clocks.found_cluster();
            }
            let mut active =
                Active::take_over(self.id, pending, clocks, image, metadata_log_id, out);
            active.offer_secret(ClusterSecret::new(self.rng.random()));
            active.record_founders(&self.contacts);
            active.addresses.contacts.clone_from(&self.contacts);
            for (node, at) in std::mem::take(&mut self.ended) {
                if now - at < ENDS_REMEMBERED {
                    active.peer_down(now, node);
                }
            }
            (self.active, self.has_been_active) = (Some(active), true);
        } else {
            self.spare_pending_image = Some(pending);
        }
        // A standby that had to build its pending image again would only fall further behind.
        self.quorum.keep_later_changes(self.active.is_none());
    }
}
