//! `hawser topic settings`: shows a topic's settings, after any changes that were asked for.

use anyhow::Result;
use hawser_protocol::peer::admin::{ConfigChange, Edit, Request};
use serde::Serialize;

use crate::commands::pair::parse_pair;
use crate::remote::{self, Resource, Target};
use crate::show;

/// Kafka's config source `DYNAMIC_TOPIC_CONFIG`: the value was set on the topic itself.
const SET_ON_TOPIC: i8 = 1;

#[derive(clap::Args)]
pub struct Arguments {
    name: String,
    /// Set a topic config, under Kafka's name, such as retention.ms=86400000
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_pair)]
    set: Vec<(String, String)>,
    /// Reset a topic config to the cluster's default
    #[arg(long, value_name = "KEY")]
    unset: Vec<String>,
    /// Also list the configs that have no effect in Hawser, and why
    #[arg(long)]
    all: bool,
}

#[derive(Serialize)]
struct Setting {
    key: String,
    value: String,
    is_default: bool,
    /// Why the setting has no effect in Hawser, if it has none.
    remark: Option<String>,
}

pub fn run(target: &Target, Arguments { name, set, unset, all }: Arguments) -> Result<()> {
    let topic = remote::id_of(&target.topic(&name)?);
    let edits = set.into_iter().map(|(key, value)| (key, Edit::Set(value)));
    let edits: Vec<_> = edits.chain(unset.into_iter().map(|key| (key, Edit::Delete))).collect();
    if !edits.is_empty() {
        let topics = vec![ConfigChange { topic, replace_all: false, edits }];
        super::change(target, &Request::AlterTopics { topics, validate_only: false })?;
    }
    let mut settings = settings_of(target, &name)?;
    settings.retain(|it| all || !it.is_default || it.remark.is_none());
    target.print(&settings, |settings| {
        let rows = settings.iter().map(|it| {
            let source = if it.is_default { "default" } else { "topic" }.to_owned();
            [it.key.clone(), it.value.clone(), source, it.remark.clone().unwrap_or_default()]
        });
        show::table(["KEY", "VALUE", "FROM", ""], rows)
    });
    Ok(())
}

fn settings_of(target: &Target, name: &str) -> Result<Vec<Setting>> {
    let described = target.with_any_broker(|it| it.settings(Resource::Topic, name, None))?;
    remote::explain(described.error_code, &described.error_message)?;
    let settings = described.configs.into_iter().map(|it| Setting {
        key: it.name.to_string(),
        value: it.value.unwrap_or_default().to_string(),
        is_default: it.config_source != SET_ON_TOPIC,
        remark: it.documentation.map(|remark| remark.to_string()),
    });
    Ok(settings.collect())
}
