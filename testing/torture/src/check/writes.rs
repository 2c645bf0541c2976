//! Compares what writers sent, and were told, with what the logs hold at the end.

use std::collections::{HashMap, HashSet};

use super::facts::{Facts, FinalLog, Lifetime, Write};
use crate::history::{Content, Entry, Event, Moment, Stored, Tag};

/// Every acknowledged record is at its offset, in the served log and in each replica, unless its
/// lifetime had ended when that log was read.
pub fn lost(facts: &Facts) -> Vec<String> {
    let unread = facts.lifetimes.keys().filter(|partition| !facts.served.contains_key(*partition));
    let mut evidence: Vec<_> = unread.map(|at| format!("{at} could not be read at all")).collect();
    evidence.extend(false_duplicates(facts));
    for FinalLog { name, partition, read, log } in facts.logs() {
        let oldest_of_key: HashMap<_, _> =
            log.visible().into_iter().rev().map(|stored| (stored.key(), stored.offset)).collect();
        let has_come = |moment: Option<Moment>| moment.is_some_and(|moment| moment <= read);
        for lifetime @ &Lifetime { offset, record, .. } in
            facts.lifetimes.get(partition).into_iter().flatten()
        {
            let (found, write) = (log.at(offset), &facts.writes[record]);
            // A tombstone that goes before the values under it brings one of them back to life.
            let covers_a_value =
                oldest_of_key.get(&write.key.as_deref()).is_some_and(|&it| it < offset);
            let may_be_gone = match offset < log.start {
                true => has_come(lifetime.end()),
                false => has_come(lifetime.obsolete) || has_come(lifetime.spent) && !covers_a_value,
            };
            let is_excused = found.is_none() && offset < log.end && may_be_gone;
            if found.and_then(Stored::tag) != Some(record) && !is_excused {
                let when = facts.clock(write.acks[0].0);
                evidence.push(format!(
                    "{record} was acknowledged at {when} as offset {offset}, where {name} has {found:?}"
                ));
            }
        }
    }
    evidence
}

/// Those that were never given an offset must be somewhere in the served log.
fn false_duplicates(facts: &Facts) -> Vec<String> {
    let judge = |(record, write): (&&Tag, &Write)| {
        let is_unplaced = write.is_acked_as_duplicate && write.acks.is_empty();
        let served = facts.served.get(write.partition).filter(|_| is_unplaced)?;
        let is_there = served.log.data().any(|(_, stored)| stored == *record);
        (!is_there).then(|| format!("{record} was called a duplicate, and is not in the log"))
    };
    facts.writes.iter().filter_map(judge).collect()
}

/// Each writer's records rise through a partition, and a repeat is given the original's offset.
pub fn doubled_or_reordered(facts: &Facts) -> Vec<String> {
    let mut evidence = Vec::new();
    for (partition, served) in &facts.served {
        let mut latest = HashMap::new();
        for (stored, record) in served.log.data() {
            if let Some((offset, number)) =
                latest.insert(&record.owner, (stored.offset, record.number))
                && number >= record.number
            {
                evidence.push(format!(
                    "{partition} has {record} at {}, after #{number} at {offset}",
                    stored.offset
                ));
            }
        }
    }
    for (record, write) in &facts.writes {
        let moved = write.acks.iter().filter(|(_, offset)| *offset != write.acks[0].1);
        evidence.extend(moved.map(|&(at, offset)| {
            let (first, when) = (write.acks[0].1, facts.clock(at));
            format!("{record} was given offset {first}, and then {offset} at {when}")
        }));
    }
    evidence
}

/// Whatever a log holds was sent, to that partition, with those bytes, and was not refused.
pub fn invented(facts: &Facts) -> Vec<String> {
    let mut evidence = Vec::new();
    for FinalLog { name, partition, log, .. } in facts.logs() {
        for Stored { offset, content, .. } in &log.records {
            let Content::Data { record, key, digest, .. } = content else { continue };
            let fault = match facts.writes.get(record) {
                None => "nobody sent".into(),
                Some(write) if write.partition != partition => {
                    format!("went to {}", write.partition)
                }
                Some(write) if (write.key, write.digest) != (key, *digest) => "was altered".into(),
                Some(Write { refusal: Some(error), .. }) => format!("was refused with {error}"),
                Some(_) => continue,
            };
            evidence.push(format!("{name} has {record} at {offset}, which {fault}"));
        }
    }
    evidence
}

/// Nothing that a writer sends once it is fenced can ever be read, however long its producer has
/// been silent.
pub fn by_zombies(facts: &Facts) -> Vec<String> {
    let fence = |entry| match entry {
        &Entry { at, event: Event::Fenced { ref writer } } => Some((writer, at)),
        _ => None,
    };
    let fenced: HashMap<_, _> = facts.entries.iter().filter_map(fence).collect();
    let logs = facts.served.values();
    let visible: HashSet<_> =
        logs.flat_map(|it| it.log.visible()).filter_map(Stored::tag).collect();
    let judge = |(record, write): (&&Tag, &Write)| {
        let since = fenced.get(&record.owner).filter(|&&since| since < write.sent)?;
        // A partition may hear of a transaction's fence late, but then the write is aborted.
        let is_accepted = write.transaction.is_none() && !write.acks.is_empty();
        (is_accepted || visible.contains(record))
            .then(|| format!("{record} got in, though fenced since {}", facts.clock(*since)))
    };
    facts.writes.iter().filter_map(judge).collect()
}

/// No write is both sent and acknowledged within an outage.
pub fn acknowledged_in_an_outage(facts: &Facts) -> Vec<String> {
    facts.evidence(|until, event| {
        let Event::Outage { since } = event else { return None };
        let is_inside =
            |write: &Write| write.sent > *since && write.acks.iter().any(|(at, _)| *at < until);
        let (record, _) = facts.writes.iter().find(|(_, write)| is_inside(write))?;
        Some(format!("{record} was acknowledged in the outage since {}", facts.clock(*since)))
    })
}
