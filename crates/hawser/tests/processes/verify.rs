//! `hawser verify` comes to a conclusion although records are deleted while it reads.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::thread;

use anyhow::Result;
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::{ApiKey, DeleteRecordsRequest, TopicName};

use crate::client::{Connection, TOPIC};
use crate::one_broker;
use crate::shell::{command, feed, numbers, say};

const DELETED_RECORDS: i64 = 8;

/// Passes a connection on to the broker. Before each of the first fetches it deletes the oldest record.
fn relay(mut client: TcpStream, broker: &str, deleted: &AtomicI64) -> Result<()> {
    let mut upstream = TcpStream::connect(broker)?;
    let (mut from, mut to) = (upstream.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut from, &mut to));
    loop {
        let mut length = [0; 4];
        client.read_exact(&mut length)?;
        let mut frame = vec![0; u32::from_be_bytes(length) as usize];
        client.read_exact(&mut frame)?;
        let is_fetch = frame.starts_with(&(ApiKey::Fetch as i16).to_be_bytes());
        if is_fetch && deleted.load(Ordering::SeqCst) < DELETED_RECORDS {
            let before = deleted.fetch_add(1, Ordering::SeqCst) + 1;
            let topic = DeleteRecordsTopic::default()
                .with_name(TopicName(TOPIC.into()))
                .with_partitions(vec![DeleteRecordsPartition::default().with_offset(before)]);
            let request = DeleteRecordsRequest::default().with_topics(vec![topic]);
            Connection::to(broker)?.call(&request.with_timeout_ms(60_000), 1)?;
        }
        upstream.write_all(&[&length[..], &frame].concat())?;
    }
}

#[test]
fn verify_goes_on_from_the_new_start_if_records_are_deleted_before_it_reads_them() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let cluster =
        one_broker().set("advertise.kafka", listener.local_addr()?.to_string()).start()?;
    let (broker, deleted) = (cluster.bootstrap().to_owned(), Arc::new(AtomicI64::new(0)));
    let counted = Arc::clone(&deleted);
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (broker, deleted) = (broker.clone(), Arc::clone(&counted));
            thread::spawn(move || relay(client, &broker, &deleted));
        }
    });
    say(&cluster, "topic create scans")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..20))?;

    let report = say(&cluster, "verify scans")?;

    assert!(report.contains("All agree") && !report.contains(" 0 B"), "{report}");
    assert_eq!(deleted.load(Ordering::SeqCst), DELETED_RECORDS);
    cluster.finish()
}
