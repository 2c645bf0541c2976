//! Breaks a cluster of real processes, and mends what an operator would have to.
//!
//! # Invariant
//!
//! A fault touches only this cluster's own processes, ports and files. Lifting it puts back the
//! hardware and starts what it stopped; all other healing is left to the cluster.

mod disks;
mod fault;
mod folder;
mod network;
pub mod operator;
pub mod oversized;
pub mod plan;
mod shortages;
pub mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use hawser_harness::Mishap;
use hawser_harness::{Builder, Clocks, Cluster, Node, Sandbox, Volumes, wait_until};

pub use fault::{CONTROLLERS, Cut, DISKS_PER_BROKER, DiskAt, Disks, Fault, FileKind, Misbehaviour};
use network::Network;
use plan::Scope;

pub struct Nemesis {
    cluster: Cluster,
    /// Dropped after the cluster, whose processes use them.
    volumes: Option<Volumes>,
    network: Option<Network>,
    clocks: Clocks,
    /// The silent connections to each node.
    floods: BTreeMap<u32, Vec<TcpStream>>,
    /// The nodes that are meant not to be running.
    stopped: BTreeSet<u32>,
    /// The nodes that have been started since the cluster was last seen healed.
    restarted: BTreeSet<u32>,
    /// Whether a disk has been emptied since then.
    has_emptied: bool,
    corruptions: usize,
    /// What every command needs to be let in.
    login: Vec<String>,
}

