//! Torn transactions that cannot be hidden unasked, and so are left to the operator.

use super::*;

/// Whether a consumer that asks for a while is sent any batch at this offset or beyond.
pub fn is_served(sim: &mut Sim, id: PartitionId, offset: u64) -> bool {
    let want = Want { offset: Offset::new(offset), leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
    let request = requests::fetch(&[(&sim.target(id), want)], millis(100)).with_isolation_level(1);
    (0..10).any(|_| {
        let response = sim.request(sim.leader(id).unwrap(), &request, 16).unwrap();
        sim.run_for(millis(200));
        !response.responses[0].partitions[0].records.as_ref().unwrap().is_empty()
    })
}

#[test]
fn a_torn_transaction_is_in_doubt_in_another_partition_that_is_compacted() {
    for outcome in [Abort, Commit] {
        let (mut sim, mut truck) = truck_with(Protocol::V2, &[("cleanup.policy", "compact")]);
        let credits = sim.create_partition([A, B, C]);

        let [before, torn, after] = tear_a_transfer(&mut sim, &mut truck, credits);

        assert!(!is_served(&mut sim, truck.scans, torn), "a compacted topic shows its part");
        decide(&mut sim, outcome);
        sim.run_for(seconds(1));
        let shown = [&[before, after][..], (outcome == Commit).then_some(torn).as_slice()].concat();
        assert_shows(&mut sim, &truck, &shown);
        lead_elsewhere(&mut sim, truck.scans, |sim| {
            assert_eq!(fetch_until_served(sim, truck.scans, torn) == torn, outcome == Commit);
        });
        assert_eq!(sim.transactions_in_doubt(), []);
    }
}

/// One transaction gives a key a value, and a second overwrites it, and loses a batch in another partition.
/// Returns the offsets of the two values.
fn overwrite_and_tear(sim: &mut Sim, truck: &mut Truck) -> [u64; 2] {
    let (debits, credits) = (truck.scans, sim.create_partition([A, B, C]));
    let earlier = sim.sender(debits).pack_keyed("debit", Some("earlier"));
    let earlier = sim.write(&earlier);
    let torn = truck.write(sim, "debit").unwrap();
    (truck.scans, truck.sequence) = (credits, Sequence::ZERO);
    let [_, lost] = ["credit", "fee"].map(|it| truck.write(sim, it).unwrap());
    truck.end(sim, Commit).unwrap();
    sim.run_for(millis(50));
    give_up_at(sim, truck, lost, CORRUPT_BODY);
    truck.scans = debits;
    [earlier, torn]
}

#[test]
fn compaction_waits_for_a_transaction_that_is_torn_elsewhere_although_nobody_has_read_it() {
    let held_back = [("cleanup.policy", "compact"), ("min.compaction.lag.ms", "3600000")];
    for settings in [&held_back[..], &[]] {
        for outcome in [Abort, Commit] {
            let (mut sim, mut truck) = truck_with(Protocol::V2, settings);
            let [earlier, torn] = overwrite_and_tear(&mut sim, &mut truck);
            let last = sim.sender(truck.scans).pack_keyed("last", Some("last"));
            let last = sim.write(&last);
            sim.run_for(seconds(2));
            assert_eq!(sim.transactions_in_doubt().len(), usize::from(!settings.is_empty()));

            compact(&mut sim, truck.scans);

            if outcome == Abort {
                // The checks go by its marker, which says that it was committed.
                sim.checks.expect_loss_before(truck.scans, Offset::new(last));
            }
            decide(&mut sim, outcome);
            sim.run_for(seconds(30));
            assert_shows(&mut sim, &truck, &[if outcome == Abort { earlier } else { torn }, last]);
        }
    }
}

#[test]
fn a_torn_transaction_with_a_compacted_hole_among_its_batches_is_in_doubt() {
    let settings = [("cleanup.policy", "compact"), ("min.compaction.lag.ms", "3600000")];
    let (mut sim, mut truck) = truck_with(Protocol::V2, &settings);
    let mut other = sim.sender(truck.scans);
    let [_, credit] = ["debit", "credit"].map(|it| truck.write(&mut sim, it).unwrap());
    sim.write(&other.pack_keyed("other", Some("replaced")));
    let kept = sim.write(&other.pack_keyed("kept", Some("kept")));
    truck.write(&mut sim, "fee").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    let later = sim.write(&other.pack_keyed("other", Some("later")));
    let last = sim.write(&other.pack_keyed("last", Some("last")));
    compact(&mut sim, truck.scans);
    let batches = sim.consume_batches(truck.scans);
    assert!(batches.iter().all(|it| it.header.base.get() != credit + 1 || it.is_empty()));
    let lost = batches.iter().find(|it| it.header.base.get() == credit).unwrap();
    sim.checks.expect_loss_before(truck.scans, Offset::new(last));
    for node in [A, B, C] {
        corrupt(&mut sim, truck.scans, node, lost, CORRUPT_BODY);
    }
    sim.run_for(seconds(8));

    elect_unclean(&mut sim, truck.scans);

    sim.run_for(seconds(3));
    decide(&mut sim, Abort);
    assert_shows(&mut sim, &truck, &[kept, later, last]);
}

#[test]
fn a_transaction_in_doubt_that_the_operator_aborts_is_hidden_in_its_other_partitions_too() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let (debits, credits) = (truck.scans, sim.create_partition([A, B, C]));
    let debit = truck.write(&mut sim, "debit").unwrap();
    (truck.scans, truck.sequence) = (credits, Sequence::ZERO);
    let [_, lost] = ["credit", "fee"].map(|it| truck.write(&mut sim, it).unwrap());
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(millis(50));
    give_up_at(&mut sim, &truck, lost, LOST_HEADER);

    decide(&mut sim, Abort);

    sim.run_for(seconds(1));
    assert!(fetch_until_served(&mut sim, debits, debit) > debit, "its debit shows");
}

