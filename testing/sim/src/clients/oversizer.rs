//! A client whose ids and values are as long as Kafka allows, or longer, and whose lists are long.
//!
//! The other clients' checks show that it harms nobody. Its own show that the limits hold, and that
//! a group whose deletion takes many batches is deleted whole or not at all.

use hawser_model::PartitionId;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_protocol::kafka::messages::{
    DeleteGroupsRequest, IncrementalAlterConfigsRequest, InitProducerIdRequest, OffsetFetchRequest,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};

use super::Target;
use super::requests;
use super::script::{Actor, Role, Script};
use crate::agenda::seconds;
use crate::dice::Dice;

/// Kafka's limit on a string.
const LONGEST: u64 = 32_767;
/// Of each config that it sets. A run's `max_config_bytes` is some of these and half of one, so
/// that the other clients' topics always have room.
pub const CONFIG_BYTES: usize = 32_000;
const TOPIC_RESOURCE: i8 = 2;
const GREATEST_TIMESTAMP: i64 = -3;

type Partitions = [(PartitionId, Target)];

pub fn oversizer(dice: &mut Dice) -> Script {
    Script::new("client with oversized input", dice, async |mut actor: Actor| {
        let mut round = 0;
        while !actor.is_finishing() {
            round += 1;
            let partitions = actor.partitions().await;
            let longest =
                if actor.dice.chance(0.5) { LONGEST } else { actor.dice.size(9..=LONGEST) };
            let id = padded(round, longest);
            match actor.dice.number(0..=5) {
                0 => exceed_the_longest_id(&mut actor, &partitions).await,
                1 => set_a_long_config(&mut actor, &partitions).await,
                2 => repeat_a_partition(&mut actor, &partitions).await,
                3 => claim_a_transactional_id(&mut actor, id).await,
                _ => fill_and_delete_a_group(&mut actor, id, &partitions).await,
            }
            actor.rest(seconds(2)).await;
        }
    })
}

fn padded(number: u32, bytes: u64) -> StrBytes {
    format!("{number:.<width$}", width = bytes as usize).into()
}

async fn any_broker(actor: &Actor) -> Role {
    Role::Broker(actor.with(|port| port.any_broker()).await)
}

async fn exceed_the_longest_id(actor: &mut Actor, partitions: &Partitions) {
    let group = ".".repeat(actor.dice.size(LONGEST + 1..=1 << 20) as usize).into();
    let (request, broker) =
        (requests::offset_commit(&group, &partitions[0].1, 0), any_broker(actor).await);
    let answer = actor.attempt(&broker, &request, 9).await;
    assert!(answer.is_none(), "a group id of {} bytes was let in", group.len());
}

async fn set_a_long_config(actor: &mut Actor, partitions: &Partitions) {
    let (_, target) = actor.dice.pick(partitions).expect("there is a partition");
    let side = actor.dice.one_of(["leader", "follower"]);
    let config = AlterableConfig::default()
        .with_name(format!("{side}.replication.throttled.replicas").into())
        .with_value(Some("0".repeat(actor.dice.one_of([0, CONFIG_BYTES, CONFIG_BYTES])).into()));
    let resource = AlterConfigsResource::default()
        .with_resource_type(TOPIC_RESOURCE)
        .with_resource_name(target.topic.0.clone())
        .with_configs(vec![config]);
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
    let broker = any_broker(actor).await;
    let code = actor.attempt(&broker, &request, 1).await.map(|it| it.responses[0].error_code);
    let check = actor.with(move |port| {
        code.into_iter().for_each(|code| port.sim.coverage().count_code("long config:", code));
        let values = port.sim.cluster().topics().flat_map(|it| it.settings.overrides.values());
        let bytes: usize = values.map(String::len).sum();
        assert!(bytes <= port.sim.setup.controller.max_config_bytes, "{bytes} bytes of configs");
    });
    check.await;
}

async fn repeat_a_partition(actor: &mut Actor, partitions: &Partitions) {
    let (id, target) = actor.dice.pick(partitions).expect("there is a partition");
    let mut request = requests::list_offset(target, GREATEST_TIMESTAMP);
    let query = request.topics[0].partitions[0].clone();
    request.topics[0].partitions = vec![query; actor.dice.size(2..=2000) as usize];
    if let Some(answer) = actor.attempt(&Role::Leader(*id), &request, 7).await {
        let mut codes = answer.topics[0].partitions.iter().map(|it| it.error_code);
        assert!(codes.all(|code| code == ErrorCode::InvalidRequest.code()), "{id} was searched");
    }
}

async fn claim_a_transactional_id(actor: &mut Actor, id: StrBytes) {
    let request = InitProducerIdRequest::default()
        .with_transactional_id(Some(id.clone().into()))
        .with_transaction_timeout_ms(1000);
    let role = Role::TransactionCoordinator(id);
    actor.insist(&role, &request, 5, |it| it.error_code).await.expect("the id is not too long");
}

async fn fill_and_delete_a_group(actor: &mut Actor, group: StrBytes, partitions: &Partitions) {
    let (role, began) = (Role::GroupCoordinator(group.clone()), actor.now());
    let topics =
        partitions.iter().flat_map(|(_, it)| requests::offset_commit(&group, it, 1).topics);
    let commit = requests::offset_commit(&group, &partitions[0].1, 1).with_topics(topics.collect());
    actor.has_stragglers = false;
    let stored = actor.insist(&role, &commit, 9, |it| it.topics[0].partitions[0].error_code).await;
    let mut codes = stored.iter().flat_map(|it| &it.topics).map(|it| it.partitions[0].error_code);
    // A broker that has not heard of every topic yet stores only some of the offsets.
    let is_whole = stored.is_ok() && codes.all(|code| code == 0) && !actor.has_stragglers;

    let delete = DeleteGroupsRequest::default().with_groups_names(vec![group.clone().into()]);
    let deleted = actor.attempt(&role, &delete, 2).await.map(|it| it.results[0].error_code);
    let fetch = OffsetFetchRequest::default().with_group_id(group.into()).with_topics(None);
    let fetched = actor.insist(&role, &fetch, 7, |it| it.error_code).await.expect("an answer");
    let left: usize = fetched.topics.iter().map(|topic| topic.partitions.len()).sum();

    let retention = actor.with(|port| port.sim.setup.broker.coordinator.offset_retention).await;
    let may_have_expired = actor.now() - began >= retention;
    let is_kept = deleted != Some(0) && (left == partitions.len() || may_have_expired);
    assert!(!is_whole || left == 0 || is_kept, "{left} offsets outlived a deletion ({deleted:?})");
    let event = if deleted == Some(0) { "large group: deleted" } else { "large group: in doubt" };
    actor.with(move |port| port.sim.coverage().count(event)).await;
}
