//! No transaction hangs or tears, however late a write, an end or a marker arrives.

use hawser_model::metadata::Topic;
use hawser_model::{ProducerIdentity, Sequence};
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use hawser_protocol::kafka::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::write_txn_markers_request::{
    WritableTxnMarker, WritableTxnMarkerTopic,
};
use hawser_protocol::kafka::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, EndTxnRequest, FetchRequest,
    InitProducerIdRequest, ProduceRequest, TxnOffsetCommitRequest, WriteTxnMarkersRequest,
};
use hawser_protocol::peer::transaction::{self, Protocol};
use hawser_sim::clients::requests::{self, LATEST};

use crate::compaction::EAGER;
use crate::groups::{GROUP, coordinate, fetch_offset, setup};
use crate::late_requests::lead_elsewhere;
use crate::retries::producers_in_memory;
use crate::stage::*;

/// A transactional producer that writes to one partition, which its coordinator does not lead.
pub struct Truck {
    pub name: &'static str,
    pub protocol: Protocol,
    pub identity: ProducerIdentity,
    pub sequence: Sequence,
    pub scans: PartitionId,
    pub log: PartitionId,
}

pub fn truck(protocol: Protocol) -> (Sim, Truck) {
    truck_with(protocol, &[])
}

pub fn truck_with(protocol: Protocol, settings: &[(&'static str, &str)]) -> (Sim, Truck) {
    truck_in(setup(), protocol, settings)
}

pub fn truck_in(
    setup: Setup,
    protocol: Protocol,
    settings: &[(&'static str, &str)],
) -> (Sim, Truck) {
    let mut sim = Sim::with(setup);
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    let brokers = if sim.leader(log) == Some(A) { [B, C, A] } else { [A, B, C] };
    let scans = sim.create_partition_with(brokers, settings);
    let truck = Truck::new(&mut sim, "truck", protocol, scans);
    (sim, truck)
}

fn at_leader<R: Call>(sim: &mut Sim, id: PartitionId, request: &R, version: i16) -> R::Response {
    sim.request(sim.leader(id).unwrap(), request, version).unwrap()
}

pub fn result(code: i16) -> Result<(), ErrorCode> {
    ErrorCode::try_from_code(code).map_or(Ok(()), Err)
}

impl Truck {
    pub fn new(sim: &mut Sim, name: &'static str, protocol: Protocol, scans: PartitionId) -> Self {
        let log = coordinate(sim, Topic::TRANSACTIONS);
        let granted = at_leader(sim, log, &Self::init_request(name), 5);
        let identity =
            ProducerIdentity::from_wire(*granted.producer_id, granted.producer_epoch).unwrap();
        Self { name, protocol, identity, sequence: Sequence::ZERO, scans, log }
    }

    pub fn init_request(name: &'static str) -> InitProducerIdRequest {
        InitProducerIdRequest::default()
            .with_transactional_id(Some(StrBytes::from(name).into()))
            .with_transaction_timeout_ms(20_000)
    }

    fn name<T: From<StrBytes>>(&self) -> T {
        T::from(self.name.into())
    }

    pub fn add_request(&self, sim: &Sim) -> AddPartitionsToTxnRequest {
        let topic = AddPartitionsToTxnTopic::default().with_name(sim.target(self.scans).topic);
        AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(self.name())
            .with_v3_and_below_producer_id(self.identity.id.to_wire().into())
            .with_v3_and_below_producer_epoch(self.identity.epoch.to_wire())
            .with_v3_and_below_topics(vec![topic.with_partitions(vec![0])])
    }

    pub fn add_offsets_request(&self) -> AddOffsetsToTxnRequest {
        AddOffsetsToTxnRequest::default()
            .with_transactional_id(self.name())
            .with_group_id(GROUP.into())
            .with_producer_id(self.identity.id.to_wire().into())
            .with_producer_epoch(self.identity.epoch.to_wire())
    }

    pub fn begin(&self, sim: &mut Sim) {
        let request = self.add_request(sim);
        let added = at_leader(sim, self.log, &request, 3).results_by_topic_v3_and_below;
        assert_eq!(added[0].results_by_partition[0].partition_error_code, 0);
    }

    pub fn write_request(&mut self, sim: &Sim, value: &str) -> ProduceRequest {
        let ProducerIdentity { id, epoch } = self.identity;
        let builder =
            Builder::new().transactional(Stamp { id, epoch, sequence: Some(self.sequence) });
        let bytes = Some(value.as_bytes());
        let batch = builder.record(sim.true_wall_time(), bytes, bytes).finish();
        self.sequence = self.sequence.plus(1);
        let request = requests::produce(&[(&sim.target(self.scans), &batch)], seconds(10));
        request.with_transactional_id(Some(self.name()))
    }

    fn send(&mut self, sim: &mut Sim, value: &str) -> Pending {
        let request = self.write_request(sim, value);
        let version = if self.protocol == Protocol::V1 { 9 } else { 12 };
        let leader = sim.leader(self.scans).unwrap();
        sim.begin(leader, &request, version)
    }

    pub fn write(&mut self, sim: &mut Sim, value: &str) -> Result<u64, ErrorCode> {
        let pending = self.send(sim, value);
        sim.receipt(&pending)
    }

    pub fn offset_request(&self, sim: &Sim, offset: i64) -> TxnOffsetCommitRequest {
        let partition = TxnOffsetCommitRequestPartition::default().with_committed_offset(offset);
        let topic = TxnOffsetCommitRequestTopic::default().with_name(sim.target(self.scans).topic);
        TxnOffsetCommitRequest::default()
            .with_transactional_id(self.name())
            .with_group_id(GROUP.into())
            .with_producer_id(self.identity.id.to_wire().into())
            .with_producer_epoch(self.identity.epoch.to_wire())
            .with_topics(vec![topic.with_partitions(vec![partition])])
    }

    /// Commits an offset of the partition that it writes to, as part of its transaction.
    pub fn commit_offset(&self, sim: &mut Sim, offsets: PartitionId, offset: i64) {
        let request = self.offset_request(sim, offset);
        assert_eq!(at_leader(sim, offsets, &request, 5).topics[0].partitions[0].error_code, 0);
    }

    pub fn end_request(&self, outcome: Outcome) -> EndTxnRequest {
        EndTxnRequest::default()
            .with_transactional_id(self.name())
            .with_producer_id(self.identity.id.to_wire().into())
            .with_producer_epoch(self.identity.epoch.to_wire())
            .with_committed(outcome == Commit)
    }

    pub fn end(&mut self, sim: &mut Sim, outcome: Outcome) -> Result<(), ErrorCode> {
        let request = self.end_request(outcome);
        let version = if self.protocol == Protocol::V1 { 3 } else { 5 };
        let ended = at_leader(sim, self.log, &request, version);
        if let Some(renamed) = ProducerIdentity::from_wire(*ended.producer_id, ended.producer_epoch)
        {
            (self.identity, self.sequence) = (renamed, Sequence::ZERO);
        }
        result(ended.error_code)
    }

    /// The last stable offset, and the end.
    pub fn bounds(&self, sim: &mut Sim) -> [i64; 2] {
        sim.run_for(seconds(1));
        [1, 0].map(|isolation| {
            let request = requests::list_offset(&sim.target(self.scans), LATEST);
            let response = at_leader(sim, self.scans, &request.with_isolation_level(isolation), 7);
            response.topics[0].partitions[0].offset
        })
    }
}

pub fn is_marker(packet: &Packet) -> bool {
    matches!(packet.message, Some(Message::Transaction(transaction::Message::WriteMarker(_))))
}

fn vouches(packet: &Packet) -> bool {
    use transaction::Message::PartitionsAdded;
    let Some(Message::Transaction(message)) = &packet.message else { return false };
    matches!(message, PartitionsAdded(..))
}

#[test]
fn a_marker_that_waits_for_the_index_on_disk_lands_although_its_table_keeps_being_halved() {
    let mut setup = setup();
    (setup.broker.producer_memory_bytes, setup.broker.page_producers) = (1, 1);
    let (mut sim, mut truck) = truck_in(setup, Protocol::V2, &[]);
    for _ in 0..40 {
        let scan = sim.sender(truck.scans).pack("scan");
        sim.write(&scan);
    }
    while truck.write(&mut sim, "last").is_err() {
        truck.sequence = Sequence::ZERO;
        sim.run_for(millis(10));
    }
    sim.run_for(seconds(1));

    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(5));

    assert_eq!(truck.bounds(&mut sim), [42, 42], "the marker has not landed");
}

#[test]
fn open_transactions_do_not_shut_out_new_producers_while_memory_is_short() {
    let mut setup = setup();
    (setup.broker.producer_memory_bytes, setup.broker.page_producers) = (1, 2);
    let (mut sim, Truck { scans, .. }) = truck_in(setup, Protocol::V2, &[]);
    for (offset, name) in (0..).zip(["first", "second", "third", "fourth"]) {
        let mut truck = Truck::new(&mut sim, name, Protocol::V2, scans);
        assert_eq!(truck.write(&mut sim, name), Ok(offset));
    }
}

#[test]
fn a_write_that_arrives_after_its_marker_is_refused() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    truck.end(&mut sim, Abort).unwrap();
    assert_eq!(truck.write(&mut sim, "late"), Err(ErrorCode::InvalidTxnState));
    assert_eq!(truck.bounds(&mut sim), [1, 1]);
}

#[test]
fn writes_under_another_transactional_id_hold_up_no_producer_and_are_refused_together() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    truck.write(&mut sim, "first").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    truck.begin(&mut sim);
    let mut forged = Truck { name: "mallory", ..truck }.write_request(&sim, "forged");
    let batches = &mut forged.topic_data[0].partition_data;
    *batches = vec![batches[0].clone(); 100];
    let questions = sim.hold(|packet| {
        matches!(&packet.message, Some(Message::Transaction(transaction::Message::AddPartitions(_, it)))
            if &*it.transactional_id == "mallory")
    });
    let forged = sim.begin(sim.leader(truck.scans).unwrap(), &forged, 9);
    sim.run_until(|sim| !sim.held(questions).is_empty());

    assert_eq!(truck.write(&mut sim, "second"), Ok(2));
    assert!(!forged.is_answered(), "the producer has waited for the other's writes");

    let question = sim.take_held(questions).remove(0);
    let further = sim.hold(|packet| {
        matches!(packet.message, Some(Message::Transaction(transaction::Message::AddPartitions(id, _)))
            if id.serial > 3)
    });
    sim.deliver(question);
    assert_eq!(sim.receipt(&forged), Err(ErrorCode::InvalidProducerIdMapping));
    assert!(sim.held(further).is_empty(), "each refused batch costs a round trip");
}

#[test]
fn a_marker_that_overtakes_the_coordinators_word_keeps_the_write_out() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    let delayed = sim.hold(vouches);
    let write = truck.send(&mut sim, "vouched for");
    sim.run_until(|sim| !sim.held(delayed).is_empty());

    truck.end(&mut sim, Abort).unwrap();
    sim.run_for(millis(100));
    let word = sim.take_held(delayed).remove(0);
    sim.deliver(word);

    assert!(sim.receipt(&write).is_err());
    assert_eq!(truck.bounds(&mut sim), [1, 1]);
}

