//! Looks up what the console shows of one topic or group, with the requests that a client would use.

mod fields;
mod records;

use std::time::Duration;

use anyhow::{Context, Result};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, ConsumerGroupDescribeRequest, DescribeConfigsRequest,
    DescribeGroupsRequest, GroupId, ShareGroupDescribeRequest,
};
use hawser_protocol::peer::status_query::Subject;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use self::records::Pager;
use crate::client::{Membership, Resource, check};
use crate::clients::Clients;

const DESCRIBE_CONFIGS_VERSION: i16 = 4;
/// The source of a config that was set for the topic itself.
const TOPIC_CONFIG: i8 = 1;
/// Decompressing a batch can take much memory and time, however few records are shown.
static READING: Semaphore = Semaphore::const_new(1);
const TURN_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn look_up(broker: &Clients, helpers: &Handle, subject: Subject) -> Result<Value> {
    match subject {
        Subject::Configs { topic } => configs(broker, topic).await,
        Subject::Members { group } => members(broker, GroupId(group.into())).await,
        Subject::Lag { .. } => unreachable!("the lag takes more than this broker"),
        Subject::Records { topic, partition, from, before } => {
            let _turn = turn_to_read().await?;
            let pager = Pager::new(broker, helpers, (topic, partition.try_into()?));
            match before {
                Some(next) => pager.ending_at(next.try_into()?).await,
                None => pager.starting_at(from.try_into()?).await,
            }
        }
        Subject::Record { topic, partition, offset } => {
            let _turn = turn_to_read().await?;
            let pager = Pager::new(broker, helpers, (topic, partition.try_into()?));
            pager.whole_record_at(offset.try_into()?).await
        }
    }
}

async fn turn_to_read() -> Result<SemaphorePermit<'static>> {
    let turn = tokio::time::timeout(TURN_TIMEOUT, READING.acquire()).await;
    Ok(turn.context("the broker is reading for somebody else")??)
}

async fn configs(broker: &Clients, topic: String) -> Result<Value> {
    let resource = DescribeConfigsResource::default().with_resource_type(Resource::Topic as i8);
    let resources = vec![resource.with_resource_name(topic.into()).with_configuration_keys(None)];
    let request = DescribeConfigsRequest::default().with_resources(resources);
    let described = broker.call(&request, DESCRIBE_CONFIGS_VERSION).await?.results.pop();
    let described = described.context("the broker described nothing")?;
    check(described.error_code)?;
    let configs = described.configs.iter().map(|it| {
        let is_set = it.config_source == TOPIC_CONFIG;
        json!({ "name": it.name.as_str(), "value": it.value.as_deref(), "is_set": is_set })
    });
    Ok(configs.collect())
}

async fn members(broker: &Clients, group: GroupId) -> Result<Value> {
    let request = DescribeGroupsRequest::default().with_groups(vec![group.clone()]);
    let mut found = Membership::classic(broker.call(&request, Membership::CLASSIC_VERSION).await?)?;
    if found.is_none() {
        let request = ConsumerGroupDescribeRequest::default().with_group_ids(vec![group.clone()]);
        let answer = broker.call(&request, Membership::BROKER_ASSIGNED_VERSION).await?;
        found = Membership::broker_assigned(answer)?;
    }
    if found.is_none()
        && Membership::may_be_share(&broker.call(&ApiVersionsRequest::default(), 0).await?)
    {
        let request = ShareGroupDescribeRequest::default().with_group_ids(vec![group]);
        found = Membership::share(broker.call(&request, Membership::SHARE_VERSION).await?)?;
    }
    Ok(json!(found.context("there is no such group")?.members))
}
