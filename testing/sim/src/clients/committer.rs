//! A consumer that joins no group, and only keeps its offset in one. It stays away for long enough
//! that the offset may expire, and then reads it back.

use hawser_protocol::kafka::StrBytes;

use super::requests;
use super::script::{Role, Script};
use crate::agenda::seconds;
use crate::dice::Dice;

pub fn committer(group: &str, dice: &mut Dice) -> Script {
    let group = StrBytes::from_string(group.to_owned());
    Script::new("consumer without a group", dice, async move |mut actor| {
        let (_, target) = actor.partitions().await.swap_remove(0);
        let coordinator = Role::GroupCoordinator(group.clone());
        while !actor.is_finishing() {
            if actor.dice.chance(0.3) {
                let name = group.clone();
                let offset = actor.with(|port| port.sim.checks.commit_asked(name)).await;
                let request = requests::offset_commit(&group, &target, offset);
                if let Some(response) = actor.attempt(&coordinator, &request, 9).await {
                    let code = response.topics[0].partitions[0].error_code;
                    actor.with(move |port| port.sim.checks.commit_answered(offset, code)).await;
                }
            }
            actor.rest(seconds(3)).await;
            super::member::read_offset(&mut actor, &group, &target).await;
        }
    })
}
