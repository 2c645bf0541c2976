//! A group's offsets and members outlive its coordinator, and a deposed one tells nothing stale.

mod loading;

use hawser_model::metadata::Topic;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::offset_fetch_request::{
    OffsetFetchRequestGroup, OffsetFetchRequestTopics,
};
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, ConsumerGroupHeartbeatRequest, DeleteGroupsRequest, FindCoordinatorRequest,
    HeartbeatRequest, JoinGroupRequest, ListGroupsRequest, MetadataRequest, OffsetCommitRequest,
    OffsetFetchRequest, SyncGroupRequest, TopicName,
};
use hawser_protocol::peer::admin;
use hawser_sim::Stalls;
use hawser_sim::agenda::micros;
use hawser_sim::clients::requests;
use hawser_storage::WorkQueue;

use crate::late_requests::lead_elsewhere;
use crate::stage::*;

pub const GROUP: StrBytes = StrBytes::from_static_str("billing");

/// One coordinator of each kind, which must load its log from disk.
pub fn setup() -> Setup {
    let mut setup = short_memory(3);
    setup.broker.coordinator.partitions = 1;
    setup.broker.coordinator.max_transaction_timeout = seconds(30);
    setup
}

/// Brings an internal topic into being, and returns its partition.
pub fn coordinate(sim: &mut Sim, topic: &str) -> PartitionId {
    let key_type = i8::from(topic == Topic::TRANSACTIONS);
    sim.request(A, &FindCoordinatorRequest::default().with_key_type(key_type), 3).unwrap();
    sim.run_for(millis(200));
    PartitionId { topic: sim.cluster().topic_named(topic).unwrap().id, index: 0 }
}

pub fn fetch_offset(sim: &mut Sim, node: NodeId, read: PartitionId) -> Result<i64, ErrorCode> {
    let response = sim.request(node, &requests::offset_fetch(&GROUP, &sim.target(read)), 7)?;
    match ErrorCode::try_from_code(requests::offset_fetch_code(&response)) {
        Some(code) => Err(code),
        None => Ok(response.topics[0].partitions[0].committed_offset),
    }
}

pub fn commit_offset(
    sim: &mut Sim,
    node: NodeId,
    read: PartitionId,
    offset: i64,
) -> Result<(), ErrorCode> {
    let response =
        sim.request(node, &requests::offset_commit(&GROUP, &sim.target(read), offset), 9)?;
    ErrorCode::try_from_code(response.topics[0].partitions[0].error_code).map_or(Ok(()), Err)
}

/// A partition to read, the group's own, and who leads that.
pub fn billing() -> (Sim, PartitionId, PartitionId, NodeId) {
    let (mut sim, scans, _) = three_replicas_in(setup());
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let coordinator = sim.leader(offsets).unwrap();
    (sim, scans, offsets, coordinator)
}

fn successor(sim: &mut Sim, offsets: PartitionId, old: NodeId) -> NodeId {
    let new = sim.run_until_led_by_another_than(offsets, old);
    sim.run_for(seconds(1));
    new
}

/// Cuts the coordinator and one follower off from the rest. Returns the other, and the cut.
fn split_off_with_an_ally(
    sim: &mut Sim,
    offsets: PartitionId,
    old: NodeId,
) -> (NodeId, ObstacleId) {
    let [ally, heir] = brokers_of(sim, offsets)[1..] else { panic!("it has three replicas") };
    (heir, sim.lose(move |it| [old, ally].contains(&it.from) != [old, ally].contains(&it.to)))
}

#[test]
fn a_deposed_coordinator_neither_tells_an_old_offset_nor_takes_a_new_one() {
    let (mut sim, scans, offsets, old) = billing();
    commit_offset(&mut sim, old, scans, 10).unwrap();
    cut_off(&mut sim, old);
    let new = successor(&mut sim, offsets, old);
    assert_eq!(fetch_offset(&mut sim, new, scans), Ok(10));
    commit_offset(&mut sim, new, scans, 20).unwrap();

    assert_eq!(fetch_offset(&mut sim, old, scans), Err(ErrorCode::NotCoordinator));
    assert!(commit_offset(&mut sim, old, scans, 15).is_err());
    sim.clear_all();
    sim.audit();
    let coordinator = sim.leader(offsets).unwrap();
    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(20));
}

