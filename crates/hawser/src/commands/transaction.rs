//! `hawser transaction`: lists the open transactions and those that a loss has left in doubt, and decides
//! the latter.

pub mod open;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_model::ProducerId;
use hawser_model::metadata::Position;
use hawser_node::api;
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::admin::{Doubt, Reply, Request, Status, TransactionInDoubt};

use crate::remote::{self, Brokers, Target};
use crate::show;

/// How long the brokers' reports are waited for, while nothing is decided.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the oldest open transactions, and those in doubt with a line for each of their partitions
    List {
        /// Only the open ones. Without this, --json has only those in doubt
        #[arg(long)]
        open: bool,
    },
    /// Show what is left of a transaction in doubt to read_committed consumers
    #[command(mut_arg("producer_id", |it| it.required_unless_present("restored")))]
    Commit(Choice),
    /// Hide a transaction in doubt, or all of them, from read_committed consumers
    Abort {
        #[command(flatten)]
        choice: Choice,
        /// Every transaction in doubt that is not known to have been committed
        #[arg(long, conflicts_with = "producer_id", required_unless_present_any = ["producer_id", "restored"])]
        in_doubt: bool,
    },
}

#[derive(clap::Args)]
struct Choice {
    /// The transaction's producer id, as `hawser transaction list` shows it
    producer_id: Option<u64>,
    /// Every transaction in doubt that a restore or a mirror has brought from another cluster
    #[arg(long, conflicts_with = "producer_id")]
    restored: bool,
    /// Only in this topic
    #[arg(long)]
    topic: Option<String>,
    /// Only in this partition of the topic
    #[arg(long, requires = "topic")]
    partition: Option<u32>,
    /// Only the transaction that begins at this offset of the partition
    #[arg(long, requires = "partition")]
    offset: Option<u64>,
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    match command {
        Command::List { open: true } => {
            open::ask(&target).map(|it| target.print(&it, open::describe))
        }
        Command::List { open: false } => list(&target),
        Command::Commit(choice) => decide_all(&target, &choice, Outcome::Commit),
        Command::Abort { choice, .. } => decide_all(&target, &choice, Outcome::Abort),
    }
}

fn list(target: &Target) -> Result<()> {
    let (status, asked_at) = once_reported(target)?;
    target.print(&status.transactions.listed, |listed| {
        let in_doubt = match listed.is_empty() {
            true => "No transaction is known to be in doubt.".to_owned(),
            false => table(listed) + &advice(&status),
        };
        match open::ask(target) {
            Ok(open) => format!(
                "{}
{in_doubt}",
                open::describe(&open)
            ),
            Err(why) => format!(
                "The open transactions are unknown: {why:#}

{in_doubt}"
            ),
        }
    });
    ensure_complete(&status, asked_at)
}

/// The status once every broker has searched for what the losses so far have left in doubt, or has
/// had time to. Also returns the metadata position that they were to reach.
fn once_reported(target: &Target) -> Result<(Status, Position)> {
    let (began, mut status) = (Instant::now(), target.status()?);
    let asked_at = status.transactions.position;
    while status.transactions.searched_to < asked_at && began.elapsed() < REPORT_TIMEOUT {
        std::thread::sleep(ASK_AGAIN_AFTER);
        status = target.status()?;
    }
    Ok((status, asked_at))
}

fn ensure_complete(status: &Status, asked_at: Position) -> Result<()> {
    ensure!(
        status.transactions.searched_to >= asked_at && status.totals.offline == 0,
        "more transactions may be in doubt, since a partition is offline, or a broker or a \
         transaction coordinator does not answer; see `hawser status`, and run this command again"
    );
    Ok(())
}

