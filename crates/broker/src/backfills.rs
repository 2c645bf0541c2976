//! Backfill: fetches from other replicas the gaps (ranges of committed offsets) that this broker's
//! replicas lack.
//!
//! A new replica, one that has been offline, and one with corrupt batches all fill their gaps this
//! way. There is one job for each replica that has a gap, and it copies a chunk at a time.
//!
//! # Invariant
//!
//! Each replica has at most one chunk being stored and one being fetched, and each disk has only a
//! few, so memory use does not grow with the size of the gaps. The disk's own list of gaps is the
//! only state that must survive a crash.

mod fetching;
mod pacer;
mod rates;
mod serving;
mod throttle;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, NodeId, Offset, ReplicaId};
use hawser_protocol::peer::backfill::{Chunk, RangeReply, RangeRequest};
use hawser_protocol::peer::control::{BackfillReport, StaleSource};
use hawser_protocol::peer::{Channel, Message};
use hawser_replication::LocalReplica;

use crate::disks::Disks;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::Replicas;
use crate::view::View;
use fetching::{Job, Turn};
use pacer::Direction;
use rates::Rates;
use serving::Server;

const CHUNKS_PER_DISK: usize = 3;

#[derive(Default)]
pub struct Backfills {
    rates: Rates,
    server: Server,
    jobs: BTreeMap<ReplicaId, Job>,
    /// The jobs that are ready to request their next chunk, served round robin.
    queue: VecDeque<ReplicaId>,
    may_proceed: bool,
}

impl Backfills {
    /// Starts a job for the replica. Returns false if it already has one.
    pub fn want(&mut self, replica_id: ReplicaId, slot: DiskSlot) -> bool {
        let is_new = !self.jobs.contains_key(&replica_id);
        if is_new {
            self.jobs.insert(replica_id, Job::new(replica_id, slot));
            self.enqueue(replica_id);
        }
        is_new
    }

    pub fn has_chunk_under_way(&self, replica_id: ReplicaId) -> bool {
        self.jobs.get(&replica_id).is_some_and(Job::has_chunk_under_way)
    }

    pub fn forget(&mut self, replica_id: ReplicaId) {
        self.jobs.remove(&replica_id);
    }

    /// Whether no other replica could serve the last range that this one asked for.
    pub fn lacks_source(&self, replica_id: ReplicaId) -> bool {
        self.jobs.get(&replica_id).is_some_and(|job| job.lacks_source)
    }

    pub fn note_live_write(&mut self, now: Instant) {
        self.rates.pacer.note_live_write(now);
    }

    /// Learns from another broker's message which links carry backfill, and how long their queues are.
    pub fn watch_link(&mut self, from: NodeId, message: &Message, now: Instant) {
        if matches!(message, Message::Pong) {
            self.rates.pacer.take_pong(from, now);
        } else if message.channel() == Channel::Bulk {
            self.rates.pacer.note_copy_with(from, now);
        }
    }

    pub fn report(
        &mut self,
        view: &View,
        replica: &LocalReplica,
        elapsed: Duration,
    ) -> Option<BackfillReport> {
        let skips = view.cluster.partition(replica.partition).map_or(&[][..], |it| &it.skips);
        Some(self.jobs.get_mut(&replica.id)?.report(&replica.log, skips, elapsed))
    }

    pub fn stale_sources(&self, replica_id: ReplicaId) -> Vec<StaleSource> {
        self.jobs.get(&replica_id).map_or_else(Vec::new, |job| job.stale.clone())
    }

    pub fn take_request(&mut self, from: NodeId, request: RangeRequest, now: Instant) {
        self.server.enqueue(from, request, now);
        self.may_proceed = true;
    }

    pub fn finish_read(
        &mut self,
        env: &mut Env,
        replicas: &Replicas,
        key: usize,
        chunk: Option<Chunk>,
    ) {
        self.server.finish_read(env.out, replicas, &mut self.rates, key, chunk);
        self.may_proceed = true;
    }

    pub fn take_reply(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        reply: RangeReply,
        now: Instant,
    ) {
        let replica_id = reply.request.target;
        let Some(job) = self.jobs.get_mut(&replica_id) else { return };
        if job.take_reply(replicas, disks, &mut self.rates, reply, now) {
            self.enqueue(replica_id);
        }
    }

    /// `stored` is the range that the disk has stored, or `None` if it could not.
    pub fn finish_fill(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        replica_id: ReplicaId,
        stored: Option<Range<Offset>>,
        now: Instant,
    ) {
        let Some(job) = self.jobs.get_mut(&replica_id) else { return };
        self.may_proceed = true;
        if job.finish_fill(replicas, disks, stored, now) {
            self.enqueue(replica_id);
        }
    }

    pub fn end_pause(&mut self) {
        self.rates.end_pause();
        self.may_proceed = true;
    }

    pub fn take_delay(&mut self, request: &RangeRequest, now: Instant) {
        if let Some(job) = self.jobs.get_mut(&request.target) {
            job.take_delay(request, now);
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        let view = env.view;
        self.server.tick(env);
        for node in self.rates.pacer.tick(view.now()) {
            env.out.send(node, Message::Ping);
        }
        self.may_proceed = true;
        for (&replica_id, job) in &mut self.jobs {
            if job.tick(view) {
                self.queue.push_back(replica_id);
            }
        }
    }

    /// Serves and requests as many chunks as the limits allow.
    pub fn settle(&mut self, env: &mut Env, replicas: &mut Replicas, disks: &mut Disks) {
        if !std::mem::take(&mut self.may_proceed) {
            return;
        }
        self.may_proceed = self.server.serve(env, replicas, disks, &mut self.rates);
        let mut under_way = BTreeMap::<_, usize>::new();
        for job in self.jobs.values().filter(|job| job.has_chunk_under_way()) {
            *under_way.entry(job.slot).or_default() += 1;
        }
        for replica_id in std::mem::take(&mut self.queue) {
            let Some(job) = self.jobs.get_mut(&replica_id).filter(|job| job.is_queued()) else {
                continue;
            };
            let on_its_disk = under_way.entry(job.slot).or_default();
            if *on_its_disk >= CHUNKS_PER_DISK || !self.rates.is_turn_for(env, Direction::Fetching)
            {
                self.queue.push_back(replica_id);
                continue;
            }
            match job.take_turn(env, replicas, disks, &mut self.rates) {
                Turn::ChunkUnderWay => *on_its_disk += 1,
                Turn::Waiting => {}
                Turn::Finished => self.forget(replica_id),
            }
        }
    }

    fn enqueue(&mut self, replica_id: ReplicaId) {
        self.queue.push_back(replica_id);
        self.may_proceed = true;
    }
}
