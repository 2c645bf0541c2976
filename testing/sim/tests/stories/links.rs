//! Links between running brokers break for good. Wherever two replicas reach each other, work goes on.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use hawser_model::metadata::Topic;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::peer::control::FromController;
use hawser_protocol::peer::transaction::Protocol;

use crate::groups::{commit_offset, coordinate, setup};
use crate::late_requests::lead_elsewhere;
use crate::stage::*;
use crate::transactions::{Truck, truck};

fn cut(sim: &mut Sim, one: NodeId, other: NodeId) {
    let is_between_brokers = |message: &Message| message.channel() != Channel::Control;
    sim.lose(move |packet| {
        [(one, other), (other, one)].contains(&(packet.from, packet.to))
            && packet.message.as_ref().is_some_and(is_between_brokers)
    });
}

/// Returns a function that delivers all such messages so far again, the latest first.
fn record(sim: &mut Sim, is_wanted: fn(&Message) -> bool) -> impl Fn(&mut Sim) + use<> {
    let recorded = Rc::new(RefCell::new(Vec::new()));
    let seen = recorded.clone();
    sim.lose(move |packet| {
        if packet.message.as_ref().is_some_and(is_wanted) {
            seen.borrow_mut().push((packet.from, packet.to, packet.message.clone()));
        }
        false
    });
    move |sim| {
        let so_far = recorded.take();
        assert!(!so_far.is_empty());
        for (from, to, message) in so_far.into_iter().rev() {
            sim.deliver(Packet { from, to, message });
        }
        sim.run_for(seconds(1));
    }
}

fn mend_and_audit(mut sim: Sim) {
    sim.clear_all();
    sim.audit();
}

#[test]
fn a_leader_that_loses_one_link_after_the_other_is_replaced() {
    let (mut sim, scans, mut truck) = three_replicas();
    cut(&mut sim, A, B);
    sim.write(&truck.pack("on A and C"));
    cut(&mut sim, A, C);

    assert_eq!(sim.write(&truck.pack("on B and C")), 1);
    assert_eq!(sim.leader(scans), Some(C));
    let awaited = status(&mut sim, B).under_replicated.remove(0).waiting_for;
    assert_eq!(awaited, ["broker 1 and its leader, broker 3, cannot reach each other"]);
    mend_and_audit(sim);
}

#[test]
fn a_cut_off_leader_gives_way_to_followers_that_have_crashed_and_lack_nothing() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    for node in [B, C] {
        cut(&mut sim, A, node);
        sim.kill(node, Crash);
    }
    start_all(&mut sim);

    assert_eq!(sim.write(&truck.pack("next")), 1);
    assert_eq!(sim.consume(scans), ["kept", "next"]);
    mend_and_audit(sim);
}

/// The simulator found this as seed 1000000880006562.
#[test]
fn a_cut_off_leader_gives_way_again_if_its_successor_crashes_at_once() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    [B, C].into_iter().for_each(|node| cut(&mut sim, A, node));
    let unsent = truck.pack("only on A");
    sim.send(A, &unsent);
    let unheard = sim.lose(is_feed);
    sim.run_until_led_by_another_than(scans, A);
    sim.run_for(millis(50));
    [B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_until(|sim| sim.leader(scans) == Some(A));
    sim.clear(unheard);
    start_all(&mut sim);

    assert_eq!(sim.write(&unsent), 1);
    assert_eq!(sim.consume(scans), ["kept", "only on A"]);
    mend_and_audit(sim);
}

#[test]
fn a_cut_off_leader_does_not_give_way_to_followers_whose_disks_went_back() {
    let (mut sim, scans, mut truck) = three_replicas();
    let disks = [B, C].map(|node| sim.disk_holding(scans, node));
    let images = disks.map(|disk| sim.back_up(disk));
    sim.write(&truck.pack("kept"));
    for (place, node) in [B, C].into_iter().enumerate() {
        cut(&mut sim, A, node);
        sim.kill(node, Crash);
        sim.restore_image(disks[place], &images[place]);
    }
    start_all(&mut sim);
    sim.run_for(seconds(10));

    let epoch = sim.partition(scans).epoch;
    sim.run_for(seconds(10));
    assert_eq!((sim.leader(scans), sim.partition(scans).epoch), (Some(A), epoch));
    assert_eq!(sim.consume(scans), ["kept"]);
    mend_and_audit(sim);
}

