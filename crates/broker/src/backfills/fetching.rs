//! The receiving side of backfill: requests a chunk, validates it when it arrives, and stores it.

use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{OffsetSkip, Replica};
use hawser_model::{Instant, LeaderEpoch, NodeId, Offset, PartitionId, ReplicaId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, Provenance, RangeReply, RangeRequest};
use hawser_protocol::peer::control::{BackfillReport, StaleSource};
use hawser_replication::{Backfill, Log};
use hawser_storage::{Command, Priority};

use super::pacer::Direction;
use super::rates::Rates;
use super::throttle;
use crate::disks::Disks;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::Replicas;
use crate::view::View;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A full disk that has refused a chunk is not offered another for this long.
const RETRY_WHILE_FULL_AFTER: Duration = Duration::from_secs(5);
/// A source that is still reading a chunk says so well within this time.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// The backfill of one replica. A method that returns true has made the job ready for its next
/// chunk, so that it must be queued.
pub struct Job {
    replica_id: ReplicaId,
    pub slot: DiskSlot,
    plan: Backfill,
    priority: Priority,
    /// The progress of the next chunk.
    stage: Stage,
    /// When the previous chunk was handed to the disk, if it is not yet stored.
    storing: Option<Instant>,
    /// When the disk last had no space for a chunk.
    refused_at: Option<Instant>,
    pub lacks_source: bool,
    /// The replicas whose last chunk was refused, since they are not compacted far enough.
    pub stale: Vec<StaleSource>,
    /// What the source last said of itself, while its records are replacing stale ones.
    replacer: Option<Provenance>,
    reported_bytes: u64,
}

enum Stage {
    Queued,
    Asked {
        node: NodeId,
        request: RangeRequest,
        at: Instant,
        /// When the source last said that it is still reading, or else `at`.
        heard_at: Instant,
    },
    /// Waits until the previous chunk is stored. Holds the reply with the next chunk, or `None` if
    /// the next chunk has not been requested yet.
    AwaitingStore(Option<Box<RangeReply>>),
    Paused {
        until: Instant,
    },
}

pub enum Turn {
    ChunkUnderWay,
    /// There is nothing to request just now, no replica to request it from, or a throttle.
    Waiting,
    Finished,
}

impl Job {
    pub fn new(replica_id: ReplicaId, slot: DiskSlot) -> Self {
        let (plan, stage) = (Backfill::default(), Stage::Queued);
        Self {
            replica_id,
            slot,
            plan,
            priority: Priority::Bulk,
            stage,
            storing: None,
            refused_at: None,
            lacks_source: false,
            stale: Vec::new(),
            replacer: None,
            reported_bytes: 0,
        }
    }

    pub fn is_queued(&self) -> bool {
        matches!(self.stage, Stage::Queued)
    }

    pub fn has_chunk_under_way(&self) -> bool {
        self.storing.is_some() || matches!(self.stage, Stage::Asked { .. })
    }

    pub fn report(&mut self, log: &Log, skips: &[OffsetSkip], elapsed: Duration) -> BackfillReport {
        let done_bytes = self.plan.done_bytes();
        let lately = done_bytes - std::mem::replace(&mut self.reported_bytes, done_bytes);
        BackfillReport {
            done_bytes,
            remaining_bytes: self.plan.remaining_bytes(log, skips),
            bytes_per_second: (lately as f64 / elapsed.as_secs_f64()) as u64,
            lacks_source: self.lacks_source,
        }
    }

    pub fn tick(&mut self, view: &View) -> bool {
        match &self.stage {
            Stage::Paused { until } if *until <= view.now() => {}
            Stage::Asked { node, request, heard_at, .. }
                if view.now() - *heard_at > REPLY_TIMEOUT || !view.cluster.is_up(*node) =>
            {
                self.plan.failed_by(request.source);
                self.replacer = None;
            }
            _ => return false,
        }
        self.stage = Stage::Queued;
        true
    }

