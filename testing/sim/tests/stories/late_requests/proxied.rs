//! A proxy holds requests back and never passes their client's closure on, so every probe passes. The stories that are
//! expected to fail are of one open bug, journal/bugs/late-change-looks-like-a-timely-one.md, which names their twins.

use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_protocol::kafka::messages::{
    AlterConfigsRequest, ApiVersionsRequest, DeleteGroupsRequest, DeleteTopicsRequest,
    IncrementalAlterConfigsRequest, MetadataRequest, TopicName, alter_configs_request,
};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::{self, LIBRDKAFKA};
use hawser_sim::story::Connection;

use super::abandoned::{commit_on, create_anew, create_on};
use super::{under_way, write};
use crate::groups::{GROUP, billing, commit_offset, fetch_offset};
use crate::stage::*;
use crate::transactions::{result, truck};

/// Tries until the broker closes the connection, which the story would open again.
fn deliver_copies(sim: &mut Sim, on: &Connection, mut send: impl FnMut(&mut Sim)) {
    for _ in 0..10 {
        if sim.is_open(on) {
            send(sim);
            sim.run_for(millis(300));
        }
    }
}

pub fn set(
    sim: &mut Sim,
    on: &Connection,
    of: PartitionId,
    config: Config,
) -> Result<(), ErrorCode> {
    result(sim.request_on(on, &change(sim, of, config), 1)?.responses[0].error_code)
}

pub fn change(sim: &Sim, of: PartitionId, (name, value): Config) -> IncrementalAlterConfigsRequest {
    let config = AlterableConfig::default().with_name(name.into()).with_value(Some(value.into()));
    let resource = AlterConfigsResource::default().with_resource_type(2).with_configs(vec![config]);
    let resources = vec![resource.with_resource_name(sim.target(of).topic.0)];
    IncrementalAlterConfigsRequest::default().with_resources(resources)
}

pub type Config = (&'static str, &'static str);
pub const BRIEF: Config = ("retention.ms", "1");
pub const WEEK: Config = ("retention.ms", "604800000");
pub const SMALL: Config = ("max.message.bytes", "99999");
pub const LARGE: Config = ("max.message.bytes", "999999");

#[test]
#[should_panic = "max_batch_bytes: 99999,"]
fn a_late_config_undoes_no_later_value() {
    // At another broker it is its own client's, which is trusted only where no record is at stake.
    for (software, elsewhere, [late, later]) in [
        ("sarama", A, [SMALL, LARGE]),
        ("sarama", B, [BRIEF, WEEK]),
        ("sarama", B, [("cleanup.policy", "delete"), ("cleanup.policy", "compact")]),
    ] {
        let (mut sim, scans, _) = three_replicas();
        let [proxied, other] = [A, elsewhere].map(|it| sim.open_as(it, software));
        sim.run_for(seconds(3));
        set(&mut sim, &other, scans, later).unwrap();
        let settings = |sim: &Sim| sim.cluster().topic(scans.topic).unwrap().settings.clone();
        let before = settings(&sim);

        deliver_copies(&mut sim, &proxied, |sim| _ = set(sim, &proxied, scans, late));

        assert_eq!(settings(&sim), before);
        assert_eq!(set(&mut sim, &proxied, scans, late), Ok(()));
    }
}

#[test]
fn franz_gos_late_config_undoes_none_of_its_own_at_another_broker() {
    let (mut sim, scans, _) = three_replicas();
    let [proxied, other] = [A, B].map(|it| sim.open_as(it, "kgo"));
    sim.run_for(seconds(3));
    set(&mut sim, &other, scans, LARGE).unwrap();

    assert!(set(&mut sim, &proxied, scans, SMALL).is_err());

    assert_eq!(sim.cluster().topic(scans.topic).unwrap().settings.max_batch_bytes, 999_999);
}

#[test]
fn a_client_that_sends_its_changes_to_any_broker_is_not_refused() {
    let (mut sim, scans, _) = three_replicas();
    let pool = [A, B, C].map(|it| sim.open_as(it, "sarama"));
    for (broker, config) in
        [(2, LARGE), (0, LARGE), (0, SMALL), (1, LARGE), (2, SMALL), (2, BRIEF), (0, WEEK)]
    {
        sim.run_for(seconds(30));
        assert_eq!(set(&mut sim, &pool[broker], scans, config), Ok(()));
    }
}

#[test]
fn a_client_lowers_and_restores_a_retention_at_any_broker() {
    let (mut sim, scans, _) = three_replicas();
    let pool = [A, B, C].map(|it| sim.open_as(it, "sarama"));
    for (admin, config) in pool.iter().zip([BRIEF, WEEK, BRIEF]) {
        assert_eq!(set(&mut sim, admin, scans, config), Ok(()));
    }
}

