//! Keeps a request that its client has given up from undoing what was acknowledged afterwards.
//!
//! # Invariant
//!
//! Requests on one connection stay in order, and none is sent before its connection is open. So each
//! connection has one record of [`Evidence`] of when its requests were sent. Whoever keeps the state that a
//! request changes names its [`Conflict`] with what other connections have done since, and the [`table`] decides.
//!
//! | state | its conflicts are found by |
//! |---|---|
//! | a group's offsets and members, and deletions of records | [`ledger`] |
//! | a transaction's records and offsets | [`writes`] |
//! | a transaction's beginning and end | the transaction coordinator |
//! | the metadata | the controller, through [`changes`] |
//!
//! An overtaken request is probed, and takes no effect if its client has gone. It is refused only on evidence, where
//! its client repeats it unseen, or where a transaction is at stake. A refusal closes the connection, since a repeat
//! on it would prove nothing: both copies may be late.

pub mod changes;
pub mod ledger;
mod shared;
pub mod table;
pub mod writes;

use std::time::Duration;

use hawser_coordinator::Granted;
use hawser_coordinator::transactions::Source;
use hawser_model::metadata::Topic;
use hawser_model::{Instant, Map, Recreation, Timestamp, hash_of};
use hawser_protocol::peer::control::AsOf;

use self::ledger::Ledger;
use self::table::{Action, Conflict, Proven};
use self::writes::Barriers;
use crate::event::{ConnectionId, RequestId};
use crate::view::View;
use crate::waiter::Sent;

/// How long after a pause a connection that was opened during it may still be accepted, and a request that
/// was held up by it, or by a cut, may still be read.
const ACCEPTED_WITHIN: Duration = Duration::from_millis(200);
const READ_WITHIN: Duration = Duration::from_secs(4);

/// No client is taken to time out sooner. One that is killed gives its requests up at once, though.
const LEAST_TIMEOUT: Duration = Duration::from_secs(2);

/// How long after a cut TCP may wait before it sends a request again.
const RESENT_WITHIN: Duration = Duration::from_secs(130);

/// How long a probe looks for the closure that a proxy passes on behind a request.
pub const CLOSURE_FOLLOWS_WITHIN: Duration = Duration::from_millis(50);

/// The same before a request that would undo a change and destroy something.
const PATIENCE: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct Late {
    connections: Map<ConnectionId, Evidence>,
    ledger: Ledger,
    barriers: Barriers,
}

/// What is known of when an open connection's requests were sent.
#[derive(Debug, Default)]
pub struct Evidence {
    id: u64,
    opened: Moment,
    /// When a probe last showed that it was open.
    probed: Option<Moment>,
    /// When the last probe began that waited with [`PATIENCE`], or else `opened`.
    cleared: Moment,
    /// Its client has waited for the answer to an ApiVersions or a SyncGroup, so it sent nothing else before the accept.
    is_greeted: bool,
    /// A hash of its user and client id, which its client's other connections share.
    client: Option<u64>,
    /// A hash of its user's name.
    user: u64,
    /// When its last request came. Produce and Fetch do not count.
    heard_at: Instant,
    /// It has once gone without one for long enough that its client may have timed out.
    has_idled: bool,
    /// When its client's machine was last found silent, if no request has come since.
    silent_at: Option<Instant>,
    /// Until then, its requests may have been sent during that silence.
    held_up_until: Instant,
    /// The time that is stored with its last commit of offsets before any probe, as one follows each election.
    committed_at: Option<Timestamp>,
    /// The last transaction of which it has carried a request.
    transaction: Option<Granted>,
}

/// What a refusal would cost a request's client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// KafkaJS loses records when it retries, so a pause must not make it.
    Producer,
    /// It would show an error, or drop a commit.
    Feels,
    /// Only time. So it is refused whenever it may have timed out.
    RepeatsUnseen,
}

/// One moment on this broker's clock, and in its metadata.
#[derive(Clone, Copy, Debug, Default)]
struct Moment {
    at: Instant,
    index: u64,
    recreation: Recreation,
}

impl Moment {
    fn now(view: &View) -> Self {
        let (index, names) = (view.cluster.position.index, view.cluster.reused_names());
        Self { at: view.now(), index, recreation: names.last() }
    }

    fn precedes_recreation_of(self, topic: &Topic) -> bool {
        topic.recreation > Some(self.recreation)
    }
}

impl Evidence {
    fn last_proof(&self) -> Moment {
        self.probed.unwrap_or(self.opened)
    }

    /// For a request that may be meant for a deleted topic of this one's name.
    pub fn conflict_with_namesake(&self, topic: &Topic, now: Instant) -> Conflict {
        match self.last_proof().precedes_recreation_of(topic) {
            true => Conflict::Overtaken(now),
            false => Conflict::None,
        }
    }

    pub fn is_older_than_namesake(&self, topic: &Topic) -> bool {
        self.opened.precedes_recreation_of(topic)
    }

    /// The same, unless a probe has waited long for its closure since.
    pub fn may_destroy_namesake(&self, topic: &Topic) -> bool {
        self.cleared.precedes_recreation_of(topic)
    }

