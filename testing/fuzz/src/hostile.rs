//! A hostile client, which sends the extremes of every request that is served.
//!
//! An honest producer and group must go on beside it. Nothing here is judged by the clock: the work of
//! a step is counted in allocations, and the memory that is held in bytes.

mod extremes;
mod gathering;
mod long_steps;
mod rights;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use hawser_access::{Proof, User};
use hawser_harness::{PATIENCE, wait_for};
use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{Request, Response, StrBytes};
use kafka_protocol::protocol::Decodable;

use self::extremes::extremes;
use crate::MIB;
use crate::cluster::Cluster;
use crate::requests::{NAME, frame};

/// The topic and the group of the honest clients.
const HONEST: &str = "honest";

fn name<T: From<StrBytes>>(name: &'static str) -> T {
    StrBytes::from(name).into()
}

/// ACLs do not bind this user, as they do an anonymous one.
fn super_user() -> User {
    User { name: "admin".into(), proof: Proof::AdminPassword, is_super: true }
}

fn create(topic: &'static str) -> MetadataRequest {
    let topic = MetadataRequestTopic::default().with_name(Some(name(topic)));
    MetadataRequest::default().with_topics(Some(vec![topic]))
}

fn write() -> ProduceRequest {
    let batch = Builder::new().record(Timestamp::new(1), None, Some(&[7; 100_000])).finish();
    client::produce_request(HONEST, [(0, &batch)])
}

fn heartbeat(epoch: i32) -> ConsumerGroupHeartbeatRequest {
    let beat = ConsumerGroupHeartbeatRequest::default().with_group_id(name(HONEST));
    beat.with_member_id(name(HONEST))
        .with_member_epoch(epoch)
        .with_rebalance_timeout_ms(60_000)
        .with_subscribed_topic_names(Some(vec![name(HONEST)]))
        .with_topic_partitions(Some(Vec::new()))
}

fn answer_to<C: Call>(cluster: &mut Cluster, request: &C, version: i16) -> Response {
    cluster.request(Request::decode(frame(request, version).into()).unwrap());
    cluster.responses.pop().expect("it is answered at once")
}

fn listed(response: Response, version: i16) -> MetadataResponse {
    MetadataResponse::decode(&mut response.encode_body(version).unwrap(), version).unwrap()
}

#[test]
fn no_request_makes_a_step_long_or_stops_an_honest_producer_and_group() {
    // The costliest steps that are within these take about a tenth of a broker's session timeout.
    const MOST_ALLOCATIONS: u64 = 1_200_000;
    const MOST_BYTES: u64 = 160 * MIB;
    let mut excesses = Vec::new();
    for (what, extreme) in extremes() {
        let mut cluster = Cluster::start(1);
        answer_to(&mut cluster, &create(HONEST), 4);
        for key_type in [0, 1] {
            let request = FindCoordinatorRequest::default().with_key(name(NAME));
            answer_to(&mut cluster, &request.with_key_type(key_type), 1);
        }
        let Response::ConsumerGroupHeartbeat(joined) = answer_to(&mut cluster, &heartbeat(0), 1)
        else {
            panic!("it was no heartbeat's answer")
        };
        assert_eq!(joined.error_code, 0);

        cluster.largest_step = Some((0, 0));
        cluster.request(Request::decode(extreme).unwrap());
        cluster.await_answers();

        let (allocations, bytes) = cluster.largest_step.take().unwrap();
        if allocations > MOST_ALLOCATIONS || bytes > MOST_BYTES {
            excesses.push(format!("{what}: {allocations} allocations, {bytes} bytes at once"));
        }
        let written = answer_to(&mut cluster, &write(), 9);
        let is_written =
            matches!(&written, Response::Produce(it) if it.partitions[0].result.is_ok());
        assert!(is_written, "after {what}: {written:?}");
        let beat = answer_to(&mut cluster, &heartbeat(joined.member_epoch), 1);
        let is_member = matches!(&beat, Response::ConsumerGroupHeartbeat(it) if it.error_code == 0);
        assert!(is_member, "after {what}: {beat:?}");
        assert!(!cluster.has_fenced, "{what} got the broker fenced");
    }
    assert!(excesses.is_empty(), "{excesses:#?}");
}

