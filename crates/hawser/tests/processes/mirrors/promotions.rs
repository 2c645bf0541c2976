//! What a promotion says is missing.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use hawser_model::{Offset, Timestamp};
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::{EndTxnRequest, MetadataRequest, ProduceRequest};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::admin::{CutOver, Judged, MirrorChange, Request};

use super::troubles::expect_trouble;
use super::{catch_up, pair, write};
use crate::client::{self, Connection};
use crate::one_broker;
use crate::shell::{command, feed, numbers, say};

/// Sends what a promotion would, if it had looked at the mirror now. Returns the controller's answer.
fn prepare_promotion(copy: &Cluster) -> Result<impl Fn() -> Result<String>> {
    let request = MetadataRequest::default().with_topics(None);
    let mut topics = Connection::to(copy.bootstrap())?.call(&request, 12)?.topics;
    topics.retain(|it| !it.is_internal);
    let halts = topics.iter().map(|it| (it.topic_id.into(), 0)).collect();
    let forks = topics.iter().filter_map(|it| {
        Some((it.name.as_ref()?.to_string(), vec![Offset::new(10); it.partitions.len()]))
    });
    let (forks, judged) = (forks.collect(), Some(Judged { is_running: true, halts }));
    let change = MirrorChange::Promote(CutOver { forks, judged, ..CutOver::default() });
    let request = serde_json::to_value(Request::Mirror("old".to_owned(), change))?;
    Ok(move || Ok(copy.node(1).post("/admin", &request)?.to_string()))
}

#[test]
fn the_controller_refuses_a_promotion_whose_mirror_has_changed_since_it_looked() -> Result<()> {
    let (source, copy) = pair()?;
    for (site, words) in [
        (&source, "topic create bills --partitions 1"),
        (&source, "topic grow bills --partitions 2"),
        (&copy, "topic delete bills"),
        (&copy, "mirror pause old"),
    ] {
        let promote = prepare_promotion(&copy)?;
        say(site, words).and_then(|_| catch_up(&copy))?;
        assert!(promote()?.contains("has changed since"), "{words}");
    }
    let promote = prepare_promotion(&copy)?;
    write(&source, 10..20).and_then(|()| super::delete_before(&source, 15))?;
    say(&copy, "mirror resume old")
        .and_then(|_| super::expect_status(&copy, "scans-0: stopped"))?;
    assert!(promote()?.contains("has changed since") && write(&copy, 0..1).is_err());
    drop(promote);
    copy.finish().and(source.finish())
}

#[test]
fn a_promotion_fails_for_as_long_as_its_last_look_at_the_source_does() -> Result<()> {
    let (mut source, copy) = pair()?;
    prepare_promotion(&copy)?()?;
    write(&source, 10..15).and_then(|()| source.kill(1))?;
    let promote = || {
        let output = command(&copy, "mirror promote old").output()?;
        assert_eq!(output.status.code(), Some(1));
        anyhow::Ok(String::from_utf8(output.stdout)?)
    };

    let said = promote()?;
    assert!(said.contains("run this again") && said.contains("by partition: 10"), "{said}");

    source.restart(1).and_then(|()| say(&source, "status --wait 60s"))?;
    assert!(promote()?.contains("scans: the source's offsets 10 to 15 of partition 0"));
    copy.finish().and(source.finish())
}

#[test]
fn a_forced_promotion_names_the_offsets_that_a_live_source_has_and_does_so_again() -> Result<()> {
    let (source, copy) = pair()?;
    client::leave_a_transaction_open(source.bootstrap(), "undecided")?;
    catch_up(&copy).and_then(|()| say(&copy, "mirror pause old"))?;
    write(&source, 11..15)?;

    let said = say(&copy, "mirror promote old --force")?;

    assert!(said.contains("scans: the source's offsets 11 to 15 of partition 0"), "{said}");
    for words in ["mirror promote old --force", "mirror status old"] {
        let said = say(&copy, words)?;
        assert!(said.contains("11 to 15") && said.contains("from offset 10 on"), "{said}");
    }
    assert!(say(&copy, "mirror promote old").is_err());
    copy.finish().and(source.finish())
}

#[test]
fn topics_that_are_not_copied_degrade_the_status_and_are_named_once_the_source_is_lost()
-> Result<()> {
    let (source, copy) = pair()?;
    say(&copy, "topic create orders --partitions 1")?;
    for words in ["topic create orders", "topic delete scans", "topic create scans"] {
        say(&source, words)?;
    }
    expect_trouble(&copy, "2 of its topics are not being copied")?;

    source.kill(1)?;
    expect_trouble(&copy, "it has trouble reaching the source")?;
    say(&copy, "status --wait 60s")?;

    let said = say(&copy, "mirror promote old --force")?;
    for words in ["scans, perhaps as a whole: stopped", "orders, perhaps as a whole: not copied"] {
        assert!(said.contains(words), "{said}");
    }
    say(&copy, "status")?;
    copy.finish()
}

