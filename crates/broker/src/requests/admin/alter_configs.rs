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

/// Each is a message of its own to the controller.
const MOST_RESOURCES: usize = 10_000;

/// One resource's part of either request.
struct Wish {
    kind: i8,
    name: StrBytes,
    replace_all: bool,
    validate_only: bool,
    edits: Checked<Vec<(String, Edit)>>,
}

/// The two responses have the same fields, in different types.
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
    let wishes = request.resources.iter().map(|resource| Wish {
        kind: resource.resource_type,
        name: resource.resource_name.clone(),
        replace_all: true,
        validate_only: request.validate_only,
        edits: resource.configs.iter().map(|it| parse(&it.name, SET, &it.value)).collect(),
    });
    grant_all(broker, broker.rights(id), wishes.collect(), move |broker, results| {
        let rows = rows!(alter_configs_response, request, results);
        broker.respond(id, AlterConfigsResponse::default().with_responses(rows));
    });
}

pub fn edit(broker: &mut Broker, id: RequestId, request: IncrementalAlterConfigsRequest) {
    let wishes = request.resources.iter().map(|resource| Wish {
        kind: resource.resource_type,
        name: resource.resource_name.clone(),
        replace_all: false,
        validate_only: request.validate_only,
        edits: (resource.configs.iter().map(|it| parse(&it.name, it.config_operation, &it.value)))
            .collect(),
    });
    grant_all(broker, broker.rights(id), wishes.collect(), move |broker, results| {
        let rows = rows!(incremental_alter_configs_response, request, results);
        broker.respond(id, IncrementalAlterConfigsResponse::default().with_responses(rows));
    });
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

fn grant_all(
    broker: &mut Broker,
    rights: Rights,
    wishes: Vec<Wish>,
    then: impl FnOnce(&mut Broker, Vec<Checked<()>>) + Send + 'static,
) {
    controller::with_fresh_metadata(broker, |broker, freshness| {
        let repeated = repeated(wishes.iter().map(|wish| (wish.kind, wish.name.clone())));
        let mut count = 0;
        let begin = move |broker: &mut Broker, wish: Wish, part| {
            count += 1;
            let request = if repeated.contains(&(wish.kind, wish.name.clone())) {
                Err(Rejection::new(ErrorCode::InvalidRequest, "name each resource only once"))
            } else if count > MOST_RESOURCES {
                let advice =
                    format!("one request may name {MOST_RESOURCES} resources; use several");
                Err(Rejection::new(ErrorCode::PolicyViolation, advice))
            } else {
                freshness.qualify(request_for(broker, &rights, wish))
            };
            grant(broker, request, part);
        };
        broker.gather(wishes, begin, then);
    });
}

fn grant(broker: &mut Broker, request: Checked<Request>, part: Part<Checked<()>>) {
    let only = |mut requests: Vec<Request>| requests.remove(0);
    controller::forward(broker, vec![request], NO_TIMEOUT, only, |broker, mut results| {
        part.fill(broker, results.remove(0));
    });
}

fn request_for(broker: &Broker, rights: &Rights, wish: Wish) -> Checked<Request> {
    let Wish { kind, name, replace_all, validate_only, edits } = wish;
    rights.demand(AlterConfigs, owner(kind, &name))?;
    match kind {
        TOPIC => {
            let topic = controller::topic_id(broker, &TopicRef::Name(name))?;
            let topics = vec![ConfigChange { topic, replace_all, edits: edits? }];
            Ok(Request::AlterTopics { topics, validate_only })
        }
        BROKER => {
            let lifted = THROTTLES.map(|(name, _)| (name.to_owned(), Edit::Delete));
            let edits = lifted.into_iter().filter(|_| replace_all).chain(edits?);
            let mut throttles: Vec<_> =
                edits.map(|it| throttle(&name, it)).collect::<Checked<_>>()?;
            throttles.retain(|_| !validate_only);
            Ok(Request::SetThrottles(throttles))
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
