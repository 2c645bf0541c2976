//! A log goes on working across the offsets that were skipped after a loss.

use std::cell::Cell;
use std::rc::Rc;

use hawser_model::metadata::Topic;
use hawser_model::{NodeId, Offset};
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::peer::control::FromBroker;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests;
use hawser_storage::fs::Damage;

use crate::blackouts::start_all_but;
use crate::compaction::EAGER;
use crate::groups::{commit_offset, coordinate, fetch_offset, setup};
use crate::stage::*;
use crate::transactions::Truck;
use crate::unclean::elect_unclean;
use crate::witnesses::back_up_unnoticed;

/// After a blackout, only [`A`] still has the partition, and the operator says that it may be old.
pub fn leave_one_survivor(sim: &mut Sim, id: PartitionId) {
    let disks = [B, C].map(|node| sim.disk_holding(id, node));
    sim.kill(A, Blackout);
    disks.into_iter().for_each(|disk| sim.wipe(disk));
    start_all(sim);
    resume_as_restored(sim);
    sim.run_until_settled();
}

fn hand_to_a_new_replica(sim: &mut Sim, id: PartitionId) {
    reassign(sim, id, [D, B, C]);
    sim.run_until(|sim| sim.leader(id) == Some(D));
    sim.run_until_settled();
}

#[test]
fn a_plain_power_loss_skips_no_offset_though_the_new_replica_of_a_move_is_ahead() {
    let mut sim = Sim::with(short_memory(4));
    let scans = sim.create_partition([A]);
    let mut truck = sim.sender(scans);
    write_history(&mut sim, &mut truck, 8);
    sim.lose(is_backfill);
    reassign(&mut sim, scans, [D]);
    sim.run_for(seconds(2));
    let disk = sim.disk_holding(scans, A);
    sim.drive(disk).pace = Pace::Hung;
    sim.send(A, &Parcel::plain(scans, "never acknowledged"));
    sim.run_until(|sim| sim.on_disk(scans, D) == 9);

    sim.kill(A, Blackout);
    sim.drive(disk).pace = Pace::Normal;
    start_all(&mut sim);

    assert_eq!(sim.write(&Parcel::plain(scans, "next")), 9);
    sim.run_for(seconds(3));
    assert_eq!(sim.leader(scans), Some(A));
    assert_eq!(sim.consume(scans)[8..], ["never acknowledged", "next"]);
    sim.clear_all();
    sim.audit();
}

/// Every holder has lost these records unnoticed. [`D`] has them: the new replica of a move, which was a
/// holder once, and now has a gap. Returns the last of their offsets. No node runs.
fn behind_a_former_holder(values: &[&str]) -> (Sim, PartitionId, u64) {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(5));
    sim.kill(E, Crash);
    reassign(&mut sim, scans, [B, D, E]);
    sim.run_until(|sim| sim.state(scans, D) == Some(InSync));
    lose_follower(&mut sim, scans, D);
    write_history(&mut sim, &mut truck, 8);
    sim.lose(is_backfill);
    sim.start(D);
    sim.run_for(seconds(2));
    let used = restore_every_holder_to_before(&mut sim, scans, values);
    (sim, scans, used[used.len() - 1])
}

/// Writes the records, and leaves them only on [`D`] in a blackout. Returns their offsets.
fn restore_every_holder_to_before(sim: &mut Sim, scans: PartitionId, values: &[&str]) -> Vec<u64> {
    let backups = [A, B, C].map(|node| back_up_unnoticed(sim, scans, node));
    let used = Vec::from_iter(values.iter().map(|value| sim.write(&Parcel::plain(scans, value))));
    sim.run_until(|sim| sim.on_disk(scans, D) == used[0] + values.len() as u64);
    sim.kill(A, Blackout);
    sim.clear_all();
    for (node, backup) in [A, B, C].into_iter().zip(&backups) {
        sim.restore_image(sim.disk_holding(scans, node), backup);
    }
    used
}

#[test]
fn a_new_replica_that_has_been_a_holder_shows_up_those_that_lack_a_commit_which_it_knows_of() {
    let (mut sim, scans, used) = behind_a_former_holder(&["only", "on", "D"]);
    sim.start(D);
    sim.run_for(seconds(1));
    start_all(&mut sim);
    sim.run_for(seconds(30));

    assert_waits(&sim, scans, "`hawser elect-unclean ");
    sim.checks.expect_loss_from(scans, Offset::new(used + 1));
    elect_unclean(&mut sim, scans);

    assert!(sim.write(&Parcel::plain(scans, "new")) > used, "an offset was used twice");
    assert_eq!(sim.consume(scans)[8..], ["only", "on", "D", "new"]);
}

