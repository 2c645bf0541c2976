//! What counts as a retry, and how a producer goes on after a send has failed.

use hawser_model::Sequence;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::batch::Stamp;
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::{DescribeProducersRequest, ProduceRequest};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests;
use hawser_storage::WorkQueue;
use hawser_storage::fs::Damage;

use crate::late_requests::lead_elsewhere;
use crate::lost_pages::final_answer;
use crate::stage::*;
use crate::transactions;

const OUT_OF_ORDER: Result<u64, ErrorCode> = Err(ErrorCode::OutOfOrderSequenceNumber);
/// The newest version of Produce that KafkaJS and aiokafka send.
const OLD: i16 = 7;

/// The producers in the table of the partition's leader, unless they have expired.
pub fn producers_in_memory(sim: &mut Sim, id: PartitionId) -> Vec<i64> {
    let topic = TopicRequest::default().with_name(sim.target(id).topic);
    let topics = vec![topic.with_partition_indexes(vec![0])];
    let request = DescribeProducersRequest::default().with_topics(topics);
    let response = sim.request(sim.leader(id).unwrap(), &request, 0).unwrap();
    assert_eq!(response.topics[0].partitions[0].error_code, 0);
    response.topics[0].partitions[0].active_producers.iter().map(|it| *it.producer_id).collect()
}

/// Others write on until every earlier producer has expired.
pub fn outlast_expiry(sim: &mut Sim, scans: PartitionId) {
    for second in 0..20 {
        sim.write(&Parcel::plain(scans, &format!("second {second}")));
        sim.run_for(seconds(1));
    }
}

pub fn quick_expiry(page_producers: usize) -> Setup {
    let mut setup = short_memory(3);
    (setup.broker.producer_expiry, setup.broker.page_producers) = (seconds(8), page_producers);
    setup
}

#[test]
fn equal_records_at_a_restarted_sequence_are_not_taken_for_a_retry() {
    for (version, earlier_batches) in [(13, 1), (13, 9), (OLD, 2), (OLD, 9)] {
        let sent = |it: Parcel| it.as_from_kafkajs().in_version(version);
        let (mut sim, _, mut truck) = three_replicas_in(short_memory(3));
        let mut restarted = truck;
        for time in 0..earlier_batches {
            sim.write(&sent(truck.pack_dated("one parcel passed", time)));
        }
        let again = sent(restarted.pack_dated("one parcel passed", 100));
        assert_eq!(sim.write_at(A, &again), OUT_OF_ORDER, "{version}, {earlier_batches}");
    }
}

#[test]
fn a_first_batch_that_an_old_client_stamps_anew_is_still_a_retry() {
    let (mut sim, _, truck) = three_replicas();
    let attempts = [1, 2].map(|time| { truck }.pack_dated("scan", time).as_from_kafkajs());
    assert_eq!(attempts.map(|it| sim.write_at(A, &it)), [Ok(0), Ok(0)]);
}

#[test]
fn an_old_client_that_restarts_its_sequence_after_one_batch_is_not_taken_to_retry() {
    let (mut sim, _, truck) = three_replicas();
    let write = sim.connect_to(A);
    let [first, again] = [1, 2].map(|time| { truck }.pack_dated("scan", time).in_version(OLD));
    assert_eq!(write(&mut sim, &first), Ok(0));
    assert_eq!(write(&mut sim, &again), OUT_OF_ORDER, "new records were taken for a retry");
}

#[test]
fn a_first_batch_that_the_leader_stamped_is_recognised_after_the_topic_has_stopped_stamping() {
    let mut sim = Sim::with_brokers(3);
    let scans =
        sim.create_partition_with([A, B, C], &[("message.timestamp.type", "LogAppendTime")]);
    let mut truck = sim.sender(scans);
    let sent = ["first", "second"].map(|value| truck.pack(value).as_from_kafkajs());
    sent.iter().for_each(|scan| _ = sim.write(scan));
    configure(&mut sim, A, scans, "message.timestamp.type", "CreateTime");
    sim.run_for(seconds(1));

    assert_eq!(sent.map(|scan| sim.write_at(A, &scan)), [Ok(0), Ok(1)]);
}

#[test]
fn a_retry_after_its_producers_expiry_gets_its_offset() {
    for page_producers in [1, 100] {
        let (mut sim, scans, mut truck) = three_replicas_in(quick_expiry(page_producers));
        let sent = ["first", "second"].map(|value| truck.pack(value));
        sent.iter().for_each(|scan| _ = sim.write(scan));
        outlast_expiry(&mut sim, scans);
        sim.kill(A, Blackout);
        start_all(&mut sim);

        assert_eq!(sent.map(|scan| sim.write(&scan)), [0, 1]);
        assert_eq!(sim.write(&truck.pack("third")), 22);
    }
}

