# Fewer barriers, and what plain use may be spared

Date: 2027-01-10. Status: closing ahead and the refusals of plain use [are gone](late-requests-do-no-harm.md). It amends [the one rule](one-rule-for-late-requests.md).

## The problem

That rule had made the guards larger. It refused three kinds of plain use that Kafka takes, and three kinds of late request still passed a proxy.

## What was removed

| mechanism | what does its job now |
|---|---|
| A barrier for each producer and partition, and a second map for what was known of the producer | One barrier for a producer's records at a broker, and one in each log of offsets. Its log still exempts a partition in which it has never aborted |
| Three slots for the connections to close at an abort, and a flag for the one that brought it | One list, which that connection leaves |
| A loop that judged each batch of a KafkaJS request by all the others | The first batch decides |
| An exception for librdkafka in a re-created topic | The coordinator forgets the last abort at a new epoch |
| Two stored facts on repeated EndTxns, and the connection that opened a transaction | One fact. A first try can be left behind only if the client has reconnected since its previous call |
| A second index for each of the controller's subjects, and its rollback | Each operator's request is published, even if it changed nothing |
| An entry in the ledger at every member's commit | The stored offset says whose it is |
| Two of the table's four inputs, and two private ways to forget | A fourth kind of proof; `generations.rs` |

| lines | `ea781db6` | `b40d1411` | now |
|---|---|---|---|
| without tests | 1,378 | 1,456 | 1,340 |
| with their unit tests | 1,422 | 1,557 | 1,414 |

