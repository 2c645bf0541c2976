//! Turns the requests and responses on clients' connections into a [`History`].
//!
//! # Invariant
//!
//! An acknowledgement counts as refused only for an error which says that nothing was done. A session counts as
//! ended from the earliest time at which its broker may have ended it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::{
    ShareAcknowledgeRequest, ShareAcknowledgeResponse, ShareFetchRequest, ShareFetchResponse,
};
use kafka_protocol::records::{Record, RecordBatchDecoder};

use crate::history::*;

const OPENING_EPOCH: i32 = 0;
const CLOSING_EPOCH: i32 = -1;
/// A batch's base offset and length.
const BATCH_PREFIX_BYTES: usize = 12;

#[derive(Clone, Debug)]
pub enum Request {
    Fetch(ShareFetchRequest),
    Acknowledge(ShareAcknowledgeRequest),
}

#[derive(Clone, Debug)]
pub enum Response {
    Fetch(ShareFetchResponse),
    Acknowledge(ShareAcknowledgeResponse),
}

#[derive(Default)]
pub struct Recorder {
    pub history: History,
    pub decoder: Decoder,
    /// By group, member and broker.
    sessions: BTreeMap<(String, String, i32), Open>,
    opened: u64,
    unanswered: BTreeMap<u64, VecDeque<Sent>>,
}

struct Open {
    id: Session,
    connection: u64,
    partitions: BTreeSet<Partition>,
    /// It was alive at this time or later.
    alive_at: Time,
}

struct Sent {
    key: (String, String, i32),
    session: Option<Session>,
    /// Its member has a session on a newer connection, so it counts only if it succeeds.
    is_late_opening: bool,
    at: Time,
    fetched: BTreeSet<Partition>,
    kinds: BTreeMap<Partition, BTreeMap<i64, Kind>>,
}

/// Finds the values in a response's batches by offset, without markers. The default cannot decompress.
#[derive(Clone, Copy)]
pub struct Decoder(pub fn(Bytes) -> Result<BTreeMap<i64, Option<Bytes>>>);

impl Default for Decoder {
    fn default() -> Self {
        Self(|bytes| {
            let records = decode(bytes)?.into_iter().filter(|it| !it.control);
            Ok(records.map(|it| (it.offset, it.value)).collect())
        })
    }
}

/// The records of the whole batches, markers too.
pub fn decode(mut bytes: Bytes) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    while let Some(&[.., a, b, c, d]) = bytes.first_chunk::<BATCH_PREFIX_BYTES>() {
        let size = BATCH_PREFIX_BYTES + u32::from_be_bytes([a, b, c, d]) as usize;
        if size > bytes.len() {
            break;
        }
        records.extend(RecordBatchDecoder::decode(&mut bytes.split_to(size))?.records);
    }
    Ok(records)
}

/// A type that does not exist is left out, since the broker must then refuse the request.
fn kinds_of<'a>(batches: impl Iterator<Item = (i64, i64, &'a [i8])>) -> BTreeMap<i64, Kind> {
    let each = batches.flat_map(|(first, last, types)| (first..=last).zip(types.iter().cycle()));
    each.filter_map(|(offset, &it)| Some((offset, Kind::from_wire(it)?))).collect()
}

fn outcome_of(code: i16) -> Outcome {
    match ResponseError::try_from_code(code) {
        None => Outcome::Confirmed,
        Some(InvalidRecordState) => Outcome::NotHeld,
        Some(
            InvalidRequest
            | InvalidShareSessionEpoch
            | ShareSessionNotFound
            | ShareSessionLimitReached,
        ) => Outcome::Refused,
        Some(GroupAuthorizationFailed | TopicAuthorizationFailed) => Outcome::Refused,
        Some(_) => Outcome::Unknown,
    }
}

/// The two requests have equal fields in different types.
macro_rules! named_in {
    ($request:expr) => {{
        let rows = $request.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|row| {
                let batches = row.acknowledgement_batches.iter();
                let kinds = kinds_of(
                    batches.map(|it| (it.first_offset, it.last_offset, &it.acknowledge_types[..])),
                );
                (Partition { topic: topic.topic_id, index: row.partition_index }, kinds)
            })
        });
        let group = $request.group_id.as_ref().map(|it| it.to_string()).unwrap_or_default();
        let member = $request.member_id.as_ref().map(|it| it.to_string()).unwrap_or_default();
        (group, member, $request.share_session_epoch, BTreeMap::from_iter(rows))
    }};
}

