//! Finds a disk that hangs or crawls, from outside its threads.
//!
//! # Invariant
//!
//! A disk is judged beside the broker's other disks. When they have all been slow lately, the load
//! is to blame, and moving leaders would only add to it: then every timeout is stretched. Being
//! stalled only sheds leaderships, and ends after a calm spell, so a wrong guess never costs a disk.

use std::time::Duration;

use hawser_model::Instant;

use super::Disks;
use crate::Broker;

/// A timeout is stretched to this many times the longest recent wait, and to as many times itself.
const STRETCH: u32 = 6;
/// A silence that all disks share stretches it less, since they may all have hung.
const STRETCH_FOR_SILENCE: u32 = 4;
/// A disk crawls at this many times its siblings' longest wait, and a quarter of the timeout.
const CRAWL_FACTOR: u32 = 4;
/// The longest wait is remembered with this half-life.
const HALF_LIFE: Duration = Duration::from_secs(3);
/// A disk that has not synced for this long says nothing about how fast it is.
const RECENT: Duration = Duration::from_secs(2);
const CALM_SPELL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Health {
    usual_wait: Duration,
    /// As of the last sync.
    longest_wait: Duration,
    last_sync: Instant,
    /// When it last looked bad, if it is stalled.
    stalled: Option<Instant>,
}

/// How a disk is doing at one moment.
#[derive(Clone, Copy)]
struct Reading {
    /// How long it has had writes to sync, and synced none.
    silence: Duration,
    longest_wait: Duration,
    usual_wait: Option<Duration>,
}

impl Health {
    pub fn is_stalled(&self) -> bool {
        self.stalled.is_some()
    }

    pub fn synced_after(&mut self, wait: Duration, now: Instant) {
        self.usual_wait = (self.usual_wait * 7 + wait) / 8;
        self.longest_wait = self.longest_wait_at(now).max(wait);
        self.last_sync = now;
    }

    fn longest_wait_at(&self, now: Instant) -> Duration {
        self.longest_wait.mul_f64(0.5f64.powf((now - self.last_sync).div_duration_f64(HALF_LIFE)))
    }

    fn reading(&self, backlog: Duration, now: Instant) -> Reading {
        Reading {
            silence: backlog.min(now - self.last_sync),
            longest_wait: self.longest_wait_at(now),
            usual_wait: (now - self.last_sync < RECENT).then_some(self.usual_wait),
        }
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
        let strain = median(siblings.clone().map(|it| it.longest_wait.max(it.silence)));
        let overload = median(siblings.clone().map(|it| it.longest_wait));
        let most = stretch(timeout, overload).max(timeout * STRETCH_FOR_SILENCE);
        let is_comparable = siblings.clone().any(|it| it.usual_wait.is_some());
        let crawls = self.usual_wait > Some((strain * CRAWL_FACTOR).max(timeout / 4));
        self.silence > stretch(timeout, strain).min(most) || crawls && is_comparable
    }
}

/// The lower one, if there are two.
fn median(waits: impl Iterator<Item = Duration>) -> Duration {
    let mut waits: Vec<_> = waits.collect();
    waits.sort_unstable();
    waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

fn stretch(timeout: Duration, strain: Duration) -> Duration {
    (strain * STRETCH).clamp(timeout, timeout * STRETCH)
}

impl Disks {
    /// What a timeout comes to while this broker's own disks are as busy as they are.
    pub fn stretch(&self, timeout: Duration) -> Duration {
        stretch(timeout, self.strain)
    }
}

impl Broker {
    pub(crate) fn tick_disks(&mut self) {
        let (now, timeout) = (self.clock.now(), self.config.settings.disk_timeout);
        let working = self.disks.disks.iter().filter(|(_, it)| it.is_working() && !it.is_full);
        let readings: Vec<_> = working
            .map(|(&slot, disk)| (slot, disk.health.reading(disk.writes.backlog(now), now)))
            .collect();
        self.disks.strain = median(readings.iter().map(|(_, reading)| reading.longest_wait));
        for &(slot, reading) in &readings {
            let siblings = readings.iter().filter(|other| other.0 != slot).map(|other| other.1);
            let reads_hang = self.are_reads_hung(slot);
            let disk = self.disks.disk_mut(slot);
            if disk.health.update(reads_hang || reading.looks_bad(siblings, timeout), now) {
                let news = if disk.health.is_stalled() { "has stalled" } else { "is well again" };
                let Reading { silence, usual_wait, .. } = reading;
                tracing::warn!(
                    path = disk.path,
                    ?silence,
                    ?usual_wait,
                    reads_hang,
                    "a disk {news}"
                );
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

    fn disk(silence_ms: u64, wait_ms: u64) -> Reading {
        let wait = Duration::from_millis(wait_ms);
        let silence = Duration::from_millis(silence_ms);
        Reading { silence, longest_wait: wait, usual_wait: Some(wait) }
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
    fn a_long_write_is_no_hang_while_all_disks_are_overloaded() {
        assert!(!is_bad(disk(2000, 500), disk(0, 400)));
        assert!(!is_bad(disk(5000, 1200), disk(0, 1000)));
        assert!(is_bad(disk(6100, 1200), disk(0, 1500)));
    }

    #[test]
    fn a_slow_disk_is_stalled_only_if_its_siblings_are_fast() {
        assert!(is_bad(disk(0, 400), disk(0, 2)));
        assert!(!is_bad(disk(0, 400), disk(0, 300)));
    }
}
