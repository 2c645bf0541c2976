//! What brokers tell clients, read from the bytes on the wire, whoever the client is.
//!
//! # Invariant
//!
//! All that is acknowledged or served is committed. A batch that is refused as not written was not
//! written, and one that is called a duplicate is in the log with the very records that were sent.
//! An earliest or end offset is no lower than any that a client had been told when it asked.

use bytes::Bytes;
use hawser_model::{NodeId, Offset, PartitionId, ProducerId, Timestamp, TopicId};
use hawser_protocol::batch::{Batch, Contents, PREFIX_BYTES};
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::messages::{
    ApiKey, DeleteRecordsRequest, DeleteRecordsResponse, FetchRequest, FetchResponse,
    InitProducerIdRequest, InitProducerIdResponse, ListOffsetsRequest, ListOffsetsResponse,
    ProduceRequest, ProduceResponse,
};
use hawser_protocol::kafka::{ErrorCode, Header};
use kafka_protocol::protocol::decode_request_header_from_buffer;
use uuid::Uuid;

use super::{Checks, Entry, Fingerprint};
use crate::agenda::Time;
use crate::clients::{EARLIEST, LATEST};

/// The only errors that leave it open whether a batch was written.
const MAYBE_WRITTEN: [ErrorCode; 2] =
    [ErrorCode::RequestTimedOut, ErrorCode::NotEnoughReplicasAfterAppend];

/// What must be remembered of a request, to judge its answer.
pub struct Question {
    pub node: NodeId,
    pub asked_at: Time,
    subject: Subject,
}

enum Subject {
    /// In the order of the request, which is that of the answer.
    Produce(Vec<Fingerprint>),
    Fetch {
        has_rack: bool,
    },
    Offsets(Vec<OffsetQuery>),
    Deletion,
    NewProducer,
    Other,
}

struct OffsetQuery {
    partition: PartitionId,
    timestamp: i64,
    /// What some client had been told by then.
    known_start: Offset,
    known_end: Offset,
}

pub(super) fn request<C: Call>(header: &Header, mut frame: Bytes) -> C {
    decode_request_header_from_buffer(&mut frame).expect("a valid header");
    C::decode(&mut frame, header.version).expect("a valid request")
}

pub(super) fn response<C: Call>(header: &Header, frame: Bytes) -> C::Response {
    client::decode_response::<C>(frame, header.version).expect("a client can decode an answer").1
}

fn offset(wire: i64) -> Offset {
    Offset::from_wire(wire).expect("a success comes with an offset")
}

impl Checks {
    /// `None` if it is gone, or if its name may have meant another topic to the broker.
    pub fn partition_of(&self, name: &str, id: Uuid, index: i32) -> Option<PartitionId> {
        let cluster = self.cluster();
        let topic = match name {
            "" => TopicId::from_uuid(id, cluster.metadata_log_id()?)?,
            name => cluster.topic_named(name).filter(|_| !self.was_deleted(name))?.id,
        };
        let id = PartitionId { topic, index: index.try_into().ok()? };
        cluster.partition(id).map(|_| id)
    }

    pub(crate) fn request_admitted(
        &mut self,
        node: NodeId,
        header: &Header,
        frame: Bytes,
        now: Time,
    ) -> Question {
        let subject = match header.key {
            ApiKey::Produce => self.produce_asked(&request(header, frame)),
            ApiKey::Fetch => {
                let asked: FetchRequest = request(header, frame);
                Subject::Fetch { has_rack: !asked.rack_id.is_empty() }
            }
            ApiKey::ListOffsets => self.offsets_asked(&request(header, frame)),
            ApiKey::DeleteRecords => self.deletion_asked(&request(header, frame)),
            ApiKey::InitProducerId => {
                let asked: InitProducerIdRequest = request(header, frame);
                let is_new = asked.transactional_id.is_none() && *asked.producer_id < 0;
                if is_new { Subject::NewProducer } else { Subject::Other }
            }
            _ => Subject::Other,
        };
        Question { node, asked_at: now, subject }
    }

