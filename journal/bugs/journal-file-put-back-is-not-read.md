# A journal file that was missing at one start is not read once it has been put back

Status: fixed, lost data

Fixed. Lost data, if no other replica has its records. Found while testing [another fix](restart-hides-a-gap-from-a-removal.md), and the same without that.

**How it shows.** A sealed journal file is away when its broker starts, so its batches become a gap. The file is put back and the broker restarted, but the gap stays. A segment that is put back is read again, and so is a journal file that was away only while the broker ran.

**Cause.** Recovery notes the missing file's size as zero and rebuilds its index as empty (`check_files` in `storage/src/recovery/verify.rs`), and a checkpoint keeps that.

**Fix.** The catalog keeps the file's size, and rereading adds what it finds to the file's index. [Why.](../marks-of-damage.md)

**Tests.** `nor_does_a_journal_file_that_was_missing_at_a_start`.
