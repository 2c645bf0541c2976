//! Asks TCP whether a client still has its end of a connection open.
//!
//! # Invariant
//!
//! A machine answers new bytes for a socket that has been closed with a reset, and never acknowledges
//! them. So a client whose machine has acknowledged a byte had not closed the connection when that
//! byte was sent.

use std::net::Shutdown;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hawser_broker::Proof;
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::time::{Instant, sleep};

use super::KEEPALIVE;
use super::movable::{Socket, Watched};

/// The start of Linux's `struct tcp_info`, and where it has its fields.
type Info = [u8; 148];
const STATE_AT: usize = 0;
const UNACKNOWLEDGED_SEGMENTS_AT: usize = 24;
const MS_SINCE_SENDING_AT: usize = 44;
const MS_SINCE_DATA_AT: usize = 52;
const MS_SINCE_ACKNOWLEDGEMENT_AT: usize = 56;
const ROUND_TRIP_MICROS_AT: usize = 68;
const UNSENT_BYTES_AT: usize = 144;
const ESTABLISHED: u8 = 1;
/// Only our own end has been closed.
const FIN_WAIT: [u8; 2] = [4, 5];

/// How often a watched connection's other end is asked for a sign of life, and how often we look.
const WATCH_INTERVAL: Duration = Duration::from_secs(4);
/// Gives the connection up no sooner than [`KEEPALIVE`] does.
const WATCHING: TcpKeepalive = TcpKeepalive::new()
    .with_time(WATCH_INTERVAL)
    .with_interval(Duration::from_secs(2))
    .with_retries(75);
/// One lost packet makes no silence this long.
const SILENCE: Duration = Duration::from_secs(7);
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// An abort waits for this, and is itself answered after 2 s.
const CLOSURE_TIMEOUT: Duration = Duration::from_millis(1500);

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, Info);

/// Lets any thread use a socket, without keeping it open.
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

    /// Whether the client is known to have closed the connection. False if the socket cannot be asked.
    pub fn has_left(&self) -> bool {
        self.any_info().is_some_and(|it| it[STATE_AT] != ESTABLISHED)
    }

    /// TCP's smoothed round trip, which leaves out the wait in the socket's buffer. `None` unless data
    /// has been sent `within` that long.
    pub fn round_trip(&self, within: Duration) -> Option<Duration> {
        let info = self.info()?;
        let is_fresh = Duration::from_millis(field(&info, MS_SINCE_SENDING_AT)?) < within;
        field(&info, ROUND_TRIP_MICROS_AT).filter(|_| is_fresh).map(Duration::from_micros)
    }

    /// Writes what the socket takes at once, and returns how much that is. It leaves the socket with
    /// its event loop, and an error for the socket's owner to meet.
    pub fn send_now(&self, bytes: &[u8]) -> usize {
        let send = || SockRef::from(self.0.upgrade()?.lock().stream.as_ref()?).send(bytes).ok();
        send().unwrap_or(0)
    }

    /// Waits for as long as the proof demands. False if the connection ends first.
    pub async fn stays_open(&self, proof: Proof) -> bool {
        let start = Instant::now();
        while let Proof::StaysOpen(time) = proof
            && let Some(rest) = time.checked_sub(start.elapsed()).filter(|_| self.seems_open())
        {
            sleep(rest.min(LOOK_INTERVAL)).await;
        }
        self.seems_open()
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

    /// Whether the client closes its end soon after we have closed ours. Must be called before that.
    pub fn answers_closure(&self) -> impl Future<Output = bool> + use<> {
        let copy = || SockRef::from(self.0.upgrade()?.lock().stream.as_ref()?).try_clone().ok();
        let (copy, original, start) = (copy(), self.0.clone(), Instant::now());
        async move {
            let Some(socket) = copy else { return false };
            while start.elapsed() < CLOSURE_TIMEOUT {
                sleep(SHORTEST_PAUSE.max(start.elapsed() / 4)).await;
                if original.strong_count() == 0 {
                    // It fails only on a connection that has ended.
                    _ = socket.shutdown(Shutdown::Write);
                    if !getsockopt(&socket, TcpInfo)
                        .is_ok_and(|it| FIN_WAIT.contains(&it[STATE_AT]))
                    {
                        return true;
                    }
                }
            }
            false
        }
    }

    /// Calls `report` during any cut that lasts for [`SILENCE`] and [`WATCH_INTERVAL`] together.
    pub async fn watch(&self, is_wanted: impl Fn() -> bool, report: impl Fn()) {
        self.keep_alive(&WATCHING);
        while is_wanted() {
            sleep(WATCH_INTERVAL).await;
            if self.time_since_heard() >= Some(SILENCE) {
                report();
            }
        }
        self.keep_alive(&KEEPALIVE);
    }

    fn keep_alive(&self, settings: &TcpKeepalive) {
        if let Some(socket) = self.0.upgrade()
            && let Some(stream) = &socket.lock().stream
        {
            // It fails only on a connection that has ended.
            _ = SockRef::from(stream).set_tcp_keepalive(settings);
        }
    }

    fn time_since_heard(&self) -> Option<Duration> {
        let info = self.info()?;
        let least = field(&info, MS_SINCE_DATA_AT).min(field(&info, MS_SINCE_ACKNOWLEDGEMENT_AT));
        least.map(Duration::from_millis)
    }

    fn info(&self) -> Option<Info> {
        self.any_info().filter(|it| it[STATE_AT] == ESTABLISHED)
    }

    fn any_info(&self) -> Option<Info> {
        getsockopt(self.0.upgrade()?.lock().stream.as_ref()?, TcpInfo).ok()
    }
}

fn field(info: &Info, at: usize) -> Option<u64> {
    info[at..].first_chunk().map(|&bytes| u32::from_ne_bytes(bytes).into())
}
