//! What another cluster answers a mirror.

use bytes::{Bytes, BytesMut};
use hawser_mirror::calls::{CopiedLog, Led};
use hawser_mirror::comparison::{Comparison, Excerpt, Side};
use hawser_mirror::excerpts;
use hawser_mirror::fetcher::{Fetcher, Task};
use hawser_mirror::survey::catalog_of;
use hawser_mirror::torn;
use hawser_model::metadata::{Cluster, Intent, Record, SourceTopicId};
use hawser_model::{
    LeaderEpoch, Map, Offset, PartitionId, ProducerId, Timestamp, TransactionSerial,
};
use hawser_protocol::batch::{Batch, Compression, Contents, Copied, Kind, Outcome, Submitted};
use hawser_protocol::kafka::client::{Call, decode_response};
use hawser_protocol::kafka::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use hawser_protocol::kafka::messages::metadata_response::{
    MetadataResponsePartition, MetadataResponseTopic,
};
use hawser_protocol::kafka::messages::{
    FetchRequest, FetchResponse, MetadataRequest, MetadataResponse,
};
use hawser_protocol::peer::backfill::Chunk;
use kafka_protocol::protocol::Encodable;

use crate::batches::{PRODUCER, input_for, sample, with_length_and_crc};
use crate::{MIB, Target, join, split};

/// Batches, each as its base offset and then all that its CRC covers.
pub const COPIED_BATCHES: Target =
    Target { name: "copied-batches", run: copy, seeds: batch_seeds, max_heap_bytes: 256 * MIB };

/// A Fetch or Metadata response.
pub const SOURCE_ANSWER: Target =
    Target { name: "source-answer", run: answer, seeds: answer_seeds, max_heap_bytes: 256 * MIB };

/// A Hawser source's list of torn transactions.
pub const TORN_LIST: Target =
    Target { name: "torn-list", run: torn_list, seeds: torn_seeds, max_heap_bytes: 16 * MIB };

const TOPIC: SourceTopicId = SourceTopicId((7, 7));
const FETCH_VERSION: i16 = 13;
const METADATA_VERSION: i16 = 12;

fn records(input: &[u8]) -> Bytes {
    let batches = split(input).into_iter().filter_map(<[u8]>::split_first_chunk::<8>);
    batches.flat_map(|(base, rest)| [base, &with_length_and_crc(rest)[8..]].concat()).collect()
}

/// No source can have a transaction of this cluster's own hidden.
fn torn_list(input: &[u8]) {
    let found = torn::unhidden(&Cluster::default(), "old", &String::from_utf8_lossy(input));
    assert!(found.into_iter().flatten().all(|(producer, _)| !producer.may_be_issued_here()));
}

fn torn_seeds() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::default();
    for producer in [ProducerId::new(7), ProducerId::issued_by(Default::default(), 0, 7)] {
        let hide = Intent::Hide(producer, TransactionSerial::new(3), PartitionId::default());
        cluster.apply(&Record::Intent(hide, Some(0)));
    }
    vec![torn::config(&cluster).into_bytes()]
}

fn copy(input: &[u8]) {
    if let Ok(copied) = Copied::read(records(input), (Offset::ZERO, None), "old") {
        assert_eq!(check(&copied.batches), copied.end);
        compare(copied);
    }
}

/// Compares the log with itself, and with what compaction could have left of it. Either must come to an end.
fn compare(Copied { batches, end, .. }: Copied) {
    for step in [1, 2] {
        let mut comparison = Comparison::new(true);
        let verdict = (0..3).find_map(|_| {
            for (side, step) in [(Side::Source, step), (Side::Copy, 1)] {
                let (range, batches) =
                    (Offset::ZERO..end, batches.iter().step_by(step).cloned().collect());
                comparison.take(
                    side,
                    Excerpt {
                        log: range.clone(),
                        chunk: Some(Chunk { range, batches }),
                        marked_from: Offset::ZERO,
                    },
                );
            }
            Some(comparison.advance()).filter(|it| *it != Ok(false))
        });
        assert!(verdict.is_some_and(|it| it.is_ok() || step > 1), "{verdict:?}");
    }
}

