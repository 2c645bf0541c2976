//! Clients that ignore what they are told.

use std::num::NonZeroU64;

use hawser_access::User;
use hawser_model::metadata::{Entity, EntityName, Quota, QuotaKind, Quotas};
use hawser_model::{LeaderEpoch, Offset, ProducerId};
use hawser_protocol::batch::Stamp;
use hawser_protocol::kafka::fetch::{self, Fetched, PartitionResult};
use hawser_protocol::kafka::messages::fetch_request::FetchTopic;
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::list_groups_response::ListedGroup;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::{
    DescribeConfigsRequest, ElectLeadersRequest, GroupId, JoinGroupRequest, ListGroupsRequest,
    ListGroupsResponse, MetadataRequest, ProduceRequest, TopicName,
};
use hawser_protocol::kafka::{TopicRef, produce};

use super::*;

impl Rig {
    /// Sets the default quota for each client id. A rate of 0 removes it.
    pub(super) fn limit(&self, measure: QuotaKind, per_second: u64) {
        let (mut quotas, entity) = (Quotas::default(), Entity::default());
        let entity = Entity { client_id: Some(EntityName::Default), ..entity };
        quotas.apply(&Quota { entity, measure, per_second: NonZeroU64::new(per_second) });
        self.clients.limiter.set(quotas);
    }
}

fn fetch() -> Vec<u8> {
    frame(&FetchRequest::default(), 4, 0)
}

/// A Fetch response with this many bytes of records, in batches of 32 KiB.
fn records(bytes: usize) -> Response {
    let (time, value) = (Timestamp::new(1), vec![7; 32 << 10]);
    let batch = Builder::new().record(time, None, Some(&value)).finish();
    let batches = vec![batch.place(Offset::ZERO, LeaderEpoch::new(1), time); bytes / value.len()];
    let result = Ok(Fetched { batches, ..Fetched::default() });
    let partitions =
        vec![PartitionResult { topic: TopicRef::Name("scans".into()), index: 0, result }];
    fetch::Response { partitions, ..Default::default() }.into()
}

/// The same request, with another first letter to its client id.
fn renamed(frame: &[u8], letter: u8) -> Vec<u8> {
    const CLIENT_ID_AT: usize = 14;
    [&frame[..CLIENT_ID_AT], &[letter], &frame[CLIENT_ID_AT + 1..]].concat()
}

#[tokio::test]
async fn a_producer_over_its_quota_is_told_to_wait_and_not_heard_until_the_quota_is_lifted() {
    let mut rig = Rig::cramped().await;
    rig.limit(QuotaKind::ProducedBytes, 1);
    let small = produce(Compression::None, &[1000]);
    let mut greedy = rig.client_sending(&small.repeat(2)).await;
    let (id, _) = rig.request().await;
    rig.respond(id, produce::Response::default().into());
    let told_ms = read_answer::<ProduceRequest>(&mut greedy, 9).await.throttle_time_ms;
    assert!((900_000..1_200_000).contains(&told_ms), "{told_ms}");
    rig.expect_no_request().await;

    let _other = rig.client_sending(&renamed(&small, b'H')).await;
    assert_ne!(rig.request().await.0.connection, id.connection);
    rig.limit(QuotaKind::ProducedBytes, 0);
    assert_eq!(rig.request().await.0.connection, id.connection);
}

#[tokio::test]
async fn a_batch_that_is_discarded_as_too_large_counts_toward_the_quota() {
    let mut rig = Rig::cramped().await;
    rig.limit(QuotaKind::ProducedBytes, 1000);
    let batch = Builder::new().record(Timestamp::new(1), None, Some(&vec![7; 3 * MIB])).finish();
    rig.send_meanwhile(frame(&client::produce_request("scans", [(0, &batch)]), 9, 0).repeat(2));
    let (id, _) = rig.request().await;
    rig.answer(id);
    rig.expect_no_request().await;

    rig.limit(QuotaKind::ProducedBytes, 0);
    assert_eq!(rig.request().await.0.connection, id.connection);
}

#[tokio::test]
async fn muted_producers_hold_no_memory_that_others_need() {
    let mut rig = Rig::cramped().await;
    rig.limit(QuotaKind::ProducedBytes, 1);
    let (small, big) = (produce(Compression::None, &[1000]), produce(Compression::None, &[MIB]));
    for name in b'A'..=b'Z' {
        rig.send_meanwhile([renamed(&small, name), renamed(&big, name)].concat());
        let (id, _) = rig.request().await;
        rig.answer(id);
    }
    rig.send_meanwhile(big);
    assert_eq!(rig.request().await.1.header.client_id.unwrap().as_str(), "hawser");
    assert_eq!(rig.metrics.client_connections_evicted.get(), 0);
}