    /// Requests the replica's next chunk.
    pub fn take_turn(
        &mut self,
        env: &mut Env,
        replicas: &mut Replicas,
        disks: &mut Disks,
        rates: &mut Rates,
    ) -> Turn {
        let (view, now) = (env.view, env.view.now());
        let replica = &replicas.get(self.replica_id).expect("a job ends with its replica").replica;
        let (id, log) = (replica.partition, &replica.log);
        self.priority = rates.priority_of(view, id);
        if log.gaps().is_empty() {
            return Turn::Finished;
        }
        let topic = view.cluster.topic(id.topic).expect("a hosted replica has a topic");
        let partition = &topic.partitions[id.index as usize];
        let is_full = disks.get(self.slot).is_full();
        let may_free = is_full
            && topic.settings.cleanup.compact
            && self.refused_at.is_none_or(|at| now - at >= RETRY_WHILE_FULL_AFTER);
        // Filling that gap lets compaction free the disk.
        let in_the_way = log.gap_in_the_way().filter(|_| may_free);
        let stale = self.replacer.as_ref().and_then(|source| log.to_replace(source));
        let range = match self.storing {
            None if stale.is_some() => stale,
            Some(_) if self.replacer.is_some() => None,
            _ if in_the_way.is_some() => in_the_way.clone().filter(|_| self.storing.is_none()),
            Some(_) => self.plan.rest_of_window(log),
            None => {
                self.plan.next_range(log, &partition.skips, topic.settings.retention.segment_bytes)
            }
        };
        let Some(range) = range else {
            // The job waits for the disk, which has yet to store either the last chunk of the
            // current window or the jump that left the gap.
            self.stage =
                self.storing.map_or(Stage::Paused { until: now }, |_| Stage::AwaitingStore(None));
            return Turn::Waiting;
        };
        let source =
            self.plan.next_source(self.replica_id, partition, &view.cluster, &view.unreachable);
        if source.is_none()
            && let Some(chunk) = self.write_off_gap(view, replicas, range.start)
        {
            self.stage = Stage::AwaitingStore(None);
            self.store(
                disks,
                Command::Fill { replica_id: self.replica_id, chunk, priority: self.priority },
                now,
            );
            return Turn::ChunkUnderWay;
        }
        if source.is_none() {
            self.lacks_source = true;
            // A leader then prepares for an unclean election.
            replicas.touch(self.replica_id);
        }
        let Some(source) = source.filter(|_| !is_full || in_the_way.is_some()) else {
            self.stage = Stage::Paused { until: now + RETRY_AFTER };
            return Turn::Waiting;
        };
        let first =
            replicas.log(self.replica_id).and_then(|it| it.batch_ending_at(range.start + 1));
        self.ask_within_caps(env, rates, id, source, range, first.map(|it| it.epoch))
    }

    /// After an unclean election no replica has the records that the leader lacks, so the leader
    /// fills such a gap with an empty chunk. It first asks the others for the offsets from `asked`
    /// on, since one of them may have been able to read them again.
    fn write_off_gap(&self, view: &View, replicas: &mut Replicas, asked: Offset) -> Option<Chunk> {
        let replica_id = self.replica_id;
        let replica = &replicas.get(replica_id)?.replica;
        let partition = view.cluster.partition(replica.partition)?;
        let may_write_off = replica.leader().is_some() && self.storing.is_none();
        let given_up = partition.written_off.as_ref().filter(|_| may_write_off)?;
        let unserved = given_up.gaps.iter().find(|gap| gap.contains(&asked)).cloned();
        let gaps = Vec::from_iter(unserved.into_iter().chain(given_up.gaps.iter().cloned()));
        let chunk = replicas.edit(replica_id)?.replica.log.write_off(&gaps)?;
        tracing::warn!(%replica_id, range = ?chunk.range, "giving up records after an unclean election");
        Some(chunk)
    }

