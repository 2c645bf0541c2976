//! The authenticated user of a connection, which Kafka calls its principal.

use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Access, AccessVersion, Acl, Credential, Permission};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    /// The name as ACLs and quotas give it, without the `User:` prefix.
    pub name: Arc<str>,
    pub proof: Proof,
    /// A super user may do anything, whatever the ACLs say. But see [`Self::is_unlimited`].
    pub is_super: bool,
}

/// How a user authenticated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Its listener asks for nothing.
    Nothing,
    /// The node itself asks, for somebody whose rights it has checked.
    OwnNode,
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
    pub const ANONYMOUS: &str = "ANONYMOUS";

    /// The user of every connection to a node that asks nobody for a login.
    pub fn anonymous() -> Self {
        Self { name: Self::ANONYMOUS.into(), proof: Proof::Nothing, is_super: true }
    }

    /// Whether no ACL binds this user. They bind a stranger once the cluster has ACLs, even at a node
    /// whose own settings ask for no login. Users do not, since they can be made before logins are on.
    pub fn is_unlimited(&self, access: &Access) -> bool {
        self.is_super && (self.proof != Proof::Nothing || Self::is_open(access))
    }

    /// Whether these ACLs leave a stranger unlimited at a node that asks for no login.
    pub fn is_open(access: &Access) -> bool {
        access.acls().all(|it| Self::admits_strangers(&it))
    }

    /// Such an ACL leaves an open cluster open. It keeps clients working when logins are turned on.
    pub fn admits_strangers(acl: &Acl) -> bool {
        acl.user == Self::ANONYMOUS && acl.rule.permission == Permission::Allow
    }

    /// Whether this user is served by a node whose metadata may be out of date.
    pub fn needs_no_metadata(&self) -> bool {
        self.is_super && !matches!(self.proof, Proof::Password { .. } | Proof::OwnNode)
    }

    /// Whether the password that this user logged in with has been changed or removed since.
    pub fn is_revoked(&self, access: &Access) -> bool {
        let Proof::Password { created, credential } = &self.proof else { return false };
        let account = access.account(&self.name).filter(|account| account.created == *created);
        !account.is_some_and(|account| account.credentials.values().any(|it| it == &**credential))
    }
}
