//! How a new coordinator comes by its state: from the disk, or as a standby.

use super::*;

#[test]
fn a_coordinator_loads_a_small_log_from_a_slow_disk_within_30_s() {
    let stalls = Some(Stalls { chance: 1.0, longest: millis(160) });
    let (mut sim, scans, _) = three_replicas_in(Setup { stalls, ..never_sorting(setup()) });
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    configure(&mut sim, A, offsets, "min.compaction.lag.ms", "3600000");
    sim.run_for(seconds(3));
    let old = sim.leader(offsets).unwrap();
    (1..=1500).for_each(|offset| commit_offset(&mut sim, old, scans, offset).unwrap());

    sim.stop(old);
    let new = successor(&mut sim, offsets, old);
    sim.run_for(seconds(30));

    assert_eq!(fetch_offset(&mut sim, new, scans), Ok(1500));
}

#[test]
fn a_follower_takes_over_a_coordinator_without_reading_its_disk() {
    let (mut sim, scans, _) = three_replicas_in(never_sorting(setup()));
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    configure(&mut sim, A, offsets, "min.compaction.lag.ms", "3600000");
    let old = sim.leader(offsets).unwrap();
    (1..=1500).for_each(|offset| commit_offset(&mut sim, old, scans, offset).unwrap());
    sim.run_for(seconds(40));
    for node in brokers_of(&sim, offsets) {
        let disk = sim.disk_holding(offsets, node);
        sim.drive(disk).pace = Pace::WorkQueueHung(WorkQueue::Reads);
    }

    sim.kill(old, Crash);
    let new = successor(&mut sim, offsets, old);
    sim.run_for(millis(200));

    assert_eq!(fetch_offset(&mut sim, new, scans), Ok(1500));
}

/// An offset has been committed and deleted. The coordinator's heir has just restarted, and its disk's reads hang.
fn with_a_tombstone_to_load() -> (Sim, PartitionId, PartitionId, [NodeId; 2]) {
    let (mut sim, scans, offsets, old) = billing();
    let fill = |sim: &mut Sim| {
        for number in 0..40 {
            let group = StrBytes::from(format!("{number:.<30000}"));
            sim.request(old, &requests::offset_commit(&group, &sim.target(scans), 1), 9).unwrap();
        }
    };
    configure(&mut sim, old, offsets, "min.compaction.lag.ms", "3600000");
    commit_offset(&mut sim, old, scans, 10).unwrap();
    fill(&mut sim);
    let delete = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
    assert_eq!(sim.request(old, &delete, 2).unwrap().results[0].error_code, 0);
    fill(&mut sim);

    let heir = brokers_of(&sim, offsets)[1];
    let disk = sim.disk_holding(offsets, heir);
    sim.stop(heir);
    sim.run_until(|sim| !sim.is_running(heir));
    sim.drive(disk).pace = Pace::WorkQueueHung(WorkQueue::Reads);
    sim.start(heir);
    sim.run_until_settled();
    (sim, scans, offsets, [old, heir])
}

/// The heir reads the offset, and then its reads hang again, until the tombstone has been purged.
fn read_and_purge(sim: &mut Sim, offsets: PartitionId, heir: NodeId, reads: u64) {
    let disk = sim.disk_holding(offsets, heir);
    sim.drive(disk).pace = Pace::Normal;
    let before = sim.coverage().times("disk: history read");
    while sim.coverage().times("disk: history read") < before + reads {
        sim.run_for(micros(10));
    }
    sim.drive(disk).pace = Pace::WorkQueueHung(WorkQueue::Reads);

    for name in ["min.compaction.lag.ms", "min.cleanable.dirty.ratio", "delete.retention.ms"] {
        configure(sim, heir, offsets, name, "0");
    }
    sim.run_for(seconds(4));
}

#[test]
fn a_deleted_offset_stays_deleted_though_its_tombstone_is_purged_while_a_coordinator_loads() {
    let (mut sim, scans, offsets, [old, heir]) = with_a_tombstone_to_load();
    sim.stop(old);
    assert_eq!(successor(&mut sim, offsets, old), heir);
    sim.start(old);
    sim.run_until_settled();
    sim.run_for(seconds(1));

    // One of these was asked for while it followed.
    read_and_purge(&mut sim, offsets, heir, 2);

    assert_eq!(fetch_offset(&mut sim, heir, scans), Err(ErrorCode::CoordinatorLoadInProgress));
    let disk = sim.disk_holding(offsets, heir);
    sim.drive(disk).pace = Pace::Normal;
    sim.run_for(seconds(2));
    assert_eq!(fetch_offset(&mut sim, heir, scans), Ok(-1));
}

#[test]
fn so_it_does_if_the_tombstone_is_purged_while_a_follower_catches_up() {
    let (mut sim, scans, offsets, [old, heir]) = with_a_tombstone_to_load();

    read_and_purge(&mut sim, offsets, heir, 1);

    let disk = sim.disk_holding(offsets, heir);
    sim.drive(disk).pace = Pace::Normal;
    sim.run_for(seconds(5));
    sim.stop(old);
    assert_eq!(successor(&mut sim, offsets, old), heir);
    sim.run_for(seconds(1));
    assert_eq!(fetch_offset(&mut sim, heir, scans), Ok(-1));
}
