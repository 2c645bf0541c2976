//! `hawser controller`: lists, adds and removes the voters of the controller quorum, or recovers it.

pub mod recover;

use std::time::Duration;

use anyhow::{Result, bail};
use hawser_model::NodeId;
use hawser_model::metadata::{Address, Controller, ControllerState};
use hawser_protocol::peer::admin::{Operation, Status};

use crate::remote::Target;
use crate::show;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the controllers
    List,
    /// Add a controller. It votes once it has caught up
    Add {
        id: u32,
        /// The controller's peer address, as the other nodes reach it
        #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
        address: Address,
        /// Return at once; `hawser controller list` shows the progress
        #[arg(long)]
        no_wait: bool,
    },
    /// Remove a controller, or cancel its addition. Stop it only afterwards
    Remove {
        id: u32,
        /// Return at once; `hawser controller list` shows the progress
        #[arg(long)]
        no_wait: bool,
    },
    /// Let controllers that have lost decisions go on, without the nodes that `hawser status` names
    Recover(recover::Arguments),
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    let (id, operation, no_wait) = match command {
        Command::Recover(arguments) => return recover::run(target, &arguments),
        Command::List => {
            let status = target.status()?;
            target.print(&status.controllers, |_| describe(&status));
            return Ok(());
        }
        Command::Add { id, address, no_wait } => {
            (id, Operation::AddController(NodeId::new(id), address), no_wait)
        }
        Command::Remove { id, no_wait } => {
            (id, Operation::RemoveController(NodeId::new(id)), no_wait)
        }
    };
    let is_adding = matches!(operation, Operation::AddController(..));
    let plan = target.operate(operation, false)?;
    target.print(&plan, |plan| plan.remarks.join("\n"));
    if no_wait {
        return Ok(());
    }
    // The controllers do not answer while they elect a new active one.
    let is_settled = |it: &Controller| it.id.get() != id || it.state == ControllerState::Voter;
    let status = loop {
        match target.status() {
            Ok(status) if status.controllers.iter().all(is_settled) => break status,
            _ => std::thread::sleep(POLL_INTERVAL),
        }
    };
    if status.controllers.iter().any(|it| it.id.get() == id) != is_adding {
        bail!("the change was cancelled by another command");
    }
    target.print(&status.controllers, |_| describe(&status) + &advice(id, &status.controllers));
    Ok(())
}

fn parse_address(text: &str) -> Result<Address, &'static str> {
    Address::parse(text).ok_or("write it as HOST:PORT")
}

fn describe(status: &Status) -> String {
    let row = |Controller { id, peer, state }: &Controller| {
        let state = match state {
            ControllerState::Joining => "joining",
            ControllerState::Voter => "voter",
            ControllerState::Leaving => "leaving",
        };
        let role = match id {
            _ if *id == status.active_controller => "active",
            _ if status.missing_controllers.contains(id) => "missing",
            _ => "standby",
        };
        [id.to_string(), peer.to_string(), state.to_owned(), role.to_owned()]
    };
    show::table(["CONTROLLER", "ADDRESS", "STATE", "ROLE"], status.controllers.iter().map(row))
}

/// It names only the change, since the files may have newer addresses for the others than the metadata.
fn advice(id: u32, controllers: &[Controller]) -> String {
    let change = match controllers.iter().find(|it| it.id.get() == id) {
        Some(added) => format!("Add \"{id}@{}\" to", added.peer),
        None => format!("Take {id} out of"),
    };
    let mut text = format!(
        "\n{change} `controllers` in every node's file, for its next start. None needs a restart now.\n"
    );
    if controllers.len().is_multiple_of(2) {
        text += "\nAn even number of controllers survives no more failures than one fewer would.";
    }
    text
}
