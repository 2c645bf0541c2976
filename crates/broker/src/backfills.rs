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
mod serving;
mod throttle;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::Partition;
use hawser_model::{Instant, NodeId, ReplicaId};
use hawser_protocol::peer::backfill::{RangeReply, RangeRequest};
use hawser_protocol::peer::control::BackfillReport;
use hawser_replication::{Backfill, Log};

use crate::{Broker, DiskSlot};
use pacer::{Direction, Pacer};
use throttle::Meters;

const CHUNKS_PER_DISK: usize = 3;
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Backfills {
    pub pacer: Pacer,
    meters: Meters,
    jobs: BTreeMap<ReplicaId, Job>,
    /// The jobs that are ready to request their next chunk, served round robin.
    queue: VecDeque<ReplicaId>,
    /// Requests from other replicas that wait to be served, each with its sender and arrival time.
    requests: VecDeque<(NodeId, RangeRequest, Instant)>,
    reading: usize,
    may_proceed: bool,
    /// Whether a timer is set for when the pacer next allows a chunk.
    is_pausing: bool,
}

struct Job {
    slot: DiskSlot,
    plan: Backfill,
    /// The progress of the next chunk.
    stage: Stage,
    /// When the previous chunk was handed to the disk, if it is not yet stored.
    storing: Option<Instant>,
    lacks_source: bool,
    reported_bytes: u64,
}

enum Stage {
    Queued,
    Asked {
        node: NodeId,
        request: RangeRequest,
        at: Instant,
    },
    /// Waits until the previous chunk is stored. Holds the reply with the next chunk, or `None` if
    /// the next chunk has not been requested yet.
    AwaitingStore(Option<Box<RangeReply>>),
    Paused {
        until: Instant,
    },
}

impl Backfills {
    /// Starts a job for the replica. Returns false if it already has one.
    pub fn want(&mut self, replica_id: ReplicaId, slot: DiskSlot) -> bool {
        if self.jobs.contains_key(&replica_id) {
            return false;
        }
        let plan = Backfill::default();
        let job = Job {
            slot,
            plan,
            stage: Stage::Queued,
            storing: None,
            lacks_source: false,
            reported_bytes: 0,
        };
        self.jobs.insert(replica_id, job);
        self.enqueue(replica_id);
        true
    }

    pub fn forget(&mut self, replica_id: ReplicaId) {
        self.jobs.remove(&replica_id);
    }

    pub fn report(
        &mut self,
        replica_id: ReplicaId,
        log: &Log,
        elapsed: Duration,
    ) -> Option<BackfillReport> {
        let job = self.jobs.get_mut(&replica_id)?;
        let done_bytes = job.plan.done_bytes();
        let lately = done_bytes - std::mem::replace(&mut job.reported_bytes, done_bytes);
        Some(BackfillReport {
            done_bytes,
            remaining_bytes: job.plan.remaining_bytes(log),
            bytes_per_second: (lately as f64 / elapsed.as_secs_f64()) as u64,
            lacks_source: job.lacks_source,
        })
    }

    fn enqueue(&mut self, replica_id: ReplicaId) {
        if let Some(job) = self.jobs.get_mut(&replica_id) {
            job.stage = Stage::Queued;
            self.queue.push_back(replica_id);
            self.may_proceed = true;
        }
    }

    fn chunks_under_way(&self) -> BTreeMap<DiskSlot, usize> {
        let mut counts = BTreeMap::new();
        for job in self.jobs.values() {
            if job.storing.is_some() || matches!(job.stage, Stage::Asked { .. }) {
                *counts.entry(job.slot).or_default() += 1;
            }
        }
        counts
    }
}

impl Broker {
    pub(crate) fn tick_backfills(&mut self) {
        let now = self.clock.now();
        self.backfills.pacer.tick(now);
        self.backfills.may_proceed = true;
        let mut ready = Vec::new();
        for (&replica_id, job) in &mut self.backfills.jobs {
            match &job.stage {
                Stage::Paused { until } if *until <= now => ready.push(replica_id),
                Stage::Asked { node, request, at }
                    if now - *at > REPLY_TIMEOUT || !self.cluster.is_up(*node) =>
                {
                    job.plan.failed_by(request.source);
                    ready.push(replica_id);
                }
                _ => {}
            }
        }
        ready.into_iter().for_each(|replica_id| self.backfills.enqueue(replica_id));
    }

    pub(crate) fn settle_backfills(&mut self) {
        if !std::mem::take(&mut self.backfills.may_proceed) {
            return;
        }
        self.serve_ranges();
        let mut under_way = self.backfills.chunks_under_way();
        let mut passed_over = VecDeque::new();
        while let Some(replica_id) = self.backfills.queue.pop_front() {
            let job = self
                .backfills
                .jobs
                .get(&replica_id)
                .filter(|job| matches!(job.stage, Stage::Queued));
            let Some(on_its_disk) = job.map(|job| under_way.entry(job.slot).or_default()) else {
                continue;
            };
            if *on_its_disk < CHUNKS_PER_DISK && self.is_turn_for(Direction::Fetching) {
                *on_its_disk += usize::from(self.ask_for_chunk(replica_id));
            } else {
                passed_over.push_back(replica_id);
            }
        }
        self.backfills.queue = passed_over;
    }

    /// Whether the pacer allows another chunk now. If not, sets a timer to try again when it does.
    fn is_turn_for(&mut self, direction: Direction) -> bool {
        let turn = self.backfills.pacer.next_turn(direction);
        let is_turn = turn <= self.clock.now();
        if !is_turn && !std::mem::replace(&mut self.backfills.is_pausing, true) {
            self.timers.set(turn, |broker| {
                (broker.backfills.is_pausing, broker.backfills.may_proceed) = (false, true);
            });
        }
        is_turn
    }

    fn note_urgency_of(&mut self, replica_id: ReplicaId) {
        let hosted = self.replicas.get(replica_id);
        if hosted
            .and_then(|hosted| self.cluster.partition(hosted.replica.partition))
            .is_some_and(is_under_replicated)
        {
            self.backfills.pacer.note_urgency(self.clock.now());
        }
    }
}

/// Whether the ISR is smaller than the replication factor. Replicas that a move is adding do not
/// count toward that factor.
fn is_under_replicated(partition: &Partition) -> bool {
    let usual = partition.moving.as_ref().map_or(partition.replicas.len(), |it| it.original.len());
    partition.in_sync().count() < usual
}
