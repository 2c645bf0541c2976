//! An attacker's bytes, over real sockets, while an honest producer carries on beside them.

use anyhow::Result;
use bytes::{BufMut, BytesMut};
use hawser_clients::*;
use hawser_model::Timestamp;
use hawser_protocol::batch::{Allowance, Builder, Compression};
use hawser_protocol::kafka::{ErrorCode, client};

use crate::requests::{batch, fetch, produce, produce_bytes, spoiled_batches};

fn framed(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

/// A request's header, with no client id, and then `body`.
fn request(key: i16, version: i16, body: &[u8]) -> Vec<u8> {
    framed(&[&key.to_be_bytes()[..], &version.to_be_bytes(), b"\0\0\0\x01\xff\xff", body].concat())
}

fn unreadable_frames() -> Result<Vec<(&'static str, Vec<u8>)>> {
    let mut good = BytesMut::new();
    client::encode_request(&produce("target", &batch(3).finish()), 7, 1, &mut good)?;
    Ok(vec![
        ("HTTP", b"GET / HTTP/1.1\r\n\r\n".to_vec()),
        ("a negative length", b"\xff\xff\xff\xf0\0\0".to_vec()),
        ("a length of 2 GB", b"\x7f\xff\xff\xff\0\0".to_vec()),
        ("an empty frame", framed(b"")),
        ("an unknown key", request(9999, 0, b"")),
        ("an unknown version", request(3, 99, b"")),
        ("a count of two billion", request(3, 1, b"\x7f\xff\xff\xff")),
        ("a string longer than its frame", request(3, 1, b"\0\0\0\x01\x7f\xffscans")),
        ("a Produce cut short", framed(&good[4..good.len() - 9])),
    ])
}

#[test]
fn bad_input_is_refused_stores_nothing_and_harms_nobody() -> Result<()> {
    let cluster = Subject::hawser(3)?;
    let admin = cluster.admin();
    admin.create_topic("scans", 6)?;
    admin.create_topic("target", 1)?;
    let mut fleet = Fleet::start(Client::Kcat, &cluster, "scans")?;
    let victim = admin.leader("target", 0)?;

    // Together these claim 20 GB, and then say no more.
    let mut stalled = Vec::new();
    for _ in 0..200 {
        let mut claim = Vec::new();
        claim.put_u32(100 << 20);
        claim.put_bytes(0, 100);
        stalled.push(admin.connect(victim)?);
        stalled.last_mut().unwrap().send_bytes(&claim)?;
    }

    for (what, bytes) in unreadable_frames()? {
        let mut attacker = admin.connect(victim)?;
        attacker.send_bytes(&bytes)?;
        assert_eq!(attacker.receive()?, None, "{what} was answered");
    }

    let mut attacker = admin.connect(victim)?;
    for (what, bytes) in spoiled_batches() {
        let response = attacker.call(9, &produce_bytes("target", bytes))?;
        assert_ne!(response.responses[0].partition_responses[0].error_code, 0, "{what}");
    }
    let zeros = vec![0; 2 * Allowance::BATCH_BYTES];
    for codec in &Compression::ALL[1..] {
        let bomb = Builder::new().compression(*codec).record(Timestamp::new(0), None, Some(&zeros));
        let response = attacker.call(9, &produce("target", &bomb.finish()))?;
        let code = response.responses[0].partition_responses[0].error_code;
        assert_eq!(code, ErrorCode::MessageTooLarge.code(), "{codec:?}");
    }

    fleet.wait_for_progress()?;
    fleet.finish(&cluster)?;
    assert_eq!(admin.end_offsets("target")?, [0]);
    let peak = cluster.peak_memory_bytes(victim)?;
    assert!(peak < zeros.len(), "the broker grew to {peak} bytes");
    cluster.finish()
}

/// Java's consumer does this when it has lost every broker and bootstrapped again.
#[test]
fn a_fetch_session_that_switches_from_names_to_ids_is_told_to_start_again() -> Result<()> {
    let cluster = Subject::start(1)?;
    cluster.admin().create_topic("scans", 1)?;
    let mut connection = cluster.admin().connect(1)?;
    let opened = connection.call(12, &fetch("scans", 0).with_session_epoch(0))?;
    let by_id = fetch("scans", 0).with_session_id(opened.session_id).with_session_epoch(1);
    assert_eq!(connection.call(13, &by_id)?.error_code, ErrorCode::FetchSessionTopicIdError.code());
    cluster.finish()
}

#[test]
fn a_fetch_that_asks_for_no_bytes_is_not_kept_waiting_in_an_idle_session() -> Result<()> {
    let cluster = Subject::start(1)?;
    cluster.admin().create_topic("scans", 1)?;
    let mut connection = cluster.admin().connect(1)?;
    let opened = connection.call(12, &fetch("scans", 0).with_session_epoch(0))?;
    let idle = fetch("scans", 0).with_topics(Vec::new()).with_session_id(opened.session_id);
    // A fetch that waits is answered after a minute.
    connection.set_patience(std::time::Duration::from_secs(50))?;
    let waiting = idle.clone().with_session_epoch(1).with_min_bytes(1).with_max_wait_ms(10);
    assert_eq!(connection.call(12, &waiting)?.error_code, 0);
    let eager = idle.with_session_epoch(2).with_min_bytes(0).with_max_wait_ms(i32::MAX);
    assert_eq!(connection.call(12, &eager)?.error_code, 0);
    cluster.finish()
}
