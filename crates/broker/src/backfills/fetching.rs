//! The receiving side of backfill: decides which chunks of one replica to request, and from whom.
//!
//! A job has up to a few *lanes*. Each fetches one window of the gaps from one source, in order, and
//! asks for the next chunk as soon as the last has arrived. A lane that finds no window left takes
//! half of the largest, so a slow source ends up with little.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{OffsetSkip, Partition, Replica, Topic};
use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, RangeReply, RangeRequest};
use hawser_protocol::peer::control::{BackfillLimit, BackfillReport};
use hawser_replication::{Backfill, LocalReplica, Log, Sources};
use hawser_storage::{Command, Priority};

use super::intake::{Intake, Verdict, is_untouched_by_compaction};
use super::transit::Transit;
use super::window::Window;
use super::{Rates, priority_of, throttle};
use crate::disks::Disks;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::Replicas;
use crate::view::View;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A full disk that has refused a chunk is not offered another for this long.
const RETRY_WHILE_FULL_AFTER: Duration = Duration::from_secs(5);
/// Each window costs a segment, so none is cut into halves of fewer chunks than this.
const LEAST_CHUNKS_PER_HALF: u64 = 2;

/// The backfill of one replica.
pub struct Job {
    replica_id: ReplicaId,
    pub slot: DiskSlot,
    pub is_queued: bool,
    /// Whether its last chunk was full.
    pub keeps_its_place: bool,
    /// As of its last turn.
    pub priority: Priority,
    /// Those that the last sweep has asked, if it ended without a source and no chunk has come since.
    pub asked_in_vain: Option<Vec<ReplicaId>>,
    pub intake: Intake,
    plan: Backfill,
    lanes: Vec<Lane>,
    /// When the disk last had no space for a chunk.
    refused_at: Option<Instant>,
    reported_bytes: u64,
    /// At how many ticks since the last report it has waited for each thing.
    limits: BTreeMap<BackfillLimit, u32>,
}

#[derive(Default)]
struct Lane {
    /// What is left of its window.
    window: Range<Offset>,
    sources: Sources,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Asked {
        source: Replica,
        request: RangeRequest,
        /// What the reply is expected to hold.
        expected_bytes: usize,
        at: Instant,
        /// When the source last said that it is still reading, or else `at`.
        heard_at: Instant,
    },
    /// The intake holds its reply.
    Answered,
    Paused {
        until: Instant,
        is_throttled: bool,
    },
}

pub enum Turn {
    ChunkUnderWay,
    SourceIsBusy,
    /// No source has what was next, and there is more to ask for.
    PassedOver,
    /// There is nothing to request until a reply, a fill or a tick has come.
    Waiting,
    Finished,
}

impl Lane {
    fn pause(&mut self, until: Instant) -> Turn {
        self.stage = Stage::Paused { until, is_throttled: false };
        Turn::Waiting
    }
}

impl Job {
    pub fn new(replica_id: ReplicaId, slot: DiskSlot) -> Self {
        Self {
            replica_id,
            slot,
            is_queued: false,
            keeps_its_place: false,
            priority: Priority::Repair,
            asked_in_vain: None,
            intake: Intake::default(),
            plan: Backfill::default(),
            lanes: vec![Lane::default()],
            refused_at: None,
            reported_bytes: 0,
            limits: BTreeMap::new(),
        }
    }

    /// The source of each chunk that has been asked for, and the most that it may hold.
    fn requests(&self) -> impl Iterator<Item = (&Replica, usize)> {
        self.lanes.iter().filter_map(|lane| match &lane.stage {
            Stage::Asked { source, request, expected_bytes, .. } => {
                Some((source, (request.max_bytes as usize).max(*expected_bytes)))
            }
            _ => None,
        })
    }

    /// Adds its chunks to the window, or with a `sign` of -1 takes them away.
    pub fn count_in(&self, window: &mut Window, sign: i64) {
        window.count(self.slot, self.intake.sizes(), self.requests(), sign);
    }

