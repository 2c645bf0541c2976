//! No copy is given up for one on a slow disk, and a disk that was emptied is trusted only once it is tried.

use super::*;

#[test]
fn a_requested_move_that_keeps_a_slow_replica_or_adds_one_ends_only_once_the_mark_has_gone() {
    let mut fleet = Fleet::new(4);
    fleet.pace_disks(C, SLOW);
    fleet.does_without(C);
    // These are on A, B and C, and on D, A and B.
    let moved = [fleet.partitions[0], fleet.partitions[3]];
    moved.into_iter().for_each(|id| reassign(&mut fleet.sim, id, [C, D, B]));

    fleet.write_for(seconds(15));
    assert_eq!(moved.map(|id| fleet.sim.partition(id).in_sync().count()), [3, 3]);
    assert!(fleet.longest_wait() < millis(20));
    let moves = fleet.sim.status().unwrap().moves;
    assert!(
        moves.len() == 2 && moves.iter().all(|it| it.stalled.as_ref().unwrap().contains("is slow"))
    );

    fleet.pace_disks(C, Pace::Normal);
    let have_ended = |it: &Fleet| moved.iter().all(|&id| brokers_of(&it.sim, id) == [C, D, B]);
    assert!(fleet.write_until(seconds(30), have_ended).is_some());
    fleet.sim.audit();
}

#[test]
fn a_drain_whose_target_turns_slow_takes_another() {
    let mut fleet = Fleet::with(short_memory(5), Sim::story_seed(), &[]);
    let scans = fleet.partitions[0];
    let backfill = fleet.sim.hold(is_backfill);
    fleet.sim.operate(Operation::Drain { broker: C, disk: None }).unwrap();
    fleet.write_until(seconds(5), |it| it.sim.partition(scans).moving.is_some()).unwrap();
    let target = fleet.sim.partition(scans).replicas[3].node;
    fleet.pace_disks(target, SLOW);
    fleet.write_until(FOUND_WITHIN, |it| it.named().len() == 2).expect("it is marked");

    fleet.sim.clear(backfill);
    fleet.write_until(seconds(45), |it| it.sim.state(scans, C).is_none()).expect("it has ended");

    assert_eq!(fleet.sim.partition(scans).in_sync().count(), 3);
    assert_eq!(fleet.sim.state(scans, target), None);
}

#[test]
fn an_emptied_disk_keeps_its_mark_until_it_has_passed_a_trial_which_costs_nothing() {
    let (mut fleet, ..) = emptied_for_slowness(2);
    let layout =
        |it: &Fleet| Vec::from_iter(it.partitions.iter().map(|&id| brokers_of(&it.sim, id)));
    let before = layout(&fleet);

    let mut was_tried = false;
    for _ in 0..14 {
        assert_eq!(fleet.write_until(seconds(5), |it| it.smallest_isr() < 3), None);
        assert!(fleet.named().len() == 2 && fleet.longest_wait() < millis(20));
        was_tried |= layout(&fleet) != before;
    }
    assert!(was_tried);

    fleet.pace_disks(A, Pace::Normal);
    assert!(fleet.write_until(seconds(60), |it| it.named().is_empty()).is_some());
    assert_eq!(layout(&fleet), before);
    fleet.sim.audit();
}