impl Recorder {
    /// Call it before the request leaves.
    pub fn send(&mut self, now: Time, (connection, broker): (u64, i32), request: &Request) {
        let (group, member, epoch, mut kinds) = match request {
            Request::Fetch(it) => named_in!(it),
            Request::Acknowledge(it) => named_in!(it),
        };
        let key = (group, member, broker);
        let is_opening = epoch == OPENING_EPOCH && matches!(request, Request::Fetch(_));
        let is_late_opening =
            is_opening && self.sessions.get(&key).is_some_and(|it| it.connection > connection);
        if is_opening && !is_late_opening {
            self.open(&key, connection, now, BTreeSet::new());
        }
        let (mut session, mut fetched) = (None, BTreeSet::new());
        if is_late_opening {
            fetched.extend(kinds.keys());
        } else if let Some(open) = self.sessions.get_mut(&key) {
            session = Some(open.id);
            if let Request::Fetch(it) = request {
                open.partitions.extend(kinds.keys());
                for topic in &it.forgotten_topics_data {
                    open.partitions.retain(|it| {
                        it.topic != topic.topic_id || !topic.partitions.contains(&it.index)
                    });
                }
                if epoch != CLOSING_EPOCH && !it.is_renew_ack {
                    fetched.clone_from(&open.partitions);
                }
            }
        }
        if epoch == CLOSING_EPOCH {
            self.close(&key, now);
        }
        kinds.retain(|_, it| !it.is_empty());
        self.unanswered.entry(connection).or_default().push_back(Sent {
            key,
            session,
            is_late_opening,
            at: now,
            fetched,
            kinds,
        });
    }

    /// Call it after the response has come. It fails if that cannot be decoded.
    pub fn receive(&mut self, now: Time, connection: u64, response: &Response) -> Result<()> {
        let mut sent = self
            .unanswered
            .entry(connection)
            .or_default()
            .pop_front()
            .context("nothing was asked")?;
        if sent.is_late_opening && matches!(response, Response::Fetch(it) if it.error_code == 0) {
            sent.session = Some(self.open(&sent.key, connection, sent.at, sent.fetched.clone()));
        }
        let (mut codes, mut answers) = (BTreeMap::new(), BTreeMap::new());
        // Records may be acquired and released again before the answer leaves, which costs them an attempt.
        let mut may_hide_attempt = self.sessions.get(&sent.key).map(|it| it.id) != sent.session;
        let code = match response {
            Response::Acknowledge(it) => {
                for topic in &it.responses {
                    let code_of = |it: &kafka_protocol::messages::share_acknowledge_response::PartitionData| {
                        (Partition { topic: topic.topic_id, index: it.partition_index }, it.error_code)
                    };
                    codes.extend(topic.partitions.iter().map(code_of));
                }
                it.error_code
            }
            Response::Fetch(it) => {
                let lock = Duration::from_millis(it.acquisition_lock_timeout_ms.max(0) as u64);
                may_hide_attempt |= !lock.is_zero() && now - sent.at >= lock;
                answers.extend(sent.fetched.iter().map(|&it| (it, Acquired::default())));
                answers.retain(|_, _| it.error_code == 0);
                for (topic, row) in it
                    .responses
                    .iter()
                    .flat_map(|it| it.partitions.iter().map(move |row| (it, row)))
                {
                    let partition = Partition { topic: topic.topic_id, index: row.partition_index };
                    codes.insert(partition, row.acknowledge_error_code);
                    let ranges = row
                        .acquired_records
                        .iter()
                        .map(|it| (it.first_offset..=it.last_offset, it.delivery_count));
                    let records = self.decoder.0(row.records.clone().unwrap_or_default())?;
                    answers.insert(
                        partition,
                        Acquired { lock, ranges: ranges.collect(), records, has_others: false },
                    );
                    if row.error_code != 0 && row.acquired_records.is_empty() {
                        answers.remove(&partition);
                    }
                }
                it.error_code
            }
        };
        match self.sessions.get_mut(&sent.key).filter(|it| Some(it.id) == sent.session) {
            Some(open) if code == 0 => open.alive_at = sent.at,
            Some(open) => {
                let (id, at) = (open.id, open.alive_at);
                self.note_closure(&sent.key.0, id, at);
            }
            None => {}
        }
        let served = answers.values().filter(|it| !it.ranges.is_empty()).count();
        answers
            .values_mut()
            .for_each(|it| it.has_others = served > usize::from(!it.ranges.is_empty()));
        let outcome = |partition: &Partition| match (code, codes.get(partition)) {
            (0, Some(&code)) => outcome_of(code),
            (0, None) => Outcome::Unknown,
            _ => outcome_of(code),
        };
        let hidden =
            Vec::from_iter(sent.fetched.iter().filter(|_| may_hide_attempt).map(|&it| (it, None)));
        let answers = answers.into_iter().map(|(at, it)| (at, Some(it)));
        self.record(sent, now, answers.chain(hidden), outcome);
        Ok(())
    }

