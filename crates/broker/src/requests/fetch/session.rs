//! Fetch sessions (KIP-227): the [partitions](super::partitions) that each consumer fetches, the memory
//! that they take, and the sessions that a change in a partition wakes.
//!
//! A request without a session gets a *temporary* one. That is kept for its connection's next such
//! request, which nearly always lists the same partitions. Nothing that the client is sent depends on that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hawser_access::Rights;
use hawser_model::metadata::Position;
use hawser_model::{Map, Nonce, PartitionId};
use hawser_protocol::kafka::{ErrorCode, StrBytes, TopicRef};
use smallvec::SmallVec;

use super::memory::{Grant, Memory};
use super::partitions::{Partitions, Place, Seen, Wanted};
use crate::config::ListenerId;
use crate::event::{ConnectionId, RequestId};
use crate::outbox::Timer;
use crate::requests::connections::Payer;
use crate::waiter::SessionKey;

/// A client needs only one session. Beyond this limit it is answered without a session, as the
/// protocol allows.
const SESSIONS_PER_CONNECTION: usize = 4;
const PARTITIONS_PER_SESSION: usize = 100_000;
/// The memory for all sessions together, enough for about a million partitions. Beyond it,
/// consumers are answered without a session.
const MEMORY_BYTES: usize = 256 << 20;
/// Temporary sessions that wait for records count too, and may take this much more.
const TEMPORARY_BYTES: usize = 128 << 20;
/// The memory for the temporary sessions that are kept between requests.
const KEPT_BYTES: usize = 64 << 20;
/// A request of this size may always wait.
const SMALL_BYTES: usize = 16 << 10;

pub struct Fetches {
    sessions: BTreeMap<SessionKey, Session>,
    watchers: Map<PartitionId, SmallVec<[(SessionKey, Place); 1]>>,
    /// The sessions that have an open request, and in which a partition may have changed.
    woken: Vec<SessionKey>,
    last_serial: u64,
    memory: Memory,
    kept: Memory,
    /// What the responses that wait for disks have been granted.
    pub(super) reading: Memory,
}

pub struct Session {
    /// The session id, or 0 for a temporary session.
    pub id: i32,
    pub open: Option<Open>,
    last_epoch: i32,
    pub partitions: Partitions,
    is_woken: bool,
    grant: Grant,
    /// For a temporary session that is kept.
    kept_grant: Grant,
    /// The metadata by which its partitions were found idle.
    idle_as_of: Option<Position>,
}

/// A request that has not been answered yet.
pub struct Open {
    pub id: RequestId,
    /// Whether this is a full fetch, whose response lists every partition and not only those that
    /// changed.
    pub is_full: bool,
    pub min_bytes: usize,
    pub max_bytes: usize,
    pub reader: Reader,
    pub timer: Option<Timer>,
}

/// The client's properties that decide what it may read, and from which replica.
pub struct Reader {
    pub rights: Rights,
    pub listener: ListenerId,
    pub committed_only: bool,
    /// Whether it is kept from the transactions that a loss has torn, or left in doubt.
    pub shuns_torn: bool,
    pub is_mirror: bool,
    pub rack: StrBytes,
    /// Whether its version of Fetch may be answered by a follower.
    pub takes_followers: bool,
    /// Whether the client wants this broker's replica, leader or not, to compare it with the
    /// others.
    pub is_debugging_replica: bool,
    pub empty_batches: EmptyBatches,
}

/// The only version of Fetch that kafka-go sends to us.
const KAFKA_GO_VERSION: i16 = 10;

/// Which empty batches a client is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EmptyBatches {
    /// All that the log has, for a tool that compares replicas.
    All,
    /// One that brings the client's position to the end of the log.
    Last,
    /// None. kafka-go goes back to offset 1 after a response that has only an empty batch. It waits
    /// in front of such offsets instead, until a record follows them.
    Never,
}

impl EmptyBatches {
    pub fn of(version: i16, session_epoch: i32, is_debugging_replica: bool) -> Self {
        match (version, session_epoch) {
            _ if is_debugging_replica => Self::All,
            (KAFKA_GO_VERSION, ..0) => Self::Never,
            _ => Self::Last,
        }
    }
}

