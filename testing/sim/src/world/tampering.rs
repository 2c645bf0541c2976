//! What can be done to a disk from outside its process.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_storage::fs::{Access, BLOCK_BYTES, Damage, Fault, FileSystem, Image};
use tracing::info;

use super::device::Drive;
use super::{Bay, Death, Sim};
use crate::checks::ShadowImage;

/// What was durable on a disk at some moment.
#[derive(Clone)]
pub struct Backup {
    pub id: Option<DiskId>,
    image: Image,
    shadow: Option<ShadowImage>,
}

impl Sim {
    pub fn break_disk(&mut self, bay: Bay, fault: Fault) {
        info!("{bay:?}: {fault:?}");
        self.drive(bay).faults.inject(fault).expect("these faults need no I/O");
    }

    /// For a while, no disk of this node can open a file.
    pub fn run_short_of_files(&mut self, node: NodeId, lasts: Duration) {
        info!("node {node} is out of file descriptors for {lasts:?}");
        self.coverage().count("fault: shortage");
        let ends = Some(self.now() + lasts);
        self.bays(node).for_each(|bay| self.drive(bay).shortage_ends = ends);
    }

    pub fn destroy_disk(&mut self, bay: Bay) {
        self.break_disk(bay, Fault::Eio);
        self.drive(bay).is_beyond_repair = true;
    }

    /// Stops the node, and gives it an empty disk.
    pub fn replace_dead_disk(&mut self, bay: Bay) {
        self.kill(bay.node(), Death::Crash);
        self.drive(bay).is_beyond_repair = false;
        self.heal_disk(bay);
        self.wipe(bay);
    }

    /// If its process has given up on it, what that had not synced will never reach the device,
    /// although it can still be read.
    pub fn heal_disk(&mut self, bay: Bay) {
        let drive = self.drive(bay);
        if drive.is_beyond_repair || drive.faults.fault() == Fault::Heal {
            return;
        }
        self.break_disk(bay, Fault::Heal);
        if matches!(bay, Bay::Data(..)) && !self.is_in_use(bay) {
            self.drive(bay).files.mark_clean();
        }
    }

    /// The first two of a broker's, which must be down.
    pub fn swap_disks(&mut self, node: NodeId) {
        info!("swap the first two disks of node {node}");
        self.node(node).drives.swap(0, 1);
    }

    pub fn back_up(&mut self, bay: Bay) -> Backup {
        info!("back up {bay:?}");
        let (id, image) = (self.drive(bay).id, self.drive(bay).files.image());
        Backup { id, image, shadow: id.and_then(|disk| self.checks.image_of(disk)) }
    }

    /// Puts a disk back to work, if its process has given up on it.
    pub fn reopen(&mut self, bay: Bay) {
        match bay {
            Bay::Data(..) => self.open_disk(bay),
            Bay::Store(node) if self.is_running(node) && self.process(node).lost_its_store => {
                self.kill(node, Death::Crash);
                self.start(node);
            }
            Bay::Store(_) => {}
        }
    }

    /// The disk must not be in use.
    pub fn wipe(&mut self, bay: Bay) {
        info!("wipe {bay:?}");
        let drive = self.drive(bay);
        drive.files.wipe();
        (drive.id, drive.is_unreadable) = (None, false);
    }

    /// Puts these disks in the place of a broker's, and returns those. The broker must be down.
    pub(crate) fn mount(&mut self, broker: NodeId, drives: Vec<Drive>) -> Vec<Drive> {
        info!("mount other disks on node {broker}");
        std::mem::replace(&mut self.node(broker).drives, drives)
    }

    /// Leaves the broker empty folders.
    pub(crate) fn unmount(&mut self, broker: NodeId) -> Vec<Drive> {
        self.mount(broker, (0..self.setup.disks_per_broker).map(|_| Drive::new()).collect())
    }

    /// The disk must not be in use.
    pub fn restore_image(&mut self, bay: Bay, backup: &Backup) {
        info!("restored {bay:?} from an older image");
        let drive = self.drive(bay);
        drive.files.restore(&backup.image);
        drive.id = backup.id;
        if let Some((disk, shadow)) = backup.id.zip(backup.shadow.as_ref()) {
            self.checks.image_restored(disk, shadow);
        }
    }

    /// Corrupts a byte of some file whose name contains `kind`. False if there is none.
    pub fn corrupt(&mut self, bay: Bay, kind: &str) -> bool {
        let found = self.pick_byte(bay, kind);
        found.map(|(name, position)| self.corrupt_byte(bay, &name, position)).is_some()
    }

    /// The same, with a single bit even in a frame.
    pub fn flip_any_bit(&mut self, bay: Bay, kind: &str) -> bool {
        let found = self.pick_byte(bay, kind);
        found.map(|(name, position)| self.flip_bit(bay, &name, position)).is_some()
    }

