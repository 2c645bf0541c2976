//! What an unclean election gives up is gone for producers, readers and coordinators alike, and
//! nothing else is.

mod transactions;

use hawser_model::Offset;
use hawser_model::metadata::Topic;
use hawser_protocol::batch::Batch;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests;
use hawser_storage::fs::FileSystem;

use crate::groups::{coordinate, fetch_offset};
use crate::stage::*;
use crate::transactions::Truck;
use crate::unclean::elect_unclean;

/// Every batch goes to a segment, and a transaction outlasts an unclean election.
fn stage() -> Sim {
    Sim::with(crate::groups::setup())
}

pub fn find(sim: &mut Sim, disk: Bay, kind: &str, text: &[u8]) -> (String, usize) {
    let files = sim.drive(disk).files.clone();
    let mut named = files.files().into_iter().filter(|(name, _)| name.ends_with(kind));
    let found = named.find_map(|(name, _)| {
        let position = files.read(&name).unwrap().windows(text.len()).position(|it| it == text)?;
        Some((name, position))
    });
    found.expect("some such file holds the text")
}

/// Flips two bits in each of the bytes that lie this far before the batch's body.
pub fn corrupt(sim: &mut Sim, id: PartitionId, node: NodeId, batch: &Batch, before_body: &[usize]) {
    let disk = sim.disk_holding(id, node);
    let (name, position) = find(sim, disk, ".segment", &batch.body);
    before_body.iter().for_each(|back| sim.corrupt_byte(disk, &name, position - back));
}

/// The batch is corrupt in every replica, and the operator gives it up, and is told this.
pub fn give_up(sim: &mut Sim, id: PartitionId, batch: &Batch, before_body: &[usize]) -> String {
    sim.run_for(seconds(5));
    let end = sim.on_disk(id, sim.leader(id).unwrap());
    sim.checks.expect_loss_before(id, Offset::new(end));
    for node in brokers_of(sim, id) {
        corrupt(sim, id, node, batch, before_body);
    }
    sim.run_for(seconds(8));
    let told = elect_unclean(sim, id);
    let (from, to) = (batch.header.base, batch.header.end());
    assert!(told.contains(&format!("1 records between offsets {from} and {to} ")), "{told}");
    sim.run_for(seconds(3));
    told
}

/// [`C`], which has been down for a while, is all that is left of the partition.
pub fn elect_the_stale_replica(sim: &mut Sim, id: PartitionId) {
    let disks = [A, B].map(|node| sim.disk_holding(id, node));
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    disks.into_iter().for_each(|disk| sim.wipe(disk));
    start_all(sim);
    sim.run_for(seconds(3));
    let partitions = sim.cluster().partitions();
    let offline = Vec::from_iter(partitions.filter(|it| it.1.leader.is_none()).map(|it| it.0));
    assert!(offline.contains(&id));
    for id in offline {
        let end = sim.on_disk(id, C);
        sim.checks.expect_loss_from(id, Offset::new(end));
        elect_unclean(sim, id);
    }
    sim.run_for(seconds(3));
}

