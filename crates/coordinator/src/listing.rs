//! Lists a coordinator's groups or transactional ids a slice at a time.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use crate::workload::SMALL_JOB;
use crate::{Name, Workload};

/// The work of listing one item, besides reading its name.
const ITEM_WORK: usize = 256;

/// How far a listing has come.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Cursor {
    #[default]
    Start,
    At(Name),
    End,
}

impl Cursor {
    /// Takes the next items: a few at least, and more while the workload admits that.
    pub(crate) fn advance<'a, T>(
        &mut self,
        items: &'a BTreeMap<Name, T>,
        workload: &mut Workload,
    ) -> Vec<(&'a Name, &'a T)> {
        let from = match std::mem::replace(self, Self::End) {
            Self::Start => Unbounded,
            Self::At(name) => Included(name),
            Self::End => return Vec::new(),
        };
        let (mut taken, before) = (Vec::new(), workload.done);
        for (name, item) in items.range((from, Unbounded)) {
            if workload.done - before > SMALL_JOB && !workload.admits_large_job() {
                *self = Self::At(name.clone());
                break;
            }
            workload.spend(ITEM_WORK + name.len());
            taken.push((name, item));
        }
        taken
    }
}
