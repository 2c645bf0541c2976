//! Fetches from one broker for one member of the consumer group, and checks each event.
//!
//! It fetches as a stock consumer does, with a session and long polls. After a rebalance it
//! goes on from the partition's last event that was checked, so it reads nothing twice.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kafka_protocol::error::{ParseResponseErrorCode, ResponseError};
use kafka_protocol::messages::fetch_request::FetchTopic;
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::{BrokerId, FetchRequest};

use super::fetch::{earliest, fetch_from};
use super::tally::Tally;
use super::{Audience, Shared};
use crate::admin::persist;
use crate::wire::{Connection, ensure_success};

const RETRY_BACKOFF: Duration = Duration::from_millis(100);
/// How often a reader whose broker leads none of its partitions looks again.
const IDLE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_WAIT: Duration = Duration::from_millis(500);
const NO_SESSION: i32 = -1;
const MAX_BYTES: i32 = 50 << 20;

pub struct Reader {
    broker: BrokerId,
    audience: usize,
    member: usize,
    connection: Option<Connection>,
    session: Session,
}

/// Means an overload, not a loss. But what was not read cannot be checked, now or later.
#[derive(Debug, thiserror::Error)]
#[error("retention overtook a reader")]
pub struct Overtaken;

#[derive(Default)]
struct Session {
    id: i32,
    /// Zero opens a new session, and closes the one with this id.
    epoch: i32,
    /// Where the broker believes that we are.
    offsets: BTreeMap<u32, i64>,
}

impl Reader {
    pub fn new(broker: BrokerId, audience: usize, member: usize) -> Self {
        Self { broker, audience, member, connection: None, session: Session::default() }
    }

    /// Fails only if what was read is wrong.
    pub fn run(&mut self, shared: &Shared, mut tally: Tally, stop: &AtomicBool) -> Result<Tally> {
        while !stop.load(Relaxed) {
            let (start, mut interval) = (Instant::now(), shared.load.poll_interval);
            let answers = self.fetch(shared);
            if answers.as_ref().map_or(true, |all| all.iter().any(|it| it.error_code != 0)) {
                shared.routes.doubt();
                interval = RETRY_BACKOFF;
            }
            for answer in answers.unwrap_or_default() {
                check(shared, self.audience, &answer, &mut tally)
                    .with_context(|| format!("partition {}", answer.partition_index))?;
            }
            sleep(interval.saturating_sub(start.elapsed()));
        }
        Ok(tally)
    }

    fn fetch(&mut self, shared: &Shared) -> Result<Vec<PartitionData>> {
        let Audience { group, readings } = &shared.audiences[self.audience];
        let assigned = group.assignment(self.member);
        let led = assigned.iter().filter(|&&it| shared.routes.leader(it) == self.broker);
        let offsets = led.map(|&it| (it, readings[it as usize].lock().offset));
        let offsets = BTreeMap::from_iter(offsets);
        if offsets.is_empty() {
            sleep(IDLE_INTERVAL);
            return Ok(Vec::new());
        }
        let request = self.session.request(shared, offsets);
        // Until it is answered, whether the broker has taken this request in is unknown.
        let epoch = std::mem::take(&mut self.session.epoch);
        let timeout = MAX_WAIT + Duration::from_micros(shared.request_timeout);
        let open = || Connection::open(shared.routes.brokers[&self.broker], timeout);
        let mut connection = self.connection.take().map_or_else(open, Ok)?;
        let answer = connection.call(&request)?;
        self.connection = Some(connection);
        ensure_success(answer.error_code)?;
        self.session.id = answer.session_id;
        if answer.session_id != 0 {
            self.session.epoch = if request.session_epoch == 0 { 1 } else { epoch + 1 };
        }
        Ok(answer.responses.into_iter().flat_map(|topic| topic.partitions).collect())
    }
}

impl Session {
    fn request(&mut self, shared: &Shared, offsets: BTreeMap<u32, i64>) -> FetchRequest {
        if !offsets.keys().eq(self.offsets.keys()) {
            self.epoch = 0;
        }
        let changed = offsets
            .iter()
            .filter(|(partition, offset)| self.epoch == 0 || self.offsets[partition] != **offset)
            .map(|(&partition, &offset)| fetch_from(partition, offset));
        let topic = FetchTopic::default()
            .with_topic(shared.topic.clone())
            .with_partitions(changed.collect());
        self.offsets = offsets;
        FetchRequest::default()
            .with_max_wait_ms(MAX_WAIT.as_millis() as i32)
            .with_min_bytes(1)
            .with_max_bytes(MAX_BYTES)
            .with_session_id(self.id)
            .with_session_epoch(if shared.load.fetch_sessions { self.epoch } else { NO_SESSION })
            .with_topics(Vec::from_iter(Some(topic).filter(|it| !it.partitions.is_empty())))
    }
}

fn check(
    shared: &Shared,
    audience: usize,
    answer: &PartitionData,
    tally: &mut Tally,
) -> Result<()> {
    let partition = answer.partition_index as u32;
    let Audience { group, readings } = &shared.audiences[audience];
    let mut reading = readings[partition as usize].lock();
    if answer.error_code.err() == Some(ResponseError::OffsetOutOfRange) {
        let leader = || shared.routes.brokers[&shared.routes.leader(partition)];
        let start = persist(|| {
            earliest(&mut Connection::open(leader(), MAX_WAIT)?, &shared.topic, partition)
        })?;
        ensure!(start > reading.offset, "the log has fallen back below offset {}", reading.offset);
        return Err(Overtaken.into());
    }
    let hint = &answer.current_leader;
    shared.routes.learn(partition, hint.leader_id, hint.leader_epoch);
    let (batches, now) = (answer.records.as_deref().unwrap_or_default(), shared.clock.now());
    reading.advance(batches, |event| tally.note_read(audience, event.due, now))?;
    group.note_position(partition, reading.offset);
    Ok(())
}
