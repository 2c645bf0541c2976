//! The sending side of backfill: serves chunks to other replicas, as fast as this broker's
//! link and disks allow.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{CompactionMarks, Instant, NodeId, Offset};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, Provenance, RangeReply, RangeRequest};
use hawser_replication::LocalReplica;
use slab::Slab;

use super::pacer::Direction;
use super::rates::Rates;
use super::throttle;
use crate::clock::Every;
use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::outbox::Outbox;
use crate::replicas::Replicas;
use crate::view::View;
use crate::waiter::ReplicaTask;

const READS_AT_ONCE: usize = 8;
/// A request that has been queued for this long is refused, and its sender tries another replica.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);
const REPORT_DELAYS_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Server {
    queue: VecDeque<Asked>,
    /// The requests whose chunks are being read, each with the log's marks from before the read.
    reading: Slab<(Asked, CompactionMarks)>,
    reporting_delays: Every,
}

struct Asked {
    by: NodeId,
    request: RangeRequest,
    /// When the request arrived, and later when its read began.
    since: Instant,
}

impl Server {
    pub fn enqueue(&mut self, by: NodeId, request: RangeRequest, since: Instant) {
        self.queue.push_back(Asked { by, request, since });
    }

    /// Tells those whose chunks are slow to read that they should go on waiting. Otherwise they would
    /// ask again, and the read would be in vain.
    pub fn tick(&mut self, env: &mut Env) {
        let now = env.view.now();
        if !self.reporting_delays.is_due(REPORT_DELAYS_EVERY, now) {
            return;
        }
        for (_, (asked, _)) in &self.reading {
            if now - asked.since >= REPORT_DELAYS_EVERY {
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
        rates: &mut Rates,
    ) -> bool {
        let (view, now, mut any_failed) = (env.view, env.view.now(), false);
        while let Some(asked) = self.queue.pop_front_if(|it| now - it.since > LONGEST_QUEUE) {
            asked.reply(env.out, None);
        }
        while self.reading.len() < READS_AT_ONCE
            && !self.queue.is_empty()
            && rates.is_turn_for(env, Direction::Serving)
            && let Some(asked) = self.next_to_serve(view, replicas, rates)
        {
            let source = replicas.get(asked.request.source);
            let Some(hosted) =
                source.filter(|it| !may_differ(view, &it.replica, asked.request.range.end))
            else {
                asked.reply(env.out, None);
                continue;
            };
            let priority = rates.priority_of(view, hosted.replica.partition);
            let RangeRequest { epoch, ref range, .. } = asked.request;
            if let Some(batch) =
                epoch.and_then(|it| hosted.replica.uncommitted_batch(it, range.start))
            {
                let range = batch.header.base..batch.header.end();
                // No compaction has seen it.
                asked.reply(
                    env.out,
                    Some((Chunk { range, batches: vec![batch] }, Provenance::default())),
                );
                continue;
            }
            let log = &hosted.replica.log;
            let range = log.up_to_gap(asked.request.range.clone());
            // The requester chooses the chunk's size, since it knows what its disk needs. This
            // broker chooses the pace.
            let query = Query::Batches { max_bytes: asked.request.max_bytes, priority };
            let key = self.reading.insert((Asked { since: now, ..asked }, log.marks()));
            if disks.readable(view, Some(hosted), range.clone()).is_ok() {
                disks.read(env, Some(hosted), range, query, ReplicaTask::ServeChunk { key }.into());
            } else {
                self.finish_read(env.out, replicas, rates, key, None);
                any_failed = true;
            }
        }
        any_failed
    }

    pub fn finish_read(
        &mut self,
        out: &mut Outbox,
        replicas: &Replicas,
        rates: &mut Rates,
        key: usize,
        chunk: Option<Chunk>,
    ) {
        let (asked, earlier) = self.reading.remove(key);
        rates.pacer.charge(Direction::Serving, chunk.as_ref().map_or(0, Chunk::size), asked.since);
        let provenance = replicas.log(asked.request.source).map(|log| log.provenance(earlier));
        asked.reply(out, chunk.zip(provenance));
    }

    /// Takes the oldest queued request that no throttle holds back.
    fn next_to_serve(
        &mut self,
        view: &View,
        replicas: &Replicas,
        rates: &mut Rates,
    ) -> Option<Asked> {
        let (own, now) = (view.config.id, view.now());
        let place = self.queue.iter().position(|Asked { by, request, .. }| {
            // A move between two disks of this broker was already throttled on the requesting side.
            let Some(hosted) = replicas.get(request.source).filter(|_| *by != own) else {
                return true;
            };
            let partition = hosted.replica.partition;
            let caps = throttle::caps(&view.cluster, partition, own, (*by, request.target));
            let may_go = rates.meters.blocked_until(&caps, own) <= Some(now);
            if may_go {
                rates.meters.spend(&caps, own, request.max_bytes, now);
            }
            may_go
        });
        self.queue.remove(place?)
    }
}

/// Whether the replica may have committed records before `end` that are no part of its partition's log.
fn may_differ(view: &View, replica: &LocalReplica, end: Offset) -> bool {
    let partition = view.cluster.partition(replica.partition);
    let from = partition.and_then(|it| replica.log.passed_over_from(it));
    let is_in_conflict = replica.follower().is_some_and(|it| it.is_in_conflict());
    from.map_or(is_in_conflict, |from| from < end.min(replica.log.committed()))
}

impl Asked {
    fn reply(self, out: &mut Outbox, read: Option<(Chunk, Provenance)>) {
        let (request, (chunk, provenance)) = (self.request, read.unzip());
        let provenance = provenance.unwrap_or_default();
        out.send(self.by, Message::RangeReply(RangeReply { request, chunk, provenance }));
    }
}
