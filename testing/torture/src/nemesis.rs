//! Breaks a cluster of real processes, and mends what an operator would have to.
//!
//! # Invariant
//!
//! A fault touches only this cluster's own processes, ports and files. Lifting it puts back the
//! hardware and starts what it stopped; all other healing is left to the cluster.

mod fault;
mod folder;
mod network;
pub mod operator;
pub mod plan;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use hawser_harness::Mishap;
use hawser_harness::{Builder, Cluster, Node, Sandbox, Volumes, wait_until};
use hawser_storage::fs::{self as storage, FaultyFileSystem, RealFileSystem};
use serde_json::Value;

pub use fault::{Cut, DiskAt, Fault, FileKind, Misbehaviour};
use network::Network;
use plan::Scope;

pub const DISKS_PER_BROKER: usize = 2;
pub const CONTROLLERS: [u32; 3] = [1001, 1002, 1003];
const ROTTEN_BITS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disks {
    Folders,
    /// Each is a loop-mounted file system of its own.
    Ext4,
    /// The same without direct I/O, so that a power loss takes every write that was not synced.
    BufferedExt4,
}

pub struct Nemesis {
    cluster: Cluster,
    /// Dropped after the cluster, whose processes use them.
    volumes: Option<Volumes>,
    network: Option<Network>,
    /// The nodes that are meant not to be running.
    stopped: BTreeSet<u32>,
}

