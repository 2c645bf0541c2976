//! `hawser may-stop`: whether the cluster can do without one node now.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_model::NodeId;
use hawser_model::metadata::{BrokerState, ControllerState};
use hawser_protocol::peer::admin::Status;
use serde_json::json;

use crate::remote::Target;
use crate::show;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const NOT_NOW: u8 = 2;

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if it may, 2 if it may not, and 1 if there is no answer.")]
pub struct Arguments {
    /// The id of a broker or a controller
    node: u32,
    #[command(flatten)]
    target: Target,
    /// Return only once it may, or after this long, such as 30m
    #[arg(long, value_name = "TIME")]
    wait: Option<humantime::Duration>,
}

pub fn run(&Arguments { node, ref target, wait }: &Arguments) -> Result<ExitCode> {
    let node = NodeId::new(node);
    let (began, mut last_said) = (Instant::now(), String::new());
    let objections = loop {
        let is_last = began.elapsed() >= wait.map_or(Duration::ZERO, Duration::from);
        let reason = match target.status_via(None) {
            Ok(status) => match objections(&status, node)? {
                all if all.reasons.is_empty() || all.are_lasting || is_last => break all.reasons,
                all => all.reasons.join("; "),
            },
            Err(error) if is_last => return Err(error),
            Err(error) => format!("{error:#}"),
        };
        if reason != last_said {
            eprintln!("waiting: {reason}");
            last_said = reason;
        }
        std::thread::sleep(ASK_AGAIN_AFTER);
    };
    let may_stop = objections.is_empty();
    target.print(&json!({ "node": node, "may_stop": may_stop, "objections": objections }), |_| {
        match may_stop {
            true => format!(
                "Node {node} may be stopped. Only topics with no more replicas than their \
                 min.insync.replicas would refuse writes.\n"
            ),
            false => format!("Do not stop node {node} now: {}.\n", objections.join("; ")),
        }
    });
    Ok(if may_stop { ExitCode::SUCCESS } else { ExitCode::from(NOT_NOW) })
}

#[derive(Default)]
struct Objections {
    reasons: Vec<String>,
    /// No wait can end one of them.
    are_lasting: bool,
}

fn objections(status: &Status, node: NodeId) -> Result<Objections> {
    let is_broker = status.brokers.iter().any(|it| it.id == node);
    let is_controller = status.controllers.iter().any(|it| it.id == node);
    ensure!(is_broker || is_controller, "there is no node {node}; `hawser status` lists them");
    let mut objections = Objections::default();
    if is_broker {
        objections.add_for_broker(status, node);
    }
    objections.add_for_controller(status, node);
    Ok(objections)
}

impl Objections {
    fn add_for_broker(&mut self, status: &Status, node: NodeId) {
        let behind = status.totals.under_replicated;
        // Below feature level 6, the controller may name no spare broker.
        let is_told = behind > 0 || status.features.level.get() >= 6;
        if is_told && !status.spare_brokers.contains(&node) {
            self.reasons.push(format!(
                "some partitions would refuse writes, or have one copy in sync, since {}",
                match behind {
                    0 => "their other brokers cannot reach each other".to_owned(),
                    _ => format!(
                        "the cluster has {}",
                        show::count(behind, "under-replicated partition")
                    ),
                }
            ));
        }
        if status.is_provisional {
            self.reasons.push("the replicas are still being checked for gaps".to_owned());
        }
        let keyless = &status.brokers_without_keys;
        let is_live =
            status.brokers.iter().any(|it| it.id == node && it.state == BrokerState::Live);
        if is_live && !keyless.is_empty() && !keyless.contains(&node) {
            self.reasons.push(format!(
                "it would lose the token issuer's keys, which these brokers cannot get: {}",
                show::list(keyless)
            ));
        }
    }

    fn add_for_controller(&mut self, status: &Status, node: NodeId) {
        let voters = status.controllers.iter().filter(|it| it.state != ControllerState::Joining);
        let (missing, present): (Vec<NodeId>, Vec<NodeId>) =
            voters.map(|it| it.id).partition(|it| status.missing_controllers.contains(it));
        if !present.contains(&node) {
            return;
        }
        let voters = present.len() + missing.len();
        if present.len() - 1 <= voters / 2 {
            self.are_lasting = voters < 3;
            self.reasons.push(match self.are_lasting {
                true => format!(
                    "a cluster of {} has no majority without it, however long you wait; add a \
                     controller, or plan for an outage",
                    show::count(voters, "controller")
                ),
                false => format!(
                    "the controllers would have no majority, since these are missing: {}",
                    show::list(&missing)
                ),
            });
        }
        if !status.blocked_links.is_empty() {
            self.reasons
                .push("links are blocked, and it may be the one that relays them".to_owned());
        }
    }
}
