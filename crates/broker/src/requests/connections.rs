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
use hawser_coordinator::transactions::{Software, Source};
use hawser_model::metadata::{Access, AccessVersion};
use hawser_model::{Instant, Map};
use hawser_protocol::kafka::Request;

use super::context::Context;
use super::kafkajs::Purpose;
use super::metadata::is_librdkafka;
use crate::event::{ConnectionId, Greeting};

#[derive(Default)]
pub struct Connections {
    open: Map<ConnectionId, Connection>,
    pub are_rights_in_doubt: bool,
}

pub struct Connection {
    pub client: IpAddr,
    pub user: User,
    pub source: Source,
    purpose: Purpose,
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
    pub fn payer(&self) -> Payer {
        match self.user.proof {
            Proof::Nothing => Payer::Address(self.client),
            _ => Payer::User(Arc::clone(&self.user.name)),
        }
    }
}

impl Connections {
    pub fn open(&mut self, id: ConnectionId, client: IpAddr, user: User, since: Instant) {
        let source = Source { connection: id.0, opened_at: since, software: Software::Unnamed };
        self.open.insert(
            id,
            Connection { client, user, source, purpose: Purpose::Unknown, rights: None },
        );
    }

    pub fn note_software(&mut self, id: ConnectionId, greeting: &Greeting) {
        let Greeting { name, version, request_version } = greeting;
        if let Some(Connection { source, .. }) = self.open.get_mut(&id) {
            source.software = match name.as_str() {
                "" if (source.software, *request_version) == (Software::Unnamed, 0) => {
                    Software::LikeAiokafka
                }
                "" => source.software,
                "kafka-python" => Software::KafkaPython3,
                _ if !is_librdkafka(name) => Software::Other,
                _ if major_of_librdkafka(version) >= Some(2) => Software::Librdkafka,
                _ => Software::OldLibrdkafka,
            };
        }
    }

    pub fn of(&self, is_wanted: fn(Software) -> bool) -> impl Iterator<Item = ConnectionId> {
        self.open.iter().filter(move |(_, it)| is_wanted(it.source.software)).map(|(id, _)| *id)
    }

    pub fn close(&mut self, id: ConnectionId) {
        self.open.remove(&id);
    }

    pub fn note_use(&mut self, cx: &mut Context, id: ConnectionId, request: &Request) {
        let Some(Connection { source, purpose, .. }) = self.open.get_mut(&id) else { return };
        let has_id = |it| request.header.client_id.as_ref().is_some_and(|id| id.starts_with(it));
        match source.software {
            Software::Unnamed | Software::LikeAiokafka if has_id("aiokafka") => {
                source.software = Software::Aiokafka
            }
            Software::Unnamed if has_id("kafka-python-producer") => {
                source.software = Software::KafkaPython2
            }
            Software::Unnamed => purpose.note(cx, id, request),
            _ => {}
        }
    }

    /// A connection and its current rights. `None` if the connection has closed, or if its login has
    /// been revoked or may have been. Then it may make no more requests.
    pub fn review(&mut self, id: ConnectionId, access: &Access) -> Option<(&Connection, Rights)> {
        let connection = self.open.get_mut(&id)?;
        let Connection { client, user, rights, .. } = connection;
        if self.are_rights_in_doubt && !user.needs_no_metadata() {
            return None;
        }
        if rights.as_ref().is_none_or(|(version, _)| *version != access.version()) {
            *rights = Rights::of(user, *client, access).map(|it| (access.version(), it));
        }
        let rights = rights.as_ref()?.1.clone();
        Some((connection, rights))
    }
}

/// A binding gives either a version that follows the library's, or one like `0.14.0-librdkafka-2.2.0`.
fn major_of_librdkafka(version: &str) -> Option<u32> {
    version.rsplit("rdkafka-").next()?.split('.').next()?.parse().ok()
}
