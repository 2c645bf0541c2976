//! The sending side of backfill: serves chunks to other replicas.
//!
//! # Invariant
//!
//! Each disk reads a bounded number of bytes at a time, so a slow one holds up no other. A request that
//! waits for its disk is never refused for that: its sender is told to go on waiting.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::{CompactionMarks, Instant, NodeId, Offset};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, Provenance, RangeReply, RangeRequest};
use hawser_replication::LocalReplica;
use hawser_storage::Priority;
use slab::Slab;

use super::priority_of;
use super::throttle::{self, Meters};
use super::window::disk_bytes;
use crate::clock::Every;
use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::Replicas;
use crate::view::View;
use crate::waiter::ReplicaTask;

/// A request that a throttle has held for this long is refused, and its sender tries another replica.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);
const REPORT_DELAYS_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Server {
    queue: VecDeque<Asked>,
    reading: Slab<Reading>,
    /// The most that those reads may return, for each disk.
    reading_bytes: BTreeMap<DiskSlot, u64>,
    reporting_delays: Every,
}

struct Asked {
    by: NodeId,
    request: RangeRequest,
    arrived_at: Instant,
    is_repair: bool,
}

/// A request whose chunk is being read.
struct Reading {
    asked: Asked,
    /// The log's, from before the read.
    marks: CompactionMarks,
    slot: DiskSlot,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    Disk,
    Throttle,
}

impl Server {
    pub fn enqueue(&mut self, by: NodeId, request: RangeRequest, arrived_at: Instant) {
        self.queue.push_back(Asked { by, request, arrived_at, is_repair: false });
    }

    /// Tells those whose chunks are slow to read that they should go on waiting. Otherwise they would
    /// ask again, and the read would be in vain.
    pub fn tick(&mut self, env: &mut Env) {
        let now = env.view.now();
        if !self.reporting_delays.is_due(REPORT_DELAYS_EVERY, now) {
            return;
        }
        for asked in self.reading.iter().map(|(_, it)| &it.asked).chain(&self.queue) {
            if now - asked.arrived_at >= REPORT_DELAYS_EVERY {
                env.out.send(asked.by, Message::RangeDelayed(asked.request.clone()));
            }
        }
    }

    /// Begins as many reads as the limits allow. Returns true if any could not be begun.
    pub fn serve(
        &mut self,
        env: &mut Env,
        replicas: &Replicas,
        disks: &mut Disks,
        meters: &mut Meters,
    ) -> bool {
        let (view, now, mut any_failed) = (env.view, env.view.now(), false);
        let mut place = 0;
        while place < self.queue.len() {
            let hold = self.hold_on(&self.queue[place], view, replicas, disks, meters);
            let is_overdue = now - self.queue[place].arrived_at > LONGEST_QUEUE;
            if hold == Some(Hold::Disk) || hold == Some(Hold::Throttle) && !is_overdue {
                place += 1;
                continue;
            }
            let mut asked = self.queue.remove(place).expect("it was just looked at");
            let source = replicas.get(asked.request.source).filter(|_| hold.is_none());
            let withheld = source.and_then(|it| withheld(view, &it.replica, &asked.request.range));
            let Some(hosted) = source.filter(|_| withheld.is_none()) else {
                asked.reply(env, Err(withheld));
                continue;
            };
            let priority = priority_of(view, hosted.replica.partition);
            asked.is_repair = priority == Priority::Repair;
            let RangeRequest { epoch, ref range, .. } = asked.request;
            if let Some(batch) =
                epoch.and_then(|it| hosted.replica.uncommitted_batch(it, range.start))
            {
                let range = batch.header.base..batch.header.end();
                // No compaction has seen it.
                asked
                    .reply(env, Ok((Chunk { range, batches: vec![batch] }, Provenance::default())));
                continue;
            }
            let log = &hosted.replica.log;
            let range = log.up_to_gap(asked.request.range.clone());
            let query = Query::Batches { max_bytes: asked.request.max_bytes, priority };
            *self.reading_bytes.entry(hosted.slot).or_default() +=
                u64::from(asked.request.max_bytes);
            let (marks, slot) = (log.marks(), hosted.slot);
            let key = self.reading.insert(Reading { asked, marks, slot });
            if disks.readable(view, Some(hosted), range.clone()).is_ok() {
                disks.read(env, Some(hosted), range, query, ReplicaTask::ServeChunk { key }.into());
            } else {
                self.finish_read(env, replicas, meters, key, None);
                any_failed = true;
            }
        }
        any_failed
    }

