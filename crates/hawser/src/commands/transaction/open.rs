//! The transactions that are open, or are being ended, as their coordinators know them.

use std::time::Duration;

use anyhow::Result;
use hawser_node::api::{self, TransactionsReport};

use crate::remote::Target;
use crate::show;

const TIMEOUT: Duration = Duration::from_secs(5);

pub fn ask(target: &Target) -> Result<TransactionsReport> {
    target.get(&target.any_http_port()?, api::TRANSACTIONS, TIMEOUT)
}

pub fn describe(TransactionsReport { unfinished, silent }: &TransactionsReport) -> String {
    let rows = unfinished.oldest.iter().map(|it| {
        let more = it.partition_count.saturating_sub(it.partitions.len());
        let more = (more > 0).then(|| format!("and {more} more"));
        [
            it.producer_id.to_string(),
            it.transactional_id.clone(),
            it.state.clone(),
            show::milliseconds(it.open_ms),
            show::milliseconds(it.timeout_ms),
            show::list(it.partitions.iter().chain(&more)),
        ]
    });
    let headings =
        ["PRODUCER ID", "TRANSACTIONAL ID", "STATE", "OPEN FOR", "TIMEOUT", "PARTITIONS"];
    let mut text = match unfinished.oldest.is_empty() {
        true => "No transaction that you may describe is known to be open.\n".to_owned(),
        false => show::table(headings, rows),
    };
    if unfinished.left_out > 0 {
        text += &format!("{} more are younger.\n", unfinished.left_out);
    }
    if !silent.is_empty() {
        text += &format!("More may be open: broker {} did not answer.\n", show::list(silent));
    }
    text
}
