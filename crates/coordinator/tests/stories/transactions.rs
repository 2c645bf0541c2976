//! Transactional ids: fencing, retries, timeouts and markers.

use hawser_coordinator::transactions::Call;
use hawser_coordinator::{Reply, Ticket, Transactions};
use hawser_model::metadata::Record;
use hawser_model::{PartitionId, ProducerIdentity};
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::peer::transaction::{Claim, Delivery, Marker, OpenTransaction, Protocol};

use crate::stage::{DAY, SECOND, Stage, at};

const TRUCK: &str = "truck-17";

type Answer = Result<ProducerIdentity, ErrorCode>;

fn init(former: Option<ProducerIdentity>) -> Call {
    Call::Init { timeout: 60 * SECOND, former }
}

fn add(producer: ProducerIdentity, partitions: &[PartitionId]) -> Call {
    Call::Add { producer, partitions: partitions.to_vec() }
}

pub fn end(producer: ProducerIdentity, outcome: Outcome, protocol: Protocol) -> Call {
    Call::End { producer, outcome, protocol }
}

impl Stage<Transactions> {
    fn send(&mut self, call: Call) -> Ticket {
        self.ask(|transactions, context, ticket| {
            transactions.call(context, TRUCK, ticket, None, call)
        })
    }

    fn answer(&self, ticket: Ticket) -> Option<Answer> {
        self.reply(ticket).map(|reply| match reply {
            Reply::Granted(granted) => Ok(granted.producer),
            Reply::Refused(code) => Err(*code),
            other => panic!("{other:?} answers no call"),
        })
    }

    pub fn call(&mut self, call: Call) -> Answer {
        let ticket = self.send(call);
        self.answer(ticket).expect("the call is answered at once")
    }

    fn acknowledge(&mut self, marker: Marker, partitions: &[PartitionId]) {
        let receipt = Delivery {
            transactional_id: TRUCK.into(),
            marker,
            partitions: partitions.to_vec(),
            loss_ends: Default::default(),
            offset_adds: Default::default(),
        };
        self.act(|transactions, context| transactions.delivered(context, &receipt));
    }

    /// Every leader commits the latest marker.
    pub fn deliver(&mut self) -> Marker {
        let delivery = self.deliveries.pop().expect("a marker is on its way");
        self.deliveries.clear();
        self.acknowledge(delivery.marker, &delivery.partitions);
        delivery.marker
    }

    fn state(&self) -> String {
        let described = self.machine.describe(TRUCK, &self.cluster);
        described.map_or("Dead".into(), |described| described.transaction_state.to_string())
    }
}

/// The producer "truck" has a transaction open in two partitions.
pub fn under_way() -> (Stage<Transactions>, ProducerIdentity, [PartitionId; 2]) {
    let mut stage = Stage::<Transactions>::new();
    let both = [at(stage.topic("scans", 1), 0), at(stage.topic("invoices", 1), 0)];
    let truck = stage.call(init(None)).unwrap();
    stage.call(add(truck, &both)).unwrap();
    (stage, truck, both)
}

#[test]
fn a_restarted_producer_aborts_its_transaction_and_fences_its_old_epoch() {
    let (mut stage, old, both) = under_way();
    let reboot = stage.send(init(None));
    assert_eq!(stage.answer(reboot), None, "not before the old transaction is gone");

    let marker = stage.deliver();
    let new = stage.answer(reboot).unwrap().unwrap();
    assert!(marker.outcome == Abort && old < marker.producer && marker.producer < new);

    stage.fail_over();
    for call in [
        add(old, &both),
        end(old, Commit, Protocol::V1),
        end(old, Abort, Protocol::V2),
        init(Some(old)),
    ] {
        assert_eq!(stage.call(call), Err(ProducerFenced));
    }
}

#[test]
fn markers_go_out_until_every_partition_has_one_whoever_coordinates() {
    let (mut stage, truck, [scans, invoices]) = under_way();
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();
    let marker = stage.deliveries[0].marker;

    stage.fail_over();
    stage.acknowledge(marker, &[scans]);
    stage.pass(120 * SECOND);
    assert_eq!(stage.deliveries.last().unwrap().partitions, [invoices]);

    assert_eq!((stage.deliver(), stage.state().as_str()), (marker, "CompleteCommit"));
}

