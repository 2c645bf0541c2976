//! A transaction of which a batch is given up is hidden from `read_committed` consumers, and stays in
//! the log. One that may be whole is left to the operator.
//! Here the partition keeps its leader; `last_replica` has those that lose it.

pub mod doubted;

use std::collections::BTreeSet;

use hawser_model::{Offset, ProducerIdentity, Sequence};
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::batch::Stamp;
use hawser_protocol::peer::transaction::Message::WriteMarker;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::{self, NO_EPOCH, Want};

use crate::compaction::EAGER;
use crate::last_replica::read_committed;
use crate::late_requests::lead_elsewhere;
use crate::stage::*;
use crate::transactions::{Truck, truck, truck_with};
use crate::unclean::elect_unclean;
use crate::write_offs::{corrupt, give_up};

const PROTOCOLS: [Protocol; 2] = [Protocol::V1, Protocol::V2];
pub const CORRUPT_BODY: &[usize] = &[0];
pub const LOST_HEADER: &[usize] = &[1, 2];

/// Begins a transaction with three batches, and returns their offsets.
fn write_three(sim: &mut Sim, truck: &mut Truck) -> [u64; 3] {
    truck.begin(sim);
    [(); 3].map(|()| truck.write(sim, &format!("{:?}", sim.now())).unwrap())
}

fn commit_three(sim: &mut Sim, truck: &mut Truck) -> [u64; 3] {
    let offsets = write_three(sim, truck);
    truck.end(sim, Commit).unwrap();
    sim.run_for(millis(50));
    offsets
}

fn give_up_at(sim: &mut Sim, truck: &Truck, offset: u64, damage: &[usize]) -> String {
    let batches = sim.consume_batches(truck.scans);
    let batch = batches.iter().find(|it| it.header.base.get() == offset).unwrap();
    give_up(sim, truck.scans, batch, damage)
}

/// The operator finds one transaction in doubt, at which a consumer waits, and decides it.
#[track_caller]
fn decide(sim: &mut Sim, outcome: Outcome) {
    let listed = sim.transactions_in_doubt();
    let [it] = &listed[..] else { panic!("in doubt: {listed:?}") };
    let want = Want { offset: it.first_offset, leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
    let request = requests::fetch(&[(&sim.target(it.partition), want)], millis(100));
    let leader = sim.leader(it.partition).unwrap();
    let response = sim.request(leader, &request.with_isolation_level(1), 16).unwrap();
    assert!(response.responses[0].partitions[0].records.as_ref().unwrap().is_empty());
    assert_eq!(sim.decide_transactions(|_| outcome), listed);
}

#[track_caller]
fn assert_shows(sim: &mut Sim, truck: &Truck, offsets: &[u64]) {
    assert_eq!(read_committed(sim, truck, 1 << 20), BTreeSet::from_iter(offsets.iter().copied()));
}

#[test]
fn only_the_transaction_that_has_lost_a_batch_is_hidden_and_none_of_it_is_deleted() {
    for protocol in PROTOCOLS {
        for place in 0..3 {
            let (mut sim, mut truck) = truck(protocol);
            let [before, torn, after] = [(); 3].map(|()| commit_three(&mut sim, &mut truck));

            let told = give_up_at(&mut sim, &truck, torn[place], CORRUPT_BODY);

            let name = format!("producer id {} from offset 4 up to 7", truck.identity.id);
            assert!(told.contains(&format!("can read them here: {name};")), "{told}");
            let later = commit_three(&mut sim, &mut truck);
            let whole = [before, after, later].concat();
            assert_shows(&mut sim, &truck, &whole);
            lead_elsewhere(&mut sim, truck.scans, |sim| assert_shows(sim, &truck, &whole));
            let stored = sim.consume_batches(truck.scans);
            let own = stored.iter().filter(|it| torn.contains(&it.header.base.get()));
            assert_eq!(own.map(|it| it.records().unwrap().iter().count()).sum::<usize>(), 2);
        }
    }
}

#[test]
fn a_transaction_stays_hidden_when_another_is_torn() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let [first, whole, last] = [(); 3].map(|()| commit_three(&mut sim, &mut truck));

    give_up_at(&mut sim, &truck, last[1], CORRUPT_BODY);
    give_up_at(&mut sim, &truck, first[1], CORRUPT_BODY);

    assert_shows(&mut sim, &truck, &whole);
}