/// Joins the group, and returns the member's commits of offsets 73 and 101.
pub fn commits_of_a_member(
    sim: &mut Sim,
    node: NodeId,
    read: PartitionId,
) -> [OffsetCommitRequest; 2] {
    let target = sim.target(read);
    let join = ConsumerGroupHeartbeatRequest::default()
        .with_group_id(GROUP.into())
        .with_member_id("member".into())
        .with_subscribed_topic_names(Some(vec![target.topic.clone()]))
        .with_rebalance_timeout_ms(1000)
        .with_topic_partitions(Some(Vec::new()));
    let epoch = sim.request(node, &join, 1).unwrap().member_epoch;
    [73, 101].map(|offset| {
        let commit = requests::offset_commit(&GROUP, &target, offset);
        commit.with_member_id("member".into()).with_generation_id_or_member_epoch(epoch)
    })
}

#[test]
fn a_members_late_commit_does_not_set_its_offset_back() {
    let (mut sim, scans, _, coordinator) = billing();
    let [late, latest] = commits_of_a_member(&mut sim, coordinator, scans);
    let abandoned = sim.open(coordinator);
    sim.request(coordinator, &latest, 9).unwrap();

    let refused = sim.request_on(&abandoned, &late, 9).unwrap().topics[0].partitions[0].error_code;
    assert_eq!(refused, ErrorCode::CoordinatorLoadInProgress.code());
    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101));
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the offset went back"]
fn a_members_late_commit_does_not_set_its_offset_back_at_a_coordinator_that_has_returned() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let [late, latest] = commits_of_a_member(&mut sim, coordinator, scans);
    let abandoned = sim.open(coordinator);
    lead_elsewhere(&mut sim, offsets, |sim| {
        let heir = sim.leader(offsets).unwrap();
        sim.request(heir, &latest, 9).unwrap();
        assert_eq!(fetch_offset(sim, heir, scans), Ok(101));
    });

    _ = sim.request_on(&abandoned, &late, 9);
    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101), "the offset went back");
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the rewind was undone"]
fn a_late_commit_does_not_undo_a_rewind_at_a_coordinator_that_has_returned() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let abandoned = sim.open(coordinator);
    lead_elsewhere(&mut sim, offsets, |sim| {
        let heir = sim.leader(offsets).unwrap();
        [101, 73].into_iter().for_each(|it| commit_offset(sim, heir, scans, it).unwrap());
    });

    _ = sim.request_on(&abandoned, &requests::offset_commit(&GROUP, &sim.target(scans), 101), 9);
    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(73), "the rewind was undone");
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the rewind was undone"]
fn a_late_commit_does_not_undo_a_rewind_at_a_broker_that_has_since_become_the_coordinator() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let heir = if coordinator == A { B } else { A };
    let abandoned = sim.open(heir);
    [101, 73].into_iter().for_each(|it| commit_offset(&mut sim, coordinator, scans, it).unwrap());

    lead_elsewhere(&mut sim, offsets, |sim| {
        let late = requests::offset_commit(&GROUP, &sim.target(scans), 101);
        _ = sim.request_on(&abandoned, &late, 9);
        assert_eq!(fetch_offset(sim, heir, scans), Ok(73), "the rewind was undone");
        assert_eq!(commit_offset(sim, heir, scans, 80), Ok(()));
    });
}

// A known bug: journal/bugs/late-change-looks-like-a-timely-one.md
#[test]
#[should_panic = "the offset went back"]
fn a_late_commit_of_a_client_that_is_no_member_does_not_set_its_offset_back() {
    let (mut sim, scans, _, coordinator) = billing();
    let abandoned = sim.open(coordinator);
    commit_offset(&mut sim, coordinator, scans, 101).unwrap();

    _ = sim.request_on(&abandoned, &requests::offset_commit(&GROUP, &sim.target(scans), 73), 9);
    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101), "the offset went back");
}

#[test]
fn an_offset_that_is_not_yet_committed_is_not_told() {
    let (mut sim, scans, _, coordinator) = billing();
    commit_offset(&mut sim, coordinator, scans, 10).unwrap();
    sim.lose(move |packet| packet.from == coordinator && is_feed(packet));
    sim.begin(coordinator, &requests::offset_commit(&GROUP, &sim.target(scans), 20), 9);
    sim.run_for(millis(10));
    assert_ne!(fetch_offset(&mut sim, coordinator, scans), Ok(20));
}

