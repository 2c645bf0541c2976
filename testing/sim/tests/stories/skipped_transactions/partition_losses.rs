//! The loss is in a partition that the transaction writes to.

use hawser_protocol::peer::admin::Doubt;
use hawser_protocol::peer::control::FromBroker;

use super::*;
use crate::groups::fetch_offset;
use crate::late_requests::lead_elsewhere;
use crate::torn_transactions::doubted::is_served;
use crate::torn_transactions::fetch_until_served;

/// The partition keeps a transaction's record, and loses its marker.
fn lose_marker(sim: &mut Sim, story: &mut Story, lost: Outcome) {
    story.write(sim).unwrap();
    lose_tail(sim, story.truck.scans, |sim| story.end(sim, lost).unwrap());
}

#[test]
fn only_an_operator_ends_a_transaction_whose_marker_was_lost() {
    for protocol in PROTOCOLS {
        for (lost, sequel) in [Abort, Commit].into_iter().flat_map(|it| SEQUELS.map(|s| (it, s))) {
            let (mut sim, mut story) = story_on(SPARED, HARMED, protocol);
            lose_marker(&mut sim, &mut story, lost);

            story.attempt(&mut sim, sequel);

            assert_eq!(story.audit(&mut sim), 1);
        }
    }
}

#[test]
fn a_marker_does_not_decide_an_earlier_transaction_though_its_own_has_written_nothing() {
    let (mut sim, mut story) = story_on(SPARED, HARMED, Protocol::V1);
    story.write(&mut sim).unwrap();
    lose_tail(&mut sim, story.truck.scans, |sim| {
        story.end(sim, Abort).unwrap();
        story.add(sim).unwrap();
    });

    story.attempt(&mut sim, Sequel::Commits);

    assert_eq!(story.audit(&mut sim), 1);
}

#[test]
fn the_operator_is_told_whose_transaction_is_in_doubt_and_how_it_was_decided() {
    let (mut sim, mut story) = story_on(SPARED, HARMED, Protocol::V1);
    story.transact(&mut sim, Abort).unwrap();
    lose_marker(&mut sim, &mut story, Commit);
    assert!(!sim.status().unwrap().transactions.is_settled(), "no coordinator has answered");
    sim.clear_all();

    let listed = sim.transactions_in_doubt();

    let [it] = &listed[..] else { panic!("{listed:?}") };
    assert_eq!((it.transactional_id.as_deref(), it.decided), (Some("truck"), Some(Commit)));
    assert_eq!(it.cause, Doubt::PartitionLoss(story.truck.identity.epoch));
    assert_eq!((it.first_offset.get(), story.truck.bounds(&mut sim)[0]), (2, 2));
    assert_eq!(story.add(&mut sim), Err(ErrorCode::ProducerFenced));
    for partition in [story.truck.log, story.truck.scans] {
        let old = sim.leader(partition).unwrap();
        sim.kill(old, Crash);
        sim.run_until_led_by_another_than(partition, old);
        assert_eq!(sim.transactions_in_doubt(), listed);
    }
}

