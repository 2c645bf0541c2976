//! What a broker can say of its own health. Nothing here bears on what it does.

use std::time::Duration;

use hawser_model::metadata::Partition;
use hawser_protocol::peer::control::DiskReport;

use crate::Broker;

/// One reading.
#[derive(Clone, Debug, Default)]
pub struct Vitals {
    pub tally: Tally,
    pub copies: u64,
    /// Copies that lack some of their history, and are fetching it.
    pub backfilling: u64,
    /// Copies whose partition has no leader.
    pub leaderless: u64,
    pub leading: u64,
    /// Of those that it leads: with fewer in sync than they are meant to have copies.
    pub under_replicated: u64,
    /// Of those that it leads: with too few in sync to take writes.
    pub unwritable: u64,
    /// Of those that it leads: being moved.
    pub moving: u64,
    pub disks: Vec<DiskVitals>,
}

#[derive(Clone, Debug)]
pub struct DiskVitals {
    pub path: String,
    /// `None` until it is attached.
    pub report: Option<DiskReport>,
    /// How long the oldest write that is not durable has waited.
    pub backlog: Duration,
    pub deferred_bytes: u64,
    pub sync_waits: Waits,
}

/// What has happened since the broker started.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub records_appended: u64,
    pub bytes_appended: u64,
    pub batches_duplicate: u64,
    pub batches_fenced: u64,
    /// Answered with any error, also one that leaves the write in doubt.
    pub batches_refused: u64,
    pub commit_waits: Waits,
}

/// A histogram.
#[derive(Clone, Debug, Default)]
pub struct Waits {
    counts: [u64; Self::BOUNDS_MICROS.len() + 1],
    pub total: Duration,
}

impl Waits {
    const BOUNDS_MICROS: [u64; 18] = [
        250, 500, 1_000, 2_500, 5_000, 7_500, 10_000, 15_000, 25_000, 35_000, 50_000, 75_000,
        100_000, 250_000, 500_000, 1_000_000, 2_500_000, 10_000_000,
    ];

    pub fn observe(&mut self, wait: Duration) {
        let micros = wait.as_micros() as u64;
        self.counts[Self::BOUNDS_MICROS.partition_point(|bound| *bound < micros)] += 1;
        self.total += wait;
    }

    /// Those that have been observed since `earlier` was copied from this. A disk that fails
    /// starts its count again, which shows as none.
    pub fn since(&self, earlier: &Self) -> Self {
        let counts = std::array::from_fn(|bucket| {
            self.counts[bucket].saturating_sub(earlier.counts[bucket])
        });
        Self { counts, total: self.total.saturating_sub(earlier.total) }
    }

    pub fn mean(&self) -> Duration {
        self.total.div_f64(self.counts.iter().sum::<u64>().max(1) as f64)
    }

    /// Each bucket's upper bound, which the last lacks, and how many waits fell in it alone.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bounds = Self::BOUNDS_MICROS.into_iter().map(Duration::from_micros);
        bounds.map(Some).chain([None]).zip(self.counts)
    }
}

impl Vitals {
    fn count_led(&mut self, partition: &Partition) {
        let moving = partition.moving.as_ref();
        let wanted =
            moving.map_or(partition.members.len(), |it| it.original.len().min(it.target.len()));
        self.leading += 1;
        self.under_replicated += u64::from(partition.in_sync().count() < wanted);
        self.unwritable += u64::from(!partition.has_enough_in_sync());
        self.moving += u64::from(moving.is_some());
    }
}

impl Broker {
    /// Leaves out the counts of copies and partitions, and so costs next to nothing.
    pub fn traffic(&self) -> Vitals {
        let disks = self.disks.vitals(self.clock.now());
        Vitals { tally: self.tally.clone(), disks, ..Vitals::default() }
    }

    /// Walks this broker's copies, so it is for when someone asks.
    pub fn vitals(&self) -> Vitals {
        let mut vitals = self.traffic();
        for replica in self.copies.ids().filter_map(|id| Some(&self.copies.get(id)?.replica)) {
            vitals.copies += 1;
            vitals.backfilling += u64::from(!replica.log.is_complete());
            match self.cluster.partition(replica.partition) {
                Some(partition) if replica.leader().is_some() => vitals.count_led(partition),
                Some(partition) if partition.leader.is_none() => vitals.leaderless += 1,
                _ => {}
            }
        }
        vitals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_has_started_again_shows_no_waits() {
        let mut before = Waits::default();
        before.observe(Duration::from_millis(3));
        assert_eq!(Waits::default().since(&before).mean(), Duration::ZERO);
    }
}
