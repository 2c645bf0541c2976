//! A returned broker takes its leadership back, and no producer has to back off. See
//! `journal/bugs/returned-broker-stalls-writes.md`.

use hawser_protocol::kafka::messages::ProduceRequest;
use hawser_protocol::peer::admin::Request;

use crate::stage::*;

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
fn neither_leader_waits_long_for_the_other() {
    let (mut sim, scans, mut truck, former) = after_a_return();
    elect(&mut sim, scans, former, &[A]);
    let pending = sim.send(former, &truck.pack("refused"));
    sim.run_for(millis(120));
    assert!(pending.is_answered());

    let (mut sim, scans, mut truck, _) = after_a_return();
    elect(&mut sim, scans, A, &[B, C]);
    sim.run_for(millis(120));
    sim.send(A, &truck.pack("taken"));
    sim.run_until(|sim| sim.on_disk(scans, A) == 2);
}
