//! A change that its client has abandoned undoes no later one. One whose client still waits is made.

use hawser_model::Offset;
use hawser_model::metadata::Topic;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, CreateTopicsRequest, DeleteGroupsRequest, DeleteTopicsRequest,
    TopicName,
};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::{self, LIBRDKAFKA};
use hawser_sim::story::Connection;

use super::{KAFKAJS, Unnamed, connect, lead_elsewhere, under_way};
use crate::groups::{GROUP, billing, commit_offset, commits_of_a_member, coordinate, fetch_offset};
use crate::stage::*;
use crate::transactions::result;

pub fn commit_on(
    sim: &mut Sim,
    on: &Connection,
    read: PartitionId,
    at: i64,
) -> Result<(), ErrorCode> {
    let request = requests::offset_commit(&GROUP, &sim.target(read), at);
    result(sim.request_on(on, &request, 9)?.topics[0].partitions[0].error_code)
}

/// With the leader epoch of its last record, which an operator does not know.
pub fn commit_as_reader(sim: &mut Sim, on: &Connection, read: PartitionId, at: i64) {
    let mut request = requests::offset_commit(&GROUP, &sim.target(read), at);
    request.topics[0].partitions[0].committed_leader_epoch = 0;
    assert_eq!(sim.request_on(on, &request, 9).unwrap().topics[0].partitions[0].error_code, 0);
}

#[test]
fn a_deletion_does_not_follow_a_later_change_of_its_topic_unless_its_client_waits() {
    for is_held_up_by_its_broker in [false, true] {
        let mut sim = Sim::with_brokers(4);
        let scans = sim.create_partition([A, B, C]);
        let deletion = DeleteTopicsRequest::default().with_timeout_ms(30_000);
        let deletion = deletion.with_topic_names(vec![sim.target(scans).topic]);
        let [abandoned, kept] = [D, A].map(|it| sim.open(it));
        if is_held_up_by_its_broker {
            cut_off(&mut sim, D);
        }
        sim.abandon(
            &abandoned,
            &deletion,
            4,
            seconds(if is_held_up_by_its_broker { 0 } else { 5 }),
        );

        configure(&mut sim, A, scans, "retention.ms", "-1");
        sim.clear_all();
        sim.run_for(seconds(10));

        assert!(sim.cluster().topic(scans.topic).is_some(), "the abandoned deletion was made");
        assert_eq!(sim.request_on(&kept, &deletion, 4).unwrap().responses[0].error_code, 0);
    }
}

#[test]
fn a_paused_broker_makes_no_overtaken_change_although_its_client_has_kept_the_connection() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![sim.target(scans).topic]);
    let kept = sim.open(D);
    sim.pause(D);
    let pending = sim.begin_on(&kept, &deletion, 4);
    sim.run_for(seconds(3));
    configure(&mut sim, A, scans, "retention.ms", "-1");

    sim.resume(D);

    let answer = sim.finish::<DeleteTopicsRequest>(&pending);
    assert_eq!(answer.err(), Some(ErrorCode::NetworkException));
    sim.run_for(seconds(10));
    assert_eq!(sim.request_on(&kept, &deletion, 4).unwrap().responses[0].error_code, 0);
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the new topic is deleted"]
fn a_deletion_that_the_network_held_up_on_an_open_connection_spares_a_new_topic() {
    let (mut sim, scans, _) = three_replicas();
    let name = sim.target(scans).topic;
    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![name.clone()]);
    let kept = sim.open_as(A, "sarama");
    sim.request(B, &deletion, 4).unwrap();
    let topic = CreatableTopic::default().with_name(name.clone()).with_num_partitions(1);
    let creation =
        CreateTopicsRequest::default().with_topics(vec![topic.with_replication_factor(3)]);
    assert_eq!(sim.request(B, &creation, 5).unwrap().topics[0].error_code, 0);

    _ = sim.request_on(&kept, &deletion, 4);

    assert!(sim.cluster().topic_named(&name).is_some(), "the new topic is deleted");
    assert_eq!(sim.request_on(&kept, &deletion, 4).unwrap().responses[0].error_code, 0);
}

