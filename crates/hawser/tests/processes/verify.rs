//! `hawser verify` comes to a conclusion although records are deleted while it reads.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Result;
use hawser_harness::{run, wait_until};
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::{ApiKey, DeleteRecordsRequest, TopicName};

use crate::client::{Connection, TOPIC};
use crate::shell::{command, feed, numbers, say};
use crate::{hawser, one_broker};

const DELETED_RECORDS: i64 = 8;

/// Called with a fetch's connection and the broker's own address. Says whether to pass the fetch on.
type BeforeFetch = dyn Fn(&mut TcpStream, &str) -> Result<bool> + Send + Sync;

/// Passes a connection on to the broker.
fn relay(mut client: TcpStream, broker: &str, before_fetch: &BeforeFetch) -> Result<()> {
    let mut upstream = TcpStream::connect(broker)?;
    let (mut from, mut to) = (upstream.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut from, &mut to));
    loop {
        let mut length = [0; 4];
        client.read_exact(&mut length)?;
        let mut frame = vec![0; u32::from_be_bytes(length) as usize];
        client.read_exact(&mut frame)?;
        let is_fetch = frame.starts_with(&(ApiKey::Fetch as i16).to_be_bytes());
        if is_fetch && !before_fetch(&mut client, broker)? {
            return Ok(client.shutdown(Shutdown::Both)?);
        }
        upstream.write_all(&[&length[..], &frame].concat())?;
    }
}

/// Has `hawser verify` read 20 records through a relay, and returns its report.
fn verify_with(
    before_fetch: impl Fn(&mut TcpStream, &str) -> Result<bool> + Send + Sync + 'static,
) -> Result<String> {
    verify_topics(&[TOPIC], before_fetch)
}

fn verify_topics(
    topics: &[&str],
    before_fetch: impl Fn(&mut TcpStream, &str) -> Result<bool> + Send + Sync + 'static,
) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let cluster =
        one_broker().set("advertise.kafka", listener.local_addr()?.to_string()).start()?;
    let (broker, before_fetch) = (cluster.bootstrap().to_owned(), Arc::new(before_fetch));
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (broker, before_fetch) = (broker.clone(), Arc::clone(&before_fetch));
            thread::spawn(move || relay(client, &broker, &*before_fetch));
        }
    });
    for topic in topics {
        say(&cluster, &format!("topic create {topic}"))?;
        feed(&mut command(&cluster, &format!("produce {topic}")), numbers(0..20))?;
    }
    let report = say(&cluster, &format!("verify {}", topics.join(" ")));
    cluster.finish().and(report)
}

fn delete_before(broker: &str, offset: i64) -> Result<()> {
    let topic = DeleteRecordsTopic::default()
        .with_name(TopicName(TOPIC.into()))
        .with_partitions(vec![DeleteRecordsPartition::default().with_offset(offset)]);
    let request = DeleteRecordsRequest::default().with_topics(vec![topic]);
    Connection::to(broker)?.call(&request.with_timeout_ms(60_000), 1)?;
    Ok(())
}

#[track_caller]
fn assert_records_were_compared(report: &str) {
    assert!(report.contains("All agree") && !report.contains(" 0 B"), "{report}");
}

#[test]
fn verify_goes_on_from_the_new_start_if_records_are_deleted_before_it_reads_them() -> Result<()> {
    static DELETED: AtomicI64 = AtomicI64::new(0);

    let report = verify_with(|_, broker| {
        if DELETED.load(Ordering::SeqCst) < DELETED_RECORDS {
            delete_before(broker, DELETED.fetch_add(1, Ordering::SeqCst) + 1)?;
        }
        Ok(true)
    })?;

    assert_records_were_compared(&report);
    assert_eq!(DELETED.load(Ordering::SeqCst), DELETED_RECORDS);
    Ok(())
}

#[test]
fn verify_compares_the_newer_records_if_all_that_it_meant_to_read_are_deleted() -> Result<()> {
    static IS_FIRST: AtomicBool = AtomicBool::new(true);

    let report = verify_with(|_, broker| {
        if IS_FIRST.swap(false, Ordering::SeqCst) {
            let mut produce = hawser();
            feed(produce.args(["produce", TOPIC]).env("HAWSER_BOOTSTRAP", broker), numbers(0..5))?;
            delete_before(broker, 20)?;
        }
        Ok(true)
    })?;

    assert_records_were_compared(&report);
    Ok(())
}

#[test]
fn verify_asks_nothing_more_on_a_connection_that_still_owes_an_answer() -> Result<()> {
    static IS_FIRST: AtomicBool = AtomicBool::new(true);
    let (sender, has_asked_again) = mpsc::channel();

    let report = verify_with(move |client, broker| {
        let is_first = IS_FIRST.swap(false, Ordering::SeqCst);
        if is_first {
            delete_before(broker, 1)?;
            sender.send(client.read_exact(&mut [0]).is_ok())?;
        }
        Ok(!is_first)
    })?;

    assert!(!has_asked_again.recv()?, "a late answer would pass for that of the next request");
    assert_records_were_compared(&report);
    Ok(())
}

#[test]
fn verify_compares_other_partitions_while_one_waits_for_its_broker() -> Result<()> {
    static FETCHES: AtomicI64 = AtomicI64::new(0);

    let report = verify_topics(&["a", "b", "c", "d", "e", "f", "g", "h"], |_, _| {
        FETCHES.fetch_add(1, Ordering::SeqCst);
        wait_until("a fetch of each topic", || FETCHES.load(Ordering::SeqCst) >= 8).map(|()| true)
    })?;

    assert_records_were_compared(&report);
    assert_eq!(FETCHES.load(Ordering::SeqCst), 8, "some fetches were given up");
    Ok(())
}

#[test]
fn verify_does_not_take_a_namesake_for_the_topic_that_it_began_with() {
    static IS_FIRST: AtomicBool = AtomicBool::new(true);

    let outcome = verify_with(|_, broker| {
        if IS_FIRST.swap(false, Ordering::SeqCst) {
            for verb in ["delete", "create"] {
                run(hawser().args(["topic", verb, TOPIC, "-b", broker]))?;
            }
            feed(hawser().args(["produce", TOPIC, "-b", broker]), numbers(0..30))?;
        }
        Ok(true)
    });

    assert!(format!("{outcome:?}").contains("deleted and created again"), "{outcome:?}");
}
