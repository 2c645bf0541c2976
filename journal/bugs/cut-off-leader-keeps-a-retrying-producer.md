# A producer kept retrying at a leader that was cut off, and never looked for its successor

Status: fixed, other

Fixed. A stall. Found by torture's demand that transactions go on during a fault.

**How it showed.** In `a_broker_is_cut_off`, a transactional Java producer committed nothing for 30 s, although the other two brokers took writes. All that time it sent one batch to the broker that was cut off, and was told `REQUEST_TIMED_OUT`.

**Cause.** The batch had been appended there, so each retry was a duplicate that waited for its commit. It must not be answered with `NOT_LEADER_OR_FOLLOWER`, which means "not written". But Java does not refresh its metadata after a code that means "maybe written".
A producer with any new batch for that broker was refused, and moved on. One that only waited for its last batch stayed until its delivery timeout or its periodic refresh.

**Fix.** A leader that is cut off closes the connection of a retry that it cannot commit, if that connection is 10 s old. Clients refresh their metadata when a connection closes.

**Cost.** While a leader is cut off, a producer that retries there loses its connection at most once in 10 s, and sends its unanswered batches for the broker's other partitions again. On a new connection the stall still lasts 10 s.

**Tests.** `a_leader_that_is_cut_off_does_not_keep_a_producer_retrying_there` fails without the fix. With real processes, the stall showed at the ninth of a series of cuts. With the fix, 30 cuts brought none of 30 s.

**Review.** No lost data and no new stall were found. While the controllers are down, a leader counts as cut off only for a partition that cannot commit anyway.
`without_controllers_a_stuck_partition_closes_only_the_old_connection_that_retries_there` shows that the broker's other partitions go on.
By reading, the closure [can kill](closure-kills-aiokafka.md) a transactional aiokafka producer under any client id, if it looks a coordinator up on that connection just then. It is not exempted, since it could then stall as Java did. aiokafka, kafka-python and KafkaJS were not run through this case.
