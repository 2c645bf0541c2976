//! Reads and searches cover both tiers.

use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::batch::{Batch, Builder};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::{NO_EPOCH, Want};

use super::*;
use crate::last_replica::read_committed;
use crate::transactions::{Truck, truck_in};

/// Every answer that a client can get about the log. The checks see to the records' contents.
fn answers(sim: &mut Sim, id: PartitionId, end: u64) -> Vec<String> {
    let mut all =
        Vec::from_iter((-3..105).map(|it| format!("{it} {:?}", list_offset(sim, id, it))));
    all.extend((0..6).map(|it| format!("epoch {it} {:?}", end_of_epoch(sim, id, it))));
    for offset in 0..end + 2 {
        let batches = sim.fetch_at(sim.leader(id).unwrap(), id, offset);
        all.push(format!("{offset} {:?}", batches.map(|it| it.first().map(|it| it.header))));
    }
    all
}

#[test]
fn every_answer_is_that_of_an_untiered_twin() {
    let mut sim = Sim::with(with_store(short_memory(2)));
    let twins = [&TIERED[..], &[]].map(|settings| sim.create_partition_with([A, B], settings));
    let compare = |sim: &mut Sim, end| {
        let [tiered, plain] = twins.map(|id| answers(sim, id, end));
        tiered.iter().zip(&plain).for_each(|(tiered, plain)| assert_eq!(tiered, plain));
    };
    let mut end = 0;
    for epoch in 0..4 {
        // The last records stay on the disks.
        afflict(&mut sim, Mishap::Refused, move |node, it| epoch == 3 && is_put(node, it));
        for _ in 0..8 {
            let times = [(); 3].map(|()| hawser_model::Timestamp::new(sim.dice.number(0..=100)));
            [end, _] = twins.map(|id| {
                let value = format!("{id} {end:.<200}");
                let add = |batch: Builder, time| batch.record(time, None, Some(value.as_bytes()));
                sim.write(&Parcel::of(id, times.into_iter().fold(Builder::new(), add).finish())) + 3
            });
        }
        compare(&mut sim, end);
        offload(&mut sim, twins[0], end.min(72));
        fail_over(&mut sim, twins[0]);
        compare(&mut sim, end);
    }
    sim.object_store.set_down(false);
    for start in [1, 24, 38, 80, end] {
        twins.iter().for_each(|&id| delete_before(&mut sim, id, start));
        sim.run_for(seconds(10));
        compare(&mut sim, end);
    }
    assert!(sim.checks.coverage.times("tier: searched by epoch") > 0);
    sim.audit();
}

#[test]
fn the_special_timestamps_say_where_each_tier_begins_and_ends() {
    let (mut sim, scans, mut truck) = tiered(&[]);
    let plain = sim.create_partition([A, B, C]);
    let marks = |sim: &mut Sim, id| {
        let all = [-2, EARLIEST_LOCAL, LATEST_UPLOADED, EARLIEST_PENDING_UPLOAD, -1];
        all.map(|what| list_offset(sim, id, what).unwrap()[0])
    };
    assert_eq!(marks(&mut sim, plain), [0, 0, -1, -1, 0]);
    assert_eq!(marks(&mut sim, scans), [0, 0, -1, 0, 0]);
    write_history(&mut sim, &mut truck, 10);
    offload(&mut sim, scans, 10);
    configure(&mut sim, A, scans, "local.retention.ms", "-2");
    write_history(&mut sim, &mut truck, 5);
    sim.run_until(|sim| uploaded_end(sim, scans) == 15);

    sim.object_store.set_down(true);
    write_history(&mut sim, &mut truck, 2);
    assert_eq!(marks(&mut sim, scans), [0, 10, 14, 15, 17]);
}

#[test]
fn transactions_that_span_objects_and_tiers_show_only_what_was_committed() {
    let setup = with_store(crate::groups::setup());
    let (mut sim, first) = truck_in(setup, Protocol::V2, &TIERED);
    let scans = first.scans;
    let mut trucks = [Truck::new(&mut sim, "second", Protocol::V2, scans), first];
    let (mut committed, mut open) = (Vec::new(), [Vec::new(), Vec::new()]);
    for round in 0..14 {
        afflict(&mut sim, Mishap::Refused, move |node, it| round > 10 && is_put(node, it));
        for (truck, open) in trucks.iter_mut().zip(&mut open).filter(|_| round < 13) {
            open.extend((0..2).map(|_| truck.write(&mut sim, &"x".repeat(300)).unwrap()));
        }
        let outcome = if round % 3 == 0 { Commit } else { Abort };
        trucks[round % 2].end(&mut sim, outcome).unwrap();
        committed.extend(open[round % 2].drain(..).filter(|_| outcome == Commit));
        sim.run_for(seconds(1));
    }
    committed.sort();
    let end = trucks[0].bounds(&mut sim)[1] as u64;

    for tiers_meet_at in [uploaded_end(&sim, scans), end] {
        assert!(tiers_meet_at > 30);
        offload(&mut sim, scans, tiers_meet_at);
        for max_bytes in [1, 2000, 1 << 20] {
            assert_eq!(Vec::from_iter(read_committed(&mut sim, &trucks[0], max_bytes)), committed);
        }
        sim.object_store.set_down(false);
    }
}

