# Telling a late request from the next transaction's

Date: 2027-01-05. Status: current.

## The problem

A client that gets no answer closes its connection, and goes on with a new one. What it had sent may still arrive, since its kernel goes on retransmitting.
In transactions v1 a producer keeps its epoch, so that request looks exactly like one of the next transaction.

## What a broker can know

Requests on one connection stay in order, and none is sent before the connection is open. So a request was sent after some event if its connection was opened after that event,
or if it follows, on its connection, a request that was. A client also repeats a request only after it has read the refusal, or on another connection.

## Options

| | against |
|---|---|
| refuse a connection that is older than the newest that the producer has used | A client with a pool may give up a newer connection and go back to an older. And a late write may come before the producer has used any other |
| close every connection that cannot be shown to be in use | Each abort would close the producer's connections to its leaders. librdkafka doubles its wait before each reconnection, up to 10 s |
| refuse once, and take whatever comes next on that connection | What comes next may have been pipelined behind the refused request |
| close; but where that would harm a client that is known to wait for its answer, refuse once and take only a repeat | chosen |

The coordinator (`transactions/late_calls.rs`) takes calls on the connection that brought the last EndTxn, and on those opened since. It closes any other. A stock client has
one connection for these calls, so it notices only after a change of coordinator. A leader (`coordinators/late_writes.rs`) counts from the producer's last abort marker,
and for offsets also from its last TxnOffsetCommit. It needs no rule after a commit: every write of a committed transaction was acknowledged, so a late one is a duplicate.

A repeat is weaker proof than a new connection, because a client may repeat a write that has timed out without closing its connection, as KafkaJS does with records. So a leader asks for a repeat in three cases only.
One is records from librdkafka on a connection that is under 20 s old; it replaces an older one at once. That is safe because the answer to its abort makes it take a new epoch. Another is offsets from a client that gives no name, since KafkaJS does not send them again on a new connection.
The third is any write of aiokafka, which [a closure can kill](bugs/closure-kills-aiokafka.md), and which keeps no connection after a timeout. It is known by its client id.
A client that only resembles it is refused too, but its connection is then closed.
A copy that comes within 50 ms closes the connection, and the refusal of records is held back for that long.

An abort leaves the connection for offsets trusted if [each AddOffsetsToTxn was followed by offsets that were answered there](bugs/kafka-python-2-hangs-after-an-abort.md), and its client gives no name and uses no later version than kafka-python 2.

None of this is stored, since a connection does not outlive its broker. A coordinator or leader that has just taken over cannot know what happened elsewhere,
so it does not trust the connections that were open before.

KafkaJS keeps a connection to every broker and never repeats an EndTxn, so that would fail its commit at each change of coordinator. We first trusted its connections, which [let a late EndTxn in](bugs/late-end-of-an-old-version-is-trusted.md).
Now a coordinator closes them when it has loaded (`coordinators/callers.rs`), and KafkaJS has a new one by the time that it calls.

KafkaJS's retries can also [lose records](bugs/kafkajs-loses-records-after-an-abort.md), so a leader closes its connection as soon as it appends an abort marker.

kafka-python 2 repeats a request after a closure only if its coordinator has a node id that it has not used. So it is [given a new one at each lookup](bugs/kafka-python-2-hangs-at-a-new-coordinator.md).

## What is left

The broker must have accepted a connection before the client sends a request on it. That holds for a client that first waits for the answer to ApiVersions, a TLS handshake or a login.
If a client sends EndTxn as its first bytes, and the last packet of the TCP handshake is delayed with them, the broker sees a new connection, and cannot tell.

Offsets [can still pass for a repeat](bugs/late-copies-far-apart-pass-for-a-repeat.md), if a client that gives no name sends them twice on one connection without an answer and aborts.
KafkaJS does that only if its application sends the offsets again.