#[test]
fn a_straggling_marker_does_not_end_the_next_transaction() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    truck.write(&mut sim, "first").unwrap();
    let delayed = sim.hold(is_marker);
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(millis(50));
    let straggler = sim.take_held(delayed).remove(0);

    truck.begin(&mut sim);
    assert_eq!(truck.write(&mut sim, "second"), Ok(2));
    sim.deliver(straggler);

    assert_eq!(truck.bounds(&mut sim), [2, 3]);
}

#[test]
fn an_expired_producer_keeps_its_sequence_through_a_transaction_that_wrote_nothing() {
    let mut setup = setup();
    setup.broker.producer_expiry = seconds(8);
    let (mut sim, mut truck) = truck_in(setup, Protocol::V1, &[]);
    truck.begin(&mut sim);
    truck.write(&mut sim, "first").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    for second in 0..20 {
        sim.write(&Parcel::plain(truck.scans, &format!("second {second}")));
        sim.run_for(seconds(1));
    }
    truck.begin(&mut sim);
    truck.end(&mut sim, Abort).unwrap();

    truck.begin(&mut sim);
    assert_eq!(truck.write(&mut sim, "second"), Ok(23));
}

#[test]
fn an_archived_producer_keeps_its_sequence_and_its_last_marker() {
    for returns_with_marker in [false, true] {
        let mut setup = setup();
        setup.broker.table_producers = 2;
        let (mut sim, mut truck) = truck_in(setup, Protocol::V1, &[]);
        truck.begin(&mut sim);
        truck.write(&mut sim, "first").unwrap();
        let delayed = sim.hold(is_marker);
        truck.end(&mut sim, Commit).unwrap();
        sim.run_for(millis(50));
        let Packet { from, message, .. } = sim.take_held(delayed).remove(0);
        for number in 0..4 {
            sim.run_for(millis(500));
            let other = sim.sender(truck.scans).pack(&format!("other {number}"));
            sim.write(&other);
        }
        assert!(!producers_in_memory(&mut sim, truck.scans).contains(&truck.identity.id.to_wire()));

        if returns_with_marker {
            truck.begin(&mut sim);
            truck.end(&mut sim, Abort).unwrap();
        }
        truck.begin(&mut sim);
        let second = (0..3).find_map(|_| Truck { ..truck }.write(&mut sim, "second").ok());
        // The next leader has read nothing of its archive.
        lead_elsewhere(&mut sim, truck.scans, |sim| {
            for _ in 0..2 {
                let to = sim.leader(truck.scans).unwrap();
                sim.deliver(Packet { from, to, message: message.clone() });
                sim.run_for(millis(200));
            }
        });

        let second = second.expect("its sequence is known");
        assert_eq!(second, 6 + u64::from(returns_with_marker));
        assert_eq!(truck.bounds(&mut sim), [second as i64, second as i64 + 1]);
    }
}

