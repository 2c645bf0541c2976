//! A leader learns unasked of what has happened at the coordinator, and settles nothing by outdated configs.

use hawser_protocol::kafka::messages::DeleteGroupsRequest;

use super::letters::{TO_DEAD_LETTERS, create_topic, stranded};
use super::*;

#[test]
fn a_session_that_outlasts_a_reset_gets_the_records_again() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    sim.write(&truck.pack("job"));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.drain(&mut sim);
    sim.run_for(seconds(40));
    reset(&mut sim, jobs, 0);
    sim.run_for(seconds(3));
    assert_eq!(ann.take(&mut sim, 1), [(0, 1)]);
}

#[test]
fn the_waiting_letter_of_a_deleted_group_is_dropped() {
    let (mut sim, ..) = stranded();
    let request = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
    assert_eq!(sim.request(coordinator(&sim), &request, 2).unwrap().results[0].error_code, 0);
    sim.run_for(seconds(4));
    let letters = create_topic(&mut sim, &[]);
    sim.run_for(seconds(2));
    assert_eq!(sim.consume(letters).len(), 0);
}

#[test]
fn a_queue_with_locks_keeps_its_coordinator_informed_and_an_idle_one_is_silent() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    sim.write(&truck.pack("job"));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    let syncs = |sim: &mut Sim| {
        sim.run_for(seconds(1));
        let delay = sim.hold(is_request);
        sim.run_for(seconds(4));
        let syncs = !sim.held(delay).is_empty();
        sim.clear(delay);
        syncs
    };
    ann.take(&mut sim, 1);
    assert!(syncs(&mut sim));
    ann.say(&mut sim, ACCEPT, [0]).unwrap();
    sim.run_for(seconds(40));
    assert!(!syncs(&mut sim));
}

fn delay_metadata(sim: &mut Sim) -> ObstacleId {
    sim.hold(|it| it.to == A && matches!(it.message, Some(Message::ToBroker(_))))
}

#[test]
fn a_leader_that_has_not_heard_of_the_configs_finds_no_start() {
    let (mut sim, jobs, mut truck) = depot(&[], &[]);
    sim.write(&truck.pack("job"));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    let delay = delay_metadata(&mut sim);
    configure_group(&mut sim, &[EARLIEST]);
    ann.next.max_wait_ms = 100;
    assert_eq!(ann.fetch(&mut sim, 9), Ok(vec![]));
    sim.clear(delay);
    sim.run_for(seconds(1));
    assert_eq!(ann.drain(&mut sim), ["job"]);
}

#[test]
fn a_leader_that_has_not_heard_of_the_topic_for_letters_confirms_no_rejection() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    let letters = create_topic(&mut sim, &[]);
    sim.write(&truck.pack("bad"));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.take(&mut sim, 1);
    let delay = delay_metadata(&mut sim);
    configure_group(&mut sim, &TO_DEAD_LETTERS);
    assert_eq!(ann.say(&mut sim, REJECT, [0]), Err(ErrorCode::NotLeaderOrFollower));
    sim.clear(delay);
    sim.run_for(seconds(1));
    assert_eq!(ann.take(&mut sim, 1), [(0, 1)]);
    ann.say(&mut sim, REJECT, [0]).unwrap();
    sim.run_for(seconds(1));
    assert_eq!(sim.consume(letters), ["bad"]);
}

/// [`C`] is leader and coordinator, and hears no controller. It answers the group's first fetch after one job
/// has been written, and these configs have been set.
fn first_fetch_while_cut_off(
    heard: &[(&'static str, &'static str)],
    configs: &[(&'static str, &'static str)],
) -> (Sim, PartitionId, Worker, ObstacleId) {
    let (mut sim, ..) = depot(&[], &[]);
    let jobs = sim.create_partition([C, A, B]);
    subscribe(&mut sim, jobs, &[]);
    if !heard.is_empty() {
        configure_group(&mut sim, heard);
        sim.run_for(seconds(1));
    }
    assert_eq!([sim.leader(jobs), Some(coordinator(&sim))], [Some(C); 2]);
    sim.write(&Parcel::plain(jobs, "job"));
    let mut ann = Worker::at(&mut sim, C, "ann", jobs);
    let delay = sim.hold(|it| it.to == C && matches!(it.message, Some(Message::ToBroker(_))));
    configure_group(&mut sim, configs);
    ann.next.max_wait_ms = 100;
    assert_eq!(ann.fetch(&mut sim, 9), Ok(vec![]));
    (sim, jobs, ann, delay)
}

#[test]
fn no_start_is_found_while_neither_the_leader_nor_the_coordinator_has_heard_of_the_configs() {
    let (mut sim, _, mut ann, delay) = first_fetch_while_cut_off(&[], &[EARLIEST]);
    sim.clear(delay);
    sim.run_for(seconds(1));
    assert_eq!(ann.drain(&mut sim), ["job"], "the job was skipped");
}

#[test]
fn the_next_leader_keeps_an_unconfirmed_start_unless_the_configs_had_changed() {
    for (configs, due) in [(&[EARLIEST][..], &["job", "later"][..]), (&[], &["later"])] {
        let (mut sim, jobs, ..) = first_fetch_while_cut_off(&[], configs);
        sim.write(&Parcel::plain(jobs, "later"));
        sim.kill(C, Crash);
        let leader = sim.run_until_led_by_another_than(jobs, C);
        sim.run_for(seconds(1));
        let mut bob = Worker::at(&mut sim, leader, "bob", jobs);
        bob.next.max_wait_ms = 500;
        assert_eq!(bob.drain(&mut sim), due);
    }
}

#[test]
fn a_later_change_of_the_configs_moves_no_unconfirmed_start_past_a_job() {
    let (mut sim, jobs, ..) = first_fetch_while_cut_off(&[EARLIEST], &[]);
    sim.kill(C, Crash);
    let leader = sim.run_until_led_by_another_than(jobs, C);
    sim.run_for(seconds(5));

    configure_group(&mut sim, &[(EARLIEST.0, "latest")]);

    sim.run_for(seconds(1));
    let mut bob = Worker::at(&mut sim, leader, "bob", jobs);
    bob.next.max_wait_ms = 500;
    assert_eq!(bob.drain(&mut sim), ["job"]);
}

#[test]
fn a_group_starts_while_no_controller_answers() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    sim.write(&truck.pack("job"));
    sim.lose(|it| matches!(it.message, Some(Message::ToBroker(_))));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.next.max_wait_ms = 100;
    assert_eq!(ann.fetch(&mut sim, 9), Ok(vec![]));
    sim.run_for(seconds(9));
    assert_eq!(ann.drain(&mut sim), ["job"]);
}
