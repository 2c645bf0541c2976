//! A TCP socket that may move between the event loops of different threads.
//!
//! # Invariant
//!
//! A socket is watched by the thread that last used it, so what arrives wakes that thread alone. A
//! client's is left to that thread's [`Watcher`] while there is a crowd. Whoever waits for a socket is
//! woken when it moves.

use std::io::{self, IoSlice};
use std::mem::replace;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::watcher::{Batched, READ, WRITE, Watcher};

/// One task may read and write it at once, through two references.
pub struct Socket(pub(super) Arc<Mutex<Watched>>);

pub(super) struct Watched {
    /// `None` if registering the socket with another thread's event loop failed.
    pub stream: Option<Stream>,
    by: ThreadId,
    is_clients: bool,
    /// Who has last had to wait, to read and to write.
    waiting: [Option<Waker>; 2],
}

pub(super) enum Stream {
    Prompt(TcpStream),
    Batched(Batched),
}

thread_local! {
    static THIS_THREAD: ThreadId = thread::current().id();
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        let (stream, by) = (Some(Stream::Prompt(stream)), THIS_THREAD.with(|id| *id));
        Self(Mutex::new(Watched { stream, by, is_clients: false, waiting: [None, None] }).into())
    }

    /// While there is a crowd, it is then read only once a round.
    pub fn of_client(self) -> Self {
        self.0.lock().is_clients = true;
        self
    }

    /// Ends the connection with a reset, once its last user has dropped it.
    pub fn reset(self) {
        if let Some(stream) = &self.0.lock().stream {
            _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
        }
    }

    fn poll_here<T>(
        &self,
        direction: usize,
        context: &mut Context,
        poll: impl FnOnce(&mut Stream, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let (mut watched, here) = (self.0.lock(), THIS_THREAD.with(|id| *id));
        let is_batched = watched.is_clients && Watcher::is_here();
        let has_moved = replace(&mut watched.by, here) != here;
        let is_misplaced = |it: &mut _| has_moved || matches!(it, Stream::Batched(_)) != is_batched;
        if let Some(stream) = watched.stream.take_if(is_misplaced) {
            watched.waiting.iter_mut().filter_map(Option::take).for_each(Waker::wake);
            let stream = match stream {
                Stream::Prompt(it) => it.into_std()?,
                Stream::Batched(it) => it.into_std()?,
            };
            watched.stream = Some(match is_batched {
                true => Stream::Batched(Batched::new(stream)?),
                false => Stream::Prompt(TcpStream::from_std(stream)?),
            });
        }
        let outcome = poll(watched.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?, context);
        if outcome.is_pending() {
            let waker = context.waker();
            watched.waiting[direction].get_or_insert_with(|| waker.clone()).clone_from(waker);
        }
        outcome
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Prompt(it) => it.as_fd(),
            Self::Batched(it) => it.stream.as_fd(),
        }
    }
}

macro_rules! read_and_write {
    ($socket:ty) => {
        impl AsyncRead for $socket {
            fn poll_read(
                self: Pin<&mut Self>,
                context: &mut Context,
                buffer: &mut ReadBuf,
            ) -> Poll<io::Result<()>> {
                self.poll_here(READ, context, |stream, context| match stream {
                    Stream::Prompt(it) => Pin::new(it).poll_read(context, buffer),
                    Stream::Batched(it) => it.poll_read(context, buffer),
                })
            }
        }

        impl AsyncWrite for $socket {
            fn poll_write(
                self: Pin<&mut Self>,
                context: &mut Context,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                self.poll_here(WRITE, context, |stream, context| match stream {
                    Stream::Prompt(it) => Pin::new(it).poll_write(context, bytes),
                    Stream::Batched(it) => it.poll_write(context, &[IoSlice::new(bytes)]),
                })
            }

            fn poll_write_vectored(
                self: Pin<&mut Self>,
                context: &mut Context,
                pieces: &[IoSlice],
            ) -> Poll<io::Result<usize>> {
                self.poll_here(WRITE, context, |stream, context| match stream {
                    Stream::Prompt(it) => Pin::new(it).poll_write_vectored(context, pieces),
                    Stream::Batched(it) => it.poll_write(context, pieces),
                })
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
                Poll::Ready(Ok(()))
            }

            fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
                self.poll_here(WRITE, context, |stream, context| match stream {
                    Stream::Prompt(it) => Pin::new(it).poll_shutdown(context),
                    Stream::Batched(it) => Poll::Ready(it.stream.shutdown(Shutdown::Write)),
                })
            }
        }
    };
}

read_and_write!(Socket);
read_and_write!(&Socket);
