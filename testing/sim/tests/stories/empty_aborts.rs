//! In transactions v1, an abort of a transaction that its coordinator has not opened succeeds, unless
//! it may be meant for one that was committed.

use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::kafka::ErrorCode::{
    ConcurrentTransactions, InvalidProducerEpoch, InvalidProducerIdMapping, InvalidTxnState,
    ProducerFenced,
};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::story::Connection;

use crate::late_requests::{connect_librdkafka, lead_elsewhere, under_way};
use crate::stage::*;
use crate::transactions::{Truck, is_marker, result, truck};

#[test]
fn librdkafka_may_abort_a_transaction_of_which_its_new_epoch_has_heard_nothing() {
    let (mut sim, truck) = truck(Protocol::V1);
    let control = connect_librdkafka(&mut sim, truck.log);
    let mut end = |outcome| {
        result(sim.request_on(&control, &truck.end_request(outcome), 1).unwrap().error_code)
    };

    assert_eq!(end(Commit), Err(InvalidTxnState));
    // After this error it takes a new epoch, and tells its application that the abort succeeded.
    assert_eq!(end(Abort), Err(InvalidProducerIdMapping));
}

/// Returns the connection on which the truck has committed.
fn committed_by_librdkafka(sim: &mut Sim, truck: &Truck) -> Connection {
    let control = connect_librdkafka(sim, truck.log);
    assert_eq!(end_on(sim, &control, truck, Commit), Ok(()));
    control
}

fn end_on(sim: &mut Sim, on: &Connection, truck: &Truck, it: Outcome) -> Result<(), ErrorCode> {
    result(sim.request_on(on, &truck.end_request(it), 1)?.error_code)
}

#[test]
fn librdkafka_may_abort_a_transaction_whose_add_its_abort_has_overtaken() {
    let (mut sim, truck) = under_way();
    let abandoned = committed_by_librdkafka(&mut sim, &truck);
    sim.run_for(seconds(30));
    let control = connect_librdkafka(&mut sim, truck.log);
    assert_eq!(end_on(&mut sim, &control, &truck, Abort), Err(ConcurrentTransactions));

    sim.run_for(seconds(5));
    sim.request_on(&abandoned, &truck.add_request(&sim), 0).unwrap();

    assert_eq!(end_on(&mut sim, &control, &truck, Abort), Err(InvalidProducerIdMapping));
}

#[test]
fn librdkafka_may_abort_a_transaction_whose_add_was_refused() {
    let (mut sim, truck) = under_way();
    sim.lose(is_marker);
    let control = committed_by_librdkafka(&mut sim, &truck);
    let added = sim.request_on(&control, &truck.add_request(&sim), 0).unwrap();
    let code = added.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code;
    assert_eq!(result(code), Err(ConcurrentTransactions));

    assert_eq!(end_on(&mut sim, &control, &truck, Abort), Err(InvalidProducerIdMapping));
}

#[test]
fn librdkafka_is_never_told_that_it_has_aborted_what_it_committed() {
    let (mut sim, truck) = under_way();
    committed_by_librdkafka(&mut sim, &truck);
    let control = connect_librdkafka(&mut sim, truck.log);

    assert_eq!(end_on(&mut sim, &control, &truck, Abort), Err(ConcurrentTransactions));
    sim.run_for(seconds(20));
    assert_eq!(end_on(&mut sim, &control, &truck, Abort), Err(InvalidTxnState));
}

#[test]
fn librdkafka_may_abort_a_transaction_of_which_only_its_former_coordinator_has_heard() {
    let (mut sim, truck) = under_way();
    let former = committed_by_librdkafka(&mut sim, &truck);

    lead_elsewhere(&mut sim, truck.log, |sim| {
        sim.request_on(&former, &truck.add_request(sim), 0).unwrap();
        sim.run_for(millis(100));

        let control = connect_librdkafka(sim, truck.log);
        assert_eq!(end_on(sim, &control, &truck, Abort), Err(InvalidProducerIdMapping));
    });
}

