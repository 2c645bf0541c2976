//! Has the kernel send a connection's backfill at its [`BulkRate`], and feeds that the kernel's round trips.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hawser_protocol::peer::Message;
use hawser_protocol::peer::bulk_rate::{BulkRate, INTERVAL, Sample};
use nix::sys::socket::sockopt::{GetStruct, SetStruct};
use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep_until};

/// A peer waits for a second segment before it acknowledges the first. Segments of this size are sent
/// several at a time, so that wait does not pass for a queue.
const SEGMENT_BYTES: u32 = 9000;
/// For this long after a peer has had no room, late acknowledgements are put down to its slow reading.
const SLOW_READER_FOR: Duration = Duration::from_millis(500);

/// The front of `tcp_info`, whose whole size differs from one kernel to the next.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Info {
    _state: [u32; 6],
    unacknowledged_segments: u32,
    _losses: [u32; 10],
    round_trip_us: u32,
    deviation_us: u32,
    _windows: [u32; 6],
    resent_segments: u32,
    _rates: [u64; 2],
    acknowledged_bytes: u64,
    _counts: [u32; 4],
    unsent_bytes: u32,
    least_round_trip_us: u32,
    _delivery: [u64; 3],
    /// How long the peer has had no room for more, in all.
    peer_full_us: u64,
}

#[derive(Clone, Copy)]
struct TcpInfo;
#[derive(Clone)]
struct MaxPacingRate;

getsockopt_impl!(TcpInfo, libc::IPPROTO_TCP, libc::TCP_INFO, Info, GetStruct<Info>);
setsockopt_impl!(MaxPacingRate, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u64, SetStruct<u64>);

/// How many segments the kernel has had to send again on a connection.
pub fn resent_segments(socket: &socket2::Socket) -> io::Result<u32> {
    Ok(getsockopt(socket, TcpInfo)?.resent_segments)
}

pub struct Pacing {
    socket: socket2::Socket,
    rate: BulkRate,
    /// `None` while the connection has no chunk to send.
    sampled_at: Option<Instant>,
    last: Info,
    is_peer_slow_for: Duration,
    is_repair: bool,
}

/// Makes a connection that suits [`Pacing`], to the first of the addresses that takes it.
pub async fn connect(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for &address in addresses {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
        outcome = match socket {
            Ok(socket) => {
                SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES)?;
                socket.connect(address).await
            }
            Err(error) => Err(error),
        };
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

impl Pacing {
    pub fn of(stream: &TcpStream) -> io::Result<Self> {
        let (socket, rate) = (SockRef::from(stream).try_clone()?, BulkRate::default());
        let pacing = Self {
            socket,
            rate,
            sampled_at: None,
            last: Info::default(),
            is_peer_slow_for: Duration::ZERO,
            is_repair: false,
        };
        pacing.apply();
        Ok(pacing)
    }

    pub fn note(&mut self, message: &Message) {
        if let Message::RangeReply(reply) = message {
            self.sampled_at.get_or_insert_with(Instant::now);
            self.is_repair = reply.is_repair;
        }
    }

    /// Returns only with an error. It may be cancelled at any time.
    pub async fn run(pacing: Option<&mut Self>) -> io::Result<std::convert::Infallible> {
        if let Some(pacing) = pacing {
            while let Some(sampled_at) = pacing.sampled_at {
                sleep_until(sampled_at + INTERVAL).await;
                pacing.sample(getsockopt(&pacing.socket, TcpInfo)?, sampled_at.elapsed());
            }
        }
        std::future::pending().await
    }

    fn sample(&mut self, info: Info, elapsed: Duration) {
        let last = std::mem::replace(&mut self.last, info);
        let acknowledged_bytes = info.acknowledged_bytes.saturating_sub(last.acknowledged_bytes);
        let is_busy = info.unsent_bytes > 0 || info.unacknowledged_segments > 0;
        self.sampled_at = (is_busy || acknowledged_bytes > 0).then(Instant::now);
        self.is_peer_slow_for = match info.peer_full_us > last.peer_full_us {
            true => SLOW_READER_FOR,
            false => self.is_peer_slow_for.saturating_sub(elapsed),
        };
        // A queue delays all acknowledgements alike. A peer that reads late holds back only a few.
        let usual_us = info.least_round_trip_us.saturating_add(info.deviation_us);
        let queue = Duration::from_micros(info.round_trip_us.saturating_sub(usual_us).into());
        if queue.is_zero() || self.is_peer_slow_for.is_zero() {
            self.rate.adjust(Sample {
                elapsed,
                acknowledged_bytes,
                queue,
                is_repair: self.is_repair,
            });
            self.apply();
        }
    }

    /// A kernel that cannot pace leaves the rate to TCP.
    fn apply(&self) {
        let _ = setsockopt(&self.socket, MaxPacingRate, &self.rate.bytes_per_s());
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    async fn connection() -> (Pacing, TcpStream, std::net::TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = connect(&[listener.local_addr().unwrap()]).await.unwrap();
        (Pacing::of(&stream).unwrap(), stream, listener.accept().unwrap().0)
    }

    #[tokio::test]
    async fn the_kernel_measures_round_trips_although_no_thread_reads() {
        let (pacing, mut stream, _peer) = connection().await;
        let info = || getsockopt(&pacing.socket, TcpInfo).unwrap();
        let (before, deadline) = (info().acknowledged_bytes, Instant::now() + 6000 * INTERVAL);

        stream.write_all(&[0; 5000]).await.unwrap();

        while info().acknowledged_bytes != before + 5000 {
            assert!(Instant::now() < deadline);
            tokio::time::sleep(INTERVAL).await;
        }
        assert!(info().round_trip_us > 0 && info().least_round_trip_us < 60_000_000);
        assert_eq!((info().unsent_bytes, info().unacknowledged_segments), (0, 0));
    }

    /// See `journal/bugs/busy-cores-slow-a-move.md`. The figures are from a peer that read every 25 ms.
    #[tokio::test]
    async fn a_peer_that_waits_for_a_processor_does_not_slow_backfill_but_a_queue_does() {
        for (round_trip_us, deviation_us, full_us, is_slowed) in
            [(9500, 12_700, 0, false), (20_000, 7800, 16_000, false), (20_000, 500, 0, true)]
        {
            let (mut pacing, ..) = connection().await;
            let mut info = Info::default();
            for number in 0..100 {
                if number >= 15 {
                    let peer_full_us = info.peer_full_us + full_us;
                    info = Info { round_trip_us, deviation_us, peer_full_us, ..info };
                }
                info.acknowledged_bytes += pacing.rate.bytes_per_s().min(400_000_000) / 100;
                pacing.sample(info, INTERVAL);
            }
            assert_eq!(pacing.rate.bytes_per_s() < 50_000_000, is_slowed, "{round_trip_us}");
        }
    }
}
