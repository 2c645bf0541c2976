//! aiokafka sends FindCoordinator on the connection that carries its records, and does not survive
//! the loss of the answer. So the guards against late requests leave that connection open.

use hawser_protocol::batch::Outcome::Abort;
use hawser_protocol::kafka::ErrorCode::NotEnoughReplicas;
use hawser_protocol::kafka::messages::FindCoordinatorRequest;

use crate::late_requests::{lead_elsewhere, under_way};
use crate::stage::*;

const AIOKAFKA: &str = "aiokafka-producer-1";

#[test]
fn aiokafka_keeps_its_connection_through_an_abort() {
    write_after_an_abort(AIOKAFKA);
}

// A known bug: journal/bugs/closure-kills-aiokafka.md
#[test]
#[should_panic(expected = "a lookup behind the write gets no answer")]
fn aiokafka_keeps_its_connection_through_an_abort_under_a_client_id_of_its_applications() {
    write_after_an_abort("billing");
}

fn write_after_an_abort(client_id: &'static str) {
    let (mut sim, mut truck) = under_way();
    let kept = sim.open_with_id(sim.leader(truck.scans).unwrap(), client_id);
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);
    let request = truck.write_request(&sim, "second");

    let first_try = sim.begin_on(&kept, &request, 7);
    let refusal = sim.receipt(&first_try);
    assert!(sim.is_open(&kept), "a lookup behind the write gets no answer");
    // The write may be a late one, until its client shows that it has read the refusal.
    assert_eq!((refusal, truck.bounds(&mut sim)), (Err(NotEnoughReplicas), [2, 2]));

    let repeat = sim.begin_on(&kept, &request, 7);
    assert_eq!(sim.receipt(&repeat), Ok(2));
}

#[test]
fn aiokafkas_late_write_is_no_repeat_of_one_that_was_refused_before_the_abort() {
    let (mut sim, mut truck) = under_way();
    let abandoned = sim.open_with_id(sim.leader(truck.scans).unwrap(), AIOKAFKA);
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);
    let request = truck.write_request(&sim, "second");
    let first_try = sim.begin_on(&abandoned, &request, 7);
    assert_eq!(sim.receipt(&first_try), Err(NotEnoughReplicas));
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);

    let late = sim.begin_on(&abandoned, &request, 7);
    assert_eq!(sim.receipt(&late), Err(NotEnoughReplicas));
}

#[test]
fn a_new_coordinator_does_not_take_aiokafka_for_kafkajs() {
    let (mut sim, truck) = under_way();
    let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
    let kept = sim.open_with_id(heir, AIOKAFKA);
    let lookup = FindCoordinatorRequest::default().with_key_type(1).with_key("truck".into());
    sim.request_on(&kept, &lookup, 1).unwrap();

    lead_elsewhere(&mut sim, truck.log, |sim| assert!(sim.is_open(&kept)));
}
