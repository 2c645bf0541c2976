//! `hawser group`: lists, describes, rewinds and deletes consumer groups and share groups.

mod causes;
mod lag;

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use hawser_model::metadata::Topic;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::ListGroupsRequest;
use serde::Serialize;
use serde_json::json;

use self::lag::{Report, Total};
use crate::remote::{self, Brokers, Group, Isolation, Position, Target};
use crate::show;

const LIST_GROUPS_VERSION: i16 = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the groups, each with its state and total lag
    List,
    /// Show each partition's committed offset, lag and consumer, the last rebalance, and any open
    /// transaction that holds readers up
    Describe { group: String },
    /// Reset the committed offsets of a group that has no members, or a share group's start
    Reset(Reset),
    /// Delete a group that has no members, and its committed offsets
    Delete { group: String },
}

#[derive(clap::Args)]
struct Reset {
    group: String,
    #[arg(long, value_name = "POSITION", allow_negative_numbers = true, help = Position::HELP)]
    to: Position,
    /// Reset only these topics [default: all in which the group has offsets]
    #[arg(long = "topic", short, value_delimiter = ',', value_name = "TOPIC")]
    topics: Vec<String>,
    /// Reset only these partitions [default: all]
    #[arg(long = "partition", short, value_delimiter = ',', value_name = "PARTITION")]
    #[arg(requires = "topics")]
    partitions: Vec<u32>,
    /// Make it a share group, if it does not exist yet [default: if it has a share group's configs]
    #[arg(long)]
    share: bool,
    /// Show what would be done, and do nothing
    #[arg(long)]
    plan: bool,
}

#[derive(Serialize)]
struct Listed {
    group: String,
    state: String,
    members: usize,
    #[serde(flatten)]
    total: Total,
}

#[derive(Serialize)]
struct Moved {
    topic: String,
    partition: i32,
    from: Option<i64>,
    to: i64,
}

pub fn run(Arguments { target, command }: &Arguments) -> Result<()> {
    let brokers = &mut Brokers::of(target)?;
    match command {
        Command::List => {
            let (names, offline) = brokers.retry(list_names)?;
            target.print(&summarise(brokers, &names)?, |groups| {
                let rows = groups.iter().map(|it| {
                    [
                        it.group.clone(),
                        it.state.clone(),
                        it.members.to_string(),
                        it.total.to_string(),
                    ]
                });
                show::table(["GROUP", "STATE", "MEMBERS", "LAG"], rows)
            });
            ensure!(
                offline == 0,
                "groups may be missing from this list: {} has {} offline; see `hawser status`",
                Topic::GROUPS,
                show::count(offline, "partition")
            );
        }
        Command::Describe { group } => {
            let mut report = Report::of(brokers, &Group(group))?.with_context(|| unknown(group))?;
            report.explain(target, brokers);
            target.print(&report, Report::describe);
        }
        Command::Reset(arguments) => {
            target
                .print(&reset(brokers, arguments)?, |moved| describe_reset(moved, arguments.plan));
        }
        Command::Delete { group } => {
            Group(group).membership(brokers)?.with_context(|| unknown(group))?;
            Group(group).ensure_empty(brokers)?;
            Group(group).delete(brokers)?;
            target.print(&json!({ "deleted": group }), |_| format!("Deleted {group}."));
        }
    }
    Ok(())
}

fn unknown(group: &str) -> String {
    format!("there is no group '{group}'; `hawser group list` shows them")
}

/// The groups that the running brokers coordinate, and how many partitions have no coordinator.
fn list_names(brokers: &mut Brokers) -> Result<(BTreeSet<String>, usize)> {
    let (coordinators, mut names) = (brokers.group_coordinators()?, BTreeSet::new());
    let running = coordinators.iter().copied().filter(|id| id.0 >= 0);
    for id in BTreeSet::from_iter(running.clone().chain(brokers.ids())) {
        let answer = brokers.call(id, &ListGroupsRequest::default(), LIST_GROUPS_VERSION)?;
        remote::check(answer.error_code)?;
        names.extend(answer.groups.iter().map(|group| group.group_id.to_string()));
    }
    ensure!(brokers.group_coordinators()? == coordinators, "a coordinator has moved");
    Ok((names, coordinators.len() - running.count()))
}

fn summarise(brokers: &mut Brokers, names: &BTreeSet<String>) -> Result<Vec<Listed>> {
    let reports = names.iter().filter_map(|name| Report::of(brokers, &Group(name)).transpose());
    let listed = |Report { group, state, members, total, .. }| Listed {
        group,
        state,
        members: members.len(),
        total,
    };
    // With Describe on the cluster, a listing names other teams' groups too.
    let is_denied =
        |why: &anyhow::Error| why.downcast_ref() == Some(&ErrorCode::GroupAuthorizationFailed);
    reports.filter(|it| !it.as_ref().is_err_and(is_denied)).map(|it| it.map(listed)).collect()
}

fn reset(brokers: &mut Brokers, arguments: &Reset) -> Result<Vec<Moved>> {
    let group = Group(&arguments.group);
    if !arguments.plan {
        group.ensure_empty(brokers)?;
    }
    let kind = group.membership(brokers)?.map(|it| it.is_share);
    ensure!(kind != Some(false) || !arguments.share, "'{}' is a consumer group", arguments.group);
    let is_share = match kind {
        Some(is_share) => is_share,
        None => arguments.share || group.has_share_configs(brokers)?,
    };
    let before =
        if is_share { group.share_offsets(brokers)?.starts } else { group.offsets(brokers)? };
    let topics = if arguments.topics.is_empty() {
        before.keys().collect()
    } else {
        Vec::from_iter(&arguments.topics)
    };
    ensure!(!topics.is_empty(), "group '{}' has no offsets yet; name a --topic", arguments.group);

    // Every topic is looked up before any is changed, so that a misspelt one changes nothing.
    let mut after = Vec::new();
    for topic in topics {
        let partitions = brokers.choose(topic, &arguments.partitions)?;
        let locate =
            |it: &mut Brokers| it.locate(topic, &partitions, arguments.to, Isolation::Everything);
        after.push((topic, brokers.retry(locate)?));
    }
    let mut moved = Vec::new();
    for (topic, offsets) in after {
        match (arguments.plan, is_share) {
            (true, _) => {}
            (false, true) => group.set_starts(brokers, topic, &offsets)?,
            (false, false) => group.commit(brokers, topic, &offsets)?,
        }
        moved.extend(offsets.into_iter().map(|(partition, to)| {
            let from = before.get(topic).and_then(|offsets| offsets.get(&partition)).copied();
            Moved { topic: topic.clone(), partition, from, to }
        }));
    }
    if kind.is_none() && !is_share && !arguments.plan {
        eprintln!(
            "'{}' is now a consumer group. For share consumers, delete it and reset it with --share.",
            arguments.group
        );
    }
    Ok(moved)
}

fn describe_reset(moved: &[Moved], only_planned: bool) -> String {
    let rows = moved.iter().map(|it| {
        [it.topic.clone(), it.partition.to_string(), show::list(it.from), it.to.to_string()]
    });
    let verb = if only_planned { "Would move" } else { "Moved" };
    let table = show::table(["TOPIC", "PARTITION", "FROM", "TO"], rows);
    format!("{table}{verb} {}.", show::count(moved.len(), "offset"))
}
