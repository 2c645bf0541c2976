//! Authenticates a user, by a name and a password or by a certificate.
//!
//! # Invariant
//!
//! An unknown user is refused with the same message, and after the same steps, as a wrong password.
//! A client therefore cannot find out which users exist.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use hawser_model::metadata::{Access, ClusterSecret, Credential, ScramHash};

use crate::scram::{self, SaltedPassword};
use crate::verified::Verified;
use crate::{Offer, Proof, Secret, User, decoy, subject};

/// What a node's configuration adds to the accounts in the cluster's metadata: the super users, and
/// the admin's password.
#[derive(Clone)]
pub struct Accounts {
    super_users: BTreeSet<String>,
    name_rules: crate::NameRules,
    admin: Option<Admin>,
    /// The key of made-up salts. It is this node's own until the cluster's is known.
    salt_key: ClusterSecret,
    verified: Arc<Verified>,
}

/// The super user whose password is in the node's configuration, and who can therefore log in
/// before the metadata has any account. Its salts are the made-up ones for its name.
#[derive(Clone)]
struct Admin {
    user: User,
    password: Arc<Secret>,
    credentials: BTreeMap<ScramHash, Credential>,
}

/// Why a login failed. This is only for the log: every refusal has the same message.
#[derive(Debug, PartialEq, Eq)]
pub enum Refused {
    Malformed,
    NotOffered,
    /// The name is not kept, because it may be a password that was typed into the wrong field.
    UnknownUser,
    WrongPassword(Arc<str>),
    /// Only PLAIN is offered, and nothing tells which of the user's two passwords is the later.
    TwoPasswords(Arc<str>),
    /// The password was changed or removed while the login was under way.
    Revoked(Arc<str>),
    /// The client left while its password waited to be hashed.
    Abandoned,
}

impl Accounts {
    pub fn new(super_users: BTreeSet<String>, random: [u8; 16]) -> Self {
        let verified = Arc::new(Verified::new(random));
        Self {
            super_users,
            name_rules: Default::default(),
            admin: None,
            salt_key: ClusterSecret::new(random),
            verified,
        }
    }

    pub fn with_name_rules(self, name_rules: crate::NameRules) -> Self {
        Self { name_rules, ..self }
    }

    pub fn with_admin(self, name: &str, password: Secret) -> Self {
        let user = User { name: name.into(), proof: Proof::AdminPassword, is_super: true };
        let admin = Admin { user, password: Arc::new(password), credentials: BTreeMap::new() };
        Self { admin: Some(admin), ..self }.following(None, &Access::default())
    }

    /// These accounts under the cluster's secret and its users. It hashes the admin's password again
    /// if its salts have changed, which is seldom.
    pub fn following(&self, secret: Option<&ClusterSecret>, access: &Access) -> Self {
        let mut accounts = Self { salt_key: *secret.unwrap_or(&self.salt_key), ..self.clone() };
        let Some(Admin { user, password, credentials }) = &mut accounts.admin else {
            return accounts;
        };
        for hash in ScramHash::ALL {
            let Credential { salt, iterations, .. } =
                decoy::credential(&accounts.salt_key, access, &user.name, hash);
            if credentials
                .get(&hash)
                .is_none_or(|it| it.salt != salt || it.iterations != iterations)
            {
                let salted = SaltedPassword::derive(hash, password, &salt, iterations);
                credentials.insert(hash, salted.credential());
            }
        }
        accounts
    }

    /// The user of a certificate that TLS has already verified. As in Kafka, the user's name is the
    /// certificate's subject, or what the rules make of that.
    pub fn certified(&self, certificate: &[u8]) -> Option<User> {
        let name = self.name_rules.name_of(&subject::name_in(certificate)?)?;
        let was_super =
            subject::former_spelling(&name).is_some_and(|it| self.super_users.contains(&it));
        let user = self.user(&name, Proof::Certificate);
        Some(User { is_super: user.is_super || was_super, ..user })
    }

