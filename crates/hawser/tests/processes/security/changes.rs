//! Users and ACLs as they change, and as nodes die.

use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use hawser_harness::{Cluster, run, wait_until};
use hawser_model::metadata::Operation::*;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, FetchRequest, MetadataRequest, ProduceRequest,
};

use super::{Locked, http, name, on_topic, one_broker, password, scan, with};
use crate::client::Connection;
use crate::complaint_of;
use crate::shell::feed;

/// TOPIC_AUTHORIZATION_FAILED.
const DENIED: i16 = 29;

fn write(user: &mut Connection) -> Result<i16> {
    Ok(user.call(&scan(), 9)?.responses[0].partition_responses[0].error_code)
}

#[test]
fn an_open_connection_loses_a_right_at_once_and_ends_with_its_user() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut admin, mut truck) = (locked.log_in("admin")?, locked.log_in("truck")?);
    assert_eq!(write(&mut truck)?, DENIED);
    admin.set_acls(&[on_topic(Write, "scans"), on_topic(Read, "scans")], &[])?;
    wait_until("a write", || write(&mut truck).unwrap() == 0)?;

    let partition = with!(FetchPartition { fetch_offset: 1, partition_max_bytes: 1000 });
    let topic = with!(FetchTopic { topic: name("scans"), partitions: vec![partition] });
    let session = truck.call(&with!(FetchRequest { session_epoch: 0, topics: vec![topic] }), 12)?;
    assert_eq!(session.responses[0].partitions[0].high_watermark, 1, "a refused write is not kept");

    admin.set_acls(&[], &[])?;
    assert_eq!((write(&mut truck)?, write(&mut admin)?), (DENIED, 0));
    let news = truck
        .call(&with!(FetchRequest { session_id: session.session_id, session_epoch: 1 }), 12)?;
    assert_eq!(news.responses[0].partitions[0].error_code, DENIED);

    admin.delete_user("truck")?;
    assert!(locked.log_in("truck").is_err());
    admin.add_user("truck")?;
    assert!(write(&mut truck).is_err(), "a new user of the same name inherits no connection");
    assert!(admin.add_user("admin").is_err(), "its password is the file's");
    let record = r#""admin" asks to remove the Sha512 password of "truck""#;
    wait_until("the log to say who did it", || locked.cluster.node(1).log_text().contains(record))?;
    locked.finish()
}

#[test]
fn a_changed_password_ends_the_connections_that_used_the_old_one() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut admin, mut thief) = (locked.log_in("admin")?, locked.log_in("truck")?);
    admin.set_acls(&[on_topic(Write, "scans")], &[])?;
    wait_until("a write", || write(&mut thief).unwrap() == 0)?;

    admin.set_password("truck", "hush-new")?;

    assert!(write(&mut thief).is_err());
    locked.finish()
}

#[test]
fn setting_the_same_password_again_ends_no_login() {
    let locked = Locked::with_truck(one_broker()).unwrap();
    let set = || feed(&mut locked.hawser("admin", "user set truck"), password("truck")).unwrap();
    set();
    let mut truck = locked.log_in("truck").unwrap();
    assert_eq!(write(&mut truck).unwrap(), DENIED);

    set();

    write(&mut truck).expect("the login has ended");
}

#[test]
fn a_fetch_that_waits_is_answered_under_the_rights_that_are_left() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut admin, mut truck) = (locked.log_in("admin")?, locked.log_in("truck")?);
    admin.set_acls(&[on_topic(Read, "scans")], &[])?;
    wait_until("a write", || write(&mut admin).unwrap() == 0)?;
    let partition = with!(FetchPartition { fetch_offset: 1, partition_max_bytes: 1000 });
    let topics = vec![with!(FetchTopic { topic: name("scans"), partitions: vec![partition] })];
    truck.send(&with!(FetchRequest { max_wait_ms: 60_000, min_bytes: 1, topics: topics }), 12)?;
    let basic = http::login("admin", &password("admin"));
    wait_until("the fetch to wait", || {
        let metrics = http::answer(locked.cluster.node(1), "GET /metrics", &[&basic]);
        let is_one_fetch = |line: &str| line.ends_with("\"fetch\"} 1");
        metrics
            .lines()
            .any(|line| line.starts_with("hawser_requests_waiting") && is_one_fetch(line))
    })?;

    admin.set_acls(&[], &[])?;
    assert_eq!(write(&mut admin)?, 0);

    assert_eq!(truck.receive::<FetchRequest>(12)?.responses[0].partitions[0].error_code, DENIED);
    locked.finish()
}

