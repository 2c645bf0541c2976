//! The receiving side of backfill: requests a chunk, validates it when it arrives, and stores it.

use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Replica;
use hawser_model::{Offset, PartitionId, ReplicaId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, RangeReply, RangeRequest};
use hawser_storage::Command;

use super::pacer::Direction;
use super::{Backfills, Stage, throttle};
use crate::Broker;

const RETRY_AFTER: Duration = Duration::from_millis(250);

impl Broker {
    /// Requests a replica's next chunk. Returns false if there is nothing to request just now, or
    /// no replica to request it from.
    pub(super) fn ask_for_chunk(&mut self, replica_id: ReplicaId) -> bool {
        if self.write_off_gap(replica_id) {
            return true;
        }
        self.note_urgency_of(replica_id);
        let now = self.clock.now();
        let hosted = self.replicas.get(replica_id).expect("a job ends with its replica");
        let (id, log) = (hosted.replica.partition, &hosted.replica.log);
        if log.gaps().is_empty() {
            self.backfills.forget(replica_id);
            return false;
        }
        let job = self.backfills.jobs.get_mut(&replica_id).expect("it was just found");
        let topic = self.cluster.topic(id.topic).expect("a hosted replica has a topic");
        let range = match job.storing.is_some() {
            true => job.plan.rest_of_window(log),
            false => job.plan.next_range(log, topic.settings.retention.segment_bytes),
        };
        let Some(range) = range else {
            // The job waits for the disk, which has yet to store either the last chunk of the
            // current window or the jump that left the gap.
            job.stage = if job.storing.is_some() {
                Stage::AwaitingStore(None)
            } else {
                Stage::Paused { until: now }
            };
            return false;
        };
        let source =
            job.plan.next_source(replica_id, &topic.partitions[id.index as usize], &self.cluster);
        job.lacks_source |= source.is_none();
        let Some(source) = source.filter(|_| !self.disks.is_full(hosted.slot)) else {
            job.stage = Stage::Paused { until: now + RETRY_AFTER };
            return false;
        };
        self.ask_within_caps(id, replica_id, source, range)
    }

    /// After an unclean election no replica has the records that the leader lacks, so the leader
    /// fills such a gap with an empty chunk. Returns false if there is no such gap.
    fn write_off_gap(&mut self, replica_id: ReplicaId) -> bool {
        let hosted = self.replicas.get(replica_id).expect("a job ends with its replica");
        let job = self.backfills.jobs.get_mut(&replica_id).expect("it was just found");
        let led = self
            .cluster
            .partition(hosted.replica.partition)
            .filter(|it| it.leader == Some(replica_id));
        let given_up = led.and_then(|it| it.written_off.as_ref());
        let Some(given_up) = given_up.filter(|_| job.storing.is_none()) else {
            return false;
        };
        let log = &mut self.replicas.edit(replica_id).expect("it was just found").replica.log;
        let Some(chunk) = log.write_off(&given_up.gaps) else { return false };
        tracing::warn!(%replica_id, range = ?chunk.range, "giving up records after an unclean election");
        (job.storing, job.stage) = (Some(self.clock.now()), Stage::AwaitingStore(None));
        job.lacks_source = false;
        self.disks.command(job.slot, Command::Fill { replica_id, chunk });
        true
    }

    /// Sends the request for a chunk. Returns false if an operator's throttle makes the job wait.
    fn ask_within_caps(
        &mut self,
        id: PartitionId,
        replica_id: ReplicaId,
        source: Replica,
        range: Range<Offset>,
    ) -> bool {
        let (own, now) = (self.config.id, self.clock.now());
        let Backfills { jobs, meters, pacer, .. } = &mut self.backfills;
        let job = jobs.get_mut(&replica_id).expect("it was just found");
        let caps = throttle::caps(&self.cluster, id, source.node, (own, replica_id));
        if let Some(until) = meters.blocked_until(&caps, own).filter(|&at| at > now) {
            job.stage = Stage::Paused { until };
            return false;
        }
        let paced_bytes = pacer.chunk_bytes(self.config.settings.backfill_chunk_bytes);
        let max_bytes = throttle::chunk_bytes(&caps, paced_bytes);
        meters.spend(&caps, own, max_bytes, now);
        let request = RangeRequest { source: source.id, target: replica_id, range, max_bytes };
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
        self.backfills.pacer.charge(Direction::Fetching, bytes, asked_at);
        if job.storing.is_some() {
            job.stage = Stage::AwaitingStore(Some(Box::new(reply)));
        } else {
            self.store_chunk(reply);
        }
    }

    fn store_chunk(&mut self, RangeReply { request, chunk, provenance }: RangeReply) {
        let replica_id = request.target;
        let job = self.backfills.jobs.get_mut(&replica_id).expect("it was just found");
        let log =
            &mut self.replicas.edit(replica_id).expect("a job ends with its replica").replica.log;
        if let Some(chunk) = chunk.filter(|chunk| log.admit(chunk, &provenance)) {
            job.plan.received(request.source, &chunk);
            (job.storing, job.lacks_source) = (Some(self.clock.now()), false);
            self.disks.command(job.slot, Command::Fill { replica_id, chunk });
        } else {
            job.plan.failed_by(request.source);
        }
        self.backfills.enqueue(replica_id);
    }

    pub(crate) fn finish_fill(
        &mut self,
        replica_id: ReplicaId,
        range: Range<Offset>,
        stored: bool,
    ) {
        let Some(job) = self.backfills.jobs.get_mut(&replica_id) else { return };
        if let Some(since) = job.storing.take() {
            self.backfills.pacer.stored_after(self.clock.now() - since);
        }
        self.backfills.may_proceed = true;
        if !stored {
            job.stage = Stage::Paused { until: self.clock.now() + RETRY_AFTER };
            return;
        }
        self.replicas
            .edit(replica_id)
            .expect("a job ends with its replica")
            .replica
            .log
            .filled(range);
        if let Stage::AwaitingStore(reply) = &mut job.stage {
            match reply.take() {
                Some(reply) => self.store_chunk(*reply),
                None => self.backfills.enqueue(replica_id),
            }
        }
    }
}