/// Each truck has written twice in its second epoch, and has expired. The log has none of it left.
fn with_archived_trucks(brokers: u32) -> (Sim, PartitionId, Vec<ArchivedTruck>) {
    let mut sim = Sim::with(Setup { brokers, ..quick_expiry(50) });
    let scans = sim.create_partition_with([A, B, C], &[("retention.bytes", "1")]);
    let mut trucks = Vec::new();
    for number in 0..200 {
        let old_self = sim.sender(scans);
        let mut sender = old_self.reborn();
        let sent = ["first", "second"].map(|it| sender.pack(&format!("{it} of {number}")));
        let sent = sent.map(|scan| (sim.write(&scan), scan));
        trucks.push(ArchivedTruck { old_self, sender, sent });
    }
    outlast_expiry(&mut sim, scans);
    let mut van = sim.sender(scans);
    write_history(&mut sim, &mut van, 40);
    sim.run_for(seconds(40));
    assert!(sim.start_offset(scans) >= 400);
    (sim, scans, trucks)
}

struct ArchivedTruck {
    old_self: Sender,
    sender: Sender,
    sent: [(u64, Parcel); 2],
}

/// The first answer is retriable, since the leader has to read its disk.
fn assert_remembered(sim: &mut Sim, leader: NodeId, trucks: &mut [ArchivedTruck]) {
    for (number, ArchivedTruck { old_self, sender, sent }) in trucks.iter_mut().enumerate() {
        let zombie = old_self.pack(&format!("zombie {number}"));
        assert_eq!(sim.write_at(leader, &zombie), Err(ErrorCode::NotLeaderOrFollower));
        sim.run_for(millis(50));
        assert_eq!(sim.write_at(leader, &zombie), Err(ErrorCode::InvalidProducerEpoch));
        sim.write(&sender.pack(&format!("third of {number}")));
        sent.iter().for_each(|(offset, scan)| assert_eq!(sim.write(scan), *offset));
    }
}

#[test]
fn expired_producers_leave_memory_and_are_remembered_by_a_new_replica_after_a_blackout() {
    let (mut sim, scans, mut trucks) = with_archived_trucks(4);
    reassign(&mut sim, scans, [D, B, C]);
    sim.run_until_settled();
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_until_settled();
    if sim.leader(scans) != Some(D) {
        lead_again(&mut sim, scans, D);
    }
    sim.run_for(seconds(1));

    assert_remembered(&mut sim, D, &mut trucks);
}

#[test]
fn a_flood_of_producers_stays_within_its_budget_and_none_is_forgotten() {
    // First the bound on one replica's table, and then the bound on all of them.
    for (table_producers, budget) in [(100, 1 << 30), (1 << 20, 100 * 128)] {
        let mut setup = short_memory(3);
        (setup.broker.table_producers, setup.broker.producer_memory_bytes) =
            (table_producers, budget);
        setup.broker.page_producers = 32;
        let (mut sim, scans, _) = three_replicas_in(setup);
        let mut trucks = Vec::new();
        for number in 0..600 {
            let mut truck = sim.sender(scans);
            let scan = truck.pack(&format!("first of {number}"));
            trucks.push((truck, sim.write(&scan), scan));
            assert!(producers_in_memory(&mut sim, scans).len() <= 115, "after {number} producers");
        }

        for (mut truck, offset, scan) in trucks.into_iter().step_by(7) {
            sim.write(&truck.pack(&format!("after {offset}")));
            assert_eq!(sim.write(&scan), offset);
        }
    }
}

#[test]
fn a_connection_that_keeps_adding_producers_is_slowed_down_and_no_other_is() {
    let mut setup = short_memory(3);
    setup.broker.connection_producers = 10;
    let (mut sim, scans, _) = three_replicas_in(setup);
    let scans_of_many: Vec<_> =
        (0..300).map(|it| sim.sender(scans).pack(&format!("{it}"))).collect();
    let target = sim.target(scans);
    let batches: Vec<_> = scans_of_many.iter().map(|it| (&target, &it.batch)).collect();
    let (flood, request) = (sim.open(A), requests::produce(&batches, seconds(10)));
    let stored = |sim: &mut Sim| {
        let response = sim.request_on(&flood, &request, 9).unwrap();
        response.responses[0].partition_responses.iter().filter(|it| it.error_code == 0).count()
    };

    assert_eq!([stored(&mut sim), stored(&mut sim)], [10, 20]);
    assert_eq!(sim.write_at(A, &scans_of_many[299]), Ok(20));
}

