//! Each client connection's user, and that user's rights.
//!
//! # Invariant
//!
//! A request is authorized by the ACLs that this broker has when it acts on the request, so one
//! that has waited is authorized again. A connection caches its rights until any user or ACL
//! changes, so a request costs no search through the users.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hawser_access::{Proof, Rights, User};
use hawser_coordinator::transactions::Source;
use hawser_model::metadata::{Access, AccessVersion};
use hawser_model::{Instant, Map};
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Request, RequestBody};
use hawser_protocol::peer::control::AsOf;

use super::profile::{Profile, Software};
use crate::config::ListenerId;
use crate::event::{ConnectionId, Greeting};
use crate::lease::needs_lease;
use crate::view::View;
use crate::waiter::Sent;

#[derive(Default)]
pub struct Connections {
    open: Map<ConnectionId, Connection>,
    pub are_rights_in_doubt: bool,
}

pub struct Connection {
    pub client: IpAddr,
    pub listener: ListenerId,
    pub user: User,
    pub source: Source,
    /// The index of the metadata log when it was opened.
    as_of: u64,
    /// When its client's machine was last found silent, if no request has come since.
    silent_at: Option<Instant>,
    /// Until then, its requests may have been sent during that silence.
    held_up_until: Instant,
    /// For its latest request.
    pub profile: Profile,
    software: Software,
    rights: Option<(AccessVersion, Rights)>,
}

/// Whom a connection's use of a shared budget is charged to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Payer {
    User(Arc<str>),
    /// Without authentication.
    Address(IpAddr),
}

/// How long after a pause a connection that was opened during it may still be accepted, and a request that
/// was held up by it, or by a cut, may still be read.
const ACCEPTED_WITHIN: Duration = Duration::from_millis(200);
const READ_WITHIN: Duration = Duration::from_secs(4);

/// How long after a cut TCP may wait before it sends a request again.
const RESENT_WITHIN: Duration = Duration::from_secs(130);

impl Connection {
    /// Whether the request that has just been read may have been held up, by a pause of this broker or a
    /// cut, until its client has timed out. Some clients keep their connection then.
    pub fn is_held_up(&self, view: &View) -> bool {
        view.now() < self.held_up_until
            || view.clock.woke_at().is_some_and(|at| {
                self.source.opened_at < at + ACCEPTED_WITHIN && view.now() < at + READ_WITHIN
            })
    }

    /// For the request that has just been read.
    pub fn sent(&self, view: &View) -> Sent {
        let is_held_up = self.is_held_up(view);
        // After a pause, the metadata may have caught up before the connection was accepted.
        let is_accepted_late = |at| (at..at + ACCEPTED_WITHIN).contains(&self.source.opened_at);
        let is_unknown = is_held_up && view.clock.woke_at().is_some_and(is_accepted_late);
        let index = if is_unknown { 0 } else { self.as_of };
        let as_of = AsOf { index, connection: Some(self.source.connection) };
        Sent { as_of, at: (!is_held_up).then(|| view.clock.outside()) }
    }

    pub fn payer(&self) -> Payer {
        match self.user.proof {
            Proof::Nothing => Payer::Address(self.client),
            _ => Payer::User(Arc::clone(&self.user.name)),
        }
    }
}

impl Connections {
    pub fn open(
        &mut self,
        id: ConnectionId,
        (client, listener): (IpAddr, ListenerId),
        user: User,
        view: &View,
    ) {
        let (since, as_of) = (view.now(), view.cluster.position.index);
        let source = Source {
            connection: id.0,
            opened_at: since,
            opened_after: view.clock.cluster_now().earliest,
            abort_awaits_add: false,
            is_probed: false,
            repeats_end: false,
            follows: None,
        };
        let (silent_at, held_up_until, profile, software, rights) = Default::default();
        self.open.insert(
            id,
            Connection {
                client,
                listener,
                user,
                source,
                as_of,
                silent_at,
                held_up_until,
                profile,
                software,
                rights,
            },
        );
    }

    pub fn note_software(&mut self, id: ConnectionId, greeting: &Greeting) {
        if let Some(Connection { source, profile, software, .. }) = self.open.get_mut(&id) {
            software.note(greeting);
            *profile = software.profile(ApiKey::ApiVersions, greeting.request_version);
            source.abort_awaits_add = profile.abort_awaits_add;
        }
    }

    pub fn of(&self, is_wanted: fn(Profile) -> bool) -> impl Iterator<Item = ConnectionId> {
        self.open.iter().filter(move |(_, it)| is_wanted(it.profile)).map(|(id, _)| *id)
    }

    pub fn prefetch(&self, id: ConnectionId) {
        self.open.get(&id).into_iter().for_each(hawser_replication::prefetch);
    }

    pub fn close(&mut self, id: ConnectionId) {
        self.open.remove(&id);
    }

    pub fn note_silence(&mut self, id: ConnectionId, now: Instant) {
        self.open.get_mut(&id).into_iter().for_each(|it| it.silent_at = Some(now));
    }

    pub fn note_use(&mut self, id: ConnectionId, request: &Request, now: Instant) {
        if let Some(it) = self.open.get_mut(&id) {
            it.profile = it.software.profile(request.header.key, request.header.version);
            if it.silent_at.take().is_some_and(|at| now < at + RESENT_WITHIN) {
                it.held_up_until = now + READ_WITHIN;
            }
        }
    }

    /// A connection and its current rights. `None` if the connection has closed, or if its login has
    /// been revoked or may have been. Then it may make no more requests.
    pub fn review(
        &mut self,
        id: ConnectionId,
        access: &Access,
        request: Option<&RequestBody>,
    ) -> Option<(&Connection, Rights)> {
        let connection = self.open.get_mut(&id)?;
        let Connection { client, user, rights, .. } = connection;
        if self.are_rights_in_doubt && needs_lease(user, request) {
            return None;
        }
        if rights.as_ref().is_none_or(|(version, _)| *version != access.version()) {
            *rights = Rights::of(user, *client, access).map(|it| (access.version(), it));
        }
        let rights = rights.as_ref()?.1.clone();
        Some((connection, rights))
    }
}
