//! Backfill: fetches from other replicas the gaps (ranges of committed offsets) that this broker's
//! replicas lack.
//!
//! A new replica, one that has been offline, and one with corrupt batches all fill their gaps this
//! way. There is one job for each replica that has a gap. Each disk has a queue of jobs and a
//! [window](Window) of its own, so all of a broker's disks are filled at once.
//!
//! # Invariant
//!
//! Memory use is bounded by the windows, whatever the size and number of the gaps. The disk's own list
//! of gaps is the only state that must survive a crash.

mod fetching;
mod intake;
mod serving;
pub mod throttle;
mod transit;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Partition;
use hawser_model::{Instant, NodeId, Offset, PartitionId, ReplicaId};
use hawser_protocol::peer::backfill::{Chunk, RangeReply, RangeRequest};
use hawser_protocol::peer::control::{BackfillReport, StaleSource};
use hawser_replication::LocalReplica;
use hawser_storage::Priority;

use crate::disks::Disks;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::Replicas;
use crate::view::View;
use fetching::{Job, Turn};
use serving::Server;
use throttle::Meters;
use transit::Transit;
use window::Window;

/// A disk's queue is left as it is once so many of its jobs have found their sources busy.
const MOST_PUT_OFF: usize = 16;

#[derive(Default)]
pub struct Backfills {
    rates: Rates,
    server: Server,
    jobs: BTreeMap<ReplicaId, Job>,
    /// The jobs that may have chunks in flight.
    active: BTreeSet<ReplicaId>,
    /// Each disk's jobs that may be able to request a chunk. The first queue has those of
    /// under-replicated partitions, and goes first.
    ///
    /// A job keeps its place while its chunks come back full. A short one shows that the job has caught
    /// up with its source's pass over the journal, so the others have their turns at that stretch.
    queues: BTreeMap<DiskSlot, [VecDeque<ReplicaId>; 2]>,
    /// The disks take turns at going first, since they share the sources and the network.
    last_served: Option<DiskSlot>,
    may_proceed: bool,
}

/// What limits backfill besides the windows.
#[derive(Default)]
struct Rates {
    meters: Meters,
    transit: Transit,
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

    /// Whether no other replica could serve any of what is left of this one's gaps.
    pub fn lacks_source(&self, replica_id: ReplicaId) -> bool {
        self.jobs.get(&replica_id).is_some_and(|job| job.asked_in_vain.is_some())
    }

    /// See [`hawser_protocol::peer::control::Candidate::asked_in_vain`].
    pub fn asked_in_vain(&self, replica: &LocalReplica) -> Option<Vec<ReplicaId>> {
        let asked = self.jobs.get(&replica.id).and_then(|job| job.asked_in_vain.clone());
        (!replica.log.gaps().is_empty()).then(|| asked.unwrap_or_default())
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
        self.jobs.get(&replica_id).map_or_else(Vec::new, |job| job.intake.stale.clone())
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
        self.server.finish_read(env, replicas, &mut self.rates.meters, key, chunk);
        self.may_proceed = true;
    }

    pub fn take_reply(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        (from, reply): (NodeId, RangeReply),
        view: &View,
    ) {
        let (replica_id, own, now) = (reply.request.target, view.config.id, view.now());
        if let Some(target) = replicas.get(replica_id) {
            let caps =
                throttle::caps(&view.cluster, target.replica.partition, from, (own, replica_id));
            let excess = throttle::excess_bytes(&reply.request, reply.chunk.as_ref());
            self.rates.meters.spend(&caps, own, excess, now);
        }
        let Some(job) = self.jobs.get_mut(&replica_id) else { return };
        job.take_reply(replicas, disks, &mut self.rates.transit, reply, now);
        self.enqueue(replica_id);
    }

    /// `outcome` is the chunk's range, and whether the disk has stored it.
    pub fn finish_fill(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        replica_id: ReplicaId,
        outcome: (Range<Offset>, bool),
        now: Instant,
    ) {
        let Some(job) = self.jobs.get_mut(&replica_id) else { return };
        job.finish_fill(replicas, disks, outcome, now);
        self.enqueue(replica_id);
    }

