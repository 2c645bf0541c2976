//! Each partition's traffic over the last minutes, added up from the brokers' reports.
//!
//! It is kept here, and not on the brokers, so that it outlasts a change of leader and a move. A new
//! controller begins without it.
//!
//! # Invariant
//!
//! A partition without traffic costs neither time nor memory. A burst of up to a minute changes no
//! [lasting](Meters::lasting) rate, once the controller has been active for three.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::control::{ReplicaReport, Traffic};

use super::anchors::Anchors;

const WINDOW: Duration = Duration::from_secs(20);
/// So many finished windows are kept. A minute's burst touches fewer than half of them.
const WINDOWS: usize = 9;
/// The [recent](Meters::recent) rate covers so many finished windows, and the current one.
const RECENT_WINDOWS: usize = 2;
/// A window counts toward the lasting rate unless it differs from the median one by this factor.
const OUTLIER_RATIO: f32 = 1.5;
/// In ranking the windows, a batch counts as this many bytes.
const BYTES_PER_BATCH: f32 = 1024.0;
/// A peak is remembered for one to two of these, which outlasts a weekend.
const PEAK_ERA: Duration = Duration::from_secs(4 * 24 * 3600);

/// [`Traffic`]'s fields, in their order.
type Counts = [f32; 4];

pub struct Meters {
    began: Instant,
    now: Instant,
    /// In the order in which the planner reads them.
    meters: BTreeMap<PartitionId, Meter>,
    /// The highest lasting rates of this era, and of the one before.
    peaks: [BTreeMap<PartitionId, Peak>; 2],
    pub anchors: Anchors,
}

struct Meter {
    /// The number of the last window that had traffic.
    latest: usize,
    /// Indexed by a window's number, modulo the length.
    counts: [Counts; WINDOWS + 1],
}

/// The most bytes a second that a partition has taken, and that its leader has taken and served.
#[derive(Clone, Copy, Default)]
pub struct Peak {
    pub written: f32,
    pub led: f32,
}

impl Meters {
    pub fn new(now: Instant) -> Self {
        let (meters, peaks, anchors) = Default::default();
        Self { began: now, now, meters, peaks, anchors }
    }

    pub fn advance(&mut self, now: Instant) {
        let (window, era) = (self.number_of(WINDOW), self.number_of(PEAK_ERA));
        self.now = now;
        let current = self.number_of(WINDOW);
        if current != window {
            self.meters.retain(|_, meter| meter.latest + WINDOWS >= current);
            self.anchors.forget_silent_writers(now);
        }
        if self.number_of(PEAK_ERA) != era {
            self.peaks[1] = std::mem::take(&mut self.peaks[0]);
        }
    }

    /// During an upgrade only some brokers report traffic, and the others would look idle.
    pub fn take_reports(&mut self, cluster: &Cluster, reports: &[ReplicaReport]) {
        let fragile = reports.iter().filter(|it| it.has_fragile_writer);
        fragile.for_each(|it| self.anchors.note_fragile_writer(it.partition, self.now));
        if cluster.feature_level() >= Traffic::LEVEL {
            reports.iter().for_each(|it| self.add(it.partition, it.traffic));
        }
    }

    pub fn add(&mut self, id: PartitionId, traffic: Traffic) {
        if traffic == Traffic::default() {
            return;
        }
        let current = self.number_of(WINDOW);
        let new = || Meter { latest: current, counts: Default::default() };
        let Meter { latest, counts } = self.meters.entry(id).or_insert_with(new);
        for begun in std::mem::replace(latest, current) + 1..=current {
            counts[begun % (WINDOWS + 1)] = Counts::default();
        }
        let Traffic { batches, bytes_in, bytes_out, followers_bytes_out } = traffic;
        let more = [batches, bytes_in, bytes_out, followers_bytes_out].map(|it| it as f32);
        let sums = &mut counts[current % (WINDOWS + 1)];
        *sums = sum([*sums, more].into_iter());
    }

    pub fn is_quiet(&self) -> bool {
        self.meters.is_empty() && !self.anchors.has_writers()
    }

    /// The traffic in a second, on average over about the last minute.
    pub fn recent(&self, id: PartitionId) -> Traffic {
        self.all_recent(id..=id).next().map(|it| it.1).unwrap_or_default()
    }

