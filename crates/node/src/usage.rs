//! Counts traffic by topic, user, client and address, for `hawser top`, the console and the metrics.
//!
//! # Invariant
//!
//! Memory is bounded, whatever names clients choose. Past the bound a byte loses its names, but
//! is still counted.

mod ledger;
mod ranking;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::TopicRef;
use hawser_protocol::peer::status_query::{Load, Usage, UsageRow};
use parking_lot::Mutex;

pub use self::ledger::Tab;
use self::ledger::{Ledger, Party};
pub use self::ranking::merge;

/// How many topics have series of their own in one broker's metrics.
const MOST_TOPICS: usize = 2000;

#[derive(Default)]
pub struct Accounts {
    pub ledger: Ledger,
    /// The period that ended last.
    period: Mutex<Arc<Vec<Line>>>,
    /// Since the start. The empty name has the topics that did not fit.
    totals: Mutex<BTreeMap<String, Load>>,
}

struct Line {
    party: Party,
    topic: Option<String>,
    load: Load,
}

impl Accounts {
    pub fn end_period(&self, cluster: &Cluster) {
        self.end_period_by(|topic| {
            let topic = match topic {
                TopicRef::Name(name) => cluster.topic_named(name),
                TopicRef::Id(id) => cluster.topic_with_uuid(*id),
            };
            Some(topic?.name.clone())
        });
        self.totals.lock().retain(|name, _| name.is_empty() || cluster.topic_named(name).is_some());
    }

    fn end_period_by(&self, name_of: impl Fn(&TopicRef) -> Option<String>) {
        let lines = self.ledger.take().map(|(party, topic, load)| Line {
            party,
            topic: topic.as_ref().and_then(&name_of),
            load,
        });
        let (lines, mut totals) = (Vec::from_iter(lines), self.totals.lock());
        for Line { topic, load, .. } in &lines {
            let Some(topic) = topic else { continue };
            let fits = totals.len() < MOST_TOPICS || totals.contains_key(topic);
            *totals.entry(if fits { topic.clone() } else { String::new() }).or_default() += *load;
        }
        *self.period.lock() = Arc::new(lines);
    }

    /// The last period's traffic: all of it, or that of one topic.
    pub fn usage(&self, topic: Option<&str>) -> Usage {
        let period = Arc::clone(&self.period.lock());
        let lines = period.iter().filter(|it| topic.is_none() || it.topic.as_deref() == topic);
        let user = |line: &Line| line.party.user.as_deref().map(str::to_owned);
        let row = |line: &Line, name, user| UsageRow { name, user, load: line.load };
        let with_topic = lines.clone().filter(|it| it.topic.is_some());
        let address = |line: &Line| line.party.address.map(|it| it.to_string());
        Usage {
            topics: ranking::rank(with_topic.map(|it| row(it, it.topic.clone(), None))),
            users: ranking::rank(lines.clone().map(|it| row(it, user(it), None))),
            addresses: ranking::rank(lines.clone().map(|it| row(it, address(it), None))),
            clients: ranking::rank(lines.map(|it| row(it, it.party.client_id.clone(), user(it)))),
        }
    }

    pub fn topic_totals(&self) -> BTreeMap<String, Load> {
        self.totals.lock().clone()
    }
}
