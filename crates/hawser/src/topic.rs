//! `hawser topic`: creates, lists, describes and deletes topics.

use anyhow::{Context, Result, bail};
use hawser_protocol::kafka::messages::BrokerId;
use hawser_protocol::peer::admin::{Layout, NewTopic, Reply, Request};
use serde::Serialize;

use crate::remote::{self, Target};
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
    /// Create a topic
    Create {
        name: String,
        #[arg(long)]
        partitions: Option<u32>,
        #[arg(long)]
        copies: Option<u16>,
        /// A topic setting, under Kafka's name
        #[arg(long = "set", value_name = "KEY=VALUE")]
        settings: Vec<String>,
    },
    /// List the topics
    List,
    /// Show who holds and leads each partition
    Describe { name: String },
    /// Delete a topic and all its records
    Delete { name: String },
}

#[derive(Serialize)]
struct Listed<'a> {
    name: &'a str,
    partitions: usize,
    copies: usize,
}

#[derive(Serialize)]
struct Described {
    partition: i32,
    leader: Option<i32>,
    epoch: i32,
    brokers: Vec<i32>,
    in_sync: Vec<i32>,
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    match command {
        Command::Create { name, partitions, copies, settings } => {
            let settings = settings.iter().map(|setting| {
                let (key, value) = setting.split_once('=').context("write --set as KEY=VALUE")?;
                Ok((key.to_owned(), value.to_owned()))
            });
            let settings = settings.collect::<Result<_>>()?;
            create(
                &target,
                NewTopic { name, layout: Layout::Counts { partitions, copies }, settings },
            )
        }
        Command::List => list(&target),
        Command::Describe { name } => describe(&target, &name),
        Command::Delete { name } => delete(&target, &name),
    }
}

fn create(target: &Target, topic: NewTopic) -> Result<()> {
    let name = &topic.name.clone();
    let reply = target.ask(&Request::CreateTopics { topics: vec![topic], validate_only: false })?;
    let Reply::Created(results) = &reply else { bail!("unexpected answer: {reply:?}") };
    let created = results[0].as_ref().map_err(|it| anyhow::anyhow!("{}", it.message))?;
    let (partitions, copies) = (created.partitions as usize, created.copies.into());
    target.print(&Listed { name, partitions, copies }, |_| {
        format!("Created {name}: {partitions} partition(s), {copies} copies of each.")
    });
    Ok(())
}

fn list(target: &Target) -> Result<()> {
    let metadata = target.metadata(&[])?;
    let topics = metadata.topics.iter().map(|topic| Listed {
        name: remote::name_of(topic),
        partitions: topic.partitions.len(),
        copies: topic.partitions.iter().map(|it| it.replica_nodes.len()).min().unwrap_or(0),
    });
    target.print(&topics.collect::<Vec<_>>(), |topics| {
        let row =
            |it: &Listed| [it.name.to_owned(), it.partitions.to_string(), it.copies.to_string()];
        show::table(["TOPIC", "PARTITIONS", "COPIES"], topics.iter().map(row))
    });
    Ok(())
}

fn describe(target: &Target, name: &str) -> Result<()> {
    let numbers = |ids: Vec<BrokerId>| ids.into_iter().map(|id| id.0).collect();
    let partitions = target.topic(name)?.partitions.into_iter().map(|it| Described {
        partition: it.partition_index,
        leader: Some(it.leader_id.0).filter(|&id| id >= 0),
        epoch: it.leader_epoch,
        brokers: numbers(it.replica_nodes),
        in_sync: numbers(it.isr_nodes),
    });
    target.print(&partitions.collect::<Vec<_>>(), |partitions| {
        let rows = partitions.iter().map(|it| {
            let (index, epoch) = (it.partition.to_string(), it.epoch.to_string());
            [index, show::list(it.leader), epoch, show::list(&it.brokers), show::list(&it.in_sync)]
        });
        show::table(["PARTITION", "LEADER", "EPOCH", "BROKERS", "IN SYNC"], rows)
    });
    Ok(())
}

fn delete(target: &Target, name: &str) -> Result<()> {
    let reply = target.ask(&Request::DeleteTopics(vec![remote::id_of(&target.topic(name)?)]))?;
    let Reply::Each(results) = &reply else { bail!("unexpected answer: {reply:?}") };
    if let Err(rejection) = &results[0] {
        bail!("{}", rejection.message);
    }
    target.print(&serde_json::json!({ "deleted": name }), |_| format!("Deleted {name}."));
    Ok(())
}
