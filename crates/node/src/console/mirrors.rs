//! Gathers each broker's share of every mirror's lag.

use hawser_protocol::peer::status_query::{Answer, Question};
use serde_json::{Value, json};

use super::Console;
use super::packed::Packed;

impl Console {
    pub(super) async fn report_on_mirrors(&self) -> Packed {
        let questions = self.current_brokers().await.into_iter().map(|id| (id, Question::Mirrors));
        let (mut shares, mut silent) = (Vec::new(), Vec::new());
        for (id, answer) in self.status_collector.ask(questions).join_all().await {
            match answer {
                Some(Answer::Details(json)) if let Ok(Value::Array(more)) = json.parse() => {
                    shares.extend(more)
                }
                _ => silent.push(id),
            }
        }
        Packed::new(&json!({ "shares": shares, "silent": silent }))
    }
}
