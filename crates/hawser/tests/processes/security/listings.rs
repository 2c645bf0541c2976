//! Requests that name nothing show only what their user may see.

use anyhow::Result;
use hawser_harness::{PATIENCE, run, wait_for, wait_until};
use hawser_model::metadata::Operation::*;
use hawser_protocol::kafka::messages::*;

use super::{Locked, name, on_cluster, on_group, on_topic, on_transaction, one_broker, with};
use crate::client::Connection;

/// All that the listing requests say.
fn listings(user: &mut Connection) -> Result<String> {
    let topics = user.call(&with!(MetadataRequest { topics: None }), 12)?;
    let groups = user.call(&ListGroupsRequest::default(), 5)?;
    let transactions = user.call(&ListTransactionsRequest::default(), 1)?;
    let offsets =
        user.call(&with!(OffsetFetchRequest { group_id: name("ours"), topics: None }), 7)?;
    let described = with!(ConsumerGroupDescribeRequest { group_ids: vec![name("ours")] });
    let described = user.call(&described, 0)?;
    Ok(format!("{topics:?} {groups:?} {transactions:?} {offsets:?} {described:?}"))
}

/// Joins a group with a pattern that matches every topic. Returns how many it is given.
fn topics_given(user: &mut Connection, group: &str) -> Result<usize> {
    let request = with!(ConsumerGroupHeartbeatRequest {
        group_id: name(group),
        member_id: name("member"),
        rebalance_timeout_ms: 60_000,
        subscribed_topic_regex: Some(name("s.*")),
        topic_partitions: Some(Vec::new())
    });
    user.call(&with!(FindCoordinatorRequest { key: name(group) }), 3)?;
    wait_for("an assignment", PATIENCE, || {
        let assignment = user.call(&request, 1).unwrap().assignment?;
        Some(assignment.topic_partitions.len()).filter(|count| *count > 0)
    })
}

fn use_group_and_transaction(admin: &mut Connection, id: &str) -> Result<()> {
    use offset_commit_request::OffsetCommitRequestTopic;
    let topic = with!(OffsetCommitRequestTopic {
        name: name("secret-bills"),
        partitions: vec![Default::default()]
    });
    let commit = with!(OffsetCommitRequest { group_id: name(id), topics: vec![topic] });
    let init = with!(InitProducerIdRequest {
        transactional_id: Some(name(id)),
        transaction_timeout_ms: 1000
    });
    wait_until("both coordinators", || {
        for kind in [0, 1] {
            admin
                .call(&with!(FindCoordinatorRequest { key_type: kind, key: name(id) }), 3)
                .unwrap();
        }
        admin.call(&commit, 9).unwrap().topics[0].partitions[0].error_code == 0
            && admin.call(&init, 4).unwrap().error_code == 0
    })
}

#[test]
fn a_user_learns_no_name_that_it_has_no_right_to() -> Result<()> {
    let locked = Locked::with_truck(one_broker().set("broker.coordinator.partitions", 1))?;
    let (mut admin, mut truck) = (locked.log_in("admin")?, locked.log_in("truck")?);
    run(&mut locked.hawser("admin", "topic create secret-bills"))?;
    use_group_and_transaction(&mut admin, "ours")?;
    use_group_and_transaction(&mut admin, "secret-audit")?;
    assert_eq!(topics_given(&mut admin, "ours")?, 2);
    // Once as a topic, a group, a transaction and an offset, and twice in an assignment.
    assert_eq!(listings(&mut admin)?.matches("secret").count(), 6);

    let rights = [
        on_topic(Read, "scans"),
        on_group(Read, "ours"),
        on_transaction(Write, "ours"),
        on_group(Read, "own"),
    ];
    admin.set_acls(&rights, &[])?;
    let seen = listings(&mut truck)?;
    assert!(!seen.contains("secret") && seen.contains("scans"), "{seen}");
    assert!(seen.contains(r#"transactional_id: "ours""#), "{seen}");
    assert_eq!(topics_given(&mut truck, "own")?, 1);

    admin.set_acls(&[on_cluster(Describe)], &[])?;
    assert_eq!(truck.call(&ListGroupsRequest::default(), 5)?.groups.len(), 3);
    admin.set_acls(&[on_cluster(Describe), on_group(Read, "own"), on_topic(Read, "scans")], &[])?;
    let listed = run(&mut locked.hawser("truck", "group list"))?;
    assert!(listed.contains("own") && !listed.contains("secret"), "{listed}");
    locked.finish()
}
