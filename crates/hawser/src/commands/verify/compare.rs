//! Reads one partition's in-sync replicas side by side, batch by batch.
//!
//! Replicas of a topic that is or was compacted may have dropped different records, but never differ
//! in one, nor in [which is a key's latest](super::latest).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Context, Result};
use hawser_model::Offset;
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::metadata_response::MetadataResponsePartition;
use hawser_protocol::kafka::messages::{BrokerId, FetchRequest};

use super::latest::LatestRecords;
use super::subject::Subject;
use crate::remote::{self, Brokers, Connection, Target};
use crate::show;

/// As in Kafka, a Fetch with this replica id reads a broker's own replica, leader or not.
const DEBUGGING_CONSUMER_ID: BrokerId = BrokerId(-2);
/// The first that names a topic by its id.
const FETCH_VERSION: i16 = 13;
const READ_UNCOMMITTED: i8 = 0;
const READ_COMMITTED: i8 = 1;
const FETCH_BYTES: i32 = 4 << 20;
const FETCH_WAIT_MS: i32 = 2000;

pub enum Finding {
    Agree { bytes: u64 },
    Differ(String),
}

/// One replica, read from start to end.
struct Cursor {
    broker: BrokerId,
    next: Offset,
    batches: VecDeque<Batch>,
}

/// Records that are deleted before they have been read are left out.
pub fn compare(
    target: &Target,
    brokers: &mut Brokers,
    topic: &Subject,
    partition: &MetadataResponsePartition,
    local_start: Offset,
) -> Result<Finding> {
    let is_compacted = topic.settings(target)?.was_ever_compacted;
    let finding = compare_as(brokers, topic, partition, local_start, is_compacted)?;
    let is_in_doubt = !is_compacted && matches!(finding, Finding::Differ(_));
    if is_in_doubt && topic.latest_settings(target)?.was_ever_compacted {
        return compare_as(brokers, topic, partition, local_start, true);
    }
    Ok(finding)
}

fn compare_as(
    brokers: &mut Brokers,
    topic: &Subject,
    partition: &MetadataResponsePartition,
    local_start: Offset,
    is_compacted: bool,
) -> Result<Finding> {
    let mut range = brokers.bounds(topic.name, partition.partition_index)?;
    range.start = range.start.max(local_start);
    if range.is_empty() {
        // The bounds were asked for by name, so they may be a namesake's.
        let leader = brokers.connection(partition.leader_id)?;
        fetch(leader, topic, partition.partition_index, (range.end, READ_UNCOMMITTED), 0)?;
    }
    loop {
        let error = match compare_from(brokers, topic, partition, range.clone(), is_compacted) {
            // After any other error, a connection may still owe an answer.
            Err(error) if error.is::<ErrorCode>() => error,
            outcome => return outcome,
        };
        match brokers.bounds(topic.name, partition.partition_index) {
            Ok(now) if range.start < now.start && now.start < range.end => range.start = now.start,
            _ => return Err(error),
        }
    }
}

fn compare_from(
    brokers: &mut Brokers,
    topic: &Subject,
    partition: &MetadataResponsePartition,
    range: Range<Offset>,
    is_compacted: bool,
) -> Result<Finding> {
    let mut latest = is_compacted.then(|| LatestRecords::new(partition.isr_nodes.len()));
    let finding = compare_range(
        brokers,
        topic,
        partition,
        (range.clone(), READ_UNCOMMITTED),
        latest.as_mut(),
    )?;
    let (Finding::Agree { .. }, Some(latest)) = (&finding, latest) else { return Ok(finding) };
    let lack = find_lack(brokers, topic, partition, (range.end, READ_UNCOMMITTED), latest)?;
    let Some(lack) = lack else { return Ok(finding) };
    // Compaction also removes the transactions that a loss has hidden, although their markers commit them.
    // Only a reader of committed records is spared those.
    let mut latest = LatestRecords::new(partition.isr_nodes.len());
    let again = compare_range(brokers, topic, partition, (range.clone(), READ_COMMITTED), Some(&mut latest))
        .and_then(|_| find_lack(brokers, topic, partition, (range.end, READ_COMMITTED), latest))
        .with_context(|| format!("{lack}, unless a loss has hidden that; no transaction may stay open or in doubt to tell"))?;
    Ok(again.map_or(finding, Finding::Differ))
}

