//! Lies about compacted partitions, and transactions in them.

use hawser_torture::check::Promise::*;
use hawser_torture::history::{Content, Event, Outcome, Row};

use crate::story::*;
use crate::{allows, catches};

const VALUE: (i64, &str) = (2, "bike#2");
const NEWER_VALUE: (i64, &str) = (3, "clerk.0#5");

/// Overwrites the value at 2 with one at 3, and puts the marker at 4.
fn overwrite(story: &mut Story, outcome: Outcome) {
    let marker = if outcome == Outcome::Committed { Content::Commit } else { Content::Abort };
    story.write(LATEST, NEWER_VALUE.1, Some("b"), DIGEST, Some("clerk#3"));
    story.store(LATEST, marker.clone());
    story.transact("clerk#3", ["clerk.0#6", "clerk.0#7"], outcome, marker);
    if outcome == Outcome::Committed {
        story.read("banker", LEDGER, 6, "clerk.0#6");
        story.read("banker", LEDGER, 7, "clerk.0#7");
    }
}

fn without(outcome: Outcome, offsets: &'static [i64]) -> impl FnOnce(&mut Story) {
    move |story| {
        overwrite(story, outcome);
        story.logs[LATEST].records.retain(|stored| !offsets.contains(&stored.offset));
    }
}

fn reading(outcome: Outcome, rows: &[(i64, &str)]) -> impl FnOnce(&mut Story) + use<> {
    let rows = rows.iter().map(|&(offset, record)| Row(offset, tag(record), DIGEST)).collect();
    move |story| {
        overwrite(story, outcome);
        let partition = partition(LATEST);
        story.say(Event::Table { reader: "teller".into(), partition, end: 5, rows });
    }
}

#[test]
fn only_a_committed_value_replaces_another() {
    allows(without(Outcome::Committed, &[2]));
    allows(|story| {
        without(Outcome::Aborted, &[3, 4])(story);
        // A partition's last record must stay, so the marker can go only once another follows it.
        story.write(LATEST, "bike#3", Some("c"), DIGEST, None);
    });
    catches(AcknowledgedWritesSurvive, without(Outcome::Aborted, &[2]));
    catches(AcknowledgedWritesSurvive, without(Outcome::Committed, &[3]));
}

#[test]
fn a_marker_that_goes_before_its_records_is_caught() {
    catches(CompactionKeepsTheTable, |story| {
        without(Outcome::Committed, &[4])(story);
        // Otherwise it would be caught merely for being the partition's last record.
        story.write(LATEST, "bike#3", Some("c"), DIGEST, None);
    });
    catches(CompactionKeepsTheTable, |story| {
        without(Outcome::Aborted, &[4])(story);
        story.store(LATEST, Content::Commit);
    });
}

#[test]
fn a_reader_gets_the_last_committed_value_of_each_key_and_no_aborted_one() {
    allows(reading(Outcome::Aborted, &[VALUE]));
    allows(reading(Outcome::Committed, &[NEWER_VALUE]));
    allows(reading(Outcome::Committed, &[VALUE, NEWER_VALUE]));
    catches(CompactionKeepsTheTable, reading(Outcome::Aborted, &[]));
    catches(CompactionKeepsTheTable, reading(Outcome::Aborted, &[VALUE, NEWER_VALUE]));
    catches(CompactionKeepsTheTable, reading(Outcome::Committed, &[VALUE]));
    catches(CompactionKeepsTheTable, reading(Outcome::Committed, &[NEWER_VALUE, VALUE]));
    catches(CompactionKeepsTheTable, reading(Outcome::Committed, &[(4, NEWER_VALUE.1)]));
}