#[test]
fn nothing_that_a_long_cut_has_held_up_on_an_open_connection_undoes_a_later_change() {
    let (mut sim, scans, _, coordinator) = billing();
    let (target, mut truck) = (sim.target(scans), sim.sender(scans));
    let kept = [A, sim.leader(scans).unwrap(), coordinator, coordinator].map(|it| sim.open(it));
    let topic = DeleteTopicsRequest::default().with_topic_names(vec![target.topic.clone()]);
    let group = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
    sim.hold_up(&kept[0], &topic, 4, seconds(15));
    sim.hold_up(&kept[1], &requests::delete_records(&target, Offset::new(1)), 2, seconds(15));
    sim.hold_up(&kept[2], &group, 2, seconds(15));
    for _ in 0..2 {
        sim.hold_up(&kept[3], &requests::offset_commit(&GROUP, &target, 20), 9, seconds(15));
    }

    configure(&mut sim, A, scans, "retention.ms", "-1");
    sim.write(&truck.pack("later"));
    commit_offset(&mut sim, coordinator, scans, 50).unwrap();
    sim.run_for(seconds(20));

    assert!(sim.cluster().topic(scans.topic).is_some(), "the topic is deleted");
    assert_eq!((sim.start_offset(scans), fetch_offset(&mut sim, coordinator, scans)), (0, Ok(50)));
    assert_eq!(sim.request_on(&kept[2], &group, 2).unwrap().results[0].error_code, 0);
}

#[test]
fn a_paused_broker_makes_a_change_that_only_its_own_connection_has_overtaken() {
    let mut sim = Sim::with_brokers(4);
    let (kept, name) = (sim.open(D), TopicName("scans".into()));
    create_on(&mut sim, &kept, &name);
    sim.pause(D);
    sim.run_for(seconds(3));
    sim.resume(D);
    sim.run_for(seconds(1));

    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![name]);
    assert_eq!(sim.request_on(&kept, &deletion, 4).unwrap().responses[0].error_code, 0);
}

pub fn create_on(sim: &mut Sim, on: &Connection, name: &TopicName) {
    let topic = CreatableTopic::default().with_name(name.clone()).with_num_partitions(1);
    let creation =
        CreateTopicsRequest::default().with_topics(vec![topic.with_replication_factor(3)]);
    assert_eq!(sim.request_on(on, &creation, 5).unwrap().topics[0].error_code, 0);
}

#[test]
fn a_late_commit_undoes_no_seek_that_went_back_only_from_that_commit() {
    let (mut sim, scans, _, coordinator) = billing();
    let [sought, late] = commits_of_a_member(&mut sim, coordinator, scans);
    let abandoned = sim.open(coordinator);
    sim.abandon(&abandoned, &late, 9, seconds(1));

    sim.request(coordinator, &sought, 9).unwrap();
    sim.run_for(seconds(2));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(73));
}

#[test]
fn a_harmless_late_commit_does_not_vouch_for_the_one_behind_it() {
    let (mut sim, scans, _, coordinator) = billing();
    let [back, latest] = commits_of_a_member(&mut sim, coordinator, scans);
    let abandoned = sim.open(coordinator);
    sim.hold_up(&abandoned, &latest, 9, seconds(1));
    sim.abandon(&abandoned, &back, 9, seconds(1));

    sim.request(coordinator, &latest, 9).unwrap();
    sim.run_for(seconds(2));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101));
}