    pub fn has_chunk_under_way(&self) -> bool {
        self.intake.is_storing() || self.requests().next().is_some()
    }

    pub fn report(&mut self, log: &Log, skips: &[OffsetSkip], elapsed: Duration) -> BackfillReport {
        let done_bytes = self.plan.done_bytes();
        let lately = done_bytes - std::mem::replace(&mut self.reported_bytes, done_bytes);
        let limits = std::mem::take(&mut self.limits).into_iter();
        BackfillReport {
            done_bytes,
            remaining_bytes: self.plan.remaining_bytes(log, skips),
            bytes_per_second: (lately as f64 / elapsed.as_secs_f64()) as u64,
            lacks_source: self.asked_in_vain.is_some(),
            limit: limits.max_by_key(|&(_, ticks)| ticks).map(|(limit, _)| limit),
        }
    }

    /// Returns true if a lane has become idle, so that the job must be queued.
    pub fn tick(&mut self, view: &View, window: &Window, transit: &mut Transit) -> bool {
        if let Some(limit) = self.limit(window, transit, view.now()) {
            *self.limits.entry(limit).or_default() += 1;
        }
        let mut has_woken = false;
        for lane in &mut self.lanes {
            match &lane.stage {
                Stage::Paused { until, .. } if *until <= view.now() => {}
                Stage::Asked { source, at, heard_at, .. }
                    if view.now() - *heard_at > transit.timeout(source.node)
                        || !Sources::can_serve(&view.cluster, source) =>
                {
                    transit.note_timeout(source.node, *at, view.now());
                    lane.sources.failed_by(source.id, None);
                    self.intake.replacer = None;
                }
                _ => continue,
            }
            (lane.stage, has_woken) = (Stage::Idle, true);
        }
        has_woken
    }

    fn limit(&self, window: &Window, transit: &Transit, now: Instant) -> Option<BackfillLimit> {
        let is_throttled = |it: &Lane| matches!(it.stage, Stage::Paused { is_throttled: true, .. });
        let asked = self.lanes.iter().find_map(|lane| match lane.stage {
            Stage::Asked { source, at, .. } => Some((source.node, now - at)),
            _ => None,
        });
        match asked {
            _ if self.lanes.iter().any(is_throttled) => Some(BackfillLimit::Throttle),
            _ if window.waits_for_disk(self.slot) => Some(BackfillLimit::Disk),
            Some((source, waited)) if transit.is_the_limit(source, waited) => {
                Some(BackfillLimit::Network)
            }
            Some((source, _)) => Some(BackfillLimit::Source(source)),
            None => self.is_queued.then_some(BackfillLimit::OtherReplicas),
        }
    }