fn two_of_aiokafka(sim: &mut Sim) -> [Connection; 2] {
    [A, B].map(|it| sim.open_with_id(it, "aiokafka", 0))
}

#[test]
#[should_panic = "is_err()"]
fn a_retention_that_was_given_up_a_moment_ago_is_not_lowered_behind_its_repeat_and_a_restore() {
    let (mut sim, scans, _) = three_replicas();
    let [delayed, other] = two_of_aiokafka(&mut sim);
    [BRIEF, WEEK].into_iter().for_each(|it| set(&mut sim, &other, scans, it).unwrap());

    assert!(set(&mut sim, &delayed, scans, BRIEF).is_err());
}

#[test]
#[should_panic = "is_err()"]
fn a_request_that_was_held_back_with_it_does_not_make_a_late_retention_look_timely() {
    let (mut sim, scans, _) = three_replicas();
    let [proxied, other] = [A, B].map(|it| sim.open_as(it, "sarama"));
    sim.run_for(seconds(3));
    set(&mut sim, &other, scans, WEEK).unwrap();

    sim.request_on(&proxied, &MetadataRequest::default(), 9).unwrap();

    assert!(set(&mut sim, &proxied, scans, BRIEF).is_err());
}

/// As when a task is cancelled, and its last clause restores the retention.
#[test]
#[should_panic = "is_err()"]
fn a_retention_that_was_given_up_without_a_timeout_is_not_lowered_after_it_was_restored() {
    let (mut sim, scans, _) = three_replicas();
    configure(&mut sim, A, scans, WEEK.0, WEEK.1);
    let [delayed, other] = two_of_aiokafka(&mut sim);
    set(&mut sim, &other, scans, WEEK).unwrap();

    assert!(set(&mut sim, &delayed, scans, BRIEF).is_err());
}

#[test]
#[should_panic = "is_err()"]
fn a_late_retention_undoes_no_return_to_the_defaults() {
    let (mut sim, scans, _) = three_replicas();
    let [proxied, other] = [A, B].map(|it| sim.open_as(it, "sarama"));
    sim.run_for(seconds(3));
    let none = alter_configs_request::AlterConfigsResource::default().with_resource_type(2);
    let none = vec![none.with_resource_name(sim.target(scans).topic.0)];
    sim.request_on(&other, &AlterConfigsRequest::default().with_resources(none), 1).unwrap();

    assert!(set(&mut sim, &proxied, scans, BRIEF).is_err());
}

#[test]
#[should_panic = "is_err()"]
fn a_late_config_undoes_no_later_one_that_changed_nothing() {
    let (mut sim, scans, _) = three_replicas();
    configure(&mut sim, A, scans, WEEK.0, WEEK.1);
    sim.run_for(seconds(1));
    let [proxied, other] = [(); 2].map(|()| sim.open(A));
    set(&mut sim, &other, scans, WEEK).unwrap();

    assert!(set(&mut sim, &proxied, scans, BRIEF).is_err());
    sim.run_for(millis(100));
    assert_eq!(set(&mut sim, &proxied, scans, BRIEF), Ok(()), "a new connection is refused too");
}

#[test]
fn a_retention_is_lowered_and_restored_again_and_again_on_one_connection() {
    let (mut sim, scans, _) = three_replicas();
    let admin = sim.open_as(A, "sarama");
    for config in [BRIEF, WEEK, BRIEF, WEEK] {
        assert_eq!(set(&mut sim, &admin, scans, config), Ok(()));
    }
}

#[test]
fn a_change_is_taken_after_anothers_change_of_another_config_or_its_own_repeat_of_an_old_one() {
    let (mut sim, scans, _) = three_replicas();
    let [old, other] = [(); 2].map(|()| sim.open(A));
    set(&mut sim, &other, scans, SMALL).unwrap();
    assert_eq!(set(&mut sim, &old, scans, WEEK), Ok(()));

    let new = sim.open(A);
    assert_eq!([WEEK, BRIEF].map(|it| set(&mut sim, &new, scans, it)), [Ok(()); 2]);
}

