# Telling a late request from the next transaction's

Date: 2027-01-08. Status: current, but [a later entry](abandoned-requests.md) changes what happens after an election, and how KafkaJS is refused.

## The problem

A client that gets no answer closes its connection, and goes on with a new one. What it had sent may still arrive, since its kernel goes on retransmitting.
In transactions v1 a producer keeps its epoch, so that request looks exactly like one of the next transaction.

Our first guard closed a doubtful connection at its next write. Where that harmed a client, it refused the write once and believed the repeat. That left five open bugs:
[KafkaJS doubled records](bugs/kafkajs-sends-at-once-after-an-abort.md), [two late copies passed for a repeat](bugs/late-copies-far-apart-pass-for-a-repeat.md), and
[aiokafka](bugs/closure-kills-aiokafka.md), [kafka-python 2](bugs/kafka-python-2-admin-passes-for-a-producer.md) and [franz-go](bugs/old-franz-go-fails-at-a-new-coordinator.md) failed under some client ids or versions.

## What a broker can know

Requests on one connection stay in order, and none is sent before the connection is open. So a request was sent after some event if its connection was opened after that event,
or if it follows, on its connection, a request that was.

## Options

| | against |
|---|---|
| refuse a connection that is older than the newest that the producer has used | A client with a pool may go back to an older one. And a late write may come before the producer has used any other |
| refuse once, and take whatever comes next on that connection | That may have been pipelined behind the refused request |
| refuse once, and take a repeat | Both copies may be late, so it rests on a guess about the client. KafkaJS repeats offsets only if told that their topic is unknown |
| take the doubtful write, and fail the transaction if something contradicts it | See the trial below |
| close every connection that cannot be shown to be in use, at a moment that harms no client | chosen |

### The trial of doubtful writes

Commit `c8102386` takes a doubtful write, and gives a final error to a write on another connection or to other offsets. It keeps the doubt at the leader only; we stopped before moving it to the coordinator, which would have changed neither finding.
The four outside reproductions of late requests held on it. Of 52 stories, 20 failed. Most pin the old mechanism, but two findings do not depend on that:

- **Nothing need contradict a late write.** In `late_offsets_are_kept_out_although_they_were_sent_twice_on_their_connection` the aborted offset was committed. The same follows for a client that keeps its connection and its advanced sequence.
- **A contradiction does not say which write was late.** A sound producer whose connection breaks between two writes looks the same, and fails: `a_producer_that_takes_turns_on_two_connections_is_not_refused_for_good`. After an election every old connection is doubtful, so ordinary faults would do that.

## The design

The coordinator (`transactions/late_calls.rs`) takes calls on the connection that brought the last EndTxn, and on those opened since. It closes any other.
A leader (`coordinators/late_writes.rs`) counts from the producer's last abort marker, and for offsets also from its last TxnOffsetCommit. It takes a write in four cases, and otherwise closes the connection:

1. The connection was opened later.
2. A write has been taken on it since.
3. It has carried the transaction's AddPartitionsToTxn, its AddOffsetsToTxn, or a batch that was appended for it. The transaction's serial number ties the two together.
   This is noted when the write arrives, since a request behind the write proves nothing.
4. The write has records that no ended transaction has used, and its producer epoch has never aborted in the partition. One bit of the producer state keeps that, so it holds for a new leader too.

Nothing else is stored. A coordinator or leader that has just taken over does not trust the connections that were open before.

A [profile](client-profiles.md) decides when a connection is closed. KafkaJS's and aiokafka's is closed as the abort marker is appended, and the abort is answered only once its markers are committed,
and [the client has closed its end](bugs/write-crosses-the-closure-at-an-abort.md). The connection that brought the abort stays open, by case 3. librdkafka takes a new epoch after each abort, so case 4 covers all its records.

## Measured

`aborts` in `testing/clients`: six producers, every third transaction aborted, no pause, four busy cores. Each pair is for the default client id and a made-up one.

| | `5c5b1b09` | now |
|---|---|---|
| KafkaJS, 20,000 transactions | records doubled in both runs; 76 s and 70 s | exact; 38 s and 40 s |
| aiokafka 0.15, transactions a second | 55 and 50, over 600 | 425 and 345, over 20,000 |
| aiokafka 0.15, while all leaders and coordinators keep moving | none of 12 producers died in 84 rounds | none in 60 rounds |
| aiokafka 0.12 and kafka-python 2.3.3, 3,000 transactions | exact | exact |

Java, confluent-kafka, franz-go, sarama and kafka-python 3 were exact over 20,000 transactions too, under both ids.

On `2f2c448f`, at a load average of 200 to 300, 12 of the 14 runs were exact. In the other two a producer died, so their records went unchecked:
Java's under a made-up id, apparently by [its own race](bugs/java-commits-before-its-last-records.md), and KafkaJS's, which does not retry an abort while a new coordinator loads.

**A wrong guess.** We also closed KafkaJS's idle and unused connections when a group coordinator had loaded, to spare it a failed `sendOffsets`. In 55 rounds of moving group coordinators, 11 sends crossed such a closure,
and 9 of 12 producers doubled records. Without that closure none did in 50 rounds. `sendOffsets` then failed 10 times by a closure, beside 47 times with Kafka's own errors for a coordinator that moves, which KafkaJS does not retry either.

## What is left

The broker must have accepted a connection before the client sends a request on it. That holds for a client that first waits for the answer to ApiVersions, a TLS handshake or a login.
If a client sends EndTxn as its first bytes, and the last packet of the TCP handshake is delayed with them, the broker sees a new connection, and cannot tell.

kafka-python 2 never reconnects to a coordinator. So an abort leaves a connection trusted if [each AddOffsetsToTxn was followed by offsets that were answered there](bugs/kafka-python-2-hangs-after-an-abort.md).
That is proof only for a client that sends the two in pairs, so it is limited to clients that give no name and use version 2 of TxnOffsetCommit. Without it, that client hangs after any abort of offsets.

KafkaJS never repeats an EndTxn, so a transaction coordinator closes its connections when it has loaded (`coordinators/callers.rs`). A send may cross that closure, and a new leader closes the old connection of a producer that has aborted there.
Each makes KafkaJS retry, as a change of coordinator or leader often does by itself.
