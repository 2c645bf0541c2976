//! Finds a disk that hangs or crawls, from outside its threads.
//!
//! # Invariant
//!
//! A disk is judged by what it finishes, never by how much is waiting for it. Time spent on a write
//! runs up a debt, each sync pays some of it off, and a disk that owes a whole timeout is stalled.
//! That time is the [jury's](crate::jury), so slowness that other brokers share is not held against
//! it. Being stalled ends after a calm spell, so a wrong guess never costs a disk.

use std::time::Duration;

use hawser_model::Instant;
use hawser_protocol::peer::pull::BacklogReport;

use super::Disks;
use crate::Broker;

/// A sync also pays off the time that a disk this slow takes for its bytes.
const SLOW_BYTES_PER_S: f64 = 8e6;
const STALL_CLEARS_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Health {
    debt: Duration,
    last_finish: Instant,
    /// How long a sync has taken lately, without the wait for those before it.
    usual_commit_time: Duration,
    /// When it last looked bad, if it is stalled.
    stalled: Option<Instant>,
}

impl Health {
    pub fn is_stalled(&self) -> bool {
        self.stalled.is_some()
    }

    pub fn has_written_within(&self, time: Duration, now: Instant) -> bool {
        now - self.last_finish < time
    }

    /// It has synced `bytes`, or done a piece of the maintenance that its writes are waiting for.
    pub fn finished(&mut self, bytes: usize, backlog: Duration, allowance: Duration, now: Instant) {
        // It rises at once, so that peers hear of an overload as it begins.
        let commit_time = self.silence(backlog, now);
        self.usual_commit_time = commit_time.max((self.usual_commit_time * 3 + commit_time) / 4);
        self.last_finish = now;
        let for_bytes = Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_S);
        self.debt = self.debt.saturating_sub(allowance + for_bytes);
    }

    /// How long it has had writes to sync, and finished nothing.
    fn silence(&self, backlog: Duration, now: Instant) -> Duration {
        backlog.min(now - self.last_finish)
    }

    /// How long a sync takes just now, as far as can be told.
    fn commit_time(&self, backlog: Duration, now: Instant) -> Duration {
        self.silence(backlog, now).max(self.usual_commit_time.min(backlog))
    }

    /// True if it owes a whole timeout.
    fn spend(&mut self, time: Duration, backlog: Duration, timeout: Duration) -> bool {
        self.debt = match backlog {
            Duration::ZERO => self.debt.saturating_sub(time),
            _ => timeout.min(self.debt + time.min(backlog)),
        };
        self.debt == timeout
    }

    /// True if its state has changed.
    fn update(&mut self, looks_bad: bool, now: Instant) -> bool {
        let was_stalled = self.is_stalled();
        self.stalled =
            looks_bad.then_some(now).or(self.stalled.filter(|&at| now - at < STALL_CLEARS_AFTER));
        self.is_stalled() != was_stalled
    }
}

impl Disks {
    /// Of the disks that are still trusted to keep up.
    pub fn backlog_report(&self, now: Instant) -> BacklogReport {
        let mut worst = BacklogReport::default();
        for disk in self.disks.values().filter(|it| it.is_monitored() && !it.health.is_stalled()) {
            let backlog = disk.writes.backlog(now);
            worst.backlog = worst.backlog.max(backlog);
            worst.group_commit_time =
                worst.group_commit_time.max(disk.health.commit_time(backlog, now));
        }
        worst
    }
}

impl Broker {
    pub(crate) fn tick_disks(&mut self) {
        let (now, timeout) = (self.clock.now(), self.config.settings.disk_timeout);
        let time = self.advance_disk_clock();
        self.disks.tell_time(self.clock.cluster_now());
        let monitored = self.disks.disks.iter().filter(|(_, disk)| disk.is_monitored());
        for slot in monitored.map(|(&slot, _)| slot).collect::<Vec<_>>() {
            let reads_hang = self.are_reads_hung(slot);
            let disk = self.disks.disk_mut(slot);
            disk.forget_old_shortage(now);
            let backlog = disk.writes.backlog(now);
            let writes_hang = disk.health.spend(time, backlog, timeout);
            if disk.health.update(writes_hang || reads_hang, now) {
                let status = match disk.health.is_stalled() {
                    true if disk.is_starved() => "is waiting for file descriptors or memory",
                    true => "has stalled",
                    false => "is well again",
                };
                let silence = disk.health.silence(backlog, now);
                tracing::warn!(path = disk.path, ?silence, ?backlog, reads_hang, "a disk {status}");
                self.controller.request_heartbeat();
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
    use crate::clock::TICK;

    const TIMEOUT: Duration = Duration::from_secs(1);
    const LONG_QUEUE: Duration = Duration::from_secs(60);

    /// When a disk that is never idle, and syncs `bytes` in each round, is found stalled.
    fn stalls_after(commit_ms: u64, bytes: usize) -> Option<Duration> {
        let mut health = Health::default();
        (1..1000).map(|ticks| TICK * ticks).find(|&time| {
            let now = Instant::default() + time;
            if now - health.last_finish > Duration::from_millis(commit_ms) {
                health.finished(bytes, LONG_QUEUE, TIMEOUT / 4, now);
            }
            health.spend(TICK, LONG_QUEUE, TIMEOUT)
        })
    }

    #[test]
    fn a_disk_that_finishes_nothing_is_stalled_after_the_timeout() {
        assert_eq!(stalls_after(u64::MAX, 0), Some(TIMEOUT));
    }

    #[test]
    fn a_disk_that_works_through_a_long_queue_is_not() {
        assert_eq!(stalls_after(150, 1000), None);
        assert_eq!(stalls_after(600, 4 << 20), None);
    }

    #[test]
    fn a_disk_that_takes_long_over_little_is_stalled_in_the_end() {
        assert!(stalls_after(600, 1000).is_some_and(|time| time < 3 * TIMEOUT));
    }
}