#[test]
fn a_broker_that_hears_no_other_node_stops_serving_users_who_may_have_been_shut_out() -> Result<()>
{
    let locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    let mut admin = locked.log_in("admin")?;
    let list = with!(MetadataRequest { topics: None });
    let is_served = || match locked.log_in("truck") {
        Ok(mut truck) => truck.call(&list, 12).is_ok(),
        Err(why) => {
            assert!(why.is::<std::io::Error>(), "the right password was refused: {why}");
            false
        }
    };
    let mut from_before = locked.log_in("truck")?;
    assert!(is_served());

    [1001, 2, 3].into_iter().try_for_each(|id| locked.cluster.pause(id))?;
    wait_until("the truck to be turned away", || !is_served())?;
    assert!(from_before.call(&list, 12).is_err());
    admin.call(&ApiVersionsRequest::default(), 0)?;

    // Now most brokers agree that the controller is down, so nothing can have changed.
    locked.cluster.resume(2)?;
    wait_until("the truck to be served again", is_served)?;
    [1001, 3].into_iter().try_for_each(|id| locked.cluster.resume(id))?;
    locked.finish()
}

#[test]
fn a_paused_broker_serves_nobody_who_was_shut_out_meanwhile() -> Result<()> {
    let locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    let list = with!(MetadataRequest { topics: None });
    let mut truck = locked.log_in_at(3, "truck")?;
    truck.call(&list, 12)?;

    locked.cluster.pause(3)?;
    locked.log_in_at(1, "admin")?.delete_user("truck")?;
    locked.cluster.pause(1001)?;
    locked.cluster.resume(3)?;

    assert!(truck.call(&list, 12).is_err());
    locked.cluster.resume(1001)?;
    locked.finish()
}

#[test]
fn a_paused_broker_denies_no_write_that_was_allowed_meanwhile() -> Result<()> {
    let locked = Locked::with_truck(Cluster::builder().controllers(1))?;
    let mut truck = locked.log_in_at(3, "truck")?;
    assert_eq!(write(&mut truck)?, DENIED);

    locked.cluster.pause(3)?;
    locked.log_in_at(1, "admin")?.set_acls(&[on_topic(Write, "scans")], &[])?;
    truck.send(&scan(), 9)?;
    locked.cluster.resume(3)?;

    // If the lease is not renewed in time, the connection closes, and clients retry.
    if let Ok(answer) = truck.receive::<ProduceRequest>(9) {
        assert_ne!(answer.responses[0].partition_responses[0].error_code, DENIED);
    }
    locked.finish()
}

#[test]
fn a_broker_that_was_away_and_a_cluster_that_was_killed_let_in_nobody_who_was_shut_out()
-> Result<()> {
    let mut locked =
        Locked::with_truck(Cluster::builder().set("controller.snapshot_bytes", "1 KiB"))?;
    let mut admin = locked.log_in("admin")?;
    admin.add_user("van")?;
    admin.set_acls(&[on_topic(All, "*")], &[])?;
    let topics_seen = |locked: &Locked, broker| {
        let mut truck = locked.log_in_at(broker, "truck")?;
        anyhow::Ok(truck.call(&with!(MetadataRequest { topics: None }), 12)?.topics.len())
    };
    run(&mut locked.hawser("admin", "topic create bills"))?;
    wait_until("broker 3 to learn of it", || {
        topics_seen(&locked, 3).is_ok_and(|count| count == 2)
    })?;

    locked.cluster.kill(3)?;
    admin.delete_user("van")?;
    admin.set_acls(&[on_topic(Write, "scans")], &[])?;
    let ids: Vec<_> = locked.cluster.nodes().iter().map(|node| node.id).collect();
    ids.iter().filter(|id| **id != 3).try_for_each(|id| locked.cluster.kill(*id))?;
    locked.cluster.up()?;

    let store = locked.cluster.node(1001).disks[0].join("metadata.log");
    assert_eq!(store.metadata()?.mode() & 0o077, 0, "the hashes are for the node's own user");
    for broker in 1..=3 {
        assert!(locked.log_in_at(broker, "van").is_err());
        assert_eq!(topics_seen(&locked, broker)?, 1);
    }
    locked.finish()
}

#[test]
fn the_command_line_logs_in_and_says_what_is_missing() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    for mechanism in ["SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"] {
        let list = || locked.hawser("admin", &format!("topic list --sasl {mechanism}"));
        assert!(run(&mut list())?.contains("scans"));
        assert!(
            complaint_of(list().env("HAWSER_PASSWORD", "hush-guess")).contains("wrong user name")
        );
    }
    assert!(
        complaint_of(locked.hawser("admin", "topic list").env_remove("HAWSER_USER"))
            .contains("--user")
    );
    assert!(complaint_of(&mut locked.hawser("truck", "consume scans")).contains("no right"));
    assert!(
        complaint_of(&mut locked.hawser("truck", "topic create bills")).contains("right to Create")
    );

    locked.log_in("admin")?.set_acls(&[on_topic(Create, "bills")], &[])?;
    run(&mut locked.hawser("truck", "topic create bills"))?;
    assert!(complaint_of(&mut locked.hawser("truck", "topic delete bills")).contains("right to"));
    locked.finish()
}
