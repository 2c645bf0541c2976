//! Records go when they expire or are deleted: never sooner, and from every replica.

use hawser_model::Offset;
use hawser_model::metadata::DiskState;
use hawser_protocol::batch::Builder;
use hawser_protocol::peer::pull::{Feed, Step, Update};
use hawser_sim::clients::requests::delete_records;

use crate::stage::*;

fn take_all_room(sim: &mut Sim, partition: PartitionId) {
    for node in [A, B, C] {
        let disk = sim.disk_holding(partition, node);
        let files = sim.drive(disk).files.clone();
        files.set_capacity(Some(files.used_bytes()));
    }
}

/// A full disk makes room by sorting its journal. That room is taken too.
pub fn fill_every_disk(sim: &mut Sim, partition: PartitionId) {
    let all_are_full = |sim: &Sim| {
        let mut replicas = sim.partition(partition).replicas.iter();
        replicas.all(|replica| sim.cluster().disk_state(replica) == Some(DiskState::Full))
    };
    for _ in 0..10 {
        take_all_room(sim, partition);
        sim.run_for(seconds(2));
        if all_are_full(sim) {
            return;
        }
    }
    panic!("the disks keep finding room");
}

#[test]
fn a_replica_that_lacks_its_history_does_not_take_it_for_expired() {
    let mut sim = Sim::with(short_memory(4));
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "86400000")]);
    let batch = Builder::new().record(sim.true_wall_time(), None, Some(b"of today")).finish();
    sim.write(&Parcel::of(scans, batch));
    sim.run_for(seconds(1));

    let delay = sim.hold(is_backfill);
    reassign(&mut sim, scans, [D, B, C]);
    sim.run_for(seconds(1));
    sim.write(&Parcel::plain(scans, "two days late"));
    sim.run_for(seconds(3));
    sim.clear(delay);

    assert_eq!(sim.run_until_led_by_another_than(scans, A), D);
    assert_eq!(sim.consume(scans), ["of today", "two days late"]);
    sim.audit();
}

/// A parcel's record is two days old, so under this setting it has ten seconds to live.
const NEARLY_EXPIRED: (&str, &str) = ("retention.ms", "172810000");

#[test]
fn a_replica_that_has_not_heard_of_a_longer_retention_deletes_nothing_by_the_old_one() {
    let changes = [("retention.ms", "-1"), ("cleanup.policy", "compact")];
    for ((name, value), stale) in changes.into_iter().flat_map(|it| [(it, A), (it, C)]) {
        let mut sim = Sim::with_brokers(3);
        let settings = [NEARLY_EXPIRED, ("cleanup.policy", "compact,delete")];
        let scans = sim.create_partition_with([A, B, C], &settings);
        let parcel = sim.sender(scans).pack_keyed("key", Some("kept"));
        sim.write(&parcel);

        // The leader, or a follower that is short of space.
        cut_off(&mut sim, stale);
        let bay = sim.disk_holding(scans, stale);
        let files = sim.drive(bay).files.clone();
        files.set_capacity((stale == C).then(|| files.used_bytes()));
        configure(&mut sim, B, scans, name, value);
        sim.run_for(seconds(15));
        files.set_capacity(None);
        sim.run_for(seconds(1));
        sim.clear_all();
        sim.run_until_settled();

        assert_eq!(sim.consume(scans), ["kept"], "{name} changed while {stale} was away");
        sim.audit();
    }
}

#[test]
fn what_a_follower_once_took_for_expired_is_not_deleted_when_it_comes_to_lead() {
    const TEN_DAYS_MILLIS: i64 = 10 * 24 * 3_600_000;
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A, B, C]);
    sim.write(&Parcel::plain(scans, "kept"));
    sim.skew_clock(B, TEN_DAYS_MILLIS);
    sim.run_for(seconds(3));
    sim.skew_clock(B, 0);
    sim.run_for(seconds(3));

    reassign(&mut sim, scans, [B, A, C]);
    lead_again(&mut sim, scans, B);
    sim.run_for(seconds(3));

    assert_eq!(sim.consume(scans), ["kept"]);
    sim.audit();
}

#[test]
fn an_earliest_offset_that_no_disk_has_recorded_survives_a_crash_of_every_node() {
    let (mut sim, scans, mut truck) = three_replicas();
    write_history(&mut sim, &mut truck, 10);
    sim.run_for(seconds(2));
    sim.begin(A, &delete_records(&sim.target(scans), Offset::new(5)), 2);
    sim.run_until(|sim| sim.partition(scans).start.offset == Offset::new(5));
    for node in [A, B, C] {
        let disk = sim.disk_holding(scans, node);
        sim.drive(disk).pace = Pace::Hung;
    }
    sim.run_for(millis(100));
    assert_eq!(sim.start_offset(scans), 5);

    sim.kill(A, Blackout);
    for node in [A, B, C] {
        let disk = sim.disk_holding(scans, node);
        sim.drive(disk).pace = Pace::Normal;
    }
    start_all(&mut sim);

    assert_eq!(sim.start_offset(scans), 5);
    sim.audit();
}