#[test]
fn a_member_carries_on_with_the_next_coordinator_in_the_same_generation() {
    let (mut sim, _, offsets, old) = billing();
    let join = JoinGroupRequest::default()
        .with_group_id(GROUP.into())
        .with_session_timeout_ms(10_000)
        .with_protocol_type("connect".into())
        .with_protocols(vec![JoinGroupRequestProtocol::default().with_name("default".into())]);
    let joined = sim.request(old, &join, 3).unwrap();
    let (member, generation) = (joined.member_id, joined.generation_id);
    let sync = SyncGroupRequest::default().with_group_id(GROUP.into());
    sim.request(old, &sync.with_member_id(member.clone()).with_generation_id(generation), 3)
        .unwrap();

    sim.kill(old, PowerLoss);
    let new = successor(&mut sim, offsets, old);

    let beat = HeartbeatRequest::default().with_group_id(GROUP.into());
    let beat = beat.with_member_id(member).with_generation_id(generation);
    assert_eq!(sim.request(new, &beat, 3).unwrap().error_code, 0);
}

#[test]
fn offsets_get_three_replicas_though_a_broker_is_down_at_first_use() {
    let mut sim = Sim::with(setup());
    sim.kill(C, Crash);
    sim.run_for(seconds(3));
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    sim.start(C);
    sim.run_until(|sim| sim.partition(offsets).in_sync().count() == 3);
}

#[test]
fn offsets_get_three_replicas_though_two_brokers_start_after_first_use() {
    let mut sim = Sim::new(setup(), hawser_sim::Dice::new(0));
    let unheard = [B, C].map(|node| cut_off(&mut sim, node));
    sim.run_until(|sim| sim.is_ready(A));
    let early = sim.request(A, &FindCoordinatorRequest::default(), 3).unwrap();
    assert_eq!(early.error_code, ErrorCode::CoordinatorNotAvailable.code());
    unheard.into_iter().for_each(|obstacle| sim.clear(obstacle));
    sim.run_until_settled();
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    sim.run_until(|sim| sim.partition(offsets).in_sync().count() == 3);
    sim.audit();
    assert_eq!(sim.partition(offsets).min_isr, 2);
}

#[test]
fn retention_cannot_be_turned_loose_on_offsets() {
    let (mut sim, _, offsets, _) = billing();
    let edits = vec![("cleanup.policy".into(), admin::Edit::Set("delete".into()))];
    let topics = vec![admin::ConfigChange { topic: offsets.topic, replace_all: false, edits }];
    let asked = sim.ask(A, admin::Request::AlterTopics { topics, validate_only: false });
    sim.run_until(|sim| sim.answer_to(asked).is_some());
    assert!(!sim.cluster().topic(offsets.topic).unwrap().settings.cleanup.delete);
}

#[test]
fn a_member_that_syncs_with_a_loading_coordinator_is_told_to_join_again() {
    let (mut sim, scans, offsets, old) = billing();
    commit_offset(&mut sim, old, scans, 10).unwrap();
    sim.run_for(seconds(1));
    let (heir, _) = split_off_with_an_ally(&mut sim, offsets, old);
    sim.run_until(|sim| sim.leader(offsets) == Some(heir));
    sim.run_for(seconds(1));
    assert_eq!(fetch_offset(&mut sim, heir, scans), Err(ErrorCode::CoordinatorLoadInProgress));

    let sync = SyncGroupRequest::default().with_group_id(GROUP.into());
    let code = sim.request(heir, &sync, 3).unwrap().error_code;
    assert_eq!(code, ErrorCode::RebalanceInProgress.code());
}

