# Asking the connection whether its client still waits

Date: 2027-01-09. Status: current. It builds on [telling a late request from the next transaction's](late-requests.md), and replaces its closures at a coordinator's load.

## The problem

A request can lie in a socket, a paused broker or a controller's queue long after its client has given up, and has made later changes elsewhere. Admin requests had no guard against that.
Transactions and commits had three, which knew only a connection's age. They closed every connection that might have been given up, and so harmed the clients that do not repeat a request, or repeat it wrongly.

## The rule

A request is *in doubt* if it would undo something that was done since its connection was last known to be open. It takes effect only after proof that its client still waits.
The two requests are then concurrent, and either order is right. There are two proofs.

| proof | who gives it | what defeats it |
|---|---|---|
| a repeat on a new connection | the client | nothing, but some clients fail or lose records by it |
| a *probe* | the client's kernel, unnoticed | a proxy that has not yet passed a closure on; a client that keeps a connection after a timeout |

A probe sends the answer's first byte, which is known in advance: 0 in Kafka's size field, and `H` over HTTP. A kernel answers bytes for a closed socket with a reset, and never acknowledges them.
So the broker waits until `TCP_INFO` shows nothing unacknowledged. Looking only for the client's FIN is not enough: after a cut, it may come a minute later than the controller's answer.

| request | in doubt if | proof |
|---|---|---|
| a change at the controller, also by Metadata or HTTP | its topic, partition, user, ACL, quota or settings have been changed since (`controller/overtaking.rs`) | probe |
| DeleteRecords, DeleteGroups, OffsetDelete | always | probe |
| OffsetCommit | it goes back over another connection's change, or forward over a rewind, a deletion or an election (`coordinators/late_commits.rs`) | probe |
| a request of transactions v1 | [as before](late-requests.md#the-design) | a repeat; for KafkaJS a probe |

Only the controller can judge a change, since it may be held up after the broker has let it go. So it carries an index of the metadata log, and no clock or timeout is involved.

## Where two histories look the same

Behind a proxy that holds a request back and keeps the connection open, a late commit and an operator's rewind on an old connection have the same bytes and pass the same probe.
So if a newer connection has made the other change, the client first gets `COORDINATOR_LOAD_IN_PROGRESS`, and its repeat is probed. sarama and the admin clients of librdkafka and kafka-python do not repeat, and are only probed.
A client's name therefore chooses which proof it gives, and never whether it gives one.

KafkaJS keeps its connection when a request times out. So its probed write or EndTxn is refused if any request has come behind it, and its EndTxn also if the connection was last used for an earlier transaction.

**A wrong guess.** We took it that admin clients close their connection at a timeout. sarama's does not, and a tester had a paused broker delete a re-created topic again within minutes.
So an overtaken change is not probed, but times out, if it was read just after a pause of 2 s, or has been in the cluster for longer than its timeout. A deletion of records or offsets then has its connection closed.

## Options that were dropped

- **A deadline on each change.** The broker does not know when its client gives up, and that may be long before the request's own timeout.
- **Probing every request.** A delayed acknowledgement takes 40 ms.
- **Probes in place of all closures.** That would have removed most of `late_writes.rs`. But a repeat is the stronger proof, and costs the other clients nothing.
- **Closing connections beforehand.** It is safe only for an idle client, and a busy KafkaJS producer lost records by it. Only the closure at an abort stays, since that producer is waiting for the abort.

## What is left

- A proxy or load balancer answers a probe itself, so the protection reaches only as far as the first TCP hop has passed a closure on.
- If the network holds a request up for longer than the timeout of a client that keeps its connection, it looks just like one that is sent now.
- There is only one byte. A change that is overtaken again after its probe is repeated only if that took under 2 s, and otherwise times out. An answer of 16 MiB or more to a probed request closes the connection.
- A controller of feature level 4 ignores the index. Its brokers only drop changes whose FIN has arrived.
- A late JoinGroup of a static member fences its successor, as in Kafka. `POST /disks` and `POST /mirrors` are not probed.
