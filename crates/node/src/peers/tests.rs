//! Links over real sockets, with the test in the place of each node's controller.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hawser_controller::Event;
use hawser_model::{FeatureLevel, FeatureLevels, TopicId};
use hawser_protocol::peer::Greeting;
use hawser_protocol::peer::admin::Request;
use hawser_protocol::peer::control::{AskId, FromBroker, FromController};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{open_files, tls};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for something that should not happen to show itself.
const A_WHILE: Duration = Duration::from_millis(200);
/// More than the port holds unproven.
const BACKLOG: u32 = 1024;
const A: NodeId = NodeId::new(1);
const B: NodeId = NodeId::new(2);

struct Node {
    peers: Arc<Peers>,
    events: Mailbox<Event>,
    unseen: VecDeque<Event>,
}

impl Node {
    async fn start(cluster: &str, id: NodeId) -> Self {
        Self::knowing(None, cluster, id).await
    }

    async fn knowing(secret: Option<&str>, cluster: &str, id: NodeId) -> Self {
        Self::with(None, secret, cluster, id).await
    }

    async fn with(tls: Option<Arc<Tls>>, secret: Option<&str>, cluster: &str, id: NodeId) -> Self {
        Self::at("127.0.0.1", tls, secret, cluster, id).await
    }

    async fn at(
        host: &str,
        tls: Option<Arc<Tls>>,
        secret: Option<&str>,
        cluster: &str,
        id: NodeId,
    ) -> Self {
        Self::of(Config { cluster: cluster.to_owned(), id, ..Config::default() }, host, tls, secret)
            .await
    }

    async fn of(
        mut config: Config,
        host: &str,
        tls: Option<Arc<Tls>>,
        secret: Option<&str>,
    ) -> Self {
        let secret = secret.map(|text| NodeSecret::new(&hawser_access::Secret::new(text)).unwrap());
        let (listener, address) = listen().await;
        config.listen.peer = Address { host: host.to_owned(), ..address };
        let (events, here) = (Mailbox::new(), Handle::current());
        let roles = Roles {
            answer: Default::default(),
            broker: Some(Mailbox::new()),
            controller: Some(events.clone()),
            status_query: Mailbox::new(),
        };
        let threads = Threads {
            control: here.clone(),
            metadata: here.clone(),
            helpers: here.clone(),
            live: IoThreads::of_one(here.clone()),
            bulk: here,
            bulk_haste: Arc::default(),
        };
        let peers = Peers::new(&config, roles, threads, tls, secret, Arc::default());
        tokio::spawn(Arc::clone(&peers).accept(listener));
        Self { peers, events, unseen: VecDeque::new() }
    }

    fn say(&self, to: NodeId, words: impl Into<Bytes>) {
        self.peers.send(to, Message::Quorum(words.into()));
    }

    async fn next(&mut self) -> Event {
        if self.unseen.is_empty() {
            let mut batch = Vec::new();
            timeout(TEST_TIMEOUT, self.events.receive(&mut batch)).await.expect("nothing came");
            self.unseen.extend(batch);
        }
        self.unseen.pop_front().unwrap()
    }

    async fn hear(&mut self) -> (NodeId, Bytes) {
        match self.next().await {
            Event::Message { from, message: Message::Quorum(words) } => (from, words),
            other => panic!("{other:?}"),
        }
    }

    async fn expect_nothing(&mut self) {
        let event = timeout(A_WHILE, self.next()).await;
        assert!(event.is_err(), "{event:?}");
    }
}

async fn listen() -> (TcpListener, Address) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let listener = socket.listen(BACKLOG).unwrap();
    let port = listener.local_addr().unwrap().port();
    (listener, Address { host: "127.0.0.1".to_owned(), port })
}

/// Node A, linked to a bare socket that stands for B.
async fn linked_to_a_socket() -> (Node, TcpListener, TcpStream) {
    let (a, (listener, address)) = (Node::start("depot", A).await, listen().await);
    a.peers.locate(B, &address);
    a.say(B, "hello");
    let (mut stream, _) = listener.accept().await.unwrap();
    greeting::agree_on_level(&mut stream).await.unwrap();
    stream.readable().await.unwrap();
    (a, listener, stream)
}

