//! A lone survivor of a blackout leads unaided, but has lost records that decide a transaction.

mod granted_commits;
mod lost_commits;
mod needless_skips;
mod several_markers;

use hawser_model::Offset;
use hawser_model::metadata::Topic;
use hawser_protocol::batch::Kind;
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::peer::transaction::Message::{FindUnfinished, WriteMarker};
use hawser_protocol::peer::transaction::{self, Protocol};

use crate::groups::{coordinate, setup};
use crate::retries::producers_in_memory;
use crate::stage::*;
use crate::transactions::Truck;
use crate::witnesses::back_up_unnoticed;
use crate::write_offs::elect_the_stale_replica;

const HARMED: [NodeId; 3] = [A, B, C];
const SPARED: [NodeId; 3] = [D, E, NodeId::new(6)];

fn truck_on(coordinators: [NodeId; 3], leaders: [NodeId; 3]) -> (Sim, Truck) {
    let mut setup = Setup { brokers: 6, ..setup() };
    setup.broker.table_producers = 2;
    let mut sim = Sim::with(setup);
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    reassign(&mut sim, log, coordinators);
    let scans = sim.create_partition(leaders);
    sim.run_until_settled();
    sim.run_for(seconds(1));
    let truck = Truck::new(&mut sim, "truck", Protocol::V1, scans);
    (sim, truck)
}

/// The partition loses what `lost` writes to it, and skips offsets. Until the obstacles are cleared,
/// no leader can ask the coordinators about its open transactions.
fn lose_tail(sim: &mut Sim, partition: PartitionId, lost: impl FnOnce(&mut Sim)) {
    lose_tail_and(sim, partition, |it| matches!(it, FindUnfinished(..)), lost);
}

fn lose_tail_and(
    sim: &mut Sim,
    partition: PartitionId,
    is_kept_back: fn(&transaction::Message) -> bool,
    lost: impl FnOnce(&mut Sim),
) {
    let disks = HARMED.map(|node| sim.disk_holding(partition, node));
    let backup = back_up_unnoticed(sim, partition, A);
    let end = Offset::new(sim.on_disk(partition, A));
    lost(sim);
    sim.run_for(millis(100));
    sim.kill(A, Blackout);
    sim.clear_all();
    sim.lose(
        move |packet| matches!(&packet.message, Some(Message::Transaction(it)) if is_kept_back(it)),
    );
    sim.restore_image(disks[0], &backup);
    disks[1..].iter().for_each(|&disk| sim.wipe(disk));
    sim.checks.expect_loss_from(partition, end);
    start_all(sim);
    sim.run_until_settled();
    sim.run_for(seconds(1));
    assert_eq!(sim.partition(partition).skips.last().unwrap().from.end, end);
}

/// Runs a transaction that writes one record.
fn transact(sim: &mut Sim, truck: &mut Truck, value: &str, outcome: Outcome) {
    begin_with(sim, truck, value);
    truck.end(sim, outcome).unwrap();
    sim.run_for(millis(100));
}

fn begin_with(sim: &mut Sim, truck: &mut Truck, value: &str) {
    if truck.protocol == Protocol::V1 {
        truck.begin(sim);
    }
    // The first write after an abort marker, or after its producer was archived, must be sent twice.
    // One that is refused while the archive is still being read may be refused once more.
    let (sequence, mut refusals) = (truck.sequence, Vec::new());
    while let Err(code) = truck.write(sim, value) {
        assert!(code.is_retriable(), "{code:?}");
        refusals.push(code);
        assert!(matches!(refusals[..], [_] | [ErrorCode::NotEnoughReplicas, _]), "{refusals:?}");
        truck.sequence = sequence;
    }
}

/// The outcome of each batch of records, by the next marker of its producer id.
fn outcomes(sim: &mut Sim, truck: &Truck) -> Vec<Option<Outcome>> {
    let mut outcomes = Vec::new();
    for batch in sim.consume_batches(truck.scans) {
        let producer = batch.header.contents.producer.map(|it| it.id);
        match batch.header.contents.kind {
            Kind::Plain => {}
            Kind::Transactional => outcomes.push((producer, None)),
            Kind::Marker { outcome, .. } => {
                let own = outcomes.iter_mut().filter(|it| it.0 == producer);
                own.for_each(|it| _ = it.1.get_or_insert(outcome));
            }
        }
    }
    outcomes.into_iter().map(|it| it.1).collect()
}

