//! A thread on which a crowd of new clients shakes hands and logs in, with the CPU time that the others leave.
//!
//! On the threads that serve requests, each of thousands of logins would stand in line with those requests.
//! `journal/stampedes-and-replays.md` has the measurements.
//!
//! # Invariant
//!
//! No client is refused or made to wait here while a core is idle, and however busy the cores are,
//! [`USUAL_PER_SECOND`] are spared the lobby.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::token_buckets::TokenBuckets;
use crate::{shortage, threads};

/// Their handshakes and logins take a few percent of a core.
const USUAL_PER_SECOND: NonZeroU64 = NonZeroU64::new(100).unwrap();
/// So many seconds' worth may come at once.
const USUAL_BURST: Duration = Duration::from_secs(1);

pub struct Lobby {
    usual: Mutex<TokenBuckets<()>>,
    /// It is started for the first crowd.
    thread: Mutex<Option<Handle>>,
}

/// Whether one connection is in the lobby.
#[derive(Default)]
pub struct Stay(AtomicBool);

impl Lobby {
    pub fn new() -> Self {
        Self { usual: TokenBuckets::new(USUAL_BURST).into(), thread: None.into() }
    }

    /// The thread on which a new connection must begin, if it is one of a crowd.
    pub fn enter(&self, stay: &Stay, now: Instant) -> Option<Handle> {
        let mut usual = self.usual.lock();
        if usual.debt(&(), now).is_zero() {
            usual.spend((), 1, USUAL_PER_SECOND, now);
            return None;
        }
        let mut thread = self.thread.lock();
        if thread.is_none() {
            let started = threads::spawn_yielding_event_loop("lobby");
            *thread =
                started.map_err(|it| shortage::report("start a thread", it.root_cause())).ok();
        }
        stay.0.store(thread.is_some(), Relaxed);
        thread.clone()
    }
}

impl Stay {
    pub fn lasts(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Returns on the thread that serves the connection.
    pub async fn end(&self) {
        if self.0.swap(false, Relaxed) {
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::io_threads::{IoThreads, Served};

    #[test]
    fn only_what_comes_beyond_the_usual_rate_is_sent_to_the_lobby() {
        let (lobby, start) = (Lobby::new(), Instant::now());
        let spared = |seconds| {
            let now = start + Duration::from_secs(seconds);
            (0..5000).filter(|_| lobby.enter(&Stay::default(), now).is_none()).count()
        };

        assert_eq!([0, 1, 60].map(spared), [101, 100, 101]);
    }

    #[tokio::test]
    async fn a_connection_gives_way_to_others_until_it_has_logged_in() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (lobby, stay, now) = (Lobby::new(), Arc::<Stay>::default(), Instant::now());
        let thread = (0..5000).find_map(|_| lobby.enter(&stay, now)).unwrap();
        let (watched, (tell, told)) = (Arc::clone(&stay), tokio::sync::oneshot::channel());

        IoThreads::of_one(Handle::current()).spawn_by_way_of(
            (&thread, move || watched.lasts()),
            Served::Client(0),
            async move {
                let before = niceness();
                stay.end().await;
                _ = tell.send([before, niceness()]);
            },
        );

        assert_eq!(told.await.unwrap(), [19.min(niceness() + 10), niceness()]);
    }
}