#[test]
fn a_replica_with_a_gap_that_is_ahead_of_every_holder_leads_until_they_have_its_last_records() {
    let (mut sim, scans, used) = behind_a_former_holder(&["only on D"]);
    sim.lose(is_backfill);
    start_all(&mut sim);

    assert!(sim.write(&Parcel::plain(scans, "new")) > used, "an offset was used twice");
    sim.run_for(seconds(3));
    assert_ne!(sim.leader(scans), Some(D));
    assert_ne!(sim.state(scans, D), Some(InSync));
    assert!(sim.state(scans, A).is_some(), "the move ended before its new replica was complete");
    assert_eq!(sim.consume(scans)[8..], ["only on D", "new"]);
    sim.clear_all();
    sim.run_until_settled();
    sim.audit();
}

#[test]
fn a_comparison_ends_when_the_move_whose_new_replica_it_awaits_is_called_off() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    let history = write_history(&mut sim, &mut truck, 8);
    sim.lose(is_backfill);
    reassign(&mut sim, scans, [D, B, C]);
    sim.run_for(seconds(2));
    sim.kill(A, Blackout);
    let silence = sim.lose(|packet| match &packet.message {
        Some(Message::ToController(FromBroker::Heartbeat(it))) => {
            packet.from == D && !it.candidates.is_empty()
        }
        _ => false,
    });
    start_all(&mut sim);
    sim.run_until(|sim| [A, B, C].iter().all(|&node| sim.state(scans, node) == Some(Doubtful)));
    sim.run_for(millis(300));
    assert_eq!(sim.leader(scans), None);

    sim.operate(Operation::Cancel(scans)).unwrap();
    sim.clear(silence);

    sim.run_until_settled();
    assert_eq!(sim.consume(scans), history);
}

/// Every holder has lost three records unnoticed, whose offsets are returned. [`D`], the new replica
/// of a move, has them. No node runs.
fn behind_a_new_replica() -> (Sim, PartitionId, Vec<u64>) {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    write_history(&mut sim, &mut truck, 8);
    sim.lose(is_backfill);
    reassign(&mut sim, scans, [D, B, C]);
    sim.run_for(seconds(2));
    let used = restore_every_holder_to_before(&mut sim, scans, &["only", "on", "D"]);
    (sim, scans, used)
}

#[test]
fn a_new_replica_that_tells_of_a_commit_after_the_election_keeps_its_records_and_is_reported() {
    for writes in [0, 1, 5] {
        let (mut sim, scans, used) = behind_a_new_replica();
        let witness = sim.replica_on(scans, D).unwrap();
        sim.checks.expect_loss_from(scans, Offset::new(used[0]));
        start_all_but(&mut sim, D);
        sim.run_for(seconds(5));
        (0..writes).for_each(|it| _ = sim.write(&Parcel::plain(scans, &format!("new {it}"))));

        sim.start(D);
        sim.run_for(seconds(60));

        let kept = sim.checks.durable_end(witness.disk, witness.id);
        assert_eq!(kept, Some(Offset::new(used[2] + 1)), "after {writes} writes");
        let told = status(&mut sim, A).moves.remove(0).stalled.unwrap();
        assert!(told.contains("committed records that its leader lacks"), "{told}");
    }
}

/// [`D`] is heard in time, and so the partition is offline. The `absent` brokers have not started yet.
fn offline_on_a_new_replicas_word(absent: &[NodeId]) -> (Sim, PartitionId, Vec<u64>) {
    let (mut sim, scans, used) = behind_a_new_replica();
    // No election waits for a new replica, so its disk must be open before the holders' are.
    sim.start(D);
    sim.run_for(seconds(1));
    sim.nodes().filter(|node| !absent.contains(node)).for_each(|node| sim.start(node));
    assert!(absent.len() < 2 || sim.recover_controllers(None));
    sim.run_for(seconds(5));
    assert_eq!(sim.leader(scans), None);
    (sim, scans, used)
}

