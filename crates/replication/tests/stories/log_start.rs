//! The log start offset, which the controllers commit.

use super::*;

#[test]
fn a_follower_that_deletes_all_its_committed_records_before_its_leader_does_may_still_follow() {
    let mut trio = Trio::led_by_a();
    trio.commit(scan(0));
    trio.elect(B);
    trio.append(scan(1));
    trio.elect(A);
    trio.delete_before(1, B);
    assert_eq!((trio.log(A).start(), trio.log(B).start()), (at(0), at(1)));

    trio.follow(B);
    trio.feed(B);

    assert!(trio.replicas[B].follower().unwrap().is_accepted());
    assert_eq!(trio.log(B).end(), at(1));
}

#[test]
fn a_new_leader_starts_at_the_committed_log_start_though_it_never_heard_of_the_commit() {
    let mut trio = Trio::led_by_a();
    trio.append(scan(0));
    trio.append(scan(1));
    trio.sync(&[A, B, C]);
    trio.delete_before(2, A);
    assert_eq!((trio.log(B).start(), trio.log(B).committed()), (at(0), at(0)));

    trio.elect(B);

    assert_eq!(trio.log(B).start(), at(2));
}

#[test]
fn a_log_start_from_before_an_unclean_election_spares_the_records_that_reuse_its_offsets() {
    let mut trio = Trio::led_by_a();
    trio.commit(scan(0));
    [A, C].into_iter().for_each(|who| trio.set_replica_state(who, ReplicaState::Behind));
    trio.partition.min_isr = 1;
    trio.partition.start = LogStart { epoch: trio.partition.epoch, offset: at(5) };
    trio.elect(B);
    trio.append(scan(1));
    trio.sync(&[B]);

    trio.replicas[B].assign(&trio.partition, true, Timestamp::default());

    assert_eq!((trio.log(B).start(), trio.log(B).committed()), (at(1), at(2)));
}

#[test]
fn a_gap_before_the_log_start_that_a_crash_reopens_is_closed_again_by_the_metadata() {
    let mut trio = Trio::led_by_a();
    trio.leave_c_behind([scan(0), scan(1)]);
    trio.sync(&[C]);
    let state =
        RecoveredState { saved: vec![trio.log(C).producer_state().snapshot()], replay: Vec::new() };
    let on_disk = RecoveredReplica {
        committed: at(2),
        missing: vec![at(0)..at(2)],
        state: Some(state),
        ..RecoveredReplica::empty(replica_id(C), SCANS)
    };
    trio.delete_before(2, A);
    trio.feed(C);
    assert!(trio.log(C).is_complete());

    trio.replicas[C] =
        LocalReplica::new(replica_id(C), SCANS, Log::recover(on_disk, LIMITS).unwrap());
    assert!(!trio.log(C).is_complete());
    trio.elect(C);

    assert!(trio.log(C).is_complete());
    assert_eq!(trio.log(C).start(), at(2));
}
