//! The client behind a group member.

use std::net::IpAddr;

use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::wire::{Reader, Writer};

use crate::Name;
use crate::wire::read_name;

/// The client that a member connects from, as the describe requests show it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Client {
    pub id: Name,
    pub host: IpAddr,
    /// The principal, or `None` if ACLs do not apply to this client.
    pub user: Option<Name>,
}

impl Client {
    /// The address as Java prints it, which is what Kafka's tools expect.
    pub(super) fn shown_host(&self) -> StrBytes {
        format!("/{}", self.host).into()
    }

    pub(super) fn write(&self, to: &mut Writer) {
        to.string(Some(&self.id));
        to.string(Some(&self.shown_host()));
    }

    /// Kafka's records have no field for the user, so it comes from a record's extras.
    pub(super) fn read(from: &mut Reader, user: Option<Name>) -> Option<Self> {
        let (id, host) = (read_name(from)?, from.nullable_string()??);
        Some(Self { id, host: host.strip_prefix('/')?.parse().ok()?, user })
    }
}
