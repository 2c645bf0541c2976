//! aiokafka sends FindCoordinator on the connection that carries its records, and does not survive
//! the loss of the answer. So the guards against late requests spare a lookup that follows a write.

use hawser_protocol::batch::Outcome::Abort;
use hawser_protocol::kafka::ErrorCode::NotEnoughReplicas;
use hawser_protocol::kafka::messages::FindCoordinatorRequest;
use hawser_sim::story::Connection;

use crate::late_requests::{lead_elsewhere, under_way, write};
use crate::stage::*;
use crate::transactions::Truck;

const AIOKAFKA: &str = "aiokafka-producer-1";
/// A client id that an application has set.
const OWN_ID: &str = "billing";

fn connect(sim: &mut Sim, node: NodeId, client_id: &'static str) -> Connection {
    sim.open_with_id(node, client_id, 0)
}

fn lookup() -> FindCoordinatorRequest {
    FindCoordinatorRequest::default().with_key_type(1).with_key("truck".into())
}

/// It sends no lookup while it waits for an abort.
#[test]
fn aiokafka_meets_no_closure_and_no_refusal_once_its_abort_is_answered() {
    for client_id in [AIOKAFKA, OWN_ID] {
        let (mut sim, mut truck) = under_way();
        let leader = sim.leader(truck.scans).unwrap();
        let mut connection = connect(&mut sim, leader, client_id);
        let request = truck.write_request(&sim, "aborted");
        write(&mut sim, &connection, &request).unwrap();
        truck.end(&mut sim, Abort).unwrap();
        if !sim.is_open(&connection) {
            connection = connect(&mut sim, leader, client_id);
        }
        truck.begin(&mut sim);

        let request = truck.write_request(&sim, "second");
        let stored = write(&mut sim, &connection, &request);
        sim.run_for(seconds(1));
        assert!(sim.is_open(&connection), "a lookup that crosses the closure gets no answer");
        assert_eq!(stored, Ok(3));
    }
}

#[test]
fn aiokafkas_lookup_behind_its_first_write_after_an_abort_is_answered() {
    let (mut sim, mut truck) = under_way();
    let leader = sim.leader(truck.scans).unwrap();
    let kept = connect(&mut sim, leader, OWN_ID);
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);
    let request = truck.write_request(&sim, "second");

    let answers = sim.begin_on(&kept, &request, 7);
    sim.begin_on(&kept, &lookup(), 1);
    assert_eq!(sim.receipt(&answers), Err(NotEnoughReplicas));
    sim.run_for(millis(100));
    let found = sim.finish::<FindCoordinatorRequest>(&answers);
    assert!(found.is_ok(), "a lookup behind the write gets no answer");
    assert!(!sim.is_open(&kept), "the closure is left to the repeat");

    let renewed = connect(&mut sim, leader, OWN_ID);
    let repeat = sim.begin_on(&renewed, &request, 7);
    assert_eq!(sim.receipt(&repeat), Ok(2));
}

#[test]
fn the_late_copies_of_a_client_that_passes_for_aiokafka_are_kept_out() {
    for client_id in [OWN_ID, AIOKAFKA] {
        let (mut sim, mut truck) = under_way();
        let leader = sim.leader(truck.scans).unwrap();
        let abandoned = connect(&mut sim, leader, client_id);
        let late = Truck { ..truck }.write_request(&sim, "aborted");
        truck.end(&mut sim, Abort).unwrap();
        truck.begin(&mut sim);

        // The second copy waits behind the lookup, and so for as long as a true repeat would.
        sim.begin_on(&abandoned, &late, 7);
        sim.begin_on(&abandoned, &lookup(), 1);
        sim.begin_on(&abandoned, &late, 7);
        sim.run_for(seconds(2));

        assert_eq!(truck.bounds(&mut sim), [2, 2], "the aborted write is in the next transaction");
    }
}

#[test]
fn a_new_coordinator_does_not_take_aiokafka_for_kafkajs() {
    for client_id in [AIOKAFKA, OWN_ID] {
        let (mut sim, truck) = under_way();
        let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
        let kept = connect(&mut sim, heir, client_id);
        sim.request_on(&kept, &lookup(), 1).unwrap();

        lead_elsewhere(&mut sim, truck.log, |sim| assert!(sim.is_open(&kept)));
    }
}

#[test]
fn a_stopping_broker_closes_aiokafkas_connections_before_its_handover_sets_off_lookups() {
    let (mut sim, truck) = under_way();
    let coordinator = sim.leader(truck.log).unwrap();
    let (aiokafka, other) = (connect(&mut sim, coordinator, OWN_ID), sim.open(coordinator));

    sim.stop(coordinator);
    sim.run_for(millis(50));

    assert_eq!([aiokafka, other].map(|it| sim.is_open(&it)), [false, true]);
}
