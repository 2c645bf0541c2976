//! The requests that a fetcher sends to the source, and what follows from their answers. The source sees
//! an ordinary consumer that reads uncommitted transactions too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hawser_model::metadata::HaltCause;
use hawser_model::{LeaderEpoch, Offset, Timestamp};
use hawser_protocol::batch::{Ages, Copied, Dating, Uncopyable};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::fetch_response::PartitionData;
use hawser_protocol::kafka::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use hawser_protocol::kafka::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use hawser_protocol::kafka::messages::{
    BrokerId, FetchRequest, FetchResponse, ListOffsetsRequest, ListOffsetsResponse,
    OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse, TopicName,
};

use super::{Copying, Fetcher, Key, REPEAT_AFTER};
use crate::calls::Run;
use crate::survey::is_hawser;
use crate::transactions::{OpenTransactions, SourceLog, append_times};

const CONSUMER: BrokerId = BrokerId(-1);
const EARLIEST: i64 = -2;
/// A Hawser source sets a partition's whole limit aside while it reads from disk. So each partition asks for
/// little until it has shown that it has more, or a fetch would bring only one partition's history.
const LEAST_PARTITION_BYTES: usize = 128 << 10;
const APPETITE_GROWTH: usize = 3;
/// A fetcher takes up new tasks only between two fetches.
const FETCH_WAIT_MS: i32 = 250;

/// A request's partitions, by the names that its answer will use.
type Asked = BTreeMap<(Arc<str>, i32), Key>;

impl Fetcher {
    pub fn epochs_request(&self) -> Option<OffsetForLeaderEpochRequest> {
        let topics = self.by_topic(&self.unconfirmed, |index, it| {
            OffsetForLeaderPartition::default()
                .with_partition(index)
                .with_current_leader_epoch(it.task.source_epoch.to_wire())
                .with_leader_epoch(it.last_epoch.unwrap_or_default().to_wire())
        });
        let topics = Vec::from_iter(topics.map(|(key, rows)| {
            OffsetForLeaderTopic::default().with_topic(self.name_of(key)).with_partitions(rows)
        }));
        let request = OffsetForLeaderEpochRequest::default().with_replica_id(CONSUMER);
        (!topics.is_empty()).then(|| request.with_topics(topics))
    }

    pub fn take_epochs(&mut self, answer: OffsetForLeaderEpochResponse) {
        let mut asked = self.asked(&self.unconfirmed);
        for (topic, row) in
            answer.topics.iter().flat_map(|it| it.partitions.iter().map(move |row| (it, row)))
        {
            let Some(key) = asked.remove(&(topic.topic.as_str().into(), row.partition)) else {
                continue;
            };
            let Copying { ref log, last_epoch, .. } = self.partitions[&key];
            match LeaderEpoch::from_wire(row.leader_epoch).zip(Offset::from_wire(row.end_offset)) {
                _ if let Some(code) = ErrorCode::try_from_code(row.error_code) => {
                    self.fail(key, code)
                }
                None => self.complain(key, "the source does not know the copy's last leader epoch"),
                Some((epoch, end)) if Some(epoch) == last_epoch && end >= log.end => {
                    self.begin_fetching(key)
                }
                Some((_, end)) => self
                    .halt(key, HaltCause::Truncated(end.min(self.partitions[&key].last_offset()))),
            }
        }
        asked.into_values().for_each(|key| self.retry(key));
    }

    /// Asks for the log start offsets of the partitions whose fetch was out of range.
    pub fn starts_request(&self) -> Option<ListOffsetsRequest> {
        let topics = self.by_topic(&self.out_of_range, |index, it| {
            ListOffsetsPartition::default()
                .with_partition_index(index)
                .with_current_leader_epoch(it.task.source_epoch.to_wire())
                .with_timestamp(EARLIEST)
        });
        let topics = Vec::from_iter(topics.map(|(key, rows)| {
            ListOffsetsTopic::default().with_name(self.name_of(key)).with_partitions(rows)
        }));
        let request = ListOffsetsRequest::default().with_replica_id(CONSUMER);
        (!topics.is_empty()).then(|| request.with_topics(topics))
    }