    /// Requests one more chunk. `window` counts those of all other jobs.
    pub(super) fn take_turn(
        &mut self,
        env: &mut Env,
        replicas: &mut Replicas,
        disks: &mut Disks,
        rates: &mut Rates,
        window: &Window,
    ) -> Turn {
        let (view, now) = (env.view, env.view.now());
        let replica = &replicas.get(self.replica_id).expect("a job ends with its replica").replica;
        let (id, log) = (replica.partition, &replica.log);
        self.priority = priority_of(view, id);
        if log.gaps().is_empty() {
            return if self.intake.is_storing() { Turn::Waiting } else { Turn::Finished };
        }
        let topic = view.cluster.topic(id.topic).expect("a hosted replica has a topic");
        let partition = &topic.partitions[id.index as usize];
        let is_full = disks.get(self.slot).is_full();
        let may_free = is_full
            && topic.settings.cleanup.compact
            && self.refused_at.is_none_or(|at| now - at >= RETRY_WHILE_FULL_AFTER);
        // Filling that gap lets compaction free the disk.
        let in_the_way = log.gap_in_the_way().filter(|_| may_free);
        let stale = self.intake.replacer.as_ref().and_then(|source| log.to_replace(source));
        let (may_store, pressing) = (!is_full || in_the_way.is_some(), stale.or(in_the_way));
        let is_serial = is_full
            || topic.settings.cleanup.compact
            || !is_untouched_by_compaction(log)
            || partition.written_off.is_some();
        let is_pressing = pressing.is_some();
        let lanes = if is_serial { None } else { Some(window.lanes_on(self.slot)) };
        let Some((lane, range)) = self.next_range(view, (topic, partition), log, pressing, lanes)
        else {
            return Turn::Waiting;
        };

        let own = Vec::from_iter(self.requests().map(|(source, _)| source.id));
        let load = |it: &Replica| {
            // Replicas with the same preferred leader lie side by side in a journal, and consumers read
            // the leaders too. So only a source that is overloaded is passed over.
            let rank = partition.replicas.iter().position(|other| other.id == it.id);
            let lanes = own.iter().filter(|&&id| id == it.id).count();
            let is_busy = !window.may_ask(it.node, &rates.transit);
            (is_busy, lanes, window.is_overloaded(it), it.node != view.config.id, rank)
        };
        let (sources, wanted) = (&self.lanes[lane].sources, (self.replica_id, range.start));
        let Some(source) =
            sources.choose(wanted, partition, &view.cluster, &view.unreachable, load)
        else {
            return self.do_without_source(view, replicas, disks, lane, is_pressing);
        };
        if !may_store {
            return self.lanes[lane].pause(now + RETRY_AFTER);
        } else if !window.may_ask(source.node, &rates.transit) {
            return Turn::SourceIsBusy;
        }
        self.ask_within_caps(env, rates, replica, lane, source, range)
    }

    /// No replica can serve the front of this lane's window.
    fn do_without_source(
        &mut self,
        view: &View,
        replicas: &mut Replicas,
        disks: &mut Disks,
        lane: usize,
        is_pressing: bool,
    ) -> Turn {
        let (replica_id, priority) = (self.replica_id, self.priority);
        if let Some(chunk) = self.write_off_gap(view, replicas, self.lanes[lane].window.start) {
            (self.lanes[lane].window, self.asked_in_vain) = (Range::default(), None);
            self.lanes[lane].sources.forget_failures();
            self.store(disks, Command::Fill { replica_id, chunk, priority }, true);
            return Turn::ChunkUnderWay;
        }
        let Lane { window, sources, .. } = &mut self.lanes[lane];
        self.plan.pass_over(window, sources);
        let log = replicas.log(replica_id).expect("a job ends with its replica");
        if !is_pressing && (!window.is_empty() || self.plan.has_gap_to_try(log)) {
            return Turn::PassedOver;
        }
        *window = Range::default();
        self.asked_in_vain = self.end_sweep();
        // A leader then prepares for an unclean election.
        replicas.touch(replica_id);
        self.lanes[lane].pause(view.now() + RETRY_AFTER)
    }

    /// See [`Backfill::end_sweep`].
    fn end_sweep(&mut self) -> Option<Vec<ReplicaId>> {
        self.lanes.iter_mut().for_each(|it| it.sources.forget_failures());
        self.plan.end_sweep()
    }

