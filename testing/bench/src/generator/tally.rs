//! What one thread saw of a run.
//!
//! # Invariant
//!
//! An event belongs to the second in which it was due, and its waits count from then. One that was
//! offered and never got through waited for ever.

use std::collections::BTreeMap;
use std::ops::Range;

use hdrhistogram::Histogram;
use kafka_protocol::messages::BrokerId;
use serde::{Deserialize, Serialize};

use super::legs::{Legs, Trip};
use super::straggler::{LONG_WAIT, LongWaits, Setback, Straggler};
use super::{Micros, SECOND};

const SIGNIFICANT_DIGITS: u8 = 2;
const MINUTE_SECONDS: usize = 60;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tally {
    window: Range<Micros>,
    /// Each second of the window.
    pub seconds: Vec<Second>,
    /// Each minute's acknowledgements, by the id of the broker that gave them.
    minutes: Vec<BTreeMap<i32, Waits>>,
    /// From when an event was due until the generator noticed.
    pub lag: Waits,
    pub legs: Legs,
    /// Sent within the window.
    pub requests: u64,
    /// Acknowledged within the window, whenever they were due.
    pub acknowledged: u64,
    pub worst_stall: Micros,
    pub slowest: Straggler,
    pub long_waits: LongWaits,
    /// Batches that had to be sent again, by reason.
    pub retries: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub offered: u64,
    /// Acknowledged within this second, whenever they were due.
    pub answered: u64,
    pub ack: Waits,
    /// The same, in the partitions that no fault is to touch.
    pub untouched_ack: Waits,
    pub read: Waits,
    /// The same for the groups after the first, together.
    further_read: Waits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Waits(Histogram<u64>);

/// Each wait that occurred, and how often.
type Counts = Vec<(Micros, u64)>;

impl Tally {
    pub fn new(window: Range<Micros>) -> Self {
        let seconds = (window.end - window.start).div_ceil(SECOND) as usize;
        Self {
            seconds: vec![Second::default(); seconds],
            minutes: vec![BTreeMap::new(); seconds.div_ceil(MINUTE_SECONDS)],
            window,
            lag: Waits::default(),
            legs: Legs::default(),
            requests: 0,
            acknowledged: 0,
            worst_stall: 0,
            slowest: Straggler::default(),
            long_waits: LongWaits::default(),
            retries: BTreeMap::new(),
        }
    }

    pub fn note_offer(&mut self, due: Micros, now: Micros) {
        if let Some(second) = self.second(due) {
            second.offered += 1;
            self.lag.record(now - due);
        }
    }

    pub fn note_request(&mut self, now: Micros) {
        self.requests += u64::from(self.window.contains(&now));
    }

    pub fn note_ack(&mut self, broker: BrokerId, due: Micros, now: Micros) {
        self.acknowledged += u64::from(self.window.contains(&now));
        if let Some(second) = self.second(now) {
            second.answered += 1;
        }
        if let Some(second) = self.second(due) {
            second.ack.record(now - due);
            let minute = ((due - self.window.start) / SECOND) as usize / MINUTE_SECONDS;
            self.minutes[minute].entry(broker.0).or_default().record(now - due);
        }
    }

    pub fn note_trip(&mut self, due: Micros, trip: &Trip) {
        if self.window.contains(&due) {
            self.legs.note(due, trip);
        }
    }

    pub fn note_untouched_ack(&mut self, due: Micros, now: Micros) {
        if let Some(second) = self.second(due) {
            second.untouched_ack.record(now - due);
        }
    }

    pub fn note_read(&mut self, audience: usize, due: Micros, now: Micros) {
        if let Some(second) = self.second(due) {
            // The event may be another generator's, whose clock is a little ahead.
            let waits = if audience == 0 { &mut second.read } else { &mut second.further_read };
            waits.record(now.saturating_sub(due));
        }
    }

    pub fn note_stall(&mut self, stall: Micros, now: Micros) {
        if now >= self.window.start {
            self.worst_stall = self.worst_stall.max(stall);
        }
    }

    /// Asks for the story of an event only if it has waited long, or none has waited as long.
    pub fn note_wait(&mut self, due: Micros, now: Micros, story: impl FnOnce() -> Straggler) {
        if now - due > self.slowest.wait.min(LONG_WAIT) && self.window.contains(&due) {
            let story = Straggler { wait: now - due, due: due - self.window.start, ..story() };
            self.long_waits.extend([story.clone()]);
            self.slowest = std::mem::take(&mut self.slowest).slower(story);
        }
    }

    pub fn note_retry(&mut self, setback: &Setback) {
        *self.retries.entry(setback.reason()).or_default() += 1;
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(ours, theirs)| ours.add(theirs));
        for (ours, theirs) in self.minutes.iter_mut().zip(&other.minutes) {
            theirs.iter().for_each(|(&broker, waits)| ours.entry(broker).or_default().add(waits));
        }
        self.lag.add(&other.lag);
        self.legs.add(&other.legs);
        self.requests += other.requests;
        self.acknowledged += other.acknowledged;
        self.worst_stall = self.worst_stall.max(other.worst_stall);
        self.slowest = self.slowest.slower(other.slowest);
        self.long_waits.extend(other.long_waits.stories());
        for (reason, count) in other.retries {
            *self.retries.entry(reason).or_default() += count;
        }
        self
    }

    pub fn by_minute(&self) -> impl Iterator<Item = Second> {
        self.seconds.chunks(MINUTE_SECONDS).map(Second::sum)
    }

    /// The highest p99 that any broker had in any minute. Events that no broker acknowledged count
    /// against each of them.
    pub fn worst_minute_ms(&self) -> f64 {
        let worst = self.by_minute().zip(&self.minutes).flat_map(|(minute, brokers)| {
            let unanswered = minute.offered - minute.ack.0.len();
            let each =
                brokers.values().map(move |it| it.milliseconds(0.99, it.0.len() + unanswered));
            each.chain([minute.ack_ms(0.99)])
        });
        worst.fold(0.0, f64::max)
    }

    /// Of the slowest 1% of events, the greatest share that one second has, and that one broker has.
    pub fn greatest_shares_of_slowest(&self) -> [f64; 2] {
        let whole = Second::sum(&self.seconds).ack;
        let p99 = whole.0.value_at_quantile(0.99);
        let slowest = |waits: &Waits| waits.0.count_between(p99, Micros::MAX);
        let mut brokers = BTreeMap::<_, u64>::new();
        for (broker, waits) in self.minutes.iter().flatten() {
            *brokers.entry(broker).or_default() += slowest(waits);
        }
        let greatest =
            [self.seconds.iter().map(|it| slowest(&it.ack)).max(), brokers.into_values().max()];
        greatest.map(|it| it.unwrap_or_default() as f64 / slowest(&whole) as f64)
    }

    fn second(&mut self, due: Micros) -> Option<&mut Second> {
        self.seconds.get_mut((due.checked_sub(self.window.start)? / SECOND) as usize)
    }
}

