//! A topic's retention and compaction settings, and the limits that they put on a segment.

use std::time::Duration;

use hawser_model::{Compaction, Retention};
use hawser_protocol::batch::BatchHeader;

use crate::options::Options;
use crate::segment::Segment;

/// Each segment costs a file and an fsync. A topic with tiny limits must not get one for every batch
/// of a burst.
const BURST: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Policy {
    pub retention: Retention,
    pub compaction: Option<Compaction>,
}

#[derive(Clone, Copy)]
pub struct SegmentLimits {
    bytes: u64,
    age: Duration,
    /// Regardless of those limits, a segment takes what arrives within [`BURST`] until it has this
    /// size.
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

    pub fn limits(&self, options: &Options) -> SegmentLimits {
        let bytes = self.retention.segment_bytes.min(options.segment_bytes);
        SegmentLimits { bytes, age: self.segment_age(), least_bytes: options.piece_bytes() / 32 }
    }

    /// Compaction merges old and new segments, unless that would keep the old records from
    /// expiring.
    pub fn limits_when_compacting(&self, options: &Options) -> SegmentLimits {
        let age = if self.retention.age.is_some() { self.segment_age() } else { Duration::MAX };
        SegmentLimits { age, ..self.limits(options) }
    }
}

impl SegmentLimits {
    /// Whether a segment may take one more batch. An empty one takes any.
    pub fn admit(self, segment: &Segment, header: &BatchHeader, batch_bytes: u64) -> bool {
        // Stamps go back when a controller resumes the cluster time after an outage. A segment that
        // was begun meanwhile must end too, or it would hold up the expiry of what follows.
        let age = header.appended_at.distance(segment.first_appended_at);
        let bytes = segment.batch_bytes + batch_bytes;
        let is_within = |most_age, most_bytes| age < most_age && bytes <= most_bytes;
        segment.batch_bytes == 0
            || is_within(self.age, self.bytes)
            || is_within(BURST, self.least_bytes)
    }
}
