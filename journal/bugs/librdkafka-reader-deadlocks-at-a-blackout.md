# librdkafka's consumer deadlocks if a blackout follows a change of leader

Status: not fixed

A fault of the client, 2.16 and 2.17, with Kafka too. Found by torture.

**How it showed.** In three of torture's tests and in [a long run](../check-of-salvages-and-hand-overs.md#an-hour-of-torture), one librdkafka consumer read nothing more after all brokers had been down. The cluster was healthy, and the other readers resumed.
In `an_empty_replica_and_one_that_fell_behind_wait_for_the_one_that_has_it_all`, the last broker died 16 ms after the one before. Unlike the others, that consumer never tried its bootstrap addresses.

**Cause.** After a change of leader, the consumer checks its position by OffsetForLeaderEpoch. If it can reach no broker meanwhile, it destroys its handles of them all.
That fails the request, whose handler holds the partition's lock and wants the client's, while the broker's thread takes the two in the other order (its issue 5476).

**Reproduction.** [The script](../results/reader_deadlock.py) moves 12 partitions to a leader that 24 consumers cannot reach, and a second later rejects all their packets for 2 s.

| brokers | librdkafka | blackouts | consumers that stopped for good |
|---|---|---|---|
| Kafka 4.4 | 2.16 | 12 | 14 |
| Hawser | 2.16 | 12 | 10 |
| Kafka 4.4, and Hawser | 2.16, with `metadata.recovery.strategy=none` | 12 each | 0 |
| Hawser | 2.17 | 4 | 5 |
| Hawser | 2.15 | 4 | 0 |

With either broker, a debugger showed the main thread waiting under `rd_kafka_toppar_handle_OffsetForLeaderEpoch`, and another in `rd_kafka_toppar_forget_leader`.
No stack was taken in torture's own failures. Blackouts with no change of leader stopped none of 40 consumers in 30 rounds, on librdkafka's mock cluster.

**Options.** A broker could withhold leader epochs from librdkafka, which would then check no position, and miss a truncation. Going back to 2.15 would leave today's client untested.
So torture's consumers have the setting that [its transactional producer](librdkafka-hangs-after-a-short-blackout.md) has, and [compatibility.md](../../docs/compatibility.md) gives it for both.

**Cost.** Torture's faults, deadlines and checks are the same, but only its other producers still bootstrap again. Users who keep the default remain exposed.
