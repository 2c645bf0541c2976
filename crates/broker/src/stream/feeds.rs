//! The leader's end of the replication stream: one session with each broker that follows this one,
//! on which it sends feeds (replica fetch responses).
//!
//! # Invariant
//!
//! No more bytes are in flight than the follower's credit allows. Replicas that commits wait for
//! are served first. The others, called learners, may use only half of the credit, so a move cannot
//! delay commits. Jumps come last and are rate-limited, so a replica that has jumped can keep up
//! while the others wait for their jumps.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, Map, NodeId, ReplicaId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::pull::{Attempt, Feed, Follow, Item, Pull, Session, Step, Update};
use hawser_replication::{Exchange, Peer, Pending};

use crate::Broker;
use crate::replicas::Replicas;
use crate::tick_budget::TickBudget;

/// A feed is sent once it is this large, so that the follower can start to write it.
const FEED_BYTES: usize = 512 << 10;

/// When a broker comes back, all its replicas need to jump. Serving them in one step would stall
/// this broker.
const JUMP_BYTES_PER_TICK: usize = 1 << 20;

type Jumping = TickBudget<JUMP_BYTES_PER_TICK>;

#[derive(Default)]
pub struct Feeds {
    streams: BTreeMap<NodeId, Stream>,
    jumping: Jumping,
}

/// Identifies a feed. Its acknowledgement shows that the follower was still following after the
/// feed was sent.
#[derive(Clone, Copy)]
pub struct Probe {
    node: NodeId,
    session: Session,
    number: u64,
}

/// The session with one following broker. Each replica id in it is that of the follower's replica,
/// except for `Subscriber::leader`.
struct Stream {
    exchange: Exchange,
    subscribers: Map<ReplicaId, Subscriber>,
    /// Follow requests that depend on metadata which has not reached this broker yet.
    parked: BTreeMap<ReplicaId, (Attempt, Box<Follow>)>,
    electable_due: VecDeque<ReplicaId>,
    learners_due: VecDeque<ReplicaId>,
    jumps_due: VecDeque<ReplicaId>,
    /// Followers that lack only the new high watermark or other bounds, which are sent at the next
    /// tick.
    can_wait: Vec<ReplicaId>,
    credit: usize,
    /// The number, and the size in bytes, of each feed that has not been acknowledged.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
}

struct Subscriber {
    leader: ReplicaId,
    attempt: Attempt,
    is_due: bool,
    is_waiting: bool,
}

impl Feeds {
    pub fn offer(&mut self, peer: &Peer, pending: Pending) {
        if let Some(stream) = self.streams.get_mut(&peer.replica.node) {
            stream.offer(peer, pending);
        }
    }

    pub fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.streams.keys().copied()
    }

    pub fn unanswered_for(&self, node: NodeId, now: Instant) -> Duration {
        self.streams.get(&node).map_or(Duration::MAX, |it| it.exchange.unanswered_for(now))
    }

    pub fn probe(&mut self, node: NodeId) -> Option<Probe> {
        let exchange = &mut self.streams.get_mut(&node)?.exchange;
        Some(Probe { node, session: exchange.session(), number: exchange.probe() })
    }

    pub fn has_answered(&self, probe: Probe) -> bool {
        self.streams.get(&probe.node).is_some_and(|Stream { exchange, .. }| {
            exchange.session() == probe.session && exchange.acknowledged() >= probe.number
        })
    }

    pub fn tick(&mut self, cluster: &Cluster, now: Instant) {
        self.jumping.tick();
        for (&node, stream) in &mut self.streams {
            stream.exchange.tick(cluster.is_up(node), now);
            for replica_id in stream.can_wait.drain(..) {
                let Some(subscriber) = stream.subscribers.get_mut(&replica_id) else { continue };
                subscriber.is_waiting = false;
                if !std::mem::replace(&mut subscriber.is_due, true) {
                    stream.electable_due.push_back(replica_id);
                }
            }
        }
    }
}

