//! Fetch sessions (KIP-227): the partitions that each consumer fetches, and which of them may have
//! changed.
//!
//! # Invariant
//!
//! Each partition of a session is either *due* to be examined, or is *watched* and becomes due when
//! its log or its leader changes. A partition that is not due has nothing that the client has not
//! been told.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hawser_access::Rights;
use hawser_model::{LeaderEpoch, Map, Nonce, PartitionId};
use hawser_protocol::kafka::fetch::Bounds;
use hawser_protocol::kafka::{ErrorCode, StrBytes, TopicRef};

use super::memory::{Grant, Memory};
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
/// A request of this size may always wait.
const SMALL_BYTES: usize = 16 << 10;
const ENTRY_BYTES: usize = 256;

/// Identifies a partition within a session. A session never reuses a place.
pub type Place = u64;
/// Orders the partitions that are due. Each that becomes due gets a greater one than all before.
type Turn = u64;

pub struct Fetches {
    sessions: BTreeMap<SessionKey, Session>,
    watchers: Map<PartitionId, Vec<(SessionKey, Place)>>,
    /// The sessions that have an open request, and in which a partition may have changed.
    woken: Vec<SessionKey>,
    last_serial: u64,
    memory: Memory,
    /// What the responses that wait for disks have been granted.
    pub(super) reading: Memory,
}

pub struct Session {
    /// The session id, or 0 for a temporary session that lasts for one request.
    pub id: i32,
    pub open: Option<Open>,
    last_epoch: i32,
    entries: BTreeMap<Place, Entry>,
    places: BTreeMap<(TopicRef, i32), Place>,
    last_place: Place,
    due: BTreeMap<Turn, Place>,
    last_turn: Turn,
    is_woken: bool,
    bytes: usize,
    grant: Grant,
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

#[derive(Clone)]
pub struct Wanted {
    pub topic: TopicRef,
    pub index: i32,
    pub epoch: Option<LeaderEpoch>,
    pub offset: i64,
    pub max_bytes: usize,
}

struct Entry {
    wanted: Wanted,
    told: Option<Bounds>,
    /// `None` unless it is due.
    turn: Option<Turn>,
    watched: Option<PartitionId>,
}

impl Wanted {
    fn memory_bytes(&self) -> usize {
        ENTRY_BYTES + if let TopicRef::Name(name) = &self.topic { name.len() } else { 0 }
    }
}

impl Session {
    fn new(id: i32, payer: Payer) -> Self {
        Self {
            id,
            open: None,
            last_epoch: 0,
            entries: BTreeMap::new(),
            places: BTreeMap::new(),
            last_place: 0,
            due: BTreeMap::new(),
            last_turn: 0,
            is_woken: false,
            bytes: 0,
            grant: Grant::empty(payer),
        }
    }

    fn grant_from(&mut self, memory: &mut Memory, limit_bytes: usize) -> bool {
        memory.resize(&mut self.grant, self.bytes, limit_bytes)
    }

    /// For something else that the session's client holds.
    pub fn new_grant(&self) -> Grant {
        Grant::empty(self.grant.payer().clone())
    }

    pub fn want(&mut self, wanted: Wanted) {
        self.last_place += 1;
        // As in Kafka, a partition that is named twice is fetched once, with the last values given.
        let name = (wanted.topic.clone(), wanted.index);
        let place = *self.places.entry(name).or_insert(self.last_place);
        if let Some(entry) = self.entries.get_mut(&place) {
            // It has been served, so those that have not go first.
            if std::mem::replace(&mut entry.wanted, wanted).offset != entry.wanted.offset {
                self.send_to_back(place);
            }
        } else {
            self.bytes += wanted.memory_bytes();
            self.entries.insert(place, Entry { wanted, told: None, turn: None, watched: None });
        }
        self.make_due(place);
    }

    fn remove(&mut self, topic: TopicRef, index: i32) -> Option<(Place, Entry)> {
        let place = self.places.remove(&(topic, index))?;
        let entry = self.entries.remove(&place)?;
        self.bytes -= entry.wanted.memory_bytes();
        entry.turn.and_then(|turn| self.due.remove(&turn));
        Some((place, entry))
    }

    pub fn due(&self) -> impl Iterator<Item = (Place, &Wanted)> {
        self.due.values().map(|&place| (place, &self.entries[&place].wanted))
    }

    pub fn all(&self) -> impl Iterator<Item = (Place, &Wanted)> {
        self.entries.iter().map(|(&place, entry)| (place, &entry.wanted))
    }

    /// Records the bounds that the client is sent. Returns true if they differ from the previous
    /// ones.
    pub fn tell(&mut self, place: Place, bounds: Option<Bounds>) -> bool {
        self.entries
            .get_mut(&place)
            .is_some_and(|it| std::mem::replace(&mut it.told, bounds) != bounds)
    }

