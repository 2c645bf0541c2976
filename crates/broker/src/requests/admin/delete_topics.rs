//! DeleteTopics, by name or by id.

use std::collections::BTreeMap;

use hawser_access::Operation::Delete;
use hawser_protocol::kafka::messages::delete_topics_response::DeletableTopicResult;
use hawser_protocol::kafka::messages::{DeleteTopicsRequest, DeleteTopicsResponse, TopicName};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_protocol::peer::admin::{Rejection, Request};

use super::controller::{self, Checked};
use crate::{Broker, RequestId};

pub fn handle(broker: &mut Broker, id: RequestId, request: DeleteTopicsRequest) {
    let by_name = request.topic_names.into_iter().map(|name| TopicRef::Name(name.0));
    let either_way = request.topics.into_iter().map(|topic| match topic.name {
        Some(name) => TopicRef::Name(name.0),
        None => TopicRef::Id(topic.topic_id),
    });
    let (mut asked, mut mentions) = (Vec::new(), BTreeMap::new());
    for topic in by_name.chain(either_way) {
        let count = mentions.entry(topic.clone()).or_insert(0);
        *count += 1;
        if *count == 1 {
            asked.push(topic);
        }
    }
    let rights = broker.rights(id);
    controller::with_fresh_metadata(broker, move |broker, freshness| {
        let resolve = |topic| match mentions[topic] {
            1 => (broker.name_of(topic).into_iter())
                .try_for_each(|name| rights.demand_of_topic_or_cluster(Delete, name))
                .and_then(|()| controller::topic_id(broker, topic)),
            _ => Err(Rejection::new(ErrorCode::InvalidRequest, "name each topic only once")),
        };
        let topics = asked.iter().map(|topic| freshness.qualify(resolve(topic))).collect();
        let answer = move |broker: &mut Broker, results: Vec<_>| {
            let rows = asked.into_iter().zip(results).map(|(topic, result)| row(topic, &result));
            broker.respond(id, DeleteTopicsResponse::default().with_responses(rows.collect()));
        };
        controller::forward(broker, topics, request.timeout_ms, Request::DeleteTopics, answer);
    });
}

fn row(topic: TopicRef, result: &Checked<()>) -> DeletableTopicResult {
    let (code, message) = controller::on_the_wire(result);
    let row = DeletableTopicResult::default().with_error_code(code).with_error_message(message);
    match topic {
        TopicRef::Name(name) => row.with_name(Some(TopicName(name))),
        TopicRef::Id(uuid) => row.with_name(None).with_topic_id(uuid),
    }
}
