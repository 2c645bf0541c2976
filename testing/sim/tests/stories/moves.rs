//! Moves end, whatever dies on the way, and cost neither records nor in-sync replicas.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_protocol::peer::admin::{Place, Request};
use hawser_protocol::peer::pull::{Feed, Step};
use hawser_sim::LongMove;
use hawser_sim::clients::TopicPlan;
use hawser_storage::WorkQueue;

use crate::retention::fill_every_disk;
use crate::stage::*;

/// A partition on [`A`], [`B`] and [`C`] with a history to move, and [`D`] standing by.
fn ready_to_move() -> (Sim, PartitionId, Sender, Vec<String>) {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    let history = write_history(&mut sim, &mut truck, 30);
    sim.run_for(seconds(1));
    (sim, scans, truck, history)
}

#[test]
fn a_stuck_backfill_delays_neither_writes_nor_a_returning_follower() {
    let (mut sim, scans, mut truck, _) = ready_to_move();
    sim.hold(|packet| [packet.from, packet.to].contains(&D) && is_backfill(packet));
    reassign(&mut sim, scans, [A, B, D]);
    lose_follower(&mut sim, scans, B);
    assert_eq!(sim.write_at(A, &truck.pack("meanwhile")), Ok(30));

    sim.start(B);
    sim.run_until(|sim| sim.state(scans, B) == Some(InSync));
    assert_eq!(sim.state(scans, D), Some(Behind));
}

#[test]
fn a_move_ends_although_writes_outrun_its_backfill() {
    let (mut sim, scans, mut truck, _) = ready_to_move();
    reassign(&mut sim, scans, [A, B, D]);

    // In each round the backfill gains at most one chunk of 1000 bytes, and the log 3000.
    for _ in 0..100 {
        let throttle = sim.hold(is_backfill);
        for _ in 0..10 {
            sim.write(&truck.pack(&"x".repeat(300)));
        }
        if sim.partition(scans).moving.is_none() {
            return assert_eq!(brokers_of(&sim, scans), [A, B, D]);
        }
        sim.clear(throttle);
    }
    panic!("the move is chasing the log");
}

#[test]
fn an_old_replica_stays_until_every_new_one_is_in_sync() {
    let (mut sim, scans, ..) = ready_to_move();
    lose_follower(&mut sim, scans, B);
    reassign(&mut sim, scans, [A, B, D]);
    sim.run_for(seconds(30));
    assert_eq!(sim.state(scans, C), Some(InSync));

    sim.start(B);
    sim.audit();
    assert_eq!(brokers_of(&sim, scans), [A, B, D]);
}

#[test]
fn cancelling_keeps_a_new_replica_for_as_long_as_it_is_needed() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(5));
    write_history(&mut sim, &mut truck, 30);
    sim.hold(|packet| packet.to == E && is_backfill(packet));
    reassign(&mut sim, scans, [A, D, E]);
    sim.run_until(|sim| sim.state(scans, D) == Some(InSync));
    lose_follower(&mut sim, scans, B);
    lose_follower(&mut sim, scans, C);

    sim.operate(Operation::Cancel(scans)).unwrap();
    sim.run_for(seconds(1));
    assert_eq!(sim.write_at(A, &truck.pack("needs D")), Ok(30));

    start_all(&mut sim);
    sim.audit();
    assert_eq!(brokers_of(&sim, scans), [A, B, C]);
}

#[test]
fn cancelling_a_redirected_move_goes_back_to_where_it_began() {
    let (mut sim, scans, ..) = ready_to_move();
    let stall = sim.hold(is_backfill);
    reassign(&mut sim, scans, [A, B, D]);
    reassign(&mut sim, scans, [D, B, C]);
    sim.operate(Operation::Cancel(scans)).unwrap();

    sim.clear(stall);
    sim.audit();
    assert_eq!(brokers_of(&sim, scans), [A, B, C]);
}

#[test]
fn late_news_of_a_removal_spares_the_replica_that_came_back() {
    let (mut sim, scans, _, history) = ready_to_move();
    let delay =
        sim.hold(|packet| packet.to == C && matches!(packet.message, Some(Message::ToBroker(_))));
    reassign(&mut sim, scans, [A, B, D]);
    sim.run_until(|sim| sim.partition(scans).moving.is_none());
    let stragglers = sim.take_held(delay);
    sim.run_for(seconds(5));
    reassign(&mut sim, scans, [C, A, B]);
    sim.run_until_settled();

    stragglers.into_iter().for_each(|packet| sim.deliver(packet));
    sim.audit();
    assert_eq!(sim.consume(scans), history);
}