fn call<C: Call>(socket: &mut TcpStream, request: &C, version: i16) -> Result<C::Response> {
    let mut bytes = BytesMut::new();
    client::encode_request(request, version, 0, &mut bytes)?;
    socket.write_all(&bytes)?;
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut answer = vec![0; u32::from_be_bytes(length) as usize];
    socket.read_exact(&mut answer)?;
    Ok(client::decode_response::<C>(answer.into(), version)?.1)
}

/// Sends each frame on three connections: one hangs up halfway, one stalls there, and one sends it whole
/// behind a long poll, and never reads. Returns the last two.
fn attack(address: &str, extreme: &Bytes) -> Result<[TcpStream; 2]> {
    let framed = |frame: &[u8]| [&(frame.len() as u32).to_be_bytes(), frame].concat();
    let poll = FetchRequest::default().with_max_wait_ms(60_000).with_min_bytes(1);
    let whole = framed(extreme);
    let send = |bytes: &[u8]| -> Result<TcpStream> {
        let mut socket = TcpStream::connect(address)?;
        socket.set_write_timeout(Some(Duration::from_millis(500)))?;
        // The broker may drop it, or leave it unread. Then it has stalled.
        let _ = socket.write_all(bytes);
        Ok(socket)
    };
    let half = &whole[..whole.len() / 2];
    drop(send(half)?);
    let is_fetch = extreme.starts_with(&(ApiKey::Fetch as i16).to_be_bytes());
    // A Fetch would not be read behind another.
    let poll = if is_fetch { Vec::new() } else { framed(&frame(&poll, 4)) };
    Ok([send(half)?, send(&[&poll[..], &whole].concat())?])
}

#[test]
fn clients_that_stall_hang_up_or_never_read_stay_within_the_documented_memory() -> Result<()> {
    /// Under a third of the most that docs/internals/budgets.md allows for requests and answers.
    const MOST_BYTES: usize = 1536 << 20;
    let builder = hawser_harness::Cluster::builder().brokers(1).controllers(1);
    // The other test counts the steps, and shows that no broker is fenced. Here a busy machine must not be taken for a dead broker.
    let cluster = (builder.set("controller.broker_session_timeout", "60s"))
        .set("broker.stall_timeout", "60s")
        .set("broker.coordinator.consumer_session_timeout", "600s")
        .set("controller.max_topics", 100)
        .start()?;
    let mut honest = TcpStream::connect(cluster.bootstrap())?;
    honest.set_read_timeout(Some(PATIENCE))?;
    let written = |socket: &mut TcpStream| -> Result<_> {
        let row = call(socket, &write(), 9)?.responses.remove(0).partition_responses.remove(0);
        Ok((row.error_code, row.base_offset))
    };
    let epoch = wait_for("the topics and the group", PATIENCE, || {
        call(&mut honest, &create(NAME), 4).ok()?;
        call(&mut honest, &create(HONEST), 4).ok()?;
        call(&mut honest, &FindCoordinatorRequest::default().with_key(name(HONEST)), 1).ok()?;
        let joined = call(&mut honest, &heartbeat(0), 1).ok()?;
        (joined.error_code == 0 && written(&mut honest).ok()?.0 == 0).then_some(joined.member_epoch)
    })?;
    let (_, first) = written(&mut honest)?;

    let mut kept = Vec::new();
    for ((what, extreme), offset) in extremes().zip(first + 1..) {
        kept.push(attack(cluster.bootstrap(), &extreme)?);
        assert_eq!(written(&mut honest)?, (0, offset), "after {what}");
        assert_eq!(call(&mut honest, &heartbeat(epoch), 1)?.error_code, 0, "after {what}");
    }

    for node in cluster.nodes() {
        let peak = node.memory_bytes("VmHWM")?;
        println!("node {} took {} MiB", node.id, peak >> 20);
        assert!(peak < MOST_BYTES, "node {} took {} MiB", node.id, peak >> 20);
    }
    cluster.finish()
}
