//! The rules for each delivery and each acknowledgement.

use std::collections::BTreeSet;

use super::life::{Delivery, Life, Word};
use super::{Report, Rule};
use crate::history::{Acquired, Kind, Outcome, Span};

pub fn check(life: &Life, report: &mut Report) {
    for (fetch, answer) in &life.answered {
        check_contents(life, fetch.span, answer, report);
    }
    for (&offset, record) in &life.records {
        let mut report = |rule, what: String| report(rule, Some(offset), what);
        for (place, &delivery) in record.deliveries.iter().enumerate() {
            check_count(life, offset, delivery, &mut report);
            let is_over = |it: &Word| {
                it.is_confirmed && it.kind.finishes() && it.span.precedes(delivery.span)
            };
            if record.words.iter().any(is_over) {
                report(Rule::Finality, "it was delivered after it had been finished".into());
            }
            let may_follow = |first, second: Delivery| {
                let first: Delivery = first;
                !second.span.precedes(first.span)
                    && life.held_until(offset, first) <= second.span.until
            };
            let earlier = &record.deliveries[..place];
            if earlier.iter().any(|&it| !may_follow(it, delivery) && !may_follow(delivery, it)) {
                report(Rule::OneHolder, "it was acquired while it was held".into());
            }
        }
        for word in record.words.iter().filter(|it| it.is_confirmed) {
            // A holder whose acknowledgement was left open may repeat it.
            let is_repeated = |it: &Word| {
                (it.member, it.kind, it.is_confirmed) == (word.member, word.kind, false)
                    && it.kind != Kind::Renew
                    && !word.span.precedes(it.span)
                    && life.may_hold(offset, it.member, it.span)
            };
            // Below the group's start, anything succeeds and does nothing.
            if !life.may_hold(offset, word.member, word.span)
                && !record.words.iter().any(is_repeated)
                && life.finished_from(offset) > word.span.until
            {
                report(
                    Rule::Acknowledger,
                    format!("{} did not hold it, but was heeded", word.member),
                );
            }
        }
    }
    for (it, _) in life.acknowledgements.iter().filter(|it| it.1 == Outcome::NotHeld) {
        if it.kinds.keys().all(|&offset| surely_holds(life, offset, &it.member, it.span)) {
            let first = it.kinds.keys().next().copied();
            report(
                Rule::Acknowledger,
                first,
                format!("{} was refused, but held all that it named", it.member),
            );
        }
    }
}

fn check_contents(life: &Life, span: Span, answer: &Acquired, report: &mut Report) {
    let mut seen = BTreeSet::new();
    for offset in answer.ranges.iter().flat_map(|it| it.0.clone()) {
        let mut report = |rule, what: &str| report(rule, Some(offset), what.to_owned());
        if !seen.insert(offset) {
            report(Rule::OneHolder, "one response acquired it twice");
        }
        if offset < *life.start.start() {
            report(Rule::Start, "it is before the group's start");
        }
        match (life.log.get(&offset), answer.records.get(&offset)) {
            (None, None) => {}
            (None, Some(_)) => report(Rule::Contents, "the log has no record there"),
            (Some(stored), None)
                if stored.gone_from <= span.until || life.due(stored).is_none() => {}
            (Some(_), None) => {
                report(Rule::Contents, "it was acquired without its bytes, so it passes for a gap")
            }
            (Some(stored), Some(value)) if *value != stored.value => {
                report(Rule::Contents, "its value is not the log's")
            }
            (Some(stored), Some(_)) => match life.due(stored) {
                None => report(Rule::Isolation, "it was aborted"),
                Some(due) if span.precedes(due) => report(Rule::Isolation, "it was not stable yet"),
                Some(_) => {}
            },
        }
    }
}

fn check_count(life: &Life, offset: i64, delivery: Delivery, report: &mut dyn FnMut(Rule, String)) {
    let Delivery { count, span, .. } = delivery;
    let all = life.deliveries(offset);
    let mut report = |what: &str| report(Rule::DeliveryCount, format!("its count {count} {what}"));
    if !(1..=life.settings.delivery_limit).contains(&count) {
        report("is beyond the limits");
    }
    let attempts = all.iter().map(|it| it.span).chain(life.lost.iter().map(|it| it.span));
    if attempts.filter(|it| !span.precedes(*it)).count() < count.max(0) as usize {
        report("is above the number of attempts");
    }
    let is_stored = |earlier: &Delivery| {
        life.words(offset).iter().any(|it| {
            it.is_confirmed
                && it.kind == Kind::Release
                && it.member == earlier.member
                && earlier.span.precedes(it.span)
                && it.span.precedes(span)
                && !life.may_be_disrupted(earlier.span.from, it.span.until)
        })
    };
    let mut earlier = all.iter().filter(|it| it.span.precedes(span) && it.count >= count);
    if earlier.any(|it| !life.may_be_disrupted(it.span.from, span.until) || is_stored(it)) {
        report("is not above an earlier one");
    }
}

fn surely_holds(life: &Life, offset: i64, member: &str, request: Span) -> bool {
    let holds = |got: &Delivery| {
        let may_have_ended = |it: &Word| {
            it.member == member
                && it.kind.finishes()
                && it.span != got.span
                && !it.span.precedes(got.span)
                && !request.precedes(it.span)
        };
        got.member == member
            && got.span.precedes(request)
            && request.until < life.held_until(offset, *got)
            && !life.words(offset).iter().any(may_have_ended)
    };
    life.log.get(&offset).is_some_and(|it| it.gone_from > request.until)
        && life.deliveries(offset).iter().any(holds)
}