#[test]
fn a_topic_made_again_under_its_old_name_starts_empty_everywhere() {
    let (mut sim, old, ..) = ready_to_move();
    let name = sim.cluster().topic(old.topic).unwrap().name.clone();
    lose_follower(&mut sim, old, C);
    sim.ask(A, Request::DeleteTopics(vec![old.topic]));
    sim.run_for(seconds(1));
    let new = PartitionId { topic: sim.cluster().next_topic(), index: 0 };
    let plan = TopicPlan { name, brokers: vec![A, B, D], ..TopicPlan::default() };
    sim.request(A, &plan.request().with_timeout_ms(15_000), 7).unwrap();
    sim.write(&Parcel::plain(new, "new"));

    sim.start(C);
    reassign(&mut sim, new, [C, A, B]);
    sim.audit();
    lead_again(&mut sim, new, C);
    assert_eq!(sim.consume(new), ["new"]);
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Source,
    Target,
    SourceDisk,
    TargetDisk,
    Leader,
    Controllers,
}

/// Kills each victim in turn at one step of a move, both to another broker and to another disk.
/// The step is named as it is in the coverage.
fn survives_any_death_at(step: &'static str) {
    use Victim::*;
    for victim in [Source, Target, SourceDisk, TargetDisk, Leader, Controllers] {
        for target in [D, C] {
            println!("{victim:?} dies in a move to broker {target}");
            survives(step, victim, target);
        }
    }
}

fn survives(step: &'static str, victim: Victim, target: NodeId) {
    let (mut sim, scans, mut truck, mut history) = ready_to_move();
    let (old, from) = (sim.replica_on(scans, C).unwrap(), sim.disk_holding(scans, C));
    let operation = if target == C {
        let mut disks = sim.cluster().broker(C).unwrap().disks.keys();
        let disk = *disks.find(|disk| **disk != old.disk).unwrap();
        Operation::MoveToDisk { partition: scans, to: Place { broker: C, disk } }
    } else {
        Operation::Reassign {
            partition: scans,
            brokers: vec![A, B, D],
            may_change_replication_factor: false,
        }
    };
    sim.ask(B, Request::Operate { operations: vec![operation], dry_run: false });
    sim.run_until(|sim| sim.partition(scans).moving.is_some());
    let new = *sim.partition(scans).replicas.iter().max_by_key(|replica| replica.id).unwrap();
    let to = sim.bay_of(new.node, new.disk).unwrap();
    sim.run_until(|sim| sim.checks.coverage.times(step) > 0);

    match victim {
        Victim::Source => sim.kill(C, PowerLoss),
        Victim::Target => sim.kill(target, PowerLoss),
        Victim::SourceDisk => sim.break_disk(from, Fault::Eio),
        Victim::TargetDisk => sim.break_disk(to, Fault::Eio),
        Victim::Leader => sim.kill(A, PowerLoss),
        Victim::Controllers => (1001..=1003).for_each(|id| sim.kill(NodeId::new(id), PowerLoss)),
    }
    history.push("meanwhile".to_owned());
    sim.write(&truck.pack("meanwhile"));
    sim.run_for(seconds(3));
    start_all(&mut sim);
    for disk in [from, to] {
        sim.heal_disk(disk);
        sim.reopen(disk);
    }

    sim.audit();
    assert_eq!(sim.consume(scans), history);
    assert_eq!(sim.partition(scans).replicas.len(), 3);
    let was_replanned = matches!(victim, Victim::TargetDisk);
    assert!(was_replanned || sim.partition(scans).replica(new.id).is_some());
}

#[test]
fn a_move_survives_any_death_as_it_begins() {
    survives_any_death_at("move: begun");
}

#[test]
fn a_move_survives_any_death_as_the_new_replica_takes_its_snapshot() {
    survives_any_death_at("log: jumped");
}

#[test]
fn a_move_survives_any_death_during_the_backfill() {
    survives_any_death_at("log: backfilled a chunk");
}