#[test]
fn the_batches_behind_a_slowed_one_are_retried_and_stored_once_and_in_order() {
    let mut setup = short_memory(3);
    setup.broker.connection_producers = 3;
    let (mut sim, scans, _) = three_replicas_in(setup);
    let mut trucks = [(); 30].map(|()| sim.sender(scans));
    let rounds = [0, 1, 2].map(|round| trucks.each_mut().map(|it| it.pack(&format!("{round}"))));
    let (proxy, target) = (sim.open(A), sim.target(scans));
    let requests = rounds.each_ref().map(|round| {
        requests::produce(&Vec::from_iter(round.iter().map(|it| (&target, &it.batch))), seconds(10))
    });

    let mut answers = Vec::new();
    for _ in 0..10 {
        let mut send = |request| sim.request_on(&proxy, request, 9).unwrap();
        let responses = requests.iter().map(|it| send(it).responses.remove(0));
        answers = responses.flat_map(|it| it.partition_responses).collect();
        let retriable = ErrorCode::NotEnoughReplicas.code();
        assert!(answers.iter().all(|it| [0, retriable].contains(&it.error_code)), "{answers:?}");
    }

    assert!(answers.iter().all(|it| it.error_code == 0));
    assert!(
        answers.iter().zip(&answers[30..]).all(|(one, next)| one.base_offset < next.base_offset)
    );
    assert_eq!(sim.consume(scans).len(), 90);
}

#[test]
fn a_budget_for_producers_that_is_far_too_small_shuts_none_out() {
    let mut setup = short_memory(3);
    setup.broker.producer_memory_bytes = 1;
    let (mut sim, scans, _) = three_replicas_in(setup);
    for number in 0..300 {
        let scan = sim.sender(scans).pack(&format!("scan {number}"));
        assert_eq!(sim.write(&scan), number);
    }
}

/// So many producers have written that most of their hashes have left memory too.
fn with_an_index_on_disk(brokers: u32) -> (Sim, PartitionId, Vec<(Sender, u64, Parcel)>) {
    let mut setup = short_memory(brokers);
    (setup.broker.producer_memory_bytes, setup.broker.page_producers) = (1, 8);
    let (mut sim, scans, _) = three_replicas_in(setup);
    let mut trucks = Vec::new();
    for number in 0..600 {
        let mut truck = sim.sender(scans);
        let scan = truck.pack(&format!("scan {number}"));
        trucks.push((truck, sim.write(&scan), scan));
    }
    (sim, scans, trucks)
}

fn assert_all_go_on(sim: &mut Sim, trucks: Vec<(Sender, u64, Parcel)>) {
    for (mut truck, offset, scan) in trucks.into_iter().step_by(7) {
        assert_eq!(sim.write(&scan), offset);
        sim.write(&truck.pack(&format!("after {offset}")));
    }
}

#[test]
fn a_partition_takes_new_producers_however_many_it_has_archived() {
    let (mut sim, scans, trucks) = with_an_index_on_disk(3);
    let newcomer = sim.sender(scans).pack("newcomer");
    assert_eq!(sim.write_at(A, &newcomer), Err(ErrorCode::NotLeaderOrFollower), "no page is read");
    sim.write(&newcomer);
    assert_all_go_on(&mut sim, trucks);
}

#[test]
fn an_index_on_disk_serves_a_new_replica_after_a_blackout() {
    let (mut sim, scans, trucks) = with_an_index_on_disk(4);
    reassign(&mut sim, scans, [D, B, C]);
    sim.run_until_settled();
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_until_settled();
    if sim.leader(scans) != Some(D) {
        lead_again(&mut sim, scans, D);
    }
    assert_all_go_on(&mut sim, trucks);
}

#[test]
fn an_index_on_disk_that_the_leader_has_lost_is_mended() {
    let (mut sim, scans, trucks) = with_an_index_on_disk(3);
    sim.run_for(seconds(10));
    delete_saved_state(&mut sim, scans, A, &[".state", ".twin"]);
    assert_all_go_on(&mut sim, trucks);
}