#[test]
fn a_flipped_bit_in_the_last_writes_before_a_crash_costs_the_last_replica_nothing() {
    let values = ["parcel-17", "parcel-18", "parcel-19"];
    for flipped in values {
        let (mut sim, scans, mut truck) = three_replicas();
        values.iter().for_each(|value| _ = sim.write(&truck.pack(value)));
        let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
        [A, B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
        disks[..2].iter().for_each(|&disk| sim.wipe(disk));

        let (name, position) = find(&mut sim, disks[2], ".journal", flipped.as_bytes());
        sim.flip_bit(disks[2], &name, position);
        start_all(&mut sim);
        resume_without_empty_disks(&mut sim);
        sim.run_until_settled();

        assert_eq!(sim.consume(scans), values);
    }
}

pub const PARCELS: [&str; 5] = ["parcel-0", "parcel-1", "parcel-2", "parcel-3", "parcel-4"];

/// All of [`PARCELS`] are acknowledged, and every broker crashes before [`C`] has heard of that. Its
/// disk has these of them corrupt. If they are gathered, the damage is in its last group commit.
pub fn crash_with_a_corrupt_tail(
    corrupted: &[usize],
    is_gathered: bool,
) -> (Sim, PartitionId, Vec<Parcel>) {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.run_until_settled();
    let unfed = sim.hold(|packet| packet.to == B && is_feed(packet));
    let gathered = sim.hold(move |packet| is_gathered && packet.to == C && is_feed(packet));
    let parcels = Vec::from_iter(PARCELS.map(|value| truck.pack(value)));
    let pending = Vec::from_iter(parcels.iter().zip(1..).map(|(parcel, end)| {
        let pending = sim.send(A, parcel);
        sim.run_until(|sim| sim.on_disk(scans, if is_gathered { A } else { C }) == end);
        pending
    }));
    sim.clear(gathered);
    sim.run_until(|sim| sim.on_disk(scans, C) == 5);
    let untold = sim.lose(|packet| packet.to == C && is_feed(packet));
    sim.clear(unfed);
    pending.iter().for_each(|it| _ = sim.receipt(it).unwrap());
    [A, B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.clear(untold);
    corrupt_in_journal(&mut sim, scans, C, corrupted);
    (sim, scans, parcels)
}

#[test]
fn a_corrupt_batch_that_the_last_replica_did_not_know_to_be_committed_costs_only_itself() {
    for corrupted in [&[0][..], &[3], &[1, 2], &[1, 4]] {
        for (restarts, is_gathered) in [(0, false), (0, true), (1, false), (1, true)] {
            let (mut sim, scans, parcels) = crash_with_a_corrupt_tail(corrupted, is_gathered);
            [A, B]
                .map(|node| sim.disk_holding(scans, node))
                .into_iter()
                .for_each(|it| sim.wipe(it));
            sim.checks.expect_loss_before(scans, Offset::new(5));
            start_all(&mut sim);
            sim.run_for(seconds(3));
            for _ in 0..restarts {
                sim.kill(C, PowerLoss);
                sim.start(C);
                sim.run_for(seconds(3));
            }

            let told = elect_unclean(&mut sim, scans);
            sim.run_until_settled();

            let (count, first) = (corrupted.len(), corrupted[0]);
            assert!(
                told.contains(&format!("{count} records between offsets {first} and")),
                "{told}"
            );
            let intact = Vec::from_iter((0..5).filter(|it| !corrupted.contains(it)));
            for node in [A, B, C] {
                assert_eq!(
                    sim.consume(scans),
                    Vec::from_iter(intact.iter().map(|&it| PARCELS[it]))
                );
                sim.kill(node, PowerLoss);
                sim.start(node);
                sim.run_until_settled();
            }
            let leader = sim.leader(scans).unwrap();
            corrupted.iter().for_each(|&it| sim.checks.expect_again(scans, parcels[it].stamp()));
            parcels.iter().for_each(|parcel| _ = sim.write_at(leader, parcel).unwrap());
            let all = intact.iter().chain(corrupted).map(|&it| PARCELS[it]);
            assert_eq!(sim.consume(scans), Vec::from_iter(all), "each retry is stored once");
        }
    }
}

#[test]
fn a_corrupt_uncommitted_batch_costs_nothing_while_another_replica_has_it() {
    let (mut sim, scans, _) = crash_with_a_corrupt_tail(&[1], true);

    start_all(&mut sim);
    sim.run_until_settled();

    for node in [A, B] {
        sim.kill(node, PowerLoss);
    }
    sim.run_until(|sim| sim.leader(scans) == Some(C));
    assert_eq!(sim.consume(scans), PARCELS);
}

/// Damages these of [`PARCELS`] in a broker's journal.
pub fn corrupt_in_journal(sim: &mut Sim, id: PartitionId, node: NodeId, places: &[usize]) {
    let disk = sim.disk_holding(id, node);
    for &place in places {
        let (name, position) = find(sim, disk, ".journal", PARCELS[place].as_bytes());
        sim.corrupt_byte(disk, &name, position);
    }
}

#[test]
fn a_batch_that_a_follower_reads_again_after_it_was_given_up_does_not_come_back() {
    for is_compacted in [false, true] {
        let mut sim = stage();
        let scans = sim.create_partition([A, B, C]);
        let mut depot = sim.sender(scans);
        for (key, value) in [("a", "earlier"), ("a", "given up"), ("z", "last")] {
            sim.write(&depot.pack_keyed(key, Some(value)));
        }
        let lost = sim.consume_batches(scans).remove(1);
        sim.run_for(seconds(5));
        let disk = sim.disk_holding(scans, B);
        let (name, position) = find(&mut sim, disk, ".segment", &lost.body);
        let unasked =
            sim.lose(|it| it.from == B && matches!(it.message, Some(Message::RangeRequest(_))));
        give_up(&mut sim, scans, &lost, &[0]);
        assert_eq!(sim.consume(scans), ["earlier", "last"]);

        let files = sim.drive(disk).files.clone();
        let flipped = files.read(&name).unwrap()[position] ^ lost.body[0];
        for bit in (0..8).filter(|bit| flipped >> bit & 1 == 1) {
            files.flip_bit(&name, 8 * position as u64 + bit);
        }
        sim.run_for(seconds(20));
        sim.clear(unasked);
        for (name, value) in crate::compaction::EAGER.iter().filter(|_| is_compacted) {
            configure(&mut sim, A, scans, name, value);
        }
        sim.run_for(seconds(10));
        reassign(&mut sim, scans, [B, A, C]);
        lead_again(&mut sim, scans, B);

        assert_eq!(sim.consume(scans), ["earlier", "last"]);
    }
}

#[test]
fn the_retry_of_a_batch_that_was_given_up_is_stored_anew_and_once() {
    let mut sim = stage();
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);
    let [first, kept, second] = ["first", "kept", "second"].map(|value| truck.pack(value));
    [&first, &kept, &second].into_iter().for_each(|parcel| _ = sim.write(parcel));
    let batches = sim.consume_batches(scans);

    give_up(&mut sim, scans, &batches[0], &[0]);
    give_up(&mut sim, scans, &batches[2], &[0]);

    [&first, &second].into_iter().for_each(|it| sim.checks.expect_again(scans, it.stamp()));
    for _ in 0..2 {
        assert_eq!([&first, &kept, &second].map(|it| sim.write_at(A, it)), [Ok(3), Ok(1), Ok(4)]);
    }
    assert_eq!(sim.write_at(A, &truck.pack("third")), Ok(5));
    assert_eq!(sim.consume(scans), ["kept", "first", "second", "third"]);
}

/// Two other producers' batches commit, and overfill the table, while the retry is on its way.
fn overfill_the_table_during(
    sim: &mut Sim,
    scans: PartitionId,
    retry: impl FnOnce(&mut Sim) -> Pending,
) -> Pending {
    let others = ["one", "two"].map(|value| sim.sender(scans).pack(value));
    let unheard = sim.hold(is_pull);
    for (parcel, end) in others.iter().zip(3..) {
        sim.send(A, parcel);
        sim.run_until(|sim| [B, C].iter().all(|&node| sim.on_disk(scans, node) == end));
    }
    let unfed = sim.hold(is_feed);
    let retry = retry(sim);
    sim.run_until(|sim| sim.on_disk(scans, A) == 5);
    sim.clear(unheard);
    sim.run_for(millis(50));
    sim.clear(unfed);
    retry
}

/// The first of a producer's two batches is given up, and its retry brings the producer back from
/// the archive.
fn back_from_the_archive_by_a_retry() -> (Sim, PartitionId, Sender, [Parcel; 2]) {
    let mut setup = crate::groups::setup();
    setup.broker.table_producers = 2;
    let mut sim = Sim::with(setup);
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);
    let [first, kept] = ["first", "kept"].map(|value| truck.pack(value));
    [&first, &kept].into_iter().for_each(|parcel| _ = sim.write(parcel));
    let batches = sim.consume_batches(scans);
    give_up(&mut sim, scans, &batches[0], &[0]);
    sim.checks.expect_again(scans, first.stamp());

    let retry = overfill_the_table_during(&mut sim, scans, |sim| sim.send(A, &first));
    assert_eq!(sim.receipt(&retry), Ok(4));
    (sim, scans, truck, [first, kept])
}

