//! Fetches the history that copies here lack, and serves what copies elsewhere lack.
//!
//! A new copy, one that was away, and one with rot all come by their missing ranges this way.
//!
//! # Invariant
//!
//! Each copy has at most one chunk under way and each disk a few, so memory does not grow with
//! what is missing. The disk's own list of gaps is the only state that must survive a crash.

mod pacer;
mod throttle;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::{CopyId, Instant, NodeId, Offset};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, Provenance, RangeReply, RangeRequest};
use hawser_protocol::peer::control::BackfillReport;
use hawser_replication::{Backfill, Log};
use hawser_storage::{Command, Priority};

use crate::stream::is_up;
use crate::{Broker, DiskSlot};
use pacer::{Pacer, Way};
use throttle::Meters;

const CHUNKS_PER_DISK: usize = 3;
const READS_AT_ONCE: usize = 8;
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// A request that has queued this long is turned away, and will be tried on another source.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);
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
    stage: Stage,
    lacks_source: bool,
    reported_bytes: u64,
}

#[derive(PartialEq, Eq)]
enum Stage {
    Queued,
    Asked { node: NodeId, request: RangeRequest, at: Instant },
    Storing,
    Resting { until: Instant },
}

impl Backfills {
    /// True if the job is a new one.
    pub fn want(&mut self, copy: CopyId, slot: DiskSlot) -> bool {
        if self.jobs.contains_key(&copy) {
            return false;
        }
        let plan = Backfill::default();
        let job = Job { slot, plan, stage: Stage::Queued, lacks_source: false, reported_bytes: 0 };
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
            if matches!(job.stage, Stage::Asked { .. } | Stage::Storing) {
                *counts.entry(job.slot).or_default() += 1;
            }
        }
        counts
    }
}

/// Fetching.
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
                    if now - *at > REPLY_TIMEOUT || !is_up(&self.cluster, *node) =>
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
            let job = self.backfills.jobs.get(&copy).filter(|job| job.stage == Stage::Queued);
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

    fn chunk_bytes(&self) -> u32 {
        self.backfills.pacer.chunk_bytes(self.config.settings.backfill_chunk_bytes)
    }

    /// False if there was nothing to ask for just now, or nobody to ask.
    fn ask_for_chunk(&mut self, copy: CopyId) -> bool {
        let (now, paced_bytes) = (self.clock.now(), self.chunk_bytes());
        let held = self.copies.get(copy).expect("a job ends with its copy");
        let (id, log) = (held.replica.partition, &held.replica.log);
        if log.gaps().is_empty() {
            self.backfills.forget(copy);
            return false;
        }
        let job = self.backfills.jobs.get_mut(&copy).expect("it was just found");
        let topic = self.cluster.topic(id.topic).expect("a held copy has a topic");
        let Some(range) = job.plan.next_range(log, topic.settings.retention.segment_bytes) else {
            // The jump that left the gap is not on disk yet.
            job.stage = Stage::Resting { until: now };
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
        let max_bytes = throttle::chunk_bytes(&caps, paced_bytes);
        self.backfills.meters.spend(&caps, own, max_bytes, now);
        let request = RangeRequest { source: source.copy, target: copy, range, max_bytes };
        job.stage = Stage::Asked { node: source.node, request: request.clone(), at: now };
        self.send(source.node, Message::RangeRequest(request));
        true
    }

    pub(crate) fn take_range_reply(&mut self, reply: RangeReply) {
        let RangeReply { request, chunk, provenance } = reply;
        let copy = request.target;
        let Some(job) = self.backfills.jobs.get_mut(&copy) else { return };
        let asked_at = match &job.stage {
            Stage::Asked { request: asked, at, .. } if *asked == request => *at,
            _ => return,
        };
        let log = &mut self.copies.edit(copy).expect("a job ends with its copy").replica.log;
        let Some(chunk) = chunk.filter(|chunk| log.admit(chunk, &provenance)) else {
            job.plan.failed_by(request.source);
            return self.backfills.enqueue(copy);
        };
        job.plan.received(request.source, &chunk);
        (job.stage, job.lacks_source) = (Stage::Storing, false);
        self.backfills.pacer.charge(Way::Fetching, chunk.size(), asked_at);
        self.disks.command(job.slot, Command::Fill { copy, chunk });
    }

    pub(crate) fn finish_fill(&mut self, copy: CopyId, range: Range<Offset>, stored: bool) {
        let Some(job) = self.backfills.jobs.get_mut(&copy) else { return };
        if !stored {
            job.stage = Stage::Resting { until: self.clock.now() + RETRY_AFTER };
            return;
        }
        self.copies.edit(copy).expect("a job ends with its copy").replica.log.filled(range);
        self.backfills.enqueue(copy);
    }
}

