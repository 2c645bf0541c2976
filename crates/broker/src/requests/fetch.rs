//! Fetch, for consumers: returns committed batches from the given offsets, and waits for them if
//! need be. Followers do not use it; see `stream`.
//!
//! Only the partitions that have changed are examined, however many a fetch session holds.

mod answer;
mod deliverable;
mod empty;
mod look;
mod memory;
mod partitions;
mod rows;
mod session;
mod sources;
#[cfg(test)]
mod tests;

use std::time::Duration;

use hawser_access::Rights;
use hawser_mirror::survey::READ_FOR_MIRROR;
use hawser_model::LeaderEpoch;
use hawser_protocol::kafka::messages::{BrokerId, FetchRequest};
use hawser_protocol::kafka::{self, ErrorCode, StrBytes, TopicRef, fetch};
use uuid::Uuid;

use super::connections::Payer;
use super::context::Context;
use super::wire::{READ_COMMITTED, text};
use crate::config::ListenerId;
use crate::event::{ConnectionId, Effect, RequestId};
use crate::outbox::Outbox;
use crate::waiter::{SessionKey, Waiter};
pub use answer::Answer;
pub use deliverable::{deliverable, offered};
use look::Look;
pub use look::Records;
use partitions::{Seen, Wanted};
pub use session::Fetches;
use session::{EmptyBatches, Open, Reader};

/// From this version on, any in-sync replica may answer (KIP-392).
const FOLLOWER_VERSION: i16 = 11;
/// From this version on, topics are named by id.
const TOPIC_ID_VERSION: i16 = 13;
/// The replica id with which Kafka's tools read from any replica.
const DEBUGGING_REPLICA: BrokerId = BrokerId(-2);
/// Bounds the memory that one response takes, whatever the client would accept.
pub const MOST_BYTES: usize = 16 << 20;
/// A waiting fetch counts its batches again at every commit. To bound that work, it is answered
/// once it has this many batches, whatever its `min_bytes`.
const ENOUGH_BATCHES: usize = 1000;
pub const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// Puts the request into its fetch session. Returns the session if the request must be answered
/// now. Otherwise it waits there, for records or for its timer.
pub fn handle(
    cx: &mut Context,
    fetches: &mut Fetches,
    id: RequestId,
    (payer, rights, listener): (Payer, Rights, ListenerId),
    version: i16,
    request: FetchRequest,
) -> Result<Option<SessionKey>, fetch::Response> {
    let opened = open_session(fetches, id.connection, payer, version, &request);
    let key = opened.and_then(|key| {
        fetches.session(key).review(cx.view.cluster.position, request.rack_id.is_empty());
        update(fetches, key, version, &request)
    });
    let key = key.map_err(|code| fetch::Response { error: Some(code), ..Default::default() })?;
    let max_bytes = bytes(request.max_bytes).min(MOST_BYTES);
    let is_debugging_replica =
        [request.replica_id, request.replica_state.replica_id].contains(&DEBUGGING_REPLICA);
    let mut open = Open {
        id,
        is_full: request.session_epoch <= 0,
        min_bytes: bytes(request.min_bytes).min(max_bytes),
        max_bytes,
        reader: Reader {
            rights,
            listener,
            committed_only: request.isolation_level == READ_COMMITTED,
            shuns_torn: [READ_COMMITTED, READ_FOR_MIRROR].contains(&request.isolation_level),
            is_mirror: request.isolation_level == READ_FOR_MIRROR,
            rack: request.rack_id,
            takes_followers: version >= FOLLOWER_VERSION,
            is_debugging_replica,
            empty_batches: EmptyBatches::of(version, request.session_epoch, is_debugging_replica),
        },
        timer: None,
    };
    let wait = kafka::timeout(request.max_wait_ms);
    let is_ready = wait.is_zero()
        || request.min_bytes <= 0
        || fetches.get(key).partitions.count() == 0
        || !fetches.may_wait(key)
        || finds_enough(cx, fetches, key, &open);
    if !is_ready {
        let due = cx.view.now() + wait.min(LONGEST_WAIT);
        open.timer = Some(cx.out().set_timer(due, Waiter::Fetch(key)));
    }
    fetches.session(key).open = Some(open);
    Ok(is_ready.then_some(key))
}

