//! Batches and requests made by hand, all for a topic's first partition.

use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use hawser_clients::name;
use hawser_model::{ProducerEpoch, ProducerId, Timestamp, TransactionSerial};
use hawser_protocol::batch::{Builder, Outcome, Submitted};
use hawser_protocol::kafka::client;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::list_offsets_request::*;
use hawser_protocol::kafka::messages::offset_fetch_request::OffsetFetchRequestTopic;
use hawser_protocol::kafka::messages::*;

/// Fixed, so that two brokers get the same bytes, and recent, so that retention spares them.
pub static FIRST_TIME: LazyLock<i64> =
    LazyLock::new(|| UNIX_EPOCH.elapsed().expect("it is after 1970").as_millis() as i64);

/// Keyed records, a second apart.
pub fn batch(records: i64) -> Builder {
    (0..records).fold(Builder::new(), |builder, number| {
        builder.record(Timestamp::new(*FIRST_TIME + 1000 * number), Some(b"key"), Some(b"value"))
    })
}

pub fn produce(topic: &str, batch: &Submitted) -> ProduceRequest {
    client::produce_request(topic, [(0, batch)])
}

pub fn produce_bytes(topic: &str, records: Vec<u8>) -> ProduceRequest {
    let mut request = produce(topic, &batch(1).finish());
    request.topic_data[0].partition_data[0].records = Some(records.into());
    request
}

pub fn fetch(topic: &str, offset: i64) -> FetchRequest {
    let wanted = FetchPartition::default().with_fetch_offset(offset).with_partition_max_bytes(9999);
    let wanted = FetchTopic::default().with_topic(name(topic)).with_partitions(vec![wanted]);
    FetchRequest::default().with_topics(vec![wanted])
}

pub fn list_offset(topic: &str, time: i64) -> ListOffsetsRequest {
    let query = ListOffsetsPartition::default().with_timestamp(time);
    let query = ListOffsetsTopic::default().with_name(name(topic)).with_partitions(vec![query]);
    ListOffsetsRequest::default().with_replica_id(BrokerId(-1)).with_topics(vec![query])
}

/// The offset of the group `billing` in the topic `scans`.
pub fn offset_fetch() -> OffsetFetchRequest {
    let wanted = OffsetFetchRequestTopic::default().with_name(name("scans"));
    let request = OffsetFetchRequest::default().with_group_id(name("billing"));
    request.with_topics(Some(vec![wanted.with_partition_indexes(vec![0])]))
}

/// Each but the first has a correct CRC.
pub fn spoiled_batches() -> Vec<(&'static str, Vec<u8>)> {
    let on_the_wire = |batch: Submitted| {
        let mut bytes = Vec::new();
        batch.write(&mut bytes);
        bytes
    };
    let good = on_the_wire(batch(3).finish());
    let with = |edits: &[(usize, u8)]| {
        let mut bytes = good.clone();
        edits.iter().for_each(|&(at, byte)| bytes[at] = byte);
        let crc = crc_fast::crc32_iscsi(&bytes[21..]);
        bytes[17..21].copy_from_slice(&crc.to_be_bytes());
        bytes
    };
    let (id, epoch, time) =
        (ProducerId::new(1), ProducerEpoch::new(0), Timestamp::new(*FIRST_TIME));
    let marker = Submitted::marker(id, epoch, Outcome::Commit, TransactionSerial::new(1), time);
    vec![
        ("a bad CRC", [&good[..good.len() - 2], b"?\0"].concat()),
        ("no batch", Vec::new()),
        ("two batches", good.repeat(2)),
        ("a batch longer than its field", with(&[(11, 200)])),
        ("a batch shorter than its header", with(&[(11, 9)])),
        ("an old format", with(&[(16, 1)])),
        ("an unknown codec", with(&[(22, 6)])),
        ("gzip that is not", with(&[(22, 1)])),
        ("a count of 0", with(&[(60, 0)])),
        ("a count that the last offset denies", with(&[(60, 2)])),
        ("fewer records than counted", with(&[(26, 3), (60, 4)])),
        ("more records than counted", with(&[(26, 1), (60, 2)])),
        ("a record of a false length", with(&[(61, 100)])),
        ("a producer id without a sequence", with(&[(43, 0), (51, 0)])),
        ("a forged marker", on_the_wire(marker)),
    ]
}
