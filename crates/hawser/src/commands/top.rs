//! `hawser top`: which topics, users and clients cause the load, and which brokers and partitions bear it.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::Result;
use hawser_node::api::{self, UsageReport};
use hawser_protocol::peer::admin::BrokerLoad;
use hawser_protocol::peer::status_query::{Busiest, Load, PartitionLoad, Usage, UsageRow};

use crate::remote::Target;
use crate::show;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "Example: hawser top --topic scans --sort in")]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Count only the writes to this topic, and what is read from it
    #[arg(long)]
    topic: Option<String>,
    /// What counts as busiest
    #[arg(long, value_enum, default_value = "bytes")]
    sort: Order,
    /// How many rows each list has at most
    #[arg(long, short = 'n', default_value_t = 10)]
    count: usize,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    Bytes,
    In,
    Out,
    Requests,
}

pub fn run(Arguments { target, topic, sort, count }: &Arguments) -> Result<()> {
    let path = match topic {
        Some(name) => target.topic(name).map(|_| api::TOPIC_USAGE.replace("{topic}", name))?,
        None => api::USAGE.to_owned(),
    };
    let mut report: UsageReport = target.get(&target.any_http_port()?, &path, TIMEOUT)?;
    let Usage { topics, users, clients, addresses } = &mut report.usage;
    for rows in [topics, users, clients, addresses] {
        rows.sort_by_key(|row| Reverse(sort.weigh(row.load)));
        rows.truncate(*count);
    }
    if let Some(Busiest { brokers, partitions }) = &mut report.busiest {
        let rank = |bytes_in, bytes_out, requests| {
            Reverse(sort.weigh(Load { bytes_in, bytes_out, requests }))
        };
        brokers.sort_by_key(|it| rank(it.bytes_in, it.bytes_out, it.batches));
        partitions.sort_by_key(|it| rank(it.bytes_in, it.bytes_out, it.batches));
        brokers.truncate(*count);
        partitions.truncate(*count);
    }
    let asked = if topic.is_some() { "WRITES/S" } else { "REQUESTS/S" };
    target.print(&report, |report| describe(report, asked));
    Ok(())
}

impl Order {
    fn weigh(self, Load { bytes_in, bytes_out, requests }: Load) -> u64 {
        match self {
            Self::Bytes => bytes_in + bytes_out,
            Self::In => bytes_in,
            Self::Out => bytes_out,
            Self::Requests => requests,
        }
    }
}

fn describe(UsageReport { usage, seconds, silent, busiest }: &UsageReport, asked: &str) -> String {
    let name = |name: &Option<String>| name.clone().unwrap_or_else(|| "(others)".to_owned());
    let cells = |UsageRow { name: own, load, .. }: &UsageRow| {
        let [sent, served] = [load.bytes_in, load.bytes_out].map(|it| show::rate(it / seconds));
        [name(own), sent, served, format!("{:.1}", load.requests as f64 / *seconds as f64)]
    };
    let clients = usage.clients.iter().map(|row| {
        let [client, sent, served, requests] = cells(row);
        [client, name(&row.user), sent, served, requests]
    });
    let mut parts = Vec::from_iter(busiest.iter().flat_map(describe_busiest));
    parts.extend([
        format!("The rates of the last {seconds} seconds that each broker has counted:\n"),
        show::table(["CLIENT ID", "USER", "IN", "OUT", asked], clients),
        show::table(["USER", "IN", "OUT", asked], usage.users.iter().map(cells)),
        show::table(["ADDRESS", "IN", "OUT", asked], usage.addresses.iter().map(cells)),
        show::table(["TOPIC", "IN", "OUT", "WRITES/S"], usage.topics.iter().map(cells)),
    ]);
    if !silent.is_empty() {
        parts.push(format!("Brokers that did not answer are left out: {}", show::list(silent)));
    }
    parts.join("\n")
}

fn describe_busiest(Busiest { brokers, partitions }: &Busiest) -> [String; 3] {
    let broker = |it: &BrokerLoad| {
        let [taken, served, written, disk] =
            [it.bytes_in, it.bytes_out, it.written, it.busiest_disk].map(show::rate);
        [it.broker.to_string(), taken, served, it.batches.to_string(), written, disk]
    };
    let partition = |it: &PartitionLoad| {
        let (name, [taken, served]) =
            (format!("{}-{}", it.topic, it.partition), [it.bytes_in, it.bytes_out].map(show::rate));
        let note = if it.is_too_hot { "more than a broker's share" } else { "" };
        [name, show::list(it.leader), taken, served, it.batches.to_string(), note.to_owned()]
    };
    [
        "The rates of about the last minute:\n".to_owned(),
        show::table(
            ["BROKER", "IN", "OUT", "BATCHES/S", "ALL REPLICAS", "BUSIEST DISK"],
            brokers.iter().map(broker),
        ),
        show::table(
            ["PARTITION", "LEADER", "IN", "OUT", "BATCHES/S", ""],
            partitions.iter().map(partition),
        ),
    ]
}