#[test]
fn a_producer_keeps_its_sequence_when_a_marker_is_the_first_entry_of_a_re_created_topic() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    truck.write(&mut sim, "first").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    truck.scans = sim.recreate_partition(truck.scans, [A, B, C]);
    truck.begin(&mut sim);
    truck.end(&mut sim, Abort).unwrap();

    truck.begin(&mut sim);
    let first_try = Truck { ..truck }.write(&mut sim, "second");
    assert_eq!(first_try, Err(ErrorCode::NotLeaderOrFollower));
    assert_eq!(truck.write(&mut sim, "second"), Ok(1));
}

#[test]
fn a_marker_that_straggles_until_its_producer_has_expired_does_not_end_the_next_transaction() {
    let mut setup = setup();
    setup.broker.producer_expiry = seconds(1);
    let (mut sim, mut truck) = truck_in(setup, Protocol::V1, &[]);
    truck.begin(&mut sim);
    truck.write(&mut sim, "first").unwrap();
    let delayed = sim.hold(is_marker);
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(millis(50));
    let straggler = sim.take_held(delayed).remove(0);

    // Other writes move the log's time on, so that the silent producer expires.
    for number in 0..3 {
        sim.run_for(seconds(1));
        sim.write(&Parcel::plain(truck.scans, &format!("other {number}")));
    }
    truck.begin(&mut sim);
    assert_eq!(truck.write(&mut sim, "second"), Ok(5));
    sim.deliver(straggler);

    assert_eq!(truck.bounds(&mut sim), [5, 6]);
}

