//! A small broker that keeps the rules, but for one planted fault. It shares no code with the checker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hawser_share_judge::history::{DeadLetter, Kind, Time};
use hawser_share_judge::{Request, Response};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::share_fetch_response::{
    AcquiredRecords, PartitionData, ShareFetchableTopicResponse,
};
use kafka_protocol::messages::{
    ShareAcknowledgeResponse, ShareFetchResponse, share_acknowledge_response as acknowledge,
};
use kafka_protocol::records::{
    Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};

use crate::Fault::{self, *};

pub const LOCK: Duration = Duration::from_millis(200);
pub const LIMIT: i16 = 4;
pub const REACH: i64 = 30;
/// It reads only what is committed.
pub const CAREFUL: &str = "careful";

pub struct Entry {
    /// `None` for a marker.
    pub value: Option<Bytes>,
    pub is_aborted: bool,
    pub stable_at: Time,
}

#[derive(Clone, Default, PartialEq)]
enum State {
    #[default]
    Available,
    Held {
        member: String,
        until: Time,
    },
    Finished,
}

#[derive(Clone, Default)]
struct Job {
    state: State,
    count: i16,
    /// What a new leader would load.
    stored: (bool, i16),
}

#[derive(Default)]
pub struct Share {
    start: i64,
    jobs: BTreeMap<i64, Job>,
    pub letters: Vec<DeadLetter>,
}

#[derive(Default)]
pub struct Broker {
    pub fault: Option<Fault>,
    pub logs: [Vec<Entry>; 2],
    pub shares: BTreeMap<(String, i32), Share>,
    /// By group and member: the connection, and the next epoch.
    sessions: BTreeMap<(String, String), (u64, i32)>,
    turn: i32,
}

type Said = Vec<(i32, Vec<(i64, Kind)>)>;

macro_rules! said_in {
    ($request:expr) => {{
        let rows = $request.topics.iter().flat_map(|it| &it.partitions).map(|row| {
            let each = row.acknowledgement_batches.iter().flat_map(|it| {
                (it.first_offset..=it.last_offset).zip(it.acknowledge_types.iter().cycle())
            });
            (
                row.partition_index,
                each.map(|(offset, &it)| (offset, Kind::from_wire(it).unwrap())).collect(),
            )
        });
        let key = (
            $request.group_id.as_ref().unwrap().to_string(),
            $request.member_id.as_ref().unwrap().to_string(),
        );
        (key, $request.share_session_epoch, Said::from_iter(rows))
    }};
}

fn batch_of(offset: i64, value: Bytes) -> BytesMut {
    let (transactional, control, delete_horizon, partition_leader_epoch, timestamp, key, headers) =
        Default::default();
    let (producer_id, producer_epoch, sequence, timestamp_type, value) =
        (-1, -1, -1, TimestampType::Creation, Some(value));
    let record = Record {
        transactional,
        control,
        delete_horizon,
        partition_leader_epoch,
        producer_id,
        producer_epoch,
        timestamp_type,
        offset,
        sequence,
        timestamp,
        key,
        value,
        headers,
    };
    let mut bytes = BytesMut::new();
    RecordBatchEncoder::encode(
        &mut bytes,
        &[record],
        &RecordEncodeOptions { version: 2, compression: Compression::None },
    )
    .unwrap();
    bytes
}

impl Share {
    fn finish(&mut self, offset: i64, is_dead: bool, fault: Option<Fault>) {
        let job = self.jobs.entry(offset).or_default();
        (job.state, job.stored.0) = (State::Finished, fault != Some(StoresOnlyTheStart));
        if is_dead && !(fault == Some(DropsADeadLetter) && offset % 3 == 0)
            || fault == Some(InventsADeadLetter)
        {
            self.letters.push(DeadLetter { offset, value: None });
        }
    }

    fn release(&mut self, offset: i64, fault: Option<Fault>) {
        let job = self.jobs.get_mut(&offset).unwrap();
        (job.state, job.stored.1) =
            (State::Available, if fault == Some(ForgetsCounts) { 0 } else { job.count });
        let limit = LIMIT + i16::from(fault == Some(PassesTheLimit))
            - i16::from(fault == Some(GivesUpEarly));
        if job.count >= limit {
            self.finish(offset, true, fault);
        }
    }

