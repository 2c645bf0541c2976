//! A source deletes or gives up records before they are copied.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::{
    EndTxnRequest, FetchRequest, InitProducerIdRequest, TopicName,
};

use super::{catch_up, delete_before, expect_status, mirror_of, pair, purge, values, write};
use crate::client::{self, Connection, open_a_transaction_in};
use crate::command_line::spoil;
use crate::one_broker;
use crate::shell::{command, feed, numbers, say};

#[test]
fn a_hole_with_fewer_offsets_than_there_are_open_transactions_leaves_none_open() -> Result<()> {
    const TOPICS: [&str; 2] = ["totals-repartition", "counts-repartition"];
    let (source, copy) = pair()?;
    let mut broker = Connection::to(source.bootstrap())?;
    // Each time, the other transaction's marker is the one that is deleted.
    for (topic, ids, first) in [(TOPICS[0], ["a", "b"], 0), (TOPICS[1], ["c", "d"], 1)] {
        say(&source, &format!("topic create {topic} --partitions 1 --set retention.ms=-1"))?;
        let open = |id| Ok((open_a_transaction_in(&mut broker, (id, topic), "read")?, id));
        let mut open = ids.into_iter().map(open).collect::<Result<Vec<_>>>()?;
        catch_up(&copy)?;
        say(&copy, "mirror pause old")?;

        // A new producer of each id aborts its transaction, at offsets 2 and 3.
        open.sort();
        open.rotate_left(first);
        for (_, id) in open {
            let again = InitProducerIdRequest::default()
                .with_transactional_id(Some(StrBytes::from(id).into()))
                .with_transaction_timeout_ms(60_000);
            wait_until("the abort", || broker.call(&again, 4).is_ok_and(|it| it.error_code == 0))?;
        }
        feed(&mut command(&source, &format!("produce {topic}")), numbers(4..10))?;
        assert_eq!(purge(&source, topic, 3)?, None);

        say(&copy, "mirror resume old")?;
        let status = say(&copy, "mirror status old --wait 60s")?;
        assert!(!status.contains("open transaction"), "{status}");
        assert_eq!(say(&copy, &format!("consume {topic} --from 4 --until end"))?, numbers(4..10));
    }
    copy.finish().and(source.finish())
}

#[test]
fn records_that_expired_before_they_were_copied_stop_a_partition_that_was_empty_too() -> Result<()>
{
    let source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1")?;
    let copy = mirror_of(&source)?;
    // The second time, it is empty from offset 10 on.
    for first in [0, 10] {
        say(&copy, "mirror pause old")?;
        write(&source, first..first + 10)?;
        assert_eq!(delete_before(&source, (first + 10).into())?, None);

        say(&copy, "mirror resume old")?;
        expect_status(&copy, &format!("offset {first}: the source expired the records before"))?;
        say(&copy, "topic delete scans")?;
        catch_up(&copy)?;
    }
    copy.finish().and(source.finish())
}

#[test]
fn a_copy_does_not_show_the_rest_of_a_transaction_that_its_source_hides() -> Result<()> {
    let mut source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1")?;
    write(&source, 0..2)?;
    let mut kcat = hawser_stock::kcat()?;
    kcat.args(["-P", "-b", source.bootstrap(), "-t", "scans"]);
    feed(
        kcat.args(["-Xtransactional.id=billing", "-Xbatch.num.messages=1"]),
        "first\ndoomed\nlast\n",
    )?;
    write(&source, 2..4)?;
    source.down()?;
    source.node(1).disks.iter().try_for_each(|disk| spoil(disk, b"doomed"))?;
    source.up()?;
    crate::shell::elect_unclean(|it| say(&source, it), "scans 0")?;
    assert_eq!(values(&source)?, numbers(0..4));

    let copy = mirror_of(&source)?;
    say(&copy, "mirror pause old").and_then(|_| say(&copy, "mirror resume old"))?;
    say(&copy, "mirror promote old")?;
    assert_eq!(values(&copy)?, numbers(0..4));
    copy.finish().and(source.finish())
}

/// A transaction's debit in `scans` is copied, and that copy is copied. Then the source gives up its credit.
fn tear_what_was_copied(policy: &str) -> Result<[Cluster; 3]> {
    let mut source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1").and_then(|_| write(&source, 0..2))?;
    say(&source, "topic create bills --partitions 1")?;
    let (mut broker, id) = (Connection::to(source.bootstrap())?, StrBytes::from("billing"));
    let producer = client::open_a_transaction(&mut broker, &id, "debit")?;
    client::write_in_a_transaction(&mut broker, (id.clone(), producer), "bills", "doomed")?;
    let commit = EndTxnRequest::default().with_transactional_id(id.into()).with_committed(true);
    assert_eq!(broker.call(&commit.with_producer_id(producer.to_wire().into()), 5)?.error_code, 0);
    write(&source, 2..4).and_then(|()| feed(&mut command(&source, "produce bills"), "later\n"))?;
    say(&source, &format!("topic settings scans --set cleanup.policy={policy}"))?;
    let copy = one_broker().start()?;
    say(&copy, &format!("mirror create old --from {} --topics scans", source.bootstrap()))?;
    wait_until("the debit", || values(&copy).is_ok_and(|it| it.contains("debit")))?;
    let third = mirror_of(&copy)?;

    source.down()?;
    source.node(1).disks.iter().try_for_each(|disk| spoil(disk, b"doomed"))?;
    source.up()?;
    crate::shell::elect_unclean(|it| say(&source, it), "bills 0")?;

    Ok([source, copy, third])
}

