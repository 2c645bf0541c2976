//! For comparison: a new copy chases its leader's log from the start under a fixed throttle, as in
//! Kafka, and joins the live stream only when it comes within the leader's memory tail.

use std::time::Duration;

use hawser_model::{CopyId, NodeId, Offset};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{RangeReply, RangeRequest};
use hawser_protocol::peer::pull::Step;

use crate::Broker;

impl Broker {
    /// Asks for what follows the copy's end, or follows again once it has reached `goal`.
    pub(super) fn chase(&mut self, copy: CopyId, leader: NodeId, goal: Offset) {
        let Some(replica) = self.copies.get(copy).map(|held| &held.replica) else { return };
        let source = self.cluster.partition(replica.partition).and_then(|it| it.leader);
        let Some(source) = source.filter(|_| replica.log.end() < goal) else {
            return self.follow(copy);
        };
        let (range, max_bytes) =
            (replica.log.end()..goal, self.config.settings.backfill_chunk_bytes);
        let request = RangeRequest { source, target: copy, range, max_bytes };
        self.pulls.chase_began = self.clock.now();
        self.send(leader, Message::RangeRequest(request));
    }

    pub(crate) fn take_chased(&mut self, RangeReply { request, chunk }: RangeReply) {
        let (copy, goal) = (request.target, request.range.end);
        let follower = self.copies.edit(copy).and_then(|held| held.replica.as_follower());
        let Some((follower, log)) = follower else { return };
        let (leader, mut bytes) = (follower.leader, 1 << 20);
        if let Some(chunk) = chunk.filter(|chunk| chunk.range.start == log.end()) {
            bytes = chunk.size();
            let (committed, start) = (chunk.range.end, log.start());
            follower.take(log, Step::Append { batches: chunk.batches, committed, start });
        }
        let rate = self.config.settings.chase_bytes_per_second as f64;
        let due = self.pulls.chase_began + Duration::from_secs_f64(bytes as f64 / rate);
        self.timers.set(due, move |broker| broker.chase(copy, leader, goal));
    }
}
