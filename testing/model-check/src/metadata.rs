//! Tries every order in which the metadata can be changed, stored by brokers, backed up and restored.
//!
//! The quorums of brokers are the real ones ([`hawser_controller::broker_quorum`]). The rest is modelled:
//!
//! - The controllers are one node, since Raft makes them agree. They may be backed up at any time, and
//!   restart from that backup or from empty disks.
//! - A change may add a broker. Each disk stores a change whenever it likes, or never.
//! - The first two disks of a broker keep the metadata, and a third shows nothing of it.
//! - A disk may be emptied or restored from an older image, and at a restart any disks may be absent.
//! - Two restored disks can hide that the controllers have lost a change. A recovery that does not trust
//!   the disks allows for any number.
//!
//! Partitions are left to the other model, and an operator's recovery to the simulator.

use hawser_controller::broker_quorum::{Showing, have_reported, is_counted, may_decide};
use hawser_model::{DiskId, NodeId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::Verdict;

const MOST_BROKERS: usize = 5;
const MOST_CHANGES: usize = 5;
const KEEPERS: usize = 2;

/// How much may happen in one history, and perhaps a rule to leave out.
#[derive(Clone, Copy, Debug)]
pub struct MetadataCheck {
    pub brokers: usize,
    pub added_brokers: usize,
    pub disks_per_broker: usize,
    /// Each added broker takes one.
    pub changes: u8,
    pub restores: u8,
    pub emptied_disks: u8,
    pub restored_disks: u8,
    /// Recovers as beside a broker that has kept running, though its memory adds nothing.
    pub trusts_disks: bool,
    pub weakness: Option<Weakness>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakness {
    CountOnOneBroker,
    CountOnOneDisk,
    CountNewcomersAtOnce,
    ForgetNewcomersInARecovery,
    GoOnWithHalf,
    HearNewcomersAtOnce,
    TakeAnEmptyDiskForTheOld,
    LetOneDiskSpeakForAll,
    AwaitNoSingleDisk,
    RecoverWithMost,
    TrustDisksInEveryRecovery,
    AttachAnotherHistory,
}

/// A version of the metadata, as the set of the changes that led to it. The first bit is the founding.
type Version = u8;
const FOUNDED: Version = 1;

fn includes(version: Version, earlier: Version) -> bool {
    earlier & !version == 0
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    version: Version,
    /// The brokers after so many are newcomers.
    settled_brokers: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    stored: Version,
    /// The version in which it was first attached, or 0.
    listed_since: Version,
    settled_brokers: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: Log,
    backup: Log,
    is_restarted: bool,
    disks: [[Disk; KEEPERS]; MOST_BROKERS],
    /// The changes that added a broker.
    additions: Version,
    counted: Version,
    changes: u8,
    restores: u8,
    emptied_disks: u8,
    restored_disks: u8,
    has_forked: bool,
    has_recovered_too_little: bool,
    has_overwritten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Change {
        adds_broker: bool,
    },
    Store {
        broker: usize,
        disk: usize,
    },
    Count,
    Empty {
        broker: usize,
        disk: usize,
    },
    /// The disk keeps only so many of the first changes.
    RestoreDisk {
        broker: usize,
        disk: usize,
        changes: u8,
    },
    BackUp,
    Restore {
        is_empty: bool,
    },
    /// A bit for each disk that has opened, broker by broker.
    Hear(u32),
}

impl MetadataCheck {
    pub fn run(self) -> Verdict {
        assert!(self.brokers + self.added_brokers <= MOST_BROKERS);
        assert!(usize::from(self.changes) <= MOST_CHANGES);
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let violation = (checker.discoveries().into_iter().next())
            .map(|(promise, path)| format!("not so that {promise}: {:#?}", path.into_actions()));
        Verdict { states: checker.unique_state_count(), violation }
    }

    fn has(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }

    fn keepers(&self) -> usize {
        self.disks_per_broker.min(KEEPERS)
    }

    fn brokers_in(&self, state: &State, version: Version) -> usize {
        self.brokers + (version & state.additions).count_ones() as usize
    }

    fn count(&self, state: &mut State) {
        let Log { version, settled_brokers } = state.log;
        let all = (0..self.brokers_in(state, version) as u32).map(NodeId::new);
        let needed = if self.has(Weakness::CountOnOneDisk) { 1 } else { self.keepers() };
        let has_stored = |broker: NodeId| {
            state.disks[broker.get() as usize][..needed].iter().all(|it| it.stored == version)
        };
        let mut newcomers = Vec::from_iter(all.clone().skip(settled_brokers.into()));
        newcomers.retain(|_| !self.has(Weakness::CountNewcomersAtOnce));
        if is_counted(all.clone(), &newcomers, has_stored)
            || self.has(Weakness::CountOnOneBroker) && all.clone().any(has_stored)
        {
            state.counted |= version;
            state.log.settled_brokers = all.len() as u8;
        }
    }

    fn is_open(&self, opened: u32, broker: usize, disk: usize) -> bool {
        opened >> (broker * self.disks_per_broker + disk) & 1 == 1
    }

    fn showings(&self, state: &State, version: Version, opened: u32) -> Vec<Showing> {
        let expected = Vec::from_iter((0..self.disks_per_broker as u64).map(DiskId::new));
        let showing = |broker: usize| {
            let id = |disk: usize| {
                let since = state.disks[broker].get(disk).map_or(FOUNDED, |it| it.listed_since);
                let is_listed = since != 0 && includes(version, since)
                    || self.has(Weakness::TakeAnEmptyDiskForTheOld);
                if is_listed { expected[disk] } else { DiskId::new(u64::MAX) }
            };
            let open = (0..self.disks_per_broker).filter(|&it| self.is_open(opened, broker, it));
            let open = Vec::from_iter(open.map(id));
            let has_one = open.iter().any(|it| expected.contains(it));
            match has_one && self.has(Weakness::LetOneDiskSpeakForAll) {
                true => Showing::OwnDisks,
                false => Showing::of(&expected, &open, expected.len() - open.len()),
            }
        };
        (0..self.brokers_in(state, version)).map(showing).collect()
    }

    /// The restarted controllers go on, recover, or wait.
    fn hear(&self, state: &mut State, opened: u32) {
        let places = (0..MOST_BROKERS).flat_map(|it| (0..self.keepers()).map(move |d| (it, d)));
        let stored = |(broker, disk): (usize, usize)| state.disks[broker][disk].stored;
        let shown = places.clone().filter(|it| self.is_open(opened, it.0, it.1)).map(stored);
        let mut at_hand = shown.chain([state.log.version]);
        let newest = at_hand.clone().fold(0, |all, it| all | it);
        // Two histories wait for an operator. With none at all, a new cluster is founded.
        if newest == 0 || !at_hand.any(|it| it == newest) {
            return;
        }
        let (is_lost, showings) =
            (newest != state.log.version, self.showings(state, newest, opened));
        let own = showings.iter().filter(|&&it| it == Showing::OwnDisks).count();
        let trusts_disks = self.trusts_disks || self.has(Weakness::TrustDisksInEveryRecovery);
        let have_all_spoken = !showings.contains(&Showing::Nothing);
        let copies = places.clone().filter(|&it| stored(it) == newest);
        let settled = copies.map(|(broker, disk)| state.disks[broker][disk].settled_brokers).max();
        let settled = settled.filter(|_| !self.has(Weakness::ForgetNewcomersInARecovery));
        let settled_brokers = settled.unwrap_or(showings.len() as u8);
        let newcomers = showings.len() - usize::from(settled_brokers);
        let goes_on = match is_lost && !self.has(Weakness::RecoverWithMost) {
            _ if self.has(Weakness::AwaitNoSingleDisk) && have_all_spoken => true,
            true => have_reported(&showings, newcomers, trusts_disks).all(|it| it),
            false if self.has(Weakness::GoOnWithHalf) => 2 * own >= showings.len(),
            false if is_lost || self.has(Weakness::HearNewcomersAtOnce) => may_decide(&showings, 0),
            false => may_decide(&showings, showings.len() - usize::from(state.log.settled_brokers)),
        };
        if !goes_on {
            return;
        }
        let left = Vec::from_iter(places.clone().map(stored));
        let listed = &left[..showings.len() * self.keepers()];
        // A disk that looks empty may only be mounted late, so no change that counted may be missing.
        state.has_forked |= match state.restored_disks {
            0 => !includes(newest, state.counted),
            1 => left.iter().any(|it| !includes(newest, it & state.counted)),
            _ => false,
        };
        let is_later = |&it: &Version| it != newest && includes(it, newest);
        let mut holders = listed.chunks(if self.trusts_disks { self.keepers() } else { 1 });
        state.has_recovered_too_little |= is_lost && holders.any(|it| it.iter().all(is_later));
        if is_lost {
            state.log = Log { version: newest, settled_brokers };
        }
        (state.counted, state.is_restarted) = (state.counted & newest, false);
    }
}

impl Model for MetadataCheck {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let log = Log { version: FOUNDED, settled_brokers: self.brokers as u8 };
        let mut state = State { log, backup: log, counted: FOUNDED, ..State::default() };
        for disks in &mut state.disks[..self.brokers] {
            disks[..self.keepers()].fill(Disk {
                stored: FOUNDED,
                listed_since: FOUNDED,
                settled_brokers: log.settled_brokers,
            });
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_restarted {
            let disks = self.brokers_in(state, Version::MAX) * self.disks_per_broker;
            return actions.extend((0..1 << disks).map(Action::Hear));
        }
        actions.extend([Action::Count, Action::BackUp]);
        if state.changes < self.changes {
            actions.push(Action::Change { adds_broker: false });
            if (state.additions.count_ones() as usize) < self.added_brokers {
                actions.push(Action::Change { adds_broker: true });
            }
        }
        if state.restores < self.restores {
            actions.extend([false, true].map(|is_empty| Action::Restore { is_empty }));
        }
        for broker in 0..self.brokers_in(state, state.log.version) {
            for disk in 0..self.keepers() {
                actions.push(Action::Store { broker, disk });
                if state.emptied_disks < self.emptied_disks {
                    actions.push(Action::Empty { broker, disk });
                }
                if state.restored_disks < self.restored_disks {
                    let restore = |changes| Action::RestoreDisk { broker, disk, changes };
                    actions.extend((0..state.changes).map(restore));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Change { adds_broker } => {
                next.changes += 1;
                next.log.version |= 1 << next.changes;
                next.additions |= u8::from(adds_broker) << next.changes;
            }
            Action::Store { broker, disk } => {
                let (disk, version) = (&mut next.disks[broker][disk], state.log.version);
                let is_refused = !includes(version, disk.stored);
                if !is_refused || self.has(Weakness::AttachAnotherHistory) {
                    let since = if disk.listed_since == 0 { version } else { disk.listed_since };
                    *disk = Disk {
                        stored: version,
                        listed_since: since,
                        settled_brokers: state.log.settled_brokers,
                    };
                    next.has_overwritten |= is_refused;
                }
            }
            Action::Count => self.count(&mut next),
            Action::Empty { broker, disk } => {
                next.disks[broker][disk] = Disk::default();
                next.emptied_disks += 1;
            }
            Action::RestoreDisk { broker, disk, changes } => {
                let disk = &mut next.disks[broker][disk];
                let older = disk.stored & ((2 << changes) - 1) | disk.listed_since;
                next.restored_disks += u8::from(older != disk.stored);
                disk.stored = older;
            }
            Action::BackUp => next.backup = state.log,
            Action::Restore { is_empty } => {
                next.log = if is_empty { Log::default() } else { state.backup };
                (next.is_restarted, next.restores) = (true, state.restores + 1);
            }
            Action::Hear(opened) => self.hear(&mut next, opened),
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "no decision is made without a change that counted",
                |_, it: &State| !it.has_forked,
            ),
            Property::always("a recovery has all that a broker stored", |_, it: &State| {
                !it.has_recovered_too_little
            }),
            Property::always("a disk of another history is left untouched", |_, it: &State| {
                !it.has_overwritten
            }),
        ]
    }
}
