//! The storage settings, and the sizes that follow from them.

use std::time::Duration;

use hawser_model::DiskId;

use crate::fs::BLOCK_BYTES;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const LEAST_JOURNAL_FILE_BYTES: u64 = 8 * BLOCK_BYTES as u64;

/// No guarantee depends on these, and each may change when the disk is reopened. None describes
/// the device: a disk measures that for itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// A journal file is sealed at this size, and a checkpoint is taken. This bounds recovery.
    pub journal_file_bytes: u64,
    /// A journal file that has been written to is also sealed by this age.
    pub journal_file_age: Duration,
    /// For each so many bytes of a checkpoint, the next is put off by a journal file or a tick. So the
    /// two copies take about a fiftieth of what the journal writes, however much the disk holds.
    pub checkpoint_bytes_per_file: u64,
    /// If set, each sealed journal file is sorted into segments this much later, whether that pays or not,
    /// and none earlier unless space is short. A quiet partition's history is then read up to a hundred times
    /// faster from a cold disk. It is off since it writes each batch a second time. Set it where old history
    /// is read one partition at a time. See `journal/sorting-on-demand.md`.
    pub sort_delay: Option<Duration>,
    /// Batches that lie side by side in runs of this size, on average, are left in the journal.
    pub large_run_bytes: u64,
    /// The most that a segment holds, whatever its topic allows.
    pub segment_bytes: u64,
    /// The most keys that one pass of compaction holds in memory, at about 30 bytes each.
    pub compaction_keys: usize,
    /// How often free space, retention and sizes are checked.
    pub tick: Duration,
    /// The scrub's rate while the device has time to spare. Zero turns the scrub off.
    pub scrub_bytes_per_second: u64,
    /// The scrub reads faster where that is needed to end a pass within this time.
    pub scrub_period: Duration,
    /// The longest pause between one pass of the scrub and the next.
    pub scrub_pause: Duration,
    /// The least that a job of a fill writes, so that a repair's share of a busy device is not spent on
    /// small writes.
    pub fill_bytes: u64,
    /// For simulations, which must be repeatable: the secret that a disk takes for its key. Any
    /// other disk draws one at random.
    pub fixed_secret: Option<[u64; 2]>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            journal_file_bytes: 64 * MIB,
            journal_file_age: Duration::from_secs(30),
            checkpoint_bytes_per_file: 640 * KIB,
            sort_delay: None,
            large_run_bytes: 256 * KIB,
            segment_bytes: 1024 * MIB,
            compaction_keys: 800_000,
            tick: Duration::from_secs(1),
            scrub_bytes_per_second: 2 * MIB,
            scrub_period: Duration::from_secs(3 * 24 * 3600),
            scrub_pause: Duration::from_secs(20),
            fill_bytes: MIB,
            fixed_secret: None,
        }
    }
}

impl Options {
    /// For simulations: so small that files are sealed, sorted and recycled all the time.
    pub fn tiny() -> Self {
        Self {
            journal_file_bytes: 64 * KIB,
            journal_file_age: Duration::from_secs(2),
            checkpoint_bytes_per_file: 16 * KIB,
            sort_delay: Some(Duration::from_millis(400)),
            large_run_bytes: 256 * KIB,
            segment_bytes: 4 * KIB,
            compaction_keys: 16,
            tick: Duration::from_millis(200),
            scrub_bytes_per_second: 64 * KIB,
            scrub_period: Duration::from_secs(3600),
            scrub_pause: Duration::from_secs(2),
            fill_bytes: KIB,
            fixed_secret: Some([1, 2]),
        }
    }

    /// These options, scaled down where their sizes would take too much of a small disk.
    pub(crate) fn fitted_to(&self, disk_bytes: u64) -> Self {
        let journal_file_bytes = self.journal_file_bytes.min(disk_bytes / 64);
        Self {
            journal_file_bytes: journal_file_bytes.max(LEAST_JOURNAL_FILE_BYTES),
            segment_bytes: self.segment_bytes.min(disk_bytes / 16),
            tick: self.tick.max(Duration::from_millis(1)),
            ..self.clone()
        }
    }

    /// Each disk takes from three quarters to all of the age. Otherwise those that a load has reached together
    /// would go on sealing, allocating, saving and punching together.
    pub(crate) fn staggered_for(self, disk: DiskId) -> Self {
        let lead = self.journal_file_age / 1024 * u32::from((disk.get() >> 8) as u8);
        Self { journal_file_age: self.journal_file_age - lead, ..self }
    }

    /// No file is sorted earlier, unless space is short: its last batches may not be committed yet, and a
    /// pass gets more for its fsyncs.
    pub(crate) fn least_sort_delay(&self) -> Duration {
        self.sort_delay.unwrap_or(10 * self.tick)
    }

    /// With so many segments and journal files a catalog is surveyed apart, and checkpointed in chunks: usually 1,280.
    pub(crate) fn large_catalog_items(&self) -> u64 {
        (self.checkpoint_bytes_per_file / 512).max(1)
    }

    /// How much a background job reads or writes before it lets another have a turn: usually 1 MiB.
    pub(crate) fn piece_bytes(&self) -> u64 {
        self.journal_file_bytes / 64
    }

    /// How much a fill writes at once, while other background jobs take `piece_bytes`.
    pub(crate) fn fill_piece_bytes(&self, piece_bytes: u64) -> u64 {
        piece_bytes.max(self.fill_bytes)
    }

    /// The most bytes that are read and skipped to find one batch: usually 128 KiB. Bisection of a
    /// segment's file stops at this size, and so does a run in a journal file's index.
    pub(crate) fn seek_bytes(&self) -> u64 {
        self.piece_bytes() / 8
    }
}
