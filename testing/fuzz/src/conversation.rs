//! Kafka's requests, served by a real broker. A number that decodes may still overflow later.

use bytes::Bytes;
use hawser_model::ProducerId;
use hawser_protocol::batch::{Builder, Compression, Stamp};
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{Request, Response, StrBytes, client, consumer};

use crate::cluster::Cluster;
use crate::requests::{self, NAME, frame};
use crate::{MIB, Target, batches, join, split};

/// One connection's requests. A part that begins with [`BATCH`] stands for a Produce of the rest.
pub const SERVED_REQUESTS: Target =
    Target { name: "served-requests", run: |it| drop(serve(it)), seeds, max_heap_bytes: 64 * MIB };

/// No API key begins with this byte.
const BATCH: u8 = 0xff;
const MAX_REQUESTS: usize = 12;

pub fn serve(input: &[u8]) -> Option<Cluster> {
    let requests: Vec<_> = split(input).into_iter().take(MAX_REQUESTS).map_while(decode).collect();
    let mut cluster = (!requests.is_empty()).then(|| Cluster::start(1))?;
    // These have the broker create the topics of both coordinators.
    for key_type in [0, 1] {
        let request = FindCoordinatorRequest::default().with_key(NAME.into());
        cluster.request(decode(&frame(&request.with_key_type(key_type), 1))?);
    }
    requests.into_iter().for_each(|request| cluster.request(request));
    cluster.finish();
    Some(cluster)
}

fn decode(part: &[u8]) -> Option<Request> {
    let frame = match part.split_first()? {
        (&BATCH, batch) => frame(&produce(batches::with_length_and_crc(batch)), 12),
        _ => part.to_vec(),
    };
    Request::decode(frame.into()).ok()
}

fn produce(batch: Bytes) -> ProduceRequest {
    const LOW_ATTRIBUTES_AT: usize = 22;
    const TRANSACTIONAL: u8 = 0x10;
    let mut request =
        client::produce_request(NAME, [(0, &batches::sample(Compression::None).finish())]);
    let is_transactional =
        batch.get(LOW_ATTRIBUTES_AT).is_some_and(|attributes| attributes & TRANSACTIONAL != 0);
    request.topic_data[0].partition_data[0].records = Some(batch);
    request.with_transactional_id(is_transactional.then(name))
}

/// Each request after a write, and some conversations whose requests build on each other.
fn seeds() -> Vec<Vec<u8>> {
    let written = write(batches::sample(Compression::None));
    let singles = requests::all_versions().into_iter().map(|it| vec![written.clone(), it]);
    singles.chain(conversations()).map(|parts| join(&parts)).collect()
}

pub fn conversations() -> [Vec<Vec<u8>>; 6] {
    [
        classic_group(),
        consumer_group(),
        transaction(),
        expiring_topic(),
        fetch_session(),
        share_session(),
    ]
}

fn write(batch: Builder) -> Vec<u8> {
    [vec![BATCH], batches::input_for(&batch.finish())].concat()
}

fn name<T: From<StrBytes>>() -> T {
    StrBytes::from(NAME).into()
}

/// The cluster is deterministic, so the ids in this response hold whenever the request comes first.
fn response_to(first: &[u8]) -> Response {
    serve(first).and_then(|mut cluster| cluster.responses.pop()).expect("it is answered")
}

fn commit(member: StrBytes) -> Vec<u8> {
    use offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
    let partitions = vec![OffsetCommitRequestPartition::default()];
    let topic = OffsetCommitRequestTopic::default().with_name(name()).with_partitions(partitions);
    let request = OffsetCommitRequest::default().with_group_id(name()).with_topics(vec![topic]);
    frame(&request.with_member_id(member).with_generation_id_or_member_epoch(1), 9)
}

fn classic_group() -> Vec<Vec<u8>> {
    let subscription = consumer::Subscription::default().with_topics(vec![name()]);
    let protocol = join_group_request::JoinGroupRequestProtocol::default()
        .with_name("range".into())
        .with_metadata(consumer::encode(&subscription, 3));
    let join = JoinGroupRequest::default()
        .with_group_id(name())
        .with_group_instance_id(Some(name()))
        .with_session_timeout_ms(10_000)
        .with_rebalance_timeout_ms(1000)
        .with_protocol_type(consumer::PROTOCOL_TYPE.into())
        .with_protocols(vec![protocol]);
    let Response::JoinGroup(joined) = response_to(&frame(&join, 9)) else { unreachable!() };
    let member = || joined.member_id.clone();
    let part = sync_group_request::SyncGroupRequestAssignment::default()
        .with_member_id(member())
        .with_assignment(consumer::encode(&consumer::Assignment::default(), 3));
    let sync = SyncGroupRequest::default().with_group_id(name()).with_generation_id(1);
    let beat = HeartbeatRequest::default().with_group_id(name()).with_generation_id(1);
    vec![
        frame(&join, 9),
        frame(&sync.with_member_id(member()).with_assignments(vec![part]), 4),
        commit(member()),
        frame(&beat.with_member_id(member()), 4),
        frame(&consumer_joins(), 1),
    ]
}

