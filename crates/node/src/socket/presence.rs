//! Asks TCP whether a client still has its end of a connection open.
//!
//! # Invariant
//!
//! A machine answers new bytes for a socket that has been closed with a reset, and never acknowledges
//! them. So a client whose machine has acknowledged a byte had not closed the connection when that
//! byte was sent.

use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, getsockopt, recv};
use nix::{getsockopt_impl, libc, sockopt_impl};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::movable::{Socket, Watched};

/// The start of Linux's `struct tcp_info`, and where it has its fields.
type Info = [u8; 148];
const STATE_AT: usize = 0;
const UNACKNOWLEDGED_SEGMENTS_AT: usize = 24;
const UNSENT_BYTES_AT: usize = 144;
const ESTABLISHED: u8 = 1;

const SILENCE: Duration = Duration::from_millis(20);
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, Info);

/// Lets any thread read the state of a socket, without keeping it open.
#[derive(Clone, Default)]
pub struct Presence(Weak<Mutex<Watched>>);

impl Presence {
    pub fn of(socket: &Socket) -> Self {
        Self(Arc::downgrade(&socket.0))
    }

    /// Whether no news has come that the client has closed the connection, even behind unread bytes.
    pub fn seems_open(&self) -> bool {
        self.info().is_some()
    }

    /// Waits until all that has been written is acknowledged. False if the connection ends first.
    pub async fn acknowledges(&self) -> bool {
        let start = Instant::now();
        while let Some(info) = self.info().filter(|_| start.elapsed() < ACKNOWLEDGEMENT_TIMEOUT) {
            let is_zero = |at: usize| info[at..][..size_of::<u32>()] == [0; 4];
            if is_zero(UNACKNOWLEDGED_SEGMENTS_AT) && is_zero(UNSENT_BYTES_AT) {
                return true;
            }
            sleep(SHORTEST_PAUSE.max(start.elapsed() / 4)).await;
        }
        false
    }

    /// Whether the socket has no unread byte a moment from now. After a cut, what TCP has held back comes
    /// only together with the acknowledgement.
    pub async fn falls_silent(&self) -> bool {
        sleep(SILENCE).await;
        let peek = || {
            let socket = self.0.upgrade()?;
            let flags = MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT;
            socket.lock().stream.as_ref().map(|it| recv(it.as_raw_fd(), &mut [0], flags))
        };
        peek() == Some(Err(Errno::EAGAIN))
    }

    fn info(&self) -> Option<Info> {
        let info = getsockopt(self.0.upgrade()?.lock().stream.as_ref()?, TcpInfo).ok()?;
        (info[STATE_AT] == ESTABLISHED).then_some(info)
    }
}