    pub(crate) fn request_answered(&mut self, header: &Header, question: Question, frame: Bytes) {
        match question.subject {
            Subject::Produce(batches) => {
                self.produce_answered(
                    question.node,
                    &batches,
                    &response::<ProduceRequest>(header, frame),
                );
            }
            Subject::Fetch { has_rack } => self.fetch_answered(
                question.node,
                response::<FetchRequest>(header, frame),
                has_rack,
            ),
            Subject::Offsets(queries) => {
                self.offsets_answered(&queries, &response::<ListOffsetsRequest>(header, frame));
            }
            Subject::Deletion => {
                self.deletion_answered(&response::<DeleteRecordsRequest>(header, frame))
            }
            Subject::NewProducer => {
                self.producer_named(&response::<InitProducerIdRequest>(header, frame));
            }
            Subject::Other => {}
        }
    }

    fn produce_asked(&mut self, request: &ProduceRequest) -> Subject {
        let partitions = request.topic_data.iter().flat_map(|topic| &topic.partition_data);
        let batches = partitions.map(|data| data.records.as_ref().expect("a batch"));
        let batches = batches.map(|bytes| {
            let body = &bytes[PREFIX_BYTES..];
            let fate = self.fates.entry(Fingerprint::of(body)).or_default();
            fate.chances += 1;
            fate.timestamps.extend(Contents::of(body).map(|it| it.max_timestamp));
            fate.timestamps.dedup();
            Fingerprint::of(body)
        });
        Subject::Produce(batches.collect())
    }

    fn produce_answered(
        &mut self,
        node: NodeId,
        batches: &[Fingerprint],
        response: &ProduceResponse,
    ) {
        let topics = response.responses.iter();
        let results: Vec<_> = topics
            .flat_map(|topic| topic.partition_responses.iter().map(move |result| (topic, result)))
            .collect();
        assert_eq!(results.len(), batches.len(), "each batch gets one result");
        for ((topic, result), &batch) in results.into_iter().zip(batches) {
            let partition = self.partition_of(&topic.name, topic.topic_id, result.index);
            match (ErrorCode::try_from_code(result.error_code), partition) {
                (None, Some(id)) => {
                    self.acknowledged(node, id, offset(result.base_offset), batch);
                    self.told_start(id, result.log_start_offset);
                }
                (Some(ErrorCode::DuplicateSequenceNumber), Some(id)) => {
                    self.called_a_duplicate(node, id, batch);
                }
                (None | Some(ErrorCode::DuplicateSequenceNumber), None) => {}
                (Some(code), _) => {
                    assert_eq!(result.base_offset, -1, "a refusal names no offset");
                    self.refused(batch, code);
                }
            }
        }
    }

    fn acknowledged(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        base: Offset,
        batch: Fingerprint,
    ) {
        let mut there = self.batches_at(node, partition, base).into_iter();
        let entry = there.find(|entry| entry.fingerprint == batch);
        let entry = entry.unwrap_or_else(|| {
            panic!("{batch:?} was acknowledged at {base} of {partition}, where it is not")
        });
        self.coverage.count_if(self.fates[&batch].chances > 1, "produce: a retry was acknowledged");
        self.served(partition, entry);
    }

    /// Clients take DUPLICATE_SEQUENCE_NUMBER for success, though it names no offset.
    fn called_a_duplicate(&mut self, node: NodeId, partition: PartitionId, batch: Fingerprint) {
        self.coverage.count_code("produce:", ErrorCode::DuplicateSequenceNumber.code());
        let places = self.fates[&batch].places.iter().filter(|(id, _)| *id == partition);
        // The latest place first. One that the history has given to another batch was truncated.
        let entry = places.rev().find_map(|&(_, base)| {
            let committed = self.history(partition)?.from(base).next().filter(|it| it.base <= base);
            let uncommitted = || self.batches_at(node, partition, base).first().copied();
            committed.copied().or_else(uncommitted).filter(|it| it.fingerprint == batch)
        });
        let entry = entry.unwrap_or_else(|| {
            panic!("{batch:?} was called a duplicate, and is not in {partition}")
        });
        self.served(partition, entry);
    }

