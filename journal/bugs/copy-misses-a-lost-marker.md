# In a copy, a transaction whose marker was lost took the outcome of its producer's next one

Fixed, but for what is left below, which has no test. A wrong answer in a restored or mirrored topic, after an operator had accepted a loss at its source.

**How it showed.** A transaction's records were uploaded, its marker was lost with the tail, and the application went on under the same transactional id.
The cluster itself read right. Its restore and its mirror showed 1,000 aborted records to `read_committed`, and hid 1,000 committed ones, while `verify` and `promote` succeeded.
By reading, a marker that is lost in a gap of an untiered log did the same.

**Cause.** The source knows outcomes from its producer state, its objects' heads and its write-off. A copy worked them out from markers alone.

**Fix.** `Partition::marked_from` is the end of the last loss that may have taken a marker. Each transactional batch before it reaches a copy *settled*: plain if it committed, and empty if it aborted.
A source settles what it sends to a mirror, which waits at a transaction that is still open there. A restore does it itself, by an optional field of the head. Without a loss that offset is 0.

That left a mirror which had copied a transaction's records, but not its marker, before the loss. It copied on past the skip, and showed 1,000 aborted records before its comparison halted it.
So a source that has had a loss now tells a mirror that offset, in a tagged field of the Fetch answer. A copy that ends before it, with a transaction open, halts as truncated and appends nothing more.
Waiting for the comparison instead would not do: it finds a copy equal only once that has caught up.

Settling only the transactions that lack a marker was not built: nothing records where a commit's marker was. Nor was writing markers into the hole, which may have too few offsets.

**What is left.** The first was seen, and the others follow by reading.

- After `hawser resume --restored` at a tiered source with transactions, a running second site halts as truncated although nothing was lost: every skip counts as a loss. Before the fix it went on. The topic must be copied afresh.
- The copy lacks the aborted records from before the loss, for `read_uncommitted` too.
- A mirror that had copied a transaction before such a loss differs from its source at its next comparison, and stops as truncated. The topic must be copied afresh.
- A settled transaction can show in part: if a mirror is promoted by force within it, or if it spans both another's loss and the end of what a restore finds uploaded.

**Tests.** `a_restored_transaction_keeps_its_outcome_though_its_marker_is_lost` and `a_mirrored_transaction_keeps_its_outcome_though_its_marker_is_lost`. `a_copy_needs_no_marker_of_the_transactions_before_a_gap` has no store, and loses no marker.
`a_mirror_that_awaits_a_lost_marker_halts_before_it_copies_on`, and `a_copy_with_an_open_transaction_halts_before_a_gap`, whose gap takes no marker.