#[test]
#[should_panic = "the new topic is deleted"]
fn no_copy_of_a_deletion_takes_a_topic_that_was_created_after_its_repeat() {
    for did_exist in [false, true] {
        let mut sim = Sim::with_brokers(3);
        let (other, name) = (sim.open(A), TopicName("scans".into()));
        if did_exist {
            create_on(&mut sim, &other, &name);
        }
        let proxied = sim.open_as(A, LIBRDKAFKA);
        let deletion = DeleteTopicsRequest::default().with_topic_names(vec![name.clone()]);
        sim.request_on(&other, &deletion, 4).unwrap();
        create_on(&mut sim, &other, &name);

        deliver_copies(&mut sim, &proxied, |sim| _ = sim.request_on(&proxied, &deletion, 4));

        assert!(sim.cluster().topic_named(&name).is_some(), "the new topic is deleted");
        assert_eq!(sim.request_on(&proxied, &deletion, 4).unwrap().responses[0].error_code, 0);
    }
}

#[test]
#[should_panic = "left: 2"]
fn no_copy_of_a_deletion_of_all_records_takes_those_that_followed_its_repeat() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut deletion = requests::delete_records(&sim.target(scans), Default::default());
    deletion.topics[0].partitions[0].offset = -1;
    let proxied = sim.open(A);
    sim.write(&truck.pack("old"));
    sim.request(A, &deletion, 2).unwrap();
    sim.write(&truck.pack("later"));

    deliver_copies(&mut sim, &proxied, |sim| _ = sim.request_on(&proxied, &deletion, 2));

    assert_eq!(sim.start_offset(scans), 1);
    sim.request_on(&proxied, &deletion, 2).unwrap();
    assert_eq!(sim.start_offset(scans), 2);
}

#[test]
#[should_panic = "left: Ok(-1)"]
fn no_copy_of_a_first_commit_or_of_a_groups_deletion_undoes_a_successor_that_has_gone() {
    let (mut sim, scans, _, coordinator) = billing();
    let [reader, admin, successor] = [(); 3].map(|()| sim.open(coordinator));
    let deletion = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
    commit_on(&mut sim, &successor, scans, 50).unwrap();
    sim.request_on(&successor, &deletion, 2).unwrap();
    commit_on(&mut sim, &successor, scans, 90).unwrap();
    sim.close(&successor);

    deliver_copies(&mut sim, &reader, |sim| _ = commit_on(sim, &reader, scans, 10));
    deliver_copies(&mut sim, &admin, |sim| _ = sim.request_on(&admin, &deletion, 2));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(90));
}

/// The client gives it up, and does not repeat it. Returns whether it is made.
fn is_abandoned_deletion_made(software: &'static str, of: &str) -> bool {
    let (mut sim, mut scans, _, coordinator) = billing();
    let proxied = [A, B, C].map(|it| {
        let (name, version) = software.split_once(' ').unwrap_or((software, "2.16.1"));
        let connection = sim.open(it);
        let greeting = ApiVersionsRequest::default().with_client_software_name(name.into());
        sim.request_on(&connection, &greeting.with_client_software_version(version.into()), 3)
            .unwrap();
        (it, connection)
    });
    let at = |node| &proxied.iter().find(|it| it.0 == node).unwrap().1;
    sim.run_for(seconds(3));
    match of {
        "records" => {
            scans = create_anew(&mut sim, scans);
            let mut truck = sim.sender(scans);
            sim.write(&truck.pack("later"));
            let mut all = requests::delete_records(&sim.target(scans), Default::default());
            all.topics[0].partitions[0].offset = -1;
            _ = sim.request_on(at(sim.leader(scans).unwrap()), &all, 1);
            sim.start_offset(scans) > 0
        }
        "group" => {
            commit_offset(&mut sim, coordinator, scans, 90).unwrap();
            let deletion = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
            _ = sim.request_on(at(coordinator), &deletion, 2);
            fetch_offset(&mut sim, coordinator, scans) != Ok(90)
        }
        _ => {
            let (creator, name) = (sim.open(B), TopicName("new".into()));
            create_on(&mut sim, &creator, &name);
            let deletion = DeleteTopicsRequest::default().with_topic_names(vec![name.clone()]);
            _ = sim.request_on(at(A), &deletion, 4);
            sim.cluster().topic_named(&name).is_none()
        }
    }
}

#[test]
#[should_panic = "starts at 1 too soon"]
fn no_purge_that_kafkajs_has_given_up_takes_later_records() {
    assert!(!is_abandoned_deletion_made("", "records"));
}

#[test]
fn no_deletion_that_java_franz_go_or_sarama_has_given_up_takes_what_came_later() {
    for software in ["apache-kafka-java", "kgo", "sarama v1.62.0"] {
        let made = ["records", "group", "topic"].map(|it| is_abandoned_deletion_made(software, it));
        assert_eq!(made, [false; 3]);
    }
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "starts at 1 too soon"]
fn a_deletion_of_all_records_that_librdkafka_has_given_up_spares_a_new_topic() {
    assert!(!is_abandoned_deletion_made(LIBRDKAFKA, "records"), "later records are deleted");
}

