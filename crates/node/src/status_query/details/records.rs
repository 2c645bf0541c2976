//! A page of a partition's committed records, for the console.
//!
//! # Invariant
//!
//! A page has every committed record from its `first` offset up to its `next`. So paging either way
//! skips nothing, however large the records are and however many offsets have none.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::fetch_response::PartitionData;
use hawser_protocol::kafka::messages::{FetchRequest, TopicName};
use serde_json::{Value, json};
use tokio::runtime::Handle;

use super::fields::Room;
use crate::client::{Aborted, check};
use crate::clients::Clients;

const FETCH_VERSION: i16 = 12;
const FETCH_BYTES: i32 = 256 << 10;
const READ_COMMITTED: i8 = 1;
const PAGE_RECORDS: usize = 20;
/// A page that is not full by then ends early.
const PAGE_TIME: Duration = Duration::from_millis(700);

pub struct Pager<'a> {
    broker: &'a Clients,
    helpers: &'a Handle,
    partition: (String, i32),
    deadline: Instant,
    /// The log start offset, the last stable offset and the high watermark, as of the last fetch.
    bounds: [i64; 3],
    room: Room,
}

/// Records, each with its offset.
type Shown = Vec<(i64, Value)>;

impl<'a> Pager<'a> {
    pub fn new(broker: &'a Clients, helpers: &'a Handle, partition: (String, i32)) -> Self {
        let deadline = Instant::now() + PAGE_TIME;
        Self { broker, helpers, partition, deadline, bounds: [0; 3], room: Room::IN_A_LIST }
    }

    pub async fn whole_record_at(mut self, offset: i64) -> Result<Value> {
        self.room = Room::ALONE;
        let wanted = offset..offset.saturating_add(1);
        let (shown, _) = self.read(wanted.clone(), false).await?.unwrap_or_default();
        Ok(self.page(shown, wanted))
    }

    pub async fn starting_at(mut self, first: i64) -> Result<Value> {
        let (mut shown, mut next) = (Shown::new(), first);
        while let Some((more, end)) = self.read(next..i64::MAX, false).await? {
            shown.extend(more);
            next = shown.get(PAGE_RECORDS).map_or(end, |it| it.0);
            if shown.len() >= PAGE_RECORDS || Instant::now() > self.deadline {
                break;
            }
        }
        shown.truncate(PAGE_RECORDS);
        Ok(self.page(shown, first..next))
    }

    /// A log can only be read forwards, so this reads ever longer stretches, each before the last.
    pub async fn ending_at(mut self, next: i64) -> Result<Value> {
        let (mut shown, mut first, mut span) = (Shown::new(), next, 1);
        self.read(next..next, true).await?;
        first = first.min(self.bounds[1]);
        'page: while shown.len() < PAGE_RECORDS && first > self.bounds[0] {
            let start = first.saturating_sub(span).max(self.bounds[0]);
            let (mut stretch, mut at) = (Shown::new(), start);
            while at < first {
                let is_late = span > 1 && Instant::now() > self.deadline;
                let read = if is_late { None } else { self.read(at..first, true).await? };
                let Some((more, end)) = read else { break 'page };
                (stretch, at) = (last(PAGE_RECORDS, [stretch, more].concat()), end);
            }
            shown = last(PAGE_RECORDS, [stretch, shown].concat());
            first = if shown.len() == PAGE_RECORDS { shown[0].0 } else { start };
            span = span.saturating_mul(2);
        }
        Ok(self.page(shown, first..next))
    }

    /// One fetch, and the offset that it has reached. `None` if it gets no further.
    async fn read(&mut self, wanted: Range<i64>, keeps_last: bool) -> Result<Option<(Shown, i64)>> {
        let fetched = fetch(self.broker, &self.partition.0, self.partition.1, wanted.start).await?;
        check(fetched.error_code)?;
        self.bounds =
            [fetched.log_start_offset, fetched.last_stable_offset, fetched.high_watermark];
        let room = self.room;
        self.helpers.spawn_blocking(move || sift(fetched, wanted, keeps_last, room)).await?
    }

    fn page(&self, shown: Shown, Range { start, end }: Range<i64>) -> Value {
        let ([_, stable, high], records) =
            (self.bounds, Vec::from_iter(shown.into_iter().map(|it| it.1)));
        let open_at = (stable < high && stable <= end).then_some(stable);
        json!({ "records": records, "first": start, "next": end, "open_at": open_at })
    }
}

fn last<T>(count: usize, mut items: Vec<T>) -> Vec<T> {
    items.split_off(items.len().saturating_sub(count))
}

async fn fetch(broker: &Clients, topic: &str, index: i32, from: i64) -> Result<PartitionData> {
    let partition = FetchPartition::default().with_partition(index).with_fetch_offset(from);
    let partitions = vec![partition.with_partition_max_bytes(FETCH_BYTES)];
    let topic = FetchTopic::default().with_topic(TopicName(topic.to_owned().into()));
    let request = FetchRequest::default()
        .with_isolation_level(READ_COMMITTED)
        .with_max_bytes(FETCH_BYTES)
        .with_topics(vec![topic.with_partitions(partitions)]);
    let topics = broker.call(&request, FETCH_VERSION).await?.responses.into_iter();
    topics.flat_map(|it| it.partitions).next().context("the broker fetched nothing")
}

/// Of the wanted committed records, a page of the last, or else one more than a page of the first.
fn sift(
    fetched: PartitionData,
    wanted: Range<i64>,
    keeps_last: bool,
    room: Room,
) -> Result<Option<(Shown, i64)>> {
    let mut aborted = Aborted::new(fetched.aborted_transactions.unwrap_or_default());
    let (mut shown, mut end) = (Shown::new(), wanted.start);
    for batch in Batch::parse_all(fetched.records.unwrap_or_default())? {
        if end >= wanted.end || !keeps_last && shown.len() > PAGE_RECORDS {
            break;
        }
        if aborted.shows(&batch.header) {
            let all = batch.records()?;
            let records = || all.iter().filter(|it| wanted.contains(&it.offset.to_wire()));
            let passed =
                if keeps_last { records().count().saturating_sub(PAGE_RECORDS) } else { 0 };
            let kept = records().skip(passed).take(PAGE_RECORDS + 1);
            shown.extend(kept.map(|it| (it.offset.to_wire(), room.show(&it))));
        }
        end = batch.header.end().to_wire();
    }
    Ok((end > wanted.start)
        .then(|| (if keeps_last { last(PAGE_RECORDS, shown) } else { shown }, end)))
}
