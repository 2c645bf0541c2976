# KafkaJS is refused a timely request that looks just like a late one

Status: not fixed

Fixed in part, and the rest is beyond any cure. The same five cases failed on `ea781db6`. Found by testers of the clients. Nothing is lost, and Kafka takes these requests.

**How it shows.** `send` or `sendOffsets` fails with `INVALID_TXN_STATE`, and succeeds in the next transaction. Or `commit` fails with `COORDINATOR_LOAD_IN_PROGRESS`, and the producer must be created anew.

**Fixed: refusals for what a broker had forgotten.** The tests are in `kafkajs/moves.rs`.

| forgotten | now |
|---|---|
| A new leader knew that the producer had aborted, but not when | [The coordinator stores that, and tells it](../abandoned-requests.md#what-outlasts-a-move) |
| A new coordinator knew that some EndTxn may have been repeated, but not which | That is stored too |
| An abort closed a connection only if it had written to that very partition | It closes the producer's last one to that broker |

In two runs of 60 transactions of KafkaJS, with a leader moved before 40 % of them and the coordinator within 25 %, 3 sends and 6 ends failed before, and 2 and 4 after. All records were exact.

**Fixed: the retry of offsets that had timed out.** Three reckless seeds in 9,000 showed it. The first try arrived after the retry's connection had been opened, and set a barrier against that.
Now the same offsets are taken again within their transaction, on a connection that is newer than the first try's and than the barrier before it. That connection would have been trusted had it come first.
The test is `the_retry_of_its_offsets_is_taken_behind_the_first_try_but_other_offsets_are_not`.

**What is left: a connection that has carried nothing of a later transaction.** Each of these expected failures has a twin. There the same request is late, the broker has seen the same until then, and taking it tears a transaction.

| timely, and refused | its late twin |
|---|---|
| `its_first_write_after_an_abort_that_wrote_nothing_is_taken`, `its_first_write_after_an_abort_is_taken_although_another_send_is_behind_it` | `a_write_that_has_timed_out_on_an_open_connection_is_known_by_the_one_behind_it` |
| `the_connection_that_brought_its_abort_takes_a_write_after_the_coordinator_has_moved` | `a_write_that_came_ahead_of_the_next_transactions_first_request_is_not_part_of_it` |
| `a_new_leader_takes_its_first_write_on_a_connection_that_has_been_idle_since_an_abort` | `a_new_leader_takes_no_late_write_although_a_proxy_hides_the_closure` |
| `its_commit_is_taken_at_a_second_move_on_a_connection_that_has_been_idle_since_the_first` | `a_late_end_is_kept_out_although_its_client_has_kept_the_connection_open` |

Offsets at a new group coordinator are refused unless their connection has carried a request of a later transaction than the last that had offsets.

Other clients repeat such a request unseen. KafkaJS repeats no EndTxn, and loses records when it repeats a `send` without keys.

**Why nothing else helps.** A rule that takes the timely request takes its twin, as Kafka does. That leaves three ways, and each was built:

| way | how it failed |
|---|---|
| Ask the client for proof | KafkaJS keeps a connection after a timeout, so it passes any probe. [Probing that nothing has come behind a write](concurrent-sends-of-kafkajs-fail-the-probe.md) failed its concurrent sends |
| Refuse in a way that it repeats | It then spreads its records without keys anew, and loses some. Records with keys are refused that way |
| Close the connection beforehand | The broker does not know whose it is, and [a busy producer lost records by it](../abandoned-requests.md) |

**Taking its EndTxn was considered again,** since KafkaJS never repeats one. But an idle connection shows only that its client gives no name and uses version 1, which is also true of kafka-python 2, and of older sarama by its default versions. Those do repeat it, so the guess could commit half of their transaction. It was not built.
