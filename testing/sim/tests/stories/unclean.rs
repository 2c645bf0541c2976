//! An operator gives a partition to the replica that is left, though that has gaps.

use hawser_model::Offset;
use hawser_protocol::peer::admin::{Reply, Request};
use hawser_protocol::peer::control::MOST_REPORTED_GAPS;

use crate::stage::*;
use crate::write_offs::{PARCELS, corrupt, corrupt_in_journal};

/// [`C`] comes back, jumps over what it has missed, and gets one more record before the others go.
fn leave_only_a_replica_with_a_gap(sim: &mut Sim, partition: PartitionId) {
    let gap_end = sim.on_disk(partition, A);
    sim.lose(is_backfill);
    sim.start(C);
    sim.run_until(|sim| sim.on_disk(partition, C) == gap_end);
    sim.write(&Parcel::plain(partition, "after the gap"));
    sim.run_for(seconds(2));
    for node in [A, B] {
        let disk = sim.disk_holding(partition, node);
        sim.kill(node, PowerLoss);
        sim.wipe(disk);
    }
    sim.clear_all();
    start_all(sim);
    sim.run_for(seconds(5));
    sim.checks.expect_loss_before(partition, Offset::new(gap_end));
}

/// Returns what the operator is told.
pub fn elect_unclean(sim: &mut Sim, partition: PartitionId) -> String {
    let operations = vec![Operation::ElectUnclean(partition)];
    let via = [C, A, B].into_iter().find(|&it| sim.is_running(it)).unwrap();
    sim.plan_unclean_election(via, partition);
    let id = sim.ask(via, Request::Operate { operations, dry_run: false });
    sim.run_until(|sim| sim.answer_to(id).is_some());
    let Some(Some(Reply::Plans(plans))) = sim.answer_to(id) else { panic!("no plan") };
    plans[0].as_ref().unwrap().remarks.concat()
}

#[test]
fn an_unclean_election_names_the_gap_that_it_gives_up_and_the_partition_carries_on() {
    for power_cut_after in [None, Some(0), Some(1), Some(2), Some(4), Some(8)] {
        let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
        sim.write(&truck.pack("before the gap"));
        sim.run_for(seconds(2));
        lose_follower(&mut sim, scans, C);
        write_history(&mut sim, &mut truck, 10);
        leave_only_a_replica_with_a_gap(&mut sim, scans);

        let told = elect_unclean(&mut sim, scans);
        assert!(told.contains("10 records between offsets 1 and 11 are lost"), "{told}");
        if let Some(moment) = power_cut_after {
            sim.run_for(millis(moment));
            sim.kill(C, PowerLoss);
            sim.start(C);
        }

        sim.write(&truck.pack("new"));
        sim.run_until_settled();
        let written_off = sim.partition(scans).written_off.clone().unwrap();
        assert_eq!(written_off.gaps, [Offset::new(1)..Offset::new(11)]);
        assert_eq!(sim.consume(scans), ["before the gap", "after the gap", "new"]);
        sim.kill(C, Crash);
        assert_eq!(sim.consume(scans), ["before the gap", "after the gap", "new"]);
    }
}

#[test]
fn an_unclean_election_prefers_known_commits_to_a_later_epoch_whose_log_was_cut() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.run_until_settled();
    let unfed = sim.hold(|packet| packet.to == B && is_feed(packet));
    let pending = sim.send(A, &truck.pack(PARCELS[0]));
    sim.run_until(|sim| sim.on_disk(scans, C) == 1);
    let unheard = sim.hold(|packet| packet.to == A && is_pull(packet));
    sim.clear(unfed);
    sim.run_until(|sim| sim.on_disk(scans, B) == 1);
    sim.lose(|packet| packet.from == A && (is_feed(packet) || is_pull(packet)));
    sim.clear(unheard);
    sim.receipt(&pending).unwrap();

    // The others adopt the next epoch and release A, and crash before they have noted the commit.
    sim.stop(A);
    sim.run_until(|sim| sim.state(scans, A) == Some(Behind));
    let disks = [B, C].map(|node| sim.disk_holding(scans, node));
    [B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_until(|sim| !sim.is_running(A));
    sim.wipe(disks[0]);
    corrupt_in_journal(&mut sim, scans, C, &[0]);
    sim.clear_all();
    start_all(&mut sim);
    sim.run_for(seconds(15));

    let told = elect_unclean(&mut sim, scans);

    assert_eq!(sim.consume(scans), [PARCELS[0]], "{told}");
}

