//! A transaction of which a batch is given up is hidden from `read_committed` consumers, and stays in
//! the log. Here the partition keeps its leader; `last_replica` has those that lose it.

use std::collections::BTreeSet;

use hawser_model::Sequence;
use hawser_protocol::batch::Outcome::Commit;
use hawser_protocol::peer::transaction::Protocol;

use crate::compaction::EAGER;
use crate::last_replica::read_committed;
use crate::late_requests::lead_elsewhere;
use crate::stage::*;
use crate::transactions::{Truck, truck};
use crate::unclean::elect_unclean;
use crate::write_offs::{corrupt, give_up};

const PROTOCOLS: [Protocol; 2] = [Protocol::V1, Protocol::V2];
const CORRUPT_BODY: &[usize] = &[0];
const LOST_HEADER: &[usize] = &[1, 2];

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
    let batch = sim.consume_batches(truck.scans).remove(offset as usize);
    give_up(sim, truck.scans, &batch, damage)
}

#[track_caller]
fn assert_shows(sim: &mut Sim, truck: &Truck, offsets: &[u64]) {
    assert_eq!(read_committed(sim, truck, 1 << 20), BTreeSet::from_iter(offsets.iter().copied()));
}

#[test]
fn only_the_transaction_that_has_lost_a_batch_is_hidden_and_none_of_it_is_deleted() {
    let bodies = [0, 1, 2].map(|place| (CORRUPT_BODY, place));
    let headers = [0, 1].map(|place| (LOST_HEADER, place));
    for protocol in PROTOCOLS {
        for (damage, place) in bodies.into_iter().chain(headers) {
            let (mut sim, mut truck) = truck(protocol);
            let [before, torn, after] = [(); 3].map(|()| commit_three(&mut sim, &mut truck));

            let told = give_up_at(&mut sim, &truck, torn[place], damage);

            let name = format!("producer id {} from offset 4 up to 7", truck.identity.id);
            assert!(told.ends_with(&format!(": {name}")), "{told}");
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

            let kept = Vec::from_iter((plain != lost).then_some(plain));
            assert_shows(&mut sim, &truck, &[&whole[..], &kept, &next].concat());
        }
    }
}

#[test]
fn a_key_does_not_vanish_behind_a_hidden_record_if_the_topic_is_compacted_later() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let earlier = sim.sender(truck.scans).pack_keyed("debit", Some("earlier"));
    sim.write(&earlier);
    let [debit, credit] = ["debit", "credit"].map(|it| truck.write(&mut sim, it).unwrap());
    truck.end(&mut sim, Commit).unwrap();
    give_up_at(&mut sim, &truck, credit, CORRUPT_BODY);

    EAGER.into_iter().for_each(|(name, value)| configure(&mut sim, A, truck.scans, name, value));
    sim.run_for(seconds(20));

    assert_shows(&mut sim, &truck, &[debit]);
}

/// Gives up the first batch of an open transaction, which then writes again and commits. Returns
/// whether that later record is shown.
fn shows_the_rest_of_an_open_transaction(protocol: Protocol, is_sent_again: bool) -> bool {
    let (mut sim, mut truck) = truck(protocol);
    truck.begin(&mut sim);
    let leader = sim.leader(truck.scans).unwrap();
    let version = if protocol == Protocol::V1 { 9 } else { 12 };
    let debit = truck.write_request(&sim, "debit");
    sim.request(leader, &debit, version).unwrap();
    let stamp = sim.consume_batches(truck.scans)[0].header.contents.producer.unwrap();

    give_up_at(&mut sim, &truck, 0, CORRUPT_BODY);
    if is_sent_again {
        sim.checks.expect_again(truck.scans, stamp);
        sim.request(leader, &debit, version).unwrap();
    }
    let credit = truck.write(&mut sim, "credit").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(millis(50));

    read_committed(&mut sim, &truck, 1 << 20).contains(&credit)
}

#[test]
fn a_transaction_that_sends_its_lost_batch_again_and_commits_is_shown() {
    for protocol in PROTOCOLS {
        assert!(shows_the_rest_of_an_open_transaction(protocol, true), "a whole one is hidden");
    }
}

// A known bug: journal/bugs/torn-transaction-is-not-always-hidden.md
#[test]
#[should_panic(expected = "the rest is shown")]
fn a_transaction_that_is_torn_while_it_is_open_does_not_commit_the_rest() {
    assert!(!shows_the_rest_of_an_open_transaction(Protocol::V2, false), "the rest is shown");
}

// A known bug: journal/bugs/torn-transaction-is-not-always-hidden.md
#[test]
#[should_panic(expected = "the rest is shown")]
fn a_transaction_whose_last_batch_is_lost_with_its_header_is_hidden() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let [.., last] = commit_three(&mut sim, &mut truck);

    give_up_at(&mut sim, &truck, last, LOST_HEADER);

    assert!(read_committed(&mut sim, &truck, 1 << 20).is_empty(), "the rest is shown");
}

// A known bug: journal/bugs/torn-transaction-shows-in-other-partitions.md
#[test]
#[should_panic(expected = "another partition shows its part")]
fn a_torn_transaction_is_hidden_in_its_other_partitions_too() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let (debits, credits) = (truck.scans, sim.create_partition([A, B, C]));
    truck.write(&mut sim, "debit").unwrap();
    (truck.scans, truck.sequence) = (credits, Sequence::ZERO);
    let credit = truck.write(&mut sim, "credit").unwrap();
    truck.end(&mut sim, Commit).unwrap();

    give_up_at(&mut sim, &truck, credit, CORRUPT_BODY);

    truck.scans = debits;
    let shown = read_committed(&mut sim, &truck, 1 << 20);
    assert!(shown.is_empty(), "another partition shows its part");
}

// A known bug: journal/bugs/only-a-thousand-torn-transactions-are-hidden.md
#[test]
#[should_panic(expected = "torn transactions are shown")]
fn any_number_of_torn_transactions_are_hidden() {
    let (mut sim, first) = truck(Protocol::V2);
    let scans = first.scans;
    let named =
        |number| Truck::new(&mut sim, format!("truck {number}").leak(), Protocol::V2, scans);
    let mut trucks = Vec::from_iter((0..1001).map(named));
    for value in ["debit", "fee", "credit"] {
        for truck in &mut trucks {
            truck.write(&mut sim, &format!("{value} of {}", truck.name)).unwrap();
        }
    }
    trucks.iter_mut().for_each(|truck| truck.end(&mut sim, Commit).unwrap());
    sim.run_for(seconds(5));
    let batches = sim.consume_batches(scans);
    sim.checks.expect_loss_before(scans, batches.last().unwrap().header.end());
    let fees = &batches[1001..2002];
    for node in brokers_of(&sim, scans) {
        fees.iter().for_each(|fee| corrupt(&mut sim, scans, node, fee, &[0]));
    }
    sim.run_for(seconds(30));

    elect_unclean(&mut sim, scans);
    sim.run_for(seconds(3));

    let shown = read_committed(&mut sim, &first, 1 << 20);
    assert!(shown.is_empty(), "torn transactions are shown: {shown:?}");
}