impl Second {
    pub fn sum(seconds: &[Self]) -> Self {
        let mut sum = Self::default();
        seconds.iter().for_each(|second| sum.add(second));
        sum
    }

    pub fn ack_ms(&self, quantile: f64) -> f64 {
        self.ack.milliseconds(quantile, self.offered)
    }

    pub fn median_p99_ms(seconds: &[Self]) -> f64 {
        let mut all = Vec::from_iter(seconds.iter().map(|it| it.ack_ms(0.99)));
        all.sort_by(f64::total_cmp);
        all.get(all.len() / 2).copied().unwrap_or_default()
    }

    pub fn read_ms(&self, quantile: f64) -> f64 {
        let further = self.further_read.recorded_milliseconds(quantile);
        self.read.milliseconds(quantile, self.offered).max(further)
    }

    /// The share of the events that were not acknowledged within this time.
    pub fn share_later_than(&self, milliseconds: f64) -> f64 {
        let in_time = self.ack.0.count_between(0, (milliseconds * 1e3) as Micros);
        1.0 - in_time as f64 / self.offered as f64
    }

    pub fn add(&mut self, other: &Self) {
        self.offered += other.offered;
        self.answered += other.answered;
        self.ack.add(&other.ack);
        self.untouched_ack.add(&other.untouched_ack);
        self.read.add(&other.read);
        self.further_read.add(&other.further_read);
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is within range"))
    }
}

