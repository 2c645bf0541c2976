//! An operator gives a partition to the replica that is left, though that has gaps.

use hawser_model::Offset;
use hawser_protocol::peer::admin::{Reply, Request};

use crate::stage::*;
use crate::write_offs::{PARCELS, corrupt_in_journal};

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