/// What a log demands of the batches that it is given. Returns their end.
fn check(batches: &[Batch]) -> Offset {
    batches.iter().fold(Offset::ZERO, |end, batch @ Batch { header, body }| {
        let (kept, own) = (header.contents, Contents::of(body).expect("it can be read back"));
        assert!(header.base == end && header.end().to_wire() > 0);
        assert_eq!(
            kept,
            Contents { producer: own.producer.filter(|_| own.kind != Kind::Plain), ..own }
        );
        assert!(kept.producer.is_none_or(|it| !it.id.may_be_issued_here()));
        assert!(Batch::marker_with(*header).is_none_or(|it| it == *batch));
        header.end()
    })
}

fn answer(input: &[u8]) {
    let frame = Bytes::copy_from_slice(input);
    if let Ok((_, metadata)) = decode_response::<MetadataRequest>(frame.clone(), METADATA_VERSION) {
        catalog_of(metadata);
    }
    let Ok((_, fetched)) = decode_response::<FetchRequest>(frame, FETCH_VERSION) else { return };
    excerpts::of(fetched.clone(), "old").for_each(drop);
    let (mut fetcher, key, now) = (Fetcher::default(), (TOPIC, 0), Timestamp::default());
    let (source_epoch, is_compacted) = (LeaderEpoch::default(), false);
    let led = Led { partition: PartitionId::default(), epoch: source_epoch };
    fetcher.assign(
        &[(
            key,
            Task {
                led,
                topic: "scans".into(),
                source_epoch,
                is_compacted,
                is_purged: false,
                was_trimmed: true,
                has_loss: false,
                segments: Default::default(),
            },
        )]
        .into(),
    );
    fetcher.take_location(key, CopiedLog::default(), &Map::default(), now);
    fetcher.fetch_request(1 << 20);
    for (_, run) in fetcher.take_fetched(fetched, "old", (now, now)) {
        check(&run.batches);
    }
    _ = (fetcher.fetch_request(1 << 20), fetcher.lags().count());
}

fn batch_seeds() -> Vec<Vec<u8>> {
    let (id, epoch, time) = (PRODUCER.id, PRODUCER.epoch, Timestamp::new(1));
    let log = [
        (0_u64, sample(Compression::Lz4).finish()),
        (7, sample(Compression::None).transactional(PRODUCER).finish()),
        (10, Submitted::marker(id, epoch, Outcome::Abort, TransactionSerial::new(1), time)),
        (11, Submitted::skip(5)),
    ];
    vec![join(&log.map(|(base, batch)| [base.to_be_bytes().into(), input_for(&batch)].concat()))]
}

fn answer_seeds() -> Vec<Vec<u8>> {
    fn frame<C: Call>(answer: &C::Response, version: i16) -> Vec<u8> {
        let mut frame = BytesMut::zeroed(5);
        answer.encode(&mut frame, version).expect("it fits its version");
        frame.into()
    }
    let row = PartitionData::default().with_log_start_offset(0).with_high_watermark(16);
    let rows = vec![row.with_records(Some(records(&batch_seeds()[0])))];
    let fetched =
        FetchableTopicResponse::default().with_topic_id(TOPIC.into()).with_partitions(rows);
    let listed = MetadataResponseTopic::default().with_topic_id(TOPIC.into());
    let listed = listed.with_partitions(vec![MetadataResponsePartition::default()]);
    vec![
        frame::<FetchRequest>(
            &FetchResponse::default().with_responses(vec![fetched]),
            FETCH_VERSION,
        ),
        frame::<MetadataRequest>(
            &MetadataResponse::default().with_topics(vec![listed]),
            METADATA_VERSION,
        ),
    ]
}
