# Guards against late requests that do no harm

Date: 2027-01-10. Status: current. For admin requests and commits it replaces [the one rule](one-rule-for-late-requests.md) and [its amendments](late-requests-and-plain-use.md). The barriers of transactions v1 stay.

## The problem

A late request and a timely one can have the same bytes and the same past. The earlier rule refused both, and then repaired that harm with claims, closing ahead, resets and guesses at the library.
A tester measured the result on `885b8202`, with no fault: one `deleteTopics` deleted a topic twice, kafka-go lost records, sarama dropped commits, and two tools in turn failed 8 to 27% of their calls. Kafka failed none of 3,400.
Meanwhile the default was to take a request, so share groups had no guard.

## The rule

Plain use now comes first. [The table](../docs/internals/edge-cases.md#late-requests) has the details.

1. An overtaken request is probed, and the probe also looks for the closure that a proxy passes on: for 50 ms, or 2.5 s before a deletion.
2. It is refused only on evidence (a pause, a cut, or the same member id on a newer connection), or if a named library repeats it unseen. A refusal is of the whole request.
3. The `hawser` command says what it has seen. Its repeat is a probe from end to end, which no proxy can feign. Over Kafka's protocol it names itself, and is treated as franz-go is.

## Choices, and wrong guesses

| question | choice | why |
|---|---|---|
| Who waits 2.5 s? | Only a connection that has once been silent for 2 s | Each broker now names itself as the controller, so a lone client overtakes itself all the time. A loop that re-creates a topic would take 2.5 s a round. A wait in proportion to the silence feeds itself, since it silences the client's other connections |
| Does each deletion wait? | No. A finished wait clears the connection of all that came before it | A tool that deletes 100 topics one by one would take four minutes |
| Does a commit wait that long? | No | A consumer that commits and closes without waiting would lose the commit |
| Can a repeated refusal be felt? | Yes, so the controller stops at four copies | Without closing ahead, a repeat goes to the client's next old connection. With dozens of brokers that would outlast its retries. One refusal is too few, since a client leaves a copy on each connection that has stalled |
| Java's admin client or its consumer? | Admin, if the connection has asked for metadata or has the default id `adminclient-N` | Both have one name and send the same commit. The consumer keeps a connection for its coordinator alone. A tester's admin client with an id of its own passed for a consumer, and its late reset took effect in 2 of 2 runs |
| A request of several parts? | Never refused | Judging all parts first would take a new message. A part that is held up times out, which is true |
| librdkafka's members? | Refused if a member has stored a later offset at another coordinator since | It closes a connection when its coordinator changes, so that is evidence. sarama keeps its connection, and must not be refused |

The first version waited 50 ms in every round with the controller. A tester's busy tool then overtook another's change during each wait, and 3 of 3 calls timed out. Now only the first round waits.

## Measured

One run each of a development build on a busy machine, with `chores.py` for 60 to 70 s. The earlier figures are the tester's, on `885b8202`.

| failed calls | one tool, before | now | two tools, before | now |
|---|---|---|---|---|
| Java | 0 of 264 | 0 of 118 | 0 of 188 | 0 of 129 |
| franz-go | 0 of 255 | 0 of 108 | 0 of 236 | 0 of 110 |
| KafkaJS | 0 of 100 | 0 of 52 | 0 of 100 | 0 of 50 |
| librdkafka | 0 of 206 | 0 of 102 | 23 of 200 | 0 of 100 |
| aiokafka | 0 of 124 | 0 of 62 | 9 of 116 | 0 of 59 |
| sarama | 2 of 260 | 0 of 102 | 22 of 241 | 0 of 112 |
| kafka-python | 3 of 258 | not run | 28 of 246 | 0 of 75 |
| kafka-go | 14 of 258 | 0 of 97 | 61 of 223 | 0 of 101 |

The price is time. Most deletions of librdkafka and KafkaJS took 2.5 s there, and franz-go's slowest change took 3.9 s.

`commits.py` stored all 42 last commits after a reset, a deletion or a successor's, and 12 of 14 rewinds. The other two were librdkafka's, which raises `_NO_OFFSET` by itself.
After a move of the coordinator, sarama's commit by hand and one that Java or kafka-python does not wait for were not stored. We take those for the clients' own answer to `NOT_COORDINATOR`, but did not run Kafka beside them.

`protection.py` stalls seven libraries' requests for 75 s behind a proxy. On `885b8202` none of 31 undid later work, and on Kafka 24 did. Our run of its cut failed in its own set-up.

| the proxy passes the closure on | undone, of 31 | whose |
|---|---|---|
| at once | 1 | sarama's config. It seems to keep its connection after a timeout |
| after 1 s | 2 | sarama's config and offset |
| never | 11 | three of librdkafka; two each of sarama, kafka-go, kafka-python and aiokafka; none of Java or franz-go |

**The guards did not get smaller.** By `count-guards.py` they have 1,427 lines of code, against 1,273. Claims and closing ahead went, but the match of all requests and the fair table of barriers came. A profile has 15 flags, against 17.

## What passes late, and its timely twin

Each takes a proxy that withholds the closure beyond the wait, or a client that keeps its connection through a cut of under 11 s. The late ones are expected failures among the simulator's stories.

| late | its timely twin | expected failures |
|---|---|---|
| A change of configs | A tool sets a config again, after another tool or its own other connection | `a_late_config_undoes_no_later_one_that_changed_nothing`, `a_late_config_undoes_no_later_value`, `a_late_retention_undoes_no_return_to_the_defaults`, `a_request_that_was_held_back_with_it_does_not_make_a_late_retention_look_timely`, `a_retention_that_was_given_up_a_moment_ago_is_not_lowered_behind_its_repeat_and_a_restore`, `a_retention_that_was_given_up_without_a_timeout_is_not_lowered_after_it_was_restored` |
| A topic's deletion | A fixture deletes a topic that another has created again | `a_deletion_that_the_network_held_up_on_an_open_connection_spares_a_new_topic`, `no_copy_of_a_deletion_takes_a_topic_that_was_created_after_its_repeat` |
| A purge | Two tools purge a partition in turn, or an idle one purges a re-created topic | `no_copy_of_a_deletion_of_all_records_takes_those_that_followed_its_repeat`, `no_purge_that_kafkajs_has_given_up_takes_later_records` |
| A member's commit at a coordinator that has returned | sarama keeps its connection, and rewinds | `a_members_late_commit_does_not_set_its_offset_back_at_a_coordinator_that_has_returned` |
| A commit of no member, or a group's deletion | An operator's rewind or deletion on an old connection, or a reader's commit after one | `a_late_commit_does_not_undo_a_rewind_at_a_broker_that_has_since_become_the_coordinator`, `a_late_commit_of_a_client_that_is_no_member_does_not_set_its_offset_back`, `a_late_commit_does_not_undo_a_rewind_at_a_coordinator_that_has_returned`, `a_second_late_commit_behind_a_proxy_does_not_pass_for_the_repeat_of_the_first`, `saramas_late_commit_is_kept_out_although_a_proxy_hides_the_closure`, `a_commit_that_was_given_up_a_moment_ago_brings_no_deleted_offset_back`, `a_first_commit_that_a_proxy_held_up_undoes_none_at_another_coordinator`, `a_readers_late_commit_undoes_no_rewind_that_a_member_has_followed_at_another_coordinator`, `a_reader_that_was_killed_a_moment_ago_sets_no_offset_back`, `no_copy_of_a_first_commit_or_of_a_groups_deletion_undoes_a_successor_that_has_gone`, `no_copy_of_a_first_commit_undoes_its_own_clients_on_an_older_connection` |
| A static member's first JoinGroup | An instance that was replaced joins again | `a_late_first_join_behind_a_proxy_fences_no_static_member` |

`late_requests/plain_use.rs` and `operators.rs` play the twins of the first three rows and the fifth. A tester has checked the table by reading, and found one row of a story that had no twin: franz-go's, which must pass again.
Java's classic consumer may have no twin in the fourth row, since it is believed to close its connection as librdkafka does. That was not checked, and it is only probed.

The torture harness sent late commits on a connection that it kept open, which is such a twin. It now closes the connection behind them, as a kernel does. Its checks are unchanged.