/// Commits one record in each partition, and returns their offsets.
fn transact_in(sim: &mut Sim, truck: &mut Truck, partitions: &[PartitionId]) -> Vec<u64> {
    let offsets = Vec::from_iter(partitions.iter().map(|&id| {
        (truck.scans, truck.sequence) = (id, Sequence::ZERO);
        truck.write(sim, &format!("{:?}", sim.now())).unwrap()
    }));
    truck.end(sim, Commit).unwrap();
    sim.run_for(millis(50));
    offsets
}

/// Transactions that write a debit, of which the `torn`th also writes a credit, whose marker is then given
/// up with its header. Returns the debits.
fn lose_a_credits_marker(
    count: usize,
    torn: usize,
    configs: &[(&'static str, &'static str)],
) -> (Sim, Truck, Vec<u64>) {
    let (mut sim, mut truck) = truck_with(Protocol::V2, configs);
    let (debits, credits) = (truck.scans, sim.create_partition([A, B, C]));
    let mut write =
        |sim: &mut Sim, partitions: &[PartitionId]| transact_in(sim, &mut truck, partitions)[0];
    let both = [debits, credits];
    let written = (0..count).map(|it| write(&mut sim, &both[..if it == torn { 2 } else { 1 }]));
    let written = Vec::from_iter(written);
    write(&mut sim, &[credits]);
    give_up_at(&mut sim, &truck, 1, LOST_HEADER);
    truck.scans = debits;
    (sim, truck, written)
}

#[test]
fn the_abort_of_a_transaction_whose_marker_is_lost_puts_all_that_it_can_be_in_doubt() {
    for configs in [&[][..], &[("cleanup.policy", "compact")]] {
        let (mut sim, truck, debits) = lose_a_credits_marker(3, 1, configs);
        let [credit] = &sim.transactions_in_doubt()[..] else { panic!("not one is in doubt") };

        sim.decide_transaction(credit, Abort).unwrap();

        let listed = sim.transactions_in_doubt();
        assert!(!is_served(&mut sim, truck.scans, debits[1]), "its debit shows");
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.first_offset.get())), debits);
        sim.decide_transactions(
            |it| if it.first_offset.get() == debits[1] { Abort } else { Commit },
        );
        let check = |sim: &mut Sim| {
            assert!(fetch_until_served(sim, truck.scans, debits[1]) > debits[1]);
            assert_shows(sim, &truck, &[debits[0], debits[2]]);
        };
        check(&mut sim);
        lead_elsewhere(&mut sim, truck.scans, check);
        assert_eq!(sim.transactions_in_doubt(), []);
    }
}

#[test]
fn its_commit_puts_no_other_in_doubt() {
    let (mut sim, truck, debits) = lose_a_credits_marker(3, 1, &[]);

    assert_eq!(sim.decide_transactions(|_| Commit).len(), 1);

    assert_shows(&mut sim, &truck, &debits);
}

#[test]
fn the_list_stays_short_however_many_it_can_be() {
    let (mut sim, truck, debits) = lose_a_credits_marker(200, 199, &[]);
    let credit = sim.transactions_in_doubt().remove(0);
    sim.decide_transaction(&credit, Abort).unwrap();

    let decided =
        sim.decide_transactions(
            |it| if it.first_offset.get() == debits[199] { Abort } else { Commit },
        );

    assert_eq!(decided.len(), 65);
    fetch_until_served(&mut sim, truck.scans, 0);
    assert_shows(&mut sim, &truck, &debits[..199]);
}

/// The runbook's last step. `busier` transactions write only to the second partition, before and after the others, so
/// that the torn one shares a line there.
#[test]
fn a_commit_of_the_rest_shows_no_part_of_the_one_that_was_aborted_in_another_partition() {
    for (policy, busier) in [("delete", 0), ("compact", 0), ("compact", 40)] {
        let configs = [("cleanup.policy", policy)];
        let (mut sim, mut truck) = truck_with(Protocol::V2, &configs);
        let (debits, fees) = (truck.scans, sim.create_partition_with([A, B, C], &configs));
        let credits = sim.create_partition([A, B, C]);
        let mut write = |partitions: &[PartitionId]| transact_in(&mut sim, &mut truck, partitions);
        let mut kept = Vec::from_iter((0..=busier).map(|_| write(&[fees])[0]));
        let [debit, fee, _] = write(&[debits, fees, credits])[..] else { panic!() };
        kept.extend((0..=busier).map(|_| write(&[fees])[0]));
        write(&[credits]);
        give_up_at(&mut sim, &truck, 1, LOST_HEADER);
        let credit = sim.transactions_in_doubt().remove(0);
        sim.decide_transaction(&credit, Abort).unwrap();
        let listed = sim.transactions_in_doubt();
        let own = listed.iter().find(|it| (it.partition, it.first_offset.get()) == (debits, debit));

        sim.decide_transaction(own.unwrap(), Abort).unwrap();
        let rest = sim.decide_transactions(|_| Commit);

        assert!(rest.iter().all(|it| it.first_offset.get() != fee), "{policy}: its fee is listed");
        assert!(fetch_until_served(&mut sim, fees, fee) > fee, "{policy}, {busier}: its fee shows");
        truck.scans = fees;
        assert_shows(&mut sim, &truck, &kept);
    }
}