/// What a replica of a compacted partition lacks, given the `latest` records before `end`.
fn find_lack(
    brokers: &mut Brokers,
    topic: &Subject,
    partition: &MetadataResponsePartition,
    (end, isolation): (Offset, i8),
    mut latest: LatestRecords,
) -> Result<Option<String>> {
    let (index, replicas) = (partition.partition_index, &partition.isr_nodes);
    for (marker, replica, record) in latest.unmarked() {
        if has_record(brokers.connection(replicas[replica])?, topic, index, record)? {
            let broker = replicas[replica].0;
            return Ok(Some(format!(
                "at offset {marker}, broker {broker} lacks the marker of a transaction that it has"
            )));
        }
    }
    latest.keep_suspects();
    if latest.first_missing().is_none() {
        return Ok(None);
    }
    let since = end..brokers.bounds(topic.name, index)?.end;
    let later = compare_range(brokers, topic, partition, (since, isolation), Some(&mut latest))?;
    latest.drop_compacted(|replica, offset| {
        has_record(brokers.connection(replicas[replica])?, topic, index, offset)
    })?;
    let lack = latest.first_missing().map(|(offset, lacking)| {
        let brokers = show::list(lacking.into_iter().map(|replica| replicas[replica].0));
        format!("at offset {offset}, these brokers lack a key's latest record: {brokers}")
    });
    Ok(match later {
        Finding::Differ(how) => lack.or(Some(how)),
        Finding::Agree { .. } => lack,
    })
}

/// `latest` is given for a compacted topic.
fn compare_range(
    brokers: &mut Brokers,
    topic: &Subject,
    partition: &MetadataResponsePartition,
    (Range { start, end }, isolation): (Range<Offset>, i8),
    mut latest: Option<&mut LatestRecords>,
) -> Result<Finding> {
    let index = partition.partition_index;
    let cursor = |&broker| Cursor { broker, next: start, batches: VecDeque::new() };
    let mut cursors: Vec<_> = partition.isr_nodes.iter().map(cursor).collect();
    let mut bytes = 0;
    loop {
        for cursor in cursors.iter_mut().filter(|it| it.batches.is_empty() && it.next < end) {
            let broker = brokers.connection(cursor.broker)?;
            cursor.batches =
                fetch(broker, topic, index, (cursor.next, isolation), FETCH_BYTES)?.into();
            let last = cursor.batches.back().context("a replica lags")?;
            cursor.next = last.header.end();
            cursor.batches.retain(|batch| batch.header.base < end);
            bytes += cursor.batches.iter().map(Batch::size).sum::<usize>() as u64;
        }
        let fronts = cursors.iter().filter_map(|cursor| cursor.batches.front());
        let Some(base) = fronts.map(|batch| batch.header.base).min() else {
            return Ok(Finding::Agree { bytes });
        };
        let found = cursors.iter_mut().filter_map(|cursor| {
            Some((cursor.broker, cursor.batches.pop_front_if(|it| it.header.base == base)?))
        });
        let found: Vec<_> = found.collect();
        if let Some(how) = difference(&found, cursors.len(), latest.is_some())? {
            return Ok(Finding::Differ(format!("at offset {base}, {how}")));
        }
        for (replica, cursor) in cursors.iter().enumerate() {
            let batch = found.iter().find(|(broker, _)| *broker == cursor.broker);
            if let Some((latest, (_, batch))) = latest.as_mut().zip(batch) {
                latest.read(replica, batch)?;
            }
        }
    }
}

/// How the replicas' batches at one offset differ, if they do.
fn difference(
    found: &[(BrokerId, Batch)],
    replicas: usize,
    compacted: bool,
) -> Result<Option<String>> {
    if !compacted && found.len() < replicas {
        let holders = show::list(found.iter().map(|(broker, _)| broker.0));
        return Ok(Some(format!("only these brokers have a batch: {holders}")));
    }
    for (place, (broker, batch)) in found.iter().enumerate() {
        for (other_broker, other) in &found[..place] {
            if batch != other && !(compacted && agree_where_both_kept(other, batch)?) {
                return Ok(Some(format!("brokers {} and {} differ", other_broker.0, broker.0)));
            }
        }
    }
    Ok(None)
}

fn agree_where_both_kept(one: &Batch, other: &Batch) -> Result<bool> {
    let origin = |Batch { header, .. }: &Batch| {
        (header.epoch, header.contents.producer, header.contents.kind)
    };
    let is_same_origin = origin(one) == origin(other);
    let (one, other) = (one.records()?, other.records()?);
    let kept: BTreeMap<_, _> = one.iter().map(|it| (it.offset, it)).collect();
    Ok(other.iter().all(|it| kept.get(&it.offset).is_none_or(|same| is_same_origin && *same == it)))
}

