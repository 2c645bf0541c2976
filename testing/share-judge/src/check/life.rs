//! What one group did in one partition between two resets, by offset, and what may have become of each record.
//!
//! # Invariant
//!
//! A request that overlaps a reset belongs to the lives on both sides, with an unknown outcome in each.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::history::*;

/// A broker's clock may be this much faster than the recorder's, as a fraction of a lock.
const LOCK_SLACK: f64 = 0.01;
/// And its timers may count whole ticks.
const TIMER_SLACK: Duration = Duration::from_millis(2);

static EMPTY_LOG: BTreeMap<i64, Stored> = BTreeMap::new();

pub struct Life<'a> {
    pub settings: Settings,
    pub log: &'a BTreeMap<i64, Stored>,
    pub events: &'a Events,
    pub start: RangeInclusive<i64>,
    /// Set only for the last life.
    pub drained_at: Option<Time>,
    pub answered: Vec<(&'a Fetch, &'a Acquired)>,
    pub lost: Vec<&'a Fetch>,
    pub acknowledgements: Vec<(&'a Acknowledgement, Outcome)>,
    /// In the order of their sending.
    pub descriptions: Vec<Description>,
    pub records: BTreeMap<i64, Record<'a>>,
    disruptions: &'a [Span],
    closures: &'a BTreeMap<Session, Time>,
}

#[derive(Default)]
pub struct Record<'a> {
    pub deliveries: Vec<Delivery<'a>>,
    /// Those that may have taken effect, in the order of their sending.
    pub words: Vec<Word<'a>>,
}

#[derive(Clone, Copy)]
pub struct Delivery<'a> {
    pub member: &'a str,
    pub span: Span,
    pub count: i16,
    session: Session,
    lock: Duration,
}

/// What an acknowledgement said of one offset.
#[derive(Clone, Copy)]
pub struct Word<'a> {
    pub member: &'a str,
    pub span: Span,
    pub kind: Kind,
    pub is_confirmed: bool,
}

impl<'a> Life<'a> {
    /// The life after `number` resets.
    pub fn new(history: &'a History, (group, partition): (&str, Partition), number: usize) -> Self {
        let group = &history.groups[group];
        let events = &group.partitions[&partition];
        let (begun, ended) =
            (number.checked_sub(1).map(|it| events.resets[it]), events.resets.get(number));
        let may_be_in = |span: Span| {
            begun.is_none_or(|it| !span.precedes(it.span))
                && ended.is_none_or(|it| !it.span.precedes(span))
        };
        let is_in = |span: Span| {
            begun.is_none_or(|it| it.span.precedes(span))
                && ended.is_none_or(|it| span.precedes(it.span))
        };
        let mut life = Self {
            settings: group.settings,
            log: history.logs.get(&partition).unwrap_or(&EMPTY_LOG),
            events,
            start: begun.map_or(events.start.clone(), |it| it.to..=it.to),
            drained_at: history.drained_at.filter(|_| ended.is_none()),
            answered: Vec::new(),
            lost: Vec::new(),
            acknowledgements: Vec::new(),
            descriptions: events.descriptions.iter().copied().filter(|it| is_in(it.span)).collect(),
            records: BTreeMap::new(),
            disruptions: history.disruptions.get(&partition).map_or(&[], Vec::as_slice),
            closures: &group.closures,
        };
        for fetch in events.fetches.iter().filter(|it| may_be_in(it.span)) {
            match &fetch.answer {
                Some(answer) if is_in(fetch.span) => life.answered.push((fetch, answer)),
                Some(answer) if answer.ranges.is_empty() => {}
                _ => life.lost.push(fetch),
            }
        }
        for it in events.acknowledgements.iter().filter(|it| may_be_in(it.span)) {
            life.acknowledgements
                .push((it, if is_in(it.span) { it.outcome } else { Outcome::Unknown }));
        }
        life.answered.sort_by_key(|it| it.0.span.from);
        life.acknowledgements.sort_by_key(|it| it.0.span.from);
        life.descriptions.sort_by_key(|it| it.span.from);
        life.sort_by_offset();
        life
    }

    fn sort_by_offset(&mut self) {
        for &(Fetch { member, session, span, .. }, answer) in &self.answered {
            for (offsets, count) in &answer.ranges {
                let delivery = Delivery {
                    member,
                    span: *span,
                    count: *count,
                    session: *session,
                    lock: answer.lock,
                };
                offsets
                    .clone()
                    .for_each(|it| self.records.entry(it).or_default().deliveries.push(delivery));
            }
        }
        for &(Acknowledgement { member, span, kinds, .. }, outcome) in &self.acknowledgements {
            let is_confirmed = outcome == Outcome::Confirmed;
            for (&offset, &kind) in
                kinds.iter().filter(|_| is_confirmed || outcome == Outcome::Unknown)
            {
                let word = Word { member, span: *span, kind, is_confirmed };
                self.records.entry(offset).or_default().words.push(word);
            }
        }
    }

    pub fn deliveries(&self, offset: i64) -> &[Delivery<'a>] {
        self.records.get(&offset).map_or(&[], |it| &it.deliveries)
    }

    pub fn words(&self, offset: i64) -> &[Word<'a>] {
        self.records.get(&offset).map_or(&[], |it| &it.words)
    }

    pub fn may_be_disrupted(&self, from: Time, until: Time) -> bool {
        self.disruptions.iter().any(|it| it.overlaps(Span { from, until }))
    }