    /// The client is about to close a connection that has worked until now.
    pub fn hang_up(&mut self, now: Time, connection: u64) {
        self.end_sessions(connection, Some(now));
        self.lose(connection);
    }

    /// The connection has broken, or its client has given it up.
    pub fn lose(&mut self, connection: u64) {
        self.lose_by(NEVER, connection);
    }

    /// For a recorder at the broker's end: the connection can acquire nothing after `now`, as its broker is dead.
    pub fn lose_by(&mut self, now: Time, connection: u64) {
        self.end_sessions(connection, Some(now).filter(|it| *it < NEVER));
        for sent in self.unanswered.remove(&connection).unwrap_or_default() {
            let lost = Vec::from_iter(sent.fetched.iter().map(|&it| (it, None)));
            self.record(sent, now, lost.into_iter(), |_| Outcome::Unknown);
        }
    }

    /// The connection has closed, at this time if that is known. Answers may still be recorded.
    pub fn end_sessions(&mut self, connection: u64, at: Option<Time>) {
        let ended =
            Vec::from_iter(self.sessions.extract_if(.., |_, it| it.connection == connection));
        for ((group, ..), open) in ended {
            self.note_closure(&group, open.id, at.unwrap_or(open.alive_at));
        }
    }

    pub fn finish(mut self) -> History {
        Vec::from_iter(self.unanswered.keys().copied()).into_iter().for_each(|it| self.lose(it));
        self.history
    }

    fn open(
        &mut self,
        key: &(String, String, i32),
        connection: u64,
        now: Time,
        partitions: BTreeSet<Partition>,
    ) -> Session {
        self.close(key, now);
        self.opened += 1;
        let id = Session(self.opened);
        self.sessions.insert(key.clone(), Open { id, connection, partitions, alive_at: now });
        id
    }

    fn close(&mut self, key: &(String, String, i32), now: Time) {
        if let Some(open) = self.sessions.remove(key) {
            self.note_closure(&key.0, open.id, now);
        }
    }

    fn note_closure(&mut self, group: &str, session: Session, at: Time) {
        self.history
            .groups
            .entry(group.to_owned())
            .or_default()
            .closures
            .entry(session)
            .or_insert(at);
    }

    fn record(
        &mut self,
        Sent { key: (group, member, _), session, at, kinds, .. }: Sent,
        until: Time,
        answers: impl Iterator<Item = (Partition, Option<Acquired>)>,
        outcome: impl Fn(&Partition) -> Outcome,
    ) {
        let (span, session) = (Span { from: at, until }, session.unwrap_or(Session(0)));
        for (partition, answer) in answers {
            let fetch = Fetch { member: member.clone(), session, span, answer };
            self.history.events_mut(&group, partition).fetches.push(fetch);
        }
        for (partition, kinds) in kinds {
            let outcome = outcome(&partition);
            // A write that has timed out may yet commit.
            let span =
                if outcome == Outcome::Unknown && until < NEVER { Span::since(at) } else { span };
            let it = Acknowledgement { member: member.clone(), span, kinds, outcome };
            self.history.events_mut(&group, partition).acknowledgements.push(it);
        }
    }
}
