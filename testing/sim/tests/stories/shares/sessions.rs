//! Sessions, locks, fairness and limits.

use super::*;

#[test]
fn only_the_connection_that_a_member_opened_last_releases_its_records() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    write_history(&mut sim, &mut truck, 2);
    let [mut old, mut new, mut bob] =
        ["ann", "ann", "bob"].map(|it| Worker::at(&mut sim, A, it, jobs));
    assert_eq!((old.take(&mut sim, 1), new.take(&mut sim, 1)), (vec![(0, 1)], vec![(1, 1)]));
    sim.close(&old.connection);
    assert_eq!(bob.take(&mut sim, 9), []);
    new.say(&mut sim, ACCEPT, [0]).unwrap();

    sim.close(&new.connection);
    assert_eq!(bob.take(&mut sim, 9), [(1, 2)]);
}

#[test]
fn a_lock_lasts_from_its_last_renewal_and_its_end_wakes_a_waiting_member() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    write_history(&mut sim, &mut truck, 2);
    let [mut ann, mut bob] = ["ann", "bob"].map(|it| Worker::at(&mut sim, A, it, jobs));
    ann.take(&mut sim, 2);
    sim.run_for(seconds(20));
    ann.say(&mut sim, RENEW, [0]).unwrap();
    let renewed_at = sim.now();
    bob.next.max_wait_ms = 25_000;
    assert_eq!(bob.fetch(&mut sim, 9), Ok(vec![(1, 2)]));
    assert_eq!(ann.say(&mut sim, ACCEPT, [0, 1]), Err(ErrorCode::InvalidRecordState));
    assert_eq!(bob.fetch(&mut sim, 9), Ok(vec![(0, 2)]));
    assert!((millis(29_800)..millis(30_200)).contains(&(sim.now() - renewed_at)));
}

#[test]
fn partitions_with_a_backlog_take_turns_under_a_limit_of_one_byte() {
    let (mut sim, first, mut truck) = depot(&[], &[EARLIEST]);
    let second = sim.create_partition([A, B, C]);
    subscribe(&mut sim, second, &[]);
    let mut van = sim.sender(second);
    for number in 0..6 {
        sim.write(&truck.pack(&format!("truck {number}")));
        sim.write(&van.pack(&format!("van {number}")));
    }
    let mut ann = Worker::at(&mut sim, A, "ann", first);
    ann.next.topics.extend(Worker::at(&mut sim, A, "ann", second).next.topics);
    ann.next.max_bytes = 1;
    assert_eq!(ann.take(&mut sim, 8).len(), 8);
    let vans = ann.values.iter().filter(|it| it.starts_with("van")).count();
    assert!((3..=5).contains(&vans), "{:?}", ann.values);
}

#[test]
fn waiting_members_take_turns_at_new_records() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    let mut workers = ["ann", "bob", "cy"].map(|it| Worker::at(&mut sim, A, it, jobs));
    let wait = |sim: &mut Sim, it: &mut Worker| {
        it.begin(sim, &it.next.clone().with_max_records(1).with_max_wait_ms(20_000))
    };
    let mut pending = workers.each_mut().map(|it| wait(&mut sim, it));
    let mut served = [0; 3];
    for number in 0..9 {
        sim.run_for(millis(100));
        sim.write(&truck.pack(&number.to_string()));
        sim.run_until(|_| pending.iter().any(Pending::is_answered));
        let place = pending.iter().position(Pending::is_answered).unwrap();
        served[place] += 1;
        pending[place] = wait(&mut sim, &mut workers[place]);
    }
    assert_eq!(served, [3, 3, 3]);
}

