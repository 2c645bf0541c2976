//! The faults that leave a running node short of file descriptors. They spare a node that is down.

use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use hawser_harness::run;
use rustix::process::{Resource, getrlimit};

use super::Nemesis;

const CONNECTIONS_PER_PORT: usize = 1_000;
/// A port whose backlog is full, or that is cut off, has had all that it will take.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(200);

impl Nemesis {
    /// `None` gives the node its hard limit back, to which it raises itself when it starts.
    pub(super) fn limit_open_files(&self, id: u32, most: Option<u64>) -> Result<()> {
        if !self.cluster.is_running(id) {
            return Ok(());
        }
        let most = most.or(getrlimit(Resource::Nofile).maximum);
        let most = most.map_or("unlimited".into(), |most| most.to_string());
        let mut prlimit = Command::new("prlimit");
        prlimit.args([format!("--pid={}", self.cluster.node(id).pid), format!("--nofile={most}:")]);
        // A process's limits are set by its own user and group, and we gave the node its group.
        self.network.iter().for_each(|network| network.mark(id, &mut prlimit));
        run(&mut prlimit).map(drop)
    }

    pub(super) fn flood(&mut self, id: u32) -> Result<()> {
        let node = self.cluster.node(id);
        let mut connections = Vec::new();
        for address in [&node.peer, &node.http].into_iter().chain(&node.kafka) {
            let address: SocketAddr = address.parse()?;
            let connect = |_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).ok();
            connections.extend((0..CONNECTIONS_PER_PORT).map_while(connect));
        }
        self.floods.insert(id, connections);
        Ok(())
    }
}
