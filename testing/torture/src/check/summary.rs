//! How much a history put to the test, so that a pass can be told from an empty run.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::facts::{Facts, Served};
use crate::history::{Event, Outcome};

#[derive(Debug, Default)]
pub struct Summary {
    counts: BTreeMap<&'static str, u64>,
    length: Duration,
}

impl Summary {
    pub(super) fn of(facts: &Facts) -> Self {
        let mut summary = Self::default();
        for entry in facts.entries {
            let Some(name) = name_of(&entry.event) else { continue };
            *summary.counts.entry(name).or_default() += 1;
            if name == "acks" {
                summary.length = entry.at.since(facts.entries[0].at);
            }
        }
        let repeats = facts.writes.values().map(|write| write.acks.len().saturating_sub(1) as u64);
        summary.counts.insert("repeats", repeats.sum());
        summary.counts.insert("replicas", facts.replicas.len() as u64);
        for Served { log, .. } in facts.served.values() {
            let holes = log.end - log.start - log.records.len() as i64;
            *summary.counts.entry("compacted").or_default() += holes.max(0) as u64;
            *summary.counts.entry("expired").or_default() += log.start as u64;
        }
        summary
    }

    pub fn add(&mut self, other: &Self) {
        self.length += other.length;
        for (name, count) in &other.counts {
            *self.counts.entry(name).or_default() += count;
        }
    }
}

fn name_of(event: &Event) -> Option<&'static str> {
    Some(match event {
        Event::Acked { .. } => "acks",
        Event::AckedAsDuplicate { .. } => "late repeats",
        Event::Refused { .. } => "refusals",
        Event::GaveUp { .. } | Event::OffsetGivenUp { .. } => "writes given up",
        Event::Fenced { .. } => "fences",
        Event::Read { .. } => "reads",
        Event::Table { .. } => "tables",
        Event::Deleted { .. } => "deleted topics",
        Event::Stayed { .. } => "coordinators outlived",
        Event::TransactionEnded { transaction, .. } if transaction.owner.contains("deserter") => {
            "deserted transactions"
        }
        Event::Assigned { .. } => "assignments",
        Event::StartOffset { .. } => "start offsets",
        Event::DeletionAcked { .. } => "deletions",
        Event::ConfigsReplaced { .. } => "replaced configs",
        Event::FellSilent { .. } => "silent producers",
        Event::EndOffset { .. } => "end offsets",
        Event::OffsetFetched { .. } => "group offsets",
        Event::Leader { .. } => "leaderships",
        Event::TransactionEnded { outcome: Outcome::Committed, .. } => "commits",
        Event::TransactionEnded { .. } => "other transactions",
        Event::Note { text } if text.starts_with("lift   WipeControllers") => "salvages",
        Event::Note { text } if text.starts_with("inject WrongClock") => "wrong clocks",
        Event::Note { text } if text.starts_with("oversized") => "oversized requests",
        Event::Note { text } if text.starts_with("inject") => "faults",
        Event::Note { text } if text.ends_with("is removed") => "removals",
        Event::Note { text } if text.starts_with("operator") => "moves",
        _ => return None,
    })
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} s of load", self.length.as_secs())?;
        self.counts.iter().try_for_each(|(name, count)| write!(f, ", {count} {name}"))
    }
}
