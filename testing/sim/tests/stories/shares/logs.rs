//! Logs that have markers, holes, skips or a new start, and topics that grow or are created again.

use hawser_model::Offset;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::agenda::FIRST_WALL_MILLIS;
use hawser_sim::clients::requests;

use super::*;
use crate::compaction::EAGER;
use crate::skips::leave_one_survivor;
use crate::transactions::Truck;

#[test]
fn under_read_committed_neither_aborted_nor_open_records_come_and_the_lag_ends_at_zero() {
    let (mut sim, jobs, mut van) =
        depot(&[], &[EARLIEST, ("share.isolation.level", "read_committed")]);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, jobs);
    for (value, outcome) in [("aborted", Abort), ("committed", Commit), ("aborted too", Abort)] {
        truck.write(&mut sim, value).unwrap();
        truck.end(&mut sim, outcome).unwrap();
        sim.run_for(millis(100));
    }
    truck.write(&mut sim, "open").unwrap();
    sim.write(&van.pack("behind it"));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    assert_eq!(ann.drain(&mut sim), ["committed"]);
    truck.end(&mut sim, Abort).unwrap();
    assert_eq!(ann.drain(&mut sim), ["committed", "behind it"]);
    assert_eq!(progress(&mut sim, jobs), (9, 0));
}

#[test]
fn a_released_record_that_compaction_has_removed_holds_nothing_up() {
    let (mut sim, jobs, mut truck) = depot(&EAGER, &[EARLIEST]);
    sim.write(&truck.pack_keyed("a", Some("old")));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    assert_eq!(ann.take(&mut sim, 1), [(0, 1)]);
    ann.say(&mut sim, RELEASE, [0]).unwrap();
    sim.write(&truck.pack_keyed("a", Some("new")));
    sim.write(&truck.pack_keyed("b", Some("other")));
    sim.run_for(seconds(5));
    assert_eq!(ann.drain(&mut sim), ["old", "new", "other"]);
    assert_eq!(progress(&mut sim, jobs), (3, 0));
}

#[test]
fn the_start_of_the_log_may_pass_records_that_are_held() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    write_history(&mut sim, &mut truck, 8);
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.take(&mut sim, 3);
    sim.request(A, &requests::delete_records(&sim.target(jobs), Offset::new(5)), 2).unwrap();
    assert_eq!(progress(&mut sim, jobs), (0, 3));
    ann.say(&mut sim, ACCEPT, [1]).unwrap();
    ann.say(&mut sim, RELEASE, [0, 2]).unwrap();
    assert_eq!(ann.take(&mut sim, 9), [(5, 1), (6, 1), (7, 1)]);
    assert_eq!(progress(&mut sim, jobs), (5, 3));
}

#[test]
fn a_group_crosses_billions_of_skipped_offsets() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    sim.write(&truck.pack("finished"));
    Worker::at(&mut sim, A, "ann", jobs).drain(&mut sim);
    sim.write(&truck.pack("before"));
    leave_one_survivor(&mut sim, jobs);
    let after = sim.write(&Parcel::plain(jobs, "after"));
    assert_eq!(after, resumed_at(&sim, jobs));
    let leader = sim.leader(jobs).unwrap();
    assert_eq!(Worker::at(&mut sim, leader, "bob", jobs).drain(&mut sim), ["before", "after"]);
    assert_eq!(progress(&mut sim, jobs), (after as i64 + 1, 0));
}

#[test]
fn a_topic_that_is_created_again_under_a_member_is_read_from_its_first_record() {
    let (mut sim, old, mut truck) = depot(&[], &[]);
    heartbeat(&mut sim, old, 0);
    let mut ann = Worker::at(&mut sim, A, "ann", old);
    ann.take(&mut sim, 1);
    sim.write(&truck.pack("old"));
    assert_eq!(ann.take(&mut sim, 1), [(0, 1)]);
    let new = sim.recreate_partition(old, [A, B, C]);
    assert_eq!(ann.say(&mut sim, ACCEPT, [0]), Err(ErrorCode::UnknownTopicId));

    sim.write(&Parcel::plain(new, "first"));
    heartbeat(&mut sim, new, 0);
    assert_eq!(Worker::at(&mut sim, A, "ann", new).drain(&mut sim), ["first"]);
}

#[test]
fn a_start_by_duration_passes_over_only_older_records() {
    let (mut sim, jobs, mut truck) = depot(&[], &[("share.auto.offset.reset", "by_duration:PT1H")]);
    for (value, minutes) in [("stale", 90), ("fresh", 30), ("late", 120)] {
        sim.write(&truck.pack_dated(value, FIRST_WALL_MILLIS - minutes * 60_000));
    }
    assert_eq!(Worker::at(&mut sim, A, "ann", jobs).drain(&mut sim), ["fresh", "late"]);
}