#[test]
fn a_delayed_end_does_not_end_the_next_transaction_of_the_second_protocol() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    truck.write(&mut sim, "first").unwrap();
    let mut echo = Truck { ..truck };
    truck.end(&mut sim, Commit).unwrap();
    assert_eq!(truck.write(&mut sim, "second"), Ok(2));

    assert_eq!(echo.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
    assert_eq!(truck.bounds(&mut sim), [2, 3]);
}

#[test]
fn a_sequence_reused_after_an_abort_is_not_taken_for_a_retry() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    truck.write(&mut sim, "aborted").unwrap();
    truck.end(&mut sim, Abort).unwrap();

    truck.begin(&mut sim);
    truck.sequence = Sequence::ZERO;
    assert_eq!(truck.write(&mut sim, "new"), Err(ErrorCode::OutOfOrderSequenceNumber));
}

#[test]
fn writes_that_wait_for_the_coordinator_keep_their_order() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let lost = sim.lose(vouches);
    let writes = ["a", "b", "c"].map(|value| {
        sim.run_for(millis(20));
        truck.send(&mut sim, value)
    });
    sim.run_for(millis(500));
    sim.clear(lost);
    assert_eq!(writes.map(|write| sim.receipt(&write)), [Ok(0), Ok(1), Ok(2)]);
}

