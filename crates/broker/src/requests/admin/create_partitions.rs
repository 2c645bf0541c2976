//! CreatePartitions: adds partitions to a topic.

use hawser_access::Operation::Alter;
use hawser_access::{Resource, Rights};
use hawser_protocol::kafka::TopicRef;
use hawser_protocol::kafka::messages::create_partitions_request::CreatePartitionsTopic;
use hawser_protocol::kafka::messages::create_partitions_response::CreatePartitionsTopicResult;
use hawser_protocol::kafka::messages::{CreatePartitionsRequest, CreatePartitionsResponse};
use hawser_protocol::peer::admin::{NewPartitions, Request};

use super::controller::{self, Checked};
use crate::{Broker, RequestId};

pub fn handle(broker: &mut Broker, id: RequestId, request: CreatePartitionsRequest) {
    let CreatePartitionsRequest { topics: asked, timeout_ms, validate_only, .. } = request;
    let rights = broker.rights(id);
    controller::with_fresh_metadata(broker, move |broker, freshness| {
        let topics = asked.iter().map(|topic| new_partitions(broker, &rights, topic));
        let topics = topics.map(|it| freshness.qualify(it)).collect();
        let request = |topics| Request::CreatePartitions { topics, validate_only };
        controller::forward(broker, topics, timeout_ms, request, move |broker, results| {
            let rows = asked.into_iter().zip(results).map(|(topic, result)| row(topic, &result));
            broker.respond(id, CreatePartitionsResponse::default().with_results(rows.collect()));
        });
    });
}

fn new_partitions(
    broker: &Broker,
    rights: &Rights,
    asked: &CreatePartitionsTopic,
) -> Checked<NewPartitions> {
    rights.demand(Alter, Resource::Topic(&asked.name))?;
    let topic = controller::topic_id(broker, &TopicRef::Name(asked.name.0.clone()))?;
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

fn row(topic: CreatePartitionsTopic, result: &Checked<()>) -> CreatePartitionsTopicResult {
    let (code, message) = controller::on_the_wire(result);
    let row = CreatePartitionsTopicResult::default().with_name(topic.name);
    row.with_error_code(code).with_error_message(message)
}
