//! A topic's retention and compaction settings, and the limits that they put on a segment.

use std::time::Duration;

use hawser_model::{Compaction, Retention};
use hawser_protocol::batch::Batch;

use crate::Options;
use crate::segment::Segment;

/// Each segment costs a file and an fsync, which the whole disk waits for. A topic with tiny limits
/// must not get one for every batch of a burst.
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
    /// The policy of a replica whose own has not been given yet.
    pub const KEEP_ALL: Self = Self {
        retention: Retention {
            age: None,
            bytes: None,
            segment_age: Duration::MAX,
            segment_bytes: u64::MAX,
        },
        compaction: None,
    };

    pub fn segment_age(&self) -> Duration {
        self.compaction.map_or(Duration::MAX, |it| it.max_age).min(self.retention.segment_age)
    }

    pub fn limits(&self, options: &Options) -> SegmentLimits {
        let bytes = self.retention.segment_bytes.min(options.segment_bytes);
        let least_bytes = options.burst_segment_bytes;
        SegmentLimits { bytes, age: self.segment_age(), least_bytes }
    }

    /// Compaction merges old and new segments, unless that would keep the old records from
    /// expiring.
    pub fn limits_when_compacting(&self, options: &Options) -> SegmentLimits {
        let age = if self.retention.age.is_some() { self.segment_age() } else { Duration::MAX };
        SegmentLimits { age, ..self.limits(options) }
    }
}

impl SegmentLimits {
    /// How many of these batches a segment may take. A new or empty one takes at least the first.
    pub fn count_admitted<'a>(
        self,
        segment: Option<&Segment>,
        batches: impl IntoIterator<Item = &'a Batch>,
    ) -> usize {
        let mut bytes = segment.map_or(0, Segment::size);
        let mut begun_at = segment.filter(|_| bytes > 0).map(|segment| segment.first_appended_at);
        let is_admitted = |batch: &&Batch| {
            let (is_first, appended_at) = (bytes == 0, batch.header.appended_at);
            bytes += batch.size() as u64;
            // Time runs backwards when clocks that were all ahead are set right. A segment that was
            // begun meanwhile must end too, or nothing in it would expire until that time had come.
            let age = appended_at.distance(*begun_at.get_or_insert(appended_at));
            let is_within = |most_age, most_bytes| age < most_age && bytes <= most_bytes;
            is_first || is_within(self.age, self.bytes) || is_within(BURST, self.least_bytes)
        };
        batches.into_iter().take_while(is_admitted).count()
    }
}
