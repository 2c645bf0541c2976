//! The loss is in the transaction coordinator's log.

use std::time::Duration;

use hawser_protocol::peer::admin::Doubt;

use super::*;
use crate::late_requests::lead_elsewhere;
use crate::write_offs::elect_the_stale_replica;

#[derive(Clone, Copy, Debug)]
enum Step {
    Debit,
    Credit,
    End(Outcome),
    /// The marker does not reach the credit's partition.
    EndInPart(Outcome),
    /// No marker arrives for this long.
    EndSlowly(Outcome, Duration),
    /// Another instance of the producer starts, and this one does not hear of it.
    Fence,
}
use Step::{Credit, Debit, End, EndInPart, EndSlowly, Fence};

/// The coordinator keeps the records of the first steps, and loses those of the others.
fn lose_steps(protocol: Protocol, kept: &[Step], lost: &[Step]) -> (Sim, Story) {
    println!("{kept:?} are kept, and {lost:?} lost");
    let (mut sim, mut story) = story_on(HARMED, SPARED, protocol);
    let (credits, log) = (sim.create_partition([E, D, SPARED[2]]), story.truck.log);
    let mut take = |sim: &mut Sim, step: &Step| match *step {
        Debit => story.write(sim).unwrap(),
        Credit => story.write_to(sim, credits).unwrap(),
        End(outcome) => story.end(sim, outcome).unwrap(),
        EndInPart(outcome) => {
            sim.lose(|it| it.to == E && is_marker(it));
            let unanswered = story.truck.identity;
            story.end(sim, outcome).unwrap();
            story.truck.identity = unanswered;
        }
        EndSlowly(outcome, delay) => {
            let lossy = sim.lose(is_marker);
            sim.after(delay, move |sim| sim.clear(lossy));
            story.end(sim, outcome).unwrap();
        }
        Fence => _ = Truck::new(sim, "truck", protocol, credits),
    };
    kept.iter().for_each(|step| take(&mut sim, step));
    lose_tail(&mut sim, log, |sim| lost.iter().for_each(|step| take(sim, step)));
    (sim, story)
}

/// Loses each tail of a history, with each sequel, and expects so many transactions in doubt.
fn lose_each_tail(history: &[Step], in_doubt: usize) {
    PROTOCOLS.into_iter().for_each(|it| lose_each_tail_in(it, history, in_doubt));
}

fn lose_each_tail_in(protocol: Protocol, history: &[Step], in_doubt: usize) {
    for sequel in SEQUELS {
        for (kept, lost) in (0..history.len()).map(|count| history.split_at(count)) {
            let (mut sim, mut story) = lose_steps(protocol, kept, lost);

            story.attempt(&mut sim, sequel);

            assert_eq!(story.audit(&mut sim), in_doubt);
        }
    }
}

#[test]
fn no_timer_ends_a_transaction_whose_coordinator_has_lost_records() {
    lose_each_tail(&[Debit, Credit], 2);
}

#[test]
fn a_commit_that_its_coordinator_has_lost_has_one_outcome_in_all_partitions() {
    lose_each_tail(&[Debit, Credit, EndInPart(Commit)], 1);
}

#[test]
fn a_lost_commit_whose_marker_has_reached_no_partition_is_left_to_the_operator() {
    lose_each_tail(&[Debit, EndSlowly(Commit, seconds(3600))], 1);
}

#[test]
fn a_lost_abort_whose_marker_was_slow_is_not_undone_by_the_next_transaction() {
    lose_each_tail_in(Protocol::V1, &[Debit, EndSlowly(Abort, millis(300))], 0);
}

/// A v1 abort is answered only once its markers are committed.
#[test]
fn an_abort_that_its_coordinator_has_lost_has_one_outcome_in_all_partitions() {
    lose_each_tail_in(Protocol::V2, &[Debit, Credit, EndInPart(Abort)], 1);
}

/// The same batches and markers survive as of a lost commit, but the credit is not of that transaction.
#[test]
fn a_transaction_that_only_follows_a_lost_commit_is_not_committed_with_it() {
    lose_each_tail(&[Debit, End(Commit), Credit], 1);
}

