//! The cluster's users and their ACLs.
//!
//! # Invariant
//!
//! Cloning an [`Access`] takes constant time, and a change takes time in proportion to one user's
//! entries, however many users there are. So each thread that checks passwords can be handed the
//! latest version.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU32;
use std::ops::Bound;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::{Acl, Grants};
use crate::{counted, number};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Access {
    version: AccessVersion,
    accounts: RedBlackTreeMapSync<String, Account>,
    grants: RedBlackTreeMapSync<String, Arc<Grants>>,
    /// How many credentials have each form.
    forms: RedBlackTreeMapSync<CredentialForm, usize>,
}

number! {
    /// Rises with every change to a user or an ACL.
    AccessVersion(u64), "{}"
}
counted!(AccessVersion);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessChange {
    AddAcl(Acl),
    RemoveAcl(Acl),
    /// Sets a user's password. `None` removes it, and removing the last one removes the account.
    Credential {
        user: String,
        hash: ScramHash,
        credential: Option<Credential>,
    },
}

/// A user who has a password.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// Distinguishes this account from a deleted account of the same name.
    pub created: AccessVersion,
    pub credentials: BTreeMap<ScramHash, Credential>,
}

/// A SCRAM mechanism. The discriminants are Kafka's wire codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ScramHash {
    Sha256 = 1,
    Sha512 = 2,
}

/// Enough to check a password, and not enough to log in with (RFC 5802).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub salt: Vec<u8>,
    pub iterations: NonZeroU32,
    pub stored_key: Vec<u8>,
    pub server_key: Vec<u8>,
}

/// What a stranger who begins a login can see of a credential, apart from the random part of its
/// salt. It depends on the tool that set the password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CredentialForm {
    pub hash: ScramHash,
    pub iterations: NonZeroU32,
    pub salt: SaltForm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SaltForm {
    /// A number of 130 bits in base 36, as Java's clients make.
    Base36,
    /// So many hexadecimal digits, as scripts often make.
    Hex(usize),
    Bytes(usize),
}

impl Credential {
    pub fn form(&self, hash: ScramHash) -> CredentialForm {
        let is_digit = |byte: &u8| byte.is_ascii_digit() || byte.is_ascii_lowercase();
        let is_hex = |byte: &u8| is_digit(byte) && byte.is_ascii_hexdigit();
        let salt = match self.salt.len() {
            length @ 8.. if self.salt.iter().all(is_hex) => SaltForm::Hex(length),
            20..=26 if self.salt.iter().all(is_digit) => SaltForm::Base36,
            length => SaltForm::Bytes(length),
        };
        CredentialForm { hash, iterations: self.iterations, salt }
    }
}

impl Access {
    pub fn apply(&mut self, change: &AccessChange) {
        self.version = self.version.next();
        match change {
            AccessChange::AddAcl(acl) => self.edit_grants(&acl.user, |grants| grants.add(acl)),
            AccessChange::RemoveAcl(acl) => {
                self.edit_grants(&acl.user, |grants| grants.remove(acl));
            }
            AccessChange::Credential { user, hash, credential } => {
                self.put_credential(user, *hash, credential.clone());
            }
        }
    }

    fn edit_grants(&mut self, user: &str, edit: impl FnOnce(&mut Grants)) {
        let mut grants = self.grants.get(user).cloned().unwrap_or_default();
        self.grants.remove_mut(user);
        edit(Arc::make_mut(&mut grants));
        if !grants.is_empty() {
            self.grants.insert_mut(user.to_owned(), grants);
        }
    }

    fn put_credential(&mut self, user: &str, hash: ScramHash, credential: Option<Credential>) {
        let new = || Account { created: self.version, credentials: BTreeMap::new() };
        let mut account = self.accounts.get(user).cloned().unwrap_or_else(new);
        self.accounts.remove_mut(user);
        if let Some(old) = account.credentials.remove(&hash) {
            self.count_form(old.form(hash), -1);
        }
        credential.iter().for_each(|new| self.count_form(new.form(hash), 1));
        account.credentials.extend(credential.map(|credential| (hash, credential)));
        if !account.credentials.is_empty() {
            self.accounts.insert_mut(user.to_owned(), account);
        }
    }

