//! Each client connection's user, and that user's rights.
//!
//! # Invariant
//!
//! A request is authorized by the ACLs that this broker has when it acts on the request, so one
//! that has waited is authorized again. A connection caches its rights until any user or ACL
//! changes, so a request costs no search through the users.

use std::net::IpAddr;
use std::sync::Arc;

use hawser_access::{Proof, Rights, User};
use hawser_coordinator::transactions::Source;
use hawser_model::Map;
use hawser_model::metadata::{Access, AccessVersion};
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Request, RequestBody};

use super::profile::{Profile, Software};
use crate::config::ListenerId;
use crate::event::{ConnectionId, Greeting};
use crate::lease::needs_lease;
use crate::view::View;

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
    /// For its latest request.
    pub profile: Profile,
    /// Whether it has carried a Produce request that looks like KafkaJS's.
    pub may_lose_refused_records: bool,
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

impl Connection {
    pub fn id(&self) -> ConnectionId {
        ConnectionId(self.source.connection)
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
        let source = Source {
            connection: id.0,
            opened_at: view.now(),
            opened_after: view.clock.cluster_now().earliest,
            ..Source::default()
        };
        let (profile, may_lose_refused_records, software, rights) = Default::default();
        let new = Connection {
            client,
            listener,
            user,
            source,
            profile,
            may_lose_refused_records,
            software,
            rights,
        };
        self.open.insert(id, new);
    }

    pub fn note_software(&mut self, id: ConnectionId, greeting: &Greeting) {
        if let Some(Connection { source, profile, software, .. }) = self.open.get_mut(&id) {
            software.note(greeting);
            *profile = software.profile(ApiKey::ApiVersions, greeting.request_version);
            source.abort_awaits_add = profile.abort_awaits_add;
            source.renews_epoch = profile.renews_epoch_after_abort;
        }
    }

    pub fn of(&self, is_wanted: fn(&Connection) -> bool) -> impl Iterator<Item = ConnectionId> {
        self.open.iter().filter(move |(_, it)| is_wanted(it)).map(|(id, _)| *id)
    }

    pub fn prefetch(&self, id: ConnectionId) {
        self.open.get(&id).into_iter().for_each(hawser_replication::prefetch);
    }

    pub fn close(&mut self, id: ConnectionId) {
        self.open.remove(&id);
    }

    pub fn note_use(&mut self, id: ConnectionId, request: &Request) {
        if let Some(it) = self.open.get_mut(&id) {
            it.software.note_request(&request.header);
            it.profile = it.software.profile(request.header.key, request.header.version);
            it.source.keeps_connections = it.profile.fails_doubtful_writes;
            if let RequestBody::Produce(body) = &request.body {
                it.may_lose_refused_records |= it.profile.is_like_kafkajs(body);
            }
        }
    }

    pub fn user_of(&self, id: ConnectionId) -> Option<&User> {
        self.open.get(&id).map(|it| &it.user)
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