    fn refused(&mut self, batch: Fingerprint, code: ErrorCode) {
        self.coverage.count_code("produce:", code.code());
        let fate = self.fates.entry(batch).or_default();
        if !MAYBE_WRITTEN.contains(&code) {
            fate.chances -= 1;
            let lied = !fate.places.is_empty() && fate.chances == 0;
            assert!(!lied, "{batch:?} was appended, and then refused as not written: {code:?}");
        }
    }

    fn served(&mut self, partition: PartitionId, entry: Entry) {
        self.committed(partition, entry);
        self.told(partition, entry.end());
    }

    fn told(&mut self, partition: PartitionId, end: Offset) {
        let history = self.histories.entry(partition).or_default();
        history.told_end = history.told_end.max(end);
    }

    /// A reader at an offset that it had been given was told OFFSET_OUT_OF_RANGE.
    pub fn told_out_of_range(&mut self, partition: PartitionId, offset: Offset) {
        self.told_start(partition, (offset + 1).to_wire());
    }

    /// Older versions of an answer have no start, which then reads as -1.
    fn told_start(&mut self, partition: PartitionId, wire: i64) {
        let Some(start) = Offset::from_wire(wire) else { return };
        self.start_claimed(partition, start);
        let history = self.histories.entry(partition).or_default();
        history.told_start = history.told_start.max(start);
    }

    fn fetch_answered(&mut self, node: NodeId, response: FetchResponse, has_rack: bool) {
        for topic in response.responses {
            for result in topic.partitions {
                let records = result.records.expect("null records break librdkafka");
                if result.error_code != 0 {
                    self.coverage.count_code("fetch:", result.error_code);
                    continue;
                }
                let id = self.partition_of(&topic.topic, topic.topic_id, result.partition_index);
                let Some(id) = id else { continue };
                let high_watermark = offset(result.high_watermark);
                let batches = Batch::parse_all(records).expect("only intact batches are served");
                assert!(
                    batches.len() == 1 || !batches.iter().any(Batch::is_empty),
                    "{id} served an empty batch among others"
                );
                // KafkaJS takes one aborted transaction from the list at each record.
                for aborted in result.aborted_transactions.unwrap_or_default() {
                    let first =
                        batches.iter().find(|it| it.header.base == offset(aborted.first_offset));
                    assert!(
                        first.is_some_and(|it| !it.is_empty()),
                        "{id} lists {aborted:?} at no record"
                    );
                }
                for batch in batches {
                    assert!(
                        batch.header.end() <= high_watermark,
                        "{id} served beyond its watermark"
                    );
                    if let Some(skip) = self.skip_ending_with(id, &batch) {
                        self.served(id, skip);
                        continue;
                    }
                    if self.stands_for_given_up_offsets(id, &batch)
                        || self.stands_for_removed_offsets(id, &batch)
                    {
                        continue;
                    }
                    self.served(id, self.original(id, &batch));
                }
                self.told(id, high_watermark);
                let leader = self.cluster().partition(id).and_then(|it| it.replica(it.leader?));
                let may_be_of_a_follower = has_rack || leader.is_none_or(|it| it.node != node);
                match Offset::from_wire(result.log_start_offset) {
                    // A follower may learn of a new start before its leader does.
                    Some(start) if may_be_of_a_follower => self.start_claimed(id, start),
                    _ => self.told_start(id, result.log_start_offset),
                }
            }
        }
    }

