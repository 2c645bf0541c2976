//! The authenticated user of a connection, which Kafka calls its principal.

use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Access, AccessVersion, Credential};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    /// The name as ACLs and quotas give it, without the `User:` prefix.
    pub name: Arc<str>,
    pub proof: Proof,
    /// A super user may do anything, whatever the ACLs say.
    pub is_super: bool,
}

/// How a user authenticated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Its listener asks for nothing.
    Nothing,
    Certificate,
    /// An OAuth token.
    Token {
        /// How long the login holds.
        lifetime: Duration,
    },
    /// The admin's password, from the node's configuration.
    AdminPassword,
    /// A password from the cluster's metadata.
    Password {
        /// When the account was created, which tells it from a later one with the same name.
        created: AccessVersion,
        credential: Arc<Credential>,
    },
}

impl User {
    /// The user of every connection while authentication is off.
    pub fn anonymous() -> Self {
        Self { name: "ANONYMOUS".into(), proof: Proof::Nothing, is_super: true }
    }

    /// Whether the node's configuration alone says who this is and what it may do.
    pub fn needs_no_metadata(&self) -> bool {
        self.is_super && !matches!(self.proof, Proof::Password { .. })
    }

    /// Whether the password that this user logged in with has been changed or removed since.
    pub fn is_revoked(&self, access: &Access) -> bool {
        let Proof::Password { created, credential } = &self.proof else { return false };
        let account = access.account(&self.name).filter(|account| account.created == *created);
        !account.is_some_and(|account| account.credentials.values().any(|it| it == &**credential))
    }
}
