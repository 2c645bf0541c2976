//! The commands that move replicas: each can show its plan, and follows its moves to the end.

mod progress;

use anyhow::{Context, Result, bail, ensure};
use hawser_model::metadata::DiskState;
use hawser_model::{DiskId, NodeId};
use hawser_protocol::peer::admin::{MoveStatus, Operation, Place, Plan, Reply, Request, Status};

use crate::remote::Target;
use crate::show;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move a partition's replicas to other brokers, or one replica to another disk
    Move(Move),
    /// Move every replica off a broker or one of its disks, dead or alive
    Drain(Drain),
    /// Even out the replicas over brokers and disks
    Rebalance(Manner),
    /// Forget a broker that has been drained and stopped
    RemoveBroker {
        broker: u32,
        #[command(flatten)]
        manner: Manner,
    },
    /// Accept the nodes' clocks after they all jumped or the cluster was stopped for long
    TrustClocks(Manner),
    /// Carry on with the replica that is left, and give up the acknowledged records that it lacks
    ElectUnclean {
        topic: String,
        partition: u32,
        /// Go ahead. Without this, it only says what would be lost
        #[arg(long)]
        accept_loss: bool,
        #[command(flatten)]
        manner: Manner,
    },
}

#[derive(clap::Args)]
pub struct Manner {
    #[command(flatten)]
    target: Target,
    /// Show what would be done, and do nothing
    #[arg(long)]
    plan: bool,
    /// Return at once; `hawser status` shows the progress
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("where").required(true).args(["to", "disk", "cancel"]))]
pub struct Move {
    topic: String,
    partition: u32,
    /// The brokers that are to hold it, preferred leader first
    #[arg(long, value_delimiter = ',', value_name = "BROKER")]
    to: Vec<u32>,
    /// Let --to change the number of replicas
    #[arg(long, requires = "to")]
    change_replication_factor: bool,
    /// The broker whose replica is to change disks
    #[arg(long, requires = "disk")]
    broker: Option<u32>,
    /// That broker's disk, by its path or the end of it
    #[arg(long, requires = "broker")]
    disk: Option<String>,
    /// Call off the move that is under way
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    manner: Manner,
}

#[derive(clap::Args)]
pub struct Drain {
    broker: u32,
    /// Only this disk, by its path or the end of it
    #[arg(long)]
    disk: Option<String>,
    /// Let replicas be placed there again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    manner: Manner,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Move(arguments) => move_partition(&arguments),
        Command::Drain(arguments) => drain(&arguments),
        Command::Rebalance(manner) => manner.carry_out(
            Operation::Rebalance,
            |_| true,
            |status| !status.rebalancing && status.totals.moving == 0,
        ),
        Command::RemoveBroker { broker, manner } => {
            manner.begin(Operation::RemoveBroker(NodeId::new(broker)))
        }
        Command::TrustClocks(manner) => manner.begin(Operation::TrustClocks),
        Command::ElectUnclean { topic, partition, accept_loss, manner } => {
            let partition = manner.target.partition(&topic, partition)?;
            let manner = Manner { plan: manner.plan || !accept_loss, ..manner };
            manner.begin(Operation::ElectUnclean(partition))?;
            ensure!(accept_loss, "nothing was done; add --accept-loss to go ahead");
            Ok(())
        }
    }
}

fn move_partition(asked: &Move) -> Result<()> {
    let target = &asked.manner.target;
    let partition = target.partition(&asked.topic, asked.partition)?;
    let operation =
        if let Some((broker, path)) = asked.broker.map(NodeId::new).zip(asked.disk.as_ref()) {
            Operation::MoveToDisk {
                partition,
                to: Place { broker, disk: find_disk(target, broker, path)? },
            }
        } else if asked.cancel {
            Operation::Cancel(partition)
        } else {
            let brokers = asked.to.iter().copied().map(NodeId::new).collect();
            Operation::Reassign {
                partition,
                brokers,
                may_change_replication_factor: asked.change_replication_factor,
            }
        };
    let is_ours =
        |it: &MoveStatus| it.plan.topic == asked.topic && it.plan.partition == asked.partition;
    asked.manner.carry_out(operation, is_ours, |status| {
        // A long list is cut short, and ours may be in the part that is missing.
        status.moves.len() == status.totals.moving as usize && !status.moves.iter().any(is_ours)
    })
}

