//! The follower's end of the replication stream: one session with each broker that this one
//! follows, on which it sends pulls (replica fetch requests).
//!
//! # Invariant
//!
//! A replica is given only the items that answer its latest follow request, and it is given all of
//! them, in order. When a message is lost, a new session begins and every replica sends a new
//! follow request.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, LeaderEpoch, Map, NodeId, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::pull::{Attempt, Feed, Item, Progress, Pull, Session, Step, Update};
use hawser_replication::Exchange;

use crate::disks::Disks;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::{Hosted, Post, Replicas};

const CREDIT_BYTES: u32 = 16 << 20;
/// Spares most pulls from growing their list.
const USUAL_UPDATES: usize = 16;

#[derive(Default)]
pub struct Pulls {
    streams: BTreeMap<NodeId, Stream>,
    last_serial: u64,
}

struct Stream {
    exchange: Exchange,
    following: Map<ReplicaId, Following>,
    last_attempt: Attempt,
    updates: Vec<(ReplicaId, Update)>,
    /// The bytes received since the last pull, which the leader still counts against our credit.
    received_bytes: usize,
}

struct Following {
    attempt: Attempt,
    /// The disk on whose credit the replica draws. A follower that is known to lack space needs none,
    /// since it is sent only what commits cannot do without.
    draws_on: Option<DiskSlot>,
}

impl Pulls {
    pub fn leaders(&self) -> impl Iterator<Item = NodeId> {
        self.streams.keys().copied()
    }

    pub fn exchanges(&self) -> impl Iterator<Item = (NodeId, &Exchange)> {
        self.streams.iter().map(|(&node, stream)| (node, &stream.exchange))
    }

    pub fn unfollow(&mut self, leader: NodeId, replica_id: ReplicaId, epoch: LeaderEpoch) {
        let stream = self.streams.get_mut(&leader).expect("a follower has a stream");
        stream.following.remove(&replica_id);
        stream.updates.push((replica_id, Update::Unfollow { epoch }));
    }

    pub fn report(&mut self, leader: NodeId, replica_id: ReplicaId, progress: Progress) {
        let stream = self.streams.get_mut(&leader).expect("a follower has a stream");
        if stream.updates.is_empty() {
            stream.updates.reserve(USUAL_UPDATES);
        }
        stream.updates.push((replica_id, Update::Progress(progress)));
    }

    pub fn tick(&mut self, cluster: &Cluster, now: Instant) {
        for (&leader, stream) in &mut self.streams {
            stream.exchange.tick(cluster.is_up(leader), now);
        }
    }

    /// Sends a follow request to the replica's leader, if the replica is a follower.
    pub fn follow(&mut self, env: &Env, replicas: &mut Replicas, replica_id: ReplicaId) {
        let Some((leader, follow)) = replicas.ask_to_follow(replica_id) else { return };
        let stream = self.stream_to(env, leader);
        stream.last_attempt.0 += 1;
        let draws_on = replicas.get(replica_id).map(|it| it.slot).filter(|_| follow.has_free_space);
        stream.following.insert(replica_id, Following { attempt: stream.last_attempt, draws_on });
        stream.updates.push((replica_id, Update::Follow(stream.last_attempt, Box::new(follow))));
    }

    fn stream_to(&mut self, env: &Env, leader: NodeId) -> &mut Stream {
        let follower = env.controller.broker_epoch().expect("only a registered broker follows");
        self.streams.entry(leader).or_insert_with(|| {
            self.last_serial += 1;
            Stream {
                exchange: Exchange::new(Session { follower, serial: self.last_serial }),
                following: Map::default(),
                last_attempt: Attempt::default(),
                updates: Vec::new(),
                received_bytes: 0,
            }
        })
    }

    /// Posts a feed's items to their replicas. `before_cut` may lower the offset from which a log is
    /// truncated. A replica whose disk refuses a step gets no more, until it sends a new follow request.
    pub fn take_feed(
        &mut self,
        env: &Env,
        replicas: &mut Replicas,
        disks: &mut Disks,
        leader: NodeId,
        feed: Feed,
        mut before_cut: impl FnMut(&mut Disks, &Hosted, Offset) -> Offset,
    ) {
        let Some(stream) = self.streams.get_mut(&leader) else { return };
        match feed.session().cmp(&stream.exchange.session()) {
            Ordering::Less => return,
            Ordering::Equal => {}
            // A late pull of an earlier process has ended this session at the leader. That process
            // had a higher epoch only because the controllers have been set back since.
            Ordering::Greater => return self.start_over(env, replicas, leader),
        }
        let Feed::Items { envelope, items, .. } = feed else {
            return self.start_over(env, replicas, leader);
        };
        if !stream.exchange.receive(&envelope, !items.is_empty(), env.view.now()) {
            return self.start_over(env, replicas, leader);
        }
        for Item { replica_id, attempt, mut step } in items {
            let bytes = size_of_step(&step);
            stream.received_bytes += bytes;
            let following = stream.following.get_mut(&replica_id);
            let Some(following) = following.filter(|it| it.attempt == attempt) else { continue };
            if bytes > 0 && following.draws_on.is_some_and(|it| !disks.get(it).draw_credit(bytes)) {
                stream.last_attempt.0 += 1;
                following.attempt = stream.last_attempt;
                continue;
            }
            if let Step::Accept { keep, .. } = &mut step {
                replicas.catch_up(replica_id);
                let hosted = replicas.get(replica_id).expect("a following replica is hosted");
                *keep = before_cut(disks, hosted, *keep);
            }
            // Only an append leaves all that backfills and disks have been told of the log as it is.
            let can_wait = matches!(step, Step::Append { .. });
            replicas.post(replica_id, Post::Step(step));
            if !can_wait {
                replicas.catch_up(replica_id);
            }
        }
        if stream.received_bytes > CREDIT_BYTES as usize / 4 {
            stream.exchange.acknowledge_now();
        }
    }

    fn start_over(&mut self, env: &Env, replicas: &mut Replicas, leader: NodeId) {
        let Some(broken) = self.streams.remove(&leader) else { return };
        // The new session is announced even if it follows no partition, since that ends the
        // leader's old one.
        self.stream_to(env, leader).exchange.probe();
        broken.following.into_keys().for_each(|replica_id| self.follow(env, replicas, replica_id));
    }

    pub fn send(&mut self, env: &mut Env) {
        for (&leader, stream) in &mut self.streams {
            if stream.updates.is_empty() && !stream.exchange.must_send() {
                continue;
            }
            let updates = std::mem::take(&mut stream.updates);
            let envelope = stream.exchange.next_envelope(!updates.is_empty(), env.view.now());
            stream.received_bytes = 0;
            env.out.send(leader, Message::Pull(Pull { envelope, credit: CREDIT_BYTES, updates }));
        }
    }
}

fn size_of_step(step: &Step) -> usize {
    match step {
        Step::Append { batches, .. } => batches.iter().map(Batch::size).sum(),
        Step::Piece(producer_state) | Step::Jump { producer_state, .. } => producer_state.size(),
        Step::Page { body, .. } => body.len(),
        Step::Accept { .. }
        | Step::Conflict
        | Step::DiscardPieces
        | Step::Compact(_)
        | Step::RequestProgress => 0,
    }
}
