use hawser_model::{LeaderEpoch, Timestamp};
use hawser_protocol::batch::{Builder, Copied, Stamp, Submitted};

use super::*;

/// A word for each offset: a record `a` of that producer, its commit `a+` or abort `a-`, a plain record `.`, a
/// hole `_`, one `~` from which on no marker is purged, or a lost offset `?`.
/// A read brings `most` batches, and the holes before them.
fn read(log: &str, from: Offset, most: usize) -> (Vec<Batch>, SourceLog) {
    let (words, time) = (Vec::from_iter(log.split_whitespace()), Timestamp::new(1));
    let batches = (0..).map(Offset::new).zip(&words).filter_map(|(at, word)| {
        let (id, (epoch, serial)) =
            (ProducerId::new(word.as_bytes()[0].into()), Default::default());
        let record = |it: Builder| it.record(time, None, None).finish();
        let batch = match word.as_bytes() {
            b"_" | b"~" | b"?" => return None,
            b"." => record(Builder::new()),
            [_, b'+'] => Submitted::marker(id, epoch, Outcome::Commit, serial, time),
            [_, b'-'] => Submitted::marker(id, epoch, Outcome::Abort, serial, time),
            _ => record(Builder::new().transactional(Stamp { id, epoch, sequence: None })),
        };
        (at >= from).then(|| batch.place(at, LeaderEpoch::new(0), time))
    });
    let mut records = Vec::new();
    batches.take(most).for_each(|it| it.write(&mut records));
    let marked_from = words.iter().rposition(|it| *it == "?").map_or(0, |it| it + 1);
    let unpurged_from = words.iter().position(|it| *it == "~").map(|it| Offset::new(it as u64));
    let [end, marked_from] = [words.len(), marked_from].map(|it| Offset::new(it as u64));
    (
        Copied::read(records.into(), (from, None), "old").unwrap().batches,
        SourceLog { end, marked_from, unpurged_from },
    )
}

fn locate(copy: &[Batch]) -> OpenTransactions {
    let mut open = BTreeMap::new();
    for (id, header) in copy.iter().filter_map(|it| Some((producer_of(it)?, it.header))) {
        match header.contents.kind {
            Kind::Transactional => _ = open.entry(id).or_insert(header.base),
            _ => _ = open.remove(&id),
        }
    }
    OpenTransactions::new(open.into_iter().collect())
}

/// Continues a copy. Once it is beyond `crash_at`, it is cut back to there, and all is forgotten.
fn go_on(copy: &str, source: &str, most: usize, crash_at: u64) -> Result<String, HaltCause> {
    let (mut copy, mut crash_at) = (read(copy, Offset::ZERO, 99).0, Some(Offset::new(crash_at)));
    let (mut open, mut crashed) = (locate(&copy), copy.len());
    for _ in 0..99 {
        let end = copy.last().map_or(Offset::ZERO, |it| it.header.end());
        if let Some(at) = crash_at.take_if(|it| *it < end) {
            crashed = crashed.max(copy.partition_point(|it| it.header.end() <= at));
            copy.truncate(crashed);
            open = locate(&copy);
            continue;
        }
        let (batches, log) = read(source, open.search_from().unwrap_or(end), most);
        match batches.last().map(|it| it.header.end()) {
            None => return Ok(Vec::from_iter(copy.iter().map(word)).join(" ")),
            Some(reached) if open.search_from().is_some() => open.search(&batches, reached, log),
            Some(_) => copy.extend(open.admit(batches, log)?),
        }
    }
    panic!("{source} is never copied")
}

fn word(batch: &Batch) -> String {
    let id = producer_of(batch).map_or('.', |it| char::from(it.get() as u8));
    match batch.header.contents.kind {
        _ if batch.is_empty() => vec!["_"; batch.header.contents.span as usize].join(" "),
        Kind::Marker { outcome: Outcome::Commit, .. } => format!("{id}+"),
        Kind::Marker { outcome: Outcome::Abort, .. } => format!("{id}-"),
        _ => id.into(),
    }
}

/// Takes what was copied, what the source has now, and what the copy must become.
fn check(stories: &[[&str; 3]]) {
    for [copy, source, expected] in stories {
        for (most, crash_at) in (1..12).flat_map(|most| (0..12).map(move |it| (most, it))) {
            let outcome = go_on(copy, source, most, crash_at);
            assert_eq!(outcome.as_deref(), Ok(*expected), "{source}, {most}, {crash_at}");
        }
    }
}

#[test]
fn a_transaction_whose_abort_was_purged_is_not_committed_by_its_producers_next() {
    check(&[
        ["a", "_ _ a a+", "a a- a a+"],
        ["a a .", "_ _ . _ _ a+ .", "a a . a- _ a+ ."],
        ["a", "_ . . _ .", "a . . a- ."],
        ["a b", "_ b _ b b+ a a+", "a b a- b b+ a a+"],
    ]);
}

#[test]
fn a_transaction_of_which_compaction_has_left_any_record_keeps_its_own_marker() {
    check(&[
        ["a . . a", "_ . . a _ a+", "a . . a _ a+"],
        ["a", "_ a _ a+", "a a _ a+"],
        ["", "a b _ a _ b a+ _ . b+", "a b _ a _ b a+ _ . b+"],
    ]);
}