#[test]
fn a_lost_header_hides_no_transaction_that_is_whole() {
    for protocol in PROTOCOLS {
        // Another producer's record within the transaction, and the transaction's marker.
        for behind_last_batch in [1, 2] {
            let (mut sim, mut truck) = truck(protocol);
            let whole = write_three(&mut sim, &mut truck);
            let plain = sim.write(&Parcel::plain(truck.scans, "of another producer"));
            truck.end(&mut sim, Commit).unwrap();
            sim.run_for(millis(50));
            let next = commit_three(&mut sim, &mut truck);

            let lost = whole[2] + behind_last_batch;
            give_up_at(&mut sim, &truck, lost, LOST_HEADER);
            sim.decide_transactions(|_| Commit);

            let kept = Vec::from_iter((plain != lost).then_some(plain));
            assert_shows(&mut sim, &truck, &[&whole[..], &kept, &next].concat());
        }
    }
}

#[test]
fn a_key_does_not_vanish_behind_a_hidden_record_if_the_topic_is_compacted_later() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let earlier = sim.sender(truck.scans).pack_keyed("debit", Some("earlier"));
    let earlier = sim.write(&earlier);
    let [_, credit] = ["debit", "credit"].map(|it| truck.write(&mut sim, it).unwrap());
    truck.end(&mut sim, Commit).unwrap();
    give_up_at(&mut sim, &truck, credit, CORRUPT_BODY);

    EAGER.into_iter().for_each(|(name, value)| configure(&mut sim, A, truck.scans, name, value));
    sim.run_for(seconds(20));

    assert_shows(&mut sim, &truck, &[earlier]);
}

/// A compacted partition in which "debit" has a value, and then a transaction writes it and "credit".
/// Returns those three offsets.
fn overwrite_in_a_compacted_topic() -> (Sim, Truck, [u64; 3]) {
    let settings = [("cleanup.policy", "compact"), ("min.compaction.lag.ms", "3600000")];
    let (mut sim, mut truck) = truck_with(Protocol::V2, &settings);
    let earlier = sim.sender(truck.scans).pack_keyed("debit", Some("earlier"));
    let earlier = sim.write(&earlier);
    let [debit, credit] = ["debit", "credit"].map(|it| truck.write(&mut sim, it).unwrap());
    truck.end(&mut sim, Commit).unwrap();
    (sim, truck, [earlier, debit, credit])
}

fn compact(sim: &mut Sim, id: PartitionId) {
    EAGER.into_iter().for_each(|(name, value)| configure(sim, A, id, name, value));
    configure(sim, A, id, "min.compaction.lag.ms", "0");
    sim.run_for(seconds(20));
}

#[test]
fn compaction_removes_a_hidden_transaction_on_every_replica_and_keeps_the_earlier_value() {
    let (mut sim, truck, [earlier, debit, credit]) = overwrite_in_a_compacted_topic();
    give_up_at(&mut sim, &truck, credit, CORRUPT_BODY);
    assert_shows(&mut sim, &truck, &[earlier]);

    compact(&mut sim, truck.scans);

    for order in [[B, A, C], [C, A, B], [A, B, C]] {
        reassign(&mut sim, truck.scans, order);
        _ = sim.operate(Operation::ElectPreferred(truck.scans));
        sim.run_until(|sim| sim.leader(truck.scans) == Some(order[0]));
        sim.run_for(seconds(1));
        assert_shows(&mut sim, &truck, &[earlier]);
        assert!(sim.consume_batches(truck.scans).iter().all(|it| it.header.base.get() != debit));
    }
}