    /// How long a destructive request is worth holding for its closure, within its own timeout. `None` on a connection
    /// that has never been silent for long enough that a request has timed out.
    pub fn patience(&self, timeout: Option<Duration>) -> Option<Duration> {
        self.has_idled.then(|| timeout.map_or(PATIENCE, |it| PATIENCE.min(it * 3 / 4)))
    }

    /// Whether the request that has just been read may have been held up, by a pause of this broker or a
    /// cut, until its client has timed out. Some clients keep their connection then.
    fn is_held_up(&self, view: &View) -> bool {
        view.now() < self.held_up_until
            || view.clock.woke_at().is_some_and(|at| {
                self.opened.at < at + ACCEPTED_WITHIN && view.now() < at + READ_WITHIN
            })
    }
}

impl Late {
    pub fn connect(&mut self, id: ConnectionId, user: &str, view: &View) {
        let (opened, heard_at, user) = (Moment::now(view), view.now(), hash_of(user));
        let new = Evidence { opened, cleared: opened, heard_at, user, ..Evidence::default() };
        self.connections.insert(id, Evidence { id: id.0, ..new });
    }

    pub fn disconnect(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    /// `None` once the connection has closed.
    pub fn of(&self, id: ConnectionId) -> Option<&Evidence> {
        self.connections.get(&id)
    }

    fn note(&mut self, id: ConnectionId, learn: impl FnOnce(&mut Evidence)) {
        self.connections.get_mut(&id).map(learn);
    }

    pub fn note_greeting(&mut self, id: ConnectionId) {
        self.note(id, |it| it.is_greeted = true);
    }

    pub fn note_proof(&mut self, id: ConnectionId, view: &View) {
        self.note(id, |it| it.probed = Some(Moment::now(view)));
    }

    /// A long probe begins. If it fails, the connection is closed.
    pub fn note_patience(&mut self, id: ConnectionId, view: &View) {
        self.note(id, |it| it.cleared = Moment::now(view));
    }

    pub fn note_silence(&mut self, id: ConnectionId, now: Instant) {
        self.note(id, |it| it.silent_at = Some(now));
    }

    /// A request that has arrived belongs to this transaction.
    pub fn note_transaction(&mut self, source: Source, transaction: Granted) {
        self.note(ConnectionId(source.connection), |it| it.transaction = Some(transaction));
    }

    /// With the last transaction of which its connection has carried a request.
    pub fn following(&self, source: Source) -> Source {
        let own = self.of(ConnectionId(source.connection));
        Source { follows: own.and_then(|it| it.transaction), ..source }
    }

    pub fn note_request(&mut self, id: ConnectionId, client_id: Option<&str>, now: Instant) {
        self.note(id, |it| {
            it.client.get_or_insert_with(|| hash_of((client_id, it.user)));
            it.has_idled |= now >= std::mem::replace(&mut it.heard_at, now) + LEAST_TIMEOUT;
            if it.silent_at.take().is_some_and(|at| now < at + RESENT_WITHIN) {
                it.held_up_until = now + READ_WITHIN;
            }
        });
    }

    /// Decides on the request that has just been read.
    pub fn decide(&self, view: &View, id: RequestId, asker: Asker, conflict: Conflict) -> Action {
        let Some(own) = self.of(id.connection) else { return Action::Refuse };
        // It may have come with the last packet of its connection's handshake.
        let is_first = (asker != Asker::Producer || id.serial == 0)
            && view.now() < own.opened.at + READ_WITHIN;
        let is_held_up = || match asker {
            Asker::Producer => false,
            Asker::Feels => own.is_held_up(view),
            Asker::RepeatsUnseen => own.is_held_up(view) || own.has_idled,
        };
        let proven = match (own.probed, conflict) {
            (_, Conflict::Overtaken(_)) if is_held_up() => Proven::HeldUp,
            (Some(probed), Conflict::Overtaken(at)) if probed.at >= at => Proven::Probed,
            (None, _) if is_first && !own.is_greeted => Proven::Nothing,
            _ => Proven::Opened,
        };
        table::look_up(conflict, proven)
    }

    /// What is known of a change of the metadata that has just been read.
    pub fn sent(
        &self,
        view: &View,
        id: ConnectionId,
        repeats_unseen: bool,
        timeout: Option<Duration>,
    ) -> Sent {
        let Some(own) = self.of(id) else { return Sent::default() };
        let is_held_up = own.is_held_up(view);
        // After a pause, the metadata may have caught up before the connection was accepted.
        let is_accepted_late = |at| (at..at + ACCEPTED_WITHIN).contains(&own.opened.at);
        let is_unknown = is_held_up && view.clock.woke_at().is_some_and(is_accepted_late);
        let as_of = AsOf {
            index: if is_unknown { 0 } else { own.cleared.index },
            connection: Some(id.0),
            client: own.client,
            is_doubted: repeats_unseen && own.has_idled,
        };
        let has_just_waited = own.probed.is_some_and(|it| it.at == view.now());
        Sent {
            as_of,
            at: (!is_held_up).then(|| view.clock.outside()),
            patience: own.patience(timeout).filter(|_| !has_just_waited),
            repeats_unseen,
            is_whole: true,
        }
    }
}
