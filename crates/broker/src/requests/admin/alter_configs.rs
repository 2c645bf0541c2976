//! AlterConfigs and IncrementalAlterConfigs: the configs of a topic, a group or the cluster, or a
//! broker's throttles.

use std::num::NonZeroU64;

use hawser_access::Operation::AlterConfigs;
use hawser_access::Rights;
use hawser_model::dynamic::{DynamicSetting, LOG_LEVEL};
use hawser_model::metadata::Throttle;
use hawser_protocol::kafka::messages::{
    AlterConfigsRequest, AlterConfigsResponse, IncrementalAlterConfigsRequest,
    IncrementalAlterConfigsResponse, alter_configs_request, alter_configs_response,
    incremental_alter_configs_request, incremental_alter_configs_response,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes, TopicRef};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Rejection, Request, SettingsChange};

use super::broker_settings::{self, ROOT_LOGGER, THROTTLES};
use super::controller::{self, Admin, Checked, NO_TIMEOUT};
use super::describe_configs::{BROKER, GROUP, LOGGERS, TOPIC, owner, unknown_resource};
use super::group_settings::check_group_change;
use super::parts::{Parts, in_parts};
use crate::view::View;

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

/// The changes that either request asks for on one resource.
struct ResourceEdit {
    kind: i8,
    name: StrBytes,
    replace_all: bool,
    edits: Checked<Vec<(String, Edit)>>,
}

enum Change {
    Topic(ConfigChange),
    Settings(SettingsChange),
}

/// Builds the rows of either response. The two have the same fields, but of different types.
macro_rules! rows {
    ($module:ident, $request:expr, $results:expr) => {{
        let rows = $request.resources.iter().zip($results).map(|(resource, result)| {
            let (code, message) = controller::on_the_wire(&result);
            $module::AlterConfigsResourceResponse::default()
                .with_resource_type(resource.resource_type)
                .with_resource_name(resource.resource_name.clone())
                .with_error_code(code)
                .with_error_message(message)
        });
        rows.collect()
    }};
}

pub fn replace(
    admin: &mut Admin,
    request: &AlterConfigsRequest,
    parts: &mut Option<Parts<Checked<()>>>,
) -> Option<AlterConfigsResponse> {
    let edit_of = |resource: &alter_configs_request::AlterConfigsResource| ResourceEdit {
        kind: resource.resource_type,
        name: resource.resource_name.clone(),
        replace_all: true,
        edits: resource.configs.iter().map(|it| parse(&it.name, SET, &it.value)).collect(),
    };
    let results = in_parts(
        admin,
        parts,
        &request.resources,
        |it| (it.resource_type, &it.resource_name),
        |_| 0,
        |admin, part| alter_all(admin, part, edit_of, request.validate_only),
        |_, result| result,
    )?;
    Some(AlterConfigsResponse::default().with_responses(rows!(
        alter_configs_response,
        request,
        results
    )))
}

