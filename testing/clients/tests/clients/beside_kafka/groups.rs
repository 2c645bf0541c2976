//! Groups of both protocols, and their offsets.

use anyhow::{Context, Result};
use bytes::Bytes;
use hawser_clients::*;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::offset_commit_request::*;
use hawser_protocol::kafka::messages::offset_delete_request::*;
use hawser_protocol::kafka::messages::sync_group_request::SyncGroupRequestAssignment;
use hawser_protocol::kafka::messages::*;

use crate::requests::offset_fetch;

fn join(group: &str, protocol: &str) -> JoinGroupRequest {
    let protocol = JoinGroupRequestProtocol::default().with_name(name(protocol));
    JoinGroupRequest::default()
        .with_group_id(name(group))
        .with_session_timeout_ms(600_000)
        .with_rebalance_timeout_ms(600_000)
        .with_protocol_type(name("trucks"))
        .with_protocols(vec![protocol.with_metadata(Bytes::from("wishes"))])
}

fn commit(topic: &str, member: &StrBytes, generation: i32, note: &str) -> OffsetCommitRequest {
    let offset = OffsetCommitRequestPartition::default().with_committed_offset(5);
    let offset = OffsetCommitRequestTopic::default()
        .with_name(name(topic))
        .with_partitions(vec![offset.with_committed_metadata(Some(name(note)))]);
    OffsetCommitRequest::default()
        .with_group_id(name("billing"))
        .with_member_id(member.clone())
        .with_generation_id_or_member_epoch(generation)
        .with_topics(vec![offset])
}

/// What an operator can ask about the group.
fn inspect(t: &mut Transcript, state: &str) {
    let groups = vec![name("billing")];
    for version in [5, 6] {
        let describe = DescribeGroupsRequest::default().with_groups(groups.clone());
        t.ask(&format!("{state}, described in version {version}"), version, &describe);
    }
    let describe = ConsumerGroupDescribeRequest::default().with_group_ids(groups.clone());
    t.ask(&format!("{state}, described as a consumer group"), 0, &describe);
    t.ask(&format!("{state}, listed"), 5, &ListGroupsRequest::default());
    let stray = OffsetDeleteRequestPartition::default().with_partition_index(7);
    let stray =
        OffsetDeleteRequestTopic::default().with_name(name("scans")).with_partitions(vec![stray]);
    let delete = OffsetDeleteRequest::default().with_group_id(name("billing"));
    t.ask(&format!("{state}, an unknown offset deleted"), 0, &delete.with_topics(vec![stray]));
    t.ask(&format!("{state}, its offsets"), 7, &offset_fetch());
    t.ask(
        &format!("{state}, deleted"),
        2,
        &DeleteGroupsRequest::default().with_groups_names(groups),
    );
}

