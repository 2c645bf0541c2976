//! A leadership changes hands as planned. No write is left in doubt, and no producer has to back off. See
//! `journal/bugs/returned-broker-stalls-writes.md`.

mod fragile;
mod seeded;

use hawser_protocol::kafka::messages::ProduceRequest;
use hawser_protocol::peer::admin::{Place, Request};
use hawser_protocol::peer::transaction::Protocol;

use crate::stage::*;
use crate::transactions::truck;

/// [`A`] is back in the ISR, and another broker still leads in its place.
fn after_a_return() -> (Sim, PartitionId, Sender, NodeId) {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.kill(A, Crash);
    let former = sim.run_until_led_by_another_than(scans, A);
    sim.start(A);
    sim.run_until(|sim| sim.is_ready(A) && sim.state(scans, A) == Some(InSync));
    sim.write(&truck.pack("first"));
    (sim, scans, truck, former)
}

/// Elects [`A`]. `first` hears of that, but the `late` only once the obstacle is cleared.
fn elect(sim: &mut Sim, scans: PartitionId, first: NodeId, late: &[NodeId]) -> ObstacleId {
    let late = late.to_vec();
    let delay = sim
        .hold(move |it| late.contains(&it.to) && matches!(it.message, Some(Message::ToBroker(_))));
    let operations = vec![Operation::ElectPreferred(scans)];
    let id = sim.ask(first, Request::Operate { operations, dry_run: false });
    sim.run_until(|sim| sim.answer_to(id).is_some());
    assert_eq!(sim.leader(scans), Some(A));
    delay
}

#[test]
fn what_a_leader_appends_before_it_hears_of_its_successor_is_acknowledged() {
    let (mut sim, scans, mut truck, former) = after_a_return();
    let delay = elect(&mut sim, scans, A, &[B, C]);
    let pending = sim.send(former, &truck.pack("last"));
    sim.run_until(|sim| sim.on_disk(scans, former) == 2);

    sim.clear(delay);

    assert_eq!(sim.receipt(&pending), Ok(1));
    assert_eq!(sim.write_at(A, &truck.pack("next")), Ok(2));
    sim.audit();
}

#[test]
fn a_producer_is_sent_on_to_the_successor_only_once_that_leads() {
    let (mut sim, scans, mut truck, former) = after_a_return();
    let delay = elect(&mut sim, scans, former, &[A]);
    let parcel = truck.pack("sent on");
    let pending = sim.send(former, &parcel);
    sim.run_for(millis(30));
    assert!(!pending.is_answered());

    sim.clear(delay);

    assert_eq!(sim.receipt(&pending), Err(ErrorCode::NotLeaderOrFollower));
    assert_eq!(sim.write_at(A, &parcel), Ok(1));
    sim.audit();
}

#[test]
fn a_leader_that_hears_of_its_successor_from_a_follower_refuses_only_once_it_can_name_it() {
    let (mut sim, scans, mut truck, former) = after_a_return();
    let delay = elect(&mut sim, scans, A, &[former]);
    sim.run_for(millis(20));
    let pending = sim.send(former, &truck.pack("sent on"));
    sim.run_for(millis(20));

    sim.clear(delay);

    let response = sim.finish::<ProduceRequest>(&pending).unwrap();
    let named = response.responses[0].partition_responses[0].current_leader.leader_id;
    assert_eq!(named.0.cast_unsigned(), A.get());
}

#[test]
fn neither_leader_waits_longer_than_a_stall_timeout_for_the_other() {
    let longest = Setup::default().broker.stall_timeout + millis(60);
    let (mut sim, scans, mut truck, former) = after_a_return();
    elect(&mut sim, scans, former, &[A]);
    let pending = sim.send(former, &truck.pack("refused"));
    sim.run_for(longest);
    assert!(pending.is_answered());

    let (mut sim, scans, mut truck, _) = after_a_return();
    elect(&mut sim, scans, A, &[B, C]);
    sim.send(A, &truck.pack("taken"));
    sim.run_for(longest);
    assert_eq!(sim.on_disk(scans, A), 2);
}