#[tokio::test]
async fn reconnecting_does_not_escape_a_debt() {
    let mut rig = Rig::new(|_| {}).await;
    rig.limit(QuotaKind::ProducedBytes, 1);
    let small = produce(Compression::None, &[1000]);
    drop(rig.client_sending(&small).await);
    rig.request().await;
    let _again = rig.client_sending(&small).await;
    while rig.metrics.client_requests_throttled.get() == 0 {
        rig.expect_no_request().await;
    }
}

#[tokio::test]
async fn a_reader_is_given_a_seconds_worth_and_may_still_ask_other_things_while_it_waits() {
    let mut rig = Rig::new(|_| {}).await;
    rig.limit(QuotaKind::FetchedBytes, 10);
    let mut reader = rig.client_sending(&fetch()).await;
    let (id, request) = rig.request().await;
    assert!(matches!(request.body, RequestBody::Fetch(fetch) if fetch.max_bytes == 10));
    rig.respond(id, records(32 << 10));
    assert!(read_answer::<FetchRequest>(&mut reader, 4).await.throttle_time_ms > 3_000_000);

    reader.write_all(&[pings(1), fetch()].concat()).await.unwrap();
    assert!(matches!(rig.request().await.1.body, RequestBody::ApiVersions(_)));
    rig.expect_no_request().await;
}

#[tokio::test]
async fn a_flood_of_requests_is_served_no_faster_than_its_quota() {
    let mut rig = Rig::new(|_| {}).await;
    rig.limit(QuotaKind::Requests, 100);
    let began = std::time::Instant::now();
    let _flood = rig.client_sending(&pings(151)).await;
    for _ in 0..151 {
        let (id, _) = rig.request().await;
        rig.answer(id);
    }
    assert!(began.elapsed() >= Duration::from_millis(499));
}

#[tokio::test]
async fn readers_that_do_not_read_are_given_ever_less_and_then_dropped() {
    let mut rig = Rig::new(|limits| limits.response_memory_bytes = 16 * MIB as u32).await;
    let mut hoarders = Vec::new();
    for _ in 0..40 {
        // The answer is stuck behind another, where not even the kernel can take it.
        let hoarder = rig.client_sending(&[pings(1), fetch()].concat()).await;
        rig.request().await;
        hoarders.push((hoarder, rig.request().await.0));
    }
    hoarders.iter().for_each(|(_, id)| rig.respond(*id, records(16 * MIB)));

    let mut reader = rig.client_sending(&fetch()).await;
    let (id, _) = rig.request().await;
    rig.respond(id, records(16 * MIB));
    let answer = read_answer::<FetchRequest>(&mut reader, 4).await;
    let given = answer.responses[0].partitions[0].records.as_ref().unwrap().len();
    assert!((32 << 10..MIB).contains(&given), "{given}");
    rig.next(|event| matches!(event, Event::Disconnected(_)).then_some(())).await;
    assert!(rig.metrics.client_connections_evicted.get() > 0);

    // Their memory comes back although the broker still owes each of them an answer.
    drop(hoarders);
    while rig.metrics.client_connections.get() > 1 {
        rig.expect_no_request().await;
    }
    reader.write_all(&fetch()).await.unwrap();
    let RequestBody::Fetch(again) = rig.request().await.1.body else { panic!() };
    assert!(again.max_bytes as usize > MIB / 2);
}

#[tokio::test]
async fn unread_listings_count_too_and_beyond_twice_the_limit_close_their_connections() {
    let mut rig = Rig::new(|limits| limits.response_memory_bytes = 2 * MIB as u32).await;
    let group = ListedGroup::default().with_group_id(GroupId("g".repeat(MIB / 64).into()));
    let groups = ListGroupsResponse::default().with_groups(vec![group; 64]);
    let mut hoarders = Vec::new();
    for _ in 0..10 {
        // The answer is stuck behind another, where not even the kernel can take it.
        let requests = [pings(1), frame(&ListGroupsRequest::default(), 0, 1)].concat();
        let hoarder = rig.client_sending(&requests).await;
        let (ping, listing) = (rig.request().await.0, rig.request().await.0);
        rig.respond(listing, groups.clone().into());
        hoarders.push((hoarder, ping));
    }
    let mut served = 0;
    for (hoarder, ping) in hoarders.iter_mut().rev() {
        rig.answer(*ping);
        next_answer(hoarder).await;
        served += next_answer(hoarder).await.iter().count();
    }
    assert!((1..=4).contains(&served), "{served} answers of 1 MiB were kept");
}