fn consumer_joins() -> ConsumerGroupHeartbeatRequest {
    ConsumerGroupHeartbeatRequest::default()
        .with_group_id(name())
        .with_member_id(name())
        .with_rebalance_timeout_ms(1000)
        .with_subscribed_topic_names(Some(vec![name()]))
        .with_topic_partitions(Some(Vec::new()))
}

fn consumer_group() -> Vec<Vec<u8>> {
    let other = consumer_joins().with_member_id("u".into());
    let requests = [
        consumer_joins(),
        other.with_subscribed_topic_regex(Some("t.*".into())),
        consumer_joins().with_member_epoch(-1),
    ];
    requests.iter().map(|request| frame(request, 1)).collect()
}

fn transaction() -> Vec<Vec<u8>> {
    let init = InitProducerIdRequest::default().with_transactional_id(Some(name()));
    let init = frame(&init.with_transaction_timeout_ms(1000), 5);
    let Response::InitProducerId(producer) = response_to(&init) else { unreachable!() };
    let (id, stamp) = (producer.producer_id, batches::PRODUCER);
    let stamp = Stamp { id: ProducerId::from_wire(id.0).expect("it was given an id"), ..stamp };
    let offsets = TxnOffsetCommitRequest::default().with_transactional_id(name());
    let end = EndTxnRequest::default().with_transactional_id(name()).with_committed(true);
    vec![
        init,
        write(batches::sample(Compression::None).transactional(stamp)),
        frame(&offsets.with_group_id(name()).with_producer_id(id), 5),
        frame(&end.with_producer_id(id), 5),
    ]
}

fn expiring_topic() -> Vec<Vec<u8>> {
    use incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
    const TOPIC_RESOURCE: i8 = 2;
    let configs = [
        ("cleanup.policy", "compact,delete"),
        ("retention.ms", "1000"),
        ("segment.ms", "1000"),
        ("min.compaction.lag.ms", "1000"),
        ("delete.retention.ms", "1000"),
    ];
    let set = |(key, value): (&'static str, &'static str)| {
        AlterableConfig::default().with_name(key.into()).with_value(Some(value.into()))
    };
    let topic = AlterConfigsResource::default().with_resource_type(TOPIC_RESOURCE);
    let topic = topic.with_resource_name(name()).with_configs(configs.map(set).into());
    let alter = IncrementalAlterConfigsRequest::default().with_resources(vec![topic]);
    vec![frame(&alter, 1), write(batches::sample(Compression::None))]
}

fn fetch_session() -> Vec<Vec<u8>> {
    let partition = fetch_request::FetchPartition::default().with_partition_max_bytes(1000);
    let topic = fetch_request::FetchTopic::default().with_topic(name());
    let open =
        FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_session_epoch(0);
    let open = open.with_topics(vec![topic.with_partitions(vec![partition])]);
    let Response::Fetch(opened) = response_to(&frame(&open, 12)) else { unreachable!() };
    let next = open.clone().with_session_id(opened.session_id).with_session_epoch(1);
    vec![frame(&open, 12), write(batches::sample(Compression::Lz4)), frame(&next, 12)]
}

fn share_session() -> Vec<Vec<u8>> {
    use alter_share_group_offsets_request::*;
    use share_fetch_request::*;
    let topic = AlterShareGroupOffsetsRequestTopic::default().with_topic_name(name());
    let topic = topic.with_partitions(vec![Default::default()]);
    let reset = frame(
        &AlterShareGroupOffsetsRequest::default().with_group_id(name()).with_topics(vec![topic]),
        0,
    );
    let Response::AlterShareGroupOffsets(known) = response_to(&reset) else { unreachable!() };
    let topic = FetchTopic::default().with_topic_id(known.responses[0].topic_id);
    let open =
        ShareFetchRequest::default().with_group_id(Some(name())).with_member_id(Some(name()));
    let open = open.with_max_wait_ms(500).with_max_records(9);
    let open = open.with_topics(vec![topic.with_partitions(vec![Default::default()])]);
    let mut next = open.clone().with_share_session_epoch(1);
    let release = AcknowledgementBatch::default().with_acknowledge_types(vec![2]);
    next.topics[0].partitions[0].acknowledgement_batches = vec![release];
    vec![reset, write(batches::sample(Compression::None)), frame(&open, 2), frame(&next, 2)]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A seed that is refused at the door would leave the code behind it unfuzzed.
    #[test]
    fn no_request_in_a_conversation_is_refused() {
        for parts in conversations() {
            let responses = serve(&join(&parts)).unwrap().responses;
            assert_eq!(responses.len(), 2 + parts.len());
            for response in responses[2..].iter().map(|response| format!("{response:?}")) {
                let succeeded = response.matches("error_code: 0").count();
                assert_eq!(response.matches("error_code").count(), succeeded, "{response}");
                assert!(
                    !response.contains("Err(") && !response.contains("error: Some"),
                    "{response}"
                );
            }
        }
    }
}