#[test]
fn a_move_survives_any_death_as_the_new_replica_is_proposed() {
    survives_any_death_at("ISR: join proposed");
}

#[test]
fn a_move_survives_any_death_as_the_old_replica_leaves() {
    survives_any_death_at("move: ended");
}

#[test]
fn a_move_survives_any_death_as_the_old_replica_is_deleted() {
    survives_any_death_at("log: replica deleted");
}

#[test]
fn a_large_busy_replica_arrives_even_with_a_fifth_of_the_bandwidth_to_spare() {
    const MB: u64 = 1_000_000;
    // Live writes take 50 MB/s of the link, and 100 MB/s of each disk. The history
    // has grown to 13 GB by the time that the move begins.
    for (disk, link, most_seconds) in [(1000, 1250, 30), (1000, 60, 1600), (120, 1250, 900)] {
        let plan = LongMove {
            history_bytes: 10_000 * MB,
            live_bytes_per_s: 50 * MB,
            disk_bytes_per_s: disk * MB,
            target_link_bytes_per_s: link * MB,
        };
        let report = plan.run();

        assert!(report.took <= seconds(most_seconds), "{report}");
        assert_eq!((report.fewest_in_sync, report.refused_writes), (3, 0));
        // A disk's window of twelve chunks, and the one that fills it.
        assert!(report.most_under_way_bytes <= 13 * (4 << 20), "{report}");
    }
}

#[test]
fn a_move_to_a_broker_that_is_slower_than_the_producers_ends() {
    const MB: u64 = 1_000_000;
    let plan = LongMove {
        history_bytes: 5000 * MB,
        live_bytes_per_s: 50 * MB,
        disk_bytes_per_s: 1000 * MB,
        target_link_bytes_per_s: 40 * MB,
    };
    assert_eq!(plan.run().fewest_in_sync, 3);
}

#[test]
fn a_move_ends_although_its_new_replica_always_trails() {
    let (mut sim, scans, _) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    let is_from_d = |packet: &Packet| packet.from == D && is_pull(packet);
    let (mut on_their_way, mut held) =
        (VecDeque::from_iter((0..10).map(|_| vec![])), sim.hold(is_from_d));
    reassign(&mut sim, scans, [A, B, D]);

    // D's progress takes half a second to reach the leader, which is written to all the while.
    for round in 0..1000 {
        sim.send(A, &Parcel::plain(scans, &round.to_string()));
        sim.run_for(millis(50));
        on_their_way.push_back(sim.take_held(held));
        on_their_way.pop_front().into_iter().flatten().for_each(|packet| sim.deliver(packet));
        if sim.partition(scans).moving.is_none() {
            return sim.audit();
        }
        held = sim.hold(is_from_d);
    }
    panic!("the new replica never joins the ISR");
}

#[test]
fn a_backfill_does_not_ask_again_for_a_chunk_that_is_still_being_read() {
    let (mut sim, scans, _, _) = ready_to_move();
    for node in [A, B, C] {
        let disk = sim.disk_holding(scans, node);
        sim.drive(disk).pace = Pace::WorkQueueHung(WorkQueue::Reads);
    }
    let is_request = |packet: &Packet| matches!(packet.message, Some(Message::RangeRequest(_)));
    let first = sim.hold(is_request);
    reassign(&mut sim, scans, [A, B, D]);
    sim.run_until(|sim| !sim.held(first).is_empty());
    sim.clear(first);

    // Writes go on, so the source's disk counts as slow and not as hung.
    let later = sim.hold(is_request);
    for round in 0..8 {
        sim.write(&Parcel::plain(scans, &round.to_string()));
        sim.run_for(seconds(1));
    }
    assert!(sim.held(later).is_empty());
}

#[test]
fn followers_on_a_hung_disk_stop_asking_for_records() {
    let mut sim =
        Sim::with(Setup { disks_per_broker: 1, storage: Default::default(), ..Setup::default() });
    let partitions = [(); 12].map(|()| sim.create_partition([A, B, C]));
    let disk = sim.disk_holding(partitions[0], C);
    sim.drive(disk).pace = Pace::Hung;
    let write_half_a_megabyte_each = |sim: &mut Sim| {
        for id in partitions {
            sim.write(&Parcel::plain(id, &format!("{:?}{}", sim.now(), ".".repeat(500_000))));
        }
        sim.run_for(millis(100));
    };
    (0..8).for_each(|_| write_half_a_megabyte_each(&mut sim));

    let feeds = sim.hold(|packet| packet.to == C && is_feed(packet));
    write_half_a_megabyte_each(&mut sim);
    let has_records = |packet: &Packet| {
        let Some(Message::Feed(Feed::Items { items, .. })) = &packet.message else { return false };
        items
            .iter()
            .any(|it| matches!(&it.step, Step::Append { batches, .. } if !batches.is_empty()))
    };
    assert!(!sim.held(feeds).iter().any(has_records));

    sim.drive(disk).pace = Pace::Normal;
    sim.clear_all();
    sim.audit();
}