    pub fn take_delay(&mut self, request: &RangeRequest, now: Instant) {
        if let Some(job) = self.jobs.get_mut(&request.target) {
            job.take_delay(request, now);
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        let view = env.view;
        self.server.tick(env);
        self.may_proceed = true;
        let window = self.window(view);
        let woken = self.jobs.iter_mut().filter_map(|(&id, job)| {
            job.tick(view, &window, &mut self.rates.transit).then_some(id)
        });
        Vec::from_iter(woken).into_iter().for_each(|id| self.enqueue(id));
    }

    /// Serves and requests as many chunks as the limits allow.
    pub fn settle(&mut self, env: &mut Env, replicas: &mut Replicas, disks: &mut Disks) {
        if !std::mem::take(&mut self.may_proceed) {
            return;
        }
        let any_failed = self.server.serve(env, replicas, disks, &mut self.rates.meters);
        let (mut window, mut slots) =
            (self.window(env.view), Vec::from_iter(self.queues.keys().copied()));
        let first = slots.partition_point(|&it| Some(it) <= self.last_served);
        slots.rotate_left(first);
        for slot in slots {
            self.request_for(slot, &mut window, env, replicas, disks);
        }
        self.may_proceed = any_failed;
    }

    fn request_for(
        &mut self,
        slot: DiskSlot,
        window: &mut Window,
        env: &mut Env,
        replicas: &mut Replicas,
        disks: &mut Disks,
    ) {
        let mut put_off = Vec::new();
        while put_off.len() < MOST_PUT_OFF
            && window.has_room_on(slot)
            && let Some(queue) =
                self.queues.get_mut(&slot).into_iter().flatten().find(|it| !it.is_empty())
            && let Some(replica_id) = queue.pop_front()
        {
            let Some(job) = self.jobs.get_mut(&replica_id).filter(|it| it.slot == slot) else {
                continue;
            };
            job.is_queued = false;
            job.count_in(window, -1);
            let turn = job.take_turn(env, replicas, disks, &mut self.rates, window);
            job.count_in(window, 1);
            match turn {
                Turn::ChunkUnderWay => {
                    self.last_served = Some(slot);
                    self.active.insert(replica_id);
                    self.enqueue(replica_id);
                }
                Turn::SourceIsBusy => {
                    job.keeps_its_place = false;
                    put_off.push(replica_id)
                }
                Turn::PassedOver => self.enqueue(replica_id),
                Turn::Waiting => {}
                Turn::Finished => self.forget(replica_id),
            }
        }
        put_off.into_iter().for_each(|replica_id| self.enqueue(replica_id));
    }

    fn window(&mut self, view: &View) -> Window {
        let mut window = Window::new(view);
        self.active.retain(|id| {
            let job = self.jobs.get(id).filter(|job| job.has_chunk_under_way());
            job.inspect(|job| job.count_in(&mut window, 1)).is_some()
        });
        window
    }

    fn enqueue(&mut self, replica_id: ReplicaId) {
        self.may_proceed = true;
        if let Some(job) = self.jobs.get_mut(&replica_id)
            && !std::mem::replace(&mut job.is_queued, true)
        {
            let queues = self.queues.entry(job.slot).or_default();
            let queue = &mut queues[usize::from(job.priority != Priority::Repair)];
            match job.keeps_its_place {
                true => queue.push_front(replica_id),
                false => queue.push_back(replica_id),
            }
        }
    }
}

/// The priority at which the partition's chunks are read, sent and stored.
fn priority_of(view: &View, partition: PartitionId) -> Priority {
    match view.cluster.partition(partition).is_some_and(is_under_replicated) {
        true => Priority::Repair,
        false => Priority::Bulk,
    }
}

/// Whether the ISR is smaller than the replication factor. Replicas that a move is adding do not
/// count toward that factor.
fn is_under_replicated(partition: &Partition) -> bool {
    let usual = partition.moving.as_ref().map_or(partition.replicas.len(), |it| it.original.len());
    partition.in_sync().count() < usual
}
