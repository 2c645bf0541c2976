//! A network and a mount table of one thread's own.
//!
//! # Invariant
//!
//! Packet filters and mounts are made only by the holder of a [`Sandbox`]. They affect nothing but
//! that thread and what it starts, and go when the last of those has gone.

use std::marker::PhantomData;
use std::process::Command;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sched::{CloneFlags, unshare};

use crate::run;

/// It cannot leave its thread.
pub struct Sandbox(PhantomData<*const ()>);

const TOOLS: [(&str, &str); 4] =
    [("ip", "iproute2"), ("nft", "nftables"), ("mkfs.ext4", "e2fsprogs"), ("xfs_io", "xfsprogs")];

impl Sandbox {
    /// Must come first, since a sandbox reaches no registry.
    pub fn install_tools() -> Result<()> {
        let mut needed = TOOLS.iter().filter(|_| rustix::process::geteuid().is_root());
        needed.try_for_each(|(program, package)| hawser_stock::require(program, package))
    }

    /// `None` without the privileges of root.
    pub fn enter() -> Result<Option<Self>> {
        match unshare(CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWNS) {
            Err(Errno::EPERM) => return Ok(None),
            outcome => outcome.context("cannot make namespaces")?,
        }
        run(Command::new("mount").args(["--make-rprivate", "/"]))?;
        run(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        Ok(Some(Self(PhantomData)))
    }
}
