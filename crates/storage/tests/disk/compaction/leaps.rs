//! Long stretches in which every record is superseded.

use super::*;

#[test]
fn a_superseded_stretch_is_read_only_once_and_a_live_record_within_it_is_kept() {
    for (place, live) in PLACES.into_iter().flat_map(|it| [(it, 0), (it, 211), (it, 498)]) {
        let mut log = Vec::from_iter((0..500).map(|n| format!("a={n} b={n} c={n}")));
        log[live] = "a=0 lone=1 b=0".into();
        let (mut rig, end) = holding_in(Rig::keeping_in(place, quiet()), &log);
        rig.checkpoint();
        let pieces = rig.read(0..end).unwrap().iter().map(Batch::size).sum::<usize>() / 1024;

        rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
        let turns = std::iter::repeat(()).take_while(|()| rig.work(WorkQueue::Maintenance)).count();

        assert!(outcome(&mut rig).is_some());
        assert_eq!(contents(&mut rig, end), ["lone=1", "a=499 b=499 c=499"]);
        assert!(turns < pieces * 3 / 2, "{turns} turns for {pieces} pieces");
    }
}

#[test]
fn a_marker_outlasts_the_pass_that_removes_a_long_transaction() {
    let filler = || (0..200).map(|n| format!("a={n}"));
    let log = filler().chain(["*a=0".into()]).chain(filler());
    let (mut rig, end) = holding(&Vec::from_iter(log.chain(["COMMIT".into(), "a=last".into()])));

    compact(&mut rig, order(0..end, end)).unwrap();

    assert_eq!(contents(&mut rig, end), ["COMMIT", "a=last"]);
}