#[test]
fn a_commit_that_was_answered_completes_though_its_coordinator_dies_with_the_markers() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    truck.write(&mut sim, "billed").unwrap();
    let coordinator = sim.leader(truck.log).unwrap();
    sim.lose(move |packet| packet.from == coordinator && is_marker(packet));
    truck.end(&mut sim, Commit).unwrap();
    assert_eq!(truck.bounds(&mut sim), [0, 1]);

    sim.kill(coordinator, PowerLoss);
    sim.run_until_led_by_another_than(truck.log, coordinator);
    assert_eq!(truck.bounds(&mut sim), [2, 2]);
}

#[test]
fn an_offset_is_visible_by_the_time_the_next_transaction_can_write() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    truck.commit_offset(&mut sim, offsets, 17);
    let coordinator = sim.leader(offsets).unwrap();
    assert_eq!(
        fetch_offset(&mut sim, coordinator, truck.scans),
        Err(ErrorCode::UnstableOffsetCommit)
    );

    truck.end(&mut sim, Commit).unwrap();
    truck.write(&mut sim, "next").unwrap();
    assert_eq!(fetch_offset(&mut sim, coordinator, truck.scans), Ok(17));
}

#[test]
fn an_operator_can_abort_only_a_transaction_that_should_be_long_over() {
    let (mut sim, mut truck) = truck(Protocol::V2);
    truck.write(&mut sim, "forgotten").unwrap();
    sim.lose(is_marker);
    let topic = WritableTxnMarkerTopic::default().with_name(sim.target(truck.scans).topic);
    let marker = WritableTxnMarker::default()
        .with_producer_id(truck.identity.id.to_wire().into())
        .with_producer_epoch(truck.identity.epoch.to_wire())
        .with_topics(vec![topic.with_partition_indexes(vec![0])]);
    let request = WriteTxnMarkersRequest::default().with_markers(vec![marker]);
    let abort = |sim: &mut Sim| {
        result(
            at_leader(sim, truck.scans, &request, 1).markers[0].topics[0].partitions[0].error_code,
        )
    };

    assert_eq!(abort(&mut sim), Err(ErrorCode::ConcurrentTransactions));
    // An age is counted short by the doubt about the time, which is a fraction of a second.
    sim.run_for(setup().broker.coordinator.max_transaction_timeout + millis(250));
    assert_eq!(abort(&mut sim), Ok(()));
    assert_eq!(truck.bounds(&mut sim), [2, 2]);
}

#[test]
fn a_correct_write_does_not_share_the_refusal_of_a_straggler_ahead_of_it() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let delayed = sim.hold(vouches);
    Truck { ..truck }.send(&mut sim, "outside any transaction");
    sim.run_until(|sim| !sim.held(delayed).is_empty());

    truck.begin(&mut sim);
    let write = truck.send(&mut sim, "correct");
    sim.run_for(millis(10));
    let refusal = sim.take_held(delayed).remove(0);
    sim.deliver(refusal);

    assert_eq!(sim.receipt(&write), Ok(0));
}

#[test]
fn compaction_leaves_an_aborted_transaction_alone_while_it_ends_the_log() {
    let (mut sim, mut truck) = truck_with(Protocol::V2, &EAGER);
    let mut transact = |sim: &mut Sim, value, outcome| {
        truck.write(sim, value).unwrap();
        truck.end(sim, outcome).unwrap();
        sim.run_for(seconds(10));
        let batches = sim.consume_batches(truck.scans);
        batches.iter().map(|batch| batch.header.base.get()).collect::<Vec<_>>()
    };

    assert_eq!(transact(&mut sim, "aborted", Abort), [0, 1]);
    assert_eq!(transact(&mut sim, "committed", Commit), [2, 3]);
    sim.audit();
}