#[tokio::test]
async fn a_node_whose_certificate_does_not_name_its_host_is_not_heard() {
    let tls = Arc::new(tls::tests::tls());
    let mut b = Node::at("localhost", Some(Arc::clone(&tls)), None, "depot", B).await;
    for host in ["127.0.0.1", "localhost"] {
        let a = Node::at(host, Some(Arc::clone(&tls)), None, "depot", A).await;
        a.peers.locate(B, &b.peers.address);
        a.say(B, host);
        if host == "localhost" {
            assert_eq!(b.hear().await, (A, host.into()));
        } else {
            b.expect_nothing().await;
        }
    }
}

#[tokio::test]
async fn messages_arrive_in_order_and_the_hello_tells_where_to_answer() {
    let (mut a, mut b) = (Node::start("depot", A).await, Node::start("depot", B).await);
    a.peers.locate(B, &b.peers.address);
    let words = |number: u8| vec![number; usize::from(number) * 1000];
    (0..200).for_each(|number| a.say(B, words(number)));
    for number in 0..200 {
        assert_eq!(b.hear().await, (A, words(number).into()));
    }
    b.say(A, "thanks");
    assert_eq!(a.hear().await, (B, "thanks".into()));
}

#[tokio::test]
async fn only_a_few_large_admin_requests_wait_for_one_step_of_the_controller() {
    let (a, mut b) = (Node::start("depot", A).await, Node::start("depot", B).await);
    a.peers.locate(B, &b.peers.address);
    let ask = |serial, topics| {
        let request = Request::DeleteTopics(vec![TopicId::new(1); topics]);
        let id = AskId { boot: Nonce::new(1), serial };
        a.peers.send(
            B,
            Message::ToController(FromBroker::Ask { id, request, witness: None, as_of: None }),
        );
    };
    for _step in 0..2 {
        (0..10).for_each(|serial| ask(serial, 100_000));
        ask(10, 1);
        for expected in [0, 1, 2, 3, 10] {
            let Event::Message {
                message: Message::ToController(FromBroker::Ask { id, .. }), ..
            } = b.next().await
            else {
                panic!("it is no request")
            };
            assert_eq!(id.serial, expected);
        }
        b.peers.note_controller_step();
    }
}

#[tokio::test]
async fn a_node_delivers_to_its_own_roles_without_a_socket() {
    let mut a = Node::start("depot", A).await;
    a.peers.send(A, Message::ToBroker(FromController::Standby));
    a.say(A, "note to self");
    assert_eq!(a.hear().await, (A, "note to self".into()));
    let mut for_broker = Vec::new();
    a.peers.roles.broker.as_ref().unwrap().receive_now(&mut for_broker);
    assert_eq!(for_broker.len(), 1);
}

#[tokio::test]
async fn a_peer_that_dies_is_reported_once_though_the_link_was_idle() {
    let (mut a, listener, stream) = linked_to_a_socket().await;
    let port = listener.local_addr().unwrap().port();
    drop((listener, stream));
    let event = a.next().await;
    assert!(matches!(event, Event::BrokerDown { node: B, address } if address.port == port));
    a.say(B, "anyone there?");
    a.expect_nothing().await;
}

#[tokio::test]
async fn a_caller_that_waits_for_its_handshake_is_not_evicted_by_those_behind_it() {
    let tls = Arc::new(tls::tests::tls());
    let node = Node::with(Some(Arc::clone(&tls)), None, "depot", A).await;
    let (hello, (release, released)) = (tls::tests::client_hello(&tls), mpsc::channel::<()>());
    let busy = tls.behind_peers(async move { _ = released.recv() });
    assert!(timeout(Duration::ZERO, busy).await.is_err());

    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, node.peers.address.port));
    let mut first = TcpStream::connect(address).await.unwrap();
    first.write_all(&hello).await.unwrap();
    let others =
        (0..open_files::for_side_port()).map(|_| tokio::spawn(TcpStream::connect(address)));
    let _others = Vec::from_iter(others);
    sleep(A_WHILE).await;
    drop(release);

    assert!(timeout(TEST_TIMEOUT, first.read_u8()).await.unwrap().is_ok(), "it was evicted");
}

