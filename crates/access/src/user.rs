//! The authenticated user of a connection, which Kafka calls its principal.

use std::sync::Arc;

use hawser_model::metadata::{Access, AccessVersion};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    /// The name as ACLs and quotas give it, without the `User:` prefix.
    pub name: Arc<str>,
    pub proof: Proof,
    /// A super user may do anything, whatever the ACLs say.
    pub is_super: bool,
}

/// How a user authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Authentication is off.
    Nothing,
    Certificate,
    /// The admin's password, from the node's configuration.
    AdminPassword,
    /// The password of the account that was created at this version. The version tells the account
    /// from a later one with the same name.
    Password(AccessVersion),
}

impl User {
    /// The user of every connection while authentication is off.
    pub fn anonymous() -> Self {
        Self { name: "ANONYMOUS".into(), proof: Proof::Nothing, is_super: true }
    }

    /// Whether the account that this user logged in to is gone. A login survives a change of
    /// password, but not the deletion of its account.
    pub fn has_been_deleted(&self, access: &Access) -> bool {
        let Proof::Password(created) = self.proof else { return false };
        access.account(&self.name).is_none_or(|account| account.created != created)
    }
}
