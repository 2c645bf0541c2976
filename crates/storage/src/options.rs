//! Sizes and rates.

use std::time::Duration;

use crate::fs::BLOCK_BYTES;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

/// No guarantee depends on these, and each may change when the disk is reopened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// The size of the first journal file. Later ones double the journal, as traffic demands.
    pub first_journal_file_bytes: u64,
    /// The most that the journal grows to. Writes wait for a checkpoint when it is used up.
    pub journal_bytes: u64,
    /// How much is journaled before a checkpoint begins. This bounds recovery.
    pub checkpoint_bytes: u64,
    /// A checkpoint also begins at most this long after the last, if anything has been journaled.
    pub checkpoint_interval: Duration,
    /// A replica whose appends are usually this large writes them only once, straight to a segment.
    pub skip_journal_bytes: u64,
    /// Whether batches that are written only once use direct I/O. That halves their CPU cost, but a
    /// consumer that lags must read from the device.
    pub skip_page_cache: bool,
    /// A disk that journals at least this much, and has slow group commits, defers writing batches
    /// to segments.
    pub defer_bytes_per_second: u64,
    /// The most journal bytes that are kept for deferred batches. Zero means that the disk never
    /// defers.
    pub defer_bytes: u64,
    /// With less free space than this a disk does not defer, and copies its deferred batches into
    /// segments.
    pub defer_min_free_bytes: u64,
    /// Deferred batches are not copied into segments until they are this old, since they may expire
    /// first.
    pub sort_delay: Duration,
    /// A group commit is slow if it takes this much longer than four times the disk's quickest.
    pub slow_commit_margin: Duration,
    /// How much committed data gathers in memory before it is written to segments.
    pub flush_bytes: u64,
    /// Writes wait while this much is yet to be written to segments.
    pub backlog_bytes: u64,
    /// The most that a segment holds, whatever its topic allows.
    pub segment_bytes: u64,
    /// A segment may grow to this size within its first second, whatever its topic allows.
    pub burst_segment_bytes: u64,
    /// How much of a segment one index entry stands for. Fixed when the disk is labelled.
    pub index_interval_bytes: u64,
    /// The most files that are held open while they wait for an fsync.
    pub open_files: usize,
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
            journal_bytes: 256 * MIB,
            checkpoint_bytes: 96 * MIB,
            checkpoint_interval: Duration::from_secs(30),
            skip_journal_bytes: 128 * KIB,
            skip_page_cache: false,
            defer_bytes_per_second: 4 * MIB,
            defer_bytes: 32 * GIB,
            defer_min_free_bytes: 4 * GIB,
            sort_delay: Duration::from_secs(60),
            slow_commit_margin: Duration::from_millis(8),
            flush_bytes: 4 * MIB,
            backlog_bytes: 32 * MIB,
            segment_bytes: 1024 * MIB,
            burst_segment_bytes: 32 * KIB,
            index_interval_bytes: 64 * KIB,
            open_files: 256,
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
            defer_bytes_per_second: 32 * KIB,
            defer_bytes: 4 * MIB,
            defer_min_free_bytes: 64 * KIB,
            sort_delay: Duration::from_secs(1),
            slow_commit_margin: Duration::ZERO,
            flush_bytes: KIB,
            backlog_bytes: 16 * KIB,
            segment_bytes: 4 * KIB,
            burst_segment_bytes: 0,
            index_interval_bytes: 512,
            open_files: 4,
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
            checkpoint_bytes: self.checkpoint_bytes.min(journal_bytes / 2),
            backlog_bytes: self.backlog_bytes.max(self.flush_bytes).max(1),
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
