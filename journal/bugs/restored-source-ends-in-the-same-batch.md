# A mirror overlooks that its source was restored from a backup, if the copy's last batch is written there again

Status: fixed, wrong answer

Fixed. A wrong answer. Known from [the design](../mirror.md#wrong-guesses), and repeated by its test.

**How it shows.** While the mirror is paused, the whole source is restored and takes other records. The batch at the copy's last offset is the same as before, byte for byte, with its timestamps.
`promote` succeeds, and the copy has the lost records in place of the new ones.

**Cause.** A restored source uses its leader epochs again, so only the comparison of the last batch can show the truncation. That also passes if the source has since compacted or expired that batch.

**Fix.** Whenever the source has been out of sight, each partition is [compared with it](../mirror.md#comparing-both-sides), which an unforced promotion waits for.

**Cost.** Both sides are read again after a pause, an outage of the source or the link, or a change of leader here.

**Test.** `a_restored_source_that_writes_the_last_batch_again_is_not_taken_for_the_same`, and the two after it.