fn tells_the_log_start(packet: &Packet) -> bool {
    let Some(Message::Feed(Feed::Items { items, .. })) = &packet.message else { return false };
    items.iter().any(|item| matches!(item.step, Step::Append { .. }))
}

/// The simulator found this as seed 70107385.
#[test]
fn a_replica_that_joins_while_another_is_stopped_does_not_bring_deleted_records_back() {
    let (mut sim, scans, mut truck) = three_replicas();
    write_history(&mut sim, &mut truck, 10);
    sim.run_for(seconds(2));
    lose_follower(&mut sim, scans, C);
    let request = delete_records(&sim.target(scans), Offset::new(5)).with_timeout_ms(10_000);
    sim.request(A, &request, 2).unwrap();
    assert_eq!(sim.start_offset(scans), 5);

    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));
    sim.hold(tells_the_log_start);
    sim.start(C);
    sim.run_until(|sim| sim.state(scans, C) == Some(InSync));
    sim.kill(A, Crash);

    assert_eq!(sim.run_until_led_by_another_than(scans, A), C);
    assert_eq!(sim.start_offset(scans), 5);
}

/// The simulator found this as seed 10000102.
#[test]
fn a_former_leader_tells_no_log_start_that_its_successor_has_yet_to_learn() {
    let (mut sim, scans, mut truck) = three_replicas();
    write_history(&mut sim, &mut truck, 10);
    let unheard = sim.lose(|packet| packet.to == A && is_pull(packet));
    let last_write = sim.send(A, &truck.pack("committed by the next leader"));
    sim.run_until(|sim| [B, C].into_iter().all(|node| sim.on_disk(scans, node) == 11));
    sim.pause(A);
    let successor = sim.run_until_led_by_another_than(scans, A);
    sim.run_until(|sim| sim.state(scans, A) == Some(Behind));
    sim.run_for(millis(100));

    // The controller commits the new start, and every broker but the leader hears of it.
    sim.begin(successor, &delete_records(&sim.target(scans), Offset::new(5)), 2);
    sim.run_until(|sim| sim.cluster().intents().starts_of(scans).count() == 1);
    sim.run_for(millis(10));
    sim.hold(move |it| it.to == successor && matches!(it.message, Some(Message::ToBroker(_))));
    sim.run_until(|sim| sim.partition(scans).start.offset == Offset::new(5));
    sim.clear(unheard);
    sim.resume(A);

    assert_eq!(sim.receipt(&last_write), Ok(10));
    // The checks fail this if the acknowledgement has named a later start.
    assert_eq!(sim.start_offset(scans), 0);
}

fn reports_completion(packet: &Packet) -> bool {
    let Some(Message::Pull(pull)) = &packet.message else { return false };
    let mut updates = pull.updates.iter();
    updates.any(|(_, it)| matches!(it, Update::Progress(it) if it.adopted && it.complete))
}

#[test]
fn a_move_does_not_bring_back_records_that_a_client_was_told_are_gone() {
    let mut sim = Sim::with_brokers(2);
    let scans = sim.create_partition([A]);
    let mut truck = sim.sender(scans);
    write_history(&mut sim, &mut truck, 10);

    // B has every record, but its word of that is late. It never hears that five were deleted.
    let delay = sim.hold(|packet| packet.from == B && reports_completion(packet));
    reassign(&mut sim, scans, [B]);
    sim.run_until(|sim| !sim.held(delay).is_empty());
    let unheard = sim.lose(is_feed);
    let request = delete_records(&sim.target(scans), Offset::new(5)).with_timeout_ms(10_000);
    sim.request(A, &request, 2).unwrap();
    assert_eq!(sim.start_offset(scans), 5);
    sim.clear(delay);
    sim.run_for(seconds(1));
    sim.clear(unheard);

    assert_eq!(sim.run_until_led_by_another_than(scans, A), B);
    assert_eq!(sim.start_offset(scans), 5);
    sim.audit();
}

#[test]
fn deleting_records_frees_the_full_disks_of_followers_too() {
    let (mut sim, scans, mut truck) = three_replicas();
    write_history(&mut sim, &mut truck, 300);
    sim.run_for(seconds(5));
    fill_every_disk(&mut sim, scans);
    let scan = truck.pack("needs room");
    assert!(sim.write_at(A, &scan).is_err());

    let request = delete_records(&sim.target(scans), Offset::new(290)).with_timeout_ms(10_000);
    let response = sim.request(sim.leader(scans).unwrap(), &request, 2).unwrap();

    let result = &response.topics[0].partitions[0];
    assert_eq!((result.error_code, result.low_watermark), (0, 290));
    assert_eq!(sim.write(&scan), 300);
    sim.audit();
}

