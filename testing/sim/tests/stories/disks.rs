//! Disks that fail, hang, fill, become corrupt, or come back without what they had.

use hawser_model::metadata::{DiskState, Replica};
use hawser_protocol::peer::admin::Request;
use hawser_sim::Dice;

use crate::stage::*;

/// Two partitions that [`A`] leads, each from its own disk.
fn two_disks() -> (Sim, PartitionId, PartitionId) {
    let mut sim = Sim::with_brokers(3);
    let [hurt, spared] = [(); 2].map(|()| sim.create_partition([A, B, C]));
    assert_ne!(sim.disk_holding(hurt, A), sim.disk_holding(spared, A));
    (sim, hurt, spared)
}

#[test]
fn the_status_shows_a_new_disk_whose_first_opening_hangs() {
    let mut sim = Sim::new(Setup::default(), Dice::new(Sim::story_seed()));
    let hung = sim.bays(A).next().unwrap();
    sim.drive(hung).pace = Pace::Hung;
    let shown = |sim: &mut Sim| {
        sim.run_for(seconds(20));
        let disks = status(sim, B).brokers.into_iter().flat_map(|broker| broker.disks);
        Vec::from_iter(
            disks.filter(|it| it.state != DiskState::Online).map(|it| (it.path, it.state)),
        )
    };
    assert_eq!(shown(&mut sim), [(hung.path(), DiskState::Absent)]);

    sim.drive(hung).pace = Pace::Normal;
    assert_eq!(shown(&mut sim), []);
}

#[test]
fn controllers_that_wait_for_a_disk_to_open_before_founding_do_not_speak_of_lost_decisions() {
    let mut sim = Sim::just_started(Setup::default(), Sim::story_seed());
    let bays = Vec::from_iter(sim.bays(A));
    bays.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);
    let mut texts = std::collections::BTreeSet::new();
    for _ in 0..300 {
        sim.run_for(millis(50));
        texts.extend(sim.metadata_wait().map(|it| it.text));
    }
    assert!(texts.iter().any(|it| it.contains("disks of broker 1 have opened")), "{texts:?}");
    assert!(texts.iter().all(|it| !it.contains("lost")), "{texts:?}");
}

#[test]
fn a_failed_sync_retires_its_disk_for_good_and_no_other() {
    let (mut sim, hurt, spared) = two_disks();
    let (disk, mut truck) = (sim.disk_holding(hurt, A), sim.sender(hurt));
    sim.break_disk(disk, Fault::FailFsync);
    let scan = truck.pack("once");
    assert!(sim.write_at(A, &scan).is_err());

    // A second fsync would succeed now, and mean nothing.
    sim.heal_disk(disk);
    assert_eq!(sim.write(&scan), 0);
    assert!(!sim.is_in_use(disk));

    let other = sim.sender(spared).pack("unharmed");
    assert_eq!(sim.write_at(A, &other), Ok(0));
    sim.audit();
}

#[test]
fn a_shortage_of_file_descriptors_on_every_broker_costs_no_disk() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("before"));
    for node in [A, B, C] {
        sim.run_short_of_files(node, seconds(5));
    }
    sim.run_for(seconds(6));

    assert!(sim.checks.coverage.times("disk: waited out a shortage") > 0);
    assert!([A, B, C].iter().flat_map(|&node| sim.bays(node)).all(|bay| sim.is_in_use(bay)));
    sim.write(&truck.pack("after"));
    assert_eq!(sim.consume(scans), ["before", "after"]);
    sim.audit();
}

#[test]
fn a_disk_that_waits_for_a_descriptor_hands_over_its_leaders_and_is_not_blamed() {
    let (mut sim, scans, mut truck) = three_replicas();
    let replica = sim.replica_on(scans, A).unwrap();
    sim.run_short_of_files(A, seconds(8));
    while sim.leader(scans) == Some(A) && sim.now() < seconds(60) {
        sim.write(&truck.pack(&"parcel".repeat(5000)));
    }
    assert_eq!(sim.cluster().disk_state(&replica), Some(DiskState::Starved));

    sim.run_until(|sim| sim.cluster().disk_state(&replica) == Some(DiskState::Online));
    sim.audit();
}

#[test]
fn a_hung_disk_loses_its_leaders_while_its_broker_serves_on() {
    let (mut sim, hurt, spared) = two_disks();
    let (disk, mut truck, mut van) =
        (sim.disk_holding(hurt, A), sim.sender(hurt), sim.sender(spared));
    sim.drive(disk).pace = Pace::Hung;
    let stuck = truck.pack("stuck");
    sim.send(A, &stuck);

    assert_eq!(sim.write_at(A, &van.pack("unharmed")), Ok(0));
    assert_eq!(sim.leader(hurt), Some(A));
    sim.run_until_led_by_another_than(hurt, A);
    assert_eq!(sim.write(&stuck), 0);
    assert_eq!(sim.leader(spared), Some(A));

    sim.drive(disk).pace = Pace::Normal;
    sim.audit();
}

