//! The leader's end of the replication stream: one session with each broker that follows this one,
//! on which it sends feeds (replica fetch responses).
//!
//! # Invariant
//!
//! No more bytes are in flight than the follower's credit allows. Replicas that commits wait for
//! are served first. The others, called learners, may use only half of the credit, so a move cannot
//! delay commits. Jumps come last and are rate-limited, so a replica that has jumped can keep up
//! while the others wait for their jumps.

mod fed;

use std::collections::{BTreeMap, VecDeque};

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, Map, NodeId, ReplicaId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::pull::{Attempt, Feed, Follow, Item, Pull, Session, Step, Update};
use hawser_replication::{Exchange, Peer, Pending};

pub use self::fed::Fed;
use crate::backfills::throttle;
use crate::env::Env;
use crate::lease::version_to_tell;
use crate::replicas::{Post, Replicas};
use crate::tick_budget::TickBudget;
use crate::view::View;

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
    /// The items that have been made already for each of the next feeds, and their size, which counts as in flight.
    ready: VecDeque<(Vec<Item>, usize)>,
    credit: usize,
    /// The number, and the size in bytes, of each feed that has not been acknowledged.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
}

struct Subscriber {
    leader: ReplicaId,
    attempt: Attempt,
    is_due: bool,
}

/// A follower for which its leader has something.
#[derive(Clone, Copy)]
struct Offer {
    follower: ReplicaId,
    is_electable: bool,
    pending: Pending,
}

impl Offer {
    fn new(peer: &Peer, pending: Pending) -> Self {
        Self { follower: peer.replica.id, is_electable: peer.is_electable(), pending }
    }
}

