//! Topics and their settings.

use anyhow::Result;
use hawser_clients::*;
use hawser_protocol::kafka::messages::create_partitions_request::CreatePartitionsTopic;
use hawser_protocol::kafka::messages::create_topics_request::*;
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::*;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::*;

const TOPIC_RESOURCE: i8 = 2;

fn topic(text: &str, partitions: i32, replicas: i16) -> CreatableTopic {
    let topic = CreatableTopic::default().with_name(name(text));
    topic.with_num_partitions(partitions).with_replication_factor(replicas)
}

fn metadata(topics: Option<&[&str]>) -> MetadataRequest {
    let wanted = |text: &&str| MetadataRequestTopic::default().with_name(Some(name(text)));
    MetadataRequest::default().with_topics(topics.map(|it| it.iter().map(wanted).collect()))
}

pub fn creating_growing_and_deleting(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("my.scans", 1)?;
    let set = |key, value| {
        let config = CreatableTopicConfig::default().with_name(name(key));
        topic("set", 1, 1).with_configs(vec![config.with_value(Some(name(value)))])
    };
    let on = |brokers: &[i32]| {
        let brokers = brokers.iter().copied().map(BrokerId).collect();
        let place = CreatableReplicaAssignment::default().with_broker_ids(brokers);
        topic("placed", -1, -1).with_assignments(vec![place])
    };
    for (question, topics) in [
        ("a taken name", vec![topic("my.scans", 1, 1)]),
        ("a colliding name", vec![topic("my_scans", 1, 1)]),
        ("an empty name", vec![topic("", 1, 1)]),
        ("two dots", vec![topic("..", 1, 1)]),
        ("a slash", vec![topic("a/b", 1, 1)]),
        ("a long name", vec![topic(&"x".repeat(250), 1, 1)]),
        ("one name twice", vec![topic("twin", 1, 1), topic("twin", 1, 1)]),
        ("no partitions", vec![topic("none", 0, 1)]),
        ("two billion partitions", vec![topic("many", i32::MAX, 1)]),
        ("no replicas", vec![topic("none", 1, 0)]),
        ("more replicas than brokers", vec![topic("many", 1, 2)]),
        ("an unknown setting", vec![set("colour", "blue")]),
        ("a bad value", vec![set("retention.ms", "soon")]),
        ("an unknown broker", vec![on(&[7])]),
        ("one broker twice", vec![on(&[1, 1])]),
        ("a place and a count", vec![on(&[1]).with_num_partitions(1)]),
        ("the defaults", vec![topic("plain", -1, -1)]),
    ] {
        let request = CreateTopicsRequest::default().with_validate_only(true);
        t.ask(question, 4, &request.with_topics(topics));
    }

    for version in [0, 1, 5, 9, 13] {
        t.ask(&format!("metadata {version}"), version, &metadata(Some(&["my.scans"])));
    }
    t.ask("metadata of no topic", 9, &metadata(Some(&[])));
    t.ask("metadata of all", 9, &metadata(None));
    t.ask("metadata of all, the old way", 0, &metadata(Some(&[])));
    t.ask("metadata of a bad name", 9, &metadata(Some(&["a/b"])));
    let unknown = metadata(Some(&["nowhere"])).with_allow_auto_topic_creation(false);
    t.ask("metadata of an unknown topic", 9, &unknown);
    t.ask("the cluster", 1, &DescribeClusterRequest::default());

    for (topic, count) in [("nowhere", 2), ("my.scans", 0), ("my.scans", 1), ("my.scans", 3)] {
        let growth = CreatePartitionsTopic::default().with_name(name(topic)).with_count(count);
        let request = CreatePartitionsRequest::default().with_timeout_ms(30_000);
        let request = request.with_topics(vec![growth.with_assignments(None)]);
        t.ask(&format!("growing {topic} to {count}"), 3, &request);
    }
    for topics in [&["nowhere"][..], &["my.scans", "my.scans"], &["my.scans"]] {
        let request = DeleteTopicsRequest::default().with_timeout_ms(30_000);
        let request = request.with_topic_names(topics.iter().map(|it| name(it)).collect());
        t.ask(&format!("deleting {topics:?}"), 5, &request);
    }
    Ok(())
}

pub fn settings(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    let describe = |topic, key| {
        let resource = DescribeConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE)
            .with_resource_name(name(topic))
            .with_configuration_keys(Some(vec![name(key)]));
        DescribeConfigsRequest::default().with_resources(vec![resource])
    };
    for key in ["retention.ms", "cleanup.policy", "max.message.bytes", "colour"] {
        t.ask(&format!("describing {key}"), 4, &describe("scans", key));
    }
    t.ask("describing an unknown topic", 4, &describe("nowhere", "retention.ms"));

    let [set, delete, append, subtract] = [0, 1, 2, 3];
    for (question, topic, operation, key, value) in [
        ("setting", "scans", set, "retention.ms", Some("1000000")),
        ("setting nothing", "scans", set, "retention.ms", None),
        ("setting a bad value", "scans", set, "retention.ms", Some("-7")),
        ("setting an unknown key", "scans", set, "colour", Some("blue")),
        ("setting on an unknown topic", "nowhere", set, "retention.ms", Some("1")),
        ("deleting what is not set", "scans", delete, "retention.bytes", None),
        ("appending", "scans", append, "cleanup.policy", Some("compact")),
        ("appending to a number", "scans", append, "retention.ms", Some("1")),
        ("subtracting", "scans", subtract, "cleanup.policy", Some("delete")),
        ("an unknown operation", "scans", 9, "retention.ms", Some("1")),
    ] {
        let change = AlterableConfig::default().with_name(name(key)).with_value(value.map(name));
        let resource = AlterConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE)
            .with_resource_name(name(topic))
            .with_configs(vec![change.with_config_operation(operation)]);
        let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
        t.ask(question, 1, &request);
    }
    Ok(())
}
