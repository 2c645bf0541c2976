//! A consumer that is below the high watermark always gets further.

use std::cell::Cell;
use std::rc::Rc;

use hawser_model::Offset;
use hawser_protocol::batch::Outcome::Abort;
use hawser_protocol::kafka::messages::FetchRequest;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::{self, LIBRDKAFKA, NO_EPOCH, Want};
use hawser_sim::dice::Dice;

use crate::compaction::EAGER;
use crate::stage::*;
use crate::transactions::{Truck, truck_with};

fn from(offset: u64, max_bytes: i32) -> Want {
    Want { offset: Offset::new(offset), leader_epoch: NO_EPOCH, max_bytes }
}

/// One key, written so often that compaction leaves a long run of offsets with no record.
fn with_an_emptied_start() -> (Sim, PartitionId) {
    let mut sim = Sim::with(short_memory(4));
    let settings = [EAGER[0], EAGER[1], EAGER[2], ("segment.bytes", "1")];
    let places = sim.create_partition_with([A, B, C], &settings);
    let mut truck = sim.sender(places);
    for place in 0..1000 {
        sim.write(&truck.pack_keyed("truck-7", Some(&place.to_string())));
    }
    sim.run_for(seconds(5));
    (sim, places)
}

#[test]
fn a_fetch_in_a_long_run_of_removed_offsets_moves_the_consumer_on() {
    let (mut sim, places) = with_an_emptied_start();
    configure(&mut sim, A, places, "cleanup.policy", "delete");
    reassign(&mut sim, places, [D, B, C]);
    assert_eq!(sim.run_until_led_by_another_than(places, A), D);
    sim.run_for(seconds(1));

    let mut position = 0;
    while position < 1000 {
        let batches = sim.fetch_at(D, places, position).unwrap();
        position = batches.last().expect("an answer with no batch").header.end().get();
    }
    assert_eq!(sim.consume(places), ["999"]);
}

#[test]
fn a_fetch_in_a_long_run_of_removed_offsets_is_answered_with_the_next_record() {
    let (mut sim, places) = with_an_emptied_start();
    configure(&mut sim, A, places, "cleanup.policy", "delete");
    reassign(&mut sim, places, [D, B, C]);
    assert_eq!(sim.run_until_led_by_another_than(places, A), D);
    sim.run_for(seconds(1));

    let batches = sim.fetch_at(D, places, 0).unwrap();
    assert_eq!(Vec::from_iter(batches.iter().map(|it| it.header.base.get())), [999]);
}

#[test]
fn a_long_run_of_removed_offsets_is_not_backfilled_one_offset_at_a_time() {
    let (mut sim, places) = with_an_emptied_start();
    let messages = Rc::new(Cell::new(0));
    let counted = Rc::clone(&messages);
    sim.lose(move |packet| {
        counted.update(|it| it + usize::from(packet.from == D && is_backfill(packet)));
        false
    });

    reassign(&mut sim, places, [D, B, C]);
    sim.run_until_led_by_another_than(places, A);
    assert!(messages.get() < 200, "{} requests for 1,000 offsets", messages.get());
}

#[test]
fn a_batch_over_the_partitions_limit_is_delivered_although_its_neighbours_are_busy() {
    let mut sim = Sim::with(Setup::default());
    let partitions = [(); 3].map(|()| sim.create_partition([A, B, C]));
    for (id, bytes) in partitions.into_iter().zip([10, 2000, 20]) {
        sim.write(&Parcel::plain(id, &"x".repeat(bytes)));
    }
    // The consumer never moves on, so the small partitions have a batch for every answer.
    let targets = partitions.map(|id| sim.target(id));
    let wants = Vec::from_iter(targets.iter().map(|target| (target, from(0, 1000))));
    let consumer = sim.connection_to(A);
    let full = requests::fetch(&wants, millis(100)).with_session_epoch(0);
    let session = consumer(&mut sim, &full).session_id;

    let is_delivered = (1..=3).any(|epoch| {
        let next = FetchRequest::default().with_session_id(session).with_session_epoch(epoch);
        let topics = consumer(&mut sim, &next).responses;
        let mut records = topics.iter().flat_map(|it| &it.partitions[0].records);
        records.any(|bytes| bytes.len() > 2000)
    });
    assert!(is_delivered);
}