fn has_record(
    broker: &mut Connection,
    topic: &Subject,
    index: i32,
    offset: Offset,
) -> Result<bool> {
    let batches = fetch(broker, topic, index, (offset, READ_UNCOMMITTED), 1)?;
    let records = batches.first().context("a replica lags")?.records()?;
    Ok(records.iter().any(|it| it.offset == offset))
}

fn fetch(
    broker: &mut Connection,
    topic: &Subject,
    index: i32,
    (from, isolation): (Offset, i8),
    max_bytes: i32,
) -> Result<Vec<Batch>> {
    let wanted = FetchPartition::default()
        .with_partition(index)
        .with_fetch_offset(from.to_wire())
        .with_partition_max_bytes(max_bytes);
    let topic = FetchTopic::default().with_topic_id(topic.uuid).with_partitions(vec![wanted]);
    let request = FetchRequest::default()
        .with_replica_id(DEBUGGING_CONSUMER_ID)
        .with_isolation_level(isolation)
        .with_min_bytes(max_bytes.min(1))
        .with_max_wait_ms(FETCH_WAIT_MS)
        .with_topics(vec![topic]);
    let answer = broker.call(&request, FETCH_VERSION)?;
    let row =
        answer.responses.into_iter().flat_map(|it| it.partitions).next().context("no answer")?;
    remote::check(row.error_code)?;
    Ok(Batch::parse_all(row.records.unwrap_or_default())?)
}

#[cfg(test)]
mod tests {
    use hawser_model::{LeaderEpoch, ProducerEpoch, ProducerId, Timestamp};
    use hawser_protocol::batch::{Builder, Stamp};

    use super::*;

    fn on(broker: i32, value: &str) -> (BrokerId, Batch) {
        let time = Timestamp::new(0);
        let batch = Builder::new().record(time, None, Some(value.as_bytes())).finish();
        (BrokerId(broker), batch.place(Offset::ZERO, LeaderEpoch::new(1), time))
    }

    #[test]
    fn a_changed_record_is_a_difference_even_on_a_compacted_topic() {
        for compacted in [false, true] {
            assert_eq!(difference(&[on(1, "a"), on(2, "a")], 2, compacted).unwrap(), None);
            assert!(difference(&[on(1, "a"), on(2, "b")], 2, compacted).unwrap().is_some());
        }
    }

    #[test]
    fn a_changed_header_or_timestamp_is_a_difference_even_on_a_compacted_topic() {
        let with = |time, header: &str| {
            let (mut builder, time) = (Builder::new(), Timestamp::new(time));
            builder.push_with_headers(time, None, None, &[(header.as_bytes(), None)]);
            let batch = builder.finish().place(Offset::ZERO, LeaderEpoch::new(1), time);
            (BrokerId(1), batch)
        };
        for other in [with(0, "b"), with(1, "a")] {
            assert!(difference(&[with(0, "a"), other], 2, true).unwrap().is_some());
        }
    }

    #[test]
    fn another_producer_or_epoch_is_a_difference_even_on_a_compacted_topic() {
        let with = |producer, leader_epoch| {
            let (id, epoch) = (ProducerId::new(producer), ProducerEpoch::new(0));
            let (stamp, time) = (Stamp { id, epoch, sequence: None }, Timestamp::new(0));
            let batch = Builder::new().transactional(stamp).record(time, None, None).finish();
            (BrokerId(1), batch.place(Offset::ZERO, LeaderEpoch::new(leader_epoch), time))
        };
        for other in [with(8, 1), with(7, 2)] {
            assert!(difference(&[with(7, 1), other], 2, true).unwrap().is_some());
        }
    }

    #[test]
    fn two_replicas_differ_even_if_the_first_has_dropped_the_record() {
        let emptied = (BrokerId(1), on(1, "a").1.retain(|_| false).unwrap());
        assert_eq!(difference(&[emptied.clone(), on(2, "a"), on(3, "a")], 3, true).unwrap(), None);
        assert!(difference(&[emptied, on(2, "a"), on(3, "b")], 3, true).unwrap().is_some());
    }

    #[test]
    fn only_compaction_excuses_a_missing_batch() {
        assert!(difference(&[on(1, "a")], 2, false).unwrap().is_some());
        assert_eq!(difference(&[on(1, "a")], 2, true).unwrap(), None);
    }
}
