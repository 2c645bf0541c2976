//! Compares the replicas on the stopped brokers' disks with what their leaders last served.

use std::collections::HashMap;

use super::facts::{Facts, FinalLog, FinalReplica};
use crate::history::{Content, Log, Stored};

const REPLICAS: usize = 3;
/// No trial writes this many records. A skip is longer, and no trial's operator orders one.
const MOST_RECORDS: i64 = 1_000_000_000;

/// Each partition lies on the brokers that its metadata names and nowhere else, and each replica is
/// undamaged and holds the same records.
pub fn unsound(facts: &Facts) -> Vec<String> {
    if facts.replicas.is_empty() {
        return vec!["no replica was read".into()];
    }
    let mut evidence: Vec<_> =
        facts.other_replicas.values().flat_map(|replicas| unlike(replicas)).collect();
    let skipped = facts.replicas.iter().chain(facts.other_replicas.values().flatten());
    let skipped = skipped.filter(|it| it.log.end >= MOST_RECORDS);
    evidence.extend(
        skipped.map(|it| format!("{} has skipped offsets, which no operator ordered", it.name())),
    );
    for FinalLog { name, partition, log, .. } in facts.logs() {
        let shape = misshapen(facts.may_compact(partition), log);
        let faults = log.corruption.iter().cloned().chain(shape);
        evidence.extend(faults.map(|fault| format!("{name}: {fault}")));
    }
    for (&partition, served) in &facts.served {
        let replicas: Vec<&FinalReplica> =
            facts.replicas.iter().filter(|it| it.partition == *partition).collect();
        let mut found: Vec<i32> = replicas.iter().map(|replica| replica.broker).collect();
        let mut named = served.brokers.to_vec();
        found.sort_unstable();
        named.sort_unstable();
        named.dedup();
        if facts.deleted_topics.contains(partition.topic.as_str()) {
            evidence.extend(replicas.iter().map(|it| format!("{} outlives its topic", it.name())));
            continue;
        }
        if found != named || named.len() < REPLICAS {
            evidence.push(format!("{partition} is assigned to {named:?}, and lies on {found:?}"));
        }
        for replica in replicas {
            let mut lifetimes = facts.lifetimes.get(partition).into_iter().flatten();
            let may_delete = lifetimes.any(|it| it.deletable.is_some_and(|at| at <= replica.read))
                || facts.may_compact(partition)
                    && facts.policies(partition).iter().any(|it| it.deletes);
            let fault = difference(may_delete, served.log, replica.log);
            evidence.extend(fault.map(|fault| format!("{}: {fault}", replica.name())));
        }
    }
    evidence
}

/// Replicas of a topic that nobody read can only be compared with one another. Coordinators write
/// when they please, even as the cluster stops, so only what both know to be committed counts.
fn unlike(replicas: &[FinalReplica]) -> Vec<String> {
    let judge = |replica: &FinalReplica| {
        let shared = replica.log.within(0..replica.committed.min(replicas[0].committed));
        let fault =
            replica.log.corruption.first().cloned().or_else(|| conflict(replicas[0].log, shared));
        let fault =
            fault.or_else(|| replicas.iter().find_map(|other| lacking(replica.log, other)))?;
        Some(format!("{}, beside broker {}'s: {fault}", replica.name(), replicas[0].broker))
    };
    let too_few = (replicas.len() < REPLICAS)
        .then(|| format!("{} has too few replicas", replicas[0].partition));
    replicas.iter().filter_map(judge).chain(too_few).collect()
}

/// The coordinators' topics are only compacted. So a log starts at 0, and as far as it reaches it
/// has each key's last committed value from any other replica, or a later record of that key.
fn lacking(log: &Log, other: &FinalReplica) -> Option<String> {
    if log.start > 0 {
        return Some(format!("it starts at {}", log.start));
    }
    let (ours, theirs) = (last_of_each_key(log), last_of_each_key(other.log));
    let is_due = |stored: &Stored| {
        stored.offset < other.committed.min(log.end)
            && matches!(stored.content, Content::Data { digest: Some(_), .. })
    };
    let (_, missing) = theirs.into_iter().find(|(key, theirs)| {
        let is_replaced = ours.get(key).is_some_and(|ours| ours.offset > theirs.offset);
        is_due(theirs) && log.at(theirs.offset).is_none() && !is_replaced
    })?;
    Some(format!("it lacks {missing:?}, which broker {} has", other.broker))
}

fn last_of_each_key(log: &Log) -> HashMap<Option<&str>, &Stored> {
    log.visible().into_iter().map(|stored| (stored.key(), stored)).collect()
}

/// Offsets rise, and only compaction leaves gaps in them. Leader epochs never fall.
fn misshapen(may_compact: bool, log: &Log) -> Option<String> {
    let is_disordered = |pair: &&[Stored]| {
        pair[0].offset >= pair[1].offset || pair[0].leader_epoch > pair[1].leader_epoch
    };
    if let Some(pair) = log.records.windows(2).find(is_disordered) {
        return Some(format!("{:?} is followed by {:?}", pair[0], pair[1]));
    }
    let offsets = || log.within(log.start..log.end).iter().map(|stored| stored.offset);
    let due = std::iter::once(log.start).chain(offsets().map(|offset| offset + 1));
    let gap = due.zip(offsets().chain([log.end])).find(|(due, next)| due < next);
    gap.filter(|_| !may_compact).map(|(offset, _)| format!("offset {offset} is missing"))
}

fn difference(may_delete: bool, served: &Log, replica: &Log) -> Option<String> {
    if replica.end != served.end {
        return Some(format!("it ends at {}, and the other at {}", replica.end, served.end));
    }
    if !may_delete && replica.start != served.start {
        return Some(format!("it starts at {}, and the other at {}", replica.start, served.start));
    }
    conflict(served, &replica.records)
}

/// What either lacks is judged elsewhere, since replicas expire and compact at their own pace.
fn conflict(other: &Log, records: &[Stored]) -> Option<String> {
    records.iter().find_map(|ours| {
        let theirs = other.at(ours.offset).filter(|&theirs| theirs != ours)?;
        Some(format!("it has {ours:?}, and the other {theirs:?}"))
    })
}
