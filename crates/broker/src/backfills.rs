//! Fetches the history that copies here lack.
//!
//! A new copy, one that was away, and one with rot all come by their missing ranges this way.
//!
//! # Invariant
//!
//! Each copy has at most one chunk being stored and one being fetched, and each disk a few, so
//! memory does not grow with what is missing. The disk's own list of gaps is the only state that
//! must survive a crash.

mod pacer;
mod serving;
mod throttle;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Partition;
use hawser_model::{CopyId, Instant, NodeId, Offset};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, RangeReply, RangeRequest};
use hawser_protocol::peer::control::BackfillReport;
use hawser_replication::{Backfill, Log};
use hawser_storage::Command;

use crate::{Broker, DiskSlot};
use pacer::{Pacer, Way};
use throttle::Meters;

const CHUNKS_PER_DISK: usize = 3;
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Backfills {
    pub pacer: Pacer,
    meters: Meters,
    jobs: BTreeMap<CopyId, Job>,
    /// The jobs that are ready for their next chunk, in turn.
    queue: VecDeque<CopyId>,
    /// What other copies have asked of us.
    requests: VecDeque<(NodeId, RangeRequest, Instant)>,
    reading: usize,
    may_proceed: bool,
    /// A timer is set for the pacer's next turn.
    is_pausing: bool,
}

struct Job {
    slot: DiskSlot,
    plan: Backfill,
    /// Of the next chunk.
    stage: Stage,
    /// Since when the one before it has been on its way to the disk.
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
    /// Until the chunk before it is stored: with its reply, or not yet asked for.
    HeldUp(Option<Box<RangeReply>>),
    Resting {
        until: Instant,
    },
}