impl Feeds {
    pub fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.streams.keys().copied()
    }

    pub fn exchanges(&self) -> impl Iterator<Item = (NodeId, &Exchange)> {
        self.streams.iter().map(|(&node, stream)| (node, &stream.exchange))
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
        }
    }

    /// Returns true if the pull was next in its session, and so may have answered a probe.
    pub fn take_pull(
        &mut self,
        env: &mut Env,
        replicas: &mut Replicas,
        from: NodeId,
        pull: Pull,
    ) -> bool {
        let Pull { envelope, credit, updates } = pull;
        let stream = self.streams.entry(from).or_insert_with(|| Stream::new(envelope.session));
        let known = stream.exchange.session();
        if known > envelope.session && !was_undone(&env.view.cluster, from, known, envelope.session)
        {
            // Restored controllers may have given a new process the epoch of the last. It then starts
            // over until its session is the later one. The sender of a late pull ignores this.
            if known.follower == envelope.session.follower {
                env.out.send(from, Message::Feed(Feed::Reset(envelope.session)));
            }
            return false;
        }
        if known != envelope.session {
            let ended = std::mem::replace(stream, Stream::new(envelope.session));
            // If the pull is a late one, an idle follower hears only from us that its session is over.
            stream.exchange.probe();
            for (replica_id, subscriber) in ended.subscribers {
                replicas.unsubscribe(subscriber.leader, replica_id);
            }
        }
        if !stream.exchange.receive(&envelope, !updates.is_empty(), env.view.now()) {
            env.out.send(from, Message::Feed(Feed::Reset(envelope.session)));
            return false;
        }
        stream.renew_credit(credit);
        for (replica_id, update) in updates {
            stream.take_update(&env.view.cluster, replicas, replica_id, update);
        }
        true
    }

    /// Whether this broker's replica has asked to follow one that does not lead yet.
    pub fn has_parked(&self, (node, replica_id): (NodeId, ReplicaId)) -> bool {
        self.streams.get(&node).is_some_and(|it| it.parked.contains_key(&replica_id))
    }

    pub fn retry_parked_follows(&mut self, cluster: &Cluster, replicas: &mut Replicas) {
        for stream in self.streams.values_mut() {
            for (replica_id, (attempt, follow)) in std::mem::take(&mut stream.parked) {
                stream.take_follow(cluster, replicas, replica_id, attempt, follow);
            }
        }
    }

    /// The local leaders that have followers on `node`.
    pub fn leaders_followed_by(&self, node: NodeId) -> impl Iterator<Item = ReplicaId> {
        let subscribers =
            self.streams.get(&node).into_iter().flat_map(|it| it.subscribers.values());
        subscribers.map(|subscriber| subscriber.leader)
    }

    pub fn send(&mut self, env: &mut Env, replicas: &mut Replicas) {
        for (&node, stream) in &mut self.streams {
            while stream.may_send()
                && let Some(feed) = stream.next_feed(env.view, node, replicas, &mut self.jumping)
            {
                env.out.send(node, Message::Feed(feed));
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
            ready: VecDeque::new(),
            credit: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    fn offer(&mut self, Offer { follower, is_electable, pending }: Offer) {
        let Some(subscriber) = self.subscribers.get_mut(&follower) else { return };
        if !std::mem::replace(&mut subscriber.is_due, true) {
            let due = match pending {
                Pending::Jump => &mut self.jumps_due,
                Pending::Records if !is_electable => &mut self.learners_due,
                Pending::Records | Pending::Bounds => &mut self.electable_due,
            };
            due.push_back(follower);
        }
    }

    fn renew_credit(&mut self, credit: u32) {
        self.credit = credit as usize;
        let arrived = self.exchange.acknowledged();
        while let Some((_, size)) = self.in_flight.pop_front_if(|(number, _)| *number <= arrived) {
            self.in_flight_bytes -= size;
        }
    }

    fn may_send(&self) -> bool {
        let due = [&self.electable_due, &self.learners_due, &self.jumps_due];
        !self.ready.is_empty() || self.exchange.must_send() || due.iter().any(|it| !it.is_empty())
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
        let (attempt, own) = (subscriber.attempt, subscriber.leader);
        let mut feeder = replicas.feeder(own)?;
        let (leader, log) = feeder.state();
        // The follower's next batch may have left memory while it waited in another queue, so that
        // it now needs a jump.
        if !jumping.has_remaining()
            && let Some((peer, pending @ Pending::Jump)) = leader.pending_for(log, replica_id)
        {
            self.offer(Offer::new(peer, pending));
            return None;
        }
        let fed = feeder.feed(replica_id, FEED_BYTES);
        let (leader, log) = feeder.state();
        if leader.awaited_page(log).is_some() {
            // Settling begins the read.
            replicas.touch_later(own);
        }
        let ((step, size), feeder) = (fed?, replicas.feeder(own)?);
        let (leader, log) = feeder.state();
        match step {
            // A piece that is not the last has hit the limit on producers sent or on producers
            // searched, so it was costly even if it is small.
            Step::Piece(_) => jumping.spend(size.max(JUMP_BYTES_PER_TICK / 2)),
            Step::Page { .. } => jumping.spend(size),
            Step::Jump { .. } => jumping.spend(size + log.piece_search_cost()),
            _ => {}
        }
        match leader.pending_for(log, replica_id) {
            Some((_, Pending::Bounds)) => replicas.touch_later(own),
            Some((peer, pending)) => self.offer(Offer::new(peer, pending)),
            None => {}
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
        view: &View,
        follower: NodeId,
        replicas: &mut Replicas,
        jumping: &mut Jumping,
    ) -> Option<Feed> {
        let (mut items, mut bytes) = self.ready.pop_front().unwrap_or_default();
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
        let envelope = self.exchange.next_envelope(!items.is_empty(), view.now());
        if bytes > 0 {
            self.in_flight.push_back((envelope.number, bytes));
        }
        Some(Feed::Items {
            envelope,
            items,
            access: version_to_tell(view, follower).unwrap_or_default(),
        })
    }

    fn take_update(
        &mut self,
        cluster: &Cluster,
        replicas: &mut Replicas,
        replica_id: ReplicaId,
        update: Update,
    ) {
        match update {
            Update::Follow(attempt, follow) => {
                self.take_follow(cluster, replicas, replica_id, attempt, follow)
            }
            Update::Progress(progress) => {
                if let Some(subscriber) = self.subscribers.get(&replica_id) {
                    replicas.post(subscriber.leader, Post::Progress(replica_id, progress));
                }
            }
            Update::Unfollow { epoch } => {
                self.parked.remove(&replica_id);
                let ours = self.subscribers.remove(&replica_id);
                if let Some((leader, _)) =
                    ours.and_then(|it| replicas.edit_subscriptions(it.leader))
                {
                    leader.unsubscribe(replica_id);
                    leader.hear_of(epoch);
                }
            }
        }
    }

    fn take_follow(
        &mut self,
        cluster: &Cluster,
        replicas: &mut Replicas,
        replica_id: ReplicaId,
        attempt: Attempt,
        follow: Box<Follow>,
    ) {
        let partition = cluster.partition(follow.partition);
        if partition.is_some_and(|partition| partition.epoch > follow.epoch) {
            return; // The follower will ask again when its metadata shows the later epoch.
        }
        let by = self.exchange.session().follower;
        if let Some(ours) = partition.filter(|it| it.epoch == follow.epoch).and_then(|it| it.leader)
            && let Some((leader, log)) = replicas.edit_subscriptions(ours)
            && leader.subscribe(log, replica_id, by, &follow)
        {
            if throttle::applies(cluster, follow.partition, replica_id) {
                leader.leave_history_to_backfill(log, replica_id);
            }
            let subscriber = Subscriber { leader: ours, attempt, is_due: false };
            self.subscribers.insert(replica_id, subscriber);
        } else {
            self.parked.insert(replica_id, (attempt, follow));
        }
    }
}

/// Whether `known` belongs to a registration that the controllers have lost, and `new` to the one
/// that they have. Only then can a broker's current epoch be lower than one that it has had.
fn was_undone(cluster: &Cluster, node: NodeId, known: Session, new: Session) -> bool {
    cluster.broker(node).is_some_and(|broker| broker.broker_epoch == new.follower)
        && new.follower < known.follower
        && known.follower < cluster.next_broker_epoch()
}