    fn offsets_asked(&self, request: &ListOffsetsRequest) -> Subject {
        // The last stable offset may trail what has been acknowledged.
        if request.isolation_level != 0 {
            return Subject::Other;
        }
        let asked = request.topics.iter().flat_map(|it| it.partitions.iter().map(move |p| (it, p)));
        let queries = asked.filter_map(|(topic, asked)| {
            let partition = self.partition_of(&topic.name, Uuid::nil(), asked.partition_index)?;
            let told = self.history(partition).map(|it| (it.told_start, it.told_end));
            let (known_start, known_end) = told.unwrap_or_default();
            Some(OffsetQuery { partition, timestamp: asked.timestamp, known_start, known_end })
        });
        Subject::Offsets(queries.collect())
    }

    fn offsets_answered(&mut self, queries: &[OffsetQuery], response: &ListOffsetsResponse) {
        for topic in &response.topics {
            for result in &topic.partitions {
                self.coverage.count_code("list offsets:", result.error_code);
                let id = self.partition_of(&topic.name, Uuid::nil(), result.partition_index);
                let query = queries.iter().find(|query| Some(query.partition) == id);
                if let Some(query) = query.filter(|_| result.error_code == 0) {
                    self.check_offset(query, Offset::from_wire(result.offset));
                }
            }
        }
    }

    fn check_offset(&mut self, query: &OffsetQuery, answer: Option<Offset>) {
        let OffsetQuery { partition, timestamp, known_start, known_end } = *query;
        self.histories.entry(partition).or_default();
        let history = &self.histories[&partition];
        match (timestamp, answer) {
            (LATEST, Some(end)) => {
                assert!(
                    end >= known_end,
                    "{partition} ends at {end}, after a client saw {known_end}"
                );
                self.told(partition, end);
            }
            (EARLIEST, Some(start)) => {
                assert!(start >= known_start, "{partition} is back to {start} from {known_start}");
                self.told_start(partition, start.to_wire());
            }
            (LATEST | EARLIEST, None) => panic!("{partition} has no bounds"),
            (..0, _) => {}
            (_, found) => {
                let before = history.from(history.start).filter(|it| it.base >= history.start);
                let mut before = before.take_while(|it| it.end() <= found.unwrap_or(known_end));
                let time = Timestamp::new(timestamp);
                let missed = before.find(|it| {
                    it.contents.max_timestamp >= time && !self.may_lack(partition, it, time)
                });
                assert!(missed.is_none(), "seeking {timestamp} found {found:?} and not {missed:?}");
                let there = found.and_then(|offset| history.record_at(offset));
                assert!(
                    there.is_none_or(|it| it.time >= time),
                    "seeking {timestamp} found {there:?}"
                );
            }
        }
    }

    fn deletion_asked(&mut self, request: &DeleteRecordsRequest) -> Subject {
        for topic in &request.topics {
            for asked in &topic.partitions {
                if let Some(id) = self.partition_of(&topic.name, Uuid::nil(), asked.partition_index)
                {
                    let history = self.histories.entry(id).or_default();
                    // -1 asks for all that is committed by now.
                    let end = Offset::from_wire(asked.offset).unwrap_or(history.told_end);
                    history.deleted_end = history.deleted_end.max(end);
                }
            }
        }
        Subject::Deletion
    }

    fn deletion_answered(&mut self, response: &DeleteRecordsResponse) {
        for topic in &response.topics {
            for result in &topic.partitions {
                self.coverage.count_code("delete records:", result.error_code);
                let id = self.partition_of(&topic.name, Uuid::nil(), result.partition_index);
                if let Some(id) = id.filter(|_| result.error_code == 0) {
                    self.told_start(id, offset(result.low_watermark).to_wire());
                }
            }
        }
    }

    fn producer_named(&mut self, response: &InitProducerIdResponse) {
        if let Some(id) = ProducerId::from_wire(*response.producer_id) {
            assert!(self.producer_ids.insert(id), "producer id {id} was issued twice");
        }
    }
}
