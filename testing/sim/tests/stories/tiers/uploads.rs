//! A record leaves the disks only once it is uploaded and listed.

use hawser_model::metadata::DiskState;

use super::*;
use crate::retention::fill_every_disk;

#[test]
fn a_blackout_at_any_step_of_an_upload_loses_nothing_and_keeps_both_starts() {
    for delay_ms in (0..160).step_by(10).chain([1500, 4000]) {
        let (mut sim, scans, mut truck) = tiered(&[]);
        let mut written = write_history(&mut sim, &mut truck, 10);
        offload(&mut sim, scans, 10);
        // These have expired on the disks by the time that their upload goes through.
        afflict(&mut sim, Mishap::Slow(seconds(3)), is_put);
        let before = objects(&sim);
        written.extend(write_history(&mut sim, &mut truck, 4));
        sim.run_until(|sim| objects(sim) > before);
        sim.run_for(millis(delay_ms));

        sim.kill(A, Blackout);
        sim.object_store.set_down(false);
        start_all(&mut sim);
        assert_eq!(sim.consume(scans), written);
        offload(&mut sim, scans, 14);
        assert_eq!(list_offset(&mut sim, scans, EARLIEST_LOCAL).unwrap()[0], 14);
        assert_eq!(sim.consume(scans), written);
        sim.audit();
    }
}

#[test]
fn what_a_deposed_leader_uploads_late_is_never_listed_and_goes_with_its_offsets() {
    for mishap in [Mishap::Slow(seconds(8)), Mishap::LandsLate(seconds(8))] {
        let (mut sim, scans, mut truck) = tiered(&[]);
        afflict(&mut sim, mishap, |node, it| node == A && is_put(node, it));
        let mut written = write_history(&mut sim, &mut truck, 8);
        let cut = cut_off(&mut sim, A);
        sim.run_until_led_by_another_than(scans, A);
        written.extend(write_history(&mut sim, &mut truck, 8));
        offload(&mut sim, scans, 16);
        let (pointer, listed) = (sim.partition(scans).tiered.clone(), objects(&sim));

        sim.run_until(|sim| objects(sim) > listed);
        sim.run_for(seconds(1));
        sim.clear(cut);
        sim.run_for(seconds(20));
        assert_eq!(sim.partition(scans).tiered, pointer);
        assert_eq!(sim.consume(scans), written);

        delete_before(&mut sim, scans, 16);
        sim.run_until(|sim| objects(sim) == 1);
    }
}

#[test]
fn without_its_store_a_broker_reports_the_lag_and_refuses_writes_sooner_than_drop_a_record() {
    let (mut sim, scans, mut truck) = tiered(&[]);
    sim.object_store.set_down(true);
    let mut written = write_history(&mut sim, &mut truck, 600);
    sim.run_for(seconds(20));
    let UploadLag { pending_bytes, overdue, failure, .. } = lag(&mut sim, scans);
    assert!((200_000..250_000).contains(&pending_bytes), "{pending_bytes}");
    assert!(overdue > seconds(18) && failure.unwrap().contains("503"));

    fill_every_disk(&mut sim, scans);
    let (parcel, leader) = (truck.pack("waits"), sim.leader(scans).unwrap());
    assert!(sim.write_at(leader, &parcel).is_err());
    assert_eq!(sim.consume(scans), written);

    sim.object_store.set_down(false);
    sim.run_until(|sim| {
        let mut replicas = sim.partition(scans).replicas.iter();
        replicas.all(|it| sim.cluster().disk_state(it) == Some(DiskState::Online))
    });
    sim.write(&parcel);
    written.push("waits".to_owned());
    offload(&mut sim, scans, 601);
    sim.run_for(seconds(2));
    let UploadLag { pending_bytes, overdue, uploaded_bytes, .. } = lag(&mut sim, scans);
    assert!(pending_bytes == 0 && overdue.is_zero() && uploaded_bytes > 200_000);
    assert_eq!(sim.consume(scans), written);
}

#[test]
fn a_slow_partition_makes_ever_fewer_objects() {
    let (mut sim, scans, mut truck) = tiered(&[]);
    for _ in 0..200 {
        sim.write(&truck.pack(""));
        sim.run_for(seconds(2));
    }
    // Fifteen of these batches are no small object any more.
    assert!(objects(&sim) < 35, "{}", objects(&sim));
    offload(&mut sim, scans, 200);
}

#[test]
fn changes_of_leader_do_not_put_off_a_slow_partitions_upload() {
    let slow = [("segment.ms", "400000"), ("local.retention.ms", "-2")];
    let (mut sim, scans, mut truck) = tiered(&slow);
    sim.write(&truck.pack("scan"));
    for round in 0..4 {
        sim.run_for(seconds(110));
        assert!(round > 0 || uploaded_end(&sim, scans) == 0);
        fail_over(&mut sim, scans);
    }
    assert_eq!(uploaded_end(&sim, scans), 1);
}

#[test]
fn an_upload_waits_for_a_corrupt_batch_to_be_repaired() {
    let (mut sim, scans, mut truck) = tiered(&[]);
    sim.object_store.set_down(true);
    write_history(&mut sim, &mut truck, 3);
    sim.write(&truck.pack("the victim"));
    write_history(&mut sim, &mut truck, 3);
    sim.run_for(seconds(2));
    let repairs = sim.hold(is_backfill);
    sim.corrupt_within(sim.disk_holding(scans, A), ".journal", b"the victim");
    sim.run_for(seconds(10));
    assert!(sim.checks.coverage.times("disk: found corruption") > 0);

    sim.object_store.set_down(false);
    sim.run_for(seconds(10));
    sim.clear(repairs);
    offload(&mut sim, scans, 7);
    assert_eq!(sim.consume(scans)[3], "the victim");
    sim.audit();
}
