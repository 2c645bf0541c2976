//! A delivery against a table with a row for each offset, under seeded calls.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset};
use hawser_share::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const RULES: Rules =
    Rules { lock: Duration::from_secs(30), delivery_limit: 5, span: 40, has_dead_letters: true };
const BATCH: u64 = 7;
const ACCEPT: i8 = 1;
const RELEASE: i8 = 2;
const REJECT: i8 = 3;
const RENEW: i8 = 4;

fn offsets(range: Range<u64>) -> Range<Offset> {
    Offset::new(range.start)..Offset::new(range.end)
}

fn at(seconds: u64) -> Instant {
    Instant::default() + Duration::from_secs(seconds)
}

/// Goes through a log of equal batches as a leader does. Returns each offset with its delivery count.
fn fetch(delivery: &mut Delivery, rules: &Rules, batch: u64, mut claim: Claim) -> Vec<(u64, u16)> {
    let mut from = Offset::ZERO;
    while let Some(next) = delivery.next_available(rules, from) {
        let base = next.get() / batch * batch;
        if !delivery.acquire(rules, &mut claim, offsets(base..base + batch)) {
            break;
        }
        from = Offset::new(base + batch);
    }
    let each = |it: Acquired| {
        (it.offsets.start.get()..it.offsets.end.get()).map(move |offset| (offset, it.count))
    };
    claim.into_acquired().into_iter().flat_map(each).collect()
}

fn acknowledge(
    delivery: &mut Delivery,
    member: u64,
    now: u64,
    batches: &[(i64, i64, &[i8])],
) -> Result<(), Refusal> {
    delivery.acknowledge(
        &RULES,
        (Holder(member), at(now)),
        &Acknowledgements::parse(batches.iter().copied())?,
        &[],
    )
}

#[derive(Clone, Debug)]
enum Call {
    Fetch {
        member: u64,
        most: u64,
        is_exact: bool,
        is_undone: bool,
    },
    /// From this one of the member's records on, or from beside them.
    Acknowledge {
        member: u64,
        skipped: usize,
        types: Vec<i8>,
    },
    Close(u64),
    Wait(u64),
    Discard(u64, u64),
    WriteLetters(u64),
    FailOver,
}

fn call() -> impl Strategy<Value = Call> {
    prop_oneof![
        6 => (0..3_u64, 1..20_u64, any::<bool>(), prop::bool::weighted(0.1))
            .prop_map(|(member, most, is_exact, is_undone)| Call::Fetch { member, most, is_exact, is_undone }),
        9 => (0..3_u64, 0..4_usize, prop::collection::vec(0..=RENEW, 1..6))
            .prop_map(|(member, skipped, types)| Call::Acknowledge { member, skipped, types }),
        2 => (0..3_u64).prop_map(Call::Close),
        2 => (0..25_u64).prop_map(Call::Wait),
        1 => (0..50_u64, 1..9_u64).prop_map(|(ahead, length)| Call::Discard(ahead, length)),
        2 => (1..30_u64).prop_map(Call::WriteLetters),
        1 => Just(Call::FailOver),
    ]
}

#[derive(Clone, Copy, Default)]
struct Row {
    count: u16,
    /// Its holder, and when the lock ends.
    lock: Option<(u64, u64)>,
    is_finished: bool,
}

#[derive(Default)]
struct Table {
    rows: BTreeMap<u64, Row>,
    letters: Vec<(u64, u16, Cause)>,
}

impl Table {
    fn row(&self, offset: u64) -> Row {
        self.rows.get(&offset).copied().unwrap_or_default()
    }

    fn first(&self, is_meant: impl Fn(Row) -> bool) -> u64 {
        (0..).find(|it| is_meant(self.row(*it))).unwrap()
    }

    fn held(&self, is_meant: impl Fn((u64, u64)) -> bool) -> Vec<u64> {
        self.rows.iter().filter(|it| it.1.lock.is_some_and(&is_meant)).map(|it| *it.0).collect()
    }