fn drain(asked: &Drain) -> Result<()> {
    let (broker, manner) = (NodeId::new(asked.broker), &asked.manner);
    let disk =
        asked.disk.as_ref().map(|path| find_disk(&manner.target, broker, path)).transpose()?;
    if asked.undo {
        return manner.begin(Operation::Undrain { broker, disk });
    }
    let is_drained =
        |place: Place| place.broker == broker && disk.is_none_or(|it| it == place.disk);
    let is_ours = |moving: &MoveStatus| moving.plan.leaving.iter().copied().any(is_drained);
    manner.carry_out(Operation::Drain { broker, disk }, is_ours, |status| {
        let disks = status.brokers.iter().flat_map(|it| it.disks.iter().map(|disk| (it.id, disk)));
        disks
            .filter(|&(broker, disk)| is_drained(Place { broker, disk: disk.id }))
            .all(|(_, disk)| disk.replicas == 0)
    })
}

fn find_disk(target: &Target, broker: NodeId, path: &str) -> Result<DiskId> {
    let status = target.status()?;
    let found = status.brokers.iter().find(|it| it.id == broker);
    let disks = &found.with_context(|| format!("there is no broker {broker}"))?.disks;
    let mut matching = disks.iter().filter(|disk| {
        disk.state != DiskState::Replaced && std::path::Path::new(&disk.path).ends_with(path)
    });
    match (matching.next(), matching.next()) {
        (Some(disk), None) => Ok(disk.id),
        _ => bail!(
            "name one of broker {broker}'s disks: {}",
            show::list(disks.iter().map(|it| &it.path))
        ),
    }
}

impl Manner {
    fn begin(&self, operation: Operation) -> Result<()> {
        let request = Request::Operate { operations: vec![operation], dry_run: self.plan };
        let Reply::Plans(mut plans) = self.target.ask(&request)? else {
            bail!("the controller gave an unexpected answer");
        };
        match plans.pop().context("the controller gave no plan")? {
            Ok(plan) => self.target.print(&plan, |plan| describe(plan, self.plan)),
            Err(rejection) => bail!("{}", rejection.message),
        }
        Ok(())
    }

    fn carry_out(
        &self,
        operation: Operation,
        is_ours: impl Fn(&MoveStatus) -> bool,
        is_done: impl Fn(&Status) -> bool,
    ) -> Result<()> {
        self.begin(operation)?;
        if !self.plan && !self.no_wait {
            progress::follow(&self.target, is_ours, is_done);
        }
        Ok(())
    }
}

fn describe(plan: &Plan, only_planned: bool) -> String {
    let mut text = String::new();
    if !plan.moves.is_empty() {
        let rows = plan
            .moves
            .iter()
            .map(|it| [show::partition(it), show::route(it), show::bytes(it.bytes)]);
        text += &show::table(["PARTITION", "BROKERS", "SIZE"], rows);
    }
    plan.remarks.iter().for_each(|remark| text += &format!("{remark}\n"));
    let bytes = plan.moves.iter().map(|it| it.bytes * it.joining.len() as u64).sum();
    let verb = if only_planned { "Would move" } else { "Moving" };
    text + &match plan.moves.len() {
        0 if !only_planned => "Done. No replica had to move.".to_owned(),
        0 => "No replica would move.".to_owned(),
        count => {
            format!("{verb} {}, {} in all.", show::count(count, "partition"), show::bytes(bytes))
        }
    }
}