    pub fn take_starts(&mut self, answer: ListOffsetsResponse) {
        let mut asked = self.asked(&self.out_of_range);
        for (topic, row) in
            answer.topics.iter().flat_map(|it| it.partitions.iter().map(move |row| (it, row)))
        {
            let named = (topic.name.as_str().into(), row.partition_index);
            let Some(key) = asked.remove(&named) else { continue };
            let it = self.partitions.get_mut(&key).expect("it has a task");
            let (wanted, last) = (it.fetch_offset(), it.last_offset());
            match Offset::from_wire(row.offset) {
                _ if let Some(code) = ErrorCode::try_from_code(row.error_code) => {
                    self.fail(key, code)
                }
                None => self.retry(key),
                Some(start) if start <= wanted => self.halt(key, HaltCause::Truncated(last)),
                Some(start) if start > it.log.end && !it.is_blank && !it.task.is_purged => {
                    self.halt(key, HaltCause::Expired(start))
                }
                Some(start) => {
                    (it.source_start, it.log.last) = (start, None);
                    // Passing a deletion aborts whatever is open.
                    if start > it.log.end {
                        it.transactions = OpenTransactions::default();
                    }
                    self.begin_fetching(key)
                }
            }
        }
        asked.into_values().for_each(|key| self.retry(key));
    }

    /// `None` if no partition is ready to be fetched.
    pub fn fetch_request(&mut self, max_bytes: usize) -> Option<FetchRequest> {
        let (id, epoch) = self.session;
        let mut keys = std::mem::take(&mut self.advanced);
        if epoch == 0 {
            keys.extend(
                self.partitions.iter().filter(|(_, it)| it.is_fetching).map(|(key, _)| key),
            );
        }
        let topics = self.by_topic(&keys, |index, it| {
            FetchPartition::default()
                .with_partition(index)
                .with_current_leader_epoch(it.task.source_epoch.to_wire())
                .with_fetch_offset(it.fetch_offset().to_wire())
                .with_partition_max_bytes(
                    it.appetite.max(LEAST_PARTITION_BYTES).min(max_bytes) as i32
                )
        });
        let topics = Vec::from_iter(topics.map(|((id, _), rows)| {
            FetchTopic::default().with_topic_id(id.into()).with_partitions(rows)
        }));
        // From here on, an epoch of 0 means that the session's partitions have changed.
        self.session.1 =
            if topics.is_empty() && epoch == 0 { return None } else { epoch % i32::MAX + 1 };
        let request = FetchRequest::default().with_session_id(id).with_session_epoch(epoch);
        let request = request.with_max_wait_ms(FETCH_WAIT_MS).with_min_bytes(1);
        Some(request.with_max_bytes(max_bytes as i32).with_topics(topics))
    }

    /// Takes the answer of the cluster `source` to the fetch that was sent at `sent_at`, and returns what
    /// is to be appended.
    pub fn take_fetched(
        &mut self,
        answer: FetchResponse,
        source: &str,
        (sent_at, now): (Timestamp, Timestamp),
    ) -> Vec<(Key, Run)> {
        self.session.0 = answer.session_id;
        if answer.session_id == 0 || answer.error_code != 0 {
            self.session = (0, 0);
        }
        if answer.error_code != 0 {
            self.start_over();
            return Vec::new();
        }
        let mut runs = BTreeMap::new();
        for topic in answer.responses {
            for row in topic.partitions {
                let key = (topic.topic_id.into(), row.partition_index.cast_unsigned());
                if self.partitions.get(&key).is_some_and(|it| it.is_fetching)
                    && !runs.contains_key(&key)
                {
                    runs.extend(self.take_row(key, row, source, sent_at).map(|run| (key, run)));
                }
            }
        }
        self.fetched_at = sent_at;
        if now >= self.next_repeat {
            self.next_repeat = now + REPEAT_AFTER;
            self.untrimmed.retain(|key| self.partitions[key].is_untrimmed());
            for key in &self.untrimmed {
                let Copying { ref task, ref log, source_start, .. } = self.partitions[key];
                let run = runs.entry(*key).or_insert(Run {
                    led: task.led,
                    from: log.end,
                    batches: Vec::new(),
                    source_start,
                    passes_deletion: false,
                    has_holes: false,
                    dating: Dating::Told(Ages::default()),
                });
                run.source_start = source_start;
            }
        }
        runs.into_iter().collect()
    }

