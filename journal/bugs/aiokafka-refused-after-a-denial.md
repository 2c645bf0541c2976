# aiokafka is refused for good after a write that its user was denied

Status: open

Open. Writes stop, and nothing acknowledged is lost. Found by a tester of the clients. `f8a60b92` has it too. Kafka has it unless the batch is the producer's first in the partition.

**How it shows.** An idempotent producer sends before it has `Write` on its topic. After the grant, all its sends to that partition fail with `OUT_OF_ORDER_SEQUENCE_NUMBER`, until it is created anew.

**Cause.** aiokafka does not use a refused batch's sequence again. [The rule for that](aiokafka-refused-for-good.md) knows only what a topic's settings refuse.

**Attempt.** The leader noted a denied batch as it does one that is too large. Still none of aiokafka's 15 sends was taken: a denied batch is [refused unread](refused-batches-are-decompressed.md), so the leader never learns its producer or sequence. That code was taken out.

**Untried.** The decoder could pass on the fixed header of a batch that it refuses, which needs no decompression.

**Test.** `a_producer_that_skips_the_sequences_of_denied_batches_goes_on` is expected to fail.
