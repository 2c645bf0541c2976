//! Leaders and coordinators that die, or are deposed without knowing it.

use hawser_protocol::kafka::messages::FindCoordinatorRequest;

use super::*;

/// Of six records, 0 and 3 are accepted, 1 is released, and 2 is still held.
fn under_way() -> (Sim, PartitionId, Worker) {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    write_history(&mut sim, &mut truck, 6);
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    assert_eq!(ann.take(&mut sim, 4), [(0, 1), (1, 1), (2, 1), (3, 1)]);
    ann.say(&mut sim, RELEASE, [1]).unwrap();
    ann.say(&mut sim, ACCEPT, [0, 3]).unwrap();
    (sim, jobs, ann)
}

const LEFT: [Got; 4] = [(1, 2), (2, 1), (4, 1), (5, 1)];

fn worker_at_leader(sim: &mut Sim, jobs: PartitionId) -> Worker {
    Worker::at(sim, sim.leader(jobs).unwrap(), "bob", jobs)
}

#[test]
fn what_was_confirmed_the_moment_before_a_blackout_stands() {
    let (mut sim, jobs, _) = under_way();
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_until_settled();
    assert_eq!(worker_at_leader(&mut sim, jobs).take(&mut sim, 9), LEFT);
    assert_eq!(progress(&mut sim, jobs), (1, 4));
    sim.audit();
}

#[test]
fn locks_outlive_a_move_between_the_leaders_disks() {
    let (mut sim, jobs, mut ann) = under_way();
    crate::hand_overs::move_to_other_disk(&mut sim, jobs);
    sim.run_until(|sim| sim.partition(jobs).epoch.get() == 1);
    sim.run_for(millis(100));

    assert_eq!(worker_at_leader(&mut sim, jobs).take(&mut sim, 9), [(1, 2), (4, 1), (5, 1)]);
    ann.say(&mut sim, ACCEPT, [2]).unwrap();
    assert_eq!(progress(&mut sim, jobs), (1, 3));
    sim.audit();
}

#[test]
fn a_dead_leaders_successor_delivers_at_once() {
    let (mut sim, jobs, _) = under_way();
    let died_at = sim.now();
    sim.kill(A, Crash);
    sim.run_until_led_by_another_than(jobs, A);
    sim.run_for(millis(20));
    assert_eq!(worker_at_leader(&mut sim, jobs).take(&mut sim, 4), LEFT);
    assert!(sim.now() - died_at < seconds(2));
}

#[test]
fn locks_and_acknowledgements_outlive_the_coordinator() {
    let (mut sim, jobs, mut ann) = under_way();
    sim.kill(C, PowerLoss);
    ann.say(&mut sim, ACCEPT, [2]).unwrap();
    assert_eq!(progress(&mut sim, jobs), (1, 3));
    assert_eq!(worker_at_leader(&mut sim, jobs).take(&mut sim, 9), [(1, 2), (4, 1), (5, 1)]);
}

#[test]
fn a_deposed_leader_neither_delivers_a_finished_record_nor_confirms_an_acknowledgement() {
    let (mut sim, jobs, mut ann) = under_way();
    // Its syncs still reach the coordinator, but it hears of no election.
    sim.lose(|it| {
        (it.from == A || it.to == A) && !matches!(it.message, Some(Message::Transaction(_)))
    });
    sim.run_until_led_by_another_than(jobs, A);
    sim.run_for(millis(100));
    let mut bob = worker_at_leader(&mut sim, jobs);
    assert_eq!(bob.take(&mut sim, 4), LEFT);
    bob.say(&mut sim, ACCEPT, [1, 4, 5]).unwrap();

    assert_eq!(ann.fetch(&mut sim, 9), Err(ErrorCode::NotLeaderOrFollower));
    assert!(ann.say(&mut sim, ACCEPT, [2]).is_err());
    assert_eq!(progress(&mut sim, jobs), (2, 1));
}

#[test]
fn records_that_could_not_be_sent_cost_no_attempt_and_nothing_is_confirmed_unstored() {
    let (mut sim, jobs, mut ann) = under_way();
    let silence = sim.lose(is_request);
    for _ in 0..3 {
        assert_eq!(ann.fetch(&mut sim, 9), Ok(vec![]));
    }
    assert_eq!(ann.say(&mut sim, ACCEPT, [2]), Err(ErrorCode::RequestTimedOut));
    sim.clear(silence);
    sim.run_for(seconds(2));
    assert_eq!(ann.take(&mut sim, 9), [(1, 2), (4, 1), (5, 1)]);
    assert_eq!(progress(&mut sim, jobs), (1, 3));
}

#[test]
fn a_reset_is_not_undone_by_a_leader_that_still_has_the_old_state() {
    let (mut sim, jobs, mut ann) = under_way();
    reset(&mut sim, jobs, 5);
    assert!(ann.say(&mut sim, ACCEPT, [2]).is_err());
    assert_eq!(ann.take(&mut sim, 9), [(5, 1)]);
    ann.say(&mut sim, ACCEPT, [5]).unwrap();

    // The old state has nothing to deliver, so only the new member's arrival brings the reset to light.
    reset(&mut sim, jobs, 4);
    assert_eq!(worker_at_leader(&mut sim, jobs).take(&mut sim, 9), [(4, 1), (5, 1)]);
}

/// franz-go repeats no reset.
#[test]
fn a_reset_waits_for_a_new_clusters_coordinator() {
    let mut sim = Sim::with(with_share_groups(short_memory(3)));
    let jobs = sim.create_partition_with([A, B, C], &[]);
    let lookup = FindCoordinatorRequest::default().with_key(GROUP);
    assert_eq!(sim.request(A, &lookup, 3).unwrap().error_code, 0);
    reset(&mut sim, jobs, 7);
    assert_eq!(progress(&mut sim, jobs).0, 7);
}

#[test]
fn the_latest_offset_is_fixed_by_the_first_fetch_though_that_finds_nothing() {
    let (mut sim, jobs, mut truck) = depot(&[], &[]);
    sim.write(&truck.pack("before"));
    assert_eq!(Worker::at(&mut sim, A, "ann", jobs).take(&mut sim, 9), []);
    sim.kill(A, Crash);
    sim.write(&truck.pack("after"));
    assert_eq!(worker_at_leader(&mut sim, jobs).drain(&mut sim), ["after"]);
}