    /// An idle lane, and what it should ask for. `pressing` must be fetched before anything else, and
    /// by itself. Without a number of `lanes`, a new window waits until the last is stored.
    fn next_range(
        &mut self,
        view: &View,
        (topic, partition): (&Topic, &Partition),
        log: &Log,
        pressing: Option<Range<Offset>>,
        lanes: Option<usize>,
    ) -> Option<(usize, Range<Offset>)> {
        let is_idle = |lane: &Lane| matches!(lane.stage, Stage::Idle);
        let busy = self.lanes.iter().filter(|it| !is_idle(it)).count();
        let is_exclusive = pressing.is_some() || self.intake.replacer.is_some();
        if self.intake.is_holding()
            || busy >= lanes.unwrap_or(1)
            || is_exclusive && self.has_chunk_under_way()
        {
            return None;
        } else if let Some(range) = pressing {
            self.lanes.truncate(1);
            self.lanes[0].window = range.clone();
            return Some((0, range));
        }
        for (number, lane) in self.lanes.iter_mut().enumerate().filter(|it| is_idle(it.1)) {
            lane.window = Backfill::missing_front(log, &lane.window).unwrap_or_default();
            if !lane.window.is_empty() {
                return Some((number, lane.window.clone()));
            }
        }
        // The others wait with a lane that has found no source, or they would all ask for its window.
        let is_paused = |lane: &Lane| matches!(lane.stage, Stage::Paused { .. });
        if lanes.is_none() && self.intake.is_storing() || self.lanes.iter().any(is_paused) {
            return None;
        }
        let (skips, segment_bytes) = (&partition.skips, topic.settings.retention.segment_bytes);
        let taken = self.lanes.iter().map(|it| it.window.clone()).chain(self.intake.ranges());
        let window =
            self.plan.next_window(log, skips, segment_bytes, taken.collect()).or_else(|| {
                let largest =
                    self.lanes.iter_mut().max_by_key(|it| it.window.end - it.window.start)?;
                let least_bytes =
                    LEAST_CHUNKS_PER_HALF * u64::from(view.config.settings.backfill_chunk_bytes);
                let middle = self.plan.middle(&largest.window, skips, least_bytes)?;
                Some(middle..std::mem::replace(&mut largest.window.end, middle))
            });
        let Some(window) = window else {
            // The rest is passed over, or the disk has yet to store the jump that left the gap.
            if !self.has_chunk_under_way() {
                self.end_sweep();
                self.lanes[0].pause(view.now());
            }
            return None;
        };
        let number = self.lanes.iter().position(is_idle).unwrap_or_else(|| {
            self.lanes.push(Lane::default());
            self.lanes.len() - 1
        });
        let lane = &mut self.lanes[number];
        lane.window = window.clone();
        // Each source of a compacted log has marks of its own, so that keeps to one.
        lane.sources.last.take_if(|_| lanes.is_some());
        Some((number, window))
    }

    /// After an unclean election no replica has the records that the leader lacks, so the leader
    /// fills such a gap with an empty chunk. It first asks the others for the offsets from `asked`
    /// on, since one of them may have been able to read them again.
    fn write_off_gap(&self, view: &View, replicas: &mut Replicas, asked: Offset) -> Option<Chunk> {
        let replica_id = self.replica_id;
        let replica = &replicas.get(replica_id)?.replica;
        let partition = view.cluster.partition(replica.partition)?;
        let may_write_off = replica.leader().is_some() && !self.has_chunk_under_way();
        let given_up = partition.written_off.as_ref().filter(|_| may_write_off)?;
        let unserved = given_up.gaps.iter().find(|gap| gap.contains(&asked)).cloned();
        let gaps = Vec::from_iter(unserved.into_iter().chain(given_up.gaps.iter().cloned()));
        let chunk = replicas.edit(replica_id)?.replica.log.write_off(&gaps)?;
        tracing::warn!(%replica_id, range = ?chunk.range, "giving up records after an unclean election");
        Some(chunk)
    }

    /// Sends the request for a chunk, unless an operator's throttle makes the lane wait.
    fn ask_within_caps(
        &mut self,
        env: &mut Env,
        rates: &mut Rates,
        replica: &LocalReplica,
        lane: usize,
        source: Replica,
        range: Range<Offset>,
    ) -> Turn {
        let (view, id, target) = (env.view, replica.partition, self.replica_id);
        let (own, now, lane) = (view.config.id, view.now(), &mut self.lanes[lane]);
        let caps = throttle::caps(&view.cluster, id, source.node, (own, target));
        if rates.meters.is_blocked(&caps, own, now) {
            // It looks again at the next tick, since the throttle may be raised meanwhile.
            lane.stage = Stage::Paused { until: now, is_throttled: true };
            return Turn::Waiting;
        }
        // A small gap takes little of the disk's window, but its reply has at least one batch.
        let topic = view.cluster.topic(id.topic).expect("a hosted replica has a topic");
        let estimate = self.plan.bytes_in(&range, &topic.partitions[id.index as usize].skips);
        let ample = estimate.saturating_mul(2).max(topic.settings.max_batch_bytes.into());
        let most =
            rates.transit.scale(source.node, view.config.settings.backfill_chunk_bytes.into());
        let max_bytes = throttle::chunk_bytes(&caps, ample.min(most) as u32);
        let expected_bytes = estimate.min(max_bytes.into()).max(self.plan.batch_bytes()) as usize;
        rates.meters.spend(&caps, own, max_bytes.into(), now);
        let epoch = replica.log.batch_ending_at(range.start + 1).map(|it| it.epoch);
        let request = RangeRequest { source: source.id, target, range, max_bytes, epoch };
        env.out.send(source.node, Message::RangeRequest(request.clone()));
        lane.stage = Stage::Asked { source, request, expected_bytes, at: now, heard_at: now };
        Turn::ChunkUnderWay
    }