#[test]
fn a_transaction_is_aborted_whose_coordinator_skipped_its_record() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |sim| {
        truck.begin(sim);
        truck.write(sim, "forgotten").unwrap();
    });

    sim.clear_all();
    sim.run_for(seconds(55));
    assert_eq!(truck.bounds(&mut sim), [2, 2]);
}

#[test]
fn the_next_transaction_does_not_decide_one_whose_marker_was_skipped() {
    for protocol in [Protocol::V1, Protocol::V2] {
        for (lost, next) in [(Abort, Commit), (Commit, Abort)] {
            let (mut sim, mut truck) = truck_on(SPARED, HARMED);
            truck.protocol = protocol;
            begin_with(&mut sim, &mut truck, "first");
            lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());

            transact(&mut sim, &mut truck, "next", next);

            assert_eq!(outcomes(&mut sim, &truck), [Some(lost), Some(next)]);
        }
    }
}

/// The producer aborts a transaction, is archived, and comes back with one that it leaves open.
fn back_from_the_archive() -> (Sim, Truck) {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    transact(&mut sim, &mut truck, "before", Abort);
    crowd_out(&mut sim, &truck, "other");
    begin_with(&mut sim, &mut truck, "first");
    (sim, truck)
}

/// Other producers write until the truck is archived.
fn crowd_out(sim: &mut Sim, truck: &Truck, value: &str) {
    for number in 0..4 {
        sim.run_for(millis(500));
        let other = sim.sender(truck.scans).pack(&format!("{value} {number}"));
        sim.write(&other);
    }
    assert!(!producers_in_memory(sim, truck.scans).contains(&truck.identity.id.to_wire()));
}

#[test]
fn the_next_transaction_does_not_decide_one_whose_producer_had_been_archived() {
    for (lost, next) in [(Abort, Commit), (Commit, Abort), (Commit, Commit)] {
        let (mut sim, mut truck) = back_from_the_archive();
        lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());

        transact(&mut sim, &mut truck, "next", next);

        assert_eq!(outcomes(&mut sim, &truck), [Abort, lost, next].map(Some));
    }
}

#[test]
fn a_skipped_commit_is_sent_again_though_its_idle_producer_had_been_archived() {
    let (mut sim, mut truck) = back_from_the_archive();
    lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, Commit).unwrap());
    sim.clear_all();

    sim.run_for(seconds(60));

    assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit].map(Some));
}

#[test]
fn a_skipped_marker_keeps_its_outcome_under_the_producers_next_instance() {
    for (lost, next) in [(Abort, Commit), (Commit, Abort)] {
        let (mut sim, mut truck) = truck_on(SPARED, HARMED);
        begin_with(&mut sim, &mut truck, "first");
        lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());

        let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
        transact(&mut sim, &mut truck, "next", next);

        assert_eq!(outcomes(&mut sim, &truck), [lost, next].map(Some));
    }
}

#[test]
fn each_of_several_skips_has_its_marker_sent_again() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, mut truck) = truck_on(SPARED, HARMED);
        truck.protocol = protocol;
        let decided = [Commit, Abort, Commit];
        for lost in decided {
            begin_with(&mut sim, &mut truck, "scan");
            lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());
        }
        sim.clear_all();

        sim.run_for(seconds(11));

        assert_eq!(outcomes(&mut sim, &truck), decided.map(Some));
    }
}

#[test]
fn a_marker_does_not_decide_an_earlier_transaction_though_its_own_has_written_nothing() {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    begin_with(&mut sim, &mut truck, "aborted");
    lose_tail(&mut sim, truck.scans, |sim| {
        truck.end(sim, Abort).unwrap();
        truck.begin(sim);
    });

    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(1));

    assert_eq!(outcomes(&mut sim, &truck), [Some(Abort)]);
}

