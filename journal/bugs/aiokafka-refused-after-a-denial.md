# aiokafka is refused for good after a write that its user was denied

Status: fixed, other

Writes stopped, and nothing acknowledged was lost. Found by a tester of the clients. `f8a60b92` has it too. Kafka has it unless the batch is the producer's first in the partition.

**How it shows.** An idempotent producer sends before it has `Write` on its topic. After the grant, all its sends to that partition fail with `OUT_OF_ORDER_SEQUENCE_NUMBER`, until it is created anew.

**Cause.** aiokafka does not use a refused batch's sequence again. [The rule for that](aiokafka-refused-for-good.md) knows only what a topic's settings refuse.

**Attempt.** The leader noted a denied batch as it does one that is too large. Still none of aiokafka's 15 sends was taken: a denied batch is [refused unread](refused-batches-are-decompressed.md), so the leader never learns its producer or sequence. That code was taken out.

**Fix.** The decoder passes on the fixed header of a batch that it refuses, which needs no decompression, and the leader notes its sequences. The next batch after the grant is refused once, and then taken.
That is done only for a user with a login, whose state is its own. Otherwise somebody without any right could make another's producer skip a batch. So an anonymous aiokafka producer is still refused, as by Kafka.

**Test.** `a_producer_that_skips_the_sequences_of_denied_batches_goes_on`.
