//! Authenticates a user, by a name and a password or by a certificate.
//!
//! # Invariant
//!
//! An unknown user is refused with the same message, and after the same steps, as a wrong password.
//! A client therefore cannot find out which users exist.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use hawser_model::metadata::{Access, Credential, ScramHash};

use crate::scram::{self, SaltedPassword, USUAL_ITERATIONS};
use crate::{Proof, Random, Secret, User, subject};

/// What a node's configuration adds to the accounts in the cluster's metadata: the super users, and
/// the admin's password.
pub struct Accounts {
    super_users: BTreeSet<String>,
    admin: Option<Admin>,
    salt_key: Secret,
}

/// The super user whose password is in the node's configuration, and who can therefore log in
/// before the metadata has any account.
struct Admin {
    user: User,
    credentials: BTreeMap<ScramHash, Credential>,
}

/// Why a login failed. This is only for the log: the client always gets the same message.
#[derive(Debug, PartialEq, Eq)]
pub enum Refused {
    Malformed,
    /// The name is not kept, because it may be a password that was typed into the wrong field.
    UnknownUser,
    WrongPassword(Arc<str>),
    /// The password was changed or removed while the login was under way.
    Revoked(Arc<str>),
}

impl Accounts {
    pub fn new(super_users: BTreeSet<String>, random: Random) -> Self {
        Self { super_users, admin: None, salt_key: Secret::new(random) }
    }

    pub fn with_admin(self, name: &str, password: &Secret) -> Self {
        let credentials = ScramHash::ALL.map(|hash| {
            let salt = self.salt_for(name, hash);
            (hash, SaltedPassword::derive(hash, password, &salt, USUAL_ITERATIONS).credential())
        });
        let user = User { name: name.into(), proof: Proof::AdminPassword, is_super: true };
        Self { admin: Some(Admin { user, credentials: credentials.into() }), ..self }
    }

    /// The user of a certificate that TLS has already verified. As in Kafka, the user's name is the
    /// certificate's subject.
    pub fn certified(&self, certificate: &[u8]) -> Option<User> {
        let name = subject::name_in(certificate)?;
        let was_super =
            subject::former_spelling(&name).is_some_and(|it| self.super_users.contains(&it));
        let user = self.user(&name, Proof::Certificate);
        Some(User { is_super: user.is_super || was_super, ..user })
    }

    /// Checks a password that was sent in the clear. This is slow on purpose. If the user has
    /// credentials for both hashes, it uses SHA-256, which is the cheaper.
    pub fn check_password(
        &self,
        access: &Access,
        name: &str,
        password: &Secret,
    ) -> Result<User, Refused> {
        let admins = self.admin_named(name).map(|admin| &admin.credentials);
        let credentials = admins.or_else(|| Some(&access.account(name)?.credentials));
        let first = credentials.and_then(|credentials| credentials.keys().next());
        let hash = first.copied().unwrap_or(ScramHash::Sha256);
        let (user, credential) = self.credential(access, name, hash);
        settle(user, scram::is_password(hash, &credential, password))
    }

    /// The user and its credential for `hash`. If there is no such credential, it returns a made-up
    /// one that no password matches, so that the login takes the usual steps before it fails.
    pub(crate) fn credential(
        &self,
        access: &Access,
        name: &str,
        hash: ScramHash,
    ) -> (Option<User>, Credential) {
        let found = self.find(access, name, hash).map(|(user, found)| (Some(user), found));
        found.unwrap_or_else(|| {
            let (salt, iterations) = (self.salt_for(name, hash), USUAL_ITERATIONS);
            (None, Credential { salt, iterations, stored_key: Vec::new(), server_key: Vec::new() })
        })
    }

    fn find(&self, access: &Access, name: &str, hash: ScramHash) -> Option<(User, Credential)> {
        if let Some(admin) = self.admin_named(name) {
            return Some((admin.user.clone(), admin.credentials.get(&hash)?.clone()));
        }
        let account = access.account(name)?;
        let (created, credential) = (account.created, account.credentials.get(&hash)?.clone());
        let proof = Proof::Password { created, credential: Arc::new(credential.clone()) };
        Some((self.user(name, proof), credential))
    }

    fn admin_named(&self, name: &str) -> Option<&Admin> {
        self.admin.as_ref().filter(|admin| *admin.user.name == *name)
    }

    fn user(&self, name: &str, proof: Proof) -> User {
        User { name: name.into(), proof, is_super: self.super_users.contains(name) }
    }

    fn salt_for(&self, name: &str, hash: ScramHash) -> Vec<u8> {
        scram::sign(hash, self.salt_key.expose(), name)
    }
}

pub(crate) fn settle(user: Option<User>, is_proven: bool) -> Result<User, Refused> {
    let user = user.ok_or(Refused::UnknownUser)?;
    if is_proven { Ok(user) } else { Err(Refused::WrongPassword(user.name)) }
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Malformed => write!(f, "its login was malformed"),
            Self::UnknownUser => write!(f, "it named no user who has a password for its mechanism"),
            Self::WrongPassword(user) => write!(f, "it gave a wrong password for {user:?}"),
            Self::Revoked(user) => write!(f, "the password of {user:?} changed during its login"),
        }
    }
}
