//! Every node stops and starts again. The controllers cannot know that they were not restored from a
//! backup, so a partition waits for all its holders. No delay skips an offset, and one command ends the wait.

use hawser_protocol::peer::admin::Place;

use crate::removed_holders::wipe;
use crate::restored_controllers::start;
use crate::salvage::CONTROLLERS;
use crate::stage::*;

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
fn a_clean_restart_with_one_dead_broker_waits_and_resumes_beside_a_replica_that_was_released() {
    for holder in [B, C] {
        let (mut sim, scans) = stopped_under_load();

        start(&mut sim, &[A, holder]);
        sim.run_for(seconds(60));
        let dead = if holder == B { C } else { B };
        assert_waits(&sim, scans, &format!("`hawser resume --without {dead}`"));

        resume_without(&mut sim, [dead]);

        assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2);
        assert_eq!(sim.consume(scans), ["first", "second", "third"]);
    }
}

#[test]
fn brokers_that_start_far_apart_skip_no_offset_in_any_order() {
    for order in [[B, A, C], [C, A, B], [B, C, A], [A, C, B]] {
        let (mut sim, scans) = stopped_under_load();

        for node in order {
            sim.start(node);
            sim.run_for(seconds(30));
        }

        assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2, "{order:?}");
        assert_eq!(sim.partition(scans).in_sync().count(), 3, "{order:?}");
    }
}

#[test]
fn a_stopped_and_a_crashed_replica_resume_without_a_dead_one_after_a_restart_of_the_quorum() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    let [dead, restarted, _] = CONTROLLERS;
    [dead, restarted, A, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));

    start(&mut sim, &[restarted, B, C]);
    sim.run_for(seconds(120));

    assert!([B, C].iter().all(|&it| sim.cluster().is_up(it)));
    assert_waits(&sim, scans, "`hawser resume --without 1`");

    resume_without(&mut sim, [A]);

    assert_eq!(sim.write(&truck.pack("second")), 1);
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

#[test]
fn a_last_replica_that_has_led_since_a_restart_of_the_quorum_leads_again_after_its_own() {
    let (mut sim, scans) = last_replica_restarted();

    assert_eq!(sim.leader(scans), Some(A), "the last replica does not lead");
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn a_broker_that_has_restarted_with_the_controllers_vouches_for_no_replica() {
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
    assert_waits(&sim, scans, "`hawser remove-disk 3 ");

    sim.operate(Operation::RemoveDisk(Place { broker: C, disk })).unwrap();
    resume_without_empty_disks(&mut sim);

    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn a_partition_with_an_emptied_holder_waits_and_resumes_at_the_next_offset() {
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
    sim.run_for(seconds(60));
    assert_waits(&sim, scans, "`hawser resume --empty-disks`");

    resume_without_empty_disks(&mut sim);

    assert_eq!(sim.write(&Parcel::plain(scans, "scan")), 0);
}