impl Stream {
    fn new(session: Session) -> Self {
        Self {
            exchange: Exchange::new(session),
            subscribers: Map::default(),
            parked: BTreeMap::new(),
            electable_due: VecDeque::new(),
            learners_due: VecDeque::new(),
            jumps_due: VecDeque::new(),
            can_wait: Vec::new(),
            credit: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    fn offer(&mut self, peer: &Peer, pending: Pending) {
        let replica_id = peer.replica.id;
        let Some(subscriber) = self.subscribers.get_mut(&replica_id) else { return };
        match pending {
            Pending::Records if !std::mem::replace(&mut subscriber.is_due, true) => {
                let electable = peer.is_electable();
                let due = if electable { &mut self.electable_due } else { &mut self.learners_due };
                due.push_back(replica_id);
            }
            Pending::Jump if !std::mem::replace(&mut subscriber.is_due, true) => {
                self.jumps_due.push_back(replica_id);
            }
            Pending::Bounds if !std::mem::replace(&mut subscriber.is_waiting, true) => {
                self.can_wait.push(replica_id);
            }
            Pending::Records | Pending::Jump | Pending::Bounds => {}
        }
    }

    fn renew_credit(&mut self, credit: u32) {
        self.credit = credit as usize;
        let arrived = self.exchange.acknowledged();
        while let Some((_, size)) = self.in_flight.pop_front_if(|(number, _)| *number <= arrived) {
            self.in_flight_bytes -= size;
        }
    }

    fn next_due(&mut self, may_jump: bool) -> Option<ReplicaId> {
        if self.in_flight_bytes >= self.credit {
            return None;
        }
        let may_learn = self.in_flight_bytes < self.credit / 2;
        let due = self.electable_due.pop_front();
        due.or_else(|| self.learners_due.pop_front_if(|_| may_learn))
            .or_else(|| self.jumps_due.pop_front_if(|_| may_learn && may_jump))
    }

    /// The next item for a follower, and its size in bytes. If more remains to be sent, the
    /// follower is queued again.
    fn item_for(
        &mut self,
        replica_id: ReplicaId,
        replicas: &mut Replicas,
        jumping: &mut Jumping,
    ) -> Option<(Item, usize)> {
        let subscriber = self.subscribers.get_mut(&replica_id)?;
        subscriber.is_due = false;
        let attempt = subscriber.attempt;
        let (leader, log) = replicas.get_mut(subscriber.leader)?.replica.as_leader()?;
        // The follower's next batch may have left memory while it waited in another queue, so that
        // it now needs a jump.
        if !jumping.has_remaining()
            && let Some((peer, pending @ Pending::Jump)) = leader.pending_for(log, replica_id)
        {
            self.offer(peer, pending);
            return None;
        }
        let (step, size) = leader.feed(log, replica_id, FEED_BYTES)?;
        match step {
            // A piece that is not the last has hit the limit on producers sent or on producers
            // searched, so it was costly even if it is small.
            Step::Piece(_) => jumping.spend(size.max(JUMP_BYTES_PER_TICK / 2)),
            Step::Jump { .. } => jumping.spend(size + log.piece_search_cost()),
            _ => {}
        }
        if let Some((peer, pending)) = leader.pending_for(log, replica_id) {
            self.offer(peer, pending);
        }
        // Producers that write between two pieces must be sent again, so one jump is finished
        // before the next is served.
        if matches!(step, Step::Piece(_)) && self.jumps_due.back() == Some(&replica_id) {
            self.jumps_due.rotate_right(1);
        }
        Some((Item { replica_id, attempt, step }, size))
    }

    fn next_feed(
        &mut self,
        replicas: &mut Replicas,
        jumping: &mut Jumping,
        now: Instant,
    ) -> Option<Feed> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        while bytes < FEED_BYTES
            && let Some(replica_id) = self.next_due(jumping.has_remaining())
        {
            if let Some((item, size)) = self.item_for(replica_id, replicas, jumping) {
                items.push(item);
                bytes += size;
                self.in_flight_bytes += size;
            }
        }
        if items.is_empty() && !self.exchange.must_send() {
            return None;
        }
        let envelope = self.exchange.next_envelope(!items.is_empty(), now);
        if bytes > 0 {
            self.in_flight.push_back((envelope.number, bytes));
        }
        Some(Feed::Items { envelope, items })
    }
}

impl Broker {
    pub(crate) fn take_pull(&mut self, from: NodeId, pull: Pull) {
        let Pull { envelope, credit, updates } = pull;
        let current = self.feeds.streams.get(&from).map(|stream| stream.exchange.session());
        if current > Some(envelope.session) {
            return;
        }
        if current < Some(envelope.session) {
            self.end_session(from, Stream::new(envelope.session));
        }
        let stream = self.feeds.streams.get_mut(&from).expect("it was there, or was just made");
        if !stream.exchange.receive(&envelope, !updates.is_empty(), self.clock.now()) {
            return self.send(from, Message::Feed(Feed::Reset(envelope.session)));
        }
        stream.renew_credit(credit);
        updates
            .into_iter()
            .for_each(|(replica_id, update)| self.take_update(from, replica_id, update));
        self.confirmations.recheck();
    }