/// Deletes a broker's files of saved producer state, pages included, that have one of `endings`.
pub fn delete_saved_state(sim: &mut Sim, scans: PartitionId, node: NodeId, endings: &[&str]) {
    let bay = sim.disk_holding(scans, node);
    let mut files = sim.drive(bay).files.files();
    files.retain(|(name, _)| endings.iter().any(|it| name.ends_with(it)));
    assert!(files.len() >= 4 * endings.len(), "the pages are not in files: {files:?}");
    files.into_iter().for_each(|(name, _)| sim.damage(bay, &name, 0, Damage::Deletion));
}

#[test]
fn expired_producers_are_remembered_when_one_file_of_each_page_is_lost() {
    let (mut sim, scans, mut trucks) = with_archived_trucks(3);
    delete_saved_state(&mut sim, scans, A, &[".state"]);

    assert_remembered(&mut sim, A, &mut trucks);
}

#[test]
fn a_retry_is_stored_once_although_one_replica_has_lost_both_files_of_its_page() {
    let (mut sim, scans, mut trucks) = with_archived_trucks(3);
    delete_saved_state(&mut sim, scans, A, &[".state", ".twin"]);

    let (offset, scan) = &trucks[0].sent[0];
    assert_eq!(sim.write(scan), *offset);

    sim.run_until_settled();
    if sim.leader(scans) != Some(A) {
        lead_again(&mut sim, scans, A);
    }
    sim.run_for(seconds(1));
    assert_remembered(&mut sim, A, &mut trucks);
}

#[test]
fn a_lost_page_is_mended_while_a_replica_is_down() {
    let (mut sim, scans, trucks) = with_archived_trucks(3);
    sim.kill(C, Crash);
    sim.write(&Parcel::plain(scans, "without the third replica"));
    delete_saved_state(&mut sim, scans, A, &[".state", ".twin"]);

    let (offset, scan) = &trucks[0].sent[0];
    assert_eq!(sim.write(scan), *offset);
    sim.write(&Parcel::plain(scans, "with two in sync again"));
}

#[test]
fn only_a_new_producer_goes_on_once_every_replica_has_lost_its_page() {
    let (mut sim, scans, trucks) = with_archived_trucks(3);
    for node in [A, B, C] {
        delete_saved_state(&mut sim, scans, node, &[".state", ".twin"]);
    }

    let answer = final_answer(&mut sim, &trucks[0].sender.reborn().pack("in a new epoch"));
    assert_eq!(answer, Err(ErrorCode::ProducerFenced));
    let scan = sim.sender(scans).pack("from a new producer");
    sim.write(&scan);
    sim.run_until_settled();
}

#[test]
fn a_retry_from_long_before_the_last_five_batches_is_found_on_disk() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    let mut restarted = truck;
    let sent = ["first", "second"].map(|value| truck.pack(value));
    sent.iter().for_each(|scan| _ = sim.write(scan));
    write_history(&mut sim, &mut truck, 1100);
    sim.run_for(seconds(30));

    assert_eq!(sent.map(|scan| sim.write_at(A, &scan)), [Ok(0), Ok(1)]);
    assert_eq!(sim.write_at(A, &restarted.pack("other")), OUT_OF_ORDER);
    assert_eq!(sim.end_offset_at(A, scans), Ok(1102));
}

#[test]
fn a_client_that_reuses_the_sequence_of_a_stored_batch_is_refused_only_once() {
    let (mut sim, scans, mut truck) = three_replicas();
    let write = sim.connect_to(A);
    let in_doubt = { truck }.pack("in doubt").in_version(OLD);
    let refused = { truck }.pack("refused").in_version(OLD);
    let [second, third] = ["second", "third"].map(|value| truck.pack(value).in_version(OLD));
    sim.write(&in_doubt);

    assert_eq!([write(&mut sim, &refused), write(&mut sim, &refused)], [OUT_OF_ORDER; 2]);
    sim.checks.expect_out_of_turn(scans, second.stamp());
    assert_eq!([&second, &second, &third].map(|it| write(&mut sim, it)), [Ok(1), Ok(1), Ok(2)]);
    assert_eq!(sim.consume(scans), ["in doubt", "second", "third"]);
}

#[test]
fn on_a_new_connection_a_reused_sequence_is_believed_only_of_other_records() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&{ truck }.pack("in doubt").in_version(OLD));
    for time in [1, 2] {
        let repacked = { truck }.pack_dated("refused", time).in_version(OLD);
        assert_eq!(sim.write_at(A, &repacked), OUT_OF_ORDER);
    }
    let next = truck.pack("next").in_version(OLD);
    sim.checks.expect_out_of_turn(scans, next.stamp());
    assert_eq!(sim.write_at(A, &next), Ok(1));
}

