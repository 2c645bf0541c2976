# A transactional producer of aiokafka was refused for good if the leader changed right after a batch that was too large

Fixed. Writes stop. Found by reading.

**How it shows.** A topic refuses a batch, and the leader changes before the producer's next send. Every later transaction is refused as out of order, until the producer is created anew.

**Cause.** aiokafka skips the refused batch's sequence, and only the old leader knew why. [The fix for plain producers](aiokafka-refused-after-change-of-leader.md) left transactions out, since there a missing batch may have been acknowledged and lost.

**Fix.** That fix now covers transactions too, in a partition that has never skipped offsets or had an unclean election. No acknowledged batch can be missing there.

**Cost.** One more send fails, and the application is told so. In any other partition the producer must still be created anew, since the leader cannot tell a skipped batch from a lost one.

**Tests.** `a_transactional_client_that_skips_a_sequence_goes_on_at_the_next_leader` was an expected failure. It now also tells the checks which batch goes out of turn.
`a_transaction_that_has_lost_a_batch_in_a_skip_writes_no_more` guards the exception. aiokafka itself was run once on real processes: before the fix all five later transactions failed, and after it only the first.