impl From<Waits> for Counts {
    fn from(waits: Waits) -> Self {
        waits.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }
}

impl From<Counts> for Waits {
    fn from(counts: Counts) -> Self {
        let mut waits = Self::default();
        for (wait, count) in counts {
            waits.0.record_n(wait, count).expect("the histogram grows as needed");
        }
        waits
    }
}

impl Waits {
    /// The quantile among `population` events, of which those not recorded are infinitely late.
    pub fn milliseconds(&self, quantile: f64, population: u64) -> f64 {
        let (rank, recorded) = (quantile * population as f64, self.0.len() as f64);
        if rank > recorded {
            return f64::INFINITY;
        }
        self.0.value_at_quantile(rank / recorded.max(1.0)) as f64 / 1e3
    }

    pub fn recorded_milliseconds(&self, quantile: f64) -> f64 {
        self.milliseconds(quantile, self.0.len())
    }

    fn record(&mut self, wait: Micros) {
        self.0.record(wait).expect("the histogram grows as needed");
    }

    fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_keeps_its_longest_long_wait_at_each_broker() {
        let tally = |waits: &[(Micros, Micros, i32)]| {
            let mut tally = Tally::new(0..10 * SECOND);
            for &(due_ms, wait_ms, broker) in waits {
                let story = || Straggler { broker, ..Straggler::default() };
                tally.note_wait(due_ms * 1000, (due_ms + wait_ms) * 1000, story);
            }
            tally
        };
        let ours = tally(&[(0, 900, 3), (100, 5000, 1), (200, 1500, 2), (7000, 1100, 1)]);
        let theirs = serde_json::to_string(&tally(&[(300, 2000, 1), (400, 1600, 2)])).unwrap();
        let both = ours.merge(serde_json::from_str(&theirs).unwrap());
        let kept = Vec::from_iter(both.long_waits.stories().map(|it| (it.wait / 1000, it.broker)));
        assert_eq!(kept, [(5000, 1), (1600, 2), (1100, 1)]);
        assert_eq!(both.slowest.wait, 5 * SECOND);
    }

    #[test]
    fn unanswered_events_are_infinitely_late_and_the_lead_in_does_not_count() {
        let mut tally = Tally::new(SECOND..2 * SECOND);
        for due in SECOND - 50..SECOND + 100 {
            tally.note_offer(due, due);
            if due < SECOND + 98 {
                tally.note_ack(BrokerId(1), due, due + 200);
            }
        }
        let whole = Second::sum(&tally.seconds);
        assert_eq!(whole.offered, 100);
        assert_eq!(whole.ack_ms(0.98), 0.2);
        assert_eq!(whole.ack_ms(0.99), f64::INFINITY);
        assert_eq!(tally.worst_minute_ms(), f64::INFINITY);
        assert_eq!((whole.share_later_than(100.0) * 100.0).round(), 2.0);
    }

    #[test]
    fn a_bad_minute_of_one_broker_shows_although_the_pooled_p99_hides_it() {
        let mut tally = Tally::new(0..120 * SECOND);
        for nth in 0..12_000 {
            let (broker, due) = (BrokerId(nth as i32 % 6), nth * SECOND / 100);
            let is_late = broker.0 == 2 && (70 * SECOND..73 * SECOND).contains(&due);
            tally.note_offer(due, due);
            tally.note_ack(broker, due, due + if is_late { 250 } else { 100 });
        }
        assert_eq!(Second::sum(&tally.seconds).ack_ms(0.99), 0.1);
        assert_eq!(tally.worst_minute_ms(), 0.25);
    }
}