    fn settle(&mut self, offset: u64, kind: i8, now: u64) {
        let row = self.rows.get_mut(&offset).unwrap();
        row.lock = row.lock.filter(|_| kind == RENEW).map(|it| (it.0, now + RULES.lock.as_secs()));
        let is_exhausted = kind == RELEASE && row.count == RULES.delivery_limit;
        row.is_finished = is_exhausted || ![RELEASE, RENEW].contains(&kind);
        self.letters.extend(is_exhausted.then_some((offset, row.count, Cause::OutOfAttempts)));
        self.letters.extend((kind == REJECT).then_some((offset, row.count, Cause::Rejected)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 400, rng_seed: RngSeed::Fixed(72), ..Default::default() })]

    #[test]
    fn a_delivery_does_what_a_table_of_offsets_would(calls in prop::collection::vec(call(), 0..200)) {
        let (mut delivery, mut table, mut now) = (Delivery::restore(&Snapshot::default()), Table::default(), 0);
        for call in calls {
            let start = table.first(|it| !it.is_finished);
            match call {
                Call::Fetch { member, most, is_exact, is_undone } => {
                    let claim = Claim::new((Holder(member), at(now)), &RULES, 1, most, is_exact);
                    let got = fetch(&mut delivery, &RULES, BATCH, claim);
                    let span_end = table.letters.iter().map(|it| it.0).fold(start, u64::min) + RULES.span;
                    let available = (0..).filter(|it| !table.row(*it).is_finished && table.row(*it).lock.is_none());
                    let due = available.map(|it| (it, table.row(it).count + 1));
                    prop_assert_eq!(got.is_empty(), due.clone().next().unwrap().0 >= span_end);
                    prop_assert_eq!(&got, &Vec::from_iter(due.take(got.len())));
                    let beyond = if is_exact { 0 } else { BATCH - 1 };
                    prop_assert!(got.len() as u64 <= most + beyond && got.iter().all(|it| it.0 < span_end + beyond));
                    prop_assert!(got.len() == 1 || got.iter().all(|it| it.1 < RULES.delivery_limit));
                    for (offset, count) in got {
                        if is_undone {
                            delivery.undo(Holder(member), &[Acquired { offsets: offsets(offset..offset + 1), count }]);
                        } else {
                            let lock = Some((member, now + RULES.lock.as_secs()));
                            table.rows.insert(offset, Row { count, lock, is_finished: false });
                        }
                    }
                }
                Call::Acknowledge { member, skipped, types } => {
                    let own = table.held(|it| it.0 == member);
                    let first = own.get(skipped).copied().unwrap_or(start.saturating_sub(skipped as u64));
                    let named = (first..).zip(types.clone()).filter(|it| it.0 >= start);
                    let last = first + types.len() as u64 - 1;
                    let result = acknowledge(&mut delivery, member, now, &[(first as i64, last as i64, &types)]);
                    prop_assert_eq!(result.is_ok(), named.clone().all(|it| own.contains(&it.0)));
                    named.filter(|_| result.is_ok()).for_each(|(offset, kind)| table.settle(offset, kind, now));
                }
                Call::Close(member) => {
                    let own = table.held(|it| it.0 == member);
                    prop_assert_eq!(delivery.release(&RULES, (Holder(member), at(now))), !own.is_empty());
                    own.into_iter().for_each(|it| table.settle(it, RELEASE, now));
                }
                Call::Wait(seconds) => {
                    now += seconds;
                    delivery.expire(&RULES, at(now));
                    table.held(|it| it.1 <= now).into_iter().for_each(|it| table.settle(it, RELEASE, now));
                }
                Call::Discard(ahead, length) => {
                    let range = start + ahead..start + ahead + length;
                    delivery.discard(offsets(range.clone()));
                    for offset in range {
                        let row = table.rows.entry(offset).or_default();
                        row.is_finished = row.lock.is_none();
                    }
                }
                Call::WriteLetters(number) => {
                    delivery.forget_letters(number);
                    table.letters.drain(..table.letters.len().min(number as usize));
                }
                Call::FailOver => {
                    delivery = Delivery::restore(&delivery.snapshot());
                    table.rows.values_mut().for_each(|it| it.count -= u16::from(it.lock.take().is_some()));
                }
            }
            prop_assert_eq!(delivery.start().get(), table.first(|it| !it.is_finished));
            prop_assert_eq!(delivery.in_flight(), table.held(|_| true).len() as u64);
            prop_assert_eq!(delivery.next_expiry(), table.rows.values().filter_map(|it| Some(at(it.lock?.1))).min());
            prop_assert_eq!(&Vec::from_iter(delivery.letters().map(|it| (it.0.get(), it.1, it.2))), &table.letters);
            let (snapshot, log) = (delivery.snapshot(), start + 3..start + 30);
            let lag = log.clone().filter(|it| !table.row(*it).is_finished).count() + table.letters.len();
            prop_assert_eq!(snapshot.lag(Offset::new(log.start), Offset::new(log.end)), lag as u64);
            prop_assert!(snapshot.stretches.windows(2).all(|it| it[0].count != it[1].count));
        }
    }
}

