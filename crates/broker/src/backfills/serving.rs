//! The sending side of backfill: serves chunks to other replicas, as fast as the latency of this
//! broker's own live writes allows.

use std::time::Duration;

use hawser_model::NodeId;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, Provenance, RangeReply, RangeRequest};
use hawser_storage::Priority;

use super::pacer::Direction;
use super::{Backfills, throttle};
use crate::Broker;

const READS_AT_ONCE: usize = 8;
/// A request that has been queued for this long is refused, and its sender tries another replica.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);

impl Broker {
    pub(crate) fn take_range_request(&mut self, from: NodeId, request: RangeRequest) {
        self.backfills.requests.push_back((from, request, self.clock.now()));
        self.backfills.may_proceed = true;
    }

    pub(super) fn serve_ranges(&mut self) {
        let now = self.clock.now();
        while let Some((node, request, _)) =
            self.backfills.requests.pop_front_if(|(_, _, since)| now - *since > LONGEST_QUEUE)
        {
            self.reply_with_range(node, request, None);
        }
        while self.backfills.reading < READS_AT_ONCE
            && !self.backfills.requests.is_empty()
            && self.is_turn_for(Direction::Serving)
            && let Some((node, request)) = self.next_to_serve()
        {
            self.serve_range(node, request);
        }
    }

    fn serve_range(&mut self, to: NodeId, request: RangeRequest) {
        let RangeRequest { source, range, max_bytes, .. } = request.clone();
        let Some(log) = self.replicas.get(source).map(|hosted| &hosted.replica.log) else {
            return self.reply_with_range(to, request, None);
        };
        let (range, earlier) = (log.up_to_gap(range), log.marks());
        // The requester chooses the chunk's size, since it knows what its disk needs. This broker
        // chooses the pace.
        self.note_urgency_of(source);
        let began = self.clock.now();
        self.backfills.reading += 1;
        self.read_from_disk(source, range, max_bytes, Priority::Bulk, move |broker, read| {
            broker.backfills.reading -= 1;
            broker.backfills.may_proceed = true;
            let bytes = read.as_ref().map_or(0, Chunk::size);
            broker.backfills.pacer.charge(Direction::Serving, bytes, began);
            let provenance =
                broker.replicas.get(source).map(|it| it.replica.log.provenance(earlier));
            broker.reply_with_range(to, request, read.ok().zip(provenance));
        });
    }

    /// Takes the oldest queued request that no throttle holds back.
    fn next_to_serve(&mut self) -> Option<(NodeId, RangeRequest)> {
        let (own, now) = (self.config.id, self.clock.now());
        let Backfills { requests, meters, .. } = &mut self.backfills;
        let place = requests.iter().position(|(node, request, _)| {
            // A move between two disks of this broker was already throttled on the requesting side.
            let hosted = self.replicas.get(request.source).filter(|_| *node != own);
            let Some(partition) = hosted.map(|hosted| hosted.replica.partition) else {
                return true;
            };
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