pub fn edit(
    admin: &mut Admin,
    request: &IncrementalAlterConfigsRequest,
    parts: &mut Option<Parts<Checked<()>>>,
) -> Option<IncrementalAlterConfigsResponse> {
    let edit_of =
        |resource: &incremental_alter_configs_request::AlterConfigsResource| ResourceEdit {
            kind: resource.resource_type,
            name: resource.resource_name.clone(),
            replace_all: false,
            edits: (resource
                .configs
                .iter()
                .map(|it| parse(&it.name, it.config_operation, &it.value)))
            .collect(),
        };
    let results = in_parts(
        admin,
        parts,
        &request.resources,
        |it| (it.resource_type, &it.resource_name),
        |_| 0,
        |admin, part| alter_all(admin, part, edit_of, request.validate_only),
        |_, result| result,
    )?;
    let rows = rows!(incremental_alter_configs_response, request, results);
    Some(IncrementalAlterConfigsResponse::default().with_responses(rows))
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

fn alter_all<Resource>(
    admin: &mut Admin,
    resources: Vec<Checked<&Resource>>,
    edit_of: impl Fn(&Resource) -> ResourceEdit,
    validate_only: bool,
) -> Option<Vec<Checked<()>>> {
    let freshness = admin.refresh_metadata()?;
    admin.route(|admin| {
        // The controller rate-limits changes to topics per request, so a part's are sent in one.
        let (topics_slot, mut topics) = (admin.new_slot(None), Vec::new());
        let (settings_slot, mut changes) = (admin.new_slot(None), Vec::new());
        let routes = resources.into_iter().map(|resource| {
            let resource_edit = edit_of(resource?);
            Ok(match freshness.qualify(change_for(admin.view, admin.rights, resource_edit))? {
                Change::Topic(change) => {
                    topics.push(change);
                    topics_slot
                }
                Change::Settings(change) => {
                    changes.push(change);
                    settings_slot
                }
            })
        });
        let routes = routes.collect();
        if !topics.is_empty() && !changes.is_empty() {
            admin.divide();
        }
        if !topics.is_empty() {
            admin.send(topics_slot, Request::AlterTopics { topics, validate_only }, NO_TIMEOUT);
        }
        if !changes.is_empty() {
            admin.send(
                settings_slot,
                Request::AlterSettings { changes, validate_only },
                NO_TIMEOUT,
            );
        }
        routes
    })
}

fn change_for(view: &View, rights: &Rights, resource_edit: ResourceEdit) -> Checked<Change> {
    let ResourceEdit { kind, name, replace_all, edits } = resource_edit;
    rights.demand(AlterConfigs, owner(kind, &name))?;
    match kind {
        TOPIC => {
            let topic = controller::topic_id(view, &TopicRef::Name(name))?;
            Ok(Change::Topic(ConfigChange { topic, replace_all, edits: edits? }))
        }
        BROKER => of_brokers(&name, replace_all, edits?).map(Change::Settings),
        LOGGERS => of_loggers(edits?).map(Change::Settings),
        GROUP if !name.is_empty() => {
            let (group, throttles) = (Some(name.to_string()), Vec::new());
            let change = SettingsChange { group, replace_all, edits: edits?, throttles };
            check_group_change(view, rights, &change).map(|()| Change::Settings(change))
        }
        _ => Err(unknown_resource()),
    }
}

fn invalid(why: String) -> Rejection {
    Rejection::new(ErrorCode::InvalidConfig, why)
}

fn of_brokers(
    name: &str,
    replace_all: bool,
    asked: Vec<(String, Edit)>,
) -> Checked<SettingsChange> {
    let broker = broker_settings::broker_named(name)?;
    let lifted = THROTTLES.map(|(name, _)| (name.to_owned(), Edit::Delete));
    let (mut edits, mut throttles) = (Vec::new(), Vec::new());
    for (name, edit) in lifted.into_iter().filter(|_| replace_all).chain(asked) {
        if let Some(&(_, flow)) = THROTTLES.iter().find(|(known, _)| *known == name) {
            throttles.push(Throttle { broker, flow, bytes_per_second: rate(&name, edit)? });
            continue;
        }
        if name == "cordoned.log.dirs" {
            return Err(invalid(format!("{name} is not served; use `hawser drain --disk`")));
        }
        DynamicSetting::named(false, &name).map_err(invalid)?;
        if broker.is_some() {
            return Err(invalid(format!("{name} is set for all brokers; use --entity-default")));
        }
        edits.push((name, edit));
    }
    Ok(SettingsChange {
        group: None,
        replace_all: replace_all && broker.is_none(),
        edits,
        throttles,
    })
}

fn rate(name: &str, edit: Edit) -> Checked<Option<NonZeroU64>> {
    match edit {
        Edit::Delete => Ok(None),
        Edit::Set(value) if let Ok(cap) = value.trim().parse() => Ok(Some(cap)),
        _ => Err(invalid(format!("{name} must be set to a positive number of bytes a second"))),
    }
}

/// Whichever broker is named, the level is that of every node.
fn of_loggers(mut edits: Vec<(String, Edit)>) -> Checked<SettingsChange> {
    for (name, _) in &mut edits {
        if name != ROOT_LOGGER {
            return Err(invalid(format!("the only logger is {ROOT_LOGGER}, not {name}")));
        }
        *name = LOG_LEVEL.to_owned();
    }
    Ok(SettingsChange { edits, ..Default::default() })
}
