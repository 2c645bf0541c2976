# The last fixes, share groups and the late features, tried by somebody who wrote none of them

Date: 2027-01-10. Status: current.

Everything here was run on real processes on one busy machine, and times nothing. The build is `6abfa754` in release unless a row names another, and those are of the dev profile. Kafka is 4.4.0, with three nodes.
The verdicts are model-labelled. The scripts were not kept in the repository, so each row says what it did.

"All clients" are Java 4.4.0, franz-go 1.22.3, sarama 1.62.0, librdkafka 2.16.1 and 2.17.0, kafka-python 3.0.12, aiokafka 0.15.0 and KafkaJS. Admin clients and share workers had their defaults. Producers and consumers were those of `testing/clients`.

## Found

| what | in | now |
|---|---|---|
| The runbook's last step [showed a part of an aborted transaction](bugs/commit-of-the-rest-shows-an-aborted-part.md) in a compacted topic | `6abfa754` | fixed, and tried again |
| A change of configs [ended the share sessions](bugs/closing-ahead-ended-share-sessions.md) of franz-go on the same machine. 30 jobs were delivered 109 times, and a good one became a dead letter | `3b2a299c` | fixed, and tried again |
| A mirror [took a group's dead letters away](bugs/mirror-takes-a-groups-dead-letters-away.md) | `3c9aeb27` | fixed, and tried again |
| One share session [shut out all others](bugs/unknown-partitions-fill-the-share-sessions.md) | `6abfa754` | fixed for one session, not for a hundred |
| A change of configs failed other processes' kafka-python admin clients | `3b2a299c` | taken out, and tried again |
| It [still fails those of aiokafka](bugs/closing-ahead-fails-another-aiokafka-admin.md) | `6abfa754` | not fixed |
| The [repeat of a refused change](bugs/admin-client-must-repeat-a-change.md) is refused again on each old connection | `6abfa754` | fixed for franz-go, not for sarama and kafka-python |
| The cluster's defaults [escape the topic policy](bugs/defaults-escape-the-topic-policy.md) | `6abfa754` | open |

Three of the eight came with changes of the same day.

## Late requests

**Behind a proxy.** All brokers were advertised through a TCP proxy. It held one request of an admin client, and all behind it on that connection, until the client had timed out and the call had been repeated.
sarama and KafkaJS keep the stalled connection, so their processes were restarted for that. Then later work was acknowledged, and the proxy delivered what it had held.

| the late request | the later work | Hawser: clients for which that work stayed | Kafka |
|---|---|---|---|
| `retention.ms=1` | a week's retention, and 20 records | 8 of 8 | 0 of 8 |
| DeleteRecords to the end | 20 records | 8 of 8 | 0 of 8 |
| DeleteTopics | the topic anew, with 20 records | 8 of 8 | 0 of 8 |
| DeleteGroups, which aiokafka lacks | a commit | 7 of 7 | 0 of 7 |
| a rewind to 10 | a commit of 90 | 8 of 8 | 1 of 8 |

In four of Hawser's cases that run showed less: librdkafka's coordinator had moved in three, and KafkaJS's purge was not repeated. With both mended, `daeca043` held in 39 of 39.
A first version of this trial did not restart sarama and KafkaJS, so nothing repeated their calls. Their late deletions of the topic and sarama's late rewind then passed, as [is known](bugs/late-change-looks-like-a-timely-one.md).

**Without a fault.** Each admin client, alone, did about 150 random chores in 100 s, up to 2.5 s apart: create, delete, set a retention, purge, set an offset, delete the group. Another connection checked each effect. No success was without its effect.

| client | Hawser | at `7e79f94b` | Kafka |
|---|---|---|---|
| Java, aiokafka | no error | no error | no error |
| librdkafka, KafkaJS | only purges in a re-created topic fail, at its former leader | the same | the same |
| franz-go | 3 of 45 changes of the retention took 4 s | none over 2 s | none over 2 s |
| sarama | 7 of 51 such changes failed, and 3 of their repeats | 7 of 52, and 1 | no error |
| kafka-python | 6 of 53, and 2 | none, by the part that was taken out again | no error |

**Side by side,** at `176e20cf`. Two admin processes of one library changed their own topics' retention about 19 times a second, while a third created and deleted topics. Java and franz-go showed no error.
For kafka-python and aiokafka, a committer that assigns itself and a reader of lags ran too, and showed none. Their read-only admin clients did: see above. Group members and transactions of franz-go, kafka-python and aiokafka went on beside one change a second. Streams was not run.

**librdkafka's abort after a timeout,** at `7e79f94b`. Its transaction timed out, and it then aborted, wrote, sent offsets or committed: alone, after a successor had started, or after that one had timed out too.
Only the lone abort went on. The other eleven were fenced, each idle successor worked, and nothing aborted was shown.

## Known losses and wrong answers

| item | what was run | result |
|---|---|---|
| A lost marker (B10) | All clients had a transaction open in three partitions when the only disk of one was saved. They ended it, wrote up to three more, and the disk was restored. The operator accepted the loss, and decided by the runbook. kcat read all partitions, again after a blackout, and then a share group did | Held for `abort PRODUCER_ID` (three runs, one with only three clients), `abort --in-doubt` and `commit`. In a compacted topic it failed: see above |
| The hang after a blackout, and after a new password (B19) | 16 librdkafka producers with logins, through two blackouts, two new salts, `hawser user set` and a pause | With one `send_offsets_to_transaction` in a transaction, none of 8 hung, and the longest wait was 5.0 s. With three, 3 of 8 hung, [as is known](bugs/librdkafka-hangs-after-a-short-blackout.md) |
| A first batch without a trace (B14a) | 34,000 producers were archived, all records deleted, and every replica's producer state removed. 34 first batches were retried | None was stored again: 25 were fenced, and 9 got their offsets. Seven new stock producers wrote. If the files are instead zeroed at both ends, an operator must accept a loss, and all 34 are stored again, as the guarantees say |
| Uploads that a backup lacks (B11), `176e20cf` | A tiered topic's three disks were restored | `resume --restored`, Kafka's unclean election and `--accept-loss` without a plan were refused. `elect-unclean` kept 20 of 20 |
| A hidden topic (B7), `7e79f94b` | The mirror's user could see one topic of two | The promotion refused |
| A mirror's password (B13), the same | Without and with a node secret | Refused; and in no file |
| A lifted denial (B16), the same | The mirror was deleted, the source lifted it, and the mirror was created again | It was lifted |
| A bare mount point (B24), the same | A broker started with its disk unmounted | The folder stayed empty, and the log named the cause |
| Lesser ones, `176e20cf` | Removing a quota of an unknown kind; `min_bytes` for records on disk; a move of 500 kB batches at 100 kB/s; a password file's second line; open file modes; a group that never commits | Taken; waits its 2 s; 1.5 MB in 15 s; refused; closed at the start; "unknown" |

[Founding](second-reading-of-level-6.md#founding-by-the-manual), and [reversals, restores, a removed broker and a full disk's deletions](check-of-level-6.md) had their tries earlier.
Clones (B5), a stranger's command (B9), XFS and the share groups that a mirror leaves behind have had only the outside scripts that first showed them.

These were tried on `daeca043`:

| item | what was run | result |
|---|---|---|
| A frozen broker's writes (B25) | No clock was stopped, so this tries only the mechanism: the controller was paused within the lease | A user's write to a lone replica was neither appended nor acknowledged. One to three replicas was |
| The status amid a change of address (B16) | The active controller moved, and one broker kept its old address | Degraded, naming both addresses. Healthy once that broker was restarted |
| `verify` and hidden records (B16) | The lost marker's run in a compacted topic, then a move and compaction | It names no false lack, and passes. Right after a write it exits with 2 and "not compared", in two runs of two, since a replica lags |
| The console, in Chromium (C1, C4, C6, C8) | A small topic beside 521 larger ones; a topic re-created at a mirror's source; a move to a frozen broker; odd bytes and a value of 3 kB | Its page opens, though search was not tried. Both pages name the topic and the cause. The move shows, and its event names the brokers. The bytes differ from their look-alike text, and the whole value can be opened |

## Share groups

No job was lost or wrongly repeated, but for the finds above.

| trial | result |
|---|---|
| 35 trials at the wire, each also on Kafka: a new partition; resets beside an open session, and to odd offsets; a new leader within a batch; DeleteRecords under held records; an old connection's closing; fairness; the lock limit; odd group names; deleted and re-created topics; 17 malformed acknowledgements; 23 odd fetches; lock renewal; a changed isolation level or limit; dead letters that are late, purged, compacted or their own source | Held. Hawser refuses a negative start or offset that Kafka takes, and gives a named error for most of Kafka's unknown ones |
| Java, franz-go and librdkafka over a compacted topic, 145 aborted transactions of 150, and five codecs with a record of 20 MB | Each got exactly the right records, and 1,203 of 1,203 letters were written |
| Dead letters of records that are only in the object store | All have their keys and values |
| A topic is re-created twice under its workers | Java and librdkafka follow, and franz-go does not. On Kafka none did within 40 s |
| A quota that delays a fetch beyond its lock | Each job was delivered twice, since its acknowledgement came too late. Kafka gave up 198 without delivering any |
| All replicas of the coordinator are down for 60 s, and then paused for 60 s, with a limit of two attempts | Every job came once, within about a second of their return |
| franz-go's `TestShareGroupETL` | 18 of 18 |
| All seven requests under five sets of rights, and a revocation during a wait | As the manual says. Letters are written without the right to write, which it now says too |
| 1,003 members of 1,020 partitions; 2,005 sessions | Refused at the limits. A bystander's write waited 0.1 s at most |
| All clients' transactions, groups and listings, and Kafka's tools, on a cluster with share groups | Unharmed |

## Under faults

Two runs of 150 s had 77 faults on four brokers: kills, stops, pauses, power cuts of one, two or all nodes, blackouts, emptied disks, and moves of the jobs and of both internal topics, also between disks.
Five share groups read 34,713 jobs: one at the wire, and Java, Spring, franz-go and librdkafka. None was left out, none came again after a confirmed acknowledgement at the wire, no letter was missing, and four were doubled.

The same runs tried **standby coordinators.** Four clients committed, deleted their groups and read back, and never got an offset that they had not last stored. Three librdkafka producers committed 6,734 transactions with offsets, each once, and none took over 6 s.

| trial | result |
|---|---|
| **Checkpoints in chunks.** One replica of 1,500 partitions, with checkpoints of 1.2 to 3.9 MB. Six power cuts just after a checkpoint's write, and eight stops with a file damaged: a block overwritten, a tail added, or stale in part or whole. Six times the other file had been damaged three checkpoints earlier | All 133,691 acknowledged records that were not deleted were read back |
| **Direct cold reads,** on a real device. 130 MB a partition, from 25 odd offsets with odd limits, four readers at once, bytes damaged at the leader, and beside a deletion and two moves between disks | kcat got every byte. One cold pass left 1 MB in the page cache |
| **Topic policy,** by creation, assignment, growth, reassignment, both kinds of config change, automatic creation, and deletion by name and id | Refused, but for the defaults |
| **ACL ranges:** 23 spellings, each as a grant and a denial | Right, or refused. `::/0` covers no IPv4 client |

## Again on `daeca043`, in release

| trial | result |
|---|---|
| The proxy; the lost marker in a compacted topic; the mirror's dead letters; the 35 share trials, their rights and limits | Held |
| Admin clients side by side, and share workers beside them | Only aiokafka shows errors |
| Chores without a fault | sarama fails 7 changes of the retention and kafka-python 6, of about 50 each |
| A third run under faults: 32 of them, 16,671 jobs, and 2,705 transactions | Held. The longest transaction took 10 s |
| The hang after a new password | With one call in a transaction none of 8 hung. With three, **6 of 8** did, over two new salts |
| The first or second of 2 to 30 batches is retried once they have left memory, under the same or another login | Each of 24 got its offset, and none was stored again |
| 3,000 logins within 1.2 s, and a write from each | All were served. Beside four busy programs on the broker's four cores the median was 1.1 s, against 0.15 s at `6abfa754`, since a crowd now logs in with the CPU time that is left |

## A second reading of changed tests

| test | verdict |
|---|---|
| The metrics that the alerts and guides name (`7ae28d8b`) | **Weaker:** any declared metric passed without a series. It is strict again, but for four names whose own tests stage them |
| The simulated operator and a pending removal (`2e814a4f`) | **Weaker than needed:** one emptied broker of three passed for half once its own removal was ordered. Narrowed, and 150 reckless seeds pass |
| The simulated operator founds again (`4ab4e6cd`) | Sound, since no disk or broker knows the cluster then. The check against a second cluster is off for the rest of such a seed |
| The topic for dead letters in a simulated run; a story's broker that exits; the claims of a controller; the two of aiokafka; the ownership of batches; five stories that now retry an older batch; the list of transactions in an outside script; two mirror tests that wait for a deletion | As strict |
| Connections that are closed ahead | As strict about the broker. They no longer claim that the client hears of the closure first |
| The very slow disk that stands in for a dead broker | The same assertions. Nothing now tries that pace with tiny journal files |
