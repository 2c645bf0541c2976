//! `hawser topic`: creates, lists, describes, changes and deletes topics.

mod settings;

use anyhow::{Result, anyhow, bail};
use hawser_model::TopicId;
use hawser_protocol::kafka::messages::BrokerId;
use hawser_protocol::peer::admin::{Layout, NewPartitions, NewTopic, Reply, Request};
use serde::Serialize;

use super::operate::{self, Pace};
use super::pair::parse_pair;
use crate::remote::{self, Brokers, Position, Target};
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
        /// The number of partitions [default: controller.default_partitions]
        #[arg(long, short)]
        partitions: Option<u32>,
        /// The number of replicas of each partition
        /// [default: controller.default_replication_factor]
        #[arg(long, short, value_name = "REPLICAS")]
        replication_factor: Option<u16>,
        /// A topic config, under Kafka's name, such as retention.ms=86400000
        #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_pair)]
        settings: Vec<(String, String)>,
    },
    /// List the topics
    List,
    /// Show each partition's leader, replicas, ISR and offsets
    Describe { name: String },
    /// Show a topic's settings, or change them
    Settings(settings::Arguments),
    /// Add partitions. Most keys will then belong to another partition than before
    Grow {
        name: String,
        /// The new total number of partitions
        #[arg(long, short)]
        partitions: u32,
    },
    /// Change the number of replicas of each partition, and follow the moves
    Replicate {
        name: String,
        #[arg(long, short, value_name = "REPLICAS")]
        replication_factor: u16,
        #[command(flatten)]
        pace: Pace,
    },
    /// Delete a topic and all its records
    Delete { name: String },
}

#[derive(Serialize)]
struct Listed<'a> {
    name: &'a str,
    id: Option<TopicId>,
    partitions: usize,
    replication_factor: usize,
}

#[derive(Serialize)]
struct Described {
    partition: i32,
    leader: Option<i32>,
    leader_epoch: i32,
    replicas: Vec<i32>,
    isr: Vec<i32>,
    /// The log start offset. Unknown while the partition has no leader.
    start: Option<i64>,
    /// The high watermark. Unknown while the partition has no leader.
    end: Option<i64>,
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    match command {
        Command::Create { name, partitions, replication_factor: replicas, settings } => {
            let settings = settings.into_iter().collect();
            create(
                &target,
                NewTopic { name, layout: Layout::Counts { partitions, replicas }, settings },
            )
        }
        Command::List => list(&target),
        Command::Describe { name } => describe(&target, &name),
        Command::Settings(arguments) => settings::run(&target, arguments),
        Command::Grow { name, partitions } => grow(&target, &name, partitions),
        Command::Replicate { name, replication_factor, pace } => {
            operate::replicate(target, &name, replication_factor, pace)
        }
        Command::Delete { name } => delete(&target, &name),
    }
}

fn create(target: &Target, topic: NewTopic) -> Result<()> {
    let name = &topic.name.clone();
    let reply = target.ask(&Request::CreateTopics { topics: vec![topic], validate_only: false })?;
    let Reply::Created(results) = &reply else { bail!("unexpected answer: {reply:?}") };
    let created = results[0].as_ref().map_err(|it| anyhow!("{}", it.message))?;
    let (partitions, replication_factor) = (created.partitions as usize, created.replicas.into());
    target.print(&Listed { name, id: created.id, partitions, replication_factor }, |_| {
        format!(
            "Created {name}: {}, replication factor {replication_factor}.",
            show::count(partitions, "partition")
        )
    });
    Ok(())
}

fn list(target: &Target) -> Result<()> {
    let mut metadata = target.metadata(&[])?;
    metadata.topics.sort_by(|a, b| a.name.cmp(&b.name));
    let topics = metadata.topics.iter().map(|topic| Listed {
        name: remote::name_of(topic),
        id: Some(remote::id_of(topic)),
        partitions: topic.partitions.len(),
        replication_factor: topic
            .partitions
            .iter()
            .map(|it| it.replica_nodes.len())
            .min()
            .unwrap_or(0),
    });
    target.print(&topics.collect::<Vec<_>>(), |topics| {
        let row = |it: &Listed| {
            [
                it.name.to_owned(),
                it.partitions.to_string(),
                it.replication_factor.to_string(),
                show::list(it.id),
            ]
        };
        show::table(["TOPIC", "PARTITIONS", "REPLICATION FACTOR", "ID"], topics.iter().map(row))
    });
    Ok(())
}

fn describe(target: &Target, name: &str) -> Result<()> {
    let numbers = |ids: Vec<BrokerId>| ids.into_iter().map(|id| id.0).collect();
    let mut brokers = Brokers::of(target)?;
    let starts = brokers.locate_available(name, Position::Start)?;
    let ends = brokers.locate_available(name, Position::END)?;
    let partitions = target.topic(name)?.partitions.into_iter().map(|it| Described {
        partition: it.partition_index,
        leader: Some(it.leader_id.0).filter(|&id| id >= 0),
        leader_epoch: it.leader_epoch,
        replicas: numbers(it.replica_nodes),
        isr: numbers(it.isr_nodes),
        start: starts.get(&it.partition_index).copied(),
        end: ends.get(&it.partition_index).copied(),
    });
    target.print(&partitions.collect::<Vec<_>>(), |partitions| {
        let rows = partitions.iter().map(|it| {
            let (index, epoch) = (it.partition.to_string(), it.leader_epoch.to_string());
            let [replicas, isr] = [&it.replicas, &it.isr].map(show::list);
            let [start, end] = [it.start, it.end].map(show::list);
            [index, show::list(it.leader), epoch, replicas, isr, start, end]
        });
        show::table(
            ["PARTITION", "LEADER", "LEADER EPOCH", "REPLICAS", "ISR", "START", "END"],
            rows,
        )
    });
    Ok(())
}

fn delete(target: &Target, name: &str) -> Result<()> {
    change(target, &Request::DeleteTopics(vec![remote::id_of(&target.topic(name)?)]))?;
    target.print(&serde_json::json!({ "deleted": name }), |_| format!("Deleted {name}."));
    Ok(())
}

fn grow(target: &Target, name: &str, total: u32) -> Result<()> {
    let growth =
        NewPartitions { topic: remote::id_of(&target.topic(name)?), total, assigned: None };
    change(target, &Request::CreatePartitions { topics: vec![growth], validate_only: false })?;
    target.print(&serde_json::json!({ "name": name, "partitions": total }), |_| {
        format!("{name} has {total} partitions now.")
    });
    Ok(())
}

/// Sends a request about one topic to the controller.
pub fn change(target: &Target, request: &Request) -> Result<()> {
    match target.ask(request)? {
        Reply::Each(mut results) if results.len() == 1 => {
            results.remove(0).map_err(|rejection| anyhow!(rejection.message))
        }
        reply => bail!("unexpected answer: {reply:?}"),
    }
}
