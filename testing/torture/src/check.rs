//! Judges a history against each promise.
//!
//! # Invariant
//!
//! A check is a pure function of the history, and knows nothing of how Hawser works. Each way in
//! which one can fail is shown by a doctored history in `tests/doctored`.

mod answers;
mod facts;
mod policy;
mod readers;
mod replicas;
mod starts;
mod summary;
mod tables;
mod transactions;
mod writes;

use std::fmt;

use facts::Facts;
pub use summary::Summary;

use crate::history::{Entry, Event};

/// How much of one broken promise's evidence is printed.
const EVIDENCE_SHOWN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    AcknowledgedWritesSurvive,
    NothingIsDeletedEarly,
    StartOffsetsNeverGoBack,
    EachWriteLandsOnceAndInOrder,
    NothingAppearsThatWasNotWritten,
    FencedWritersAreRefused,
    NoCorrectRequestIsRejected,
    TooFewReplicasMeansNoAcknowledgement,
    ReadersSeeTheFinalLogInOrder,
    EndOffsetsAreNeverStale,
    GroupOffsetsNeverGoBack,
    OneLeaderAnEpoch,
    TransactionsAreAtomic,
    CompactionKeepsTheTable,
    EveryReplicaIsWholeAndAlike,
    TheClusterHealsByItself,
    NoNodeCrashes,
}

/// Returns the evidence against a promise.
type Check = fn(&Facts) -> Vec<String>;

const CHECKS: [(Promise, Check); 17] = [
    (Promise::AcknowledgedWritesSurvive, writes::lost),
    (Promise::NothingIsDeletedEarly, starts::early),
    (Promise::StartOffsetsNeverGoBack, starts::receding),
    (Promise::EachWriteLandsOnceAndInOrder, writes::doubled_or_reordered),
    (Promise::NothingAppearsThatWasNotWritten, writes::invented),
    (Promise::FencedWritersAreRefused, writes::by_zombies),
    (Promise::NoCorrectRequestIsRejected, answers::wrong_rejections),
    (Promise::TooFewReplicasMeansNoAcknowledgement, writes::acknowledged_in_an_outage),
    (Promise::ReadersSeeTheFinalLogInOrder, readers::misled),
    (Promise::EndOffsetsAreNeverStale, answers::wrong_end_offsets),
    (Promise::GroupOffsetsNeverGoBack, answers::wrong_group_offsets),
    (Promise::OneLeaderAnEpoch, answers::rival_leaders),
    (Promise::TransactionsAreAtomic, transactions::torn),
    (Promise::CompactionKeepsTheTable, tables::changed),
    (Promise::EveryReplicaIsWholeAndAlike, replicas::unsound),
    (Promise::TheClusterHealsByItself, stuck),
    (Promise::NoNodeCrashes, crashes),
];

#[derive(Debug)]
pub struct Verdict {
    pub broken: Vec<(Promise, Vec<String>)>,
    pub summary: Summary,
}

/// The entries must be in order of time.
pub fn check(entries: &[Entry]) -> Verdict {
    let facts = Facts::gather(entries);
    let findings = CHECKS.iter().map(|(promise, check)| (*promise, check(&facts)));
    let broken = findings.filter(|(_, evidence)| !evidence.is_empty()).collect();
    Verdict { broken, summary: Summary::of(&facts) }
}

fn stuck(facts: &Facts) -> Vec<String> {
    facts.evidence(|_, event| match event {
        Event::Stuck { waiting_for } => Some(waiting_for.clone()),
        _ => None,
    })
}

fn crashes(facts: &Facts) -> Vec<String> {
    facts.evidence(|_, event| match event {
        Event::Crashed { node, evidence } => Some(format!("node {node}: {evidence}")),
        _ => None,
    })
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, evidence) in &self.broken {
            writeln!(f, "BROKEN: {promise:?}, {} times", evidence.len())?;
            for line in evidence.iter().take(EVIDENCE_SHOWN) {
                writeln!(f, "    {line}")?;
            }
        }
        write!(f, "{}", self.summary)
    }
}