impl Nemesis {
    /// With a sandbox it can cut the network, and give each disk a real file system of its own.
    pub fn start(
        shape: Builder,
        dir: &Path,
        scope: Scope,
        sandbox: Option<&Sandbox>,
        login: Vec<String>,
    ) -> Result<Self> {
        let disks = folder::all(dir, scope.brokers);
        let volumes = match (sandbox, scope.disks) {
            (None, _) | (_, Disks::Folders) => None,
            (Some(sandbox), Disks::Ext4) => Some(Volumes::mount(sandbox, disks)?),
            (Some(sandbox), Disks::RoomyExt4) => Some(Volumes::mount_roomy(sandbox, disks)?),
            (Some(sandbox), Disks::BufferedExt4) => {
                Some(Volumes::mount_without_direct_io(sandbox, disks)?)
            }
        };
        let shape =
            shape.brokers(scope.brokers.try_into()?).disks(DISKS_PER_BROKER as u16).dir(dir);
        let mut cluster = shape.set("testing.fault_injection", true).start()?;
        cluster.hide_logs();
        let network = sandbox.map(|sandbox| Network::new(sandbox, cluster.nodes()));
        let (clocks, floods) = (Clocks::compile(dir)?, BTreeMap::new());
        let mut nemesis = Self {
            cluster,
            volumes,
            network,
            clocks,
            floods,
            stopped: BTreeSet::new(),
            restarted: BTreeSet::new(),
            has_emptied: false,
            corruptions: 0,
            login,
        };
        // Nodes get their clocks, and the marks by which the network tells them apart, when we
        // start them.
        nemesis.cluster.down()?;
        let ids: Vec<u32> = nemesis.cluster.nodes().iter().map(|node| node.id).collect();
        ids.iter().try_for_each(|&id| nemesis.clocks.shift(id, 0))?;
        ids.iter().try_for_each(|&id| nemesis.start_node(id))?;
        ids.iter().try_for_each(|&id| nemesis.cluster.wait_until_ready(id))?;
        nemesis.note_healed();
        Ok(nemesis)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn hawser(&self, arguments: &[&str]) -> Result<String> {
        let login = self.login.iter().map(String::as_str);
        self.cluster.hawser(&arguments.iter().copied().chain(login).collect::<Vec<_>>())
    }

    /// Refused until the controllers know that it has stopped.
    pub fn remove(&self, broker: u32) -> Result<()> {
        let (broker, bootstrap) = (broker.to_string(), self.cluster.bootstrap());
        self.hawser(&["remove-broker", &broker, "--no-wait", "--bootstrap", bootstrap]).map(drop)
    }

    /// A partition may wait for an operator only if none of its holders, of which it has at least two, has
    /// kept running, and one has lost its disk. No other help is ever given.
    pub fn resume_if_promised(&self) {
        let restarted = self.cluster.brokers().filter(|it| self.restarted.contains(&it.id));
        if self.has_emptied && self.stopped.is_empty() && restarted.count() >= 2 {
            // It is refused while brokers have yet to report, and the caller repeats it.
            _ = self.hawser(&["resume", "--empty-disks", "--bootstrap", self.cluster.bootstrap()]);
        }
    }

    pub fn note_healed(&mut self) {
        (self.restarted, self.has_emptied) = Default::default();
    }

    pub fn inject(&mut self, fault: &Fault) -> Result<()> {
        self.has_emptied |= matches!(
            fault,
            Fault::Wipe(_) | Fault::WipeDisk(_) | Fault::Remove { keeps_disks: false, .. }
        );
        match *fault {
            Fault::Kill(id) => self.kill(id),
            Fault::Terminate(id) => self.terminate(id),
            Fault::Pause(id) => self.cluster.pause(id),
            Fault::Cut(cut) => self.network()?.cut(cut),
            Fault::WrongClock { node, ahead_seconds } => self.clocks.shift(node, ahead_seconds),
            Fault::FewOpenFiles { node, most } => self.limit_open_files(node, Some(most)),
            Fault::Flood(id) => self.flood(id),
            Fault::Misbehave(disk, how) => self.command_disk(disk, &how.arguments()),
            Fault::Mishap(disk, mishap) => self.volumes()?.suffer(&self.path(disk), mishap),
            Fault::DeadAtStart(disk) => self.start_with_dead(disk),
            Fault::PowerLoss(ref ids) => self.cut_power(ids),
            Fault::Drain { node, disk } => {
                // With three brokers there may be nowhere to put the replicas.
                let _ = self.drain(node, disk, "--no-wait");
                Ok(())
            }
            Fault::Wipe(id) => self.kill(id).and_then(|()| self.cluster.wipe(id)),
            Fault::WipeControllers(ref ids) => {
                self.cluster.kill_together(ids)?;
                self.stopped.extend(ids);
                ids.iter().try_for_each(|&id| self.cluster.wipe(id))
            }
            Fault::Remove { node, keeps_disks } => {
                self.kill(node)?;
                if keeps_disks { Ok(()) } else { self.cluster.wipe(node) }
            }
            Fault::WipeDisk(disk) => {
                self.kill(disk.node)?;
                self.cluster.wipe_disk(disk.node, disk.index)
            }
            Fault::Rewind { node, from_clean_stop } => self.back_up(node, from_clean_stop),
            Fault::Corrupt { disk, kind, seed } => self.corrupt(disk, kind, seed),
            Fault::CorruptWhileDown { disk, kind, seed } => {
                if seed % 2 == 0 {
                    self.kill(disk.node)?
                } else {
                    self.terminate(disk.node)?
                }
                self.corrupt(disk, kind, seed)
            }
        }
    }

    pub fn lift(&mut self, fault: &Fault) -> Result<()> {
        match *fault {
            Fault::Kill(id) | Fault::Terminate(id) | Fault::Wipe(id) => self.start_node(id),
            Fault::WipeDisk(disk) | Fault::CorruptWhileDown { disk, .. } => {
                self.start_node(disk.node)
            }
            Fault::Pause(id) => self.cluster.resume(id),
            Fault::Cut(cut) => self.network()?.mend(cut),
            Fault::WrongClock { node, .. } => self.clocks.shift(node, 0),
            Fault::FewOpenFiles { node, .. } => self.limit_open_files(node, None),
            Fault::Flood(id) => self.floods.remove(&id).map(drop).context("there is no flood"),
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
            Fault::PowerLoss(ref ids) | Fault::WipeControllers(ref ids) => {
                ids.iter().try_for_each(|&id| self.start_node(id))
            }
            Fault::Remove { node, .. } => self.start_node(node),
            Fault::Rewind { node, .. } => self.restore(node),
            Fault::Corrupt { .. } => Ok(()),
            Fault::Drain { node, disk } => {
                wait_until("a drain to be called off", || self.drain(node, disk, "--undo").is_ok())
            }
        }
    }

    pub fn has_file(&self, broker: u32, kind: FileKind) -> bool {
        self.cluster.node(broker).disks.iter().any(|disk| folder::has_file(disk, kind))
    }

    /// A node that has died by itself.
    pub fn casualty(&self) -> Option<&Node> {
        let mut meant_to_run =
            self.cluster.nodes().iter().filter(|it| !self.stopped.contains(&it.id));
        meant_to_run.find(|node| !self.cluster.is_running(node.id))
    }

    pub fn install(&mut self, id: u32, binary: &Path) {
        self.cluster.install(id, binary);
    }

    pub fn install_command_line(&mut self, binary: &Path) {
        self.cluster.install_command_line(binary);
    }

    /// Starts a stopped node, which must exit with an error. Returns what it logged.
    pub fn start_in_vain(&mut self, id: u32) -> Result<String> {
        let logged = self.cluster.node(id).log_text().len();
        self.start_node(id)?;
        self.stopped.insert(id);
        self.cluster.wait_for_exit(id)?;
        let code = self.cluster.exit_status(id).and_then(|status| status.code());
        ensure!(code == Some(1), "node {id} exited with {code:?}");
        Ok(self.cluster.node(id).log_text().split_off(logged))
    }

    pub fn stop_all(&mut self) -> Result<()> {
        self.stopped.extend(self.cluster.nodes().iter().map(|node| node.id));
        self.cluster.down()
    }

    fn start_node(&mut self, id: u32) -> Result<()> {
        self.restarted.insert(id);
        self.stopped.remove(&id);
        self.cluster.spawn_with(id, |command| {
            self.clocks.fit(id, command);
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

    fn drain(&self, node: u32, disk: Option<usize>, option: &str) -> Result<String> {
        let (broker, disk) = (node.to_string(), disk.map(|index| format!("--disk=disk-{index}")));
        let mut arguments = vec!["drain", &broker, option, "--bootstrap", self.cluster.bootstrap()];
        arguments.extend(disk.as_deref());
        self.hawser(&arguments)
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
        let _ = self.hawser(&["fault", "--http", &self.cluster.node(id).http, "power-cut"]);
        let _ = self.cluster.send_kill(id);
        self.cluster.wait_for_exit(id)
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
