//! The rules for how far a group has come: its start, its lag, and what has become of each record in the end.

use std::collections::BTreeSet;

use super::life::Life;
use super::{Report, Rule};
use crate::history::{Description, Kind, NEVER, Span, Time};

/// So many fetches in a row may get records only of other partitions.
const STARVED_AFTER: usize = 50;

/// A record that the group owes.
struct Owed {
    offset: i64,
    due: Span,
    finished_from: Time,
}

pub fn check(life: &Life, report: &mut Report) {
    let owed = life.owed().map(|(offset, _, due)| Owed {
        offset,
        due,
        finished_from: life.finished_from(offset),
    });
    let owed = Vec::from_iter(owed);
    check_reach(life, &owed, report);
    check_fairness(life, &owed, report);
    for (place, it) in life.descriptions.iter().enumerate() {
        check_description(life, &owed, (&life.descriptions[..place], it), report);
    }
    let Some(drained_at) = life.drained_at else { return };
    for it in owed.iter().filter(|it| it.finished_from == NEVER && it.due.from < drained_at) {
        let what = "it was never accepted, rejected, removed or out of attempts";
        report(Rule::NoLoss, Some(it.offset), what.into());
    }
    // A lag is unknown while its leader changes, which may happen at any time.
    match life.descriptions.iter().rfind(|it| it.span.from >= drained_at && it.lag.is_some()) {
        Some(Description { lag: Some(0), .. }) => {}
        last => report(
            Rule::Lag,
            last.map(|it| it.start),
            format!("the lag is not 0 in the end: {last:?}"),
        ),
    }
    if life.settings.has_dead_letters {
        check_dead_letters(life, report);
    }
}

fn check_reach(life: &Life, owed: &[Owed], report: &mut Report) {
    let (mut behind, mut latest) = (owed.iter().peekable(), None::<&Owed>);
    for (&offset, record) in &life.records {
        while let Some(it) = behind.next_if(|it| offset - it.offset >= life.settings.reach) {
            latest = [it].into_iter().chain(latest).max_by_key(|it| it.finished_from);
        }
        if let Some(latest) =
            latest.filter(|it| record.deliveries.iter().any(|by| by.span.until < it.finished_from))
        {
            report(
                Rule::Reach,
                Some(offset),
                format!("it was delivered while {} was unfinished", latest.offset),
            );
        }
    }
}

/// A record is surely available once all before it are finished, if nobody has been given it.
fn check_fairness(life: &Life, owed: &[Owed], report: &mut Report) {
    let mut free_at = Time::ZERO;
    for it in owed {
        let attempts = life.deliveries(it.offset).iter().map(|it| it.span);
        let from = free_at.max(it.due.until);
        let lost = life.lost.iter().map(|it| it.span).filter(|lost| lost.until >= it.due.from);
        let until =
            attempts.chain(lost).map(|it| it.from).fold(life.log[&it.offset].gone_from, Time::min);
        let later = &life.answered[life.answered.partition_point(|it| it.0.span.from <= from)..];
        let during = later.iter().take_while(|it| it.0.span.from < until);
        let passed_over = during.filter(|(fetch, answer)| {
            fetch.span.until < until
                && answer.has_others
                && answer.ranges.is_empty()
                && !life.may_be_disrupted(fetch.span.from, fetch.span.until)
        });
        if passed_over.count() > STARVED_AFTER {
            let what = format!(
                "it was available, while over {STARVED_AFTER} fetches got only other partitions' records"
            );
            return report(Rule::Fairness, Some(it.offset), what);
        }
        let finished =
            life.words(it.offset).iter().find(|it| it.is_confirmed && it.kind.finishes());
        free_at = free_at.max(finished.map_or(NEVER, |it| it.span.until));
    }
}

fn check_description(
    life: &Life,
    owed: &[Owed],
    (earlier, it): (&[Description], &Description),
    report: &mut Report,
) {
    let Description { span, start, lag } = *it;
    let starts = earlier.iter().filter(|it| it.span.precedes(span)).map(|it| it.start);
    let least = starts.fold(*life.start.start(), i64::max);
    if start < least {
        report(
            Rule::Start,
            None,
            format!("the start fell from {least} to {start}, by {:.4?}", span.until),
        );
    }
    let mut unfinished = owed.iter().filter(|it| it.finished_from > span.until);
    let least_lag = unfinished.clone().filter(|it| it.due.precedes(span)).count() as i64;
    if let Some(passed) = unfinished.next().filter(|it| it.offset < start) {
        report(
            Rule::Start,
            Some(passed.offset),
            format!("the start was {start} by {:.4?}, before it was finished", span.until),
        );
    }
    if let Some(lag) = lag.filter(|it| *it < least_lag) {
        report(
            Rule::Lag,
            None,
            format!("the lag was {lag} at {:.4?}, with {least_lag} records unfinished", span.from),
        );
    }
}

fn check_dead_letters(life: &Life, report: &mut Report) {
    let is_rejection: fn(Kind) -> bool = |it| it == Kind::Reject;
    let letters = BTreeSet::from_iter(life.events.dead_letters.iter().map(|it| it.offset));
    for (offset, stored, _) in life.owed().filter(|it| !letters.contains(&it.0)) {
        let may_be_accepted =
            life.said_from(offset, |it| matches!(it, Kind::Accept | Kind::Gap)) < NEVER;
        let is_rejected = life
            .words(offset)
            .iter()
            .any(|it| it.is_confirmed && is_rejection(it.kind) && it.span.until < stored.gone_from);
        if !may_be_accepted
            && (is_rejected || stored.gone_from == NEVER && life.finished_from(offset) < NEVER)
        {
            report(
                Rule::DeadLetters,
                Some(offset),
                "it was rejected or out of attempts, and has no dead letter".into(),
            );
        }
    }
    for letter in &life.events.dead_letters {
        let (offset, stored) = (letter.offset, life.log.get(&letter.offset));
        // A letter does not say of which life it is.
        if life.events.resets.is_empty()
            && life.said_from(offset, is_rejection).min(life.exhausted_from(offset)) == NEVER
        {
            report(
                Rule::DeadLetters,
                Some(offset),
                "it has a dead letter, but was neither rejected nor out of attempts".into(),
            );
        }
        let copied = letter.value.as_ref().zip(stored.filter(|it| it.gone_from == NEVER));
        if copied.is_some_and(|(value, stored)| *value != stored.value) {
            report(Rule::DeadLetters, Some(offset), "its dead letter has another value".into());
        }
    }
}