#[test]
fn a_new_instance_of_the_producer_need_not_wait_for_the_operator() {
    for protocol in PROTOCOLS {
        let (mut sim, mut story) = story_on(SPARED, HARMED, protocol);
        let elsewhere = sim.create_partition(SPARED);
        story.write(&mut sim).unwrap();
        story.write_to(&mut sim, elsewhere).unwrap();
        lose_tail_and(&mut sim, story.truck.scans, |_| false, |_| {});

        assert_eq!(story.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
        story.restart(&mut sim);
        story.transact(&mut sim, Commit).unwrap();

        let aborted = sim.transactions_in_doubt().remove(0);
        assert_eq!(sim.decide_transaction(&aborted, Commit), Err(ErrorCode::InvalidTxnState));
        assert_eq!(story.audit(&mut sim), 1);
    }
}

#[test]
fn a_lost_marker_is_not_replaced_though_its_producer_had_been_archived() {
    for lost in [Abort, Commit] {
        for sequel in [Sequel::Nothing, Sequel::GoesOn(Commit), Sequel::GoesOn(Abort)] {
            let (mut sim, mut story) = story_on(SPARED, HARMED, Protocol::V1);
            story.transact(&mut sim, Abort).unwrap();
            story.crowd_out(&mut sim);
            lose_marker(&mut sim, &mut story, lost);

            story.attempt(&mut sim, sequel);

            assert_eq!(story.audit(&mut sim), 1);
        }
    }
}

#[test]
fn each_of_several_skips_leaves_its_own_transaction_in_doubt() {
    for protocol in PROTOCOLS {
        let (mut sim, mut story) = story_on(SPARED, HARMED, protocol);
        for lost in [Commit, Abort, Commit] {
            lose_marker(&mut sim, &mut story, lost);
            sim.clear_all();
            sim.run_for(seconds(1));
            story.restart(&mut sim);
        }

        assert_eq!(story.audit(&mut sim), 3);
    }
}

#[test]
fn a_skipped_commit_is_not_undone_by_any_number_of_later_skipped_aborts() {
    let histories = [&[Abort][..], &[Commit], &[Commit, Abort, Commit], &[Abort, Commit].repeat(5)];
    for kept in [[Abort, Commit], [Commit, Commit], [Commit, Abort], [Abort, Abort]] {
        for (later, protocol) in histories.iter().flat_map(|it| PROTOCOLS.map(|p| (it, p))) {
            let (mut sim, mut story) = story_on(SPARED, HARMED, protocol);
            story.transact(&mut sim, kept[0]).unwrap();
            story.write(&mut sim).unwrap();
            lose_tail(&mut sim, story.truck.scans, |sim| {
                story.end(sim, kept[1]).unwrap();
                later.iter().for_each(|&it| story.transact(sim, it).unwrap());
            });
            if protocol == Protocol::V2 {
                story.attempt(&mut sim, Sequel::GoesOn(Commit));
            }

            assert_eq!(story.audit(&mut sim), 1);
        }
    }
}

#[test]
fn a_transaction_stays_in_doubt_while_its_producer_works_elsewhere_and_its_coordinator_skips_too() {
    for (lost, elsewhere) in [(Abort, Commit), (Commit, Abort)] {
        for (coordinator_skips, protocol) in (0..=2).flat_map(|it| PROTOCOLS.map(|p| (it, p))) {
            let (mut sim, mut story) = story_on(SPARED, HARMED, protocol);
            lose_marker(&mut sim, &mut story, lost);
            for _ in 0..70 {
                let other = sim.create_partition(SPARED);
                story.write_to(&mut sim, other).unwrap();
                story.end(&mut sim, elsewhere).unwrap();
            }
            for _ in 0..coordinator_skips {
                swap(&mut sim, story.truck.log, story.truck.scans);
                lose_tail(&mut sim, story.truck.log, |_| {});
            }

            story.attempt(&mut sim, Sequel::GoesOn(elsewhere));

            assert_eq!(story.audit(&mut sim), 1);
        }
    }
}

#[test]
fn a_transaction_that_has_lost_a_batch_in_a_skip_writes_no_more() {
    let (mut sim, Story { mut truck, .. }) = story_on(SPARED, HARMED, Protocol::V1);
    truck.begin(&mut sim);
    lose_tail(&mut sim, truck.scans, |sim| _ = truck.write(sim, "lost").unwrap());
    sim.run_for(seconds(10));

    // Up to Produce version 7, a client may elsewhere go on after a batch that was out of order.
    for value in ["second", "third"] {
        let (request, leader) =
            (truck.write_request(&sim, value), sim.leader(truck.scans).unwrap());
        let answers = [(); 3].map(|()| {
            let pending = sim.begin(leader, &request, 7);
            sim.receipt(&pending)
        });
        assert_eq!(answers[2], Err(ErrorCode::OutOfOrderSequenceNumber), "{answers:?}");
    }
    assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
}

#[test]
fn a_groups_offset_whose_marker_was_lost_is_told_only_once_an_operator_has_decided() {
    for (lost, due) in [(Commit, 17), (Abort, 3)] {
        let (mut sim, Story { mut truck, .. }) = story_on(SPARED, SPARED, Protocol::V2);
        let offsets = coordinate(&mut sim, Topic::GROUPS);
        swap(&mut sim, offsets, truck.scans);
        truck.commit_offset(&mut sim, offsets, 3);
        truck.end(&mut sim, Commit).unwrap();
        truck.commit_offset(&mut sim, offsets, 17);
        lose_tail_and(&mut sim, offsets, |_| false, |sim| truck.end(sim, lost).unwrap());
        sim.run_for(seconds(45));
        let told = |sim: &mut Sim| fetch_offset(sim, sim.leader(offsets).unwrap(), truck.scans);
        assert_eq!(told(&mut sim), Err(ErrorCode::UnstableOffsetCommit));

        assert_eq!(sim.decide_transactions(|_| lost).len(), 1);

        assert_eq!(told(&mut sim), Ok(due));
        lead_elsewhere(&mut sim, offsets, |_| {});
        sim.run_for(seconds(1));
        assert_eq!(told(&mut sim), Ok(due));
    }
}

#[test]
fn a_producer_that_uses_many_partitions_need_not_repeat_its_writes() {
    let (mut sim, Story { mut truck, .. }) = story_on(SPARED, HARMED, Protocol::V1);
    for other in [(); 70].map(|()| sim.create_partition(SPARED)) {
        (truck.scans, truck.sequence) = (other, Default::default());
        truck.begin(&mut sim);

        truck.write(&mut sim, &format!("in {other}")).unwrap();

        truck.end(&mut sim, Abort).unwrap();
        sim.run_for(millis(100));
    }
}

#[test]
fn the_outcome_is_told_whatever_the_producer_did_before_and_after() {
    for protocol in PROTOCOLS {
        for (lost, sequel) in [Abort, Commit].into_iter().flat_map(|it| SEQUELS.map(|s| (it, s))) {
            let (mut sim, mut story) = story_on(SPARED, HARMED, protocol);
            let elsewhere = sim.create_partition(SPARED);
            story.write_to(&mut sim, elsewhere).unwrap();
            story.end(&mut sim, if lost == Abort { Commit } else { Abort }).unwrap();
            lose_marker(&mut sim, &mut story, lost);
            story.attempt(&mut sim, sequel);
            let old = sim.leader(story.truck.log).unwrap();
            sim.kill(old, Crash);
            sim.run_until_led_by_another_than(story.truck.log, old);
            sim.clear_all();

            let told = Vec::from_iter(sim.transactions_in_doubt().iter().map(|it| it.decided));

            assert_eq!(told, [Some(lost)], "{protocol:?}, {sequel:?}");
        }
    }
}

/// A committed transfer keeps its debit, and loses its marker where it has its credit. `earlier` transactions
/// have written only a debit. Returns the debits' partition, and their offsets.
fn lose_a_transfers_marker(protocol: Protocol, earlier: usize) -> (Sim, PartitionId, Vec<u64>) {
    let (mut sim, mut story) = story_on(SPARED, HARMED, protocol);
    let debits = sim.create_partition(SPARED);
    for _ in 0..earlier {
        story.write_to(&mut sim, debits).and_then(|()| story.end(&mut sim, Commit)).unwrap();
    }
    story.write_to(&mut sim, debits).unwrap();
    lose_marker(&mut sim, &mut story, Commit);
    story.write_to(&mut sim, debits).and_then(|()| story.end(&mut sim, Commit)).unwrap();
    sim.clear_all();
    (sim, debits, story.truth.keys().filter(|it| it.0 == debits).map(|it| it.1).collect())
}

#[test]
fn an_abort_hides_a_transaction_in_its_other_partitions_though_its_marker_is_lost() {
    for protocol in PROTOCOLS {
        let (mut sim, id, debits) = lose_a_transfers_marker(protocol, 0);

        assert_eq!(sim.decide_transactions(|_| Abort).len(), 1);

        assert!(fetch_until_served(&mut sim, id, debits[0]) > debits[0], "its debit shows");
        assert_eq!(fetch_until_served(&mut sim, id, debits[1]), debits[1]);
    }
}

#[test]
fn if_it_can_be_one_of_several_those_are_in_doubt() {
    for protocol in PROTOCOLS {
        let (mut sim, id, debits) = lose_a_transfers_marker(protocol, 2);
        let credit = sim.transactions_in_doubt().remove(0);

        sim.decide_transaction(&credit, Abort).unwrap();

        let listed = sim.transactions_in_doubt();
        assert!(!is_served(&mut sim, id, debits[2]), "its debit shows");
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.first_offset.get())), debits[..3]);
    }
}

#[test]
fn it_stays_in_doubt_until_the_controller_has_stored_that() {
    let (mut sim, ..) = lose_a_transfers_marker(Protocol::V2, 0);
    let credit = sim.transactions_in_doubt().remove(0);
    sim.lose(|it| matches!(it.message, Some(Message::ToController(FromBroker::Ask { .. }))));

    assert_eq!(sim.decide_transaction(&credit, Abort), Err(ErrorCode::RequestTimedOut));

    sim.clear_all();
    assert_eq!(sim.transactions_in_doubt(), [credit]);
}
