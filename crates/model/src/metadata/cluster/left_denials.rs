//! Remembers whose denials they are that outlast a mirror, since they limit rights which stay.
//!
//! # Invariant
//!
//! Each is among the ACLs, and has been ever since a mirror copied it. One that an operator removes and adds again is
//! this cluster's own.

use std::collections::{BTreeMap, BTreeSet};

use super::Cluster;
use crate::FeatureLevel;
use crate::metadata::{AccessChange, Acl};

/// By the id of the source's cluster.
pub type LeftDenials = BTreeMap<String, BTreeSet<Acl>>;

impl Cluster {
    pub fn remembers_left_denials(&self) -> bool {
        self.feature_level >= FeatureLevel::new(6)
    }

    /// The denials that deleted mirrors of that source had copied. Its next mirror of ACLs takes them over.
    pub fn denials_left_by(&self, source_cluster: &str) -> impl Iterator<Item = &Acl> {
        self.left_denials.get(source_cluster).into_iter().flatten()
    }

    pub(super) fn put_left_denials(&mut self, source_cluster: &str, denials: &BTreeSet<Acl>) {
        self.left_denials.insert(source_cluster.to_owned(), denials.clone());
        self.left_denials.retain(|_, it| !it.is_empty());
    }

    pub(super) fn forget_left_denial(&mut self, change: &AccessChange) {
        if let AccessChange::RemoveAcl(acl) = change {
            self.left_denials.values_mut().for_each(|it| _ = it.remove(acl));
            self.left_denials.retain(|_, it| !it.is_empty());
        }
    }
}