#[test]
fn a_hole_that_is_too_small_for_the_substitutes_halts_the_copy() {
    let go_on = |source| go_on("a b", source, 9, 99);
    assert_eq!(go_on("_ _ _ a- b b+").as_deref(), Ok("a b b- a- b b+"));
    assert_eq!(go_on("_ _ _ a+ b b+"), Err(HaltCause::Compacted));
    assert_eq!(go_on("_ _ _ a b a+ b+"), Err(HaltCause::Compacted));
    assert_eq!(go_on("_ _ _ ."), Err(HaltCause::Compacted));
}

#[test]
fn a_transaction_whose_producer_aborts_next_takes_no_offset_of_a_small_hole() {
    check(&[
        ["a b", "_ _ _ a b a- b- a a+", "a b _ a b a- b- a a+"],
        ["a b", "_ _ _ . _ . a- b-", "a b _ . _ . a- b-"],
        ["a b c", "_ _ _ _ a b c a- b+ c-", "a b c b- a b c a- b+ c-"],
    ]);
}

#[test]
fn an_abort_that_is_purged_while_it_is_awaited_gets_a_substitute() {
    let mut open = locate(&read("a b", Offset::ZERO, 9).0);
    let mut go_on_from = |source, from| loop {
        let (batches, log) = read(source, open.search_from().unwrap_or(Offset::new(from)), 1);
        let reached = batches.last().unwrap().header.end();
        if open.search_from().is_some() {
            open.search(&batches, reached, log);
        } else if let admitted @ [_, ..] = &open.admit(batches, log).unwrap()[..] {
            break Vec::from_iter(admitted.iter().map(word)).join(" ");
        }
    };
    assert_eq!(go_on_from("_ _ _ . a- b- a a+", 2), "_ .");
    assert_eq!(go_on_from("_ _ _ . _ b- a a+", 4), "a- b-");
}

/// The hole's last offset may have had the abort of `b`.
#[test]
fn a_hole_that_is_too_small_is_not_passed_if_it_only_seems_recent() {
    for source in ["_ _ _ a b a+ b+", "_ _ ? a b a+ b+"] {
        assert_eq!(go_on("a b", source, 9, 99), Err(HaltCause::Compacted));
    }
}

#[test]
fn a_transaction_that_may_have_committed_a_purged_tombstone_waits_for_a_comparison() {
    let gone = ["_ _ a a+", "_ _ a a-", "_ _ .", "_ . _ a+"].map(|it| (it, true));
    for (source, waits) in gone.into_iter().chain([("a _ a+", false)]) {
        for most in 1..5 {
            let (mut open, end) = (
                locate(&read("a", Offset::ZERO, 1).0),
                Offset::new(1 + u64::from(source.starts_with("_ ."))),
            );
            let (batches, log) = read(source, end, most);
            assert_eq!(open.admit(batches, log).map(|it| it.len()), Ok(0));
            let (batches, log) = read(source, Offset::ZERO, 9);
            open.search(&batches, log.end, log);
            assert_eq!(open.crossing(end).is_some(), waits, "{source}");
        }
    }
    check(&[["a", "_ a _ a+", "a a _ a+"], ["a", "_ a+ _ .", "a a+ _ ."]]);
}

#[test]
fn a_transaction_that_has_passed_one_hole_is_searched_for_again_at_the_next() {
    let mut open = OpenTransactions::default();
    let (batches, log) = read("a _ .", Offset::ZERO, 9);
    assert_eq!(open.admit(batches, log).map(|it| it.len()), Ok(3));

    let (batches, log) = read("_ _ . _ a a-", Offset::new(3), 9);
    assert_eq!(open.admit(batches, log).map(|it| it.len()), Ok(0));
    assert_eq!(open.search_from(), Some(Offset::ZERO));
}

#[test]
fn a_lost_marker_gets_a_substitute_with_the_sources_outcome() {
    check(&[
        ["", "a ? .", "a a+ ."],
        ["", "a ? a a-", "a a+ a a-"],
        ["", "a ? . . a", "a a+ . . a"],
        ["", "a ? _ a- ? .", "a a+ _ a- _ ."],
        ["a", "_ ? a a+", "a a- a a+"],
        ["a b", "_ b ? ? a a+ b b-", "a b a- b+ a a+ b b-"],
    ]);
}

#[test]
fn a_transaction_from_before_a_loss_is_committed_only_after_its_last_batch() {
    check(&[
        ["", "a a a+ ? .", "a a a+ _ ."],
        ["", "a b ? . a a+", "a b b+ . a a+"],
        ["", "a _ a _ a ? .", "a _ a _ a a+ ."],
    ]);
}

#[test]
fn a_hole_that_has_held_no_marker_takes_no_substitute() {
    check(&[
        ["a b", "_ _ ~ a b a+ b+", "a b _ a b a+ b+"],
        ["a b c", "_ _ _ ~ a+ b- _ c+", "a b c _ a+ b- _ c+"],
        ["a", "_ _ a ~ a+", "a a- a _ a+"],
    ]);
}

#[test]
#[should_panic(expected = "a sound copy halts")]
fn two_transactions_whose_records_are_gone_pass_a_hole_of_one_offset() {
    assert!(go_on("a b", "_ _ _ a b a+ b+", 9, 99).is_ok(), "a sound copy halts");
}
