//! Watches a thread's client sockets while there is a crowd. They are then out of its event loop, and are
//! looked at once a [round](crate::pace), so what arrives in between wakes nobody.
//!
//! # Invariant
//!
//! A socket counts as ready until an attempt has shown that it is not. Attempts and looks are made by
//! the same thread, so no news falls between them. When the crowd has gone, all that wait here are woken.

use std::cell::RefCell;
use std::io::{self, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Registry, Token};
use parking_lot::Mutex;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use slab::Slab;
use tokio::io::ReadBuf;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::task::{coop, yield_now};

use crate::clock;
use crate::pace::Pace;

const SOCKETS_PER_LOOK: usize = 1024;
const MOST_READ_BYTES: usize = 256 << 10;
pub(super) const READ: usize = 0;
pub(super) const WRITE: usize = 1;

thread_local! {
    /// Only while there is a crowd.
    static OF_THIS_THREAD: RefCell<Option<Arc<Watcher>>> = RefCell::default();
}

pub struct Watcher {
    registry: Registry,
    sockets: Mutex<Slab<[Readiness; 2]>>,
}

/// Of one direction of a socket.
#[derive(Default)]
struct Readiness {
    is_exhausted: bool,
    /// The news of that comes only once, perhaps together with the last bytes.
    has_ended: bool,
    waker: Option<Waker>,
}

/// The task that looks at a [`Watcher`]'s sockets.
struct Rounds {
    watcher: Arc<Watcher>,
    poll: mio::Poll,
    events: Events,
    /// Tokio's own timers count whole milliseconds.
    timer: AsyncFd<OwnedFd>,
}

/// A socket in a [`Watcher`]'s care.
pub(super) struct Batched {
    pub stream: TcpStream,
    place: Place,
}

struct Place(Arc<Watcher>, usize);

impl Watcher {
    /// `thread` is an event loop of one thread.
    pub fn start(thread: &Handle, pace: Pace) -> io::Result<()> {
        let _entered = thread.enter();
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        #[expect(deprecated, reason = "it is unsound only for a descriptor that it does not own")]
        let timer = AsyncFd::new(rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?)?;
        let (poll, events) = (mio::Poll::new()?, Events::with_capacity(SOCKETS_PER_LOOK));
        let watcher = Self { registry: poll.registry().try_clone()?, sockets: Mutex::default() };
        thread.spawn(Rounds { watcher: watcher.into(), poll, events, timer }.run(pace));
        Ok(())
    }

    pub(super) fn is_here() -> bool {
        OF_THIS_THREAD.with_borrow(Option::is_some)
    }
}

impl Rounds {
    async fn run(mut self, pace: Pace) {
        loop {
            pace.until_crowd_is(true).await;
            OF_THIS_THREAD.set(Some(Arc::clone(&self.watcher)));
            while let Some(next_round) = pace.next_round() {
                let has_more = self.look() == SOCKETS_PER_LOOK;
                match next_round - clock::instant() {
                    left if has_more || left.is_zero() => yield_now().await,
                    left => tokio::select! {
                        biased;
                        () = self.sleep(left) => {}
                        () = pace.until_crowd_is(false) => {}
                    },
                }
            }
            OF_THIS_THREAD.set(None);
            let mut sockets = self.watcher.sockets.lock();
            let all = sockets.iter_mut().flat_map(|(_, both)| both);
            let wakers = Vec::from_iter(all.filter_map(|it| it.note(true, false)));
            drop(sockets);
            wakers.into_iter().for_each(Waker::wake);
        }
    }

    /// Wakes the tasks whose sockets have news, and returns the number of those.
    fn look(&mut self) -> usize {
        while let Err(error) = self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll sockets: {error}");
        }
        let (mut sockets, mut wakers) = (self.watcher.sockets.lock(), Vec::new());
        for it in &self.events {
            let Some([read, write]) = sockets.get_mut(it.token().0) else { continue };
            wakers.extend(read.note(it.is_readable(), it.is_read_closed() || it.is_error()));
            wakers.extend(write.note(it.is_writable(), it.is_write_closed() || it.is_error()));
        }
        drop(sockets);
        wakers.into_iter().for_each(Waker::wake);
        self.events.iter().count()
    }

    async fn sleep(&self, time: Duration) {
        let it_value = time.try_into().expect("a round is short");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and the time are valid");
        match self.timer.readable().await {
            Ok(mut news) => news.clear_ready(),
            // The event loop is ending.
            Err(_) => std::future::pending().await,
        }
    }
}

impl Readiness {
    fn note(&mut self, is_ready: bool, has_ended: bool) -> Option<Waker> {
        self.has_ended |= has_ended;
        self.is_exhausted &= !is_ready && !has_ended;
        self.waker.take_if(|_| !self.is_exhausted)
    }
}

