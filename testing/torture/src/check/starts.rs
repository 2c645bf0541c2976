//! Judges every log start offset that a broker named, or that a disk held at the end.

use std::collections::HashMap;

use super::answers::Rising;
use super::facts::Facts;
use crate::history::{Event, Moment, Partition};

/// No start passes a record before that record may be gone.
pub fn early(facts: &Facts) -> Vec<String> {
    // A lifetime that has ended stays ended, so no record is looked at twice unless it is evidence.
    let mut cleared = HashMap::<&Partition, usize>::new();
    let mut judge = |at: Moment, partition: &Partition, start: i64| {
        let (partition, lifetimes) = facts.lifetimes.get_key_value(partition)?;
        let cleared = cleared.entry(partition).or_default();
        let passed = lifetimes[*cleared..].iter().take_while(|it| it.offset < start);
        let mut live = passed.enumerate().filter(|(_, it)| it.end().is_none_or(|end| at < end));
        let Some((place, first)) = live.next() else {
            *cleared = lifetimes.partition_point(|it| it.offset < start).max(*cleared);
            return None;
        };
        *cleared += place;
        let age = at.since(facts.writes[first.record].sent);
        Some(format!(
            "starts at {start}, past {} live records such as {} at {}, which is {age:.1?} old",
            live.count() + 1,
            first.record,
            first.offset
        ))
    };
    let mut evidence = facts.evidence(|at, event| match event {
        Event::StartOffset { broker, partition, offset, .. } => Some(format!(
            "broker {broker} said that {partition} {}",
            judge(at, partition, *offset)?
        )),
        _ => None,
    });
    let mut logs: Vec<_> = facts.logs().collect();
    logs.sort_by_key(|it| it.read);
    evidence.extend(logs.iter().filter_map(|it| {
        Some(format!("{} {}", it.name, judge(it.read, it.partition, it.log.start)?))
    }));
    evidence
}

/// No start is behind one that any client had been told before, or behind a deletion that was
/// acknowledged.
pub fn receding(facts: &Facts) -> Vec<String> {
    let mut starts = HashMap::<_, Rising>::new();
    let mut evidence = facts.evidence(|at, event| match event {
        Event::DeletionAcked { partition, before } => {
            starts.entry(partition).or_default().see(at, *before);
            None
        }
        Event::StartOffset { asked, broker, partition, offset } => {
            let known = starts.entry(partition).or_default();
            known.see(at, *offset);
            let least = known.before(*asked).filter(|least| offset < least)?;
            Some(format!("broker {broker} said that {partition} starts at {offset}, after {least}"))
        }
        _ => None,
    });
    evidence.extend(facts.logs().filter_map(|it| {
        let least = starts.get(it.partition)?.before(it.read).filter(|&to| it.log.start < to)?;
        Some(format!("{} starts at {}, after {least}", it.name, it.log.start))
    }));
    evidence
}