#[test]
fn leadership_comes_to_rest_when_no_broker_reaches_another() {
    let (mut sim, scans, _) = three_replicas();
    [(A, B), (A, C), (B, C)].into_iter().for_each(|(one, other)| cut(&mut sim, one, other));
    sim.run_for(seconds(10));

    let version = sim.partition(scans).version;
    sim.run_for(seconds(30));
    assert_eq!(sim.partition(scans).version, version);
    mend_and_audit(sim);
}

#[test]
fn a_new_partition_is_not_led_by_a_broker_that_is_cut_off() {
    let (mut sim, _, _) = three_replicas();
    [B, C].into_iter().for_each(|node| cut(&mut sim, A, node));
    sim.run_for(seconds(10));

    let bills = sim.create_partition([A, B, C]);
    assert_eq!(sim.write(&Parcel::plain(bills, "first")), 0);
    mend_and_audit(sim);
}

#[test]
fn a_coordinator_loads_without_a_follower_that_it_cannot_reach() {
    let (mut sim, scans, _) = three_replicas_in(setup());
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let [old, one, other] = brokers_of(&sim, offsets)[..] else { panic!("three replicas") };
    cut(&mut sim, one, other);
    sim.stop(old);
    sim.run_until(|sim| !sim.is_running(old));
    sim.start(old);
    sim.run_for(seconds(10));

    let coordinator = sim.leader(offsets).unwrap();
    assert_eq!(commit_offset(&mut sim, coordinator, scans, 7), Ok(()));
    mend_and_audit(sim);
}

#[test]
fn transactions_end_and_begin_although_their_coordinator_cannot_reach_the_leader() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    truck.write(&mut sim, "before").unwrap();
    let [coordinator, leader] = [truck.log, truck.scans].map(|id| sim.leader(id).unwrap());
    cut(&mut sim, coordinator, leader);
    _ = truck.end(&mut sim, Commit);
    sim.run_for(seconds(10));
    assert_eq!(truck.bounds(&mut sim), [2, 2]);

    assert_eq!(truck.write(&mut sim, "after"), Ok(2));
    assert_eq!(truck.end(&mut sim, Commit), Ok(()));
    assert_eq!(truck.bounds(&mut sim), [4, 4]);
    mend_and_audit(sim);
}

#[test]
fn transactions_go_round_a_broken_link_while_all_controllers_are_down() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let [coordinator, leader] = [truck.log, truck.scans].map(|id| sim.leader(id).unwrap());
    truck.write(&mut sim, "before").unwrap();
    cut(&mut sim, coordinator, leader);
    _ = truck.end(&mut sim, Commit);
    sim.run_for(seconds(10));
    setup().controllers().for_each(|it| sim.kill(it, Crash));
    sim.run_for(seconds(5));

    assert_eq!(truck.write(&mut sim, "after"), Ok(2));
    assert_eq!(truck.end(&mut sim, Commit), Ok(()));
    assert_eq!(truck.bounds(&mut sim), [4, 4]);
    start_all(&mut sim);
    mend_and_audit(sim);
}

#[test]
fn detours_do_no_harm_when_they_arrive_again_in_a_later_transaction() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut sim, mut truck) = truck(protocol);
        let [coordinator, leader] = [truck.log, truck.scans].map(|id| sim.leader(id).unwrap());
        let write = |truck: &mut Truck, sim: &mut Sim, offset: i64| {
            if protocol == Protocol::V1 {
                truck.begin(sim);
            }
            assert_eq!(truck.write(sim, &offset.to_string()), Ok(offset as u64));
        };
        write(&mut truck, &mut sim, 0);
        cut(&mut sim, coordinator, leader);
        _ = truck.end(&mut sim, Commit);
        sim.run_for(seconds(10));
        setup().controllers().for_each(|it| sim.kill(it, Crash));
        sim.run_for(seconds(5));
        let repeat_all = record(&mut sim, |it| matches!(it, Message::Detour { .. }));

        for (begin, outcome) in [(2, Commit), (4, Abort), (6, Commit)] {
            write(&mut truck, &mut sim, begin);
            repeat_all(&mut sim);
            assert_eq!(truck.bounds(&mut sim), [begin, begin + 1]);
            assert_eq!(truck.end(&mut sim, outcome), Ok(()));
            repeat_all(&mut sim);
            assert_eq!(truck.bounds(&mut sim), [begin + 2; 2]);
        }
        start_all(&mut sim);
        mend_and_audit(sim);
    }
}