    /// Makes a partition the last that is due. Only the first in a response is sure to be sent a batch,
    /// however large, so every partition must come first in its turn.
    pub fn send_to_back(&mut self, place: Place) {
        let turn = self.entries.get_mut(&place).and_then(|entry| entry.turn.take());
        turn.and_then(|turn| self.due.remove(&turn));
        self.make_due(place);
    }

    fn make_due(&mut self, place: Place) {
        if let Some(Entry { turn: turn @ None, .. }) = self.entries.get_mut(&place) {
            self.last_turn += 1;
            *turn = Some(self.last_turn);
            self.due.insert(self.last_turn, place);
        }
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
        self.last_serial += 1;
        let key = SessionKey { connection, serial: self.last_serial };
        let lasts = to_last && self.sessions_of(connection).len() < SESSIONS_PER_CONNECTION;
        let id = if lasts { (key.serial % i32::MAX as u64) as i32 + 1 } else { 0 };
        self.sessions.insert(key, Session::new(id, payer));
        key
    }

    pub fn resume(
        &mut self,
        key: SessionKey,
        epoch: i32,
        uses_ids: bool,
    ) -> Result<SessionKey, ErrorCode> {
        let session = self.session(key);
        if session.entries.len() > PARTITIONS_PER_SESSION {
            self.close(key);
            return Err(ErrorCode::FetchSessionIdNotFound);
        }
        // The Java client switches between topic names and ids within a session after it has
        // bootstrapped again. A response's version can carry only one of the two.
        let is_other_kind = |(_, it): (_, &Wanted)| matches!(it.topic, TopicRef::Id(_)) != uses_ids;
        if session.all().next().is_some_and(is_other_kind) {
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
        if let Some((place, entry)) = self.session(key).remove(topic, index)
            && let Some(watchers) = entry.watched.and_then(|it| self.watchers.get_mut(&it))
        {
            watchers.retain(|&watcher| watcher != (key, place));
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
            || session.bytes <= SMALL_BYTES
            || session.grant_from(&mut self.memory, MEMORY_BYTES + TEMPORARY_BYTES)
    }

    /// Ends a session, and returns its unanswered request if it had one.
    pub fn close(&mut self, key: SessionKey) -> Option<Open> {
        let mut session = self.sessions.remove(&key)?;
        self.memory.release(&mut session.grant);
        for partition in session.entries.values().filter_map(|entry| entry.watched) {
            if let Some(watchers) = self.watchers.get_mut(&partition) {
                watchers.retain(|&(watcher, _)| watcher != key);
            }
        }
        session.open
    }

    /// Watches these partitions for changes. A partition that is given with bounds has no records
    /// to send, and stops being due if the client already knows those bounds.
    pub fn watch(&mut self, key: SessionKey, idle: Vec<(Place, PartitionId, Option<Bounds>)>) {
        let session = self.sessions.get_mut(&key).expect("a closed session is not used");
        for (place, partition, bounds) in idle {
            let Some(entry) = session.entries.get_mut(&place) else { continue };
            let is_told = bounds.is_some() && (session.id == 0 || bounds == entry.told);
            entry.turn.take_if(|_| is_told).and_then(|turn| session.due.remove(&turn));
            if entry.watched.replace(partition) != Some(partition) {
                self.watchers.entry(partition).or_default().push((key, place));
            }
        }
    }

    pub fn wake(&mut self, partition: PartitionId) {
        for (key, place) in self.watchers.remove(&partition).unwrap_or_default() {
            let Some(session) = self.sessions.get_mut(&key) else { continue };
            let Some(entry) = session.entries.get_mut(&place) else { continue };
            entry.watched = None;
            session.make_due(place);
            if session.open.is_some() && !std::mem::replace(&mut session.is_woken, true) {
                self.woken.push(key);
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
        let wanted =
            Wanted { topic: topic.clone(), index: 0, epoch: None, offset: 0, max_bytes: 1 };

        for _ in 0..100 {
            fetches.session(key).want(wanted.clone());
            let (place, _) = fetches.get(key).due().next().unwrap();
            fetches.watch(key, vec![(place, idle, None)]);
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
                let wanted =
                    Wanted { topic: topic.clone(), index, epoch: None, offset: 0, max_bytes: 1 };
                fetches.session(key).want(wanted);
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
                let wanted =
                    Wanted { topic: topic.clone(), index, epoch: None, offset: 0, max_bytes: 1 };
                fetches.session(key).want(wanted);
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
                let wanted =
                    Wanted { topic: topic.clone(), index, epoch: None, offset: 0, max_bytes: 1 };
                fetches.session(key).want(wanted);
            }
            fetches.grant_memory(key)
        };
        let name = "x".repeat((16 << 10) - ENTRY_BYTES);
        let granted = (0..128).filter(|&connection| lasts(connection, user(1), &name, 128)).count();

        assert_eq!(granted, 96);
        assert!(lasts(128, user(2), "scans", 10), "the newcomer gets no session");
    }
}
