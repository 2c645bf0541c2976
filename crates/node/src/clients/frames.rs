//! Splits a client's byte stream into frames, one for each request.
//!
//! # Invariant
//!
//! Memory follows the bytes that have arrived, never the length that was claimed, and a connection
//! with nothing unread holds none. Each frame gets an allocation of its own, so a batch that is
//! kept for long does not keep a read buffer alive.

use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use hawser_broker::admission::{Account, Demand};
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{self, Malformed, WRITE_HEADING_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Clients;
use super::budget::Advance;
use super::gate::Pass;
use crate::socket;

const LENGTH_BYTES: usize = 4;
/// Frames up to this size arrive without being charged: the kernel buffers more than this anyway.
const CHUNK_BYTES: usize = socket::LITTLE_BYTES;
const GROWTH_FACTOR: usize = 4;
/// While other frames wait for memory, a large frame must arrive at one byte per `SLOWEST_BYTE` (1
/// MB/s), and may fall behind that rate by at most `PACE_SLACK`.
const SLOWEST_BYTE: Duration = Duration::from_micros(1);
const PACE_SLACK: Duration = Duration::from_secs(2);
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
    #[error("its request was arriving too slowly, and others needed the memory")]
    TooSlow,
    #[error(
        "its Produce request timed out before it could be read, because the broker is overloaded"
    )]
    Overdue,
    #[error("its address is over clients.new_producers_per_second; do its clients reuse theirs?")]
    TooManyProducers,
}

pub struct Frames<'a, R> {
    socket: R,
    unread: BytesMut,
    account: Account,
    has_sent_large_write: bool,
    clients: &'a Clients,
}

/// A request's bytes, without the length prefix.
pub struct Frame {
    pub bytes: Bytes,
    _advance: Advance,
    /// A large write may have been admitted before it arrived.
    pass: Option<Pass>,
}

impl Frame {
    pub fn key(&self) -> Option<ApiKey> {
        i16::from_be_bytes(*self.bytes.first_chunk()?).try_into().ok()
    }
}

impl<'a, R: AsyncRead + Unpin> Frames<'a, R> {
    pub fn new(socket: R, clients: &'a Clients) -> Self {
        Self {
            socket,
            unread: BytesMut::new(),
            account: Account::default(),
            has_sent_large_write: false,
            clients,
        }
    }

    /// Returns once some of the next frame has come.
    pub async fn begun(&mut self) -> io::Result<()> {
        if self.unread.is_empty() {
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
                    return Ok(Frame {
                        bytes: self.cut(size),
                        _advance: Advance::default(),
                        pass: None,
                    });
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
        self.unread.advance(LENGTH_BYTES);
        let frame = Bytes::copy_from_slice(&self.unread[..size]);
        self.unread.advance(size);
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        frame
    }

    /// Waits until the frame is admitted. `is_alone` says that the connection has no request in
    /// flight.
    pub async fn admit(
        &mut self,
        frame: Frame,
        is_alone: bool,
    ) -> io::Result<(Bytes, Option<Pass>)> {
        let (gate, key) = (&self.clients.gate, frame.key());
        let Some(demand) = Demand::of(key, frame.bytes.len(), is_alone) else {
            return Ok((frame.bytes, None));
        };
        if let Some(pass) = frame.pass.or_else(|| gate.try_enter(demand, &mut self.account)) {
            return Ok((frame.bytes, Some(pass)));
        }
        socket::shrink(&mut self.unread);
        let mut account = self.account;
        let entering = Box::pin(gate.enter(demand, &mut account));
        // A producer with `acks=0` may close its connection as soon as it has sent.
        let pass = match key {
            Some(ApiKey::Produce) => entering.await,
            _ => Box::pin(self.unless_closed(entering)).await?,
        };
        self.account = account;
        Ok((frame.bytes, Some(pass)))
    }

    /// Awaits `wait`, but fails if the client closes the connection first.
    pub async fn unless_closed<T>(&mut self, wait: impl Future<Output = T>) -> io::Result<T> {
        tokio::select! {
            biased;
            outcome = wait => Ok(outcome),
            error = self.closed_for(LINGER) => Err(error),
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
        let Some(timeout) = timeout.filter(|_| !self.has_sent_large_write) else {
            return self.finish_large(size).await;
        };
        self.has_sent_large_write = true;
        let (gate, demand) = (&self.clients.gate, Demand::arriving_write(size, timeout));
        let deadline = Instant::now() + timeout;
        let claim = match gate.try_enter(demand, &mut self.account) {
            Some(claim) => Ok(claim),
            None => timeout_at(deadline - timeout / 2, gate.enter(demand, &mut self.account)).await,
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
        let frame = tokio::select! {
            biased;
            frame = self.finish_large(size) => frame?,
            () = overdue => return Err(End::Overdue),
        };
        Ok(Frame { pass: Some(claim.arrived(&mut self.account).await), ..frame })
    }

    async fn finish_large(&mut self, size: usize) -> Result<Frame, End> {
        while self.unread.len() < CHUNK_BYTES {
            socket::read_little(&mut self.socket, &mut self.unread).await?;
        }
        if LENGTH_BYTES + size <= self.unread.len() {
            return Ok(Frame { bytes: self.cut(size), _advance: Advance::default(), pass: None });
        }
        let budget = &self.clients.budget;
        let mut bytes = std::mem::take(&mut self.unread)[LENGTH_BYTES..].to_vec();
        let mut advance = Advance::default();
        let mut deadline = Instant::now() + PACE_SLACK;
        while bytes.len() < size {
            if bytes.len() == bytes.capacity() {
                let more = size.min(bytes.len() * GROWTH_FACTOR) - bytes.len();
                let asked_at = Instant::now();
                budget.extend(&mut advance, more as u32).await;
                deadline += asked_at.elapsed();
                bytes.reserve_exact(more);
            }
            let mut rest = (&mut self.socket).take((size - bytes.len()) as u64);
            let read = tokio::select! {
                biased;
                read = rest.read_buf(&mut bytes) => read?,
                () = async { sleep_until(deadline).await; budget.contended().await } => {
                    return Err(End::TooSlow);
                }
            };
            if read == 0 {
                return Err(End::Closed(io::ErrorKind::UnexpectedEof.into()));
            }
            deadline = (deadline + SLOWEST_BYTE * read as u32).min(Instant::now() + PACE_SLACK);
        }
        Ok(Frame { bytes: bytes.into(), _advance: advance, pass: None })
    }
}