#[test]
fn a_late_commit_for_a_deleted_topic_skips_nothing_in_a_new_one_of_its_name() {
    let (mut sim, scans, _, coordinator) = billing();
    let ([abandoned, admin], target) = ([coordinator; 2].map(|it| sim.open(it)), sim.target(scans));
    sim.abandon(&abandoned, &requests::offset_commit(&GROUP, &target, 1000), 9, seconds(5));

    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![target.topic.clone()]);
    sim.request_on(&admin, &deletion, 4).unwrap();
    create_on(&mut sim, &admin, &target.topic);
    sim.run_for(seconds(6));

    let new = PartitionId { topic: sim.cluster().topic_named(&target.topic).unwrap().id, ..scans };
    assert_eq!(fetch_offset(&mut sim, coordinator, new), Ok(-1));
}

#[test]
fn a_deletion_of_records_takes_none_that_was_written_after_its_client_gave_up() {
    let (mut sim, scans, mut truck) = three_replicas();
    let deletion = requests::delete_records(&sim.target(scans), Offset::new(1));
    let abandoned = sim.open(A);
    sim.abandon(&abandoned, &deletion, 2, seconds(1));

    sim.write(&truck.pack("later"));
    sim.run_for(seconds(5));

    assert_eq!(sim.start_offset(scans), 0);
}

#[test]
fn a_commit_does_not_undo_a_transactions_offset() {
    for is_ended_first in [false, true] {
        let mut client = Unnamed::new(3);
        let offsets = coordinate(&mut client.sim, Topic::GROUPS);
        let (coordinator, scans) = (client.sim.leader(offsets).unwrap(), client.truck.scans);
        let late = requests::offset_commit(&GROUP, &client.sim.target(scans), 20);
        let abandoned = client.sim.open(coordinator);
        client.sim.abandon(&abandoned, &late, 9, seconds(1));

        client.send_offset(50).unwrap();
        client.sim.run_for(seconds(if is_ended_first { 0 } else { 2 }));
        client.end(Commit);
        client.sim.run_for(seconds(2));

        assert_eq!(fetch_offset(&mut client.sim, coordinator, scans), Ok(50));
    }
}

#[test]
fn neither_a_commit_nor_a_deletion_of_its_group_undoes_the_other() {
    for software in ["", LIBRDKAFKA] {
        let (mut sim, scans, _, coordinator) = billing();
        let [one, other] = [(); 2].map(|()| sim.open_as(coordinator, software));
        let deletion = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
        commit_on(&mut sim, &one, scans, 10).unwrap();
        sim.abandon(&one, &requests::offset_commit(&GROUP, &sim.target(scans), 20), 9, seconds(1));
        sim.abandon(&other, &deletion, 2, seconds(3));

        assert_eq!(sim.request(coordinator, &deletion, 2).unwrap().results[0].error_code, 0);
        sim.run_for(seconds(2));
        assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(-1));

        commit_offset(&mut sim, coordinator, scans, 50).unwrap();
        sim.run_for(seconds(2));
        assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(50));
    }
}

#[test]
fn two_instances_that_overlap_both_move_their_offset_forward() {
    let (mut sim, scans, _, coordinator) = billing();
    let instances = [(); 2].map(|()| sim.open(coordinator));
    for (offset, instance) in (1..6).zip(instances.iter().cycle()) {
        assert_eq!(commit_on(&mut sim, instance, scans, offset), Ok(()));
    }
}

#[test]
fn a_rewind_on_an_old_connection_is_taken_at_once() {
    for software in [LIBRDKAFKA, "sarama", "kafka-python 3.0.12", "apache-kafka-java", ""] {
        for has_reader_gone in [false, true] {
            let (mut sim, scans, _, coordinator) = billing();
            let [admin, reader] = [(); 2].map(|()| sim.open_as(coordinator, software));
            commit_as_reader(&mut sim, &reader, scans, 100);
            has_reader_gone.then(|| sim.close(&reader));
            sim.run_for(seconds(3));

            assert_eq!(commit_on(&mut sim, &admin, scans, 7), Ok(()));
            assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(7));
        }
    }
}

