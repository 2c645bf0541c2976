//! CreatePartitions: adds partitions to a topic.

use hawser_access::Operation::Alter;
use hawser_access::{Resource, Rights};
use hawser_protocol::kafka::TopicRef;
use hawser_protocol::kafka::messages::create_partitions_request::CreatePartitionsTopic;
use hawser_protocol::kafka::messages::create_partitions_response::CreatePartitionsTopicResult;
use hawser_protocol::kafka::messages::{CreatePartitionsRequest, CreatePartitionsResponse};
use hawser_protocol::peer::admin::{NewPartitions, Request};

use super::controller::{self, Admin, Checked};
use crate::view::View;

pub fn handle(
    admin: &mut Admin,
    request: &CreatePartitionsRequest,
) -> Option<CreatePartitionsResponse> {
    let CreatePartitionsRequest { topics: ref asked, timeout_ms, validate_only, .. } = *request;
    let (view, rights, freshness) = (admin.view, admin.rights, admin.refresh_metadata()?);
    let topics = asked.iter().map(|topic| freshness.qualify(new_partitions(view, rights, topic)));
    let request = |topics| Request::CreatePartitions { topics, validate_only };
    let results = admin.forward(topics, timeout_ms, request)?;
    let rows = asked.iter().zip(results).map(|(topic, result)| row(topic, &result));
    Some(CreatePartitionsResponse::default().with_results(rows.collect()))
}

fn new_partitions(
    view: &View,
    rights: &Rights,
    asked: &CreatePartitionsTopic,
) -> Checked<NewPartitions> {
    rights.demand(Alter, Resource::Topic(&asked.name))?;
    let topic = controller::topic_id(view, &TopicRef::Name(asked.name.0.clone()))?;
    // Some clients send an empty list for "no assignment".
    let assigned = asked.assignments.as_ref().filter(|list| !list.is_empty()).map(|list| {
        list.iter()
            .map(|assignment| controller::nodes(&assignment.broker_ids))
            .collect::<Checked<_>>()
    });
    Ok(NewPartitions {
        topic,
        total: asked.count.try_into().unwrap_or(0),
        assigned: assigned.transpose()?,
    })
}

fn row(topic: &CreatePartitionsTopic, result: &Checked<()>) -> CreatePartitionsTopicResult {
    let (code, message) = controller::on_the_wire(result);
    let row = CreatePartitionsTopicResult::default().with_name(topic.name.clone());
    row.with_error_code(code).with_error_message(message)
}
