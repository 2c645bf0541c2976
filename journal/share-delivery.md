# Share groups: delivery, its state, and dead letters

Kafka's share groups were the largest thing that its users could not do here. [The judge](share-judge.md) came first. The manual is [docs/share-groups.md](../docs/share-groups.md).
Where an option has no figure, it was only argued, and not built.

## Where the state lives

| option | verdict |
|---|---|
| A third coordinator over `__share_group_state`, as in Kafka | It spreads one group's writes over brokers. But a reset, a deletion and a description then span two coordinators, and several of Kafka's bugs lie there (a late initialisation, a reset that keeps its epoch, no lag after a reset). It also takes a third internal topic, whose name a user may have |
| In the partition's own log | It saves a hop, but takes offsets from consumers, and cannot be written in a mirror's copy |
| **In the group's own coordinator** | Chosen. A reset is one entry of the log that also says that the group is empty. Loading, failover, compaction and the memory budget come for nothing. One group's state goes through one broker: a record for each partition and step |

Each record is a whole snapshot. Changes would be smaller only for a badly fragmented span (4,000 stretches at worst), and would need an order and a base. With snapshots any answer covers all earlier
syncs, so they are pipelined and repeated freely, and compaction alone bounds the log.

## One wait

A deposed leader must not deliver a record that its successor has seen accepted, and a leader must not go on from a state that has been reset. The first plan had three mechanisms: a confirmation
by the followers for deliveries, a commit for acknowledgements, and a check when a member joins. Now every response that delivers or acknowledges waits for one sync, which the coordinator fences by leader epoch and state epoch.
A busy member's fetch carries acknowledgements anyway, so this costs it nothing. A fetch without any pays a round trip to the coordinator and its followers, but no fsync, since an equal snapshot is not written.
The price is that a group delivers nothing while it has no coordinator.

A request that acknowledges does not wait for records. So its answer is never held behind a long poll, and no waiting request has anything to lose.

## Reading

Reading for each request, as Fetch does, would have fifty members read the same megabyte, and acquire in a later step than they chose in. So each queue keeps a few stretches of the log at hand, sifted by Fetch's own code,
and reads ahead. Acquiring is then synchronous, and a slow object store looks like a log without new records.

## Why all members get work

The lock limit bounds the span from the first unfinished offset. With the defaults, four fetches of 500 take it all. Lifting the span would break the bound that users set, and let the state grow.
So the members that fetch from a partition divide two thirds of it, and a batch is split only if its rest exceeds a member's share. Two thirds is a guess, and no other fraction was timed.

## Dead letters

They are a list in the snapshot, beside the ranges, and not a state of the range as in Kafka. So they outlast a reset. A letter is sent only after the snapshot that lists it is committed: otherwise a new leader could
deliver the record again, and a job that is then accepted would have a letter. A coordinator reminds leaders of waiting letters, since a leader that no member fetches from loads nothing.

## Mirrors

Only a start can be read through Kafka's protocol. It is copied and compared as an offset without metadata, so the promotion's checks needed no change. The start that a coordinator tells stays at a record whose
letter waits, or a promotion would lose that letter.

Group configs were first only compared, so a forced promotion left a group without its dead letters and its isolation level.

| way to copy them | verdict |
|---|---|
| A record of which configs are the mirror's own, as for ACLs | It would keep what an operator sets here, but takes a new format |
| Set only those that are unset here | A change or a removal at the source would never arrive |
| **The source dictates them, while the group has nothing here but this mirror's starts** | Chosen. The coordinator knows that already, and a topic's copy is treated alike. It overwrites what an operator has set beforehand |

A value outside this cluster's bounds is not copied. Stored, it would count as the nearest bound, and the promotion's comparison would find nothing wrong. A group without a start in a copied topic is only compared.

## A reset in a new cluster

franz-go repeats AlterShareGroupOffsets after no error, so its `TestShareGroupOffsetsAdmin` needs the first answer of a new cluster to be good. Kafka 4.4 passed 5 cold runs of 5, and Hawser 1 of 5.
Hawser holds FindCoordinator until the internal topic exists, and then answers at once, before the coordinator has loaded. Kafka probably gains by its refusal and the client's pause, which was not traced.