#[test]
fn a_heartbeat_waits_for_a_loading_coordinator_and_is_never_told_what_may_be_false() {
    let (mut sim, scans, offsets, old) = billing();
    commit_offset(&mut sim, old, scans, 10).unwrap();
    sim.run_for(seconds(1));
    let [ally, heir] = brokers_of(&sim, offsets)[1..] else { panic!("it has three replicas") };
    let split = sim.lose(move |it| [old, ally].contains(&it.from) != [old, ally].contains(&it.to));
    sim.run_until(|sim| sim.leader(offsets) == Some(heir));
    sim.run_for(seconds(1));
    assert_eq!(fetch_offset(&mut sim, heir, scans), Err(ErrorCode::CoordinatorLoadInProgress));

    let beat = HeartbeatRequest::default().with_group_id(GROUP.into());
    let code = sim.request(heir, &beat, 3).unwrap().error_code;
    assert_eq!(code, ErrorCode::CoordinatorNotAvailable.code());

    sim.clear(split);
    sim.run_until(|sim| sim.partition(offsets).meets_min_isr());
    // The others may report their broken links once more, and take the leadership back.
    let leader = sim.leader(offsets).unwrap();
    if leader != heir {
        sim.run_for(seconds(1));
        let code = sim.request(heir, &beat, 3).unwrap().error_code;
        assert_eq!(code, ErrorCode::NotCoordinator.code());
    }
    let code = sim.request(leader, &beat, 3).unwrap().error_code;
    assert_eq!(code, ErrorCode::UnknownMemberId.code());
}

#[test]
fn a_coordinator_is_silent_while_its_predecessors_last_writes_could_still_come_back() {
    let (mut sim, scans, offsets, old) = billing();
    commit_offset(&mut sim, old, scans, 10).unwrap();
    sim.run_for(seconds(1));
    let (heir, split) = split_off_with_an_ally(&mut sim, offsets, old);
    sim.begin(old, &requests::offset_commit(&GROUP, &sim.target(scans), 20), 9);
    sim.run_until(|sim| sim.leader(offsets) == Some(heir));
    sim.run_for(seconds(1));
    assert_eq!(fetch_offset(&mut sim, heir, scans), Err(ErrorCode::CoordinatorLoadInProgress));

    sim.kill(heir, Crash);
    sim.clear(split);
    let last = successor(&mut sim, offsets, heir);
    assert_eq!(fetch_offset(&mut sim, last, scans), Ok(20));
}

#[test]
fn one_request_deletes_only_so_many_large_groups_and_its_retry_deletes_the_rest() {
    let mut setup = setup();
    setup.broker.coordinator.tombstone_batch_bytes = 1000;
    let (mut sim, scans, _) = three_replicas_in(setup);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let coordinator = sim.leader(offsets).unwrap();
    let groups = ["a", "b"].map(|letter| StrBytes::from(letter.repeat(10_000)));
    for group in &groups {
        sim.request(coordinator, &requests::offset_commit(group, &sim.target(scans), 1), 9)
            .unwrap();
    }

    let request = DeleteGroupsRequest::default().with_groups_names(groups.map(Into::into).into());
    let mut delete = || -> Vec<_> {
        let results = sim.request(coordinator, &request, 2).unwrap().results;
        results.iter().map(|it| ErrorCode::try_from_code(it.error_code)).collect()
    };
    assert_eq!(delete(), [None, Some(ErrorCode::CoordinatorLoadInProgress)]);
    assert_eq!(delete(), [Some(ErrorCode::GroupIdNotFound), None]);
}

#[test]
fn a_member_that_has_been_removed_or_is_behind_may_still_read_offsets() {
    let (mut sim, scans, _) = three_replicas_in(setup());
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let coordinator = sim.leader(offsets).unwrap();
    commit_offset(&mut sim, coordinator, scans, 17).unwrap();
    let topic = sim.target(scans).topic;
    let join = ConsumerGroupHeartbeatRequest::default()
        .with_group_id(GROUP.into())
        .with_member_id("present".into())
        .with_rebalance_timeout_ms(1000)
        .with_subscribed_topic_names(Some(vec![topic.clone()]))
        .with_topic_partitions(Some(Vec::new()));
    let epoch = sim.request(coordinator, &join, 1).unwrap().member_epoch;
    assert!(epoch > 0);

    for (member, epoch) in [("present", epoch - 1), ("removed", epoch)] {
        let wanted = OffsetFetchRequestTopics::default().with_name(topic.clone());
        let group = OffsetFetchRequestGroup::default()
            .with_group_id(GROUP.into())
            .with_member_id(Some(member.into()))
            .with_member_epoch(epoch)
            .with_topics(Some(vec![wanted.with_partition_indexes(vec![0])]));
        let request = OffsetFetchRequest::default().with_groups(vec![group]);
        let answer = sim.request(coordinator, &request, 9).unwrap().groups.remove(0);
        assert_eq!(answer.error_code, 0, "{member}");
        assert_eq!(answer.topics[0].partitions[0].committed_offset, 17);
    }
}

