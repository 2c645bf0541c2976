//! Adds up what every broker knows of who causes the load.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_protocol::peer::control::Traffic;
use hawser_protocol::peer::status_query::{Answer, Busiest, Load, Question};
use tokio::sync::Mutex;

use super::Console;
use crate::api::UsageReport;
use crate::usage;

const FRESHNESS: Duration = Duration::from_secs(2);

/// The fresh reports, by topic. One is made at a time.
pub type Reports = Mutex<BTreeMap<Option<String>, (Instant, UsageReport)>>;

impl Console {
    /// `None` if no broker is known.
    pub async fn usage(&self, topic: Option<String>) -> Option<UsageReport> {
        let mut reports = self.usage.lock().await;
        reports.retain(|_, (at, _)| at.elapsed() < FRESHNESS);
        if let Some((_, report)) = reports.get(&topic) {
            return Some(report.clone());
        }
        let brokers = Some(self.current_brokers().await).filter(|it| !it.is_empty())?;
        let questions =
            brokers.into_iter().map(|id| (id, Question::Usage { topic: topic.clone() }));
        let (mut parts, mut silent) = (Vec::new(), Vec::new());
        for (id, answer) in self.status_collector.ask(questions).join_all().await {
            match answer {
                Some(Answer::Usage(usage)) => parts.push(usage),
                _ => silent.push(id),
            }
        }
        silent.sort();
        let usage =
            self.status_collector.thread.spawn(async move { usage::merge(&parts) }).await.ok()?;
        let busiest = self.busiest(topic.clone()).await;
        let report = UsageReport { seconds: Load::SECONDS, usage, silent, busiest };
        reports.insert(topic, (Instant::now(), report.clone()));
        Some(report)
    }

    async fn busiest(&self, topic: Option<String>) -> Option<Busiest> {
        let level = self.overview.lock().as_ref()?.1.status.features.level;
        let question = (level >= Traffic::LEVEL).then_some(Question::Busiest { topic })?;
        match self.status_collector.ask_controllers(question).await? {
            Answer::Busiest(busiest) => Some(busiest),
            _ => None,
        }
    }
}