impl Nemesis {
    /// With a sandbox it can cut the network, and give each disk a real file system of its own.
    pub fn start(
        shape: Builder,
        dir: &Path,
        scope: Scope,
        sandbox: Option<&Sandbox>,
    ) -> Result<Self> {
        let disks = folder::all(dir, scope.brokers);
        let volumes = match (sandbox, scope.disks) {
            (None, _) | (_, Disks::Folders) => None,
            (Some(sandbox), Disks::Ext4) => Some(Volumes::mount(sandbox, disks)?),
            (Some(sandbox), Disks::BufferedExt4) => {
                Some(Volumes::mount_without_direct_io(sandbox, disks)?)
            }
        };
        let shape =
            shape.brokers(scope.brokers.try_into()?).disks(DISKS_PER_BROKER as u16).dir(dir);
        let mut cluster = shape.set("testing.fault_injection", true).start()?;
        cluster.hide_logs();
        let network = sandbox.map(|sandbox| Network::new(sandbox, cluster.nodes()));
        let mut nemesis = Self { cluster, volumes, network, stopped: BTreeSet::new() };
        // The network tells nodes apart by a mark that they get when we start them.
        nemesis.cluster.down()?;
        let ids: Vec<u32> = nemesis.cluster.nodes().iter().map(|node| node.id).collect();
        ids.iter().try_for_each(|&id| nemesis.start_node(id))?;
        ids.iter().try_for_each(|&id| nemesis.cluster.wait_until_ready(id))?;
        Ok(nemesis)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn inject(&mut self, fault: &Fault) -> Result<()> {
        match *fault {
            Fault::Kill(id) => self.kill(id),
            Fault::Terminate(id) => self.terminate(id),
            Fault::Pause(id) => self.cluster.pause(id),
            Fault::Cut(cut) => self.network()?.cut(cut),
            Fault::Misbehave(disk, how) => self.command_disk(disk, &how.arguments()),
            Fault::Mishap(disk, mishap) => self.volumes()?.suffer(&self.path(disk), mishap),
            Fault::DeadAtStart(disk) => self.start_with_dead(disk),
            Fault::PowerLoss(ref ids) => self.cut_power(ids),
            Fault::Drain { node, disk } => {
                // With three brokers there may be nowhere to put the copies.
                let _ = self.drain(node, disk, "--no-wait");
                Ok(())
            }
            Fault::Wipe(id) => self.kill(id).and_then(|()| self.cluster.wipe(id)),
            Fault::WipeDisk(disk) => {
                self.kill(disk.node)?;
                self.cluster.wipe_disk(disk.node, disk.index)
            }
            Fault::Rewind { node, from_clean_stop } => self.back_up(node, from_clean_stop),
            Fault::Rot { disk, kind, seed } => self.rot(disk, kind, seed),
            Fault::RotWhileDown { disk, kind, seed } => {
                if seed % 2 == 0 {
                    self.kill(disk.node)?
                } else {
                    self.terminate(disk.node)?
                }
                self.rot(disk, kind, seed)
            }
        }
    }

    pub fn lift(&mut self, fault: &Fault) -> Result<()> {
        match *fault {
            Fault::Kill(id) | Fault::Terminate(id) | Fault::Wipe(id) => self.start_node(id),
            Fault::WipeDisk(disk) | Fault::RotWhileDown { disk, .. } => self.start_node(disk.node),
            Fault::Pause(id) => self.cluster.resume(id),
            Fault::Cut(cut) => self.network()?.mend(cut),
            Fault::Misbehave(disk, Misbehaviour::Eio) => self.reopen(disk),
            Fault::Misbehave(disk, how) if how.retires_the_disk() => {
                self.service(disk.node, |_| Ok(()))
            }
            Fault::Misbehave(disk, _) => self.command_disk(disk, &["heal"]),
            Fault::Mishap(disk, Mishap::ShutDown) => {
                self.service(disk.node, |this| this.volumes()?.remount(&this.path(disk)))
            }
            Fault::Mishap(disk, Mishap::Freeze) => self.volumes()?.thaw(&self.path(disk)),
            Fault::Mishap(disk, Mishap::Fill) => self.volumes()?.make_room(&self.path(disk)),
            Fault::DeadAtStart(disk) => self.service(disk.node, |this| match &this.volumes {
                Some(volumes) => volumes.remount(&this.path(disk)),
                None => folder::unblock(&this.path(disk)),
            }),
            Fault::PowerLoss(ref ids) => ids.iter().try_for_each(|&id| self.start_node(id)),
            Fault::Rewind { node, .. } => self.restore(node),
            Fault::Rot { .. } => Ok(()),
            Fault::Drain { node, disk } => {
                wait_until("a drain to be called off", || self.drain(node, disk, "--undo").is_ok())
            }
        }
    }

    /// A node that has died by itself.
    pub fn casualty(&self) -> Option<&Node> {
        let mut meant_to_run =
            self.cluster.nodes().iter().filter(|it| !self.stopped.contains(&it.id));
        meant_to_run.find(|node| !self.cluster.is_running(node.id))
    }

    /// Duplicates a running broker's disk as a crash would leave it.
    pub fn duplicate(&self, disk: DiskAt, to: &Path) -> Result<()> {
        self.while_paused(disk.node, || folder::mirror(&self.path(disk), to))
    }

    pub fn stop_all(&mut self) -> Result<()> {
        self.stopped.extend(self.cluster.nodes().iter().map(|node| node.id));
        self.cluster.down()
    }

    fn start_node(&mut self, id: u32) -> Result<()> {
        self.stopped.remove(&id);
        self.cluster.spawn_with(id, |command| {
            self.network.iter().for_each(|network| network.mark(id, command));
        })
    }

    fn kill(&mut self, id: u32) -> Result<()> {
        self.cluster.kill(id)?;
        self.stopped.insert(id);
        Ok(())
    }

    fn terminate(&mut self, id: u32) -> Result<()> {
        self.cluster.terminate(id)?;
        self.stopped.insert(id);
        Ok(())
    }

    /// Stops a node cleanly, works on it, and starts it again.
    fn service(&mut self, id: u32, work: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        self.terminate(id)?;
        work(self)?;
        self.start_node(id)
    }

    /// Brings a failed disk back without a restart.
    fn reopen(&self, disk: DiskAt) -> Result<()> {
        let node = self.cluster.node(disk.node);
        wait_until("a broker to notice that its disk has failed", || {
            let health =
                node.get("/health").and_then(|text| Ok(serde_json::from_str::<Value>(&text)?));
            health.is_ok_and(|health| health["disks"][disk.index]["state"] == "failed")
        })?;
        self.command_disk(disk, &["heal"])?;
        let path = self.path(disk).display().to_string();
        self.cluster.hawser(&["disk", "open", "--http", &node.http, &path]).map(drop)
    }

    fn start_with_dead(&mut self, disk: DiskAt) -> Result<()> {
        self.service(disk.node, |this| match &this.volumes {
            Some(volumes) => volumes.suffer(&this.path(disk), Mishap::ShutDown),
            None => folder::block(&this.path(disk)),
        })
    }

    fn drain(&self, node: u32, disk: Option<usize>, option: &str) -> Result<String> {
        let (broker, disk) = (node.to_string(), disk.map(|index| format!("--disk=disk-{index}")));
        let mut arguments = vec!["drain", &broker, option, "--bootstrap", self.cluster.bootstrap()];
        arguments.extend(disk.as_deref());
        self.cluster.hawser(&arguments)
    }

    fn cut_power(&mut self, ids: &[u32]) -> Result<()> {
        match &self.volumes {
            Some(volumes) => {
                let disks = || ids.iter().flat_map(|&id| &self.cluster.node(id).disks);
                // Held still, no node sees another die or its own disks fail.
                ids.iter().try_for_each(|&id| self.cluster.pause(id))?;
                disks().try_for_each(|disk| volumes.suffer(disk, Mishap::ShutDown))?;
                ids.iter().try_for_each(|&id| self.cluster.kill(id))?;
                disks().try_for_each(|disk| volumes.remount(disk))?;
            }
            None => std::thread::scope(|scope| {
                let this = &*self;
                let cuts: Vec<_> =
                    ids.iter().map(|&id| scope.spawn(move || this.cut_own_power(id))).collect();
                cuts.into_iter().try_for_each(|cut| cut.join().expect("no panic"))
            })?,
        }
        self.stopped.extend(ids);
        Ok(())
    }

    /// A node that is too early in its start to take the command is just killed.
    fn cut_own_power(&self, id: u32) -> Result<()> {
        let _ = self.cluster.hawser(&["fault", "--http", &self.cluster.node(id).http, "power-cut"]);
        let _ = self.cluster.send_kill(id);
        self.cluster.wait_for_exit(id)
    }

    fn back_up(&mut self, id: u32, from_clean_stop: bool) -> Result<()> {
        let copy = |this: &Self| {
            let mut disks = this.cluster.node(id).disks.iter();
            disks.try_for_each(|disk| folder::mirror(disk, &folder::backup_of(disk)))
        };
        if from_clean_stop { self.service(id, copy) } else { self.while_paused(id, || copy(self)) }
    }

    fn restore(&mut self, id: u32) -> Result<()> {
        self.kill(id)?;
        for disk in &self.cluster.node(id).disks {
            folder::mirror(&folder::backup_of(disk), disk)?;
        }
        self.start_node(id)
    }

    /// Does nothing if the disk has no such data yet.
    fn rot(&self, disk: DiskAt, kind: FileKind, seed: u64) -> Result<()> {
        let files =
            FaultyFileSystem::new(std::sync::Arc::new(RealFileSystem::new(self.path(disk))));
        let pattern = kind.suffix().to_owned();
        match files.inject(storage::Fault::FlipBits { pattern, count: ROTTEN_BITS, seed }) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    fn while_paused(&self, id: u32, work: impl FnOnce() -> Result<()>) -> Result<()> {
        self.cluster.pause(id)?;
        wait_until_still(self.cluster.node(id).pid)?;
        work()?;
        self.cluster.resume(id)
    }

    /// Waits for a node that has only just been started.
    fn command_disk(&self, disk: DiskAt, what: &[&str]) -> Result<()> {
        let (http, index) = (&self.cluster.node(disk.node).http, disk.index.to_string());
        let arguments = [&["fault", "--http", http, "--disk", &index], what].concat();
        let what = format!("`hawser {}` to work", arguments.join(" "));
        wait_until(&what, || self.cluster.hawser(&arguments).is_ok())
    }

    pub fn path(&self, disk: DiskAt) -> PathBuf {
        self.cluster.node(disk.node).disks[disk.index].clone()
    }

    fn network(&mut self) -> Result<&mut Network> {
        self.network.as_mut().context("only root can cut the network")
    }

    fn volumes(&self) -> Result<&Volumes> {
        self.volumes.as_ref().context("this cluster has no real disks")
    }
}

impl Drop for Nemesis {
    fn drop(&mut self) {
        // A process that writes to a frozen file system cannot be killed.
        self.volumes.iter().for_each(Volumes::thaw_all);
    }
}

/// A thread that has been told to stop first finishes the write that it is in.
fn wait_until_still(pid: u32) -> Result<()> {
    let is_still = |thread: fs::DirEntry| {
        let status = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        status.rsplit_once(") ").is_none_or(|(_, fields)| fields.starts_with(['T', 'Z']))
    };
    wait_until("a paused node to be still", || {
        fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().all(is_still)
    })
}
