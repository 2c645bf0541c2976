//! A producer of large batches, which fills a partition as fast as the disks allow.

use hawser_model::PartitionId;
use hawser_protocol::batch::Builder;

use super::requests;
use super::script::{Role, Script};
use crate::agenda::{millis, seconds};
use crate::dice::Dice;
use crate::world::Port;

/// It stops once `total_bytes` are acknowledged, or the partition's topic is deleted.
pub fn hauler(id: PartitionId, largest_bytes: u64, total_bytes: u64, dice: &mut Dice) -> Script {
    Script::new("producer of large batches", dice, async move |mut actor| {
        let (mut acknowledged_bytes, mut sent) = (0, 0);
        while acknowledged_bytes < total_bytes {
            sent += 1;
            let bytes = actor.dice.number(largest_bytes / 4..=largest_bytes);
            let mut value = format!("freight-{id}-{sent}").into_bytes();
            value.resize(bytes as usize, b'.');
            let pack = move |port: &mut Port| {
                let leader = port.sim.cluster().partition(id)?.leading_replica().map(|it| it.node);
                let (time, key) = (port.sim.true_wall_time(), port.draw_key(id));
                let batch = Builder::new().record(time, key.as_deref(), Some(&value)).finish();
                Some((leader, requests::produce(&[(&port.sim.target(id), &batch)], seconds(3))))
            };
            let Some((leader, request)) = actor.with(pack).await else { return };
            let response = match leader {
                Some(leader) => actor.attempt(&Role::Broker(leader), &request, 13).await,
                None => None,
            };
            if response.is_some_and(|it| it.responses[0].partition_responses[0].error_code == 0) {
                acknowledged_bytes += bytes;
            } else {
                actor.rest(millis(1600)).await;
            }
        }
    })
}