fn find_coordinator(sim: &mut Sim, node: NodeId) -> i32 {
    *sim.request(node, &FindCoordinatorRequest::default().with_key(GROUP), 3).unwrap().node_id
}

#[test]
fn a_client_that_asks_the_moment_its_coordinator_dies_is_sent_to_the_successor() {
    let (mut sim, _, offsets, old) = billing();
    let asked = brokers_of(&sim, offsets)[2];
    sim.kill(old, Crash);

    let found = find_coordinator(&mut sim, asked);
    assert_eq!(found, sim.run_until_led_by_another_than(offsets, old).to_wire());
}

#[test]
fn a_broker_names_a_coordinator_that_does_not_answer_its_ping() {
    let (mut sim, _, offsets, coordinator) = billing();
    let asked = brokers_of(&sim, offsets)[2];
    sim.lose(move |packet| packet.from == coordinator && packet.to == asked);

    assert_eq!(find_coordinator(&mut sim, asked), coordinator.to_wire());
}

#[test]
fn a_broker_that_is_not_the_coordinator_tells_librdkafka_to_ask_for_the_offsets_again() {
    let (mut sim, scans, offsets, _) = billing();
    let other = brokers_of(&sim, offsets)[1];

    let fetch = requests::offset_fetch(&GROUP, &sim.target(scans));
    let both = [ErrorCode::UnstableOffsetCommit.code(), ErrorCode::NotCoordinator.code()];
    // Under any other name it may be librdkafka, or go by a partition's last error.
    for (software, due) in [(requests::LIBRDKAFKA, &both[..1]), ("sarama", &both[..])] {
        let connection = sim.open_as(other, software);
        let response = sim.request_on(&connection, &fetch, 7).unwrap();

        assert_eq!(response.error_code, ErrorCode::NotCoordinator.code());
        let each = response.topics.iter().flat_map(|it| &it.partitions).map(|it| it.error_code);
        assert_eq!(Vec::from_iter(each), due);
    }
}

#[test]
fn it_tells_other_clients_on_each_partition_that_it_is_not_the_coordinator() {
    let (mut sim, scans, offsets, _) = billing();
    let other = brokers_of(&sim, offsets)[1];

    let fetch = requests::offset_fetch(&GROUP, &sim.target(scans)).with_require_stable(false);
    let response = sim.request(other, &fetch, 7).unwrap();

    let each = response.topics.iter().flat_map(|it| &it.partitions).map(|it| it.error_code);
    assert!(each.eq([ErrorCode::NotCoordinator.code()]));
}

#[test]
fn librdkafkas_readers_and_writers_are_told_of_a_dead_broker_at_its_own_address_for_a_while() {
    let (mut sim, _, offsets, dead) = billing();
    cut_off(&mut sim, dead);
    let live = successor(&mut sim, offsets, dead);
    let count_brokers = |sim: &mut Sim, software: &'static str, topics: Option<&[&'static str]>| {
        let connection = sim.open(live);
        let hello = ApiVersionsRequest::default().with_client_software_name(software.into());
        sim.request_on(&connection, &hello, 3).unwrap();
        let named = |name: &&'static str| {
            MetadataRequestTopic::default().with_name(Some(TopicName((*name).into())))
        };
        let topics = topics.map(|names| names.iter().map(named).collect());
        let request = MetadataRequest::default().with_topics(topics);
        let brokers = sim.request_on(&connection, &request, 9).unwrap().brokers;
        for listed in &brokers {
            let cluster = sim.cluster();
            let broker = cluster.brokers().find(|it| it.id.to_wire() == *listed.node_id).unwrap();
            let own = (broker.kafka.host.as_str(), i32::from(broker.kafka.port));
            assert_eq!((listed.host.as_str(), listed.port), own);
        }
        brokers.len()
    };

    assert_eq!(count_brokers(&mut sim, "confluent-kafka-python", Some(&["scans"])), 3);
    assert_eq!(count_brokers(&mut sim, "confluent-kafka-python", Some(&[])), 2);
    assert_eq!(count_brokers(&mut sim, "confluent-kafka-python", None), 2);
    assert_eq!(count_brokers(&mut sim, "apache-kafka-java", Some(&["scans"])), 2);
    sim.run_for(seconds(15 * 60));
    assert_eq!(count_brokers(&mut sim, "librdkafka", Some(&["scans"])), 2);
}

