# A bad sector cost the rest of a journal that the previous release wrote last

Fixed. Lost data, if no other replica had the records. Found by a reviewer of the fix for [bad sectors in the journal](bad-sector-loses-the-rest-of-the-journal.md).

**How it showed.** The previous release stops, a sector that it wrote since its last checkpoint is destroyed, and this release opens the disk. The disk served nothing after that sector, which is up to three journal files.

**Cause.** The previous release kept no outlines, so the sector had the only copy of its entries. They may have truncated a log, deleted a replica or adopted an epoch, and nothing else says so.

**Fix.** Recovery reads on, frame by frame, up to the last intact group commit, and each log goes on behind a gap. It takes only what holds whatever the lost entries said. A batch that was uncommitted at the damage stays
only if the log's next batch has its epoch, and a high watermark counts only after such a next batch. Later saves of producer state, compaction marks and stored segments are ignored. The same now happens where an outline is short or damaged.

The disk is still lossy, since a log with no later batch may have lost its end. A log with a gap also has to fetch or rebuild its producer state. So with such damage on every disk, the partition
[still needs an operator](damaged-replicas-do-not-repair-one-another.md), who now gives up the survivor's gap and no longer all that follows it.

**Cost.** Such a recovery copies up to three journal files to `*.aside` files, and without space for that it ends the logs at the damage as before. At feature level 2 it searches clients' bytes behind a destroyed header,
where [frames can be forged](record-passes-for-frames.md), as rebuilding an index already does.

**Tests.** `a_bad_sector_in_a_journal_of_the_previous_release_costs_only_the_batch_in_it` was the expected failure. It and the others in `resuming.rs`, such as `a_batch_whose_truncation_is_lost_never_becomes_history`, cover each rule.
The model test checks that a log which goes on has the committed history, and a tail that it once had. Its leader epochs now rise with each truncation, as a broker's do, and on a damaged disk it no longer reuses a deleted replica's id.
It found a fault in the first form of this fix, where a log that did not go on served a truncated batch: `a_log_that_does_not_go_on_never_serves_the_batches_that_it_left_behind`.
