//! A producer asks to commit a transaction of which its coordinator has lost a part.

use hawser_protocol::peer::transaction::Message::ListOpen;

use super::*;
use crate::late_requests::lead_elsewhere;

/// The producer asks to commit its last batch, and may be refused.
fn a_granted_commit_holds(mut sim: Sim, mut truck: Truck) {
    sim.run_for(millis(300));
    let answer = truck.end(&mut sim, Commit);
    assert!(matches!(answer, Ok(()) | Err(ErrorCode::InvalidTxnState)), "{answer:?}");
    let is_granted = answer.is_ok();
    sim.clear_all();
    sim.run_for(seconds(70));
    let outcome = outcomes(&mut sim, &truck).pop().unwrap();
    assert!(!is_granted || outcome == Some(Commit), "the commit was granted, but got {outcome:?}");
}

#[test]
fn a_commit_is_not_taken_for_a_repeat_by_a_coordinator_that_has_lost_its_transaction() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    transact(&mut sim, &mut truck, "first", Commit);
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

    a_granted_commit_holds(sim, truck);
}

#[test]
fn a_commit_is_not_taken_for_that_of_the_transaction_before_whose_end_was_skipped() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    begin_with(&mut sim, &mut truck, "first");
    lose_tail(&mut sim, truck.log, |sim| {
        truck.end(sim, Commit).unwrap();
        sim.run_for(millis(100));
        begin_with(sim, &mut truck, "forgotten");
    });

    a_granted_commit_holds(sim, truck);
}

#[test]
fn a_commit_holds_in_a_partition_whose_addition_the_coordinator_skipped() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    truck.protocol = Protocol::V2;
    let other = sim.create_partition(SPARED);
    begin_with(&mut sim, &mut truck, "known");
    (truck.scans, truck.sequence) = (other, Default::default());
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

    a_granted_commit_holds(sim, truck);
}

#[test]
fn a_commit_is_not_granted_for_only_what_its_transaction_wrote_after_a_skip() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, mut truck) = truck_on(HARMED, SPARED);
        truck.protocol = protocol;
        let (debits, credits) = (truck.scans, sim.create_partition(SPARED));
        lose_tail_unsurveyed(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));
        (truck.scans, truck.sequence) = (credits, Default::default());
        begin_with(&mut sim, &mut truck, "known");
        sim.clear_all();
        lead_elsewhere(&mut sim, truck.log, |_| {});

        truck.scans = debits;
        a_granted_commit_holds(sim, truck);
    }
}

/// Until the obstacles are cleared, no leader hears a coordinator's question for its open transactions.
fn lose_tail_unsurveyed(sim: &mut Sim, partition: PartitionId, lost: impl FnOnce(&mut Sim)) {
    let is_kept_back = |it: &_| matches!(it, FindUnfinished(..) | ListOpen(..));
    lose_tail_and(sim, partition, is_kept_back, lost);
}

#[test]
fn a_commit_waits_for_a_leader_that_has_not_listed_its_open_transactions() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    transact(&mut sim, &mut truck, "first", Commit);
    lose_tail_unsurveyed(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

    assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::CoordinatorLoadInProgress));
    sim.clear_all();
    sim.run_for(millis(300));
    assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::InvalidTxnState));

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
    transact(&mut sim, &mut truck, "next", Commit);
    assert_eq!(outcomes(&mut sim, &truck), [Commit, Abort, Commit].map(Some));
}

#[test]
fn a_commit_stays_refused_once_its_partition_has_aborted_it() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    transact(&mut sim, &mut truck, "first", Commit);
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));
    sim.clear_all();
    sim.run_for(seconds(70));
    lead_elsewhere(&mut sim, truck.log, |_| {});

    a_granted_commit_holds(sim, truck);
}

#[test]
fn a_transaction_that_is_known_in_full_commits_once_the_leaders_have_answered() {
    for protocol in [Protocol::V1, Protocol::V2] {
        for is_late in [false, true] {
            let (mut sim, mut truck) = truck_on(HARMED, SPARED);
            truck.protocol = protocol;
            transact(&mut sim, &mut truck, "first", Abort);
            begin_with(&mut sim, &mut truck, "open");
            lose_tail_unsurveyed(&mut sim, truck.log, |_| {});
            if is_late {
                sim.run_for(seconds(4));
                assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::CoordinatorLoadInProgress));
            }
            sim.clear_all();
            sim.run_for(millis(300));

            truck.end(&mut sim, Commit).unwrap();
            transact(&mut sim, &mut truck, "next", Commit);

            assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit, Commit].map(Some));
        }
    }
}

#[test]
fn a_silent_partition_costs_a_producer_only_its_first_transaction() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    begin_with(&mut sim, &mut truck, "open");
    lose_tail_unsurveyed(&mut sim, truck.log, |_| {});
    assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::CoordinatorLoadInProgress));
    sim.run_for(seconds(20));
    assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
    transact(&mut sim, &mut truck, "next", Commit);

    assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit].map(Some));
}

#[test]
fn a_repeated_commit_completes_one_whose_decision_was_skipped() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, mut truck) = truck_on(HARMED, SPARED);
        truck.protocol = protocol;
        begin_with(&mut sim, &mut truck, "committed");
        let unanswered = truck.identity;
        lose_tail(&mut sim, truck.log, |sim| {
            sim.lose(|it| matches!(it.message, Some(Message::Transaction(WriteMarker(_)))));
            truck.end(sim, Commit).unwrap();
        });

        truck.identity = unanswered;
        truck.end(&mut sim, Commit).unwrap();

        sim.run_for(seconds(1));
        assert_eq!(outcomes(&mut sim, &truck), [Some(Commit)]);
    }
}

#[test]
fn a_commit_is_not_granted_for_a_forgotten_transaction_in_a_silent_partition() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    transact(&mut sim, &mut truck, "first", Commit);
    lose_tail_unsurveyed(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));
    sim.run_for(seconds(5));

    assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::CoordinatorLoadInProgress));
    sim.clear_all();
    a_granted_commit_holds(sim, truck);
}

#[test]
fn a_commit_is_not_granted_to_a_producer_whose_fencing_was_skipped() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, mut truck) = truck_on(HARMED, SPARED);
        truck.protocol = protocol;
        begin_with(&mut sim, &mut truck, "fenced");
        lose_tail(&mut sim, truck.log, |sim| _ = Truck::new(sim, "truck", protocol, truck.scans));

        a_granted_commit_holds(sim, truck);
    }
}

#[test]
fn nor_is_it_if_its_whole_transaction_was_skipped_too_and_its_partition_has_archived_it() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    transact(&mut sim, &mut truck, "first", Commit);
    (truck.scans, truck.sequence) = (sim.create_partition(SPARED), Default::default());
    lose_tail(&mut sim, truck.log, |sim| {
        begin_with(sim, &mut truck, "fenced");
        Truck::new(sim, "truck", Protocol::V1, truck.scans);
    });
    crowd_out(&mut sim, &truck, "other");

    a_granted_commit_holds(sim, truck);
}

#[test]
fn a_commit_that_was_not_lost_is_granted_again_after_a_skip() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, mut truck) = truck_on(HARMED, SPARED);
        truck.protocol = protocol;
        let unanswered = truck.identity;
        transact(&mut sim, &mut truck, "committed", Commit);
        lose_tail(&mut sim, truck.log, |_| {});
        crowd_out(&mut sim, &truck, "other");

        truck.identity = unanswered;
        assert_eq!(truck.end(&mut sim, Commit), Ok(()));
    }
}
