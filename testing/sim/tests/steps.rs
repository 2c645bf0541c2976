//! A broker's step stays short, whatever share groups do. A simulated step takes no time, so the bytes that it
//! allocates stand for its work.
//!
//! It is a program of its own, since it replaces the global allocator.

use hawser_model::{PartitionId, Timestamp};
use hawser_protocol::batch::{Builder, Compression};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::*;
use hawser_protocol::kafka::messages::share_fetch_request::*;
use hawser_protocol::kafka::messages::{FindCoordinatorRequest, ShareGroupHeartbeatRequest};
use hawser_share_judge::history::Partition;
use hawser_sim::agenda::{FIRST_WALL_MILLIS, millis, seconds};
use hawser_sim::clients::{TopicPlan, requests};
use hawser_sim::story::{A, Connection, Parcel};
use hawser_sim::world::Count;
use hawser_sim::{Setup, Sim};

const REJECT: i8 = 3;

/// One broker, and a topic with this many partitions.
fn depot(partitions: i32, adjust: impl FnOnce(&mut Setup)) -> (Sim, Vec<PartitionId>) {
    let mut setup = Setup { brokers: 1, ..Setup::default() };
    let fixed_secret = setup.storage.fixed_secret;
    setup.storage = hawser_storage::Options { fixed_secret, ..Default::default() };
    setup.broker.coordinator.partitions = 1;
    setup.controller.default_replication_factor = 1;
    adjust(&mut setup);
    let mut sim = Sim::with_seed(setup, 0);
    sim.meter.count_allocations_with(|work| allocation_counter::measure(work).bytes_total);
    let plan = TopicPlan { name: "jobs".into(), partitions, replicas: 1, ..TopicPlan::default() };
    assert_eq!(sim.request(A, &plan.request(), 7).unwrap().topics[0].error_code, 0);
    sim.request(A, &FindCoordinatorRequest::default(), 3).unwrap();
    sim.run_for(seconds(2));
    let topic = sim.cluster().topic_named("jobs").unwrap().id;
    (sim, (0..partitions.cast_unsigned()).map(|index| PartitionId { topic, index }).collect())
}

/// The only member of a new group, with its next request. It has loaded all these partitions, which must be empty.
fn member(
    sim: &mut Sim,
    group: usize,
    jobs: &[PartitionId],
    configs: &[(&'static str, &'static str)],
) -> (Connection, ShareFetchRequest) {
    let (group, target) = (StrBytes::from(group.to_string()), sim.target(jobs[0]));
    if !configs.is_empty() {
        let config = |it: &(&'static str, &'static str)| {
            AlterableConfig::default().with_name(it.0.into()).with_value(Some(it.1.into()))
        };
        let resource = AlterConfigsResource::default()
            .with_resource_type(32)
            .with_resource_name(group.clone());
        let resources = vec![resource.with_configs(configs.iter().map(config).collect())];
        let request = IncrementalAlterConfigsRequest::default().with_resources(resources);
        assert_eq!(sim.request(A, &request, 1).unwrap().responses[0].error_code, 0);
    }
    let join = ShareGroupHeartbeatRequest::default()
        .with_group_id(group.clone().into())
        .with_member_id("ann".into())
        .with_subscribed_topic_names(Some(vec![target.topic]));
    assert_eq!(sim.request(A, &join, 1).unwrap().error_code, 0);
    let row =
        |it: &PartitionId| FetchPartition::default().with_partition_index(it.index.cast_signed());
    let topic = FetchTopic::default()
        .with_topic_id(target.topic_id)
        .with_partitions(jobs.iter().map(row).collect());
    let fetch = ShareFetchRequest::default()
        .with_group_id(Some(group.into()))
        .with_member_id(Some("ann".into()))
        .with_max_records(500)
        .with_max_bytes(1 << 20)
        .with_topics(vec![topic]);
    let connection = sim.open(A);
    assert_eq!(sim.request_on(&connection, &fetch, 2).unwrap().error_code, 0);
    sim.run_for(millis(50));
    (connection, fetch.with_share_session_epoch(1).with_max_wait_ms(20_000))
}

