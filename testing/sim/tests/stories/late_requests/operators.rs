//! An admin client that repeats nothing has its timely change taken, however old its connection.

use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, DeleteGroupsRequest, DeleteTopicsRequest,
};
use hawser_sim::clients::requests;

use super::abandoned::{commit_as_reader, commit_on, create_anew};
use super::lead_elsewhere;
use crate::groups::{GROUP, billing, commit_offset, commits_of_a_member, fetch_offset};
use crate::stage::*;
use crate::transactions::result;

#[test]
fn a_new_coordinator_takes_a_rewind_of_what_a_member_has_committed() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let admin = sim.open(coordinator);
    lead_elsewhere(&mut sim, offsets, |sim| {
        let heir = sim.leader(offsets).unwrap();
        let [commit, _] = commits_of_a_member(sim, heir, scans);
        sim.request(heir, &commit, 9).unwrap();
        let leave = ConsumerGroupHeartbeatRequest::default().with_group_id(GROUP.into());
        sim.request(heir, &leave.with_member_id("member".into()).with_member_epoch(-1), 1).unwrap();
    });

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(73));
    assert_eq!(commit_on(&mut sim, &admin, scans, 7), Ok(()));
}

#[test]
fn a_new_coordinator_takes_a_rewind_of_what_it_has_stored_itself() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let admin = sim.open(coordinator);
    lead_elsewhere(&mut sim, offsets, |_| {});
    let reader = sim.open(coordinator);
    commit_as_reader(&mut sim, &reader, scans, 100);
    sim.close(&reader);

    assert_eq!(commit_on(&mut sim, &admin, scans, 7), Ok(()));
}

#[test]
fn a_new_coordinator_takes_a_rewind_of_what_is_older_than_the_connection() {
    let (mut sim, scans, offsets, coordinator) = billing();
    commit_offset(&mut sim, coordinator, scans, 100).unwrap();
    sim.run_for(seconds(1));
    let admin = sim.open(coordinator);
    lead_elsewhere(&mut sim, offsets, |_| {});

    assert_eq!(commit_on(&mut sim, &admin, scans, 7), Ok(()));
}

#[test]
fn librdkafkas_admin_client_rewinds_a_reader_that_assigns_itself() {
    let (mut sim, scans, _, coordinator) = billing();
    let [admin, reader] = [(); 2].map(|()| sim.open_as(coordinator, requests::LIBRDKAFKA));
    commit_on(&mut sim, &reader, scans, 100).unwrap();

    assert_eq!(commit_on(&mut sim, &admin, scans, 7), Ok(()));
}

fn commit_behind_its_groups_deletion() -> Result<(), ErrorCode> {
    let (mut sim, scans, _, coordinator) = billing();
    let [admin, reader] = [(); 2].map(|()| sim.open_as(coordinator, requests::LIBRDKAFKA));
    let deletion = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
    commit_on(&mut sim, &reader, scans, 50).unwrap();
    assert_eq!(sim.request_on(&admin, &deletion, 2).unwrap().results[0].error_code, 0);
    commit_on(&mut sim, &reader, scans, 100)
}

#[test]
fn a_reader_keeps_its_connection_after_its_groups_deletion() {
    assert_eq!(commit_behind_its_groups_deletion(), Ok(()));
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "is_err()"]
fn a_commit_that_was_given_up_a_moment_ago_brings_no_deleted_offset_back() {
    assert!(commit_behind_its_groups_deletion().is_err());
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "left: Ok(1000)"]
fn a_readers_late_commit_undoes_no_rewind_that_a_member_has_followed_at_another_coordinator() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let proxied = sim.open(coordinator);
    commit_on(&mut sim, &proxied, scans, 900).unwrap();
    lead_elsewhere(&mut sim, offsets, |sim| {
        let heir = sim.leader(offsets).unwrap();
        commit_offset(sim, heir, scans, 7).unwrap();
        let [commit, _] = commits_of_a_member(sim, heir, scans);
        sim.request(heir, &commit, 9).unwrap();
        let leave = ConsumerGroupHeartbeatRequest::default().with_group_id(GROUP.into());
        sim.request(heir, &leave.with_member_id("member".into()).with_member_epoch(-1), 1).unwrap();
    });

    _ = commit_on(&mut sim, &proxied, scans, 1000);

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(73));
}

#[test]
fn a_new_coordinator_takes_a_rewind_of_what_no_member_has_committed_at_another() {
    assert_eq!(rewind_what_was_committed_elsewhere(), Ok(()));
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the offset went back"]
fn a_first_commit_that_a_proxy_held_up_undoes_none_at_another_coordinator() {
    assert!(rewind_what_was_committed_elsewhere().is_err(), "the offset went back");
}

fn rewind_what_was_committed_elsewhere() -> Result<(), ErrorCode> {
    let (mut sim, scans, offsets, coordinator) = billing();
    let old = sim.open(coordinator);
    lead_elsewhere(&mut sim, offsets, |sim| {
        commit_offset(sim, sim.leader(offsets).unwrap(), scans, 100).unwrap()
    });
    commit_on(&mut sim, &old, scans, 7)
}

#[test]
fn a_topic_that_another_has_created_again_is_deleted_at_the_first_try() {
    let (mut sim, scans, _) = three_replicas();
    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![sim.target(scans).topic]);
    let admin = sim.open(B);
    create_anew(&mut sim, scans);

    let deleted = sim.request_on(&admin, &deletion, 4).unwrap();
    assert_eq!(result(deleted.responses[0].error_code), Ok(()));
}

// A known bug: journal/bugs/admin-client-must-repeat-a-change.md
#[test]
#[should_panic = "left: Err(NetworkException)"]
fn records_are_deleted_at_the_first_try_just_after_a_pause() {
    let mut sim = Sim::with_brokers(1);
    let (scans, admin) = (sim.create_partition([A]), sim.open(A));
    sim.pause(A);
    sim.run_for(seconds(3));
    sim.resume(A);
    sim.run_for(seconds(3));

    let deletion = requests::delete_records(&sim.target(scans), Default::default());
    let deleted = sim.request_on(&admin, &deletion, 2);
    assert_eq!(deleted.map(|it| it.topics[0].partitions[0].error_code), Ok(0));
}
