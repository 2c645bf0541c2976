//! The ACLs and quotas that a mirror has last seen at its source.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Acl, Quota};
use crate::Timestamp;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permits {
    pub acls: BTreeSet<Acl>,
    pub quotas: BTreeSet<Quota>,
    /// The denials that the source has lately added, and the allowances that it has removed, which took away a right
    /// to write. Each has the date on which that was seen.
    pub bans: Vec<(Acl, Timestamp)>,
}

impl Permits {
    /// At least their size in bytes when they are encoded.
    pub fn bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 64;
        let acls = self.acls.iter().chain(self.bans.iter().map(|(it, _)| it));
        let acls = acls.map(|it| it.user.len() + it.pattern.name.len());
        let names = |it: &Quota| it.entity.parts().filter_map(|(_, name)| name).map(str::len).sum();
        acls.chain(self.quotas.iter().map(names)).map(|bytes| bytes + ENTRY_BYTES).sum()
    }
}

hawser_format::schema! {
    struct Permits {
        0 acls: BTreeSet<Acl>, 1 quotas: BTreeSet<Quota>, 2 bans: Vec<(Acl, Timestamp)> [optional],
    }
}
