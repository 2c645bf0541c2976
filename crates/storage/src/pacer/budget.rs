//! A rate that several classes of background work share, in strict order.
//!
//! # Invariant
//!
//! A class waits for what it and the classes before it have used, and never for those after it.
//! Whatever the rate, each class gets its [least](Class::least_bytes_per_s).

use std::time::Duration;

use hawser_model::Instant;

use crate::command::Priority;

/// The longest that one job holds up the next.
const MOST_DEBT: Duration = Duration::from_secs(2);
const LONGEST_DRAIN: Duration = Duration::from_millis(200);
/// The rate at which a budget has nothing to spare, and its classes live on their least rates.
const NOTHING_BYTES_PER_S: f64 = 1e6;
/// What a job is taken to cost until it has ended. That is more than most do, so that the disks of a
/// stalled device do not all begin one.
const USUAL_JOB_BYTES: f64 = 4e6;

/// Who gets what live writes leave, the first before the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Repair,
    Client,
    Bulk,
    /// Nothing waits for it.
    Optional,
}

/// The time by which a rate allows the work so far.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    pub paid_until: Instant,
}

#[derive(Default)]
pub struct Budget {
    /// What it may use together with the live writes, so that it yields at once when they grow.
    total_bytes_per_s: f64,
    /// What that leaves just now.
    spare_bytes_per_s: f64,
    meters: [Meter; 4],
    least_meters: [Meter; 4],
    /// Keeps threads that wait for the same turn from all taking it.
    taken_until: Instant,
    usage: Usage,
}

/// What a budget has seen in one interval.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub bytes: u64,
    /// The first class that has used it.
    pub class: Option<Class>,
    /// Whether work that is worth a search for more bandwidth has had to wait.
    pub is_hungry: bool,
}

impl Class {
    const ALL: [Self; 4] = [Self::Repair, Self::Client, Self::Bulk, Self::Optional];

    pub const fn least_bytes_per_s(self) -> f64 {
        match self {
            Self::Repair | Self::Client => 16e6,
            Self::Bulk | Self::Optional => 2e6,
        }
    }
}

impl From<Priority> for Class {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Repair => Self::Repair,
            Priority::Client => Self::Client,
            Priority::Bulk => Self::Bulk,
        }
    }
}

impl Meter {
    pub fn charge(&mut self, bytes: u64, bytes_per_s: f64, began_at: Instant) {
        let time = Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        self.paid_until = (self.paid_until.max(began_at) + time).min(began_at + MOST_DEBT);
    }
}

impl Budget {
    pub fn new(bytes_per_s: f64) -> Self {
        Self { total_bytes_per_s: bytes_per_s, spare_bytes_per_s: bytes_per_s, ..Self::default() }
    }

    pub fn total_bytes_per_s(&self) -> f64 {
        self.total_bytes_per_s
    }

    pub fn spare_bytes_per_s(&self) -> f64 {
        self.spare_bytes_per_s
    }

    /// What is still owed for earlier jobs is paid at the new rate.
    pub fn set(&mut self, total_bytes_per_s: f64, live_bytes_per_s: f64, now: Instant) {
        let spare = (total_bytes_per_s - live_bytes_per_s).max(NOTHING_BYTES_PER_S);
        let earlier = std::mem::replace(&mut self.spare_bytes_per_s, spare);
        self.total_bytes_per_s = total_bytes_per_s;
        let change = if earlier.is_finite() { earlier / spare } else { 0.0 };
        for meter in self.meters.iter_mut().filter(|it| it.paid_until > now) {
            meter.paid_until = now + (meter.paid_until - now).mul_f64(change).min(MOST_DEBT);
        }
    }

    /// Holds all work back until the device can have worked off a queue of this length.
    pub fn drain(&mut self, queue: Duration, now: Instant) {
        let bytes = self.total_bytes_per_s * queue.min(LONGEST_DRAIN).as_secs_f64();
        let until =
            now + Duration::from_secs_f64(bytes / self.spare_bytes_per_s).min(LONGEST_DRAIN);
        self.meters.iter_mut().for_each(|it| it.paid_until = it.paid_until.max(until));
    }

    pub fn turn_of(&mut self, class: Class, may_probe: bool, now: Instant) -> Instant {
        let turn = self.meters[class as usize].paid_until.max(self.taken_until);
        self.usage.is_hungry |= may_probe && turn > now;
        turn.min(self.least_turn_of(class))
    }

    pub fn least_turn_of(&self, class: Class) -> Instant {
        self.least_meters[class as usize].paid_until.max(self.taken_until)
    }

    pub fn begin(&mut self, now: Instant) {
        let bytes_per_s = self.spare_bytes_per_s.max(Class::Repair.least_bytes_per_s());
        self.taken_until = now + Duration::from_secs_f64(USUAL_JOB_BYTES / bytes_per_s);
    }

    /// Work that was not `is_paced` is counted, but leaves no debt.
    pub fn charge(&mut self, class: Class, bytes: u64, is_paced: bool, began_at: Instant) {
        self.taken_until = began_at;
        if bytes == 0 {
            return;
        }
        self.usage.bytes += bytes;
        self.usage.class = Some(self.usage.class.map_or(class, |it| it.min(class)));
        if is_paced {
            for later in Class::ALL.into_iter().filter(|&it| it >= class) {
                self.meters[later as usize].charge(bytes, self.spare_bytes_per_s, began_at);
            }
            self.least_meters[class as usize].charge(bytes, class.least_bytes_per_s(), began_at);
        }
    }

    pub fn end_interval(&mut self) -> Usage {
        std::mem::take(&mut self.usage)
    }
}