#[test]
fn a_torn_transaction_that_may_have_replaced_earlier_values_is_left_to_the_operator() {
    for outcome in [Commit, Abort] {
        let (mut sim, truck, [_, debit, credit]) = overwrite_in_a_compacted_topic();
        compact(&mut sim, truck.scans);

        give_up_at(&mut sim, &truck, credit, CORRUPT_BODY);
        decide(&mut sim, outcome);

        sim.run_for(seconds(10));
        assert_shows(&mut sim, &truck, (outcome == Commit).then_some(debit).as_slice());
    }
}

#[test]
fn the_operator_is_told_of_an_open_transaction_that_loses_a_batch() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let open = write_three(&mut sim, &mut truck);
    let mut whole = Truck::new(&mut sim, "whole", Protocol::V2, truck.scans);
    write_three(&mut sim, &mut whole);

    let told = give_up_at(&mut sim, &truck, open[1], CORRUPT_BODY);

    assert!(told.contains("`hawser transaction`"), "{told}");
    let listed = Vec::from_iter(sim.transactions_in_doubt().into_iter().map(|it| it.producer_id));
    assert_eq!(listed, [truck.identity.id]);
}

#[test]
fn a_transaction_that_is_torn_while_it_is_open_does_not_commit_the_rest() {
    for protocol in PROTOCOLS {
        for damage in [CORRUPT_BODY, LOST_HEADER] {
            let (mut sim, mut truck) = truck(protocol);
            let [_, lost, _] = write_three(&mut sim, &mut truck);

            give_up_at(&mut sim, &truck, lost, damage);

            assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
            decide(&mut sim, Abort);
            let mut truck = Truck::new(&mut sim, "truck", protocol, truck.scans);
            let next = write_three(&mut sim, &mut truck);
            lead_elsewhere(&mut sim, truck.log, |_| {});
            truck.end(&mut sim, Commit).unwrap();
            sim.run_for(millis(50));
            assert_shows(&mut sim, &truck, &next);
        }
    }
}

/// Gives up the first batch of an open transaction, which sends it again.
#[test]
fn a_transaction_that_sends_its_lost_batch_again_is_refused_its_commit_and_not_shown() {
    for protocol in PROTOCOLS {
        let (mut sim, mut truck) = truck(protocol);
        truck.begin(&mut sim);
        let leader = sim.leader(truck.scans).unwrap();
        let version = if protocol == Protocol::V1 { 9 } else { 12 };
        let debit = truck.write_request(&sim, "debit");
        sim.request(leader, &debit, version).unwrap();

        give_up_at(&mut sim, &truck, 0, CORRUPT_BODY);
        let again = sim.begin(leader, &debit, version);
        assert!(sim.receipt(&again).is_err() && truck.write(&mut sim, "credit").is_err());

        assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
        decide(&mut sim, Abort);
        assert_eq!(truck.bounds(&mut sim), [2, 2]);
        assert_shows(&mut sim, &truck, &[]);
    }
}

/// The coordinator decides to commit, but the transaction stays open in its partition.
fn commit_without_a_marker(sim: &mut Sim, truck: &mut Truck) {
    sim.lose(|it| matches!(it.message, Some(Message::Transaction(WriteMarker(_)))));
    let unanswered = (truck.identity, truck.sequence);
    truck.end(sim, Commit).unwrap();
    (truck.identity, truck.sequence) = unanswered;
}

fn let_the_marker_through(sim: &mut Sim) {
    sim.clear_all();
    sim.run_for(millis(500));
}

