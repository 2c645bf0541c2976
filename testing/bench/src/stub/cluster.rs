//! Stubs on this machine, in the shape of a load's cluster.

use std::path::Path;
use std::process::{Child, Command};

use anyhow::Result;
use hawser_harness::Ports;
use rustix::process::{Pid, Signal, kill_process};

use crate::load::Load;

pub struct Stubs {
    pub bootstrap: String,
    children: Vec<Child>,
    _ports: Ports,
}

impl Stubs {
    /// A setting is an option of `stub`, without its dashes.
    pub fn start(load: &Load, settings: &[String], dir: &Path) -> Result<Self> {
        let ports = Ports::reserve(load.brokers)?;
        let bootstrap = Vec::from_iter(ports.range().map(|it| format!("127.0.0.1:{it}"))).join(",");
        let mut stubs = Self { bootstrap, children: Vec::new(), _ports: ports };
        for id in 1..=load.brokers {
            let mut stub = Command::new(std::env::current_exe()?);
            stub.args(["stub", "--brokers", &stubs.bootstrap, &format!("--id={id}")]);
            stub.arg(format!("--partitions={}", load.partitions)).arg("--out").arg(dir);
            stub.args(settings.iter().map(|it| format!("--{it}")));
            stub.args((0..load.disks).map(|disk| dir.join(format!("node-{id}/disk-{disk}"))));
            stubs.children.push(stub.spawn()?);
        }
        Ok(stubs)
    }

    /// Each with its id.
    pub fn pids(&self) -> Vec<(u32, u32)> {
        (1..).zip(self.children.iter().map(Child::id)).collect()
    }
}

impl Drop for Stubs {
    fn drop(&mut self) {
        // They are stopped first, or each would complain that another has gone.
        for signal in [Signal::STOP, Signal::KILL] {
            self.children.iter().for_each(|it| _ = kill_process(Pid::from_child(it), signal));
        }
        self.children.iter_mut().for_each(|it| drop(it.wait()));
    }
}