/// Goes on until the status lists none of the chosen transactions, since it may list only the first,
/// and a decision can be lost with its leader.
fn decide_all(target: &Target, choice: &Choice, outcome: Outcome) -> Result<()> {
    // A user without the right to decide is told so at once, and is not retried like a failover.
    target.ask(&Request::Operate { operations: Vec::new(), dry_run: true })?;
    let (mut status, mut asked_at) = once_reported(target)?;
    let (mut decided, mut progress_at) = (Vec::<TransactionInDoubt>::new(), Instant::now());
    let mut seen = None::<Vec<TransactionInDoubt>>;
    let mut spared;
    let ending = loop {
        let listed = std::mem::take(&mut status.transactions.listed);
        let known = match choice.producer_id {
            Some(id) => ask_leaders(target, ProducerId::new(id))?,
            None => listed.clone(),
        };
        let seen = &*seen.get_or_insert_with(|| [&known[..], &listed].concat());
        // To hide a committed transaction, the operator must name it. An abort can put others in doubt,
        // which he has yet to see.
        let is_spared = |it: &TransactionInDoubt| {
            let key = |it: &TransactionInDoubt| (it.partition, it.first_offset);
            let is_named = choice.producer_id.is_some() && seen.iter().any(|of| key(of) == key(it));
            let is_hiding = outcome == Outcome::Abort && it.decided == Some(Outcome::Commit);
            is_hiding && !is_named && !choice.restored
        };
        let is_chosen = |it: &TransactionInDoubt| choice.has(it) && !is_spared(it);
        let is_listed = listed.iter().any(is_chosen);
        let chosen = Vec::from_iter(known.iter().filter(|it| is_chosen(it)));
        spared = Vec::from_iter(known.iter().filter(|it| choice.has(it) && is_spared(it)).cloned());
        if let Some(aborted) = chosen.iter().find(|it| it.decided == Some(Outcome::Abort))
            && outcome == Outcome::Commit
        {
            bail!("the transaction in {} was aborted, and cannot be committed", place(aborted));
        }
        let is_overdue = progress_at.elapsed() > REPORT_TIMEOUT;
        if chosen.is_empty()
            && (!is_listed && status.transactions.searching.is_empty() || is_overdue)
        {
            break Ok(());
        }
        let (mut brokers, mut failure) = (Brokers::of(target)?, None);
        // Those of a restore or a mirror come by the thousand. Any that fails is tried again by itself.
        let (many, mut chosen): (Vec<_>, Vec<_>) = chosen
            .into_iter()
            .partition(|it| choice.restored && it.marker_request(outcome).is_none());
        let mut results = operate_on_all(target, &many, outcome).into_iter();
        for transaction in many {
            if results.next() == Some(true) {
                decided.push(transaction.clone());
                progress_at = Instant::now();
            } else {
                chosen.push(transaction);
            }
        }
        for transaction in chosen {
            let is_named_abort = choice.producer_id.is_some() && outcome == Outcome::Abort;
            let doubting = transaction.doubting().filter(|_| is_named_abort);
            let doubted = doubting.map_or(Ok(()), |it| target.operate(it, false).map(drop));
            match doubted.and_then(|()| decide(target, &mut brokers, transaction, outcome)) {
                Ok(()) => {
                    decided.push(transaction.clone());
                    progress_at = Instant::now();
                }
                Err(error) => failure = Some(error.context(format!("in {}", place(transaction)))),
            }
        }
        if let Some(error) = failure.filter(|_| is_overdue) {
            break Err(error.context("a transaction could not be decided"));
        }
        std::thread::sleep(ASK_AGAIN_AFTER);
        (status, asked_at) = once_reported(target)?;
    };
    let verb = if outcome == Outcome::Commit { "Committed" } else { "Aborted" };
    target.print(&decided, |decided| match decided.is_empty() {
        true => "Nothing was decided.".to_owned(),
        false => format!("{verb}:\n{}", table(decided)),
    });
    ending?;
    ensure!(
        spared.is_empty(),
        "these were committed in their other partitions, and so are left in doubt. One may belong with \
         what has just been aborted. Commit each, or abort it by its producer id, and run this command again:\n{}",
        table(&spared)
    );
    ensure_complete(&status, asked_at)?;
    ensure!(
        choice.producer_id.is_none() || !decided.is_empty(),
        "no such transaction is in doubt; `hawser transaction list` shows those that are"
    );
    Ok(())
}

/// Says of the first so many whether each was decided.
fn operate_on_all(target: &Target, ended: &[&TransactionInDoubt], outcome: Outcome) -> Vec<bool> {
    let operations = Vec::from_iter(ended.iter().map(|it| it.operation(outcome)));
    if operations.is_empty() {
        return Vec::new();
    }
    match target.ask(&Request::Operate { operations, dry_run: false }) {
        Ok(Reply::Plans(plans)) => plans.iter().map(Result::is_ok).collect(),
        _ => Vec::new(),
    }
}