/// A transaction's second batch is given up between its commit and its marker, and the operator commits
/// the rest. Offset 2 is another producer's.
fn commit_the_rest(sim: &mut Sim, truck: &mut Truck) -> [u64; 2] {
    truck.begin(sim);
    let [first, lost] = ["first", "debit"].map(|it| truck.write(sim, it).unwrap());
    sim.write(&Parcel::plain(truck.scans, "between the debit and the credit"));
    let credit = truck.write(sim, "credit").unwrap();
    commit_without_a_marker(sim, truck);
    give_up_at(sim, truck, lost, CORRUPT_BODY);
    let_the_marker_through(sim);
    decide(sim, Commit);
    *truck = Truck::new(sim, "truck", truck.protocol, truck.scans);
    [first, credit]
}

#[test]
fn the_operator_is_told_of_a_transaction_that_loses_a_batch_and_may_be_two() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let name = format!("list`): producer id {} from offset 0 up to 7;", truck.identity.id);
    let [first, ..] = write_three(&mut sim, &mut truck);
    let between = sim.write(&Parcel::plain(truck.scans, "as it may be, a marker"));
    commit_three(&mut sim, &mut truck);
    give_up_at(&mut sim, &truck, between, LOST_HEADER);
    assert_eq!(sim.transactions_in_doubt(), [], "its sequence proves it whole");

    let told = give_up_at(&mut sim, &truck, first, CORRUPT_BODY);

    assert!(told.contains(&name), "{told}");
    decide(&mut sim, Abort);
    assert_shows(&mut sim, &truck, &[]);
}

#[test]
fn a_transaction_that_an_operator_has_committed_is_not_hidden_by_a_later_loss_of_anothers() {
    for protocol in PROTOCOLS {
        for (lost, kept, damage) in [(2, 5, CORRUPT_BODY), (5, 2, LOST_HEADER)] {
            let (mut sim, mut truck) = truck(protocol);
            let rest = commit_the_rest(&mut sim, &mut truck);
            sim.write(&Parcel::plain(truck.scans, "behind the marker"));
            let next = commit_three(&mut sim, &mut truck);

            give_up_at(&mut sim, &truck, lost, damage);

            assert_shows(&mut sim, &truck, &[&rest[..], &[kept], &next].concat());
        }
    }
}

#[test]
fn a_sequence_that_skips_a_refused_batch_does_not_pass_for_a_loss() {
    let (mut sim, mut truck) = truck_with(Protocol::V1, &[("max.message.bytes", "500")]);
    truck.begin(&mut sim);
    let first = truck.write(&mut sim, "first").unwrap();
    assert_eq!(truck.write(&mut sim, &"large".repeat(100)), Err(ErrorCode::MessageTooLarge));
    let lost = sim.write(&Parcel::plain(truck.scans, "of another producer"));
    let (ProducerIdentity { id, epoch }, sequence) = (truck.identity, Some(truck.sequence));
    sim.checks.expect_out_of_turn(truck.scans, Stamp { id, epoch, sequence });
    let (leader, request) = (sim.leader(truck.scans).unwrap(), truck.write_request(&sim, "last"));
    let [_, last] = [(); 2].map(|()| {
        let pending = sim.begin(leader, &request, 9);
        sim.receipt(&pending)
    });
    truck.end(&mut sim, Commit).unwrap();

    give_up_at(&mut sim, &truck, lost, LOST_HEADER);
    decide(&mut sim, Commit);

    assert_shows(&mut sim, &truck, &[first, last.unwrap()]);
}

#[test]
fn a_transaction_whose_batch_a_follower_has_is_not_hidden_by_the_loss_of_anothers() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let (scans, leader) = (truck.scans, sim.leader(truck.scans).unwrap());
    let first = write_three(&mut sim, &mut truck);
    sim.write(&Parcel::plain(scans, "of another producer"));
    let rest = commit_three(&mut sim, &mut truck);
    let batches = sim.consume_batches(scans);
    sim.run_for(seconds(5));
    sim.checks.expect_loss_before(scans, batches[3].header.end());
    for node in brokers_of(&sim, scans) {
        corrupt(&mut sim, scans, node, &batches[3], CORRUPT_BODY);
    }
    sim.run_for(seconds(8));
    let unrepaired = sim.hold(move |packet| packet.to == leader && is_backfill(packet));
    corrupt(&mut sim, scans, leader, &batches[5], CORRUPT_BODY);
    sim.run_for(seconds(8));

    sim.plan_unclean_election(A, scans);
    let early = sim.operate(Operation::ElectUnclean(scans));
    sim.clear(unrepaired);
    sim.run_for(seconds(8));
    if early.is_err() {
        elect_unclean(&mut sim, scans);
    }

    sim.run_for(seconds(3));
    sim.decide_transactions(|_| Commit);
    assert_shows(&mut sim, &truck, &[first, rest].concat());
}

