//! The memory budget for large frames that are still arriving, or that wait to be admitted.
//!
//! # Invariant
//!
//! A frame is granted at most as much again as has come of it, whatever length it claims, unless it is
//! of an ordinary size and its connection has already sent one of half that size. Frames that
//! are under way are served before most of those that have no memory yet. When the budget is used up, a
//! few frames may finish on an overdraft, so that partly read frames cannot deadlock. They are of
//! different clients, so one that stalls does not stop the others. No client gets the whole budget.
//!
//! Clients get the overdrafts in turn, and a frame that has one counts as holding its whole size. So it
//! must arrive within [sixteen strides](super::frames) or make way, and however many clients trickle,
//! every other gets its turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::sleep;

use super::shares::{BUDGET_PARTS, Share};

/// Stock producers send no larger requests unless they are told to. Larger ones are *huge*.
pub const ORDINARY_BYTES: usize = 1100 << 10;
/// How many ordinary frames may be on an overdraft at once, and how many huge ones.
const OVERDRAFTS: [usize; 2] = [64, 4];
/// The budget is crowded while frames that are incomplete hold more than this part of it.
const CROWDED_DIVISOR: usize = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Budget {
    pool_bytes: u32,
    pool: Arc<Semaphore>,
    overdrafts: [Arc<Semaphore>; 2],
    /// Frames that have no memory yet wait here, so that only one of them queues for the pool.
    entrance: Mutex<()>,
    incomplete_bytes: AtomicUsize,
    /// How many partly read frames are waiting for memory.
    waiting: watch::Sender<usize>,
}

/// The memory granted to a frame. It returns to its pool when this is dropped.
#[derive(Default)]
pub struct Advance {
    granted: Vec<OwnedSemaphorePermit>,
    overdraft: Option<[OwnedSemaphorePermit; 2]>,
}

/// A frame's memory while the rest of the frame is to come.
pub struct Incomplete<'a> {
    budget: &'a Budget,
    share: &'a Share,
    advance: Advance,
    frame_bytes: usize,
    bytes: usize,
}

struct Waiting<'a>(&'a watch::Sender<usize>);

impl Budget {
    pub fn new(pool_bytes: u32) -> Self {
        Self {
            pool_bytes,
            pool: Arc::new(Semaphore::new(pool_bytes as usize)),
            overdrafts: OVERDRAFTS.map(|count| Arc::new(Semaphore::new(count))),
            entrance: Mutex::new(()),
            incomplete_bytes: AtomicUsize::new(0),
            waiting: watch::Sender::new(0),
        }
    }

    pub fn begin<'a>(&'a self, share: &'a Share, frame_bytes: usize) -> Incomplete<'a> {
        Incomplete { budget: self, share, advance: Advance::default(), frame_bytes, bytes: 0 }
    }

    #[cfg(test)]
    pub fn incomplete_bytes(&self) -> usize {
        self.incomplete_bytes.load(Ordering::Relaxed)
    }

    fn is_crowded(&self) -> bool {
        self.incomplete_bytes.load(Ordering::Relaxed) > self.pool_bytes as usize / CROWDED_DIVISOR
    }
}

impl Incomplete<'_> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub async fn extend(&mut self, bytes: usize) {
        if self.advance.overdraft.is_none() {
            self.obtain((bytes as u32).min(self.budget.pool_bytes)).await;
        }
        let bytes =
            if self.advance.overdraft.is_some() { self.frame_bytes - self.bytes } else { bytes };
        self.bytes += bytes;
        self.budget.incomplete_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// The index of the frame's kind of overdraft.
    fn kind(&self) -> usize {
        (self.frame_bytes > ORDINARY_BYTES).into()
    }

    async fn obtain(&mut self, bytes: u32) {
        let (budget, share, is_new) = (self.budget, self.share, self.bytes == 0);
        let parts = (u64::from(bytes) * BUDGET_PARTS).div_ceil(budget.pool_bytes.into()) as u32;
        if let Ok(own) = Arc::clone(&share.budget_parts).try_acquire_many_owned(parts)
            && let Ok(permit) = Arc::clone(&budget.pool).try_acquire_many_owned(bytes)
        {
            return self.advance.granted.extend([own, permit]);
        }
        let _waiting = Waiting::new(&budget.waiting);
        let from_pool = async {
            let _is_next = if is_new { Some(share.entrance.lock().await) } else { None };
            let own = acquire(&share.budget_parts, parts).await;
            let _entered = if is_new { Some(budget.entrance.lock().await) } else { None };
            [own, acquire(&budget.pool, bytes).await]
        };
        let (own, all) = (&share.overdrafts[self.kind()], &budget.overdrafts[self.kind()]);
        let overdraft = async { [acquire(own, 1).await, acquire(all, 1).await] };
        tokio::select! {
            biased;
            permits = from_pool => self.advance.granted.extend(permits),
            permits = overdraft => self.advance.overdraft = Some(permits),
        }
    }

    /// Returns once other frames wait for memory, and incomplete ones like this are the reason. Under
    /// overload it is the complete ones that hold the memory, and to drop this one would not help.
    pub async fn in_the_way(&self) {
        if self.bytes == 0 {
            return std::future::pending().await;
        }
        let mut waiting = self.budget.waiting.subscribe();
        loop {
            waiting.wait_for(|count| *count > 0).await.expect("the budget holds the sender");
            let has_last_overdraft = self.advance.overdraft.is_some()
                && self.budget.overdrafts[self.kind()].available_permits() == 0;
            if has_last_overdraft || self.budget.is_crowded() {
                return;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    pub fn complete(mut self) -> Advance {
        std::mem::take(&mut self.advance)
    }
}

impl Drop for Incomplete<'_> {
    fn drop(&mut self) {
        self.budget.incomplete_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

async fn acquire(pool: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    Arc::clone(pool).acquire_many_owned(count).await.expect("pools are never closed")
}

impl<'a> Waiting<'a> {
    fn new(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}
