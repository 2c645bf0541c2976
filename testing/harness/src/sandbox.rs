//! A network and a mount table of one thread's own.
//!
//! # Invariant
//!
//! Packet filters and mounts are made only by the holder of a [`Sandbox`]. They affect nothing but
//! that thread and what it starts, and go when the last of those has gone.

use std::fmt;
use std::marker::PhantomData;
use std::process::Command;

use anyhow::Result;
use nix::sched::{CloneFlags, unshare};

use crate::run;

/// It cannot leave its thread.
pub struct Sandbox(PhantomData<*const ()>);

/// The error of a machine that does not allow namespaces or mounts. It holds the reason.
#[derive(Debug)]
pub struct Refused(pub(crate) String);

const TOOLS: [(&str, &str); 4] =
    [("ip", "iproute2"), ("nft", "nftables"), ("mkfs.ext4", "e2fsprogs"), ("xfs_io", "xfsprogs")];

impl Sandbox {
    /// Must come first, since a sandbox reaches no registry.
    pub fn install_tools() -> Result<()> {
        let mut needed = TOOLS.iter().filter(|_| rustix::process::geteuid().is_root());
        needed.try_for_each(|(program, package)| hawser_stock::require(program, package))
    }

    /// Fails with [`Refused`] without the privileges of root. The thread then keeps its network.
    pub fn enter() -> Result<Self> {
        let refused = |error| Refused(format!("namespaces are refused ({error}); they need root"));
        unshare(CloneFlags::CLONE_NEWNS).map_err(refused)?;
        run(Command::new("mount").args(["--make-rprivate", "/"]))
            .map_err(|_| Refused("mounts are refused; they need root".into()))?;
        unshare(CloneFlags::CLONE_NEWNET).map_err(refused)?;
        run(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        Ok(Self(PhantomData))
    }
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Refused {}