#[test]
fn nor_does_that_retry_set_back_the_sequence_of_a_producer_that_is_archived_meanwhile() {
    let (mut sim, scans, mut truck, [first, kept]) = back_from_the_archive_by_a_retry();
    for node in [A, B] {
        assert_eq!([&kept, &first].map(|it| sim.write(it)), [1, 4]);
        sim.kill(node, Crash);
        sim.start(node);
        sim.run_until_settled();
    }
    assert_eq!([&truck.pack("next"), &kept].map(|it| sim.write(it)), [5, 1]);
    assert_eq!(sim.consume(scans), ["kept", "one", "two", "first", "next"]);
}

#[test]
fn nor_is_it_refused_if_it_is_repeated_behind_that_producers_next_batch() {
    let (mut sim, scans, mut truck, [first, kept]) = back_from_the_archive_by_a_retry();
    let next = truck.pack("next");
    assert_eq!(sim.write(&next), 5);

    for node in [A, B] {
        assert_eq!([&first, &kept, &next].map(|it| sim.write(it)), [4, 1, 5]);
        sim.kill(node, Crash);
        sim.start(node);
        sim.run_until_settled();
    }
    assert_eq!(sim.consume(scans), ["kept", "one", "two", "first", "next"]);
}

#[test]
fn a_producer_in_a_transaction_is_not_archived_so_an_operator_can_end_it() {
    let mut setup = crate::groups::setup();
    setup.broker.table_producers = 2;
    let mut sim = Sim::with(setup);
    let scans = sim.create_partition([A, B, C]);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, scans);
    truck.begin(&mut sim);
    let first = truck.write_request(&sim, "first");
    let pending = sim.begin(A, &first, 9);
    sim.receipt(&pending).unwrap();
    truck.write(&mut sim, "kept").unwrap();
    let batches = sim.consume_batches(scans);
    give_up(&mut sim, scans, &batches[0], &[0]);

    for value in ["one", "two", "three"] {
        let other = sim.sender(scans).pack(value);
        sim.write(&other);
    }
    let retry = sim.begin(A, &first, 9);
    assert!(sim.receipt(&retry).is_err());
    assert_eq!(sim.decide_transactions(|_| Abort).len(), 1);

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, scans);
    truck.begin(&mut sim);
    assert_eq!(truck.write(&mut sim, "next"), Ok(6));
}

