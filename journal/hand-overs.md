# One hand-over for every planned change of leader

**The problem.** With the defaults and no fault, the balancer's two moves cost KafkaJS 14 acknowledged records and kafka-go 119, and with fsyncs of 100 ms librdkafka doubled about 100.
Twelve moves between one broker's disks reordered 145 records of librdkafka's. Three timers were behind the doubles: 100 ms for the successor's wait, 250 ms for the former leader's, and 1 s for a wind-down.

## Who waits for whom

| option | |
|---|---|
| Ask first: the metadata names a successor, the leader commits its last write, and proposes the election | Not built. It is the wind-down of a move, for every cause. But each change then holds writes for a commit and two rounds of the controllers, it works only at a new feature level, and a slow disk's leader would first have to commit on that disk |
| **Elect first, and let the two leaders wait for each other's messages** | Chosen. It needs nothing from the controller, so no cause of an election can forget it, and the last commit does not wait for a slow disk |

The metadata does not say why a leader changed. It shows whether the former leader is sound: in sync, stopping, or only marked as slow. Then each step waits for its event. Otherwise the short timers hold as before, so no failover is slower.
The timers that remain mark where a fault begins: one stall timeout for the other leader's message, and four for the last commit.

## Holding writes

A broker that is about to lead holds a batch, and appends it later. Parking the whole connection would have been less code, and keeps order by itself. It was dropped on paper: a producer that writes to
many partitions would wait until none of them is changing, which during a drain may be never. So batches are held by partition, in the order of their requests.
A transaction's batch is held both before and after it asks its coordinator, and asks again, since the answer holds only for an append at once.

The successor on another disk inherits the *tenure*, by which late writes and share locks are judged. A coordinator does not, since it loads its state anew.

## What each client survives

The first row is from KafkaJS 2.2.4's `producer/sendMessages.js`.

| client | at a refusal | survives |
|---|---|---|
| KafkaJS | takes back the whole request, and repeats it only to brokers that have not answered this `send` | a request taken whole or not at all. But if the successor has answered the same `send`, the moved partition's records are dropped |
| any with `acks=0` | hears nothing | no change of broker |
| librdkafka in a transaction | never sends the batch again if it is aborting, and waits for it | no change of broker. We first blamed the coordinators' moves, but 8 of 24 aborts still hung when only other leaders moved |
| any without idempotence, with several batches in flight | repeats each as its refusal comes | a change without doubles. Its order depends on its back-off outlasting the other refusals |

No answer saves KafkaJS's `send`. A final error makes it keep the former leader for five minutes. A refusal from the successor too would have to hit the very same `send`, which no broker can know.
Passing the batch on to the successor would save them all. That is a second path for writes, with its own rights, sequences and transactions, and was not tried.

So these are *fragile writers*. Their leaders report them, and neither the balancer nor the relief of an overload moves a leader of their topics, or a coordinator. A preferred election after a failure still does, as in Kafka.

A missing name and Produce version 7 do not identify KafkaJS, since load generators and scripts look the same. A request for several partitions does not either: three partitions on three brokers never make one.
Its batches have 0 for the epochs that it does not know, where most clients write -1, and the search for retries already relies on that.

## What is left

`load.py` with ten writers, single runs on a crowded machine, as lost / doubled:

| | changes | librdkafka, sarama, aiokafka | KafkaJS, four ways | kafka-go, `acks=0` |
|---|---|---|---|---|
| moves between disks, 150 ms | 0 | exact | exact | exact |
| elections, 150 ms | 240 | exact, but 27 of librdkafka's out of order | exact | 362 / 0 |
| drains, 150 ms | 112 | exact | 6 / 24 | 153 / 0 |
| five stops, 60 ms | 163 | exact | 11 / 21 | 205 / 0 |
| five stops on `885b8202`, five writers | 119 | | 2 / 17, and two producers stopped | 190 / 0 |
| one stop of Kafka's, five writers | 7 | | 2 / 18 | 263 / 0 |

KafkaJS lost more at stops than before. The likely reason: a write that was stored and answered as in doubt made it look the leaders up, at no cost if it then skipped that write. Now that write succeeds, and the next is refused.
By its source, it would survive a stop whose broker closed its idle connections and accepted no new ones, since it then fails before it sends anything. That [has since been built](bugs/kafkajs-loses-records-at-a-stop.md).

## Overdue writes

One batch whose request had timed out closed its partition, because its memory is outside the budget of requests. The bound is now on those bytes, for the whole broker: 32 MiB are free, then the connections that own them are refused, and at 128 MiB their partitions.
A bound for each partition would multiply by their number. A mirror keeps the old gate, since it is its copy's only writer. Coordinators bound their uncommitted bytes themselves.