#[tokio::test]
async fn a_broken_connection_alone_is_no_evidence() {
    let (mut a, listener, stream) = linked_to_a_socket().await;
    drop(stream);
    let _again = listener.accept().await.unwrap();
    a.expect_nothing().await;
}

#[tokio::test]
async fn a_peer_that_stops_reading_loses_its_connection_and_its_backlog() {
    let (a, listener, _unread) = linked_to_a_socket().await;
    (0..32).for_each(|_| a.say(B, vec![0; 1 << 20]));
    timeout(TEST_TIMEOUT, listener.accept()).await.expect("the link is stuck").unwrap();
}

#[tokio::test]
async fn a_link_follows_its_peer_to_a_new_address() {
    let (a, _listener, _stream) = linked_to_a_socket().await;
    let mut b = Node::start("depot", B).await;
    a.peers.locate(B, &b.peers.address);
    while timeout(A_WHILE, b.hear()).await.is_err() {
        a.say(B, "found you");
    }
}

#[tokio::test]
async fn nothing_reaches_the_wrong_node_or_the_wrong_cluster() {
    for (cluster, id) in [("depot", NodeId::new(3)), ("another", B)] {
        let (a, mut stranger) = (Node::start("depot", A).await, Node::start(cluster, id).await);
        a.peers.locate(B, &stranger.peers.address);
        a.say(B, "secret");
        stranger.expect_nothing().await;
    }
}

#[tokio::test]
async fn a_node_without_the_secret_neither_speaks_nor_hears() {
    const OURS: Option<&str> = Some("sixteen or more bytes");
    for theirs in [None, Some("sixteen other bytes")] {
        let mut a = Node::knowing(OURS, "depot", A).await;
        let mut stranger = Node::knowing(theirs, "depot", B).await;
        a.peers.locate(B, &stranger.peers.address);
        stranger.peers.locate(A, &a.peers.address);
        while [&a, &stranger].iter().any(|node| node.peers.metrics.peer_links_refused.get() == 0) {
            a.say(B, "secret");
            stranger.say(A, "a vote");
            tokio::join!(a.expect_nothing(), stranger.expect_nothing());
        }
    }
    let (a, mut b) = (Node::knowing(OURS, "depot", A).await, Node::knowing(OURS, "depot", B).await);
    a.peers.locate(B, &b.peers.address);
    a.say(B, "secret");
    assert_eq!(b.hear().await, (A, "secret".into()));
}

#[tokio::test]
async fn a_link_does_without_what_is_optional_and_without_nothing_else() {
    const SECRET: &str = "sixteen or more bytes";
    let tls = Arc::new(tls::tests::tls());
    for (is_tls_optional, lacks_tls) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut config = Config { cluster: "depot".to_owned(), id: A, ..Config::default() };
        config.tls.peer_ca_optional = is_tls_optional;
        config.security.node_secret_optional = !is_tls_optional;
        let mut a = Node::of(config, "localhost", Some(Arc::clone(&tls)), Some(SECRET)).await;
        let (its_tls, its_secret) =
            ((!lacks_tls).then(|| Arc::clone(&tls)), lacks_tls.then_some(SECRET));
        let mut b = Node::at("localhost", its_tls, its_secret, "depot", B).await;
        a.peers.locate(B, &b.peers.address);
        b.peers.locate(A, &a.peers.address);
        a.say(B, "there");
        b.say(A, "back");
        if is_tls_optional == lacks_tls {
            assert_eq!([b.hear().await, a.hear().await], [(A, "there".into()), (B, "back".into())]);
            continue;
        }
        while [&a, &b].iter().any(|node| node.peers.metrics.peer_links_refused.get() == 0) {
            a.say(B, "there");
            b.say(A, "back");
            tokio::join!(a.expect_nothing(), b.expect_nothing());
        }
    }
}

