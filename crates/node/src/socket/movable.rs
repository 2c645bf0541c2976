//! A TCP socket that may move between the event loops of different threads.
//!
//! # Invariant
//!
//! A socket is watched by the event loop of the thread that last used it, so what arrives wakes
//! that thread alone.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// One task may read and write it at once, through two references.
pub struct Socket(pub(super) Arc<Mutex<Watched>>);

pub(super) struct Watched {
    /// `None` if registering the socket with another thread's event loop failed.
    pub stream: Option<TcpStream>,
    by: ThreadId,
}

thread_local! {
    static THIS_THREAD: ThreadId = thread::current().id();
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self(Mutex::new(Watched { stream: Some(stream), by: THIS_THREAD.with(|id| *id) }).into())
    }

    /// Ends the connection with a reset, once its last user has dropped it.
    pub fn reset(self) {
        _ = self.0.lock().stream.as_ref().map(TcpStream::set_zero_linger);
    }

    fn poll_here<T>(
        &self,
        poll: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let (mut watched, here) = (self.0.lock(), THIS_THREAD.with(|id| *id));
        if std::mem::replace(&mut watched.by, here) != here
            && let Some(stream) = watched.stream.take()
        {
            watched.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        poll(Pin::new(watched.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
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
                self.poll_here(|stream| stream.poll_read(context, buffer))
            }
        }

        impl AsyncWrite for $socket {
            fn poll_write(
                self: Pin<&mut Self>,
                context: &mut Context,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                self.poll_here(|stream| stream.poll_write(context, bytes))
            }

            fn poll_write_vectored(
                self: Pin<&mut Self>,
                context: &mut Context,
                pieces: &[IoSlice],
            ) -> Poll<io::Result<usize>> {
                self.poll_here(|stream| stream.poll_write_vectored(context, pieces))
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
                Poll::Ready(Ok(()))
            }

            fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
                self.poll_here(|stream| stream.poll_shutdown(context))
            }
        }
    };
}

read_and_write!(Socket);
read_and_write!(&Socket);