#[test]
fn a_reader_gets_past_a_last_batch_that_was_given_up_even_after_another_is() {
    let mut sim = stage();
    let (lone, scans) = (sim.create_partition([C]), sim.create_partition([A, B, C]));
    for id in [lone, scans] {
        for value in ["first", "kept", "last"] {
            sim.write(&Parcel::plain(id, &format!("{value} of {id}")));
        }
        let batches = sim.consume_batches(id);

        give_up(&mut sim, id, &batches[2], &[0]);
        give_up(&mut sim, id, &batches[0], &[0]);

        let leader = sim.leader(id).unwrap();
        let read = [0, 2].map(|from| sim.fetch_at(leader, id, from).unwrap());
        assert_eq!(read[0][0], batches[1]);
        assert_eq!(read[1].last().map(|it| it.header.end().get()), Some(3));
    }
}

#[test]
fn offsets_are_decided_as_their_transaction_was_though_its_marker_is_illegible() {
    for (outcome, due) in [(Commit, 17), (Abort, 3)] {
        let mut sim = stage();
        let scans = sim.create_partition([A, B, C]);
        let offsets = coordinate(&mut sim, Topic::GROUPS);
        let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
        for (offset, outcome) in [(3, Commit), (17, outcome)] {
            truck.commit_offset(&mut sim, offsets, offset);
            truck.end(&mut sim, outcome).unwrap();
            sim.run_for(millis(100));
        }
        let marker = sim.consume_batches(offsets).pop().unwrap();

        give_up(&mut sim, offsets, &marker, &[1, 2]);
        let old = sim.leader(offsets).unwrap();
        sim.kill(old, Crash);
        let new = sim.run_until_led_by_another_than(offsets, old);
        sim.run_for(seconds(3));

        assert_eq!(fetch_offset(&mut sim, new, scans), Ok(due));
    }
}

#[test]
fn a_marker_that_was_corrupt_on_every_replica_is_fetched_back_if_the_leader_loses_it_again() {
    let mut sim = Sim::with(Setup { brokers: 4, ..crate::groups::setup() });
    let scans = sim.create_partition([A, B, C]);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
    truck.write(&mut sim, "aborted").unwrap();
    truck.end(&mut sim, Abort).unwrap();
    sim.run_for(millis(100));
    sim.write(&Parcel::plain(scans, "later"));
    let marker = sim.consume_batches(scans).remove(1);
    sim.run_for(seconds(5));
    [A, B, C].into_iter().for_each(|node| corrupt(&mut sim, scans, node, &marker, &[0]));
    sim.run_for(seconds(8));
    // This leader never saw the corrupt marker, so it has no header to make one from.
    reassign(&mut sim, scans, [D, B, C]);
    sim.run_until_settled();
    assert_eq!(sim.leader(scans), Some(D));
    let before = sim.consume_batches(scans);

    corrupt(&mut sim, scans, D, &before[1], &[1, 2]);
    sim.run_for(seconds(10));

    assert!(sim.consume_batches(scans) == before);
}

