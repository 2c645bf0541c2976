//! ElectLeaders: a preferred leader election, or, if an operator explicitly asks for it, an unclean
//! election among the replicas that are running.

use hawser_access::Operation::Alter;
use hawser_access::Resource;
use hawser_model::PartitionId;
use hawser_model::metadata::Partition;
use hawser_protocol::kafka::messages::elect_leaders_response::{
    PartitionResult, ReplicaElectionResult,
};
use hawser_protocol::kafka::messages::{ElectLeadersRequest, ElectLeadersResponse, TopicName};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::admin::{Operation, Plan, Rejection};

use super::controller::{self, Checked};
use crate::requests::wire::{by_topic, text};
use crate::{Broker, RequestId};

const PREFERRED: i8 = 0;
const UNCLEAN: i8 = 1;
/// From this version on, the response has a top-level error code.
const ERROR_CODE_VERSION: i16 = 1;

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, mut request: ElectLeadersRequest) {
    let permitted = broker.rights(id).demand(Alter, Resource::Cluster);
    let mut response = ElectLeadersResponse::default();
    if let Err(rejection) = &permitted {
        request.topic_partitions.get_or_insert_default();
        response.error_code = if version >= ERROR_CODE_VERSION { rejection.code } else { 0 };
    }
    controller::with_fresh_metadata(broker, move |broker, freshness| {
        let asked = partitions(broker, &request);
        let operations = asked.iter().map(|(topic, index)| {
            permitted.clone()?;
            operation(request.election_type, controller::partition_id(broker, topic, *index)?)
        });
        let operations = operations.map(|it| freshness.qualify(it)).collect();
        controller::operate(broker, operations, request.timeout_ms, move |broker, results| {
            broker.respond(id, response.with_replica_election_results(rows(asked, results)));
        });
    });
}

fn rows(asked: Vec<(StrBytes, i32)>, results: Vec<Checked<Plan>>) -> Vec<ReplicaElectionResult> {
    let rows = asked.into_iter().zip(results).map(|((topic, index), result)| {
        let (code, message) = controller::on_the_wire(&result);
        let row = PartitionResult::default().with_partition_id(index);
        (topic, row.with_error_code(code).with_error_message(message))
    });
    let topics = by_topic(rows).map(|(name, rows)| {
        ReplicaElectionResult::default().with_topic(TopicName(name)).with_partition_result(rows)
    });
    topics.collect()
}

/// The partitions to hold elections in. A request that names none means all that need an election.
fn partitions(broker: &Broker, request: &ElectLeadersRequest) -> Vec<(StrBytes, i32)> {
    let needs_it = |partition: &Partition| match request.election_type {
        PREFERRED => partition.leader != partition.replicas.first().map(|replica| replica.id),
        _ => partition.leader.is_none(),
    };
    let mut found = Vec::new();
    for topic in request.topic_partitions.iter().flatten() {
        found.extend(topic.partitions.iter().map(|&index| (topic.topic.0.clone(), index)));
    }
    for topic in broker.cluster.topics().filter(|_| request.topic_partitions.is_none()) {
        let needy = (0..).zip(&topic.partitions).filter(|(_, partition)| needs_it(partition));
        found.extend(needy.map(|(index, _)| (text(&topic.name), index)));
    }
    found
}

fn operation(kind: i8, partition: PartitionId) -> Checked<Operation> {
    match kind {
        PREFERRED => Ok(Operation::ElectPreferred(partition)),
        UNCLEAN => Ok(Operation::ElectSurvivor(partition)),
        _ => Err(Rejection::new(
            ErrorCode::InvalidRequest,
            "the election type must be PREFERRED or UNCLEAN",
        )),
    }
}