A reset or a deletion of offsets now waits for the load, for up to 5 s: 8 runs of 8 passed. The whole connection is parked, and not the request alone as a Heartbeat is. Otherwise a second reset could overtake the first, and one whose client has gone would still be applied.

## Figures

`cargo run --release -p hawser-clients --bin share_rows`: three brokers, six partitions, a backlog of 1 KB records, Java's consumer with its defaults.

One turn on a quiet machine of 32 cores, at 16ec5995:

| row | Hawser | Kafka 4.4 | target |
|---|---|---|---|
| 300 consumers of 5 ms a record | 39,497 records/s, all 300 at work | 4,279, with 98 at work | twice: met |
| 8 consumers with no work, three runs | 516,000, 581,000 and 652,000 records/s | 257,000, 305,000 and 306,000 | twice: **missed, at 1.9 times by the medians** |
| CPU of all nodes for each of those records | 3.2 to 3.7 us | 21 to 29 us | no more: met |
| No record of a partition whose leader is killed, for | 147 ms | 9,421 ms | 2 s: met |

That version of the tool started a JVM for each run of the second row, which took Hawser under two seconds, so the consumers were not warm. With six runs in one JVM, on a busy machine and with the logs in memory, Hawser had
282,000 to 450,000 and Kafka 84,000 to 142,000. That has not been repeated on a quiet one. A consumer has one request at a broker at a time, so 8 of them with 500 records each are bound by their round trip:
about 7 ms here, with the consumer's own work and one commit.

One more turn on that quiet machine, at `daeca043`, with six runs in one JVM. Three earlier turns [were lost](scorecard.md).

| row | Hawser | Kafka 4.4 | target |
|---|---|---|---|
| 300 consumers | 42,744 records/s | 4,384 | met |
| 8 consumers with no work | 556,000 to 943,000 | 292,000 to 420,000 | 2.1 to 2.4 times once the JVM is warm: met. The slowest runs differ by 1.9 times |
| CPU for each of those records | 3.0 to 3.5 us | 17 to 28 us | met |
| A leader's death | 215 ms | 9,344 ms | met |

The first row's limit is 60,000. What takes the other third is not traced. A guess for half of it: the first members to join are given 500 records each, and hold the span for the first 2.5 s of 15.

## The long checks

Both ran on release builds of `daeca043`, on a busy machine.

| check | result |
|---|---|
| 20,100 seeds from 800000000000000 | 20,098 passed, with 40.7 million accepted records and a million dead letters. The judge of share groups failed none. Seeds 12202 and 20005 of them **failed** before it ran, by [a follower's wrong log start](bugs/follower-takes-a-local-start-for-the-logs.md) |
| Torture's `sharing`, seeds 100 to 112 of 12 rounds | All 13 passed, in 62 minutes: a soak of 58, and one more seed. That was 50 minutes of load, with 1,472 faults |

A first soak, on `6abfa754` and starved cores, failed seeds 101 and 103 of five by [the stall on slow disks](bugs/slow-disks-still-stall-a-partition.md), which was traced afterwards.
`broker.share_groups` is now on by default. It stays, so that an operator can turn them off.

## Wrong guesses

- A timer was set again for a deadline that had passed, before the queue had been reviewed. The first run on real processes never left that step.
- Reads from the object store were assumed to bring their aborted transactions for any reader, but did so only for a Fetch. Under `read_committed` a group never got past tiered records. The judge found that in the simulator; my story had the other isolation level.
- [A letter was held to its topic's size limit](bugs/dead-letter-outgrew-its-topic.md), headers and all.
- An acknowledgement wholly beyond the acquired records gets `INVALID_REQUEST` from Kafka, and not `INVALID_RECORD_STATE`.
- The first benchmark started a JVM for each run of two seconds, and timed its compiler.

Kafka 4.4.0, asked the same at the wire, delivered from its old state after a reset, in the one run that asked. That question is therefore not in `share_groups::answers::are_kafkas`.

Eight faults were planted together (no wait for the store, no check at a join, aborted records delivered, no rotation of partitions or of members, a session tied to its first connection, letters forgotten at a load, no reminders). They failed 13 of the 26 stories.
