//! What does not fit one request or one answer is refused, and never left out in silence.

use anyhow::Result;
use hawser_harness::{PATIENCE, wait_for, wait_until};
use hawser_model::{ProducerId, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::AlterConfigsResource;
use hawser_protocol::kafka::messages::{
    DescribeProducersRequest, IncrementalAlterConfigsRequest, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, client::produce_request};

use crate::client::{self, Connection, TOPIC};
use crate::one_broker;

#[test]
fn describe_producers_lists_all_of_a_partitions_producers_or_refuses() -> Result<()> {
    const PER_REQUEST: u64 = 2_000;
    let cluster = one_broker().start()?;
    client::write(cluster.bootstrap(), "first")?;
    let mut connection = Connection::to(cluster.bootstrap())?;
    let asked = TopicRequest::default().with_name(TopicName(TOPIC.into()));
    let describe = DescribeProducersRequest::default()
        .with_topics(vec![asked.with_partition_indexes(vec![0])]);
    let batch = |id| {
        let stamp = Stamp {
            id: ProducerId::new(id),
            epoch: Default::default(),
            sequence: Some(Default::default()),
        };
        Builder::new().producer(stamp).record(Timestamp::new(i64::MAX), None, None).finish()
    };
    let mut describe_after = |ids: std::ops::Range<u64>| -> Result<_> {
        for first in ids.clone().step_by(PER_REQUEST as usize) {
            let batches = Vec::from_iter((first..ids.end.min(first + PER_REQUEST)).map(batch));
            let request = produce_request(TOPIC, batches.iter().map(|it| (0, it)));
            // On a busy machine the only broker can miss its heartbeats and lose the leadership.
            wait_until("the batches to be acknowledged", || {
                let topics = connection.call(&request, 9).unwrap().responses;
                topics.iter().flat_map(|it| &it.partition_responses).all(|it| it.error_code == 0)
            })?;
        }
        wait_for("the leader's answer", PATIENCE, || {
            let told = connection.call(&describe, 0).unwrap().topics.remove(0).partitions.remove(0);
            let is_leader = told.error_code != ErrorCode::NotLeaderOrFollower.code();
            is_leader.then_some((told.error_code, told.active_producers.len()))
        })
    };

    assert_eq!(describe_after(0..250_000)?, (0, 250_000));
    assert_eq!(describe_after(250_000..250_001)?, (ErrorCode::PolicyViolation.code(), 0));
    Ok(())
}

#[test]
fn alter_configs_refuses_repeated_resources_and_those_beyond_ten_thousand() -> Result<()> {
    use ErrorCode::{InvalidRequest, PolicyViolation, UnknownTopicOrPartition};
    const TOPIC_RESOURCE: i8 = 2;
    let cluster = one_broker().start()?;
    client::write(cluster.bootstrap(), "first")?;
    let names = ["twice", "twice", TOPIC].map(str::to_owned).into_iter();
    let resources = names.chain((3..=10_000).map(|it| it.to_string())).map(|name| {
        let resource = AlterConfigsResource::default().with_resource_type(TOPIC_RESOURCE);
        resource.with_resource_name(name.into())
    });
    let request = IncrementalAlterConfigsRequest::default().with_resources(resources.collect());

    let rows = Connection::to(cluster.bootstrap())?.call(&request, 1)?.responses;

    let codes = [1, 2, 9_999, 10_000].map(|it| ErrorCode::try_from_code(rows[it].error_code));
    assert_eq!(
        codes,
        [Some(InvalidRequest), None, Some(UnknownTopicOrPartition), Some(PolicyViolation)]
    );
    Ok(())
}