#[test]
fn a_store_that_is_down_or_wrong_costs_a_reader_only_time() {
    for mishap in [Mishap::Refused, Mishap::Mangled] {
        let (mut sim, scans, mut truck) = tiered(&[]);
        let written = write_history(&mut sim, &mut truck, 20);
        offload(&mut sim, scans, 20);

        afflict(&mut sim, mishap, |_, _| true);
        let began = sim.now();
        assert_eq!(sim.fetch_at(A, scans, 0), Ok(Vec::new()));
        assert!(sim.now() - began >= millis(400), "a consumer would spin");
        assert_eq!(list_offset(&mut sim, scans, 0), Err(ErrorCode::OffsetNotAvailable));
        assert_eq!(sim.start_offset(scans), 0);

        sim.object_store.set_down(false);
        assert_eq!(sim.consume(scans), written);
    }
}

fn fetch_all(sim: &mut Sim, ids: &[PartitionId], max_bytes: i32) -> Vec<usize> {
    let want = || Want { offset: Offset::ZERO, leader_epoch: NO_EPOCH, max_bytes: 800 };
    let targets = Vec::from_iter(ids.iter().map(|&id| sim.target(id)));
    let request =
        requests::fetch(&Vec::from_iter(targets.iter().map(|it| (it, want()))), millis(100));
    let topics = sim.request(A, &request.with_max_bytes(max_bytes), 16).unwrap().responses;
    let records = topics.into_iter().flat_map(|it| it.partitions).map(|it| it.records.unwrap());
    records.map(|it| Batch::parse_all(it).unwrap().len()).collect()
}

#[test]
fn a_slow_store_serves_every_partition_within_the_limits_and_holds_up_nothing_else() {
    let (mut sim, scans, _) = tiered(&[]);
    let [second, plain] = [&TIERED[..], &[]].map(|it| sim.create_partition_with([A, B, C], it));
    let all = [scans, second, plain];
    for id in all {
        let mut truck = sim.sender(id);
        write_history(&mut sim, &mut truck, 20);
    }
    [scans, second].into_iter().for_each(|id| offload(&mut sim, id, 20));
    afflict(&mut sim, Mishap::Slow(seconds(3)), |_, _| true);

    let began = sim.now();
    assert_eq!(fetch_all(&mut sim, &all, 1 << 20), [0, 0, 2]);
    sim.write(&Parcel::plain(scans, "live"));
    assert!(sim.now() - began < millis(700));
    assert_eq!(fetch_all(&mut sim, &all, 1200), [0, 0, 2], "waiting reads use up no limit");

    assert_eq!(sim.consume(scans).len(), 21);
    assert_eq!(fetch_all(&mut sim, &all, 1 << 20), [2, 2, 2]);
    assert_eq!(fetch_all(&mut sim, &all, 1200), [2, 1, 0]);
    assert_eq!(fetch_all(&mut sim, &all, 1), [1, 0, 0]);
}

#[test]
fn a_move_copies_only_what_is_not_uploaded_and_its_new_leader_knows_an_old_retry() {
    let (mut sim, scans, mut truck) = tiered(&[("local.retention.ms", "-2")]);
    let old = truck.pack("old");
    sim.write(&old);
    write_history(&mut sim, &mut truck, 60);
    sim.run_until(|sim| uploaded_end(sim, scans) == 61);
    sim.object_store.set_down(true);
    write_history(&mut sim, &mut truck, 4);

    let history = sim.hold(|packet| {
        matches!(&packet.message, Some(Message::RangeRequest(it)) if it.range.start.get() < 61)
    });
    reassign(&mut sim, scans, [D, B, C]);
    assert_eq!(sim.run_until_led_by_another_than(scans, A), D);
    assert!(sim.held(history).is_empty());

    assert_eq!(sim.write_at(D, &old), Err(ErrorCode::RequestTimedOut));
    sim.object_store.set_down(false);
    assert_eq!(sim.write(&old), 0);
    assert_eq!(sim.consume(scans).len(), 65);
    sim.audit();
}
