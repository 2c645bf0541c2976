# A transactional producer of aiokafka is refused for good if the leader changes right after a batch that was too large

Open. Writes stop. Found by reading.

**How it shows.** A topic refuses a batch, and the leader changes before the producer's next send. Every later transaction is refused as out of order, until the producer is created anew. Only the simulator has shown it.

**Cause.** aiokafka skips the refused batch's sequence, and only the old leader knew why. [The fix for plain producers](aiokafka-refused-after-change-of-leader.md) leaves transactions out, since there a missing batch may have been acknowledged and lost.

**Fix.** None has been tried.

**Tests.** `a_transactional_client_that_skips_a_sequence_goes_on_at_the_next_leader` is expected to fail.
