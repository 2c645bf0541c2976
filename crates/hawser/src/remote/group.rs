//! What the command line asks of one group's coordinator, whichever broker that is by now.

mod shares;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_node::api;
use hawser_node::client::{Membership, group_exists};
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, ConsumerGroupDescribeRequest, DeleteGroupsRequest, DescribeGroupsRequest,
    FindCoordinatorRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
    ShareGroupDescribeRequest,
};
use hawser_protocol::peer::status_query::GroupDetails;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::{Brokers, Offsets, Target, check};

const FIND_COORDINATOR_VERSION: i16 = 3;
const OFFSET_FETCH_VERSION: i16 = 7;
const OFFSET_COMMIT_VERSION: i16 = 10;
const DELETE_GROUPS_VERSION: i16 = 2;
const DETAILS_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Group<'a>(pub &'a str);

impl Group<'_> {
    /// `None` if there is no such group.
    pub fn membership(&self, brokers: &mut Brokers) -> Result<Option<Membership>> {
        let kinds = [Self::classic, Self::broker_assigned, Self::share];
        kinds.into_iter().find_map(|describe| describe(self, brokers).transpose()).transpose()
    }

    /// What only the coordinator's HTTP interface tells: rebalances, and the lag in time.
    pub fn details(&self, target: &Target, brokers: &mut Brokers) -> Result<GroupDetails> {
        let find = FindCoordinatorRequest::default().with_key(self.id().0);
        let found = brokers.call_any(&find, FIND_COORDINATOR_VERSION)?;
        check(found.error_code)?;
        let name = format!("of-{}", utf8_percent_encode(self.0, NON_ALPHANUMERIC));
        let path = api::filled(api::GROUP_LAG, &[&found.node_id.0, &name]);
        target.get(&target.any_http_port()?, &path, DETAILS_TIMEOUT)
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
        let by_id = OffsetCommitRequestTopic::default()
            .with_topic_id(brokers.topic_id(topic)?)
            .with_partitions(partitions.collect());
        let request = OffsetCommitRequest::default().with_group_id(self.id());
        self.ask_about(
            Some(topic),
            brokers,
            &request.with_topics(vec![by_id]),
            OFFSET_COMMIT_VERSION,
            |answer| {
                answer
                    .topics
                    .iter()
                    .flat_map(|it| &it.partitions)
                    .try_for_each(|it| check(it.error_code))
            },
        )
    }

    pub fn delete(&self, brokers: &mut Brokers) -> Result<()> {
        let request = DeleteGroupsRequest::default().with_groups_names(vec![self.id()]);
        self.ask(brokers, &request, DELETE_GROUPS_VERSION, |answer| {
            answer.results.iter().try_for_each(|it| group_exists(it.error_code).map(drop))
        })
    }

    fn classic(&self, brokers: &mut Brokers) -> Result<Option<Membership>> {
        let request = DescribeGroupsRequest::default().with_groups(vec![self.id()]);
        self.ask(brokers, &request, Membership::CLASSIC_VERSION, Membership::classic)
    }

    fn broker_assigned(&self, brokers: &mut Brokers) -> Result<Option<Membership>> {
        let request = ConsumerGroupDescribeRequest::default().with_group_ids(vec![self.id()]);
        self.ask(
            brokers,
            &request,
            Membership::BROKER_ASSIGNED_VERSION,
            Membership::broker_assigned,
        )
    }

    fn share(&self, brokers: &mut Brokers) -> Result<Option<Membership>> {
        if !self.ask(brokers, &ApiVersionsRequest::default(), 0, |it| {
            Ok(Membership::may_be_share(&it))
        })? {
            return Ok(None);
        }
        let request = ShareGroupDescribeRequest::default().with_group_ids(vec![self.id()]);
        self.ask(brokers, &request, Membership::SHARE_VERSION, Membership::share)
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
        self.ask_about(None, brokers, request, version, read)
    }

    /// Gives up once `topic` has been created again.
    fn ask_about<C: Call, T>(
        &self,
        topic: Option<&str>,
        brokers: &mut Brokers,
        request: &C,
        version: i16,
        read: impl Fn(C::Response) -> Result<T>,
    ) -> Result<T> {
        let find = FindCoordinatorRequest::default().with_key(self.id().0);
        let outcome = brokers.retry(|brokers| {
            topic.map(|it| brokers.topic_id(it)).transpose()?;
            let found = brokers.call_any(&find, FIND_COORDINATOR_VERSION)?;
            check(found.error_code)?;
            read(brokers.call(found.node_id, request, version)?)
        });
        outcome.with_context(|| format!("group '{}'", self.0))
    }
}
