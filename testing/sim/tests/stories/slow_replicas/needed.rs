//! A partition with a very slow disk goes on taking writes when it loses another replica.

use super::*;

/// Its work takes 450 ms on average, as a group commit does where each operation takes 100 ms. That is too
/// slow for a disk that is not marked.
const VERY_SLOW: Pace = Pace::Slow(millis(720));

#[test]
fn a_marked_disk_that_would_count_as_stalled_still_stands_in_for_a_dead_broker() {
    // At this pace the usual tiny journal files fill sooner than their checkpoints can be written.
    let setup = Setup { storage: hawser_storage::Options::default(), ..Setup::default() };
    let mut fleet = Fleet::with(setup, Sim::story_seed(), &[]);
    fleet.pace_disks(C, SLOW);
    fleet.does_without(C);
    fleet.pace_disks(C, VERY_SLOW);
    fleet.write_for(seconds(20));

    fleet.sim.kill(B, Crash);

    assert!(fleet.write_until(seconds(3), |it| it.in_sync_on(C) == 6).is_some());
    assert_eq!(fleet.write_until(seconds(20), |it| it.smallest_isr() < 2), None);
    assert_eq!(fleet.named().len(), 2, "its marks stay");
    assert!(fleet.longest_wait() < seconds(5));
}

#[test]
fn a_partition_that_comes_to_depend_on_an_ailing_disk_does_not_wait_for_the_repair_grace() {
    for pace in [SLOW, Pace::Hung] {
        let mut setup = Setup { brokers: 5, ..Setup::default() };
        setup.controller.repair_grace = seconds(300);
        let mut fleet = Fleet::with(setup, 1, &[]);
        // These are on A, B and C, and on C, D and E.
        let [needy, other] = [0, 2].map(|it| fleet.partitions[it]);
        fleet.pace_disks(C, pace);
        fleet.write_for(seconds(15));
        assert!(fleet.sim.state(needy, C).is_some());

        fleet.sim.kill(B, Crash);

        let has_left = |it: &Fleet| it.sim.state(needy, C).is_none();
        assert!(fleet.write_until(seconds(3), has_left).is_some(), "{pace:?}");
        assert_eq!(fleet.sim.partition(needy).in_sync().count(), 2);
        assert!(fleet.sim.state(needy, B).is_some() && fleet.sim.state(other, C).is_some());
    }
}
