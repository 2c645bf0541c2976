# Repeats before a move vouched for a late EndTxn after it

Status: open

Fixed. Found by a developer, by reading, and shown in the simulator. It could commit half of a transaction of kafka-python 2, behind a proxy that hides a closure.

**Cause.** A new coordinator [believes an EndTxn in doubt after eight refusals](kafka-python-2-hangs-at-a-new-coordinator.md). The broker counted those for each connection, and the count outlasted the coordinator.
So the ninth try could be held up while the coordinator moved away, the producer committed there and began anew, and the coordinator returned. It then ended the next transaction.

**Fix.** The coordinator counts, for each transactional id, and begins anew at each load and each EndTxn that it takes. A client that repeats after a refusal was still waiting after the load, so this coordinator sees any later end.
A late EndTxn now passes only if its client has left nine copies unanswered on one connection. kafka-python closes its connection at the first timeout.

**Why that stays.** Nine copies that a proxy lets through one by one look just like a client that repeats after each refusal. Any number of refusals has such a twin, and kafka-python 2 hangs if it is refused for good or its connection is closed.

**Tests.** `kafka_python_2s_repeats_before_a_move_vouch_for_no_end_after_it`. `nine_late_copies_of_an_end_on_one_open_connection_are_kept_out` is expected to fail.
