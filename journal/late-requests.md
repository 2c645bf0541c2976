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
| close at the coordinator; at a leader, close an old connection, and on a young one refuse once and take only a repeat | chosen |

The coordinator (`transactions/late_calls.rs`) takes calls on the connection that brought the last EndTxn, and on those opened since. It closes any other. A stock client has
one connection for these calls, so it notices only after a change of coordinator. A leader (`coordinators/late_writes.rs`) counts from the producer's last abort marker,
and for offsets also from its last TxnOffsetCommit. It needs no rule after a commit: every write of a committed transaction was acknowledged, so a late one is a duplicate.

A repeat is weaker proof than a new connection, because KafkaJS repeats a write that has timed out without closing its connection. So a leader closes a connection that is 20 s old, which librdkafka
replaces at once. On a younger one it holds the refusal back for 50 ms, and closes the connection if a copy comes sooner than that.

None of this is stored, since a connection does not outlive its broker. A coordinator or leader that has just taken over cannot know what happened elsewhere,
so it does not trust the connections that were open before.

We had to make one exception. KafkaJS keeps a connection to every broker and never repeats an EndTxn, so each change of coordinator failed its commit. A new coordinator
therefore trusts a call of version 0 or 1 on a connection that has been used for other requests, unless its broker was an earlier coordinator while that connection was open.
Only then had the client a reason to send its calls there, since clients look their coordinator up again when a connection to it breaks. And a coordinator that leaves
closes the connections that brought such calls (`coordinators/callers.rs`), so that KafkaJS has a new one by the time that it returns.

## What is left

The broker must have accepted a connection before the client sends a request on it. That holds for a client that first waits for the answer to ApiVersions, a TLS handshake or a login.
If a client sends EndTxn as its first bytes, and the last packet of the TCP handshake is delayed with them, the broker sees a new connection, and cannot tell.

A write can still pass for a repeat if its client sends it twice on one connection without an answer and aborts, and both copies then arrive over 50 ms apart while the connection is under 20 s old.
That takes a request timeout of a few seconds. Offsets can do so on a connection of any age, but no stock client repeats them unanswered on one connection.

The exception for KafkaJS leaves one more case: a client of version 0 or 1 sends a call to a broker that it wrongly takes for its coordinator, on a connection that it has used for something
else, the call is delayed, and that broker becomes the coordinator before it arrives.
