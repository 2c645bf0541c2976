//! The client behind a group member.

use std::net::IpAddr;

use hawser_protocol::kafka::StrBytes;
use serde::{Deserialize, Serialize};

use crate::Name;

/// The client that a member connects from, as the describe requests show it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}
