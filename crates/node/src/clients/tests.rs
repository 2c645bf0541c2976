//! Real sockets on one side, and the test in the broker's place on the other.

mod front_door;
mod limits;
mod share_fetches;
mod shortcut;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{BufMut, BytesMut};
use hawser_broker::{Proof, RequestId};
use hawser_model::Timestamp;
use hawser_protocol::batch::{Builder, Compression};
use hawser_protocol::kafka::messages::{ApiVersionsRequest, DeleteRecordsRequest, FetchRequest};
use hawser_protocol::kafka::{Request, RequestBody, Response, client};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::*;
use crate::io_threads::Layout;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for something that should not happen to show itself.
const A_WHILE: Duration = Duration::from_millis(200);
const MIB: usize = 1 << 20;

struct Rig {
    address: SocketAddr,
    events: Mailbox<Event>,
    unseen: VecDeque<Event>,
    clients: Arc<Clients>,
    metrics: Arc<Metrics>,
}

impl Rig {
    async fn new(adjust: impl FnOnce(&mut ClientLimits)) -> Self {
        Self::with(None, adjust).await
    }

    async fn with(
        authenticator: Option<Arc<Authenticator>>,
        adjust: impl FnOnce(&mut ClientLimits),
    ) -> Self {
        let mut limits = ClientLimits::default();
        adjust(&mut limits);
        let (events, metrics) = (Mailbox::new(), Arc::new(Metrics::default()));
        let io_threads = IoThreads::new(Handle::current(), 2, Default::default());
        let logins =
            if authenticator.is_some() { Listener::with_scram() } else { Listener::open() };
        let clients =
            Clients::new(limits, io_threads, events.clone(), authenticator, Arc::clone(&metrics))
                .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(Arc::clone(&clients).accept(vec![(listener, logins.into())], || u64::MAX));
        Self { address, events, unseen: VecDeque::new(), clients, metrics }
    }

    /// A rig whose memory budget holds only two large requests, however slowly the test answers them.
    async fn cramped() -> Self {
        Self::new(|limits| {
            limits.max_request_bytes = 2 * MIB as u32;
            limits.request_memory_bytes = 4 * MIB as u32;
            limits.write_queue_time = TEST_TIMEOUT;
        })
        .await
    }

    async fn client_sending(&self, bytes: &[u8]) -> TcpStream {
        let mut client = TcpStream::connect(self.address).await.unwrap();
        client.write_all(bytes).await.unwrap();
        client
    }

    /// Sends in the background, for bytes that may not fit in the socket's buffer. The connection
    /// stays open.
    fn send_meanwhile(&self, bytes: Vec<u8>) {
        let address = self.address;
        tokio::spawn(async move {
            let mut client = TcpStream::connect(address).await.unwrap();
            let _ = client.write_all(&bytes).await;
            std::future::pending::<()>().await;
        });
    }

    async fn next<T>(&mut self, pick: impl Fn(Event) -> Option<T>) -> T {
        loop {
            if let Some(found) = std::iter::from_fn(|| self.unseen.pop_front()).find_map(&pick) {
                return found;
            }
            let mut batch = Vec::new();
            timeout(TEST_TIMEOUT, self.events.receive(&mut batch)).await.expect("nothing came");
            self.unseen.extend(batch);
        }
    }

    async fn request(&mut self) -> (RequestId, Request) {
        self.next(|event| match event {
            Event::Request { id, request } => Some((id, request)),
            _ => None,
        })
        .await
    }

    async fn expect_no_request(&mut self) {
        assert!(timeout(A_WHILE, self.request()).await.is_err(), "a request got through");
    }

    fn respond(&mut self, id: RequestId, response: Response) {
        let mut answers = Outbox::new(Arc::clone(&self.clients));
        answers.put(id, response);
        answers.end_step(Duration::ZERO);
    }

    fn answer(&mut self, id: RequestId) {
        self.respond(id, Response::Encoded("answer".into()));
    }
}