#[tokio::test]
async fn a_corrupt_message_ends_its_connection() {
    let (a, mut b) = (Node::start("depot", A).await, Node::start("depot", B).await);
    let (mut bytes, level) = (BytesMut::from(&Greeting::OURS.encode()[..]), FeatureLevel::NEWEST);
    a.peers.hello(B, Channel::Control).encode(level, &mut bytes);
    Message::Quorum("intact".into()).encode(level, &mut bytes).unwrap();
    Message::Quorum("corrupt".into()).encode(level, &mut bytes).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    Message::Quorum("too late".into()).encode(level, &mut bytes).unwrap();
    let mut stream = TcpStream::connect(b.peers.address.to_string()).await.unwrap();
    stream.write_all(&bytes).await.unwrap();
    assert_eq!(b.hear().await, (A, "intact".into()));
    b.expect_nothing().await;
}

#[tokio::test]
async fn a_peer_with_no_feature_level_in_common_is_sent_nothing_and_both_ranges_are_named() {
    let (a, (listener, address)) = (Node::start("depot", A).await, listen().await);
    let level = FeatureLevel::new(FeatureLevel::NEWEST.get() + 1);
    let later_build = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        let greeting = Greeting(FeatureLevels { oldest: level, newest: level });
        stream.write_all(&greeting.encode()).await.unwrap();
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.unwrap()
    };
    let (dialled, received) = tokio::join!(a.peers.dial(B, &address, TEST_TIMEOUT), later_build);
    let error = dialled.err().unwrap().to_string();
    let ours = FeatureLevels::SUPPORTED;
    assert!(
        error.contains(&format!("only feature level {level}, and this node {ours}")),
        "{error}"
    );
    assert_eq!(received, Greeting::BYTES as u64);
}

const RELAY: NodeId = NodeId::new(3);

#[tokio::test]
async fn a_blocked_link_goes_through_a_controller_with_tls_and_the_secret() {
    let tls = Arc::new(tls::tests::tls());
    let secret = Some("one secret that all three of the nodes know");
    let start = |id| Node::at("localhost", Some(Arc::clone(&tls)), secret, "depot", id);
    let (a, mut b, mut relay) = (start(A).await, start(B).await, start(RELAY).await);
    // The kernel ignores the callers of a port whose backlog is full.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let (blocked, _listener) = (socket.local_addr().unwrap(), socket.listen(0).unwrap());
    let _backlog = TcpStream::connect(blocked).await.unwrap();
    a.peers.locate(B, &Address { host: "localhost".to_owned(), port: blocked.port() });
    a.peers.locate(RELAY, &relay.peers.address);
    *a.peers.controllers.lock() = vec![RELAY];
    relay.peers.locate(B, &b.peers.address);

    let repeat = async {
        loop {
            a.say(B, "hello");
            sleep(A_WHILE).await;
        }
    };
    tokio::select! {
        () = repeat => {}
        heard = b.hear() => assert_eq!(heard, (A, "hello".into())),
    }
    relay.expect_nothing().await;
}

#[tokio::test]
async fn a_blocked_link_between_two_controllers_gets_no_tunnel() {
    let (a, (_listener, address)) = (Node::start("depot", A).await, listen().await);
    [B, RELAY].into_iter().for_each(|it| a.peers.locate(it, &address));
    let long_ago = tokio::time::Instant::now() - Duration::from_secs(11);
    a.peers.known.lock().get_mut(&B).unwrap().blocked_since = Some(long_ago);

    for (controllers, has_relay) in [(vec![A, RELAY], true), (vec![A, B, RELAY], false)] {
        *a.peers.controllers.lock() = controllers;
        let relay = a.peers.next_relay(B, Channel::Control, &mut Default::default());
        assert_eq!(relay.is_some(), has_relay);
    }
}

#[tokio::test]
async fn a_relay_passes_nothing_on_to_a_server_that_is_not_a_node() {
    let (a, relay) = (Node::start("depot", A).await, Node::start("depot", RELAY).await);
    let (listener, address) = listen().await;
    relay.peers.locate(B, &address);
    let (mut stream, level) =
        a.peers.dial(RELAY, &relay.peers.address, TEST_TIMEOUT).await.unwrap();
    a.peers.extend_tunnel((&mut stream, level), RELAY, B, Channel::Live).await.unwrap();
    stream.write_all(b"GET / HTTP/1.0").await.unwrap();

    let ((mut server, _), mut received) = (listener.accept().await.unwrap(), Vec::new());
    server.write_all(&[b'?'; Greeting::BYTES]).await.unwrap();
    server.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, Greeting::OURS.encode());
}
