//! What does not fit one request or one answer is refused, and never left out in silence.

use anyhow::Result;
use hawser_harness::{PATIENCE, wait_for, wait_until};
use hawser_model::{ProducerId, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::messages::create_topics_request::{
    CreatableTopic, CreatableTopicConfig,
};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::describe_configs_response::DescribeConfigsResult;
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::AlterConfigsResource;
use hawser_protocol::kafka::messages::{
    CreateTopicsRequest, DescribeClientQuotasRequest, DescribeConfigsRequest,
    DescribeGroupsRequest, DescribeProducersRequest, FindCoordinatorRequest, GroupId,
    IncrementalAlterConfigsRequest, TopicName,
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

/// Creates topics of one partition, with these configs.
fn create(connection: &mut Connection, names: &[String], configs: &[(&str, &str)]) -> Result<()> {
    let configs = Vec::from_iter(configs.iter().map(|&(name, value)| {
        let config = CreatableTopicConfig::default().with_name(name.to_owned().into());
        config.with_value(Some(value.to_owned().into()))
    }));
    let topics = names.iter().map(|name| {
        let topic = CreatableTopic::default().with_name(TopicName(name.clone().into()));
        topic.with_num_partitions(1).with_replication_factor(1).with_configs(configs.clone())
    });
    let request = CreateTopicsRequest::default().with_topics(topics.collect());
    let created = connection.call(&request.with_timeout_ms(60_000), 5)?.topics;
    assert!(created.iter().all(|it| it.error_code == 0), "{:?}", created[0]);
    Ok(())
}

#[test]
fn describe_configs_answers_for_every_topic_in_order_over_many_steps() -> Result<()> {
    const TOPIC_RESOURCE: i8 = 2;
    const STEPS: &str = "hawser_broker_steps_total";
    let cluster = one_broker().start()?;
    client::write(cluster.bootstrap(), "first")?;
    let mut connection = Connection::to(cluster.bootstrap())?;
    let names = Vec::from_iter((0..20_000).map(|it| format!("topic-{it}")));
    create(&mut connection, &names[..600], &[("retention.ms", "1234")])?;
    let resources = names.iter().map(|name| {
        let resource = DescribeConfigsResource::default().with_resource_type(TOPIC_RESOURCE);
        resource.with_resource_name(name.clone().into())
    });
    let request = DescribeConfigsRequest::default().with_resources(resources.collect());
    let steps = || Ok::<_, anyhow::Error>(cluster.node(1).metrics()?.sum(STEPS).unwrap());

    for version in [1, 4] {
        let before = steps()?;
        let rows = connection.call(&request, version)?.results;
        assert!(steps()? - before >= 78.0);
        assert!(rows.iter().map(|it| it.resource_name.as_str()).eq(&names));
        let has_it = |row: &&DescribeConfigsResult| {
            row.configs.iter().any(|it| it.value.as_deref() == Some("1234"))
        };
        assert_eq!(rows.iter().filter(has_it).count(), 600);
    }
    Ok(())
}

#[test]
fn a_compacted_topic_names_the_records_that_have_no_key() -> Result<()> {
    let cluster = one_broker().start()?;
    client::write(cluster.bootstrap(), "first")?;
    let mut connection = Connection::to(cluster.bootstrap())?;
    create(&mut connection, &["table".into()], &[("cleanup.policy", "compact")])?;
    let mut batch = Builder::new();
    for index in 0..10 {
        let key = (![0, 4, 5, 9].contains(&index)).then_some(&b"parcel"[..]);
        batch.push(Timestamp::new(1), key, None);
    }
    let request = produce_request("table", [(0, &batch.finish())]);

    for version in [8, 9] {
        let refusal = wait_for("the leader's answer", PATIENCE, || {
            let mut topics = connection.call(&request, version).unwrap().responses;
            let row = topics.remove(0).partition_responses.remove(0);
            (row.error_code == ErrorCode::InvalidRecord.code()).then_some(row)
        })?;
        assert!(refusal.record_errors.iter().map(|it| it.batch_index).eq([0, 4, 5, 9]));
        assert!(refusal.error_message.unwrap().contains("without a key"));
    }
    Ok(())
}

#[test]
fn a_very_long_name_is_never_put_where_a_client_cannot_read_it() -> Result<()> {
    let cluster = one_broker().start()?;
    client::write(cluster.bootstrap(), "first")?;
    let mut connection = Connection::to(cluster.bootstrap())?;
    let name = "g".repeat(32_767);
    let request = DescribeGroupsRequest::default().with_groups(vec![GroupId(name.into())]);
    let message = wait_for("the coordinator's answer", PATIENCE, || {
        connection.call(&FindCoordinatorRequest::default(), 0).unwrap();
        connection.call(&request, 6).unwrap().groups.remove(0).error_message
    })?;
    assert!(message.len() < 2000 && message.ends_with("not found."));

    let name = "u".repeat(40_000);
    let refusal = cluster.hawser(&["quota", "set", "--for-user", &name, "request_rate=5"]);
    assert!(refusal.is_err());
    assert_eq!(connection.call(&DescribeClientQuotasRequest::default(), 0)?.error_code, 0);
    Ok(())
}
