//! Consecutive free ports, shared out among parallel tests and processes.
//!
//! # Invariant
//!
//! A port belongs to whoever holds the lock on its block's file, even while nothing listens on it,
//! so a killed node's port is still free when it comes back. All lie below the ephemeral range.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use anyhow::{Context, Result};
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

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
    (block..block + BLOCK_PORTS).all(|port| probe(port).is_ok()).then_some(lock)
}

/// Binds and never listens. A process that another thread is starting has a copy of our socket
/// until it execs, and only a socket that listens would keep the port from its owner meanwhile.
fn probe(port: u16) -> rustix::io::Result<()> {
    let socket = socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::process::Command;
    use std::thread;

    use super::*;

    #[test]
    fn reservations_never_overlap() {
        let (first, second) = (Ports::reserve(45).unwrap(), Ports::reserve(45).unwrap());
        assert_eq!(first.range().len(), 45);
        assert!(first.range().all(|port| !second.range().contains(&port)));
    }

    #[test]
    fn a_port_that_a_stranger_listens_on_is_not_free() {
        let stranger = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(probe(stranger.local_addr().unwrap().port()).is_err());
    }

    #[test]
    fn a_reserved_port_can_be_listened_on_while_other_threads_start_processes() {
        thread::scope(|scope| {
            let start_processes = || (0..100).for_each(|_| drop(Command::new("true").status()));
            let others = [(); 4].map(|()| scope.spawn(start_processes));
            // Each port is used once, since a child may inherit this test's listeners too.
            let mut used = Vec::new();
            while used.len() < 40 && !others.iter().all(|other| other.is_finished()) {
                let ports = Ports::reserve(BLOCK_PORTS).unwrap();
                for port in ports.range().rev() {
                    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
                }
                used.push(ports);
            }
        });
    }
}
