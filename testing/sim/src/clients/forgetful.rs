//! A producer that behaves as KafkaJS does. It stamps each retry anew, gives a send up after a few
//! tries, keeps its epoch, and uses the failed batch's sequence for its next records.
//!
//! # Invariant
//!
//! Whatever became of its failed sends, it is never refused for good: of two sends in a row to one
//! leader's process, at most one is called out of order. The checks see to it that whatever is
//! acknowledged is in the log.

use hawser_model::Timestamp;
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::ErrorCode;

use super::resequencer::first_stamp;
use super::script::{Role, Script};
use super::{Port, requests};
use crate::agenda::{millis, seconds};
use crate::dice::Dice;

const PRODUCE_VERSION: i16 = 7;

pub fn forgetful_producer(dice: &mut Dice) -> Script {
    Script::new("forgetful producer", dice, async move |mut actor| {
        let partitions = actor.partitions().await;
        let mut next = first_stamp(&mut actor).await;
        let (id, target) = actor.dice.pick(partitions).expect("there is a partition");
        let usual_timeout = actor.timeout;
        let (mut made, mut tried, mut refused_by) = (0, None, None);
        while !actor.is_finishing() {
            actor.rest(millis(300)).await;
            made += 1;
            let leader = actor.with(move |port| port.sim.leader(id)).await;
            let Some(leader) = leader else { continue };
            let (text, span) = (format!("forgetful-{made}"), actor.dice.number(1..=3));
            if tried.replace(next) == Some(next) {
                actor.with(move |port| port.sim.checks.expect_out_of_turn(id, next)).await;
            }
            for _ in 0..actor.dice.number(1..=3) {
                let now =
                    move |port: &mut Port| (port.sim.true_wall_time(), port.sim.life_of(leader));
                let (time, life) = actor.with(now).await;
                let batch = batch_of(next, time, &text, span).finish();
                let request =
                    requests::as_from_kafkajs(requests::produce(&[(&target, &batch)], seconds(2)));
                actor.timeout = if actor.dice.chance(0.2) { millis(1) } else { usual_timeout };
                let response =
                    actor.attempt(&Role::Broker(leader), &request, PRODUCE_VERSION).await;
                let code = response.map(|it| it.responses[0].partition_responses[0].error_code);
                let earlier = refused_by.take();
                match code.map(ErrorCode::try_from_code) {
                    Some(None) => next.sequence = next.sequence.map(|it| it.plus(span)),
                    Some(Some(code)) if !code.is_retriable() => {
                        // Equal only if no restart came between the first send and this answer.
                        let by = (leader, actor.with(move |port| port.sim.life_of(leader)).await);
                        assert_ne!(earlier, Some(by), "{id} refuses {next:?} for good");
                        refused_by = Some((leader, life));
                    }
                    _ => continue,
                }
                break;
            }
        }
    })
}

fn batch_of(stamp: Stamp, time: Timestamp, text: &str, span: u32) -> Builder {
    let bytes = Some(text.as_bytes());
    (0..span).fold(Builder::new().producer(stamp), |batch, _| batch.record(time, bytes, bytes))
}
