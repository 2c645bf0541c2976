//! What each client has of the budgets that all share. A client is a user or, without
//! authentication, an IP address.
//!
//! # Invariant
//!
//! However many connections one client opens, it cannot keep another from sending a large request or
//! from getting a large answer.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use hawser_broker::admission::{Account, Client};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// Clients are hashed into this many shares, so that there is nothing to clean up when one leaves.
/// Two that collide count as one.
const SHARES: u16 = 4096;
/// How many bytes one client's first large writes may have announced to the admission queue, while
/// they wait there for their turns to arrive.
const MOST_ANNOUNCED_BYTES: usize = 4 << 20;
/// The [budget for frames](super::budget) is shared out in this many parts.
pub const BUDGET_PARTS: u64 = 1 << 20;
/// The rest is for the other clients, since an overdraft lets in only one frame of each at a time.
const MOST_BUDGET_PARTS: usize = BUDGET_PARTS as usize * 3 / 4;

pub struct Shares {
    hasher: RandomState,
    /// Each is made when its first client comes.
    shares: Vec<OnceLock<Arc<Share>>>,
}

pub struct Share {
    client: Client,
    pub budget_parts: Arc<Semaphore>,
    /// Frames that have no memory yet wait here, so that only one of them queues for those parts.
    pub entrance: Mutex<()>,
    /// One of a client's ordinary frames at a time may [overdraw the budget](super::budget), and one
    /// of its huge ones.
    pub overdrafts: [Arc<Semaphore>; 2],
    pub unread_bytes: AtomicUsize,
    announced: Semaphore,
    for_overtaking: OnceLock<Box<Share>>,
}

impl Shares {
    pub fn new() -> Self {
        Self { hasher: RandomState::new(), shares: vec![OnceLock::new(); SHARES.into()] }
    }

    pub fn of(&self, client: impl Hash) -> Arc<Share> {
        let number = self.hasher.hash_one(client) as u16 % SHARES;
        let new = || Arc::new(Share { client: Client(number), ..Share::default() });
        Arc::clone(self.shares[usize::from(number)].get_or_init(new))
    }
}

impl Default for Share {
    fn default() -> Self {
        Self {
            client: Client::default(),
            budget_parts: Arc::new(Semaphore::new(MOST_BUDGET_PARTS)),
            entrance: Mutex::new(()),
            overdrafts: [1, 1].map(|count| Arc::new(Semaphore::new(count))),
            unread_bytes: AtomicUsize::new(0),
            announced: Semaphore::new(MOST_ANNOUNCED_BYTES),
            for_overtaking: OnceLock::new(),
        }
    }
}

impl Share {
    /// An account for one of the client's connections, in a queue where they take turns.
    pub fn account(&self) -> Account {
        Account::of(self.client)
    }

    /// Its share of the second budget for frames.
    pub fn for_overtaking(&self) -> &Self {
        self.for_overtaking.get_or_init(Box::default)
    }

    /// Waits until the client may queue a write that has not arrived yet.
    pub async fn announce(&self, bytes: usize) -> SemaphorePermit<'_> {
        let bytes = bytes.min(MOST_ANNOUNCED_BYTES / 4) as u32;
        self.announced.acquire_many(bytes).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn only_a_few_of_one_clients_announced_writes_stand_in_front_of_anothers() {
        let share = Share::default();
        let announce =
            || pin!(share.announce(800_000)).poll(&mut Context::from_waker(Waker::noop()));
        let announced = [(); 100].map(|()| announce());
        assert_eq!(announced.iter().filter(|it| it.is_ready()).count(), 5);
    }
}