#[test]
fn a_fetch_of_no_partitions_is_answered_at_once() {
    let mut sim = Sim::with(short_memory(3));
    sim.create_partition_with([A, B, C], &[]);
    let began = sim.now();
    sim.request(A, &requests::fetch(&[], seconds(5)), 16).unwrap();
    assert!(sim.now() - began < seconds(1));
}

#[test]
fn a_fetch_without_a_session_is_answered_alike_whatever_its_connection_asked_before() {
    for seed in 0..4 {
        let (mut sim, mut dice) = (Sim::with(Setup::default()), Dice::new(seed));
        let (ids, mut ends) = ([(); 6].map(|()| sim.create_partition([A, B, C])), [0; 6]);
        let (regular, mut order) = (sim.connection_to(A), Vec::from_iter(0..6));
        for turn in 0..120 {
            let one = dice.number(0..=5);
            match dice.number(0..=19) {
                0..6 => ends[one] = sim.write(&Parcel::plain(ids[one], &turn.to_string())) + 1,
                6 => {
                    reassign(&mut sim, ids[one], dice.one_of([[B, C, A], [A, B, C]]));
                    sim.run_for(seconds(1));
                }
                7 => order = Vec::from_iter((0..dice.number(0..=9)).map(|_| dice.number(0..=5))),
                8 => order = dice.shuffled(0..6),
                9 => configure(&mut sim, A, ids[one], "retention.ms", "86400000"),
                _ if order.is_empty() => {}
                _ => order.rotate_left(1),
            }
            sim.run_for(millis(200));
            let targets = ids.map(|id| sim.target(id));
            let wants = Vec::from_iter(order.iter().map(|&it| {
                let offset =
                    ends[it].saturating_add_signed(dice.one_of([0, 0, 0, 0, 0, -1, -2, 1]));
                let leader_epoch = if dice.chance(0.03) { 99 } else { NO_EPOCH };
                (&targets[it], Want { leader_epoch, ..from(offset, 1000) })
            }));
            let fetch = requests::fetch(&wants, millis(dice.one_of([0, 20])));
            let fetch = fetch.with_max_bytes(dice.one_of([1, 1 << 20]));

            // A leader may change at any time.
            let before = sim.request(A, &fetch, 16).unwrap();
            let answer = regular(&mut sim, &fetch);
            if answer != before {
                assert_eq!(answer, sim.request(A, &fetch, 16).unwrap());
            }
        }
    }
}

/// On two disks of [`A`], with a batch of this size each, which has left the memory.
fn many_partitions_on_disk(batch_bytes: usize) -> (Sim, FetchRequest) {
    let mut sim = Sim::with(short_memory(3));
    let partitions = [(); 40].map(|()| sim.create_partition([A, B, C]));
    for (number, &id) in partitions.iter().enumerate() {
        sim.write(&Parcel::plain(id, &format!("{number:.<batch_bytes$}")));
    }
    sim.run_for(seconds(2));
    let targets = partitions.map(|id| sim.target(id));
    let wants = Vec::from_iter(targets.iter().map(|target| (target, from(0, 1 << 20))));
    (sim, requests::fetch(&wants, millis(100)))
}

#[test]
fn one_fetch_serves_all_the_partitions_on_disk_that_fit_and_no_more() {
    let (mut sim, fetch) = many_partitions_on_disk(900);
    let mut served = |max_bytes| {
        let topics =
            sim.request(A, &fetch.clone().with_max_bytes(max_bytes), 16).unwrap().responses;
        let records = topics.iter().flat_map(|it| &it.partitions[0].records);
        records.filter(|bytes| !bytes.is_empty()).count()
    };

    assert_eq!([50 << 20, 5000, 1].map(&mut served), [40, 5, 1]);
    assert!(sim.coverage().times("disk: history read") >= 46);
}

/// The broker to which [`A`] sends a consumer in [`B`]'s rack, if any.
fn redirection(sim: &mut Sim, scans: PartitionId) -> Option<i32> {
    let fetch = requests::fetch(&[(&sim.target(scans), from(0, 1000))], millis(100));
    let answer = sim.request(A, &fetch.with_rack_id("rack-2".into()), 16).unwrap();
    Some(answer.responses[0].partitions[0].preferred_read_replica.0).filter(|&id| id >= 0)
}

fn in_three_racks() -> (Sim, PartitionId) {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { racks: 3, ..Setup::default() });
    sim.write(&truck.pack("parcel"));
    assert_eq!(redirection(&mut sim, scans), Some(2));
    (sim, scans)
}