#[test]
fn a_move_ends_although_the_leader_cannot_reach_the_new_replica() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    write_history(&mut sim, &mut truck, 10);
    cut(&mut sim, A, D);
    reassign(&mut sim, scans, [A, B, D]);

    sim.run_until(|sim| brokers_of(sim, scans) == [A, B, D]);
    assert_eq!(sim.write(&truck.pack("moved")), 10);
    mend_and_audit(sim);
}

#[test]
fn relayed_transaction_messages_do_no_harm_when_they_arrive_again_in_a_later_transaction() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let [coordinator, leader] = [truck.log, truck.scans].map(|id| sim.leader(id).unwrap());
    let relayed = Rc::new(RefCell::new(Vec::new()));
    let seen = relayed.clone();
    sim.lose(move |packet| {
        if let Some(Message::ToBroker(FromController::Relayed { .. })) = &packet.message {
            seen.borrow_mut().push((packet.from, packet.to, packet.message.clone()));
        }
        false
    });
    let repeat_all = |sim: &mut Sim| {
        let so_far = relayed.borrow().clone();
        for (from, to, message) in so_far.into_iter().rev() {
            sim.deliver(Packet { from, to, message });
        }
        sim.run_for(seconds(1));
    };
    cut(&mut sim, coordinator, leader);
    let first = truck.sequence;
    assert!((0..5).any(|_| {
        truck.sequence = first;
        truck.write(&mut sim, "0").is_ok()
    }));
    assert_eq!(truck.end(&mut sim, Commit), Ok(()));
    assert!(relayed.borrow().len() >= 4);

    for (begin, outcome) in [(2, Abort), (4, Commit)] {
        repeat_all(&mut sim);
        assert_eq!(truck.write(&mut sim, &begin.to_string()), Ok(begin as u64));
        repeat_all(&mut sim);
        assert_eq!(truck.bounds(&mut sim), [begin, begin + 1]);
        assert_eq!(truck.end(&mut sim, outcome), Ok(()));
        repeat_all(&mut sim);
        assert_eq!(truck.bounds(&mut sim), [begin + 2; 2]);
    }
    mend_and_audit(sim);
}

#[test]
fn a_paused_broker_moves_no_leader_of_another_when_it_resumes() {
    let (mut sim, scans, mut truck) = three_replicas();
    let epoch = sim.partition(scans).epoch;
    for (round, node) in [B, C].into_iter().cycle().take(6).enumerate() {
        let is_pong = move |it: &Packet| it.to == node && matches!(it.message, Some(Message::Pong));
        let pongs = sim.hold(is_pong);
        sim.run_until(|sim| !sim.held(pongs).is_empty());
        sim.pause(node);
        sim.run_for(seconds(1 + round as u64));
        sim.resume(node);
        sim.run_for(millis(100));
        sim.clear(pongs);
        sim.write(&truck.pack("scan"));
        sim.run_until_settled();
    }
    assert_eq!(sim.partition(scans).epoch, epoch);
    sim.audit();
}

#[test]
fn a_cut_off_leader_gives_way_although_the_log_is_empty() {
    for (records, lead_again) in [(0, false), (0, true), (30, false), (30, true)] {
        let mut sim = Sim::with_brokers(3);
        let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "5000")]);
        let mut truck = sim.sender(scans);
        (0..records).for_each(|_| _ = sim.write(&truck.pack("expired")));
        if lead_again {
            lead_elsewhere(&mut sim, scans, |_| {});
        }
        sim.run_for(seconds(60));
        assert_eq!(sim.partition(scans).start.offset.get(), records);
        assert_eq!(sim.leader(scans), Some(A));
        for node in [B, C] {
            cut(&mut sim, A, node);
            sim.kill(node, Crash);
        }
        start_all(&mut sim);

        assert_eq!(sim.write(&truck.pack("next")), records);
        mend_and_audit(sim);
    }
}

#[test]
fn a_cut_off_leader_gives_way_although_a_write_was_on_its_way() {
    for has_arrived in [false, true] {
        let (mut sim, scans, mut truck) = three_replicas();
        sim.write(&truck.pack("kept"));
        sim.lose(
            move |it| {
                if has_arrived { it.to == A && is_pull(it) } else { it.from == A && is_feed(it) }
            },
        );
        let unanswered = truck.pack("unanswered");
        sim.send(A, &unanswered);
        sim.run_for(millis(100));
        for node in [B, C] {
            cut(&mut sim, A, node);
            sim.kill(node, Crash);
        }
        start_all(&mut sim);

        assert_eq!(sim.write(&unanswered), 1);
        assert_eq!(sim.consume(scans), ["kept", "unanswered"]);
        mend_and_audit(sim);
    }
}

