//! AlterConfigs and IncrementalAlterConfigs: a topic's settings, or a broker's throttles.

use hawser_access::Operation::AlterConfigs;
use hawser_access::Rights;
use hawser_model::metadata::Throttle;
use hawser_protocol::kafka::messages::{
    AlterConfigsRequest, AlterConfigsResponse, IncrementalAlterConfigsRequest,
    IncrementalAlterConfigsResponse, alter_configs_response, incremental_alter_configs_response,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes, TopicRef};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Rejection, Request};

use super::broker_settings::{self, THROTTLES};
use super::controller::{self, Checked, NO_TIMEOUT};
use super::describe_configs::{BROKER, TOPIC, owner, unknown_resource};
use crate::gather::Part;
use crate::requests::wire::repeated;
use crate::{Broker, RequestId};

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

const MOST_RESOURCES: usize = 10_000;

/// The changes that either request asks for on one resource.
struct ResourceEdit {
    kind: i8,
    name: StrBytes,
    replace_all: bool,
    edits: Checked<Vec<(String, Edit)>>,
}

enum Change {
    Topic(ConfigChange),
    Throttles(Vec<Throttle>),
}

/// Builds the rows of either response. The two have the same fields, but of different types.
macro_rules! rows {
    ($module:ident, $request:expr, $results:expr) => {{
        let rows = $request.resources.into_iter().zip($results).map(|(resource, result)| {
            let (code, message) = controller::on_the_wire(&result);
            $module::AlterConfigsResourceResponse::default()
                .with_resource_type(resource.resource_type)
                .with_resource_name(resource.resource_name)
                .with_error_code(code)
                .with_error_message(message)
        });
        rows.collect()
    }};
}

pub fn replace(broker: &mut Broker, id: RequestId, request: AlterConfigsRequest) {
    let resource_edits = request.resources.iter().map(|resource| ResourceEdit {
        kind: resource.resource_type,
        name: resource.resource_name.clone(),
        replace_all: true,
        edits: resource.configs.iter().map(|it| parse(&it.name, SET, &it.value)).collect(),
    });
    alter_all(
        broker,
        broker.rights(id),
        resource_edits.collect(),
        request.validate_only,
        move |broker, results| {
            let rows = rows!(alter_configs_response, request, results);
            broker.respond(id, AlterConfigsResponse::default().with_responses(rows));
        },
    );
}

pub fn edit(broker: &mut Broker, id: RequestId, request: IncrementalAlterConfigsRequest) {
    let resource_edits = request.resources.iter().map(|resource| ResourceEdit {
        kind: resource.resource_type,
        name: resource.resource_name.clone(),
        replace_all: false,
        edits: (resource.configs.iter().map(|it| parse(&it.name, it.config_operation, &it.value)))
            .collect(),
    });
    alter_all(
        broker,
        broker.rights(id),
        resource_edits.collect(),
        request.validate_only,
        move |broker, results| {
            let rows = rows!(incremental_alter_configs_response, request, results);
            broker.respond(id, IncrementalAlterConfigsResponse::default().with_responses(rows));
        },
    );
}

fn parse(name: &str, operation: i8, value: &Option<StrBytes>) -> Checked<(String, Edit)> {
    let edit = match (operation, value.as_ref().map(StrBytes::to_string)) {
        (DELETE, _) => Edit::Delete,
        (SET, Some(value)) => Edit::Set(value),
        (APPEND, Some(value)) => Edit::Append(value),
        (SUBTRACT, Some(value)) => Edit::Subtract(value),
        _ => {
            let advice = format!("{name} needs a value, and an operation from 0 to 3");
            return Err(Rejection::new(ErrorCode::InvalidRequest, advice));
        }
    };
    Ok((name.to_owned(), edit))
}

fn alter_all(
    broker: &mut Broker,
    rights: Rights,
    resource_edits: Vec<ResourceEdit>,
    validate_only: bool,
    then: impl FnOnce(&mut Broker, Vec<Checked<()>>) + Send + 'static,
) {
    controller::with_fresh_metadata(broker, move |broker, freshness| {
        let repeated = repeated(
            resource_edits
                .iter()
                .map(|resource_edit| (resource_edit.kind, resource_edit.name.clone())),
        );
        let (mut count, mut topics, mut topic_parts) = (0, Vec::new(), Vec::new());
        let begin = |broker: &mut Broker, resource_edit: ResourceEdit, part: Part<_>| {
            count += 1;
            let change = if repeated.contains(&(resource_edit.kind, resource_edit.name.clone())) {
                Err(Rejection::new(ErrorCode::InvalidRequest, "name each resource only once"))
            } else if count > MOST_RESOURCES {
                let advice =
                    format!("one request may name {MOST_RESOURCES} resources; use several");
                Err(Rejection::new(ErrorCode::PolicyViolation, advice))
            } else {
                freshness.qualify(change_for(broker, &rights, resource_edit))
            };
            match change {
                Ok(Change::Topic(change)) => {
                    topics.push(Ok(change));
                    topic_parts.push(part);
                }
                Ok(Change::Throttles(_)) if validate_only => part.fill(broker, Ok(())),
                Ok(Change::Throttles(throttles)) => set_throttles(broker, throttles, part),
                Err(rejection) => part.fill(broker, Err(rejection)),
            }
        };
        broker.gather(resource_edits, begin, then);
        // The controller rate-limits changes to topics per request, so they are all sent in one.
        let request = |topics| Request::AlterTopics { topics, validate_only };
        controller::forward(broker, topics, NO_TIMEOUT, request, |broker, results| {
            topic_parts.into_iter().zip(results).for_each(|(part, it)| part.fill(broker, it));
        });
    });
}

fn set_throttles(broker: &mut Broker, throttles: Vec<Throttle>, part: Part<Checked<()>>) {
    let only = |mut lists: Vec<_>| Request::SetThrottles(lists.remove(0));
    controller::forward(broker, vec![Ok(throttles)], NO_TIMEOUT, only, |broker, mut results| {
        part.fill(broker, results.remove(0));
    });
}

fn change_for(broker: &Broker, rights: &Rights, resource_edit: ResourceEdit) -> Checked<Change> {
    let ResourceEdit { kind, name, replace_all, edits } = resource_edit;
    rights.demand(AlterConfigs, owner(kind, &name))?;
    match kind {
        TOPIC => {
            let topic = controller::topic_id(broker, &TopicRef::Name(name))?;
            Ok(Change::Topic(ConfigChange { topic, replace_all, edits: edits? }))
        }
        BROKER => {
            let lifted = THROTTLES.map(|(name, _)| (name.to_owned(), Edit::Delete));
            let edits = lifted.into_iter().filter(|_| replace_all).chain(edits?);
            edits.map(|it| throttle(&name, it)).collect::<Checked<_>>().map(Change::Throttles)
        }
        _ => Err(unknown_resource()),
    }
}

fn throttle(broker: &str, (name, edit): (String, Edit)) -> Checked<Throttle> {
    let invalid = |advice| Rejection::new(ErrorCode::InvalidConfig, format!("{name} {advice}"));
    let known = THROTTLES.iter().find(|(known, _)| *known == name);
    let &(_, flow) = known.ok_or_else(|| {
        invalid("cannot be changed here: a broker's settings are in its configuration file")
    })?;
    let bytes_per_second = match edit {
        Edit::Delete => None,
        Edit::Set(value) if let Ok(cap) = value.trim().parse() => Some(cap),
        _ => return Err(invalid("must be set to a positive number of bytes a second")),
    };
    Ok(Throttle { broker: broker_settings::broker_named(broker)?, flow, bytes_per_second })
}
