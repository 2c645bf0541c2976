# A bad sector cost the rest of a journal that had no outline

Status: fixed, lost data

Fixed at feature level 3, and [open below it](journal-of-level-2-is-not-read-past-damage.md). Lost data, if no other replica had the records. Found by a reviewer of the fix for [bad sectors in the journal](bad-sector-loses-the-rest-of-the-journal.md).

**How it showed.** A sector that was written since the last checkpoint is destroyed, and the outline is missing, short or damaged. The disk served nothing after that sector, which is up to three journal files.

**Cause.** The sector had the only copy of its entries. They may have truncated a log, deleted a replica or adopted an epoch, and nothing else says so.

**Fix.** In a keyed journal recovery reads on, frame by frame, up to the last intact group commit, and each log goes on behind a gap. It takes only what holds whatever the lost entries said. A batch that was uncommitted at the damage stays
only if the log's next batch has its epoch, and a high watermark counts only after such a next batch. Later saves of producer state, compaction marks and stored segments are ignored.

The disk is still lossy, since a log with no later batch may have lost its end. A log with a gap also has to fetch or rebuild its producer state. So with such damage on every disk, the partition
[still needs an operator](damaged-replicas-do-not-repair-one-another.md), who gives up only what no replica has.

**Cost.** Such a recovery copies up to three journal files to `*.aside` files, and without space for that it ends the logs at the damage as before.

**Tests.** `a_bad_sector_in_a_journal_without_an_outline_costs_only_the_batch_in_it` and the others in `resuming.rs`, such as `a_batch_whose_truncation_is_lost_never_becomes_history`, cover each rule.
The model test checks that a log which goes on has the committed history, and a tail that it once had. Its leader epochs now rise with each truncation, as a broker's do, and on a damaged disk it no longer reuses a deleted replica's id.
It found a fault in the first form of this fix, where a log that did not go on served a truncated batch: `a_log_that_does_not_go_on_never_serves_the_batches_that_it_left_behind`.

**Review.** A test showed that at level 2 [a record could pass for the journal](record-passes-for-the-journal-behind-damage.md), so that part was undone. The rule about epochs and the changes to the model test were only read, and no way was found for a truncated
batch to become history. A trim behind the damage is ignored, but a replica takes its start from the metadata.
Three seeds each of power cuts, bad sectors and bit rot passed. So did a rolling upgrade from the previous release under load, with a rollback and `kill -9`, but with no damage.
