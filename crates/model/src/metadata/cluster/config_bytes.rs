//! The size of the metadata that clients control: configs, ACLs, users, quotas and throttles.
//!
//! # Invariant
//!
//! [`Cluster::config_bytes`] is the sum of the sizes of those entries, and each size is at least
//! what its entry takes when it is encoded. So a limit on the sum bounds the metadata image.

use super::Cluster;
use crate::metadata::{AccessChange, Acl, Credential, Entity, Mirror, Record};

/// What an entry costs beyond its strings.
const ENTRY_BYTES: usize = 256;

impl Cluster {
    /// By how much a record would raise [`Self::config_bytes`].
    pub fn config_growth(&self, record: &Record) -> usize {
        config_bytes_of(record).saturating_sub(self.config_bytes_replaced_by(record))
    }

    /// Works out [`Self::config_bytes`] from scratch.
    pub(super) fn count_config_bytes(&self) -> usize {
        let topics = self.topics().map(|topic| topic.settings.config_bytes());
        let acls = self.access().acls().map(|acl| of_acl(&acl));
        let passwords = self.access().accounts().flat_map(|(user, account)| {
            account.credentials.values().map(|credential| of_credential(user, credential))
        });
        let quotas = self.quotas().iter().map(|(entity, rates)| rates.len() * of_quota(entity));
        let throttles = self.throttles().count() * ENTRY_BYTES;
        topics
            .chain(acls)
            .chain(passwords)
            .chain(quotas)
            .chain(self.configs().groups().map(of_group))
            .chain(self.mirrors().map(of_mirror))
            .sum::<usize>()
            + throttles
    }

    pub(super) fn config_bytes_replaced_by(&self, record: &Record) -> usize {
        let replaced = match record {
            Record::Topic { id, .. } | Record::RemoveTopic(id) => {
                self.topic(*id).map(|topic| topic.settings.config_bytes())
            }
            Record::Access(change) => match &**change {
                AccessChange::AddAcl(acl) | AccessChange::RemoveAcl(acl) => {
                    let grants = self.access().grants(&acl.user);
                    grants.filter(|grants| grants.contains(acl)).map(|_| of_acl(acl))
                }
                AccessChange::Credential { user, hash, .. } => (self.access().account(user))
                    .and_then(|account| Some(of_credential(user, account.credentials.get(hash)?))),
            },
            Record::Quota(it) => {
                self.quotas().contains(&it.entity, it.measure).then(|| of_quota(&it.entity))
            }
            Record::Throttle(it) => {
                self.throttles().set_on(it.broker, it.flow).map(|_| ENTRY_BYTES)
            }
            Record::Configs { group: Some(group), .. } => {
                (!self.configs().of(Some(group)).is_empty()).then(|| of_group(group))
            }
            Record::Mirror(it) => self.mirror(&it.name).map(of_mirror),
            Record::RemoveMirror(name) => self.mirror(name).map(of_mirror),
            _ => None,
        };
        replaced.unwrap_or(0)
    }
}

/// The size in bytes of the entry that exists after a record has been applied.
pub(super) fn config_bytes_of(record: &Record) -> usize {
    match record {
        Record::Topic { settings, .. } => settings.config_bytes(),
        Record::Access(change) => match &**change {
            AccessChange::AddAcl(acl) => of_acl(acl),
            AccessChange::RemoveAcl(_) => 0,
            AccessChange::Credential { user, credential, .. } => {
                credential.as_ref().map_or(0, |credential| of_credential(user, credential))
            }
        },
        Record::Quota(quota) => quota.per_second.map_or(0, |_| of_quota(&quota.entity)),
        Record::Throttle(throttle) => throttle.bytes_per_second.map_or(0, |_| ENTRY_BYTES),
        // The cluster's own are few and short, and the limit on this sum is one of them.
        Record::Configs { group: Some(group), values } if !values.is_empty() => of_group(group),
        Record::Mirror(mirror) => of_mirror(mirror),
        _ => 0,
    }
}

fn of_mirror(mirror: &Mirror) -> usize {
    ENTRY_BYTES + mirror.bytes()
}

fn of_group(name: &str) -> usize {
    ENTRY_BYTES + name.len()
}

fn of_acl(acl: &Acl) -> usize {
    ENTRY_BYTES + acl.user.len() + acl.pattern.name.len()
}

fn of_credential(user: &str, credential: &Credential) -> usize {
    ENTRY_BYTES + user.len() + credential.salt.len()
}

fn of_quota(entity: &Entity) -> usize {
    ENTRY_BYTES + entity.parts().filter_map(|(_, name)| name).map(str::len).sum::<usize>()
}