impl Batched {
    /// Gives the socket to this thread's watcher, which [must be here](Watcher::is_here).
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        let watcher = OF_THIS_THREAD.with_borrow(Option::clone).expect("there is a crowd");
        let number = watcher.sockets.lock().insert(Default::default());
        let (place, both) = (Place(watcher, number), Interest::READABLE | Interest::WRITABLE);
        place.0.registry.register(&mut SourceFd(&stream.as_raw_fd()), Token(number), both)?;
        Ok(Self { stream, place })
    }

    pub fn into_std(self) -> io::Result<TcpStream> {
        self.place.0.registry.deregister(&mut SourceFd(&self.stream.as_raw_fd()))?;
        Ok(self.stream)
    }

    pub fn poll_read(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        // Safe code could read into the buffer only after filling it with zeros, which costs more.
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; MOST_READ_BYTES]));
        SCRATCH.with_borrow_mut(|scratch| {
            let room = buffer.remaining().min(MOST_READ_BYTES);
            let read = self.attempt(READ, context, room, |mut it| it.read(&mut scratch[..room]));
            read.map_ok(|bytes| buffer.put_slice(&scratch[..bytes]))
        })
    }

    pub fn poll_write(&self, context: &mut Context, pieces: &[IoSlice]) -> Poll<io::Result<usize>> {
        self.attempt(WRITE, context, 0, |mut stream| match pieces {
            [bytes] => stream.write(bytes),
            _ => stream.write_vectored(pieces),
        })
    }

    /// A transfer of fewer than `full_bytes` shows that the next would have to wait.
    fn attempt(
        &self,
        direction: usize,
        context: &mut Context,
        full_bytes: usize,
        transfer: impl FnOnce(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        let (turn, Place(watcher, number)) = (ready!(coop::poll_proceed(context)), &self.place);
        let readiness = &mut watcher.sockets.lock()[*number][direction];
        if !readiness.is_exhausted {
            match transfer(&self.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => {
                    let is_short = outcome.as_ref().is_ok_and(|it| (1..full_bytes).contains(it));
                    readiness.is_exhausted = is_short && !readiness.has_ended;
                    turn.made_progress();
                    return Poll::Ready(outcome);
                }
            }
        }
        readiness.is_exhausted = true;
        readiness.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let _wakers = self.0.sockets.lock().remove(self.1);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::timeout;

    use super::*;
    use crate::socket::connection;

    const NEVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
    const PATIENCE: Duration = Duration::from_secs(60);

    async fn watching(round: Duration) -> Pace {
        let pace = Pace::default();
        pace.set(round);
        Watcher::start(&Handle::current(), pace.clone()).unwrap();
        yield_now().await;
        pace
    }

    #[tokio::test]
    async fn a_peer_is_read_at_once_and_a_client_only_in_a_round_or_when_the_crowd_has_gone() {
        let pace = watching(NEVER).await;
        let ((mut client, of_client), (mut peer, mut of_peer)) =
            (connection().await, connection().await);
        let reading = tokio::spawn(async { of_client.of_client().read_u8().await.unwrap() });
        yield_now().await;

        client.write_all(&[1]).and_then(|()| peer.write_all(&[2])).unwrap();

        assert_eq!(of_peer.read_u8().await.unwrap(), 2);
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert!(!reading.is_finished());
        pace.set(Duration::ZERO);
        assert_eq!(timeout(PATIENCE, reading).await.unwrap().unwrap(), 1);
    }

    #[tokio::test]
    async fn the_end_of_a_connection_is_seen_behind_its_last_bytes() {
        let _pace = watching(Duration::from_millis(5)).await;
        let (mut client, socket) = connection().await;
        let reading = tokio::spawn(async {
            let mut all = Vec::with_capacity(100);
            socket.of_client().read_to_end(&mut all).await.map(|_| all)
        });
        yield_now().await;

        client.write_all(b"last").map(|()| drop(client)).unwrap();

        assert_eq!(timeout(PATIENCE, reading).await.unwrap().unwrap().unwrap(), b"last");
    }

    /// Both directions fill their buffers, and each waits in a task of its own.
    #[tokio::test]
    async fn no_byte_and_no_wake_up_is_lost_as_crowds_come_and_go() {
        let pace = watching(Duration::ZERO).await;
        let (mut client, socket) = connection().await;
        let (mut input, mut output) = tokio::io::split(socket.of_client());
        let bytes = Arc::new(Vec::from_iter((0..20_000_000_u32).map(|it| (it % 251) as u8)));
        let echo = std::thread::spawn(move || io::copy(&mut client.try_clone()?, &mut client));
        let sent = Arc::clone(&bytes);
        tokio::spawn(async move { output.write_all(&sent).await.and(output.shutdown().await) });
        tokio::spawn(async move {
            let mut random = SmallRng::seed_from_u64(1);
            loop {
                pace.set(Duration::from_micros(random.random_range(0..2) * 200));
                tokio::time::sleep(Duration::from_millis(random.random_range(0..3))).await;
            }
        });

        let mut echoed = Vec::new();
        timeout(PATIENCE, input.read_to_end(&mut echoed)).await.unwrap().unwrap();

        assert!(echoed == *bytes && echo.join().unwrap().is_ok());
    }
}
