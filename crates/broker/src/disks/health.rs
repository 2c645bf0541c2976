//! Finds a disk that hangs or crawls, from outside its threads.
//!
//! # Invariant
//!
//! A disk is judged beside the broker's other disks, so a delay that they all share stalls none of
//! them soon. Being stalled only sheds leaderships, and ends after a calm spell: a wrong guess
//! costs a failover, never a disk.

use std::time::Duration;

use hawser_model::Instant;

use crate::Broker;

/// A write hangs at this many times its siblings' wait, between the timeout and as many times it.
const HANG_FACTOR: u32 = 4;
/// A disk crawls at this many times its siblings' usual wait, and a quarter of the timeout.
const CRAWL_FACTOR: u32 = 8;
/// A disk that has not synced for this long says nothing about how fast it is.
const RECENT: Duration = Duration::from_secs(2);
const CALM_SPELL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Health {
    usual_wait: Duration,
    last_sync: Instant,
    /// When it last looked bad, if it is stalled.
    stalled: Option<Instant>,
}

/// How a disk is doing at one moment.
#[derive(Clone, Copy)]
struct Reading {
    backlog: Duration,
    usual_wait: Option<Duration>,
}

impl Health {
    pub fn is_stalled(&self) -> bool {
        self.stalled.is_some()
    }

    pub fn synced_after(&mut self, wait: Duration, now: Instant) {
        self.usual_wait = (self.usual_wait * 7 + wait) / 8;
        self.last_sync = now;
    }

    fn reading(&self, backlog: Duration, now: Instant) -> Reading {
        Reading { backlog, usual_wait: (now - self.last_sync < RECENT).then_some(self.usual_wait) }
    }

    /// True if its state has changed.
    fn update(&mut self, looks_bad: bool, now: Instant) -> bool {
        let was_stalled = self.is_stalled();
        self.stalled =
            looks_bad.then_some(now).or(self.stalled.filter(|&at| now - at < CALM_SPELL));
        self.is_stalled() != was_stalled
    }
}

impl Reading {
    fn looks_bad(self, siblings: impl Iterator<Item = Self> + Clone, timeout: Duration) -> bool {
        let waits = siblings.clone().map(|it| it.backlog.max(it.usual_wait.unwrap_or_default()));
        let limit = waits.min().unwrap_or_default() * HANG_FACTOR;
        let hangs = self.backlog > limit.clamp(timeout, timeout * HANG_FACTOR);
        let best = siblings.filter_map(|it| it.usual_wait).min();
        let crawls = (self.usual_wait.zip(best))
            .is_some_and(|(own, best)| own > (best * CRAWL_FACTOR).max(timeout / 4));
        hangs || crawls
    }
}

impl Broker {
    pub(crate) fn tick_disks(&mut self) {
        let (now, timeout) = (self.clock.now(), self.config.settings.disk_timeout);
        let working = self.disks.disks.iter().filter(|(_, it)| it.is_working() && !it.is_full);
        let readings: Vec<_> = working
            .map(|(&slot, disk)| (slot, disk.health.reading(disk.writes.backlog(now), now)))
            .collect();
        for &(slot, reading) in &readings {
            let siblings = readings.iter().filter(|other| other.0 != slot).map(|other| other.1);
            let reads_hang = self.are_reads_hung(slot);
            let disk = self.disks.disk_mut(slot);
            if disk.health.update(reads_hang || reading.looks_bad(siblings, timeout), now) {
                let news = if disk.health.is_stalled() { "has stalled" } else { "is well again" };
                tracing::warn!(path = disk.path, backlog = ?reading.backlog, "a disk {news}");
                self.controller.has_news();
            }
            if reads_hang {
                self.abandon_reads(slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn disk(backlog_ms: u64, usual_ms: u64) -> Reading {
        let usual_wait = Some(Duration::from_millis(usual_ms));
        Reading { backlog: Duration::from_millis(backlog_ms), usual_wait }
    }

    fn is_bad(own: Reading, sibling: Reading) -> bool {
        own.looks_bad([sibling].into_iter(), TIMEOUT)
    }

    #[test]
    fn a_write_that_hangs_beside_healthy_disks_stalls_its_disk() {
        assert!(!is_bad(disk(900, 1), disk(0, 1)));
        assert!(is_bad(disk(1100, 1), disk(0, 1)));
    }

    #[test]
    fn a_hiccup_that_all_disks_share_is_waited_out_but_not_for_ever() {
        assert!(!is_bad(disk(2000, 1), disk(1900, 1)));
        assert!(is_bad(disk(4100, 1), disk(4000, 1)));
    }

    #[test]
    fn a_slow_disk_is_stalled_only_if_its_siblings_are_fast() {
        assert!(is_bad(disk(0, 400), disk(0, 2)));
        assert!(!is_bad(disk(0, 400), disk(0, 300)));
    }
}