impl Session {
    fn new(id: i32, payer: Payer) -> Self {
        Self {
            id,
            open: None,
            last_epoch: 0,
            partitions: Partitions::default(),
            is_woken: false,
            grant: Grant::empty(payer.clone()),
            kept_grant: Grant::empty(payer),
            idle_as_of: None,
        }
    }

    /// Partitions stay idle only while the metadata, with its rights and its leaders, is the same.
    pub fn review(&mut self, metadata: Position, may_be_idle: bool) {
        let before = std::mem::replace(&mut self.idle_as_of, may_be_idle.then_some(metadata));
        if self.id == 0 && (before != Some(metadata) || !may_be_idle) {
            self.partitions.end_idleness();
        }
    }

    /// Between requests.
    fn is_kept(&self) -> bool {
        self.id == 0 && self.open.is_none()
    }

    fn grant_from(&mut self, memory: &mut Memory, limit_bytes: usize) -> bool {
        memory.resize(&mut self.grant, self.partitions.memory_bytes(), limit_bytes)
    }

    /// For something else that the session's client holds.
    pub fn new_grant(&self) -> Grant {
        Grant::empty(self.grant.payer().clone())
    }
}

impl Fetches {
    /// `boot` seeds the session ids, so that they differ from those of an earlier process.
    pub fn new(boot: Nonce) -> Self {
        Self {
            sessions: BTreeMap::new(),
            watchers: Map::default(),
            woken: Vec::new(),
            last_serial: boot.get() >> 32,
            memory: Memory::default(),
            kept: Memory::default(),
            reading: Memory::default(),
        }
    }

    pub fn get(&self, key: SessionKey) -> &Session {
        &self.sessions[&key]
    }

    pub fn session(&mut self, key: SessionKey) -> &mut Session {
        self.sessions.get_mut(&key).expect("a closed session is not used")
    }

    pub fn with_reading_memory(&mut self, key: SessionKey) -> (&Session, &mut Memory) {
        (&self.sessions[&key], &mut self.reading)
    }

    pub fn open_requests(&self) -> u64 {
        self.sessions.values().filter(|session| session.open.is_some()).count() as u64
    }

    pub fn sessions_of(&self, connection: ConnectionId) -> Vec<SessionKey> {
        self.sessions.range(keys_of(connection)).map(|(&key, _)| key).collect()
    }

    pub fn find(&self, connection: ConnectionId, id: i32) -> Option<SessionKey> {
        let mut sessions = self.sessions.range(keys_of(connection));
        sessions.find(|(_, session)| id != 0 && session.id == id).map(|(&key, _)| key)
    }

    /// Opens a session, which is temporary unless the client asks for one that lasts.
    pub fn open(&mut self, connection: ConnectionId, payer: Payer, to_last: bool) -> SessionKey {
        let others = self.sessions.range(keys_of(connection));
        let lasts =
            to_last && others.filter(|it| !it.1.is_kept()).count() < SESSIONS_PER_CONNECTION;
        if !lasts && let Some(kept) = self.kept_for(connection).next() {
            return kept;
        }
        self.last_serial += 1;
        let key = SessionKey { connection, serial: self.last_serial };
        let id = if lasts { (key.serial % i32::MAX as u64) as i32 + 1 } else { 0 };
        self.sessions.insert(key, Session::new(id, payer));
        key
    }

    fn kept_for(&self, connection: ConnectionId) -> impl Iterator<Item = SessionKey> {
        self.sessions.range(keys_of(connection)).filter(|it| it.1.is_kept()).map(|it| *it.0)
    }

    /// A temporary session has been answered. It is closed if memory is short, or its connection
    /// has another.
    pub fn keep_for_next_request(&mut self, key: SessionKey) {
        let is_alone = self.kept_for(key.connection).eq([key]);
        let session = self.sessions.get_mut(&key).expect("a closed session is not used");
        self.memory.release(&mut session.grant);
        let bytes = size_of::<Session>() + session.partitions.memory_bytes();
        if !(is_alone && self.kept.resize(&mut session.kept_grant, bytes, KEPT_BYTES)) {
            self.close(key);
        }
    }