pub fn a_classic_group(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    t.admin.group_coordinator("billing")?;
    let (nobody, stranger) = (StrBytes::new(), StrBytes::from("stranger"));
    let heartbeat = |member: &StrBytes, generation| {
        let request = HeartbeatRequest::default().with_group_id(name("billing"));
        request.with_member_id(member.clone()).with_generation_id(generation)
    };
    for (key_type, key) in [(0, "billing"), (0, ""), (9, "billing")] {
        let find = FindCoordinatorRequest::default().with_key_type(key_type);
        let question = format!("the coordinator of type {key_type} for {key:?}");
        t.ask(&question, 3, &find.clone().with_key(name(key)));
        t.ask(&format!("{question}, in a list"), 4, &find.with_coordinator_keys(vec![name(key)]));
    }
    inspect(t, "unknown");
    t.ask("unknown, a heartbeat", 4, &heartbeat(&stranger, 1));
    t.ask("unknown, a member's commit", 8, &commit("scans", &stranger, 1, ""));
    t.ask("unknown, a member's commit in version 9", 9, &commit("scans", &stranger, 1, ""));

    let good = join("billing", "range");
    t.ask("joining no group", 7, &join("", "range"));
    t.ask("joining for a moment", 7, &good.clone().with_session_timeout_ms(1));
    t.ask("joining with no protocol", 7, &good.clone().with_protocols(Vec::new()));
    t.ask("joining as a stranger", 7, &good.clone().with_member_id(stranger.clone()));
    let member = t.ask("joining without an id", 7, &good).context("no answer")?.member_id;
    t.ask("joining", 7, &good.with_member_id(member.clone()));
    t.ask("joining with another protocol", 7, &join("billing", "sticky"));
    t.ask("a commit before the assignment", 8, &commit("scans", &member, 1, ""));

    let share = SyncGroupRequestAssignment::default().with_member_id(member.clone());
    let sync = SyncGroupRequest::default()
        .with_group_id(name("billing"))
        .with_member_id(member.clone())
        .with_protocol_type(Some(name("trucks")))
        .with_protocol_name(Some(name("range")))
        .with_assignments(vec![share.with_assignment(Bytes::from("all"))]);
    for generation in [2, 1] {
        let sync = sync.clone().with_generation_id(generation);
        t.ask(&format!("a sync in generation {generation}"), 5, &sync);
    }
    for (who, member, generation) in [
        ("an outsider", &nobody, -1),
        ("a stranger", &stranger, 1),
        ("a stale member", &member, 0),
        ("the member", &member, 1),
    ] {
        t.ask(&format!("a heartbeat of {who}"), 4, &heartbeat(member, generation));
        t.ask(&format!("a commit of {who}"), 8, &commit("scans", member, generation, "note"));
    }
    t.ask("a commit for an unknown topic", 8, &commit("nowhere", &member, 1, ""));
    t.ask("a commit with a long note", 8, &commit("scans", &member, 1, &"x".repeat(5000)));
    inspect(t, "stable");

    for (who, member) in [("a stranger", stranger), ("the member", member)] {
        let leave = LeaveGroupRequest::default().with_group_id(name("billing"));
        t.ask(&format!("{who} leaves"), 2, &leave.with_member_id(member));
    }
    t.ask("empty, an outsider's commit", 8, &commit("scans", &nobody, -1, "reset"));
    inspect(t, "empty");
    inspect(t, "deleted");
    Ok(())
}

pub fn a_group_that_the_broker_assigns(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    t.admin.group_coordinator("billing")?;
    let member = StrBytes::from("first");
    let beat = ConsumerGroupHeartbeatRequest::default()
        .with_group_id(name("billing"))
        .with_member_id(member.clone());
    let joining = beat
        .clone()
        .with_rebalance_timeout_ms(600_000)
        .with_subscribed_topic_names(Some(vec![name("scans")]))
        .with_topic_partitions(Some(Vec::new()));
    for (question, request) in [
        ("a heartbeat in an unknown group", beat.clone().with_member_epoch(1)),
        ("joining no group", joining.clone().with_group_id(name(""))),
        ("joining without an id", joining.clone().with_member_id(name(""))),
        ("joining without topics", joining.clone().with_subscribed_topic_names(None)),
        ("an unknown assignor", joining.clone().with_server_assignor(Some(name("dice")))),
        ("a bad pattern", joining.clone().with_subscribed_topic_regex(Some(name("(")))),
    ] {
        t.ask(question, 1, &request);
    }
    let epoch = t.ask("joining", 1, &joining).context("no answer")?.member_epoch;
    t.ask("a later epoch", 1, &beat.clone().with_member_epoch(epoch + 5));
    t.ask("a stranger", 1, &beat.clone().with_member_id(name("who")).with_member_epoch(epoch));
    t.ask("a classic member of another type", 7, &join("billing", "range"));
    t.ask("a commit from a later epoch", 9, &commit("scans", &member, epoch + 5, ""));
    t.ask("a commit in an old version", 8, &commit("scans", &member, epoch, ""));
    t.ask("a commit", 9, &commit("scans", &member, epoch, ""));
    t.ask("leaving", 1, &beat.with_member_epoch(-1));
    inspect(t, "empty");
    Ok(())
}
