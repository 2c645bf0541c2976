//! A consumer in a rack, which reads one partition from whichever replica the leader names.
//!
//! # Invariant
//!
//! Like a stock client, it stays with a follower until that refuses or fails to answer. So a follower
//! that has been left behind must send it away, or it never reaches the end of the log.

use hawser_model::{NodeId, Offset, PartitionId};
use hawser_protocol::batch::Batch;

use super::requests::{self, NO_EPOCH, Want};
use super::script::{Role, Script};
use crate::agenda::{millis, seconds};
use crate::checks::History;
use crate::dice::Dice;

pub fn rack_reader(id: PartitionId, rack: String, dice: &mut Dice) -> Script {
    Script::new("consumer in a rack", dice, async move |mut actor| {
        let target = actor.with(move |port| port.sim.target(id)).await;
        let max_bytes = actor.dice.size(20_000..=200_000) as i32;
        let (mut offset, mut source) = (Offset::ZERO, Role::Leader(id));
        actor.timeout = actor.timeout.max(seconds(1));
        loop {
            let end = actor.with(move |port| port.sim.checks.history(id).map(History::end)).await;
            if actor.is_finishing() && Some(offset) >= end {
                return;
            }
            let want = Want { offset, leader_epoch: NO_EPOCH, max_bytes };
            let request = requests::fetch(&[(&target, want)], millis(300));
            let request = request.with_rack_id(rack.clone().into());
            let response = actor.attempt(&source, &request, 16).await;
            let data = response.and_then(|mut it| it.responses.pop()?.partitions.pop());
            let Some(data) = data.filter(|data| data.error_code == 0) else {
                source = Role::Leader(id);
                actor.doubt(&source);
                offset = offset.max(actor.with(move |port| port.sim.checks.log_start(id)).await);
                actor.rest(millis(200)).await;
                continue;
            };
            if let Some(follower) = NodeId::from_wire(*data.preferred_read_replica) {
                actor.with(|port| port.sim.coverage().count("fetch: sent to a follower")).await;
                source = Role::Broker(follower);
            }
            for batch in Batch::parse_all(data.records.unwrap_or_default()).expect("intact") {
                let offsets = batch.header.base..batch.header.end();
                let is_next = actor.with(move |it| it.sim.checks.comes_next(id, offset, &offsets));
                assert!(is_next.await, "{id} gave {:?} for {offset}", batch.header);
                offset = batch.header.end();
            }
        }
    })
}
