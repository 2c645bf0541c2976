//! Listening, and reading without keeping a buffer for every quiet connection.

mod first_window;
mod movable;
mod presence;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::BytesMut;
use hawser_model::metadata::Address;
use hawser_storage::fs::is_shortage;
use socket2::{Domain, SockRef, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::eviction_pool::EvictionPool;
use crate::shortage;
pub use first_window::FirstWindow;
pub use movable::Socket;
pub use presence::Presence;

/// The listen backlog. The kernel lowers it to its own limit.
const BACKLOG: i32 = 65_535;
/// How long binding is retried. A process that has just been killed takes a moment to release its
/// ports.
const BIND_TIMEOUT: Duration = Duration::from_secs(3);
const BIND_RETRY: Duration = Duration::from_millis(10);
/// Detects connections whose other end has vanished without closing them.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10))
    .with_retries(9);

/// The most that [`read_little`] reads at once.
pub const LITTLE_BYTES: usize = 32 << 10;

/// A port that is bound, but refuses connections until it is opened.
pub struct Port {
    socket: socket2::Socket,
    complaint: String,
}

impl Port {
    pub fn bind(address: &Address, setting: &str) -> Result<Self> {
        let start = Instant::now();
        loop {
            match bind_once(address) {
                Err(error)
                    if error.kind() == io::ErrorKind::AddrInUse
                        && start.elapsed() < BIND_TIMEOUT =>
                {
                    std::thread::sleep(BIND_RETRY);
                }
                Err(error) => return Err(explain(error, address, setting)),
                Ok(socket) => return Ok(Self { socket, complaint: complaint(address, setting) }),
            }
        }
    }

    /// Fails if this process could not bind the port even if it were free. A socket that does not
    /// listen is in the way of no node, since each allows its address to be reused.
    pub fn check(address: &Address, setting: &str) -> Result<()> {
        match bind_once(address) {
            Err(error) if error.kind() != io::ErrorKind::AddrInUse => {
                Err(explain(error, address, setting))
            }
            _ => Ok(()),
        }
    }

    pub fn open(self) -> Result<TcpListener> {
        let listening = self.socket.listen(BACKLOG);
        listening.and_then(|()| TcpListener::from_std(self.socket.into())).context(self.complaint)
    }

    /// Like [`Self::open`], but it is `thread` that a new connection wakes, and not this one.
    pub fn open_on(self, thread: &Handle) -> Result<TcpListener> {
        let _entered = thread.enter();
        self.open()
    }
}

fn bind_once(address: &Address) -> io::Result<socket2::Socket> {
    let mut places = (address.host.as_str(), address.port).to_socket_addrs()?;
    let place = places.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = socket2::Socket::new(Domain::for_address(place), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&place.into())?;
    Ok(socket)
}

fn complaint(address: &Address, setting: &str) -> String {
    format!("cannot listen on {address}; free it, or change `{setting}`")
}

fn explain(error: io::Error, address: &Address, setting: &str) -> anyhow::Error {
    let advice = match error.kind() {
        io::ErrorKind::PermissionDenied => format!(
            "cannot listen on {address}; a low port needs the capability CAP_NET_BIND_SERVICE, so \
             grant that, or change `{setting}`"
        ),
        _ => complaint(address, setting),
    };
    anyhow::Error::new(error).context(advice)
}

/// Accepts the next connection. If file descriptors have run out, it evicts a connection from
/// `eviction_pool`, or waits, and tries again.
pub async fn accept(listener: &TcpListener, eviction_pool: &EvictionPool) -> (Socket, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) if tune(&stream).is_ok() => return (Socket::new(stream), from),
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                shortage::report("accept a connection", &error);
                if !(is_shortage(&error) && eviction_pool.evict(None).await) {
                    tokio::time::sleep(shortage::RETRY_INTERVAL).await;
                }
            }
        }
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(&KEEPALIVE)
}

/// Reads at least one byte onto the end of `buffer`, reserving `chunk_bytes` for the read. The end
/// of the stream is an error. While it waits, the buffer is not much larger than its contents.
pub async fn read_more(
    socket: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
    chunk_bytes: usize,
) -> io::Result<()> {
    let read = poll_fn(|context| {
        buffer.reserve(chunk_bytes);
        let read = pin!(socket.read_buf(buffer)).poll(context);
        if read.is_pending() && buffer.len() < chunk_bytes {
            shrink(buffer);
        }
        read
    });
    if read.await? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

/// Like [`read_more`], for sockets that are many and mostly send little. It reads through a scratch
/// buffer of the thread, so `buffer` grows only by what has arrived, and nothing is allocated for a
/// read that finds nothing.
pub async fn read_little(
    socket: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
) -> io::Result<()> {
    thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(LITTLE_BYTES)));
    let read = poll_fn(|context| {
        SCRATCH.with_borrow_mut(|scratch| {
            scratch.clear();
            let read = pin!(socket.read_buf(scratch)).poll(context);
            buffer.extend_from_slice(scratch);
            read
        })
    });
    if read.await? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

pub fn shrink(buffer: &mut BytesMut) {
    *buffer = BytesMut::from(&buffer[..]);
}

/// The two ends of a connection on loopback.
#[cfg(test)]
pub async fn connection() -> (std::net::TcpStream, Socket) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    caller.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    (caller, Socket::new(listener.accept().await.unwrap().0))
}