#[test]
fn a_later_mirror_of_the_same_name_does_not_miss_the_earlier_ones_topics() -> Result<()> {
    let (source, copy) = pair()?;
    say(&copy, "mirror promote old").and_then(|_| say(&copy, "mirror delete old"))?;
    say(&source, "topic create bills")?;
    say(&copy, &format!("mirror create old --topics bills --from {}", source.bootstrap()))?;

    assert!(!say(&copy, "mirror promote old")?.contains("scans"));
    copy.finish().and(source.finish())
}

#[test]
fn a_halted_partition_degrades_the_status() -> Result<()> {
    let (source, copy) = pair()?;
    say(&copy, "mirror pause old").and_then(|_| write(&source, 10..20))?;
    assert_eq!(super::delete_before(&source, 15)?, None);

    say(&copy, "mirror resume old")?;

    expect_trouble(&copy, "1 of its partitions have halted")?;
    copy.finish().and(source.finish())
}

#[test]
fn a_broker_that_has_missed_the_promotion_gives_no_fatal_refusal_once_it_is_announced() -> Result<()>
{
    let (source, copy) = (one_broker().start()?, Cluster::builder().controllers(1).start()?);
    say(&source, "topic create scans --partitions 1")?;
    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    catch_up(&copy)?;
    let address = |id| copy.node(id).kafka.as_deref().unwrap();
    let mut stale = Connection::to(address(3))?;
    copy.pause(3)?;
    wait_until("its fencing", || stale_is_unlisted(address(1)).unwrap_or(false))?;

    let began = std::time::Instant::now();
    copy.hawser(&["mirror", "promote", "old", "--force", "-b", address(1)])?;
    assert!(began.elapsed() > hawser_protocol::peer::control::LEASE, "its lease may still last");
    [1001, 1, 2].into_iter().try_for_each(|id| copy.pause(id))?;
    let batch = Builder::new().record(Timestamp::new(1), None, None).finish();
    stale.send(&produce_request("scans", [(0, &batch)]), 9)?;
    copy.resume(3)?;

    let code = stale
        .receive::<ProduceRequest>(9)
        .map(|it| it.responses[0].partition_responses[0].error_code);
    assert_ne!(code.ok(), Some(ErrorCode::PolicyViolation.code()));
    [1001, 1, 2].into_iter().try_for_each(|id| copy.resume(id))?;
    copy.finish().and(source.finish())
}

fn stale_is_unlisted(address: &str) -> Result<bool> {
    Ok(Connection::to(address)?.call(&MetadataRequest::default(), 9)?.brokers.len() == 2)
}

#[test]
fn a_forced_promotion_shows_all_of_a_transaction_or_none() {
    let (source, copy) = pair().unwrap();
    say(&source, "topic grow scans --partitions 2").and_then(|_| catch_up(&copy)).unwrap();
    // That halts the first partition.
    say(&copy, "mirror pause old").unwrap();
    feed(&mut command(&source, "produce scans --partition 0"), numbers(10..20)).unwrap();
    assert_eq!(super::delete_before(&source, 15).unwrap(), None);
    let mut kcat = hawser_stock::kcat().unwrap();
    kcat.args(["-P", "-b", source.bootstrap(), "-t", "scans", "-K=", "-Xtransactional.id=billing"]);
    feed(&mut kcat, String::from_iter((0..20).map(|key| format!("{key}=bill\n")))).unwrap();
    say(&copy, "mirror resume old").unwrap();
    let bills = || super::values(&copy).map_or(0, |it| it.matches("bill").count());
    wait_until("the other partition", || bills() > 0).unwrap();

    let said = say(&copy, "mirror promote old --force").unwrap();

    assert!(said.contains("In doubt: 1 transaction"), "{said}");
    let read = || say(&copy, "consume scans --partition 1 --count 1").unwrap();
    assert!(say(&copy, "transaction list").unwrap().contains("scans-1"));
    say(&copy, "transaction abort --restored").unwrap();
    feed(&mut command(&copy, "produce scans --partition 1"), numbers(20..21)).unwrap();
    assert_eq!((read(), bills()), (numbers(20..21), 0));
    let reverse = format!("mirror reverse back --from {} --plan", copy.bootstrap());
    let plan = crate::shell::ask(&source, &reverse).unwrap();
    let mut lost = plan["lost"].as_array().unwrap().iter();
    assert!(lost.any(|it| it["partition"] == 1 && it["from"] == 0), "{plan}");
}

