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
use hawser_model::{Instant, LeaderEpoch, Map, NodeId, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::pull::{Attempt, Feed, Item, Progress, Pull, Session, Step, Update};
use hawser_replication::Exchange;

use crate::env::Env;
use crate::replicas::{Ahead, Hosted, Replicas};

const CREDIT_BYTES: u32 = 16 << 20;

#[derive(Default)]
pub struct Pulls {
    streams: BTreeMap<NodeId, Stream>,
    last_serial: u64,
}

struct Stream {
    exchange: Exchange,
    following: Map<ReplicaId, Attempt>,
    last_attempt: Attempt,
    updates: Vec<(ReplicaId, Update)>,
    /// The bytes received since the last pull, which the leader still counts against our credit.
    received_bytes: usize,
}

impl Pulls {
    pub fn leaders(&self) -> impl Iterator<Item = NodeId> {
        self.streams.keys().copied()
    }

    pub fn unfollow(&mut self, leader: NodeId, replica_id: ReplicaId, epoch: LeaderEpoch) {
        let stream = self.streams.get_mut(&leader).expect("a follower has a stream");
        stream.following.remove(&replica_id);
        stream.updates.push((replica_id, Update::Unfollow { epoch }));
    }

    pub fn report(&mut self, leader: NodeId, replica_id: ReplicaId, progress: Progress) {
        let stream = self.streams.get_mut(&leader).expect("a follower has a stream");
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
        stream.following.insert(replica_id, stream.last_attempt);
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

    /// Gives a feed's items to their replicas. `in_conflict` is told of each replica that stops
    /// following because of one, and `admit` is asked about each step and its size.
    /// A replica that is refused one gets no more, until it sends a new follow request.
    pub fn take_feed(
        &mut self,
        env: &Env,
        replicas: &mut Replicas,
        leader: NodeId,
        feed: Feed,
        mut admit: impl FnMut(&Hosted, &mut Step, usize) -> bool,
        mut in_conflict: impl FnMut(ReplicaId),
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
        stream.received_bytes += items.iter().map(|item| size_of_step(&item.step)).sum::<usize>();
        if stream.received_bytes > CREDIT_BYTES as usize / 4 {
            stream.exchange.acknowledge_now();
        }
        let mut items = Ahead::of(items);
        while let Some(Item { replica_id, attempt, mut step }) =
            items.next(replicas, |it| Some(it.replica_id))
        {
            if stream.following.get(&replica_id) != Some(&attempt) {
                continue;
            }
            let bytes = size_of_step(&step);
            if replicas.get(replica_id).is_some_and(|it| !admit(it, &mut step, bytes)) {
                stream.last_attempt.0 += 1;
                stream.following.insert(replica_id, stream.last_attempt);
                continue;
            }
            if take_step(replicas, replica_id, step) {
                in_conflict(replica_id);
            }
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

/// Returns true if the step has put the replica in conflict with its leader.
fn take_step(replicas: &mut Replicas, replica_id: ReplicaId, step: Step) -> bool {
    let replica = &mut replicas.edit(replica_id).expect("a following replica is hosted").replica;
    let partition = replica.partition;
    let (follower, log) = replica.as_follower().expect("a following replica is a follower");
    let was_in_conflict = follower.is_in_conflict();
    follower.take(log, step);
    let is_new_conflict = follower.is_in_conflict() && !was_in_conflict;
    if is_new_conflict {
        tracing::error!(
            %partition, %replica_id, leader = %follower.leader, committed = %log.committed(),
            "the leader lacks records that this replica knows to be committed; it has stopped \
             following and keeps them"
        );
    }
    is_new_conflict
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