#[test]
fn a_partition_with_more_producers_than_fit_in_a_frame_gets_a_new_replica_while_they_write() {
    const FRAME_LIMIT_BYTES: usize = 2000;
    let mut setup = short_memory(4);
    setup.broker.piece_entries = 4;
    let (mut sim, scans, _) = three_replicas_in(setup);
    let mut trucks = Vec::from_iter((0..200).map(|_| sim.sender(scans)));
    let mut latest = Vec::new();
    for (number, truck) in trucks.iter_mut().enumerate() {
        let parcel = truck.pack(&format!("first of {number}"));
        latest.push((sim.write(&parcel), parcel));
    }
    sim.lose(|packet| {
        let mut frame = bytes::BytesMut::new();
        let level = hawser_model::FeatureLevel::NEWEST;
        packet.message.iter().for_each(|it| it.clone().encode(level, &mut frame).unwrap());
        is_feed(packet) && frame.len() > FRAME_LIMIT_BYTES
    });

    reassign(&mut sim, scans, [D, B, C]);
    // One write each, so that none makes up for what the jump has missed of that producer.
    for (number, truck) in trucks.iter_mut().enumerate() {
        let parcel = truck.pack(&format!("second of {number}"));
        latest[number] = (sim.write(&parcel), parcel);
        sim.run_for(millis(if number < 20 { 100 } else { 10 }));
    }
    sim.run_until(|sim| sim.leader(scans) == Some(D));

    // What it has saved must do as well as what it has in memory.
    for is_restarted in [false, true] {
        if is_restarted {
            sim.kill(D, PowerLoss);
            sim.start(D);
            sim.run_for(seconds(3));
            lead_again(&mut sim, scans, D);
        }
        latest.iter().for_each(|(offset, parcel)| assert_eq!(sim.write(parcel), *offset));
    }
    sim.audit();
}

#[test]
fn a_new_replica_that_crashes_between_two_pieces_of_producer_state_still_learns_all_of_it() {
    let mut setup = short_memory(4);
    setup.broker.piece_entries = 2;
    let (mut sim, scans, _) = three_replicas_in(setup);
    let parcels = Vec::from_iter((0..60).map(|n| sim.sender(scans).pack(&format!("scan {n}"))));
    let offsets = Vec::from_iter(parcels.iter().map(|parcel| sim.write(parcel)));

    reassign(&mut sim, scans, [D, B, C]);
    sim.run_for(millis(400));
    assert_eq!(sim.state(scans, D), Some(Behind));
    sim.kill(D, PowerLoss);
    sim.start(D);
    sim.run_until(|sim| sim.leader(scans) == Some(D));

    assert_eq!(Vec::from_iter(parcels.iter().map(|parcel| sim.write(parcel))), offsets);
    sim.audit();
}

/// Moves a replica to D, whose progress is slow to arrive, until commits wait for it.
fn slowed_for_a_new_replica() -> (Sim, PartitionId, ObstacleId) {
    let (mut sim, scans, _) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    let is_from_d = |packet: &Packet| packet.from == D && is_pull(packet);
    let (mut on_their_way, mut held) =
        (VecDeque::from_iter((0..10).map(|_| vec![])), sim.hold(is_from_d));
    reassign(&mut sim, scans, [A, B, D]);
    for round in 0..1000 {
        let write = sim.send(A, &Parcel::plain(scans, &round.to_string()));
        sim.run_for(millis(50));
        if round > 50 && !write.is_answered() {
            assert_eq!(sim.state(scans, D), Some(Behind));
            return (sim, scans, held);
        }
        on_their_way.push_back(sim.take_held(held));
        on_their_way.pop_front().into_iter().flatten().for_each(|packet| sim.deliver(packet));
        held = sim.hold(is_from_d);
    }
    panic!("commits never wait for the new replica");
}

