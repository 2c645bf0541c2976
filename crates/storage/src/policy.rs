//! A topic's retention and compaction settings, and the limits that they put on a segment.

use std::time::Duration;

use hawser_model::{Compaction, Retention};
use hawser_protocol::batch::BatchHeader;

use crate::options::Options;
use crate::segment::Segment;

/// Each segment costs a file and an fsync. A topic with tiny limits must not get one for every batch
/// of a burst.
const BURST: Duration = Duration::from_secs(1);
/// Each segment is also in every checkpoint. So for each so many on a disk, the least age and size of
/// a new one double: with 200,000 they are 17 minutes and 32 MiB.
const SEGMENTS_PER_DOUBLING: u64 = 20_000;
const MOST_DOUBLINGS: u64 = 24;
/// The reserve holds the space to copy a compacted topic's largest segment, so that is kept small.
const COMPACTED_SEGMENT_BYTES: u64 = 128 << 20;

#[derive(Clone, Copy)]
pub struct Policy {
    pub retention: Retention,
    pub compaction: Option<Compaction>,
}

#[derive(Clone, Copy)]
pub struct SegmentLimits {
    bytes: u64,
    age: Duration,
    /// Regardless of those limits, a segment takes what arrives within this time, until it has
    /// `least_bytes`.
    least_age: Duration,
    least_bytes: u64,
}

impl Policy {
    /// The policy of a replica whose own has not been given yet, as during recovery. Nothing
    /// expires, and no new batch is added to an old segment, whose expiry it might put off.
    pub const UNKNOWN: Self = Self {
        retention: Retention {
            age: None,
            bytes: None,
            segment_age: Duration::from_secs(60),
            segment_bytes: u64::MAX,
        },
        compaction: None,
    };

    pub fn segment_age(&self) -> Duration {
        self.compaction.map_or(Duration::MAX, |it| it.max_age).min(self.retention.segment_age)
    }

    /// `crowd` is the number of the disk's segments, or zero for a replica that has few of them.
    pub fn limits(&self, options: &Options, crowd: u64) -> SegmentLimits {
        let most_bytes = match self.compaction {
            Some(_) => options.segment_bytes.min(COMPACTED_SEGMENT_BYTES),
            None => options.segment_bytes,
        };
        let bytes = self.retention.segment_bytes.min(most_bytes);
        let factor = 1_u32 << (crowd / SEGMENTS_PER_DOUBLING).min(MOST_DOUBLINGS);
        let usual_least_bytes = options.piece_bytes() / 32;
        let least_bytes =
            (usual_least_bytes * u64::from(factor)).min(most_bytes.max(usual_least_bytes));
        SegmentLimits { bytes, age: self.segment_age(), least_age: BURST * factor, least_bytes }
    }

    /// The [limits](Self::limits), and then those of an ever more crowded disk.
    pub fn ever_wider_limits(
        &self,
        options: &Options,
        crowd: u64,
    ) -> impl Iterator<Item = SegmentLimits> {
        (0..=MOST_DOUBLINGS).map(move |n| self.limits(options, crowd + n * SEGMENTS_PER_DOUBLING))
    }

    /// Compaction merges old and new segments, unless that would keep the old records from
    /// expiring.
    pub fn limits_when_compacting(&self, options: &Options, crowd: u64) -> SegmentLimits {
        let age = if self.retention.age.is_some() { self.segment_age() } else { Duration::MAX };
        SegmentLimits { age, ..self.limits(options, crowd) }
    }
}

impl SegmentLimits {
    /// Whether a segment may take one more batch. An empty one takes any.
    pub fn admit(self, segment: &Segment, header: &BatchHeader, batch_bytes: u64) -> bool {
        // Stamps go back when a controller resumes the cluster time after an outage. A segment that
        // was begun meanwhile must end too, or it would hold up the expiry of what follows.
        let age = header.appended_at.distance(segment.first_appended_at);
        segment.batch_bytes == 0 || self.allow(age, segment.batch_bytes + batch_bytes)
    }

    /// Whether a segment could have come to be as it is.
    pub fn hold(self, segment: &Segment) -> bool {
        self.allow(
            segment.last_appended_at.distance(segment.first_appended_at),
            segment.batch_bytes,
        )
    }

    fn allow(self, age: Duration, bytes: u64) -> bool {
        let is_within = |most_age, most_bytes| age < most_age && bytes <= most_bytes;
        // On a crowded disk neither limit may end a segment early, whatever the other is.
        let is_crowded = self.least_age > BURST;
        is_within(self.age, self.bytes)
            || is_within(self.least_age, self.least_bytes)
            || is_crowded
                && is_within(self.age.max(self.least_age), self.bytes.max(self.least_bytes))
    }
}
