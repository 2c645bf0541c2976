//! `hawser mirror`: copies another cluster's topics at the same offsets, and hands them over.

mod bans;
mod create;
mod doubts;
mod missing;
mod promote;
pub mod restore;
mod reverse;
mod status;
pub mod verify;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use hawser_protocol::peer::admin::{MirrorChange, Reply, Request};
use serde_json::json;

use crate::remote::Target;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Begin to copy topics, and their groups' offsets, from Kafka or from another Hawser
    Create(Box<create::Arguments>),
    /// List the mirrors
    List,
    /// Compare the copy with its source. Exits with 0 if it has caught up
    Status {
        name: String,
        /// Wait up to this long for it to catch up
        #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
        wait: Duration,
    },
    /// Stop copying for now
    Pause { name: String },
    /// Go on copying, and let the partitions that have stopped try again
    Resume { name: String },
    /// End the copying for good, and make the topics writable
    Promote {
        name: String,
        /// Give up if the copy has not caught up after this long
        #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
        wait: Duration,
        /// Promote the copy as it is, as when the source is gone. Its open transactions are aborted, and its newest are in doubt
        #[arg(long, conflicts_with = "wait")]
        force: bool,
        /// Go on although this share or Streams group cannot work here. It may be given several times
        #[arg(long, value_name = "GROUP", conflicts_with = "force")]
        leave_group: Vec<String>,
        #[command(flatten)]
        bans: bans::Choice,
    },
    /// After a failover, replace this site's topics with copies of those that took their place
    Reverse(Box<reverse::Arguments>),
    /// Forget a mirror and its secrets, and stop watching its source. Its topics stay, read-only unless they were promoted
    Delete { name: String },
}

pub fn run(Arguments { target, command }: Arguments) -> Result<ExitCode> {
    let (name, asked, done) = match command {
        Command::Status { name, wait } => return status::run(&target, &name, wait),
        Command::Create(it) => return create::run(&target, *it).map(|()| ExitCode::SUCCESS),
        Command::Reverse(it) => return reverse::run(&target, *it).map(|()| ExitCode::SUCCESS),
        Command::List => return status::list(&target).map(|()| ExitCode::SUCCESS),
        Command::Promote { name, force: true, bans, .. } => {
            return promote::by_force(&target, &name, &bans);
        }
        Command::Promote { name, wait, bans, leave_group, .. } => {
            return promote::when_caught_up(&target, &name, wait, &bans, &leave_group);
        }
        Command::Pause { name } => (name, MirrorChange::Pause, "paused"),
        Command::Resume { name } => (name, MirrorChange::Resume, "resumed"),
        Command::Delete { name } => {
            doubts::record_cuts(&target, &name);
            (name, MirrorChange::Delete, "deleted")
        }
    };
    change(&target, &name, asked)?;
    // Each broker has heard of the change by the time that it reports.
    let left = status::reports(&target, &name).ok().and_then(|it| it.into_iter().next());
    let left = left.filter(|it| it.about.is_none()).map(|it| it.topics.len());
    target.print(&json!({ "mirror": name, "done": done }), |_| match left {
        Some(count) => format!(
            "The mirror '{name}' is {done}. It leaves {}, which `hawser mirror promote {name} --force` \
             makes writable, and which a new mirror of that name would go on copying.",
            crate::show::count(count, "read-only topic")
        ),
        None => format!("The mirror '{name}' is {done}."),
    });
    Ok(ExitCode::SUCCESS)
}

fn change(target: &Target, name: &str, change: MirrorChange) -> Result<()> {
    match target.ask(&Request::Mirror(name.to_owned(), change))? {
        Reply::Each(outcomes) => {
            outcomes.into_iter().try_for_each(|it| it.map_err(|why| anyhow!(why.message)))
        }
        other => bail!("the controller gave an unexpected answer: {other:?}"),
    }
}

/// Such as `a, b, c and 7 more`.
fn some_of(names: &[String]) -> String {
    const SHOWN: usize = 10;
    match names.len().saturating_sub(SHOWN) {
        0 => names.join(", "),
        more => format!("{} and {more} more", names[..SHOWN].join(", ")),
    }
}