    /// When this group could first be given it. `None` if never.
    pub fn due(&self, stored: &Stored) -> Option<Span> {
        if self.settings.is_read_committed { stored.stable } else { Some(stored.written) }
    }

    /// The records that the group must finish unless they go, each with when it could first be given.
    pub fn owed(&self) -> impl Iterator<Item = (i64, &'a Stored, Span)> {
        self.log
            .range(self.start.end()..)
            .filter_map(|(&offset, it)| Some((offset, it, self.due(it)?)))
    }

    /// Until this time nothing can have made the record available again.
    pub fn held_until(&self, offset: i64, delivery: Delivery) -> Time {
        let lock = delivery.lock.mul_f64(1.0 - LOCK_SLACK).saturating_sub(TIMER_SLACK);
        let mut expiry = delivery.span.from + lock;
        let mut end = self.closures.get(&delivery.session).copied().unwrap_or(NEVER);
        // What a request acknowledges, it acknowledges before it fetches.
        let later = |it: &&Word| {
            it.member == delivery.member
                && it.span != delivery.span
                && !it.span.precedes(delivery.span)
        };
        for word in self.words(offset).iter().filter(later) {
            match word.kind {
                Kind::Release => end = end.min(word.span.from),
                Kind::Renew
                    if word.is_confirmed
                        && delivery.span.precedes(word.span)
                        && word.span.until < expiry =>
                {
                    expiry = word.span.from + lock
                }
                _ => {}
            }
        }
        let disruptions = self.disruptions.iter().filter(|it| !it.precedes(delivery.span));
        disruptions.map(|it| it.from).fold(end.min(expiry), Time::min)
    }

    /// Whether a member may have held the record at some moment of a request of its own.
    pub fn may_hold(&self, offset: i64, member: &str, request: Span) -> bool {
        let is_over = |got: Span| {
            let is_between = |it: Span| got.precedes(it) && it.precedes(request);
            // A deposed leader may have delivered it to the other member.
            let is_taken = |it: &Delivery| {
                it.member != member
                    && is_between(it.span)
                    && !self.may_be_disrupted(got.from, request.until)
            };
            let gives_up = |it: &Word| {
                it.member == member
                    && it.is_confirmed
                    && it.kind != Kind::Renew
                    && is_between(it.span)
            };
            self.deliveries(offset).iter().any(is_taken) || self.words(offset).iter().any(gives_up)
        };
        let known =
            self.deliveries(offset).iter().filter(|it| it.member == member).map(|it| it.span);
        let lost = self.lost.iter().filter(|it| it.member == member).map(|it| it.span);
        known.chain(lost).any(|got| got != request && !request.precedes(got) && !is_over(got))
    }

    /// The earliest time at which a holder may have said one of these kinds of it.
    pub fn said_from(&self, offset: i64, is_meant: fn(Kind) -> bool) -> Time {
        let words = self.words(offset).iter().filter(|it| is_meant(it.kind));
        let mut heeded = words.filter(|it| self.may_hold(offset, it.member, it.span));
        heeded.next().map_or(NEVER, |it| it.span.from)
    }

    /// The earliest time at which its last attempt may have begun.
    pub fn exhausted_from(&self, offset: i64) -> Time {
        let written = self.log.get(&offset).map_or(Time::ZERO, |it| it.written.from);
        let known = self.deliveries(offset).iter().map(|it| (it.count, it.span.from));
        let last_attempt = |(count, from): (i16, Time)| {
            let mut later = Vec::from_iter(
                self.lost.iter().filter(|it| it.span.until >= from).map(|it| it.span.from),
            );
            later.sort();
            match usize::try_from(self.settings.delivery_limit - count - 1) {
                Ok(skipped) => later.get(skipped).map_or(NEVER, |it| from.max(*it)),
                Err(_) => from,
            }
        };
        known.chain([(0, written)]).map(last_attempt).fold(NEVER, Time::min)
    }

    /// The earliest time at which the group may have been done with it.
    pub fn finished_from(&self, offset: i64) -> Time {
        let owed = self
            .log
            .get(&offset)
            .filter(|it| offset >= *self.start.end() && self.due(it).is_some());
        owed.map_or(Time::ZERO, |it| {
            it.gone_from
                .min(self.said_from(offset, Kind::finishes))
                .min(self.exhausted_from(offset))
        })
    }

    pub fn story_of(&self, offset: i64) -> String {
        let deliveries = self.deliveries(offset).iter().map(|it| {
            (
                it.span,
                format!("{} acquires it, with count {}, for {:?}", it.member, it.count, it.lock),
            )
        });
        let closures = self.deliveries(offset).iter().filter_map(|it| {
            Some((
                Span::since(*self.closures.get(&it.session)?),
                format!("a session of {} ends", it.member),
            ))
        });
        let words = self.acknowledgements.iter().filter_map(|(it, outcome)| {
            Some((it.span, format!("{} says {:?}: {outcome:?}", it.member, it.kinds.get(&offset)?)))
        });
        let lost =
            self.lost.iter().map(|it| (it.span, format!("a fetch of {} is lost", it.member)));
        let disruptions =
            self.disruptions.iter().map(|it| (*it, "the leader may change".to_owned()));
        let mut all =
            Vec::from_iter(deliveries.chain(closures).chain(words).chain(lost).chain(disruptions));
        all.sort_by_key(|it| it.0.from);
        let line = |(Span { from, until }, what): &(Span, String)| match *until {
            NEVER => format!("\n    from {from:.4?}: {what}"),
            _ => format!("\n    {from:.4?} to {until:.4?}: {what}"),
        };
        all.iter().map(line).collect()
    }
}
