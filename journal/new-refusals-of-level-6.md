# What a stock client can meet now, and could not on `ea781db6`

Date: 2027-01-10. Status: current.

## The problem

Most of our bugs are side effects of earlier fixes, and most of those are a refusal, a delay or a closure that some client does not survive. So this lists each that is new.
It comes from reading the diff of the broker, the coordinators, the controller and the listeners for new error codes, closures and waits, beside the changelog. It is model-labelled, and no run has shown it complete. Share groups are new as a whole.

## Closed connections

| when | who | what it shows |
|---|---|---|
| A change of a topic, config, user, ACL, quota or assignment, or an offset's commit or deletion, [would undo another connection's](one-rule-for-late-requests.md#the-rule). It used to be probed, or taken when repeated | any admin client or consumer | Java and franz-go nothing. The others an error, and the repeat succeeds |
| The same, with no rival but itself | sarama's and kafka-python's lowered retention; librdkafka's first rewind of its own reader; a reader's commit after its group's deletion | [An error](bugs/admin-client-must-repeat-a-change.md), for the first two once on each old connection. librdkafka 2.17 waits up to 10 s |
| A deletion of groups, offsets, topics or all records, on [a connection that has idled](late-requests-and-plain-use.md#a-connection-that-has-idled) for 2 s | Java, franz-go, sarama 1.62; KafkaJS's purge | A reconnection of 0.2 to 0.4 s |
| Its own program has changed configs, or been refused, at another broker; or has committed an offset that it had rewound | idle admin connections of aiokafka, Java, franz-go; librdkafka | Java and franz-go nothing. aiokafka raises if a request crosses the closure, also in another process with its user, client id and address |
| An EndTxn that may be a repeat's first try, at a coordinator that has returned | transactions v1 | Most repeat it. [kafka-python 2 hangs](bugs/kafka-python-2-hangs-at-a-new-coordinator.md), and KafkaJS fails, as it did with an error before |
| No offsets follow an AddOffsetsToTxn within 3 s | librdkafka | Nothing. It [ends a hang](bugs/librdkafka-hangs-after-a-short-blackout.md) |
| [Another login has gone past its producer id](bugs/no-login-fences-another.md). It used to be probed | idempotent producers | One reconnection |
| A broker without its lease [resets](bugs/lost-lease-looks-like-a-missing-login.md) a new connection, which it used to close in order | all | They try another broker |

## Refusals

| when | code |
|---|---|
| A producer's first batch in each partition [under a new login](bugs/anothers-due-sequence-lets-a-later-batch-in.md) | `NOT_LEADER_OR_FOLLOWER`, once |
| A write while [a move ends, or an only replica stops](bugs/planned-change-of-leader-doubles-records.md). It used to be left in doubt | `NOT_LEADER_OR_FOLLOWER`, after up to 100 ms |
| A move to a slow disk, or to a broker that has only such disks, which repair would undo | `KAFKA_STORAGE_ERROR`, `INVALID_REPLICA_ASSIGNMENT` |
| A preferred election of [a slow replica](slow-replicas.md) | `PREFERRED_LEADER_NOT_AVAILABLE` |
| An unclean election of a tiered partition, after a restore of the controllers | `ELIGIBLE_LEADERS_NOT_AVAILABLE` |
| Creating a topic named `__replaced.*`, or one that a reversed mirror is about to create | `INVALID_TOPIC_EXCEPTION`, `TOPIC_ALREADY_EXISTS` |
| A request outside [a topic policy](topic-policy.md), once an operator has set one | `POLICY_VIOLATION` |
| Any request to a new cluster before `hawser init` | no connection |

## Delays

| when | how long |
|---|---|
| The first change or transactional request on a connection that sent no ApiVersions; a first batch or commit for a re-created topic, once for each connection | a probe, up to about 40 ms |
| A change of configs by the clients that are closed ahead | a round trip to the other brokers, and at most 0.5 s |
| With logins or ACLs, a write to [a partition with one holder](bugs/frozen-broker-serves-a-revoked-user.md) | a round trip to the controller, and up to 4 s when the last one dies |
| A producer's first batch under a login, if another login's state of its family has gone past it | one read, or a search if the id is the same |
| `DeleteRecords` and retention on a full disk | until half of the brokers have stored it |
| Under many clients, [three or more disks on one file system](one-device.md) | 1 to 2 ms for each write |
| A replay from the page cache, beside live writes that lack cores | [it is paced](one-budget.md) |
| [Leaders and replicas move by traffic](balance-by-traffic.md), and away from slow or overloaded brokers | a change of leader that nobody has asked for. librdkafka's abort without a flush can then [wait for its timeout](bugs/librdkafka-abort-waits-for-a-retry.md) |
| A `read_committed` consumer comes to a transaction that a restore or an accepted loss has left in doubt | until an operator decides |
