//! DeleteTopics, by name or by id.

use std::collections::BTreeMap;

use hawser_access::Operation::Delete;
use hawser_protocol::kafka::messages::delete_topics_response::DeletableTopicResult;
use hawser_protocol::kafka::messages::{DeleteTopicsRequest, DeleteTopicsResponse, TopicName};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_protocol::peer::admin::{Rejection, Request};

use super::controller::{self, Admin, Checked};

pub fn handle(admin: &mut Admin, request: &DeleteTopicsRequest) -> Option<DeleteTopicsResponse> {
    let (view, rights, freshness) = (admin.view, admin.rights, admin.refresh_metadata()?);
    let by_name = request.topic_names.iter().map(|name| TopicRef::Name(name.0.clone()));
    let either_way = request.topics.iter().map(|topic| match &topic.name {
        Some(name) => TopicRef::Name(name.0.clone()),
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
    let resolve = |topic| match mentions[topic] {
        1 => (view.name_of(topic).into_iter())
            .try_for_each(|name| rights.demand_of_topic_or_cluster(Delete, name))
            .and_then(|()| controller::topic_id(view, topic)),
        _ => Err(Rejection::new(ErrorCode::InvalidRequest, "name each topic only once")),
    };
    let topics = Vec::from_iter(asked.iter().map(|topic| freshness.qualify(resolve(topic))));
    let results = admin.forward(topics, request.timeout_ms, Request::DeleteTopics)?;
    let rows = asked.into_iter().zip(results).map(|(topic, result)| row(topic, &result));
    Some(DeleteTopicsResponse::default().with_responses(rows.collect()))
}

fn row(topic: TopicRef, result: &Checked<()>) -> DeletableTopicResult {
    let (code, message) = controller::on_the_wire(result);
    let row = DeletableTopicResult::default().with_error_code(code).with_error_message(message);
    match topic {
        TopicRef::Name(name) => row.with_name(Some(TopicName(name))),
        TopicRef::Id(uuid) => row.with_name(None).with_topic_id(uuid),
    }
}