#[test]
fn a_slow_new_replica_that_fails_holds_up_writes_no_longer_than_any_follower() {
    for fault in ["dead", "paused", "hung", "cut off", "unheard"] {
        let (mut sim, scans, held) = slowed_for_a_new_replica();
        let disk = sim.disk_holding(scans, D);
        match fault {
            "dead" => sim.kill(D, PowerLoss),
            "paused" => sim.pause(D),
            "hung" => {
                sim.drive(disk).pace = Pace::Hung;
                sim.clear(held);
            }
            "cut off" => _ = sim.lose(|it| it.from == D && [A, B, C].contains(&it.to)),
            _ => {}
        }

        let mut waited = Duration::ZERO;
        for round in 0..20 {
            let began = sim.now();
            sim.write(&Parcel::plain(scans, &format!("after {round}")));
            waited = waited.max(sim.now() - began);
            sim.run_for(millis(500));
        }
        assert!(waited < millis(1400), "writes waited {waited:?} for a replica that is {fault}");
    }
}

/// The disks of [`A`], [`B`] and [`C`] are full, and [`D`] has space.
fn with_three_full_disks() -> (Sim, PartitionId) {
    let mut sim = Sim::with(Setup { brokers: 4, disks_per_broker: 1, ..Setup::default() });
    let scans = sim.create_partition([A, B, C]);
    sim.write(&Parcel::plain(scans, "first"));
    fill_every_disk(&mut sim, scans);
    (sim, scans)
}

#[test]
fn a_move_off_a_full_disk_ends_although_the_disks_that_it_keeps_are_full_too() {
    let (mut sim, scans) = with_three_full_disks();

    reassign(&mut sim, scans, [D, B, C]);

    sim.run_until(|sim| sim.partition(scans).moving.is_none());
    assert_eq!(sim.partition(scans).holders().count(), 3);
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn a_move_does_not_count_on_a_holder_on_a_full_disk_that_has_not_answered() {
    let (mut sim, scans) = with_three_full_disks();
    // B may be back in the ISR for a moment, and the move must need C even then.
    configure(&mut sim, D, scans, "min.insync.replicas", "3");
    let silence = sim.hold(|packet| packet.from == C && is_pull(packet));

    reassign(&mut sim, scans, [D, B, C]);
    sim.run_until(|sim| sim.state(scans, D) == Some(InSync));
    sim.run_for(seconds(20));
    assert!(sim.partition(scans).holders().any(|it| it.node == A));

    sim.clear(silence);
    sim.run_until(|sim| sim.partition(scans).moving.is_none());
}

/// Another program takes every free byte of the disks of [`B`] and [`C`], whose reserves are still
/// small. They are fed one batch of another partition, and [`A`]'s disk fills too. Then [`D`] replaces [`A`].
fn move_behind_a_batch_of(bytes: usize) {
    let storage = hawser_storage::Options::default();
    let mut sim = Sim::with(Setup { brokers: 4, disks_per_broker: 1, storage, ..Setup::default() });
    let [scans, photos] = [(); 2].map(|()| sim.create_partition([A, B, C]));
    sim.write(&Parcel::plain(scans, "first"));
    sim.run_for(seconds(2));
    for node in [B, C] {
        let files = sim.drive(sim.disk_holding(scans, node)).files.clone();
        files.set_capacity(Some(files.used_bytes()));
    }
    sim.send(A, &Parcel::plain(photos, &".".repeat(bytes)));
    sim.run_for(millis(5));
    fill_every_disk(&mut sim, scans);

    reassign(&mut sim, scans, [D, B, C]);

    sim.run_until(|sim| sim.leader(scans) == Some(D));
    let has_ended = sim.run_at_most(seconds(60), |sim| sim.partition(scans).moving.is_none());
    assert!(has_ended, "the move waits for space on the disks that it keeps");
}

#[test]
fn a_move_ends_although_the_disks_that_it_keeps_have_no_byte_left() {
    move_behind_a_batch_of(300);
}

#[test]
fn a_move_ends_although_the_disks_that_it_keeps_have_no_space_for_a_batch_that_they_were_fed() {
    move_behind_a_batch_of(200_000);
}
