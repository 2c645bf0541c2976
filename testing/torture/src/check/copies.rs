//! Compares the copies on the stopped brokers' disks with what their leaders last served.

use super::facts::{Copy, Facts};
use crate::history::{Cleanup, Log, Stored};

const COPIES: usize = 3;

/// Each partition lies on the brokers that its metadata names and nowhere else, and each copy is
/// undamaged and holds the same records.
pub fn unsound(facts: &Facts) -> Vec<String> {
    if facts.copies.is_empty() {
        return vec!["no copy was read".into()];
    }
    let mut evidence: Vec<_> =
        facts.other_copies.values().flat_map(|copies| unlike(copies)).collect();
    for (name, partition, log) in facts.logs() {
        let faults = log.damage.iter().cloned().chain(misshapen(facts.cleanup(partition), log));
        evidence.extend(faults.map(|fault| format!("{name}: {fault}")));
    }
    for (&partition, served) in &facts.served {
        let copies: Vec<&Copy> =
            facts.copies.iter().filter(|it| it.partition == *partition).collect();
        let mut found: Vec<i32> = copies.iter().map(|copy| copy.broker).collect();
        let mut named = served.brokers.to_vec();
        found.sort_unstable();
        named.sort_unstable();
        named.dedup();
        if facts.deleted_topics.contains(partition.topic.as_str()) {
            evidence.extend(copies.iter().map(|it| format!("{} outlives its topic", it.name())));
            continue;
        }
        if found != named || named.len() < COPIES {
            evidence.push(format!("{partition} is assigned to {named:?}, and lies on {found:?}"));
        }
        for copy in copies {
            let fault = difference(facts.cleanup(partition), served.log, copy.log);
            evidence.extend(fault.map(|fault| format!("{}: {fault}", copy.name())));
        }
    }
    evidence
}

/// Copies of a topic that nobody read can only be compared with one another. Coordinators write
/// when they please, even as the cluster stops, so only what both know to be committed counts.
fn unlike(copies: &[Copy]) -> Vec<String> {
    let judge = |copy: &Copy| {
        let shared = copy.log.within(0..copy.committed.min(copies[0].committed));
        let fault = copy.log.damage.first().cloned().or_else(|| conflict(copies[0].log, shared))?;
        Some(format!("{}, beside broker {}'s: {fault}", copy.name(), copies[0].broker))
    };
    let too_few =
        (copies.len() < COPIES).then(|| format!("{} has too few copies", copies[0].partition));
    copies.iter().filter_map(judge).chain(too_few).collect()
}

/// Offsets rise, and only compaction leaves gaps in them. Leader epochs never fall.
fn misshapen(cleanup: Cleanup, log: &Log) -> Option<String> {
    let is_disordered = |pair: &&[Stored]| {
        pair[0].offset >= pair[1].offset || pair[0].leader_epoch > pair[1].leader_epoch
    };
    if let Some(pair) = log.records.windows(2).find(is_disordered) {
        return Some(format!("{:?} is followed by {:?}", pair[0], pair[1]));
    }
    let gap = (log.start..log.end).find(|&offset| log.at(offset).is_none());
    gap.filter(|_| cleanup != Cleanup::Compact).map(|offset| format!("offset {offset} is missing"))
}

fn difference(cleanup: Cleanup, served: &Log, copy: &Log) -> Option<String> {
    if copy.end != served.end {
        return Some(format!("it ends at {}, and the other at {}", copy.end, served.end));
    }
    if cleanup != Cleanup::Expire && copy.start != served.start {
        return Some(format!("it starts at {}, and the other at {}", copy.start, served.start));
    }
    conflict(served, &copy.records)
}

/// What either lacks is judged elsewhere, since copies expire and compact at their own pace.
fn conflict(other: &Log, records: &[Stored]) -> Option<String> {
    records.iter().find_map(|ours| {
        let theirs = other.at(ours.offset).filter(|&theirs| theirs != ours)?;
        Some(format!("it has {ours:?}, and the other {theirs:?}"))
    })
}