    fn end_session(&mut self, node: NodeId, next: Stream) {
        let ended = self.feeds.streams.insert(node, next);
        for (replica_id, subscriber) in ended.into_iter().flat_map(|stream| stream.subscribers) {
            if let Some((leader, _)) = self.replicas.edit_leader(subscriber.leader) {
                leader.unsubscribe(replica_id);
            }
        }
    }

    fn take_update(&mut self, from: NodeId, replica_id: ReplicaId, update: Update) {
        let stream = self.feeds.streams.get_mut(&from).expect("its pull was just received");
        match update {
            Update::Follow(attempt, follow) => self.take_follow(from, replica_id, attempt, follow),
            Update::Progress(progress) => {
                let ours = stream.subscribers.get(&replica_id).map(|subscriber| subscriber.leader);
                if let Some((leader, _)) = ours.and_then(|ours| self.replicas.edit_leader(ours)) {
                    leader.record_progress(replica_id, progress);
                }
            }
            Update::Unfollow { epoch } => {
                stream.parked.remove(&replica_id);
                let ours =
                    stream.subscribers.remove(&replica_id).map(|subscriber| subscriber.leader);
                if let Some((leader, _)) = ours.and_then(|ours| self.replicas.edit_leader(ours)) {
                    leader.unsubscribe(replica_id);
                    leader.hear_of(epoch);
                }
            }
        }
    }

    fn take_follow(
        &mut self,
        from: NodeId,
        replica_id: ReplicaId,
        attempt: Attempt,
        follow: Box<Follow>,
    ) {
        let stream = self.feeds.streams.get_mut(&from).expect("a follow comes on a stream");
        let partition = self.cluster.partition(follow.partition);
        if partition.is_some_and(|partition| partition.epoch > follow.epoch) {
            return; // The follower will ask again when its metadata shows the later epoch.
        }
        let by = stream.exchange.session().follower;
        if let Some(ours) = partition.filter(|it| it.epoch == follow.epoch).and_then(|it| it.leader)
            && let Some((leader, log)) = self.replicas.edit_leader(ours)
            && leader.subscribe(log, replica_id, by, &follow)
        {
            let subscriber = Subscriber { leader: ours, attempt, is_due: false, is_waiting: false };
            stream.subscribers.insert(replica_id, subscriber);
        } else {
            stream.parked.insert(replica_id, (attempt, follow));
        }
    }

    pub(crate) fn retry_parked_follows(&mut self) {
        let mut parked = Vec::new();
        for (&node, stream) in &mut self.feeds.streams {
            parked.extend(std::mem::take(&mut stream.parked).into_iter().map(|it| (node, it)));
        }
        for (node, (replica_id, (attempt, follow))) in parked {
            self.take_follow(node, replica_id, attempt, follow);
        }
    }

    /// Settles the leaders that have followers on `node`. That broker's state has changed, which
    /// decides whether its replicas may join the ISR.
    pub(crate) fn reconsider_followers_on(&mut self, node: NodeId) {
        for subscriber in
            self.feeds.streams.get(&node).iter().flat_map(|it| it.subscribers.values())
        {
            self.replicas.touch(subscriber.leader);
        }
    }

    pub(crate) fn send_feeds(&mut self) {
        let mut feeds = Vec::new();
        let Feeds { streams, jumping } = &mut self.feeds;
        for (&node, stream) in streams {
            while let Some(feed) = stream.next_feed(&mut self.replicas, jumping, self.clock.now()) {
                feeds.push((node, feed));
            }
        }
        feeds.into_iter().for_each(|(node, feed)| self.send(node, Message::Feed(feed)));
    }
}