fn frame<C: client::Call>(request: &C, version: i16, correlation_id: i32) -> Vec<u8> {
    let mut bytes = BytesMut::new();
    client::encode_request(request, version, correlation_id, &mut bytes).unwrap();
    bytes.to_vec()
}

#[tokio::test]
async fn a_probe_tells_whether_the_client_waits_and_leaves_its_answer_whole() {
    let mut rig = Rig::new(|_| {}).await;
    let mut client = rig.client_sending(&pings(2)).await;
    let [(first, _), (second, _)] = [rig.request().await, rig.request().await];
    let waits = async |rig: &mut Rig, request| {
        Outbox::new(Arc::clone(&rig.clients)).probe(7, request, Proof::Acknowledged);
        rig.next(|it| if let Event::Probed { id: 7, at } = it { Some(at.is_some()) } else { None })
            .await
    };

    assert!(waits(&mut rig, first).await && waits(&mut rig, first).await);
    assert_eq!(client.peek(&mut [0; 2]).await.unwrap(), 1);
    rig.answer(first);
    let mut answer = [0; 14];
    client.read_exact(&mut answer).await.unwrap();
    assert_eq!(&answer, b"\0\0\0\x0a\0\0\0\0answer");

    drop(client);
    assert!(!waits(&mut rig, second).await);
}

#[tokio::test]
async fn a_closure_is_reported_once_the_client_has_closed_its_end_too() {
    for answers in [true, false] {
        let mut rig = Rig::new(|_| {}).await;
        let mut client = rig.client_sending(&pings(1)).await;
        let (request, _) = rig.request().await;
        rig.answer(request);

        Outbox::new(Arc::clone(&rig.clients)).probe(7, request, Proof::Closed);

        assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap(), 14);
        let _kept = (!answers).then_some(client);
        let at =
            rig.next(|it| if let Event::Probed { at, .. } = it { Some(at) } else { None }).await;
        assert_eq!(at.is_some(), answers);
    }
}

#[tokio::test]
async fn writes_that_expect_no_answer_are_read_long_after_their_client_has_gone() {
    let mut rig = Rig::new(|limits| limits.max_requests_in_flight = 1).await;
    let batch = Builder::new().record(Timestamp::new(1), None, Some(b"scan")).finish();
    let write = frame(&client::produce_request("scans", [(0, &batch)]).with_acks(0), 9, 0);
    drop(rig.client_sending(&write.repeat(2)).await);
    let (first, _) = rig.request().await;

    tokio::time::sleep(2 * frames::LINGER).await;
    rig.respond(first, Response::Silence);

    assert_eq!(rig.request().await.0.serial, 1);
}

fn pings(count: i32) -> Vec<u8> {
    (0..count).flat_map(|id| frame(&ApiVersionsRequest::default(), 0, id)).collect()
}

fn produce(compression: Compression, value_sizes: &[usize]) -> Vec<u8> {
    let batch = |size: &usize| {
        let value = vec![7; *size];
        Builder::new()
            .compression(compression)
            .record(Timestamp::new(1), None, Some(&value))
            .finish()
    };
    let batches: Vec<_> = value_sizes.iter().map(batch).collect();
    frame(&client::produce_request("scans", (0..).zip(&batches)), 9, 0)
}

/// The correlation id of the next answer, or `None` if the connection closes.
async fn next_answer(client: &mut TcpStream) -> Option<i32> {
    let length = timeout(TEST_TIMEOUT, client.read_u32()).await.expect("nothing came").ok()?;
    let mut answer = vec![0; length as usize];
    client.read_exact(&mut answer).await.unwrap();
    Some(i32::from_be_bytes(answer[..4].try_into().unwrap()))
}

async fn read_answer<C: client::Call>(client: &mut TcpStream, version: i16) -> C::Response {
    let mut answer = vec![0; client.read_u32().await.unwrap() as usize];
    client.read_exact(&mut answer).await.unwrap();
    client::decode_response::<C>(answer.into(), version).unwrap().1
}

