//! Compaction never changes the table that a partition stands for: each key's last committed value.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::facts::{Facts, FinalLog, Write};
use crate::history::{Event, Partition, Row, Stored, Tag};

/// By key, the committed write with the highest offset, of those sent so far.
type Newest<'a> = BTreeMap<&'a Option<String>, (i64, &'a Tag)>;

pub fn changed(facts: &Facts) -> Vec<String> {
    if facts.was_cut_short() {
        // Nothing then tells which transactions were committed, and the run has failed anyway.
        return Vec::new();
    }
    let mut tables = HashMap::<&Partition, Newest>::new();
    let mut evidence = facts.evidence(|_, event| match event {
        Event::Sent { record, partition, key, .. } if key.is_some() => {
            let write = Some(&facts.writes[record]).filter(|it| facts.is_committed(it))?;
            // One that landed at an unknown offset may have replaced any other.
            let unknown = write.is_acked_as_duplicate.then_some(i64::MAX);
            let this = (write.offset().or(unknown)?, record);
            let newest = tables.entry(partition).or_default().entry(key).or_insert(this);
            *newest = this.max(*newest);
            None
        }
        Event::Table { reader, partition, end, rows } => {
            let fault = wrong_row(facts, partition, rows)
                .or_else(|| missing_row(facts, tables.get(partition)?, *end, rows))?;
            Some(format!("{reader} read {partition} up to {end}, and {fault}"))
        }
        _ => None,
    });
    evidence.extend(wrong_markers(facts));
    evidence.extend(facts.logs().filter_map(missing_last_record));
    evidence
}

fn wrong_row(facts: &Facts, partition: &Partition, rows: &[Row]) -> Option<String> {
    let is_sound = |Row(offset, record, digest): &Row| {
        let is_as_sent = |write: &Write| (write.partition, write.digest) == (partition, *digest);
        facts.writes.get(record).is_some_and(|write| {
            let is_in_place = write.offset().is_none_or(|acked| acked == *offset);
            is_as_sent(write) && is_in_place && facts.is_committed(write)
        })
    };
    let disordered = rows.windows(2).find(|pair| pair[0].0 >= pair[1].0).map(|pair| &pair[1]);
    let Row(offset, record, _) = rows.iter().find(|row| !is_sound(row)).or(disordered)?;
    Some(format!("was wrongly given {record} at {offset}"))
}

/// A tombstone may go while the reader is on its way, so only values are due.
fn missing_row(facts: &Facts, newest: &Newest, end: i64, rows: &[Row]) -> Option<String> {
    let given: HashSet<&Tag> = rows.iter().map(|Row(_, record, _)| record).collect();
    let (offset, record) = newest.values().find(|(offset, record)| {
        *offset < end && facts.writes[record].digest.is_some() && !given.contains(record)
    })?;
    Some(format!("was not given {record} at {offset}, the last of its key"))
}

/// Some clients read until they are given the offset before the end, so that record must stay.
fn missing_last_record(FinalLog { name, log, .. }: FinalLog) -> Option<String> {
    let is_missing = log.start < log.end && log.at(log.end - 1).is_none();
    is_missing.then(|| format!("{name} lacks its last record, at {}", log.end - 1))
}

/// A marker that is dropped too soon leaves its records to share the next transaction's fate.
fn wrong_markers(facts: &Facts) -> Vec<String> {
    let mut evidence = Vec::new();
    for FinalLog { name, log, .. } in facts.logs().filter(|it| facts.may_compact(it.partition)) {
        let visible: HashSet<_> = log.visible().into_iter().filter_map(Stored::tag).collect();
        for (stored, record) in log.data() {
            let is_committed = facts.writes.get(record).map(|write| facts.is_committed(write));
            if is_committed == Some(!visible.contains(record)) {
                evidence.push(format!("{name} gives {record} at {} the wrong fate", stored.offset));
            }
        }
    }
    evidence
}
