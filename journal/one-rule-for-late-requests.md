# One rule for late requests

Date: 2027-01-10. Status: current for transactions, with [fewer barriers](late-requests-and-plain-use.md). For admin requests and commits, [a later rule](late-requests-do-no-harm.md) has replaced it. It replaces the rule of [abandoned requests](abandoned-requests.md), and keeps the barriers of [late requests](late-requests.md).

## The problem

Five sets of guards each kept their own notes on connections, and each had its own way to believe a client. They failed both ways.

- They took a request in doubt once a probe was acknowledged, or once it was repeated. A proxy feigns both. A late `retention.ms` or DeleteRecords then deleted 100 of 100 later records.
- They dated a connection from its accept, although the network can delay the handshake too.
- They remembered no proof for a producer's first batch in a re-created topic, and refused the batches behind it. A transaction of franz-go took 5 s, an abort killed librdkafka, and a later batch could overtake the first.
- Each broker named itself as the controller, so one client's changes came on several connections, and looked like rivals.

## What evidence can exist

Requests on one connection stay in order, and none is sent before its connection is open. Everything else follows from that.

| evidence | shows | can be feigned by |
|---|---|---|
| The connection was opened after an event, and its client then waited for an answer | The request was sent after that event | nothing |
| It has carried a request of a later transaction | The same | nothing |
| It was accepted after the event, and nothing more | Nothing | a delayed handshake |
| The client's machine acknowledges a byte (a *probe*) | It has not closed the connection | a proxy, or a client that keeps its connection after a timeout |
| The request is repeated on that connection | Nothing | two late copies |
| The broker was paused, or the client's machine fell silent | The request may have timed out | |

So only a new connection proves that a client still wants a request. Closing the old one also kills every copy on it.

## What stock clients do

From their source, and for Java and librdkafka from runs and earlier entries.

| client | sends changes to | after `NOT_CONTROLLER` | after a closure |
|---|---|---|---|
| Java | the controller; configs, ACLs and quotas to any broker | repeats some kinds | repeats all |
| franz-go | the controller; configs to any broker | repeats, after refreshing its metadata | repeats all |
| sarama | the controller; configs to any broker | repeats those for the controller | the same, and shows the rest |
| KafkaJS | the controller | repeats all | shows it |
| kafka-python 3 | the controller, or any broker | repeats a topic's deletion once; some errors are only in the result | shows it |
| librdkafka | the controller | shows it, but an offset's error is only in the result | shows it |
| aiokafka | the controller; configs to any broker | raises nothing | shows it |

A closure is therefore the one refusal that no client hides. An error goes ahead of it only where the client repeats after that: KafkaJS's changes, kafka-python's deletions of topics,
an InitProducerId, and the commits of all but librdkafka and kafka-python. aiokafka would hang at its stop if a commit got no answer.

## The rule

Each connection has one record of evidence (`broker/late.rs`). Whoever keeps the state that a request changes names its conflict with what other connections have done since: none, *overtaken* or *undoing*.
One table (`late/table.rs`) then takes, probes or refuses it. A probe holds back the whole connection, so nothing behind the request is refused or passes it, and its proof is remembered. A probe never excuses an undoing.

| request | undoes, and is refused, if another connection has | is overtaken, and probed, if |
|---|---|---|
| DeleteTopics | deleted that name, or tried to | the topic was created or changed |
| a change of configs | set the same config otherwise, or deleted the topic | the topic was created or changed |
| a change of a user, ACL, quota or assignment | changed the same one. A revocation, only if that was one too | any ACL was deleted, or the partition or its topic changed |
| DeleteRecords | deleted there, and it asks for all or the topic was re-created | always |
| DeleteGroups, OffsetDelete | deleted in that group | always |
| OffsetCommit | made a commit that it steps back from, or a rewind that it steps over. An operator's, only if the other may be its successor | the offset was changed, the topic re-created, or the coordinator is new |
| JoinGroup, or a heartbeat of the consumer protocol | spoken for the member, and is newer | |
| InitProducerId | started the producer and is newer, or the coordinator is | |
| a call of transactions v1 | ended a transaction | the coordinator is new |
| a write of transactions v1 | aborted, also in a deleted topic of that name; or committed offsets | |
| a producer's first batch | | its topic was re-created, unless it is of transactions v2 |
| an idempotent batch | gone past it under another login | |

The first request of a connection that sent no ApiVersions is probed too. An overtaken change is refused if a pause or a cut has held it up.

**One controller.** All brokers name the same controller to a client, so its changes of topics come on one connection. That alone cured librdkafka's deletions. It was the lowest broker that was up, and is now [the one that the client has reached](bugs/unreachable-broker-is-named-as-controller.md).

