//! Splits a client's byte stream into frames, one for each request.
//!
//! # Invariant
//!
//! Memory follows the bytes that have arrived, never a length that was only claimed, and a connection
//! with nothing unread holds none. Each frame gets an allocation of its own, so a batch that is
//! kept for long does not keep a read buffer alive.

mod progress;

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use hawser_broker::admission::Demand;
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::produce;
use hawser_protocol::kafka::{self, Malformed, WRITE_HEADING_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use self::progress::{LEAST_STRIDE_BYTES, Progress};
use super::Clients;
use super::budget::{Advance, ORDINARY_BYTES};
use super::gate::{Pass, Seat};
use super::shares::Share;
use crate::socket;

const LENGTH_BYTES: usize = 4;
/// Frames up to this size arrive without being charged: the kernel buffers more than this anyway.
const CHUNK_BYTES: usize = socket::LITTLE_BYTES;
/// A write's claim is idle if it does not make the least stride in this time.
const IDLE_CLAIM_AFTER: Duration = Duration::from_millis(500);
/// A shorter timeout in a write is not believed. Some clients put a tiny one there, and in fact wait
/// much longer.
const LEAST_BELIEVED_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a connection stays open for its pending responses after the client has stopped sending.
pub const LINGER: Duration = Duration::from_millis(500);

/// Why no more requests are read from a connection.
#[derive(Debug, thiserror::Error)]
pub enum End {
    #[error(transparent)]
    Closed(#[from] io::Error),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("a request of {0} bytes is over clients.max_request_bytes")]
    TooLarge(usize),
    #[error("its request had stalled halfway, and others needed the memory")]
    Stalled,
    #[error(
        "its Produce request timed out before it could be read, because the broker is overloaded"
    )]
    Overdue,
    #[error("its address is over clients.new_producers_per_second; do its clients reuse theirs?")]
    TooManyProducers,
    #[error("its token has expired, and it has not logged in again")]
    Expired,
    #[error("it has failed to log in again")]
    NotRenewed,
    #[error("this node cannot serve it now")]
    TurnedAway,
    /// With what has been read of its request.
    #[error("it speaks HTTP")]
    Http(Bytes),
}

/// Read as a request's length, these bytes would be over a gigabyte.
pub fn begins_http(bytes: &[u8]) -> bool {
    bytes.starts_with(b"GET ") || bytes.starts_with(b"POST")
}

pub struct Frames<'a, R> {
    socket: R,
    unread: BytesMut,
    /// Whether the memory of `unread` may begin with earlier frames.
    has_cut: bool,
    seat: Seat,
    has_sent_large_write: bool,
    /// The size of the largest frame that has arrived whole.
    largest_bytes: usize,
    clients: &'a Clients,
    share: &'a Share,
}

/// A request's bytes, without the length prefix.
pub struct Frame {
    pub bytes: Bytes,
    _advance: Advance,
    /// A large write may have had to claim its turn to arrive.
    claim: Option<Pass>,
}

impl Frame {
    pub fn uncharged(bytes: Bytes) -> Self {
        Self { bytes, _advance: Advance::default(), claim: None }
    }

    pub fn key(&self) -> Option<ApiKey> {
        i16::from_be_bytes(*self.bytes.first_chunk()?).try_into().ok()
    }

    /// Empty if it has none.
    pub fn client_id(&self) -> &[u8] {
        const LENGTH_AT: usize = 8;
        let field = self.bytes.get(LENGTH_AT..).and_then(<[u8]>::split_first_chunk);
        let id = field.and_then(|(length, rest)| rest.get(..i16::from_be_bytes(*length) as usize));
        id.unwrap_or_default()
    }
}

impl<'a, R: AsyncRead + Unpin> Frames<'a, R> {
    pub fn new(socket: R, clients: &'a Clients, share: &'a Share) -> Self {
        Self {
            socket,
            unread: BytesMut::new(),
            has_cut: false,
            seat: clients.gate.seat(share.account()),
            has_sent_large_write: false,
            largest_bytes: 0,
            clients,
            share,
        }
    }

    /// Returns once the next frame's length has come.
    pub async fn begun(&mut self) -> io::Result<()> {
        self.fill(LENGTH_BYTES).await
    }

    /// Whether the next frame is known to be larger than a request may be.
    pub fn is_too_large(&self) -> bool {
        self.next_size().is_err()
    }

    /// If the next frame, which is too large, is a Produce of a single batch, returns it without that
    /// batch, so that its client can be told. Otherwise the client would send it again for ever.
    pub async fn without_batch(&mut self) -> Result<Frame, End> {
        if begins_http(&self.unread) {
            return Err(End::Http(self.unread.split().freeze()));
        }
        let too_large = self.next_size().expect_err("only such a frame is shed");
        let heading = timeout(LINGER, self.fill(WRITE_HEADING_BYTES)).await;
        let rest = heading.ok().and_then(|_| kafka::without_only_batch(&self.unread));
        let size = (&self.unread[..]).get_u32() as usize;
        let is_large = (WRITE_HEADING_BYTES..=i32::MAX as usize).contains(&size);
        rest.filter(|_| is_large).map(Frame::uncharged).ok_or(too_large)
    }