    pub fn finish_read(
        &mut self,
        env: &mut Env,
        replicas: &Replicas,
        meters: &mut Meters,
        key: usize,
        chunk: Option<Chunk>,
    ) {
        let Reading { asked, marks, slot } = self.reading.remove(key);
        *self.reading_bytes.entry(slot).or_default() -= u64::from(asked.request.max_bytes);
        let (view, Asked { by, request, .. }) = (env.view, &asked);
        let own = view.config.id;
        if let Some(source) = replicas.get(request.source).filter(|_| *by != own) {
            let caps =
                throttle::caps(&view.cluster, source.replica.partition, own, (*by, request.target));
            meters.spend(&caps, own, throttle::excess_bytes(request, chunk.as_ref()), view.now());
        }
        let log = replicas.log(request.source);
        let read = chunk.zip(log.map(|log| log.provenance(marks)));
        let read = read.ok_or_else(|| log?.lacked_at(&request.range));
        asked.reply(env, read);
    }

    /// What keeps a request from being served now. If nothing does, its throttles are charged.
    fn hold_on(
        &self,
        Asked { by, request, .. }: &Asked,
        view: &View,
        replicas: &Replicas,
        disks: &Disks,
        meters: &mut Meters,
    ) -> Option<Hold> {
        let (own, now, hosted) = (view.config.id, view.now(), replicas.get(request.source)?);
        disks.readable(view, Some(hosted), request.range.clone()).ok()?;
        if self.reading_bytes.get(&hosted.slot).is_some_and(|&it| it >= disk_bytes(view)) {
            return Some(Hold::Disk);
        } else if *by == own {
            // A move between two disks of this broker was already throttled on the requesting side.
            return None;
        }
        let partition = hosted.replica.partition;
        let caps = throttle::caps(&view.cluster, partition, own, (*by, request.target));
        if meters.is_blocked(&caps, own, now) {
            return Some(Hold::Throttle);
        }
        meters.spend(&caps, own, request.max_bytes.into(), now);
        None
    }
}

/// The offsets that the replica refuses, if it may have committed records before the end of the range
/// that are no part of its partition's log.
fn withheld(view: &View, replica: &LocalReplica, asked: &Range<Offset>) -> Option<Range<Offset>> {
    let partition = view.cluster.partition(replica.partition);
    let from = partition.and_then(|it| replica.log.passed_over_from(it));
    let is_in_conflict = replica.follower().is_some_and(|it| it.is_in_conflict());
    let may_differ = from.map_or(is_in_conflict, |it| it < asked.end.min(replica.log.committed()));
    may_differ.then(|| from.unwrap_or_default().min(asked.start)..Offset::MAX)
}

impl Asked {
    /// The error is [`RangeReply::lacked`].
    fn reply(self, env: &mut Env, read: Result<(Chunk, Provenance), Option<Range<Offset>>>) {
        let lacked = read.as_ref().err().cloned().flatten();
        let (request, (chunk, provenance)) = (self.request, read.ok().unzip());
        let provenance = provenance.unwrap_or_default();
        let (took, is_repair) = (env.view.now() - self.arrived_at, self.is_repair);
        let reply = RangeReply { request, chunk, lacked, provenance, took, is_repair };
        env.out.send(self.by, Message::RangeReply(reply));
    }
}