#[test]
fn fifty_members_that_each_ask_for_five_hundred_records_all_get_some() {
    for batch in [1, 16, 150, 5000] {
        let (rules, mut delivery) =
            (Rules { span: 2000, ..RULES }, Delivery::restore(&Snapshot::default()));
        for member in 0..50 {
            let claim = Claim::new((Holder(member), at(0)), &rules, 50, 500, false);
            assert!(
                fetch(&mut delivery, &rules, batch, claim).len() >= 26,
                "member {member}, batches of {batch}"
            );
        }
    }
}

#[test]
fn a_record_that_kills_each_consumer_is_the_only_one_to_run_out_of_attempts() {
    let (mut delivery, poison) = (Delivery::restore(&Snapshot::default()), 13);
    while delivery.start() < Offset::new(30) {
        let got = fetch(
            &mut delivery,
            &RULES,
            BATCH,
            Claim::new((Holder(1), at(0)), &RULES, 1, 20, false),
        );
        for (offset, _) in got.iter().filter(|_| got.iter().all(|it| it.0 != poison)) {
            acknowledge(&mut delivery, 1, 0, &[(*offset as i64, *offset as i64, &[ACCEPT])])
                .unwrap();
        }
        delivery.release(&RULES, (Holder(1), at(0)));
    }
    assert_eq!(
        Vec::from_iter(delivery.letters()),
        [(Offset::new(poison), 5, Cause::OutOfAttempts)]
    );
}

#[test]
fn billions_of_skipped_offsets_take_one_stretch() {
    let mut delivery = Delivery::restore(&Snapshot::default());
    fetch(&mut delivery, &RULES, BATCH, Claim::new((Holder(1), at(0)), &RULES, 1, 1, false));
    delivery.discard(offsets(0..1 << 40));
    assert_eq!(delivery.snapshot().stretches.len(), 2);
    acknowledge(&mut delivery, 1, 0, &[(0, 6, &[ACCEPT])]).unwrap();
    assert_eq!(delivery.snapshot(), Snapshot::at(Offset::new(1 << 40)));
}

#[test]
fn malformed_acknowledgements_change_nothing() {
    let mut delivery = Delivery::restore(&Snapshot::default());
    fetch(&mut delivery, &RULES, BATCH, Claim::new((Holder(1), at(0)), &RULES, 1, 1, false));
    let flawed: [(i64, i64, &[i8]); 9] = [
        (1, 2, &[ACCEPT]),
        (3, 2, &[ACCEPT]),
        (-1, 2, &[ACCEPT]),
        (2, 4, &[]),
        (2, 4, &[ACCEPT, ACCEPT]),
        (2, 4, &[5]),
        (2, 4, &[-1]),
        (2, 7, &[ACCEPT]),
        (2, i64::MAX, &[ACCEPT]),
    ];
    for second in flawed {
        let result = acknowledge(&mut delivery, 1, 0, &[(0, 1, &[ACCEPT]), second]);
        assert!(matches!(result, Err(Refusal::Malformed(_))), "{second:?}: {result:?}");
    }
    assert_eq!(acknowledge(&mut delivery, 2, 0, &[(0, 1, &[ACCEPT])]), Err(Refusal::NotHeld));
    assert_eq!((delivery.start(), delivery.in_flight()), (Offset::ZERO, BATCH));
}