#[test]
fn a_hidden_transaction_stays_hidden_through_restarts_and_the_loss_of_a_disk() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let [torn, whole] = [(); 2].map(|()| commit_three(&mut sim, &mut truck));
    give_up_at(&mut sim, &truck, torn[1], CORRUPT_BODY);

    for node in [A, B, C] {
        let disk = sim.disk_holding(truck.scans, node);
        [A, B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
        if node == C {
            sim.wipe(disk);
        }
        start_all(&mut sim);
        resume_without_empty_disks(&mut sim);
        sim.run_until_settled();

        assert_shows(&mut sim, &truck, &whole);
    }
    lead_elsewhere(&mut sim, truck.scans, |sim| assert_shows(sim, &truck, &whole));
}

#[test]
fn a_transaction_that_is_torn_between_its_commit_and_its_marker_is_hidden() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let [_, lost, _] = write_three(&mut sim, &mut truck);
    commit_without_a_marker(&mut sim, &mut truck);

    give_up_at(&mut sim, &truck, lost, CORRUPT_BODY);
    let_the_marker_through(&mut sim);
    decide(&mut sim, Abort);

    assert!(read_committed(&mut sim, &truck, 1 << 20).is_empty(), "the rest is shown");
}

#[test]
fn a_transaction_whose_batch_is_lost_with_its_header_is_hidden() {
    for place in 0..3 {
        let (mut sim, mut truck) = truck(Protocol::V2);
        let torn = commit_three(&mut sim, &mut truck);

        give_up_at(&mut sim, &truck, torn[place], LOST_HEADER);
        lead_elsewhere(&mut sim, truck.scans, |_| {});
        decide(&mut sim, Abort);

        assert!(read_committed(&mut sim, &truck, 1 << 20).is_empty(), "the rest is shown");
    }
}

/// Three transactions with a debit and a credit each. The second loses its credit. Returns the debits.
fn tear_a_transfer(sim: &mut Sim, truck: &mut Truck, credits: PartitionId) -> [u64; 3] {
    let debits = truck.scans;
    let transfers = [0; 3].map(|_| {
        let offsets = [debits, credits].map(|id| {
            if credits != debits {
                (truck.scans, truck.sequence) = (id, Sequence::ZERO);
            }
            truck.write(sim, &format!("{:?}", sim.now())).unwrap()
        });
        truck.end(sim, Commit).unwrap();
        sim.run_for(millis(50));
        offsets
    });
    give_up_at(sim, truck, transfers[1][1], CORRUPT_BODY);
    truck.scans = debits;
    transfers.map(|[debit, _]| debit)
}

/// A consumer gets nothing at first, while the log is searched from its offset on.
pub fn fetch_until_served(sim: &mut Sim, id: PartitionId, offset: u64) -> u64 {
    let want = Want { offset: Offset::new(offset), leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
    let request = requests::fetch(&[(&sim.target(id), want)], millis(100)).with_isolation_level(1);
    let served = (0..5).find_map(|_| {
        let mut response = sim.request(sim.leader(id).unwrap(), &request, 16).unwrap();
        sim.run_for(millis(100));
        let records = response.responses[0].partitions[0].records.take().unwrap();
        Some(hawser_protocol::batch::Batch::parse_all(records).unwrap().first()?.header.base.get())
    });
    served.expect("the consumer is stuck")
}

#[test]
fn a_torn_transaction_is_hidden_in_its_other_partitions_too() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let credits = sim.create_partition([A, B, C]);

    let [before, torn, after] = tear_a_transfer(&mut sim, &mut truck, credits);

    let check = |sim: &mut Sim| {
        assert!(fetch_until_served(sim, truck.scans, torn) > torn);
        assert_eq!(fetch_until_served(sim, truck.scans, before), before);
        assert_shows(sim, &truck, &[before, after]);
    };
    check(&mut sim);
    lead_elsewhere(&mut sim, truck.scans, check);
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_for(seconds(10));
    check(&mut sim);
    assert!(
        sim.consume_batches(truck.scans)
            .iter()
            .any(|it| it.header.base.get() == torn && !it.is_empty())
    );
}

