//! Narrows the link by which one Hawser node hears from the others. It needs a sandbox.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_harness::{Sandbox, run};

use super::Bottleneck;

const WIDE_OPEN_BYTES_PER_SECOND: f64 = 10e9;

pub struct Link(());

impl Link {
    /// Starts counting what is sent to a port, without slowing it yet.
    pub fn to(_: &Sandbox, port: u16) -> Result<Self> {
        let link = Self(());
        tc("qdisc add dev lo root handle 1: htb")?;
        link.cap(WIDE_OPEN_BYTES_PER_SECOND)?;
        tc(&format!("filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:1"))?;
        Ok(link)
    }

    fn bytes_carried(&self) -> Result<f64> {
        let statistics = tc("-statistics class show dev lo classid 1:1")?;
        let bytes = statistics.split_whitespace().skip_while(|&word| word != "Sent").nth(1);
        Ok(bytes.context("tc gave no statistics")?.parse()?)
    }
}

impl Bottleneck for Link {
    fn live_need(&self, watch: Duration, stream_bytes_per_second: f64) -> Result<f64> {
        let before = self.bytes_carried()?;
        sleep(watch);
        Ok((self.bytes_carried()? - before) / watch.as_secs_f64() + stream_bytes_per_second)
    }

    fn cap(&self, bytes_per_second: f64) -> Result<()> {
        let shape = format!("rate {bytes_per_second:.0}bps burst 256k cburst 256k");
        tc(&format!("class replace dev lo parent 1: classid 1:1 htb {shape}")).map(drop)
    }
}

fn tc(arguments: &str) -> Result<String> {
    run(Command::new("tc").args(arguments.split(' ')))
}
