# A transactional producer of aiokafka is refused for good if the leader changes right after a batch that was too large

Status: not fixed

A client's fault that Kafka shares. Writes stop. Found by reading.

**How it shows.** A topic refuses a batch, and the leader changes before the producer's next send. Every later transaction is refused as out of order, until the producer is created anew. aiokafka itself has shown it on real processes.

**Cause.** aiokafka skips the refused batch's sequence, and only the old leader knew why. [The fix for plain producers](aiokafka-refused-after-change-of-leader.md) leaves transactions out, since there a missing batch may have been acknowledged and lost.

**Fix.** One was tried and undone. It extended that fix to transactions, in a partition that had never skipped offsets or had an unclean election. aiokafka then lost only one more transaction.

**Review.** That fix let a transaction's third batch be stored while its first two were still to come, and they could then never be stored. A story showed it, with each request on a connection of its own.
The leader relies on a batch inheriting the error of the one before it. But a transaction's writes wait for the coordinator, and inherit nothing once their connection has closed.
No stock client was seen to do this, but every client up to Produce version 7 was exposed, and old librdkafka may take a later batch's success for that of earlier ones that were in doubt. A stop is the lesser harm.

**Tests.** `a_transactional_client_that_skips_a_sequence_goes_on_at_the_next_leader` is expected to fail.
A fix must also pass `a_transaction_stores_no_batch_ahead_of_those_that_have_yet_to_reach_the_next_leader`, which failed with the one that was undone, and `a_transaction_that_has_lost_a_batch_in_a_skip_writes_no_more`.