    pub fn resume(
        &mut self,
        key: SessionKey,
        epoch: i32,
        uses_ids: bool,
    ) -> Result<SessionKey, ErrorCode> {
        let session = self.session(key);
        if session.partitions.count() > PARTITIONS_PER_SESSION {
            self.close(key);
            return Err(ErrorCode::FetchSessionIdNotFound);
        }
        // The Java client switches between topic names and ids within a session after it has
        // bootstrapped again. A response's version can carry only one of the two.
        let is_other_kind = |(_, it): (_, &Wanted)| matches!(it.topic, TopicRef::Id(_)) != uses_ids;
        if session.partitions.all().next().is_some_and(is_other_kind) {
            self.close(key);
            return Err(ErrorCode::FetchSessionTopicIdError);
        }
        if epoch != session.last_epoch.checked_add(1).unwrap_or(1) {
            return Err(ErrorCode::InvalidFetchSessionEpoch);
        }
        session.last_epoch = epoch;
        Ok(key)
    }

    /// Removes a partition from a session. Its watch is removed too, since the write that would
    /// clear the watch may never come.
    pub fn forget(&mut self, key: SessionKey, topic: TopicRef, index: i32) {
        let watch = self.session(key).partitions.remove(topic, index);
        self.unwatch(key, watch);
    }

    /// See [`Partitions::list`].
    pub fn list<'a>(&mut self, key: SessionKey, all: impl Iterator<Item = Wanted<&'a TopicRef>>) {
        let watches = self.session(key).partitions.list(all);
        self.unwatch(key, watches);
    }

    fn unwatch(&mut self, key: SessionKey, all: impl IntoIterator<Item = (Place, PartitionId)>) {
        for (place, partition) in all {
            if let Some(watchers) = self.watchers.get_mut(&partition) {
                watchers.retain(|watcher| *watcher != (key, place));
            }
        }
    }

    /// Charges the session's size to the memory budget. Returns false if the session no longer
    /// fits, in which case it becomes temporary and ends with its request.
    pub fn grant_memory(&mut self, key: SessionKey) -> bool {
        let session = self.sessions.get_mut(&key).expect("a closed session is not used");
        let fits = session.id == 0 || session.grant_from(&mut self.memory, MEMORY_BYTES);
        if !fits {
            session.id = 0;
        }
        fits
    }

    /// Whether the session's request may wait for records. A temporary session is charged for that.
    pub fn may_wait(&mut self, key: SessionKey) -> bool {
        let session = self.sessions.get_mut(&key).expect("a closed session is not used");
        session.id != 0
            || session.partitions.memory_bytes() <= SMALL_BYTES
            || session.grant_from(&mut self.memory, MEMORY_BYTES + TEMPORARY_BYTES)
    }

    /// Ends a session, and returns its unanswered request if it had one.
    pub fn close(&mut self, key: SessionKey) -> Option<Open> {
        let mut session = self.sessions.remove(&key)?;
        self.memory.release(&mut session.grant);
        self.kept.release(&mut session.kept_grant);
        for partition in session.partitions.watched() {
            if let Some(watchers) = self.watchers.get_mut(&partition) {
                watchers.retain(|(watcher, _)| *watcher != key);
            }
        }
        session.open
    }

    /// Watches these partitions for changes.
    pub fn watch(
        &mut self,
        key: SessionKey,
        examined: impl IntoIterator<Item = (Place, PartitionId, Seen)>,
    ) {
        let session = self.sessions.get_mut(&key).expect("a closed session is not used");
        for (place, partition, seen) in examined {
            if session.partitions.watch(place, partition, seen) {
                self.watchers.entry(partition).or_default().push((key, place));
            }
            if let (0, Seen::Nothing { bounds, is_idle }) = (session.id, seen) {
                session.partitions.rest(place, bounds, is_idle);
            }
        }
    }

    pub fn wake(&mut self, partitions: impl Iterator<Item = PartitionId>) {
        // In a loop of their own, the lookups wait for memory together.
        let watched = Vec::from_iter(partitions.filter_map(|it| self.watchers.remove_entry(&it)));
        for (partition, watchers) in watched {
            for (key, place) in watchers {
                let Some(session) = self.sessions.get_mut(&key) else { continue };
                session.partitions.wake(place, partition);
                if session.open.is_some() && !std::mem::replace(&mut session.is_woken, true) {
                    self.woken.push(key);
                }
            }
        }
    }

    pub fn pop_woken(&mut self) -> Option<SessionKey> {
        loop {
            let key = self.woken.pop()?;
            if let Some(session) = self.sessions.get_mut(&key) {
                session.is_woken = false;
                return Some(key);
            }
        }
    }
}

