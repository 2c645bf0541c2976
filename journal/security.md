# Logins, rights, and what TLS costs

Date: 2027-01-04. Status: current. First written with the code of commit a7f5169.
The command lines behind its figures were not recorded.

TLS was there, but every client could do everything, and anyone who reached the HTTP port could delete a topic.
The aim was Kafka's model exactly, so that its tools and its users' habits carry over, at no cost while it is off.

## Where each decision is made

The options here were reasoned about, not built.

- **A login is a prelude in the shell**, like the TLS handshake. Inside the broker's state machine the simulator
  could have run it, but PLAIN needs a slow hash that must stay off that thread, and a stranger's 32 MiB Produce
  would be decoded before anyone asked who sent it. As a prelude it reads 8 KiB frames of three kinds.
- **Rights are checked in each request's own file.** One table in front of the handlers would be easier to audit,
  but most requests are refused item by item, in answers of their own shapes. So the table is a test, which walks
  the list of served requests in every version: with every right but one, then with only those needed.
- **No cache of verdicts.** A connection keeps a pointer to its user's ACLs until any ACL changes. A check is then a
  lookup in a map that is usually tiny. The users are in a persistent map, so that the login threads can be handed
  the latest without copying a fleet's worth of them at each change.
- **A login lasts as long as its password,** which is stricter than Kafka, and rights are worked out when they are used. These came later, with
  the [half-done login](bugs/deleted-user-finishes-a-login.md) and the [broker that was cut off](bugs/cut-off-broker-serves-a-revoked-user.md).
- **The first user's password is in a file, and stays there.** Seeding it into the metadata, as Kafka does, leaves
  no way in when the password is lost or the controllers are down, which is when the console is wanted.
- **Nodes may share a secret instead of certificates.** Otherwise passwords for clients would need a certificate
  authority first. A node that asks clients to log in but lets any node join refuses to start.

## Checked against Kafka

The walk was written from memory of Kafka's rules, so it was run once against Kafka 4.4.0 with its standard
authorizer. Of 608 answers 575 agreed. The rest:

| answers | request | why |
|---|---|---|
| 11 | Produce | Kafka ignores the transactional id unless a batch is transactional. We always ask for the right to it |
| 3 | OffsetForLeaderEpoch | Kafka also takes `ClusterAction`, for its followers. Ours do not use this request |
| 1 | SyncGroup | Kafka finds the request's other fault first |
| 18 | DeleteTopics, DescribeAcls, DeleteAcls | not compared: Kafka timed out or hung up on the walk's empty fields |

By hand, confluent-kafka, kafka-python and KafkaJS logged in with all three mechanisms, franz-go passed its own two
SCRAM tests, and Chromium showed the console behind a login. Two idempotent producers wrote 376,200 records over
SASL through 17 kills, one round of them of every node. Each was read once, and none of 1,349 writes with a wrong
password or without the right got in. The fifteen torture stories of killed, paused and cut-off nodes passed with a
node secret on every link. None of them has been run with TLS.

## Holes found by reading

- A client's certificate was as good as a node's if one authority had signed both, which our own test did. That is
  now refused, and a node's certificate must name the host that it claims.
- A subscription by pattern is resolved by the coordinator, which would have handed out topics that the member may
  not see. A subscription now carries its user.
- A restarted controller has an old log for a while, in which a deleted user still exists. Its HTTP port now goes
  by the metadata only once it has caught up.
- HTTP ran on the thread that carries heartbeats. It has its own now.

## The cost of TLS

The machine had 32 cores and a load of 50 to 100. Runs taken in turn were useless for the fleet: open gave 4.8, 3.7
and 4.6 cores at 50,000 events a second, and secure 3.9, 3.4 and 4.5. A starved broker makes larger rounds, which
are cheaper. So the two clusters were run *at the same time*, to suffer the same noise:

| load | open, cores | secure, cores |
|---|---|---|
| fleet, 20,000 a second, three stretches of one run | 2.55, 2.14, 2.01 | 2.64, 2.31, 2.12 |
| fleet, 30,000 a second, three runs | 2.87, 3.48, 3.15 | 2.75, 3.72, 3.49 |
| batches of 44 kB at 41 MB/s, three runs | 0.87, 0.85, 0.87 | 1.02, 0.99, 0.98 |

The fleet's p99 in the three runs was 428, 57 and 50 ms open, and 436, 147 and 60 ms secure. Taken in turn it was
worse every time: 161 to 297 ms against 32 to 82. We did not find out whether that is the broker, the generator or
the machine.

A second reader found no missing flush, unread plaintext or handshake on a serving thread, and ran the two at the same time
again: a debug build, 10,000 events a second, a load of 115. The p99 of four stretches was 38, 84, 63 and 266 ms open, and
37, 80, 96 and 215 ms secure. So at that rate it follows the machine.

Later, on a quiet machine, the two took turns at 100,000 events a second for 8 s, twice (`29144fb`). The busy machine had
suggested 5% for the fleet. It is about 24%, and p99 does not suffer:

| | cores | p50, ms | p99, ms |
|---|---|---|---|
| open | 7.1, 6.7 | 12.6, 12.4 | 40, 35 |
| secure | 8.9, 8.2 | 13.6, 13.4 | 28, 23 |

**A wrong guess.** rustls reads its socket 4 KiB at a time, so we put a 64 KiB read-ahead under it. In turn it looked
like a gain, 1.24, 1.14 and 1.32 cores against 1.40, 1.17 and 1.41. Side by side it was nothing: 0.96, 0.92 and 0.85
against 0.96, 0.92 and 0.87. It was taken out.