/// Only [`B`] and [`C`] are left, and both are down. Each lacks what the other has, and both lack the
/// offset 1 and more of the newest than they ask for at once. Returns all the other records.
fn replicas_with_different_gaps() -> (Sim, PartitionId, Vec<String>) {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    let mut history = write_history(&mut sim, &mut truck, 20);
    let batches = sim.consume_batches(scans);
    sim.run_for(seconds(5));
    sim.checks.expect_loss_before(scans, Offset::new(20));
    sim.lose(is_backfill);
    let shared = [1, 8, 10, 12, 14, 16, 18];
    for (node, places) in [(B, [2, 3]), (C, [5, 6])] {
        places
            .into_iter()
            .chain(shared)
            .for_each(|it| corrupt(&mut sim, scans, node, &batches[it], &[0]));
    }
    sim.run_for(seconds(8));
    let disk = sim.disk_holding(scans, A);
    [A, B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.wipe(disk);
    sim.clear_all();
    shared.into_iter().rev().for_each(|it| _ = history.remove(it));
    (sim, scans, history)
}

#[test]
fn an_unclean_election_gives_up_only_what_no_running_replica_has() {
    let (mut sim, scans, history) = replicas_with_different_gaps();
    start_all(&mut sim);
    sim.run_for(seconds(15));

    let told = elect_unclean(&mut sim, scans);
    sim.run_until_settled();

    assert!(told.contains("7 records between offsets 1 and 2, between offsets 8 and 9"), "{told}");
    assert_eq!(sim.consume(scans), history);
}

#[test]
fn an_unclean_election_waits_until_a_replica_that_has_just_returned_has_been_asked() {
    let (mut sim, scans, history) = replicas_with_different_gaps();
    [A, B].into_iter().for_each(|node| sim.start(node));
    sim.run_for(seconds(15));
    let slow = sim.hold(is_backfill);
    sim.start(C);
    sim.run_until(|sim| !sim.held(slow).is_empty());
    sim.run_for(millis(600));

    let plan = sim.plan_unclean_election(A, scans);

    assert!(plan.contains("to fetch the records that it lacks"), "{plan}");
    sim.clear(slow);
    sim.run_for(seconds(3));
    elect_unclean(&mut sim, scans);
    assert_eq!(sim.consume(scans), history);
}

#[test]
fn an_unclean_election_is_held_although_the_reports_have_no_room_for_the_shared_gap() {
    let records = 2 * MOST_REPORTED_GAPS + 5;
    let mut sim = Sim::with(short_memory(3));
    let scans = sim.create_partition([A, B]);
    let mut history = Vec::from_iter((0..records).map(|it| format!("<{it}>")));
    history.iter().for_each(|it| _ = sim.write(&Parcel::plain(scans, it)));
    sim.run_for(seconds(5));
    sim.checks.expect_loss_before(scans, Offset::new(records as u64));
    sim.lose(is_backfill);
    let (shared, disks) = (records - 2, [A, B].map(|node| sim.disk_holding(scans, node)));
    let damaged = (0..shared - 1).map(|it| (it % 2, it)).chain([(0, shared), (1, shared)]);
    damaged
        .for_each(|(disk, it)| sim.corrupt_within(disks[disk], ".segment", history[it].as_bytes()));
    sim.run_for(seconds(30));
    sim.clear_all();
    sim.run_for(seconds(60));

    let told = elect_unclean(&mut sim, scans);

    assert!(told.contains(&format!("1 records between offsets {shared} and")), "{told}");
    history.remove(shared);
    assert_eq!(sim.consume(scans), history);
}