#[test]
fn a_forced_promotion_has_nothing_in_doubt_that_a_status_has_found_to_be_copied() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "topic grow scans --partitions 2")?;
    let mut kcat = hawser_stock::kcat()?;
    kcat.args(["-P", "-b", source.bootstrap(), "-t", "scans", "-K=", "-Xtransactional.id=billing"]);
    feed(&mut kcat, String::from_iter((0..20).map(|key| format!("{key}=bill\n"))))?;
    wait_until("the markers", || {
        super::values(&source).is_ok_and(|it| it.matches("bill").count() == 20)
    })?;
    catch_up(&copy)?;
    source.kill(1)?;

    let said = say(&copy, "mirror promote old --force")?;

    assert!(!said.contains("In doubt"), "{said}");
    assert_eq!(super::values(&copy)?.matches("bill").count(), 20);
    copy.finish()
}

#[test]
fn an_operators_request_may_name_200_000_partitions() -> Result<()> {
    let cluster = one_broker().start()?;
    let loss = |index| {
        let offsets = serde_json::json!({ "start": 1_u64 << 40, "end": 1_u64 << 41 });
        serde_json::json!({ "topic": [u64::MAX, 1], "partition": index, "offsets": offsets })
    };
    let show =
        serde_json::json!({ "topics": [], "losses": Vec::from_iter((0..200_000).map(loss)) });
    let request = serde_json::json!({ "Mirror": ["old", { "Show": show }] });

    let answer = cluster.node(1).post("/admin", &request)?;

    assert_eq!(answer.to_string(), r#"{"Each":[{"Ok":null}]}"#);
    cluster.finish()
}

#[test]
fn an_idle_copy_that_has_lost_a_record_is_not_promoted() -> Result<()> {
    let (source, mut copy) = pair()?;
    feed(&mut command(&source, "produce scans"), "doomed\n").and_then(|_| write(&source, 0..1))?;
    // After a restart it has no batch in memory.
    catch_up(&copy).and_then(|()| copy.down()).and_then(|()| copy.up())?;
    catch_up(&copy)?;
    copy.node(1).disks.iter().try_for_each(|disk| crate::command_line::spoil(disk, b"doomed"))?;
    let mut reader = command(&copy, "consume scans --from 10").spawn()?;
    let found = wait_until("the gap", || say(&copy, "status").is_err());
    reader.kill().and_then(|()| reader.wait())?;
    found?;

    let refusal = crate::complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));

    assert!(refusal.contains("scans-0: its leader here lacks records"), "{refusal}");
    crate::shell::elect_unclean(|it| say(&copy, it), "scans 0")?;
    super::expect_status(&copy, "an unclean election in this cluster")?;
    copy.finish().and(source.finish())
}

#[test]
#[should_panic(expected = "open bug: deleted-source-topic-keeps-a-stale-cut")]
fn no_transaction_is_in_doubt_only_in_a_topic_that_the_source_has_deleted() {
    promote_after_a_deletion_at_the_source().unwrap();
}

fn promote_after_a_deletion_at_the_source() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "topic create bills --partitions 1")?;
    let (mut broker, id) = (Connection::to(source.bootstrap())?, StrBytes::from("billing"));
    let producer = client::open_a_transaction(&mut broker, &id, "debit")?;
    client::write_in_a_transaction(&mut broker, (id.clone(), producer), "bills", "credit")?;
    let commit = EndTxnRequest::default().with_transactional_id(id.into()).with_committed(true);
    assert_eq!(broker.call(&commit.with_producer_id(producer.to_wire().into()), 5)?.error_code, 0);
    let bills = || say(&copy, "consume bills --until end");
    wait_until("the credit", || bills().is_ok_and(|it| it == "credit\n"))?;
    say(&source, "topic delete bills")?;
    // Each look at the source is a round, and these take the other topic's cut past the transaction.
    (0..5).try_for_each(|_| super::expect_status(&copy, "bills"))?;
    source.kill(1)?;

    let said = say(&copy, "mirror promote old --force")?;

    assert!(!said.contains("In doubt"), "open bug: deleted-source-topic-keeps-a-stale-cut: {said}");
    assert!(bills()? == "credit\n" && super::values(&copy)?.contains("debit"));
    copy.finish()
}
