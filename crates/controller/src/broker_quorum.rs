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
    /// One of its disks is missing. Two keep the metadata, so the others show all that it stored,
    /// unless one was restored from an older image.
    AllButOne {
        may_turn_up: bool,
    },
    /// Other disks are in the place of those that had its copies, which are gone or not mounted yet.
    WhatIsLeft,
    /// It has reported, and is not known to have ever had a disk.
    FirstDisks,
    /// It has reported all that it ever stored.
    OwnDisks,
}

impl Showing {
    /// For a broker that has restarted. The metadata has it use the `expected` disks. It has `opened`
    /// some, and has `unreadable` more paths.
    pub fn of(expected: &[DiskId], opened: &[DiskId], unreadable: usize) -> Self {
        match expected.iter().filter(|it| !opened.contains(it)).count() {
            _ if opened.is_empty() => Self::Nothing,
            0 if expected.is_empty() => Self::FirstDisks,
            0 => Self::OwnDisks,
            1 if expected.len() > 1 => Self::AllButOne { may_turn_up: unreadable > 0 },
            _ if unreadable == 0 => Self::WhatIsLeft,
            _ => Self::Nothing,
        }
    }
}

/// Whether each broker has shown enough. If some broker may have lost both its copies, an unreadable
/// disk may have the last copy of a change. It may also if several disks were restored, so the
/// caller says whether anything speaks against that: a broker has kept running, or no loss shows.
///
/// An empty disk proves nothing. So brokers that show only those have not reported, if they are enough
/// to have made a change count. The last so many of the `brokers` are `newcomers`.
pub fn have_reported(
    brokers: &[Showing],
    newcomers: usize,
    trusts_disks: bool,
) -> impl Iterator<Item = bool> {
    let shows_a_copy = |it: &Showing| matches!(it, Showing::AllButOne { .. } | Showing::OwnDisks);
    let can_spare_one = trusts_disks && brokers.iter().all(shows_a_copy);
    let can_spare_the_emptied = possible_clusters(brokers, newcomers)
        .all(|these| 2 * count(these, Showing::WhatIsLeft) < these.len());
    brokers.iter().map(move |it| match it {
        Showing::Nothing => false,
        Showing::AllButOne { may_turn_up } => !may_turn_up || can_spare_one,
        Showing::WhatIsLeft => can_spare_the_emptied,
        Showing::FirstDisks | Showing::OwnDisks => true,
    })
}

/// Whether restarted controllers may go on, if none of the brokers has seen more than they have.
pub fn may_decide(brokers: &[Showing], newcomers: usize) -> bool {
    possible_clusters(brokers, newcomers).all(|these| {
        2 * count(these, Showing::OwnDisks) > these.len()
            || have_reported(these, 0, true).all(|it| it)
    })
}

/// A later history may lack any number of the last `newcomers`.
fn possible_clusters(brokers: &[Showing], newcomers: usize) -> impl Iterator<Item = &[Showing]> {
    (brokers.len().saturating_sub(newcomers)..=brokers.len()).map(|count| &brokers[..count])
}

fn count(brokers: &[Showing], showing: Showing) -> usize {
    brokers.iter().filter(|&&it| it == showing).count()
}
