# After a coordinator had moved, sarama and aiokafka could not read their offsets

Status: fixed, other

Found by a tester of the clients.

**How it showed.** A partition of `__consumer_offsets` was moved, and its old broker kept running. sarama's `OffsetManager` then failed 15 of 15 times with "There are unstable offsets", and aiokafka's `committed()` with an unknown error.

**Cause.** For librdkafka's sake, each partition of a refused OffsetFetch had `UNSTABLE_OFFSET_COMMIT`. Those two clients go by the partition's error alone, so they never looked the coordinator up again.

**Fix.** Only librdkafka gets that error, and any client that asks for stable offsets. Others get the group's own error on each partition.

**Cost.** A librdkafka client that has both a `client.software.name` of its own and `isolation.level=read_uncommitted` is no longer made to ask again.

**Test.** `it_tells_other_clients_on_each_partition_that_it_is_not_the_coordinator`.

**Review.** In the case that showed it, sarama read its offset at the first try, and aiokafka in 15 of 15. librdkafka was not run against a moved coordinator.
