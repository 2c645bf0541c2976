//! A leader tells the controller of the producers that a change of broker would harm.

use std::cell::Cell;
use std::rc::Rc;

use hawser_protocol::peer::control::FromBroker;
use hawser_sim::clients::requests;

use super::*;

fn is_reported(write: impl Fn(&mut Sim, PartitionId, &mut Sender)) -> bool {
    let (mut sim, scans, mut truck) = three_replicas_in(crate::groups::setup());
    let is_seen = Rc::new(Cell::new(false));
    let seen = is_seen.clone();
    sim.lose(move |packet| {
        if let Some(Message::ToController(FromBroker::Heartbeat(it))) = &packet.message {
            seen.set(seen.get() || it.replicas.iter().any(|it| it.has_fragile_writer));
        }
        false
    });
    write(&mut sim, scans, &mut truck);
    sim.run_for(seconds(3));
    assert!(sim.on_disk(scans, A) > 0);
    is_seen.get()
}

fn request_for(sim: &Sim, parcel: &Parcel) -> ProduceRequest {
    requests::produce(&[(&sim.target(parcel.partition), &parcel.batch)], seconds(10))
}

#[test]
fn kafkajs_is_fragile_but_no_other_client_of_its_version_that_gives_no_name() {
    for is_kafkajs in [true, false] {
        let is_reported = is_reported(|sim, _, truck| {
            let (connection, request) = (sim.open(A), request_for(sim, &truck.pack("scan")));
            let request = if is_kafkajs { requests::as_from_kafkajs(request) } else { request };
            sim.request_on(&connection, &request, 7).unwrap();
        });
        assert_eq!(is_reported, is_kafkajs);
    }
}

#[test]
fn a_producer_that_wants_no_answer_is_fragile() {
    assert!(is_reported(|sim, scans, _| {
        let request = request_for(sim, &Parcel::plain(scans, "scan")).with_acks(0);
        sim.begin(A, &request, 9);
    }));
}

#[test]
fn a_producer_without_idempotence_that_awaits_each_answer_is_not_fragile() {
    assert!(!is_reported(|sim, scans, _| {
        let write = sim.connect_to(A);
        assert_eq!(["one", "two"].map(|it| write(sim, &Parcel::plain(scans, it))), [Ok(0), Ok(1)]);
    }));
}

#[test]
fn a_transactional_producer_is_fragile_if_it_is_librdkafkas() {
    for (software, is_fragile) in [("librdkafka 2.16.0", true), ("apache-kafka-java 4.4.0", false)]
    {
        let is_reported = is_reported(|sim, scans, _| {
            let mut truck = crate::transactions::Truck::new(sim, "truck", Protocol::V1, scans);
            truck.begin(sim);
            let (connection, request) =
                (sim.open_as(A, software), truck.write_request(sim, "scan"));
            sim.request_on(&connection, &request, 9).unwrap();
        });
        assert_eq!(is_reported, is_fragile, "{software}");
    }
}