    fn release_if(&mut self, fault: Option<Fault>, is_meant: impl Fn(&str, Time) -> bool) {
        let held = self.jobs.iter().filter(
            |it| matches!(&it.1.state, State::Held { member, until } if is_meant(member, *until)),
        );
        Vec::from_iter(held.map(|it| *it.0)).into_iter().for_each(|it| self.release(it, fault));
        while self.jobs.get(&self.start).is_some_and(|it| it.state == State::Finished) {
            self.jobs.remove(&self.start);
            self.start += 1;
        }
    }
}

impl Broker {
    fn has(&self, fault: Fault) -> bool {
        self.fault == Some(fault)
    }

    fn share(&mut self, group: &str, index: i32) -> &mut Share {
        let group = if self.has(MixesGroupsUp) { CAREFUL } else { group };
        self.shares.entry((group.to_owned(), index)).or_default()
    }

    pub fn expire(&mut self, now: Time) {
        let fault = self.fault;
        self.shares.values_mut().for_each(|it| it.release_if(fault, |_, until| until <= now));
    }

    pub fn fail_over(&mut self) {
        self.sessions.clear();
        let skipped = i64::from(self.has(SkipsARecordAtAFailover));
        for share in self.shares.values_mut() {
            share.start += skipped;
            share.jobs.retain(|offset, _| *offset >= share.start);
            for job in share.jobs.values_mut() {
                (job.state, job.count) =
                    (if job.stored.0 { State::Finished } else { State::Available }, job.stored.1);
            }
        }
    }

    /// It has heard only now that a connection has closed.
    pub fn disconnect(&mut self, connection: u64, key: (String, String)) {
        if self.sessions.get(&key).is_some_and(|it| it.0 == connection) {
            self.sessions.remove(&key);
            self.close(&key);
        } else if self.has(HeedsAnOldConnection) {
            self.close(&key);
        }
    }

    fn close(&mut self, (group, member): &(String, String)) {
        let (fault, is_everybodys) = (self.fault, self.has(ReleasesEverybodysRecords));
        (0..2).for_each(|it| {
            self.share(group, it).release_if(fault, |by, _| by == member || is_everybodys)
        });
    }

    pub fn reset(&mut self, group: &str, index: i32, to: i64) {
        if !self.has(IgnoresAReset) {
            let share = self.share(group, index);
            (share.start, share.jobs) = (to, BTreeMap::new());
        }
    }

    /// The start and the lag.
    pub fn describe(&mut self, group: &str, index: i32) -> (i64, i64) {
        let (end, fault) = (self.logs[index as usize].len() as i64, self.fault);
        let share = self.share(group, index);
        let count = |is_meant: fn(&State) -> bool| {
            share.jobs.values().filter(|it| is_meant(&it.state)).count() as i64
        };
        let (lag, held) = (
            end - share.start - count(|it| *it == State::Finished),
            count(|it| matches!(it, State::Held { .. })),
        );
        match fault {
            Some(TakesHeldForFinished) => (share.start, lag - held),
            Some(KeepsALag) => (share.start, lag.max(1)),
            Some(TellsAnOldStart) if end % 5 == 0 => (share.start / 2, lag),
            Some(TellsTheFetchPosition) => {
                (share.jobs.keys().last().map_or(share.start, |it| it + 1), lag)
            }
            _ => (share.start, lag),
        }
    }

    pub fn serve(&mut self, now: Time, connection: u64, request: &Request) -> Response {
        let (key, epoch, said) = match request {
            Request::Fetch(it) => said_in!(it),
            Request::Acknowledge(it) => said_in!(it),
        };
        if epoch == 0 {
            self.close(&key);
            self.sessions.insert(key.clone(), (connection, 0));
        }
        let session = self.sessions.get_mut(&key).filter(|it| it.1 == epoch || epoch < 0);
        let error =
            session.map_or(ResponseError::ShareSessionNotFound.code(), |it| (it.1 += 1, 0).1);
        let said = said.into_iter().filter(|_| error == 0);
        let codes = BTreeMap::from_iter(
            said.map(|(index, it)| (index, self.acknowledge(now, &key, index, &it))),
        );
        if epoch < 0 && error == 0 {
            self.disconnect(connection, key.clone());
        }
        let Request::Fetch(request) = request else {
            let row = |(index, code)| {
                acknowledge::PartitionData::default()
                    .with_partition_index(index)
                    .with_error_code(code)
            };
            let topic = acknowledge::ShareAcknowledgeTopicResponse::default()
                .with_partitions(codes.into_iter().map(row).collect());
            return Response::Acknowledge(
                ShareAcknowledgeResponse::default()
                    .with_error_code(error)
                    .with_responses(vec![topic]),
            );
        };
        self.turn += 1;
        let mut room = if error == 0 { request.max_records.min(8) } else { 0 };
        let rows = [self.turn % 2, (self.turn + 1) % 2].map(|index| {
            let row = self.acquire(now, &key, index, &mut room).with_partition_index(index);
            row.with_acknowledge_error_code(codes.get(&index).copied().unwrap_or(0))
        });
        let response = ShareFetchResponse::default()
            .with_error_code(error)
            .with_acquisition_lock_timeout_ms(LOCK.as_millis() as i32);
        Response::Fetch(response.with_responses(vec![
            ShareFetchableTopicResponse::default().with_partitions(rows.into()),
        ]))
    }