    fn take_row(
        &mut self,
        key: Key,
        row: PartitionData,
        source: &str,
        sent_at: Timestamp,
    ) -> Option<Run> {
        let bounds =
            Offset::from_wire(row.log_start_offset).zip(Offset::from_wire(row.high_watermark));
        let (start, end) = match (ErrorCode::try_from_code(row.error_code), bounds) {
            (None, Some(bounds)) => bounds,
            (Some(ErrorCode::OffsetOutOfRange), _) => {
                self.suspend(key);
                self.out_of_range.insert(key);
                return None;
            }
            (code, _) => {
                self.fail(key, code.unwrap_or(ErrorCode::OffsetNotAvailable));
                return None;
            }
        };
        let (source_log, times) = (SourceLog::of(&row, end), append_times(&row));
        let it = self.partitions.get_mut(&key).expect("it has a task");
        let (from, records) = (it.log.end, row.records.unwrap_or_default());
        if it.is_blank || it.caught_up_at.is_none() {
            (it.caught_up_at, it.source_end) = (Some(sent_at), None);
        }
        it.caught_up_at = it.caught_up_at(self.fetched_at);
        let told = row.unknown_tagged_fields.get(&Ages::TAG.into()).cloned();
        let ages = Ages::read(told.unwrap_or_default());
        if it.transactions.search_from().is_some() {
            match Copied::read_all(records, source) {
                Ok(found) => {
                    it.transactions.search(&found.batches, found.end.max(start), source_log);
                    self.advanced.insert(key);
                }
                Err(_) => self.halt(key, HaltCause::Unreadable),
            }
            return None;
        }
        let crossing = it.transactions.crossing(from).filter(|_| it.task.is_compacted);
        if let Some(crossing) = crossing.filter(|_| crossing != it.allowed) {
            self.crossings.push((key, crossing));
            self.retry(key);
            return None;
        }
        if !records.is_empty() {
            it.appetite = (APPETITE_GROWTH * records.len()).max(it.appetite / 2);
        }
        let last = it.log.last.take_if(|_| !records.is_empty());
        let passes_deletion = it.source_start > from;
        let copied = match (it.is_blank || passes_deletion) && records.is_empty() && start == end {
            true => Copied::up_to_start(from, start),
            false => Copied::read(records, (from, last.map(|it| it.likeness)), source),
        };
        let admitted = match copied {
            Err(Uncopyable::Differs(base)) => Err(HaltCause::Truncated(base)),
            Err(Uncopyable::Invalid(_)) => Err(HaltCause::Unreadable),
            Ok(Copied { batches, has_holes, .. }) => {
                it.transactions.admit(batches, source_log).map(|batches| (batches, has_holes))
            }
        };
        let cause = match admitted {
            Err(cause) => cause,
            Ok((batches, has_holes)) => {
                let has_holes = has_holes && from > Offset::ZERO;
                let newest = batches.last().map(|it| it.header);
                let copied_end = newest.map_or(from, |it| it.end());
                // A full disk refuses the first run, so that one must bring the log start offset.
                let is_first = it.source_end.replace(end).is_none();
                it.log.end = copied_end;
                it.tail = times.last_by(copied_end).or(it.tail);
                it.last_epoch = newest.and_then(|it| it.source_epoch()).or(it.last_epoch);
                // This read is repeated after the search.
                if newest.is_none() && it.transactions.search_from().is_some() {
                    it.log.last = last;
                }
                it.is_blank &= batches.is_empty();
                // A start beyond the copy's end would delete all of it, just before it halts.
                if it.is_blank || start <= copied_end {
                    it.source_start = start;
                }
                self.untrimmed.extend(it.is_untrimmed().then_some(key));
                self.advanced.insert(key);
                let dating = match is_hawser(source) {
                    true => Dating::Told(ages),
                    false => Dating::by_timestamp(it.task.segments, &batches, end),
                };
                let run = Run {
                    led: it.task.led,
                    from,
                    batches,
                    source_start: if is_first { it.source_start } else { Offset::ZERO },
                    passes_deletion,
                    has_holes,
                    dating,
                };
                return Some(run).filter(|it| !it.batches.is_empty());
            }
        };
        self.halt(key, cause);
        None
    }

    fn fail(&mut self, key: Key, code: ErrorCode) {
        self.wants_metadata = true;
        if code.is_retriable() { self.retry(key) } else { self.complain(key, code) }
    }

    /// Each topic's rows, under the key of one of its partitions.
    fn by_topic<T>(
        &self,
        keys: &BTreeSet<Key>,
        row: impl Fn(i32, &Copying) -> T,
    ) -> impl Iterator<Item = (Key, Vec<T>)> {
        let mut topics: Vec<(Key, Vec<T>)> = Vec::new();
        for key in keys {
            let row = row(key.1.cast_signed(), &self.partitions[key]);
            match topics.last_mut().filter(|(first, _)| first.0 == key.0) {
                Some((_, rows)) => rows.push(row),
                None => topics.push((*key, vec![row])),
            }
        }
        topics.into_iter()
    }

    fn name_of(&self, key: Key) -> TopicName {
        TopicName(self.partitions[&key].task.topic.to_string().into())
    }

    fn asked(&self, keys: &BTreeSet<Key>) -> Asked {
        let named = |key: &Key| (self.partitions[key].task.topic.clone(), key.1.cast_signed());
        keys.iter().map(|key| (named(key), *key)).collect()
    }
}