#[test]
fn a_skipped_marker_is_sent_again_though_its_producer_is_idle() {
    for lost in [Abort, Commit] {
        let (mut sim, mut truck) = truck_on(SPARED, HARMED);
        begin_with(&mut sim, &mut truck, "first");
        lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());
        sim.clear_all();

        sim.run_for(seconds(11));

        assert_eq!(outcomes(&mut sim, &truck), [Some(lost)]);
    }
}

#[test]
fn a_skipped_abort_is_not_made_up_for_by_a_later_skipped_commit() {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    begin_with(&mut sim, &mut truck, "aborted");
    lose_tail(&mut sim, truck.scans, |sim| {
        truck.end(sim, Abort).unwrap();
        transact(sim, &mut truck, "lost", Commit);
    });
    sim.clear_all();

    sim.run_for(seconds(11));

    assert_eq!(outcomes(&mut sim, &truck), [Some(Abort)]);
}

// A known bug: journal/bugs/forgotten-commit-ends-in-two-ways.md
#[test]
#[should_panic(expected = "one transaction has two outcomes")]
fn a_commit_that_its_coordinator_has_lost_has_one_outcome_in_all_partitions() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    let (debits, credits) = (truck.scans, sim.create_partition([E, D, SPARED[2]]));
    begin_with(&mut sim, &mut truck, "debit");
    (truck.scans, truck.sequence) = (credits, Default::default());
    lose_tail(&mut sim, truck.log, |sim| {
        begin_with(sim, &mut truck, "credit");
        sim.lose(|it| {
            it.to == E && matches!(it.message, Some(Message::Transaction(WriteMarker(_))))
        });
        truck.end(sim, Commit).unwrap();
    });
    sim.clear_all();

    sim.run_for(seconds(55));

    let credited = outcomes(&mut sim, &truck);
    truck.scans = debits;
    assert_eq!(outcomes(&mut sim, &truck), [Some(Commit)]);
    assert_ne!(credited, [Some(Abort)], "one transaction has two outcomes");
    assert_eq!(credited, [Some(Commit)]);
}

/// The same batches and markers survive as above, but the credit is not of the committed transaction.
#[test]
fn a_transaction_that_only_follows_a_lost_commit_is_not_committed_with_it() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    let (debits, credits) = (truck.scans, sim.create_partition([E, D, SPARED[2]]));
    begin_with(&mut sim, &mut truck, "debit");
    (truck.scans, truck.sequence) = (credits, Default::default());
    lose_tail(&mut sim, truck.log, |sim| {
        truck.end(sim, Commit).unwrap();
        begin_with(sim, &mut truck, "credit");
    });
    sim.clear_all();

    sim.run_for(seconds(55));

    assert_eq!(outcomes(&mut sim, &truck), [Some(Abort)]);
    truck.scans = debits;
    assert_eq!(outcomes(&mut sim, &truck), [Some(Commit)]);
}

#[test]
fn a_transaction_that_has_lost_a_batch_in_a_skip_writes_no_more() {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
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
}

#[test]
fn a_skip_that_lost_no_marker_ends_no_transaction() {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    transact(&mut sim, &mut truck, "aborted", Abort);
    begin_with(&mut sim, &mut truck, "open");
    lose_tail(&mut sim, truck.scans, |_| {});
    sim.clear_all();
    sim.run_for(seconds(11));

    truck.write(&mut sim, "still open").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(1));

    assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit, Commit].map(Some));
}

#[test]
fn the_next_transaction_does_not_decide_one_whose_coordinator_skipped_its_record() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
    transact(&mut sim, &mut truck, "next", Commit);

    assert_eq!(outcomes(&mut sim, &truck), [Some(Abort), Some(Commit)]);
}

#[test]
fn the_next_transaction_does_not_decide_the_first_after_a_skip_if_a_second_skip_lost_that() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |_| {});
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
    transact(&mut sim, &mut truck, "next", Commit);

    assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit].map(Some));
}

#[test]
fn a_transaction_whose_coordinator_skipped_its_record_writes_no_more() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, mut truck) = truck_on(HARMED, SPARED);
        truck.protocol = protocol;
        lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

        assert!(truck.write(&mut sim, "more").is_err());
    }
}

#[test]
fn a_producer_goes_on_though_its_coordinator_skipped_whole_transactions() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |sim| transact(sim, &mut truck, "forgotten", Commit));

    transact(&mut sim, &mut truck, "next", Commit);

    assert_eq!(outcomes(&mut sim, &truck), [Some(Commit); 2]);
}