#[test]
fn a_fetch_waits_for_its_min_bytes_until_its_time_is_up() {
    let (mut sim, jobs, mut truck) = three_replicas_in(with_share_groups(Setup::default()));
    subscribe(&mut sim, jobs, &[EARLIEST]);
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.next.min_bytes = 1000;
    write_history(&mut sim, &mut truck, 1);
    let began = sim.now();
    assert_eq!(
        (ann.fetch(&mut sim, 9), sim.now() - began >= millis(500)),
        (Ok(vec![(0, 1)]), true)
    );

    (0..4).for_each(|it| _ = sim.write(&truck.pack(&format!("{it:-<900}"))));
    let began = sim.now();
    assert!(!ann.fetch(&mut sim, 9).unwrap().is_empty() && sim.now() - began < millis(400));
}

#[test]
fn a_session_too_many_is_refused_until_another_ends() {
    let mut setup = with_share_groups(Setup::default());
    setup.broker.coordinator.share.max_sessions = 1;
    let (mut sim, jobs, _) = three_replicas_in(setup);
    let [mut ann, mut bob, mut cy] =
        ["ann", "bob", "cy"].map(|it| Worker::at(&mut sim, A, it, jobs));
    assert_eq!(ann.fetch(&mut sim, 1), Ok(vec![]));
    assert_eq!(bob.fetch(&mut sim, 1), Err(ErrorCode::ShareSessionLimitReached));
    sim.close(&ann.connection);
    assert_eq!(cy.fetch(&mut sim, 1), Ok(vec![]));
}

#[test]
fn one_held_record_stops_the_others_a_span_further_on() {
    let (mut sim, jobs, mut truck) =
        depot(&[], &[EARLIEST, ("share.partition.max.record.locks", "100")]);
    (0..110).for_each(|it| _ = sim.write(&truck.pack(&it.to_string())));
    let [mut ann, mut bob] = ["ann", "bob"].map(|it| Worker::at(&mut sim, A, it, jobs));
    ann.take(&mut sim, 1);
    assert_eq!((bob.drain(&mut sim).len(), progress(&mut sim, jobs)), (99, (0, 11)));
    ann.say(&mut sim, ACCEPT, [0]).unwrap();
    assert_eq!((bob.drain(&mut sim).len(), progress(&mut sim, jobs)), (109, (110, 0)));
}

#[test]
fn a_session_may_list_as_many_partitions_as_the_limit_and_no_more() {
    let (mut sim, jobs, _) = depot(&[], &[]);
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    let listing = |ann: &Worker, count| {
        let mut request = ann.next.clone().with_share_session_epoch(0);
        let each = (1..=count).map(|it| FetchPartition::default().with_partition_index(it));
        request.topics[0].partitions = each.collect();
        request
    };
    let refusal = ann.call(&mut sim, &listing(&ann, 100_001)).err();
    assert_eq!(refusal, Some(ErrorCode::ShareSessionLimitReached));
    let rows = ann.call(&mut sim, &listing(&ann, 100_000)).unwrap().responses.remove(0).partitions;
    let unknown =
        rows.iter().filter(|it| it.error_code == ErrorCode::UnknownTopicOrPartition.code());
    assert_eq!(unknown.count(), 100_000);
}

#[test]
fn a_session_with_too_many_unknown_partitions_ends_and_takes_no_place_from_others() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    write_history(&mut sim, &mut truck, 1);
    let [mut ann, mut bob] = ["ann", "bob"].map(|it| Worker::at(&mut sim, A, it, jobs));
    let listing = |worker: &Worker, unknown| {
        let mut request = worker.next.clone().with_max_records(1);
        let each = (0..=unknown).map(|it| FetchPartition::default().with_partition_index(it));
        request.topics[0].partitions = each.collect();
        request
    };
    ann.call(&mut sim, &listing(&ann, 99_999)).unwrap();
    assert_eq!(ann.fetch(&mut sim, 1), Err(ErrorCode::ShareSessionNotFound));

    bob.call(&mut sim, &listing(&bob, 1000)).unwrap();
    let rows = bob.call(&mut sim, &listing(&bob, 0)).unwrap().responses.remove(0).partitions;
    assert_eq!(rows.iter().filter(|it| it.error_code != 0).count(), 1000);
}