    fn acknowledge(
        &mut self,
        now: Time,
        (group, member): &(String, String),
        index: i32,
        said: &[(i64, Kind)],
    ) -> i16 {
        let fault = self.fault;
        let share = self.share(group, index);
        let is_held = |offset: &i64| {
            let state = share.jobs.get(offset).map(|it| &it.state);
            matches!(state, Some(State::Held { member: by, .. }) if by == member || fault == Some(HeedsAnybody))
        };
        let (held, others): (BTreeSet<_>, BTreeSet<_>) =
            said.iter().map(|it| it.0).filter(|it| *it >= share.start).partition(is_held);
        let is_refused = !others.is_empty() || fault == Some(RefusesTheHolder) && held.len() == 3;
        for &(offset, kind) in said.iter().filter(|it| {
            held.contains(&it.0) && (!is_refused || fault == Some(HeedsARefusedRequest))
        }) {
            match kind {
                Kind::Release => share.release(offset, fault),
                Kind::Renew if fault == Some(IgnoresARenewal) => {}
                Kind::Renew => {
                    share.jobs.get_mut(&offset).unwrap().state =
                        State::Held { member: member.clone(), until: now + LOCK }
                }
                _ => share.finish(offset, kind == Kind::Reject, fault),
            }
        }
        if is_refused { ResponseError::InvalidRecordState.code() } else { 0 }
    }

    fn acquire(
        &mut self,
        now: Time,
        (group, member): &(String, String),
        index: i32,
        room: &mut i32,
    ) -> PartitionData {
        let (fault, start) = (self.fault, self.share(group, index).start);
        let (mut bytes, mut acquired) = (BytesMut::new(), Vec::new());
        let reach = if self.has(PassesTheReach) { REACH * 2 } else { REACH };
        let is_starved = self.has(StarvesAPartition) && index == 1 && now < LOCK * 14;
        let reach = if is_starved { 0 } else { reach };
        for offset in start..(start + reach).min(self.logs[index as usize].len() as i64) {
            let Entry { value, is_aborted, stable_at } =
                &self.logs[index as usize][offset as usize];
            if *room == 0 || group == CAREFUL && *stable_at > now && !self.has(ShowsWhatIsOpen) {
                break;
            }
            let (value, is_hidden) =
                (value.clone(), group == CAREFUL && *is_aborted && !self.has(ShowsWhatIsAborted));
            let share = self.share(group, index);
            let job = share.jobs.entry(offset).or_default();
            let is_free = job.state == State::Available
                || fault == Some(SharesALock)
                    && job.state != State::Finished
                    && job.count < LIMIT
                    && offset % 50 == 0;
            if is_free && is_hidden {
                share.finish(offset, false, None);
            } else if is_free {
                let until = now + if fault == Some(ExpiresEarly) { LOCK / 2 } else { LOCK };
                job.state = State::Held { member: member.clone(), until };
                job.count = match fault {
                    Some(CountsTwice) => (job.count + 2).min(LIMIT),
                    Some(DoesNotCount)
                        if offset % 2 == 0
                            && value.as_ref().is_some_and(|it| it.ends_with(b".")) =>
                    {
                        1
                    }
                    _ => job.count + 1,
                };
                let range = AcquiredRecords::default()
                    .with_first_offset(offset)
                    .with_last_offset(offset)
                    .with_delivery_count(job.count);
                acquired.extend(vec![range; if fault == Some(OverlapsItsRanges) { 2 } else { 1 }]);
                match value {
                    Some(_) if fault == Some(InventsAGap) && offset % 50 == 0 => {}
                    Some(_) if fault == Some(ChangesAValue) && offset % 50 == 0 => {
                        bytes.extend(batch_of(offset, "other".into()))
                    }
                    Some(value) => bytes.extend(batch_of(offset, value)),
                    None => {}
                }
                *room -= 1;
            }
        }
        PartitionData::default().with_records(Some(bytes.freeze())).with_acquired_records(acquired)
    }
}