#[test]
fn calling_off_a_move_does_not_discard_the_only_replica_that_knows_of_a_commit() {
    let (mut sim, scans, used) = offline_on_a_new_replicas_word(&[]);

    sim.operate(Operation::Cancel(scans)).unwrap();
    sim.run_for(seconds(5));

    assert_eq!(sim.leader(scans), None, "offsets will be used again");
    sim.checks.expect_loss_from(scans, Offset::new(used[2] + 1));
    elect_unclean(&mut sim, scans);
    assert!(sim.write(&Parcel::plain(scans, "new")) > used[2]);
    assert_eq!(sim.consume(scans)[8..], ["only", "on", "D", "new"]);
}

#[test]
fn a_commit_that_every_holder_lacks_is_not_forgotten_with_the_replica_that_told_of_it() {
    for is_removed in [false, true] {
        let (mut sim, scans, used) = offline_on_a_new_replicas_word(&[]);

        sim.kill(D, if is_removed { Crash } else { Blackout });
        sim.nodes().filter(|&node| node != D).for_each(|node| sim.start(node));
        sim.run_for(seconds(5));
        if is_removed {
            sim.operate(Operation::RemoveBroker(D)).unwrap();
        }
        sim.run_for(seconds(5));

        sim.checks.expect_loss_from(scans, Offset::new(used[0]));
        if sim.leader(scans).is_none() {
            elect_unclean(&mut sim, scans);
        }
        assert!(sim.write(&Parcel::plain(scans, "new")) > used[2], "an offset was used twice");
    }
}

#[test]
fn nor_is_it_forgotten_while_the_comparison_waits_for_one_holder() {
    lose_the_witness_while_waiting_for(&[C]);
}

#[test]
fn nor_before_any_holder_has_reported() {
    lose_the_witness_while_waiting_for(&[A, B, C]);
}

fn lose_the_witness_while_waiting_for(holders: &[NodeId]) {
    let (mut sim, scans, used) = offline_on_a_new_replicas_word(holders);

    sim.kill(D, Blackout);
    sim.nodes().filter(|&node| node != D).for_each(|node| sim.start(node));
    sim.run_for(seconds(10));

    sim.checks.expect_loss_from(scans, Offset::new(used[0]));
    if sim.leader(scans).is_none() {
        elect_unclean(&mut sim, scans);
    }
    assert!(sim.write(&Parcel::plain(scans, "new")) > used[2], "an offset was used twice");
}

#[test]
fn a_new_replica_is_backfilled_across_two_skips_in_a_row() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    let mut history = write_history(&mut sim, &mut truck, 10);
    leave_one_survivor(&mut sim, scans);
    leave_one_survivor(&mut sim, scans);
    assert_eq!(sim.partition(scans).skips.len(), 2);
    history.extend(write_history(&mut sim, &mut truck, 10));

    hand_to_a_new_replica(&mut sim, scans);

    assert_eq!(sim.consume(scans), history);
    sim.audit();
}

#[test]
fn a_log_may_start_anywhere_in_a_skip() {
    for start in [1, 2, 5, 2_000_000_000, 5_000_000_007, 10_999_999_999, 11_000_000_000] {
        let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
        sim.write(&truck.pack("deleted"));
        leave_one_survivor(&mut sim, scans);
        let request = requests::delete_records(&sim.target(scans), Offset::new(start))
            .with_timeout_ms(10_000);
        sim.request(sim.leader(scans).unwrap(), &request, 2).unwrap();
        let history = write_history(&mut sim, &mut truck, 5);

        hand_to_a_new_replica(&mut sim, scans);
        sim.kill(A, Blackout);
        start_all(&mut sim);
        sim.run_until_settled();

        assert_eq!(sim.start_offset(scans), start);
        assert_eq!(sim.consume(scans), history);
        sim.audit();
    }
}

#[test]
fn compaction_goes_on_across_a_skip() {
    let mut sim = Sim::with(short_memory(4));
    let parcels = sim.create_partition_with([A, B, C], &EAGER);
    let mut depot = sim.sender(parcels);
    sim.write(&depot.pack_keyed("a", Some("replaced")));
    sim.write(&depot.pack_keyed("b", Some("kept")));
    leave_one_survivor(&mut sim, parcels);
    sim.write(&depot.pack_keyed("a", Some("new")));
    sim.run_for(seconds(10));

    hand_to_a_new_replica(&mut sim, parcels);

    assert_eq!(sim.consume(parcels), ["kept", "new"]);
    sim.audit();
}