#[test]
fn a_transaction_whose_abort_the_coordinator_skipped_is_not_resumed_by_the_next() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    begin_with(&mut sim, &mut truck, "aborted");
    lose_tail(&mut sim, truck.log, |sim| {
        let lossy = sim.lose(|it| matches!(it.message, Some(Message::Transaction(WriteMarker(_)))));
        sim.after(millis(300), move |sim| sim.clear(lossy));
        truck.end(sim, Abort).unwrap();
    });

    truck.begin(&mut sim);
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(1));

    assert_eq!(outcomes(&mut sim, &truck), [Some(Abort)]);
}

/// Uses more other partitions than the coordinator remembers, and aborts in so many of those.
fn use_many_partitions(sim: &mut Sim, truck: &mut Truck, aborts: usize) {
    use_other_partitions(sim, truck, 70, aborts);
}

fn use_other_partitions(sim: &mut Sim, truck: &mut Truck, count: usize, aborts: usize) {
    let before = (truck.scans, truck.sequence);
    for number in 0..count {
        let other = sim.create_partition(SPARED);
        (truck.scans, truck.sequence) = (other, Default::default());
        transact(sim, truck, &format!("in {other}"), if number < aborts { Abort } else { Commit });
    }
    (truck.scans, truck.sequence) = before;
}

#[test]
fn a_skipped_marker_keeps_its_outcome_though_its_producer_has_used_many_partitions_since() {
    for protocol in [Protocol::V1, Protocol::V2] {
        for (lost, aborts) in [(Abort, 0), (Abort, 70), (Commit, 0), (Commit, 20), (Commit, 70)] {
            let (mut sim, mut truck) = truck_on(SPARED, HARMED);
            truck.protocol = protocol;
            begin_with(&mut sim, &mut truck, "first");
            lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());
            use_many_partitions(&mut sim, &mut truck, aborts);

            transact(&mut sim, &mut truck, "next", Commit);

            assert_eq!(outcomes(&mut sim, &truck), [lost, Commit].map(Some));
        }
    }
}

#[test]
fn a_skipped_marker_is_sent_again_though_its_producer_has_left_for_many_other_partitions() {
    for (earlier, lost) in [(Abort, Commit), (Commit, Abort)] {
        let (mut sim, mut truck) = truck_on(SPARED, HARMED);
        transact(&mut sim, &mut truck, "earlier", earlier);
        use_many_partitions(&mut sim, &mut truck, 70);
        begin_with(&mut sim, &mut truck, "first");
        lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());
        use_many_partitions(&mut sim, &mut truck, 70);
        sim.clear_all();

        sim.run_for(seconds(60));

        assert_eq!(outcomes(&mut sim, &truck), [earlier, lost].map(Some));
    }
}

/// A partition loses a marker. Before it can ask for that, its producer uses so many other partitions
/// before each skip of the coordinator's log, which loses nothing.
fn both_skip(lost: Outcome, other_partitions: &[usize]) -> (Sim, Truck) {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    begin_with(&mut sim, &mut truck, "first");
    lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, lost).unwrap());
    for &count in other_partitions {
        use_other_partitions(&mut sim, &mut truck, count, 0);
        reassign(&mut sim, truck.log, HARMED);
        sim.run_until_settled();
        sim.run_for(seconds(1));
        lose_tail(&mut sim, truck.log, |_| {});
    }
    (sim, truck)
}

fn outcome_after_both_have_skipped(other_partitions: usize) -> Vec<Option<Outcome>> {
    let (mut sim, truck) = both_skip(Commit, &[other_partitions]);
    sim.clear_all();
    sim.run_for(seconds(60));
    outcomes(&mut sim, &truck)
}

#[test]
fn a_skipped_commit_is_sent_again_though_its_coordinator_has_skipped_too() {
    assert_eq!(outcome_after_both_have_skipped(30), [Some(Commit)]);
}

#[test]
fn a_skipped_commit_is_sent_again_after_many_partitions_and_a_skip_of_its_coordinator() {
    assert_eq!(outcome_after_both_have_skipped(40), [Some(Commit)]);
}

