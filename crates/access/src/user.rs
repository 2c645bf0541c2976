//! Whoever is at the other end of a connection.

use std::sync::Arc;

use hawser_model::metadata::{Access, AccessVersion};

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
    /// That of the account which was created then.
    Password(AccessVersion),
}

impl User {
    /// Everyone, while authentication is off.
    pub fn anonymous() -> Self {
        Self { name: "ANONYMOUS".into(), proof: Proof::Nothing, is_super: true }
    }

    /// A login outlasts a change of password, but not its account.
    pub fn has_been_deleted(&self, access: &Access) -> bool {
        let Proof::Password(created) = self.proof else { return false };
        access.account(&self.name).is_none_or(|account| account.created != created)
    }
}
