//! The faults that work on what a node keeps on its disks.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use hawser_harness::wait_until;
use hawser_storage::fs::{self as storage, FaultyFileSystem, RealFileSystem};
use serde_json::Value;

use super::{DiskAt, FileKind, Mishap, Nemesis, folder};

const CORRUPT_BITS: u32 = 3;

impl Nemesis {
    /// Duplicates a running broker's disk as a crash would leave it.
    pub fn duplicate(&self, disk: DiskAt, to: &Path) -> Result<()> {
        self.while_paused(disk.node, || folder::mirror(&self.path(disk), to))
    }

    /// Brings a failed disk back without a restart.
    pub(super) fn reopen(&self, disk: DiskAt) -> Result<()> {
        let node = self.cluster.node(disk.node);
        wait_until("a broker to notice that its disk has failed", || {
            let health =
                node.get("/health").and_then(|text| Ok(serde_json::from_str::<Value>(&text)?));
            health.is_ok_and(|health| health["disks"][disk.index]["state"] == "failed")
        })?;
        self.command_disk(disk, &["heal"])?;
        let path = self.path(disk).display().to_string();
        self.hawser(&["disk", "open", "--http", &node.http, &path]).map(drop)
    }

    pub(super) fn start_with_dead(&mut self, disk: DiskAt) -> Result<()> {
        self.service(disk.node, |this| match &this.volumes {
            Some(volumes) => volumes.suffer(&this.path(disk), Mishap::ShutDown),
            None => folder::block(&this.path(disk)),
        })
    }

    pub(super) fn back_up(&mut self, id: u32, from_clean_stop: bool) -> Result<()> {
        let copy_disks = |this: &Self| {
            let mut disks = this.cluster.node(id).disks.iter();
            disks.try_for_each(|disk| folder::mirror(disk, &folder::backup_of(disk)))
        };
        if from_clean_stop {
            self.service(id, copy_disks)
        } else {
            self.while_paused(id, || copy_disks(self))
        }
    }

    pub(super) fn restore(&mut self, id: u32) -> Result<()> {
        self.kill(id)?;
        for disk in &self.cluster.node(id).disks {
            folder::mirror(&folder::backup_of(disk), disk)?;
        }
        self.start_node(id)
    }

    /// Does nothing if the disk has no such data yet. A running node flips the bits itself.
    pub(super) fn corrupt(&mut self, disk: DiskAt, kind: FileKind, seed: u64) -> Result<()> {
        let (pattern, count) = (kind.suffix().to_owned(), CORRUPT_BITS);
        let is_corrupt = if self.stopped.contains(&disk.node) {
            let files = FaultyFileSystem::new(Arc::new(RealFileSystem::new(self.path(disk))));
            files.inject(storage::Fault::FlipBits { pattern, count, seed }).is_ok()
        } else {
            let (count, seed) = (format!("--count={count}"), format!("--seed={seed}"));
            self.try_disk_command(disk, &["flip-bits", "--pattern", &pattern, &count, &seed])
                .is_ok()
        };
        self.corruptions += usize::from(is_corrupt);
        Ok(())
    }

    /// How many corruption faults have found a file to corrupt.
    pub fn corruptions(&self) -> usize {
        self.corruptions
    }

    fn while_paused(&self, id: u32, work: impl FnOnce() -> Result<()>) -> Result<()> {
        self.cluster.hold_still(id)?;
        work()?;
        self.cluster.resume(id)
    }

    /// Waits for a node that has only just been started.
    pub(super) fn command_disk(&self, disk: DiskAt, what: &[&str]) -> Result<()> {
        wait_until(&format!("{disk:?} to take {what:?}"), || {
            self.try_disk_command(disk, what).is_ok()
        })
    }

    fn try_disk_command(&self, disk: DiskAt, what: &[&str]) -> Result<String> {
        let (http, index) = (&self.cluster.node(disk.node).http, disk.index.to_string());
        self.hawser(&[&["fault", "--http", http, "--disk", &index], what].concat())
    }
}