#[test]
fn a_full_disk_sheds_its_leaders_and_comes_back_by_itself() {
    let (mut sim, scans, mut truck) = three_replicas();
    let disk = sim.disk_holding(scans, A);
    let files = sim.drive(disk).files.clone();
    files.set_capacity(Some(files.used_bytes()));
    sim.run_until_led_by_another_than(scans, A);
    let history = write_history(&mut sim, &mut truck, 30);

    files.set_capacity(None);
    sim.audit();
    assert_eq!(sim.consume(scans), history);
}

#[test]
fn a_corrupt_journal_is_not_taken_for_a_torn_tail() {
    let (mut sim, scans, mut truck) = three_replicas();
    lose_follower(&mut sim, scans, C);
    let history = write_history(&mut sim, &mut truck, 10);
    sim.kill(A, Blackout);

    let disk = sim.disk_holding(scans, A);
    sim.corrupt_within(disk, ".journal", history[3].as_bytes());
    sim.nodes().filter(|node| *node != B).for_each(|node| sim.start(node));
    sim.run_for(seconds(60));
    assert_eq!(sim.leader(scans), None);

    sim.start(B);
    assert_eq!(sim.consume(scans), history);
    sim.audit();
}

#[test]
fn a_replica_that_is_corrupted_while_its_deletion_waits_for_the_disk_is_deleted_all_the_same() {
    let (mut sim, scans, mut truck) = three_replicas();
    let Replica { disk, id: replica_id, .. } = sim.replica_on(scans, A).unwrap();
    let bay = sim.disk_holding(scans, A);
    strand(&mut sim, A, &truck.pack("corrupt"));
    strand(&mut sim, A, &truck.pack("sound"));
    sim.drive(bay).pace = Pace::Hung;
    sim.ask(A, Request::DeleteTopics(vec![scans.topic]));
    sim.run_for(millis(500));

    sim.kill(A, Crash);
    sim.corrupt_within(bay, ".journal", b"corrupt");
    sim.drive(bay).pace = Pace::Normal;
    sim.start(A);

    sim.run_until(|sim| sim.checks.durable_end(disk, replica_id).is_none());
    sim.audit();
}

#[test]
fn corruption_in_any_kind_of_file_is_never_served_and_is_repaired() {
    let sorted = [".segment", ".checkpoint", ".journal"].map(|kind| (kind, short_memory(3)));
    let unsorted = [".index", ".journal"].map(|kind| (kind, never_sorting(short_memory(3))));
    for (kind, setup) in sorted.into_iter().chain(unsorted) {
        let (mut sim, scans, mut truck) = three_replicas_in(setup);
        let history = write_history(&mut sim, &mut truck, 40);
        sim.run_for(seconds(5));
        let disk = sim.disk_holding(scans, A);
        assert!(sim.corrupt(disk, kind));

        assert_eq!(sim.consume(scans), history);
        sim.audit();
    }
}

