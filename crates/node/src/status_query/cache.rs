//! A cache for one result, so that callers who want it at about the same time share one
//! computation.

use std::time::{Duration, Instant};

use tokio::sync::Mutex;

pub struct Cache<T> {
    freshness: Duration,
    latest: Mutex<Option<(Instant, T)>>,
}

impl<T: Clone> Cache<T> {
    pub fn new(freshness: Duration) -> Self {
        Self { freshness, latest: Mutex::new(None) }
    }

    /// `work` is run only if there is no fresh result, and none is on its way.
    pub async fn get(&self, work: impl Future<Output = T>) -> T {
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some((at, result)) if at.elapsed() < self.freshness => result.clone(),
            _ => {
                let result = work.await;
                latest.insert((Instant::now(), result)).1.clone()
            }
        }
    }
}