#[test]
fn a_successor_leads_at_once_if_the_former_leader_dies() {
    let (mut sim, scans, mut truck, former) = after_a_return();
    elect(&mut sim, scans, A, &[former]);
    let pending = sim.send(A, &truck.pack("held"));
    sim.run_for(millis(20));

    sim.kill(former, Crash);
    sim.run_for(millis(200));

    assert!(pending.is_answered());
    assert_eq!(sim.receipt(&pending), Ok(1));
}

#[test]
fn a_leader_that_hears_late_of_its_successor_leaves_no_write_in_doubt_and_nobody_overtakes() {
    let (mut sim, scans, mut truck, former) = after_a_return();
    let delay = elect(&mut sim, scans, A, &[B, C]);
    let early = sim.send(A, &Parcel::plain(scans, "knows the successor"));
    sim.run_for(millis(400));
    let last = sim.send(former, &truck.pack("last"));
    sim.run_until(|sim| sim.on_disk(scans, former) == 2);

    sim.clear(delay);

    assert_eq!([last, early].map(|it| sim.receipt(&it)), [Ok(1), Ok(2)]);
    sim.audit();
}

#[test]
fn a_former_leader_first_sends_its_successor_all_that_it_has_appended() {
    let (mut sim, scans, _, former) = after_a_return();
    let unheard = sim.hold(move |it| (it.from, it.to) == (A, former) && is_pull(it));
    // More than a follower may be sent before it answers.
    let parcel = |number| Parcel::plain(scans, &format!("{number}{}", ".".repeat(900_000)));
    let writes = Vec::from_iter((0..24).map(|it| sim.send(former, &parcel(it))));
    sim.run_until(|sim| sim.on_disk(scans, former) == 25);
    assert!(sim.on_disk(scans, A) < 25);
    elect(&mut sim, scans, former, &[]);

    sim.clear(unheard);

    assert!(writes.iter().all(|it| sim.receipt(it).is_ok()));
}

/// Writes to [`A`] in every millisecond, without idempotence, until well after its replica has ceased to
/// lead. Each write must be acknowledged, or refused and not stored: a client repeats any other.
fn leaves_no_write_in_doubt(begin: impl Fn(&mut Sim, PartitionId)) {
    let (mut sim, scans, _) = three_replicas_in(short_memory(4));
    let former = sim.partition(scans).leader;
    begin(&mut sim, scans);
    let (mut writes, mut since) = (Vec::new(), 0);
    while since < 20 {
        assert!(writes.len() < 20_000, "the leader stays");
        writes.push(sim.send(A, &Parcel::plain(scans, &writes.len().to_string())));
        sim.run_for(millis(1));
        since += usize::from(sim.partition(scans).leader != former);
    }

    let mut answers = Vec::from_iter(writes.iter().map(|it| sim.receipt(it)));
    answers.retain(|it| *it != Err(ErrorCode::NotLeaderOrFollower));
    assert_eq!(answers.iter().find(|it| it.is_err()), None);
    let next = sim.write(&Parcel::plain(scans, "next"));
    assert_eq!(next, answers.len() as u64, "a refused write is stored");
    sim.audit();
}

fn order(sim: &mut Sim, operation: Operation) {
    sim.ask(B, Request::Operate { operations: vec![operation], dry_run: false });
}

pub fn move_to_other_disk(sim: &mut Sim, partition: PartitionId) {
    let broker = sim.leader(partition).unwrap();
    let old = sim.replica_on(partition, broker).unwrap().disk;
    let disk = *sim.cluster().broker(broker).unwrap().disks.keys().find(|it| **it != old).unwrap();
    order(sim, Operation::MoveToDisk { partition, to: Place { broker, disk } });
}

#[test]
fn a_leader_that_moves_to_another_disk_leaves_no_write_in_doubt() {
    leaves_no_write_in_doubt(move_to_other_disk);
}

#[test]
fn a_leader_whose_disk_is_drained_leaves_no_write_in_doubt() {
    leaves_no_write_in_doubt(|sim, scans| {
        let disk = Some(sim.replica_on(scans, A).unwrap().disk);
        order(sim, Operation::Drain { broker: A, disk });
    });
}