// The same bug.
#[test]
#[should_panic = "later offsets are deleted"]
fn a_groups_deletion_that_librdkafka_has_given_up_spares_later_offsets() {
    assert!(!is_abandoned_deletion_made(LIBRDKAFKA, "group"), "later offsets are deleted");
}

/// It is killed, and so gives its commit up without any timeout. Returns the group's offset.
fn commit_behind_a_successor(has_committed: bool, leader_epoch: i32) -> i64 {
    let (mut sim, scans, _, coordinator) = billing();
    let [proxied, successor] = [(); 2].map(|()| sim.open_as(coordinator, LIBRDKAFKA));
    let mut commit = |on, offset| {
        let mut request = requests::offset_commit(&GROUP, &sim.target(scans), offset);
        request.topics[0].partitions[0].committed_leader_epoch = leader_epoch;
        _ = sim.request_on(on, &request, 9);
    };
    has_committed.then(|| commit(&proxied, 5));
    commit(&successor, 90);
    commit(&proxied, 10);
    fetch_offset(&mut sim, coordinator, scans).unwrap()
}

#[test]
#[should_panic = "left: 10"]
fn a_reader_that_was_killed_a_moment_ago_sets_no_offset_back() {
    for (has_committed, leader_epoch) in [(false, 0), (true, -1), (false, -1)] {
        assert_eq!(commit_behind_a_successor(has_committed, leader_epoch), 90);
    }
}

#[test]
#[should_panic = "left: Ok(10)"]
fn no_copy_of_a_first_commit_undoes_its_own_clients_on_an_older_connection() {
    let (mut sim, scans, _, coordinator) = billing();
    let [older, proxied] = [(); 2].map(|()| sim.open(coordinator));
    commit_on(&mut sim, &older, scans, 90).unwrap();

    deliver_copies(&mut sim, &proxied, |sim| _ = commit_on(sim, &proxied, scans, 10));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(90));
}

#[test]
fn an_aborted_first_write_does_not_enter_a_new_topic_of_the_same_name() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    let (late, proxied) = (truck.write_request(&sim, "aborted"), [A, B, C].map(|it| sim.open(it)));
    truck.end(&mut sim, Abort).unwrap();
    truck.scans = create_anew(&mut sim, truck.scans);
    truck.begin(&mut sim);

    for on in &proxied {
        deliver_copies(&mut sim, on, |sim| _ = write(sim, on, &late));
    }

    assert_eq!(truck.bounds(&mut sim), [0, 0]);
}

#[test]
fn the_first_request_of_a_delayed_connection_neither_ends_a_transaction_nor_sets_an_offset_back() {
    let (mut sim, mut truck) = under_way();
    let late = truck.end_request(Commit);
    sim.abandon_connection(sim.leader(truck.log).unwrap(), &late, 1, seconds(2));
    truck.end(&mut sim, Commit).unwrap();
    truck.begin(&mut sim);
    truck.write(&mut sim, "half of the second").unwrap();
    sim.run_for(seconds(3));
    assert_eq!(truck.bounds(&mut sim), [2, 3], "half of the second transaction is committed");

    let (mut sim, scans, _, coordinator) = billing();
    let late = requests::offset_commit(&GROUP, &sim.target(scans), 10);
    sim.abandon_connection(coordinator, &late, 9, seconds(2));
    commit_offset(&mut sim, coordinator, scans, 90).unwrap();
    sim.run_for(seconds(3));
    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(90));
}

#[test]
fn batches_behind_a_probed_first_one_wait_for_it_and_the_proof_is_remembered() {
    let (mut sim, scans, mut truck) = three_replicas();
    let connections = [A, B, C].map(|it| (it, sim.open_as(it, LIBRDKAFKA)));
    let scans = create_anew(&mut sim, scans);
    let (leader, target) = (sim.leader(scans).unwrap(), sim.target(scans));
    let kept = &connections.iter().find(|it| it.0 == leader).unwrap().1;
    truck = truck.carried_over_to(scans);

    for epoch in 0..3 {
        let batches = ["first", "second"].map(|it| truck.pack(it).batch);
        let [_, last] = batches
            .map(|it| sim.begin_on(kept, &requests::produce(&[(&target, &it)], seconds(10)), 9));
        sim.run_for(millis(100));

        assert_eq!(sim.receipt(&last), Ok(2 * epoch + 1));
        truck = truck.reborn();
    }
}
