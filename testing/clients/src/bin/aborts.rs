//! Runs [`transact_with_aborts`] at any size, with each transactional client.

use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use hawser_clients::{Client, transact_with_aborts};

/// Has stock clients abort every third transaction, and checks what readers get.
#[derive(Parser)]
struct Arguments {
    /// How many transactions each client runs under each client id.
    #[arg(long, default_value_t = 20_000)]
    transactions: usize,
    /// By default, all that have transactions.
    clients: Vec<Client>,
}

fn main() -> Result<()> {
    let Arguments { transactions, mut clients } = Arguments::parse();
    if clients.is_empty() {
        clients.extend(Client::value_variants().iter().filter(|it| **it != Client::Kcat));
    }
    let mut failures = 0;
    for client in clients {
        for client_id in [None, Some("billing")] {
            let began = Instant::now();
            let result = transact_with_aborts(client, client_id, transactions);
            failures += usize::from(result.is_err());
            let verdict = result.map_or_else(|error| format!("{error:#}"), |()| "held".into());
            let (id, seconds) = (client_id.unwrap_or("its default id"), began.elapsed().as_secs());
            println!("{client:?} as {id}, {transactions} transactions in {seconds} s: {verdict}");
        }
    }
    ensure!(failures == 0, "{failures} runs failed");
    Ok(())
}
