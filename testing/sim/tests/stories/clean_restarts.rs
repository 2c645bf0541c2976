//! Every node stops and starts again. The controllers cannot know that they were not restored from a
//! backup, but that must cost nothing if all holders return in time, and no operator if one does not.

use std::time::Duration;

use hawser_protocol::peer::admin::Place;

use crate::removed_holders::wipe;
use crate::restored_controllers::start;
use crate::salvage::CONTROLLERS;
use crate::stage::*;

/// How long an election waits for an absent holder, after the last broker has turned up.
pub const GRACE: Duration = Duration::from_secs(10);
/// The least offset at which a log with a few records then resumes, if that holder alone is too few to have gone on.
pub const RESUMED_AT: u64 = 6_000_000_000;
/// The same for a log without records.
pub const EMPTY_RESUMED_AT: u64 = 5_000_000_000;

/// The end of the partition's only skip, which must be within a billion offsets after `least`.
pub fn end_of_only_skip(sim: &Sim, id: PartitionId, least: u64) -> u64 {
    let [skip] = sim.partition(id).skips[..] else { panic!("{:?}", sim.partition(id)) };
    assert!((least..least + 1_000_000_000).contains(&skip.to.get()), "{skip:?}");
    skip.to.get()
}

#[test]
fn a_clean_restart_of_the_cluster_skips_no_offset_if_the_brokers_start_one_after_another() {
    let mut sim = Sim::with_brokers(5);
    let lax = [("min.insync.replicas", "1")];
    let partitions = [sim.create_partition([A, B, E]), sim.create_partition_with([A, E], &lax)];
    for node in [A, B, C, D, E] {
        sim.stop(node);
        sim.run_until(|sim| !sim.is_running(node));
    }
    sim.kill(A, Blackout);
    start(&mut sim, &CONTROLLERS);
    sim.run_for(seconds(30));

    for node in [A, B, C, D, E] {
        sim.start(node);
        sim.run_for(seconds(7));
    }

    for id in partitions {
        assert_eq!(sim.write(&Parcel::plain(id, &format!("scan for {id}"))), 0);
    }
}

/// The brokers stop one after another while a producer writes, so that [`A`] is released.
/// Then the controllers restart.
fn stopped_under_load() -> (Sim, PartitionId) {
    let (mut sim, scans, mut truck) = three_replicas();
    let stop = |sim: &mut Sim, node| {
        sim.stop(node);
        sim.run_until(|sim| !sim.is_running(node));
    };
    sim.write(&truck.pack("first"));
    stop(&mut sim, A);
    sim.write(&truck.pack("second"));
    assert_eq!(sim.state(scans, A), Some(Behind));
    [B, C].into_iter().for_each(|node| stop(&mut sim, node));
    sim.kill(A, Blackout);
    start(&mut sim, &CONTROLLERS);
    sim.run_for(seconds(3));
    (sim, scans)
}

#[test]
fn a_clean_restart_with_one_dead_broker_goes_on_unaided_beside_a_replica_that_was_released() {
    for holder in [B, C] {
        let (mut sim, scans) = stopped_under_load();

        start(&mut sim, &[A, holder]);
        sim.run_for(seconds(3) + GRACE);

        let offset = sim.write_at(holder, &Parcel::plain(scans, "third"));
        assert_eq!(offset, Ok(end_of_only_skip(&sim, scans, RESUMED_AT)));
        assert_eq!(sim.consume(scans), ["first", "second", "third"]);
    }
}

#[test]
fn brokers_that_start_far_apart_skip_offsets_only_if_the_last_is_a_holder() {
    for order in [[B, A, C], [C, A, B], [B, C, A], [A, C, B]] {
        let (mut sim, scans) = stopped_under_load();

        for node in order {
            sim.start(node);
            sim.run_for(seconds(30));
        }

        let next = if order[2] == A { 2 } else { end_of_only_skip(&sim, scans, RESUMED_AT) };
        assert_eq!(sim.write(&Parcel::plain(scans, "third")), next, "{order:?}");
        assert_eq!(sim.partition(scans).in_sync().count(), 3, "{order:?}");
    }
}