#[test]
fn a_write_whose_search_of_the_log_outlasts_an_abort_opens_no_transaction() {
    let (mut sim, mut truck) = transactions::truck(Protocol::V1);
    truck.begin(&mut sim);
    truck.write(&mut sim, "in doubt").unwrap();
    // These push its header out of memory.
    (0..20).for_each(|it| _ = sim.write(&Parcel::plain(truck.scans, &format!("plain {it}"))));
    sim.run_for(seconds(5));
    let leader = sim.leader(truck.scans).unwrap();
    let (abandoned, disk) = (sim.open(leader), sim.disk_holding(truck.scans, leader));
    let mut reuse_the_sequence = |sim: &mut Sim, value| {
        truck.sequence = Sequence::ZERO;
        let request = truck.write_request(sim, value);
        sim.begin_on(&abandoned, &request, OLD)
    };
    let refused = reuse_the_sequence(&mut sim, "refused");
    assert_eq!(sim.receipt(&refused), OUT_OF_ORDER);

    let pace = std::mem::replace(&mut sim.drive(disk).pace, Pace::WorkQueueHung(WorkQueue::Reads));
    let late = reuse_the_sequence(&mut sim, "aborted");
    sim.run_for(millis(100));
    truck.end(&mut sim, Abort).unwrap();
    assert!(!late.is_answered());
    sim.drive(disk).pace = pace;
    _ = sim.receipt(&late);

    assert_eq!(truck.bounds(&mut sim), [22, 22], "a transaction was opened after its marker");
}

#[test]
fn failed_sends_that_arrive_late_do_not_move_the_sequence() {
    let (mut sim, _, truck) = three_replicas();
    let late = ["late", "later"].map(|value| { truck }.pack(value).in_version(OLD));
    let abandoned = sim.connect_to(A);
    abandoned(&mut sim, &Parcel::plain(late[0].partition, "opens the connection")).unwrap();
    sim.write(&{ truck }.pack("stored").in_version(OLD));

    assert_eq!(late.map(|it| abandoned(&mut sim, &it)), [OUT_OF_ORDER; 2]);
}

#[test]
fn a_client_that_skips_the_sequence_of_a_batch_that_was_too_large_goes_on() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B, C], &[("max.message.bytes", "1000")]);
    let mut truck = sim.sender(scans);
    for (offset, large) in [(0, "x"), (1, "y")] {
        let (large, small) = (truck.pack(&large.repeat(2000)), truck.pack(large));
        assert_eq!(sim.write_at(A, &large), Err(ErrorCode::MessageTooLarge));
        assert_eq!(sim.write_at(A, &small), Err(ErrorCode::NotLeaderOrFollower));
        sim.checks.expect_out_of_turn(scans, small.stamp());
        assert_eq!(sim.write_at(A, &small), Ok(offset));
    }
}

#[test]
fn a_client_that_skips_a_sequence_goes_on_at_the_next_leader_after_one_more_failure() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B, C], &[("max.message.bytes", "1000")]);
    let mut truck = sim.sender(scans);
    let large = truck.pack(&"x".repeat(2000)).in_version(OLD);
    let [failed, next] = ["failed", "next"].map(|value| truck.pack(value).in_version(OLD));
    assert_eq!(sim.write_at(A, &large), Err(ErrorCode::MessageTooLarge));
    sim.kill(A, Crash);
    sim.run_until_led_by_another_than(scans, A);
    sim.run_for(seconds(11));

    // A client that retries the first of these has not given it up, and the second must wait.
    let leader = sim.leader(scans).unwrap();
    for _ in 0..2 {
        assert_eq!(sim.write_at(leader, &failed), OUT_OF_ORDER);
        assert_eq!(sim.write_at(leader, &next), Err(ErrorCode::NotLeaderOrFollower));
    }
    sim.checks.expect_out_of_turn(scans, next.stamp());
    assert_eq!(sim.write_at(leader, &next), Ok(0));
}