    /// Reads the next frame without keeping it, and returns its size.
    pub async fn discard(&mut self) -> io::Result<usize> {
        let size = self.unread.get_u32() as usize;
        let mut left = size;
        while left > self.unread.len() {
            left -= self.unread.len();
            self.unread.clear();
            self.fill(1).await?;
        }
        self.unread = BytesMut::from(&self.unread[left..]);
        Ok(size)
    }

    /// Reads until this many bytes are unread.
    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.unread.len() < bytes {
            socket::read_little(&mut self.socket, &mut self.unread).await?;
        }
        Ok(())
    }

    /// The next frame's API key and client id, without waiting for the rest of the frame.
    pub async fn heading(&mut self) -> Result<(Option<ApiKey>, &[u8]), End> {
        while kafka::request_heading(&self.unread)?.is_none() {
            self.next_size()?;
            socket::read_little(&mut self.socket, &mut self.unread).await?;
        }
        Ok(kafka::request_heading(&self.unread)?.expect("it has come"))
    }

    /// The next frame's size without its length prefix. `None` until enough bytes have come to
    /// tell.
    fn next_size(&self) -> Result<Option<usize>, End> {
        match kafka::request_size(&self.unread)?.map(|size| size - LENGTH_BYTES) {
            Some(size) if size > self.clients.limits.max_request_bytes as usize => {
                Err(End::TooLarge(size))
            }
            size => Ok(size),
        }
    }

    pub async fn next(&mut self) -> Result<Frame, End> {
        loop {
            match self.next_size()? {
                Some(size) if LENGTH_BYTES + size <= self.unread.len() => {
                    return Ok(Frame::uncharged(self.cut(size)));
                }
                // Boxed, like every rare wait, so that idle connections stay small.
                Some(size) if size > CHUNK_BYTES && self.unread.len() >= WRITE_HEADING_BYTES => {
                    return Box::pin(self.finish_in_turn(size)).await;
                }
                _ => socket::read_little(&mut self.socket, &mut self.unread).await?,
            }
        }
    }

    fn cut(&mut self, size: usize) -> Bytes {
        // A frame that came by itself, as most do, is in a buffer of its own size already.
        let is_alone = !self.has_cut && self.unread.capacity() == LENGTH_BYTES + size;
        self.unread.advance(LENGTH_BYTES);
        if is_alone {
            return std::mem::take(&mut self.unread).freeze();
        }
        let frame = Bytes::copy_from_slice(&self.unread[..size]);
        self.unread.advance(size);
        self.has_cut = !self.unread.is_empty();
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        frame
    }

    /// Waits until a Produce is admitted. Its frame is charged until then.
    pub async fn admit_write(&mut self, frame: Frame, write: &produce::Request) -> Pass {
        let batches = write.partitions.len();
        let Frame { bytes, _advance, claim } = frame;
        // Its batches may have grown, in their topic's codec.
        let demand = Demand::write(bytes.len().max(write.batch_bytes())).of_batches(batches);
        drop(bytes);
        if let Some(claim) = claim {
            return Box::pin(claim.arrived(batches)).await;
        }
        if let Some(pass) = self.seat.try_enter(demand) {
            return pass;
        }
        socket::shrink(&mut self.unread);
        // It keeps its place if the connection closes, which a producer with `acks=0` may do as soon as
        // it has sent.
        Box::pin(self.seat.enter(demand)).await
    }

    /// Waits until any other request is admitted. `is_alone` says that the connection has no request
    /// in flight.
    pub async fn admit(&mut self, frame: &Frame, is_alone: bool) -> io::Result<Option<Pass>> {
        let Some(demand) = Demand::of(frame.key(), frame.bytes.len(), is_alone) else {
            return Ok(None);
        };
        if let Some(pass) = self.seat.try_enter(demand) {
            return Ok(Some(pass));
        }
        socket::shrink(&mut self.unread);
        let seat = self.seat.clone();
        Box::pin(self.unless_closed(Box::pin(seat.enter(demand)))).await.map(Some)
    }

    /// Awaits `wait`, but fails if the client closes the connection first. That gives up no write with
    /// `acks=0`, since its client has nothing to stay for.
    pub async fn unless_closed<T>(&mut self, wait: impl Future<Output = T>) -> io::Result<T> {
        let given_up = async {
            let error = self.closed_for(LINGER).await;
            if kafka::begins_with_silent_write(&self.unread) {
                std::future::pending::<()>().await;
            }
            error
        };
        tokio::select! {
            biased;
            outcome = wait => Ok(outcome),
            error = given_up => Err(error),
        }
    }

    /// Reads a little ahead to notice a closed connection. Returns `linger` after the client has
    /// closed it, and otherwise never.
    async fn closed_for(&mut self, linger: Duration) -> io::Error {
        while self.unread.len() < CHUNK_BYTES {
            let read = socket::read_little(&mut self.socket, &mut self.unread).await;
            if let Err(error) = read {
                Box::pin(sleep(linger)).await;
                return error;
            }
        }
        std::future::pending().await
    }

    /// Reads the rest of a large frame. A connection's first large write waits for its turn to arrive.
    async fn finish_in_turn(&mut self, size: usize) -> Result<Frame, End> {
        let timeout = kafka::write_timeout(&self.unread).filter(|it| *it >= LEAST_BELIEVED_TIMEOUT);
        let received_bytes = AtomicUsize::new(0);
        let Some(timeout) = timeout.filter(|_| !self.has_sent_large_write) else {
            return self.finish_large(size, &received_bytes).await;
        };
        self.has_sent_large_write = true;
        let (gate, demand) = (&self.clients.gate, Demand::arriving_write(size, timeout));
        let deadline = Instant::now() + timeout;
        let claim = match self.seat.try_enter(demand) {
            Some(claim) => Ok(claim),
            None => {
                let entering = async {
                    let _announced = self.share.announce(size).await;
                    self.seat.enter(demand).await
                };
                timeout_at(deadline - timeout / 2, entering).await
            }
        };
        let Ok(claim) = claim else {
            // To read it now would waste the link, since its client will give up before it is
            // answered. To close the connection any sooner would only hasten the next attempt.
            sleep_until(deadline).await;
            return Err(End::Overdue);
        };
        let overdue = async {
            sleep_until(deadline).await;
            while !gate.writes_wait() {
                sleep(timeout / 4).await;
            }
        };
        let idle = async {
            sleep(IDLE_CLAIM_AFTER).await;
            while received_bytes.swap(0, Ordering::Relaxed) >= LEAST_STRIDE_BYTES {
                sleep(IDLE_CLAIM_AFTER).await;
            }
            claim.found_idle();
            std::future::pending().await
        };
        let frame = tokio::select! {
            biased;
            frame = self.finish_large(size, &received_bytes) => frame?,
            () = overdue => return Err(End::Overdue),
            never = idle => never,
        };
        Ok(Frame { claim: Some(claim), ..frame })
    }

    /// Adds what it reads to `received_bytes` as it goes.
    async fn finish_large(
        &mut self,
        size: usize,
        received_bytes: &AtomicUsize,
    ) -> Result<Frame, End> {
        while self.unread.len() < CHUNK_BYTES {
            let before = self.unread.len();
            self.fill(before + 1).await?;
            received_bytes.fetch_add(self.unread.len() - before, Ordering::Relaxed);
        }
        if LENGTH_BYTES + size <= self.unread.len() {
            return Ok(Frame::uncharged(self.cut(size)));
        }
        let mut memory = match size <= ORDINARY_BYTES && self.seat.overtakes() {
            true => self.clients.overtaking_budget.begin(self.share.for_overtaking(), size),
            false => self.clients.budget.begin(self.share, size),
        };
        let mut progress = Progress::new(Instant::now());
        let mut bytes = Vec::new();
        // A buffer that grows is copied, so a steady producer's frame gets its whole size at once.
        if size <= ORDINARY_BYTES.min(2 * self.largest_bytes) {
            let asked_at = Instant::now();
            memory.extend(LENGTH_BYTES + size - self.unread.len()).await;
            progress.waited_for_memory(asked_at.elapsed());
            bytes.reserve_exact(size);
        }
        bytes.extend_from_slice(&std::mem::take(&mut self.unread)[LENGTH_BYTES..]);
        while bytes.len() < size {
            // A buffer that is full grows only once another chunk has come, which waits in `unread`.
            let (missing, waiting) = (size - bytes.len(), self.unread.len());
            if waiting >= missing.min(CHUNK_BYTES) {
                let (more, asked_at) = (missing.min(bytes.len().max(waiting)), Instant::now());
                memory.extend(more).await;
                progress.waited_for_memory(asked_at.elapsed());
                bytes.reserve_exact(more);
                bytes.extend_from_slice(&self.unread.split_to(waiting.min(missing)));
                socket::shrink(&mut self.unread);
                continue;
            }
            let before = bytes.len() + waiting;
            tokio::select! {
                biased;
                read = self.read_into(&mut bytes, missing) => read?,
                () = async { sleep_until(progress.stalls_at()).await; memory.in_the_way().await } => {
                    return Err(End::Stalled);
                }
            };
            let read = bytes.len() + self.unread.len() - before;
            received_bytes.fetch_add(read, Ordering::Relaxed);
            progress.received(read, memory.bytes(), Instant::now());
        }
        self.largest_bytes = self.largest_bytes.max(size);
        Ok(Frame { bytes: bytes.into(), _advance: memory.complete(), claim: None })
    }

    /// Reads up to `most` bytes into the spare capacity of `bytes` or, if it has none, into `unread`.
    async fn read_into(&mut self, bytes: &mut Vec<u8>, most: usize) -> io::Result<()> {
        if bytes.len() == bytes.capacity() {
            return self.fill(self.unread.len() + 1).await;
        }
        match (&mut self.socket).take(most as u64).read_buf(bytes).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}
