//! No dead letter is lost, however long it cannot be written.

use super::*;

pub const TO_DEAD_LETTERS: [(&str, &str); 3] = [
    EARLIEST,
    ("errors.deadletterqueue.topic.name", "dlq.jobs"),
    ("errors.deadletterqueue.copy.record.enable", "true"),
];
const ENABLE: &str = "errors.deadletterqueue.group.enable";

pub fn create_topic(sim: &mut Sim, settings: &[(&'static str, &str)]) -> PartitionId {
    sim.create_named_partition(
        "dlq.jobs".into(),
        [B, C, A],
        &[&[(ENABLE, "true")], settings].concat(),
    )
}

/// The first of three records is rejected, and its letter has nowhere to go.
pub fn stranded() -> (Sim, PartitionId, Worker) {
    let (mut sim, jobs, mut truck) = depot(&[], &TO_DEAD_LETTERS);
    ["bad", "good", "fine"].into_iter().for_each(|it| _ = sim.write(&truck.pack(it)));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.take(&mut sim, 1);
    ann.say(&mut sim, REJECT, [0]).unwrap();
    ann.drain(&mut sim);
    assert_eq!(progress(&mut sim, jobs), (0, 1));
    (sim, jobs, ann)
}

#[test]
fn a_letter_waits_through_a_blackout_and_is_written_though_no_member_is_left() {
    let (mut sim, jobs, _) = stranded();
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_until_settled();
    sim.run_for(seconds(20));
    let letters = create_topic(&mut sim, &[]);
    sim.run_for(seconds(3));
    assert_eq!((sim.consume(letters), progress(&mut sim, jobs)), (vec!["bad".into()], (3, 0)));
}

#[test]
fn a_letter_waits_until_its_topic_takes_it_and_outlasts_a_reset() {
    let (mut sim, jobs, _) = stranded();
    reset(&mut sim, jobs, 3);
    let letters = create_topic(&mut sim, &[("max.message.bytes", "50")]);
    sim.run_for(seconds(5));
    assert_eq!((sim.consume(letters).len(), progress(&mut sim, jobs)), (0, (3, 1)));
    configure(&mut sim, A, letters, ENABLE, "false");
    // That is enough for the record, though not for its letter.
    configure(&mut sim, A, letters, "max.message.bytes", "100");
    sim.run_for(seconds(6));
    assert_eq!(sim.consume(letters).len(), 0);
    configure(&mut sim, A, letters, ENABLE, "true");
    sim.run_for(seconds(1));
    assert_eq!((sim.consume(letters), progress(&mut sim, jobs)), (vec!["bad".into()], (3, 0)));
}

#[test]
fn no_letter_is_written_for_a_rejection_that_was_never_stored() {
    let (mut sim, jobs, mut truck) = depot(&[], &TO_DEAD_LETTERS);
    let letters = create_topic(&mut sim, &[]);
    sim.write(&truck.pack("doubtful"));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    ann.take(&mut sim, 1);
    sim.lose(|it| is_request(it) && (it.from, it.to) == (A, C));
    assert_eq!(ann.say(&mut sim, REJECT, [0]), Err(ErrorCode::RequestTimedOut));
    sim.kill(A, Crash);
    let leader = sim.run_until_led_by_another_than(jobs, A);
    sim.run_for(millis(100));
    assert_eq!(Worker::at(&mut sim, leader, "bob", jobs).drain(&mut sim), ["doubtful"]);
    assert_eq!(sim.consume(letters).len(), 0);
}

#[test]
fn a_record_whose_last_lock_ends_gets_one_letter_that_names_it() {
    let (mut sim, jobs, mut truck) = depot(&[], &TO_DEAD_LETTERS);
    configure_group(&mut sim, &[("share.delivery.count.limit", "2")]);
    let letters = create_topic(&mut sim, &[]);
    sim.write(&truck.pack_keyed("parcel", Some("poison")));
    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    for count in [1, 2] {
        assert_eq!(ann.take(&mut sim, 1), [(0, count)]);
        sim.run_for(seconds(31));
    }
    let [batch] = &sim.consume_batches(letters)[..] else { panic!("there is one batch") };
    let records = batch.records().unwrap();
    let letter = records.iter().next().unwrap();
    assert_eq!((letter.key, letter.value), (Some(&b"parcel"[..]), Some(&b"poison"[..])));
    let values = letter.headers().into_iter().map(|it| String::from_utf8_lossy(it.1.unwrap()));
    assert_eq!(Vec::from_iter(values.take(5)), [&**sim.target(jobs).topic, "0", "0", &GROUP, "2"]);
    assert_eq!((ann.take(&mut sim, 1), progress(&mut sim, jobs)), (vec![], (1, 0)));
}
