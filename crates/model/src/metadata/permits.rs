//! The ACLs and quotas that a mirror has last seen at its source, and whose they are.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Acl, Quota};
use crate::Timestamp;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Permits {
    pub acls: BTreeSet<Acl>,
    pub quotas: BTreeSet<Quota>,
    /// The denials that the source has lately added, and the allowances that it has removed, which took away a right
    /// to write. Each has the date on which that was seen.
    pub bans: Vec<(Acl, Timestamp)>,
    /// Those that the source has or had, and that are this cluster's own: they were here first, or serve promoted topics.
    pub own_acls: BTreeSet<Acl>,
    /// The same, with the rates that they had here.
    pub own_quotas: BTreeSet<Quota>,
}

impl Permits {
    /// At least their size in bytes when they are encoded.
    pub fn bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 64;
        let acls = self.acls.iter().chain(&self.own_acls).chain(self.bans.iter().map(|(it, _)| it));
        let acls = acls.map(|it| it.user.len() + it.pattern.name.len());
        let names = |it: &Quota| it.entity.parts().filter_map(|(_, name)| name).map(str::len).sum();
        let quotas = self.quotas.iter().chain(&self.own_quotas).map(names);
        acls.chain(quotas).map(|bytes| bytes + ENTRY_BYTES).sum()
    }

    /// Whether both apply to some user and resource.
    pub fn overlap(a: &Acl, b: &Acl) -> bool {
        (a.user == b.user || a.user == Acl::WILDCARD || b.user == Acl::WILDCARD)
            && a.pattern.kind == b.pattern.kind
            && (a.pattern.covers(&b.pattern.name) || b.pattern.covers(&a.pattern.name))
    }
}

hawser_format::schema! {
    struct Permits {
        0 acls: BTreeSet<Acl>, 1 quotas: BTreeSet<Quota>, 2 bans: Vec<(Acl, Timestamp)> [optional],
        3 own_acls: BTreeSet<Acl> [since 5], 4 own_quotas: BTreeSet<Quota> [since 5],
    }
}