#[tokio::test]
async fn nothing_overtakes_a_listing_but_it_need_only_be_answered_and_not_read() {
    let mut rig = Rig::new(|_| {}).await;
    let listing = frame(&ListGroupsRequest::default(), 0, 1);
    let _client = rig.client_sending(&[fetch(), listing, pings(1)].concat()).await;
    let (_long_poll, listing) = (rig.request().await, rig.request().await.0);
    rig.expect_no_request().await;
    rig.answer(listing);
    assert!(matches!(rig.request().await.1.body, RequestBody::ApiVersions(_)));
}

#[tokio::test]
async fn large_requests_that_wait_behind_their_own_long_polls_hold_no_memory_that_writes_need() {
    let mut rig = Rig::cramped().await;
    let topic = FetchTopic::default().with_topic(TopicName("x".repeat(MIB / 64).into()));
    let large = frame(&FetchRequest::default().with_topics(vec![topic; 100]), 4, 1);
    for _ in 0..5 {
        rig.send_meanwhile([fetch(), large.clone()].concat());
        rig.request().await;
    }
    rig.expect_no_request().await;
    rig.send_meanwhile(produce(Compression::None, &[3 * MIB / 2]));
    assert!(matches!(rig.request().await.1.body, RequestBody::Produce(_)));
}

#[tokio::test]
async fn only_a_few_listings_of_groups_are_gathered_at_once() {
    let mut rig = Rig::new(|_| {}).await;
    (0..20).for_each(|_| rig.send_meanwhile(frame(&ListGroupsRequest::default(), 0, 0)));
    for _ in 0..hawser_broker::admission::ADMIN_AT_ONCE {
        rig.request().await;
    }
    rig.expect_no_request().await;
}

#[tokio::test]
async fn only_a_few_requests_wait_for_the_controller_at_once_and_changes_hold_up_no_reads() {
    let mut rig = Rig::new(|_| {}).await;
    (0..20).for_each(|_| rig.send_meanwhile(frame(&ElectLeadersRequest::default(), 2, 0)));
    let (first, _) = rig.request().await;
    for _ in 1..hawser_broker::admission::ADMIN_AT_ONCE {
        rig.request().await;
    }
    rig.expect_no_request().await;

    rig.send_meanwhile(frame(&DescribeConfigsRequest::default(), 4, 0));
    assert!(matches!(rig.request().await.1.body, RequestBody::DescribeConfigs(_)));
    rig.answer(first);
    assert!(matches!(rig.request().await.1.body, RequestBody::ElectLeaders(_)));
    rig.expect_no_request().await;
}

#[tokio::test]
async fn a_client_that_makes_up_producers_is_cut_off_while_known_ones_go_on() {
    let mut rig = Rig::new(|limits| limits.new_producers_per_second = Some(1)).await;
    let by_producers = |ids: std::ops::Range<u64>| {
        let batch = |id| {
            let stamp = Stamp {
                id: ProducerId::new(id),
                epoch: Default::default(),
                sequence: Some(Default::default()),
            };
            Builder::new().producer(stamp).record(Timestamp::new(1), None, None).finish()
        };
        frame(&client::produce_request("scans", (0..).zip(&Vec::from_iter(ids.map(batch)))), 9, 0)
    };
    let mut forger = rig.client_sending(&by_producers(0..1000)).await;
    assert_eq!(next_answer(&mut forger).await, None);
    let _known = rig.client_sending(&by_producers(0..1)).await;
    assert!(
        matches!(rig.request().await.1.body, RequestBody::Produce(it) if it.partitions.len() == 1)
    );
}

#[tokio::test]
async fn huge_requests_reach_the_broker_one_to_a_step_while_writes_and_small_ones_pass() {
    let mut rig = Rig::new(|_| {}).await;
    let name = MetadataRequestTopic::default().with_name(Some(TopicName("scans".into())));
    let huge = frame(&MetadataRequest::default().with_topics(Some(vec![name; 50_000])), 1, 0);
    (0..3).for_each(|_| rig.send_meanwhile(huge.clone()));
    let (first, _) = rig.request().await;
    rig.expect_no_request().await;

    for other in [produce(Compression::None, &[MIB]), pings(1)] {
        rig.send_meanwhile(other);
        assert!(!matches!(rig.request().await.1.body, RequestBody::Metadata(_)));
    }
    rig.answer(first);
    assert!(matches!(rig.request().await.1.body, RequestBody::Metadata(_)));
    rig.expect_no_request().await;
}

