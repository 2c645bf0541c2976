//! Drops packets between chosen nodes, with nftables.
//!
//! All nodes share one loopback address, so each runs under a group id of its own: that tells who
//! opened a connection, and the port tells to whom.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Result;
use hawser_harness::{Node, Sandbox, run};

use super::{CONTROLLERS, Cut};

const FIRST_GROUP: u32 = 40_000;

pub struct Network {
    nodes: Vec<Node>,
    cuts: Vec<Cut>,
}

impl Network {
    pub fn new(_: &Sandbox, nodes: &[Node]) -> Self {
        Self { nodes: nodes.to_vec(), cuts: Vec::new() }
    }

    pub fn mark(&self, id: u32, command: &mut Command) {
        command.gid(FIRST_GROUP + id);
    }

    pub fn cut(&mut self, cut: Cut) -> Result<()> {
        self.cuts.push(cut);
        self.apply()
    }

    pub fn mend(&mut self, cut: Cut) -> Result<()> {
        self.cuts.retain(|&other| other != cut);
        self.apply()
    }

    fn apply(&self) -> Result<()> {
        let mut rules = Vec::new();
        for &cut in &self.cuts {
            for (from, to) in self.pairs().filter(|(from, to)| severs(cut, from.id, to.id)) {
                let (group, port) = (FIRST_GROUP + from.id, port(&to.peer));
                rules.push(format!("meta skgid {group} tcp dport {port} drop;"));
            }
            let (side, id) = match cut {
                Cut::Unplug(id) => ("dport", id),
                Cut::LoseAnswers(id) => ("sport", id),
                _ => continue,
            };
            let addresses = self.nodes.iter().filter(|it| it.id == id).flat_map(|it| &it.kafka);
            rules.extend(addresses.map(|kafka| format!("tcp {side} {} drop;", port(kafka))));
        }
        let hook = "type filter hook output priority 0;";
        let table = format!("table inet cuts {{ chain out {{ {hook} {} }}; }}", rules.join(" "));
        let script = format!("add table inet cuts; delete table inet cuts; {table}");
        run(Command::new("nft").arg(script)).map(drop)
    }

    fn pairs(&self) -> impl Iterator<Item = (&Node, &Node)> {
        let pairs = self.nodes.iter().flat_map(|from| self.nodes.iter().map(move |to| (from, to)));
        pairs.filter(|(from, to)| from.id != to.id)
    }
}

fn severs(cut: Cut, from: u32, to: u32) -> bool {
    match cut {
        Cut::Isolate(id) | Cut::Unplug(id) => from == id || to == id,
        Cut::Mute(id) => from == id,
        Cut::Deafen(id) => to == id,
        Cut::Between(one, other) => [(one, other), (other, one)].contains(&(from, to)),
        Cut::OneWay(one, other) => (one, other) == (from, to),
        Cut::FromControllers(id) => {
            CONTROLLERS.iter().any(|&controller| severs(Cut::Between(id, controller), from, to))
        }
        Cut::LoseAnswers(_) => false,
    }
}

fn port(address: &str) -> &str {
    address.rsplit(':').next().unwrap_or(address)
}
