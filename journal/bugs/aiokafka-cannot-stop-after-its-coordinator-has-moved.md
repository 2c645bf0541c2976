# aiokafka's consumer hangs if it is stopped just after its coordinator has moved

Status: not fixed

A fault of the client, 0.15.0, which hangs with Kafka 4.4 too. Nothing is lost. It failed `aiokafka_is_exact_through_a_long_life` once in CI.

**How it showed.** The test's first reader did not end within 180 s, and logged "Heartbeat session expired" all that time.
We first blamed the `ProducerFenced` above that in the output. But that is the test's zombie, which must be fenced.

**Cause.** `stop()` commits once more, and repeats that after any retriable error. `NOT_COORDINATOR` makes the client forget its coordinator, and `ensure_coordinator_known` looks none up once `stop()` has begun.
A consumer learns of a move only at its next heartbeat, so the window is 3 s. The faster the machine, the likelier the test was to end the reader within it. By the client's debug log:

| seconds | the reader's requests |
|---|---|
| 0.0 | Broker 1 wakes from its pause, and answers `NOT_COORDINATOR`. The reader finds broker 2 |
| 0.1 | Broker 2 takes a commit and a heartbeat. The test then moves the coordinator back to broker 1 |
| 2.1 to 2.8 | `stop()` commits at broker 2, gets `NOT_COORDINATOR`, and sends nothing ever again |

That happened in 3 of 8 runs on 16 cores. In the other five the heartbeat came first. No guard against late requests plays a part: the last answer is the one that Kafka gives.
With nothing but one move and a stop, the consumer hung in 3 of 3 tries with Kafka 4.4, and in the one with Hawser.

**Why the broker leaves it.** It cannot tell that commit from any other. Every retriable error loops, since the next heartbeat makes the client forget its coordinator anyway.
A final error would fail the commits of running consumers, which follow a move today. Only forwarding the commit to the new coordinator would help, and not where the old one has stopped.

**The test** was wrong to demand this. It now waits until both readers are members of a stable group, which it had only assumed, and then passed 9 of 9 times.

**What to do.** Give `stop()` a timeout, or commit by hand with `enable_auto_commit=False`.