    /// Checks a password that was sent in the clear. This is slow on purpose, and a refusal takes as
    /// long for any name.
    pub fn check_password(
        &self,
        offer: &Offer,
        access: &Access,
        name: &str,
        password: &Secret,
    ) -> Result<User, Refused> {
        self.judge(offer, access, name, |hash, credential| {
            let is_right = scram::is_password(hash, credential, password);
            if is_right {
                self.verified.insert(credential, password);
            }
            is_right
        })
    }

    /// The user, if [`Self::check_password`] has lately found this password right, and still would. This is
    /// quick, so whoever is sent on to that check has learnt that it has guessed wrong.
    pub fn recall_password(
        &self,
        offer: &Offer,
        access: &Access,
        name: &str,
        password: &Secret,
    ) -> Option<User> {
        self.judge(offer, access, name, |_, it| self.verified.contains(it, password)).ok()
    }

    fn judge(
        &self,
        offer: &Offer,
        access: &Access,
        name: &str,
        is_password: impl Fn(ScramHash, &Credential) -> bool,
    ) -> Result<User, Refused> {
        let check = |&hash| {
            let (user, credential) = self.credential(access, name, hash);
            settle(user, is_password(hash, &credential))
        };
        let is_known = |it: &Result<_, _>| *it != Err(Refused::UnknownUser);
        let mut verdict = Err(Refused::UnknownUser);
        if offer.hashes.is_empty() {
            // Either credential may be the one that was replaced, so the password must fit each.
            let each = ScramHash::ALL.iter().map(check).filter(is_known);
            let joined = each.reduce(|first, second| match (first, second) {
                (Ok(user), Err(_)) | (Err(_), Ok(user)) => Err(Refused::TwoPasswords(user.name)),
                (first, _) => first,
            });
            return joined.unwrap_or(verdict);
        }
        for found in offer.hashes.iter().map(check).filter(is_known) {
            verdict = found;
            if verdict.is_ok() {
                break;
            }
        }
        verdict
    }

    /// Whether this user's password is in the node's configuration.
    pub fn is_admin(&self, name: &str) -> bool {
        self.admin_named(name).is_some()
    }

    /// The user and its credential for `hash`. If there is no such credential, it returns a made-up
    /// one that no password matches, so that the login takes the usual steps before it fails.
    pub(crate) fn credential(
        &self,
        access: &Access,
        name: &str,
        hash: ScramHash,
    ) -> (Option<User>, Credential) {
        let made_up = decoy::credential(&self.salt_key, access, name, hash);
        self.find(access, name, hash).map_or((None, made_up), |(user, real)| (Some(user), real))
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

    /// The user whose name `proof` has shown to be its own.
    pub fn user(&self, name: &str, proof: Proof) -> User {
        User { name: name.into(), proof, is_super: self.super_users.contains(name) }
    }
}

pub(crate) fn settle(user: Option<User>, is_proven: bool) -> Result<User, Refused> {
    let user = user.ok_or(Refused::UnknownUser)?;
    if is_proven { Ok(user) } else { Err(Refused::WrongPassword(user.name)) }
}

impl Refused {
    /// The account that was tried. Empty unless it exists.
    pub fn user(&self) -> &str {
        match self {
            Self::Malformed | Self::NotOffered | Self::UnknownUser | Self::Abandoned => "",
            Self::WrongPassword(user) | Self::TwoPasswords(user) | Self::Revoked(user) => user,
        }
    }
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Malformed => write!(f, "its login was malformed"),
            Self::NotOffered => write!(f, "its listener does not offer its mechanism"),
            Self::Abandoned => write!(f, "it left before its password had been checked"),
            Self::TwoPasswords(user) => {
                write!(f, "{user:?} has two different passwords; set its password again")
            }
            Self::UnknownUser => write!(f, "it named no user who has a password for its mechanism"),
            Self::WrongPassword(user) => write!(f, "it gave a wrong password for {user:?}"),
            Self::Revoked(user) => write!(f, "the password of {user:?} changed during its login"),
        }
    }
}
