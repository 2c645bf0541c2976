//! `hawser may-stop`: whether the cluster can do without one node now.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_model::NodeId;
use hawser_model::metadata::ControllerState;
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
                all if all.is_empty() || is_last => break all,
                all => all.join("; "),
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

fn objections(status: &Status, node: NodeId) -> Result<Vec<String>> {
    let is_broker = status.brokers.iter().any(|it| it.id == node);
    let is_controller = status.controllers.iter().any(|it| it.id == node);
    ensure!(is_broker || is_controller, "there is no node {node}; `hawser status` lists them");
    let mut objections = Vec::new();
    let behind = status.totals.under_replicated;
    if is_broker && behind > 0 && !status.spare_brokers.contains(&node) {
        objections.push(format!(
            "some of the {} would refuse writes, or have one copy in sync",
            show::count(behind, "under-replicated partition")
        ));
    }
    if is_broker && status.is_provisional {
        objections.push("the replicas are still being checked for gaps".to_owned());
    }
    let voters = Vec::from_iter(
        status.controllers.iter().filter(|it| it.state != ControllerState::Joining).map(|it| it.id),
    );
    let (missing, present): (Vec<NodeId>, Vec<NodeId>) =
        voters.iter().partition(|it| status.missing_controllers.contains(it));
    if present.contains(&node) && !missing.is_empty() && present.len() - 1 <= voters.len() / 2 {
        objections.push(format!(
            "the controllers would have no majority, since these are missing: {}",
            show::list(&missing)
        ));
    }
    Ok(objections)
}