#[tokio::test]
async fn requests_overlap_and_are_answered_in_order_up_to_a_hang_up() {
    let mut rig = Rig::new(|_| {}).await;
    let mut client = rig.client_sending(&pings(5)).await;
    let mut ids = Vec::new();
    for expected in 0..5 {
        let (id, request) = rig.request().await;
        assert_eq!(request.header.correlation_id, expected);
        ids.push(id);
    }

    rig.answer(ids[4]);
    rig.respond(ids[3], Response::HangUp);
    rig.answer(ids[2]);
    rig.respond(ids[1], Response::Silence);
    rig.answer(ids[0]);

    assert_eq!(next_answer(&mut client).await, Some(0));
    assert_eq!(next_answer(&mut client).await, Some(2));
    assert_eq!(next_answer(&mut client).await, None);
}

#[tokio::test]
async fn a_request_waits_for_those_before_it_but_writes_overlap_and_a_fetch_holds_up_nothing() {
    let mut rig = Rig::new(|_| {}).await;
    let (write, fetch) = (produce(Compression::None, &[10]), frame(&FetchRequest::default(), 4, 0));
    let delete = frame(&DeleteRecordsRequest::default(), 1, 0);
    let requests = [&fetch, &write, &write, &delete, &delete, &write].map(Vec::as_slice);
    let _client = rig.client_sending(&requests.concat()).await;
    let _unanswered_fetch = rig.request().await;
    let (first, second) = (rig.request().await.0, rig.request().await.0);
    rig.answer(second);

    let mut earlier = first;
    for _ in 0..3 {
        rig.expect_no_request().await;
        rig.answer(earlier);
        earlier = rig.request().await.0;
    }
}

#[tokio::test]
async fn a_connection_loses_nothing_as_it_moves_between_threads() {
    let mut rig = Rig::new(|_| {}).await;
    let mut client = rig.client_sending(&[]).await;
    let mut threads = [1, 0, 2, 0, 0].into_iter().cycle();
    let mut reshuffle = |rig: &Rig| {
        rig.clients
            .io_threads
            .engage(Layout { network_threads: threads.next().unwrap(), are_links_away: false })
    };
    for number in 0..50 {
        let ping = frame(&ApiVersionsRequest::default(), 0, number);
        for part in ping.chunks(7) {
            reshuffle(&rig);
            client.write_all(part).await.unwrap();
        }
        let (id, _) = rig.request().await;
        reshuffle(&rig);
        rig.answer(id);
        assert_eq!(next_answer(&mut client).await, Some(number));
    }
}