#[test]
fn a_members_only_try_to_commit_is_taken_by_a_coordinator_that_has_returned() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let [first, second] = commits_of_a_member(&mut sim, coordinator, scans);
    let kept = sim.open(coordinator);
    sim.request_on(&kept, &first, 9).unwrap();
    lead_elsewhere(&mut sim, offsets, |_| {});

    sim.request_on(&kept, &second, 9).unwrap();

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101));
}

#[test]
fn a_late_end_is_kept_out_although_its_client_has_kept_the_connection_open() {
    let (mut sim, mut truck) = under_way();
    let (kept, late, log) = (connect(&mut sim, truck.log), truck.end_request(Commit), truck.log);
    sim.request_on(&kept, &truck.add_request(&sim), KAFKAJS).unwrap();
    lead_elsewhere(&mut sim, log, |sim| {
        truck.end(sim, Commit).unwrap();
        truck.begin(sim);
        truck.write(sim, "half of the second").unwrap();
    });

    assert_eq!(sim.request_on(&kept, &late, KAFKAJS).err(), Some(ErrorCode::NetworkException));
    assert_eq!(truck.bounds(&mut sim), [2, 3], "half of the second transaction is committed");
}

#[test]
fn kafkajs_needs_only_one_try_to_send_its_offsets_at_a_coordinator_that_has_returned() {
    let mut client = Unnamed::new(1);
    let offsets = coordinate(&mut client.sim, Topic::GROUPS);
    lead_elsewhere(&mut client.sim, offsets, |_| {});
    client.control = connect(&mut client.sim, client.truck.log);

    assert_eq!(client.send_offset(73), Ok(()));
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the offset went back"]
fn saramas_late_commit_is_kept_out_although_a_proxy_hides_the_closure() {
    let (mut sim, scans, _, coordinator) = billing();
    let proxied = sim.open_as(coordinator, "sarama");
    commit_on(&mut sim, &proxied, scans, 10).unwrap();
    let next = sim.open_as(coordinator, "sarama");
    commit_on(&mut sim, &next, scans, 50).unwrap();

    _ = commit_on(&mut sim, &proxied, scans, 20);

    assert_eq!(fetch_offset(&mut sim, coordinator, scans).unwrap(), 50, "the offset went back");
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "left: Ok(30)"]
fn a_second_late_commit_behind_a_proxy_does_not_pass_for_the_repeat_of_the_first() {
    let (mut sim, scans, _, coordinator) = billing();
    let proxied = sim.open(coordinator);
    commit_offset(&mut sim, coordinator, scans, 50).unwrap();

    for late in [20, 30] {
        sim.begin_on(&proxied, &requests::offset_commit(&GROUP, &sim.target(scans), late), 9);
    }
    sim.run_for(seconds(1));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(50));
}

#[test]
fn the_only_try_of_a_client_that_is_no_member_is_taken_by_a_coordinator_that_has_returned() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let kept = sim.open(coordinator);
    commit_on(&mut sim, &kept, scans, 10).unwrap();
    lead_elsewhere(&mut sim, offsets, |_| {});

    assert_eq!(commit_on(&mut sim, &kept, scans, 20), Ok(()));
}