fn keys_of(connection: ConnectionId) -> RangeInclusive<SessionKey> {
    SessionKey { connection, serial: 0 }..=SessionKey { connection, serial: u64::MAX }
}

#[cfg(test)]
mod tests {
    use hawser_model::TopicId;

    use super::super::partitions::ENTRY_BYTES;
    use super::*;

    fn user(number: u64) -> Payer {
        Payer::User(number.to_string().into())
    }

    #[test]
    fn pausing_and_resuming_an_idle_partition_leaves_nothing_behind() {
        let mut fetches = Fetches::new(Nonce::new(1));
        let key = fetches.open(ConnectionId(1), user(1), true);
        let topic = TopicRef::Name("scans".into());
        let idle = PartitionId { topic: TopicId::new(1), index: 0 };
        let wanted = Wanted { topic: &topic, index: 0, epoch: None, offset: 0, max_bytes: 1 };

        for _ in 0..100 {
            fetches.session(key).partitions.want(wanted.clone());
            let (place, _) = fetches.get(key).partitions.due().next().unwrap();
            fetches.watch(key, vec![(place, idle, Seen::TooLittle)]);
            fetches.forget(key, topic.clone(), 0);
        }

        assert_eq!(fetches.watchers[&idle].len(), 0);
    }

    #[test]
    fn large_fetches_without_a_session_wait_only_while_there_is_memory_for_them() {
        let mut fetches = Fetches::new(Nonce::new(1));
        let topic = TopicRef::Name(StrBytes::from_string("x".repeat(30_000)));
        let may_wait_with_150_mb = |connection| {
            let key = fetches.open(ConnectionId(connection), user(connection), false);
            for index in 0..5000 {
                let wanted = Wanted { topic: &topic, index, epoch: None, offset: 0, max_bytes: 1 };
                fetches.session(key).partitions.want(wanted);
            }
            fetches.may_wait(key)
        };
        assert_eq!([1, 2, 3].map(may_wait_with_150_mb), [true, true, false]);
    }

    #[test]
    fn sessions_share_a_bounded_memory_and_give_it_back() {
        let mut fetches = Fetches::new(Nonce::new(1));
        let topic = TopicRef::Name(StrBytes::from_string("x".repeat(30_000)));
        let open_with_150_mb = |fetches: &mut Fetches, connection| {
            let key = fetches.open(ConnectionId(connection), user(connection), true);
            for index in 0..5000 {
                let wanted = Wanted { topic: &topic, index, epoch: None, offset: 0, max_bytes: 1 };
                fetches.session(key).partitions.want(wanted);
            }
            (key, fetches.grant_memory(key))
        };
        let (first, lasts) = open_with_150_mb(&mut fetches, 1);
        assert!(lasts && fetches.grant_memory(first));
        let (second, lasts) = open_with_150_mb(&mut fetches, 2);
        assert!(!lasts && fetches.get(second).id == 0);

        (0..4000).for_each(|index| fetches.forget(first, topic.clone(), index));
        assert!(fetches.grant_memory(first));
        let (third, lasts) = open_with_150_mb(&mut fetches, 3);
        assert!(lasts);
        for key in [first, second, third] {
            fetches.close(key);
        }
        assert_eq!(fetches.memory, Memory::default());
    }

    #[test]
    fn one_clients_sessions_leave_room_for_a_newcomers() {
        let mut fetches = Fetches::new(Nonce::new(1));
        let mut lasts = |connection, payer, topic: &str, partitions| {
            let key = fetches.open(ConnectionId(connection), payer, true);
            let topic = TopicRef::Name(StrBytes::from_string(topic.into()));
            for index in 0..partitions {
                let wanted = Wanted { topic: &topic, index, epoch: None, offset: 0, max_bytes: 1 };
                fetches.session(key).partitions.want(wanted);
            }
            fetches.grant_memory(key)
        };
        let name = "x".repeat((16 << 10) - ENTRY_BYTES);
        let granted = (0..128).filter(|&connection| lasts(connection, user(1), &name, 128)).count();

        assert_eq!(granted, 96);
        assert!(lasts(128, user(2), "scans", 10), "the newcomer gets no session");
    }
}
