//! Gathers the unfinished transactions from every coordinator.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use hawser_access::{Operation, Resource, Rights};
use hawser_protocol::peer::status_query::{Answer, Question};

use super::Console;
use crate::api::TransactionsReport;

pub async fn unfinished(
    State(console): State<Arc<Console>>,
    Extension(rights): Extension<Rights>,
) -> Json<TransactionsReport> {
    let mut report = console.transactions.get(console.report_on_transactions()).await;
    report.unfinished.oldest.retain(|it| {
        rights.allows(Operation::Describe, Resource::TransactionalId(&it.transactional_id))
    });
    Json(report)
}

impl Console {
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
