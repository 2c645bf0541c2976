//! Share sessions: one for each group and member that fetches from this broker.
//!
//! # Invariant
//!
//! A session ends only with the connection that opened it last. So a member that has reconnected keeps its
//! records when its old connection closes.

use std::collections::{BTreeMap, BTreeSet};

use hawser_coordinator::Name;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::share_fetch::Failure;
use hawser_share::Holder;

use super::answer::Answer;
use super::call::{CLOSING_EPOCH, Call, Key, OPENING_EPOCH, Wish};
use crate::event::ConnectionId;
use crate::outbox::{Outbox, Timer};
use crate::waiter::QueueId;

/// The most partitions in all sessions together, which also bounds the number of queues.
const MOST_PLACES: usize = 100_000;

#[derive(Default)]
pub struct Sessions {
    all: BTreeMap<Holder, Session>,
    by_name: BTreeMap<(Name, Name), Holder>,
    by_connection: BTreeSet<(ConnectionId, Holder)>,
    last_holder: u64,
    places: usize,
}

pub struct Session {
    pub holder: Holder,
    pub group: Name,
    member: Name,
    connection: ConnectionId,
    next_epoch: i32,
    /// Its partitions, each with the queue that it joined last.
    pub places: BTreeMap<Key, Option<QueueId>>,
    /// The next fetch begins after this partition.
    pub first_served: Key,
    /// Where it may hold records, also of partitions that it has forgotten since.
    acquired_from: BTreeSet<QueueId>,
    pub open: Option<Open>,
}

/// A request that waits for records.
pub struct Open {
    pub answer: Answer,
    pub wish: Wish,
    pub timer: Timer,
}

impl Open {
    /// Ends the wait.
    pub fn give_up(self, out: &mut Outbox) -> Answer {
        out.cancel(Some(self.timer));
        self.answer
    }
}

impl Session {
    pub fn note_acquisition(&mut self, queue: QueueId, exists: impl Fn(QueueId) -> bool) {
        if self.acquired_from.insert(queue) && self.acquired_from.len().is_power_of_two() {
            self.acquired_from.retain(|it| exists(*it));
        }
    }

    /// All the queues that know of it.
    pub fn queues(&self) -> BTreeSet<QueueId> {
        self.places.values().flatten().chain(&self.acquired_from).copied().collect()
    }
}

impl Sessions {
    pub fn find(&self, holder: Holder) -> Option<&Session> {
        self.all.get(&holder)
    }

    pub fn get(&mut self, holder: Holder) -> &mut Session {
        self.all.get_mut(&holder).expect("the session is open")
    }

    /// Finds or opens a request's session, and moves it to its next epoch.
    pub fn enter(&mut self, call: &Call, most_sessions: usize) -> Result<Holder, Failure> {
        let name = (call.group.clone(), call.member.clone());
        let known = self.by_name.get(&name).and_then(|it| self.all.get(it));
        let (is_opening, is_closing) = (call.epoch == OPENING_EPOCH, call.epoch == CLOSING_EPOCH);
        let listed = call.partitions.iter().filter(|_| call.is_fetch && !is_closing);
        let added = listed.filter(|it| known.is_none_or(|known| !known.places.contains_key(&it.0)));
        let refusal = match known {
            _ if is_opening && !call.is_fetch => Some((ErrorCode::InvalidShareSessionEpoch, None)),
            None if !is_opening => Some((ErrorCode::ShareSessionNotFound, None)),
            Some(it) if !is_opening && !is_closing && it.next_epoch != call.epoch => {
                Some((ErrorCode::InvalidShareSessionEpoch, None))
            }
            None if self.all.len() >= most_sessions => {
                let why = "this broker has as many share sessions as broker.coordinator.share.max_sessions allows";
                Some((ErrorCode::ShareSessionLimitReached, Some(why)))
            }
            _ if self.places + added.count() > MOST_PLACES => {
                let why = "the share sessions of one broker may have 100,000 partitions in all";
                Some((ErrorCode::ShareSessionLimitReached, Some(why)))
            }
            _ => None,
        };
        refusal.map_or(Ok(()), Err)?;

        let holder = *self.by_name.entry(name).or_insert_with(|| {
            self.last_holder += 1;
            Holder(self.last_holder)
        });
        let session = self.all.entry(holder).or_insert_with(|| Session {
            holder,
            group: call.group.clone(),
            member: call.member.clone(),
            connection: call.id.connection,
            next_epoch: 0,
            places: BTreeMap::new(),
            first_served: Key::default(),
            acquired_from: BTreeSet::new(),
            open: None,
        });
        session.next_epoch = call.epoch.checked_add(1).unwrap_or(1);
        if is_opening {
            self.by_connection.remove(&(session.connection, holder));
            session.connection = call.id.connection;
            self.by_connection.insert((session.connection, holder));
        }
        Ok(holder)
    }

    /// Returns the queues that the session has left.
    pub fn edit(
        &mut self,
        holder: Holder,
        added: impl Iterator<Item = Key>,
        forgotten: &[Key],
    ) -> Vec<QueueId> {
        let places = &mut self.all.get_mut(&holder).expect("the session is open").places;
        self.places -= places.len();
        added.for_each(|key| _ = places.entry(key).or_default());
        let left = forgotten.iter().filter_map(|key| places.remove(key)?).collect();
        self.places += places.len();
        left
    }

    /// Returns the queues that the session has left.
    pub fn forget_all(&mut self, holder: Holder) -> impl Iterator<Item = QueueId> + use<> {
        let places = std::mem::take(&mut self.get(holder).places);
        self.places -= places.len();
        places.into_values().flatten()
    }

    pub fn close(&mut self, holder: Holder) -> Session {
        let session = self.all.remove(&holder).expect("the session is open");
        self.by_name.remove(&(session.group.clone(), session.member.clone()));
        self.by_connection.remove(&(session.connection, holder));
        self.places -= session.places.len();
        session
    }

    pub fn of_connection(&self, connection: ConnectionId) -> Vec<Holder> {
        let all = (connection, Holder(0))..=(connection, Holder(u64::MAX));
        self.by_connection.range(all).map(|it| it.1).collect()
    }

    pub fn open_requests(&self) -> u64 {
        self.all.values().filter(|it| it.open.is_some()).count() as u64
    }
}
