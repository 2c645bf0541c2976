//! `hawser config`: lists and changes the settings of a running cluster.

use anyhow::{Context, Result, anyhow, bail};
use hawser_model::dynamic::DynamicSetting;
use hawser_protocol::peer::admin::{Edit, Reply, Request, SettingsChange};
use serde::Serialize;

use super::pair::parse_pair;
use crate::remote::{self, Target};
use crate::show;

/// Kafka's config source `DYNAMIC_DEFAULT_BROKER_CONFIG`.
const SET_ON_CLUSTER: i8 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List every setting that can be changed at run time
    List,
    /// Set values for the whole cluster, in place of those in the nodes' files
    #[command(after_help = "Example: hawser config set topic.retention.ms=86400000 --plan")]
    Set {
        /// Hawser's key, or Kafka's name for it
        #[arg(required = true, value_name = "KEY=VALUE", value_parser = parse_pair)]
        values: Vec<(String, String)>,
        #[command(flatten)]
        options: Options,
    },
    /// Go back to the nodes' files, or to the topic defaults with which the cluster was founded
    Unset {
        #[arg(required = true, value_name = "KEY")]
        keys: Vec<String>,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
struct Options {
    /// Only check the change, and say what it would do to topics
    #[arg(long)]
    plan: bool,
    /// Ask at this HTTP address of a broker, if a limit keeps you off the Kafka port
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
}

#[derive(Serialize)]
struct Listed {
    key: &'static str,
    value: String,
    /// Whether it was set at run time.
    is_set: bool,
    kafka_name: Option<&'static str>,
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    match command {
        Command::List => list(&target),
        Command::Set { values, options } => {
            let edits = values.into_iter().map(|(key, value)| (key, Edit::Set(value)));
            alter(&target, edits.collect(), &options)
        }
        Command::Unset { keys, options } => {
            alter(&target, keys.into_iter().map(|key| (key, Edit::Delete)).collect(), &options)
        }
    }
}

fn alter(target: &Target, edits: Vec<(String, Edit)>, options: &Options) -> Result<()> {
    let validate_only = options.plan;
    let change = SettingsChange { edits, ..Default::default() };
    let request = Request::AlterSettings { changes: vec![change], validate_only };
    let Reply::Plans(mut plans) = target.ask_via(options.http.as_deref(), &request)? else {
        bail!("the controller gave an unexpected answer");
    };
    let plan = plans.pop().context("the controller gave no plan")?;
    target.print(&plan.map_err(|why| anyhow!(why.message))?, |plan| {
        let last = if validate_only { "Nothing was changed." } else { "Done." };
        plan.remarks.iter().map(|it| format!("{it}.\n")).collect::<String>() + last
    });
    Ok(())
}

fn list(target: &Target) -> Result<()> {
    let described = target.broker_settings()?;
    remote::explain(described.error_code, &described.error_message)?;
    let listed = Vec::from_iter(described.configs.iter().filter_map(|it| {
        let setting @ DynamicSetting { key, name, .. } =
            DynamicSetting::named(false, &it.name).ok()?;
        Some(Listed {
            key,
            value: setting.show(key, it.value.as_ref()?),
            is_set: it.config_source == SET_ON_CLUSTER,
            kafka_name: (name != key).then_some(name),
        })
    }));
    target.print(&listed, |listed| {
        let rows = listed.iter().map(|it| {
            let source = if it.is_set { "cluster" } else { "file or default" };
            [it.key, &it.value, source, it.kafka_name.unwrap_or_default()].map(str::to_owned)
        });
        show::table(["KEY", "VALUE", "FROM", "IN KAFKA"], rows)
    });
    Ok(())
}
