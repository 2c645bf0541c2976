//! What the clients of share groups have sent and got, and what the logs hold.
//!
//! # Invariant
//!
//! All times are of one clock. Each [`Span`] covers every moment at which its event may have taken effect, so a
//! span that is too wide can hide a fault but never invent one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use uuid::Uuid;

pub type Time = Duration;
pub const NEVER: Time = Duration::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub from: Time,
    /// [`NEVER`] if no answer came.
    pub until: Time,
}

impl Span {
    pub fn since(from: Time) -> Self {
        Self { from, until: NEVER }
    }

    pub fn precedes(self, other: Self) -> bool {
        self.until < other.from
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.precedes(other) && !other.precedes(self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Partition {
    pub topic: Uuid,
    pub index: i32,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    /// An offset without an entry has a marker, or never had a record.
    pub logs: BTreeMap<Partition, BTreeMap<i64, Stored>>,
    pub groups: BTreeMap<String, Group>,
    /// When a partition may have changed its leader, or its leader may have loaded its state anew.
    pub disruptions: BTreeMap<Partition, Vec<Span>>,
    /// By this time every group has had its chance to finish every record. `None` if the run was cut short.
    pub drained_at: Option<Time>,
}

#[derive(Clone, Debug)]
pub struct Stored {
    pub value: Option<Bytes>,
    pub written: Span,
    /// When `read_committed` readers could first see it. `None` if it was aborted.
    pub stable: Option<Span>,
    /// From when retention, compaction or DeleteRecords may have removed it.
    pub gone_from: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Group {
    pub settings: Settings,
    pub partitions: BTreeMap<Partition, Events>,
    /// The earliest time at which each session may have ended.
    pub closures: BTreeMap<Session, Time>,
}

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub delivery_limit: i16,
    pub is_read_committed: bool,
    /// How far beyond the first unfinished offset a delivery may lie: the limit on locks, and the largest batch.
    pub reach: i64,
    pub has_dead_letters: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            delivery_limit: 5,
            is_read_committed: false,
            reach: i64::MAX,
            has_dead_letters: false,
        }
    }
}

/// One opening of a share session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Session(pub u64);

/// What one group has done in one partition.
#[derive(Clone, Debug)]
pub struct Events {
    /// Where the group may have begun. With `latest` that is known only roughly.
    pub start: RangeInclusive<i64>,
    pub fetches: Vec<Fetch>,
    pub acknowledgements: Vec<Acknowledgement>,
    pub descriptions: Vec<Description>,
    /// In their order. One that was repeated until it succeeded spans all its attempts.
    pub resets: Vec<Reset>,
    pub dead_letters: Vec<DeadLetter>,
}

impl Default for Events {
    fn default() -> Self {
        let (fetches, acknowledgements, descriptions, resets, dead_letters) = Default::default();
        Self { start: 0..=0, fetches, acknowledgements, descriptions, resets, dead_letters }
    }
}

/// A ShareFetch whose session had this partition, unless it was answered with an error there.
#[derive(Clone, Debug)]
pub struct Fetch {
    pub member: String,
    pub session: Session,
    pub span: Span,
    /// `None` if it was lost.
    pub answer: Option<Acquired>,
}

#[derive(Clone, Debug, Default)]
pub struct Acquired {
    pub lock: Duration,
    /// Each with its delivery count.
    pub ranges: Vec<(RangeInclusive<i64>, i16)>,
    /// The values in the response, whether acquired or not, without markers.
    pub records: BTreeMap<i64, Option<Bytes>>,
    /// Whether the response acquired records of another partition.
    pub has_others: bool,
}

#[derive(Clone, Debug)]
pub struct Acknowledgement {
    pub member: String,
    pub span: Span,
    pub kinds: BTreeMap<i64, Kind>,
    pub outcome: Outcome,
}

/// With the numbers that they have on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Gap = 0,
    Accept = 1,
    Release = 2,
    Reject = 3,
    Renew = 4,
}

impl Kind {
    pub fn from_wire(number: i8) -> Option<Self> {
        let all = [Self::Gap, Self::Accept, Self::Release, Self::Reject, Self::Renew];
        all.into_iter().find(|it| *it as i8 == number)
    }

    pub fn finishes(self) -> bool {
        matches!(self, Self::Gap | Self::Accept | Self::Reject)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Confirmed,
    /// `INVALID_RECORD_STATE`.
    NotHeld,
    /// Another error that says that nothing was done.
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct Description {
    pub span: Span,
    pub start: i64,
    pub lag: Option<i64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Reset {
    pub span: Span,
    pub to: i64,
}

#[derive(Clone, Debug)]
pub struct DeadLetter {
    pub offset: i64,
    /// `None` unless the group copies records.
    pub value: Option<Option<Bytes>>,
}

impl History {
    pub fn events_mut(&mut self, group: &str, partition: Partition) -> &mut Events {
        self.groups.entry(group.to_owned()).or_default().partitions.entry(partition).or_default()
    }

    /// Says that no request which is still without an answer can take effect after `now`, as when its broker is dead.
    pub fn bound_unknowns(&mut self, now: Time) {
        for events in self.groups.values_mut().flat_map(|it| it.partitions.values_mut()) {
            let fetches = events.fetches.iter_mut().map(|it| &mut it.span);
            let spans = fetches.chain(events.acknowledgements.iter_mut().map(|it| &mut it.span));
            spans.filter(|it| it.until == NEVER).for_each(|it| it.until = now.max(it.from));
        }
    }
}