    /// The same for each of these partitions that has had any lately.
    pub fn all_recent(
        &self,
        ids: impl RangeBounds<PartitionId>,
    ) -> impl Iterator<Item = (PartitionId, Traffic)> {
        let current = self.number_of(WINDOW);
        let first = current.saturating_sub(RECENT_WINDOWS);
        let span = (self.now - (self.began + WINDOW * first as u32)).as_secs_f32().max(1.0);
        let recent =
            move |meter: &Meter| rate(sum((first..=current).map(|it| meter.window(it))), span);
        self.meters.range(ids).map(move |(&id, meter)| (id, recent(meter)))
    }

    /// The traffic in a second, as it has been for most of the last three minutes.
    pub fn lasting(&self, id: PartitionId) -> Traffic {
        let current = self.number_of(WINDOW);
        let Some(meter) = self.meters.get(&id).filter(|_| current > 0) else {
            return Traffic::default();
        };
        let windows = (current.saturating_sub(WINDOWS)..current).map(|it| meter.window(it));
        let cost = |it: &Counts| it[0] * BYTES_PER_BATCH + it[1] + it[2] + it[3];
        let mut costs = [0.0; WINDOWS];
        let costs = &mut costs[..current.min(WINDOWS)];
        costs.iter_mut().zip(windows.clone()).for_each(|(slot, it)| *slot = cost(&it));
        let median = *costs.select_nth_unstable_by(costs.len() / 2, f32::total_cmp).1;
        // One window alone would be off by a report, and alike for all partitions of a broker.
        let usual = median / OUTLIER_RATIO..=median * OUTLIER_RATIO;
        let usual = windows.filter(|it| usual.contains(&cost(it)));
        rate(sum(usual.clone()), WINDOW.as_secs_f32() * usual.count() as f32)
    }

    /// Notes the lasting rate, and returns the highest that has been noted in the last days.
    pub fn peak(&mut self, id: PartitionId, lasting: Traffic) -> Peak {
        let higher =
            |a: Peak, b: Peak| Peak { written: a.written.max(b.written), led: a.led.max(b.led) };
        if let led @ 1.. = lasting.bytes_in + lasting.bytes_out {
            let peak = self.peaks[0].entry(id).or_default();
            *peak = higher(*peak, Peak { written: lasting.bytes_in as f32, led: led as f32 });
        }
        self.peaks.iter().filter_map(|era| era.get(&id).copied()).fold(Peak::default(), higher)
    }

    fn number_of(&self, period: Duration) -> usize {
        ((self.now - self.began).as_secs() / period.as_secs()) as usize
    }
}

impl Meter {
    fn window(&self, number: usize) -> Counts {
        if number > self.latest { Counts::default() } else { self.counts[number % (WINDOWS + 1)] }
    }
}

fn sum(all: impl Iterator<Item = Counts>) -> Counts {
    all.fold(Counts::default(), |sums, more| std::array::from_fn(|it| sums[it] + more[it]))
}

fn rate(counts: Counts, seconds: f32) -> Traffic {
    let [batches, bytes_in, bytes_out, followers_bytes_out] =
        counts.map(|it| (it / seconds + 0.5) as u64);
    Traffic { batches, bytes_in, bytes_out, followers_bytes_out }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: PartitionId = PartitionId { topic: hawser_model::TopicId::new(1), index: 0 };

    fn write(meters: &mut Meters, seconds: u64, bytes_in: u64) {
        for _ in 0..seconds {
            meters.add(ID, Traffic { bytes_in, ..Traffic::default() });
            meters.advance(meters.now + Duration::from_secs(1));
        }
    }

    #[test]
    fn a_burst_of_a_minute_never_shows_in_the_lasting_rate_but_a_lasting_change_does() {
        for offset in 0..20 {
            let mut meters = Meters::new(Instant::default());
            write(&mut meters, 200 + offset, 1000);
            for second in 0..300 {
                write(&mut meters, 1, if second < 60 { 50_000 } else { 1000 });
                assert_eq!(meters.lasting(ID).bytes_in, 1000, "{offset}, {second}");
            }
            write(&mut meters, 120, 9000);
            assert_eq!(meters.recent(ID).bytes_in, 9000);
            assert!(meters.lasting(ID).bytes_in > 8500);
        }
    }

    #[test]
    fn a_partition_that_falls_idle_is_forgotten_but_for_its_peak() {
        let mut meters = Meters::new(Instant::default());
        write(&mut meters, 200, 1000);
        meters.peak(ID, meters.lasting(ID));

        write(&mut meters, 220, 0);
        assert_eq!((meters.is_quiet(), meters.lasting(ID)), (true, Traffic::default()));
        for peak in [1000.0, 0.0] {
            meters.advance(meters.now + PEAK_ERA);
            assert_eq!(meters.peak(ID, Traffic::default()).written, peak);
        }
    }
}
