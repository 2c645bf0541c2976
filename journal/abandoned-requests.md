# Requests that their client may have abandoned

Date: 2027-01-09. Status: its rule was [replaced](one-rule-for-late-requests.md); the probe, the watch for cuts and what outlasts a move are current. It builds on [telling a late request from the next transaction's](late-requests.md), and replaces its closures at a coordinator's load.

## The problem

A request can lie in a socket, a paused broker or a controller's queue long after its client has given up, and has made later changes elsewhere. Admin requests had no guard against that.
Transactions and commits had three, which knew only a connection's age. They closed every connection that might have been given up, and so harmed the clients that do not repeat a request, or repeat it wrongly.

## The rule

A request is *in doubt* if it would undo something that another connection has done since its own was last known to be open.

1. If there is a sign that its client has moved on, it is refused, and its repeat is taken.
2. Otherwise it is taken once a *probe* has shown that the connection is open. The two requests are then concurrent, and either order is right.

The history alone decides which. A [profile](client-profiles.md) only words the refusal, as an error or a closure, so that the client shows it or retries safely.

A probe sends the answer's first byte, which is known in advance: 0 in Kafka's size field, and `H` over HTTP. A kernel answers bytes for a closed socket with a reset, and never acknowledges them.
So the broker waits until `TCP_INFO` shows nothing unacknowledged. Looking only for the client's FIN is not enough: after a cut, it may come a minute later than the controller's answer.

Each kind of state is judged where it is kept, since only there can judging and changing be one step.

| request | judge | probed if | refused if |
|---|---|---|---|
| a change at the controller, also by Metadata or HTTP | `overtaking.rs` | its topic, partition, user, ACL, quota or settings have been changed since | it was also held up; or it deletes a topic that has been deleted and created again |
| `POST /disks`, `POST /mirrors`, a consent to a recovery | `http.rs` | always | |
| DeleteRecords, DeleteGroups, OffsetDelete | `requests.rs` | always | it was held up; or a successor has deleted the same offsets |
| OffsetCommit | `late_commits.rs` | it goes back over another's change, or forward over a newer connection's, a rewind, a deletion or an election | it was also held up; or it undoes a successor's change, or perhaps another coordinator's |
| a JoinGroup, or a broker-assigned member's heartbeat | `late_commits.rs` | | its last came on a newer connection |
| a call of transactions v1 | `late_calls.rs` | its connection is older than the coordinator | another connection has ended a transaction, or started the producer |
| a producer's first batch | `namesake.rs` | its topic has been re-created since | |
| an idempotent batch | `ownership.rs` | another login has since gone past its epoch or sequence | |
| a write of transactions v1 | `late_writes.rs` | | it may be from before an abort, or before other offsets |

A *successor* is a newer connection that is still open, or any newer one if the request's own has moved offsets forward, as a reader's does.
A request is *held up* if it is read within 4 s after a pause of 2 s, or after the first request that follows a cut. A change also is if it has been in the cluster for longer than its timeout.

**Noticing a cut.** sarama and KafkaJS keep a connection when a request times out, so they pass a probe. The broker therefore has its kernel send a keepalive on a connection that has been idle for 4 s,
and looks every 4 s whether it has heard nothing for 7 s. That finds any cut of 11 s, and these clients wait for 30 s. No connection is closed sooner for it.
A broker with over 1,000 connections does not watch those that have only produced.

## What outlasts a move

Connections and monotonic clocks belong to one process. So a new leader or coordinator used to doubt every older connection. From feature level 5 on, the coordinators' records keep what narrows that:

| stored | who is trusted by it |
|---|---|
| a producer's last abort, which the coordinator tells each leader that asks about the producer | a write on a connection that is past it |
| its last EndTxn that came on another connection than the transaction's other calls | an EndTxn on a connection that is past it |
| when an offset was committed, and whether by a member | a commit on a later connection, or an operator's over a member's. Both are still probed |

A connection is *past* a transaction's end if it has carried a request of a later transaction, or was opened later by the [cluster time](uptime.md). That comparison uses both bounds, so one that was opened within moments of the end, or of a move just after it, does not count.

## Where two histories look the same

Behind a proxy that holds a request back and keeps the connection open, a late request and a timely one can have the same bytes, on connections with the same past. No rule takes only one.

- **KafkaJS's first write on a connection that is older than an abort.** It is refused. If its records have keys, the connection is closed, and the retry is taken. Others would be spread over the partitions anew, and lost silently.
  So they get `INVALID_TXN_STATE`, which it shows, and its connection is closed at the abort that follows. [Each such case has a twin](bugs/kafkajs-is-refused-what-looks-late.md) in which the write is late.
- **A rewind by an operator, on a connection that has never read, after the reader has gone.** It is probed. Refusing it would fail the admin clients of librdkafka and kafka-python in plain use, since they repeat nothing.
  The price is that a reader's very first commit can pass behind such a proxy, once its successor has closed.
- **An overtaken admin change on a sound link.** It is probed for the same reason: every long-lived admin client makes those.

## Measured

KafkaJS with concurrent sends, 40 random transactions a run, and a leader or coordinator moved before most of them.

| | transactions with lost or doubled records | cause, by the client's log |
|---|---|---|
| Kafka 4.4, one run | 4 | a retry after `CONCURRENT_TRANSACTIONS` or a coordinator's error spreads a `send` anew |
| Hawser with probed writes | some in 1 of 2 runs | the same retry, after a closure |
| now, two runs | 0 | |

Of the 70 stories that `late_requests` and `kafkajs` then had, 29 failed on `f8a60b92`, and 22 on `3e039ad4`, which probed by name.

## Wrong guesses, and options that were dropped

- **Letting a client's name choose the probe.** It spared KafkaJS, sarama and librdkafka every error, but [a proxy answers a probe](bugs/proxy-answers-the-probe.md).
- **Probing that nothing has come behind a write.** [Concurrent sends failed that](bugs/concurrent-sends-of-kafkajs-fail-the-probe.md).
- **Taking it that admin clients close their connection at a timeout.** [sarama's does not](bugs/timed-out-change-arrives-on-an-open-connection.md).
- **Refusing whatever is overtaken on an idle connection.** It needs neither probes nor keepalives, and covers proxies. But only Java's admin client repeats every kind of request.
- **Keepalives that end a connection after a short cut.** KafkaJS would meet the reset with its harmful retry.
- **A deadline on each change.** The broker does not know when its client gives up, and that may be long before the request's own timeout.
- **Trusting all connections at a broker that has never led the partition.** It helps once for each replica, and assumes that every request goes where the metadata says.
- **Going by a batch's timestamps.** Applications set them.
- **Probing every request.** A delayed acknowledgement takes 40 ms.
- **Closing connections beforehand.** It is safe only for an idle client, and a busy KafkaJS producer lost records by it. Only the closure at an abort stays, since that producer is waiting for the abort.

## What is left

- What is only probed can pass [if its connection stays open, and no cut is noticed](bugs/late-change-looks-like-a-timely-one.md).
- An admin client [can have to repeat a timely change](bugs/admin-client-must-repeat-a-change.md).
- There is only one byte. A change that is overtaken again after its probe is repeated only if that took under 2 s, and otherwise times out. An answer of 16 MiB or more to a probed request closes the connection.
- At feature level 4 the controller is told no index, so brokers only drop changes whose FIN has arrived. Nor does anything outlast a move.
