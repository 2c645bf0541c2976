# librdkafka hung in a transaction after a short blackout

Status: fixed, other

A fault of the client, which the broker now ends within 3 s. Found by torture.

**How it showed.** The cluster was whole 1.3 s after a blackout, but librdkafka 2.16.1 stayed in `send_offsets_to_transaction` for the two minutes that the test waited.
A later tester's read-process-write clients stood still for 56 to 67 s, and then failed since their transactions had timed out. One blackout of a second hung 12 of 12 producers on their defaults for all the 75 s that we waited.

**Cause.** The client destroys its handles of all brokers as soon as it can reach none, to start again from the bootstrap list. It still remembers one of them as the group's coordinator, and waits for that one to connect, past any timeout
(its issues 5456 and 5511). By its source (`rdkafka_coord.c`), it looks for the coordinator again only when one of its connections opens or closes. So the stall lasts until the next fault, and its length says nothing about the cluster.

Against Kafka 4.4, two seconds of refused connections hung all 8 producers that had the defaults. Killing and restarting Kafka hung none.

**A wrong guess.** We had written that no answer of a broker sets the hang off, and left it to the user to set `metadata.recovery.strategy=none`. But a broker can see it: the AddOffsetsToTxn arrives, and the offsets do not.

**Fix.** The transaction's coordinator hears of a transaction's first offsets, since the group's coordinator must ask it. If they have not come 3 s after librdkafka's AddOffsetsToTxn, nor an EndTxn, it closes that connection (`broker/coordinators/reminders.rs`).
The client reconnects, looks the group's coordinator up, and goes on in the same transaction.

| 12 producers on their defaults, on a busy machine | hung | longest stall, with the second of the blackout |
|---|---|---|
| 2.16.1, before | 12, in one blackout | over 75 s |
| 2.16.1, now | 0, in six | 6.3 s |
| 2.17.0, now | 0, in four | 18.6 s, at the fourth within 45 s. It waits longer before each reconnection, up to 10 s |

Idempotent, transactional, aborting and read-process-write producers then went through 55 kills, stops, pauses, moves and blackouts. One stalled for 60.8 s, in [an abort that waits for a retry](librdkafka-abort-waits-for-a-retry.md), and no other for more than 8.2 s.
An earlier tester's stalls of 47 to 120 s left no logs. These two hangs are all that we could reproduce.

| rejected by argument | why |
|---|---|
| Close any connection that is idle after an AddOffsetsToTxn | An application may work for seconds before it commits |
| Wait less than 3 s | A failover of the group's coordinator, or an overloaded one, would cost every such producer a reconnection |

**Cost.** Two lookups in a map for each transaction with offsets. A producer whose offsets are refused, and that then waits 3 s before it aborts, loses one idle connection.

**What is left.** A hang at a transaction's second `send_offsets_to_transaction` for the same group is not seen, unless the coordinator is new. Nor is one whose AddOffsetsToTxn a former coordinator answered.
So torture, which abandons no call, keeps the setting for its transactional producer. [Consumers](librdkafka-reader-deadlocks-at-a-blackout.md) still need it.

**Tests.** `librdkafka_sends_offsets_to_its_transactions_after_a_blackout`, with the stock client, and `librdkafkas_connection_is_closed_if_its_offsets_do_not_follow`. The control is `no_connection_is_closed_whose_producer_only_takes_its_time`.