#[test]
fn retention_goes_on_across_a_skip() {
    let mut sim = Sim::with(short_memory(3));
    let settings = [("retention.ms", "20000"), ("segment.ms", "500")];
    let scans = sim.create_partition_with([A, B, C], &settings);
    sim.write(&Parcel::plain(scans, "before"));
    leave_one_survivor(&mut sim, scans);
    let last = sim.write(&Parcel::plain(scans, "after"));
    assert_eq!(sim.consume(scans), ["before", "after"]);

    sim.run_for(seconds(60));

    assert_eq!(sim.start_offset(scans), last + 1);
    sim.audit();
}

#[test]
fn commits_and_transactional_ids_outlast_a_skip_in_the_coordinators_own_logs() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let mut sim = Sim::with(setup());
        let scans = sim.create_partition([A, B, C]);
        let offsets = coordinate(&mut sim, Topic::GROUPS);
        let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
        let coordinator = sim.leader(offsets).unwrap();
        commit_offset(&mut sim, coordinator, scans, 17).unwrap();
        truck.begin(&mut sim);
        truck.write(&mut sim, "before").unwrap();

        sim.kill(A, Blackout);
        [B, C].map(|node| sim.bays(node)).into_iter().flatten().for_each(|disk| sim.wipe(disk));
        start_all(&mut sim);
        resume_as_restored(&mut sim);
        sim.run_until_settled();

        assert!([offsets, truck.log].iter().all(|&id| sim.partition(id).skips.len() == 1));
        let coordinator = sim.leader(offsets).unwrap();
        assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(17));
        assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
        assert_eq!(sim.decide_transactions(|_| Abort).len(), 1);
        let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
        truck.begin(&mut sim);
        let last = truck.write(&mut sim, "after").unwrap() as i64;
        truck.end(&mut sim, Commit).unwrap();
        assert_eq!(truck.bounds(&mut sim), [last + 2; 2]);
        commit_offset(&mut sim, coordinator, scans, last).unwrap();
        sim.kill(A, Blackout);
        start_all(&mut sim);
        sim.run_for(seconds(5));
        let coordinator = sim.leader(offsets).unwrap();
        assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(last));
    }
}

#[test]
fn a_gap_that_spans_a_skip_is_given_up_and_counted_by_its_records() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    write_history(&mut sim, &mut truck, 3);
    leave_one_survivor(&mut sim, scans);
    write_history(&mut sim, &mut truck, 3);
    sim.run_for(seconds(3));
    let emptied = sim.disk_holding(scans, C);
    sim.kill(C, Crash);
    sim.wipe(emptied);
    let gap_end = sim.on_disk(scans, A);
    sim.lose(is_backfill);
    sim.start(C);
    sim.run_for(seconds(5));
    sim.write(&Parcel::plain(scans, "after the gap"));
    sim.run_for(seconds(2));
    for node in [A, B] {
        let disk = sim.disk_holding(scans, node);
        sim.kill(node, PowerLoss);
        sim.wipe(disk);
    }
    sim.clear_all();
    start_all(&mut sim);
    sim.run_for(seconds(5));
    sim.checks.expect_loss_before(scans, Offset::new(gap_end));

    let told = elect_unclean(&mut sim, scans);
    assert!(told.contains(" 6 records between offsets 0 and "), "{told}");

    sim.run_until_settled();
    sim.write(&Parcel::plain(scans, "new"));
    assert_eq!(sim.consume(scans), ["after the gap", "new"]);
}

#[test]
fn what_is_open_stays_in_doubt_though_its_new_leader_crashes_before_it_has_skipped() {
    let mut sim = Sim::with(Setup { brokers: 6, ..setup() });
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    reassign(&mut sim, log, [D, E, NodeId::new(6)]);
    let scans = sim.create_partition([A, B, C]);
    sim.run_until_settled();
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, scans);
    truck.begin(&mut sim);
    truck.write(&mut sim, "aborted").unwrap();
    lose_follower(&mut sim, scans, C);
    truck.end(&mut sim, Abort).unwrap();
    sim.run_for(seconds(1));
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    disks[..2].iter().for_each(|&disk| sim.wipe(disk));
    start_all(&mut sim);
    sim.run_for(seconds(3));
    sim.checks.expect_loss_from(scans, Offset::new(1));

    sim.drive(disks[2]).pace = Pace::Hung;
    sim.lose(is_feed);
    elect_unclean(&mut sim, scans);
    sim.kill(C, PowerLoss);
    sim.drive(disks[2]).pace = Pace::Normal;
    sim.clear_all();
    sim.start(C);
    sim.run_for(seconds(5));

    assert_eq!(sim.partition(scans).skips.len(), 1);
    assert_eq!(sim.decide_transactions(|_| Abort).len(), 1);
    assert_eq!(truck.bounds(&mut sim), [resumed_at(&sim, scans) as i64 + 1; 2]);
}

