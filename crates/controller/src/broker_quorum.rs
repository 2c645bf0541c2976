//! The two sets of brokers that keep the metadata from forking: those that must store a change before
//! it counts, and those that must show their disks before restarted controllers decide anything.
//!
//! # Invariant
//!
//! The two sets always share a broker, whichever backup the controllers were restored from. So
//! controllers that lack a change which counted find that out before they make another.
//!
//! Model-checked in `testing/model-check/src/metadata.rs`.

use hawser_model::{DiskId, NodeId};

/// Whether half of the brokers have stored a change.
///
/// The `newcomers`, in the order in which they joined, are those whose own registration has not counted
/// yet. A backup may lack any number of the last of them, so each such cluster needs its half too.
pub fn is_counted(
    brokers: impl Iterator<Item = NodeId>,
    newcomers: &[NodeId],
    has_stored: impl Fn(NodeId) -> bool,
) -> bool {
    let weight = |broker| if has_stored(broker) { 1 } else { -1 };
    let mut lead: i32 = brokers.filter(|it| !newcomers.contains(it)).map(weight).sum();
    lead >= 0
        && newcomers.iter().all(|&newcomer| {
            lead += weight(newcomer);
            lead >= 0
        })
}

/// What a broker has shown to controllers that may have lost decisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    Nothing,
    /// One of its disks cannot be read. Two keep the metadata, so the others show all that it stored,
    /// unless one was restored from an older image.
    AllButOne,
    /// It has reported all that it still has, but a disk is gone or empty.
    WhatIsLeft,
    /// It has reported all that it ever stored.
    OwnDisks,
}

impl Showing {
    /// For a broker that has restarted. The metadata has it use the `expected` disks. It has `opened`
    /// some, and has `unreadable` more paths.
    pub fn of(expected: &[DiskId], opened: &[DiskId], unreadable: usize) -> Self {
        match expected.iter().filter(|it| !opened.contains(it)).count() {
            _ if opened.is_empty() => Self::Nothing,
            0 if !expected.is_empty() => Self::OwnDisks,
            missing if missing.min(unreadable) == 0 => Self::WhatIsLeft,
            1 if expected.len() > 1 => Self::AllButOne,
            _ => Self::Nothing,
        }
    }

    /// Whether no disk of it can turn up with more. A salvage needs that of every broker.
    pub fn is_complete(self) -> bool {
        matches!(self, Self::WhatIsLeft | Self::OwnDisks)
    }
}

/// Whether restarted controllers may go on, if none of the brokers has seen more than they have.
///
/// The last so many of the `brokers` are `newcomers`, which a later history may lack. Once a disk is
/// known to be lost, one that cannot be read may have the last copy of a change.
pub fn may_decide(brokers: &[Showing], newcomers: usize) -> bool {
    (brokers.len().saturating_sub(newcomers)..=brokers.len()).map(|n| &brokers[..n]).all(|these| {
        2 * these.iter().filter(|&&it| it == Showing::OwnDisks).count() > these.len()
            || these.iter().all(|it| it.is_complete())
            || these.iter().all(|it| matches!(it, Showing::AllButOne | Showing::OwnDisks))
    })
}
