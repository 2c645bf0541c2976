//! `hawser quota`: lists, sets and removes client quotas.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use hawser_model::metadata::{Entity, QuotaKind};
use hawser_protocol::kafka::messages::alter_client_quotas_request::{
    EntityData, EntryData, OpData,
};
use hawser_protocol::kafka::messages::{AlterClientQuotasRequest, DescribeClientQuotasRequest};
use serde::Serialize;

use super::pair::parse_pair;
use crate::remote::{self, Brokers, Target};
use crate::show;

const VERSION: i16 = 1;
/// Stands for Kafka's default entity.
const DEFAULT_ENTITY: &str = "*";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the quotas
    List,
    /// Set quotas for a user, a client id or both. Each rate is per second and per broker
    #[command(after_help = "Example: hawser quota set --for-user '*' producer_byte_rate=10000000")]
    Set {
        #[command(flatten)]
        entity: EntityName,
        /// producer_byte_rate, consumer_byte_rate or request_rate
        #[arg(required = true, value_name = "KEY=RATE", value_parser = parse_pair)]
        rates: Vec<(String, String)>,
    },
    /// Remove quotas
    Unset {
        #[command(flatten)]
        entity: EntityName,
        /// The quotas to remove [default: all]
        #[arg(value_name = "KEY")]
        keys: Vec<String>,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
struct EntityName {
    /// A user, or '*' for each user that has no quota of its own
    #[arg(long, value_name = "USER")]
    for_user: Option<String>,
    /// A client id, or '*' for each that has no quota of its own
    #[arg(long, value_name = "CLIENT_ID")]
    for_client: Option<String>,
}

#[derive(Serialize)]
struct Listed {
    user: Option<String>,
    client_id: Option<String>,
    #[serde(flatten)]
    rates: BTreeMap<String, u64>,
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    let brokers = Brokers::of(&target)?;
    match command {
        Command::List => {}
        Command::Set { entity, rates } => {
            let operations = rates.into_iter().map(|(key, rate)| {
                let rate = rate.parse().with_context(|| format!("{key} must be a number"))?;
                Ok(OpData::default().with_key(key.into()).with_value(rate))
            });
            alter(&brokers, entity, operations.collect::<Result<_>>()?)?;
        }
        Command::Unset { entity, mut keys } => {
            if keys.is_empty() {
                keys.extend(QuotaKind::ALL.map(|measure| measure.key().to_owned()));
            }
            let lift = |key: String| OpData::default().with_key(key.into()).with_remove(true);
            alter(&brokers, entity, keys.into_iter().map(lift).collect())?;
        }
    }
    target.print(&list(&brokers)?, |quotas| describe(quotas));
    Ok(())
}

fn alter(brokers: &Brokers, entity: EntityName, operations: Vec<OpData>) -> Result<()> {
    let parts = [(Entity::USER, entity.for_user), (Entity::CLIENT_ID, entity.for_client)];
    let parts = parts.into_iter().filter_map(|(kind, name)| {
        let name = Some(name?).filter(|name| name != DEFAULT_ENTITY).map(Into::into);
        Some(EntityData::default().with_entity_type(kind.into()).with_entity_name(name))
    });
    let entry = EntryData::default().with_entity(parts.collect()).with_ops(operations);
    let request = AlterClientQuotasRequest::default().with_entries(vec![entry]);
    let answer = brokers.call_any(&request, VERSION)?;
    answer.entries.iter().try_for_each(|it| remote::explain(it.error_code, &it.error_message))
}

fn list(brokers: &Brokers) -> Result<Vec<Listed>> {
    let answer = brokers.call_any(&DescribeClientQuotasRequest::default(), VERSION)?;
    remote::explain(answer.error_code, &answer.error_message)?;
    let listed = answer.entries.into_iter().flatten().map(|entry| {
        let [user, client_id] = [Entity::USER, Entity::CLIENT_ID].map(|kind| {
            let part = entry.entity.iter().find(|part| part.entity_type.as_str() == kind)?;
            Some(part.entity_name.as_deref().unwrap_or(DEFAULT_ENTITY).to_owned())
        });
        let rates = entry.values.iter().map(|it| (it.key.to_string(), it.value as u64));
        Listed { user, client_id, rates: rates.collect() }
    });
    Ok(listed.collect())
}

fn describe(quotas: &[Listed]) -> String {
    if quotas.is_empty() {
        return "There are no quotas.".to_owned();
    }
    let rows = quotas.iter().map(|it| {
        let rates = it.rates.iter().map(|(key, rate)| format!("{key}={rate}"));
        [show::list(&it.user), show::list(&it.client_id), show::list(rates)]
    });
    show::table(["USER", "CLIENT ID", "QUOTAS (PER SECOND AND BROKER)"], rows)
}
