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
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{self, Malformed, WRITE_HEADING_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, sleep_until};

use super::Clients;
use super::budget::{Account, Advance, Charge};
use super::intake::Write;
use crate::socket;

const LENGTH_BYTES: usize = 4;
/// Frames up to this size arrive without being charged: the kernel buffers more than this anyway.
const CHUNK_BYTES: usize = socket::LITTLE_BYTES;
const GROWTH_FACTOR: usize = 4;
/// While other frames wait for memory, a large frame must arrive at one byte per `SLOWEST_BYTE` (1
/// MB/s), and may fall behind that rate by at most `PACE_SLACK`.
const SLOWEST_BYTE: Duration = Duration::from_micros(1);
const PACE_SLACK: Duration = Duration::from_secs(2);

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
    #[error("its Produce request timed out while it was arriving over a congested link")]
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
                    return Ok(Frame { bytes: self.cut(size), _advance: Advance::default() });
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

    /// Waits until the memory budget can hold this frame until it is answered. Meanwhile nothing
    /// more is read from the socket.
    pub async fn charge(&mut self, frame: Frame) -> (Bytes, Charge) {
        let Clients { budget, metrics, .. } = self.clients;
        let (key, size) = (frame.key(), frame.bytes.len() as u32);
        if let Some(charge) = budget.try_charge(key, size) {
            return (frame.bytes, charge);
        }
        metrics.client_requests_delayed.inc();
        socket::shrink(&mut self.unread);
        let charge = Box::pin(budget.charge(key, size, &mut self.account)).await;
        (frame.bytes, charge)
    }

    /// Reads a little ahead to notice a closed connection. Returns `linger` after the client has
    /// closed it, and otherwise never.
    pub async fn closed_for(&mut self, linger: Duration) -> io::Error {
        while self.unread.len() < CHUNK_BYTES {
            let read = socket::read_little(&mut self.socket, &mut self.unread).await;
            if let Err(error) = read {
                Box::pin(tokio::time::sleep(linger)).await;
                return error;
            }
        }
        std::future::pending().await
    }

    async fn finish_in_turn(&mut self, size: usize) -> Result<Frame, End> {
        let Some(timeout) = kafka::write_timeout(&self.unread) else {
            return self.finish_large(size, |_| {}).await;
        };
        let missing_bytes = LENGTH_BYTES + size - self.unread.len();
        let is_first = !std::mem::replace(&mut self.has_sent_large_write, true);
        let write = Write { missing_bytes, timeout, is_first };
        let arrival = self.clients.intake.admit(write).await.ok_or(End::Overdue)?;
        tokio::select! {
            biased;
            frame = self.finish_large(size, |bytes| arrival.note(bytes)) => frame,
            () = arrival.overdue() => Err(End::Overdue),
        }
    }

    async fn finish_large(&mut self, size: usize, on_read: impl Fn(usize)) -> Result<Frame, End> {
        while self.unread.len() < CHUNK_BYTES {
            let before = self.unread.len();
            socket::read_little(&mut self.socket, &mut self.unread).await?;
            on_read(self.unread.len() - before);
        }
        if LENGTH_BYTES + size <= self.unread.len() {
            return Ok(Frame { bytes: self.cut(size), _advance: Advance::default() });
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
            on_read(read);
            deadline = (deadline + SLOWEST_BYTE * read as u32).min(Instant::now() + PACE_SLACK);
        }
        Ok(Frame { bytes: bytes.into(), _advance: advance })
    }
}