    fn count_form(&mut self, form: CredentialForm, change: isize) {
        match self.forms.get(&form).unwrap_or(&0).strict_add_signed(change) {
            0 => _ = self.forms.remove_mut(&form),
            count => self.forms.insert_mut(form, count),
        }
    }

    /// The forms that some user's credential has.
    pub fn credential_forms(&self) -> impl Iterator<Item = CredentialForm> {
        self.forms.keys().copied()
    }

    pub fn version(&self) -> AccessVersion {
        self.version
    }

    /// Whether neither has changed since one was cloned from the other. Equal versions do not show
    /// that, since two histories of the metadata count to the same numbers.
    pub fn is_clone_of(&self, other: &Self) -> bool {
        self.version == other.version
            && self.accounts.ptr_eq(&other.accounts)
            && self.grants.ptr_eq(&other.grants)
    }

    pub fn account(&self, user: &str) -> Option<&Account> {
        self.accounts.get(user)
    }

    pub fn accounts(&self) -> impl Iterator<Item = (&String, &Account)> {
        self.accounts.iter()
    }

    pub fn grants(&self, user: &str) -> Option<&Arc<Grants>> {
        self.grants.get(user)
    }

    pub fn has(&self, acl: &Acl) -> bool {
        self.grants.get(&acl.user).is_some_and(|it| it.contains(acl))
    }

    pub fn acls(&self) -> impl Iterator<Item = Acl> {
        self.grants.iter().flat_map(|(user, grants)| grants.acls(user))
    }

    /// What [`Self::acls`] gives after `last`, which is one of them.
    pub fn acls_after<'a>(&'a self, last: &'a Acl) -> impl Iterator<Item = Acl> {
        let later = self.grants.range::<String, _>((Bound::Excluded(&last.user), Bound::Unbounded));
        let own = self.grants[&last.user].acls_after(last);
        own.chain(later.flat_map(|(user, grants)| grants.acls(user)))
    }
}

/// [`Access`] as it is stored and sent: without the arrangement of the ACLs for looking them up.
struct AccessSnapshot {
    version: AccessVersion,
    accounts: Vec<(String, Account)>,
    acls: Vec<Acl>,
}

hawser_format::schema! {
    converted Access(AccessSnapshot)
    struct AccessSnapshot {
        0 version: AccessVersion, 1 accounts: Vec<(String, Account)>, 2 acls: Vec<Acl>,
    }
}

impl From<&Access> for AccessSnapshot {
    fn from(access: &Access) -> Self {
        let accounts = access.accounts().map(|(user, account)| (user.clone(), account.clone()));
        Self {
            version: access.version,
            accounts: accounts.collect(),
            acls: access.acls().collect(),
        }
    }
}

impl From<AccessSnapshot> for Access {
    fn from(AccessSnapshot { version, accounts, acls }: AccessSnapshot) -> Self {
        let mut access = Self { version, ..Self::default() };
        for (user, account) in accounts {
            account.credentials.iter().for_each(|(&hash, it)| access.count_form(it.form(hash), 1));
            access.accounts.insert_mut(user, account);
        }
        acls.iter().for_each(|acl| access.edit_grants(&acl.user, |grants| grants.add(acl)));
        access
    }
}

impl ScramHash {
    pub const ALL: [Self; 2] = [Self::Sha256, Self::Sha512];

    pub fn from_wire(code: i8) -> Option<Self> {
        Self::ALL.into_iter().find(|known| *known as i8 == code)
    }
}

/// Leaves out the keys, which would let anyone who reads a log guess passwords offline.
impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credential").field("iterations", &self.iterations).finish_non_exhaustive()
    }
}

impl fmt::Display for AccessChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AddAcl(acl) => write!(f, "add the ACL {acl}"),
            Self::RemoveAcl(acl) => write!(f, "remove the ACL {acl}"),
            Self::Credential { user, hash, credential } => {
                let verb = if credential.is_some() { "set" } else { "remove" };
                write!(f, "{verb} the {hash:?} password of {user:?}")
            }
        }
    }
}
