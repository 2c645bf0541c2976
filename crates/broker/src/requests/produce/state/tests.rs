//! Each test is a table: the batches of one producer in order, and the decision that is due on each.

use Decision::{Append, Inherit, Refuse, SlowDown};
use ErrorCode::*;
use Verdict::*;
use hawser_format::Octets;

use super::*;

/// A batch of one record. Equal letters are equal records.
fn batch(sequence: u32, letter: char) -> Attempt {
    let fingerprint = Octets([letter as u8; 5]).into();
    let records = Records { fingerprint, max_timestamp: Timestamp::new(0), first: letter.into() };
    let (connection, sequence) = (ConnectionId(2), Sequence::new(sequence));
    Attempt { connection, sequence, span: 1, records, may_reuse: false }
}

fn reusing(sequence: u32, letter: char) -> Attempt {
    Attempt { may_reuse: true, ..batch(sequence, letter) }
}

fn on(connection: u64, attempt: Attempt) -> Attempt {
    Attempt { connection: ConnectionId(connection), ..attempt }
}

/// The log expects sequence 5.
fn is(verdict: Verdict) -> Facts {
    Facts {
        now: Instant::default(),
        verdict,
        due: Sequence::new(5),
        is_behind: matches!(verdict, SequenceUsed | Forgotten),
        is_alone: false,
        missing: Missing::Unexplained,
        inherited: None,
        obstacle: None,
        forbidden: None,
        bypasses_transaction: false,
    }
}

fn after(missing: Missing) -> Facts {
    Facts { missing, ..is(OutOfOrder) }
}

fn too_large(verdict: Verdict) -> Facts {
    Facts { forbidden: Some(MessageTooLarge), ..is(verdict) }
}

fn under_min_isr(verdict: Verdict) -> Facts {
    Facts { obstacle: Some(Refuse(NotEnoughReplicas)), ..is(verdict) }
}

fn reject(code: ErrorCode) -> Decision {
    Decision::Reject { code, frees_sequence: false }
}

fn free(code: ErrorCode) -> Decision {
    Decision::Reject { code, frees_sequence: true }
}

#[track_caller]
fn check(rows: &[(Attempt, Facts, Decision)]) {
    let mut state = State::default();
    for (row, (attempt, facts, due)) in rows.iter().enumerate() {
        let (next, decision) = state.step(attempt, &Event::Arrived(*facts));
        assert_eq!(decision, *due, "in row {row}, from {state:?}");
        if State::is_irrelevant(attempt, facts) {
            assert_eq!(State::default().step(attempt, &Event::Arrived(*facts)).1, decision);
        }
        state = next;
        if let Decision::Reject { code, frees_sequence: true } = decision {
            state = state.step(attempt, &Event::Rejected(code)).0;
        }
    }
}

#[test]
fn a_producer_that_is_in_order_goes_by_the_log_however_often_it_insists() {
    let pipelined = |verdict| Facts { inherited: Some(RequestTimedOut), ..is(verdict) };
    for (facts, due) in [
        (is(Next), Append),
        (is(OutOfOrder), reject(OutOfOrderSequenceNumber)),
        (is(SequenceUsed), reject(OutOfOrderSequenceNumber)),
        (is(Forgotten), reject(UnknownProducerId)),
        (under_min_isr(Fenced), reject(InvalidProducerEpoch)),
        (under_min_isr(OutOfOrder), Refuse(NotEnoughReplicas)),
        (Facts { obstacle: Some(SlowDown), ..is(Next) }, SlowDown),
        (pipelined(OutOfOrder), Inherit(RequestTimedOut)),
        (pipelined(Forgotten), Inherit(RequestTimedOut)),
        (pipelined(Next), Append),
        (after(Missing::InFlight), AGAIN),
        (too_large(Next), reject(MessageTooLarge)),
        (Facts { bypasses_transaction: true, ..is(Next) }, reject(InvalidTxnState)),
        (Facts { bypasses_transaction: true, ..is(Unverifiable) }, reject(InvalidTxnState)),
    ] {
        check(&['a', 'a', 'b'].map(|letter| (batch(7, letter), facts, due)));
    }
}

#[test]
fn a_producer_whose_place_is_lost_resumes_at_its_oldest_batch() {
    check(&[
        (batch(11, 'b'), is(Unverifiable), AGAIN),
        (batch(12, 'c'), is(Unverifiable), AGAIN),
        (batch(10, 'a'), is(Unverifiable), Append),
    ]);
}

#[test]
fn a_batch_does_not_pass_an_earlier_one_that_the_leader_has_seen() {
    let at = |seconds| Facts {
        now: Instant::default() + Duration::from_secs(seconds),
        ..is(Unverifiable)
    };
    let [first, second] = [batch(10, 'a'), batch(11, 'b')];
    let start = [first, second, second, second].map(|it| (it, at(1), AGAIN));
    for end in [(first, at(2), Append), (second, at(10), AGAIN), (second, at(11), Append)] {
        check(&[&start[..], &[end]].concat());
    }
}

