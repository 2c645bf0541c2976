//! The way back deletes nothing, leaves out no record that it has not listed, and leaves no group behind.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::share_fetch_request::FetchTopic;
use hawser_protocol::kafka::messages::{
    EndTxnRequest, MetadataRequest, ShareFetchRequest, TopicName,
};
use serde_json::json;

use super::access::{administer, pair_with_writers};
use super::comparisons::write_the_same;
use super::hazards::copy_nodes;
use super::{catch_up, pair, values, write};
use crate::client::{self, Connection};
use crate::complaint_of;
use crate::security::password;
use crate::share_members::{GROUP, beat, joining};
use crate::shell::{ask, command, feed, numbers, say};

fn reversal_from(second: &Cluster) -> String {
    format!("mirror reverse old --from {}", second.bootstrap())
}

#[test]
fn a_reversal_lists_what_a_restored_site_has_taken_below_the_fork() -> Result<()> {
    let (mut first, second) = pair()?;
    let backup = tempfile::tempdir()?;
    first.down().and_then(|()| copy_nodes(&first, first.dir(), backup.path()))?;
    first.up().and_then(|()| write(&first, 10..30))?;
    say(&second, "mirror promote old")?;
    first.down().and_then(|()| copy_nodes(&first, backup.path(), first.dir()))?;
    first.up().and_then(|()| write(&first, 100..105))?;

    let plan = ask(&first, &format!("{} --plan", reversal_from(&second)))?;

    assert_eq!(
        plan["lost"],
        json!([{ "topic": "scans", "partition": 0, "from": 10, "until": 15 }])
    );
    first.finish().and(second.finish())
}

#[test]
fn what_the_second_site_has_compacted_or_deleted_since_the_promotion_is_no_loss() -> Result<()> {
    let (first, second) = pair()?;
    say(&first, &super::hazards::COMPACTED.replace("scans", "latest"))?;
    let set = |site, value| feed(&mut command(site, "produce latest --key truck"), value);
    set(&first, "old\n").and_then(|_| say(&second, "mirror promote old"))?;
    assert_eq!(super::delete_before(&second, 10)?, None);
    wait_until("the compaction", || {
        let read = set(&second, "new\n").and_then(|_| say(&second, "consume latest --until end"));
        read.is_ok_and(|it| !it.contains("old"))
    })?;

    assert_eq!(ask(&first, &reversal_from(&second))?["lost"], json!([]));
    first.finish().and(second.finish())
}

#[test]
fn a_reversal_lists_the_new_records_of_a_restored_site_that_has_written_its_last_one_again()
-> Result<()> {
    let (mut first, second) = pair()?;
    let backup = tempfile::tempdir()?;
    first.down().and_then(|()| copy_nodes(&first, first.dir(), backup.path()))?;
    first.up().and_then(|()| write(&first, 10..15)).and_then(|()| write_the_same(&first))?;
    say(&second, "mirror promote old")?;
    assert_eq!(super::delete_before(&second, 16)?, None);
    first.down().and_then(|()| copy_nodes(&first, backup.path(), first.dir()))?;
    first.up().and_then(|()| write(&first, 100..105)).and_then(|()| write_the_same(&first))?;

    let plan = ask(&first, &format!("{} --plan", reversal_from(&second)))?;

    let [from, until] = ["from", "until"].map(|it| plan["lost"][0][it].as_u64());
    assert!(from <= Some(10) && until == Some(16), "{plan}");
    first.finish().and(second.finish())
}

#[test]
fn after_a_failover_a_reversal_lists_nothing_that_the_second_site_has_only_expired() -> Result<()> {
    let (mut first, second) = pair()?;
    crate::client::leave_a_transaction_open(first.bootstrap(), "undecided")?;
    catch_up(&second).and_then(|()| first.kill(1))?;
    say(&second, "mirror promote old --force")?;
    assert_eq!(super::delete_before(&second, 10)?, None);
    first.restart(1).and_then(|()| say(&first, "status --wait 60s"))?;

    let plan = ask(&first, &format!("{} --plan", reversal_from(&second)))?;

    assert_eq!(plan["lost"][0]["from"], 10, "{plan}");
    first.finish().and(second.finish())
}