#[tokio::test]
async fn a_slow_reader_that_keeps_reading_outlasts_one_that_has_stopped() {
    let mut rig = Rig::new(|limits| limits.response_memory_bytes = 64 * MIB as u32).await;
    let mut readers = Vec::new();
    for number in 0..2 {
        // Unlike a socket, a pipe holds no more than it is told to.
        let (mut reader, ours) = tokio::io::duplex(1 << 10);
        let (id, clients) = (ConnectionId(number), Arc::clone(&rig.clients));
        let pipeline = Arc::new(Pipeline::default());
        clients.pipelines.write().insert(id, Arc::clone(&pipeline));
        tokio::spawn(async move {
            let (client, (input, output)) = ([127, 0, 0, 1].into(), tokio::io::split(ours));
            let connection = Connection {
                id,
                client,
                listener: &Listener::open(),
                pipeline: &pipeline,
                clients: &clients,
                pool_entry: None.into(),
            };
            connection.converse((User::anonymous(), None), input, output).await;
        });
        reader.write_all(&fetch()).await.unwrap();
        let (id, _) = rig.request().await;
        rig.respond(id, records(MIB));
        readers.push(reader);
    }
    let large = &mut Response::Encoded(vec![0; 40 * MIB].into());
    let _of_others = rig.clients.unread.hold(large, 0, &Arc::default());

    let slow = &mut readers[0];
    let mut left = slow.read_u32().await.unwrap() as usize;
    while rig.metrics.client_connections_evicted.get() == 0 {
        left -= slow.read_exact(&mut [0; 1 << 10]).await.unwrap();
        tokio::time::sleep(A_WHILE / 4).await;
    }
    slow.read_exact(&mut vec![0; left]).await.expect("it was dropped too");
}

#[tokio::test]
async fn requests_that_wait_for_others_do_not_use_up_the_memory_that_those_need() {
    let mut rig = Rig::new(|limits| limits.request_memory_bytes = 16 << 10).await;
    let protocol = JoinGroupRequestProtocol::default().with_metadata(vec![0; 10_000].into());
    let join = frame(&JoinGroupRequest::default().with_protocols(vec![protocol]), 5, 0);
    let poll = FetchRequest::default().with_rack_id("x".repeat(10_000).into());
    for waits in [join, frame(&poll, 11, 0)] {
        for _ in 0..5 {
            rig.send_meanwhile(waits.clone());
            rig.request().await;
        }
    }
}

#[tokio::test]
async fn a_huge_long_poll_is_cut_short_and_ordinary_requests_pass_it() {
    let mut rig = Rig::new(|limits| limits.request_memory_bytes = MIB as u32).await;
    let poll = FetchRequest::default().with_max_wait_ms(60_000);
    let topic = FetchTopic::default().with_topic(TopicName("x".repeat(MIB / 64).into()));
    rig.send_meanwhile(frame(&poll.clone().with_topics(vec![topic; 64]), 12, 0));
    let RequestBody::Fetch(huge) = rig.request().await.1.body else { panic!() };
    rig.send_meanwhile(frame(&poll, 12, 0));
    let RequestBody::Fetch(ordinary) = rig.request().await.1.body else { panic!() };
    assert_eq!((huge.max_wait_ms, ordinary.max_wait_ms), (500, 60_000));
}

#[tokio::test]
async fn a_connection_that_is_answered_promptly_passes_writes_that_have_taken_all_the_memory() {
    let mut rig = Rig::cramped().await;
    let mut healthy = rig.client_sending(&produce(Compression::None, &[100])).await;
    let (first, _) = rig.request().await;
    rig.answer(first);
    (0..20).for_each(|_| rig.send_meanwhile(produce(Compression::None, &[MIB / 2; 2])));
    while timeout(A_WHILE, rig.request()).await.is_ok() || !rig.clients.gate.writes_wait() {}

    let large = produce(Compression::None, &[MIB / 2]);
    let passes = async { while rig.request().await.0.connection != first.connection {} };
    tokio::join!(healthy.write_all(&large), passes).0.unwrap();
}