#[test]
fn a_leader_that_cannot_learn_its_high_watermark_still_deletes_records_to_make_room() {
    let (mut sim, scans, mut truck) = three_replicas();
    write_history(&mut sim, &mut truck, 300);
    sim.run_for(seconds(5));
    let scan = truck.pack("stranded");
    strand(&mut sim, A, &scan);
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_for(seconds(10));
    fill_every_disk(&mut sim, scans);
    assert_eq!(sim.end_offset_at(A, scans), Err(ErrorCode::OffsetNotAvailable));

    let request = delete_records(&sim.target(scans), Offset::new(301));
    sim.request(A, &request, 2).unwrap();
    sim.clear_all();

    assert_eq!(sim.write(&scan), 300);
    sim.audit();
}

#[test]
fn a_new_leader_learns_its_high_watermark_though_every_disk_is_full() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut history = write_history(&mut sim, &mut truck, 10);
    history.push("stranded".into());
    strand(&mut sim, A, &truck.pack("stranded"));
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_for(seconds(10));
    fill_every_disk(&mut sim, scans);
    sim.clear_all();

    assert_eq!(sim.consume(scans), history);
}

#[test]
fn what_was_acknowledged_can_be_read_after_a_power_cut_on_full_disks() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut history = write_history(&mut sim, &mut truck, 10);
    sim.run_for(seconds(5));
    history.push("the last".into());
    sim.write(&truck.pack("the last"));
    sim.kill(A, Blackout);
    take_all_room(&mut sim, scans);
    start_all(&mut sim);

    assert_eq!(sim.consume(scans), history);
}

#[test]
fn a_power_cut_while_jammed_disks_are_making_room_needs_no_operator() {
    for moment in (0..2000).step_by(200).map(millis) {
        let (mut sim, scans, mut truck) = three_replicas();
        let history = write_history(&mut sim, &mut truck, 300);
        sim.run_for(seconds(5));

        // These writes use up the journals, so the deletion cannot be noted there.
        take_all_room(&mut sim, scans);
        for number in 0..300 {
            sim.send(A, &Parcel::plain(scans, &format!("{number:x<1500}")));
        }
        sim.run_for(seconds(3));
        let request = delete_records(&sim.target(scans), Offset::new(290));
        sim.begin(sim.leader(scans).unwrap(), &request, 2);
        sim.run_for(moment);

        sim.kill(A, Blackout);
        start_all(&mut sim);

        // With the journals used up, no end offset can be known. What was committed can be read.
        sim.run_for(seconds(5));
        let leader = sim.leader(scans).expect("no replica may lead");
        assert!(!sim.fetch_at(leader, scans, 299).unwrap().is_empty());

        for node in [A, B, C] {
            let disk = sim.disk_holding(scans, node);
            sim.drive(disk).files.set_capacity(None);
        }
        let found = sim.consume(scans);
        assert!(history[290..].iter().all(|value| found.contains(value)));
        sim.audit();
    }
}

/// Only the third replica runs, and it lacks the last record. Returns the offset of that.
fn offline_with_a_replica_that_is_behind(retention_ms: &str) -> (Sim, PartitionId, u64) {
    // No start advances unless half of the brokers run.
    let mut sim = Sim::with_brokers(5);
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", retention_ms)]);
    let mut truck = sim.sender(scans);
    write_history(&mut sim, &mut truck, 30);
    sim.run_for(seconds(3));
    lose_follower(&mut sim, scans, C);
    let last = sim.write(&truck.pack("too new for the third replica"));
    sim.kill(A, Crash);
    sim.kill(B, Crash);
    sim.start(C);
    (sim, scans, last)
}

#[test]
fn a_full_disk_is_freed_of_expired_records_although_their_partition_is_offline() {
    for (retention_ms, is_full, is_freed) in
        [("20000", true, true), ("20000", false, false), ("600000", true, false)]
    {
        let (mut sim, scans, last) = offline_with_a_replica_that_is_behind(retention_ms);
        let disk = sim.disk_holding(scans, C);
        let files = sim.drive(disk).files.clone();
        files.set_capacity(is_full.then_some(0));

        sim.run_for(seconds(60));

        assert_eq!(sim.leader(scans), None);
        let start = sim.partition(scans).start.offset.get();
        assert_eq!(start > 0, is_freed, "the log starts at {start}");
        assert!(start <= last);
        files.set_capacity(None);
        start_all(&mut sim);
        sim.run_for(seconds(10));
        sim.write(&Parcel::plain(scans, "after the outage"));
        sim.audit();
    }
}