#[test]
fn an_aborted_transaction_is_forgotten_once_compaction_has_removed_it() {
    let saved_bytes = [Commit, Abort].map(|outcome| {
        let mut setup = setup();
        setup.broker.replay_bytes = 1;
        let (mut sim, mut truck) = truck_in(setup, Protocol::V2, &EAGER);
        for number in 0..340 {
            truck.write(&mut sim, "scan").unwrap();
            truck.end(&mut sim, if number < 300 { outcome } else { Commit }).unwrap();
            sim.run_for(if number < 300 { millis(20) } else { seconds(1) });
        }
        assert!(sim.consume_batches(truck.scans).len() < 40, "the partition is not compacted");
        let leader = sim.leader(truck.scans).unwrap();
        let bay = sim.disk_holding(truck.scans, leader);
        let files = sim.drive(bay).files.files();
        files.iter().filter(|it| it.0.ends_with(".state")).map(|it| it.1).max().unwrap_or(0)
    });
    let [committed, aborted] = saved_bytes;
    assert!(
        aborted < committed + 3000,
        "the aborted transactions are still listed: {saved_bytes:?}"
    );
}

#[test]
fn a_disk_from_before_a_forgotten_abort_does_not_bring_its_record_back() {
    let (mut sim, mut truck) = truck_with(Protocol::V2, &EAGER);
    let follower = brokers_of(&sim, truck.scans)[1];
    truck.write(&mut sim, "aborted").unwrap();
    sim.run_for(seconds(2));
    let bay = sim.disk_holding(truck.scans, follower);
    let backup = sim.back_up(bay);
    truck.end(&mut sim, Abort).unwrap();
    for _ in 0..10 {
        truck.write(&mut sim, "committed").unwrap();
        truck.end(&mut sim, Commit).unwrap();
        sim.run_for(seconds(1));
    }

    sim.kill(follower, Crash);
    sim.restore_image(bay, &backup);
    sim.start(follower);
    sim.run_until_settled();
    let mut brokers = [A, B, C];
    brokers.sort_by_key(|it| *it != follower);
    reassign(&mut sim, truck.scans, brokers);
    lead_again(&mut sim, truck.scans, follower);

    let batches = sim.consume_batches(truck.scans);
    assert!(batches.iter().all(|it| it.header.base.get() > 1), "the aborted record is back");
    sim.audit();
}

#[test]
fn a_fetch_that_has_read_an_aborted_record_does_not_pass_it_for_committed_after_a_purge() {
    let (mut sim, mut truck) = truck_with(Protocol::V2, &EAGER);
    let leader = sim.leader(truck.scans).unwrap();
    truck.write(&mut sim, "aborted").unwrap();
    truck.end(&mut sim, Abort).unwrap();
    sim.run_for(seconds(2));
    // Now the record is only on disk.
    sim.kill(leader, Crash);
    sim.start(leader);
    sim.run_until_settled();
    lead_again(&mut sim, truck.scans, leader);

    let bay = sim.disk_holding(truck.scans, leader);
    sim.drive(bay).next_read_delay = seconds(8);
    let want = requests::Want { offset: Default::default(), leader_epoch: -1, max_bytes: 1 << 20 };
    let fetch = requests::fetch(&[(&sim.target(truck.scans), want)], millis(100));
    let reader = sim.open(leader);
    let pending = sim.begin_on(&reader, &fetch.with_isolation_level(1), 16);
    sim.run_for(millis(100));
    truck.write(&mut sim, "committed").unwrap();
    truck.end(&mut sim, Commit).unwrap();

    let answer =
        sim.finish::<FetchRequest>(&pending).unwrap().responses.remove(0).partitions.remove(0);
    assert_eq!(answer.error_code, 0);
    assert_eq!(answer.aborted_transactions.unwrap_or_default(), [], "nothing was forgotten");
    assert!(answer.records.unwrap_or_default().is_empty(), "the aborted record is served");
}
