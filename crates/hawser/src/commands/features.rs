//! `hawser features`: shows the cluster's feature level, and raises it.

use anyhow::Result;
use hawser_model::{FeatureLevel, FeatureLevels, NodeId};
use hawser_protocol::peer::admin::{FeatureStatus, Operation};

use crate::remote::Target;
use crate::show;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the feature level, the levels that each node supports, and what blocks an upgrade
    Describe,
    /// Raise the feature level, which turns new formats on. Older releases then cannot run again
    Upgrade {
        /// The new level [default: the newest that any node supports]
        #[arg(long)]
        level: Option<u16>,
        /// Only say whether it can be done
        #[arg(long)]
        dry_run: bool,
    },
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    let features = target.status()?.features;
    match command {
        Command::Describe => target.print(&features, describe),
        Command::Upgrade { level, dry_run } => {
            let level = level.unwrap_or(newest_of_any_node(&features).get());
            let plan = target.operate(Operation::RaiseFeatureLevel(level), dry_run)?;
            let note = if dry_run { "\nThis was a dry run: nothing has changed." } else { "" };
            target.print(&plan, |plan| plan.remarks.join("\n") + note);
        }
    }
    Ok(())
}

fn nodes(features: &FeatureStatus) -> impl Iterator<Item = (NodeId, &str, Option<FeatureLevels>)> {
    let controllers = features.controllers.iter().map(|&(id, levels)| (id, "controller", levels));
    controllers.chain(features.brokers.iter().map(|&(id, levels)| (id, "broker", Some(levels))))
}

fn newest_of_any_node(features: &FeatureStatus) -> FeatureLevel {
    let newest = nodes(features).filter_map(|(.., levels)| Some(levels?.newest));
    newest.fold(features.level, FeatureLevel::max)
}

/// A line for the status, or nothing at the newest level. A lower one is healthy, so that a rolling upgrade can go on.
pub fn advice(features: &FeatureStatus) -> String {
    let (level, newest) = (features.level, newest_of_any_node(features));
    let step = match &features.obstacles_to(newest)[..] {
        _ if newest == level => return String::new(),
        [] => "Once you will not go back to the earlier release, run `hawser features upgrade`",
        _ => "Upgrade the other nodes; see `hawser features describe`",
    };
    format!(
        "\nThe cluster is at feature level {level}, so the fixes of losses that need level {newest} are \
         not in force. {step}"
    )
}

fn describe(features: &FeatureStatus) -> String {
    let row = |(id, role, levels): (NodeId, &str, Option<FeatureLevels>)| {
        let levels = levels.map(|it| format!("{} to {}", it.oldest, it.newest));
        [id.to_string(), role.to_owned(), levels.unwrap_or("unknown".to_owned())]
    };
    let table = show::table(["NODE", "ROLE", "SUPPORTED LEVELS"], nodes(features).map(row));
    let newest = newest_of_any_node(features);
    let outlook = match &features.obstacles_to(newest)[..] {
        _ if newest == features.level => "No node is known to support a later one.".to_owned(),
        [] => format!("Every node supports level {newest}: `hawser features upgrade` turns it on."),
        obstacles => format!("Level {newest} is blocked:\n  {}", obstacles.join("\n  ")),
    };
    format!("The cluster is at feature level {}. {outlook}\n\n{table}", features.level)
}