#[test]
fn a_torn_transaction_is_hidden_in_a_compacted_topic_too() {
    let (mut sim, mut truck) = truck_with(
        Protocol::V2,
        &[("cleanup.policy", "compact"), ("min.compaction.lag.ms", "3600000")],
    );
    let scans = truck.scans;

    let [_, torn, _] = tear_a_transfer(&mut sim, &mut truck, scans);

    assert!(
        !read_committed(&mut sim, &truck, 1 << 20).contains(&torn),
        "a compacted topic shows its part"
    );
}

#[test]
fn a_marker_whose_header_only_a_follower_has_kept_returns_to_all_replicas() {
    let mut sim = Sim::with(crate::groups::setup());
    let scans = sim.create_partition([A, B, C]);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
    truck.write(&mut sim, "before").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(millis(100));
    sim.write(&Parcel::plain(scans, "after"));
    let marker = sim.consume_batches(scans).remove(1);
    sim.run_for(seconds(5));
    for (node, damage) in [(A, LOST_HEADER), (B, CORRUPT_BODY), (C, LOST_HEADER)] {
        corrupt(&mut sim, scans, node, &marker, damage);
    }
    sim.run_for(seconds(8));

    for order in [[A, B, C], [B, A, C], [C, A, B]] {
        reassign(&mut sim, scans, order);
        if order[0] != A {
            lead_again(&mut sim, scans, order[0]);
        }
        assert!(sim.fetch_at(order[0], scans, 1).unwrap().contains(&marker));
    }
    sim.audit();
}

#[test]
fn any_number_of_torn_transactions_are_hidden() {
    tear_1001_transactions(1);
}

#[test]
fn so_are_those_of_more_gaps_than_one_election_gives_up() {
    tear_1001_transactions(2);
}

/// With a stride of 1 their lost batches make one gap, and otherwise one each.
fn tear_1001_transactions(stride: usize) {
    let (mut sim, first) = truck(Protocol::V2);
    let scans = first.scans;
    let named =
        |number| Truck::new(&mut sim, format!("truck {number}").leak(), Protocol::V2, scans);
    let mut trucks = Vec::from_iter((0..1001).map(named));
    for value in ["debit", "fee", "credit"] {
        for truck in &mut trucks {
            for part in 0..stride {
                truck.write(&mut sim, &format!("{value} {part} of {}", truck.name)).unwrap();
            }
        }
    }
    trucks.iter_mut().for_each(|truck| truck.end(&mut sim, Commit).unwrap());
    sim.run_for(seconds(5));
    let batches = sim.consume_batches(scans);
    sim.checks.expect_loss_before(scans, batches.last().unwrap().header.end());
    let fees = &batches[1001 * stride..2002 * stride];
    for node in brokers_of(&sim, scans) {
        fees.iter().step_by(stride).for_each(|fee| corrupt(&mut sim, scans, node, fee, &[0]));
    }
    sim.run_for(seconds(30));

    for _ in 0..stride {
        elect_unclean(&mut sim, scans);
        sim.run_for(seconds(100));
    }

    let shown = read_committed(&mut sim, &first, 1 << 20);
    assert!(shown.is_empty(), "torn transactions are shown: {shown:?}");
}
