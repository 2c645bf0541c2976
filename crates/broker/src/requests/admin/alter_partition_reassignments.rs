//! AlterPartitionReassignments: moves a partition to other brokers, or cancels its move.

use hawser_access::Operation::Alter;
use hawser_access::Resource;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::alter_partition_reassignments_request::ReassignablePartition;
use hawser_protocol::kafka::messages::alter_partition_reassignments_response::{
    ReassignablePartitionResponse, ReassignableTopicResponse,
};
use hawser_protocol::kafka::messages::{
    AlterPartitionReassignmentsRequest as Request, AlterPartitionReassignmentsResponse as Response,
};
use hawser_protocol::peer::admin::{Operation, Plan};

use super::controller::{self, Checked};
use crate::{Broker, RequestId};

pub fn handle(broker: &mut Broker, id: RequestId, request: Request) {
    if let Err(why) = broker.rights(id).demand(Alter, Resource::Cluster) {
        let refusal = Response::default().with_error_message(Some(why.message.into()));
        return broker.respond(id, refusal.with_error_code(why.code));
    }
    controller::with_fresh_metadata(broker, move |broker, freshness| {
        let may_change_replication_factor = request.allow_replication_factor_change;
        let asked = request.topics.iter().flat_map(|it| it.partitions.iter().map(move |p| (it, p)));
        let operations = asked.map(|(topic, asked)| {
            operation(broker, &topic.name, asked, may_change_replication_factor)
        });
        let operations = operations.map(|it| freshness.qualify(it)).collect();
        controller::operate(broker, operations, request.timeout_ms, move |broker, results| {
            broker.respond(id, response(request, results));
        });
    });
}

fn operation(
    broker: &Broker,
    topic: &StrBytes,
    asked: &ReassignablePartition,
    may_change_replication_factor: bool,
) -> Checked<Operation> {
    let partition = controller::partition_id(broker, topic, asked.partition_index)?;
    let Some(brokers) = &asked.replicas else { return Ok(Operation::Cancel(partition)) };
    Ok(Operation::Reassign {
        partition,
        brokers: controller::nodes(brokers)?,
        may_change_replication_factor,
    })
}

fn response(request: Request, results: Vec<Checked<Plan>>) -> Response {
    let mut results = results.iter().map(controller::on_the_wire);
    let topics = request.topics.into_iter().map(|topic| {
        let rows = topic.partitions.iter().zip(&mut results).map(|(asked, (code, message))| {
            ReassignablePartitionResponse::default()
                .with_partition_index(asked.partition_index)
                .with_error_code(code)
                .with_error_message(message)
        });
        let rows = rows.collect();
        ReassignableTopicResponse::default().with_name(topic.name).with_partitions(rows)
    });
    Response::default()
        .with_allow_replication_factor_change(request.allow_replication_factor_change)
        .with_error_message(None)
        .with_responses(topics.collect())
}