pub fn bytes(claimed: i32) -> usize {
    claimed.try_into().unwrap_or(0)
}

/// Finds or creates the request's fetch session. A sessionless request gets a temporary one.
fn open_session(
    fetches: &mut Fetches,
    connection: ConnectionId,
    payer: Payer,
    version: i16,
    request: &FetchRequest,
) -> Result<SessionKey, ErrorCode> {
    let existing = fetches.find(connection, request.session_id);
    if request.session_epoch > 0 {
        let key = existing.ok_or(ErrorCode::FetchSessionIdNotFound)?;
        let uses_ids = version >= TOPIC_ID_VERSION;
        return fetches.resume(key, request.session_epoch, uses_ids);
    }
    if let Some(key) = existing {
        fetches.close(key);
    }
    Ok(fetches.open(connection, payer, request.session_epoch == 0))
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
    let names = Vec::from_iter(request.topics.iter().map(|it| topic_ref(&it.topic, it.topic_id)));
    let all = request.topics.iter().zip(&names).flat_map(|(asked, topic)| {
        asked.partitions.iter().map(move |partition| Wanted {
            topic,
            index: partition.partition,
            epoch: LeaderEpoch::from_wire(partition.current_leader_epoch),
            offset: partition.fetch_offset,
            max_bytes: bytes(partition.partition_max_bytes),
        })
    });
    if request.session_epoch <= 0 {
        return fetches.list(key, all);
    }
    let partitions = &mut fetches.session(key).partitions;
    all.for_each(|wanted| partitions.want(wanted));
}

/// Whether the session has an open request that can be answered now.
pub fn is_ready(cx: &Context, fetches: &mut Fetches, key: SessionKey) -> bool {
    let open = fetches.session(key).open.take();
    let is_ready = open.as_ref().is_some_and(|open| finds_enough(cx, fetches, key, open));
    fetches.session(key).open = open;
    is_ready
}

/// If the request finds too little, its session is woken when one of its partitions changes.
fn finds_enough(cx: &Context, fetches: &mut Fetches, key: SessionKey, open: &Open) -> bool {
    let (mut found_bytes, mut found_batches, mut idle) = (0_usize, 0, Vec::new());
    let due = fetches.get(key).partitions.due();
    for (place, wanted, look) in look::look_at_each(cx, due, &open.reader) {
        match look {
            Look::Records(records) => {
                let in_memory = records.sizes(cx);
                let on_disk = in_memory.is_none().then(|| records.estimate_bytes(cx));
                for size in in_memory.into_iter().flatten().chain(on_disk) {
                    (found_bytes, found_batches) =
                        (size.saturating_add(found_bytes), found_batches + 1);
                    if found_bytes >= open.min_bytes || found_batches >= ENOUGH_BATCHES {
                        return true;
                    }
                }
                idle.push((place, records.partition, Seen::TooLittle));
            }
            Look::Nothing { .. } => idle.extend(look.seen(wanted).map(|it| (place, it.0, it.1))),
            Look::NotYet(partition) => idle.push((place, partition, Seen::TooLittle)),
            Look::Now(_) | Look::PastTheEnd(_) => return true,
        }
    }
    fetches.watch(key, idle);
    false
}

pub fn close_sessions(out: &mut Outbox, fetches: &mut Fetches, connection: ConnectionId) {
    for key in fetches.sessions_of(connection) {
        if let Some(Open { id, timer, .. }) = fetches.close(key) {
            out.cancel(timer);
            out.push(Effect::Respond { id, response: fetch::Response::default().into() });
        }
    }
}
