//! Sizes and rates.

use std::time::Duration;

use crate::fs::BLOCK_BYTES;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// No guarantee depends on these, and each may change when the disk is reopened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// The size of the first journal file. Later ones double the journal, as traffic demands.
    pub first_journal_file_bytes: u64,
    /// The most that the journal grows to. Writes wait for a checkpoint when it is used up.
    pub journal_bytes: u64,
    /// How much is journaled from one checkpoint to the next. Memory holds about this much, and
    /// recovery reads up to twice as much.
    pub checkpoint_bytes: u64,
    /// A checkpoint also begins at most this long after the last, if anything has been journaled.
    pub checkpoint_interval: Duration,
    /// A replica whose appends are usually this large writes them only once, straight to a segment.
    pub skip_journal_bytes: u64,
    /// Whether batches that are written only once use direct I/O. That halves their CPU cost, but a
    /// consumer that lags must read from the device.
    pub skip_page_cache: bool,
    /// The most that a segment holds, whatever its topic allows.
    pub segment_bytes: u64,
    /// A segment may grow to this size within its first second, whatever its topic allows.
    pub burst_segment_bytes: u64,
    /// How much of a segment one index entry stands for. Fixed when the disk is labelled.
    pub index_interval_bytes: u64,
    /// The disk is full when it has less free space than this, and until it has twice as much.
    pub reserve_bytes: u64,
    /// The most keys that one pass of compaction holds, at about 30 bytes each.
    pub compaction_keys: usize,
    /// How often free space, retention and sizes are checked.
    pub tick: Duration,
    /// The scrub's minimum rate. Zero turns the scrub off.
    pub scrub_bytes_per_second: u64,
    /// The scrub reads faster where that is needed to end a pass within this time.
    pub scrub_period: Duration,
    /// The longest pause between one pass of the scrub and the next.
    pub scrub_pause: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            first_journal_file_bytes: 128 * KIB,
            journal_bytes: 384 * MIB,
            checkpoint_bytes: 128 * MIB,
            checkpoint_interval: Duration::from_secs(30),
            skip_journal_bytes: 128 * KIB,
            skip_page_cache: false,
            segment_bytes: 1024 * MIB,
            burst_segment_bytes: 32 * KIB,
            index_interval_bytes: 64 * KIB,
            reserve_bytes: 128 * MIB,
            compaction_keys: 800_000,
            tick: Duration::from_secs(1),
            scrub_bytes_per_second: 2 * MIB,
            scrub_period: Duration::from_secs(3 * 24 * 3600),
            scrub_pause: Duration::from_secs(20),
        }
    }
}

impl Options {
    /// For simulations: so small that rolls, checkpoints and recycling happen all the time.
    pub fn tiny() -> Self {
        Self {
            first_journal_file_bytes: 32 * KIB,
            journal_bytes: 256 * KIB,
            checkpoint_bytes: 80 * KIB,
            checkpoint_interval: Duration::from_secs(3),
            skip_journal_bytes: 2 * KIB,
            skip_page_cache: false,
            segment_bytes: 4 * KIB,
            burst_segment_bytes: 0,
            index_interval_bytes: 512,
            reserve_bytes: 16 * KIB,
            compaction_keys: 16,
            tick: Duration::from_millis(200),
            scrub_bytes_per_second: 64 * KIB,
            scrub_period: Duration::from_secs(3600),
            scrub_pause: Duration::from_secs(2),
        }
    }

    /// These options, scaled down where their sizes would take too much of a small disk.
    pub(crate) fn fitted_to(&self, disk_bytes: u64) -> Self {
        let least_journal = 4 * self.least_journal_file_bytes();
        let journal_bytes = self.journal_bytes.min(disk_bytes / 8).max(least_journal);
        Self {
            journal_bytes,
            checkpoint_bytes: self.checkpoint_bytes.min(journal_bytes / 3),
            segment_bytes: self.segment_bytes.min(disk_bytes / 16),
            reserve_bytes: self.reserve_bytes.min(disk_bytes / 32),
            tick: self.tick.max(Duration::from_millis(1)),
            ..self.clone()
        }
    }

    /// The space that is reserved for remnants, at about 40 bytes each: usually 1 MiB.
    pub(crate) fn remnant_bytes(&self) -> u64 {
        (self.journal_bytes / 256).max(2 * self.least_journal_file_bytes())
    }

    /// A file needs a block for its header, one for a group commit and one to name its successor.
    pub(crate) fn least_journal_file_bytes(&self) -> u64 {
        self.first_journal_file_bytes.max(3 * BLOCK_BYTES as u64)
    }
}
