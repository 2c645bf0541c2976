//! ListConfigResources: the topics, brokers and groups that have configs.

use hawser_access::Operation::{Describe, DescribeConfigs};
use hawser_access::{Resource, Rights};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::list_config_resources_response::ConfigResource;
use hawser_protocol::kafka::messages::{
    ListConfigResourcesRequest as Request, ListConfigResourcesResponse as Response,
};

use super::describe_configs::{BROKER, GROUP, LOGGERS, TOPIC, owner};
use crate::requests::wire::{code_of, text};
use crate::view::View;

/// Subscriptions to clients' metrics, of which there are none. Version 0 lists only these.
const CLIENT_METRICS: i8 = 16;
const KINDS: [i8; 5] = [TOPIC, BROKER, LOGGERS, CLIENT_METRICS, GROUP];

pub fn handle(view: &View, rights: &Rights, version: i16, request: &Request) -> Response {
    let asked = if version == 0 { &[CLIENT_METRICS] } else { &request.resource_types[..] };
    let listed = list(view, rights, asked);
    let response = Response::default().with_error_code(code_of(&listed));
    response.with_config_resources(listed.unwrap_or_default())
}

fn list(view: &View, rights: &Rights, asked: &[i8]) -> Result<Vec<ConfigResource>, ErrorCode> {
    rights.check(DescribeConfigs, Resource::Cluster)?;
    if !asked.iter().all(|it| KINDS.contains(it)) {
        return Err(ErrorCode::UnsupportedVersion);
    }
    let kinds = KINDS.into_iter().filter(|it| asked.is_empty() || asked.contains(it));
    let all = kinds.flat_map(|kind| names(view, kind).into_iter().map(move |name| (kind, name)));
    let visible = all.filter(|(kind, name)| {
        [Describe, DescribeConfigs].into_iter().any(|it| rights.allows(it, owner(*kind, name)))
    });
    let row = |(kind, name)| {
        ConfigResource::default().with_resource_type(kind).with_resource_name(text(name))
    };
    Ok(visible.map(row).collect())
}

fn names(View { cluster, .. }: &View, kind: i8) -> Vec<String> {
    match kind {
        TOPIC => cluster.topics().map(|it| it.name.clone()).collect(),
        BROKER | LOGGERS => {
            cluster.brokers().filter(|it| it.is_up()).map(|it| it.id.to_string()).collect()
        }
        GROUP => cluster.configs().groups().map(str::to_owned).collect(),
        _ => Vec::new(),
    }
}
