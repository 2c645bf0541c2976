//! Retention covers both tiers, and objects are deleted only by a recorded decision.

use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;

use super::*;

fn is_delete(_: NodeId, request: &StoreRequest) -> bool {
    matches!(request, StoreRequest::Delete { .. })
}

/// Thirty of these records are just short of the limit.
const BY_SIZE: (&str, &str) = ("retention.bytes", "11500");

#[test]
fn a_new_leader_counts_no_byte_twice() {
    let (mut sim, scans, mut truck) = tiered(&[BY_SIZE, ("local.retention.ms", "3600000")]);
    for _ in 0..3 {
        write_history(&mut sim, &mut truck, 10);
        fail_over(&mut sim, scans);
    }
    sim.run_for(seconds(70));
    assert_eq!((sim.start_offset(scans), uploaded_end(&sim, scans)), (0, 30));

    write_history(&mut sim, &mut truck, 30);
    sim.run_for(seconds(5));
    assert!((20..30).contains(&sim.start_offset(scans)));
}

#[test]
fn failed_uploads_count_for_nothing() {
    let (mut sim, scans, mut truck) = tiered(&[BY_SIZE]);
    let mut written = write_history(&mut sim, &mut truck, 20);
    offload(&mut sim, scans, 20);
    let listed = objects(&sim);
    afflict(&mut sim, Mishap::LandsLate(millis(100)), is_put);
    written.extend(write_history(&mut sim, &mut truck, 10));
    sim.run_until(|sim| objects(sim) > listed + 10);

    sim.object_store.set_down(false);
    offload(&mut sim, scans, 30);
    sim.run_for(seconds(70));
    assert_eq!(sim.consume(scans), written);
}

#[test]
fn a_new_leader_of_an_idle_partition_finishes_a_deletion_that_half_succeeded() {
    let (mut sim, scans, mut truck) = tiered(&[]);
    write_history(&mut sim, &mut truck, 50);
    offload(&mut sim, scans, 50);
    let old = objects(&sim);
    let kept = write_history(&mut sim, &mut truck, 10);
    offload(&mut sim, scans, 60);
    let all = objects(&sim);

    afflict(&mut sim, Mishap::Mangled, is_delete);
    delete_before(&mut sim, scans, 50);
    sim.run_until(|sim| objects(sim) < all);
    sim.object_store.set_down(true);
    fail_over(&mut sim, scans);
    assert!(objects(&sim) > all - old + 1);

    sim.object_store.set_down(false);
    sim.run_until(|sim| objects(sim) == all - old + 1);
    assert_eq!(sim.consume(scans), kept);
}

#[test]
fn uploads_go_on_after_every_object_has_expired() {
    let (mut sim, scans, mut truck) = tiered(&[("retention.ms", "10000")]);
    sim.run_for(seconds(30));
    assert_eq!(objects(&sim), 0);
    for end in [10, 20] {
        let written = write_history(&mut sim, &mut truck, 10);
        offload(&mut sim, scans, end);
        assert_eq!(sim.consume(scans), written);
        sim.run_for(seconds(15));
        assert_eq!((sim.start_offset(scans), objects(&sim)), (end, 1));
    }
    sim.audit();
}

#[test]
fn a_timestamp_in_the_future_keeps_a_record_in_neither_tier_for_more_than_an_hour() {
    let setup = Setup { brokers: 1, controllers: 1, disks_per_broker: 1, ..Setup::default() };
    let mut sim = Sim::with(with_store(setup));
    let scans =
        sim.create_partition_with([A], &[&TIERED[..], &[("retention.ms", "30000")]].concat());
    let parcel = sim.sender(scans).pack_dated("from the future", i64::MAX / 2);
    sim.write(&parcel);
    sim.run_for(seconds(3));
    assert_eq!(uploaded_end(&sim, scans), 1);

    sim.run_for(seconds(3605));
    assert_eq!((sim.start_offset(scans), local_start(&sim, scans)), (0, 1));
    sim.run_for(seconds(30));
    assert_eq!(sim.start_offset(scans), 1);
}

#[test]
fn a_deleted_topics_objects_go_even_if_they_land_late_and_its_namesakes_stay() {
    let (mut sim, old, mut truck) = tiered(&[]);
    write_history(&mut sim, &mut truck, 20);
    offload(&mut sim, old, 20);
    afflict(&mut sim, Mishap::LandsLate(seconds(30)), is_put);
    write_history(&mut sim, &mut truck, 10);
    sim.run_for(seconds(1));

    let new = sim.recreate_partition(old, [A, B, C]);
    sim.run_until(|sim| objects(sim) == 0);
    sim.object_store.set_down(false);
    TIERED.iter().for_each(|(name, value)| configure(&mut sim, A, new, name, value));
    sim.write(&Parcel::plain(new, "new"));
    offload(&mut sim, new, 1);
    sim.run_until(|sim| objects(sim) > 1);

    assert!(sim.run_at_most(seconds(310), |sim| sim.cluster().dropped_folders().is_empty()));
    assert_eq!(objects(&sim), 1);
    assert_eq!(sim.consume(new), ["new"]);
}

/// The simulator found this as seed 1000011000013309.
#[test]
fn objects_expire_although_a_leader_dated_them_just_as_the_cluster_time_went_back() {
    for phase in 0..10 {
        let mut setup = Setup { controllers: 1, ..Setup::default() };
        setup.broker.heartbeat_interval = millis(200);
        let mut sim = Sim::with(with_store(setup));
        let settings = [&TIERED[..], &[("retention.ms", "20000")]].concat();
        let scans = sim.create_partition_with([A, B, C], &settings);
        let batch = Builder::new().record(Timestamp::new(-1), None, Some(b"parcel-17")).finish();
        sim.write(&Parcel::of(scans, batch));
        offload(&mut sim, scans, 1);
        sim.run_for(millis(20) * phase);

        crate::clocks::salvage_a_day_behind(&mut sim);

        sim.run_for(seconds(120));
        assert_eq!(sim.start_offset(scans), 1, "in phase {phase}");
    }
}