/// Serving.
impl Broker {
    pub(crate) fn take_range_request(&mut self, from: NodeId, request: RangeRequest) {
        self.backfills.requests.push_back((from, request, self.clock.now()));
        self.backfills.may_proceed = true;
    }

    fn serve_ranges(&mut self) {
        let now = self.clock.now();
        while let Some((node, request, _)) =
            self.backfills.requests.pop_front_if(|(_, _, since)| now - *since > LONGEST_QUEUE)
        {
            self.reply_with_range(node, request, None);
        }
        while self.backfills.reading < READS_AT_ONCE
            && !self.backfills.requests.is_empty()
            && self.is_turn_for(Way::Serving)
            && let Some((node, request)) = self.next_to_serve()
        {
            self.serve_range(node, request);
        }
    }

    fn serve_range(&mut self, to: NodeId, request: RangeRequest) {
        let RangeRequest { source, range, max_bytes, .. } = request.clone();
        let Some(log) = self.copies.get(source).map(|held| &held.replica.log) else {
            return self.reply_with_range(to, request, None);
        };
        let (range, earlier) = (log.up_to_gap(range), log.marks());
        let (max_bytes, began) = (max_bytes.min(self.chunk_bytes()), self.clock.now());
        self.backfills.reading += 1;
        self.read_from_disk(source, range, max_bytes, Priority::Bulk, move |broker, read| {
            broker.backfills.reading -= 1;
            broker.backfills.may_proceed = true;
            broker.backfills.pacer.charge(
                Way::Serving,
                read.as_ref().map_or(0, Chunk::size),
                began,
            );
            let provenance = broker.copies.get(source).map(|it| it.replica.log.provenance(earlier));
            broker.reply_with_range(to, request, read.ok().zip(provenance));
        });
    }

    /// The oldest request that no throttle holds back.
    fn next_to_serve(&mut self) -> Option<(NodeId, RangeRequest)> {
        let (own, now) = (self.config.id, self.clock.now());
        let Backfills { requests, meters, .. } = &mut self.backfills;
        let place = requests.iter().position(|(node, request, _)| {
            // A move between two disks here has been metered already, as it was fetched.
            let held = self.copies.get(request.source).filter(|_| *node != own);
            let Some(partition) = held.map(|held| held.replica.partition) else { return true };
            let caps = throttle::caps(&self.cluster, partition, own, (*node, request.target));
            let may_go = meters.blocked_until(&caps, own) <= Some(now);
            if may_go {
                meters.spend(&caps, own, request.max_bytes, now);
            }
            may_go
        });
        requests.remove(place?).map(|(node, request, _)| (node, request))
    }

    fn reply_with_range(
        &mut self,
        to: NodeId,
        request: RangeRequest,
        read: Option<(Chunk, Provenance)>,
    ) {
        let (chunk, provenance) = read.unzip();
        let provenance = provenance.unwrap_or_default();
        self.send(to, Message::RangeReply(RangeReply { request, chunk, provenance }));
    }
}
