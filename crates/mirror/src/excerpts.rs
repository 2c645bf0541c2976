//! How a [comparison](crate::comparison) reads the source: by fetches that have no session, and do not wait.

use std::collections::BTreeMap;

use hawser_model::{LeaderEpoch, Offset};
use hawser_protocol::batch::Copied;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::fetch_response::PartitionData;
use hawser_protocol::kafka::messages::{FetchRequest, FetchResponse};
use hawser_protocol::peer::backfill::Chunk;

use crate::comparison::Excerpt;
use crate::fetcher::Key;
use crate::transactions::{append_times, marked_from};

/// Asks for `max_bytes` of each partition. `None` if there is none.
pub fn request(
    wanted: impl Iterator<Item = (Key, LeaderEpoch, Offset)>,
    max_bytes: u32,
) -> Option<FetchRequest> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for ((id, index), epoch, from) in wanted {
        let row = FetchPartition::default()
            .with_partition(index.cast_signed())
            .with_current_leader_epoch(epoch.to_wire())
            .with_fetch_offset(from.to_wire())
            .with_partition_max_bytes(max_bytes.cast_signed());
        topics.entry(id).or_default().push(row);
    }
    let topics =
        Vec::from_iter(topics.into_iter().map(|(id, rows)| {
            FetchTopic::default().with_topic_id(id.into()).with_partitions(rows)
        }));
    (!topics.is_empty()).then(|| FetchRequest::default().with_topics(topics))
}

/// The batches are as the copy would have them, but with the source's append times.
/// A partition with an error is left out: its fetcher meets that too.
pub fn of(answer: FetchResponse, source: &str) -> impl Iterator<Item = (Key, Excerpt)> {
    answer.responses.into_iter().flat_map(move |topic| {
        let rows = topic.partitions.into_iter().filter(|row| row.error_code == 0);
        rows.filter_map(move |row| {
            let key = (topic.topic_id.into(), row.partition_index.cast_unsigned());
            Some((key, excerpt(row, source)?))
        })
    })
}

fn excerpt(row: PartitionData, source: &str) -> Option<Excerpt> {
    let log = Offset::from_wire(row.log_start_offset)?..Offset::from_wire(row.high_watermark)?;
    let (marked_from, times) = (marked_from(&row), append_times(&row));
    let Copied { mut batches, end, .. } =
        Copied::read_all(row.records.unwrap_or_default(), source).ok()?;
    for header in batches.iter_mut().map(|it| &mut it.header) {
        if let Some(it) = times.last_by(header.end()).filter(|it| it.end == header.end()) {
            (header.appended_at, header.contents.max_timestamp) = (it.at, it.dated);
        }
    }
    let range = batches.first().map(|it| it.header.base..end);
    Some(Excerpt { log, chunk: range.map(|range| Chunk { range, batches }), marked_from })
}
