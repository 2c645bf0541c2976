//! How many bytes one fetcher may have waiting for their commit.
//!
//! Clients' writes queue behind those bytes, on the same disks and links. So the window shrinks while commits are
//! slow, and the mirror yields. It grows while they are quick, until several fetches are committed at a time.

use std::time::Duration;

const LEAST_BYTES: usize = 1 << 20;
const MOST_BYTES: usize = 32 << 20;
const MOST_FETCH_BYTES: usize = 8 << 20;
/// So many fetches share a window, so that the leader's disk, the links and the followers' disks all have work.
const FETCHES: usize = 2;
/// A commit counts as slow beyond this, unless even the quickest one took half as long.
const SLOW_COMMIT: Duration = Duration::from_millis(100);

pub struct Window {
    bytes: usize,
    quickest: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: LEAST_BYTES, quickest: Duration::MAX }
    }
}

impl Window {
    pub fn fetch_bytes(&self) -> usize {
        (self.bytes / FETCHES).min(MOST_FETCH_BYTES)
    }

    /// Whether a fetch of `bytes` may be appended while `waiting` bytes are not yet committed. A small one has caught
    /// up with the source, and waits so that the next is larger.
    pub fn admits(&self, waiting: usize, bytes: usize) -> bool {
        self.is_large(bytes) && waiting + bytes <= self.bytes
    }

    /// A fetch of `bytes` was committed within this time.
    pub fn learn(&mut self, bytes: usize, took: Duration) {
        self.quickest = self.quickest.min(took);
        if took > SLOW_COMMIT.max(2 * self.quickest) {
            self.bytes = (self.bytes * 3 / 4).max(LEAST_BYTES);
        } else if self.is_large(bytes) {
            let more = if took < SLOW_COMMIT / 2 { bytes } else { bytes / 8 };
            self.bytes = (self.bytes + more).min(MOST_BYTES);
        }
    }

    fn is_large(&self, bytes: usize) -> bool {
        bytes >= self.fetch_bytes() / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shortest and longest commits, in milliseconds, once a window that is always full has settled.
    fn settle(idle_ms: usize, megabytes_per_second: usize) -> (Window, usize, usize) {
        let mut window = Window::default();
        let commits = (0..200).map(|_| {
            let took_ms = idle_ms + window.bytes / megabytes_per_second / 1000;
            window.learn(window.fetch_bytes(), Duration::from_millis(took_ms as u64));
            took_ms
        });
        let mut settled = Vec::from_iter(commits).split_off(100);
        settled.sort();
        (window, settled[0], settled[99])
    }

    #[test]
    fn a_slow_disk_is_kept_busy_with_a_short_queue() {
        let (_, shortest_ms, longest_ms) = settle(10, 40);
        assert!(shortest_ms > 50 && longest_ms < 120, "{shortest_ms} to {longest_ms}");
    }

    #[test]
    fn a_cluster_whose_every_commit_is_slow_does_not_starve_the_mirror() {
        assert_eq!(settle(300, 500).0.bytes, MOST_BYTES);
    }

    #[test]
    fn only_large_fetches_overlap() {
        let (window, ..) = settle(1, 2000);
        assert!(window.admits(3 * MOST_FETCH_BYTES, MOST_FETCH_BYTES));
        assert!(!window.admits(MOST_BYTES, MOST_FETCH_BYTES) && !window.admits(1000, 1000));
    }
}
