//! A stand-in for a broker that only forwards and answers, to measure what the machines, their
//! network and the generator allow. It has no disk, checks nothing, and survives no fault.
//!
//! # Invariant
//!
//! It sends the bytes that any broker must: each batch goes to two followers and to a reader, and
//! its producer is answered only after both followers have answered.

mod groups;
mod topic;

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use bytes::{BufMut, Bytes, BytesMut};
use clap::Args;
use kafka_protocol::messages::{self as m, ApiKey};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

use self::groups::Groups;
use self::topic::Topic;
use crate::admin::{persist, resolve};
use crate::generator::Socket;
use crate::wire::{self, LENGTH_BYTES, Spoken};

const LISTENER: Token = Token(usize::MAX);
/// Begins a frame of forwarded batches, where a request has its API key.
const FORWARDED: [u8; 2] = [0xff; 2];
const EMPTY_FRAME: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];
const LISTEN_BACKLOG: i32 = 4096;

#[derive(Debug, Args)]
pub struct Stub {
    /// Where all the stubs listen. Their broker ids count from 1.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", required = true)]
    brokers: Vec<String>,
    /// This stub's broker id.
    #[arg(long)]
    id: usize,
    /// The number of partitions of the load. Stubs do not tell each other of new topics.
    #[arg(long, default_value_t = 800)]
    partitions: usize,
    /// The least time from one poll of the sockets to the next, so that work is batched.
    #[arg(long, default_value_t = 0)]
    batching_interval_us: u64,
}

struct Server {
    /// The first are the connections to `followers`, in the same order.
    connections: Slab<Connection>,
    /// One for each broker. This stub's own is never sent anything.
    followers: Vec<Follower>,
    waiting: Vec<WaitingResponse>,
    topic: Topic,
    groups: Groups,
    next_producer_id: i64,
}

struct Connection {
    socket: Socket,
    /// For each follower, the number of the last frame that has a batch from this connection.
    forwarded_in: Vec<u64>,
}

#[derive(Clone, Default)]
struct Follower {
    unsent: BytesMut,
    sent_frames: u64,
    answered_frames: u64,
}

struct WaitingResponse {
    connection: usize,
    forwarded_in: Vec<u64>,
    frame: BytesMut,
}

impl Stub {
    pub fn run(&self) -> Result<()> {
        let brokers = self.brokers.iter().map(|it| resolve(it)).collect::<Result<Vec<_>>>()?;
        let mut poll = Poll::new()?;
        let port = brokers[self.id - 1].port();
        let mut listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port).into())?;
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let mut server = self.connect(brokers, &poll)?;
        let (mut events, mut scratch) = (Events::with_capacity(4096), vec![0; 256 << 10]);
        loop {
            match poll.poll(&mut events, None) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                other => other?,
            }
            let next_poll = Instant::now() + Duration::from_micros(self.batching_interval_us);
            for event in &events {
                if event.token() != LISTENER {
                    server.serve(event.token().0, &mut scratch)?;
                    continue;
                }
                while let Ok((stream, _)) = listener.accept() {
                    server.add(stream, &poll)?;
                }
            }
            server.forward()?;
            server.release_responses();
            sleep(next_poll.saturating_duration_since(Instant::now()));
        }
    }

    fn connect(&self, brokers: Vec<SocketAddr>, poll: &Poll) -> Result<Server> {
        let mut server = Server {
            connections: Slab::new(),
            followers: vec![Follower::default(); brokers.len()],
            waiting: Vec::new(),
            topic: Topic::new(brokers.clone(), self.partitions),
            groups: Groups::default(),
            next_producer_id: (self.id as i64) << 32,
        };
        for address in brokers {
            let stream = persist(|| Ok(TcpStream::connect(address)?))?;
            stream.set_nonblocking(true)?;
            server.add(mio::net::TcpStream::from_std(stream), poll)?;
        }
        Ok(server)
    }
}

impl Server {
    fn add(&mut self, stream: mio::net::TcpStream, poll: &Poll) -> Result<()> {
        let socket = Socket::plain(stream, poll.registry(), Token(self.connections.vacant_key()))?;
        self.connections.insert(Connection { socket, forwarded_in: vec![0; self.followers.len()] });
        Ok(())
    }