// A known bug: journal/bugs/restarted-quorum-waits-for-a-dead-holder.md
#[test]
#[should_panic(expected = "two running replicas have no leader")]
fn a_stopped_and_a_crashed_replica_go_on_without_a_dead_one_after_a_restart_of_the_quorum() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    let [dead, restarted, _] = CONTROLLERS;
    [dead, restarted, A, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));

    start(&mut sim, &[restarted, B, C]);
    sim.run_for(seconds(120));

    assert!([B, C].iter().all(|&it| sim.cluster().is_up(it)));
    assert!(sim.leader(scans).is_some(), "two running replicas have no leader");
}

/// Two replicas' disks are lost as the controllers restart. The third replica keeps running, and leads
/// under them. Then it is stopped and started.
fn last_replica_restarted() -> (Sim, PartitionId) {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    let [emptied, dead] = [B, C].map(|node| sim.disk_holding(scans, node));
    CONTROLLERS.into_iter().chain([B, C]).for_each(|node| sim.kill(node, Crash));
    sim.wipe(emptied);
    sim.destroy_disk(dead);
    start_all(&mut sim);
    sim.run_until(|sim| [B, C].iter().all(|&it| sim.is_ready(it)));
    assert_eq!(sim.leader(scans), Some(A));

    sim.stop(A);
    sim.run_until(|sim| !sim.is_running(A));
    sim.start(A);
    sim.run_for(seconds(120));
    (sim, scans)
}

// A known bug: journal/bugs/restarted-quorum-waits-for-a-dead-holder.md
#[test]
#[should_panic(expected = "the last replica does not lead")]
fn a_last_replica_that_has_led_since_a_restart_of_the_quorum_leads_again_after_its_own() {
    let (sim, scans) = last_replica_restarted();

    assert_eq!(sim.leader(scans), Some(A), "the last replica does not lead");
}

#[test]
fn the_status_names_the_dead_disk_that_such_a_replica_waits_for() {
    let (mut sim, scans) = last_replica_restarted();
    let disk = sim.replica_on(scans, C).unwrap().disk;

    let waits = status(&mut sim, A).under_replicated.into_iter().flat_map(|it| it.waiting_for);
    let advice = String::from_iter(waits);
    assert!(advice.contains("`hawser remove-disk 3 "), "{advice}");
    sim.operate(Operation::RemoveDisk(Place { broker: C, disk })).unwrap();
    sim.run_for(seconds(30));

    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn so_it_does_if_the_replica_has_crashed_and_was_vouched_for() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    sim.run_for(seconds(3));
    let [emptied, dead] = [B, C].map(|node| sim.disk_holding(scans, node));
    let disk = sim.replica_on(scans, C).unwrap().disk;
    sim.kill(A, Crash);
    [emptied, dead].into_iter().for_each(|it| sim.break_disk(it, hawser_storage::fs::Fault::Eio));
    sim.send(B, &truck.pack("the last straw"));
    sim.run_for(seconds(10));
    CONTROLLERS.into_iter().chain([B, C]).for_each(|node| sim.kill(node, Crash));
    sim.heal_disk(emptied);
    sim.wipe(emptied);
    sim.destroy_disk(dead);
    start_all(&mut sim);
    sim.run_for(seconds(30));
    assert_eq!(sim.leader(scans), None);

    let waits = status(&mut sim, A).under_replicated.into_iter().flat_map(|it| it.waiting_for);
    let advice = String::from_iter(waits);
    assert!(advice.contains("`hawser remove-disk 3 "), "{advice}");
    sim.operate(Operation::RemoveDisk(Place { broker: C, disk })).unwrap();
    sim.run_for(seconds(30));

    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn a_partition_with_an_emptied_holder_goes_on_as_soon_as_no_broker_is_absent() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    for node in [A, B, C, D] {
        sim.stop(node);
        sim.run_until(|sim| !sim.is_running(node));
    }
    sim.kill(A, Blackout);
    start(&mut sim, &CONTROLLERS);
    wipe(&mut sim, C);
    start(&mut sim, &[A, B, C]);
    sim.run_for(seconds(5));

    sim.start(D);
    sim.run_for(seconds(3));

    let leader = sim.leader(scans).expect("the partition is still offline");
    let offset = sim.write_at(leader, &Parcel::plain(scans, "scan"));
    assert_eq!(offset, Ok(end_of_only_skip(&sim, scans, EMPTY_RESUMED_AT)));
}
