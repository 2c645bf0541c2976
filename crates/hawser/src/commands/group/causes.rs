//! Why a group may lag: its rebalances, and the open transactions ahead of it.

use std::collections::BTreeMap;

use anyhow::Result;
use hawser_model::ProducerId;
use hawser_model::text::escape_line;
use hawser_protocol::peer::status_query::{Deliveries, GroupDetails, Rebalance, TopicLag};
use serde::Serialize;

use crate::commands::transaction;
use crate::remote::Target;
use crate::show;

/// Most transactions are open for less, and hold nobody up for long.
const NOTABLE_MS: u64 = 1000;

#[derive(Default, Serialize)]
pub struct Causes {
    /// By their reason, since the coordinator loaded the group.
    rebalances: BTreeMap<String, u64>,
    last_rebalance: Option<Rebalance>,
    /// The oldest first.
    open_transactions: Vec<Holder>,
    /// Why a share group's dead letters cannot be written.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    dead_letter_obstacles: Vec<String>,
    /// Why none of this is known, nor the lag in time.
    #[serde(skip_serializing_if = "Option::is_none")]
    causes_unknown: Option<String>,
}

#[derive(Serialize)]
struct Holder {
    producer_id: ProducerId,
    /// Unknown if the user may not describe it, or its coordinator does not know it.
    transactional_id: Option<String>,
    open_ms: u64,
    timeout_ms: Option<u64>,
    /// Each as `TOPIC-PARTITION@OFFSET`.
    begins_at: Vec<String>,
}

impl Causes {
    pub fn of(target: &Target, details: Result<GroupDetails>) -> Self {
        let GroupDetails { lag, partitions, .. } = match details {
            Ok(details) => details,
            Err(why) => {
                return Self { causes_unknown: Some(format!("{why:#}")), ..Self::default() };
            }
        };
        let mut holders = BTreeMap::new();
        for row in &partitions {
            let Some(open) = row.open_transaction.filter(|it| it.open_ms >= Some(NOTABLE_MS))
            else {
                continue;
            };
            let (producer_id, (transactional_id, open_ms, timeout_ms, begins_at)) =
                (open.producer_id, Default::default());
            let new = Holder { producer_id, transactional_id, open_ms, timeout_ms, begins_at };
            let holder = holders.entry(producer_id).or_insert(new);
            holder.open_ms = holder.open_ms.max(open.open_ms.unwrap_or(0));
            holder.begins_at.push(format!("{}-{}@{}", row.topic, row.partition, open.first_offset));
        }
        let named = (!holders.is_empty()).then(|| transaction::open::ask(target).ok()).flatten();
        for known in named.unwrap_or_default().unfinished.oldest {
            if let Some(holder) = holders.get_mut(&known.producer_id) {
                holder.transactional_id = Some(known.transactional_id);
                holder.timeout_ms = Some(known.timeout_ms);
            }
        }
        let mut open_transactions = Vec::from_iter(holders.into_values());
        open_transactions.sort_by_key(|it| std::cmp::Reverse(it.open_ms));
        let obstacles =
            lag.topics.into_iter().filter_map(|TopicLag { topic, deliveries, .. }| {
                let Deliveries { waiting_letters, obstacle, .. } = deliveries?;
                Some(format!("Of {topic}, {waiting_letters} {}", obstacle?))
            });
        let dead_letter_obstacles = obstacles.collect();
        let (rebalances, last_rebalance) = (lag.rebalances, lag.last_rebalance);
        Self {
            rebalances,
            last_rebalance,
            open_transactions,
            dead_letter_obstacles,
            causes_unknown: None,
        }
    }

    /// Each line ends in a line break.
    pub fn describe(&self) -> String {
        const MOST_NAMED: usize = 5;
        let mut lines = Vec::from_iter(self.causes_unknown.iter().map(|why| {
            format!("Rebalances, open transactions and the lag in time are unknown: {why}")
        }));
        if let Some(Rebalance { at, words, .. }) = &self.last_rebalance {
            let counts = self.rebalances.iter().map(|(reason, count)| format!("{count} {reason}"));
            lines.push(format!("Last rebalance at {}: {words}", show::date(*at)));
            lines.push(format!("Rebalances under this coordinator: {}", show::list(counts)));
        }
        lines.extend(self.open_transactions.iter().take(MOST_NAMED).map(|it| {
            let name = it.transactional_id.as_ref().map(|id| format!("'{id}' ")).unwrap_or_default();
            let timeout = it.timeout_ms.map(|ms| format!(", of at most {}", show::milliseconds(ms)));
            format!(
                "read_committed consumers stop at {}: transaction {name}of producer {} has been open for {}{}",
                show::list(it.begins_at.iter().take(MOST_NAMED)),
                it.producer_id,
                show::milliseconds(it.open_ms),
                timeout.unwrap_or_default(),
            )
        }));
        lines.extend(self.dead_letter_obstacles.iter().cloned());
        lines.iter().map(|line| escape_line(line) + "\n").collect()
    }
}
