//! Transactions of both protocols.

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_model::{ProducerEpoch, ProducerId as Id, Sequence};
use hawser_protocol::batch::Stamp;
use hawser_protocol::kafka::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::txn_offset_commit_request::*;
use hawser_protocol::kafka::messages::*;

use crate::requests::*;

/// One run of the producer whose transactional id is "truck".
#[derive(Clone, Copy)]
struct Truck {
    id: ProducerId,
    epoch: i16,
}

fn init() -> InitProducerIdRequest {
    let request = InitProducerIdRequest::default().with_transactional_id(Some(name("truck")));
    request.with_transaction_timeout_ms(600_000)
}

impl Truck {
    fn boot(t: &mut Transcript, question: &str) -> Result<Self> {
        t.admin.transaction_coordinator("truck")?;
        t.admin.group_coordinator("billing")?;
        let response = t.ask(question, 4, &init()).context("no answer")?;
        Ok(Self { id: response.producer_id, epoch: response.producer_epoch })
    }

    fn add(self, topic: &str) -> AddPartitionsToTxnRequest {
        let topic = AddPartitionsToTxnTopic::default().with_name(name(topic));
        AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(name("truck"))
            .with_v3_and_below_producer_id(self.id)
            .with_v3_and_below_producer_epoch(self.epoch)
            .with_v3_and_below_topics(vec![topic.with_partitions(vec![0])])
    }

    fn write(self, sequence: u32) -> ProduceRequest {
        let (id, epoch) = (Id::new(self.id.0 as u64), ProducerEpoch::new(self.epoch as u16));
        let stamp = Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) };
        let request = produce("scans", &batch(1).transactional(stamp).finish());
        request.with_transactional_id(Some(name("truck")))
    }

    fn add_offsets(self) -> AddOffsetsToTxnRequest {
        let request = AddOffsetsToTxnRequest::default().with_transactional_id(name("truck"));
        let request = request.with_producer_id(self.id).with_producer_epoch(self.epoch);
        request.with_group_id(name("billing"))
    }

    fn commit_offset(self) -> TxnOffsetCommitRequest {
        let offset = TxnOffsetCommitRequestPartition::default().with_committed_offset(5);
        let offset = TxnOffsetCommitRequestTopic::default()
            .with_name(name("scans"))
            .with_partitions(vec![offset]);
        let request = TxnOffsetCommitRequest::default().with_transactional_id(name("truck"));
        let request = request.with_producer_id(self.id).with_producer_epoch(self.epoch);
        request.with_group_id(name("billing")).with_topics(vec![offset])
    }

    fn end(self, committed: bool) -> EndTxnRequest {
        let request = EndTxnRequest::default().with_transactional_id(name("truck"));
        request.with_producer_id(self.id).with_producer_epoch(self.epoch).with_committed(committed)
    }
}

fn inspect(t: &mut Transcript, state: &str) -> Result<()> {
    let ids = vec![name("truck"), name("nobody")];
    let describe = DescribeTransactionsRequest::default().with_transactional_ids(ids);
    // Both brokers answer EndTxn before its markers are written.
    retry(|| {
        let states = t.admin.connect(1)?.call(0, &describe)?.transaction_states;
        ensure!(!states.iter().any(|it| it.transaction_state.starts_with("Prepare")));
        Ok(())
    })?;
    t.ask(&format!("{state}, described"), 0, &describe);
    let partitions =
        TopicRequest::default().with_name(name("scans")).with_partition_indexes(vec![0]);
    let describe = DescribeProducersRequest::default().with_topics(vec![partitions]);
    t.ask(&format!("{state}, the producers"), 0, &describe);
    t.ask(&format!("{state}, listed"), 1, &ListTransactionsRequest::default());
    t.ask(
        &format!("{state}, the stable end"),
        7,
        &list_offset("scans", -1).with_isolation_level(1),
    );
    t.ask(&format!("{state}, the offsets"), 7, &offset_fetch());
    t.ask(&format!("{state}, the stable offsets"), 7, &offset_fetch().with_require_stable(true));
    Ok(())
}

pub fn the_first_protocol(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    let truck = Truck::boot(t, "the first boot")?;
    t.ask("an empty id", 4, &init().with_transactional_id(Some(name(""))));
    t.ask("an endless timeout", 4, &init().with_transaction_timeout_ms(i32::MAX));
    t.ask("an epoch without an id", 4, &init().with_producer_epoch(0));
    t.ask("ending before beginning", 3, &truck.end(true));
    for version in [9, 11] {
        t.ask(&format!("writing unannounced in version {version}"), version, &truck.write(0));
    }
    t.ask("offsets unannounced", 3, &truck.commit_offset());
    t.ask("writing without the id", 9, &truck.write(0).with_transactional_id(None));
    t.ask("adding an unknown topic", 3, &truck.add("nowhere"));
    t.ask("adding as another", 3, &Truck { id: ProducerId(999), ..truck }.add("scans"));

    t.ask("adding", 3, &truck.add("scans"));
    t.ask("writing", 9, &truck.write(0));
    t.ask("adding offsets", 3, &truck.add_offsets());
    t.ask("offsets", 3, &truck.commit_offset());
    inspect(t, "open")?;
    t.ask("committing", 3, &truck.end(true));
    t.ask("committing again", 3, &truck.end(true));
    t.ask("aborting what is committed", 3, &truck.end(false));
    inspect(t, "committed")?;
    t.ask("writing too late", 9, &truck.write(1));

    t.ask("adding once more", 3, &truck.add("scans"));
    t.ask("writing once more", 9, &truck.write(1));
    Truck::boot(t, "a reboot")?;
    inspect(t, "rebooted")?;
    t.ask("a zombie writes", 9, &truck.write(2));
    t.ask("a zombie's offsets", 3, &truck.commit_offset());
    for version in [1, 3] {
        t.ask(&format!("a zombie adds in version {version}"), version, &truck.add("scans"));
        t.ask(&format!("a zombie commits in version {version}"), version, &truck.end(true));
    }
    let resume = init().with_producer_id(truck.id).with_producer_epoch(truck.epoch);
    t.ask("a zombie asks for a new epoch", 4, &resume);
    Ok(())
}

pub fn the_second_protocol(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    let first = Truck::boot(t, "the first boot")?;
    t.ask("committing nothing", 5, &first.end(true));
    t.ask("writing", 12, &first.write(0));
    t.ask("offsets", 5, &first.commit_offset());
    inspect(t, "open")?;
    t.ask("committing", 5, &first.end(true));
    t.ask("committing again", 5, &first.end(true));
    t.ask("aborting what is committed", 5, &first.end(false));
    inspect(t, "committed")?;
    t.ask("writing too late", 12, &first.write(1));

    let second = Truck { epoch: first.epoch + 1, ..first };
    t.ask("writing in the next", 12, &second.write(0));
    t.ask("a late commit of the last", 5, &first.end(true));
    t.ask("aborting", 5, &second.end(false));
    t.ask("aborting nothing", 5, &Truck { epoch: second.epoch + 1, ..first }.end(false));
    Ok(())
}
