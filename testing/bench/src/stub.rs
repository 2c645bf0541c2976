//! A stand-in for a broker that only forwards, fsyncs and answers, to measure what the machines,
//! their network, their disks and the generator allow. It checks nothing, and survives no fault.
//!
//! # Invariant
//!
//! It moves the bytes that any broker must: each batch goes to two followers, to a folder of each
//! of the three, and to a reader. Its producer is answered only after all three have fsynced it.

mod cluster;
mod folders;
mod groups;
mod queue;
mod topic;

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use clap::Args;
use kafka_protocol::messages::{self as m, ApiKey};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token, Waker};
use rustc_hash::FxHashSet;
use slab::Slab;

pub use self::cluster::Stubs;
use self::folders::Folders;
use self::groups::Groups;
use self::queue::{Answers, Need, Queue};
use self::topic::Topics;
use crate::admin::{persist, resolve};
use crate::generator::Socket;
use crate::wire::{self, LENGTH_BYTES, Spoken};

const LISTENER: Token = Token(usize::MAX);
const FSYNCED: Token = Token(usize::MAX - 1);
/// Begins a frame of forwarded batches, where a request has its API key. Each batch follows the
/// number that picks its folder, and its length.
const FORWARDED: [u8; 2] = [0xff; 2];
const EMPTY_FRAME: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];
const LISTEN_BACKLOG: i32 = 4096;

#[derive(Debug, Args)]
pub struct Stub {
    /// Its disks.
    #[arg(required = true)]
    folders: Vec<PathBuf>,
    /// Where all the stubs listen. Their broker ids count from 1.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", required = true)]
    brokers: Vec<String>,
    /// This stub's broker id.
    #[arg(long)]
    id: usize,
    /// The number of partitions of each topic. Stubs do not tell each other of new topics.
    #[arg(long, default_value_t = 800)]
    partitions: usize,
    /// With how many others each stub shares partitions, as by `controller.copyset_peers`.
    #[arg(long, default_value_t = 14, value_parser = clap::value_parser!(u16).range(2..))]
    peers: u16,
    /// The least time from one poll of the sockets to the next, so that work is batched.
    #[arg(long, default_value_t = 0)]
    batching_interval_us: u64,
}

struct Server {
    /// The first lead to the stubs, in the order of their ids.
    connections: Slab<Connection>,
    /// Those that have answers to give.
    waiting: FxHashSet<usize>,
    stubs: usize,
    /// One for each stub, and then one for each folder. This stub's own is never used.
    queues: Vec<Queue>,
    folders: Folders,
    topics: Topics,
    groups: Groups,
    next_producer_id: i64,
}

struct Connection {
    socket: Socket,
    answers: Answers,
}

impl Stub {
    pub fn run(&self) -> Result<()> {
        let brokers = self.brokers.iter().map(|it| resolve(it)).collect::<Result<Vec<_>>>()?;
        ensure!(brokers.len() >= 3, "three copies take three stubs");
        ensure!((1..=brokers.len()).contains(&self.id), "--brokers has no stub {}", self.id);
        let mut poll = Poll::new()?;
        // A listener that is not served yet would keep clients waiting for their timeouts.
        let folders = Folders::open(&self.folders, Waker::new(poll.registry(), FSYNCED)?)?;
        let mut own = brokers[self.id - 1];
        if own.ip() != Ipv4Addr::LOCALHOST {
            own.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let mut listener = TcpListener::bind(own)?;
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let mut server = self.connect(brokers, folders, &poll)?;
        let (mut events, mut scratch) = (Events::with_capacity(4096), vec![0; 256 << 10]);
        loop {
            match poll.poll(&mut events, None) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                other => other?,
            }
            let next_poll = Instant::now() + Duration::from_micros(self.batching_interval_us);
            for event in &events {
                match event.token() {
                    FSYNCED => {}
                    LISTENER => {
                        while let Ok((stream, _)) = listener.accept() {
                            server.add(stream, &poll)?;
                        }
                    }
                    Token(key) => server.serve(key, &mut scratch)?,
                }
            }
            server.forward()?;
            server.folders.commit(&mut server.queues[server.stubs..])?;
            server.release_answers();
            sleep(next_poll.saturating_duration_since(Instant::now()));
        }
    }

