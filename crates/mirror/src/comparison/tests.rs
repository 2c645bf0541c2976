use hawser_model::{LeaderEpoch, ProducerEpoch, ProducerId, Timestamp, TransactionSerial};
use hawser_protocol::batch::{Builder, Outcome, Stamp, Submitted};

use super::*;

/// A word for each offset: `k=v`, a tombstone `k`, a hole `-`, a lost offset `?`, an expired one `^`, a transaction's
/// `+k=v`, its `COMMIT` or `ABORT`, or a substitute `commit` or `abort`. A read brings one offset.
pub fn read(log: &str, from: Offset) -> Excerpt {
    let (words, time) = (Vec::from_iter(log.split_whitespace()), Timestamp::new(1));
    let (id, epoch) = (ProducerId::new(7), ProducerEpoch::default());
    let marker =
        |outcome, time| Submitted::marker(id, epoch, outcome, TransactionSerial::new(0), time);
    let record = |builder: Builder, word: &str| {
        let mut parts = word.split('=').map(str::as_bytes);
        builder.record(time, parts.next(), parts.next()).finish()
    };
    let chunk = words.get(from.get() as usize).map(|&word| {
        let batch = match word {
            "-" | "?" | "^" => Submitted::skip(1),
            "COMMIT" => marker(Outcome::Commit, time),
            "ABORT" => marker(Outcome::Abort, time),
            "commit" => marker(Outcome::Commit, Timestamp::new(-1)),
            "abort" => marker(Outcome::Abort, Timestamp::new(-1)),
            _ if let Some(word) = word.strip_prefix('+') => {
                record(Builder::new().transactional(Stamp { id, epoch, sequence: None }), word)
            }
            _ => record(Builder::new(), word),
        };
        Chunk { range: from..from + 1, batches: vec![batch.place(from, LeaderEpoch::new(0), time)] }
    });
    let start = words.iter().take_while(|it| **it == "^").count();
    let marked_from = words.iter().rposition(|it| *it == "?").map_or(0, |it| it + 1);
    let [start, end, marked_from] =
        [start, words.len(), marked_from].map(|it| Offset::new(it as u64));
    Excerpt { log: start..end, chunk, marked_from }
}

/// The source and the copy are in their next state at each read, and stay in their last.
fn compare(is_compacted: bool, states: &[[&str; 2]]) -> Result<(), HaltCause> {
    let mut comparison = Comparison::new(is_compacted);
    for step in 0..100 {
        for side in [Side::Source, Side::Copy] {
            if let Some(from) = comparison.wants(side) {
                comparison
                    .take(side, read(states[step.min(states.len() - 1)][side as usize], from));
            }
        }
        if comparison.advance()? {
            return Ok(());
        }
    }
    panic!("{states:?} came to no conclusion")
}

fn differs_at(offset: u64) -> Result<(), HaltCause> {
    Err(HaltCause::Truncated(Offset::new(offset)))
}

#[test]
fn without_compaction_every_record_that_has_not_expired_must_be_the_same() {
    for (logs, verdict) in [
        (["", ""], Ok(())),
        (["^ b=1 +c=1 COMMIT", "a=1 b=1 +c=1 COMMIT"], Ok(())),
        (["a=1 b=2 c=1", "a=1 b=1 c=1"], differs_at(1)),
        (["- a=2", "a=1 a=2"], differs_at(0)),
        (["a=1 a=2", "- a=2"], differs_at(0)),
        (["+a=1 ABORT b=1", "+a=1 COMMIT b=1"], differs_at(1)),
    ] {
        assert_eq!(compare(false, &[logs]), verdict, "{logs:?}");
    }
}

#[test]
fn either_side_may_be_compacted_further_than_the_other() {
    for [one, other] in [
        ["a=1 b=1 a=2", "- b=1 a=2"],
        ["a=1 a b=1", "- - b=1"],
        ["a=1 +a=2 ABORT b=1", "a=1 - - b=1"],
        ["+a=1 COMMIT +a=2 COMMIT +a=3", "- - +a=2 COMMIT +a=3"],
        ["+a=1 a=2 COMMIT b=1", "- a=2 - b=1"],
    ] {
        assert_eq!(compare(true, &[[one, other]]), Ok(()), "{one}");
        assert_eq!(compare(true, &[[other, one]]), Ok(()), "{one}");
    }
}

#[test]
fn a_tombstone_or_a_marker_that_was_purged_before_it_was_copied_is_found() {
    for logs in [
        ["- - b=1", "a=1 - b=1"],
        ["- - b=1", "+a=1 - b=1"],
        ["- - +b=1 COMMIT", "+a=1 - +b=1 COMMIT"],
    ] {
        assert_eq!(compare(true, &[logs]), Err(HaltCause::Compacted), "{logs:?}");
    }
}

#[test]
fn a_substitute_for_a_purged_marker_is_no_difference() {
    for source in ["a=1 - - +b=1 COMMIT", "a=1 +a ABORT +b=1 COMMIT"] {
        assert_eq!(compare(true, &[[source, "a=1 +a abort +b=1 COMMIT"]]), Ok(()), "{source}");
    }
}

#[test]
fn before_a_loss_a_copy_may_have_aborted_records_that_its_source_withholds_but_no_others() {
    for (logs, verdict) in [
        (["- ABORT ? b=1", "+a=1 ABORT - b=1"], Ok(())),
        (["- +b=1 ? ? +b=2 ABORT", "- +b=1 commit - +b=2 ABORT"], Ok(())),
        (["- ? +b=1 COMMIT", "+a=1 abort +b=1 COMMIT"], Ok(())),
        (["- COMMIT ? b=1", "+a=1 COMMIT - b=1"], differs_at(0)),
        (["- ? +b=1 COMMIT", "+a=1 - +b=1 COMMIT"], differs_at(0)),
        (["? - ABORT b=1", "- +a=1 ABORT b=1"], differs_at(1)),
        (["? b=1", "a=1 b=1"], differs_at(0)),
    ] {
        assert_eq!(compare(false, &[logs]), verdict, "{logs:?}");
    }
}

#[test]
fn a_restored_source_is_found_although_it_has_compacted_away_all_that_it_wrote_anew() {
    assert_eq!(compare(true, &[["a=1 - b=1", "a=1 a b=1"]]), differs_at(0));
    assert_eq!(compare(true, &[["a=1 - b=1", "a=1 a=2 b=1"]]), differs_at(0));
}

#[test]
fn compaction_and_retention_that_overtake_a_comparison_are_no_difference() {
    let purged = [["- a=2 a b=1", "a=1 a=2 a b=1"]; 2];
    let stories: [&[[&str; 2]]; 3] = [
        &[purged[0], purged[1], ["- - - b=1", "a=1 a=2 a b=1"]],
        &[["b=1 a=1"; 2], ["b=1 - a=2", "b=1 a=1"], ["b=1 - - a=3", "b=1 a=1 - a=3"]],
        &[["- b=1 c=1", "a=1 b=1 c=1"], ["^ ^ c=1", "a=1 b=1 c=1"]],
    ];
    for story in stories {
        assert_eq!(compare(true, story), Ok(()), "{story:?}");
    }
}