#[test]
fn a_cut_off_holder_gives_way_to_crashed_ones_that_have_a_batch_of_a_later_epoch() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    reassign(&mut sim, scans, [B, C, A]);
    sim.operate(Operation::ElectPreferred(scans)).ok();
    sim.run_until(|sim| sim.leader(scans) == Some(B));
    sim.run_until_settled();
    [B, C].into_iter().for_each(|node| cut(&mut sim, A, node));
    sim.send(B, &truck.pack("not on A"));
    sim.run_for(millis(100));
    [B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);

    sim.run_for(seconds(60));

    let leader = sim.leader(scans).unwrap();
    assert_ne!(leader, A, "the holder that is cut off still leads");
}

#[test]
fn a_broker_that_stops_hearing_the_active_controller_as_it_registers_gets_in() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition([B, A]);
    lose_follower(&mut sim, scans, A);
    let answers = sim.hold(|packet| matches!(packet.message, Some(Message::ToBroker(_))));
    sim.run_until(|sim| !sim.held(answers).is_empty());
    let active = sim.held(answers)[0].from;
    sim.clear(answers);

    sim.lose(move |packet| {
        (packet.from, packet.to) == (active, A)
            && !matches!(packet.message, Some(Message::ToBroker(FromController::Challenge { .. })))
    });
    sim.start(A);

    sim.write(&Parcel::plain(scans, "first"));
}

/// Restarts [`A`], which a partition needs. Its first snapshot is held, and all that follows on that link.
fn start_behind_a_snapshot() -> (Sim, PartitionId, ObstacleId) {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition([B, A]);
    lose_follower(&mut sim, scans, A);
    let busy = Cell::new(None);
    let transfer = sim.hold(move |packet| {
        let Some(Message::ToBroker(message)) = &packet.message else { return false };
        if packet.to == A && matches!(message, FromController::Snapshot(_)) {
            busy.set(busy.get().or(Some((packet.from, A))));
        }
        busy.get() == Some((packet.from, packet.to))
    });
    sim.start(A);
    (sim, scans, transfer)
}

#[test]
fn a_snapshot_that_takes_seconds_to_arrive_costs_no_change_of_controller() {
    let (mut sim, scans, transfer) = start_behind_a_snapshot();
    let term = sim.cluster().position.term;

    sim.run_for(seconds(8));
    sim.clear(transfer);

    sim.write(&Parcel::plain(scans, "first"));
    assert_eq!(sim.cluster().position.term, term);
}

#[test]
fn a_broker_whose_snapshot_never_arrives_gets_in_under_another_controller() {
    let (mut sim, scans, _) = start_behind_a_snapshot();

    sim.run_for(seconds(20));

    assert_eq!(sim.write_at(B, &Parcel::plain(scans, "first")), Ok(0));
}

// A known bug: journal/bugs/ring-of-one-way-links.md
#[test]
#[should_panic(expected = "still answers NotEnoughReplicas")]
fn writes_go_on_in_a_ring_of_one_way_links() {
    let (mut sim, _, mut truck) = three_replicas();
    sim.lose(|it| [(A, B), (B, C), (C, A)].contains(&(it.from, it.to)));
    sim.run_for(seconds(30));

    sim.write(&truck.pack("first"));
}

#[test]
fn a_leader_whose_followers_cannot_reach_each_other_is_not_spare() {
    let mut sim = Sim::with(short_memory(4));
    sim.create_partition_with([A, B, C], &[]);
    let other = sim.create_partition_with([B, D, C], &[]);
    let mut truck = sim.sender(other);
    sim.run_for(seconds(2));
    assert_eq!(status(&mut sim, A).spare_brokers, [A, B, C, D]);

    cut(&mut sim, B, C);
    sim.write(&truck.pack_keyed("truck-7", Some("parked")));
    sim.run_for(seconds(15));

    assert!(!status(&mut sim, A).spare_brokers.contains(&A));
}

/// See `journal/bugs/drain-can-outrun-a-broken-link.md`.
#[test]
#[should_panic(expected = "the move has cost a replica")]
fn a_short_move_across_a_link_that_was_never_used_costs_no_replica() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(4));
    sim.write(&truck.pack("kept"));
    cut(&mut sim, B, D);

    reassign(&mut sim, scans, [D, B, C]);
    sim.run_for(seconds(6));
    sim.write(&truck.pack("next"));

    assert_eq!(sim.partition(scans).in_sync().count(), 3, "the move has cost a replica");
}
