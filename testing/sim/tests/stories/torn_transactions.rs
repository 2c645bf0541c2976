//! A transaction of which a batch is given up is hidden from `read_committed` consumers, and stays in
//! the log. Here the partition keeps its leader; `last_replica` has those that lose it.

use std::collections::BTreeSet;

use hawser_model::Sequence;
use hawser_protocol::batch::Outcome::Commit;
use hawser_protocol::peer::transaction::Protocol;

use crate::last_replica::read_committed;
use crate::late_requests::lead_elsewhere;
use crate::stage::*;
use crate::transactions::{Truck, truck};
use crate::write_offs::give_up;

const PROTOCOLS: [Protocol; 2] = [Protocol::V1, Protocol::V2];
/// The damage of a batch's body, and of its frame's header.
const DAMAGES: [&[usize]; 2] = [&[0], &[1, 2]];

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
    for protocol in PROTOCOLS {
        for (damage, place) in DAMAGES.into_iter().flat_map(|it| [0, 1, 2].map(|at| (it, at))) {
            let (mut sim, mut truck) = truck(protocol);
            let [before, torn, after] = [(); 3].map(|()| commit_three(&mut sim, &mut truck));

            let told = give_up_at(&mut sim, &truck, torn[place], damage);

            let name = format!("producer id {} from offset 4 up to 8", truck.identity.id);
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

    give_up_at(&mut sim, &truck, last[1], &[0]);
    give_up_at(&mut sim, &truck, first[1], &[0]);

    assert_shows(&mut sim, &truck, &whole);
}

#[test]
fn a_transaction_that_is_torn_while_it_is_open_is_hidden_with_what_it_writes_later() {
    for (protocol, damage) in PROTOCOLS.into_iter().flat_map(|it| DAMAGES.map(|hit| (it, hit))) {
        for has_other_batches in [false, true] {
            let (mut sim, mut truck) = truck(protocol);
            truck.begin(&mut sim);
            let lost = truck.write(&mut sim, "debit").unwrap();
            if has_other_batches {
                truck.write(&mut sim, "fee").unwrap();
            }

            give_up_at(&mut sim, &truck, lost, damage);
            truck.write(&mut sim, "credit").unwrap();
            truck.end(&mut sim, Commit).unwrap();
            sim.run_for(millis(50));

            let later = commit_three(&mut sim, &mut truck);
            assert_shows(&mut sim, &truck, &later);
        }
    }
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

    give_up_at(&mut sim, &truck, credit, &[0]);

    truck.scans = debits;
    let shown = read_committed(&mut sim, &truck, 1 << 20);
    assert!(shown.is_empty(), "another partition shows its part");
}