#[test]
fn a_deleted_topic_does_not_hold_a_transaction_up() {
    let (mut stage, truck, [scans, invoices]) = under_way();
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();
    stage.acknowledge(stage.deliveries[0].marker, &[scans]);
    stage.cluster.apply(&Record::RemoveTopic(invoices.topic));
    stage.pass(SECOND);
    assert_eq!(stage.state(), "CompleteCommit");
}

#[test]
fn a_late_acknowledgement_does_not_stand_for_the_next_marker() {
    let (mut stage, truck, both) = under_way();
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();
    let first = stage.deliver();
    stage.call(add(truck, &both)).unwrap();
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();

    stage.acknowledge(first, &both);

    assert_eq!(stage.state(), "PrepareCommit");
    assert!(stage.deliver().serial.is_after(first.serial));
}

#[test]
fn the_next_transaction_waits_for_the_markers_but_not_for_ever() {
    let (mut stage, truck, both) = under_way();
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();
    let impatient = stage.send(add(truck, &both));
    stage.pass(3 * SECOND);
    assert_eq!(stage.answer(impatient), Some(Err(ConcurrentTransactions)));

    let retry = stage.send(add(truck, &both));
    stage.deliver();
    assert_eq!((stage.answer(retry), stage.state().as_str()), (Some(Ok(truck)), "Ongoing"));
}

#[test]
fn a_write_is_verified_only_while_its_partition_is_in_an_open_transaction() {
    let (mut stage, producer, [scans, _]) = under_way();
    let verify = |partition| Call::Verify { producer, partitions: vec![partition] };
    assert_eq!(stage.call(verify(scans)), Ok(producer));
    assert_eq!(stage.call(verify(at(scans.topic, 1))), Err(InvalidTxnState));
    let abort = stage.send(end(producer, Abort, Protocol::V1));
    assert_eq!(stage.call(verify(scans)), Err(InvalidTxnState));
    assert_eq!(stage.answer(abort), None, "a v1 abort is answered after its markers");
    stage.deliver();
    assert_eq!(stage.answer(abort), Some(Ok(producer)));
}

#[test]
fn a_repeated_end_gets_the_same_answer_and_a_contrary_one_is_refused() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let (mut stage, truck, _) = under_way();
        let answer = stage.call(end(truck, Commit, protocol));
        stage.fail_over();
        assert_eq!(stage.call(end(truck, Commit, protocol)), answer);
        stage.deliver();
        assert_eq!(stage.call(end(truck, Commit, protocol)), answer);
        assert!(stage.call(end(truck, Abort, protocol)).is_err());
        assert_eq!(stage.state(), "CompleteCommit");
    }
}

#[test]
fn a_delayed_end_cannot_end_the_next_transaction_of_transactions_v2() {
    let (mut stage, truck, both) = under_way();
    let bumped = stage.call(end(truck, Commit, Protocol::V2)).unwrap();
    stage.deliver();
    stage.call(add(bumped, &both)).unwrap();

    assert_eq!(stage.call(end(truck, Commit, Protocol::V2)), Err(ProducerFenced));
    assert_eq!(stage.state(), "Ongoing");
}

#[test]
fn a_transaction_times_out_on_time_across_a_failover_and_its_producer_can_recover() {
    let (mut stage, truck, _) = under_way();
    stage.pass(59 * SECOND);
    stage.fail_over();
    assert_eq!(stage.state(), "Ongoing");
    stage.pass(SECOND);
    let marker = stage.deliver();

    assert_eq!(stage.call(end(truck, Commit, Protocol::V1)), Err(ProducerFenced));
    assert_eq!((marker.outcome, stage.call(init(Some(truck)))), (Abort, Ok(marker.producer)));
}

