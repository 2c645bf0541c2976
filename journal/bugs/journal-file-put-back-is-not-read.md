# A journal file that was missing at one start is not read once it has been put back

Open. Lost data, if no other replica has its records. Found while testing [another fix](restart-hides-a-gap-from-a-removal.md), and the same without that.

**How it shows.** A sealed journal file is away when its broker starts, so its batches become a gap. The file is put back and the broker restarted, but the gap stays. A segment that is put back is read again, and so is a journal file that was away only while the broker ran.

**Cause.** Not confirmed. Recovery notes the missing file's size as zero and rebuilds its index as empty (`check_files` in `storage/src/recovery/verify.rs`), and a checkpoint probably keeps that.

**Fix.** None has been tried, for lack of time.

**Until then.** Keep a copy of a file that you put back.

**Test.** `nor_does_a_journal_file_that_was_missing_at_a_start` in `crates/storage/tests/disk/gaps.rs` is expected to fail.