#[test]
fn librdkafkas_admin_client_is_told_of_a_paused_broker_for_a_few_seconds() {
    let (mut sim, _, offsets, paused) = billing();
    let others = [A, B, C].into_iter().find(|&it| it != paused).unwrap();
    let admin = sim.open_as(others, requests::LIBRDKAFKA);
    cut_off(&mut sim, paused);
    successor(&mut sim, offsets, paused);

    for (wait, count) in [(1, 3), (9, 2)] {
        sim.run_for(seconds(wait));
        let told = sim.request_on(&admin, &MetadataRequest::default(), 9).unwrap();
        assert_eq!(told.brokers.len(), count);
    }
}

#[test]
fn a_listing_that_takes_several_steps_has_every_group_once() {
    let (mut sim, scans, _, coordinator) = billing();
    for group in 0..300 {
        let commit =
            requests::offset_commit(&format!("{group:032000}").into(), &sim.target(scans), 1);
        sim.request(coordinator, &commit, 9).unwrap();
    }

    let groups = sim.request(coordinator, &ListGroupsRequest::default(), 4).unwrap().groups;

    assert!(groups.len() == 300 && groups.is_sorted_by(|a, b| a.group_id < b.group_id));
}

// A known bug: journal/bugs/dead-broker-leaves-a-listing-of-all-topics.md
#[test]
#[should_panic(expected = "the dead broker has left the answer")]
fn librdkafkas_consumer_with_a_pattern_is_told_of_a_dead_broker_too() {
    let (mut sim, scans, offsets, dead) = billing();
    cut_off(&mut sim, dead);
    let live = successor(&mut sim, offsets, dead);
    let connection = sim.open(live);
    let hello = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
    sim.request_on(&connection, &hello, 3).unwrap();
    let commit = requests::offset_commit(&GROUP, &sim.target(scans), 1);
    sim.request_on(&connection, &commit, 9).unwrap();

    let all_topics = MetadataRequest::default().with_topics(None);
    let brokers = sim.request_on(&connection, &all_topics, 9).unwrap().brokers;

    assert_eq!(brokers.len(), 3, "the dead broker has left the answer");
}

#[test]
fn librdkafka_is_told_of_a_coordinator_that_was_removed_after_a_blackout() {
    let mut setup = short_memory(4);
    setup.broker.coordinator.partitions = 1;
    let (mut sim, _, _) = three_replicas_in(setup);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let dead = sim.leader(offsets).unwrap();
    sim.nodes().for_each(|node| sim.kill(node, Crash));
    sim.nodes().filter(|&node| node != dead).for_each(|node| sim.start(node));
    sim.run_for(seconds(5));

    sim.operate(admin::Operation::RemoveBroker(dead)).unwrap();
    let live = successor(&mut sim, offsets, dead);

    let connection = sim.open(live);
    let hello = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
    sim.request_on(&connection, &hello, 3).unwrap();
    let scans = MetadataRequestTopic::default().with_name(Some(TopicName("scans".into())));
    let request = MetadataRequest::default().with_topics(Some(vec![scans]));
    let brokers = sim.request_on(&connection, &request, 9).unwrap().brokers;
    assert_eq!(brokers.len(), 4, "the removed broker has left the answer");
}

/// No stock client asks a second coordinator to leave.
#[test]
fn a_member_that_leaves_at_its_former_coordinator_does_not_keep_its_partitions_for_a_session() {
    for knows_of_successor in [false, true] {
        let (mut sim, scans, offsets, old) = billing();
        let [commit, _] = commits_of_a_member(&mut sim, old, scans);
        let leave = ConsumerGroupHeartbeatRequest::default()
            .with_group_id(GROUP.into())
            .with_member_id("member".into())
            .with_member_epoch(-1);
        let connection = sim.open(old);
        sim.pause(old);
        let new = successor(&mut sim, offsets, old);

        sim.resume(old);
        if knows_of_successor {
            sim.run_for(seconds(1));
        }
        _ = sim.request_on(&connection, &leave, 1);
        sim.run_for(seconds(6));

        let code = sim.request(new, &commit, 9).unwrap().topics[0].partitions[0].error_code;
        assert_eq!(code, ErrorCode::UnknownMemberId.code());
    }
}
