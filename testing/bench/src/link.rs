//! Narrows the link into one node. It needs a sandbox.

use std::process::Command;

use anyhow::{Context, Result};
use hawser_harness::{Sandbox, run};

const WIDE_OPEN_BYTES_PER_SECOND: f64 = 10e9;

pub struct Link(());

impl Link {
    /// Starts counting what is sent to these ports, without slowing it yet.
    pub fn to(_: &Sandbox, ports: &[u16]) -> Result<Self> {
        let link = Self(());
        tc("qdisc add dev lo root handle 1: htb")?;
        link.narrow(WIDE_OPEN_BYTES_PER_SECOND)?;
        for port in ports {
            tc(&format!(
                "filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:1"
            ))?;
        }
        Ok(link)
    }

    pub fn narrow(&self, bytes_per_second: f64) -> Result<()> {
        let shape = format!("rate {bytes_per_second:.0}bps burst 256k cburst 256k");
        tc(&format!("class replace dev lo parent 1: classid 1:1 htb {shape}")).map(drop)
    }

    /// Packets are dropped while this much waits. Otherwise a thousand of any size may.
    pub fn limit_queue(&self, bytes: f64) -> Result<()> {
        tc(&format!("qdisc replace dev lo parent 1:1 bfifo limit {bytes:.0}")).map(drop)
    }

    pub fn bytes_carried(&self) -> Result<f64> {
        let statistics = tc("-statistics class show dev lo classid 1:1")?;
        let bytes = statistics.split_whitespace().skip_while(|&word| word != "Sent").nth(1);
        Ok(bytes.context("tc gave no statistics")?.parse()?)
    }
}

/// For every link in the sandbox.
pub fn limit_packets(_: &Sandbox, bytes: u32) -> Result<()> {
    run(Command::new("ip").args(["link", "set", "lo", "mtu", &bytes.to_string()])).map(drop)
}

fn tc(arguments: &str) -> Result<String> {
    run(Command::new("tc").args(arguments.split(' ')))
}
