//! CreateTopics.

use hawser_access::Operation::{Create, DescribeConfigs};
use hawser_access::{Resource, Rights};
use hawser_model::TopicSettings;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::create_topics_response::{
    CreatableTopicConfigs, CreatableTopicResult,
};
use hawser_protocol::kafka::messages::{CreateTopicsRequest, CreateTopicsResponse};
use hawser_protocol::peer::admin::{CreatedTopic, Layout, NewTopic, Rejection, Reply, Request};

use super::controller::{self, Admin, Checked, Outcome};
use super::describe_configs;
use super::parts::{Parts, in_parts};
use crate::coordinators::check_size_if_internal;
use crate::view::View;

impl Outcome for CreatedTopic {
    fn list_in(reply: Reply) -> Option<Vec<Checked<Self>>> {
        if let Reply::Created(results) = reply { Some(results) } else { None }
    }
}

pub fn handle(
    admin: &mut Admin,
    request: &CreateTopicsRequest,
    parts: &mut Option<Parts<CreatableTopicResult>>,
) -> Option<CreateTopicsResponse> {
    let CreateTopicsRequest { ref topics, timeout_ms, validate_only, .. } = *request;
    let (view, rights) = (admin.view, admin.rights);
    let create = |admin: &mut Admin, part: Vec<Checked<_>>| {
        let topics = part.into_iter().map(|asked| new_topic(view, rights, asked?));
        admin.forward(topics, timeout_ms, |topics| Request::CreateTopics { topics, validate_only })
    };
    let row = |asked: &_, result| row(view, rights, asked, result);
    let size = |it: &CreatableTopic| it.assignments.len().max(it.num_partitions.max(1) as usize);
    let rows = in_parts(admin, parts, topics, |topic| &topic.name, size, create, row)?;
    Some(CreateTopicsResponse::default().with_topics(rows))
}

fn new_topic(view: &View, rights: &Rights, asked: &CreatableTopic) -> Checked<NewTopic> {
    rights.demand_of_topic_or_cluster(Create, &asked.name)?;
    let settings = asked.configs.iter().map(|config| match &config.value {
        Some(value) => Ok((config.name.to_string(), value.to_string())),
        None => Err(Rejection::new(ErrorCode::InvalidConfig, format!("{} is null", config.name))),
    });
    let settings = settings.collect::<Checked<_>>()?;
    let topic = NewTopic { name: asked.name.to_string(), layout: layout(asked)?, settings };
    check_size_if_internal(view, &topic)?;
    Ok(topic)
}

fn layout(asked: &CreatableTopic) -> Checked<Layout> {
    let (partitions, replicas) = (asked.num_partitions, i32::from(asked.replication_factor));
    if asked.assignments.is_empty() {
        let partitions = count(partitions, ErrorCode::InvalidPartitions, "partitions")?;
        let replicas = count(replicas, ErrorCode::InvalidReplicationFactor, "replicas")?;
        return Ok(Layout::Counts {
            partitions,
            replicas: replicas.map(|replicas| replicas as u16),
        });
    }
    if (partitions, replicas) != (-1, -1) {
        let advice = "give either an assignment, or the numbers of partitions and replicas";
        return Err(Rejection::new(ErrorCode::InvalidRequest, advice));
    }
    let mut assignments: Vec<_> = asked.assignments.iter().collect();
    assignments.sort_by_key(|assignment| assignment.partition_index);
    if !assignments.iter().zip(0..).all(|(it, index)| it.partition_index == index) {
        let advice = "partitions must be numbered from 0, each once";
        return Err(Rejection::new(ErrorCode::InvalidReplicaAssignment, advice));
    }
    let assigned = assignments.iter().map(|assignment| controller::nodes(&assignment.broker_ids));
    assigned.collect::<Checked<_>>().map(Layout::Assigned)
}

/// -1 asks for the default.
fn count(asked: i32, code: ErrorCode, what: &str) -> Checked<Option<u32>> {
    match asked {
        -1 => Ok(None),
        1.. => Ok(Some(asked.unsigned_abs())),
        _ => Err(Rejection::new(code, format!("the number of {what} must be at least 1"))),
    }
}

fn row(
    view: &View,
    rights: &Rights,
    asked: &CreatableTopic,
    result: Checked<CreatedTopic>,
) -> CreatableTopicResult {
    let (code, message) = controller::on_the_wire(&result);
    let row = CreatableTopicResult::default().with_name(asked.name.clone());
    let row = row.with_error_code(code).with_error_message(message);
    let Ok(created) = result else { return row };
    let uuid = created.id.map(|id| view.cluster.uuid_of(id));
    let row = row.with_topic_id(uuid.unwrap_or_default());
    if !rights.allows(DescribeConfigs, Resource::Topic(&row.name)) {
        return row.with_topic_config_error_code(ErrorCode::TopicAuthorizationFailed.code());
    }
    row.with_num_partitions(created.partitions as i32)
        .with_replication_factor(created.replicas as i16)
        .with_configs(Some(configs(&created.settings)))
}

fn configs(settings: &TopicSettings) -> Vec<CreatableTopicConfigs> {
    let configs = describe_configs::of_topic(settings).map(|setting| {
        CreatableTopicConfigs::default()
            .with_name(setting.name)
            .with_value(setting.value)
            .with_config_source(setting.config_source)
    });
    configs.collect()
}
