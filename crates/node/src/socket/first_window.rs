//! The initial TCP receive window: how much a new connection may send before any of it is read.
//!
//! # Invariant
//!
//! Only the initial window is narrowed. The kernel still widens the window of a connection that is
//! being read.

use std::io;

use nix::sys::socket::{setsockopt, sockopt::SetUsize};
use nix::{libc, setsockopt_impl};
use socket2::SockRef;
use tokio::net::TcpListener;

/// The kernel keeps about half of a buffer for its own use.
const USUAL_BUFFER_BYTES: usize = 128 << 10;
const NARROW_BUFFER_BYTES: usize = 16 << 10;

/// The socket option that says which buffers the kernel may not resize. Linux has had it since
/// 5.14.
#[derive(Clone)]
struct BufferLocks;

setsockopt_impl!(BufferLocks, libc::SOL_SOCKET, libc::SO_BUF_LOCK, usize, SetUsize);

pub struct FirstWindow<'a> {
    listener: &'a TcpListener,
    usual_buffer_bytes: usize,
    is_narrow: bool,
}

impl<'a> FirstWindow<'a> {
    pub fn of(listener: &'a TcpListener) -> Self {
        Self {
            listener,
            is_narrow: false,
            usual_buffer_bytes: SockRef::from(listener)
                .recv_buffer_size()
                .unwrap_or(USUAL_BUFFER_BYTES),
        }
    }

    /// Does nothing on a kernel older than 5.14.
    pub fn narrow(&mut self, is_narrow: bool) {
        if std::mem::replace(&mut self.is_narrow, is_narrow) != is_narrow {
            let _ = self.resize(is_narrow);
        }
    }

    fn resize(&self, is_narrow: bool) -> io::Result<()> {
        let buffer_bytes = if is_narrow { NARROW_BUFFER_BYTES } else { self.usual_buffer_bytes };
        let unlock = || setsockopt(self.listener, BufferLocks, &0);
        // Setting a size also locks it. Unlock first, so that a kernel without this option fails
        // before the size is locked for ever.
        unlock()?;
        // The kernel doubles what it is given.
        SockRef::from(self.listener).set_recv_buffer_size(buffer_bytes / 2)?;
        Ok(unlock()?)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpStream;

    use super::*;

    async fn buffer_of_a_new_connection(listener: &TcpListener) -> usize {
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        SockRef::from(&listener.accept().await.unwrap().0).recv_buffer_size().unwrap()
    }

    #[tokio::test]
    async fn connections_start_narrow_only_while_that_is_asked_for() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (window, usual) =
            (FirstWindow::of(&listener), buffer_of_a_new_connection(&listener).await);
        // An old kernel refuses, and then nothing may change.
        let expected = window.resize(true).map_or(usual, |()| NARROW_BUFFER_BYTES);
        assert_eq!(buffer_of_a_new_connection(&listener).await, expected);
        let _ = window.resize(false);
        assert!(buffer_of_a_new_connection(&listener).await > NARROW_BUFFER_BYTES);
    }
}
