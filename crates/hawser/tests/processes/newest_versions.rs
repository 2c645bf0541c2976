//! What the newest versions of Kafka's requests add.

use anyhow::Result;
use hawser_harness::wait_until;
use hawser_node::api::Health;
use hawser_protocol::kafka::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{ErrorCode, StrBytes};

use crate::client::{self, Connection};
use crate::one_broker;
use crate::security::Locked;
use crate::shell::say;

#[test]
fn a_client_that_means_another_broker_or_cluster_is_sent_back_with_or_without_logins() -> Result<()>
{
    let (open, locked) = (one_broker().start()?, Locked::start(one_broker())?);
    let (back, invalid) = (ErrorCode::RebootstrapRequired.code(), ErrorCode::InvalidRequest.code());
    for cluster in [&open, &locked.cluster] {
        let health: Health = serde_json::from_str(&cluster.node(1).get("/health")?)?;
        let (own, other) = (Some(StrBytes::from(health.cluster)), Some(StrBytes::from("other")));
        for (id, node, code) in
            [(&None, -1, 0), (&own, 1, 0), (&own, 2, back), (&other, 1, back), (&own, -1, invalid)]
        {
            let request =
                ApiVersionsRequest::default().with_cluster_id(id.clone()).with_node_id(node);
            let answer = Connection::to(cluster.bootstrap())?.call(&request, 5)?;
            assert_eq!(
                (answer.error_code, answer.api_keys.is_empty()),
                (code, code != 0),
                "{request:?}"
            );
        }
    }
    open.finish().and(locked.finish())
}

#[test]
fn a_drained_disk_is_cordoned_and_the_disks_are_still_described_without_a_controller() -> Result<()>
{
    let cluster = one_broker().start()?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    let mut describe = || {
        let disks = broker.call(&DescribeLogDirsRequest::default(), 5).unwrap().results;
        Vec::from_iter(disks.into_iter().map(|it| (it.log_dir.to_string(), it.is_cordoned)))
    };
    let [(first, false), (second, false)] = &describe()[..] else { panic!("one is cordoned") };

    say(&cluster, &format!("drain 1 --disk {second}"))?;
    assert_eq!(describe(), [(first.clone(), false), (second.clone(), true)]);
    cluster.kill(1001)?;
    assert_eq!(describe(), [(first.clone(), false), (second.clone(), true)]);
    cluster.finish()
}

#[test]
fn cordoning_a_disk_by_its_config_is_refused_with_the_command_to_use() -> Result<()> {
    let cluster = one_broker().start()?;
    let config = incremental_alter_configs_request::AlterableConfig::default()
        .with_name("cordoned.log.dirs".into())
        .with_value(Some("*".into()));
    let broker = incremental_alter_configs_request::AlterConfigsResource::default()
        .with_resource_type(4)
        .with_resource_name("1".into())
        .with_configs(vec![config]);
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![broker]);

    let answer = Connection::to(cluster.bootstrap())?.call(&request, 1)?.responses.remove(0);

    assert_eq!(answer.error_code, ErrorCode::InvalidConfig.code());
    assert!(answer.error_message.is_some_and(|it| it.contains("hawser drain")));
    cluster.finish()
}

#[test]
fn a_transaction_commits_no_offset_for_the_id_of_a_topic_that_was_created_again() -> Result<()> {
    let cluster = one_broker().start()?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    let mut ids = Vec::new();
    for line in ["topic create jobs", "topic delete jobs", "topic create jobs"] {
        say(&cluster, line)?;
        let topics = broker.call(&MetadataRequest::default().with_topics(None), 12)?.topics;
        ids.extend(topics.iter().map(|it| it.topic_id));
    }
    say(&cluster, "topic create scans --partitions 1")?;
    say(&cluster, "group reset billing --to start --topic scans")?;
    let producer = client::open_a_transaction(&mut broker, "payroll", "first")?;
    let mut commit = |id| {
        let partition = TxnOffsetCommitRequestPartition::default().with_committed_offset(7);
        let topic = TxnOffsetCommitRequestTopic::default().with_topic_id(id);
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(TransactionalId("payroll".into()))
            .with_group_id(GroupId("billing".into()))
            .with_producer_id(producer.to_wire().into())
            .with_topics(vec![topic.with_partitions(vec![partition])]);
        let answer = broker.call(&request, 6).unwrap().topics.remove(0);
        assert_eq!(answer.topic_id, id);
        answer.partitions[0].error_code
    };

    wait_until("the new topic's offset to be taken", || commit(ids[1]) == 0)?;
    assert_eq!(commit(ids[0]), ErrorCode::UnknownTopicId.code());
    cluster.finish()
}
