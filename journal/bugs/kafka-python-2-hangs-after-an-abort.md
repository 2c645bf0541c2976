# kafka-python 2.2 and 2.3 hung when they sent offsets after an abort

Status: fixed, other

Fixed. A stall of a stock client, with no fault. It came with [the cure for late requests](../late-requests.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** A producer of kafka-python 2.2.21 or 2.3.3 sent offsets in a transaction, aborted it, and sent offsets in the next. That call never returned. Version 3.0.12 was not affected.
By reading, franz-go gave up at the same point if `MaxVersions` held it to Kafka 2.0 or older. It sends offsets only on its way to a commit, so a plain abort did not show that.

**Cause.** After an abort, offsets on an older connection may be the aborted transaction's, so the broker asked for a repeat. These versions raise an `AttributeError` in their own thread at any error code in that answer.
Closing the connection is no better, since they never reconnect to a coordinator.

**Fix.** The transaction coordinator counts each transaction's AddOffsetsToTxn, and sends the count with the marker. The group's coordinator counts the offsets that it has stored and answered without any error, on the connection that brought the last.
If the two are equal, nothing can still be on its way there, and the abort leaves that connection trusted. Any other is treated as before, and so is this one if a count is unknown or differs.

That rests on a client sending AddOffsetsToTxn before any offsets that it may abandon, and repeating none on one connection unless they were refused. librdkafka may repeat them, so the rule is only for clients that give no name, and that send TxnOffsetCommit in version 2 or older.

**Cost.** A field in the message that carries a marker, which a broker of the previous release is not sent. Both counts are in memory, so a change of either coordinator [still earns a refusal](kafka-python-2-hangs-at-a-new-coordinator.md).
kafka-python 2 cannot follow a group's coordinator under Kafka either. franz-go, held to Kafka 2.0, then fails one transaction.

**Tests.** `a_client_that_never_repeats_its_offsets_sends_them_after_an_abort` was an expected failure. Its controls are `late_offsets_are_kept_out_although_earlier_ones_were_answered_on_their_connection`,
`the_late_retry_of_offsets_that_were_refused_in_part_is_kept_out` and `librdkafkas_late_copy_of_offsets_that_were_answered_is_kept_out`.
By hand, both versions hung before the fix, and commit after it.

**Review.** The protocol allows many TxnOffsetCommit for one AddOffsetsToTxn. If one was answered and the next was late, the counts were equal, and the aborted offsets joined the next transaction.
So the trust is now limited to the versions that kafka-python 2 sends: `late_offsets_are_kept_out_although_a_newer_client_added_their_group_only_once` fails without that. The other stories now use version 2.
In those versions the rule still rests on the client. aiokafka adds a group only once, but by reading it never aborts while its offsets are unanswered.
Six producers of kafka-python 2.3.3 ran 600 transactions, half of them aborted, without a hang or a wrong offset.

**Second review.** The limit was read, and no fault was found. The three controls had stopped covering version 3, and now run in both versions.
