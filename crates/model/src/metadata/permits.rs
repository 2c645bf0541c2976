//! The ACLs and quotas that a mirror has last seen at its source.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Acl, Quota};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permits {
    pub acls: BTreeSet<Acl>,
    pub quotas: BTreeSet<Quota>,
}

impl Permits {
    /// At least their size in bytes when they are encoded.
    pub fn bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 64;
        let acls = self.acls.iter().map(|it| it.user.len() + it.pattern.name.len());
        let names = |it: &Quota| it.entity.parts().filter_map(|(_, name)| name).map(str::len).sum();
        acls.chain(self.quotas.iter().map(names)).map(|bytes| bytes + ENTRY_BYTES).sum()
    }
}

hawser_format::schema! { struct Permits { 0 acls: BTreeSet<Acl>, 1 quotas: BTreeSet<Quota> } }
