//! Just enough of a Kafka client to see whether a cluster keeps what it is given.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use hawser_harness::{PATIENCE, retry_for, wait_for};
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Batch, Builder, Stamp};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::{
    FetchRequest, FindCoordinatorRequest, InitProducerIdRequest, MetadataRequest, MetadataResponse,
    TopicName,
};

pub const TOPIC: &str = "scans";

pub struct Connection(pub TcpStream);

impl Connection {
    pub fn to(address: &str) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(Self(stream))
    }

    pub fn call<C: Call>(&mut self, request: &C, version: i16) -> Result<C::Response> {
        self.send(request, version)?;
        self.receive::<C>(version)
    }

    pub fn send<C: Call>(&mut self, request: &C, version: i16) -> Result<()> {
        let mut bytes = BytesMut::new();
        client::encode_request(request, version, 0, &mut bytes)?;
        Ok(self.0.write_all(&bytes)?)
    }

    pub fn receive<C: Call>(&mut self, version: i16) -> Result<C::Response> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut frame = vec![0; u32::from_be_bytes(length) as usize];
        self.0.read_exact(&mut frame)?;
        Ok(client::decode_response::<C>(frame.into(), version)?.1)
    }
}

fn topic() -> TopicName {
    TopicName(TOPIC.into())
}

/// Of the one topic, which is made if need be.
fn metadata(bootstrap: &str) -> Option<MetadataResponse> {
    let wanted = vec![MetadataRequestTopic::default().with_name(Some(topic()))];
    let request = MetadataRequest::default().with_topics(Some(wanted));
    bootstrap.split(',').find_map(|address| Connection::to(address).ok()?.call(&request, 4).ok())
}

pub fn in_sync(bootstrap: &str) -> Option<usize> {
    Some(metadata(bootstrap)?.topics.first()?.partitions.first()?.isr_nodes.len())
}

fn try_leader(bootstrap: &str) -> Option<(u32, String)> {
    let metadata = metadata(bootstrap)?;
    let id = metadata.topics.first()?.partitions.first()?.leader_id;
    let broker = metadata.brokers.iter().find(|broker| broker.node_id == id)?;
    Some((id.0 as u32, format!("{}:{}", broker.host.as_str(), broker.port)))
}

pub fn leader(bootstrap: &str) -> Result<u32> {
    wait_for("a leader", PATIENCE, || Some(try_leader(bootstrap)?.0))
}

/// Retries until it is acknowledged, so it may be written more than once.
pub fn write(bootstrap: &str, value: &str) -> Result<()> {
    let now = Timestamp::new(std::time::UNIX_EPOCH.elapsed()?.as_millis().try_into()?);
    write_at(bootstrap, value, now)
}

pub fn write_at(bootstrap: &str, value: &str, time: Timestamp) -> Result<()> {
    let batch = Builder::new().record(time, None, Some(value.as_bytes())).finish();
    let request = client::produce_request(TOPIC, [(0, &batch)]);
    wait_for("an acknowledgement", PATIENCE, || {
        let response = Connection::to(&try_leader(bootstrap)?.1).ok()?.call(&request, 9).ok()?;
        (response.responses[0].partition_responses[0].error_code == 0).then_some(())
    })
}

/// Waits until the partition holds just these values, in this order, repeats aside.
pub fn expect(bootstrap: &str, values: &[&str]) -> Result<()> {
    wait_for(&format!("{values:?} to be read"), PATIENCE, || {
        let mut found = try_read(bootstrap)?;
        found.dedup();
        (found == values).then_some(())
    })
}

fn try_read(bootstrap: &str) -> Option<Vec<Bytes>> {
    let mut connection = Connection::to(&try_leader(bootstrap)?.1).ok()?;
    let mut values = Vec::new();
    loop {
        let partition = FetchPartition::default().with_fetch_offset(values.len() as i64);
        let partitions = vec![partition.with_partition_max_bytes(1 << 20)];
        let wanted = FetchTopic::default().with_topic(topic()).with_partitions(partitions);
        let response =
            connection.call(&FetchRequest::default().with_topics(vec![wanted]), 4).ok()?;
        let fetched = response.responses.first()?.partitions.first()?;
        for batch in Batch::parse_all(fetched.records.clone()?).unwrap() {
            let records = batch.records().unwrap();
            values
                .extend(records.iter().map(|record| Bytes::copy_from_slice(record.value.unwrap())));
        }
        if fetched.error_code != 0 || values.len() as i64 >= fetched.high_watermark {
            return (fetched.error_code == 0).then_some(values);
        }
    }
}

/// Writes one record in a transaction, and never ends that. The cluster must have one broker.
pub fn leave_a_transaction_open(bootstrap: &str, value: &str) -> Result<()> {
    open_a_transaction(&mut Connection::to(bootstrap)?, "billing", value).map(drop)
}

pub fn open_a_transaction(broker: &mut Connection, id: &str, value: &str) -> Result<ProducerId> {
    open_a_transaction_in(broker, (id, TOPIC), value)
}

pub fn open_a_transaction_in(
    broker: &mut Connection,
    (id, topic): (&str, &str),
    value: &str,
) -> Result<ProducerId> {
    let id = StrBytes::from(id.to_owned());
    let find = FindCoordinatorRequest::default().with_key_type(1).with_key(id.clone());
    let init = InitProducerIdRequest::default().with_transaction_timeout_ms(600_000);
    let init = init.with_transactional_id(Some(id.clone().into()));
    let producer = retry_for(PATIENCE, || {
        broker.call(&find, 3)?;
        let granted = broker.call(&init, 4)?;
        ProducerId::from_wire(*granted.producer_id).context("no producer id")
    })?;
    write_in_a_transaction(broker, (id, producer), topic, value)
}

/// The producer's first batch in that topic.
pub fn write_in_a_transaction(
    broker: &mut Connection,
    (id, producer): (StrBytes, ProducerId),
    topic: &str,
    value: &str,
) -> Result<ProducerId> {
    let stamp =
        Stamp { id: producer, epoch: ProducerEpoch::new(0), sequence: Some(Sequence::new(0)) };
    let batch = Builder::new().transactional(stamp);
    let batch = batch.record(Timestamp::new(1), None, Some(value.as_bytes())).finish();
    let request =
        client::produce_request(topic, [(0, &batch)]).with_transactional_id(Some(id.into()));
    retry_for(PATIENCE, || {
        let code = broker.call(&request, 12)?.responses[0].partition_responses[0].error_code;
        ensure!(code == 0, "error {code}");
        Ok(producer)
    })
}