// A known bug: journal/bugs/transactional-aiokafka-refused-after-change-of-leader.md
#[test]
#[should_panic(expected = "every transaction is refused")]
fn a_transactional_client_that_skips_a_sequence_goes_on_at_the_next_leader() {
    let (mut sim, mut truck) =
        transactions::truck_with(Protocol::V1, &[("max.message.bytes", "1000")]);
    let (id, epoch) = (truck.identity.id, truck.identity.epoch);
    let third = Stamp { id, epoch, sequence: Some(truck.sequence.plus(2)) };
    sim.checks.expect_out_of_turn(truck.scans, third);
    // As aiokafka does: it retries one batch, and keeps its epoch and its count through an abort.
    let mut transact = |sim: &mut Sim, value: &str| {
        truck.begin(sim);
        let (request, leader) = (truck.write_request(sim, value), sim.leader(truck.scans).unwrap());
        let mut attempts = (0..5).map(|_| {
            let pending = sim.begin(leader, &request, OLD);
            sim.receipt(&pending)
        });
        let answer = attempts.find(|it| !it.is_err_and(|code| code.is_retriable())).unwrap();
        truck.end(sim, if answer.is_ok() { Commit } else { Abort }).unwrap();
        sim.run_for(millis(100));
        (answer, truck.scans)
    };
    let (answer, scans) = transact(&mut sim, &"x".repeat(2000));
    assert_eq!(answer, Err(ErrorCode::MessageTooLarge));

    lead_elsewhere(&mut sim, scans, |sim| {
        sim.run_for(seconds(11));
        let goes_on = ["failed", "next", "last"].iter().any(|it| transact(sim, it).0.is_ok());
        assert!(goes_on, "every transaction is refused");
    });
}

#[test]
fn a_batch_in_flight_does_not_overtake_the_pieces_of_one_that_was_too_large() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B, C], &[("max.message.bytes", "1000")]);
    let mut truck = sim.sender(scans);
    let large = { truck }.pack(&"x".repeat(2000));
    let [piece, behind] = ["piece", "behind"].map(|value| truck.pack(value));

    for _ in 0..2 {
        assert_eq!(sim.write_at(A, &large), Err(ErrorCode::MessageTooLarge));
        assert_eq!(sim.write_at(A, &behind), Err(ErrorCode::NotLeaderOrFollower));
    }
    assert_eq!([piece, behind].map(|it| sim.write_at(A, &it)), [Ok(0), Ok(1)]);
}

#[test]
fn a_retry_gets_its_offset_although_the_topic_no_longer_takes_such_a_batch() {
    for (name, value) in [("max.message.bytes", "100"), ("cleanup.policy", "compact")] {
        let (mut sim, scans, mut truck) = three_replicas();
        let scan = truck.pack(&"x".repeat(200));
        sim.write(&scan);
        configure(&mut sim, A, scans, name, value);
        sim.run_for(seconds(1));

        assert_eq!(sim.write_at(A, &scan), Ok(0));
        assert!(sim.write_at(A, &truck.pack(&"y".repeat(200))).is_err_and(|it| !it.is_retriable()));
    }
}

#[test]
fn a_retry_is_told_the_append_time_of_its_original() {
    let mut sim = Sim::with(short_memory(3));
    let scans =
        sim.create_partition_with([A, B, C], &[("message.timestamp.type", "LogAppendTime")]);
    let mut truck = sim.sender(scans);
    let scan = truck.pack("scan");
    let append_time = |sim: &mut Sim| {
        let pending = sim.send(A, &scan);
        let response = sim.finish::<ProduceRequest>(&pending).unwrap();
        response.responses[0].partition_responses[0].log_append_time_ms
    };
    let original = append_time(&mut sim);
    assert!(original > 0);
    assert_eq!(append_time(&mut sim), original);

    write_history(&mut sim, &mut truck, 3);
    sim.run_for(seconds(30));
    assert_eq!(append_time(&mut sim), original);

    configure(&mut sim, A, scans, "message.timestamp.type", "CreateTime");
    assert_eq!(append_time(&mut sim), original);
}

#[test]
fn a_retry_is_told_no_append_time_if_its_original_got_none() {
    retry_once_the_topic_stamps(Setup::default());
}

#[test]
fn a_retry_is_told_no_append_time_although_its_original_has_left_memory() {
    retry_once_the_topic_stamps(short_memory(3));
}

fn retry_once_the_topic_stamps(setup: Setup) {
    let (mut sim, scans, mut truck) = three_replicas_in(setup);
    let scan = truck.pack("scan");
    sim.write(&scan);
    write_history(&mut sim, &mut truck, 3);
    configure(&mut sim, A, scans, "message.timestamp.type", "LogAppendTime");

    let pending = sim.send(A, &scan);
    let response = sim.finish::<ProduceRequest>(&pending).unwrap();
    let time = response.responses[0].partition_responses[0].log_append_time_ms;
    assert_eq!(time, -1, "its own time is called an append time");
}
