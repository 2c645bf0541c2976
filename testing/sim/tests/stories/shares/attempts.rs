//! An attempt is spent only on a record that was sent, and only for that record's own failure.

use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_sim::agenda::FIRST_WALL_MILLIS;

use super::letters::{TO_DEAD_LETTERS, create_topic};
use super::*;
use crate::compaction::EAGER;

#[test]
fn a_last_attempt_shares_its_response_with_no_record_of_any_partition() {
    let (mut sim, first, mut truck) = depot(&[], &[EARLIEST, ("share.delivery.count.limit", "2")]);
    let second = sim.create_partition([A, B, C]);
    subscribe(&mut sim, second, &[]);
    let mut van = sim.sender(second);
    for parcel in [truck.pack("fatal"), truck.pack("good"), van.pack("fine")] {
        sim.write(&parcel);
    }
    let [mut ann, mut bob] = ["ann", "bob"].map(|name| {
        let mut worker = Worker::at(&mut sim, A, name, first);
        worker.next.topics.extend(Worker::at(&mut sim, A, name, second).next.topics);
        worker
    });
    assert_eq!(ann.take(&mut sim, 3).len(), 3);
    assert_eq!(bob.fetch(&mut sim, 9), Ok(vec![]));
    sim.close(&ann.connection);
    sim.run_for(millis(100));
    for _ in 0..3 {
        assert!(matches!(bob.fetch(&mut sim, 9).unwrap()[..], [(_, 2)]), "{:?}", bob.values);
    }
}

#[test]
fn an_offset_that_compaction_has_emptied_is_neither_acquired_nor_given_a_letter() {
    let (mut sim, jobs, mut truck) = depot(&EAGER, &TO_DEAD_LETTERS);
    let letters = create_topic(&mut sim, &[]);
    let mut batch = Builder::new();
    for number in 0..40 {
        let value = number.to_string();
        let key = if number % 20 == 7 { &value } else { "same" };
        batch.push(Timestamp::new(FIRST_WALL_MILLIS), Some(key.as_bytes()), Some(value.as_bytes()));
    }
    sim.write(&Parcel::of(jobs, batch.finish()));
    for value in ["newer", "newest"] {
        sim.write(&truck.pack_keyed("same", Some(value)));
        sim.run_for(seconds(5));
    }
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.next.share_acquire_mode = 1;
    assert_eq!([ann.take(&mut sim, 1), ann.take(&mut sim, 1)], [[(7, 1)], [(27, 1)]]);
    ann.say(&mut sim, REJECT, [7, 27]).unwrap();
    ann.drain(&mut sim);
    assert_eq!(
        (sim.consume(letters), progress(&mut sim, jobs)),
        (vec!["7".into(), "27".into()], (42, 0))
    );
}

#[test]
fn an_acknowledgement_that_is_repeated_after_a_timeout_succeeds_and_takes_effect_once() {
    for kind in [ACCEPT, REJECT, RELEASE] {
        let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
        write_history(&mut sim, &mut truck, 3);
        let [mut ann, mut bob] = ["ann", "bob"].map(|it| Worker::at(&mut sim, A, it, jobs));
        ann.take(&mut sim, 3);
        let silence = sim.lose(is_request);
        assert_eq!(ann.say(&mut sim, kind, [1]), Err(ErrorCode::RequestTimedOut));
        sim.clear(silence);
        sim.run_for(seconds(2));
        let released = bob.take(&mut sim, 9);
        assert_eq!(released.len(), usize::from(kind == RELEASE));

        assert_eq!(ann.say(&mut sim, kind, [1, 2]), Ok(()));
        assert_eq!(bob.say(&mut sim, ACCEPT, [1]).is_ok(), kind == RELEASE);
    }
}

#[test]
fn records_whose_connection_closes_before_they_are_sent_cost_no_attempt() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    let [mut ann, mut bob] = ["ann", "bob"].map(|it| Worker::at(&mut sim, A, it, jobs));
    assert_eq!(ann.fetch(&mut sim, 9), Ok(vec![]));
    sim.write(&truck.pack("job"));
    let delay = sim.hold(is_request);
    ann.begin(&mut sim, &ann.next.clone().with_max_records(9));
    sim.run_for(millis(100));
    sim.close(&ann.connection);
    sim.run_for(millis(100));
    sim.clear(delay);
    assert_eq!(bob.take(&mut sim, 1), [(0, 1)]);
}
