//! What the command line asks of one group's coordinator, whichever broker that is by now.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::consumer::{self, Assignment};
use hawser_protocol::kafka::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::{
    ConsumerGroupDescribeRequest, DeleteGroupsRequest, DescribeGroupsRequest,
    FindCoordinatorRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use serde::Serialize;

use super::{Brokers, Offsets, check};

const FIND_COORDINATOR_VERSION: i16 = 3;
const OFFSET_FETCH_VERSION: i16 = 7;
const OFFSET_COMMIT_VERSION: i16 = 8;
const DESCRIBE_GROUPS_VERSION: i16 = 6;
const CONSUMER_GROUP_DESCRIBE_VERSION: i16 = 1;
const DELETE_GROUPS_VERSION: i16 = 2;

pub struct Group<'a>(pub &'a str);

pub struct Membership {
    pub state: String,
    pub members: Vec<Member>,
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

impl Group<'_> {
    /// `None` if there is no such group.
    pub fn membership(&self, brokers: &mut Brokers) -> Result<Option<Membership>> {
        self.classic(brokers)?.map_or_else(|| self.broker_assigned(brokers), |it| Ok(Some(it)))
    }

    pub fn ensure_empty(&self, brokers: &mut Brokers) -> Result<()> {
        let count = self.membership(brokers)?.map_or(0, |it| it.members.len());
        ensure!(count == 0, "group '{}' still has members; stop them first", self.0);
        Ok(())
    }

    /// The group's committed offsets, by topic.
    pub fn offsets(&self, brokers: &mut Brokers) -> Result<BTreeMap<String, Offsets>> {
        let request = OffsetFetchRequest::default().with_group_id(self.id()).with_topics(None);
        self.ask(brokers, &request, OFFSET_FETCH_VERSION, |answer| {
            check(answer.error_code)?;
            let topics = answer.topics.into_iter().map(|topic| {
                let known = topic.partitions.iter().filter(|it| it.committed_offset >= 0);
                let offsets = known.map(|it| (it.partition_index, it.committed_offset));
                (topic.name.to_string(), offsets.collect())
            });
            Ok(topics.collect())
        })
    }

    /// Commits without joining the group, which the coordinator allows only while it is empty.
    pub fn commit(&self, brokers: &mut Brokers, topic: &str, offsets: &Offsets) -> Result<()> {
        let partitions = offsets.iter().map(|(&index, &offset)| {
            let partition = OffsetCommitRequestPartition::default().with_partition_index(index);
            partition.with_committed_offset(offset)
        });
        let topic = OffsetCommitRequestTopic::default()
            .with_name(TopicName(topic.to_owned().into()))
            .with_partitions(partitions.collect());
        let request = OffsetCommitRequest::default().with_group_id(self.id());
        self.ask(brokers, &request.with_topics(vec![topic]), OFFSET_COMMIT_VERSION, |answer| {
            answer
                .topics
                .iter()
                .flat_map(|it| &it.partitions)
                .try_for_each(|it| check(it.error_code))
        })
    }

    pub fn delete(&self, brokers: &mut Brokers) -> Result<()> {
        let request = DeleteGroupsRequest::default().with_groups_names(vec![self.id()]);
        self.ask(brokers, &request, DELETE_GROUPS_VERSION, |answer| {
            answer.results.iter().try_for_each(|it| exists(it.error_code).map(drop))
        })
    }

    fn classic(&self, brokers: &mut Brokers) -> Result<Option<Membership>> {
        let request = DescribeGroupsRequest::default().with_groups(vec![self.id()]);
        self.ask(brokers, &request, DESCRIBE_GROUPS_VERSION, |mut answer| {
            let group = answer.groups.pop().context("the coordinator named no group")?;
            let is_consumer = group.protocol_type.as_str() == consumer::PROTOCOL_TYPE;
            let members = group.members.into_iter().map(|it| {
                let given =
                    is_consumer.then(|| consumer::decode::<Assignment>(&it.member_assignment));
                let topics = given.flatten().unwrap_or_default().assigned_partitions.into_iter();
                let topics = topics.map(|topic| (topic.topic, topic.partitions));
                Member::new([it.member_id, it.client_id, it.client_host], topics)
            });
            let (state, members) = (group.group_state.to_string(), members.collect());
            Ok(exists(group.error_code)?.then_some(Membership { state, members }))
        })
    }

    fn broker_assigned(&self, brokers: &mut Brokers) -> Result<Option<Membership>> {
        let request = ConsumerGroupDescribeRequest::default().with_group_ids(vec![self.id()]);
        self.ask(brokers, &request, CONSUMER_GROUP_DESCRIBE_VERSION, |mut answer| {
            let group = answer.groups.pop().context("the coordinator named no group")?;
            let members = group.members.into_iter().map(|it| {
                let topics = it.assignment.topic_partitions.into_iter();
                let topics = topics.map(|topic| (topic.topic_name, topic.partitions));
                Member::new([it.member_id, it.client_id, it.client_host], topics)
            });
            let (state, members) = (group.group_state.to_string(), members.collect());
            Ok(exists(group.error_code)?.then_some(Membership { state, members }))
        })
    }

    fn id(&self) -> GroupId {
        GroupId(self.0.to_owned().into())
    }

    fn ask<C: Call, T>(
        &self,
        brokers: &mut Brokers,
        request: &C,
        version: i16,
        read: impl Fn(C::Response) -> Result<T>,
    ) -> Result<T> {
        let find = FindCoordinatorRequest::default().with_key(self.id().0);
        let outcome = brokers.retry(|brokers| {
            let found = brokers.call_any(&find, FIND_COORDINATOR_VERSION)?;
            check(found.error_code)?;
            read(brokers.call(found.node_id, request, version)?)
        });
        outcome.with_context(|| format!("group '{}'", self.0))
    }
}

fn exists(code: i16) -> Result<bool> {
    if code == ErrorCode::GroupIdNotFound.code() { Ok(false) } else { check(code).map(|()| true) }
}