impl Backfills {
    /// True if the job is a new one.
    pub fn want(&mut self, copy: CopyId, slot: DiskSlot) -> bool {
        if self.jobs.contains_key(&copy) {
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
        self.jobs.insert(copy, job);
        self.enqueue(copy);
        true
    }

    pub fn forget(&mut self, copy: CopyId) {
        self.jobs.remove(&copy);
    }

    pub fn report(&mut self, copy: CopyId, log: &Log, elapsed: Duration) -> Option<BackfillReport> {
        let job = self.jobs.get_mut(&copy)?;
        let done_bytes = job.plan.done_bytes();
        let lately = done_bytes - std::mem::replace(&mut job.reported_bytes, done_bytes);
        Some(BackfillReport {
            done_bytes,
            remaining_bytes: job.plan.remaining_bytes(log),
            bytes_per_second: (lately as f64 / elapsed.as_secs_f64()) as u64,
            lacks_source: job.lacks_source,
        })
    }

    fn enqueue(&mut self, copy: CopyId) {
        if let Some(job) = self.jobs.get_mut(&copy) {
            job.stage = Stage::Queued;
            self.queue.push_back(copy);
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
        for (&copy, job) in &mut self.backfills.jobs {
            match &job.stage {
                Stage::Resting { until } if *until <= now => ready.push(copy),
                Stage::Asked { node, request, at }
                    if now - *at > REPLY_TIMEOUT || !self.cluster.is_up(*node) =>
                {
                    job.plan.failed_by(request.source);
                    ready.push(copy);
                }
                _ => {}
            }
        }
        ready.into_iter().for_each(|copy| self.backfills.enqueue(copy));
    }

    pub(crate) fn settle_backfills(&mut self) {
        if !std::mem::take(&mut self.backfills.may_proceed) {
            return;
        }
        self.serve_ranges();
        let mut under_way = self.backfills.chunks_under_way();
        let mut passed_over = VecDeque::new();
        while let Some(copy) = self.backfills.queue.pop_front() {
            let job =
                self.backfills.jobs.get(&copy).filter(|job| matches!(job.stage, Stage::Queued));
            let Some(on_its_disk) = job.map(|job| under_way.entry(job.slot).or_default()) else {
                continue;
            };
            if *on_its_disk < CHUNKS_PER_DISK && self.is_turn_for(Way::Fetching) {
                *on_its_disk += usize::from(self.ask_for_chunk(copy));
            } else {
                passed_over.push_back(copy);
            }
        }
        self.backfills.queue = passed_over;
    }

    /// If it is not, the backfills are looked at again when it is.
    fn is_turn_for(&mut self, way: Way) -> bool {
        let turn = self.backfills.pacer.next_turn(way);
        let is_turn = turn <= self.clock.now();
        if !is_turn && !std::mem::replace(&mut self.backfills.is_pausing, true) {
            self.timers.set(turn, |broker| {
                (broker.backfills.is_pausing, broker.backfills.may_proceed) = (false, true);
            });
        }
        is_turn
    }

    fn note_urgency_of(&mut self, copy: CopyId) {
        let held = self.copies.get(copy);
        if held
            .and_then(|held| self.cluster.partition(held.replica.partition))
            .is_some_and(is_short)
        {
            self.backfills.pacer.note_urgency(self.clock.now());
        }
    }

    /// False if there was nothing to ask for just now, or nobody to ask.
    fn ask_for_chunk(&mut self, copy: CopyId) -> bool {
        self.note_urgency_of(copy);
        let now = self.clock.now();
        let held = self.copies.get(copy).expect("a job ends with its copy");
        let (id, log) = (held.replica.partition, &held.replica.log);
        if log.gaps().is_empty() {
            self.backfills.forget(copy);
            return false;
        }
        let job = self.backfills.jobs.get_mut(&copy).expect("it was just found");
        let topic = self.cluster.topic(id.topic).expect("a held copy has a topic");
        let range = match job.storing.is_some() {
            true => job.plan.rest_of_window(log),
            false => job.plan.next_range(log, topic.settings.retention.segment_bytes),
        };
        let Some(range) = range else {
            // The last chunk of a window, or else the jump that left the gap, is not on disk yet.
            job.stage = if job.storing.is_some() {
                Stage::HeldUp(None)
            } else {
                Stage::Resting { until: now }
            };
            return false;
        };
        let source =
            job.plan.next_source(copy, &topic.partitions[id.index as usize], &self.cluster);
        job.lacks_source |= source.is_none();
        let Some(source) = source.filter(|_| !self.disks.is_full(held.slot)) else {
            job.stage = Stage::Resting { until: now + RETRY_AFTER };
            return false;
        };
        let own = self.config.id;
        let caps = throttle::caps(&self.cluster, id, source.node, (own, copy));
        if let Some(until) = self.backfills.meters.blocked_until(&caps, own).filter(|&at| at > now)
        {
            job.stage = Stage::Resting { until };
            return false;
        }
        let paced_bytes =
            self.backfills.pacer.chunk_bytes(self.config.settings.backfill_chunk_bytes);
        let max_bytes = throttle::chunk_bytes(&caps, paced_bytes);
        self.backfills.meters.spend(&caps, own, max_bytes, now);
        let request = RangeRequest { source: source.copy, target: copy, range, max_bytes };
        job.stage = Stage::Asked { node: source.node, request: request.clone(), at: now };
        self.send(source.node, Message::RangeRequest(request));
        true
    }

    pub(crate) fn take_range_reply(&mut self, reply: RangeReply) {
        let Some(job) = self.backfills.jobs.get_mut(&reply.request.target) else { return };
        let asked_at = match &job.stage {
            Stage::Asked { request, at, .. } if *request == reply.request => *at,
            _ => return,
        };
        let bytes = reply.chunk.as_ref().map_or(0, Chunk::size);
        self.backfills.pacer.charge(Way::Fetching, bytes, asked_at);
        if job.storing.is_some() {
            job.stage = Stage::HeldUp(Some(Box::new(reply)));
        } else {
            self.store_chunk(reply);
        }
    }

    fn store_chunk(&mut self, RangeReply { request, chunk, provenance }: RangeReply) {
        let copy = request.target;
        let job = self.backfills.jobs.get_mut(&copy).expect("it was just found");
        let log = &mut self.copies.edit(copy).expect("a job ends with its copy").replica.log;
        if let Some(chunk) = chunk.filter(|chunk| log.admit(chunk, &provenance)) {
            job.plan.received(request.source, &chunk);
            (job.storing, job.lacks_source) = (Some(self.clock.now()), false);
            self.disks.command(job.slot, Command::Fill { copy, chunk });
        } else {
            job.plan.failed_by(request.source);
        }
        self.backfills.enqueue(copy);
    }

    pub(crate) fn finish_fill(&mut self, copy: CopyId, range: Range<Offset>, stored: bool) {
        let Some(job) = self.backfills.jobs.get_mut(&copy) else { return };
        if let Some(since) = job.storing.take() {
            self.backfills.pacer.stored_after(self.clock.now() - since);
        }
        self.backfills.may_proceed = true;
        if !stored {
            job.stage = Stage::Resting { until: self.clock.now() + RETRY_AFTER };
            return;
        }
        self.copies.edit(copy).expect("a job ends with its copy").replica.log.filled(range);
        if let Stage::HeldUp(reply) = &mut job.stage {
            match reply.take() {
                Some(reply) => self.store_chunk(*reply),
                None => self.backfills.enqueue(copy),
            }
        }
    }
}

/// Whether it has fewer copies in sync than it had before any move that is under way.
fn is_short(partition: &Partition) -> bool {
    let usual = partition.moving.as_ref().map_or(partition.members.len(), |it| it.original.len());
    partition.in_sync().count() < usual
}
