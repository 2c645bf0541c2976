//! What one of Kafka's answers leaves out, without an error, holds up a promotion.

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_harness::run;
use hawser_protocol::kafka::messages::MetadataRequest;

use super::{QUICK, mirror};

fn administer(old: &Subject, class: &str, words: &str) -> Result<()> {
    let mut java = tool(&format!("org.apache.kafka.tools.{class}"))?;
    run(java.args(words.split(' ')).args(["--bootstrap-server", &old.bootstrap()])).map(drop)
}

fn fence_second_broker(old: &mut Subject) -> Result<()> {
    old.kill(2)?;
    retry(|| {
        let listed = old.admin().connect(1)?.call(9, &MetadataRequest::default())?.brokers;
        ensure!(listed.len() == 1, "it is not fenced");
        Ok(())
    })
}

/// Fails at once if the mirror is promoted.
fn expect_refusal(new: &Subject, words: &str) -> Result<()> {
    retry(|| {
        let said = format!("{:#}", mirror(new, "promote old --wait 10s").unwrap_err());
        ensure!(said.contains(words), "{said}");
        Ok(())
    })
}

#[test]
fn a_dead_coordinator_is_noticed_by_a_user_who_may_not_describe_its_topic() -> Result<()> {
    let settings = [
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
        "allow.everyone.if.no.acl.found=true",
        "offsets.topic.replication.factor=1",
        "min.insync.replicas=1",
    ];
    let (mut old, new) =
        (Subject::kafka_with(2, &[&QUICK, &settings[..]].concat())?, Subject::hawser(1)?);
    old.admin().create_topic("scans", 1)?;
    Program::run(
        hawser_stock::kcat()?.args(["-P", "-b", &old.bootstrap(), "-t", "scans"]),
        "scan\n",
    )?;
    let mut names = (0..50).map(|it| format!("billing-{it}"));
    let group =
        names.find(|it| old.admin().group_coordinator(it).ok() == Some(2)).context("none")?;
    let denial =
        "--add --deny-principal User:ANONYMOUS --operation Describe --topic __consumer_offsets";
    administer(&old, "AclCommand", denial)?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "status old --wait 3m").and_then(|_| mirror(&new, "pause old"))?;
    let commit = format!("--reset-offsets --group {group} --topic scans --to-latest --execute");
    administer(&old, "consumer.group.ConsumerGroupCommand", &commit)?;

    fence_second_broker(&mut old)?;
    mirror(&new, "resume old")?;

    expect_refusal(&new, "some groups have no coordinator")?;
    old.restart(2)?;
    mirror(&new, "status old --wait 3m").and_then(|_| mirror(&new, "promote old --wait 3m"))?;
    assert_eq!(new.admin().committed_offsets(&group)?, [1]);
    new.finish()
}

#[test]
fn a_topic_that_kafka_hides_from_a_pattern_is_named() -> Result<()> {
    let settings = [
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
        "allow.everyone.if.no.acl.found=true",
    ];
    let (old, new) =
        (Subject::kafka_with(1, &[&QUICK, &settings[..]].concat())?, Subject::hawser(1)?);
    old.admin().create_topic("scans", 1).and_then(|()| old.admin().create_topic("bills", 1))?;
    let denial = "--deny-principal User:ANONYMOUS --operation Describe --topic bills";
    administer(&old, "AclCommand", &format!("--add {denial}"))?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;

    expect_refusal(&new, "bills: --topics matches it")?;

    administer(&old, "AclCommand", &format!("--remove --force {denial}"))?;
    assert!(mirror(&new, "promote old --wait 3m")?.contains("bills, scans"));
    new.finish()
}

#[test]
fn brokers_whose_default_retentions_differ_are_named() -> Result<()> {
    let (mut old, new) = (Subject::kafka_with(2, &QUICK)?, Subject::hawser(1)?);
    old.admin().create_topic("scans", 1)?;
    let Subject::Kafka(kafka, _) = &mut old else { unreachable!() };
    kafka.spawn_with(2, |it| _ = it.args(["--override", "log.retention.ms=3600000"]))?;
    kafka.wait_until_ready(2)?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;

    expect_refusal(&new, "scans: the source's brokers 1 and 2 differ in its retention.ms")?;

    administer(&old, "ConfigCommand", "--alter --topic scans --add-config retention.ms=-1")?;
    mirror(&new, "promote old --wait 3m")?;
    new.finish()
}

#[test]
fn records_that_kafka_has_acknowledged_under_min_isr_are_waited_for() -> Result<()> {
    let (mut old, new) = (Subject::kafka_with(2, &QUICK)?, Subject::hawser(1)?);
    old.admin().create_topic("scans", 1).and_then(|()| old.admin().group_coordinator("billing"))?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "status old --wait 3m")?;

    fence_second_broker(&mut old)?;
    old.admin().end_offsets("scans")?;
    let mut kcat = hawser_stock::kcat()?;
    Program::run(
        kcat.args(["-P", "-E", "-b", &old.bootstrap(), "-t", "scans", "-Xacks=1"]),
        "late\n",
    )?;

    expect_refusal(&new, "as under min.insync.replicas: scans-0")?;
    old.restart(2).and_then(|()| old.admin().wait_until_in_sync("scans"))?;
    mirror(&new, "status old --wait 3m").and_then(|_| mirror(&new, "promote old --wait 3m"))?;
    assert_eq!(super::records(&new, "scans")?.len(), 1);
    new.finish()
}

#[test]
fn share_and_streams_groups_hold_up_the_promotion_until_they_are_named() -> Result<()> {
    let settings = [
        "share.coordinator.state.topic.replication.factor=1",
        "share.coordinator.state.topic.min.isr=1",
        "share.coordinator.state.topic.num.partitions=1",
    ];
    let (old, new) = (
        Subject::kafka_with(1, &[&QUICK, &settings[..]].concat())?,
        Subject::hawser_with(1, &[("broker.share_groups", "false")])?,
    );
    old.admin().create_topic("scans", 1).and_then(|()| old.admin().create_topic("totals", 1))?;
    let words = "--reset-offsets --group printers --topic scans --to-earliest --execute";
    administer(&old, "consumer.group.ShareGroupCommand", words)?;
    let totals = crate::streams::Instance::with_protocol(&old, "streams")?;
    retry(|| old.admin().end_offsets("totals-counts-changelog"))?;
    totals.close()?;
    let create = format!("create old --from {}", old.bootstrap());

    let plan = mirror(&new, &format!("{create} --plan"))?;
    mirror(&new, &create)?;

    assert!(
        plan.contains("share group printers") && plan.contains("Streams group totals"),
        "{plan}"
    );
    expect_refusal(&new, "the share group printers is left behind")?;
    let said = format!("{:#}", mirror(&new, "promote old --leave-group printers").unwrap_err());
    assert!(said.contains("Streams group totals") && !said.contains("share group"), "{said}");
    let said = mirror(&new, "promote old --wait 3m --leave-group printers --leave-group totals")?;
    assert!(said.contains("as they are: printers, totals"), "{said}");
    new.finish()
}
