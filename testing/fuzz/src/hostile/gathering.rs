//! An answer that is gathered over several steps holds memory before any connection is charged for it.

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};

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

/// The error code and the number of rows of a ListTransactions, after that many ids of 32,000 bytes.
fn listing_of_long_ids(count: usize) -> (i16, usize) {
    let mut cluster = Cluster::with(1, 100, |settings| settings.coordinator.memory_bytes = 1 << 30);
    let find = FindCoordinatorRequest::default().with_key(name(NAME)).with_key_type(1);
    answer_to(&mut cluster, &find, 1);
    for number in 0..count {
        let id = StrBytes::from(format!("{number:032000}")).into();
        let init = InitProducerIdRequest::default().with_transactional_id(Some(id));
        answer_to(&mut cluster, &init.with_transaction_timeout_ms(1000), 4);
    }
    cluster.request(Request::decode(frame(&ListTransactionsRequest::default(), 0).into()).unwrap());
    cluster.await_answers();
    let Some(Response::ListTransactions(it)) = cluster.responses.pop() else { panic!() };
    (it.error_code, it.transaction_states.len())
}

#[test]
fn a_listing_that_would_be_huge_is_refused() {
    assert_eq!(listing_of_long_ids(4100), (0, 4100));
    assert_eq!(listing_of_long_ids(4200), (ErrorCode::PolicyViolation.code(), 0));
}

// A known bug: journal/bugs/huge-listing-is-refused.md
#[test]
#[should_panic(expected = "the listing is refused")]
fn a_client_with_long_transactional_ids_does_not_keep_them_all_from_being_listed() {
    assert_eq!(listing_of_long_ids(4200).0, 0, "the listing is refused");
}
