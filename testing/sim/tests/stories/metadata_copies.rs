//! The two copies of the metadata that each broker keeps.

use hawser_model::metadata::DiskState;
use hawser_storage::WorkQueue;
use hawser_storage::fs::FileSystem;

use crate::stage::*;

fn four_disks_each() -> (Sim, PartitionId, Sender) {
    let mut story =
        three_replicas_in(Setup { brokers: 5, disks_per_broker: 4, ..Setup::default() });
    story.0.run_for(seconds(3));
    story
}

/// The disks of a broker whose copies have the last structural change.
fn copies(sim: &Sim, node: NodeId) -> Vec<Bay> {
    let needed = sim.cluster().witness().unwrap().last_structural;
    let has_it =
        |bay: &Bay| sim.disk_in(*bay).is_some_and(|it| sim.checks.metadata_copy(it) >= needed);
    sim.bays(node).filter(has_it).collect()
}

fn journal_of(sim: &mut Sim, bay: Bay) -> Vec<Vec<u8>> {
    let files = sim.drive(bay).files.clone();
    let names = files.list().unwrap().into_iter().filter(|it| it.ends_with(".journal"));
    names.map(|it| files.read(&it).unwrap()).collect()
}

/// A partition that [`A`] leads from a disk without a copy.
fn led_from_another_disk(sim: &mut Sim) -> PartitionId {
    loop {
        let partition = sim.create_partition([A, B, C]);
        sim.run_for(seconds(1));
        if !copies(sim, A).contains(&sim.disk_holding(partition, A)) {
            return partition;
        }
    }
}

#[test]
fn a_move_is_saved_on_two_disks_of_a_broker_that_it_does_not_concern_and_in_no_journal() {
    let (mut sim, scans, _) = four_disks_each();
    let journals = |sim: &mut Sim| Vec::from_iter(sim.bays(E).map(|it| journal_of(sim, it)));
    let before = journals(&mut sim);

    reassign(&mut sim, scans, [A, B, D]);
    sim.run_until(|sim| brokers_of(sim, scans) == [A, B, D]);
    sim.run_for(seconds(1));

    assert!(journals(&mut sim) == before, "an idle disk has journaled the move");
    assert_eq!(copies(&sim, E).len(), 2);
}

#[test]
fn a_hung_disk_with_a_copy_holds_up_no_write_and_another_takes_its_place() {
    let (mut sim, ..) = four_disks_each();
    let scans = led_from_another_disk(&mut sim);
    let (mut truck, hung) = (sim.sender(scans), copies(&sim, A)[0]);
    sim.drive(hung).pace = Pace::Hung;

    configure(&mut sim, A, scans, "retention.ms", "86400000");
    let began = sim.now();
    assert_eq!(sim.write_at(A, &truck.pack("prompt")), Ok(0));
    assert!(sim.now() - began < millis(200));

    sim.run_for(seconds(3));
    assert_eq!(copies(&sim, A).len(), 2);
    sim.drive(hung).pace = Pace::Normal;
    sim.run_for(seconds(5));
    assert!(!sim.drive(hung).files.list().unwrap().iter().any(|it| it.ends_with(".metadata")));
    sim.audit();
}

#[test]
fn a_record_waits_until_some_disk_has_the_config_under_which_it_was_written() {
    let (mut sim, ..) = four_disks_each();
    let scans = led_from_another_disk(&mut sim);
    let (mut truck, hung) = (sim.sender(scans), copies(&sim, A));
    hung.iter().for_each(|&bay| sim.drive(bay).pace = Pace::Hung);
    configure(&mut sim, A, scans, "retention.ms", "86400000");

    sim.send(A, &truck.pack("patient"));
    sim.run_until(|sim| sim.on_disk(scans, A) == 1);

    assert!(!copies(&sim, A).is_empty());
}

#[test]
fn the_copies_move_off_disks_that_fail_or_fill_up() {
    let (mut sim, scans, _) = four_disks_each();
    let first = copies(&sim, E);
    sim.break_disk(first[0], Fault::FailFsync);
    sim.drive(first[1]).files.set_capacity(Some(0));

    configure(&mut sim, A, scans, "retention.ms", "86400000");
    sim.run_for(seconds(3));

    let second = copies(&sim, E);
    assert!(second.len() == 2 && second.iter().all(|it| !first.contains(it)), "{second:?}");
}

#[test]
fn a_save_waits_for_no_group_commit() {
    let (mut sim, ..) = four_disks_each();
    let scans = led_from_another_disk(&mut sim);
    let (mut truck, busy) = (sim.sender(scans), copies(&sim, A));
    busy.iter().for_each(|&bay| sim.drive(bay).pace = Pace::WorkQueueHung(WorkQueue::Journal));

    configure(&mut sim, A, scans, "retention.ms", "86400000");
    let began = sim.now();
    assert_eq!(sim.write_at(A, &truck.pack("prompt")), Ok(0));

    assert!(sim.now() - began < millis(200));
    assert_eq!(copies(&sim, A), busy);
}

/// One queue of a follower's disk hangs, while records and changes of the metadata keep coming.
fn assert_stalls_without(queue: WorkQueue) {
    let (mut sim, scans, mut truck) = three_replicas();
    let (bay, replica) = (sim.disk_holding(scans, C), sim.replica_on(scans, C).unwrap());
    sim.drive(bay).pace = Pace::WorkQueueHung(queue);

    let deadline = sim.now() + seconds(3);
    while sim.cluster().disk_state(&replica) != Some(DiskState::Stalled) {
        assert!(sim.now() < deadline, "the other queue hides the hang");
        let retention = (seconds(86_400) + sim.now()).as_millis().to_string();
        configure(&mut sim, A, scans, "retention.ms", &retention);
        sim.send(A, &truck.pack("parcel"));
        sim.run_for(millis(50));
    }
}

#[test]
fn saves_do_not_hide_a_hung_journal() {
    assert_stalls_without(WorkQueue::Journal);
}

#[test]
fn group_commits_do_not_hide_a_hung_save() {
    assert_stalls_without(WorkQueue::Metadata);
}
