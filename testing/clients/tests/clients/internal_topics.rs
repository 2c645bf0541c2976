//! Kafka's own code reads `__consumer_offsets` and `__transaction_state`, as lag monitors do.

use anyhow::{Result, ensure};
use hawser_clients::*;

const OFFSETS: &str = "__consumer_offsets";

/// With the topic `scans`, whose one partition holds 2,000 records.
fn cluster() -> Result<Subject> {
    let cluster = Subject::start(1)?;
    cluster.admin().create_topic("scans", 1)?;
    kafka_tool(&cluster, "ConsoleProducer --topic scans", &"parcel\n".repeat(2000))?;
    Ok(cluster)
}

fn kafka_tool(cluster: &Subject, line: &str, input: &str) -> Result<String> {
    let mut words = line.split_whitespace();
    let mut command =
        tool(&format!("org.apache.kafka.tools.{}", words.next().unwrap_or_default()))?;
    Program::run(command.args(["--bootstrap-server", &cluster.bootstrap()]).args(words), input)
}

/// Runs one of the programs beside this file.
fn program(cluster: &Subject, name: &str) -> Result<String> {
    Program::run(tool(name)?.arg(cluster.bootstrap()), "")
}

/// Waits until the console consumer, reading a topic from its start, prints all of `wanted`.
fn see_formatted(
    cluster: &Subject,
    formatter: &str,
    options: &str,
    wanted: &[&str],
) -> Result<String> {
    let formatter = format!("org.apache.kafka.tools.consumer.{formatter}MessageFormatter");
    let line =
        format!("consumer.ConsoleConsumer --timeout-ms 3000 --formatter {formatter} {options}");
    retry(|| contains_all(kafka_tool(cluster, &line, "")?, wanted))
}

fn contains_all(output: String, wanted: &[&str]) -> Result<String> {
    for text in wanted {
        ensure!(output.contains(text), "`{text}` is not in:\n{output}");
    }
    Ok(output)
}

/// Java's hash of "billing" is -109,829,509, which puts it in partition 5 of 16.
fn partition_of_billing() -> String {
    format!("--topic {OFFSETS} --partition 5 --offset earliest")
}

#[test]
fn kafkas_formatters_show_a_groups_offset_and_its_members() -> Result<()> {
    let cluster = cluster()?;
    let consume = "consumer.ConsoleConsumer --topic scans --from-beginning --max-messages 500";
    kafka_tool(&cluster, &format!("{consume} --group billing"), "")?;

    let key = r#"{"type":1,"data":{"group":"billing","topic":"scans","partition":0}}"#;
    let commit = format!(r#"{key},"value":{{"version":3,"data":{{"offset":500,"#);
    see_formatted(&cluster, "Offsets", &partition_of_billing(), &[&commit])?;
    let group = [
        r#""protocolType":"consumer","generation":1,"protocol":"range""#,
        r#""clientId":"console-consumer","clientHost":"/127.0.0.1""#,
        r#""generation":2,"protocol":null,"leader":null"#,
    ];
    see_formatted(&cluster, "GroupMetadata", &partition_of_billing(), &group)?;

    // Kafka's readers pass over the record that begins a deletion, which is of Hawser's own type.
    kafka_tool(&cluster, "consumer.group.ConsumerGroupCommand --delete --group billing", "")?;
    let tombstone = format!(r#"{key},"value":null"#);
    see_formatted(&cluster, "Offsets", &partition_of_billing(), &[&tombstone])?;
    cluster.finish()
}

#[test]
fn offsets_are_part_of_their_transaction_whose_states_kafkas_formatter_shows() -> Result<()> {
    let cluster = cluster()?;
    program(&cluster, "OffsetsInTransactions")?;

    let (aborted, committed) = (r#""offset":7,"#, r#""offset":8,"#);
    let options = |level| format!("{} --isolation-level read_{level}", partition_of_billing());
    see_formatted(&cluster, "Offsets", &options("uncommitted"), &[aborted, committed])?;
    let seen = see_formatted(&cluster, "Offsets", &options("committed"), &[committed])?;
    assert!(!seen.contains(aborted), "{seen}");

    let open =
        r#""Ongoing","transactionPartitions":[{"topic":"__consumer_offsets","partitionIds":[5]}]"#;
    let states = ["PrepareAbort", "CompleteAbort", "PrepareCommit", "CompleteCommit"];
    let wanted = [&[r#""transactionalId":"truck""#, open][..], &states].concat();
    see_formatted(
        &cluster,
        "TransactionLog",
        "--topic __transaction_state --from-beginning",
        &wanted,
    )?;
    cluster.finish()
}

#[test]
fn kafkas_coordinator_decodes_the_records_of_a_group_that_changes_protocol() -> Result<()> {
    let cluster = cluster()?;
    let see = |wanted: &[&str]| retry(|| contains_all(program(&cluster, "GroupRecords")?, wanted));
    let veteran = Client::Java.consumer(&cluster, "scans", "billing", "eager")?;
    see(&["OffsetCommitValue(offset=2000,", "GroupMetadataValue(protocolType='consumer'"])?;

    let newcomer = Client::Java.consumer(&cluster, "scans", "billing", "consumer")?;
    see(&[
        "GroupMetadataKey(group='billing') tombstone",
        "ConsumerGroupMetadataValue(epoch=",
        "subscribedTopicNames=[scans]",
        "supportedProtocols=[ClassicProtocol(name='range'",
        "classicMemberMetadata=null",
        "ConsumerGroupTargetAssignmentMemberValue(topicPartitions=[TopicPartition(",
        "partitions=[0], assignmentEpochs=[1]",
    ])?;
    newcomer.finish()?;
    see(&["ConsumerGroupMetadataKey(groupId='billing') tombstone"])?;
    veteran.finish()?;
    cluster.finish()
}
