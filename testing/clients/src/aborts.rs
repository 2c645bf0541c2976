//! Transactions that follow aborts, on a cluster that has no fault.

use std::fmt::Write as _;
use std::io::Write as _;
use std::ops::Range;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, ensure};

use crate::{Client, Ledger, PATIENCE, Program, Subject, retry, scan};

/// Enough that their coordinators lie on different brokers.
const PRODUCERS: usize = 6;
const PARTITIONS: i32 = 3;
const RECORDS_PER_TRANSACTION: usize = 4;

/// Shares the transactions out among some producers, each with a topic and a group of its own. Fails
/// if a producer gets an error, or if readers get anything but the committed records and offsets.
pub fn transact_with_aborts(
    client: Client,
    client_id: Option<&str>,
    transactions: usize,
) -> Result<()> {
    let cluster = Subject::start(3)?;
    let (subject, each) = (&cluster, transactions.div_ceil(PRODUCERS));
    thread::scope(|scope| {
        let start = |nth| {
            scope.spawn(move || {
                run(subject, client, client_id, &format!("truck-{nth}"), (each, None))
            })
        };
        let producers = Vec::from_iter((0..PRODUCERS).map(start));
        producers.into_iter().try_for_each(|it| it.join().expect("no panic"))
    })?;
    cluster.finish()
}

/// Likewise for one producer, which is idle halfway while all its leaders and coordinators leave and return.
pub fn transact_across_moves(client: Client) -> Result<()> {
    let cluster = Subject::start(3)?;
    run(&cluster, client, None, "truck", (12, Some(6)))?;
    cluster.finish()
}

fn run(
    cluster: &Subject,
    client: Client,
    client_id: Option<&str>,
    name: &str,
    (transactions, moves_before): (usize, Option<usize>),
) -> Result<()> {
    let admin = cluster.admin();
    admin.create_topic(name, PARTITIONS)?;
    // KafkaJS gives up on a coordinator that is loading.
    admin.transaction_coordinator(name)?;
    admin.committed_offsets(name)?;

    let mut command = client.command()?;
    command.envs(client_id.map(|id| ("CLIENT_ID", id)));
    let mut producer =
        Program::start(command.args(["produce", &cluster.bootstrap(), name, "none", name]))?;
    // A producer that hangs stops reading, so another thread writes to it.
    let mut input = producer.take_input().context("it has no input")?;
    let (progress, written) = mpsc::channel();
    let (go_on, moved) = mpsc::channel();
    thread::spawn(move || {
        (0..transactions).try_for_each(|it| {
            if moves_before == Some(it) {
                _ = moved.recv();
            }
            progress.send(input.write_all(script(client, it).as_bytes()))
        })
    });
    for number in 0..transactions {
        if moves_before == Some(number) {
            let so_far = (0..number).filter(|&it| is_committed(it)).flat_map(scans);
            retry(|| Ledger::read(cluster, name)?.check_holds_exactly(so_far.clone()))?;
            for topic in ["__transaction_state", "__consumer_offsets", name] {
                admin.lead_elsewhere_and_back(topic)?;
            }
            admin.committed_offsets(name)?;
            admin.end_offsets(name)?;
            go_on.send(())?;
        }
        let result = written.recv_timeout(PATIENCE);
        producer.ensure_running()?;
        result.with_context(|| format!("{name} hangs before transaction {number}"))??;
    }
    producer.finish()?;
    check(cluster, client, name, transactions)
}

/// Fails unless the topic and the group have just what was committed of the first `transactions`.
pub fn check(cluster: &Subject, client: Client, name: &str, transactions: usize) -> Result<()> {
    let admin = cluster.admin();
    let committed = (0..transactions).filter(|&it| is_committed(it));
    admin.wait_until_no_transaction_is_open(name)?;
    Ledger::read(cluster, name)?.check_holds_exactly(committed.clone().flat_map(scans))?;
    let last = committed.rev().find(|&it| has_offset(client, it)).map(|it| it as i64);
    retry(|| {
        let offsets = admin.committed_offsets(name)?;
        ensure!(offsets == last.as_slice(), "{name} has committed {offsets:?}, and not {last:?}");
        Ok(())
    })
}

pub fn is_committed(transaction: usize) -> bool {
    transaction % 3 != 1
}

/// The Go clients send offsets only as part of a commit.
fn has_offset(client: Client, transaction: usize) -> bool {
    transaction % 2 == 1 && !matches!(client, Client::FranzGo | Client::Sarama)
}

pub fn scans(transaction: usize) -> Range<usize> {
    transaction * RECORDS_PER_TRANSACTION..(transaction + 1) * RECORDS_PER_TRANSACTION
}

pub fn script(client: Client, transaction: usize) -> String {
    let values = Vec::from_iter(scans(transaction).map(scan));
    let mut lines = match client {
        // This is the `send` that loses and doubles records if it is retried.
        Client::KafkaJs => format!("begin\nspread {}\n", values.join(" ")),
        _ => format!("begin\n{}\n", values.join("\n")),
    };
    if has_offset(client, transaction) {
        _ = writeln!(lines, "offset {transaction}");
    }
    lines + if is_committed(transaction) { "commit\n" } else { "abort\n" }
}
