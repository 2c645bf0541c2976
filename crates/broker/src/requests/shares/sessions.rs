//! Share sessions: one for each group and member that fetches from this broker.
//!
//! # Invariant
//!
//! A session ends only with the connection that opened it last. So a member that has reconnected keeps its
//! records when its old connection closes. A client is refused a session or a partition only if no other client has
//! more of those than it would.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hawser_coordinator::Name;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::share_fetch::Failure;
use hawser_share::{Acknowledgements, Holder};

use super::answer::Answer;
use super::call::{CLOSING_EPOCH, Call, Client, Key, OPENING_EPOCH, Wish};
use crate::event::ConnectionId;
use crate::outbox::{Outbox, Timer};
use crate::requests::connections::Payer;
use crate::waiter::QueueId;

/// The most partitions in all sessions together, which also bounds the number of queues.
const MOST_PLACES: usize = 100_000;
/// For each partition. A client repeats only its latest few requests.
const MOST_UNCONFIRMED: usize = 4;

#[derive(Default)]
pub struct Sessions {
    all: BTreeMap<Holder, Session>,
    by_name: BTreeMap<(Name, Name), Holder>,
    by_connection: BTreeSet<(ConnectionId, Holder)>,
    last_holder: u64,
    places: usize,
    by_payer: BTreeMap<Payer, Holdings>,
    last_request: u64,
}

#[derive(Default)]
struct Holdings {
    sessions: BTreeSet<Holder>,
    places: usize,
}

pub struct Session {
    pub holder: Holder,
    pub group: Name,
    member: Name,
    connection: ConnectionId,
    pub client: Arc<Client>,
    next_epoch: i32,
    /// Orders the sessions by their last use.
    last_request: u64,
    /// Its last records could not be sent, so its next fetch gets none.
    pub must_pause: bool,
    /// Its latest acknowledgements that were applied, and answered with an error that leaves their effect open.
    unconfirmed: BTreeMap<Key, Vec<(QueueId, Acknowledgements)>>,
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
    pub offers: Offers,
}

/// How many bytes each queue had for a fetch with a `min_bytes`, when it was last asked.
#[derive(Default)]
pub struct Offers {
    by_queue: BTreeMap<QueueId, usize>,
    pub bytes: usize,
}

impl Offers {
    pub fn note(&mut self, queue: QueueId, bytes: usize) {
        let before = if bytes > 0 {
            self.by_queue.insert(queue, bytes)
        } else {
            self.by_queue.remove(&queue)
        };
        self.bytes = self.bytes + bytes - before.unwrap_or(0);
    }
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

    pub fn unconfirmed(&self, key: Key) -> &[(QueueId, Acknowledgements)] {
        self.unconfirmed.get(&key).map_or(&[], Vec::as_slice)
    }

    pub fn note_unconfirmed(
        &mut self,
        key: Key,
        queue: QueueId,
        acknowledgements: Acknowledgements,
    ) {
        let latest = self.unconfirmed.entry(key).or_default();
        latest.drain(..(latest.len() + 1).saturating_sub(MOST_UNCONFIRMED));
        latest.push((queue, acknowledgements));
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

    pub fn wants_records(&self, holder: Holder) -> bool {
        self.find(holder).and_then(|it| it.open.as_ref()).is_some_and(|it| it.wish.max_records > 0)
    }

    /// The session that must give way to a request that is over a limit: of the client that has most, the one that
    /// was used longest ago.
    pub fn one_to_evict(&self, call: &Call, most_sessions: usize) -> Option<Holder> {
        let known =
            self.by_name.get(&(call.group.clone(), call.member.clone())).map(|it| &self.all[it]);
        let payer = &known.map_or(&call.client, |it| &it.client).payer;
        let (size, added): (fn(&Holdings) -> usize, _) = match known {
            None if self.all.len() >= most_sessions => (|it| it.sessions.len(), 1),
            _ => {
                let is_new = |key| known.is_none_or(|it| !it.places.contains_key(key));
                (|it| it.places, call.partitions.iter().filter(|it| is_new(&it.0)).count())
            }
        };
        let largest = self.by_payer.values().max_by_key(|it| size(it))?;
        let sessions = largest.sessions.iter().copied();
        let is_larger = size(largest) > self.by_payer.get(payer).map_or(0, size) + added;
        is_larger.then(|| sessions.min_by_key(|it| self.all[it].last_request))?
    }

    /// Notes that a session, which had `before` places, may have another number now.
    fn count_places(&mut self, holder: Holder, before: usize) {
        let session = &self.all[&holder];
        let holdings = self.by_payer.get_mut(&session.client.payer).expect("it has this session");
        holdings.places = holdings.places + session.places.len() - before;
        self.places = self.places + session.places.len() - before;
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
            let holdings = self.by_payer.entry(call.client.payer.clone()).or_default();
            holdings.sessions.insert(Holder(self.last_holder));
            Holder(self.last_holder)
        });
        let session = self.all.entry(holder).or_insert_with(|| Session {
            holder,
            group: call.group.clone(),
            member: call.member.clone(),
            connection: call.id.connection,
            client: Arc::new(call.client.clone()),
            next_epoch: 0,
            last_request: 0,
            must_pause: false,
            unconfirmed: BTreeMap::new(),
            places: BTreeMap::new(),
            first_served: Key::default(),
            acquired_from: BTreeSet::new(),
            open: None,
        });
        self.last_request += 1;
        session.last_request = self.last_request;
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
        let before = places.len();
        added.for_each(|key| _ = places.entry(key).or_default());
        let left = forgotten.iter().filter_map(|key| places.remove(key)?).collect();
        self.count_places(holder, before);
        left
    }

    /// Returns the queues that the session has left.
    pub fn forget_all(&mut self, holder: Holder) -> impl Iterator<Item = QueueId> + use<> {
        let places = std::mem::take(&mut self.get(holder).places);
        self.count_places(holder, places.len());
        places.into_values().flatten()
    }

    pub fn close(&mut self, holder: Holder) -> Session {
        let session = self.all.remove(&holder).expect("the session is open");
        self.by_name.remove(&(session.group.clone(), session.member.clone()));
        self.by_connection.remove(&(session.connection, holder));
        self.places -= session.places.len();
        let holdings = self.by_payer.get_mut(&session.client.payer).expect("it has this session");
        holdings.places -= session.places.len();
        holdings.sessions.remove(&holder);
        if holdings.sessions.is_empty() {
            self.by_payer.remove(&session.client.payer);
        }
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
