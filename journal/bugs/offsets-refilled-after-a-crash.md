# A replica that had lost its last records gave their offsets to others

Status: fixed, wrong answer

Fixed. A wrong answer. The review's K6, K7 and storage 7.

**How it showed.** After a blackout two disks were empty, and the end of the third's journal was damaged or blank. Offsets that a consumer had read came to
hold other records, and the status said Healthy. With one replica, a blanked journal reopened as empty.

**Cause.** The damage passed for a torn write, and a lone survivor was believed.

**Fix.** A leader that could not be compared with every holder, whose journal is damaged at its end, or that an unclean election chose, skips ten billion offsets.
The skip is recorded in the metadata, and the leader fills it with about ten batches that hold no records. Those are replicated and read like any others, so no
stored format changes. A consumer is given each as an empty batch at its last offset, because some clients go by an empty batch's first.
A producer whose sequence is ahead of the log is believed once it has retried the same batch, since librdkafka would never write again after a refusal.

**Cost.** Offsets leap after such an election even if nothing was lost, and lag counts the leap until a consumer has passed it. The new leader gives no end offset until the
skip is committed. It needs feature level 3.

**Tests.** `a_lone_survivor_leads_unaided_and_uses_no_offset_that_it_may_have_lost` and `a_survivor_that_loses_its_skip_does_not_use_the_offsets_after_that_again`
fail with the planted bug `resume-without-a-skip`. `a_plain_crash_skips_no_offset_whatever_the_replication_factor` is their control.
See also `the_only_replica_skips_offsets_if_the_end_of_its_journal_is_damaged`,
`a_producer_whose_last_batches_were_skipped_goes_on_but_one_that_skips_a_sequence_does_not`, and `no_replica_is_backfilled_with_the_records_of_one_that_was_passed_over`.

**Review.** Two skips in a row, backfill, compaction, retention, a log start amid a skip and skips in the internal topics held in the simulator. So did librdkafka, aiokafka, ListOffsets and `hawser verify` on real processes. [A move](plain-crash-during-a-move-skips-offsets.md) and [a second skip](second-skip-leaves-transactions-open.md) broke it, and are fixed. So is [a lost marker](skipped-marker-joins-two-transactions.md).