#[test]
fn a_reversal_names_a_topic_that_the_second_site_has_deleted() -> Result<()> {
    let (first, second) = pair()?;
    say(&first, "topic create payroll").and_then(|_| say(&second, "mirror promote old"))?;
    say(&second, "topic delete payroll")?;

    let said = say(&first, &reversal_from(&second))?;

    assert!(said.contains("deleted since: payroll"), "{said}");
    first.finish().and(second.finish())
}

#[test]
fn a_write_during_a_reversal_is_refused_or_kept() -> Result<()> {
    let (first, second) = pair()?;
    for number in 0..20 {
        say(&first, &format!("topic create bills-{number} --partitions 1"))?;
    }
    say(&second, "mirror promote old")?;
    let batch = Builder::new().record(Timestamp::new(1), None, Some(b"late")).finish();
    let mut broker = Connection::to(first.bootstrap())?;

    let mut reversal = command(&first, &reversal_from(&second)).spawn()?;
    while reversal.try_wait()?.is_none() && !say(&first, "mirror list")?.contains("old") {}
    let answer = broker.call(&produce_request("scans", [(0, &batch)]), 9)?;
    let is_done = reversal.wait()?.success();

    if answer.responses[0].partition_responses[0].error_code == 0 {
        assert!(!is_done && values(&first)?.contains("late"));
        write(&first, 0..1)?;
    } else {
        assert!(is_done);
    }
    first.finish().and(second.finish())
}

#[test]
fn no_client_takes_the_name_of_a_replaced_topic_before_its_copy_does() -> Result<()> {
    let (first, second) = pair()?;
    say(&second, "mirror promote old").and_then(|_| write(&second, 10..20))?;
    let topic = MetadataRequestTopic::default().with_name(Some(TopicName("scans".into())));
    let lookup = MetadataRequest::default().with_topics(Some(vec![topic]));
    let lookup = lookup.with_allow_auto_topic_creation(true);
    let mut broker = Connection::to(first.bootstrap())?;

    let mut reversal = command(&first, &reversal_from(&second)).spawn()?;
    while reversal.try_wait()?.is_none() {
        broker.call(&lookup, 9)?;
    }
    assert!(reversal.wait()?.success());
    wait_until("the name to be used again", || {
        broker.call(&lookup, 9).is_ok_and(|it| it.topics[0].error_code == 0)
    })?;

    catch_up(&first)?;
    assert_eq!(values(&first)?, numbers(0..20));
    first.finish().and(second.finish())
}

#[test]
fn a_reversal_says_how_the_copies_will_differ() -> Result<()> {
    let (first, second) = pair()?;
    say(&second, "mirror promote old")?;
    say(&second, "topic settings scans --set min.insync.replicas=3")?;

    let said = say(&first, &format!("{} --plan", reversal_from(&second)))?;

    assert!(said.contains("scans: min.insync.replicas is 3 at the source, and will be"), "{said}");
    first.finish().and(second.finish())
}

#[test]
fn a_reversal_keeps_the_sites_own_configs_and_the_protection_of_what_it_sets_aside() -> Result<()> {
    let first = crate::one_broker().set("controller.policy.protected_topics", "scans").start()?;
    say(&first, "topic create scans --partitions 1 --set min.insync.replicas=3")?;
    let second = super::mirror_of(&first)?;
    say(&second, "mirror promote old")?;

    let reversal = ask(&first, &reversal_from(&second))?;

    catch_up(&first)?;
    let settings = say(&first, "topic settings scans")?;
    let mut rows = settings.lines().map(|it| Vec::from_iter(it.split_whitespace().take(2)));
    assert!(rows.any(|it| it == ["min.insync.replicas", "3"]), "{settings}");
    let deletion = format!("topic delete {}", reversal["set_aside"]["scans"].as_str().unwrap());
    assert!(complaint_of(&mut command(&first, &deletion)).contains("protected_topics"));
    first.finish().and(second.finish())
}