#[test]
fn a_log_start_offset_beyond_the_survivors_end_deletes_none_of_the_records_that_follow() {
    let mut sim = stage();
    let scans = sim.create_partition([A, B, C]);
    let write = |sim: &mut Sim, value: &str| sim.write(&Parcel::plain(scans, value));
    write(&mut sim, "deleted");
    sim.run_for(seconds(2));
    lose_follower(&mut sim, scans, C);
    (0..5).for_each(|number| _ = write(&mut sim, &format!("lost {number}")));
    sim.request(A, &requests::delete_records(&sim.target(scans), Offset::new(5)), 2).unwrap();
    elect_the_stale_replica(&mut sim, scans);

    assert_eq!(write(&mut sim, "new"), resumed_at(&sim, scans));
    for node in [C, A, B] {
        sim.kill(node, PowerLoss);
        sim.start(node);
        sim.run_until_settled();
        assert_eq!(sim.consume(scans), ["new"]);
    }
}

#[test]
fn an_unclean_election_does_not_take_the_earliest_offset_back() {
    for survivor_has in [0, 1] {
        let (mut sim, scans, mut truck) = three_replicas();
        write_history(&mut sim, &mut truck, survivor_has);
        sim.run_for(seconds(2));
        lose_follower(&mut sim, scans, C);
        write_history(&mut sim, &mut truck, 6);
        sim.request(A, &requests::delete_records(&sim.target(scans), Offset::new(5)), 2).unwrap();

        elect_the_stale_replica(&mut sim, scans);

        assert_eq!(sim.start_offset(scans), 5);
        sim.write(&Parcel::plain(scans, "new"));
        for node in [C, A, B] {
            sim.kill(node, PowerLoss);
            sim.start(node);
            sim.run_until_settled();
            assert_eq!((sim.start_offset(scans), sim.consume(scans)), (5, vec!["new".to_owned()]));
        }
        sim.audit();
    }
}

#[test]
fn a_move_that_waits_for_a_corrupt_batch_ends_once_that_is_given_up() {
    for (target, is_follower_down) in [[D, B, C], [A, B, D]].into_iter().zip([false, true]) {
        let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
        let mut history = write_history(&mut sim, &mut truck, 10);
        let batch = sim.consume_batches(scans).remove(4);
        sim.run_for(seconds(5));
        sim.checks.expect_loss_before(scans, Offset::new(10));
        [A, B, C].into_iter().for_each(|node| corrupt(&mut sim, scans, node, &batch, &[0]));
        reassign(&mut sim, scans, target);
        if is_follower_down {
            sim.kill(B, Crash);
        }
        sim.run_for(seconds(8));

        assert!(elect_unclean(&mut sim, scans).contains("1 records between offsets 4 and 5 "));
        start_all(&mut sim);
        sim.run_until_settled();

        history.remove(4);
        assert_eq!((brokers_of(&sim, scans), sim.consume(scans)), (target.into(), history));
    }
}

#[test]
fn an_unclean_election_in_the_middle_of_a_move_keeps_the_replication_factor() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(5));
    let history = write_history(&mut sim, &mut truck, 10);
    sim.run_for(seconds(2));
    lose_follower(&mut sim, scans, C);
    sim.write(&Parcel::plain(scans, "lost"));
    sim.lose(is_backfill);
    reassign(&mut sim, scans, [A, D, E]);
    sim.run_for(seconds(1));
    elect_the_stale_replica(&mut sim, scans);
    sim.clear_all();
    sim.run_until_settled();

    assert_eq!((brokers_of(&sim, scans), sim.consume(scans)), (vec![C, D, E], history));
}

#[test]
fn a_transaction_does_not_commit_if_an_unclean_election_has_emptied_one_of_its_partitions() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let mut sim = stage();
        let scans = sim.create_partition([C]);
        let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
        truck.begin(&mut sim);
        truck.write(&mut sim, "lost").unwrap();
        let disk = sim.disk_holding(scans, C);
        sim.kill(C, PowerLoss);
        sim.wipe(disk);
        sim.start(C);
        sim.run_for(seconds(3));

        sim.checks.expect_loss_from(scans, Offset::ZERO);
        assert!(elect_unclean(&mut sim, scans).contains("ALL of its records are lost"));
        sim.run_for(seconds(3));

        assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
    }
}