#[test]
fn a_skipped_marker_keeps_its_outcome_though_its_producer_goes_on_after_skips_of_its_coordinator() {
    for (lost, next) in [(Commit, Abort), (Abort, Commit)] {
        for other_partitions in [&[10][..], &[40], &[40, 40], &[10, 40]] {
            let (mut sim, mut truck) = both_skip(lost, other_partitions);
            use_other_partitions(&mut sim, &mut truck, 40, 0);

            transact(&mut sim, &mut truck, "next", next);

            assert_eq!(outcomes(&mut sim, &truck), [lost, next].map(Some));
        }
    }
}

#[test]
fn a_stand_in_commits_no_transaction_whose_record_a_skip_lost() {
    for (spans_own_skip, partitions_after) in [(false, 40), (true, 0), (true, 3), (true, 40)] {
        let (mut sim, mut truck) = truck_on(HARMED, SPARED);
        let scans = truck.scans;
        use_other_partitions(&mut sim, &mut truck, 40, 0);
        lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "never committed"));
        let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, scans);
        use_other_partitions(&mut sim, &mut truck, partitions_after, 0);
        if spans_own_skip {
            reassign(&mut sim, truck.log, SPARED);
            reassign(&mut sim, scans, HARMED);
            sim.run_until_settled();
            sim.run_for(seconds(1));
            lose_tail(&mut sim, scans, |_| {});
            sim.clear_all();
            sim.run_for(seconds(11));
        }

        transact(&mut sim, &mut truck, "next", Commit);

        assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit].map(Some));
    }
}

#[test]
fn a_sealed_stand_in_commits_no_transaction_whose_record_an_earlier_skip_lost() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "never committed"));
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
    use_other_partitions(&mut sim, &mut truck, 40, 0);
    lose_tail(&mut sim, truck.log, |_| {});

    transact(&mut sim, &mut truck, "next", Commit);

    assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit].map(Some));
}

#[test]
fn an_abort_is_refused_if_the_coordinator_may_have_lost_its_transactions_commit() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |sim| transact(sim, &mut truck, "committed", Commit));

    assert_eq!(truck.end(&mut sim, Abort), Err(ErrorCode::InvalidTxnState));
    assert_eq!(outcomes(&mut sim, &truck), [Some(Commit)]);
}

#[test]
fn a_stand_in_ends_no_transaction_that_was_open_at_a_skip() {
    for outcome in [Abort, Commit] {
        let (mut sim, mut truck) = back_from_the_archive();
        truck.end(&mut sim, Commit).unwrap();
        use_many_partitions(&mut sim, &mut truck, 35);
        crowd_out(&mut sim, &truck, "more");
        begin_with(&mut sim, &mut truck, "open");
        lose_tail(&mut sim, truck.scans, |_| {});
        sim.clear_all();
        sim.run_for(seconds(11));
        assert_eq!(outcomes(&mut sim, &truck), [Some(Abort), Some(Commit), None]);

        truck.end(&mut sim, outcome).unwrap();
        sim.run_for(seconds(1));

        assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit, outcome].map(Some));
    }
}

#[test]
fn a_stand_in_commits_no_transaction_whose_record_an_unclean_election_lost() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    use_many_partitions(&mut sim, &mut truck, 0);
    lose_follower(&mut sim, truck.log, C);
    begin_with(&mut sim, &mut truck, "never committed");
    elect_the_stale_replica(&mut sim, truck.log);

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
    use_other_partitions(&mut sim, &mut truck, 3, 0);
    begin_with(&mut sim, &mut truck, "next");

    assert_eq!(outcomes(&mut sim, &truck), [None; 2]);
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(60));
    assert_eq!(outcomes(&mut sim, &truck), [Abort, Commit].map(Some));
}

#[test]
fn a_producer_that_uses_many_partitions_need_not_repeat_its_writes() {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    for other in [(); 70].map(|()| sim.create_partition(SPARED)) {
        (truck.scans, truck.sequence) = (other, Default::default());
        truck.begin(&mut sim);

        truck.write(&mut sim, &format!("in {other}")).unwrap();

        truck.end(&mut sim, Abort).unwrap();
        sim.run_for(millis(100));
    }
}