#[test]
fn a_leader_that_moves_to_another_broker_leaves_no_write_in_doubt() {
    leaves_no_write_in_doubt(|sim, partition| {
        let brokers = vec![D, B, C];
        order(
            sim,
            Operation::Reassign { partition, brokers, may_change_replication_factor: false },
        );
    });
}

#[test]
fn a_stopping_leader_without_a_successor_leaves_no_write_in_doubt() {
    let mut sim = Sim::with_brokers(2);
    let scans = sim.create_partition([A]);
    sim.stop(A);
    let writes = Vec::from_iter((0..3000).map(|number| {
        sim.run_for(millis(1) / 4);
        sim.send(A, &Parcel::plain(scans, &number.to_string()))
    }));

    let acknowledged = writes.iter().filter(|it| sim.receipt(it).is_ok()).count() as u64;
    sim.run_for(seconds(3));
    sim.start(A);
    let next = sim.write(&Parcel::plain(scans, "next"));
    assert_eq!(next, acknowledged, "a write is stored, and its client will repeat it");
}

#[test]
fn what_a_stopping_leader_appends_before_it_hears_of_its_successor_is_acknowledged() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    let delay = sim.hold(|it| it.to != B && matches!(it.message, Some(Message::ToBroker(_))));
    sim.stop(A);
    sim.run_until(|sim| sim.leader(scans) == Some(B));
    sim.run_for(millis(20));
    let pending = sim.send(A, &truck.pack("last"));
    sim.run_until(|sim| sim.on_disk(scans, A) == 2);

    sim.clear(delay);

    assert_eq!(sim.receipt(&pending), Ok(1));
}

/// Moves the leader to its other disk, and returns once it has proposed the end. That is held up.
fn propose_end_of_move(sim: &mut Sim, scans: PartitionId) -> ObstacleId {
    move_to_other_disk(sim, scans);
    sim.run_until(|sim| sim.partition(scans).is_ready_to_shrink());
    let leader = sim.leader(scans);
    let delay = sim.hold(move |it| {
        Some(it.from) == leader && matches!(it.message, Some(Message::ToController(_)))
    });
    sim.run_for(millis(30));
    delay
}

#[test]
fn writes_that_meet_a_move_between_disks_are_held_and_then_appended_in_order() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    let delay = propose_end_of_move(&mut sim, scans);
    let held = ["first", "second", "third"].map(|value| {
        sim.run_for(millis(100));
        sim.send(A, &truck.pack(value))
    });
    sim.run_for(millis(10));
    assert!(!held.iter().any(Pending::is_answered));

    sim.clear(delay);

    assert_eq!(held.map(|it| sim.receipt(&it)), [Ok(0), Ok(1), Ok(2)]);
    assert_eq!((sim.leader(scans), sim.partition(scans).epoch.get()), (Some(A), 1));
    sim.audit();
}

#[test]
fn a_move_between_disks_costs_a_transaction_after_an_abort_nothing() {
    use hawser_protocol::batch::Outcome::{Abort, Commit};
    let (mut sim, mut truck) = truck(Protocol::V1);
    let leader = sim.leader(truck.scans).unwrap();
    truck.begin(&mut sim);
    truck.write(&mut sim, "aborted").unwrap();
    truck.end(&mut sim, Abort).unwrap();
    sim.run_for(millis(100));
    let kept = sim.open(leader);
    truck.begin(&mut sim);
    let delay = propose_end_of_move(&mut sim, truck.scans);
    let request = truck.write_request(&sim, "held");
    let pending = sim.begin_on(&kept, &request, 7);
    sim.run_for(millis(200));

    sim.clear(delay);

    assert_eq!(sim.receipt(&pending), Ok(2));
    truck.end(&mut sim, Commit).unwrap();
    sim.audit();
}

#[test]
fn a_leader_takes_writes_again_if_the_controller_does_not_end_its_move() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    propose_end_of_move(&mut sim, scans);
    // Longer than a wind-down, and shorter than the session of a broker whose heartbeats are held up.
    sim.run_for(millis(1100));

    assert!(sim.partition(scans).moving.is_some() && sim.cluster().is_up(A));
    assert_eq!(sim.write_at(A, &truck.pack("taken")), Ok(0));
}