#[test]
fn a_retry_whose_first_batch_is_refused_for_another_reason_must_start_again() {
    check(&[
        (batch(11, 'b'), is(Unverifiable), AGAIN),
        (batch(12, 'c'), is(Unverifiable), AGAIN),
        (batch(10, 'a'), under_min_isr(Unverifiable), Refuse(NotEnoughReplicas)),
        (batch(11, 'b'), is(Unverifiable), AGAIN),
        (batch(12, 'c'), is(Unverifiable), AGAIN),
        (batch(10, 'a'), is(Unverifiable), Append),
    ]);
}

#[test]
fn a_late_batch_on_an_abandoned_connection_is_not_the_start_of_a_retry() {
    check(&[
        (batch(10, 'a'), is(Unverifiable), AGAIN),
        (batch(11, 'b'), is(Unverifiable), AGAIN),
        (on(1, batch(11, 'b')), is(Unverifiable), AGAIN),
        (on(3, batch(10, 'a')), is(Unverifiable), Append),
    ]);
}

#[test]
fn after_skipped_records_only_a_batch_that_begins_two_retries_is_appended() {
    check(&[
        (batch(9, 'a'), after(Missing::Skipped), AGAIN),
        (batch(9, 'b'), after(Missing::Skipped), AGAIN),
        (batch(9, 'c'), after(Missing::Skipped), AGAIN),
        (batch(9, 'c'), after(Missing::Skipped), Append),
    ]);
}

#[test]
fn a_producer_goes_on_after_batches_that_failed_for_good_and_the_proof_serves_once() {
    check(&[
        (batch(5, 'a'), too_large(Next), reject(MessageTooLarge)),
        (batch(6, 'b'), too_large(OutOfOrder), reject(MessageTooLarge)),
        (batch(8, 'd'), is(OutOfOrder), reject(OutOfOrderSequenceNumber)),
        (batch(7, 'c'), after(Missing::InFlight), AGAIN),
        (batch(7, 'c'), after(Missing::InFlight), Append),
        (batch(7, 'e'), is(OutOfOrder), reject(OutOfOrderSequenceNumber)),
    ]);
}

#[test]
fn a_producer_that_splits_a_failed_batch_skips_none_of_it() {
    let later = Facts { due: Sequence::new(6), ..is(OutOfOrder) };
    check(&[
        (Attempt { span: 2, ..batch(5, 'a') }, too_large(Next), reject(MessageTooLarge)),
        (batch(7, 'c'), is(OutOfOrder), AGAIN),
        (batch(5, 'a'), under_min_isr(Next), Refuse(NotEnoughReplicas)),
        (batch(7, 'c'), is(OutOfOrder), AGAIN),
        (batch(5, 'a'), is(Next), Append),
        (batch(7, 'c'), later, reject(OutOfOrderSequenceNumber)),
    ]);
}

#[test]
fn a_batch_that_an_earlier_leader_may_have_rejected_costs_one_more_failure() {
    check(&[
        (reusing(6, 'b'), after(Missing::Rejected), reject(OutOfOrderSequenceNumber)),
        (reusing(7, 'c'), after(Missing::Rejected), AGAIN),
        (reusing(7, 'c'), after(Missing::Rejected), Append),
    ]);
}

#[test]
fn a_used_sequence_is_taken_again_only_for_other_records_after_a_final_error() {
    for (verdict, code) in
        [(SequenceUsed, OutOfOrderSequenceNumber), (Forgotten, UnknownProducerId)]
    {
        let mut repacked = on(3, reusing(4, 'c'));
        repacked.records.first = 'a'.into();
        check(&[
            (reusing(4, 'a'), is(verdict), free(code)),
            (reusing(4, 'a'), is(verdict), free(code)),
            (on(1, reusing(4, 'b')), is(verdict), free(code)),
            (repacked, is(verdict), free(code)),
            (on(3, reusing(4, 'd')), too_large(verdict), reject(MessageTooLarge)),
            (on(3, reusing(4, 'e')), is(verdict), Append),
            (on(3, reusing(4, 'f')), is(verdict), free(code)),
        ]);
    }
}

#[test]
fn late_batches_on_a_replaced_connection_free_no_sequence() {
    check(&[
        (reusing(5, 'c'), is(Next), Append),
        (on(1, reusing(4, 'a')), is(SequenceUsed), free(OutOfOrderSequenceNumber)),
        (on(1, reusing(4, 'b')), is(SequenceUsed), free(OutOfOrderSequenceNumber)),
    ]);
}
