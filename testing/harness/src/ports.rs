//! Consecutive free ports, shared out among parallel tests and processes.
//!
//! # Invariant
//!
//! A port belongs to whoever holds the lock on its block's file, even while nothing listens on it,
//! so a killed node's port is still free when it comes back. All lie below the ephemeral range.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

const PORTS: Range<u16> = 10_000..20_000;
const BLOCK_PORTS: u16 = 20;

/// Reserved until dropped, or until the process dies.
#[derive(Debug)]
pub struct Ports {
    range: Range<u16>,
    _locks: Vec<File>,
}

impl Ports {
    pub fn reserve(count: u16) -> Result<Self> {
        let mut locks = Vec::new();
        let mut base = PORTS.start;
        for block in PORTS.step_by(BLOCK_PORTS.into()) {
            match claim(block) {
                Some(lock) => locks.push(lock),
                None => (base, locks) = (block + BLOCK_PORTS, Vec::new()),
            }
            if block + BLOCK_PORTS - base >= count {
                return Ok(Self { range: base..base + count, _locks: locks });
            }
        }
        None.with_context(|| format!("no {count} consecutive ports are free in {PORTS:?}"))
    }

    pub fn base(&self) -> u16 {
        self.range.start
    }

    pub fn range(&self) -> Range<u16> {
        self.range.clone()
    }
}

fn claim(block: u16) -> Option<File> {
    // Not the temporary folder, which differs between processes that share these ports.
    let path = format!("/tmp/.hawser-ports-{block}");
    let lock = File::open(&path).or_else(|_| File::create(&path)).ok()?;
    lock.try_lock().ok()?;
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (block..block + BLOCK_PORTS).all(is_free).then_some(lock)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_never_overlap() {
        let (first, second) = (Ports::reserve(45).unwrap(), Ports::reserve(45).unwrap());
        assert_eq!(first.range().len(), 45);
        assert!(first.range().all(|port| !second.range().contains(&port)));
    }
}