#[test]
fn a_reversal_does_not_replace_a_running_mirror_with_other_patterns() -> Result<()> {
    let (first, second) = pair()?;
    say(&first, "topic create bills --partitions 1")?;
    say(&second, "mirror promote old")?;
    say(&first, &format!("{} --topics scans --groups routing", reversal_from(&second)))?;

    let again = format!("{} --topics bills --groups billing", reversal_from(&second));

    assert!(complaint_of(&mut command(&first, &again)).contains("choose another name"));
    first.finish().and(second.finish())
}

#[test]
fn a_dead_member_does_not_cost_its_group_the_offsets() -> Result<()> {
    let (first, second) = pair()?;
    let mut member = hawser_stock::kcat()?;
    member.args(["-q", "-b", first.bootstrap(), "-Xsession.timeout.ms=300000"]);
    let mut member = member.args(["-G", "billing", "scans"]).spawn()?;
    let describe = || say(&first, "group describe billing");
    let joined = wait_until("the member", || describe().is_ok_and(|it| it.contains("Stable")));
    member.kill().and_then(|()| member.wait())?;
    joined.and_then(|()| say(&second, "mirror promote old"))?;
    write(&second, 10..9000)?;
    say(&second, "group reset billing --topic scans --to 7777")?;

    say(&first, &reversal_from(&second)).and_then(|_| catch_up(&first))?;
    say(&first, "mirror promote old")?;

    assert!(describe()?.contains(" 7777 "), "{}", describe()?);
    first.finish().and(second.finish())
}

#[test]
fn a_reversal_gives_up_no_more_than_its_last_plan_showed() -> Result<()> {
    let (mut first, second) = pair()?;
    say(&second, "mirror promote old").and_then(|_| write(&first, 100..101))?;
    let [plan, accept] =
        ["--plan", "--accept-loss"].map(|it| format!("{} {it}", reversal_from(&second)));

    assert!(complaint_of(&mut command(&first, &accept)).contains("that no plan has shown"));
    say(&first, &plan).and_then(|_| write(&first, 101..151))?;
    assert!(complaint_of(&mut command(&first, &accept)).contains("more than the last plan showed"));
    write(&first, 151..152)?;

    say(&first, &plan)?;
    first.down().and_then(|()| first.up()).and_then(|()| say(&first, "status --wait 60s"))?;
    assert_eq!(ask(&first, &accept)?["lost"][0]["until"], 62);
    first.finish().and(second.finish())
}

#[test]
fn a_replaced_topic_is_kept_whole_and_read_only_until_it_is_deleted() -> Result<()> {
    let (mut first, second) = pair()?;
    say(&second, "mirror promote old").and_then(|_| write(&second, 10..20))?;
    write(&first, 100..105)?;
    say(&first, "group reset stale --topic scans --to 15")?;
    let mut broker = Connection::to(first.bootstrap())?;
    let producer = client::open_a_transaction(&mut broker, "billing", "paid")?;
    say(&first, &format!("{} --plan", reversal_from(&second)))?;

    let done = ask(&first, &format!("{} --accept-loss", reversal_from(&second)))?;

    let aside = done["set_aside"]["scans"].as_str().unwrap_or_default();
    let commit = EndTxnRequest::default().with_transactional_id(StrBytes::from("billing").into());
    let commit = commit.with_producer_id(producer.to_wire().into()).with_committed(true);
    assert_eq!(broker.call(&commit, 5)?.error_code, 0);
    first.down().and_then(|()| first.up()).and_then(|()| catch_up(&first))?;
    let old = numbers(0..10) + &numbers(100..105) + "paid\n";
    wait_until("the commit", || {
        say(&first, &format!("consume {aside} --until end")).is_ok_and(|it| it == old)
    })?;
    assert!(feed(&mut command(&first, &format!("produce {aside}")), "late\n").is_err());
    assert!(!say(&first, "mirror list")?.contains("deleted"));
    assert!(!say(&first, "group describe stale").unwrap_or_default().contains("scans"));
    say(&first, "verify").and_then(|_| say(&first, "mirror promote old"))?;
    assert_eq!(values(&first)?, numbers(0..20));
    say(&first, &format!("topic delete {aside}"))?;
    assert!(say(&first, &format!("topic create {aside}")).is_err());
    first.finish().and(second.finish())
}

