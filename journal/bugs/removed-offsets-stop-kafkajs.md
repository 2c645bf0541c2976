# After a move of a compacted partition, KafkaJS stalled and kafka-go read the log again and again

Status: fixed, other

Fixed. A stall, with no fault (P52). Found by a tester of the clients. What [an earlier fix](fetch-stuck-in-removed-offsets.md) had left.

**How it showed.** Behind a million removed offsets, KafkaJS read 10 of 30,012 records. kafka-go delivered those ten 13,000 times in 40 s.

**Cause.** A read ends after 64 segments. One that had found no batch was answered with an empty batch, although records followed. Those clients cannot use one.

**Fix.** Such a read goes on until it finds a record or the end, as part of [the rule for empty batches](skip-stops-consumers.md).

**Cost.** One fetch may take several reads, which the client would otherwise have asked for.

**Tests.** `a_fetch_in_a_long_run_of_removed_offsets_is_answered_with_the_next_record` failed before the fix. The tester's script passes with nine clients.

**Review.** On real processes, nine stock clients read the same records from compacted topics, from two offsets and with two limits. Reads that had to go on through 1,500 hidden batches found the next record. The move was not repeated.
