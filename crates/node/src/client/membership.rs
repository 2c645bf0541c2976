//! A group's members, from the description of any group protocol.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use hawser_protocol::kafka::consumer::{self, Assignment};
use hawser_protocol::kafka::messages::{
    ApiKey, ApiVersionsResponse, ConsumerGroupDescribeResponse, DescribeGroupsResponse,
    ShareGroupDescribeResponse, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use serde::Serialize;

use super::check;

pub struct Membership {
    pub state: String,
    pub members: Vec<Member>,
    pub is_share: bool,
}

#[derive(Serialize)]
pub struct Member {
    pub id: String,
    pub client_id: String,
    pub host: String,
    /// The member's assigned partitions, by topic.
    pub partitions: BTreeMap<String, Vec<i32>>,
}

impl Member {
    fn new(
        [id, client_id, host]: [StrBytes; 3],
        assigned: impl Iterator<Item = (TopicName, Vec<i32>)>,
    ) -> Self {
        let partitions = assigned.map(|(topic, indexes)| (topic.to_string(), indexes)).collect();
        let host = host.trim_start_matches('/').to_owned();
        Self { id: id.to_string(), client_id: client_id.to_string(), host, partitions }
    }
}

impl Membership {
    pub const CLASSIC_VERSION: i16 = 6;
    pub const BROKER_ASSIGNED_VERSION: i16 = 1;
    pub const SHARE_VERSION: i16 = 1;

    /// `None` if there is no such group of this protocol.
    pub fn classic(mut answer: DescribeGroupsResponse) -> Result<Option<Self>> {
        let group = answer.groups.pop().context("the coordinator named no group")?;
        let is_consumer = group.protocol_type.as_str() == consumer::PROTOCOL_TYPE;
        let members = group.members.into_iter().map(|it| {
            let given = is_consumer.then(|| consumer::decode::<Assignment>(&it.member_assignment));
            let topics = given.flatten().unwrap_or_default().assigned_partitions.into_iter();
            let topics = topics.map(|topic| (topic.topic, topic.partitions));
            Member::new([it.member_id, it.client_id, it.client_host], topics)
        });
        let (state, members) = (group.group_state.to_string(), members.collect());
        Ok(group_exists(group.error_code)?.then_some(Self { state, members, is_share: false }))
    }

    /// `None` if there is no such group of this protocol.
    pub fn broker_assigned(mut answer: ConsumerGroupDescribeResponse) -> Result<Option<Self>> {
        let group = answer.groups.pop().context("the coordinator named no group")?;
        let members = group.members.into_iter().map(|it| {
            let topics = it.assignment.topic_partitions.into_iter();
            let topics = topics.map(|topic| (topic.topic_name, topic.partitions));
            Member::new([it.member_id, it.client_id, it.client_host], topics)
        });
        let (state, members) = (group.group_state.to_string(), members.collect());
        Ok(group_exists(group.error_code)?.then_some(Self { state, members, is_share: false }))
    }

    /// A broker that does not serve share groups would close the connection if it were asked.
    pub fn may_be_share(served: &ApiVersionsResponse) -> bool {
        served.api_keys.iter().any(|it| it.api_key == ApiKey::ShareGroupDescribe as i16)
    }

    /// `None` if there is no such share group.
    pub fn share(mut answer: ShareGroupDescribeResponse) -> Result<Option<Self>> {
        let group = answer.groups.pop().context("the coordinator named no group")?;
        let members = group.members.into_iter().map(|it| {
            let topics = it.assignment.topic_partitions.into_iter();
            let topics = topics.map(|topic| (topic.topic_name, topic.partitions));
            Member::new([it.member_id, it.client_id, it.client_host], topics)
        });
        let (state, members) = (group.group_state.to_string(), members.collect());
        Ok(group_exists(group.error_code)?.then_some(Self { state, members, is_share: true }))
    }
}

pub fn group_exists(code: i16) -> Result<bool> {
    if code == ErrorCode::GroupIdNotFound.code() { Ok(false) } else { check(code).map(|()| true) }
}
