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

/// The front of `tcp_info`, whose whole size differs from one kernel to the next.
#[derive(Clone, Copy)]
#[repr(C)]
struct Info {
    _state: [u32; 6],
    unacknowledged_segments: u32,
    _losses: [u32; 10],
    round_trip_us: u32,
    deviation_us: u32,
    _windows: [u32; 11],
    acknowledged_bytes: u64,
    _counts: [u32; 4],
    unsent_bytes: u32,
    least_round_trip_us: u32,
}

#[derive(Clone, Copy)]
struct TcpInfo;
#[derive(Clone)]
struct MaxPacingRate;

getsockopt_impl!(TcpInfo, libc::IPPROTO_TCP, libc::TCP_INFO, Info, GetStruct<Info>);
setsockopt_impl!(MaxPacingRate, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u64, SetStruct<u64>);

pub struct Pacing {
    socket: socket2::Socket,
    rate: BulkRate,
    /// `None` while the connection has no chunk to send.
    sampled_at: Option<Instant>,
    acknowledged_bytes: u64,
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
        let pacing =
            Self { socket, rate, sampled_at: None, acknowledged_bytes: 0, is_repair: false };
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
                pacing.sample(sampled_at.elapsed())?;
            }
        }
        std::future::pending().await
    }

    fn sample(&mut self, elapsed: Duration) -> io::Result<()> {
        let info = getsockopt(&self.socket, TcpInfo)?;
        let earlier = std::mem::replace(&mut self.acknowledged_bytes, info.acknowledged_bytes);
        let is_busy = info.unsent_bytes > 0 || info.unacknowledged_segments > 0;
        self.sampled_at = (is_busy || info.acknowledged_bytes > earlier).then(Instant::now);
        // A queue delays all acknowledgements alike. A peer that is slow to read holds back only a few.
        let usual_us = info.least_round_trip_us.saturating_add(info.deviation_us);
        let queue_us = info.round_trip_us.saturating_sub(usual_us);
        self.rate.adjust(Sample {
            elapsed,
            acknowledged_bytes: info.acknowledged_bytes - earlier,
            queue: Duration::from_micros(queue_us.into()),
            is_repair: self.is_repair,
        });
        self.apply();
        Ok(())
    }

    /// A kernel that cannot pace leaves the rate to TCP.
    fn apply(&self) {
        let _ = setsockopt(&self.socket, MaxPacingRate, &self.rate.bytes_per_s());
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use tokio::io::AsyncWriteExt;

    use super::*;

    /// See `journal/bugs/busy-cores-slow-a-move.md`.
    #[tokio::test]
    async fn threads_that_wait_for_a_processor_do_not_slow_backfill() {
        const CHUNK_BYTES: usize = 1 << 20;
        let (listener, wait) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), 25 * INTERVAL / 10);
        let mut stream = connect(&[listener.local_addr().unwrap()]).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let (mut pacing, mut peer) = (Pacing::of(&stream).unwrap(), listener.accept().unwrap().0);
        std::thread::spawn(move || {
            while peer.read_exact(&mut vec![0; CHUNK_BYTES]).is_ok() {
                std::thread::sleep(wait);
            }
        });

        let mut rates = Vec::new();
        for _ in 0..100 {
            stream.write_all(&vec![0; CHUNK_BYTES]).await.unwrap();
            std::thread::sleep(wait);
            pacing.sample(wait).unwrap();
            rates.push(pacing.rate.bytes_per_s());
        }

        assert!(pacing.acknowledged_bytes > 50 * CHUNK_BYTES as u64);
        assert!(rates.iter().sum::<u64>() / 100 > 50_000_000, "the link is idle: {rates:?}");
    }
}
