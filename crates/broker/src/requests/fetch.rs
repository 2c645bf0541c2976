//! Fetch, for consumers: returns committed batches from the given offsets, and waits for them if
//! need be. Followers do not use it; see `stream`.
//!
//! Only the partitions that have changed are examined, however many a fetch session holds.

mod answer;
mod look;
mod session;

use std::time::Duration;

use hawser_access::Rights;
use hawser_model::LeaderEpoch;
use hawser_protocol::kafka::messages::{BrokerId, FetchRequest};
use hawser_protocol::kafka::{self, ErrorCode, StrBytes, TopicRef, fetch};
use uuid::Uuid;

use super::wire::{READ_COMMITTED, text};
use crate::timers::Timer;
use crate::{Broker, ConnectionId, RequestId};
use look::Look;
pub use session::Fetches;
use session::{SessionKey, Wanted};

/// From this version on, topics are named by id.
const TOPIC_ID_VERSION: i16 = 13;
/// The replica id with which Kafka's tools read from any replica.
const DEBUGGING_REPLICA: BrokerId = BrokerId(-2);
/// Bounds the memory that one response takes, whatever the client would accept.
const MOST_BYTES: usize = 16 << 20;
/// A waiting fetch counts its batches again at every commit. To bound that work, it is answered
/// once it has this many batches, whatever its `min_bytes`.
const ENOUGH_BATCHES: usize = 1000;
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// A request that has not been answered yet.
pub struct Open {
    id: RequestId,
    /// Whether this is a full fetch, whose response lists every partition and not only those that
    /// changed.
    is_full: bool,
    min_bytes: usize,
    max_bytes: usize,
    reader: Reader,
    timer: Option<Timer>,
}

/// The client's properties that decide what it may read, and from which replica.
struct Reader {
    rights: Rights,
    committed_only: bool,
    rack: StrBytes,
    /// Whether the client wants this broker's replica, leader or not, to compare it with the
    /// others.
    is_debugging_replica: bool,
}

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, request: FetchRequest) {
    let opened = open_session(broker, id.connection, version, &request);
    let key = match opened.and_then(|key| update(&mut broker.fetches, key, version, &request)) {
        Ok(key) => key,
        Err(code) => {
            return broker.respond(id, fetch::Response { error: Some(code), ..Default::default() });
        }
    };
    let rights = broker.rights(id);
    let session = broker.fetches.session(key);
    let max_bytes = bytes(request.max_bytes).min(MOST_BYTES);
    session.open = Some(Open {
        id,
        is_full: request.session_epoch <= 0,
        min_bytes: bytes(request.min_bytes).min(max_bytes),
        max_bytes,
        reader: Reader {
            rights,
            committed_only: request.isolation_level == READ_COMMITTED,
            rack: request.rack_id,
            is_debugging_replica: [request.replica_id, request.replica_state.replica_id]
                .contains(&DEBUGGING_REPLICA),
        },
        timer: None,
    });

    let wait = kafka::timeout(request.max_wait_ms);
    if wait.is_zero() || request.min_bytes <= 0 || is_ready(broker, key) {
        return answer::answer(broker, key, false);
    }
    let due = broker.clock.now() + wait.min(LONGEST_WAIT);
    let timer = broker.timers.set(due, move |broker| {
        // A deposed leader that is cut off from the controller would otherwise return empty
        // responses for ever, and its consumers would never look for the new leader.
        let in_doubt = broker.controller.is_unreachable(broker.clock.now());
        answer::answer(broker, key, in_doubt);
    });
    broker.fetches.session(key).open.as_mut().expect("it was just opened").timer = Some(timer);
}

fn bytes(claimed: i32) -> usize {
    claimed.try_into().unwrap_or(0)
}

