# A corrupt batch that the last replica did not know to be committed ends its log

Open. Lost data. What is left of the review's K9, for damage that is wider than one bit.

**How it showed.** Many batches are acknowledged together, and the broker stops before it has noted that they are committed, which takes up to a second. The other replicas are lost, and a sector of the first batch
is damaged. The log then ends before that batch, although the later ones are intact. The replica reports a lost tail, and `hawser elect-unclean` names the loss.

**Cause.** A replica holds every uncommitted batch in memory, so it has no way to express a gap among them. Recovery cannot call them committed, since a leader might then have to truncate them.

**Fix.** In part. One flipped bit [is corrected](one-flipped-bit-costs-too-much.md). The later batches are kept in an `*.aside` file, from which `hawser disk dump --salvage` reads them. To keep them in the log,
recovery would have to report them apart from the tail, and an unclean election would have to commit them behind a gap. That has not been built.
A shorter way was worked through and rejected: keeping the corrupt batch's header in the tail with an empty body, as is done for markers. A follower's log is compared by its epochs, so it would keep the empty batch,
and later serve it from memory as if it were the real one, although other replicas have that.

**Cost.** None.

**Tests.** `the_batches_after_a_corrupt_uncommitted_one_stay_in_the_log` is expected to fail. `corruption_in_an_uncommitted_batch_from_before_the_checkpoint_is_a_lost_tail` checks what is kept aside.
