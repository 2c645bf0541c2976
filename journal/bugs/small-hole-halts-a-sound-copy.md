# A sound copy halts at a hole with fewer offsets than it has vanished transactions

Status: open

Open for transactions that were committed and then wholly replaced, if the source is Kafka, or the copy is behind by `delete.retention.ms`. [The fix that caused it](copy-misses-a-purged-marker.md) has the measurements. Nothing wrong is shown, and the topic must be copied afresh.

**Cause.** Each such transaction needs an offset of the hole for its substitute marker.

**Fixed for aborted ones.** At such a hole the source is searched ahead. If the producer's next marker is an abort, no substitute is needed: all its records before that marker are aborted, in one transaction or in two.

**Fixed for a Hawser source.** Its answer to a mirror says from which offset on it has purged no marker. A hole beyond that needs neither a search nor a substitute. Kafka has no such field.

**What is left.** The copy has open records of `a` and `b`, the source has neither, and after a hole of one offset both go on and commit. The hole may have held a replaced record, or the purged abort of either. The three sources serve the same log, so the copy must hide both records.

| rejected | why |
|---|---|
| Pass the hole if it seems recent | Tried. It [showed aborted records](copy-misses-a-purged-marker.md) |
| One marker for all | A consumer ends an abort only at a marker with that producer's id, or with the fetch. And it would abort the open transactions that have not vanished |
| Sequence numbers | They show that the hole held no marker only if all its offsets were these producers' records |

**Next.** Let a copy empty, or truncate, committed batches beyond its last stable offset. Replication and storage have no such operation.

**Tests.** `transactions_that_were_committed_and_wholly_replaced_pass_a_hole_of_one_offset`, `a_transaction_whose_producer_aborts_next_takes_no_offset_of_a_small_hole`, `an_abort_that_is_purged_while_it_is_awaited_gets_a_substitute`. `two_transactions_whose_records_are_gone_pass_a_hole_of_one_offset` is expected to fail.