    /// Sends the request for a chunk, unless an operator's throttle makes the job wait.
    fn ask_within_caps(
        &mut self,
        env: &mut Env,
        rates: &mut Rates,
        id: PartitionId,
        source: Replica,
        range: Range<Offset>,
        epoch: Option<LeaderEpoch>,
    ) -> Turn {
        let (own, now, target) = (env.view.config.id, env.view.now(), self.replica_id);
        let caps = throttle::caps(&env.view.cluster, id, source.node, (own, target));
        if let Some(until) = rates.meters.blocked_until(&caps, own).filter(|&at| at > now) {
            self.stage = Stage::Paused { until };
            return Turn::Waiting;
        }
        let paced_bytes = rates.pacer.chunk_bytes(env.view.config.settings.backfill_chunk_bytes);
        let max_bytes = throttle::chunk_bytes(&caps, paced_bytes);
        rates.meters.spend(&caps, own, max_bytes, now);
        let request = RangeRequest { source: source.id, target, range, max_bytes, epoch };
        self.stage =
            Stage::Asked { node: source.node, request: request.clone(), at: now, heard_at: now };
        env.out.send(source.node, Message::RangeRequest(request));
        Turn::ChunkUnderWay
    }

    pub fn take_delay(&mut self, delayed: &RangeRequest, now: Instant) {
        if let Stage::Asked { request, heard_at, .. } = &mut self.stage
            && request == delayed
        {
            *heard_at = now;
        }
    }

    pub fn take_reply(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        rates: &mut Rates,
        reply: RangeReply,
        now: Instant,
    ) -> bool {
        let asked_at = match &self.stage {
            Stage::Asked { request, at, .. } if *request == reply.request => *at,
            _ => return false,
        };
        let bytes = reply.chunk.as_ref().map_or(0, Chunk::size);
        rates.pacer.charge(Direction::Fetching, bytes, asked_at);
        if self.storing.is_some() {
            self.stage = Stage::AwaitingStore(Some(Box::new(reply)));
            return false;
        }
        self.admit(self.log(replicas), disks, reply, now);
        true
    }

    pub fn finish_fill(
        &mut self,
        replicas: &mut Replicas,
        disks: &mut Disks,
        stored: Option<Range<Offset>>,
        now: Instant,
    ) -> bool {
        self.storing = None;
        let log = self.log(replicas);
        let Some(range) = stored else {
            log.fill_refused();
            self.refused_at = Some(now);
            self.stage = Stage::Paused { until: now + RETRY_AFTER };
            return false;
        };
        log.filled(range);
        let Stage::AwaitingStore(reply) = &mut self.stage else { return false };
        match reply.take() {
            Some(reply) => self.admit(log, disks, *reply, now),
            None => self.stage = Stage::Queued,
        }
        true
    }

    fn admit(&mut self, log: &mut Log, disks: &mut Disks, reply: RangeReply, now: Instant) {
        let (RangeReply { request, chunk, provenance }, replica_id) = (reply, self.replica_id);
        self.stale.retain(|it| it.replica_id != request.source);
        self.replacer = None;
        match chunk {
            Some(chunk) if let Some(marks) = log.admit_replacement(&chunk, &provenance) => {
                self.replacer = Some(provenance);
                self.plan.received(request.source, &chunk);
                self.store(disks, Command::Replace { replica_id, chunk, marks }, now);
            }
            Some(chunk) if log.admit(&chunk, &provenance) => {
                self.plan.received(request.source, &chunk);
                self.store(
                    disks,
                    Command::Fill { replica_id, chunk, priority: self.priority },
                    now,
                );
            }
            Some(chunk) => {
                let before = log.purged_beyond(&provenance);
                match log.to_replace(&provenance) {
                    Some(_) => self.replacer = Some(provenance),
                    None => self.plan.failed_by(request.source),
                }
                self.stale.extend(
                    before.map(|before| StaleSource { replica_id: request.source, before }),
                );
                if let Some(batch) = chunk.batches.into_iter().next().filter(|it| log.may_mend(it))
                {
                    self.storing = Some(now);
                    disks.command(self.slot, Command::Mend { replica_id: self.replica_id, batch });
                }
            }
            None => self.plan.failed_by(request.source),
        }
        self.stage = Stage::Queued;
    }

    fn store(&mut self, disks: &mut Disks, command: Command, now: Instant) {
        assert!(self.storing.is_none(), "a replica stores one chunk at a time");
        (self.storing, self.lacks_source) = (Some(now), false);
        disks.command(self.slot, command);
    }

    fn log<'a>(&self, replicas: &'a mut Replicas) -> &'a mut Log {
        &mut replicas.edit(self.replica_id).expect("a job ends with its replica").replica.log
    }
}
