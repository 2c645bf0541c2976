//! What a broker knew of a producer's connections outlasts the moves of its leaders and coordinators.

use super::*;

fn other_than(sim: &Sim, partition: PartitionId) -> NodeId {
    if sim.leader(partition) == Some(A) { B } else { A }
}

fn transact(sim: &mut Sim, truck: &mut Truck, outcome: Outcome) {
    truck.begin(sim);
    truck.write(sim, "earlier").unwrap();
    truck.end(sim, outcome).unwrap();
}

/// Commits a transaction whose only write goes to a new partition, which `node` leads.
fn commit_elsewhere(sim: &mut Sim, truck: &Truck, node: NodeId, on: &Connection) {
    let scans = sim.create_partition([A, B, C]);
    lead_at(sim, scans, node);
    let mut elsewhere = Truck { scans, sequence: Default::default(), ..*truck };
    elsewhere.begin(sim);
    send(sim, on, &mut elsewhere, "elsewhere").unwrap();
    elsewhere.end(sim, Commit).unwrap();
}

#[test]
fn a_new_leader_takes_a_write_only_on_a_connection_that_was_opened_after_the_last_abort() {
    for has_written in [false, true] {
        let (mut sim, mut truck) = truck(Protocol::V1);
        let heir = other_than(&sim, truck.scans);
        let proxied = sim.open(heir);
        transact(&mut sim, &mut truck, Abort);
        sim.run_for(seconds(1));
        crate::late_requests::lead_elsewhere(&mut sim, truck.log, |_| {});
        let kept = sim.open(heir);
        truck.begin(&mut sim);
        if has_written {
            truck.write(&mut sim, "first").unwrap();
        }
        lead_at(&mut sim, truck.scans, heir);

        let late = send(&mut sim, &proxied, &mut Truck { ..truck }, "aborted");
        assert_eq!(late, Err(ErrorCode::InvalidTxnState));
        assert_eq!(send(&mut sim, &kept, &mut truck, "timely"), Ok(2 + u64::from(has_written)));
    }
}

#[test]
fn a_new_leader_takes_a_write_only_on_a_connection_that_was_used_after_the_last_abort() {
    for aborts_again in [false, true] {
        let (mut sim, mut truck) = truck(Protocol::V1);
        let heir = other_than(&sim, truck.scans);
        let kept = sim.open(heir);
        transact(&mut sim, &mut truck, Abort);
        commit_elsewhere(&mut sim, &truck, heir, &kept);
        transact(&mut sim, &mut truck, if aborts_again { Abort } else { Commit });
        lead_at(&mut sim, truck.scans, heir);

        truck.begin(&mut sim);
        let due = if aborts_again { Err(ErrorCode::InvalidTxnState) } else { Ok(4) };
        assert_eq!(send(&mut sim, &kept, &mut truck, "third"), due);
    }
}

#[test]
fn an_abort_that_wrote_nothing_renews_a_connection_that_has_written_to_another_partition() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let leader = sim.leader(truck.scans).unwrap();
    let kept = sim.open(leader);
    commit_elsewhere(&mut sim, &truck, leader, &kept);
    truck.begin(&mut sim);
    truck.end(&mut sim, Abort).unwrap();

    truck.begin(&mut sim);
    assert_eq!(send(&mut sim, &kept, &mut truck, "first"), Ok(1));
}

#[test]
fn its_commit_is_taken_at_a_second_move_on_a_connection_that_is_past_the_first() {
    for is_new in [true, false] {
        let (mut sim, mut truck) = truck(Protocol::V1);
        let (first, second) = (sim.leader(truck.log).unwrap(), other_than(&sim, truck.log));
        let mut kept = sim.open(first);
        truck.begin(&mut sim);
        lead_at(&mut sim, truck.log, second);
        truck.end(&mut sim, Commit).unwrap();
        lead_at(&mut sim, truck.scans, first);
        let (control, add) = (sim.open(second), truck.add_request(&sim));
        sim.request_on(&control, &add, 1).unwrap();
        if is_new {
            sim.run_for(seconds(1));
            kept = sim.open(first);
        } else {
            send(&mut sim, &kept, &mut truck, "second").unwrap();
        }
        sim.request_on(&control, &truck.end_request(Commit), 1).unwrap();
        sim.request_on(&control, &add, 1).unwrap();
        lead_at(&mut sim, truck.log, first);

        let ended = sim.request_on(&kept, &truck.end_request(Commit), 1);
        assert_eq!(ended.map(|it| it.error_code), Ok(0));
    }
}

// A known bug: journal/bugs/kafkajs-is-refused-what-looks-late.md
#[test]
#[should_panic = "left: Err(InvalidTxnState)"]
fn its_first_write_after_an_abort_that_wrote_nothing_is_taken() {
    let (mut sim, mut truck, kept) = after_an_empty_abort();
    assert_eq!(send(&mut sim, &kept, &mut truck, "first"), Ok(1));
}

// The same bug.
#[test]
#[should_panic = "left: Err(InvalidTxnState)"]
fn its_first_write_after_an_abort_is_taken_although_another_send_is_behind_it() {
    let (mut sim, mut truck, kept) = after_an_empty_abort();
    let pending = sim.begin_on(&kept, &without_key(&sim, &mut truck, "first"), PRODUCE_VERSION);
    sim.begin_on(&kept, &MetadataRequest::default(), 6);

    assert_eq!(sim.receipt(&pending), Ok(1));
}

// The same bug.
#[test]
#[should_panic = "left: Err(InvalidTxnState)"]
fn the_connection_that_brought_its_abort_takes_a_write_after_the_coordinator_has_moved() {
    let (mut sim, mut truck, coordinator) = truck_of_one_broker();
    let (kept, heir) = (sim.open(coordinator), other_than(&sim, truck.log));
    sim.request_on(&kept, &truck.add_request(&sim), 1).unwrap();
    sim.request_on(&kept, &truck.end_request(Abort), 1).unwrap();
    lead_at(&mut sim, truck.log, heir);
    truck.begin(&mut sim);

    assert_eq!(send(&mut sim, &kept, &mut truck, "second"), Ok(1));
}

// The same bug.
#[test]
#[should_panic = "left: Err(InvalidTxnState)"]
fn a_new_leader_takes_its_first_write_on_a_connection_that_has_been_idle_since_an_abort() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let heir = other_than(&sim, truck.scans);
    let kept = sim.open(heir);
    [Abort, Commit].into_iter().for_each(|it| transact(&mut sim, &mut truck, it));
    truck.begin(&mut sim);
    lead_at(&mut sim, truck.scans, heir);

    assert_eq!(send(&mut sim, &kept, &mut truck, "third"), Ok(4));
}

// The same bug.
#[test]
#[should_panic = "left: Err(NetworkException)"]
fn its_commit_is_taken_at_a_second_move_on_a_connection_that_has_been_idle_since_the_first() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let kept = sim.open(sim.leader(truck.log).unwrap());
    sim.request_on(&kept, &truck.add_request(&sim), 1).unwrap();
    crate::late_requests::lead_elsewhere(&mut sim, truck.log, |sim| {
        truck.end(sim, Commit).unwrap();
        truck.begin(sim);
    });

    let ended = sim.request_on(&kept, &truck.end_request(Commit), 1);
    assert_eq!(ended.map(|it| it.error_code), Ok(0));
}