/// Finds or creates the request's fetch session. A sessionless request gets a temporary session,
/// which ends when the request is answered.
fn open_session(
    broker: &mut Broker,
    connection: ConnectionId,
    version: i16,
    request: &FetchRequest,
) -> Result<SessionKey, ErrorCode> {
    let existing = broker.fetches.find(connection, request.session_id);
    if let Some(key) = existing {
        answer::answer(broker, key, false);
    }
    if request.session_epoch > 0 {
        let key = existing.ok_or(ErrorCode::FetchSessionIdNotFound)?;
        let uses_ids = version >= TOPIC_ID_VERSION;
        return broker.fetches.resume(key, request.session_epoch, uses_ids);
    }
    if let Some(key) = existing {
        broker.fetches.close(key);
    }
    Ok(broker.fetches.open(connection, request.session_epoch == 0))
}

fn update(
    fetches: &mut Fetches,
    key: SessionKey,
    version: i16,
    request: &FetchRequest,
) -> Result<SessionKey, ErrorCode> {
    edit(fetches, key, version, request);
    // If there is no memory for the session, a full fetch can be answered without one. An
    // incremental fetch must be sent again as a full one.
    if !fetches.grant_memory(key) && request.session_epoch > 0 {
        fetches.close(key);
        return Err(ErrorCode::FetchSessionIdNotFound);
    }
    Ok(key)
}

fn edit(fetches: &mut Fetches, key: SessionKey, version: i16, request: &FetchRequest) {
    let topic_ref = |name: &StrBytes, id: Uuid| match version {
        TOPIC_ID_VERSION.. => TopicRef::Id(id),
        // The name is copied, so that the session does not keep the whole request's buffer alive.
        _ => TopicRef::Name(text(name.as_str())),
    };
    for topic in &request.forgotten_topics_data {
        let named = topic_ref(&topic.topic, topic.topic_id);
        topic.partitions.iter().for_each(|&index| fetches.forget(key, named.clone(), index));
    }
    let session = fetches.session(key);
    for topic in &request.topics {
        let named = topic_ref(&topic.topic, topic.topic_id);
        for partition in &topic.partitions {
            session.want(Wanted {
                topic: named.clone(),
                index: partition.partition,
                epoch: LeaderEpoch::from_wire(partition.current_leader_epoch),
                offset: partition.fetch_offset,
                max_bytes: bytes(partition.partition_max_bytes),
            });
        }
    }
}

/// Whether the open request can be answered now. If not, its session is woken when one of its
/// partitions changes.
fn is_ready(broker: &mut Broker, key: SessionKey) -> bool {
    let session = broker.fetches.get(key);
    let Some(open) = &session.open else { return false };
    let (mut found_bytes, mut found_batches, mut idle) = (0, 0, Vec::new());
    for (place, wanted) in session.due() {
        match look::look(broker, wanted, &open.reader) {
            Look::Records(records) => {
                let Some(sizes) = records.sizes(broker) else { return true };
                for size in sizes {
                    (found_bytes, found_batches) = (found_bytes + size, found_batches + 1);
                    if found_bytes >= open.min_bytes || found_batches >= ENOUGH_BATCHES {
                        return true;
                    }
                }
                idle.push((place, records.partition, None));
            }
            Look::Nothing { partition, bounds, .. } => idle.push((place, partition, Some(bounds))),
            Look::NotYet(partition) => idle.push((place, partition, None)),
            Look::Now(_) | Look::PastTheEnd(_) => return true,
        }
    }
    broker.fetches.watch(key, idle);
    false
}

impl Broker {
    pub(crate) fn settle_fetches(&mut self) {
        while let Some(key) = self.fetches.pop_woken() {
            if is_ready(self, key) {
                answer::answer(self, key, false);
            }
        }
    }

    pub(crate) fn close_fetch_sessions(&mut self, connection: ConnectionId) {
        for key in self.fetches.sessions_of(connection) {
            if let Some(open) = self.fetches.close(key) {
                if let Some(timer) = open.timer {
                    self.timers.cancel(timer);
                }
                self.respond(open.id, fetch::Response::default());
            }
        }
    }
}