    pub fn take_delay(&mut self, delayed: &RangeRequest, now: Instant) {
        for lane in &mut self.lanes {
            if let Stage::Asked { request, heard_at, .. } = &mut lane.stage
                && request == delayed
            {
                *heard_at = now;
            }
        }
    }

    pub fn take_reply(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        transit: &mut Transit,
        reply: RangeReply,
        now: Instant,
    ) {
        for (number, lane) in self.lanes.iter_mut().enumerate() {
            if let Stage::Asked { source, request, at, .. } = &lane.stage
                && *request == reply.request
            {
                transit.note_reply(source.node, *at, reply.took, now);
                let bytes = reply.chunk.as_ref().map_or(0, Chunk::size);
                self.keeps_its_place = bytes > request.max_bytes as usize * 2 / 3;
                lane.stage = Stage::Answered;
                self.intake.hold(number, reply);
                return self.admit(self.log(replicas), disks);
            }
        }
    }

    pub fn finish_fill(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        (range, is_stored): (Range<Offset>, bool),
        now: Instant,
    ) {
        self.intake.finish(&range);
        let log = self.log(replicas);
        if is_stored {
            log.filled(range);
            return self.admit(log, disks);
        }
        log.fill_refused();
        self.refused_at = Some(now);
        self.intake.drop_held();
        self.lanes.truncate(1);
        self.lanes[0].window = Range::default();
        self.lanes[0].pause(now + RETRY_AFTER);
    }

    /// Judges the replies that may be judged now.
    fn admit(&mut self, log: &mut Log, disks: &mut Disks) {
        while let Some((number, reply, is_alone)) = self.intake.next(log) {
            let (lane, source) = (&mut self.lanes[number], reply.request.source);
            lane.stage = Stage::Idle;
            let command = match self.intake.judge(log, reply, self.priority) {
                Verdict::Taken(command) => {
                    if let Command::Fill { chunk, .. } | Command::Replace { chunk, .. } = &command {
                        self.plan.received(chunk);
                        lane.window.start = chunk.range.end.min(lane.window.end);
                    }
                    lane.sources.served_by(source);
                    self.asked_in_vain = None;
                    Some(command)
                }
                Verdict::Deferred(mend) => {
                    self.lanes[0].sources.last = Some(source);
                    mend
                }
                Verdict::Refused(mend, lacked) => {
                    lane.sources.failed_by(source, lacked);
                    // What is missing is clear only once the disk has answered.
                    lane.window.end = mend.as_ref().map_or(lane.window.end, |_| lane.window.start);
                    mend
                }
            };
            command.into_iter().for_each(|command| self.store(disks, command, is_alone));
        }
    }

    fn store(&mut self, disks: &mut Disks, command: Command, is_alone: bool) {
        self.intake.note_storing(&command, is_alone);
        disks.command(self.slot, command);
    }

    fn log<'a>(&self, replicas: &'a mut Replicas) -> &'a mut Log {
        &mut replicas.edit(self.replica_id).expect("a job ends with its replica").replica.log
    }
}