#[test]
fn without_controllers_the_leader_itself_serves_a_consumer_from_another_rack() {
    let (mut sim, scans) = in_three_racks();
    Setup::default().controllers().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(5));

    assert_eq!(redirection(&mut sim, scans), None);
}

#[test]
fn kafkajs_reads_from_the_leader_whatever_its_rack() {
    let (mut sim, scans) = in_three_racks();
    let fetch = requests::fetch(&[(&sim.target(scans), from(0, 1000))], millis(100));
    let fetch = fetch.with_rack_id("rack-2".into());
    let connections = [sim.open(A), sim.open_as(A, LIBRDKAFKA), sim.open_with_id(A, "aiokafka", 0)];

    let [kafkajs, others @ ..] = connections.map(|it| {
        sim.request_on(&it, &fetch, 11).unwrap().responses.remove(0).partitions.remove(0)
    });

    assert_eq!(*kafkajs.preferred_read_replica, -1);
    assert!(kafkajs.records.is_some_and(|bytes| !bytes.is_empty()));
    assert_eq!(others.map(|it| *it.preferred_read_replica), [2, 2]);
}

#[test]
fn an_in_sync_follower_serves_a_consumer_without_a_rack_from_version_11_on() {
    let (mut sim, scans) = in_three_racks();
    sim.run_for(seconds(1));
    let fetch = requests::fetch(&[(&sim.target(scans), from(0, 1000))], millis(100));
    let ask = |sim: &mut Sim, version| {
        sim.request(B, &fetch, version).unwrap().responses.remove(0).partitions.remove(0)
    };
    let refusal = ErrorCode::NotLeaderOrFollower.code();

    assert!(ask(&mut sim, 11).records.is_some_and(|bytes| !bytes.is_empty()));
    assert_eq!(ask(&mut sim, 10).error_code, refusal);
    cut_off(&mut sim, B);
    sim.run_for(seconds(3));
    assert_eq!(ask(&mut sim, 11).error_code, refusal);
}

#[test]
fn a_consumer_is_not_sent_to_a_follower_that_does_not_follow() {
    let (mut sim, scans) = in_three_racks();
    sim.kill(A, Crash);
    sim.run_until_led_by_another_than(scans, A);
    sim.start(A);
    sim.lose(|packet| (packet.from, packet.to) == (B, A) && is_pull(packet));
    lead_again(&mut sim, scans, A);
    sim.run_until(|sim| sim.is_ready(A));
    sim.run_for(millis(200));

    assert_eq!(sim.state(scans, B), Some(InSync));
    assert_eq!(redirection(&mut sim, scans), None);
}

#[test]
fn no_aborted_transaction_is_listed_at_a_batch_that_compaction_has_emptied() {
    let (mut sim, mut truck) =
        truck_with(Protocol::V2, &[EAGER[0], EAGER[2], ("segment.ms", "3000")]);
    let mut van = Truck::new(&mut sim, "van", Protocol::V2, truck.scans);
    truck.write(&mut sim, "emptied").unwrap();
    sim.run_for(seconds(4));
    van.write(&mut sim, "kept").unwrap();
    [&mut truck, &mut van].into_iter().for_each(|it| it.end(&mut sim, Abort).unwrap());
    sim.run_for(seconds(2));
    assert_eq!(sim.consume(truck.scans)[0], "kept");

    let request = requests::fetch(&[(&sim.target(truck.scans), from(0, 1 << 20))], millis(100));
    let response =
        sim.request(sim.leader(truck.scans).unwrap(), &request.with_isolation_level(1), 11);
    let aborted = response.unwrap().responses.remove(0).partitions.remove(0).aborted_transactions;
    assert_eq!(Vec::from_iter(aborted.unwrap().iter().map(|it| it.first_offset)), [1, 2]);
}

#[test]
fn a_follower_keeps_committed_batches_in_memory_only_once_a_consumer_reads_from_it() {
    let (mut sim, scans, mut truck) = three_replicas();
    let disk_reads = [0, 1].map(|offset| {
        sim.write(&truck.pack("parcel"));
        sim.run_for(seconds(1));
        let before = sim.coverage().times("disk: history read");
        assert_eq!(sim.fetch_at(B, scans, offset).unwrap().len(), 1);
        sim.coverage().times("disk: history read") - before
    });

    assert_eq!(disk_reads, [1, 0]);
}
