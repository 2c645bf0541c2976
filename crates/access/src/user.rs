//! Whoever is at the other end of a connection.

use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    /// As ACLs and quotas name it, without `User:`.
    pub name: Arc<str>,
    pub proof: Proof,
    /// No ACL binds it.
    pub is_super: bool,
}

/// What a user showed to be let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Authentication is off.
    Nothing,
    Certificate,
    /// The one in the node's configuration.
    AdminPassword,
    /// It holds for as long as this account does.
    Password {
        account: u64,
    },
}

impl User {
    /// Everyone, while authentication is off.
    pub fn anonymous() -> Self {
        Self { name: "ANONYMOUS".into(), proof: Proof::Nothing, is_super: true }
    }
}
