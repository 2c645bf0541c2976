//! Moves, elections and disks.

use anyhow::{Context, Result};
use hawser_clients::*;
use hawser_protocol::kafka::messages::alter_configs_request::AlterConfigsResource;
use hawser_protocol::kafka::messages::alter_partition_reassignments_request::*;
use hawser_protocol::kafka::messages::alter_replica_log_dirs_request::*;
use hawser_protocol::kafka::messages::elect_leaders_request::TopicPartitions;
use hawser_protocol::kafka::messages::*;

pub fn moves_and_elections(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    for (question, topic, index, brokers) in [
        ("moving nowhere", "scans", 0, Some(&[][..])),
        ("moving to an unknown broker", "scans", 0, Some(&[7])),
        ("moving to one broker twice", "scans", 0, Some(&[1, 1])),
        ("moving an unknown topic", "nowhere", 0, Some(&[1])),
        ("moving an unknown partition", "scans", 1, Some(&[1])),
        ("moving to where it is", "scans", 0, Some(&[1])),
        ("cancelling no move", "scans", 0, None),
    ] {
        let brokers = brokers.map(|ids| ids.iter().copied().map(BrokerId).collect());
        let wish = ReassignablePartition::default().with_partition_index(index);
        let wish = ReassignableTopic::default()
            .with_name(name(topic))
            .with_partitions(vec![wish.with_replicas(brokers)]);
        t.ask(question, 0, &AlterPartitionReassignmentsRequest::default().with_topics(vec![wish]));
    }
    t.ask("the moves", 0, &ListPartitionReassignmentsRequest::default());

    for (topic, kind) in [("scans", 0), ("scans", 1), ("nowhere", 0)] {
        let partitions =
            TopicPartitions::default().with_topic(name(topic)).with_partitions(vec![0]);
        let request = ElectLeadersRequest::default().with_topic_partitions(Some(vec![partitions]));
        t.ask(&format!("election {kind} in {topic}"), 2, &request.with_election_type(kind));
    }

    let disks = t.ask("the disks", 3, &DescribeLogDirsRequest::default()).context("no answer")?;
    let disk = disks.results[0].log_dir.as_str();
    for (question, path, topic) in [
        ("moving to an unknown disk", "/nowhere", "scans"),
        ("moving an unknown topic to a disk", disk, "nowhere"),
        ("moving to a disk", disk, "scans"),
    ] {
        let wish =
            AlterReplicaLogDirTopic::default().with_name(name(topic)).with_partitions(vec![0]);
        let wish = AlterReplicaLogDir::default().with_path(name(path)).with_topics(vec![wish]);
        t.ask(question, 2, &AlterReplicaLogDirsRequest::default().with_dirs(vec![wish]));
    }

    for (kind, resource) in [(2, "scans"), (2, "nowhere"), (4, "one")] {
        let reset = AlterConfigsResource::default().with_resource_name(name(resource));
        let request =
            AlterConfigsRequest::default().with_resources(vec![reset.with_resource_type(kind)]);
        t.ask(&format!("resetting the settings of {resource}"), 2, &request);
    }
    Ok(())
}
