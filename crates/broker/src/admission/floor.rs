//! The window's floor, which keeps it from narrowing where that would shorten no commit.
//!
//! Commits may be slow whatever is admitted: between distant replicas, or on machines that are short
//! of cores. No single answer can tell that from overload, so this goes by trial. While writes are held
//! back, it moves the window a step, lets the queues settle, and takes a sample of the answers. The next
//! step is down if their time followed the last one, and otherwise up. `journal/admission.md` has the options.
//!
//! # Invariant
//!
//! It is never more than the last sample's rate carries in [`MOST_STRETCH`] times the target. That
//! bounds the queue when trials mislead, as they do where many leaders share one bottleneck.

use std::time::Duration;

use hawser_model::Instant;

const MOST_STRETCH: f64 = 5.0;
const STEP: f64 = 1.2;
/// A step up lets in a burst, which queues behind itself for about this many commits.
const SETTLING_COMMITS: u32 = 2;
/// The room for writes that are not held back, as a multiple of what they take.
const HEADROOM: f64 = 2.0;
const SUSPENSION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Floor {
    bytes: f64,
    sample: Sample,
    last: Option<Means>,
}

/// An answered write.
pub struct Answer {
    pub bytes: f64,
    pub took: Duration,
    /// What was answered in that time, which is about what was unanswered at once.
    pub in_flight_bytes: f64,
    pub others_wait: bool,
}

/// Sums over the answers of one commit's time, each weighted by its bytes.
#[derive(Default)]
struct Sample {
    begins: Instant,
    bytes: f64,
    seconds: f64,
    in_flight_bytes: f64,
    others_waited: f64,
}

#[derive(Clone, Copy)]
struct Means {
    seconds: f64,
    in_flight_bytes: f64,
}

impl Floor {
    /// No floor, and no trial for a while.
    pub fn suspended(now: Instant) -> Self {
        Self { sample: Sample { begins: now + SUSPENSION, ..Sample::default() }, ..Self::default() }
    }

    pub fn bytes(&self) -> f64 {
        self.bytes
    }

    pub fn answered(&mut self, answer: &Answer, window_bytes: f64, target: Duration, now: Instant) {
        if now < self.sample.begins {
            return;
        }
        let (means, target_s) = (self.sample.add(answer), target.as_secs_f64());
        let longest_s = MOST_STRETCH * target_s;
        let commit = Duration::from_secs_f64(means.seconds.clamp(target_s, longest_s));
        if now - self.sample.begins < commit {
            return;
        }
        let wanted_bytes = if self.sample.others_waited < self.sample.bytes / 2.0 {
            HEADROOM * means.in_flight_bytes
        } else if means.seconds <= target_s || self.last.is_none_or(|last| means.follows(last)) {
            self.bytes / STEP
        } else {
            window_bytes * STEP
        };
        self.bytes = wanted_bytes.min(means.in_flight_bytes / means.seconds * longest_s);
        self.last = Some(means);
        self.sample = Sample { begins: now + SETTLING_COMMITS * commit, ..Sample::default() };
    }
}

impl Sample {
    /// Returns the means so far.
    fn add(&mut self, answer: &Answer) -> Means {
        self.bytes += answer.bytes;
        self.seconds += answer.bytes * answer.took.as_secs_f64();
        self.in_flight_bytes += answer.bytes * answer.in_flight_bytes;
        self.others_waited += answer.bytes * f64::from(answer.others_wait);
        Means {
            seconds: self.seconds / self.bytes,
            in_flight_bytes: self.in_flight_bytes / self.bytes,
        }
    }
}

impl Means {
    /// Whether the change of the bytes in flight went more into the writes' time than into their rate.
    fn follows(self, last: Self) -> bool {
        let step = self.in_flight_bytes / last.in_flight_bytes;
        let time = self.seconds / last.seconds;
        let rate = step / time;
        if step > 1.0 { time > rate } else { time < rate }
    }
}