/// The kind of file that holds committed batches after a few seconds, and the setup that has it so.
fn each_place_of_history() -> [(&'static str, Setup); 2] {
    [(".segment", short_memory(3)), (".journal", never_sorting(short_memory(3)))]
}

#[test]
fn the_scrub_repairs_corruption_that_nobody_reads() {
    for (kind, setup) in each_place_of_history() {
        let (mut sim, scans, mut truck) = three_replicas_in(setup);
        let history = write_history(&mut sim, &mut truck, 40);
        sim.run_for(seconds(5));
        let disk = sim.disk_holding(scans, B);
        sim.corrupt_within(disk, kind, history[3].as_bytes());

        sim.audit();
        assert!(sim.coverage().times("disk: found corruption") > 0);
    }
}

#[test]
fn replicas_that_are_corrupt_in_different_places_repair_one_another() {
    for (kind, setup) in each_place_of_history() {
        let (mut sim, scans, mut truck) = three_replicas_in(setup);
        let history = write_history(&mut sim, &mut truck, 40);
        sim.run_for(seconds(5));
        for (node, record) in [(A, 3), (B, 4), (C, 5)] {
            let disk = sim.disk_holding(scans, node);
            sim.corrupt_within(disk, kind, history[record].as_bytes());
        }

        assert_eq!(sim.consume(scans), history);
        sim.audit();
    }
}

#[test]
fn a_power_cut_at_any_step_of_a_disks_work_loses_nothing() {
    for operations in 0..60 {
        let mut sim = Sim::with(Setup { controllers: 1, ..short_memory(1) });
        let scans = sim.create_partition([A]);
        let (disk, mut truck) = (sim.disk_holding(scans, A), sim.sender(scans));
        let history = write_history(&mut sim, &mut truck, 15);

        // What is left to do is all segments, saved state and a checkpoint.
        sim.run_for(millis(2200));
        sim.doom(disk, operations, PowerLoss);
        sim.run_until(|sim| !sim.is_running(A));
        sim.start(A);

        assert_eq!(sim.consume(scans), history);
    }
}

#[test]
fn what_a_crashed_process_left_unsynced_is_not_reported_until_it_is_safe() {
    for operations in 0..4 {
        let (mut sim, scans, mut truck) = three_replicas();
        let disk = sim.disk_holding(scans, B);
        sim.doom(disk, operations, Crash);
        sim.send(A, &truck.pack("in the page cache"));
        sim.run_until(|sim| !sim.is_running(B));

        let delay = sim.hold(is_feed);
        sim.start(B);
        sim.run_until(|sim| sim.is_ready(B));
        let reported = sim.on_disk(scans, B);
        sim.kill(B, PowerLoss);
        sim.start(B);
        sim.run_until(|sim| sim.is_ready(B));

        assert_eq!(sim.on_disk(scans, B), reported);
        sim.clear(delay);
        sim.audit();
    }
}

#[test]
fn an_emptied_disk_gets_new_replicas_that_must_catch_up() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    let (old, disk) = (sim.replica_on(scans, A).unwrap(), sim.disk_holding(scans, A));
    sim.kill(A, Blackout);
    sim.wipe(disk);
    sim.nodes().filter(|node| ![B, C].contains(node)).for_each(|node| sim.start(node));
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(60));
    assert_eq!(sim.leader(scans), None);

    start_all(&mut sim);
    resume_without_empty_disks(&mut sim);
    sim.audit();
    assert_ne!(sim.replica_on(scans, A).unwrap().id, old.id);
    assert_eq!(sim.consume(scans), ["kept"]);
}

#[test]
fn a_disk_that_fails_and_will_not_reopen_is_retired_though_the_first_report_was_lost() {
    let (mut sim, scans, mut truck) = three_replicas();
    let (disk, replica) = (sim.disk_holding(scans, B), sim.replica_on(scans, B).unwrap());
    let unheard = sim.lose(|packet| {
        packet.from == B && packet.message.as_ref().is_some_and(Message::is_for_controller)
    });
    sim.break_disk(disk, Fault::Eio);
    sim.send(A, &truck.pack("the last straw"));
    sim.run_for(millis(100));
    sim.reopen(disk);
    sim.run_for(millis(100));
    sim.clear(unheard);

    sim.run_until(|sim| sim.cluster().disk_state(&replica) == Some(DiskState::Failed));
}

#[test]
fn replicas_are_rebuilt_at_once_if_an_earlier_disk_has_taken_the_path_of_theirs() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.kill(C, PowerLoss);
    let bays = Vec::from_iter(sim.bays(C));
    let earlier = Vec::from_iter(bays.iter().map(|&it| sim.back_up(it)));
    bays.iter().for_each(|&it| sim.wipe(it));
    sim.start(C);
    sim.run_for(seconds(30));
    sim.write(&truck.pack("first"));

    sim.kill(C, PowerLoss);
    bays.iter().zip(&earlier).for_each(|(&bay, disk)| sim.restore_image(bay, disk));
    sim.start(C);
    sim.run_for(seconds(30));

    assert_eq!(sim.partition(scans).in_sync().count(), 3);
    assert_eq!(sim.cluster().broker(C).unwrap().disks.len(), bays.len());
}

#[test]
fn retries_of_a_batch_that_fits_on_no_disk_hold_up_no_smaller_ones() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A, B, C]);
    sim.write(&Parcel::plain(scans, "first"));
    for bay in Vec::from_iter([A, B, C].into_iter().flat_map(|node| sim.bays(node))) {
        let files = sim.drive(bay).files.clone();
        files.set_capacity(Some(files.used_bytes() + (1 << 20)));
    }
    sim.run_for(seconds(3));
    let mut round = |number: u32| {
        let [large, small] = [600_000, 1].map(|bytes| {
            let parcel = Parcel::plain(scans, &format!("{number}{}", "x".repeat(bytes)));
            sim.leader(scans).is_some_and(|leader| sim.write_at(leader, &parcel).is_ok())
        });
        sim.run_for(millis(500));
        assert!(!large);
        small
    };

    // Each leader hands over once, in case another disk has the space.
    (0..20).for_each(|it| _ = round(it));
    assert!((20..60).all(round));
}
