//! ElectLeaders: a preferred leader election, or, if an operator explicitly asks for it, an unclean
//! election among the replicas that are running.

use hawser_access::Operation::Alter;
use hawser_access::Resource;
use hawser_model::PartitionId;
use hawser_model::metadata::Partition;
use hawser_protocol::kafka::messages::elect_leaders_request::TopicPartitions;
use hawser_protocol::kafka::messages::elect_leaders_response::{
    PartitionResult, ReplicaElectionResult,
};
use hawser_protocol::kafka::messages::{ElectLeadersRequest, ElectLeadersResponse, TopicName};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::admin::{Operation, Plan, Rejection};

use super::controller::{self, Admin, Checked};
use crate::requests::wire::{by_topic, text};
use crate::view::View;

const PREFERRED: i8 = 0;
const UNCLEAN: i8 = 1;
/// From this version on, the response has a top-level error code.
const ERROR_CODE_VERSION: i16 = 1;

pub fn handle(
    admin: &mut Admin,
    version: i16,
    request: &mut ElectLeadersRequest,
) -> Option<ElectLeadersResponse> {
    let (view, freshness) = (admin.view, admin.refresh_metadata()?);
    let permitted = admin.rights.demand(Alter, Resource::Cluster);
    let mut response = ElectLeadersResponse::default();
    if let Err(rejection) = &permitted {
        request.topic_partitions.get_or_insert_default();
        response.error_code = if version >= ERROR_CODE_VERSION { rejection.code } else { 0 };
    }
    // The choice is written into the request, since the elections will change who needs one.
    let topics =
        request.topic_partitions.get_or_insert_with(|| in_need(view, request.election_type));
    let asked =
        topics.iter().flat_map(|it| it.partitions.iter().map(|&index| (it.topic.0.clone(), index)));
    let operations = asked.clone().map(|(topic, index)| {
        permitted.clone()?;
        operation(request.election_type, controller::partition_id(view, &topic, index)?)
    });
    let results = admin.operate(operations.map(|it| freshness.qualify(it)), request.timeout_ms)?;
    Some(response.with_replica_election_results(rows(asked.collect(), results)))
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

/// The partitions that need an election of this kind. A request that names none means these.
fn in_need(view: &View, kind: i8) -> Vec<TopicPartitions> {
    let needs_it = |partition: &Partition| match kind {
        PREFERRED => partition.leader != partition.replicas.first().map(|replica| replica.id),
        _ => partition.leader.is_none(),
    };
    let topics = view.cluster.topics().map(|topic| {
        let needy = (0..).zip(&topic.partitions).filter(|(_, partition)| needs_it(partition));
        let named = TopicPartitions::default().with_topic(TopicName(text(&topic.name)));
        named.with_partitions(needy.map(|(index, _)| index).collect())
    });
    topics.collect()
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
