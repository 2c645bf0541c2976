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

use super::controller::{self, Admin, Checked};
use crate::view::View;

pub fn handle(admin: &mut Admin, request: &Request) -> Option<Response> {
    if let Err(why) = admin.rights.demand(Alter, Resource::Cluster) {
        let refusal = Response::default().with_error_message(Some(why.message.into()));
        return Some(refusal.with_error_code(why.code));
    }
    let (view, freshness) = (admin.view, admin.refresh_metadata()?);
    let may_change_replication_factor = request.allow_replication_factor_change;
    let asked = request.topics.iter().flat_map(|it| it.partitions.iter().map(move |p| (it, p)));
    let operations = asked.map(|(topic, asked)| {
        freshness.qualify(operation(view, &topic.name, asked, may_change_replication_factor))
    });
    Some(response(request, admin.operate(operations, request.timeout_ms)?))
}

fn operation(
    view: &View,
    topic: &StrBytes,
    asked: &ReassignablePartition,
    may_change_replication_factor: bool,
) -> Checked<Operation> {
    let partition = controller::partition_id(view, topic, asked.partition_index)?;
    let Some(brokers) = &asked.replicas else { return Ok(Operation::Cancel(partition)) };
    Ok(Operation::Reassign {
        partition,
        brokers: controller::nodes(brokers)?,
        may_change_replication_factor,
    })
}

fn response(request: &Request, results: Vec<Checked<Plan>>) -> Response {
    let mut results = results.iter().map(controller::on_the_wire);
    let topics = request.topics.iter().map(|topic| {
        let rows = topic.partitions.iter().zip(&mut results).map(|(asked, (code, message))| {
            ReassignablePartitionResponse::default()
                .with_partition_index(asked.partition_index)
                .with_error_code(code)
                .with_error_message(message)
        });
        let rows = rows.collect();
        ReassignableTopicResponse::default().with_name(topic.name.clone()).with_partitions(rows)
    });
    Response::default()
        .with_allow_replication_factor_change(request.allow_replication_factor_change)
        .with_error_message(None)
        .with_responses(topics.collect())
}