#[tokio::test]
async fn a_request_may_arrive_a_byte_at_a_time() {
    let mut rig = Rig::new(|_| {}).await;
    let mut client = rig.client_sending(&[]).await;
    client.set_nodelay(true).unwrap();
    for byte in pings(1) {
        client.write_u8(byte).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert!(matches!(rig.request().await.1.body, RequestBody::ApiVersions(_)));
}

#[tokio::test]
async fn a_connection_at_its_limit_is_not_read_until_an_answer_leaves() {
    let mut rig = Rig::new(|limits| limits.max_requests_in_flight = 2).await;
    let _client = rig.client_sending(&pings(4)).await;
    let (first, _) = rig.request().await;
    rig.request().await;
    rig.expect_no_request().await;

    rig.answer(first);
    assert_eq!(rig.request().await.1.header.correlation_id, 2);
    rig.expect_no_request().await;
}

#[tokio::test]
async fn a_closed_connection_is_noticed_while_long_polls_wait() {
    for polls in [1, 3] {
        let mut rig = Rig::new(|_| {}).await;
        let client = rig.client_sending(&frame(&FetchRequest::default(), 4, 0).repeat(polls)).await;
        let (poll, _) = rig.request().await;
        rig.expect_no_request().await;

        drop(client);
        rig.next(|event| matches!(event, Event::Disconnected(_)).then_some(())).await;
        rig.answer(poll);
        assert_eq!(rig.metrics.client_connections.get(), 0);
    }
}

#[tokio::test]
async fn what_was_sent_just_before_closing_is_all_served() {
    let mut rig = Rig::new(|limits| limits.max_requests_in_flight = 1).await;
    drop(rig.client_sending(&pings(200)).await);
    for expected in 0..200 {
        let (id, request) = rig.request().await;
        assert_eq!(request.header.correlation_id, expected);
        rig.respond(id, Response::Silence);
    }
}

#[tokio::test]
async fn a_full_broker_makes_producers_take_turns_and_lets_readers_pass() {
    let mut rig = Rig::cramped().await;
    let big = produce(Compression::None, &[3 * MIB / 2]);
    rig.send_meanwhile(big.repeat(8));
    let (first, _) = rig.request().await;
    let (second, _) = rig.request().await;
    rig.expect_no_request().await;
    rig.send_meanwhile(big);
    while rig.metrics.client_requests_delayed.get() < 2 {
        rig.expect_no_request().await;
    }
    let _reader = rig.client_sending(&frame(&FetchRequest::default(), 4, 0)).await;
    assert!(matches!(rig.request().await.1.body, RequestBody::Fetch(_)));

    rig.answer(first);
    rig.answer(second);
    let (third, fourth) = (rig.request().await.0, rig.request().await.0);
    assert_ne!(third.connection, fourth.connection, "the greedy client went twice");
}

#[tokio::test]
async fn a_write_that_outlasts_its_timeout_is_given_up_only_while_others_wait() {
    let rig = Rig::cramped().await;
    let batch = Builder::new().record(Timestamp::new(1), None, Some(&[7; 100_000])).finish();
    let mut request = client::produce_request("scans", [(0, &batch)]);
    request.timeout_ms = 100;
    let hasty = frame(&request, 9, 0);
    let mut slow = rig.client_sending(&hasty[..50_000]).await;
    assert!(
        timeout(3 * A_WHILE, slow.read_u8()).await.is_err(),
        "it was given up on an idle broker"
    );

    rig.send_meanwhile(produce(Compression::None, &[3 * MIB / 2]).repeat(8));

    assert_eq!(next_answer(&mut slow).await, None);
}

#[tokio::test]
async fn claimed_sizes_take_no_memory_from_others() {
    let mut rig = Rig::cramped().await;
    let big = produce(Compression::None, &[MIB]);
    let mut liars = Vec::new();
    for _ in 0..100 {
        liars.push(rig.client_sending(&big[..100]).await);
    }
    rig.send_meanwhile(big);
    rig.request().await;
    assert_eq!(rig.metrics.client_connections_evicted.get(), 0);
}

#[tokio::test]
async fn clients_that_stall_in_large_requests_lose_their_memory_to_others() {
    let mut rig = Rig::cramped().await;
    let big = produce(Compression::None, &[3 * MIB / 2]);
    (0..5).for_each(|_| rig.send_meanwhile(big[..big.len() - 1].to_vec()));
    rig.expect_no_request().await;

    let _small = rig.client_sending(&pings(1)).await;
    assert!(matches!(rig.request().await.1.body, RequestBody::ApiVersions(_)));
    rig.send_meanwhile(big);
    assert!(matches!(rig.request().await.1.body, RequestBody::Produce(_)));
    assert!(rig.metrics.client_connections_evicted.get() > 0);
}

#[tokio::test]
async fn more_large_requests_than_fit_all_arrive_in_the_end() {
    let mut rig = Rig::cramped().await;
    (0..40).for_each(|_| rig.send_meanwhile(produce(Compression::None, &[3 * MIB / 2])));
    for _ in 0..40 {
        let (id, _) = rig.request().await;
        rig.answer(id);
    }
}

#[tokio::test]
async fn an_oversized_or_malformed_frame_closes_only_its_own_connection() {
    let mut rig = Rig::cramped().await;
    let mut oversized = Vec::new();
    oversized.put_u32(3 * MIB as u32);
    for bad in [&oversized[..], b"GET / HTTP/1.1\r\n", &[0xff; 8], b"\0\0\0\x0c\x7f\x7fnonsense!!"]
    {
        let mut client = rig.client_sending(bad).await;
        assert_eq!(next_answer(&mut client).await, None);
    }
    let _client = rig.client_sending(&pings(1)).await;
    assert!(matches!(rig.request().await.1.body, RequestBody::ApiVersions(_)));
}

#[tokio::test]
async fn only_costly_decompression_leaves_the_thread_and_order_is_kept() {
    let mut rig = Rig::new(|_| {}).await;
    let (bomb, cheap) =
        (produce(Compression::Zstd, &[8 * MIB]), produce(Compression::Zstd, &[999]));
    let _client = rig.client_sending(&[bomb, pings(1), cheap].concat()).await;
    assert!(matches!(rig.request().await.1.body, RequestBody::Produce(_)));
    assert!(matches!(rig.request().await.1.body, RequestBody::ApiVersions(_)));
    rig.request().await;
    assert_eq!(rig.metrics.client_requests_offloaded.get(), 1);
}

#[tokio::test]
async fn a_small_batch_does_not_keep_a_large_frame_alive() {
    let mut rig = Rig::new(|_| {}).await;
    let _client = rig.client_sending(&produce(Compression::None, &[5000, 20_000])).await;
    let RequestBody::Produce(request) = rig.request().await.1.body else { panic!() };
    assert!(request.partitions[0].batch.as_ref().unwrap().body.is_unique());
}

#[tokio::test]
async fn an_idle_connection_is_closed_unless_it_is_owed_an_answer() {
    let mut rig = Rig::new(|limits| limits.idle_timeout = 2 * A_WHILE).await;
    let mut waiting = rig.client_sending(&pings(1)).await;
    let (id, _) = rig.request().await;
    for _ in 0..2 {
        let mut idle = rig.client_sending(&[]).await;
        assert_eq!(next_answer(&mut idle).await, None);
    }
    rig.answer(id);
    assert_eq!(next_answer(&mut waiting).await, Some(0));
}

#[tokio::test]
async fn a_broker_that_has_stopped_closes_each_connection_behind_its_last_answer() {
    let mut rig = Rig::new(|_| {}).await;
    let mut idle = rig.client_sending(&[]).await;
    rig.next(|event| matches!(event, Event::Connected { .. }).then_some(())).await;
    let mut waiting = rig.client_sending(&pings(1)).await;
    let (id, _) = rig.request().await;

    Outbox::new(Arc::clone(&rig.clients)).close_all();
    assert_eq!(next_answer(&mut idle).await, None);
    // The last answer may still be on its way to its connection's thread.
    rig.answer(id);
    assert_eq!(next_answer(&mut waiting).await, Some(0));
    assert_eq!(next_answer(&mut waiting).await, None);
}

#[tokio::test]
async fn a_connection_that_is_to_be_closed_first_gets_the_answer_to_a_request_that_was_held_up() {
    let mut rig = Rig::new(|_| {}).await;
    let requests = [0, 1].map(|number| frame(&DeleteRecordsRequest::default(), 1, number));
    let mut client = rig.client_sending(&requests.concat()).await;
    let (first, _) = rig.request().await;
    rig.expect_no_request().await;

    Outbox::new(Arc::clone(&rig.clients)).close(first.connection);
    rig.respond(first, Response::Silence);
    let (held_up, _) = rig.request().await;
    rig.answer(held_up);
    assert_eq!(next_answer(&mut client).await, Some(1));
    assert_eq!(next_answer(&mut client).await, None);
}

#[tokio::test]
async fn connections_over_the_limit_are_closed_until_one_leaves() {
    let total = Rig::new(|limits| limits.max_connections = 1).await;
    let per_address = Rig::new(|limits| limits.max_connections_per_address = Some(1)).await;
    for mut rig in [total, per_address] {
        let first = rig.client_sending(&pings(1)).await;
        rig.request().await;
        assert_eq!(next_answer(&mut rig.client_sending(&[]).await).await, None);

        drop(first);
        rig.next(|event| matches!(event, Event::Disconnected(_)).then_some(())).await;
        let _second = rig.client_sending(&pings(1)).await;
        rig.request().await;
    }
}
