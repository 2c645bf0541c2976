//! One partition's error makes KafkaJS take back the sequences of a whole request, and repeat all of it.

use hawser_protocol::kafka::messages::TxnOffsetCommitRequest;

use super::*;
use crate::groups::setup;

/// An idempotent producer, each of whose requests has a batch for two partitions that [`A`] leads.
struct Producer {
    connection: Connection,
    partitions: [PartitionId; 2],
    senders: [Sender; 2],
}

impl Producer {
    fn new() -> (Sim, Self) {
        let mut sim = Sim::with_brokers(3);
        let limit = [("max.message.bytes", "2000")];
        let partitions = [(); 2].map(|()| sim.create_partition_with([A, B, C], &limit));
        let first = sim.sender(partitions[0]);
        let (connection, senders) = (sim.open(A), partitions.map(|it| first.carried_over_to(it)));
        (sim, Self { connection, partitions, senders })
    }

    /// Like KafkaJS, it heeds the first error of the response.
    fn send(&mut self, sim: &mut Sim, values: [&str; 2]) -> Result<(), ErrorCode> {
        let (mut senders, targets) = (self.senders, self.partitions.map(|it| sim.target(it)));
        let parcels = [0, 1].map(|it| senders[it].pack(&format!("{} in {it}", values[it])));
        let batches = [0, 1].map(|it| (&targets[it], &parcels[it].batch));
        let request = requests::as_from_kafkajs(requests::produce(&batches, seconds(10)));
        let response = sim.request_on(&self.connection, &request, PRODUCE_VERSION)?;
        let mut rows = response.responses.iter().flat_map(|it| &it.partition_responses);
        rows.try_for_each(|it| crate::transactions::result(it.error_code))?;
        self.senders = senders;
        Ok(())
    }

    fn counts(&self, sim: &mut Sim) -> [usize; 2] {
        self.partitions.map(|it| sim.consume(it).len())
    }
}

#[test]
fn a_send_with_one_record_that_is_too_large_stores_nothing_and_the_next_is_taken() {
    let (mut sim, mut producer) = Producer::new();
    let large = ".".repeat(3000);

    assert_eq!(producer.send(&mut sim, ["lost", &large]), Err(ErrorCode::MessageTooLarge));

    assert_eq!(producer.send(&mut sim, ["next"; 2]), Ok(()));
    assert_eq!(producer.counts(&mut sim), [1, 1]);
}

#[test]
fn after_a_send_that_was_stored_unknown_to_it_only_the_next_fails() {
    for stored_in in [&[0][..], &[1], &[0, 1]] {
        let (mut sim, mut producer) = Producer::new();
        for &place in stored_in {
            let mut sender = producer.senders[place];
            let parcel = sender.pack(&format!("unknown in {place}")).as_from_kafkajs();
            sim.write(&parcel);
            sim.checks.expect_out_of_turn(parcel.partition, parcel.stamp());
        }
        producer.connection = sim.open(A);

        let answers = ["second", "third", "fourth"].map(|it| producer.send(&mut sim, [it; 2]));

        assert_eq!(answers, [Err(ErrorCode::OutOfOrderSequenceNumber), Ok(()), Ok(())]);
        let expected = [0, 1].map(|it| 2 + usize::from(stored_in.contains(&it)));
        assert_eq!(producer.counts(&mut sim), expected);
    }
}

#[test]
fn a_send_that_meets_one_new_leader_is_stored_in_no_partition() {
    let (mut sim, mut producer) = Producer::new();
    lead_at(&mut sim, producer.partitions[1], B);

    assert_eq!(producer.send(&mut sim, ["again"; 2]), Err(ErrorCode::NotLeaderOrFollower));

    assert_eq!(producer.counts(&mut sim), [0, 0]);
}

/// kafka-python 2 sends such requests too.
#[test]
fn with_idempotence_a_partition_under_min_isr_holds_up_no_other() {
    let (mut sim, mut producer) = Producer::new();
    let [healthy, short] = producer.partitions;
    configure(&mut sim, A, short, "min.insync.replicas", "3");
    lose_follower(&mut sim, short, C);

    assert_eq!(producer.send(&mut sim, ["scan"; 2]), Err(ErrorCode::NotEnoughReplicas));

    assert_eq!(sim.consume(healthy), ["scan in 0"]);
}

#[test]
fn its_offsets_wait_for_a_new_coordinator_to_load() {
    let (mut sim, truck) = crate::transactions::truck_in(setup(), Protocol::V1, &[]);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let added = sim.request(sim.leader(truck.log).unwrap(), &truck.add_offsets_request(), 1);
    assert_eq!(added.unwrap().error_code, 0);
    let successor = brokers_of(&sim, offsets)[1];
    // A coordinator has loaded only once its followers have answered.
    let unheard = sim.hold(move |it| it.to == successor && is_pull(it));
    lead_at(&mut sim, offsets, successor);
    let pending = sim.begin(successor, &truck.offset_request(&sim, 1), 1);
    sim.run_for(millis(100));

    sim.clear(unheard);

    let answer = sim.finish::<TxnOffsetCommitRequest>(&pending).unwrap();
    assert_eq!(answer.topics[0].partitions[0].error_code, 0);
}

#[test]
fn a_stopping_broker_closes_its_connection_before_it_could_refuse_a_send() {
    let (mut sim, mut producer) = Producer::new();
    producer.send(&mut sim, ["kept"; 2]).unwrap();
    let other = sim.open(A);
    let parcel = Parcel::plain(producer.partitions[0], "other");
    let request = requests::produce(&[(&sim.target(parcel.partition), &parcel.batch)], seconds(10));
    sim.request_on(&other, &request, PRODUCE_VERSION).unwrap();

    sim.stop(A);
    sim.run_for(millis(50));

    assert_eq!([producer.connection, other].map(|it| sim.is_open(&it)), [false, true]);
}