#[test]
fn a_members_late_heartbeat_gives_up_none_of_its_partitions() {
    let (mut sim, scans, _, coordinator) = billing();
    let topics = Some(vec![sim.target(scans).topic]);
    let join = |member: &'static str| {
        ConsumerGroupHeartbeatRequest::default()
            .with_group_id(GROUP.into())
            .with_member_id(member.into())
            .with_subscribed_topic_names(topics.clone())
            .with_rebalance_timeout_ms(60_000)
            .with_topic_partitions(Some(Vec::new()))
    };
    let topics_given = |sim: &mut Sim, member| {
        let assignment = sim.request(coordinator, &join(member), 1).unwrap().assignment;
        assignment.map_or(0, |it| it.topic_partitions.len())
    };
    let abandoned = sim.open(coordinator);
    let leave = join("first").with_member_epoch(-1);
    sim.hold_up(&abandoned, &leave, 1, seconds(1));
    sim.abandon(&abandoned, &leave, 1, seconds(1));
    assert_eq!(topics_given(&mut sim, "first"), 1);

    sim.run_for(seconds(3));

    assert_eq!(topics_given(&mut sim, "second"), 0, "the partition has two owners");
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the new topic is deleted"]
fn a_deletion_that_a_proxy_held_up_spares_a_topic_that_has_been_created_since() {
    let mut sim = Sim::with_brokers(3);
    let ([proxied, other], name) = ([A, B].map(|it| sim.open(it)), TopicName("scans".into()));
    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![name.clone()]);
    create_on(&mut sim, &other, &name);

    _ = sim.request_on(&proxied, &deletion, 4);

    assert!(sim.cluster().topic_named(&name).is_some(), "the new topic is deleted");
}

#[test]
fn a_late_reset_does_not_go_forward_over_what_a_member_has_committed_since() {
    let (mut sim, scans, _, coordinator) = billing();
    let (abandoned, reset) =
        (sim.open(coordinator), requests::offset_commit(&GROUP, &sim.target(scans), 500));
    sim.abandon(&abandoned, &reset, 9, seconds(1));

    let [sought, _] = commits_of_a_member(&mut sim, coordinator, scans);
    sim.request(coordinator, &sought, 9).unwrap();
    let leave = ConsumerGroupHeartbeatRequest::default().with_group_id(GROUP.into());
    sim.request(coordinator, &leave.with_member_id("member".into()).with_member_epoch(-1), 1)
        .unwrap();
    sim.run_for(seconds(2));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(73));
}

pub fn create_anew(sim: &mut Sim, old: PartitionId) -> PartitionId {
    let (name, admin) = (sim.target(old).topic, sim.open(A));
    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![name.clone()]);
    assert_eq!(sim.request_on(&admin, &deletion, 4).unwrap().responses[0].error_code, 0);
    create_on(sim, &admin, &name);
    sim.run_for(seconds(1));
    PartitionId { topic: sim.cluster().topic_named(&name).unwrap().id, ..old }
}

#[test]
fn an_aborted_first_write_does_not_enter_a_new_topic_of_the_same_name() {
    let (mut sim, mut truck) = crate::transactions::truck(Protocol::V1);
    truck.begin(&mut sim);
    let late = truck.write_request(&sim, "aborted");
    for abandoned in [A, B, C].map(|it| sim.open(it)) {
        sim.abandon(&abandoned, &late, 9, seconds(4));
    }
    truck.end(&mut sim, Abort).unwrap();

    truck.scans = create_anew(&mut sim, truck.scans);
    truck.begin(&mut sim);
    sim.run_for(seconds(4));

    assert_eq!(truck.bounds(&mut sim), [0, 0]);
}

#[test]
fn a_harmless_late_commit_does_not_vouch_for_the_next_at_a_coordinator_that_has_returned() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let (abandoned, name) = (sim.open(coordinator), TopicName("quiet".into()));
    create_on(&mut sim, &abandoned, &name);
    let quiet = PartitionId { topic: sim.cluster().topic_named(&name).unwrap().id, index: 0 };
    [quiet, scans].into_iter().for_each(|it| commit_on(&mut sim, &abandoned, it, 10).unwrap());
    let late = [quiet, scans].map(|it| requests::offset_commit(&GROUP, &sim.target(it), 20));
    sim.hold_up(&abandoned, &late[0], 9, seconds(6));
    sim.abandon(&abandoned, &late[1], 9, seconds(6));

    lead_elsewhere(&mut sim, offsets, |sim| {
        commit_offset(sim, sim.leader(offsets).unwrap(), scans, 50).unwrap()
    });
    sim.run_for(seconds(7));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(50));
}