#[test]
fn no_acl_opens_a_replaced_topic() -> Result<()> {
    let (first, second) = pair_with_writers()?;
    feed(&mut first.hawser("admin", "user set auditor"), password("auditor"))?;
    administer(&first, "acl add auditor read --topic *")?;
    administer(&first, "acl add auditor read --topic scans --deny")?;
    administer(&second, "mirror promote scans")?;

    let from = format!("--from {} --from-user admin", second.cluster.bootstrap());
    let done = administer(&first, &format!("mirror reverse back {from} --json"))?;

    let done: serde_json::Value = serde_json::from_str(&done)?;
    let read =
        format!("consume {} --until end", done["set_aside"]["scans"].as_str().unwrap_or_default());
    administer(&first, &read)?;
    complaint_of(&mut first.hawser("auditor", &read));
    first.finish().and(second.finish())
}

/// The first offset that a new session of the share member is given.
fn first_job(site: &Cluster, max_wait_ms: i32) -> Result<Option<i64>> {
    beat(site, &joining("ann"))?;
    let mut broker = Connection::to(site.bootstrap())?;
    let topic = MetadataRequestTopic::default().with_name(Some(TopicName("scans".into())));
    let lookup = MetadataRequest::default().with_topics(Some(vec![topic]));
    let topic = FetchTopic::default().with_topic_id(broker.call(&lookup, 12)?.topics[0].topic_id);
    let mut fetch = ShareFetchRequest::default().with_group_id(Some(GROUP.into()));
    (fetch.member_id, fetch.max_records, fetch.max_wait_ms) = (Some("ann".into()), 1, max_wait_ms);
    fetch.topics.push(topic.with_partitions(vec![Default::default()]));
    let rows = broker.call(&fetch, 2)?.responses.into_iter().flat_map(|it| it.partitions);
    Ok(rows.flat_map(|it| it.acquired_records).map(|it| it.first_offset).next())
}

#[test]
fn a_share_member_that_outlives_a_reversal_goes_on_where_the_other_site_has_stopped() -> Result<()>
{
    let (first, second) = pair()?;
    say(&second, "mirror promote old").and_then(|_| write(&second, 10..20))?;
    let finish =
        |end| say(&second, &format!("group reset {GROUP} --share --topic scans --to {end}"));
    finish(12).and_then(|_| beat(&first, &joining("ann")))?;

    say(&first, &reversal_from(&second)).and_then(|_| catch_up(&first))?;

    assert_eq!(first_job(&first, 500)?, None);
    finish(17).and_then(|_| say(&first, "mirror promote old"))?;
    assert_eq!(first_job(&first, 30_000)?, Some(17));
    first.finish().and(second.finish())
}

#[test]
fn a_replaced_topic_is_listed_only_to_the_command() -> Result<()> {
    let (first, second) = pair()?;
    say(&second, "mirror promote old")?;

    say(&first, &reversal_from(&second)).and_then(|_| catch_up(&first))?;

    let listing = feed(hawser_stock::kcat()?.args(["-L", "-b", first.bootstrap()]), "")?;
    assert!(listing.contains("scans") && !listing.contains("__replaced"), "{listing}");
    assert!(say(&first, "topic list")?.contains("__replaced.scans"));
    first.finish().and(second.finish())
}
