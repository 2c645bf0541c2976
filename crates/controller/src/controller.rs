//! One controller: events and the time go in, effects come out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::ClusterSecret;
use hawser_model::metadata::{self, Cluster};
use hawser_model::{Instant, MetadataLogId, NodeId, Now, TopicId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::{FromBroker, FromController};
use hawser_protocol::peer::status_query::{Overview, PartitionView};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::active::Active;
use crate::clock::AwakeClock;
use crate::quorum::Quorum;
use crate::state_machine::{Clocks, PendingImage};
use crate::witnesses::{self, Standing};
use crate::{Effect, Event, Settings, Stored};

/// A standby that takes over within this time of seeing a broker's process end still fences that
/// broker at once.
const ENDS_REMEMBERED: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct Controller {
    id: NodeId,
    /// The controllers that the configuration lists. They found the cluster if there is none.
    contacts: Vec<metadata::Controller>,
    /// The controllers that the metadata lists, as the I/O layer was last told.
    announced: Vec<metadata::Controller>,
    settings: Settings,
    clock: AwakeClock,
    quorum: Quorum,
    active: Option<Active>,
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
            spare_pending_image: None,
            ended: BTreeMap::new(),
            next_warning: Instant::default(),
            rng,
        }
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

    /// The `controller.accept_loss` that this controller's log asks for, if it does.
    pub fn awaited_consent(&self) -> Option<u64> {
        self.quorum.awaited_consent()
    }

    /// Why this build cannot take part in the cluster, if it cannot. The process should then exit.
    pub fn refusal(&self) -> Option<&str> {
        self.quorum.refusal()
    }

    /// The metadata, as far as this controller knows it to be committed.
    pub fn cluster(&self) -> &Cluster {
        &self.quorum.image().cluster
    }

    /// Whether the broker has shown no disk since the quorum's restart.
    pub fn is_unheard(&self, broker: NodeId) -> bool {
        self.quorum.image().notes.is_unheard(broker)
    }

    /// The cluster's overview as of the last step. `None` unless this controller is the active one.
    pub fn overview(&self) -> Option<Overview> {
        Some(self.active.as_ref()?.overview(self.clock.last_read(), &self.quorum))
    }

    /// A page of a topic's partitions. `None` unless this controller is the active one.
    pub fn partitions(&self, topic: TopicId, first: u32) -> Option<Vec<PartitionView>> {
        Some(self.active.as_ref()?.partitions(topic, first))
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
        self.advance_quorum(now, out);
        self.follow_quorum(now, outside, out);
        if let Some(active) = &mut self.active {
            active.propose(Now { instant: now, wall }, &mut self.quorum);
        }
        let wake = self.advance_quorum(now, out);
        self.follow_quorum(now, outside, out);
        if let Some(active) = &mut self.active {
            active.publish(now, &self.quorum, out);
        }
        self.clock.set_alarm(wake)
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
            Event::Stop => self.quorum.stop(now),
        }
    }

    fn hear_broker(&mut self, now: Instant, from: NodeId, said: FromBroker, out: &mut Vec<Effect>) {
        let testimony = witnesses::testimony(&said);
        match &said {
            FromBroker::Metadata(cluster) => {
                return self.quorum.take_broker_metadata(cluster.clone());
            }
            FromBroker::Register(_) if testimony.is_none() => self.quorum.await_testimony(now),
            _ => {}
        }
        if matches!(said, FromBroker::Register(_)) {
            self.ended.remove(&from);
        }
        let of_disks = testimony.iter().flat_map(|it| it.seen.iter().copied());
        let judge = |seen| (witnesses::standing(seen, self.quorum.image()), seen);
        let worst = of_disks.chain(witnesses::of_sender(&said)).map(judge).max_by_key(|it| it.0);
        if let Some(testimony) = testimony {
            self.quorum.take_testimony(now, from, testimony);
        }
        match worst {
            Some((Standing::Lost, seen)) if self.active.is_some() => {
                tracing::error!(
                    broker = %from, seen = ?seen.position,
                    "a broker has seen decisions that the controllers have lost; stepping down"
                );
                self.quorum.halt_for(seen, out);
                self.resign_if_deposed();
            }
            Some((Standing::Ahead, _)) => {}
            _ if self.active.is_some() => return self.serve_broker(now, from, said, out),
            Some((Standing::Foreign, _)) => return,
            _ => {}
        }
        if said.hears(self.id) {
            self.quorum.plead(now, from, out);
        }
        let needs_referral = match &said {
            FromBroker::Heartbeat(heartbeat) => heartbeat.applied < self.cluster().position,
            _ => matches!(said, FromBroker::Register(_)),
        };
        out.push(Effect::tell(from, FromController::Standby));
        if needs_referral {
            out.push(Effect::tell(from, FromController::Referral(self.announced.clone())));
        }
    }

    /// Passes on to the active controller as much of a message as our history accounts for.
    fn serve_broker(
        &mut self,
        now: Instant,
        from: NodeId,
        mut said: FromBroker,
        out: &mut Vec<Effect>,
    ) {
        let image = self.quorum.image();
        let is_stranger = witnesses::of_sender(&said).is_some_and(|it| !image.accounts_for(it));
        let disks = witnesses::withhold_disks(&mut said, image);
        if (is_stranger || !disks.is_empty()) && now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            tracing::error!(
                broker = %from, ?disks,
                "a broker or its disks have seen metadata that contradicts the controllers', and \
                 are not used; see docs/runbooks/controller.md"
            );
        }
        match (&mut self.active, said) {
            (Some(active), said) if !is_stranger => {
                active.receive(now, from, said, &self.quorum, out)
            }
            (_, FromBroker::Register(registration)) => {
                let reason = "this broker's disks have seen metadata that the controllers lack, and \
                              have not been changed; see docs/runbooks/controller.md";
                let (boot, reason) = (registration.boot, reason.to_owned());
                out.push(Effect::tell(from, FromController::Refused { boot, reason }));
            }
            _ => {}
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
        if self.active.is_some() || self.quorum.leader().is_none() {
            return;
        }
        let pending =
            (self.spare_pending_image.take().and_then(|pending| pending.follow(now, image)))
                .unwrap_or_else(|| PendingImage::new(now, image, &self.settings));
        if self.quorum.leading_term().is_some() && image.applied == self.quorum.last() {
            let metadata_log_id = MetadataLogId::new(self.rng.random());
            let clocks = Clocks::new(self.id, image.notes.steady_time(), outside);
            let mut active =
                Active::take_over(self.id, pending, clocks, image, metadata_log_id, out);
            active.offer_secret(ClusterSecret::new(self.rng.random()));
            active.record_founders(&self.contacts);
            for (node, at) in std::mem::take(&mut self.ended) {
                if now - at < ENDS_REMEMBERED {
                    active.peer_down(now, node);
                }
            }
            self.active = Some(active);
        } else {
            self.spare_pending_image = Some(pending);
        }
    }
}