#[test]
fn a_producer_whose_epochs_run_out_gets_a_new_id() {
    let (mut stage, mut truck, both) = under_way();
    let first_id = truck.id;
    let (last, marker) = loop {
        let last = truck;
        truck = stage.call(end(last, Commit, Protocol::V2)).unwrap();
        let marker = stage.deliver();
        if truck.id != first_id {
            break (last, marker);
        }
        stage.call(add(truck, &both)).unwrap();
    };
    assert_eq!((marker.producer.id, marker.producer.epoch.to_wire()), (first_id, i16::MAX));
    assert_eq!((stage.call(end(last, Commit, Protocol::V2)), truck.epoch.get()), (Ok(truck), 0));
}

#[test]
fn a_retired_producer_id_is_claimed_for_as_long_as_its_marker_is_on_its_way() {
    let (mut stage, truck, both) = under_way();
    let claim = |stage: &mut Stage<Transactions>, partition, spans_loss| {
        let (producer, last_marker) = (truck.id, Default::default());
        let open = [OpenTransaction {
            partition,
            producer,
            last_marker,
            spans_loss,
            is_next: false,
            is_unmarked: false,
        }];
        let ticket = stage.ask(|it, context, ticket| it.claim(context, ticket, &open));
        let Some(Reply::Claims(claims)) = stage.reply(ticket) else { panic!("no answer") };
        claims[0].1.clone()
    };
    let retired = Claim::Retired {
        transactional_id: TRUCK.into(),
        outcome: Some(Commit),
        last_commit: Some(hawser_model::TransactionSerial::new(1)),
    };
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();
    assert_eq!(claim(&mut stage, both[1], false), Claim::Live);

    assert_eq!(claim(&mut stage, both[0], true), retired);
    stage.fail_over();

    assert_eq!(claim(&mut stage, both[1], false), Claim::Marking);
    assert_eq!(stage.deliveries.last().unwrap().partitions, [both[1]]);
    stage.deliver();
    assert_eq!(claim(&mut stage, both[0], true), retired);
    assert_eq!(stage.call(add(truck, &both)), Err(ProducerFenced));
    assert_ne!(stage.call(init(None)).unwrap().id, truck.id);
}

#[test]
fn an_open_transactions_start_time_stays_although_the_date_and_the_cluster_time_drift_apart() {
    let (mut stage, truck, _) = under_way();
    let start = |stage: &Stage<Transactions>| {
        stage.machine.describe(TRUCK, &stage.cluster).unwrap().transaction_start_time_ms
    };
    let (began, more) = (stage.now.wall.get(), stage.topic("more", 2));

    for (index, drift_ms) in [(0, 1000), (1, -3000)] {
        stage.now.wall = stage.now.wall.plus_millis(drift_ms);
        stage.fail_over();
        stage.call(add(truck, &[at(more, index)])).unwrap();
        assert_eq!(start(&stage), began);
    }
}

#[test]
fn an_id_is_forgotten_after_a_week_of_silence() {
    let (mut stage, truck, both) = under_way();
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();
    stage.deliver();
    stage.pass(6 * DAY);
    stage.fail_over();
    assert_eq!(stage.state(), "CompleteCommit");
    stage.pass(DAY);
    stage.fail_over();
    assert_eq!(stage.call(add(truck, &both)), Err(InvalidProducerIdMapping));
}

#[test]
fn a_repeated_end_counts_as_a_use_of_the_id() {
    let (mut stage, truck, _) = under_way();
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();
    stage.deliver();
    stage.pass(6 * DAY);
    stage.call(end(truck, Commit, Protocol::V1)).unwrap();

    stage.pass(6 * DAY);
    assert_eq!(stage.state(), "CompleteCommit");
}

#[test]
fn after_a_loss_the_producer_of_an_id_that_has_left_no_record_is_fenced() {
    let (mut stage, truck, both) = under_way();
    stage.machine = Transactions::default();
    hawser_coordinator::Machine::replay_truncation(&mut stage.machine);

    for call in [end(truck, Commit, Protocol::V1), add(truck, &both), init(Some(truck))] {
        assert_eq!(stage.call(call), Err(ProducerFenced));
    }
    assert_ne!(stage.call(init(None)).unwrap().id, truck.id);
}