/// The largest step that follows one small write to every partition, while each group's member waits for more.
fn after_a_write_to_all(groups: usize, partitions: i32) -> u64 {
    let (mut sim, jobs) = depot(partitions, |_| {});
    let members = Vec::from_iter((0..groups).map(|it| member(&mut sim, it, &jobs, &[])));
    let fetches =
        members.into_iter().map(|(on, fetch)| sim.begin_on(&on, &fetch.with_min_bytes(1 << 20), 2));
    let fetches = Vec::from_iter(fetches);
    sim.run_for(millis(500));
    let parcels = Vec::from_iter(
        jobs.iter().map(|&it| (sim.target(it), Parcel::plain(it, &it.index.to_string()))),
    );
    let batches = Vec::from_iter(parcels.iter().map(|it| (&it.0, &it.1.batch)));
    sim.meter.take_largest_step();
    sim.request(A, &requests::produce(&batches, seconds(10)), 12).unwrap();
    sim.run_for(millis(200));
    let largest = sim.meter.take_largest_step();
    for fetch in &fetches {
        assert!(!fetch.is_answered());
    }
    sim.run_for(seconds(20));
    for fetch in &fetches {
        let answer = sim.finish::<ShareFetchRequest>(fetch).unwrap();
        assert_eq!(answer.responses[0].partitions.len(), jobs.len());
    }
    largest
}

#[test]
fn a_fetch_that_waits_on_four_times_the_partitions_costs_at_most_five_times_as_much() {
    let [few, many] = [100, 400].map(|partitions| after_a_write_to_all(1, partitions));
    assert!(many <= 5 * few, "{few} and {many} bytes");
}

#[test]
fn four_times_the_waiting_groups_do_not_make_a_step_twice_as_long() {
    let [few, many] = [20, 80].map(|groups| after_a_write_to_all(groups, 50));
    assert!(many < 2 * few, "{few} and {many} bytes");
}

#[test]
fn no_step_decompresses_a_record_for_its_dead_letter() {
    const PLAIN_BYTES: usize = 4 << 20;
    let (mut sim, jobs) = depot(1, |_| {});
    // Only then can the checks read compressed batches.
    let name = Partition { topic: sim.target(jobs[0]).topic_id, index: 0 };
    sim.checks.watch_shares_of(jobs[0], name);
    let settings = [("errors.deadletterqueue.group.enable", "true")];
    let letters = sim.create_named_partition("dlq.jobs".into(), [A], &settings);
    let configs = [
        ("errors.deadletterqueue.topic.name", "dlq.jobs"),
        ("errors.deadletterqueue.copy.record.enable", "true"),
    ];
    let (connection, mut fetch) = member(&mut sim, 0, &jobs, &configs);
    let (time, document) = (Timestamp::new(FIRST_WALL_MILLIS), "x".repeat(PLAIN_BYTES));
    let batch = Builder::new().compression(Compression::Snappy).record(
        time,
        None,
        Some(document.as_bytes()),
    );
    sim.write(&Parcel::of(jobs[0], batch.finish()));
    assert_eq!(sim.request_on(&connection, &fetch, 2).unwrap().responses.len(), 1);

    sim.meter.take_largest_step();
    let rejection = AcknowledgementBatch::default().with_acknowledge_types(vec![REJECT]);
    fetch.topics[0].partitions[0].acknowledgement_batches.push(rejection);
    sim.request_on(&connection, &fetch.with_share_session_epoch(2), 2).unwrap();
    sim.run_for(seconds(1));
    let largest = sim.meter.take_largest_step();
    assert!(largest < PLAIN_BYTES as u64 / 2, "{largest} bytes");
    assert!(sim.consume(letters) == [document]);
}

#[test]
fn nothing_is_read_for_a_member_that_does_not_fetch() {
    let [without_member, with_member] = [false, true].map(|has_member| {
        let (mut sim, jobs) = depot(1, |it| it.broker.tail_bytes = 1);
        let (connection, _) = member(&mut sim, 0, &jobs, &[]);
        if !has_member {
            sim.close(&connection);
        }
        for digit in ["1", "2"] {
            sim.write(&Parcel::plain(jobs[0], &digit.repeat(500_000)));
        }
        sim.meter.take(Count::DiskAllocations);
        sim.run_for(seconds(20));
        sim.meter.take(Count::DiskAllocations)
    });
    assert!(with_member < without_member + 500_000, "{without_member} and {with_member} bytes");
}