#[test]
fn a_commit_is_not_taken_for_a_repeat_of_the_one_before() {
    lose_each_tail(&[Debit, End(Commit), Debit], 1);
}

#[test]
fn a_commit_is_not_granted_to_a_producer_whose_fencing_was_lost() {
    lose_each_tail(&[Debit, Fence], 0);
    let (mut sim, mut story) = lose_steps(Protocol::V1, &[Credit, End(Commit)], &[Debit, Fence]);
    story.crowd_out(&mut sim);
    assert_eq!(story.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
}

#[test]
fn a_transaction_that_has_ended_everywhere_needs_no_operator() {
    lose_each_tail(&[Debit, End(Commit)], 0);
    lose_each_tail(&[Debit, End(Abort)], 0);
}

#[test]
fn a_decision_that_its_coordinator_has_kept_needs_no_operator() {
    for (protocol, outcome) in
        [(Protocol::V1, Commit), (Protocol::V2, Commit), (Protocol::V2, Abort)]
    {
        let (mut sim, mut story) = lose_steps(protocol, &[Debit, Credit, EndInPart(outcome)], &[]);

        assert_eq!(story.audit(&mut sim), 0);
    }
}

#[test]
fn a_retired_producer_id_is_granted_nothing() {
    for protocol in PROTOCOLS {
        for lost in [&[Debit][..], &[Debit, End(Commit)]] {
            let (mut sim, mut story) = lose_steps(protocol, &[], lost);
            let other = sim.create_partition(SPARED);

            assert!(story.truck.write(&mut sim, "more").is_err());
            assert!(story.write_to(&mut sim, other).is_err());
            lead_elsewhere(&mut sim, story.truck.log, |_| {});
            for outcome in [Abort, Commit] {
                assert_eq!(story.end(&mut sim, outcome), Err(ErrorCode::ProducerFenced));
            }
        }
    }
}

#[test]
fn a_commit_does_not_wait_for_an_offline_partition_that_is_not_its_own() {
    for protocol in PROTOCOLS {
        let (mut sim, mut story) = story_on(HARMED, SPARED, protocol);
        let lone = sim.create_partition([SPARED[2]]);
        story.write(&mut sim).unwrap();
        lose_tail(&mut sim, story.truck.log, |_| {});
        sim.kill(SPARED[2], Crash);
        sim.run_until(|sim| sim.leader(lone).is_none());
        sim.clear_all();

        assert_eq!(story.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
        story.restart(&mut sim);
        story.transact(&mut sim, Commit).unwrap();

        let listed = sim.transactions_in_doubt();
        let [it] = &listed[..] else { panic!("{listed:?}") };
        assert!(matches!(it.cause, Doubt::CoordinatorLoss(_)));
        assert_eq!((it.transactional_id.as_deref(), it.decided), (Some("truck"), None));
    }
}

#[test]
fn a_transaction_stays_in_doubt_through_further_losses() {
    for is_in_partition in [false, true] {
        let (mut sim, mut story) = lose_steps(Protocol::V1, &[], &[]);
        let Truck { log, scans, .. } = story.truck;
        story.restart(&mut sim);
        lose_tail(&mut sim, log, |sim| story.write(sim).unwrap());
        story.attempt(&mut sim, Sequel::Restarts(Commit));
        if is_in_partition {
            swap(&mut sim, scans, log);
        }
        lose_tail(&mut sim, if is_in_partition { scans } else { log }, |_| {});

        story.attempt(&mut sim, Sequel::GoesOn(Commit));

        assert_eq!(story.audit(&mut sim), 1);
    }
}

#[test]
fn the_next_transaction_does_not_decide_one_whose_record_an_unclean_election_lost() {
    let (mut sim, mut story) = story_on(HARMED, SPARED, Protocol::V1);
    story.transact(&mut sim, Commit).unwrap();
    lose_follower(&mut sim, story.truck.log, C);
    story.write(&mut sim).unwrap();
    elect_the_stale_replica(&mut sim, story.truck.log);

    story.restart(&mut sim);
    story.transact(&mut sim, Commit).unwrap();

    assert_eq!(story.audit(&mut sim), 1);
}