#[test]
fn nor_the_part_that_it_had_copied_before_the_loss() -> Result<()> {
    let [source, copy, third] = tear_what_was_copied("delete")?;

    for site in [&source, &copy, &third] {
        wait_until("it to be hidden", || values(site).is_ok_and(|it| it == numbers(0..4)))?;
    }
    say(&copy, "mirror promote old --force")?;
    assert_eq!(values(&copy)?, numbers(0..4));
    assert!(say(&copy, "consume scans --until end --uncommitted")?.contains("debit"));
    third.finish().and(copy.finish()).and(source.finish())
}

#[test]
fn in_a_compacted_copy_that_part_is_in_doubt_until_an_operator_ends_it() -> Result<()> {
    let [source, copy, third] = tear_what_was_copied("compact")?;

    let rows = vec![FetchPartition::default().with_partition_max_bytes(1 << 20)];
    let topic = FetchTopic::default().with_topic(TopicName("scans".into())).with_partitions(rows);
    let fetch = FetchRequest::default().with_isolation_level(1).with_topics(vec![topic]);
    let mut broker = Connection::to(copy.bootstrap())?;
    wait_until("a reader to meet it", || {
        broker.call(&fetch, 11).is_ok()
            && say(&copy, "transaction list").is_ok_and(|it| it.contains("scans"))
    })?;

    let listed = say(&copy, "transaction list")?;
    let row = listed.lines().find(|it| it.contains("scans")).and_then(|it| it.split(' ').next());
    say(&copy, &format!("transaction abort {}", row.unwrap_or_default()))?;
    wait_until("the rest", || values(&copy).is_ok_and(|it| it == numbers(0..4)))?;
    third.finish().and(copy.finish()).and(source.finish())
}

/// The source's other brokers keep it in sight, so nothing else has the copy compared.
#[test]
fn verify_compares_a_copy_with_its_source_and_finds_a_record_that_only_the_copy_has() -> Result<()>
{
    let mut source = one_broker().brokers(3).start()?;
    say(&source, "topic create scans --partitions 1 --replication-factor 1")?;
    for lines in ["first\n", "doomed\n", "last\n"] {
        feed(&mut command(&source, "produce scans"), lines)?;
    }
    let copy = mirror_of(&source)?;
    assert!(say(&copy, "verify")?.contains("the source of 1 mirrored topic"));

    let leader = client::leader(source.node(1).kafka.as_deref().unwrap())?;
    source.terminate(leader).and_then(|()| source.wait_for_exit(leader))?;
    source.node(leader).disks.iter().try_for_each(|disk| spoil(disk, b"doomed"))?;
    source.restart(leader)?;
    crate::shell::elect_unclean(|it| say(&source, it), "scans 0")?;

    let verify = || {
        let output = command(&copy, "verify scans").output()?;
        assert_eq!(output.status.code(), Some(2));
        anyhow::Ok(String::from_utf8(output.stdout)?)
    };
    assert!(verify()?.contains("the copy has records from offset 1 on"));
    say(&copy, "mirror pause old")?;
    assert!(verify()?.contains("not compared with its source"));
    copy.finish().and(source.finish())
}

#[test]
fn a_copy_needs_no_marker_of_the_transactions_before_a_gap() -> Result<()> {
    let mut source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1")?;
    client::open_a_transaction(&mut Connection::to(source.bootstrap())?, "billing", "aborted")?;
    let mut kcat = hawser_stock::kcat()?;
    kcat.args(["-P", "-b", source.bootstrap(), "-t", "scans", "-zlz4"]);
    feed(kcat.arg("-Xtransactional.id=billing"), numbers(0..500))?;
    feed(&mut command(&source, "produce scans"), "doomed\n")?;
    write(&source, 500..502)?;
    source.down()?;
    source.node(1).disks.iter().try_for_each(|disk| spoil(disk, b"doomed"))?;
    source.up()?;
    crate::shell::elect_unclean(|it| say(&source, it), "scans 0")?;

    let copy = mirror_of(&source)?;
    say(&copy, "verify").and_then(|_| say(&copy, "mirror promote old"))?;
    assert_eq!(values(&copy)?, numbers(0..502));
    assert_eq!(say(&copy, "consume scans --until end --uncommitted")?, numbers(0..502));
    copy.finish().and(source.finish())
}

#[test]
fn a_copy_with_an_open_transaction_goes_on_past_a_gap() -> Result<()> {
    let mut source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1")?;
    client::open_a_transaction(&mut Connection::to(source.bootstrap())?, "billing", "aborted")?;
    let copy = mirror_of(&source)?;
    say(&copy, "mirror pause old")?;
    let mut kcat = hawser_stock::kcat()?;
    kcat.args(["-P", "-b", source.bootstrap(), "-t", "scans"]);
    feed(kcat.arg("-Xtransactional.id=billing"), numbers(0..2))?;
    feed(&mut command(&source, "produce scans"), "doomed\n")?;
    write(&source, 2..4)?;
    source.down()?;
    source.node(1).disks.iter().try_for_each(|disk| spoil(disk, b"doomed"))?;
    source.up()?;
    crate::shell::elect_unclean(|it| say(&source, it), "scans 0")?;

    say(&copy, "mirror resume old").and_then(|_| catch_up(&copy))?;
    say(&copy, "verify").and_then(|_| say(&copy, "mirror promote old"))?;
    assert_eq!(values(&copy)?, numbers(0..4));
    copy.finish().and(source.finish())
}
