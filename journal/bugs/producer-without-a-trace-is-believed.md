# A producer whose archived state every replica had lost was believed

Status: fixed, wrong answer

Listed as a limit, and shown on real processes by a tester.

**How it showed.** One sector of each archive file was zeroed on every broker, after the producers' batches had been deleted. A retry was stored again, and a fenced epoch wrote.

**Cause.** Such a producer got `UNKNOWN_PRODUCER_ID`, after which clients send the same records in a new epoch. A new epoch's first batch was then taken unless the log contradicted it.

**Fix.** Any batch of such a producer is judged by its last header in the log, so most go on with no error. If there is none, or compaction may have removed a later one, it gets `PRODUCER_FENCED`, which no client meets by resending.
A transactional producer is still taken in a new epoch, since its coordinator vouches for that.

**Cost.** Such a producer must be created anew.

[One case](first-batch-without-a-trace-is-stored-again.md) is left.

**Tests.** `a_producer_that_no_disk_remembers_is_not_believed` and `a_producer_goes_on_in_its_epoch_from_the_last_batch_that_the_log_has`.
