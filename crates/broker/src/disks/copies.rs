//! Chooses the two disks that keep the broker's copy of the metadata, and holds back the writes of
//! all disks until one of them has the metadata that those writes rest on.
//!
//! # Invariant
//!
//! No write reaches a disk before some working disk has fsynced the metadata up to that write's
//! witness, which includes every change that concerns this broker. So a broker that has a record also
//! knows its topic, and the replicas, configs, users and ACLs that were in force. Only a broker with
//! no space for the copy on any disk is let off, since its deletions must go through.

use std::collections::BTreeMap;

use hawser_model::Instant;
use hawser_model::metadata::{Cluster, Position, Witness};
use hawser_storage::Command;

use super::disk::Disk;
use crate::env::Env;
use crate::event::{DiskSlot, Effect};

/// With two, a disk that hangs or dies holds up no other.
const COPIES: usize = 2;

#[derive(Default)]
pub struct Copies {
    /// A copy that is short of this position is saved at once.
    due: Position,
    /// The metadata as of the last change that concerns this broker.
    needed: Option<Witness>,
    /// The latest metadata that every copy that works has had.
    stored: Option<Witness>,
}

impl Copies {
    pub fn stored(&self) -> Option<Witness> {
        self.stored
    }

    pub fn save(&mut self, cluster: &Cluster, holds_writes: bool) {
        self.due = cluster.position;
        if holds_writes {
            self.needed = cluster.witness();
        }
    }

    /// The witness of a write that is made now.
    pub fn witness(&self) -> Option<Witness> {
        self.needed.into_iter().chain(self.stored).max_by_key(|it| it.position)
    }

    /// Begins the saves that are due. Returns the position up to which writes may go to their disks.
    pub fn review(&mut self, env: &mut Env, disks: &mut BTreeMap<DiskSlot, Disk>) -> Position {
        let (now, mut whole) = (env.view.now(), None);
        let mut working = Vec::from_iter(disks.iter_mut().filter(|it| it.1.working().is_some()));
        working.sort_by_key(|(_, disk)| unfitness(disk, now));
        let count = working.len();
        let (kept, others) = working.split_at_mut(COPIES.min(count));
        let mut give = |slot: DiskSlot, change: Option<_>| {
            let command = change.map(Command::Metadata);
            command.into_iter().for_each(|command| env.out.push(Effect::Disk { slot, command }));
        };
        for place in 0..kept.len() {
            let has_turn = !kept.iter().any(|it| it.1.copy().is_saving_whole());
            let (slot, copy) = (*kept[place].0, kept[place].1.copy_mut());
            copy.set_kept(true);
            give(slot, copy.begin_save(&env.view.cluster, self.due, &mut whole, has_turn, now));
        }
        let on_all = least(kept.iter().map(|(_, disk)| &**disk));
        for (slot, disk) in others {
            disk.copy_mut().set_kept(false);
            give(**slot, on_all.and_then(|it| disk.copy_mut().remove_if_behind(it.position)));
        }
        let kept = kept.iter().map(|(_, disk)| &**disk);
        self.note_stored(env, least(kept.filter(|disk| can_save(disk, now))));

        let disks = || working.iter().map(|(_, disk)| &**disk);
        let is_let_off = disks().any(|it| it.copy().lacks_space(now))
            && !disks().any(|it| can_save(it, now) && !it.is_full());
        let stored = disks().filter_map(|it| Some(it.copy().stored?.position)).max();
        if is_let_off { env.view.cluster.position } else { stored.unwrap_or_default() }
    }

    fn note_stored(&mut self, env: &mut Env, stored: Option<Witness>) {
        if stored.map(|it| it.position) > self.stored.map(|it| it.position) {
            if stored.map(|it| it.last_structural) != self.stored.map(|it| it.last_structural) {
                env.controller.request_heartbeat();
            }
            self.stored = stored;
        }
    }
}

/// The metadata that all of these disks have.
fn least<'a>(disks: impl Iterator<Item = &'a Disk>) -> Option<Witness> {
    disks.map(|it| it.copy().stored).min_by_key(|it| it.map(|it| it.position))?
}

fn can_save(disk: &Disk, now: Instant) -> bool {
    disk.is_serving() && !disk.copy().lacks_space(now)
}

/// A copy moves only to a healthier disk, and after a restart it stays where it was.
fn unfitness(disk: &Disk, now: Instant) -> [bool; 4] {
    [!can_save(disk, now), disk.is_full(), !disk.copy().is_kept(), !disk.copy().has_file]
}
