# aiokafka is refused for good if the leader changes right after a batch that was too large

Open. Writes stop. What is left of the review's clients 6.

**How it shows.** The producer skips the refused batch's sequence, and the new leader calls all its batches out of order.

**Cause.** Only the leader that refused knows why the sequence was skipped. To any other it looks like a lost batch.

**Fix.** None yet. The refusal could be written to the log, as an empty batch of that producer.

**Tests.** `a_client_that_skips_a_sequence_goes_on_at_the_next_leader` is expected to fail.