#[test]
fn damage_to_the_last_write_before_a_power_loss_gives_its_offset_to_no_other_record() {
    // What the power loss spares of the writes that were not fsynced is a matter of chance.
    (0..8).for_each(|number| damage_the_last_write(number, [A], None));
}

#[test]
fn nor_does_the_same_damage_on_every_holder() {
    (0..8).for_each(|number| damage_the_last_write(number, [A, B, C], None));
}

#[test]
fn nor_does_it_if_a_bad_sector_has_the_end_of_every_outline_too() {
    for damage in [Damage::FlippedBit, Damage::BlankBlock, Damage::UnreadableBlock] {
        damage_the_last_write(0, [A], Some(damage));
        damage_the_last_write(0, [A, B, C], Some(damage));
    }
}

#[test]
fn nor_does_it_if_every_outline_is_deleted() {
    (0..8).for_each(|number| damage_the_last_write(number, [A, B, C], Some(Damage::Deletion)));
}

#[test]
fn one_holder_whose_last_write_and_outline_are_lost_gives_its_offset_to_no_other_record() {
    for damage in [Damage::CutAtBlock, Damage::CutToNothing, Damage::Deletion] {
        let (mut sim, scans, _) = three_replicas();
        let disk = sim.disk_holding(scans, A);
        let used = sim.write(&Parcel::plain(scans, "damaged"));
        sim.kill(A, PowerLoss);

        damage_both_ends(&mut sim, disk, Some(damage));
        sim.start(A);
        sim.run_for(seconds(10));

        assert_eq!(sim.write(&Parcel::plain(scans, "new")), used + 1);
        sim.audit();
    }
}

pub fn damage_both_ends(sim: &mut Sim, disk: Bay, of_outline: Option<Damage>) {
    sim.corrupt_within(disk, ".journal", b"damaged");
    let files = sim.drive(disk).files.files();
    let outlines = files.into_iter().filter(|(name, size)| name.ends_with(".outline") && *size > 0);
    if let Some(((name, _), damage)) = outlines.max().zip(of_outline) {
        let outline = sim.drive(disk).files.peek(&name, 0..usize::MAX);
        let last = outline.iter().rposition(|&byte| byte != 0).unwrap() as u64;
        // In the end mark, and in the frame before it.
        [last, last - 60].into_iter().for_each(|at| sim.damage(disk, &name, at, damage));
    }
}

fn damage_the_last_write<const N: usize>(
    number: u64,
    holders: [NodeId; N],
    of_outline: Option<Damage>,
) {
    let mut sim = Sim::with_seed(never_sorting(Setup::default()), Sim::story_seed() + number);
    let scans = sim.create_partition(holders);
    let disks = holders.map(|node| sim.disk_holding(scans, node));
    sim.write(&Parcel::plain(scans, "kept"));
    sim.run_for(seconds(3));
    let used = sim.write(&Parcel::plain(scans, "damaged"));
    holders.into_iter().for_each(|node| sim.kill(node, PowerLoss));

    disks.into_iter().for_each(|disk| damage_both_ends(&mut sim, disk, of_outline));
    sim.checks.expect_loss_from(scans, Offset::new(used));
    holders.into_iter().for_each(|node| sim.start(node));
    sim.run_for(seconds(30));
    assert_waits(&sim, scans, "`hawser elect-unclean ");
    elect_unclean(&mut sim, scans);

    assert!(sim.write(&Parcel::plain(scans, "new")) > used, "an offset was used twice");
}

#[test]
fn a_backfill_passes_over_a_skip_in_a_few_requests() {
    let mut sim = Sim::with(short_memory(4));
    let scans = sim.create_partition_with([A, B, C], &[("segment.bytes", "1048576")]);
    let mut truck = sim.sender(scans);
    write_history(&mut sim, &mut truck, 4);
    leave_one_survivor(&mut sim, scans);
    write_history(&mut sim, &mut truck, 4);
    let requests = Rc::new(Cell::new(0));
    let counted = Rc::clone(&requests);
    sim.lose(move |packet| {
        counted.update(|it| it + usize::from(packet.from == D && is_backfill(packet)));
        false
    });

    reassign(&mut sim, scans, [D, B, C]);
    sim.run_for(seconds(30));

    assert!(requests.get() < 8, "{} requests for eight records", requests.get());
}