/// All of a producer's transactions in doubt. The status may have no room for them.
fn ask_leaders(target: &Target, producer: ProducerId) -> Result<Vec<TransactionInDoubt>> {
    let (mut brokers, mut found) = (Brokers::of(target)?, Vec::new());
    for id in brokers.ids() {
        let request = Request::TransactionsInDoubt(producer);
        match target.post(&brokers.http_port(id)?, api::ADMIN, &request)? {
            Reply::TransactionsInDoubt(listed) => found.extend(listed),
            other => bail!("broker {} gave an unexpected answer: {other:?}", id.0),
        }
    }
    Ok(found)
}

fn decide(
    target: &Target,
    brokers: &mut Brokers,
    transaction: &TransactionInDoubt,
    outcome: Outcome,
) -> Result<()> {
    let Some(request) = transaction.marker_request(outcome) else {
        return target.operate(transaction.operation(outcome), false).map(drop);
    };
    let leaders = brokers.leaders(&transaction.topic)?;
    let leader = *leaders.get(transaction.partition.index as usize).context("no such partition")?;
    let markers = brokers.call(leader, &request, 1)?.markers;
    let mut rows = markers.iter().flat_map(|it| &it.topics).flat_map(|it| &it.partitions);
    remote::check(rows.next().context("the broker gave no result")?.error_code)
}

impl Choice {
    fn has(&self, it: &TransactionInDoubt) -> bool {
        self.producer_id.is_none_or(|id| id == it.producer_id.get())
            && !(self.restored && it.producer_id.may_be_issued_here())
            && self.topic.as_ref().is_none_or(|topic| *topic == it.topic)
            && self.partition.is_none_or(|index| index == it.partition.index)
            && self.offset.is_none_or(|offset| offset == it.first_offset.get())
    }
}

fn place(transaction: &TransactionInDoubt) -> String {
    format!("{}-{}", transaction.topic, transaction.partition.index)
}

pub fn table(transactions: &[TransactionInDoubt]) -> String {
    let rows = transactions.iter().map(|it| {
        let cause = match it.cause {
            Doubt::PartitionLoss(_) => "its marker or some records may be lost",
            Doubt::CoordinatorLoss(_) => "its decision may be lost",
            Doubt::MayBeTorn => "some records may be lost",
            Doubt::Unmarked => "its marker may be lost",
        };
        let decided = match it.decided {
            Some(Outcome::Commit) => "committed",
            Some(Outcome::Abort) => "aborted",
            None => "unknown",
        };
        [
            it.producer_id.to_string(),
            show::list(&it.transactional_id),
            place(it),
            it.first_offset.to_string(),
            decided.to_owned(),
            cause.to_owned(),
        ]
    });
    show::table(
        ["PRODUCER ID", "TRANSACTIONAL ID", "IN DOUBT IN", "OFFSET", "ELSEWHERE", "WHY"],
        rows,
    )
}

/// What the operator is to do, in lines that each begin with a line break. Empty if nothing.
pub fn advice(Status { transactions, .. }: &Status) -> String {
    let mut text = String::new();
    if transactions.in_doubt > 0 {
        text += &format!(
            "\n{} in doubt after a loss, where read_committed consumers wait. Run `hawser transaction \
             commit PRODUCER_ID` for each that is to be shown, and then `hawser transaction abort \
             --in-doubt`",
            show::count(transactions.in_doubt, "transaction")
        );
    }
    if transactions.listed.iter().any(|it| !it.producer_id.may_be_issued_here()) {
        text += "\n`hawser transaction abort --restored` hides all those that a restore or a mirror has brought, and \
                 `hawser transaction commit --restored` shows what there is of them";
    }
    if transactions.listed.len() < transactions.in_doubt as usize {
        text += &format!(
            "\nOnly {} are listed, and the others follow once those are decided",
            transactions.listed.len()
        );
    }
    if !transactions.searching.is_empty() {
        text += &format!(
            "\nBroker {} must hear from the transaction coordinators, or search its logs, to tell what a loss has left in doubt",
            show::list(&transactions.searching)
        );
    }
    text
}