    fn serve(&mut self, key: usize, scratch: &mut [u8]) -> Result<()> {
        let socket = &mut self.connections[key].socket;
        if socket.flush().and_then(|()| socket.receive(scratch)).is_err() {
            anyhow::ensure!(key >= self.followers.len(), "stub {} has gone", key + 1);
            self.connections.remove(key);
            self.waiting.retain(|it| it.connection != key);
            return Ok(());
        }
        while let Some(frame) = self.connections[key].socket.next_frame() {
            if let Some(follower) = self.followers.get_mut(key) {
                follower.answered_frames += 1;
            } else if frame.starts_with(&FORWARDED) {
                self.connections[key].socket.send(&EMPTY_FRAME)?;
            } else {
                let frame = self.respond(key, frame)?;
                let forwarded_in = self.connections[key].forwarded_in.clone();
                self.waiting.push(WaitingResponse { connection: key, forwarded_in, frame });
            }
        }
        Ok(())
    }

    fn respond(&mut self, key: usize, frame: Bytes) -> Result<BytesMut> {
        let Self { connections, followers, topic, groups, next_producer_id, .. } = self;
        let api = i16::from_be_bytes([frame[0], frame[1]]);
        match ApiKey::try_from(api).map_err(|()| anyhow!("{api} is not an API key"))? {
            ApiKey::Produce => answer(frame, |request| {
                topic.produce(request, |follower, batch| {
                    connections[key].forwarded_in[follower] = followers[follower].push(batch);
                })
            }),
            ApiKey::Fetch => answer(frame, |request| topic.fetch(request)),
            ApiKey::Metadata => answer(frame, |request| topic.metadata(request)),
            ApiKey::ApiVersions => answer(frame, |_: m::ApiVersionsRequest| Default::default()),
            ApiKey::CreateTopics => answer(frame, |_: m::CreateTopicsRequest| Default::default()),
            ApiKey::InitProducerId => answer(frame, |_: m::InitProducerIdRequest| {
                *next_producer_id += 1;
                m::InitProducerIdResponse::default().with_producer_id((*next_producer_id).into())
            }),
            ApiKey::FindCoordinator => answer(frame, |request| topic.find_coordinator(request)),
            ApiKey::JoinGroup => answer(frame, |request| groups.join(request)),
            ApiKey::SyncGroup => answer(frame, groups::sync),
            ApiKey::Heartbeat => answer(frame, |request| groups.heartbeat(request)),
            ApiKey::OffsetCommit => answer(frame, |request| groups.commit(request)),
            ApiKey::OffsetFetch => answer(frame, |request| groups.fetch_offsets(request)),
            other => bail!("the stub does not answer {other:?}; use it only with `speed`"),
        }
    }

    /// Sends each follower one frame, with all the batches that have come for it.
    fn forward(&mut self) -> Result<()> {
        for (key, follower) in self.followers.iter_mut().enumerate() {
            if !follower.unsent.is_empty() {
                wire::fill_in_length(&mut follower.unsent);
                self.connections[key].socket.send(&follower.unsent)?;
                follower.unsent.clear();
                follower.sent_frames += 1;
            }
        }
        Ok(())
    }

    fn release_responses(&mut self) {
        let is_replicated = |response: &mut WaitingResponse| {
            let mut frames = response.forwarded_in.iter().zip(&self.followers);
            frames.all(|(&frame, follower)| frame <= follower.answered_frames)
        };
        for response in self.waiting.extract_if(.., is_replicated) {
            // A connection that has broken is removed when it is next read.
            let _ = self.connections[response.connection].socket.send(&response.frame);
        }
    }
}

impl Follower {
    /// Returns the number of the frame that the batch will go in.
    fn push(&mut self, batch: &[u8]) -> u64 {
        if self.unsent.is_empty() {
            self.unsent.put_slice(&EMPTY_FRAME);
            self.unsent.put_slice(&FORWARDED);
        }
        self.unsent.put_slice(batch);
        self.sent_frames + 1
    }
}

fn answer<R: Spoken>(frame: Bytes, handle: impl FnOnce(R) -> R::Response) -> Result<BytesMut> {
    wire::encode_response::<R>(&handle(wire::decode_request(frame)?))
}