Those counts had an estimate in them, and [a script](#size-by-one-method) has replaced them.
Most of what is left in `writes.rs` spares KafkaJS or kafka-python 2 a refusal that they do not survive, and a story pins each such line.

## Size, by one method

[`count-guards.py`](results/count-guards.py) applies one rule to any commit. It takes the files that have no other job, and `profile.rs`, and elsewhere in the handlers and coordinators each line that names a part of them.
Code is what is left without unit tests, imports, comments and blank lines. The probes of the I/O layer, and the rules for a change of login, are in no column.

| | `ea781db6` | `6abfa754` | now |
|---|---|---|---|
| all lines of their own files | 1,381 | 1,645 | 1,726 |
| code in those | 905 | 1,061 | 1,110 |
| code elsewhere | 174 | 156 | 163 |
| **all code** | **1,079** | **1,217** | **1,273** |

**So the guards have grown by 18 %, and the aim of making them smaller is missed.** The earlier counts left `profile.rs` out, and set an estimate for the old handlers against none for the new.
The design review's 1,680 is probably the first row's 1,381 and the probes; we could not reproduce it.

What was added does jobs that `ea781db6` did not: it keeps late configs and deletions out behind a proxy, and then spares correct clients the refusals that this brings. We read all of it for rules that overlap.

| candidate | lines | why it stays |
|---|---|---|
| The transaction coordinator's own probe, beside the one that parks a connection | about 25 | It also follows an id's dormancy, which only the coordinator knows of. And a probed request must not vouch for the writes behind it |
| A topic's deletion in both the broker's ledger and the controller's | about 15 | The controller never hears of a deletion that finds no topic |
| Closing ahead, and claims | about 90 | Without them a lone client meets errors again, as measured below and [here](bugs/unreachable-broker-is-named-as-controller.md) |
| The barriers' tally, digest and list of writers | about 60 | kafka-python 2 hangs, or KafkaJS fails or loses records |
| Five copies of one hash | 12 | Gone |

Only dropping a client, or a kind of late request, would close the gap of 194 lines.

## A connection that has idled

A client that times out has left its connection silent. So a connection is marked for good once it has gone 2 s without a request. The mark must last, since a proxy can deliver two held requests together.

Java and franz-go repeat a refused request unseen. So on a marked connection their deletions, and their overtaken changes of the metadata, are refused. That keeps their DeleteGroups, DeleteRecords and DeleteTopics out once those have timed out.
So do sarama's from version 1.62 on, and KafkaJS's DeleteRecords, which it repeats after an error. The others would show the refusal.
It costs a reconnection, even if nothing was late: 150 to 200 ms for Java, and 230 to 340 ms for franz-go. One change of a config took franz-go 3.6 s, which we did not trace.

## Closing ahead

A refusal closes the connection, and shows an error. But aiokafka and librdkafka notice a closure while they are idle, and reconnect unseen. So a connection on which their next change would be refused is closed when that becomes so.
This admits nothing that was refused before: a late copy dies with its connection, and a request that crosses the closure gets the old error.

| when | what is closed |
|---|---|
| aiokafka, Java or franz-go has changed configs, or has been refused a change of the metadata | At every other broker, the connections with its user, client id and address that have [served no producer, consumer or member](bugs/closing-ahead-ended-share-sessions.md). The answer waits for those brokers' pongs, for 0.5 s at most |
| A librdkafka client that is no member commits an offset | The connection that last committed it, if that has the same user and client id, and has only ever rewound |

| without a fault, on a busy machine | before | now |
|---|---|---|
| aiokafka lowers and restores a retention, back to back: errors | 24 of 40 | 0 of 40, at a median of 6 ms against 3 |
| the same, 0.1 s apart | 25 of 40 | 0 of 40 |
| librdkafka 2.16 rewinds its own `assign` reader: errors | 27 of 40 | 0 of 40, at up to 0.1 s for the reader's commit |
| the same with 2.17, for a minute | 12 of 21 | 0 of 12. Either way its reader soon waits 10 s to reconnect after each rewind |

We first left the other clients out, since we had not found that they notice a closure. A tester then saw their repeats go from one old connection to the next.
By their source, kafka-python 3 and Java read their idle connections. franz-go does not, but it repeats at once a write that fails, so it gets a reset.

| a lone client's random chores for 80 s, on nine brokers and a busy machine | `6abfa754` | `3b2a299c` |
|---|---|---|
| kafka-python's changes of a retention that raise, and their first repeats | 6 of 40, and 5 of those | 0 of 46 |
| franz-go's that take over 2 s | 2 of 28, the longest 7.3 s | 0 of 46 |
| sarama's that raise, and their first repeats | 4 of 40, and all 4 | 8 of 40, and 5 of those |

**kafka-python's part was taken out again.** It shows a request that crosses the closure. A tester's read-only admin client, in another process on the same machine, raised in 61 of 858 rounds against 0 of 839,
while two others changed the configs of unrelated topics 19 times a second. That harms a bystander, where the refusal harms only the client that makes the change. Java and franz-go showed no error in that test.

sarama cannot be helped. It looks for a reset only when it refreshes its metadata, which a change of configs does not, and repeats none. Closing ahead would fail its harmless changes too.
Closing a connection right behind its own answer was dropped on paper: the client's next request would race the closure.

## Measured

One run each, on a busy machine, with three brokers. The loops have no fault. The second column is a development build that spared unmarked connections, which [we took out](#tried-and-taken-out). So these requests are refused again, unless their connections are closed ahead.

| | `b40d1411` | `f5533546` | Kafka 4.4, one broker |
|---|---|---|---|
| aiokafka lowers and restores a retention, 0.1 s apart: lowerings that raise | 23 of 40 | 0 of 40 | |
| the same, 3 s apart | 4 of 8 | 5 of 8 | |
| librdkafka rewinds its own `assign` reader: rewinds that raise | 25 of 40 | 0 of 40 | 0 of 8 |
| librdkafka 2.17 commits after each of 12 deletions of its group, 0.2 s apart | over 40 s | 2.5 s | |
| `_NO_OFFSET` from `commit()` after reading the same records again | 7 of 8 | 39 of 40 | 7 of 8 |

Two errors of earlier loops were never the guards'. librdkafka raises `_NO_OFFSET` by itself if its position is not past its last commit.
And its admin client keeps a deleted topic's leader, so a purge in a re-created topic gets `NOT_LEADER_FOR_PARTITION` if that differs: 0 to 49 of 60 times here, and 9 of 15 with Kafka.
We no longer had those loops, and wrote new ones that give the same errors.

## Tried, and taken out

- **`NOT_COORDINATOR` for librdkafka's refused commit** (`1e4dbe36`). We hoped that a new lookup would reset its wait to reconnect. Version 2.17 still waited 9.8 s, and 2.8 showed the error in 12 of 12 commits. Version 2.16 never waits there.
- **Telling librdkafka's admin client from its consumer by a Metadata request** (`6b28cfc1`). It held in 40 of 40 rounds of one loop, and failed every run of another. A consumer that knows no topic sends ApiVersions, Metadata for no topics and OffsetCommit, just as the admin client does.
- **Sparing a connection that has never idled** (`62db09f6` to `f5533546`). Its lowered retention, rewind, or commit behind a rewind was only probed, if its client would show a refusal. That cured the busy loops above.
  We took the mark's absence for proof, but a killed process or a cancelled task gives a request up with no timeout. A tester set a successor's 90 back to 10 within 1.7 s.
  Two narrower versions still let a first commit, a commit behind a rewind, and a lowering behind a real restore through. The last loses records, which is worse than an error that a repeat cures.
- **Refusing every client's deletion of a group or of all records on a connection that has idled** (`d0ad119a`). No such deletion then passes once it has timed out. But a librdkafka fixture that cleans up every 5 s failed 7 of 8 deletions of its group and 7 of 8 purges, against none.
- **Refusing kafka-python 3's purge there, with an error** (`7cec6464`). By its source it repeats that after `NOT_LEADER_OR_FOLLOWER`. In our test it raised at the closure that follows the answer.

## What no rule cures

Each timely request has a late twin with the same bytes, on a connection with the same past. We refuse where the twin has a rival that its own client made, and take it where refusing would fail every test suite.

| timely | its late twin | we | expected failure |
|---|---|---|---|
| A sarama or kafka-python client lowers, restores and lowers a retention, the last time at another broker | That last request came first, timed out, and was repeated and then reversed | refuse | `a_client_lowers_and_restores_a_retention_at_any_broker` |
| A librdkafka admin client's first rewind, on an old connection, of a reader with its client id | A reader's first commit, behind its successor's | refuse | `librdkafkas_admin_client_rewinds_a_reader_that_assigns_itself` |
| A reader commits after its group's deletion | That commit came first, and brings the offset back | refuse | `a_reader_keeps_its_connection_after_its_groups_deletion` |
| kafka-python 2 commits at a coordinator that has returned, after it has repeated an EndTxn at another | A further try of that EndTxn | refuse | `kafka_python_2_commits_although_two_transactions_have_spanned_a_move` |
| A fixture re-creates its topic, writes, and purges it on an old connection | The purge was meant for the deleted topic | take | `a_deletion_of_all_records_that_librdkafka_has_given_up_spares_a_new_topic` |
| A fixture deletes a group after its readers have committed | The deletion was given up before they began | take | `a_groups_deletion_that_librdkafka_has_given_up_spares_later_offsets` |
