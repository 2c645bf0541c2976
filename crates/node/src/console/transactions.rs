//! Gathers the unfinished transactions from every coordinator.

use hawser_access::{Operation, Resource, Rights};
use hawser_protocol::peer::status_query::{Answer, Question};

use super::Console;
use crate::api::TransactionsReport;

impl Console {
    /// Those that the user may describe.
    pub async fn transactions(&self, rights: &Rights) -> TransactionsReport {
        let mut report = self.transactions.get(self.report_on_transactions()).await;
        report.unfinished.oldest.retain(|it| {
            rights.allows(Operation::Describe, Resource::TransactionalId(&it.transactional_id))
        });
        report
    }

    async fn report_on_transactions(&self) -> TransactionsReport {
        let brokers = self.current_brokers().await.into_iter();
        let questions = brokers.map(|id| (id, Question::Transactions));
        let mut report = TransactionsReport::default();
        for (id, answer) in self.status_collector.ask(questions).join_all().await {
            match answer {
                Some(Answer::Details(json)) if let Ok(more) = serde_json::from_str(&json) => {
                    report.unfinished = report.unfinished.merge(more)
                }
                _ => report.silent.push(id),
            }
        }
        report
    }
}
