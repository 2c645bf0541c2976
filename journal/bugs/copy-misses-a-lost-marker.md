# In a copy, a transaction whose marker was lost took the outcome of its producer's next one

Status: fixed, wrong answer

Fixed. A wrong answer in a restored or mirrored topic, after an operator had accepted a loss at its source.

**How it showed.** A transaction's records were uploaded, its marker was lost with the tail, and the application went on under the same transactional id.
The cluster itself read right. Its restore and its mirror showed 1,000 aborted records to `read_committed`, and hid 1,000 committed ones, while `verify` and `promote` succeeded.
By reading, a marker that is lost in a gap of an untiered log did the same.

**Cause.** The source knows outcomes from its producer state, its objects' heads and its write-off. A copy worked them out from markers alone.

**Fix.** `Partition::marked_from` is the end of the last loss that may have taken a marker. A source tells a mirror that offset, sends it no aborted batch from before it, and has it wait at a transaction that is still open there.
A restore does the same itself, by an optional field of the head. So whatever the source has before that offset is committed.
At a hole there, the copy searches ahead for each open producer's next marker. Unless that is a commit, the marker was lost, and a substitute goes into the hole. So the holes have enough offsets.
What was copied before the loss is first [searched for backwards](copy-misses-a-purged-marker.md), and aborted if the source now withholds it.

A restore cannot tell whether a transaction ended in a gap if its marker may also lie beyond the last upload. It names that one, and needs `--accept-loss` to leave it out.

**Cost.** If a producer has no later marker, the rest of the log is read twice. The copy may lack aborted records from before the loss, for `read_uncommitted` too.

**The first fix** sent committed batches as plain ones. A forced promotion could then show part of a transaction. And a running mirror differed from its source after any skip, even of `hawser resume --restored`, and halted.

**Tests.** Those in `crates/hawser/tests/processes/tiering/lost_markers.rs`, `a_copy_with_an_open_transaction_goes_on_past_a_gap`, `a_forced_promotion_amid_a_transaction_from_before_a_loss_shows_no_part_of_it`
and `a_transaction_that_may_go_on_beyond_a_gap_and_the_last_upload_is_not_restored_in_part`.
