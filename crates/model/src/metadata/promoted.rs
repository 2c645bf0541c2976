//! The topics that have been promoted. Their applications run here, so their ACLs are this cluster's own.

use std::collections::BTreeSet;

use super::{Acl, Cluster, Pattern, Permission, ResourceKind};

pub struct Promoted<'a>(BTreeSet<&'a str>);

impl<'a> FromIterator<&'a str> for Promoted<'a> {
    fn from_iter<T: IntoIterator<Item = &'a str>>(names: T) -> Self {
        Self(names.into_iter().collect())
    }
}

impl<'a> Promoted<'a> {
    pub fn of(cluster: &'a Cluster) -> Self {
        let all = cluster.topics().filter(|it| it.origin.as_ref().is_some_and(|it| it.is_promoted));
        all.map(|it| &*it.name).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the pattern covers any of them.
    pub fn is_covered_by(&self, pattern: &Pattern) -> bool {
        // The wildcard sorts before every topic's name.
        let first = self.0.range(pattern.name.as_str()..).next();
        pattern.kind == ResourceKind::Topic && first.is_some_and(|it| pattern.covers(it))
    }

    /// Whether no mirror may remove this ACL. Any group or transactional id may be their applications'.
    pub fn needs(&self, Acl { pattern, rule, .. }: &Acl) -> bool {
        match pattern.kind {
            ResourceKind::Group | ResourceKind::TransactionalId => {
                rule.permission == Permission::Allow && !self.is_empty()
            }
            ResourceKind::Topic | ResourceKind::Cluster => self.is_covered_by(pattern),
        }
    }
}