    /// Deletes some journal file or index, or overwrites it with zeros. An index can be made again,
    /// so the checks are not told of its loss, and allow the disk nothing for it.
    pub fn lose_file(&mut self, bay: Bay, kind: &str) {
        let files = self.drive(bay).files.clone();
        let named = files.files().into_iter().filter(|(name, _)| name.ends_with(kind));
        let Some((name, size)) = self.dice.pick(named) else { return };
        let is_deleted = self.dice.chance(0.5);
        info!("{} {name} on {bay:?}", if is_deleted { "delete" } else { "blank" });
        // A device that is about to lose its power may refuse any part of this.
        let outcome = match is_deleted {
            true => files.remove(&name).and_then(|()| files.sync_folder()),
            false => files.open(&name, Access::Buffered).and_then(|file| {
                file.write_at(0, &vec![0; size as usize])?;
                file.sync()
            }),
        };
        if kind == ".journal" {
            self.coverage().count("fault: journal file lost");
            // Zeros that were not fsynced may spare the first block.
            let from = if outcome.is_err() && !is_deleted { BLOCK_BYTES as u64 } else { 0 };
            self.confess(bay, &name, from..size);
        } else {
            self.coverage().count("fault: index lost");
        }
    }

    /// The start of some journal file or segment on the disk of a partition's leader. A client
    /// could not have these bytes, but the disk must not take even them for its own frames.
    pub fn frames_of_leader(&mut self, id: PartitionId) -> Vec<u8> {
        const MOST_BYTES: usize = 6000;
        let replica = self.leader(id).and_then(|node| self.replica_on(id, node));
        let Some(bay) = replica.and_then(|it| self.bay_of(it.node, it.disk)) else { return vec![] };
        let files = self.drive(bay).files.clone();
        let has_frames = |name: &str| name.ends_with(".journal") || name.ends_with(".segment");
        let named = Vec::from_iter(files.files().into_iter().filter(|it| has_frames(&it.0)));
        let turn = self.true_wall_time().get() as usize;
        let Some((name, _)) = named.get(turn % named.len().max(1)) else { return vec![] };
        // A journal file's first block is an empty group commit.
        let from = if name.ends_with(".journal") { BLOCK_BYTES } else { 0 };
        let frames = files.peek(name, from..from + MOST_BYTES);
        self.coverage().count_if(!frames.is_empty(), "client: sent a disk's own frames");
        frames
    }

    fn pick_byte(&mut self, bay: Bay, kind: &str) -> Option<(String, usize)> {
        let files = self.drive(bay).files.clone();
        let holds_data = |name: &str, size| size > 0 && name != "reserve";
        let named = files
            .files()
            .into_iter()
            .filter(|(name, size)| name.contains(kind) && holds_data(name, *size));
        let (name, _) = self.dice.pick(named)?;
        // Much of a journal is padding, where corruption is harmless.
        let bytes = files.read(&name).unwrap_or_default();
        let written = bytes.iter().enumerate().filter(|(_, byte)| **byte != 0);
        let written: Vec<usize> = written.map(|(position, _)| position).collect();
        Some((name, self.dice.pick(written)?))
    }

    /// Corrupts a byte of `text`, where it lies in a file whose name contains `kind`.
    pub fn corrupt_within(&mut self, bay: Bay, kind: &str, text: &[u8]) {
        let files = self.drive(bay).files.clone();
        let mut named = files.files().into_iter().filter(|(name, _)| name.contains(kind));
        let found = named.find_map(|(name, _)| {
            let position = files.read(&name).ok()?.windows(text.len()).position(|it| it == text)?;
            Some((name, position))
        });
        let (name, position) = found.expect("some such file holds the text");
        self.corrupt_byte(bay, &name, position);
    }

    /// A broker corrects one flipped bit in a frame, so there it takes two.
    pub fn corrupt_byte(&mut self, bay: Bay, name: &str, position: usize) {
        let has_frames =
            [".journal", ".segment", ".state", ".twin"].iter().any(|it| name.ends_with(it));
        self.flip_bits(bay, name, position, if has_frames { 2 } else { 1 });
    }

    pub fn flip_bit(&mut self, bay: Bay, name: &str, position: usize) {
        self.flip_bits(bay, name, position, 1);
    }

    fn flip_bits(&mut self, bay: Bay, name: &str, position: usize, count: u64) {
        info!("corruption byte {position} of {name} on {bay:?}");
        let first = self.dice.number(0..=7);
        for bit in first..first + count {
            self.drive(bay).files.flip_bit(name, position as u64 * 8 + bit % 8);
        }
        self.confess(bay, name, Damage::FlippedBit.reach(position as u64));
    }

    /// Harms some written part of some file, in any way.
    pub fn damage_any_file(&mut self, bay: Bay) {
        let (found, damage) = (self.pick_byte(bay, ""), self.dice.one_of(Damage::ALL));
        if let Some((name, position)) = found {
            self.damage(bay, &name, position as u64, damage);
        }
    }

    pub fn damage(&mut self, bay: Bay, name: &str, position: u64, damage: Damage) {
        info!("{damage:?} at byte {position} of {name} on {bay:?}");
        self.coverage().count(match damage {
            Damage::FlippedBit => "damage: flipped bit",
            Damage::BlankBlock => "damage: blank block",
            Damage::UnreadableBlock => "damage: unreadable block",
            Damage::CutAtBlock | Damage::CutToNothing => "damage: file cut short",
            Damage::Deletion => "damage: file deleted",
        });
        self.drive(bay).files.damage(name, position, damage);
        self.confess(bay, name, damage.reach(position));
    }

    fn confess(&mut self, bay: Bay, name: &str, reach: Range<u64>) {
        if let Some(disk) = self.drive(bay).id {
            self.checks.tampered(disk, name, &reach);
        }
    }
}
