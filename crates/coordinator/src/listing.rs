//! Lists a coordinator's groups or transactional ids a slice at a time.

use std::borrow::Borrow;
use std::collections::BTreeMap;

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
        self.advance_in(|first| items.range(first..), workload)
    }

    /// `items_from` gives the items in the order of their names, from some name on.
    pub(crate) fn advance_in<N: Borrow<Name>, T, I: Iterator<Item = (N, T)>>(
        &mut self,
        items_from: impl FnOnce(Name) -> I,
        workload: &mut Workload,
    ) -> Vec<(N, T)> {
        let first = match std::mem::replace(self, Self::End) {
            Self::Start => Name::default(),
            Self::At(name) => name,
            Self::End => return Vec::new(),
        };
        let (mut taken, before) = (Vec::new(), workload.done);
        for (name, item) in items_from(first) {
            if workload.done - before > SMALL_JOB && !workload.admits_large_job() {
                *self = Self::At(name.borrow().clone());
                break;
            }
            workload.spend(ITEM_WORK + name.borrow().len());
            taken.push((name, item));
        }
        taken
    }
}