#[test]
fn a_late_add_at_its_former_coordinator_excuses_no_abort_of_what_was_committed_since() {
    let (mut sim, truck) = under_way();
    let former = committed_by_librdkafka(&mut sim, &truck);

    lead_elsewhere(&mut sim, truck.log, |sim| {
        let control = connect_librdkafka(sim, truck.log);
        sim.request_on(&control, &truck.add_request(sim), 0).unwrap();
        assert_eq!(end_on(sim, &control, &truck, Commit), Ok(()));
        sim.request_on(&former, &truck.add_request(sim), 0).unwrap();
        sim.run_for(millis(100));

        assert_eq!(end_on(sim, &control, &truck, Abort), Err(InvalidTxnState));
    });
}

/// Returns a connection to a broker that has been the coordinator for a while, after the truck's commit.
fn idle_through_a_restart(sim: &mut Sim, truck: &Truck) -> Connection {
    let mut interim = None;
    committed_by_librdkafka(sim, truck);
    lead_elsewhere(sim, truck.log, |sim| interim = Some(connect_librdkafka(sim, truck.log)));
    interim.unwrap()
}

fn abort_after_add_on(sim: &mut Sim, on: &Connection, truck: &Truck) -> Result<(), ErrorCode> {
    sim.request_on(on, &truck.add_request(sim), 0).unwrap();
    sim.run_for(millis(100));
    let control = connect_librdkafka(sim, truck.log);
    end_on(sim, &control, truck, Abort)
}

#[test]
fn librdkafka_may_abort_a_transaction_of_which_only_an_interim_coordinator_has_heard() {
    let (mut sim, truck) = under_way();
    let interim = idle_through_a_restart(&mut sim, &truck);
    lead_elsewhere(&mut sim, truck.log, |_| {});

    assert_eq!(abort_after_add_on(&mut sim, &interim, &truck), Err(InvalidProducerIdMapping));
}

#[test]
fn a_late_add_at_an_interim_coordinator_excuses_no_abort_of_what_was_committed_since() {
    let (mut sim, truck) = under_way();
    let interim = idle_through_a_restart(&mut sim, &truck);
    let control = connect_librdkafka(&mut sim, truck.log);
    sim.request_on(&control, &truck.add_request(&sim), 0).unwrap();
    assert_eq!(end_on(&mut sim, &control, &truck, Commit), Ok(()));
    assert_eq!(abort_after_add_on(&mut sim, &interim, &truck), Err(ConcurrentTransactions));

    lead_elsewhere(&mut sim, truck.log, |_| {});
    assert_eq!(abort_after_add_on(&mut sim, &interim, &truck), Err(InvalidTxnState));
}

/// Its abort waits that long if a batch is refused while it is under way.
#[test]
fn librdkafka_may_abort_a_transaction_that_has_timed_out_unless_another_has_replaced_it() {
    let (mut sim, mut truck) = under_way();
    sim.run_for(seconds(30));
    let control = connect_librdkafka(&mut sim, truck.log);
    let mut renewal = Truck::init_request(truck.name);
    renewal.producer_id = truck.identity.id.to_wire().into();
    renewal.producer_epoch = truck.identity.epoch.to_wire();

    assert_eq!(end_on(&mut sim, &control, &truck, Commit), Err(InvalidProducerEpoch));
    assert_eq!(truck.end(&mut sim, Abort), Err(ProducerFenced), "others would keep their epoch");
    let control = connect_librdkafka(&mut sim, truck.log);
    assert_eq!(end_on(&mut sim, &control, &truck, Abort), Err(InvalidProducerIdMapping));
    assert_eq!(sim.request_on(&control, &renewal, 4).unwrap().error_code, 0);

    let successor = Truck::new(&mut sim, truck.name, Protocol::V1, truck.scans);
    successor.begin(&mut sim);
    sim.run_for(seconds(30));
    assert_eq!(end_on(&mut sim, &control, &truck, Abort), Err(InvalidProducerEpoch));
}

// A known bug: journal/bugs/empty-abort-kills-librdkafka.md
#[test]
#[should_panic(expected = "the abort is fatal")]
fn librdkafka_may_abort_a_transaction_of_which_nothing_was_heard_since_a_commit() {
    let (mut sim, mut truck) = under_way();
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(1));
    let control = connect_librdkafka(&mut sim, truck.log);

    _ = end_on(&mut sim, &control, &truck, Abort);
    sim.run_for(seconds(20));

    let ended = end_on(&mut sim, &control, &truck, Abort);
    assert_ne!(ended, Err(InvalidTxnState), "the abort is fatal");
}