    fn connect(&self, brokers: Vec<SocketAddr>, folders: Folders, poll: &Poll) -> Result<Server> {
        let mut server = Server {
            connections: Slab::new(),
            waiting: FxHashSet::default(),
            stubs: brokers.len(),
            queues: vec![Queue::default(); brokers.len() + self.folders.len()],
            folders,
            topics: Topics::new(brokers.clone(), self.partitions, self.peers.into()),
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
        self.connections.insert(Connection { socket, answers: Answers::default() });
        Ok(())
    }

    fn serve(&mut self, key: usize, scratch: &mut [u8]) -> Result<()> {
        let socket = &mut self.connections[key].socket;
        if socket.flush().and_then(|()| socket.receive(scratch)).is_err() {
            ensure!(key >= self.stubs, "stub {} has gone", key + 1);
            self.connections.remove(key);
            self.waiting.remove(&key);
            return Ok(());
        }
        while let Some(frame) = self.connections[key].socket.next_frame() {
            if key < self.stubs {
                self.queues[key].note_done(1);
                continue;
            }
            let mut needs = Vec::new();
            let answer = match frame.strip_prefix(&FORWARDED) {
                Some(batches) => self.follow(batches, &mut needs),
                None => self.respond(frame, &mut needs)?,
            };
            self.connections[key].answers.push(needs, answer);
            self.waiting.insert(key);
        }
        Ok(())
    }

    fn follow(&mut self, mut batches: &[u8], needs: &mut Vec<Need>) -> BytesMut {
        while !batches.is_empty() {
            let (lot, length) = (batches.get_u32(), batches.get_u32() as usize);
            needs.push(store(&mut self.queues, self.stubs, lot, &batches[..length]));
            batches.advance(length);
        }
        EMPTY_FRAME[..].into()
    }

    fn respond(&mut self, frame: Bytes, needs: &mut Vec<Need>) -> Result<BytesMut> {
        let Self { stubs, queues, topics, groups, next_producer_id, .. } = self;
        let api = i16::from_be_bytes([frame[0], frame[1]]);
        match ApiKey::try_from(api).map_err(|()| anyhow!("{api} is not an API key"))? {
            ApiKey::Produce => answer(frame, |request| {
                topics.produce(request, |followers, lot, batch| {
                    needs.extend(followers.map(|it| (it, feed(&mut queues[it], lot, batch))));
                    needs.push(store(queues, *stubs, lot, batch));
                })
            }),
            ApiKey::Fetch => answer(frame, |request| topics.fetch(request)),
            ApiKey::Metadata => answer(frame, |request| topics.metadata(request)),
            ApiKey::ApiVersions => answer(frame, |_: m::ApiVersionsRequest| Default::default()),
            ApiKey::CreateTopics => answer(frame, |_: m::CreateTopicsRequest| Default::default()),
            ApiKey::InitProducerId => answer(frame, |_: m::InitProducerIdRequest| {
                *next_producer_id += 1;
                m::InitProducerIdResponse::default().with_producer_id((*next_producer_id).into())
            }),
            ApiKey::FindCoordinator => answer(frame, |request| topics.find_coordinator(request)),
            ApiKey::JoinGroup => answer(frame, |request| groups.join(request)),
            ApiKey::SyncGroup => answer(frame, groups::sync),
            ApiKey::Heartbeat => answer(frame, |request| groups.heartbeat(request)),
            ApiKey::OffsetCommit => answer(frame, |request| groups.commit(request)),
            ApiKey::OffsetFetch => answer(frame, |request| groups.fetch_offsets(request)),
            other => bail!("the stub does not answer {other:?}; give it only a calm load"),
        }
    }

    /// Sends each follower one frame, with all the batches that have come for it.
    fn forward(&mut self) -> Result<()> {
        for (key, queue) in self.queues[..self.stubs].iter_mut().enumerate() {
            if let Some(mut frame) = queue.take() {
                wire::fill_in_length(&mut frame);
                self.connections[key].socket.send(&frame)?;
            }
        }
        Ok(())
    }

    fn release_answers(&mut self) {
        self.waiting.retain(|&key| {
            let Connection { socket, answers } = &mut self.connections[key];
            // A connection that has broken is removed when it is next read.
            let _ = socket.send(&answers.release(&self.queues));
            !answers.is_empty()
        });
    }
}

/// Returns the number of the follower's frame that the batch will go in.
fn feed(follower: &mut Queue, lot: u32, batch: &[u8]) -> u64 {
    if follower.is_empty() {
        follower.push(&EMPTY_FRAME);
        follower.push(&FORWARDED);
    }
    follower.push(&lot.to_be_bytes());
    follower.push(&(batch.len() as u32).to_be_bytes());
    follower.push(batch)
}

fn store(queues: &mut [Queue], stubs: usize, lot: u32, batch: &[u8]) -> Need {
    let folder = stubs + lot as usize % (queues.len() - stubs);
    (folder, queues[folder].push(batch))
}

fn answer<R: Spoken>(frame: Bytes, handle: impl FnOnce(R) -> R::Response) -> Result<BytesMut> {
    wire::encode_response::<R>(&handle(wire::decode_request(frame)?))
}
