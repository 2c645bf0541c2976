//! Writes, retries and reads.

use anyhow::{Context, Result};
use hawser_clients::*;
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Compression, Stamp};
use hawser_protocol::kafka::messages::delete_records_request::*;
use hawser_protocol::kafka::messages::offset_for_leader_epoch_request::*;
use hawser_protocol::kafka::messages::*;

use crate::requests::*;

pub fn producing(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    let good = produce("scans", &batch(3).finish());
    for version in 3..=12 {
        t.ask(&format!("version {version}"), version, &good);
    }
    for (what, bytes) in spoiled_batches() {
        t.ask(what, 9, &produce_bytes("scans", bytes));
    }
    t.ask("acks=2", 9, &good.clone().with_acks(2));
    t.ask("an unknown topic", 9, &produce("nowhere", &batch(1).finish()));
    t.ask("an unknown topic id", 13, &good);
    let mut elsewhere = good.clone();
    for index in [-1, 1] {
        elsewhere.topic_data[0].partition_data[0].index = index;
        t.ask(&format!("partition {index}"), 9, &elsewhere);
    }
    let zstd = batch(1).compression(Compression::Zstd).finish();
    t.ask("zstd before its time", 6, &produce("scans", &zstd));
    let huge = Builder::new().record(Timestamp::new(*FIRST_TIME), None, Some(&[0; 2 << 20]));
    t.ask("too large", 9, &produce("scans", &huge.finish()));
    let future = Builder::new().record(Timestamp::new(*FIRST_TIME * 2), None, None);
    t.ask("from the far future", 9, &produce("scans", &future.finish()));
    t.admin.group_coordinator("billing")?;
    t.ask("to an internal topic", 9, &produce("__consumer_offsets", &batch(1).finish()));
    Ok(())
}

pub fn idempotence(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    let init = InitProducerIdRequest::default().with_transactional_id(None);
    let id = t.ask("a new producer", 4, &init).context("no id")?.producer_id;
    let stamp = |epoch, sequence| Stamp {
        id: ProducerId::new(id.0 as u64),
        epoch: ProducerEpoch::new(epoch),
        sequence: Some(Sequence::new(sequence)),
    };
    let mut send = |question: &str, epoch, sequence, records| {
        let batch = batch(records).producer(stamp(epoch, sequence)).finish();
        t.ask(question, 9, &produce("scans", &batch));
    };
    for number in 0..7 {
        send(&format!("batch {number}"), 0, 2 * number, 2);
    }
    send("a retry of the last", 0, 12, 2);
    send("a retry of the fifth last", 0, 4, 2);
    send("a retry of the sixth last", 0, 2, 2);
    send("a retry of another length", 0, 12, 3);
    send("a gap", 0, 20, 2);
    send("a new epoch that does not start at 0", 1, 14, 2);
    send("a new epoch", 1, 0, 2);
    send("the old epoch", 0, 14, 2);
    t.ask("asking again", 4, &init.with_producer_id(id).with_producer_epoch(1));

    t.admin.create_topic("untouched", 1)?;
    let late = batch(1).producer(stamp(0, 4)).finish();
    t.ask("a first batch that does not start at 0", 9, &produce("untouched", &late));
    Ok(())
}

pub fn reading(t: &mut Transcript) -> Result<()> {
    t.admin.create_topic("scans", 1)?;
    ask_for_offsets(t, "empty");
    for records in [3, 5, 2] {
        t.ask("a write", 9, &produce("scans", &batch(records).finish()));
    }
    ask_for_offsets(t, "full");
    for offset in [-1, 0, 4, 10, 11] {
        t.ask(&format!("a fetch at {offset}"), 12, &fetch("scans", offset));
    }
    t.ask("the oldest fetch", 4, &fetch("scans", 0));
    t.ask("a fetch of an unknown topic", 12, &fetch("nowhere", 0));
    t.ask("a fetch of an unknown topic id", 13, &fetch("scans", 0));
    t.ask("a fetch of one byte", 12, &fetch("scans", 0).with_max_bytes(1));
    let in_session = fetch("scans", 0).with_session_id(77).with_session_epoch(1);
    t.ask("a fetch in an unknown session", 12, &in_session);
    let mut ahead = fetch("scans", 0);
    ahead.topics[0].partitions[0].current_leader_epoch = 9;
    t.ask("a fetch from a later epoch", 12, &ahead);

    for offset in [11, -2, 4, 2] {
        let cut = DeleteRecordsPartition::default().with_offset(offset);
        let cut = DeleteRecordsTopic::default().with_name(name("scans")).with_partitions(vec![cut]);
        let request = DeleteRecordsRequest::default().with_timeout_ms(30_000);
        t.ask(&format!("deleting before {offset}"), 2, &request.with_topics(vec![cut]));
    }
    ask_for_offsets(t, "trimmed");
    for offset in [3, 4] {
        t.ask(&format!("trimmed, a fetch at {offset}"), 12, &fetch("scans", offset));
    }
    Ok(())
}

fn ask_for_offsets(t: &mut Transcript, state: &str) {
    for time in [-5, -4, -3, -2, -1, 0, *FIRST_TIME + 1500, *FIRST_TIME + 3000, *FIRST_TIME + 9000]
    {
        t.ask(&format!("{state}, the offset for {time}"), 9, &list_offset("scans", time));
    }
    for epoch in [-1, 0, 1] {
        let query = OffsetForLeaderPartition::default().with_leader_epoch(epoch);
        let query =
            OffsetForLeaderTopic::default().with_topic(name("scans")).with_partitions(vec![query]);
        let request = OffsetForLeaderEpochRequest::default().with_replica_id(BrokerId(-1));
        t.ask(&format!("{state}, the end of epoch {epoch}"), 4, &request.with_topics(vec![query]));
    }
}