**A client's own changes at other brokers.** Five clients send configs to any broker, and three of them would show a refusal. A change is therefore only probed if the other came from the same user and client id at another broker,
unless it deletes a topic, lowers its retention or changes its cleanup policy. Java and franz-go repeat unseen, so they are trusted only on a connection that was in use within 2 s.

**Forgotten names.** The cluster remembers 4,096 deleted names, and then took every new one for reused. From level 6 on, the older names go into a Bloom filter of 2²⁰ bits. A cluster that forgot a name before that stays in doubt.

## Measured

The earlier figures are the testers', from release builds. The later ones are from one run each of a development build, on a busy machine.

| | `ea781db6` | now |
|---|---|---|
| later records left after a late `retention.ms`, or DeleteRecords, behind a proxy | 0 of 100 | 100 |
| franz-go's transaction of ten records in a re-created topic, against a new one | 5,001 ms and 52 ms | 52 ms and 54 ms |
| Java's | 139 ms and 57 ms | 65 ms and 63 ms |
| librdkafka's transactions in a re-created topic, three of four aborted | fenced within 23 | 400, the longest 0.07 s |
| producers that died of a cut at their first batch | 5 to 9 of 10 | 0 |
| a lone librdkafka admin client's failed deletions | 52 of 150 | 0 of 40 |
| aiokafka's deletions that silently did nothing | 39 of 40 | 0 |

## Options that were dropped

- **Refusing whatever is overtaken.** It needs no probe. But a fixture that deletes the topics of its tests, or a group after its readers, would fail each time on librdkafka and aiokafka.
- **Waiting for a proxy's closure to follow the request.** The proxy chooses how long that takes.
- **Refusing a first batch in a re-created topic by a closure.** librdkafka waits longer before each reconnection, up to 10 s, and KafkaJS loses records when it retries.
- **Telling an operator from a reader by the client id alone.** Both have librdkafka's default. Only a reader knows the leader epoch of its last record, so that counts too.
- **Refusing a deletion of all records on a connection that is older than the leader.** We built that. A tester's lone librdkafka admin client then failed 2 of 6 deletions after planned moves.
- **Trusting a client's changes at other brokers for 20 s after a connection's last request,** since no stock client times out sooner by default. A tester lost 100 of 100 records with a timeout of 3 s, and failed 6 of 10 changes of an idle aiokafka client.
- **Taking a lowered retention that comes within 2 s of its connection's previous request.** A proxy can hold both back and deliver them together. Within 2 s of the connection's opening, the evidence is sound for longer timeouts,
  but it spares no client that lives longer. No error helps either, since aiokafka and kafka-python repeat no change of configs. Neither was built.
- **Believing the ninth copy of an EndTxn.** It spared kafka-python 2 a hang when two transactions had spanned moves of their coordinator, but could commit half of a transaction.

## What is left, and why no rule cures it

Each case takes a proxy that holds a request back and keeps its connection open, or a client that keeps its connection through a cut of under 11 s.

1. **A connection's first request, if no ApiVersions came before it, and the proxy connects late.** The repeat on a new connection has the same bytes and the same past, and so does a late copy on yet another.
   A rule that takes the nth try takes the nth late copy, and one that takes none shuts KafkaJS out. An HTTP request, and so the `hawser` command, is always its connection's first.
2. **A request that is only overtaken.** Its twin is plain use by one client. A test suite commits an offset in the topic that it has re-created, deletes the records that it has written, or sets a config at two brokers in turn.
   A refusal would fail that each time. The same holds for an operator's rewind after a reader has gone, and for a change whose rival only an earlier controller or leader knew.

The price of the rest is that [a long-lived admin client can have to repeat a change](bugs/admin-client-must-repeat-a-change.md). A tester measured it, without any fault, on the first version of this rule:

| timely, and refused | its late twin |
|---|---|
| A lone aiokafka, sarama or kafka-python client lowers a retention that it has set at another broker: 14 of 40 raise for aiokafka, on the present version | It timed out on a purge, and restored the retention at another broker |
| A librdkafka admin client rewinds after an `assign` consumer with its client id has committed bare offsets: 6 of 6 raise | That consumer's own first commit, behind its successor's |
| A librdkafka `assign` consumer commits after each deletion of its group: no error, but by the eighth round it waits 10 s to reconnect | A commit that brings a deleted offset back |

## Size

The guards did not get smaller. Their files had 1,523 lines, and about 210 more lay in the handlers. They now have about 1,840, of which 60 are for forgotten names and the table's test.
Three ways to believe a repeat, the probes inside Produce and three maps of connections are gone. Conflicts by config, first requests and held-back connections are new.
What remains of the old bulk spares KafkaJS and kafka-python 2 refusals that they do not survive, or notices cuts. A story pins each part, so none was taken out.
