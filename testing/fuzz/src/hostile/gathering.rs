//! An answer that is gathered over several steps holds memory before any connection is charged for it.

use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;

use super::*;

#[test]
fn fetches_that_wait_for_the_disks_together_gather_only_so_much_and_each_gets_records() {
    const PARTITIONS: i32 = 16;
    const BATCH_BYTES: usize = 1_000_000;
    let mut cluster = Cluster::with(1, 100, |settings| settings.tail_bytes = 0);
    let topic = CreatableTopic::default().with_name(name(HONEST)).with_num_partitions(PARTITIONS);
    let topics = vec![topic.with_replication_factor(1)];
    answer_to(&mut cluster, &CreateTopicsRequest::default().with_topics(topics), 7);
    let batch = Builder::new().record(Timestamp::new(1), None, Some(&[7; BATCH_BYTES])).finish();
    let write = client::produce_request(HONEST, (0..PARTITIONS).map(|index| (index, &batch)));
    answer_to(&mut cluster, &write, 9);
    let fetch = |&partition_bytes: &i32| {
        let partition = FetchPartition::default().with_partition_max_bytes(partition_bytes);
        let partitions = (0..PARTITIONS).map(|index| partition.clone().with_partition(index));
        let topic = FetchTopic::default().with_topic(name(HONEST));
        let topics = vec![topic.with_partitions(partitions.collect())];
        Request::decode(frame(&FetchRequest::default().with_topics(topics), 11).into()).unwrap()
    };
    let mut fetch_together = |partition_bytes: &[i32]| {
        cluster.request_together(partition_bytes.iter().map(fetch));
        Vec::from_iter(cluster.responses.drain(..).map(|response| match response {
            Response::Fetch(it) => it.record_bytes() / BATCH_BYTES,
            other => panic!("{other:?}"),
        }))
    };

    let batches = fetch_together(&[1 << 20; 20]);
    assert_eq!((batches.iter().sum::<usize>(), batches.iter().min()), (200, Some(&1)));
    // A first batch is sent whatever its share, also if it finds no memory to wait in.
    assert_eq!(fetch_together(&[500_000; 30]), [1; 30]);
    assert_eq!(fetch_together(&[1 << 20]), [16]);
}

fn long_name<T: From<StrBytes>>(number: usize) -> T {
    StrBytes::from(format!("{number:032000}")).into()
}

/// The last answer, as it is sent.
fn body_of_answer<C: Call>(cluster: &mut Cluster, request: &C, version: i16) -> Bytes {
    cluster.request(Request::decode(frame(request, version).into()).unwrap());
    cluster.await_answers();
    cluster.responses.pop().unwrap().encode_body(version).unwrap()
}

fn with_coordinators(adjust: fn(&mut hawser_broker::Settings)) -> Cluster {
    let mut cluster = Cluster::with(1, 100, adjust);
    for key_type in [0, 1] {
        let find = FindCoordinatorRequest::default().with_key(name(NAME));
        answer_to(&mut cluster, &find.with_key_type(key_type), 1);
    }
    cluster
}

/// Tries to make that many transactional ids of 32,000 bytes, and returns how many it has made.
fn make_long_ids(cluster: &mut Cluster, count: usize) -> usize {
    let init = InitProducerIdRequest::default().with_transaction_timeout_ms(1000);
    let is_made = |&number: &usize| {
        let answer =
            answer_to(cluster, &init.clone().with_transactional_id(Some(long_name(number))), 4);
        matches!(answer, Response::InitProducerId(it) if it.error_code == 0)
    };
    (0..count).filter(is_made).count()
}

#[test]
fn a_client_with_long_transactional_ids_does_not_keep_them_all_from_being_listed() {
    let mut cluster = with_coordinators(|settings| settings.coordinator.memory_bytes = 2 << 30);
    assert_eq!(make_long_ids(&mut cluster, 4200), 4200);

    let mut body = body_of_answer(&mut cluster, &ListTransactionsRequest::default(), 0);

    let listing = ListTransactionsResponse::decode(&mut body, 0).unwrap();
    assert_eq!((listing.error_code, listing.transaction_states.len()), (0, 4200));
}

#[test]
fn a_listing_of_full_coordinators_takes_at_most_an_eighth_of_their_memory() {
    const MEMORY_BYTES: usize = 8 << 20;
    let start = || with_coordinators(|settings| settings.coordinator.memory_bytes = MEMORY_BYTES);
    let is_an_eighth = |body: Bytes| (MEMORY_BYTES / 10..=MEMORY_BYTES / 8).contains(&body.len());
    let mut cluster = start();
    make_long_ids(&mut cluster, 100);
    assert!(is_an_eighth(body_of_answer(&mut cluster, &ListTransactionsRequest::default(), 0)));

    let protocol = JoinGroupRequestProtocol::default().with_name(name(NAME));
    let join = JoinGroupRequest::default().with_session_timeout_ms(600_000);
    let join = join.with_rebalance_timeout_ms(1000).with_protocols(vec![protocol]);
    let mut cluster = start();
    for number in 0..100 {
        let id = StrBytes::from(number.to_string()).into();
        let join = join.clone().with_group_id(id).with_protocol_type(long_name(number));
        body_of_answer(&mut cluster, &join, 1);
    }
    assert!(is_an_eighth(body_of_answer(&mut cluster, &ListGroupsRequest::default(), 5)));
}

#[test]
fn groups_are_listed_in_every_version() {
    let mut cluster = with_coordinators(|_| {});
    answer_to(&mut cluster, &heartbeat(0), 1);
    for version in 0..=5 {
        let mut body = body_of_answer(&mut cluster, &ListGroupsRequest::default(), version);
        let groups = ListGroupsResponse::decode(&mut body, version).unwrap().groups;
        assert_eq!((groups.len(), groups[0].group_id.as_str(), body.len()), (1, HONEST, 0));
    }
}
